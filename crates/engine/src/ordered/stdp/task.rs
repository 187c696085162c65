//! The unit of plastic work that threads can share.

use super::presynaptic::PresynapticSpike;
use super::projection::{PlasticProjection, StdpScratch};
use super::rows::Rows;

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
    /// Has the memory in which its rows are looked up fetched along with some other `rows`.
    pub fn queue_index(&self, rows: &mut Rows) {
        let sources = self.lists.spikes.iter().map(|spike| spike.source);
        self.projection.synapses.table.queue_index(sources, &mut rows.memory);
    }

    pub fn find_rows(&self, rows: &mut Rows) {
        rows.find(&self.projection.synapses.table, &self.lists.spikes);
    }

    /// Puts its spikes into the `scratch`.
    pub fn hand_spikes_to(&mut self, scratch: &mut StdpScratch) {
        std::mem::swap(&mut scratch.common.spikes, &mut self.lists.spikes);
        std::mem::swap(&mut scratch.common.notes, &mut self.lists.notes);
    }
}
