//! Rows and synapses in columns, in batches that stay in the first-level cache from kernel to kernel.

use fearless_simd::prelude::*;
use fearless_simd::{mask32x16, u32x16};
use ranvier_model::Step;
use ranvier_random::Draws;
use ranvier_simd::{self as simd, Aligned, LANES};

/// The most rows or synapses in a batch.
pub const BATCH: usize = Draws::ROOM;

/// Kernels write whole vectors, so a column has some to spare.
pub type BatchColumn = Aligned<[u32; BATCH + 2 * LANES]>;

pub fn column() -> BatchColumn {
    Aligned([0; _])
}

/// Rows of one tile.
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
pub struct SynapseBatch {
    /// The position of the source of each synapse.
    pub sources: BatchColumn,
    /// With its source, a synapse's number is the counter of its random words.
    pub numbers: BatchColumn,
    /// The step of its row, and once it is drawn the step in which it arrives.
    pub steps: BatchColumn,
    /// Its target and weight: see `entry.rs`.
    pub entries: BatchColumn,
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

impl Default for RowBatch {
    fn default() -> Self {
        Self {
            sources: column(),
            bands: column(),
            steps: column(),
            firsts: column(),
            lengths: column(),
            spare: [column(), column()],
            len: 0,
        }
    }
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

    /// About how many synapses a row has, to judge by the first.
    #[inline(always)]
    pub fn typical_length(&self) -> u32 {
        let first = &self.lengths[..self.len.min(LANES)];
        first.iter().map(|&length| length.min(BATCH as u32)).sum::<u32>() / first.len().max(1) as u32
    }
}

impl Default for SynapseBatch {
    fn default() -> Self {
        Self { sources: column(), numbers: column(), steps: column(), entries: column(), len: 0 }
    }
}

/// How far a batch of rows has been turned into synapses: a row, and how many of its synapses are done.
#[derive(Default)]
pub struct RowCursor {
    pub row: usize,
    pub done: u32,
}

impl SynapseBatch {
    /// Fills the batch with the sources, numbers and steps of the synapses of `rows` from `cursor` on.
    ///
    /// Most rows should fit in so many `VECTORS`. Always writing those spares the branch predictor their lengths.
    #[inline(always)]
    pub fn expand<S: Simd, const VECTORS: usize>(
        &mut self,
        simd: S,
        rows: &RowBatch,
        cursor: &mut RowCursor,
    ) {
        let (RowCursor { mut row, mut done }, mut len) = (std::mem::take(cursor), 0);
        let end = rows.len.min(BATCH);
        while row < end && len < BATCH {
            let (sources, steps) =
                (u32x16::splat(simd, rows.sources[row]), u32x16::splat(simd, rows.steps[row]));
            let numbers = simd::lane_numbers(simd) + (rows.firsts[row] + done);
            for vector in 0..VECTORS {
                let at = vector * LANES;
                simd::store(sources, &mut self.sources[..], len + at);
                simd::store(steps, &mut self.steps[..], len + at);
                simd::store(numbers + at as u32, &mut self.numbers[..], len + at);
            }
            let (left, room) = ((rows.lengths[row] - done) as usize, (VECTORS * LANES).min(BATCH - len));
            if left <= room {
                (row, done, len) = (row + 1, 0, len + left);
            } else {
                (done, len) = (done + room as u32, len + room);
            }
        }
        (self.len, *cursor) = (len, RowCursor { row, done });
    }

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

    /// Keeps the synapses that `wanted` picks from each vector of them. It is told where the vector starts.
    #[inline(always)]
    pub fn retain<S: Simd>(&mut self, simd: S, wanted: impl Fn(&Self, usize) -> mask32x16<S>) {
        let mut kept = 0;
        for at in (0..self.len).step_by(LANES) {
            let keep = wanted(self, at) & simd::lane_numbers(simd).simd_lt((self.len - at) as u32);
            for column in [&mut self.sources, &mut self.numbers, &mut self.steps, &mut self.entries] {
                simd::store_kept(simd::load(simd, &column[..], at), keep, &mut column[..], kept);
            }
            kept += keep.to_bitmask().count_ones() as usize;
        }
        self.len = kept;
    }
}
