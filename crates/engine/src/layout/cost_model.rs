//! The engine's estimate of work, for whoever divides a network among engines.

use ranvier_model::Network;
use ranvier_wiring::{self as wiring, MOST_NEURONS};

use super::{PRICES, Prices, cut, memory, spikes_each};
use crate::delivery::{InputKind, InputSpec};

/// Says what a step of each population of one network costs, at any rates.
pub struct CostModel {
    /// By population.
    inputs: Vec<Vec<InputSpec>>,
    /// [`PRICES`], except while those are being fitted.
    pub prices: Prices,
}

/// What consecutive neurons of one population cost a thread in a step.
#[derive(Clone, Copy, Debug, Default)]
pub struct PopulationCost {
    /// With procedural synapses.
    pub procedural: LinearCost,
    /// With stored ones.
    pub stored: LinearCost,
    /// Procedural synapses are drawn for whole tiles of this many neurons...
    pub tile_neurons: u32,
    /// ...so on average this much is wasted at each end of the range that lies inside a tile.
    pub cut_tile_ns: f64,
    /// The costs are those in blocks of so many neurons.
    pub largest_block: u32,
    /// The part of a neuron's cost that it has without any input.
    pub update_ns: f64,
    /// The part of a neuron's cost, either way, that goes on synapses with a state.
    pub ordered_ns: f64,
    /// The memory that one neuron's synapses take when they are stored.
    pub stored_bytes_each: f64,
}

/// A time that grows in proportion to a number of neurons.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinearCost {
    /// For having any of them: every incoming spike is looked up, however few targets it has.
    pub fixed_ns: f64,
    /// For each.
    pub neuron_ns: f64,
}

impl CostModel {
    /// Takes time in proportion to the projections.
    pub fn new(network: &Network) -> Self {
        let specs =
            |incoming: Vec<usize>| incoming.into_iter().map(|index| InputSpec::new(network, index)).collect();
        Self { inputs: wiring::incoming(network).into_iter().map(specs).collect(), prices: PRICES }
    }

    /// For each population, the time that a thread takes to build those synapses onto one neuron that are always stored.
    pub fn building_ns_each(&self, network: &Network) -> Vec<f64> {
        let each = self.inputs.iter().zip(&network.populations).map(|(inputs, population)| {
            let stored = inputs.iter().filter(|spec| spec.is_ordered || matches!(spec.kind, InputKind::List));
            let times_ns =
                stored.map(|spec| self.prices.storing_ns(spec, &spec.targets_in(&population.neurons)));
            times_ns.sum::<f64>() / population.neurons.len() as f64
        });
        each.collect()
    }

    /// The cost of each population, if they all fire at these rates.
    pub fn at_rates(&self, network: &Network, rates_hz: &[f64]) -> Vec<PopulationCost> {
        let spikes_each = spikes_each(network, rates_hz);
        let costs = self.inputs.iter().zip(&network.populations).map(|(inputs, population)| {
            let (all, largest_block) = (population.neurons.len() as f64, cut::largest_block(inputs));
            // A long range is several blocks, each of which pays the fixed cost again.
            let fixed_ns = self.prices.block_ns + self.prices.input_ns * inputs.len() as f64;
            let neuron_ns = self.prices.update_ns(population) + fixed_ns / f64::from(MOST_NEURONS);
            let empty = LinearCost { fixed_ns, neuron_ns };
            let mut total = PopulationCost {
                procedural: empty,
                stored: empty,
                tile_neurons: 1,
                largest_block,
                update_ns: neuron_ns,
                ..Default::default()
            };
            for spec in inputs {
                let targets = spec.targets_in(&population.neurons);
                // Only a block with plastic synapses can be wider than a segment.
                let widest = f64::from(if spec.is_ordered { largest_block } else { MOST_NEURONS });
                let blocks = (all / widest).max(1.0);
                let in_block = (targets.len() as f64 / blocks).ceil() as usize;
                let spikes = spec.spikes(&spikes_each, in_block);
                let stored_ns = blocks * self.prices.stored_ns(spec, spikes, in_block);
                // The cost of a block is nearly linear in its size, so two sizes tell the fixed part.
                let quarter = in_block.div_ceil(4);
                let quarter_ns = self.prices.stored_ns(spec, spec.spikes(&spikes_each, quarter), quarter);
                let lookups_ns = ((4.0 * quarter_ns - stored_ns / blocks) / 3.0).max(0.0);
                total.stored.fixed_ns += lookups_ns;
                total.stored.neuron_ns += (stored_ns - blocks * lookups_ns) / all + lookups_ns / widest;
                total.stored_bytes_each += blocks * memory::stored_bytes(network, spec, in_block) / all;
                if spec.is_ordered {
                    total.ordered_ns += stored_ns / all;
                    total.procedural.neuron_ns += stored_ns / all;
                    continue;
                }
                let Some(tiling) = spec.tiling() else {
                    total.procedural.neuron_ns +=
                        blocks * self.prices.drawn_ns(spec, spikes, &(0..in_block as u32)) / all;
                    continue;
                };
                total.procedural.neuron_ns += self.prices.drawn_ns(spec, spikes, &targets) / all;
                total.tile_neurons = total.tile_neurons.max(tiling.width);
                total.cut_tile_ns += self.prices.drawn_ns(spec, spikes, &(0..1)) / 2.0;
            }
            total
        });
        costs.collect()
    }
}
