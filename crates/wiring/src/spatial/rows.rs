//! The vector kernels that draw candidates. Rows lie side by side, and in each round all of them draw their next.
//! `definition.rs` is their plain twin.

use std::f32::consts::{FRAC_1_SQRT_2, LN_2};

use fearless_simd::prelude::*;
use fearless_simd::{f32x16, i32x16, mask32x16, u32x16};
use ranvier_random::Purpose;
use ranvier_simd::{self as simd, LANES, WIDE, dispatch};

use super::cells::Leaves;
use super::sampler::{CandidateProcess, Sampler};
use crate::batch::{BATCH, BatchColumn};

/// A row goes on a little past the highest candidate that can be kept, whatever the rounding.
pub const OVERSHOOT: f32 = 1.0 + 1e-5;
/// Takes 31 random bits to a number between 0 and 1.
pub const UNIT: f32 = 1.0 / (1u64 << 31) as f32;
pub const BELOW_ONE: f32 = 1.0 - f32::EPSILON / 2.0;
/// The series of 2 atanh(s) / s in s², which is the logarithm of (1 + s) / (1 - s) over s.
pub const ATANH: [f32; 5] = [2.0, 2.0 / 3.0, 2.0 / 5.0, 2.0 / 7.0, 2.0 / 9.0];

/// Rows, each with its latest candidate. Floats are held as their bits.
#[derive(Default)]
pub struct Columns {
    pub len: usize,
    pub slots: BatchColumn,
    /// The counter of a row's next random words, which also tells its latest candidate from all others. Under
    /// [`CandidateProcess::Bernoulli`] that is its source and the next target.
    pub counters: [BatchColumn; 2],
    /// Of the cell.
    pub firsts: BatchColumn,
    pub ends: BatchColumn,
    /// The bound on the probability, or the highest height.
    pub limits: BatchColumn,
    /// The scale of the gaps, or how many candidates there have been.
    pub states: BatchColumn,
    pub targets: BatchColumn,
    pub heights: BatchColumn,
    /// They settle ties.
    pub words: BatchColumn,
}

impl Columns {
    /// Adds the rows of one source in some cells. Until [`Sampler::begin`], a row's limit is its bin and its state the
    /// time of its threshold.
    #[inline(always)]
    pub fn push<S: Simd>(
        &mut self,
        wanted: mask32x16<S>,
        [slot, source]: [u32; 2],
        cells: &Leaves,
        bins: u32x16<S>,
        times: u32x16<S>,
    ) {
        let (simd, len) = (bins.simd, self.len);
        simd::store(u32x16::splat(simd, slot), &mut self.slots[..], len);
        simd::store(u32x16::splat(simd, source), &mut self.counters[0][..], len);
        simd::store_kept(u32x16::load_array(simd, cells.firsts), wanted, &mut self.counters[1][..], len);
        simd::store_kept(u32x16::load_array(simd, cells.ends), wanted, &mut self.ends[..], len);
        simd::store_kept(times, wanted, &mut self.states[..], len);
        self.len += simd::store_kept(bins, wanted, &mut self.limits[..], len);
    }

    /// Adds the latest candidates of some `rows`.
    pub fn append(&mut self, rows: &Self, process: CandidateProcess) {
        let (at, len) = (self.len, rows.len);
        let copy = |to: &mut BatchColumn, from: &BatchColumn| to[at..at + len].copy_from_slice(&from[..len]);
        copy(&mut self.slots, &rows.slots);
        copy(&mut self.counters[0], &rows.counters[0]);
        copy(&mut self.counters[1], &rows.counters[1]);
        copy(&mut self.heights, &rows.heights);
        if !matches!(process, CandidateProcess::Bernoulli) {
            copy(&mut self.firsts, &rows.firsts);
            copy(&mut self.ends, &rows.ends);
            copy(&mut self.states, &rows.states);
            copy(&mut self.words, &rows.words);
        }
        self.len += len;
    }
}

impl Sampler {
    /// Readies the rows that were pushed for their first round.
    #[inline(never)]
    pub fn begin(&self, rows: &mut Columns) {
        let len = rows.len.next_multiple_of(WIDE);
        dispatch!(self.level, simd => {
            if let CandidateProcess::Bernoulli = self.process {
                rows.states[..len].copy_from_slice(&rows.limits[..len]);
                simd::gather(simd, &self.gap_scales, rows.states[..len].as_chunks_mut().0);
            }
            simd::gather(simd, &self.bounds, rows.limits[..len].as_chunks_mut().0);
            if let CandidateProcess::Bernoulli = self.process {
                return;
            }
            // Such a row may have more candidates than its cell has targets, so its counter starts anywhere.
            rows.firsts[..len].copy_from_slice(&rows.counters[1][..len]);
            let key = self.key.child(Purpose::Counts, 0);
            for at in (0..len).step_by(WIDE) {
                let [a, b] = key.words([simd::load_wide(simd, &rows.counters[0][..], at), simd::load_wide(simd, &rows.firsts[..], at)]);
                simd::store_wide(a, &mut rows.counters[0][..], at);
                simd::store_wide(b, &mut rows.counters[1][..], at);
            }
            for (limit, time) in rows.limits[..len].iter_mut().zip(&rows.states[..len]) {
                *limit = (f32::from_bits(*limit) * f32::from_bits(*time) * OVERSHOOT).to_bits();
            }
            rows.states[..len].fill(0);
            rows.heights[..len].fill(0);
        });
    }

