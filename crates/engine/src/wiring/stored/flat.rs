//! Short rows: the entries, then as many delays. Rows are measured in synapses.

use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{u8x64, u32x16};
use ranvier_model::Step;

use crate::hints;
use crate::inbox::Events;
use crate::simd::{self, LANES};

pub struct Flat(Vec<u8>);

impl Flat {
    pub const BYTES_EACH: usize = 6;

    pub fn with_capacity(synapses: usize) -> Self {
        Self(hints::roomy((synapses + LANES) * Self::BYTES_EACH))
    }

    /// Adds a row, and gives its length.
    #[inline(always)]
    pub fn push(&mut self, entries: &[u32], delays: &[u32]) -> usize {
        let start = self.0.len();
        self.0.resize(start + entries.len() * Self::BYTES_EACH, 0);
        let (front, back) = self.0[start..].split_at_mut(4 * entries.len());
        front
            .as_chunks_mut()
            .0
            .iter_mut()
            .zip(entries)
            .for_each(|(bytes, entry)| *bytes = entry.to_ne_bytes());
        back.as_chunks_mut()
            .0
            .iter_mut()
            .zip(delays)
            .for_each(|(bytes, &delay)| *bytes = (delay as u16).to_ne_bytes());
        entries.len()
    }

    #[inline(always)]
    pub fn add<S: Simd>(&self, simd: S, row: &Range<u32>, from: u32, step: Step, events: &mut Events) -> u32 {
        let count = ((row.end - from) as usize).min(Events::CAPACITY - events.len);
        let bytes = &self.0[row.start as usize * Self::BYTES_EACH..];
        for done in (0..count).step_by(LANES) {
            let skipped = (from - row.start) as usize + done;
            let entries = u8x64::from_slice(simd, &bytes[4 * skipped..][..4 * LANES]);
            let delays = bytes[4 * row.len() + 2 * skipped..][..2 * LANES].as_chunks().0;
            let delays = u32x16::from_fn(simd, |lane| u16::from_ne_bytes(delays[lane]).into());
            simd::store::<S>(entries.bitcast(), &mut events.entries[..], events.len + done);
            simd::store(delays + step, &mut events.steps[..], events.len + done);
        }
        events.len += count;
        count as u32
    }

    #[inline(always)]
    pub fn prefetch(&self, row: Range<usize>) {
        (row.start * Self::BYTES_EACH..row.end * Self::BYTES_EACH + 64)
            .step_by(64)
            .for_each(|at| hints::prefetch(&self.0, at));
    }
}
