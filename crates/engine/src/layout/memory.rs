//! The memory that a layout will take.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use ranvier_model::{Network, NeuronId, Payload, SourceVariable, Spike, Step, Synapse};
use ranvier_wiring::{Patch, RowIndex, RowLengths, TargetRule, TileSynapse, Tiling};

use super::{BlockLayout, EngineLayout, Target};
use crate::coupling::ValueHistory;
use crate::delivery::{DelayBuffer, Format, InputKind, InputSpec, ListedSynapses, STEPS_AHEAD};
use crate::neurons::Neurons;
use crate::short_term::SourceFactors;
use crate::sums::SumsPool;
use crate::{Config, SynapseMode, ordered};

/// Buffers and histories take this many times their mean contents, since activity comes in waves and the
/// allocator keeps what the busiest moment needed.
const SURGE: f64 = 1.6;
/// What an engine's blocks share of a projection, with the descriptions of it that are made on the way.
const PROJECTION_BYTES: f64 = 3072.0;
/// The table of one distribution of weights, and the key by which it is found.
const WEIGHTS_BYTES: f64 = 2048.0;
/// A payload in a history: an entry of a B-tree whose nodes are about half full.
const KNOWN_PAYLOAD_BYTES: f64 = 36.0;
/// A projection's tables and bookkeeping on one block.
const INPUT_BYTES: f64 = 2048.0;
/// A thread's stack and working space.
const THREAD_BYTES: f64 = 256e3;

/// The memory that an engine is expected to take.
#[derive(Clone, Copy, Debug)]
pub struct Footprint {
    /// With every synapse procedural that can be.
    pub drawn_bytes: u64,
    /// With every synapse stored.
    pub stored_bytes: u64,
    /// With the mix that [`SynapseMode::Auto`] comes to if the rates are as expected.
    pub auto_bytes: u64,
    /// The share of the synapses that this mix stores.
    pub auto_stored_share: f64,
    /// The share that is stored in any mode, because it cannot be drawn again.
    pub always_stored_share: f64,
    /// How many synapses these are shares of.
    pub synapses: f64,
    /// The spikes and payloads of other engines that it is given for a step. The figures above leave out those that come
    /// before they are due.
    pub received_bytes: f64,
}

/// Predicts an engine's memory without building it.
pub fn footprint(network: &Network, owned: &[Range<NeuronId>], config: &Config) -> Footprint {
    Footprints::new(network).of(network, &SharedInputs::default(), owned, config)
}

/// Predicts the memory of many engines of one network, and passes over all its projections only once.
pub struct Footprints {
    /// The projections onto each population.
    incoming: Vec<Vec<usize>>,
    /// See [`Network::memory_steps`].
    pub(super) memory_steps: Step,
    pub(super) source_variables: Vec<SourceVariable>,
}

/// The inputs of some populations, worked out once for all engines that have neurons of those.
#[derive(Default)]
pub struct SharedInputs(pub(super) BTreeMap<usize, Arc<[InputSpec]>>);

impl Footprints {
    /// Takes time in proportion to the projections.
    pub fn new(network: &Network) -> Self {
        Self {
            incoming: ranvier_wiring::incoming(network),
            memory_steps: network.memory_steps(),
            source_variables: network.source_variables(),
        }
    }

    /// Those of the populations that have any of the `owned` neurons.
    pub fn shared_inputs(&self, network: &Network, owned: &[Range<NeuronId>]) -> SharedInputs {
        let mut inputs = BTreeMap::new();
        for (population, _) in owned.iter().flat_map(|range| network.pieces(range.clone())) {
            inputs.entry(population).or_insert_with(|| self.inputs_of(network, population));
        }
        SharedInputs(inputs)
    }

    pub(super) fn inputs_of(&self, network: &Network, population: usize) -> Arc<[InputSpec]> {
        self.incoming[population].iter().map(|&index| InputSpec::new(network, index)).collect()
    }

    /// As [`footprint`], for the same `network`. What is `shared` only saves time.
    pub fn of(
        &self,
        network: &Network,
        shared: &SharedInputs,
        owned: &[Range<NeuronId>],
        config: &Config,
    ) -> Footprint {
        let (mut layout, config) =
            (EngineLayout::default(), Config { synapses: SynapseMode::Auto, ..config.clone() });
        layout.assign_with(network, self, shared, owned, &config);
        footprint_of(layout, network, &config)
    }
}

