//! How many synapses each row of a tile has. These lengths alone make the rules' totals exact.

mod hashed;
mod indexed;

use std::ops::Range;
use std::sync::Arc;

use fearless_simd::Level;
use ranvier_model::Projection;
use ranvier_random::{Key, MultinomialSplitter, Purpose};
use ranvier_simd::dispatch;

use self::hashed::{HashedLengths, LengthTables};
use super::Executor;
use super::rule::LengthRule;
use super::tiling::Tiling;
use crate::batch::RowBatch;
use crate::constants::BAND_SHIFT;
use crate::row_index::RowIndex;

/// Gives each row of one tile the numbers of its synapses.
pub enum RowLengths {
    /// Worked out from a hash of the row.
    Hashed(HashedLengths),
    /// The numbers start at 0 in each row.
    Indexed(RowIndex),
    /// The numbers run on through the whole tile. The sources of a group share a range of them, and each
    /// synapse of that range belongs to one source of the group, chosen by a hash of its number.
    Grouped {
        /// By group.
        index: RowIndex,
        /// A group has 2 to this power sources.
        group_bits: u32,
    },
    /// The sources in this range have so many each, and the others none.
    Even(Range<u32>, u32),
}

impl RowLengths {
    /// For each of `tiles`, its lengths and their total. `key` is that of the projection.
    pub fn draw(
        level: Level,
        key: Key,
        projection: &Projection,
        tiling: &Tiling,
        tiles: Range<u32>,
        executor: Executor,
    ) -> Vec<(Self, u64)> {
        let sources = tiling.sources;
        let width = |tile| tiling.targets_of(tile).len() as u32;
        let key_of = |tile| key.child(Purpose::Tile, tile).child(Purpose::Counts, 0);
        let totals = |total, replace| {
            let places_before = |tile| tiling.pairs_before(tile);
            let mut totals: Vec<_> = tiles.clone().map(|tile| (tile, 0)).collect();
            let mut report = |tile, count| totals[(tile - tiles.start) as usize].1 = count;
            let splitter = MultinomialSplitter { places_before, replace };
            splitter.split(key.child(Purpose::Counts, 0), total, tiling.all(), &tiles, &mut report);
            totals.into_iter()
        };
        // Tables depend on one number of a tile, which mostly is the same for all tiles but the last.
        let mut last_tables: Option<(f64, Arc<LengthTables>)> = None;
        let mut tables_for = |number: f64, make: &dyn Fn() -> LengthTables| {
            last_tables.take_if(|(made_for, _)| *made_for != number);
            Arc::clone(&last_tables.get_or_insert_with(|| (number, Arc::new(make()))).1)
        };
        let indexed = |index: RowIndex| {
            let total = index.synapses().into();
            (Self::Indexed(index), total)
        };
        let even = |sources: Range<u32>, length: u32| {
            (Self::Even(sources.clone(), length), sources.len() as u64 * u64::from(length))
        };

        match tiling.rule.lengths {
            LengthRule::Total(total) => Vec::from_iter(totals(total, true).map(|(tile, total)| {
                let expected = tiling.mean_synapses(tile);
                let tables = tables_for(expected, &|| LengthTables::poisson(expected, tiling));
                (Self::Hashed(HashedLengths::with_total(level, key_of(tile), tables, sources, total)), total)
            })),
            LengthRule::Binomial(p) => Vec::from_iter(tiles.clone().map(|tile| {
                let tables =
                    tables_for(width(tile).into(), &|| LengthTables::binomial(width(tile), p, tiling));
                let (lengths, total) = HashedLengths::independent(level, key_of(tile), tables, sources);
                (Self::Hashed(lengths), total)
            })),
            LengthRule::DistinctTotal(total) => Vec::from_iter(totals(total, false).map(|(tile, total)| {
                indexed(indexed::hypergeometric(key_of(tile), tiling, tiling.targets_of(tile), total))
            })),
            LengthRule::PerSource(outdegree) => indexed::per_source(
                level,
                key,
                tiling,
                tiles,
                projection.allow_multapses,
                outdegree,
                executor,
            )
            .into_iter()
            .map(indexed)
            .collect(),
            LengthRule::PerTarget(indegree) => Vec::from_iter(tiles.map(|tile| {
                let total = u64::from(indegree) * u64::from(width(tile));
                let index = indexed::multinomial(level, key_of(tile), tiling, total);
                (Self::Grouped { index, group_bits: tiling.group_bits() }, total)
            })),
            LengthRule::Full => tiles.map(|tile| even(0..sources, width(tile))).collect(),
            LengthRule::Diagonal => tiles.map(|tile| even(tiling.targets_of(tile), 1)).collect(),
        }
    }

    /// The memory that the lengths of one tile of this width take.
    pub fn expected_bytes(tiling: &Tiling, width: usize) -> f64 {
        let synapses = tiling.mean_indegree * width as f64;
        match tiling.rule.lengths {
            LengthRule::DistinctTotal(_) | LengthRule::PerSource(_) => {
                RowIndex::expected_bytes(tiling.sources, synapses)
            }
            LengthRule::PerTarget(_) => {
                RowIndex::expected_bytes(tiling.sources.div_ceil(1 << tiling.group_bits()), synapses)
            }
            _ => 0.0,
        }
    }

    /// The numbers of the synapses of one row.
    #[inline(always)]
    pub fn numbers(&self, source: u32, band: u32) -> Range<u32> {
        match self {
            Self::Hashed(lengths) => band << BAND_SHIFT..(band << BAND_SHIFT) + lengths.of(source, band),
            Self::Indexed(index) => 0..index.of(source).len() as u32,
            Self::Grouped { index, group_bits } => index.of(source >> group_bits),
            Self::Even(sources, length) => 0..if sources.contains(&source) { *length } else { 0 },
        }
    }

    /// Sets the first number and the length of each of `rows`.
    pub fn find(&self, level: Level, rows: &mut RowBatch) {
        let len = rows.len;
        match self {
            Self::Hashed(lengths) => dispatch!(level, simd => lengths.find(simd, rows)),
            Self::Indexed(index) => {
                index.find_each(0, rows);
                rows.firsts[..len].fill(0);
            }
            Self::Grouped { index, group_bits } => index.find_each(*group_bits, rows),
            Self::Even(..) => {
                for at in 0..len {
                    (rows.firsts[at], rows.lengths[at]) = (0, self.numbers(rows.sources[at], 0).end);
                }
            }
        }
    }

    /// Asks for the memory that [`Self::find`] will read for some `sources`. Nearly every lookup in an index misses the cache.
    #[inline]
    pub fn prefetch(&self, sources: &[u32]) {
        if let Self::Indexed(index) | Self::Grouped { index, .. } = self {
            sources.iter().for_each(|source| index.prefetch(source >> self.group_bits()));
        }
    }

    /// Those of `sources` whose rows hold all of their synapses: one source for each group.
    pub fn sources_among(&self, sources: Range<u32>) -> Vec<u32> {
        match self {
            Self::Hashed(_) => sources.collect(),
            Self::Indexed(index) => index.keys_among(sources),
            Self::Grouped { group_bits, .. } => sources.step_by(1 << group_bits).collect(),
            Self::Even(some, _) => (some.start.max(sources.start)..some.end.min(sources.end)).collect(),
        }
    }

    /// The sources that share an entry of the index are 2 to this power.
    pub fn group_bits(&self) -> u32 {
        if let Self::Grouped { group_bits, .. } = self { *group_bits } else { 0 }
    }
}
