//! What a machine tells whoever launched it.

use std::net::IpAddr;

use ranvier_model::Step;
use ranvier_plan::Rank;
use ranvier_request::Recomputation;
use ranvier_store::{LogSummary, RunId, StoreError};
use serde::{Deserialize, Serialize};

/// News for a progress bar or a batch log.
#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// The store's current run is this one, which has the launch's model. It is said only if there is an
    /// [invitation](crate::Settings::invitation).
    Opened(RunId),
    /// An epoch has begun, or was found running.
    Epoch {
        /// The run that it belongs to.
        run: RunId,
        /// Counted from 1.
        number: u64,
        /// The step that it starts from.
        start: Step,
        /// The same, except in a recovery: there it is about the step at which the survivors' neurons wait.
        reached: Step,
        /// The last committed step. After a handover it lies before `start`.
        committed: Step,
        /// How many machines take part.
        machines: usize,
        /// How many the run was launched for. If that is more, it has lost some, or never had them.
        machines_wanted: usize,
        /// How many of them have neurons. The others would not make the run faster, and stand by.
        working_machines: usize,
        /// How many ranks they all have.
        ranks: u32,
        /// How many of those are on the machines with neurons.
        working_ranks: usize,
        /// Whether this machine is one of those with neurons.
        member: bool,
        /// Why the last one ended, for people.
        reason: String,
    },
    /// This machine's ranks are built, and take in a large saved state.
    Loading {
        /// How much of it has been read, from 0 to 1.
        share: f64,
    },
    /// This machine's ranks have got this far.
    Progress {
        /// The last step that all of them have taken.
        step: Step,
        /// Who holds them up.
        waiting_for: Option<Rank>,
    },
    /// The commit point has moved.
    Committed {
        /// Where it is.
        step: Step,
        /// Spikes of all populations since the run began.
        spikes: u64,
    },
    /// The run cannot go on, and this says whom or what it waits for, as in "for the store". Sent when the reason changes.
    Waiting(String),
    /// The wait is over.
    Resumed,
    /// This launch has retired the run that was in the store.
    Retired,
    /// Something that the user may like to know, and that is no trouble.
    Notice(String),
    /// Something went wrong that the run deals with by itself.
    Warning(String),
    /// Where this machine stands. It says so every few seconds.
    Standing(Standing),
}

/// A machine's account of itself, which is shown if it or its script stalls.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Standing {
    /// Whether the run has come nearer to its end since the last account, as far as this machine knows.
    pub has_progressed: bool,
    /// Whether standing still is no stall of its own: it only takes the steps that a script asks for, or it is a spare.
    pub may_stand_still: bool,
    /// The state of its protocol, in lines for people.
    pub state: String,
}

impl Event {
    /// What the run waits for, if only more machines, or larger ones, can end the wait.
    pub fn lack_of_machines(&self) -> Option<&str> {
        match self {
            Self::Waiting(reason) if reason.starts_with("for machines") => Some(reason),
            _ => None,
        }
    }
}

/// How a machine's part in a run ended, short of an error.
#[derive(Clone, Debug)]
pub struct Outcome {
    /// Why it left.
    pub ending: Ending,
    /// The log as it then stood: the commit point, spike counts and digest.
    pub log: LogSummary,
    /// What the windows cost that were committed since this launch.
    pub cost: Cost,
}

/// Why a machine left.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// Its last step is committed.
    Finished,
    /// It was asked to stop.
    Stopped,
    /// It was asked to leave at once.
    Aborted,
}

