//! The little of a commit that readers of its spikes need.

use std::ops::Range;

use ranvier_model::Step;

use crate::{Commit, Part, Parts};

/// About what the name of a part takes in memory.
const NAME_BYTES: usize = 64;

/// What a window has given. A whole [`Commit`] of many machines takes a hundred times the memory, for its state and its timing.
#[derive(Clone, Debug)]
pub struct WindowOutput {
    /// The window covers the steps after this one.
    pub start: Step,
    /// Its spikes and samples.
    pub spikes: Parts,
    /// Its spikes by population, recorded or not.
    pub counts: Vec<u64>,
}

impl From<Commit> for WindowOutput {
    fn from(commit: Commit) -> Self {
        Self { start: commit.start, spikes: commit.spikes, counts: commit.activity.counts }
    }
}

impl WindowOutput {
    /// It covers the steps after `start`, up to and including `end`.
    pub fn steps(&self) -> Range<Step> {
        self.start..self.spikes.end
    }

    /// About how much memory it takes.
    pub fn memory_bytes(&self) -> usize {
        let share_bytes = |parts: &Vec<Part>| {
            size_of_val(parts) + parts.capacity() * size_of::<Part>() + parts.len() * NAME_BYTES
        };
        size_of::<Self>()
            + self.counts.capacity() * size_of::<u64>()
            + self.spikes.shares.iter().map(share_bytes).sum::<usize>()
    }
}
