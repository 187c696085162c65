//! What Python is told of the log's records. The store's own types stay free to change.

use std::collections::BTreeSet;

use ranvier_epoch::{Epoch, Timing};
use ranvier_model::Step;
use ranvier_store::{
    Commit, LogFold, LogSummary, LogViolation, ModelHistory, PopulationInfo, Record, RunHeader, Store,
    StoreError,
};
use serde::Serialize;

#[derive(Serialize)]
pub struct HeaderInfo<'a> {
    seed: u64,
    trial: u32,
    version: &'a str,
    numerics: (u32, bool),
    whose_states: Option<String>,
    dt_ms: f64,
    start: Step,
    parent: Option<&'a str>,
    populations: &'a [PopulationInfo],
}

impl<'a> HeaderInfo<'a> {
    pub fn of(header: &'a RunHeader) -> Self {
        let RunHeader { seed, trial, version, dt_ms, populations, parent, .. } = header;
        let parent = parent.as_ref().map(|parent| parent.location.as_str());
        Self {
            seed: *seed,
            trial: *trial,
            version,
            numerics: header.numerics_of_synapses(),
            whose_states: ranvier_run::whose_states(header),
            dt_ms: *dt_ms,
            start: header.start(),
            parent,
            populations,
        }
    }
}

/// The models and the epochs of a run, without its plans and its windows.
pub struct History {
    pub models: ModelHistory,
    /// An epoch that cannot be understood fails only the question about epochs.
    pub epochs: Vec<Result<EpochInfo, StoreError>>,
    /// The steps to which epochs with members were to go.
    pub stage_ends: BTreeSet<Step>,
}

impl History {
    pub fn new(header: RunHeader) -> Self {
        Self { models: ModelHistory::new(header), epochs: Vec::new(), stage_ends: BTreeSet::new() }
    }
}

impl LogFold for History {
    fn summary(&self) -> &LogSummary {
        self.models.summary()
    }

    fn summary_mut(&mut self) -> &mut LogSummary {
        self.models.summary_mut()
    }

    fn apply(&mut self, record: Record) -> Result<(), LogViolation> {
        if let Record::Epoch(epoch) = &record {
            self.check(&record)?;
            self.epochs.push(EpochInfo::of(epoch));
            self.stage_ends.extend((!epoch.members.is_empty()).then_some(epoch.until));
        }
        self.models.apply(record)
    }
}

#[derive(Clone, Serialize)]
pub struct EpochInfo {
    number: u64,
    start: Step,
    ranks: u32,
    hosts: Vec<String>,
    working_machines: usize,
    working_ranks: usize,
    standing_by: Vec<String>,
    reason: String,
    unix_ms: u64,
}

impl EpochInfo {
    fn of(epoch: &ranvier_store::EpochRecord) -> Result<Self, StoreError> {
        let epoch = Epoch::of(epoch)?;
        let standing_by = epoch.members.iter().filter(|member| member.stands_by);
        Ok(Self {
            number: epoch.number,
            start: epoch.start,
            ranks: epoch.ranks(),
            hosts: epoch.members.iter().map(|member| member.process.host.clone()).collect(),
            working_machines: epoch.workers().count(),
            working_ranks: epoch.working_ranks().count(),
            standing_by: standing_by.map(|member| member.process.host.clone()).collect(),
            reason: epoch.metadata.reason,
            unix_ms: epoch.metadata.unix_ms,
        })
    }
}

#[derive(Serialize)]
pub struct WindowInfo<'a> {
    start: Step,
    end: Step,
    epoch: u64,
    unix_ms: u64,
    counts: &'a [u64],
}

impl<'a> WindowInfo<'a> {
    pub fn of(commit: &'a Commit) -> Self {
        let (start, end, unix_ms) = (commit.start, commit.end(), Timing::of(commit).unix_ms);
        Self { start, end, epoch: commit.computing_epoch(), unix_ms, counts: &commit.activity.counts }
    }
}

/// Each working rank's seconds in each phase, summed over the windows of one epoch.
#[derive(Default, Serialize)]
pub struct PhaseTotals {
    ranks: Vec<u32>,
    build: Vec<f64>,
    update: Vec<f64>,
    deliver: Vec<f64>,
    exchange: Vec<f64>,
    wait: Vec<f64>,
    commit: Vec<f64>,
}

impl PhaseTotals {
    /// Reads only the windows of the epoch with this `number`.
    pub async fn of(store: &Store, log: &LogSummary, number: u64) -> Result<Self, StoreError> {
        let Some(epoch) = store.epoch(log, number).await? else { return Ok(Self::default()) };
        let mut sums = Self { ranks: Epoch::of(&epoch)?.working_ranks().collect(), ..Self::default() };
        let mut reader = store.read_commits(log, epoch.start..log.committed());
        while let Some(commits) = reader.next_batch().await? {
            commits
                .iter()
                .filter(|it| it.computing_epoch() == number)
                .for_each(|it| sums.add(Timing::of(it)));
            if commits.last().is_some_and(|it| it.computing_epoch() > number) {
                break;
            }
        }
        Ok(sums)
    }

    fn add(&mut self, timing: Timing) {
        let add = |sums_s: &mut Vec<f64>, times_us: Vec<u64>| {
            sums_s.resize(self.ranks.len(), 0.0);
            for (sum_s, &rank) in sums_s.iter_mut().zip(&self.ranks) {
                *sum_s += times_us.get(rank as usize).map_or(0.0, |&us| us as f64 / 1e6);
            }
        };
        add(&mut self.build, timing.build_us);
        add(&mut self.update, timing.update_us);
        add(&mut self.deliver, timing.deliver_us);
        add(&mut self.exchange, timing.exchange_us);
        add(&mut self.wait, timing.wait_us);
        add(&mut self.commit, timing.commit_us);
    }
}
