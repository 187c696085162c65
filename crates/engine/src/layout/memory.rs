//! What a layout will take, and which synapses are worth their memory.

use std::ops::Range;

use ranvier_model::{Dynamics, Network, NeuronId, Rule, Synapse};

use super::{BlockLayout, Input};
use crate::inbox::{Inbox, MOST_ENTRIES_PER_SUM};
use crate::neurons::IafNeurons;
use crate::wiring::{self, Listed, Rows, Stored, Tiling};
use crate::{Config, SynapseMode};

/// Nanoseconds to draw a synapse, to read a stored one, and to write one to fresh memory.
const DRAW_NS: f64 = 3.5;
const READ_NS: f64 = 0.5;
const STORE_NS: f64 = 10.0;
/// Storing a sliver of a large network takes gigabytes and gains nothing: it waits for its inboxes, not for drawing.
const LEAST_SHARE_STORED: f64 = 0.2;
const PETTY_BYTES: f64 = 1e9;
/// The rest is left for bursts and for windows on their way to the store.
const SHARE_OF_MEMORY: f64 = 0.7;
/// Buckets take this many times their mean contents: they keep the room that the busiest moment needed, and
/// the allocator keeps some of what they outgrew.
const SURGE: f64 = 2.3;
/// A projection's delays and bookkeeping on one block, and the unfilled ends of its buckets.
const INPUT_BYTES: f64 = 8192.0;
/// A stable sort takes at least half as much room again as what it sorts.
const SORTING_ROOM: f64 = 1.5;

/// The memory that an engine is expected to take.
#[derive(Clone, Copy, Debug)]
pub struct Footprint {
    /// With every synapse drawn that can be.
    pub drawn_bytes: u64,
    /// With every synapse stored.
    pub stored_bytes: u64,
    /// With the mix that [`SynapseMode::Auto`] picks.
    pub auto_bytes: u64,
    /// The share of the synapses that this mix stores.
    pub auto_stored_share: f64,
    /// The share that is stored in any mode, because it cannot be drawn again.
    pub always_stored_share: f64,
    /// How many synapses these are shares of.
    pub synapses: f64,
}

/// Predicts an engine's memory without building it.
pub fn footprint(network: &Network, owned: &[Range<NeuronId>], config: &Config) -> Footprint {
    let mut blocks = super::all_drawn(network, owned, config);
    let (drawn_bytes, always_stored) = (bytes(network, &blocks) as u64, stored_synapses(&blocks));
    choose_stored(network, &mut blocks, config, SynapseMode::Auto);
    let (auto_bytes, auto_stored) = (bytes(network, &blocks) as u64, stored_synapses(&blocks));
    choose_stored(network, &mut blocks, config, SynapseMode::Stored);
    let (stored_bytes, synapses) = (bytes(network, &blocks) as u64, stored_synapses(&blocks));
    let [auto_stored_share, always_stored_share] =
        [auto_stored, always_stored].map(|stored| if stored > 0.0 { stored / synapses } else { 0.0 });
    Footprint { drawn_bytes, stored_bytes, auto_bytes, auto_stored_share, always_stored_share, synapses }
}

fn stored_synapses(blocks: &[BlockLayout]) -> f64 {
    blocks
        .iter()
        .flat_map(|block| &block.inputs)
        .filter(|input| input.stored)
        .map(|input| input.synapses)
        .sum()
}

/// Marks inputs as stored: all, none, or those that save the most time for a byte.
pub fn choose_stored(network: &Network, blocks: &mut [BlockLayout], config: &Config, mode: SynapseMode) {
    let room = config.memory_bytes as f64 * SHARE_OF_MEMORY - bytes(network, blocks);
    let saved_ns_each = |input: &Input| {
        let shuffles = matches!(
            network.projections[input.projection].rule,
            Rule::FixedIndegree(_) | Rule::PairwiseBernoulli(_)
        );
        let draw_ns = if shuffles { 2.0 * DRAW_NS } else { DRAW_NS } * input.synapses_drawn / input.synapses;
        let uses = input.events_per_step / input.synapses * f64::from(config.steps_left);
        uses * (draw_ns - READ_NS) - draw_ns - STORE_NS
    };
    let mut inputs: Vec<&mut Input> =
        blocks.iter_mut().flat_map(|block| &mut block.inputs).filter(|input| !input.stored).collect();
    inputs.sort_by(|a, b| saved_ns_each(b).total_cmp(&saved_ns_each(a)));
    if mode != SynapseMode::Auto {
        return inputs.into_iter().for_each(|input| input.stored = mode == SynapseMode::Stored);
    }
    let (all, mut taken) = (inputs.iter().map(|input| input.synapses).sum::<f64>(), 0.0);
    inputs.retain(|input| {
        let bytes = input.stored_bytes(network);
        let chosen = saved_ns_each(input) > 0.0 && taken + bytes <= room;
        taken += if chosen { bytes } else { 0.0 };
        chosen
    });
    let share = inputs.iter().map(|input| input.synapses).sum::<f64>() / all;
    if share >= LEAST_SHARE_STORED || taken < PETTY_BYTES {
        inputs.into_iter().for_each(|input| input.stored = true);
    }
}

