//! What work and messages cost. The engine prices its own work, and every constant for messages is in this file.

mod workload;

use ranvier_model::{Network, Step, stationary_rates_hz};
use serde::{Deserialize, Serialize};

pub(crate) use self::workload::{ALIGNMENT, WORTH_ALIGNING, Workload};
use crate::Machine;

/// One message between machines over TCP, both ends together.
const MESSAGE_S: f64 = 15e-6;
/// One way between machines, until it is measured: a data centre's Ethernet.
const LATENCY_S: f64 = 100e-6;
/// The same two over MPI, on a cluster's own fabric.
const MPI_MESSAGE_S: f64 = 1e-6;
const MPI_LATENCY_S: f64 = 5e-6;
/// One message through shared memory, both ends together, if the receiver has a core to itself and is looking.
/// By itself it takes half as long, but between two steps the engine has had the cache.
const LOCAL_MESSAGE_S: f64 = 0.6e-6;
/// The same if it has to be woken.
const WAKING_MESSAGE_S: f64 = 15e-6;
/// Decoding one spike of a message, and handing it to the engine. Senders only copy bytes that were encoded once.
pub(crate) const SPIKE_IN_MESSAGE_S: f64 = 30e-9;
/// For each other thread of a rank: fetching its spikes of a step from its core's cache...
const THREAD_IN_STEP_S: f64 = 0.17e-6;
/// ...and, once in every lookahead, finding out that it has caught up.
const THREAD_IN_ROUND_S: f64 = 0.25e-6;
/// From this latency on, a spin rarely sees the answer, and waiting is what a step mostly consists of.
const SLOW_NETWORK_S: f64 = 200e-6;
/// Machines in lock step all wait for the slowest message, which takes this share of the usual latency more each
/// time that their number doubles...
const SLOWER_FOR_EACH_DOUBLING: f64 = 0.55;
/// ...and this share more for each peer of a machine. Both are fitted to rounds among 4 to 32 virtual machines.
const SLOWER_FOR_EACH_PEER: f64 = 0.12;
/// The deviation of a core's work in one step, over its mean. Spikes come in clumps, and so do interrupts.
const JITTER: f64 = 0.3;
/// The deviation of the speeds of one machine's cores, over their mean, which does not average out in a run.
const UNEVEN_CORES: f64 = 0.1;
/// With so many ranks taking turns on a core, each finds the cache cold, and its work takes twice as long.
const COLD_TURNS: f64 = 30.0;

/// What carries the messages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Carrier {
    /// The kernel's sockets, and shared memory inside a machine.
    #[default]
    Tcp,
    /// Shared memory and a cluster's own fabric.
    Mpi,
}

/// What a plan is made for: first estimated, later measured.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Costs {
    /// The mean rate of each population.
    pub rates_hz: Vec<f64>,
    /// The time that a usual machine of this run takes to compute, over the engine's own estimate.
    #[serde(default = "usual_work_factor")]
    pub work_factor: f64,
    /// One way, between machines.
    pub latency_s: f64,
    /// The processor time that one message between machines takes, at both ends together.
    pub message_s: f64,
}

fn usual_work_factor() -> f64 {
    1.0
}

impl Costs {
    /// Rates from mean-field theory, and an ordinary network.
    pub fn estimate(network: &Network) -> Self {
        Self::at_rates(stationary_rates_hz(network))
    }

    /// These rates, and an ordinary network.
    pub fn at_rates(rates_hz: Vec<f64>) -> Self {
        Self { rates_hz, work_factor: usual_work_factor(), latency_s: LATENCY_S, message_s: MESSAGE_S }
    }

    /// The same work, with what messages usually cost over `carrier`.
    pub fn over(self, carrier: Carrier) -> Self {
        match carrier {
            Carrier::Tcp => Self { latency_s: LATENCY_S, message_s: MESSAGE_S, ..self },
            Carrier::Mpi => Self { latency_s: MPI_LATENCY_S, message_s: MPI_MESSAGE_S, ..self },
        }
    }

    pub(crate) fn has_slow_network(&self) -> bool {
        self.latency_s >= SLOW_NETWORK_S
    }

    /// How long a machine waits until it has heard from so many `peers`, if it is one of so many `machines` in
    /// lock step.
    pub(crate) fn round_s(&self, peers: usize, machines: usize) -> f64 {
        let slowest_s = self.latency_s * (1.0 + SLOWER_FOR_EACH_DOUBLING * (machines as f64).log2());
        slowest_s + (SLOWER_FOR_EACH_PEER * self.latency_s).max(self.message_s) * peers as f64
    }
}

/// One message between two ranks of a machine, both ends together.
pub(crate) fn local_message_s(ranks_share_cores: bool) -> f64 {
    if ranks_share_cores { WAKING_MESSAGE_S } else { LOCAL_MESSAGE_S }
}

/// What it adds to a step that so many threads of one rank must stay within a lookahead of each other.
pub(crate) fn meeting_s(threads: u32, lookahead: Step) -> f64 {
    f64::from(threads.saturating_sub(1)) * (THREAD_IN_STEP_S + THREAD_IN_ROUND_S / f64::from(lookahead))
}

/// How many times as long work takes for being divided among the ranks of `machine`. Unlike threads they cannot take
/// over each other's work, so the slowest core sets the pace. If they take turns, the kernel evens that out.
pub(crate) fn slowdown_by_ranks(machine: &Machine) -> f64 {
    if machine.turns() > 1.0 {
        1.0 + (machine.turns() / COLD_TURNS).min(1.0)
    } else {
        1.0 + UNEVEN_CORES * (2.0 * f64::from(machine.ranks.max(1)).ln()).sqrt()
    }
}

/// How much longer than its mean a step takes, as a share, if so many threads must stay within a lookahead of each
/// other. The greatest of n normal deviates is about √(2 ln n), and over the lookahead a thread's steps average out.
pub(crate) fn jitter(threads: u32, lookahead: Step) -> f64 {
    JITTER * (2.0 * f64::from(threads.max(1)).ln() / f64::from(lookahead)).sqrt()
}
