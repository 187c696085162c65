//! The rows that some spikes reach, on their way from memory into batches and back.
//!
//! Rows lie at random in far more memory than any cache holds. So while one batch is worked on, the cache lines of
//! the next are asked for, a few with each vector. Asked for all at once, they would stall the core as reading them does.

use std::ops::Range;

use fearless_simd::Level;
use fearless_simd::prelude::*;
use ranvier_model::Step;
use ranvier_plasticity::SLOTS;
use ranvier_simd::{self as simd, Aligned, LANES, dispatch, hints};
use ranvier_wiring::SynapseTable;

use super::presynaptic::PresynapticSpike;

/// The most synapses in a batch. Kernels write whole vectors, so its columns have some slots to spare.
pub const BATCH: usize = SLOTS - 2 * LANES;
/// The weights in a cache line.
const LINE: usize = 8;
/// If rows are shorter than this on average, their synapses are copied one by one, which needs no branch on a length.
const LONG_ROW: usize = 12;

/// An item for each slot of a batch.
pub type Column<T> = Aligned<[T; SLOTS]>;

pub fn column<T: Copy + Default>() -> Column<T> {
    Aligned([T::default(); _])
}

/// Consecutive synapses of one row, which are in one batch.
#[derive(Clone, Copy)]
pub struct RowPart {
    pub first: u32,
    pub len: u32,
    /// An index into the spikes.
    pub spike: u32,
}

/// The rows of some spikes, cut into batches.
#[derive(Default)]
pub struct Rows {
    parts: Vec<RowPart>,
    /// The number of one synapse in each cache line of the rows' weights, and then spare room.
    lines: Vec<u32>,
    /// Where each batch begins in the `parts` and in the `lines`, and where the last ends.
    cuts: Vec<(usize, usize)>,
}

/// The cache lines that the next batch will read.
#[derive(Clone, Copy)]
pub struct Upcoming<'a> {
    lines: &'a [u32],
    /// How many are asked for at a time.
    each: usize,
    weights: &'a [f64],
    words: &'a [u16],
    words_shift: u32,
}

/// Which synapses are in the slots of a batch.
pub struct Slots {
    pub len: usize,
    pub parts: Vec<RowPart>,
    /// Their numbers, if the rows are short.
    numbers: Column<u32>,
}

impl RowPart {
    fn synapses(&self) -> Range<usize> {
        self.first as usize..self.first as usize + self.len as usize
    }
}

impl Rows {
    /// Finds the rows of these `spikes`, which are in order of their steps.
    pub fn find(&mut self, level: Level, table: &SynapseTable, spikes: &[PresynapticSpike]) {
        let Self { parts, lines, cuts } = self;
        parts.clear();
        cuts.clear();
        spikes.iter().for_each(|spike| table.prefetch_row(spike.source));
        dispatch!(level, simd => {
            let (mut room, mut first_step, mut line_count) = (0, Step::MAX, 0);
            for (nth, spike) in (0..).zip(spikes) {
                let mut row = table.row(spike.source);
                // A synapse must not be in a batch twice.
                if spike.previous.step >= first_step && !row.is_empty() {
                    room = 0;
                }
                while !row.is_empty() {
                    if room == 0 {
                        cuts.push((parts.len(), line_count));
                        (room, first_step) = (BATCH, spike.step);
                    }
                    let len = row.len().min(room);
                    let (first, last) = (row.start as u32, (row.start + len - 1) as u32);
                    parts.push(RowPart { first, len: len as u32, spike: nth });
                    if lines.len() < line_count + SLOTS {
                        lines.resize(2 * (line_count + SLOTS), 0);
                    }
                    let count = (len - 1).div_ceil(LINE) + 1;
                    for done in (0..count).step_by(LANES) {
                        let numbers = (simd::lane_numbers(simd) + done as u32) * LINE as u32 + first;
                        simd::store(numbers.min(last), lines, line_count + done);
                    }
                    (row.start, room, line_count) = (row.start + len, room - len, line_count + count);
                }
            }
            cuts.push((parts.len(), line_count));
        });
    }