fn bytes(network: &Network, blocks: &[BlockLayout]) -> f64 {
    // A thread builds one input at a time, and the allocator may keep the room that the largest took.
    let building = blocks.chunk_by(|a, b| a.thread == b.thread).map(|blocks| {
        let each = blocks
            .iter()
            .flat_map(|block| block.inputs.iter().map(|input| block.building_bytes(network, input)));
        each.fold(0.0, f64::max)
    });
    building.sum::<f64>()
        + blocks
            .iter()
            .map(|block| {
                block.own_bytes(network)
                    + block.inputs.iter().map(|input| block.input_bytes(network, input)).sum::<f64>()
            })
            .sum::<f64>()
}

impl Input {
    fn stored_bytes(&self, network: &Network) -> f64 {
        let projection = &network.projections[self.projection];
        let mean_row = self.synapses / network.populations[projection.source].neurons.len() as f64;
        self.synapses * Stored::bytes_each(network, projection, mean_row)
    }
}

impl BlockLayout {
    /// Neurons and rings.
    fn own_bytes(&self, network: &Network) -> f64 {
        let state = match &network.populations[self.population].dynamics {
            Dynamics::Iaf(iaf) => IafNeurons::bytes_each(iaf) as f64,
            _ => 0.0,
        };
        self.neurons.len() as f64
            * (state + 8.0 * f64::from(self.channels) * f64::from(Inbox::ring_slots(&self.gates)))
    }

    /// Synapses that cannot be drawn row by row are first gathered, and sorted by source.
    fn building_bytes(&self, network: &Network, input: &Input) -> f64 {
        let projection = &network.projections[input.projection];
        if wiring::can_be_drawn(projection) {
            return 0.0;
        }
        if matches!(projection.rule, Rule::List(_)) {
            return SORTING_ROOM * input.synapses * size_of::<Synapse>() as f64;
        }
        let tiling = Tiling::new(network, 0, input.projection);
        let in_one_tile = input.synapses.min(tiling.mean_indegree * tiling.targets_of(0).len() as f64);
        SORTING_ROOM * in_one_tile * size_of::<wiring::Pair>() as f64
    }

    /// Rows, stored synapses, and events on their way.
    fn input_bytes(&self, network: &Network, input: &Input) -> f64 {
        let (projection, tiling) =
            (&network.projections[input.projection], Tiling::new(network, 0, input.projection));
        let slot_bytes = 8.0 * f64::from(self.channels) * self.neurons.len() as f64;
        if matches!(projection.rule, Rule::List(_)) {
            // Only a step for which some event is due takes a slot of sums.
            let share_with_events = -libm::expm1(-input.events_per_step);
            let slots = share_with_events * projection.delay_ms.extremes().1 / network.dt_ms;
            return Rows::expected_bytes(tiling.sources, input.synapses)
                + input.synapses * Listed::BYTES_EACH
                + slots * slot_bytes;
        }
        let first = network.populations[self.population].neurons.start;
        let tiles = tiling.covering(&(self.neurons.start - first..self.neurons.end - first)).len() as f64;
        let tiles = if input.stored && wiring::can_be_drawn(projection) { 1.0 } else { tiles };
        let (indexed, stored_bytes) = if input.stored {
            (input.synapses, input.stored_bytes(network))
        } else {
            (input.synapses_drawn, 0.0)
        };
        let bucket_bytes =
            (4.0 * SURGE * input.events_per_step).min(slot_bytes * MOST_ENTRIES_PER_SUM as f64 / 2.0);
        let waiting = if self.gates[input.port].through_ring {
            0.0
        } else {
            bucket_bytes * projection.delay_ms.quantile(0.5) / network.dt_ms
        };
        INPUT_BYTES + tiles * Rows::expected_bytes(tiling.sources, indexed / tiles) + stored_bytes + waiting
    }
}
