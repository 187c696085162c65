//! The records of the log.

use std::ops::{AddAssign, Range};

use ranvier_model::{
    Digest, ListId, Model, ModelError, Network, NeuronId, Population, Seeds, Step, TimeGrid, Trace, View,
};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::Value;

use crate::{Author, EditSummary, EnclosedOutput, KeepSchedule, KeptStates, RunId, StretchCounts};

/// The version of `docs/store-format.md` that new runs have. The earlier ones are read too.
pub const FORMAT_VERSION: u32 = 7;

/// One entry of the log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Record {
    /// The first record of every log. It occurs nowhere else.
    #[serde(rename = "genesis")]
    Header(RunHeader),
    /// Begins an epoch, and ends the one before it.
    Epoch(EpochRecord),
    /// Makes one window visible.
    Commit(Commit),
    /// Replaces a committed window's parts.
    Repair(Repair),
    /// Replaces the model from the last commit on, and ends the epoch before it.
    Change(ModelChange),
}

/// What is simulated. The results are a function of this record and of any [`ModelChange`]s.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunHeader {
    /// Tells this run from all others. No result depends on it.
    #[serde(default, skip_serializing_if = "RunId::is_old")]
    pub id: RunId,
    /// The model file, with all overrides applied.
    pub model: Value,
    /// The seed from which all random numbers derive.
    pub seed: u64,
    /// Drives, sources and noise depend on this as well as on the seed. It is left out if it is 0.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub trial: u32,
    /// The engine's numerics version.
    pub numerics: u32,
    /// The release that began the run.
    pub version: String,
    /// The length of a step.
    pub dt_ms: f64,
    /// Enough for a reader to make sense of neuron numbers without resolving the model.
    pub populations: Vec<PopulationInfo>,
    /// The connection lists of which the store has copies.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lists: Vec<ListId>,
    /// The run that this one continues. [`Store::fork`](crate::Store::fork) sets it.
    pub parent: Option<ParentRun>,
    /// The traces of each population, if they are not those of the `model`: see [`Store::as_recorded`](crate::Store::as_recorded).
    #[serde(skip)]
    pub traces: Option<Vec<Vec<Trace>>>,
}

fn is_zero(trial: &u32) -> bool {
    *trial == 0
}

impl RunHeader {
    /// A run from time 0, begun by this release. Its lists must be [kept](crate::Store::keep_lists) first.
    pub fn new(id: RunId, model: Value, network: &Network, seeds: impl Into<Seeds>, numerics: u32) -> Self {
        let Seeds { seed, trial } = seeds.into();
        let version = env!("CARGO_PKG_VERSION").into();
        let populations = network.populations.iter().map(PopulationInfo::of).collect();
        let lists = network.lists().map(|list| list.id).collect();
        Self {
            id,
            model,
            seed,
            trial,
            numerics,
            version,
            dt_ms: network.dt_ms,
            populations,
            lists,
            parent: None,
            traces: None,
        }
    }

    /// Its seed and trial.
    pub fn seeds(&self) -> Seeds {
        Seeds { seed: self.seed, trial: self.trial }
    }

    /// Gives the times of its steps.
    pub fn time_grid(&self) -> TimeGrid {
        TimeGrid::new(self.dt_ms)
    }

    /// The step at which the run's first window starts.
    pub fn start(&self) -> Step {
        self.parent.as_ref().map_or(0, |parent| parent.state.end)
    }

    /// The population of this name.
    pub fn population(&self, name: &str) -> Option<&PopulationInfo> {
        self.populations.iter().find(|population| population.name == name)
    }

    /// The index of the population that holds `neuron`.
    #[inline]
    pub fn population_of(&self, neuron: NeuronId) -> usize {
        self.populations.partition_point(|population| population.neurons.end <= neuron)
    }

    /// The network that the run began with, without its projections. This reads no connection list.
    pub fn checked_populations(&self) -> Result<Network, ModelError> {
        let mut network = Model::from_tree(self.model.clone())?.check_populations()?;
        for (population, traces) in network.populations.iter_mut().zip(self.traces.iter().flatten()) {
            population.traces.clone_from(traces);
        }
        Ok(network)
    }

