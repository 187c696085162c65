//! The engine's own plan: its blocks, their threads, and which synapses are stored.
//!
//! It begins from an estimate, with every synapse procedural that can be, and then follows what is measured:
//! `storing` the rates of the sources, and `balance` the times of the blocks. Nothing here does any of the work.

mod balance;
mod cost;
mod cost_model;
mod cut;
mod joining;
mod memory;
mod prices;
mod storing;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use ranvier_model::{Network, NeuronId, SourceVariable, Step};

pub use self::cost_model::{CostModel, LinearCost, PopulationCost};
pub use self::memory::{Footprint, Footprints, SharedInputs, footprint};
pub use self::prices::{PRICES, Prices};
use crate::delivery::InputSpec;
use crate::{Config, SynapseMode};

/// A thread with less than this to do in a step costs more in waiting than it saves.
const LEAST_SHARE_NS: f64 = 1500.0;
/// Blocks are cut at multiples of this many neurons of their population, which keeps vectors full.
const FINEST_GRAIN: u32 = 64;

#[derive(Default)]
pub struct EngineLayout {
    /// In the order of their neurons.
    pub blocks: Vec<BlockLayout>,
    /// The populations of which the engine has neurons.
    pub targets: BTreeMap<usize, Target>,
    /// For each population of the network, the spikes that a neuron is expected to fire in a step.
    pub spikes_each: Vec<f64>,
    /// What storing costs the run, over its estimate.
    pub storing_factor: f64,
    /// Its `steps_left` counts down.
    pub config: Config,
    /// See [`Network::memory_steps`].
    memory_steps: Step,
    source_variables: Vec<SourceVariable>,
}

/// A population as the target of its inputs.
pub struct Target {
    pub inputs: Arc<[InputSpec]>,
    first_neuron: NeuronId,
    neuron_ns: f64,
    /// The most neurons in one of its blocks.
    largest_block: u32,
}

/// Consecutive neurons of one population, which take their steps together.
#[derive(Clone)]
pub struct BlockLayout {
    pub population: usize,
    pub neurons: Range<NeuronId>,
    /// For each input of its population.
    pub is_stored: Vec<bool>,
    /// The thread that usually advances it.
    pub thread: usize,
    /// What a step takes: estimated at first, and then measured.
    pub step_ns: f64,
}

impl EngineLayout {
    /// Lays out the `owned` neurons. Its blocks stay as they are as far as they can.
    pub fn assign(&mut self, network: &Network, owned: &[Range<NeuronId>], config: &Config) {
        self.assign_with(network, &Footprints::new(network), &SharedInputs::default(), owned, config);
    }

    /// The same without a pass over all projections, since the `model` has what those would tell.
    fn assign_with(
        &mut self,
        network: &Network,
        model: &Footprints,
        shared: &SharedInputs,
        owned: &[Range<NeuronId>],
        config: &Config,
    ) {
        self.memory_steps = model.memory_steps;
        self.source_variables.clone_from(&model.source_variables);
        (self.spikes_each, self.config) = (spikes_each(network, &config.rates_hz), config.clone());
        let mut pieces: Vec<_> = owned.iter().flat_map(|range| network.pieces(range.clone())).collect();
        pieces.sort_by_key(|(_, neurons)| neurons.start);
        let mut known = std::mem::take(&mut self.targets);
        for &(population, _) in &pieces {
            let new = || {
                let inputs = shared
                    .0
                    .get(&population)
                    .cloned()
                    .unwrap_or_else(|| model.inputs_of(network, population));
                let population = &network.populations[population];
                Target {
                    first_neuron: population.neurons.start,
                    neuron_ns: PRICES.update_ns(population),
                    largest_block: cut::largest_block(&inputs),
                    inputs,
                }
            };
            self.targets.entry(population).or_insert_with(|| known.remove(&population).unwrap_or_else(new));
        }
        // Engines that share a network all stand still while any of them stores, and gain only if the slowest does.
        let owned_neurons = pieces.iter().map(|(_, neurons)| neurons.len()).sum::<usize>().max(1);
        let engines = f64::from(network.neuron_count()) / owned_neurons as f64;
        self.storing_factor = self.storing_factor.max(engines.sqrt().clamp(1.0, 4.0));
        self.cut(pieces);
        match config.synapses {
            SynapseMode::Stored => self.store_all(),
            SynapseMode::Auto => self.store_patches(network),
            SynapseMode::Drawn => {}
        }
    }

