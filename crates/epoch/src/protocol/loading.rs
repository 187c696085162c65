//! Streaming the saved state of a machine's neurons to its ranks, a few parts at a time.

use ranvier_store::{LogSummary, SavedState, StateReader};

pub(super) struct Loading {
    reader: StateReader,
    /// The length of all parts that are to be read.
    bytes: u64,
    /// How many neurons' states the ranks have been sent and have not taken in.
    unacknowledged: u64,
    /// How many were in the last batch.
    last_batch: u64,
}

impl Loading {
    pub fn new(reader: StateReader) -> Self {
        Self { bytes: reader.unread_bytes(), reader, unacknowledged: 0, last_batch: 0 }
    }

    pub fn is_superseded_in(&self, log: &LogSummary) -> bool {
        self.reader.is_superseded_in(log)
    }

    /// The next batch is read once the ranks have only the last one left to take in.
    pub fn reader_if_due(&self) -> Option<&StateReader> {
        (self.unacknowledged <= self.last_batch).then_some(&self.reader)
    }

    /// After a `batch` has been sent, with the `reader` of the rest. `None` if that was all.
    pub fn after(self, batch: &[SavedState], reader: StateReader) -> Option<Self> {
        let last_batch = batch.iter().map(SavedState::neuron_count).sum();
        let unacknowledged = self.unacknowledged + last_batch;
        (!reader.is_finished()).then_some(Self { reader, unacknowledged, last_batch, ..self })
    }

    /// How much of the state has been read, from 0 to 1.
    pub fn share(&self) -> f64 {
        1.0 - self.reader.unread_bytes() as f64 / self.bytes as f64
    }

    pub fn acknowledge(&mut self, neurons: u64) {
        self.unacknowledged = self.unacknowledged.saturating_sub(neurons);
    }
}