    /// How many neurons there are.
    pub fn neuron_count(&self) -> u32 {
        self.populations.last().map_or(0, |population| population.neurons.end)
    }
}

/// A population, as readers see it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PopulationInfo {
    /// Unique in the run.
    pub name: String,
    /// Its neurons' numbers.
    pub neurons: Range<NeuronId>,
    /// Whether its spikes are kept, or only counted and digested.
    pub recorded: bool,
    /// The neurons whose spikes are kept, if that is only a part of the population.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recorded_part: Option<View>,
}

impl PopulationInfo {
    pub(crate) fn of(population: &Population) -> Self {
        Self {
            name: population.name.clone(),
            neurons: population.neurons.clone(),
            recorded: population.record_spikes,
            recorded_part: population.recorded_part.clone(),
        }
    }

    /// Whether the log's counts of its spikes are also those of the spikes that can be read.
    pub fn is_wholly_recorded(&self) -> bool {
        self.recorded && self.recorded_part.is_none()
    }

    /// Whether the spikes of this one of its neurons are kept.
    pub fn records(&self, neuron: NeuronId) -> bool {
        self.recorded
            && self
                .recorded_part
                .as_ref()
                .is_none_or(|part| part.position(neuron - self.neurons.start).is_some())
    }

    /// The neurons whose spikes are kept, if any are.
    pub fn recorded_view(&self) -> View {
        self.recorded_part.clone().unwrap_or_else(|| View::slice(0..self.neurons.len() as u32, 1))
    }
}

/// Where a forked run came from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ParentRun {
    /// Where its store was. The fork does not need it any more.
    pub location: String,
    /// Its identity then. That tells it from another run in its place whose log cannot be read.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub run: Option<RunId>,
    /// The digest of its spikes up to the fork.
    pub digest: Digest,
    /// The digest of its model, seed, trial, numerics version and own parent. Older stores lack it.
    pub fingerprint: Option<Digest>,
    /// The same, of what its models mean and not of how they are written. Only the release that made it need agree.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub meaning: Option<Digest>,
    /// Its numerics version. Before format 6 a fork did not record it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub numerics: Option<u32>,
    /// What still keeps the neurons of its `refractory_source`s dead.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub past_rates: Vec<super::PastRates>,
    /// Whether it [has coarse sums](RunHeader::has_coarse_sums), which the fork keeps.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_coarse_sums: bool,
    /// The same for its [failures](RunHeader::has_old_failures).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_old_failures: bool,
    /// The numbers of its projections that did not learn, [if its state does not say that](crate::Store::frozen_in_old_state).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub frozen: Option<Vec<usize>>,
    /// Our copy of its state, kept for ever.
    pub state: Parts,
}

/// Another model for all later steps. It goes on from the state that is committed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ModelChange {
    /// The committed step when it was made.
    pub step: Step,
    /// The whole model, so that no earlier change is needed to make sense of it. The store does not interpret it.
    pub model: Value,
    /// Its connection lists, of which the store has copies.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lists: Vec<ListId>,
    /// A digest of the steps and the models of this change and of all before it that a window was computed with.
    pub fingerprint: Digest,
    /// The last step in which a spike of the run's earlier models can keep a neuron of a `refractory_source` dead.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dead_through: Option<Step>,
    /// The step of the latest change, up to this one, that followed a runaway. The rate limit counts no spike before that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub calmed_at: Option<Step>,
    /// If it was made of the model that a script has left the run with, the [digest](crate::LastInputs::model_digest) of that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_model: Option<Digest>,
    /// The step of the latest change, up to this one, that records other things than the model before it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recorded_since: Option<Step>,
}

