//! The owned neurons as blocks, and the blocks as equal shares for the threads.

use std::ops::Range;

use ranvier_model::{Network, NeuronId};

use crate::Config;
use crate::wiring::WIDEST;

/// Stepping a neuron, in units of one synaptic event.
const NEURON_COST: f64 = 0.5;
/// A thread with less than this to do in a step costs more in waiting than it saves.
const LEAST_SHARE: f64 = 200.0;
/// Cuts fall on multiples of this within a population, so that vectors are full.
const GRAIN: u32 = 32;

pub struct Cut {
    pub thread: usize,
    pub population: usize,
    pub neurons: Range<NeuronId>,
}

/// In the order of their neurons, and so of their threads.
pub fn blocks(
    network: &Network,
    incoming: &[Vec<usize>],
    owned: &[Range<NeuronId>],
    config: &Config,
) -> Vec<Cut> {
    let cost_each = |population: usize| {
        let projections = incoming[population].iter().map(|&index| &network.projections[index]);
        let events =
            projections.map(|p| network.expected_synapses(p) * config.spikes_per_step(network, p.source));
        NEURON_COST + events.sum::<f64>() / network.populations[population].neurons.len() as f64
    };
    let mut pieces: Vec<_> = owned.iter().flat_map(|range| network.pieces(range.clone())).collect();
    pieces.sort_by_key(|(_, neurons)| neurons.start);
    let total: f64 =
        pieces.iter().map(|(population, neurons)| cost_each(*population) * neurons.len() as f64).sum();
    let threads = config.threads.min((total / LEAST_SHARE) as usize).max(1);
    let share = total / threads as f64;

    let (mut cuts, mut spent) = (Vec::<Cut>::new(), 0.0);
    for (population, mut rest) in pieces {
        let (first, cost) = (network.populations[population].neurons.start, cost_each(population));
        while !rest.is_empty() {
            let room = GRAIN - (rest.start - first) % GRAIN;
            let grain = rest.start..rest.end.min(rest.start.saturating_add(room));
            let thread = (((spent + 0.5 * cost * grain.len() as f64) / share) as usize).min(threads - 1);
            spent += cost * grain.len() as f64;
            rest.start = grain.end;
            // Blocks break where the widest tiles do.
            let joins = |last: &&mut Cut| {
                (last.thread, last.neurons.end) == (thread, grain.start)
                    && !(grain.start - first).is_multiple_of(WIDEST)
            };
            match cuts.last_mut().filter(joins) {
                Some(last) => last.neurons.end = grain.end,
                None => cuts.push(Cut { thread, population, neurons: grain }),
            }
        }
    }
    cuts
}
