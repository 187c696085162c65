//! The spikes of the targets, kept until no synapse can need them any more.

use fearless_simd::prelude::*;
use fearless_simd::u32x8;
use ranvier_model::Step;

use super::decay::{Decay, TracedSpike};

const NEWEST: usize = 8;

/// The spike history of one postsynaptic neuron, as in NEST's archiving nodes. The steps of its newest spikes share a
/// cache line, from which most searches are answered without a branch.
#[derive(Clone)]
#[repr(align(64))]
pub struct Archive {
    /// The steps of the last few spikes, and zeros if there are fewer.
    newest: [Step; NEWEST],
    /// The spikes, oldest first. The first item is a sentinel with the step 0 and no traces, so that each search finds one.
    pub spikes: Vec<TracedSpike>,
}

/// What a presynaptic spike finds of its target's spikes.
#[derive(Clone, Copy)]
pub struct Seen {
    /// The index of its first spike that has not reached the synapse.
    pub end: u32,
    /// The postsynaptic trace at that moment.
    pub trace: f64,
}

impl Archive {
    /// It makes room for so many spikes at a time. Doubling would waste as much as the spikes take.
    pub const GROWTH: usize = 8;

    pub fn new(spikes: impl IntoIterator<Item = TracedSpike>) -> Self {
        let mut archive = Self { newest: [0; NEWEST], spikes: vec![TracedSpike::default()] };
        spikes.into_iter().for_each(|spike| archive.push(spike));
        archive
    }

    pub fn push(&mut self, spike: TracedSpike) {
        self.newest.rotate_right(1);
        self.newest[0] = spike.step;
        if self.spikes.len() == self.spikes.capacity() {
            self.spikes.reserve_exact(Self::GROWTH.max(self.spikes.len() / 8));
        }
        self.spikes.push(spike);
    }

    pub fn last(&self) -> &TracedSpike {
        &self.spikes[self.spikes.len() - 1]
    }

    /// The index of the first spike later than `step`, which is at least 1.
    #[inline(always)]
    pub fn first_after<S: Simd>(&self, simd: S, step: Step) -> usize {
        let later = u32x8::from_slice(simd, &self.newest).simd_gt(step).to_bitmask().count_ones();
        if later as usize == NEWEST { self.search(step) } else { self.spikes.len() - later as usize }
    }

    /// What a presynaptic spike finds, if the neuron's spikes have reached the synapse through the step `now`.
    #[inline(always)]
    pub fn seen_at<S: Simd>(&self, simd: S, now: Step, decay: &Decay) -> Seen {
        // A spike that reaches the synapse at the same moment has not yet left its trace.
        let before = &self.spikes[self.first_after(simd, now.saturating_sub(1)) - 1];
        Seen { end: self.first_after(simd, now) as u32, trace: before.trace * decay.after(now - before.step) }
    }

    #[inline(never)]
    fn search(&self, step: Step) -> usize {
        self.spikes.partition_point(|spike| spike.step <= step)
    }

    /// The index of the last spike through a `step`. It has the traces of all before it.
    pub fn last_through(&self, step: Step) -> usize {
        self.search(step) - 1
    }

    /// Keeps only the spikes with these ascending `indices`.
    pub fn keep(&mut self, indices: impl Iterator<Item = usize>) {
        *self = Self::new(indices.map(|at| self.spikes[at]));
    }
}