/// Begins an epoch: it says which machines compute which neurons, from the last commit on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EpochRecord {
    /// Counts from 1, without gaps.
    pub number: u64,
    /// The name of the machine that commits.
    pub leader: String,
    /// Each saves one [`Share`] of every window. An epoch without any only names a new leader.
    pub members: Vec<MemberRecord>,
    /// The committed step when the epoch began.
    pub start: Step,
    /// The step at which the run ends.
    pub until: Step,
    /// If it is given, no window passes a multiple of it.
    pub window_steps: Option<Step>,
    /// A commit that ends at one of these steps keeps its state.
    #[serde(default, skip_serializing_if = "KeepSchedule::is_empty")]
    pub keep: KeepSchedule,
    /// Set if the epoch takes over from running machines, and not from the last commit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub handover: Option<Handover>,
    /// What earlier epochs have saved of its first window. Its own shares of that window begin where this ends.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub carried: Option<super::CarriedOutput>,
    /// The places in earlier epochs whose parts its commits may still name: see
    /// [`LogSummary::inheritance`](crate::LogSummary::inheritance).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub inherited: Vec<super::EarlierMember>,
    /// The number of the record of the [`ModelChange`] whose model it simulates, unless that is the model of the header.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub change: Option<u64>,
    /// The [fingerprint](ModelChange::fingerprint) of that change, since a copy can hold another under its number. Earlier
    /// releases left it out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub change_fingerprint: Option<Digest>,
    /// Who owns which neurons. The crate `epoch` interprets it, and the store does not.
    pub plan: Value,
}

/// Where an epoch takes over from the one before it. Any uncommitted output up to there is [carried](EpochRecord::carried).
/// Before format 4 a window ended there instead, and was committed from the shares of the earlier epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handover {
    /// The last step that the earlier epoch computed.
    pub step: Step,
    /// How many members it had.
    pub members: usize,
}

impl EpochRecord {
    /// The step after which its own members compute.
    pub fn own_start(&self) -> Step {
        self.handover.map_or(self.start, |handover| handover.step)
    }
}

/// A machine that takes part in an epoch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MemberRecord {
    /// The name of its heartbeat.
    pub name: String,
    /// Its addresses and capacity. The crate `epoch` interprets them, and the store does not.
    pub details: Value,
}

/// The record that makes a window durable and visible. [`LogSummary::next_commit`](crate::LogSummary::next_commit)
/// makes one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Commit {
    /// The latest epoch when it was committed.
    pub epoch: u64,
    /// Whether the epoch before that one computed it: see [`Handover`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_handed_over: bool,
    /// The earliest [epoch](Part::epoch) of any inherited part of its state. A repair does not change it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub oldest_epoch: Option<u64>,
    /// As in [its epoch](EpochRecord::change_fingerprint), whose record a copy can have skipped too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub change_fingerprint: Option<Digest>,
    /// The window covers the steps after this one, up to and including [`Commit::end`].
    pub start: Step,
    /// Its spikes and samples, kept for ever.
    pub spikes: Parts,
    /// The state at its end. It is deleted after the next commit, unless it is among the `kept_states`.
    pub state: Parts,
    /// Those of all windows from the run's start through this one.
    #[serde(default, skip_serializing_if = "KeptStates::is_empty")]
    pub kept_states: KeptStates,
    /// What a controller gave the run while that stood at `start` or at a later step before the window's last. They are
    /// kept for ever.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub inputs: Option<Parts>,
    /// The edits among all inputs from the run's start through this window.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub edits: Option<EditSummary>,
    /// What happened in the window.
    pub activity: Activity,
    /// The same counts by stretch, if the epoch has no windows of a fixed length.
    #[serde(default, skip_serializing_if = "StretchCounts::is_empty")]
    pub stretches: StretchCounts,
    /// What has happened from the run's start through this window.
    pub totals: Activity,
    /// What the window cost. The crate `epoch` interprets it, and the store does not.
    pub timing: Value,
}

impl Commit {
    /// The window's last step.
    pub fn end(&self) -> Step {
        self.spikes.end
    }

    /// Whether the window came out as it was committed, if computing it again up to `end` gave this `activity`.
    pub fn check_recomputed(&self, end: Step, activity: &Activity) -> Result<(), crate::LogViolation> {
        super::summary::check_recomputed(Some(self), end, activity)
    }

    /// The number of the epoch whose members computed it.
    pub fn computing_epoch(&self) -> u64 {
        self.epoch - u64::from(self.is_handed_over)
    }
}

