//! What work and messages cost. Every constant of the cost model is in this file.

pub(crate) mod forecast;
mod mean_field;

use ranvier_model::Network;
use serde::{Deserialize, Serialize};

use crate::wiring::Wiring;

/// One neuron for one step, on a usual core.
const NEURON_STEP_S: f64 = 1.2e-9;
/// One spike over one synapse.
const SYNAPTIC_EVENT_S: f64 = 6e-9;
/// An incoming spike's row of one projection, however short: finding it, and drawing what overhangs the rank.
const ROW_S: f64 = 150e-9;
/// The deviation of a core's work in one step, over its mean. Spikes come in clumps, and so do interrupts.
const JITTER: f64 = 0.3;
/// How much worse that is in a tree: a rank that is late also holds back the spikes that it should pass on.
const RELAYED_JITTER: f64 = 1.5;
/// Encoding, carrying and decoding one spike in a message.
const SPIKE_IN_MESSAGE_S: f64 = 10e-9;
/// One message over TCP, both ends together.
const MESSAGE_S: f64 = 15e-6;
/// One way between machines, until it is measured: a data centre's Ethernet.
const LATENCY_S: f64 = 100e-6;
/// One message over MPI, both ends together.
const MPI_MESSAGE_S: f64 = 1e-6;
/// One way over a cluster's own fabric, until it is measured.
const MPI_LATENCY_S: f64 = 5e-6;
/// A generous bound on a neuron's state, buffers and index when its synapses are drawn.
const NEURON_BYTES: f64 = 2048.0;
/// A listed synapse, which cannot be drawn.
const LISTED_SYNAPSE_BYTES: f64 = 16.0;

/// What carries the messages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Carrier {
    /// The kernel's sockets.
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
    /// For each population, its measured cost over the modelled one.
    pub corrections: Vec<f64>,
    /// One way, between machines.
    pub latency_s: f64,
    /// The processor time that one message takes, at both ends together. Far less over shared memory.
    pub message_s: f64,
}

impl Costs {
    /// Rates from mean-field theory, and an ordinary network.
    pub fn estimate(network: &Network) -> Self {
        Self::at_rates(mean_field::stationary_rates_hz(network))
    }

    /// These rates, and an ordinary network.
    pub fn at_rates(rates_hz: Vec<f64>) -> Self {
        Self { corrections: vec![1.0; rates_hz.len()], rates_hz, latency_s: LATENCY_S, message_s: MESSAGE_S }
    }

    /// The same work, with what messages usually cost over `carrier`.
    pub fn over(self, carrier: Carrier) -> Self {
        match carrier {
            Carrier::Tcp => Self { latency_s: LATENCY_S, message_s: MESSAGE_S, ..self },
            Carrier::Mpi => Self { latency_s: MPI_LATENCY_S, message_s: MPI_MESSAGE_S, ..self },
        }
    }
}

/// What each population costs a usual core in one step.
pub(crate) struct Workload {
    /// For each neuron owned.
    neuron_s: Vec<f64>,
    /// For owning any of it: every incoming spike is looked up, however few targets it has here.
    piece_s: Vec<f64>,
    /// What it emits.
    spikes: Vec<f64>,
}

impl Workload {
    pub fn new(wiring: &Wiring, rates_hz: &[f64], corrections: &[f64]) -> Self {
        let count = wiring.populations();
        let firing = |population: usize| rates_hz[population] * wiring.network.dt_ms / 1000.0;
        let spikes: Vec<f64> = (0..count).map(|at| firing(at) * f64::from(wiring.size(at))).collect();
        let mut neuron_s: Vec<f64> =
            corrections.iter().map(|correction| correction * NEURON_STEP_S).collect();
        let mut piece_s = vec![0.0; count];
        for edge in &wiring.edges {
            let events = firing(edge.source) * edge.synapses / f64::from(wiring.size(edge.target));
            neuron_s[edge.target] += corrections[edge.target] * events * SYNAPTIC_EVENT_S;
            piece_s[edge.target] += corrections[edge.target] * spikes[edge.source] * ROW_S;
        }
        Self { neuron_s, piece_s, spikes }
    }

    pub fn cost_s(&self, population: usize, neurons: u32) -> f64 {
        self.piece_s[population] + self.neuron_s[population] * f64::from(neurons)
    }

    /// The inverse of [`Self::cost_s`].
    pub fn neurons_within(&self, population: usize, time_s: f64) -> u32 {
        ((time_s - self.piece_s[population]) / self.neuron_s[population]) as u32
    }
}

/// For each population, the memory in which one of its neurons surely fits.
pub(crate) fn neuron_bytes(network: &Network) -> Vec<f64> {
    let mut bytes = vec![NEURON_BYTES; network.populations.len()];
    for projection in &network.projections {
        if let Some(list) = projection.rule.list() {
            let targets = network.populations[projection.target].neurons.len() as f64;
            bytes[projection.target] += LISTED_SYNAPSE_BYTES * list.synapses as f64 / targets;
        }
    }
    bytes
}
