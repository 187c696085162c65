//! The spikes of a block's neurons, kept until no synapse onto them can need them any more.

use fearless_simd::prelude::*;
use fearless_simd::u32x8;
use ranvier_model::{Network, Step};

use super::decay::TracedSpike;

/// The time from one sweep over the archives to the next.
pub const SWEEP_INTERVAL_MS: f64 = 500.0;

/// The archives are swept after the multiples of this step.
pub fn sweep_steps(network: &Network) -> Step {
    network.round_to_steps(SWEEP_INTERVAL_MS).max(1)
}

/// The spike histories of the postsynaptic neurons, as in NEST's archiving nodes. All projections onto a block share them.
pub struct Archives {
    /// By place.
    pub latest: Vec<LatestSpikes>,
    /// By place, oldest first. The first item is a sentinel with the step 0 and no traces, so that each search finds one.
    pub all: Vec<Vec<TracedSpike>>,
}

/// All that a synapse usually needs of its target, in one cache line.
#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
pub struct LatestSpikes {
    /// Newest first, and zeros if there are fewer.
    pub steps: [Step; Self::STEPS],
    /// The trace just after each of the first of them.
    pub traces: [f64; Self::TRACES],
}

impl LatestSpikes {
    pub const STEPS: usize = 8;
    pub const TRACES: usize = 4;

    /// How many of them are later than `step`.
    #[inline(always)]
    pub fn later_than<S: Simd>(&self, simd: S, step: Step) -> u32 {
        u32x8::from_slice(simd, &self.steps).simd_gt(step).to_bitmask().count_ones()
    }

    fn push(&mut self, spike: &TracedSpike) {
        self.steps.copy_within(..Self::STEPS - 1, 1);
        self.traces.copy_within(..Self::TRACES - 1, 1);
        (self.steps[0], self.traces[0]) = (spike.step, spike.trace);
    }
}

impl Archives {
    /// A neuron gets room for so many spikes at a time. Doubling would waste as much as the spikes take.
    pub const GROWTH: usize = 8;

    pub fn new(neurons: usize) -> Self {
        Self {
            latest: vec![LatestSpikes::default(); neurons],
            all: vec![vec![TracedSpike::default()]; neurons],
        }
    }

    pub fn push(&mut self, place: usize, spike: TracedSpike) {
        let all = &mut self.all[place];
        if all.len() == all.capacity() {
            all.reserve_exact(Self::GROWTH.max(all.len() / 8));
        }
        all.push(spike);
        self.latest[place].push(&spike);
    }

    /// Gives a neuron these `spikes` in place of its own.
    pub fn replace(&mut self, place: usize, spikes: impl IntoIterator<Item = TracedSpike>) {
        (self.latest[place], self.all[place]) = (LatestSpikes::default(), vec![TracedSpike::default()]);
        spikes.into_iter().for_each(|spike| self.push(place, spike));
    }

    /// The index of a neuron's first spike later than `step`. It is at least 1.
    #[inline(always)]
    pub fn first_after<S: Simd>(&self, simd: S, place: usize, step: Step) -> usize {
        match self.latest[place].later_than(simd, step) as usize {
            LatestSpikes::STEPS => self.last_through(place, step) + 1,
            later => self.all[place].len() - later,
        }
    }

    /// The index of its last spike through a `step`, which has the traces of all before it.
    #[inline(never)]
    pub fn last_through(&self, place: usize, step: Step) -> usize {
        self.all[place].partition_point(|spike| spike.step <= step) - 1
    }
}