/// Totals over all machines. Zero where nothing was committed, except `synapses` and `busiest_over_mean`, which
/// are then those of the last commit.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Cost {
    /// Steps committed.
    pub steps: Step,
    /// How many machines the run was launched for.
    pub machines_wanted: usize,
    /// How many computed the last window, or stood by.
    pub machines: usize,
    /// The fewest that it had for any window.
    pub fewest_machines: usize,
    /// From this machine's launch to the first step of the slowest rank.
    pub build_s: f64,
    /// From then to the last commit, recoveries included.
    pub wall_s: f64,
    /// In the network. Known from the last commit, whoever made it.
    pub synapses: u64,
    /// Spikes that reached a synapse.
    pub synaptic_events: u64,
    /// Frames sent by all ranks.
    pub messages: u64,
    /// Of the largest rank.
    pub peak_rss_bytes: u64,
    /// Updating neurons: the mean over ranks, like the next four.
    pub update_s: f64,
    /// Delivering spikes.
    pub deliver_s: f64,
    /// Encoding, sending and receiving spikes.
    pub exchange_s: f64,
    /// Waiting for other ranks.
    pub wait_s: f64,
    /// Handing output over for saving, and waiting for the schedule or for commits.
    pub commit_s: f64,
    /// How long the busiest rank computed under the last plan, over the mean.
    pub busiest_over_mean: f64,
}

/// A step that the model cannot take, as when a neuron's variable becomes NaN in it. Any machine would meet the same.
/// The least of several is the one that a single rank would meet.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error)]
#[error("{reason}")]
pub struct DeadEnd {
    /// A run that ends before this step is not concerned.
    pub step: Step,
    /// The first neuron that cannot take it.
    #[serde(default)]
    pub neuron: ranvier_model::NeuronId,
    /// For the user.
    pub reason: String,
}

/// Why a machine gave up. The store is intact, and the same command resumes once the cause is gone.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The store holds another run, or the one that is asked for cannot begin.
    #[error(transparent)]
    Request(ranvier_request::Error),
    /// The run begins from a state that the caller has to compute again first.
    #[error("the state to begin with was not kept")]
    NotKept {
        /// Which state that is.
        state: Box<Recomputation>,
        /// The store's current run, which the new one is to retire.
        replaces: Option<RunId>,
    },
    /// Steps have been committed that this machine's controller has not steered.
    #[error(
        "another launch has taken the run further, without this script's inputs; give each simulation its own store"
    )]
    Overtaken,
    /// The one machine of the run is too small.
    #[error("{0}")]
    TooLarge(String),
    /// Other machines cannot reach this one, because they take its address for their own.
    #[error("this machine and {other} both have the address {address}, so neither can reach the other there")]
    SharedAddress {
        /// Where its ranks listen.
        address: IpAddr,
        /// One of the others.
        other: String,
    },
    /// The rate limit was passed. The window that passed it is committed.
    #[error(
        "{population} fired at {rate_hz:.1} Hz over the {span_ms} ms ending at {end_ms} ms, above the limit of {limit_hz} Hz"
    )]
    Runaway {
        /// The fastest population.
        population: String,
        /// Its mean rate over that time.
        rate_hz: f64,
        /// The limit.
        limit_hz: f64,
        /// The time over which the spikes were counted.
        span_ms: f64,
        /// The window's end.
        end_ms: f64,
    },
    /// A verdict of the rate limit depends on spikes that the log cannot place. The caller has to count them, and to take part
    /// again with those [totals](crate::Settings::recounted).
    #[error(
        "the rate limit needs some earlier spikes to be counted again; the same command does that, and goes on"
    )]
    Uncounted {
        /// The run that has them.
        run: RunId,
        /// Its totals are needed at these steps.
        steps: Vec<Step>,
    },
    /// It was asked to leave while the store was slow to answer, and so cannot say what is committed.
    #[error("stopped before the store could be read")]
    Interrupted(Ending),
    /// This machine or another has met a step that the model cannot take.
    #[error(transparent)]
    DeadEnd(DeadEnd),
    /// The ranks failed in a way that trying again does not cure.
    #[error("{0}")]
    LocalRanks(String),
    /// The store failed in a way that waiting does not cure.
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl From<ranvier_request::Error> for Error {
    fn from(error: ranvier_request::Error) -> Self {
        match error {
            ranvier_request::Error::Store(error) => Self::Store(error),
            other => Self::Request(other),
        }
    }
}

impl Error {
    /// Whether the launch may take part again as a new machine. It must [sign off](crate::sign_off) the old one in the end.
    pub fn asks_to_join_again(&self) -> bool {
        matches!(self, Self::SharedAddress { .. })
    }
}
