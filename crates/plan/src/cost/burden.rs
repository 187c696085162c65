//! What neurons cost beside their steps: building the synapses that must be stored, and saving or loading their state.

use std::iter::{Sum, zip};
use std::ops::Add;

use ranvier_engine::{TracedSources, saved_bytes_each, state_bytes};
use ranvier_model::PopulationRange;

use crate::Machine;
use crate::graph::PopulationGraph;

/// The rate at which a machine of a cluster writes to an ordinary store or reads from it...
pub(super) const NETWORK_BYTES_PER_S: f64 = 4e8;
/// ...and the rate of that store for all machines together, or of one machine's own disk.
const STORE_BYTES_PER_S: f64 = 1.5e9;
/// A machine of a cloud, which is at least [`CLOUD_LATENCY_S`] from the others, writes only at this rate.
const CLOUD_BYTES_PER_S: f64 = 1.5e8;
const CLOUD_LATENCY_S: f64 = 0.5e-3;
/// When many machines send at once, the slowest link carries about this much in a round trip.
pub(super) const BYTES_A_ROUND_TRIP: f64 = 1e5;
/// Neurons are dear to move if building them all and sending their synapses' state takes longer than this.
const DEAR_S: f64 = 0.7;

/// Of some neurons, with the synapses onto them.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Burden {
    /// For one usual core.
    pub building_s: f64,
    pub state_bytes: f64,
}

/// That of one neuron of each population.
pub(crate) struct Burdens(Vec<Burden>, TracedSources);

impl Burdens {
    pub fn new(graph: &PopulationGraph) -> Self {
        let network = graph.network;
        let each = zip(
            &network.populations,
            zip(graph.cost_model().building_ns_each(network), saved_bytes_each(network)),
        );
        let burden = |(population, (building_ns, bytes))| Burden {
            building_s: 1e-9 * building_ns,
            state_bytes: state_bytes(population, 0.0) + bytes,
        };
        Self(each.map(burden).collect(), TracedSources::new(network))
    }

    pub fn of(&self, (population, neurons): PopulationRange) -> Burden {
        let (each, count) = (self.0[population], neurons.len() as f64);
        let trace_bytes = TracedSources::PACKED_BYTES_EACH * self.1.count(population, neurons.len());
        Burden { building_s: each.building_s * count, state_bytes: each.state_bytes * count + trace_bytes }
    }

    /// Whether a plan on these `machines` has to last, since it would take too long to follow the rates with moves.
    pub fn are_dear(&self, graph: &PopulationGraph, machines: &[Machine]) -> bool {
        let populations = graph.network.populations.iter().map(|it| it.neurons.clone()).enumerate();
        let stored: Burden = populations.map(|it| self.of(it)).filter(|it| it.building_s > 0.0).sum();
        let power: f64 = machines.iter().map(Machine::power).sum();
        stored.building_s / power + stored.state_bytes / machines.len() as f64 / NETWORK_BYTES_PER_S > DEAR_S
    }
}

/// How long it takes until machines with these `burdens` have all saved or loaded them, if they are `latency_s` apart.
pub(crate) fn transfer_s(burdens: &[Burden], latency_s: f64) -> f64 {
    let slowness = if latency_s < CLOUD_LATENCY_S { 1.0 } else { NETWORK_BYTES_PER_S / CLOUD_BYTES_PER_S };
    let store_s = burdens.iter().map(|it| it.state_bytes).sum::<f64>() / STORE_BYTES_PER_S;
    if burdens.len() > 1 { store_s.max(slowness * sending_s(burdens)) } else { store_s }
}

/// How long the machine with the most of these `burdens` takes to send or receive its own.
pub(crate) fn sending_s(burdens: &[Burden]) -> f64 {
    burdens.iter().map(|it| it.state_bytes).fold(0.0, f64::max) / NETWORK_BYTES_PER_S
}

/// The same for state that travels beside a live run, between machines that are `latency_s` apart.
pub(crate) fn moving_s(burdens: &[Burden], latency_s: f64) -> f64 {
    sending_s(burdens) * (NETWORK_BYTES_PER_S * 2.0 * latency_s / BYTES_A_ROUND_TRIP).max(1.0)
}

impl Add for Burden {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            building_s: self.building_s + other.building_s,
            state_bytes: self.state_bytes + other.state_bytes,
        }
    }
}

impl Sum for Burden {
    fn sum<I: Iterator<Item = Self>>(burdens: I) -> Self {
        burdens.fold(Self::default(), Add::add)
    }
}
