//! Sorts many events by their step within a thread's cache, so that they reach a delay buffer in long runs.
//!
//! A large network's delay buffers are far larger than any cache. An event that is put straight into its
//! bucket therefore waits for memory, and a run of them does not.

use fearless_simd::prelude::*;
use ranvier_model::Step;

use super::delay_buffer::DelayBuffer;
use crate::hints;
use crate::simd::{self, LANES};
use crate::wiring::BATCH;

/// Delay buffers with more buckets than this are filled event by event.
pub const MOST_BUCKETS: usize = 1024;
/// A run this long is moved to its bucket.
const LONG_RUN: u32 = 256;
/// A whole batch may fall on one step. The odd cache line keeps the runs from sharing sets of the cache.
const ROOM: u32 = LONG_RUN + BATCH as u32 + 16;
const LEN: usize = (MOST_BUCKETS * ROOM as usize).next_power_of_two();

pub struct Sorter {
    /// The run for bucket `b` begins at `b * ROOM`.
    runs: hints::Zeroed<u32>,
    ends: Box<[u32; MOST_BUCKETS]>,
}

impl Default for Sorter {
    fn default() -> Self {
        Self {
            runs: hints::Zeroed::new(LEN),
            ends: Box::new(std::array::from_fn(|bucket| bucket as u32 * ROOM)),
        }
    }
}

impl Sorter {
    /// The memory that sorting for so many buckets touches.
    pub fn bytes(buckets: usize) -> usize {
        (buckets * ROOM as usize * size_of::<u32>()).next_multiple_of(hints::HUGE_PAGE)
    }

    /// Takes at most a batch of events for `buffer`.
    #[inline(always)]
    pub fn add<S: Simd>(&mut self, simd: S, entries: &[u32], steps: &[Step], buffer: &mut DelayBuffer) {
        let runs = self.runs.first_chunk_mut().expect("the runs have their full length");
        scatter(runs, &mut self.ends, buffer.len() - 1, entries, steps);
        self.move_runs(simd, LONG_RUN, buffer);
    }

    /// Moves all that it holds to `buffer`.
    #[inline(always)]
    pub fn finish<S: Simd>(&mut self, simd: S, buffer: &mut DelayBuffer) {
        self.move_runs(simd, 1, buffer);
    }

    #[inline(always)]
    fn move_runs<S: Simd>(&mut self, simd: S, shortest: u32, buffer: &mut DelayBuffer) {
        let mut limits = simd::lane_numbers(simd) * ROOM + shortest;
        for first in (0..buffer.len()).step_by(LANES) {
            let is_long = simd::load(simd, &self.ends[..], first).simd_ge(limits);
            for bucket in simd::set_bits(is_long.to_bitmask()).map(|lane| first + lane) {
                let start = bucket as u32 * ROOM;
                let len = std::mem::replace(&mut self.ends[bucket], start) - start;
                buffer.extend(simd, bucket, &self.runs[start as usize..], len as usize);
            }
            limits += LANES as u32 * ROOM;
        }
    }
}

/// The dearest loop of a large network. Out of line, it keeps everything in registers.
#[inline(never)]
fn scatter(
    runs: &mut [u32; LEN],
    ends: &mut [u32; MOST_BUCKETS],
    mask: usize,
    entries: &[u32],
    steps: &[Step],
) {
    let mask = mask % MOST_BUCKETS;
    let mut append = |(&entry, &step): (&u32, &Step)| {
        let end = ends[step as usize & mask];
        ends[step as usize & mask] = end + 1;
        runs[end as usize % LEN] = entry;
    };
    let (eights, rest) = entries.as_chunks::<8>();
    for (entries, steps) in eights.iter().zip(steps.as_chunks::<8>().0) {
        entries.iter().zip(steps).for_each(&mut append);
    }
    rest.iter().zip(&steps[8 * eights.len()..]).for_each(append);
}
