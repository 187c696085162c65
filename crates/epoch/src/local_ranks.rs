//! How a machine commands its ranks: commands go down, events come up.

use std::net::{IpAddr, SocketAddr};
use std::ops::Range;
use std::time::Duration;

use ranvier_model::{NeuronStates, Spike, Step};
use ranvier_plan::{Plan, Rank};
use ranvier_store::EncodedWindow;
use serde::{Deserialize, Serialize};

use crate::Process;

/// A rank does not begin a window while this many of its finished ones are uncommitted, or a few times as many if
/// they are small. That bounds every queue.
pub const WINDOWS_AHEAD: Step = 3;

/// The ranks of one machine. They are already starting when the protocol is handed them, and it never ends them.
pub trait LocalRanks {
    /// Never blocks. Commands for ranks that were lost are dropped.
    fn command(&mut self, command: Command);

    /// Waits for the next event. Dropping the future must lose nothing.
    fn next_event(&mut self) -> impl Future<Output = RankEvent>;

    /// Begins a probe, in place of any that is under way. Its result comes as [`RankEvent::Probed`], if at all.
    fn probe(&mut self, probe: Probe);

    /// Whether every rank of `plan` fits into the memory of its machine. If not, says what is lacking.
    fn fits(&self, plan: &Plan, machines: &[ranvier_plan::Machine]) -> Result<(), String>;

    /// Whether `other` certainly ran on this host and has ended, so that no timeout is needed to tell.
    fn has_outlived(&self, other: &Process) -> bool;

    /// How long a message takes to one of these machines, if that can be found out in a moment.
    fn latency(&self, _machines: &[&Listeners]) -> Option<Duration> {
        None
    }
}

/// A test of which other hosts can be reached on the path that spikes take.
#[derive(Clone, Debug)]
pub struct Probe {
    /// The result names it.
    pub epoch: u64,
    /// One rank on each.
    pub hosts: Vec<(Rank, SocketAddr)>,
    /// Whether the first is under suspicion, so that if it answers, the others need not be tried.
    pub suspects_first: bool,
    /// How long to wait for an answer.
    pub patience: Duration,
}

impl Probe {
    /// Bounds the descriptors in use.
    pub const MOST_HOSTS: usize = 128;
}

/// What a machine tells its ranks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Drop whatever is being done, and take part in this epoch.
    Begin(Box<Assignment>),
    /// Everything up to this step is committed, so ranks may go on: see [`WINDOWS_AHEAD`].
    Committed(Step),
    /// Drop whatever is being done, and wait.
    Halt,
}

/// One machine's share of an epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assignment {
    /// Grows with each assignment. Events name it.
    pub epoch: u64,
    /// Who computes what.
    pub plan: Plan,
    /// This machine's ranks, as the plan numbers them.
    pub ranks: Range<Rank>,
    /// Where each rank of the plan listens.
    pub addresses: Vec<SocketAddr>,
    /// What peers prove to each other.
    pub secret: [u8; 32],
    /// The step that is committed.
    pub start: Step,
    /// The last step to take.
    pub until: Step,
    /// Windows end at multiples of this, and at `until`.
    pub window: Step,
    /// The states at `start` of at least this machine's neurons, ascending. `None` when `start` is 0.
    pub states: Option<Vec<NeuronStates>>,
    /// The spikes of exactly this machine's neurons that may still be on their way at `start`, sorted.
    pub tail: Vec<Spike>,
}

/// What ranks tell their machine. Events from a past epoch are ignored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RankEvent {
    /// Every rank listens and waits for commands: the first event, and the next after [`RankEvent::Lost`].
    Ready(Listeners),
    /// Every rank of this machine has finished a window. Windows come in order.
    Window {
        /// From the assignment.
        epoch: u64,
        /// The window's last step.
        end: Step,
        /// What each rank produced, in the order of ranks.
        outputs: Vec<EncodedWindow>,
        /// What it cost each rank, in the same order.
        phase_times: Vec<PhaseTimes>,
    },
    /// Where the rank that is furthest behind stands. Sent a few times a second once all ranks are built.
    Progress {
        /// From the assignment.
        epoch: u64,
        /// The last step that all of this machine's ranks have taken.
        step: Step,
        /// The rank that holds this machine up, if any. It may be one of its own.
        waiting_for: Option<Rank>,
    },
    /// A rank cannot reach `peer`. It waits, with its other links open so that nobody blames it in turn.
    LinkBroken {
        /// From the assignment.
        epoch: u64,
        /// The other end.
        peer: Rank,
    },
    /// The result of a [`Probe`].
    Probed {
        /// From the probe.
        epoch: u64,
        /// Those of its ranks whose hosts gave no answer.
        unanswered: Vec<Rank>,
    },
    /// A rank died or fell silent. All ranks restart by themselves, and report [`RankEvent::Ready`] again.
    Lost {
        /// Names the rank and what happened to it.
        reason: String,
    },
    /// Trying again cannot help: the model cannot be built, or a rank is lost where none can be restarted.
    Fatal {
        /// For the user.
        reason: String,
    },
}

/// Where a machine's ranks take connections.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listeners {
    /// Loopback for a machine that runs alone.
    pub ip: IpAddr,
    /// One for each rank. Any numbers will do for a transport that needs none.
    pub ports: Vec<u16>,
}

/// What one window cost one rank.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PhaseTimes {
    /// From the command to begin to the first step. Zero except in an epoch's first window.
    pub build_s: f64,
    /// Updating neurons.
    pub update_s: f64,
    /// Delivering spikes to synapses.
    pub deliver_s: f64,
    /// Encoding, sending and receiving spikes.
    pub exchange_s: f64,
    /// Waiting for other ranks.
    pub wait_s: f64,
    /// Encoding the window, and waiting for commits.
    pub commit_s: f64,
    /// The part of all those that the rank spent in the queue for a core that another program had taken.
    pub queued_s: f64,
    /// The few peers that it waited for longest, each with that part of `wait_s`.
    pub awaited_s: Vec<(Rank, f64)>,
    /// Its peers on other machines, each with the median round trip to it.
    pub round_trips_s: Vec<(Rank, f64)>,
    /// Spikes that reached a synapse in this window.
    pub synaptic_events: u64,
    /// Frames sent in this window.
    pub messages: u64,
    /// The synapses that the rank owns.
    pub synapses: u64,
    /// The most memory that its process has held.
    pub peak_rss_bytes: u64,
}
