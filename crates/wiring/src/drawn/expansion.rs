//! From rows to a lane for each of their synapses, in order.
//!
//! A row of a single delay has a handful of synapses. A loop over such rows would spend more on each row than on its synapses, and would
//! mispredict their ends. So each only marks its last lane, and each vector finds its rows by counting those marks.

use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::u32x16;
use ranvier_simd::{self as simd, Aligned, LANES, WIDE};

use crate::batch::{BATCH, BatchColumn, RowBatch, vectors};

/// Rows with more lanes than this, on average, are written one by one.
const LONG_ROW: usize = 12;

/// Some rows that all have synapses. They are handed out a batch of lanes at a time.
#[derive(Default)]
pub struct Expansion {
    pub sources: BatchColumn,
    pub steps: BatchColumn,
    /// What a lane's count among all lanes, times the synapses of a lane, has to be added to for the number of its last synapse.
    pub bases: BatchColumn,
    /// The count of each row's last lane. Counts wrap around.
    lasts: BatchColumn,
    /// The count of the batch's first lane, and that of the next batch's.
    lanes: Range<u32>,
    pub len: usize,
    /// The row of the batch's first lane, and that of the next batch's.
    first: usize,
    next: usize,
    /// For each lane of the batch, 1 if it is the last of its row.
    pub marks: Aligned<[[u8; LANES]; BATCH / LANES]>,
}

impl Expansion {
    /// Begins with those of `rows` that have synapses. If they are `paired`, a lane stands for two, or for a row's odd one.
    #[inline(always)]
    pub fn begin<S: Simd>(&mut self, simd: S, rows: &RowBatch, paired: bool) {
        let (mut len, mut last, bits, count) = (0, u32::MAX, u32::from(paired), rows.len);
        for at in vectors(count) {
            let lengths = simd::load(simd, &rows.lengths[..], at);
            let keep = lengths.cast_signed().simd_gt(0) & simd::first_lanes(simd, count - at);
            let lanes = simd::running_sums((lengths + bits) >> bits);
            let bases = simd::load(simd, &rows.firsts[..], at) + lengths - 1 - ((lanes + last) << bits);
            simd::store_kept(simd::load(simd, &rows.steps[..], at), keep, &mut self.steps[..], len % BATCH);
            simd::store_kept(
                simd::load(simd, &rows.sources[..], at),
                keep,
                &mut self.sources[..],
                len % BATCH,
            );
            simd::store_kept(bases, keep, &mut self.bases[..], len % BATCH);
            len += simd::store_kept(lanes + last, keep, &mut self.lasts[..], len % BATCH);
            last = last.wrapping_add(lanes[LANES - 1]);
        }
        (self.len, self.next, self.lanes) = (len, 0, 0..0);
    }

    /// Moves on to the next batch of at most so many lanes, and says how many it has.
    #[inline(always)]
    pub fn advance(&mut self, room: usize) -> usize {
        let (start, lasts) = (self.lanes.end, &self.lasts[self.next..self.len]);
        let Some(very_last) = lasts.last() else { return 0 };
        *self.marks = [[0; _]; _];
        let marks = &mut self.marks.as_flattened_mut()[..room];
        let mut is_beyond =
            |last: &u32| marks.get_mut(last.wrapping_sub(start) as usize).map(|mark| *mark = 1).is_none();
        let fours =
            lasts.as_chunks::<4>().0.iter().take_while(|four| !four.iter().any(&mut is_beyond)).count();
        let (ended, len) = match lasts[4 * fours..].iter().position(is_beyond) {
            Some(more) => (4 * fours + more, room as u32),
            None => (lasts.len(), very_last.wrapping_sub(start) + 1),
        };
        (self.first, self.next, self.lanes) = (self.next, self.next + ended, start..start.wrapping_add(len));
        len as usize
    }

    /// Gives each lane of the batch the values that its row has in some columns. To the first it adds the lane's count
    /// times a `stride`.
    #[inline(always)]
    pub fn spread<S: Simd, const N: usize>(
        &self,
        simd: S,
        stride: u32,
        by_row: [&BatchColumn; N],
        mut by_lane: [&mut BatchColumn; N],
    ) {
        let (start, len) = (self.lanes.start, self.lanes.end.wrapping_sub(self.lanes.start) as usize);
        let mut counts = (simd::lane_numbers(simd) + start) * stride;
        if len <= LONG_ROW * (self.next - self.first) {
            let mut row = self.first;
            for (at, marks) in vectors(len).zip(&*self.marks) {
                let spreader = simd::Spreader::new(marks);
                for (nth, (by_row, by_lane)) in by_row.iter().zip(&mut by_lane).enumerate() {
                    let values = spreader.spread(simd, &by_row[row % BATCH..]);
                    simd::store(if nth == 0 { values + counts } else { values }, &mut by_lane[..], at);
                }
                (row, counts) = (row + spreader.passed(), counts + LANES as u32 * stride);
            }
            return;
        }
        // Always writing two vectors spares the branch predictor most lengths.
        let (mut row, mut at) = (self.first, 0);
        while at < len.min(BATCH) {
            for (nth, (by_row, by_lane)) in by_row.iter().zip(&mut by_lane).enumerate() {
                let value = u32x16::splat(
                    simd,
                    by_row[row].wrapping_add(if nth == 0 { at as u32 * stride } else { 0 }),
                );
                let values = if nth == 0 {
                    [value + counts, value + (counts + LANES as u32 * stride)]
                } else {
                    [value; 2]
                };
                simd::store_wide(values, &mut by_lane[..], at);
            }
            let end = self.lasts[row].wrapping_sub(start) as usize + 1;
            (row, at) = (row + usize::from(end <= at + WIDE), end.min(at + WIDE));
        }
    }
}
