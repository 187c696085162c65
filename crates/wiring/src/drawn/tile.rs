//! Everything that one tile's synapses are a function of.

use std::ops::Range;
use std::sync::Arc;

use fearless_simd::Level;
use fixedbitset::FixedBitSet;
use ranvier_random::{Key, Purpose, Shuffle};
use ranvier_simd::hints::CacheLines;

use super::autapses::OwnSources;
use super::lengths::RowLengths;
use super::rule::TargetRule;
use super::tiling::Tiling;
use crate::bands::{Bands, DelaySampler};
use crate::batch::TileSynapse;
use crate::value_keys::ValueKeys;

/// A projection's synapses onto consecutive targets.
///
/// `definition.rs` says in plain code what the synapses are, and `generator.rs` makes them quickly.
pub struct Tile {
    pub(super) level: Level,
    pub(super) shared: Arc<TileCommon>,
    /// Their positions.
    pub targets: Range<u32>,
    pub(super) key: Key,
    pub(super) value_keys: ValueKeys,
    pub(super) lengths: RowLengths,
    pub(super) order: TargetOrder,
    pub(super) own_sources: OwnSources,
    /// Whether a synapse of a neuron onto itself is rejected.
    pub(super) rejects_autapses: bool,
    /// The numbers of the synapses that are rejected because they repeat a pair. Mostly empty.
    pub(super) repeats: FixedBitSet,
    /// The synapses that were drawn in place of rejected ones, by source.
    pub replacements: Vec<TileSynapse>,
    /// How many synapses it has.
    pub synapses: u64,
}

/// What the tiles of a projection have in common.
pub struct TileCommon {
    pub tiling: Tiling,
    /// For the band that has the rest of the delays.
    pub rest_delays: Option<DelaySampler>,
}

/// The order in which a row takes distinct targets, or in which a tile's synapses take its targets' slots.
#[derive(Clone, Copy)]
pub struct TargetOrder {
    pub shuffle: Shuffle,
    /// It picks each row's order.
    pub key: Key,
    /// It picks that of the whole tile.
    pub tile_key: [u32; 2],
}

impl TargetOrder {
    pub fn new(rule: TargetRule, key: Key, width: u32) -> Self {
        let slots = if let TargetRule::Slots(slots) = rule { slots } else { 1 };
        Self { shuffle: Shuffle::new(width, slots), key, tile_key: key.words([0, 0]) }
    }
}

impl Tile {
    /// How the projection is cut.
    pub fn tiling(&self) -> &Tiling {
        &self.shared.tiling
    }

    /// The projection's bands of delays.
    pub fn bands(&self) -> &Bands {
        &self.shared.tiling.bands
    }

    /// Notes the memory that drawing any rows of some `tiles` of one projection reads, with or without their `delays`.
    pub fn note_memory(tiles: &[Arc<Self>], delays: bool, lines: &mut CacheLines) {
        let TileCommon { tiling, rest_delays } = &*tiles[0].shared;
        lines.add(tiles);
        tiles.iter().for_each(|tile| lines.add::<Self>(tile));
        lines.add(tiling);
        if let RowLengths::Hashed(lengths) = &tiles[0].lengths {
            lengths.note_memory(lines);
        }
        rest_delays.iter().filter(|_| delays).for_each(|sampler| lines.add(sampler));
    }

    /// Asks for the memory that the rows of some `sources` will need.
    #[inline]
    pub fn prefetch(&self, sources: &[u32]) {
        self.lengths.prefetch(sources);
    }

    pub(super) fn width(&self) -> u32 {
        self.targets.end - self.targets.start
    }

    /// Picks the source of a synapse within its group.
    pub(super) fn member_key(&self) -> Key {
        self.key.child(Purpose::Member, 0)
    }
}
