//! Rows and synapses in columns, in batches that stay in the first-level cache from kernel to kernel.

use fearless_simd::prelude::*;
use fearless_simd::{Level, mask32x16};
use ranvier_model::Step;
use ranvier_random::{Draws, Key};
use ranvier_simd::{self as simd, Aligned, LANES, dispatch};

/// The most rows or synapses in a batch.
pub const BATCH: usize = Draws::ROOM;

/// Kernels write whole vectors, so a column has some to spare.
pub type BatchColumn = Aligned<[u32; BATCH + 2 * LANES]>;

/// Where the vectors start that cover so many items of a column.
#[inline(always)]
pub fn vectors(len: usize) -> impl Iterator<Item = usize> {
    (0..len.div_ceil(LANES).min(BATCH / LANES)).map(|nth| nth * LANES)
}

/// Writes the two words of each of so many counters.
pub fn mix_words(
    level: Level,
    key: Key,
    counters: [&BatchColumn; 2],
    words: [&mut BatchColumn; 2],
    len: usize,
) {
    let ([rows, places], [firsts, seconds]) = (counters, words);
    dispatch!(level, simd => {
        let (key, rows, places, firsts, seconds) = (key, &rows[..], &places[..], &mut firsts[..], &mut seconds[..]);
        for at in vectors(len) {
            let [first, second] = key.mixed([simd::load(simd, rows, at), simd::load(simd, places, at)]);
            simd::store(first, firsts, at);
            simd::store(second, seconds, at);
        }
    });
}

/// Which columns of a [`SynapseBatch`] are wanted. Each has those before it too.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Detail {
    /// The targets in the entries. Their other bits may be anything.
    Targets,
    /// The whole entries.
    Entries,
    /// The steps.
    Events,
    /// The sources and the numbers.
    Synapses,
}

/// Rows of one tile.
#[derive(Default)]
pub struct RowBatch {
    /// Their positions.
    pub sources: BatchColumn,
    /// The band of each row.
    pub bands: BatchColumn,
    /// The step from which each row's delays count.
    pub steps: BatchColumn,
    /// The number of each row's first synapse.
    pub firsts: BatchColumn,
    /// How many synapses each row has.
    pub lengths: BatchColumn,
    /// Working space for any kernel.
    pub(super) spare: [BatchColumn; 2],
    /// How many rows are in use.
    pub len: usize,
}

/// Synapses, or the events of spikes on them.
#[derive(Default)]
pub struct SynapseBatch {
    /// The position of the source of each synapse.
    pub sources: BatchColumn,
    /// With its source, a synapse's number is the counter of its random words.
    pub numbers: BatchColumn,
    /// The step of its row, and once it is drawn the step in which it arrives.
    pub steps: BatchColumn,
    /// Its target and weight: see `entry.rs`.
    pub entries: BatchColumn,
    /// Its random words, while it is being drawn. The second gives its delay.
    pub(crate) words: [BatchColumn; 2],
    /// How many synapses are in use.
    pub len: usize,
}

/// One synapse of a tile.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TileSynapse {
    /// The source's position.
    pub source: u32,
    /// With the source, this is the counter of its random words.
    pub number: u32,
    /// In steps.
    pub delay: Step,
    /// With the target counted from the first of the tile, or of the block that was asked for.
    pub entry: u32,
}

impl RowBatch {
    /// Appends the rows of some `sources` in one `band`, whose delays count from `step`.
    pub fn extend(&mut self, sources: &[u32], band: u32, step: u32) {
        let places = self.len..self.len + sources.len();
        self.sources[places.clone()].copy_from_slice(sources);
        self.bands[places.clone()].fill(band);
        self.steps[places.clone()].fill(step);
        self.len = places.end;
    }
}

impl SynapseBatch {
    /// The synapse at a place, with its step as its delay.
    #[inline]
    pub fn synapse(&self, at: usize) -> TileSynapse {
        TileSynapse {
            source: self.sources[at],
            number: self.numbers[at],
            delay: self.steps[at],
            entry: self.entries[at],
        }
    }

    /// Keeps the words and some `detail` of the synapses that `wanted` picks from each vector of them. It is told where the
    /// vector starts.
    #[inline(always)]
    pub(crate) fn retain<S: Simd>(
        &mut self,
        simd: S,
        detail: Detail,
        has_entries: bool,
        wanted: impl Fn(&Self, usize) -> mask32x16<S>,
    ) {
        let (mut masks, mut kept, len) = ([0; BATCH / LANES], 0, self.len);
        for at in vectors(len) {
            let (keep, words) =
                (wanted(self, at) & simd::first_lanes(simd, len - at), &mut self.words[0][..]);
            masks[at / LANES] = keep.to_bitmask() as u16;
            kept += simd::store_kept(simd::load(simd, words, at), keep, words, kept % BATCH);
        }
        self.len = kept;
        let Self { sources, numbers, steps, entries, words: [_, delay_words], .. } = self;
        let end = match detail {
            Detail::Targets | Detail::Entries => 1,
            Detail::Events => 3,
            Detail::Synapses => 5,
        };
        for column in [entries, steps, delay_words, sources, numbers][usize::from(!has_entries)..end]
            .iter_mut()
            .filter(|_| kept < len)
        {
            let (column, mut done) = (&mut column[..], 0);
            for (at, &mask) in vectors(len).zip(&masks) {
                let keep = mask32x16::from_bitmask(simd, mask.into());
                done += simd::store_kept(simd::load(simd, column, at), keep, column, done % BATCH);
            }
        }
    }
}
