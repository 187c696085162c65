//! The delay buffer for events that all have one weight: a count for each coming step and neuron.
//!
//! An event is then touched once, and not twice as in a bucket, and a burst takes no more room than silence.
//! That pays only while the ring stays in cache.

use fearless_simd::prelude::*;
use fearless_simd::u32x16;
use ranvier_model::Step;

use crate::simd::{self, Aligned, LANES};
use crate::wiring::{BATCH, TARGET_MASK};

pub struct CountRing {
    /// A power of two of slots, each with a power of two of counts.
    counts: Vec<u32>,
    slot_bits: u32,
    /// The places of the events that have yet to be counted.
    pending: Box<Aligned<[u32; 2 * BATCH + LANES]>>,
    pending_len: usize,
}

impl CountRing {
    pub fn bytes(neurons: usize, slots: usize) -> usize {
        neurons.next_power_of_two() * slots * size_of::<u32>()
    }

    pub fn new(neurons: usize, slots: usize) -> Self {
        let slot_len = neurons.next_power_of_two();
        Self {
            counts: vec![0; slot_len * slots],
            slot_bits: slot_len.ilog2(),
            pending: Box::new(Aligned([0; _])),
            pending_len: 0,
        }
    }

    /// Takes at most a batch of entries, each with its step.
    #[inline(always)]
    pub fn add_each(&mut self, entries: &[u32], steps: &[Step]) {
        for ((place, entry), step) in self.pending[self.pending_len..].iter_mut().zip(entries).zip(steps) {
            *place = step << self.slot_bits | entry & TARGET_MASK;
        }
        self.pending_len += entries.len();
        self.count(BATCH);
    }

    /// Takes at most a batch of entries in vectors with their lanes in use and their step.
    #[inline(always)]
    pub fn add_runs<S: Simd>(&mut self, runs: impl Iterator<Item = (u32x16<S>, usize, Step)>) {
        let (pending, mut filled, slot_bits) = (&mut self.pending[..], self.pending_len, self.slot_bits);
        for (entries, len, step) in runs {
            simd::store((entries & TARGET_MASK) | (step << slot_bits), pending, filled);
            filled += len;
        }
        self.pending_len = filled;
        self.count(BATCH);
    }

    /// Counts the pending events, if they are at least so many.
    #[inline(always)]
    pub fn count(&mut self, at_least: usize) {
        if self.pending_len >= at_least {
            count_each(&mut self.counts, &self.pending[..std::mem::take(&mut self.pending_len)]);
        }
    }

    /// Adds `weight` to `sums` for each event of the slot at `place`, and empties it. Says how many there were.
    #[inline(always)]
    pub fn drain(&mut self, place: usize, weight: i64, sums: &mut [i64]) -> u64 {
        let mut events = 0;
        for (sum, count) in
            sums.iter_mut().zip(&mut self.counts[place << self.slot_bits..][..1 << self.slot_bits])
        {
            *sum += weight * i64::from(*count);
            events += u64::from(std::mem::take(count));
        }
        events
    }
}

/// Kept out of line: scalar code is quickest here, and inside a kernel it might be vectorised.
#[inline(never)]
fn count_each(counts: &mut [u32], places: &[u32]) {
    let Some(mask) = counts.len().checked_sub(1) else { return };
    let mut count = |&place: &u32| counts[place as usize & mask] += 1;
    let (eights, rest) = places.as_chunks::<8>();
    eights.iter().for_each(|places| places.iter().for_each(&mut count));
    rest.iter().for_each(count);
}
