//! What the log says, as far as a machine has followed it.

use ranvier_model::Step;
use ranvier_store::{Commit, LogSummary, StoreError};
use tokio::time::Instant;

use crate::cost::{CostMeter, WindowCost};
use crate::{Epoch, EpochMetadata, Member, Process};

pub(crate) struct LogView {
    /// On a follower in a large run, this lacks the commits of which only the outlines have been read. It has all that come before
    /// the latest epoch or repair.
    pub summary: LogSummary,
    /// How many records it has followed, those commits included.
    pub records: u64,
    pub committed: Step,
    /// The epoch that has made the last commit, if this machine's controller has steered it.
    pub committed_in: Option<u64>,
    /// The number of the latest epoch, or 0.
    pub latest_epoch: u64,
    /// That epoch's leader and plan.
    pub metadata: Option<EpochMetadata>,
    /// The last epoch that had members.
    pub epoch: Option<Epoch>,
    /// The one that it took over from, if it began with a handover.
    pub earlier_epoch: Option<Epoch>,
    /// How many epochs with members a change of leader has ended since the last commit.
    pub takeovers_since_commit: u32,
    /// When it last saw a commit, or an epoch in which all begin anew.
    pub uncommitted_since: Instant,
    pub meter: CostMeter,
}

impl LogView {
    /// Commits from before the launch count as followed, and epochs do not.
    pub(super) fn new(log: &LogSummary) -> Self {
        Self {
            summary: log.clone(),
            records: log.records(),
            committed: log.committed(),
            committed_in: None,
            latest_epoch: 0,
            metadata: None,
            epoch: None,
            earlier_epoch: None,
            takeovers_since_commit: 0,
            uncommitted_since: Instant::now(),
            meter: CostMeter::new(log),
        }
    }

    pub(super) fn leader(&self) -> Option<&Process> {
        self.metadata.as_ref().map(|metadata| &metadata.leader)
    }

    /// Those of the last epoch that had any.
    pub(super) fn members(&self) -> std::slice::Iter<'_, Member> {
        self.epoch.as_ref().map(|epoch| epoch.members.iter()).unwrap_or_default()
    }

    pub(super) fn workers(&self) -> impl Iterator<Item = &Member> {
        self.epoch.iter().flat_map(Epoch::workers)
    }

    pub(super) fn commit(&mut self, commit: &Commit, shares: usize, cost: &WindowCost, launched: Instant) {
        if self.meter.is_counting {
            self.meter.add(commit, shares, cost, launched);
        }
        (self.committed, self.committed_in, self.takeovers_since_commit) =
            (commit.end(), Some(commit.epoch), 0);
        self.uncommitted_since = Instant::now();
    }

    /// Notes an epoch that may be over already. The `previous` one is given if it came with the same read.
    pub(super) fn pass_epoch(&mut self, epoch: &Epoch, previous: Option<Epoch>) {
        if !epoch.members.is_empty() {
            self.earlier_epoch = epoch.handover.and_then(|_| previous.or_else(|| self.epoch.clone()));
        }
        self.meter.standing_by = epoch.standing_by();
    }

    /// Notes the `latest` epoch of the log.
    pub(super) fn enter(&mut self, latest: &Epoch) -> Result<(), StoreError> {
        if let Some(record) = self.summary.epoch_with_members().filter(|it| it.number > self.latest_epoch) {
            let epoch = if latest.members.is_empty() { Epoch::of(record)? } else { latest.clone() };
            if epoch.metadata.recovery.is_none() && epoch.handover.is_none() {
                self.uncommitted_since = Instant::now();
            }
            self.meter.begin_epoch(self.epoch.insert(epoch));
        }
        let is_replaced =
            |old: &EpochMetadata| old.plan.is_some() && old.leader.id != latest.metadata.leader.id;
        self.takeovers_since_commit += u32::from(self.metadata.as_ref().is_some_and(is_replaced));
        (self.latest_epoch, self.metadata) = (latest.number, Some(latest.metadata.clone()));
        Ok(())
    }
}
