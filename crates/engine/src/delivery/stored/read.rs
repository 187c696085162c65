//! Reading the stored rows of the sources that have fired.

use std::ops::Range;

use bytemuck::Pod;
use fearless_simd::prelude::*;
use fearless_simd::u32x16;
use ranvier_model::Step;
use ranvier_simd::{self as simd, LANES, dispatch, hints};
use ranvier_wiring::{BATCH, RowBatch, SynapseBatch, TileScratch};

use super::{DelayFormat, RUN, RUN_LENGTH_BITS, StoredRows};
use crate::delivery::delay_buffer::DelayBuffer;

/// The hardware's own prefetcher takes over on longer rows.
const MOST_PREFETCHED_WORDS: usize = 1024;
const WORDS_PER_LINE: usize = 32;

impl StoredRows {
    pub fn has_runs(&self) -> bool {
        self.format.delays == DelayFormat::Runs
    }

    /// Hands the synapses of `scratch.rows` to `consume`, a batch at a time. If all have the same delay, they come
    /// with the steps of their rows only `with_steps`. A line takes two of the batch's entries.
    pub fn read(
        &self,
        with_steps: bool,
        scratch: &mut TileScratch,
        consume: &mut dyn FnMut(&mut SynapseBatch),
    ) {
        let TileScratch { rows, batch, .. } = scratch;
        batch.len = 0;
        dispatch!(self.level, simd => match self.format.entry_words {
            1 => self.copy_rows::<_, 1>(simd, with_steps, rows, batch, consume),
            2 => self.copy_rows::<_, 2>(simd, with_steps, rows, batch, consume),
            _ => self.copy_rows::<_, 4>(simd, with_steps, rows, batch, consume),
        });
        consume(batch);
    }

    /// Moves the runs of `rows` whole to a delay buffer, which is much quicker than event by event.
    pub fn write_runs(&self, rows: &mut RowBatch, buffer: &mut DelayBuffer) {
        dispatch!(self.level, _simd => match self.format.entry_words {
            1 => self.move_runs::<u32, 1>(rows, buffer),
            2 => self.move_runs::<u32, 2>(rows, buffer),
            _ => self.move_runs::<i64, 4>(rows, buffer),
        });
    }

    #[inline(always)]
    fn move_runs<T: Pod + From<u16>, const WORDS: usize>(
        &self,
        rows: &mut RowBatch,
        buffer: &mut DelayBuffer,
    ) {
        for at in 0..self.find(rows) {
            let (step, (row, _)) = (rows.steps[at], self.row(rows, at));
            buffer.push_runs(runs::<WORDS>(row, step), copy_entries::<T, WORDS, RUN>);
        }
    }

    #[inline(always)]
    fn copy_rows<S: Simd, const WORDS: usize>(
        &self,
        simd: S,
        with_steps: bool,
        rows: &mut RowBatch,
        batch: &mut SynapseBatch,
        consume: &mut dyn FnMut(&mut SynapseBatch),
    ) {
        let mut filled = 0;
        macro_rules! append {
            ($entries:expr, $len:expr $(, $steps:expr)?) => {
                match WORDS {
                    4 => copy_entries::<u32, 2, { 2 * LANES }>($entries, &mut batch.entries[2 * filled..].as_chunks_mut().0[0]),
                    _ => copy_entries::<u32, WORDS, LANES>($entries, &mut batch.entries[filled..].as_chunks_mut().0[0]),
                }
                $(simd::store($steps, &mut batch.steps[..], filled);)?
                filled += $len;
                if filled > BATCH / WORDS.div_ceil(2) - LANES {
                    batch.len = std::mem::take(&mut filled);
                    consume(batch);
                }
            };
        }
        for at in 0..self.find(rows) {
            let ((row, words), step) = (self.row(rows, at), rows.steps[at]);
            match self.format.delays {
                // A row is never empty here. Most short ones take a single turn, which the processor then foresees.
                DelayFormat::Shared => {
                    let (len, mut done) = (words / WORDS, 0);
                    while done == 0 || done < len {
                        if with_steps {
                            simd::store(u32x16::splat(simd, step), &mut batch.steps[..], filled);
                        }
                        append!(&row[WORDS * done..], LANES.min(len - done));
                        done += LANES;
                    }
                }
                DelayFormat::Each => {
                    let (len, mut done) = (words / (WORDS + 1), 0);
                    while done == 0 || done < len {
                        let delays = &row[WORDS * len + done..][..LANES];
                        let delays = u32x16::from_fn(simd, |lane| delays[lane].into());
                        append!(&row[WORDS * done..], LANES.min(len - done), delays + step);
                        done += LANES;
                    }
                }
                DelayFormat::Runs => {
                    for (len, step, entries) in runs::<WORDS>(row, step) {
                        append!(entries, len, u32x16::splat(simd, step));
                    }
                }
            }
        }
        batch.len = filled;
    }

