//! The unit of plastic work that threads can share.

use super::presynaptic::PresynapticSpike;
use super::projection::{PlasticProjection, StdpScratch};

/// A projection with spikes to take. It has been taken out of its block's input, so that any thread can have it.
pub struct Task {
    /// Its number in that input.
    pub number: usize,
    pub projection: Box<PlasticProjection>,
    pub lists: TaskLists,
}

#[derive(Default)]
pub struct TaskLists {
    pub spikes: Vec<PresynapticSpike>,
    pub notes: Vec<f64>,
    /// The events that the synapses have passed on, if another thread has taken the spikes through them.
    pub lines: Vec<i64>,
    pub buckets: Vec<u32>,
}

impl Task {
    /// Puts its spikes into the `scratch`, and finds their rows.
    pub fn begin(&mut self, scratch: &mut StdpScratch) {
        scratch.common.rows.find(&self.projection.synapses.table, &self.lists.spikes);
        std::mem::swap(&mut scratch.common.spikes, &mut self.lists.spikes);
        std::mem::swap(&mut scratch.common.notes, &mut self.lists.notes);
    }
}
