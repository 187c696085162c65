//! Steps whose spikes are known before they are taken, as in the replay of lost neurons.
//!
//! A block usually waits for the other blocks after a few steps, since it needs their spikes. If the histories get the known spikes
//! instead, each block goes all the way to the threads' next meeting by itself, and its synapses take their events in long batches.

use std::collections::VecDeque;

use ranvier_model::{Spike, Step};

use super::CpuEngine;

/// What the engine's own neurons are going to fire.
#[derive(Default)]
pub struct Foresight {
    /// In order. No history has these yet.
    pub spikes: VecDeque<Spike>,
    through: Step,
    /// Whether the histories are written from here, and not by the blocks. That changes only where the threads meet.
    pub is_used: bool,
}

impl Foresight {
    pub fn add(&mut self, through: Step, spikes: &[Spike]) {
        let known = self.through;
        self.spikes.extend(spikes.iter().filter(|spike| spike.step > known));
        self.through = known.max(through);
    }

    /// The step at which the threads have to meet, at the latest.
    pub fn limit(&self) -> Step {
        if self.is_used { self.through } else { Step::MAX }
    }
}

impl CpuEngine {
    /// If the threads are at rest, has the histories written from its foresight for as long as that lasts.
    pub(super) fn choose_writers(&mut self) {
        let foresight = &mut self.sources.foresight;
        if self.step == self.meeting && foresight.is_used != (self.step < foresight.through) {
            foresight.is_used = !foresight.is_used;
            let shared = &mut *self.scheduler.write();
            self.sources.connect(&mut shared.histories, &mut shared.blocks, self.step);
        }
    }
}