    /// Looks up `rows`, and moves the places and steps of those that have synapses to the front. Says how many.
    /// Nearly every lookup misses the cache. Made in a pass of their own, they wait for memory together.
    fn find(&self, rows: &mut RowBatch) -> usize {
        rows.len = self.index.prefetch_and_filter(&mut rows.sources[..rows.len], &mut rows.steps[..]);
        self.index.find_each(0, rows);
        let mut found = 0;
        for at in 0..rows.len {
            (rows.firsts[found], rows.lengths[found], rows.steps[found]) =
                (rows.firsts[at], rows.lengths[at], rows.steps[at]);
            found += usize::from(rows.lengths[at] > 0);
        }
        rows.len = found;
        (0..self.prefetch_distance.min(found)).for_each(|at| self.prefetch(words_of(rows, at)));
        found
    }

    /// The words from the start of a row on, and how many of them are its own. It prefetches a later row.
    #[inline(always)]
    fn row(&self, rows: &RowBatch, at: usize) -> (&[u16], usize) {
        if at + self.prefetch_distance < rows.len {
            self.prefetch(words_of(rows, at + self.prefetch_distance));
        }
        (&self.words[rows.firsts[at] as usize..], rows.lengths[at] as usize)
    }

    /// Asks for the `words` of a row.
    #[inline(always)]
    pub fn prefetch(&self, words: Range<u32>) {
        let (first, len) = (words.start as usize, words.len().clamp(1, MOST_PREFETCHED_WORDS));
        hints::prefetch(&self.words, first);
        hints::prefetch(&self.words, first + len - 1);
        let mut word = first + WORDS_PER_LINE;
        while word < first + len {
            hints::prefetch(&self.words, word);
            word += WORDS_PER_LINE;
        }
    }
}

#[inline(always)]
fn words_of(rows: &RowBatch, at: usize) -> Range<u32> {
    rows.firsts[at]..rows.firsts[at] + rows.lengths[at]
}

/// The runs of a `row` whose delays count from `step`. Each is its length, its step, and the words from its first entry on.
#[inline(always)]
fn runs<const WORDS: usize>(row: &[u16], step: Step) -> impl Iterator<Item = (usize, Step, &[u16])> {
    let (headers, mut entries) = row[2..].split_at(usize::from(row[0]) | usize::from(row[1]) << 16);
    headers.iter().map(
        #[inline(always)]
        move |&header| {
            let (len, own) = (usize::from(header) % RUN + 1, entries);
            entries = &own[WORDS * len..];
            (len, step + Step::from(header >> RUN_LENGTH_BITS), own)
        },
    )
}

/// Copies the entries, of so many `WORDS` each, with which `words` begin.
#[inline(always)]
fn copy_entries<T: Pod + From<u16>, const WORDS: usize, const N: usize>(words: &[u16], entries: &mut [T; N]) {
    let words = &words[..WORDS * N];
    match WORDS {
        1 => entries.iter_mut().zip(words).for_each(|(entry, &word)| *entry = word.into()),
        _ => bytemuck::cast_slice_mut(entries).copy_from_slice(words),
    }
}