    /// Takes these `runs` of synapses for its rows. They mostly follow each other in memory, so no lines are asked for.
    pub fn cover(&mut self, runs: &[Range<usize>]) {
        self.parts.clear();
        self.cuts.clear();
        let mut room = 0;
        for mut run in runs.iter().cloned() {
            while !run.is_empty() {
                if room == 0 {
                    self.cuts.push((self.parts.len(), 0));
                    room = BATCH;
                }
                let len = run.len().min(room);
                self.parts.push(RowPart { first: run.start as u32, len: len as u32, spike: 0 });
                (run.start, room) = (run.start + len, room - len);
            }
        }
        self.cuts.push((self.parts.len(), 0));
    }

    /// The parts of each batch, with the cache lines of the next.
    pub fn batches(&self) -> impl Iterator<Item = (&[RowPart], &[u32])> {
        let batches = self.cuts.windows(2).enumerate();
        batches.map(|(nth, cuts)| (&self.parts[cuts[0].0..cuts[1].0], self.lines_of(nth + 1)))
    }

    /// The cache lines of the `nth` batch, if there is one.
    pub fn lines_of(&self, nth: usize) -> &[u32] {
        self.cuts.get(nth..nth + 2).map_or(&[], |cuts| &self.lines[cuts[0].1..cuts[1].1])
    }
}

impl<'a> Upcoming<'a> {
    /// These `lines` of a `table` and its `weights`, to be asked for in so many `calls`.
    pub fn new(lines: &'a [u32], table: &'a SynapseTable, weights: &'a [f64], calls: usize) -> Self {
        let (words, has_one_delay) = table.words();
        let each = lines.len().div_ceil(calls.max(1));
        Self { lines, each, weights, words, words_shift: u32::from(!has_one_delay) }
    }

    #[inline(always)]
    pub fn fetch_some(&mut self) {
        self.fetch(self.each.min(self.lines.len()));
    }

    pub fn fetch_rest(&mut self) {
        self.fetch(self.lines.len());
    }

    #[inline(always)]
    fn fetch(&mut self, count: usize) {
        for &synapse in &self.lines[..count] {
            hints::prefetch(self.weights, synapse as usize);
            hints::prefetch(self.words, (synapse as usize) << self.words_shift);
        }
        self.lines = &self.lines[count..];
    }
}

impl Default for Slots {
    fn default() -> Self {
        Self { len: 0, parts: Vec::new(), numbers: column() }
    }
}

impl Slots {
    /// Gives the slots to the synapses of some `parts`, in order. For each vector of slots, `fill` gets the first and the spike.
    /// The last vector of a part reaches into the next part, or into the spare slots.
    #[inline(always)]
    pub fn assign<S: Simd>(&mut self, simd: S, parts: &[RowPart], mut fill: impl FnMut(usize, usize)) {
        parts.clone_into(&mut self.parts);
        let mut len = 0;
        for part in parts {
            let (mut at, mut numbers) = (len, simd::lane_numbers(simd) + part.first);
            len = (len + part.len as usize).min(BATCH);
            while at < len {
                simd::store(numbers, &mut self.numbers[..], at);
                fill(at, part.spike as usize);
                (at, numbers) = (at + LANES, numbers + LANES as u32);
            }
        }
        self.len = len;
    }

    /// Each part, with its slots.
    pub fn by_part(&self) -> impl Iterator<Item = (&RowPart, Range<usize>)> {
        self.parts.iter().scan(0, |end, part| {
            let start = std::mem::replace(end, *end + part.len as usize);
            Some((part, start..*end))
        })
    }

    /// Copies its synapses' items from among those of `all` to a `column`.
    #[inline(never)]
    pub fn read<T: Copy>(&self, all: &[T], column: &mut [T]) {
        if self.has_long_rows() {
            self.by_part().for_each(|(part, slots)| column[slots].copy_from_slice(&all[part.synapses()]));
        } else {
            column.iter_mut().zip(&self.numbers[..self.len]).for_each(|(item, &at)| *item = all[at as usize]);
        }
    }

    /// Copies them back.
    #[inline(never)]
    pub fn write(&self, column: &[f64], all: &mut [f64]) {
        if self.has_long_rows() {
            self.by_part().for_each(|(part, slots)| all[part.synapses()].copy_from_slice(&column[slots]));
        } else {
            column.iter().zip(&self.numbers[..self.len]).for_each(|(&item, &at)| all[at as usize] = item);
        }
    }

    fn has_long_rows(&self) -> bool {
        self.len >= LONG_ROW * self.parts.len()
    }
}