fn footprint_of(mut layout: EngineLayout, network: &Network, config: &Config) -> Footprint {
    let synapses: f64 = layout.all_inputs().map(|(spec, targets, _)| spec.synapses(targets.len())).sum();
    let measure = |layout: &EngineLayout| {
        let stored = layout.all_inputs().map(|(spec, targets, is_stored)| {
            spec.synapses(targets.len()) * if is_stored { 1.0 } else { repeated_share(network, spec) }
        });
        (layout.bytes(network) as u64, stored.sum::<f64>() / synapses.max(f64::MIN_POSITIVE))
    };
    let (drawn_bytes, always_stored_share) = measure(&layout);
    layout.store_best(network, config.steps_left, f64::INFINITY, false);
    let (auto_bytes, auto_stored_share) = measure(&layout);
    layout.store_all();
    let stored_bytes = layout.bytes(network) as u64;
    Footprint {
        drawn_bytes,
        stored_bytes,
        auto_bytes,
        auto_stored_share,
        always_stored_share,
        synapses,
        received_bytes: layout.received_bytes(network),
    }
}

impl EngineLayout {
    pub(super) fn bytes(&self, network: &Network) -> f64 {
        let neurons = self.blocks.iter().map(|BlockLayout { population, neurons, .. }| {
            let has_early_sums = self.targets[population].inputs.iter().any(|spec| spec.has_zero_delays);
            let population = &network.populations[*population];
            // A thread that waits prepares the next steps of all its blocks.
            Neurons::bytes(population, neurons.len())
                + Neurons::input_bytes(population, network.dt_ms, neurons)
                + neurons.len() * SourceFactors::bytes_each(population.spike_factors.len())
                + 2 * (1 + usize::from(has_early_sums))
                    * SumsPool::bytes_each(neurons.len(), population.receptors())
        });
        let inputs = self.all_inputs().map(|(spec, targets, is_stored)| {
            if spec.is_ordered {
                // An event in flight takes twice the room of a static one.
                return stored_bytes(network, spec, targets.len())
                    + 2.0 * self.buffer_bytes(spec, targets.len(), true);
            }
            let drawn = match &spec.kind {
                InputKind::Tiles(tiling) => tile_bytes(network, spec, tiling, &targets),
                InputKind::List => 0.0,
                InputKind::Patches(near) => Patch::bytes(near.degree, targets.len()),
            };
            let stored = if is_stored { stored_bytes(network, spec, targets.len()) } else { 0.0 };
            INPUT_BYTES + drawn + stored + self.buffer_bytes(spec, targets.len(), is_stored)
        });
        let archives = self.blocks.iter().map(|block| {
            let onto_it = self.inputs_onto(block).map(|(spec, ..)| &network.projections[spec.projection]);
            let awaited_ms = self.config.awaited_ms.get(block.population).copied().unwrap_or(0.0);
            block.neurons.len() as f64
                * ordered::archive_bytes(network, onto_it, awaited_ms, self.spikes_each[block.population])
        });
        let probes = self.blocks.iter().flat_map(|block| {
            let onto_it = self.inputs_onto(block).map(|(spec, ..)| &network.projections[spec.projection]);
            onto_it.map(|projection| ordered::probe_bytes(network, projection, &block.neurons))
        });
        let mut targets_of = BTreeMap::<usize, (&InputSpec, usize)>::new();
        for (spec, targets, _) in self.all_inputs().filter(|(spec, ..)| spec.is_ordered) {
            targets_of.entry(spec.projection).or_insert((spec, 0)).1 += targets.len();
        }
        let traces = targets_of.into_values().map(|(spec, targets)| {
            ordered::source_bytes(
                &network.projections[spec.projection],
                spec.synapses(targets),
                spec.sources_near(targets),
            )
        });
        let specs = self.targets.values().flat_map(|target| target.inputs.iter());
        let projections = specs.map(|spec| PROJECTION_BYTES + spec.positions_bytes);
        let weights = self.blocks.iter().map(|block| self.weights_bytes(block));
        let heard = self.heard(network);
        // A ring of spikes has room for up to twice what it holds, and the rings that it outgrew take as much again.
        let histories = self.sources().into_iter().map(|(population, [_, reach])| {
            let spikes = self.spikes_each[population] * heard[population];
            let slots = network.populations[population].spike_factors.len() as f64;
            (SURGE * 3.0 * 8.0 + slots * KNOWN_PAYLOAD_BYTES) * spikes * f64::from(reach + 2 * STEPS_AHEAD)
        });
        let building = self
            .all_inputs()
            .map(|(spec, targets, is_stored)| building_bytes(spec, targets.len(), is_stored));
        let mut building = Vec::from_iter(building);
        building.sort_by(f64::total_cmp);
        neurons.sum::<usize>() as f64
            + inputs
                .chain(archives)
                .chain(probes)
                .chain(traces)
                .chain(projections)
                .chain(weights)
                .chain(histories)
                .sum::<f64>()
            + self.own_payload_bytes(network)
            + self.value_bytes(network)
            + self.threads() as f64 * THREAD_BYTES
            + building.iter().rev().take(self.config.threads).sum::<f64>()
    }

