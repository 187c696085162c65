//! The slices of targets that a batch of a sweep [by target](super::by_target) consists of.

use std::ops::Range;

use fearless_simd::f64x8;
use fearless_simd::prelude::*;
use ranvier_simd::unrolled;
use ranvier_wiring::{SLICE_LANES, TargetSlice};

/// Some rows of one slice, which are in one batch.
pub struct SlicePart {
    pub slice: TargetSlice,
    /// Counted within the slice.
    rows: Range<u32>,
    /// Where the first is among the rows of the batch.
    first: usize,
}

impl SlicePart {
    /// Its rows in a `column` of its batch.
    #[inline(always)]
    pub fn of<'a, T>(&self, column: &'a mut [T]) -> &'a mut [[T; SLICE_LANES]] {
        &mut column.as_chunks_mut().0[self.first..][..self.rows.len()]
    }

    /// The numbers that its targets have in a column `by_place`.
    #[inline(always)]
    pub fn of_targets(&self, by_place: &[f64]) -> [f64; SLICE_LANES] {
        unrolled!(for lane in [0, 1, 2, 3, 4, 5, 6, 7] by_place[usize::from(self.slice.places[lane])])
    }

    /// Adds its `terms` to the `sums` of its targets.
    #[inline(always)]
    pub fn add<S: Simd>(&self, simd: S, terms: &mut [f64], sums: &mut [f64]) {
        let (mut totals, lens) = (f64x8::load_array(simd, self.of_targets(sums)), self.slice.lens);
        let full = (lens[SLICE_LANES - 1].saturating_sub(self.rows.start) as usize).min(self.rows.len());
        let (full_rows, other_rows) = self.of(terms).split_at(full);
        for &row in full_rows {
            totals += f64x8::load_array(simd, row);
        }
        let lens =
            f64x8::load_array(simd, unrolled!(for lane in [0, 1, 2, 3, 4, 5, 6, 7] f64::from(lens[lane])));
        for (&row, number) in other_rows.iter().zip(self.rows.start + full as u32..) {
            totals = lens.simd_gt(f64::from(number)).select(totals + f64x8::load_array(simd, row), totals);
        }
        // A lane without a target has the place of the first, which must be the last to write.
        for (place, total) in self.slice.places.into_iter().zip(totals.to_array()).rev() {
            sums[usize::from(place)] = total;
        }
    }
}

/// Lists the `parts` of the next so many `rows`. They begin with the row `next` of the first of some `slices`, and it moves both on.
pub fn take_rows(slices: &mut &[TargetSlice], next: &mut u32, rows: usize, parts: &mut Vec<SlicePart>) {
    parts.clear();
    let mut first = 0;
    while first < rows {
        let (slice, start) = (slices[0], *next);
        *next = slice.lens[0].min(start + (rows - first) as u32);
        parts.push(SlicePart { slice, rows: start..*next, first });
        first += (*next - start) as usize;
        if *next == slice.lens[0] {
            (*slices, *next) = (&slices[1..], 0);
        }
    }
}