    /// How many threads have enough to do.
    pub fn useful_threads(&self) -> usize {
        self.threads_for(
            self.blocks.iter().map(|block| self.estimate_ns(block.population, &block.neurons)).sum(),
        )
    }

    fn threads_for(&self, step_ns: f64) -> usize {
        self.config.threads.min((step_ns / LEAST_SHARE_NS) as usize).max(1)
    }

    pub fn inputs(&self, block: &BlockLayout) -> &[InputSpec] {
        &self.targets[&block.population].inputs
    }

    /// Each input that has targets in a block, with their positions and whether it is stored. A static one comes once for each segment.
    fn inputs_onto<'a>(
        &'a self,
        block: &'a BlockLayout,
    ) -> impl Iterator<Item = (&'a InputSpec, Range<u32>, bool)> {
        let inputs = self.inputs(block).iter().zip(&block.is_stored);
        inputs.flat_map(|(spec, &is_stored)| {
            spec.targets_by_row(&block.neurons).map(move |targets| (spec, targets, is_stored))
        })
    }

    /// A step of a block of these `neurons`, with each input in the form that it is likely to end up in.
    fn estimate_ns(&self, population: usize, neurons: &Range<NeuronId>) -> f64 {
        let Target { inputs, neuron_ns, .. } = &self.targets[&population];
        let input_ns = |spec: &InputSpec, targets: Range<u32>| {
            let spikes = spec.spikes(&self.spikes_each, targets.len());
            let stored_ns = PRICES.stored_ns(spec, spikes, targets.len());
            PRICES.input_ns
                + match self.config.synapses {
                    _ if spec.is_ordered => stored_ns,
                    SynapseMode::Stored => stored_ns,
                    SynapseMode::Drawn => PRICES.drawn_ns(spec, spikes, &targets),
                    SynapseMode::Auto => PRICES.drawn_ns(spec, spikes, &targets).min(
                        stored_ns
                            + self.storing_factor * PRICES.storing_ns(spec, &targets)
                                / f64::from(self.config.steps_left),
                    ),
                }
        };
        let inputs =
            inputs.iter().flat_map(|spec| spec.targets_by_row(neurons).map(move |it| input_ns(spec, it)));
        PRICES.block_ns + neuron_ns * neurons.len() as f64 + inputs.sum::<f64>()
    }

    /// The populations that feed the engine's neurons, each with the fewest steps from one of its spikes to a step that
    /// needs it, and the most to the sums that it is added to.
    pub fn sources(&self) -> BTreeMap<usize, [Step; 2]> {
        let mut sources = BTreeMap::new();
        for spec in
            self.targets.values().flat_map(|target| target.inputs.iter()).filter(|spec| spec.takes_spikes)
        {
            let [lookahead, reach] = sources.entry(spec.source).or_insert([Step::MAX, 0]);
            (*lookahead, *reach) = (spec.needed_after.min(*lookahead), spec.reach.max(*reach));
        }
        sources
    }
}

/// A population without an expected rate is taken to fire at 5 Hz, and none to be quite silent.
fn spikes_each(network: &Network, rates_hz: &[f64]) -> Vec<f64> {
    let rate_hz = |population| rates_hz.get(population).map_or(5.0, |rate_hz: &f64| rate_hz.max(0.1));
    (0..network.populations.len()).map(|population| rate_hz(population) * network.dt_ms / 1000.0).collect()
}
