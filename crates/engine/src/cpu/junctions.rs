//! The refusal of gap junctions that are too strong for the step.
//!
//! A junction's current stands still during a step. So a neuron with the capacitance `C`, whose junctions add up to `G`, moves by
//! `dt*G/C` of the way to its neighbours' mean voltage. They move too. Beyond a half, two voltages can overshoot each other, and
//! beyond 1 their difference can grow with each step.

use ranvier_model::{ChosenPair, Network, NeuronId, Projection, Step, SynapseVariable, View};

use super::CpuEngine;
use super::block::{Block, BlockState};
use crate::neurons::Arrivals;
use crate::{FaultKind, NeuronFault};

/// The most that `dt*G/C` may be.
const GREATEST_SHARE: f64 = 0.5;

/// The junctions of one neuron.
struct Load {
    neuron: NeuronId,
    conductance_ns: f64,
    capacitance_pf: f64,
}

impl CpuEngine {
    /// The next step after which a periodic pass changes any gap junctions.
    pub(super) fn next_pass_over_junctions(&self) -> Step {
        let junctions = self.network.projections.iter().filter(|it| it.is_gap_junction());
        let periods = junctions.filter_map(Projection::stdp).flat_map(|it| &it.periods);
        periods.map(|period| period.next(self.step + 1)).min().unwrap_or(Step::MAX)
    }

    /// Checks the library's gap junctions as the next step will find them, and reports the neuron that needs the shortest step.
    pub(super) fn check_junctions(&self) -> Result<(), NeuronFault> {
        let (network, now, shared) = (&*self.network, self.step, self.scheduler.read());
        let blocks =
            shared.blocks.iter().filter(|block| junctions_onto(network, block.population).next().is_some());
        let blocks = Vec::from_iter(blocks);
        let loads = self
            .builder
            .pool
            .map(self.measured.threads().min(blocks.len()), blocks, |it| heaviest_load(network, it, now));
        let Some(load) = loads.into_iter().min_by(|a, b| a.longest_dt_ms().total_cmp(&b.longest_dt_ms()))
        else {
            return Ok(());
        };
        if network.dt_ms <= load.longest_dt_ms() {
            return Ok(());
        }
        let Load { neuron, conductance_ns, capacitance_pf } = load;
        let kind = FaultKind::StrongJunctions {
            conductance_ns,
            capacitance_pf,
            longest_dt_ms: round_down(load.longest_dt_ms()),
        };
        Err(NeuronFault::new(network, (now + 1, neuron, kind)))
    }
}

impl Load {
    fn longest_dt_ms(&self) -> f64 {
        GREATEST_SHARE * self.capacitance_pf / self.conductance_ns
    }
}

/// The projections of gap junctions onto a `population`, with their indices.
fn junctions_onto(network: &Network, population: usize) -> impl Iterator<Item = (usize, &Projection)> {
    network
        .projections
        .iter()
        .enumerate()
        .filter(move |(_, it)| it.target == population && it.is_gap_junction())
}

/// That of the neuron of a `block` which needs the shortest step, after the step `now`. The block must have junctions.
fn heaviest_load(network: &Network, block: &Block, now: Step) -> Load {
    let (population, BlockState { neurons, ordered, .. }) =
        (&network.populations[block.population], &mut *block.state());
    let everyone = |at: usize| View::slice(0..network.populations[at].neurons.len() as u32, 1);
    let (mut conductances_ns, mut given_pf) = (vec![0.0; block.ids.len()], f64::INFINITY);
    for (index, projection) in junctions_onto(network, block.population) {
        let (sources, targets) = (everyone(projection.source), everyone(projection.target));
        let chosen = ChosenPair { projection: index, sources, targets, variable: SynapseVariable::Weight };
        for synapse in ordered.iter_mut().flat_map(|input| input.list(&chosen, now, true)) {
            conductances_ns[(synapse.target - block.ids.start) as usize] += synapse.weight;
        }
        given_pf = projection.given_capacitance_pf().map_or(given_pf, |it| it.min(given_pf));
    }
    let indices = Vec::from_iter(block.ids.clone().map(|neuron| neuron - population.neurons.start));
    let capacitances_pf = match population.dynamics.parameter("C_m") {
        Some(_) => neurons.values(network, population, "C_m", &indices, now, Arrivals::NONE),
        None => vec![given_pf; indices.len()],
    };
    let loads = block.ids.clone().zip(conductances_ns).zip(capacitances_pf);
    let loads = loads.map(|((neuron, conductance_ns), capacitance_pf)| Load {
        neuron,
        conductance_ns,
        capacitance_pf,
    });
    loads.min_by(|a, b| a.longest_dt_ms().total_cmp(&b.longest_dt_ms())).expect("a block has neurons")
}

/// The greatest step up to `ms` that is 1, 2 or 5 times a power of ten.
fn round_down(ms: f64) -> f64 {
    let exponent = libm::log10(ms).floor() as i32;
    let steps = [5, 2, 1].into_iter().filter_map(|digit| format!("{digit}e{exponent}").parse().ok());
    steps.into_iter().find(|&it: &f64| it <= ms).unwrap_or(ms)
}
