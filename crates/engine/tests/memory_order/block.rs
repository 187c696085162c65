//! A block without neurons, for the real scheduler to advance. It claims its steps as the engine's block does.

use std::ops::Range;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed};

use ranvier_model::{NeuronId, Spike, Step};

use crate::history::SpikeHistory;
use crate::progress::Progress;

/// Two blocks fill half of a ring in each step.
const NEURONS: NeuronId = 16;

pub struct Block {
    number: usize,
    pub ids: Range<NeuronId>,
    pub owner: AtomicUsize,
    progress: Progress,
    /// The step that it has really taken. Loom does not see this atomic, so it orders nothing.
    taken: AtomicU32,
}

#[derive(Default)]
pub struct ThreadScratch {
    pub state_exceeds_cache: bool,
}

/// The spikes of the block with this `number` in a `step`.
pub fn fired(number: usize, step: Step) -> Vec<Spike> {
    crate::spikes(step, number as NeuronId * NEURONS..(number as NeuronId + 1) * NEURONS)
}

impl Block {
    pub fn at(step: Step, number: usize) -> Self {
        Self {
            number,
            ids: 0..NEURONS,
            owner: number.into(),
            progress: Progress::at(step),
            taken: step.into(),
        }
    }

    pub fn step(&self) -> Step {
        self.progress.step()
    }

    pub fn fired_through(&self) -> Step {
        self.progress.fired_through()
    }

    pub fn is_large(&self) -> bool {
        true
    }

    /// All delays are one step.
    pub fn is_ready(&self, histories: &[SpikeHistory], until: Step) -> bool {
        let step = self.step();
        step < until && !self.progress.is_advancing() && step <= histories[0].complete()
    }

    pub fn advance(
        &self,
        histories: &[SpikeHistory],
        until: Step,
        meeting: impl Fn() -> Step,
        _: &mut ThreadScratch,
    ) -> bool {
        if !self.is_ready(histories, until) || !self.progress.try_begin() {
            return false;
        }
        let (history, step) = (&histories[0], self.step() + 1);
        let is_due = step <= until.min(history.complete() + 1);
        if is_due {
            assert!(step <= meeting());
            assert_eq!(self.taken.swap(step, Relaxed), step - 1, "a step is taken twice");
            assert_eq!(Vec::from_iter(history.spikes_of(step - 1)), crate::spikes(step - 1, 0..2 * NEURONS));
            self.progress.reach(step);
            history.write_block(self.number, &fired(self.number, step), step..=step);
        }
        self.progress.end();
        is_due
    }

    pub fn help(&self, _: &mut ThreadScratch) -> bool {
        false
    }

    pub fn prepare(&self, _: &[SpikeHistory], _: bool, _: bool, _: &mut ThreadScratch) -> bool {
        false
    }
}

#[derive(Default)]
pub struct ContentionMeter;
pub struct CoreClock;

impl ContentionMeter {
    pub fn add(&self, _: CoreClock) {}
}

impl CoreClock {
    pub fn start() -> Self {
        Self
    }
}