    /// Gives each row its next candidate, and removes those that have none. Says whether any are left.
    #[inline(never)]
    pub fn advance(&self, rows: &mut Columns) -> bool {
        let (key, len) = (self.key, rows.len.min(BATCH));
        let Columns {
            slots,
            counters: [a, b],
            firsts,
            ends,
            limits,
            states,
            heights,
            words,
            targets: waits,
            ..
        } = rows;
        (self.numerics.words_of_each)(self.level, key, [a, b], [waits, words], len);
        rows.len = dispatch!(self.level, simd => {
            for at in (0..len).step_by(LANES) {
                simd::store(exponential(simd::load(simd, &waits[..], at)).bitcast(), &mut waits[..], at);
            }
            let mut kept = 0;
            for at in (0..len).step_by(LANES) {
                macro_rules! load {
                    ($column:ident) => { simd::load(simd, &$column[..], at) };
                }
                macro_rules! keep {
                    ($goes_on:expr; $($column:ident = $value:expr),*) => {{
                        let goes_on = $goes_on & (simd::lane_numbers(simd) + at as u32).simd_lt(len as u32);
                        $(simd::store_kept($value, goes_on, &mut $column[..], kept);)*
                        kept += goes_on.to_bitmask().count_ones() as usize;
                    }};
                }
                let (counter, end, limit, state) = (load!(b), load!(ends), load!(limits), load!(states));
                let (wait, word) = (load!(waits).bitcast::<f32x16<_>>(), load!(words));
                if let CandidateProcess::Bernoulli = self.process {
                    let gap = (wait * state.bitcast::<f32x16<_>>()).min(f32::from(u16::MAX)).to_int::<i32x16<_>>().cast_unsigned();
                    let height = uniform(word) * limit.bitcast::<f32x16<_>>();
                    keep!(gap.simd_lt(end - counter);
                        slots = load!(slots), a = load!(a), b = counter + gap + 1, ends = end, limits = limit,
                        states = state, heights = height.bitcast());
                } else {
                    let rate = match self.process {
                        CandidateProcess::Distinct { places, .. } => u32x16::splat(simd, places) - state,
                        _ => end - load!(firsts),
                    };
                    let height = load!(heights).bitcast::<f32x16<_>>() + wait / rate.cast_signed().to_float::<f32x16<_>>();
                    keep!(height.simd_le(limit.bitcast::<f32x16<_>>()) & rate.simd_gt(0);
                        slots = load!(slots), a = load!(a), b = counter + 1, firsts = load!(firsts), ends = end,
                        limits = limit, states = state + 1, heights = height.bitcast(), words = word);
                }
            }
            kept
        });
        rows.len > 0
    }

    /// Works out the target of each candidate. One that has none gets a number that no target has.
    pub fn find_targets(&self, candidates: &mut Columns) {
        let len = candidates.len.next_multiple_of(LANES).min(BATCH);
        let Columns { counters: [a, b], firsts, ends, limits: spare, states, targets, words, .. } =
            candidates;
        let (a, b, states, targets) = (&a[..len], &b[..len], &states[..len], &mut targets[..len]);
        dispatch!(self.level, simd => match self.process {
            CandidateProcess::Bernoulli => targets.iter_mut().zip(b).for_each(|(target, next)| *target = next.wrapping_sub(1)),
            CandidateProcess::Poisson => for at in (0..len).step_by(LANES) {
                let first = simd::load(simd, &firsts[..], at);
                let (place, rest) = simd::multiply_wide(simd::load(simd, &words[..], at), simd::load(simd, &ends[..], at) - first);
                simd::store(first + place, targets, at);
                simd::store(rest, &mut words[..], at);
            },
            CandidateProcess::Distinct { order, places } => {
                targets.iter_mut().zip(states).for_each(|(place, drawn)| *place = drawn.wrapping_sub(1) & (places - 1));
                order.at_each(targets, candidates.len, &mut spare[..len], #[inline(always)] |at| [a[at], b[at].wrapping_sub(states[at])]);
                for (target, (&first, &end)) in targets.iter_mut().zip(firsts.iter().zip(&ends[..])) {
                    *target = if *target < end.wrapping_sub(first) { first.wrapping_add(*target) } else { u32::MAX };
                }
            }
        });
    }
}

/// A number above 0 and up to 1.
#[inline(always)]
fn uniform<S: Simd>(words: u32x16<S>) -> f32x16<S> {
    ((words >> 1).cast_signed().to_float::<f32x16<S>>() + 0.5) * UNIT
}

/// `-ln(1 - u)` for a uniform `u`. A small one keeps all its digits, as the rows of improbable cells need.
#[inline(always)]
fn exponential<S: Simd>(words: u32x16<S>) -> f32x16<S> {
    let u = uniform(words).min(BELOW_ONE);
    // 1 - u is a power of two times 1 + f, which lies between the roots of a half and of two.
    let shifted = (-u + 1.0).bitcast::<u32x16<S>>() + (1f32.to_bits() - FRAC_1_SQRT_2.to_bits());
    let halvings = (u32x16::splat(words.simd, 127) - (shifted >> 23)).cast_signed();
    let f = ((shifted & 0x007f_ffff) + FRAC_1_SQRT_2.to_bits()).bitcast::<f32x16<S>>() - 1.0;
    let f = halvings.simd_eq(0).select(-u, f);
    let s = f / (f + 2.0);
    let square = s * s;
    let series =
        (((square * ATANH[4] + ATANH[3]) * square + ATANH[2]) * square + ATANH[1]) * square + ATANH[0];
    halvings.to_float::<f32x16<S>>() * LN_2 - s * series
}
