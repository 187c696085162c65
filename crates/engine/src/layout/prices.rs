//! The engine's cost model, for whoever divides a network among engines.

use ranvier_model::Network;

use super::{cost, memory};
use crate::Config;
use crate::delivery::InputSpec;
use crate::sums::MOST_NEURONS;
use crate::wiring::{self, Tiling};

/// Says what a step of each population of one network costs, at any rates.
pub struct CostModel {
    /// By population, with all synapses procedural that can be.
    inputs: Vec<Vec<InputSpec>>,
}

/// What consecutive neurons of one population cost a thread in a step.
#[derive(Clone, Copy, Debug)]
pub struct PopulationCost {
    /// With procedural synapses.
    pub procedural: LinearCost,
    /// With stored ones.
    pub stored: LinearCost,
    /// Procedural synapses are drawn for whole tiles of this many neurons...
    pub tile_neurons: u32,
    /// ...so on average this much is wasted at each end of the range that lies inside a tile.
    pub cut_tile_ns: f64,
    /// The memory that one neuron's synapses take when they are stored.
    pub stored_bytes_each: f64,
}

/// A time that grows in proportion to a number of neurons.
#[derive(Clone, Copy, Debug)]
pub struct LinearCost {
    /// For having any of them: every incoming spike is looked up, however few targets it has.
    pub fixed_ns: f64,
    /// For each.
    pub neuron_ns: f64,
}

impl CostModel {
    /// Takes time in proportion to the projections.
    pub fn new(network: &Network) -> Self {
        let spec = |&projection: &usize| {
            let tiling = Tiling::of(network, &network.projections[projection]);
            InputSpec { projection, stored: tiling.is_none(), tiling }
        };
        Self {
            inputs: wiring::incoming(network)
                .iter()
                .map(|inputs| inputs.iter().map(spec).collect())
                .collect(),
        }
    }

    /// The cost of each population, if they all fire at these rates.
    pub fn at_rates(&self, network: &Network, rates_hz: &[f64]) -> Vec<PopulationCost> {
        let config = &Config { rates_hz: rates_hz.to_vec(), ..Config::default() };
        let costs = self.inputs.iter().zip(&network.populations).map(|(inputs, population)| {
            let block = population.neurons.len().clamp(4, MOST_NEURONS as usize);
            let stored: Vec<_> =
                inputs.iter().map(|spec| InputSpec { stored: true, ..spec.clone() }).collect();
            let widths = inputs.iter().filter_map(|spec| Some(spec.tiling.as_ref()?.width));
            let stored_bytes: f64 =
                stored.iter().map(|spec| memory::stored_bytes(network, spec, block)).sum();
            PopulationCost {
                procedural: LinearCost::of(network, inputs, block, config),
                stored: LinearCost::of(network, &stored, block, config),
                tile_neurons: widths.max().unwrap_or(1),
                cut_tile_ns: inputs.iter().map(|spec| cost::edge_ns(network, spec, 1, config)).sum(),
                stored_bytes_each: stored_bytes / block as f64,
            }
        });
        costs.collect()
    }
}

impl LinearCost {
    /// The cost of a block is nearly linear in its size, so its largest size and a quarter of that tell it.
    fn of(network: &Network, inputs: &[InputSpec], block: usize, config: &Config) -> Self {
        let block_ns = |neurons: usize| {
            let delivery_ns: f64 =
                inputs.iter().map(|spec| cost::step_ns(network, spec, neurons, config)).sum();
            cost::BLOCK_NS + cost::NEURON_NS * neurons as f64 + delivery_ns
        };
        let (large_ns, small_ns) = (block_ns(block), block_ns(block / 4));
        let slope_ns = ((large_ns - small_ns) / (block - block / 4) as f64).max(cost::NEURON_NS);
        let fixed_ns = (large_ns - slope_ns * block as f64).max(0.0);
        // A longer range is several blocks, and each pays the fixed cost again.
        Self { fixed_ns, neuron_ns: slope_ns + fixed_ns / f64::from(MOST_NEURONS) }
    }
}