/// New parts for a committed window, from a recomputation that gave the same activity.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Repair {
    /// Replaces [`Commit::spikes`] of the window with the same end.
    pub spikes: Parts,
    /// Replaces [`Commit::state`].
    pub state: Option<Parts>,
    /// The numerics version that has computed that state, if it is not the run's own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub state_numerics: Option<u32>,
    /// What the recomputation gave.
    pub activity: Activity,
}

/// All spikes parts, or all state parts, of one window.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parts {
    /// Who wrote them.
    pub author: Author,
    /// The window's last step.
    pub end: Step,
    /// The parts of each share, in order. A share with nothing to keep has none.
    #[serde(deserialize_with = "crate::old::parts_by_share")]
    pub shares: Vec<Vec<Part>>,
}

/// The log's description of one data file: enough to find its sections and to check them. Its size does not depend on
/// the file's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// The file's name. Format 1 has none, and the name then follows from the window and the share.
    #[serde(default, deserialize_with = "bare_name")]
    pub name: Option<String>,
    /// The epoch in whose folder it lies, if that is an earlier one than its window's author.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub epoch: Option<u64>,
    /// The earliest step of any spike or sample in it.
    #[serde(default)]
    pub first_step: Step,
    /// No section holds a neuron outside these.
    pub neurons: Range<NeuronId>,
    /// The length of the file.
    pub bytes: u64,
    /// The length of the index at its start.
    pub index_bytes: u32,
    /// The checksum of the index, which holds those of the sections.
    pub crc32: u32,
}

/// A part lies in its author's folder. A name that leads elsewhere would let a log have any object read or deleted.
fn bare_name<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<String>, D::Error> {
    match Option::<String>::deserialize(deserializer)? {
        Some(name) if name.contains('/') => {
            Err(serde::de::Error::custom(format!("`{name}` is no name of a part")))
        }
        name => Ok(name),
    }
}

/// One machine's contribution to a window: the parts that it has made durable, and what its neurons did.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    /// The epoch, repair or fork for which it was saved.
    pub author: Author,
    /// The machine's place among the epoch's members.
    pub member: usize,
    /// The window covers the steps after this one.
    pub start: Step,
    /// The window's last step.
    pub end: Step,
    /// Which steps of which neurons it stands for. The heartbeats that earlier releases have left do not say.
    #[serde(default)]
    pub coverage: crate::Coverage,
    /// Its spikes and samples, if any are kept.
    pub spikes: Vec<Part>,
    /// More of them, which the leader has to [put into a part](crate::gather_enclosed_output).
    #[serde(default, skip_serializing_if = "EnclosedOutput::is_empty")]
    pub enclosed: EnclosedOutput,
    /// Its states and the spikes in flight, if it owns neurons.
    pub state: Vec<Part>,
    /// Some of that was dropped for a later state. The share can be committed only [with the next](Self::followed_by).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_state: bool,
    /// A controller's inputs, if this machine saves them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub inputs: Vec<Part>,
    /// The edits among those.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub edits: Option<EditSummary>,
    /// What its neurons did.
    #[serde(with = "crate::sparse_activity")]
    pub activity: Activity,
    /// The same counts by stretch, if there is a rate limit.
    #[serde(default, skip_serializing_if = "StretchCounts::is_empty")]
    pub stretches: StretchCounts,
}

/// Spike counts and digests. Both can be summed over neurons and over time, in any order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Activity {
    /// Spikes by population, recorded or not.
    pub counts: Vec<u64>,
    /// The digest of those spikes.
    pub digest: Digest,
    /// The digest of what readers can get: the recorded spikes and the samples.
    pub kept_digest: Digest,
}

impl Activity {
    /// The activity of so many populations that have not fired.
    pub fn silence(populations: usize) -> Self {
        Self { counts: vec![0; populations], ..Self::default() }
    }

    /// The number of spikes in all populations.
    pub fn spikes(&self) -> u64 {
        self.counts.iter().sum()
    }
}

impl AddAssign<&Self> for Activity {
    fn add_assign(&mut self, other: &Self) {
        self.counts.resize(self.counts.len().max(other.counts.len()), 0);
        for (count, more) in self.counts.iter_mut().zip(&other.counts) {
            *count = count.saturating_add(*more);
        }
        self.digest = self.digest + other.digest;
        self.kept_digest = self.kept_digest + other.kept_digest;
    }
}
