//! What any range of a population's neurons costs a usual core in one step.

use std::ops::Range;

use ranvier_engine::{CostModel, LinearCost, PopulationCost};
use ranvier_model::Network;

use crate::{Costs, Machine};

/// Vector kernels like ranges that start at a multiple of this within their population.
pub(crate) const ALIGNMENT: u32 = 64;
/// From this many neurons a rank on, aligning costs at most 3% of balance.
pub(crate) const WORTH_ALIGNING: u32 = 32 * ALIGNMENT;
/// Ranks are expected to store synapses where that is faster, if all of them would take this share of the memory.
const STORABLE_SHARE: f64 = 0.5;

/// Ranges are counted from the start of their population here.
pub(crate) struct Workload {
    populations: Vec<PopulationCost>,
    sizes: Vec<u32>,
    /// The seconds that a nanosecond of the engine's estimate takes.
    scale_s: f64,
    may_store: bool,
}

impl Workload {
    pub fn new(network: &Network, model: &CostModel, costs: &Costs, machines: &[Machine]) -> Self {
        let populations = model.at_rates(network, &costs.rates_hz);
        let sizes: Vec<u32> = network.populations.iter().map(|it| it.neurons.len() as u32).collect();
        let stored_bytes: f64 = populations
            .iter()
            .zip(&sizes)
            .map(|(cost, &size)| cost.stored_bytes_each * f64::from(size))
            .sum();
        let memory_bytes: f64 = machines.iter().map(|machine| machine.memory_bytes as f64).sum();
        // On a slow network the ranks that matter most do not store, so as to have work while they wait.
        let may_store = !costs.has_slow_network() && stored_bytes <= STORABLE_SHARE * memory_bytes;
        Self { populations, sizes, scale_s: costs.work_factor * 1e-9, may_store }
    }

    pub fn cost_s(&self, population: usize, neurons: &Range<u32>) -> f64 {
        let cost = &self.populations[population];
        let linear_ns = |line: LinearCost| line.fixed_ns + line.neuron_ns * neurons.len() as f64;
        let wasted_ns = self.wasted_ns(population, neurons.start) + self.wasted_ns(population, neurons.end);
        let stored_ns = if self.may_store { linear_ns(cost.stored) } else { f64::INFINITY };
        stored_ns.min(linear_ns(cost.procedural) + wasted_ns) * self.scale_s
    }

    pub fn whole_s(&self, population: usize) -> f64 {
        self.cost_s(population, &(0..self.sizes[population]))
    }

    /// Where a range from `start` should end, if it may take `time_s`. That is `start` if nothing fits.
    pub fn end_within(&self, population: usize, start: u32, time_s: f64) -> u32 {
        let (cost, size) = (&self.populations[population], self.sizes[population]);
        if self.cost_s(population, &(start..size)) <= time_s {
            return size;
        }
        let reach = |line: LinearCost, wasted_ns: f64| {
            let neurons = (time_s / self.scale_s - line.fixed_ns - wasted_ns) / line.neuron_ns;
            start.saturating_add(neurons as u32).min(size - 1)
        };
        let wasted_ns = self.wasted_ns(population, start);
        let between_tiles =
            (reach(cost.procedural, wasted_ns) / cost.tile_neurons * cost.tile_neurons).max(start);
        let mut inside_tile = reach(cost.procedural, wasted_ns + cost.cut_tile_ns);
        // A cut inside a tile wastes the next rank's time too, so it has to gain more than that.
        let gained_ns = f64::from(inside_tile.saturating_sub(between_tiles)) * cost.procedural.neuron_ns;
        if between_tiles > start && gained_ns < cost.cut_tile_ns {
            inside_tile = start;
        }
        let stored = if self.may_store { reach(cost.stored, 0.0) } else { start };
        let end = between_tiles.max(inside_tile).max(stored);
        if end - start >= WORTH_ALIGNING { end - end % ALIGNMENT } else { end }
    }

    /// What a range wastes on procedural synapses by beginning or ending at `cut`.
    fn wasted_ns(&self, population: usize, cut: u32) -> f64 {
        let cost = &self.populations[population];
        if cut.is_multiple_of(cost.tile_neurons) || cut == self.sizes[population] {
            0.0
        } else {
            cost.cut_tile_ns
        }
    }
}