    /// The payloads that its neurons keep while their spikes are in flight. To be saved they are copied, and a sort
    /// takes half as much again.
    fn own_payload_bytes(&self, network: &Network) -> f64 {
        let a_step = self.blocks.iter().map(|BlockLayout { population, neurons, .. }| {
            let slots = network.populations[*population].spike_factors.len();
            self.spikes_each[*population] * (neurons.len() * slots * size_of::<Payload>()) as f64
        });
        (SURGE + 1.5) * a_step.sum::<f64>() * f64::from(self.memory_steps)
    }

    /// The histories of the variables that synapses read in every step: of its own neurons, and of its synapses' other sources.
    fn value_bytes(&self, network: &Network) -> f64 {
        if self.source_variables.is_empty() {
            return 0.0;
        }
        let (own, mut synapses) = (self.own_neurons(network), BTreeMap::<usize, [f64; 2]>::new());
        for (&target, Target { inputs, .. }) in &self.targets {
            for spec in
                inputs.iter().filter(|spec| !network.projections[spec.projection].source_variables.is_empty())
            {
                let [count, near] = synapses.entry(spec.source).or_default();
                (*count, *near) =
                    (*count + spec.synapses(own[target]), spec.sources_near(own[target]).max(*near));
            }
        }
        let bytes =
            self.source_variables.iter().map(|&SourceVariable { population, memory_steps, .. }| {
                let others = (network.populations[population].neurons.len() - own[population]) as f64;
                let read = synapses
                    .get(&population)
                    .map_or(0.0, |&[count, near]| -near * libm::expm1(-count / near));
                (own[population] as f64 + read.min(others)) * ValueHistory::bytes_each(memory_steps) as f64
            });
        bytes.sum()
    }

    /// Inputs with the same weights share a table and a delay buffer. This is what a `block` takes for each such set.
    fn weights_bytes(&self, block: &BlockLayout) -> f64 {
        let mut sets = BTreeMap::new();
        for (spec, targets, is_stored) in self.inputs_onto(block).filter(|(spec, ..)| !spec.is_ordered) {
            let table = if spec.has_one_weight { 0.0 } else { WEIGHTS_BYTES };
            let delays = spec.common_delays.min(spec.synapses(targets.len()));
            let buffer =
                spec.bands(is_stored).rest().map_or(0.0, |_| DelayBuffer::least_bytes(spec.reach, delays));
            let most = sets.entry(spec.typical_weight.to_bits()).or_insert(0.0);
            *most = (table + SURGE * buffer).max(*most);
        }
        sets.into_values().sum()
    }

    /// The spikes of a step that it hears from neurons that are not its own, with their payloads.
    fn received_bytes(&self, network: &Network) -> f64 {
        let (own, heard) = (self.own_neurons(network), self.heard(network));
        let shared = self.sources().into_keys().filter(|&it| own[it] < network.populations[it].neurons.len());
        shared.fold(0.0, |sum, population| {
            let others = (network.populations[population].neurons.len() - own[population]) as f64;
            let slots = network.populations[population].spike_factors.len();
            let each = (size_of::<Spike>() + slots * size_of::<Payload>()) as f64;
            sum + each * self.spikes_each[population] * heard[population].min(others)
        })
    }

    /// How many neurons of each population it has.
    fn own_neurons(&self, network: &Network) -> Vec<usize> {
        let mut own = vec![0; network.populations.len()];
        self.blocks.iter().for_each(|block| own[block.population] += block.neurons.len());
        own
    }

    /// How many neurons of each population can send spikes to the engine.
    fn heard(&self, network: &Network) -> Vec<f64> {
        let (own, mut heard) = (self.own_neurons(network), vec![0.0; network.populations.len()]);
        for (&target, Target { inputs, .. }) in &self.targets {
            for spec in inputs.iter() {
                let sources = match spec.kind {
                    InputKind::Patches(_) => spec.sources_near(own[target]),
                    _ => network.populations[spec.source].neurons.len() as f64,
                };
                heard[spec.source] = sources.max(heard[spec.source]);
            }
        }
        heard
    }

    /// How many threads have blocks.
    pub fn threads(&self) -> usize {
        self.blocks.iter().map(|block| block.thread + 1).fold(1, usize::max)
    }

