//! How far a block has come, and whether a thread is advancing it.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use ranvier_model::Step;

use crate::sync::{AtomicBool, AtomicU32};

/// What threads look at to choose their work.
#[derive(Default)]
pub struct Progress {
    step: AtomicU32,
    /// The step at which a thread last let go of it.
    fired_through: AtomicU32,
    is_advancing: AtomicBool,
    pub is_large: AtomicBool,
    /// Whether its last steps had an event for every other neuron. With fewer, adding them up early saves less than
    /// it costs to fetch the sums again.
    pub has_many_events: AtomicBool,
}

impl Progress {
    pub fn at(step: Step) -> Self {
        Self { step: step.into(), fired_through: step.into(), ..Self::default() }
    }

    #[inline]
    pub fn step(&self) -> Step {
        self.step.load(Acquire)
    }

    #[inline]
    pub fn fired_through(&self) -> Step {
        self.fired_through.load(Acquire)
    }

    #[inline]
    pub fn reach(&self, step: Step) {
        self.step.store(step, Release);
    }

    #[inline]
    pub fn is_advancing(&self) -> bool {
        self.is_advancing.load(Relaxed)
    }

    /// Claims the block until [`Self::end`], unless another thread has. The caller then sees the block's latest step.
    #[inline]
    pub fn try_begin(&self) -> bool {
        !self.is_advancing.swap(true, Acquire)
    }

    #[inline]
    pub fn end(&self) {
        self.fired_through.store(self.step.load(Relaxed), Release);
        self.is_advancing.store(false, Release);
    }
}
