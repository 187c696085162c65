//! A batch of synaptic events, small enough to stay in the first-level cache between kernels.

use fearless_simd::prelude::*;
use ranvier_model::Step;

use crate::simd::{self, Aligned, LANES};

pub struct Events {
    /// The target in the block in the low half, and the place on the curve of weights in the high half.
    pub entries: Aligned<[u32; Self::ROOM]>,
    /// The step that takes each in.
    pub steps: Aligned<[Step; Self::ROOM]>,
    /// Room for the weights, as counts of quanta.
    pub counts: Aligned<[i64; Self::ROOM]>,
    pub len: usize,
}

impl Events {
    pub const CAPACITY: usize = 512;
    /// Kernels write whole vectors, so they need one to spare.
    pub const ROOM: usize = Self::CAPACITY + LANES;
    /// The mask of an entry's target, and a target that no block has.
    pub const NOWHERE: u32 = 0xffff;

    /// Keeps the events whose target is below `size` and whose step is after `now`.
    #[inline(always)]
    pub fn keep<S: Simd>(&mut self, simd: S, size: u32, now: Step) {
        let mut kept = 0;
        for at in (0..self.len).step_by(LANES) {
            let (entries, steps) =
                (simd::load(simd, &self.entries[..], at), simd::load(simd, &self.steps[..], at));
            let present = simd::lane_numbers(simd).simd_lt((self.len - at) as u32);
            let keep = present & (entries & Self::NOWHERE).simd_lt(size) & steps.simd_gt(now);
            simd::store(entries.compress(keep), &mut self.entries[..], kept);
            simd::store(steps.compress(keep), &mut self.steps[..], kept);
            kept += keep.to_bitmask().count_ones() as usize;
        }
        self.len = kept;
    }
}

impl Default for Events {
    fn default() -> Self {
        Self {
            entries: Aligned([0; Self::ROOM]),
            steps: Aligned([0; Self::ROOM]),
            counts: Aligned([0; Self::ROOM]),
            len: 0,
        }
    }
}