    fn all_inputs(&self) -> impl Iterator<Item = (&InputSpec, Range<u32>, bool)> {
        self.blocks.iter().flat_map(|block| self.inputs_onto(block))
    }

    /// The events onto so many `targets` that are on their way in a delay buffer, with the unfilled ends of the
    /// buckets. Those are mostly shared with other projections.
    fn buffer_bytes(&self, spec: &InputSpec, targets: usize, is_stored: bool) -> f64 {
        let bands = spec.bands(is_stored);
        let wait_steps =
            bands.rest().map_or(0.0, |delays| spec.median_delay_steps.max(f64::from(*delays.start())));
        let events = spec.spikes(&self.spikes_each, targets) * spec.mean_row(targets) * bands.rest_share();
        let entries = (SURGE * events).min(DelayBuffer::most_entries(targets) as f64) * wait_steps;
        let unfilled =
            DelayBuffer::chunk_len(events, spec.reach) as f64 * entries.min(2.0 * wait_steps) / 4.0;
        (spec.entries_an_event() * size_of::<u32>()) as f64 * (entries + unfilled)
    }
}

/// The share of a fixed in-degree's draws that repeat a pair where none may, and so are replaced.
fn repeated_share(network: &Network, spec: &InputSpec) -> f64 {
    match spec.tiling() {
        Some(tiling)
            if matches!(tiling.rule.targets, TargetRule::Slots(_))
                && !network.projections[spec.projection].allow_multapses =>
        {
            1.0 + libm::expm1(-tiling.mean_row(1)) / tiling.mean_row(1)
        }
        _ => 0.0,
    }
}

/// The synapses of `spec` onto so many `targets` in a block, if they are stored.
pub fn stored_bytes(network: &Network, spec: &InputSpec, targets: usize) -> f64 {
    let (mean_row, synapses) = (spec.mean_row(targets), spec.synapses(targets));
    if spec.is_ordered {
        return ordered::bytes(
            network,
            &network.projections[spec.projection],
            synapses,
            [spec.sources_near(targets), targets as f64],
            spec.lookahead == spec.reach,
        );
    }
    let sources = spec.sources_near(targets);
    let rows = sources * Format::new(spec, mean_row).row_bytes(spec, mean_row);
    let table =
        if spec.is_list() && !spec.has_one_weight && !spec.has_lines_in_rows { 8.0 * synapses } else { 0.0 };
    let is_set = network.projections[spec.projection].is_set_list();
    let listed = if is_set { ListedSynapses::BYTES_EACH as f64 * synapses } else { 0.0 };
    rows + RowIndex::expected_bytes(sources.ceil() as u32, synapses) + table + listed
}

/// The tiles that hold these `targets`.
fn tile_bytes(network: &Network, spec: &InputSpec, tiling: &Tiling, targets: &Range<u32>) -> f64 {
    let (width, repeated) = (tiling.targets_of(0).len(), repeated_share(network, spec));
    // A bit for each synapse marks the repeats. Their replacements are kept by the tile and by the block.
    let each = if repeated > 0.0 { 0.125 + repeated * (size_of::<TileSynapse>() as f64 + 10.0) } else { 0.0 };
    tiling.covering(targets).len() as f64 * RowLengths::expected_bytes(tiling, width)
        + each * spec.synapses(targets.len())
}

/// A thread builds one input at a time, and the allocator may keep the room that the largest took.
pub fn building_bytes(spec: &InputSpec, targets: usize, is_stored: bool) -> f64 {
    // The synapses of a few sources are put in order together, and those of one are never taken apart.
    let at_hand = spec.synapses(targets).min(spec.mean_row(targets).max(32_768.0));
    let searching = match &spec.kind {
        InputKind::Patches(near) => Patch::building_bytes(near.degree, targets),
        InputKind::Tiles(_) | InputKind::List => 0.0,
    };
    let sorting = match spec.kind {
        // As they are read, and as they are sorted.
        InputKind::List => spec.synapses(targets) * (size_of::<Synapse>() + size_of::<TileSynapse>()) as f64,
        // All of a block's come together, in a list that grows by doubling.
        _ if spec.is_symmetric => {
            spec.synapses(targets) * (size_of::<TileSynapse>() + 2 * size_of::<Synapse>()) as f64
        }
        // As they are drawn, and as they are sorted.
        _ if spec.is_ordered => at_hand * (size_of::<TileSynapse>() + 2 * size_of::<Synapse>()) as f64,
        // A cell, an entry and a delay for each.
        _ if is_stored => at_hand * 10.0,
        _ => 0.0,
    };
    searching.max(sorting)
}
