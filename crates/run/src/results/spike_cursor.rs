//! Reading committed spikes in order.

use std::collections::VecDeque;
use std::ops::Range;

use ranvier_model::{NeuronId, Spike, Step};
use ranvier_store::{LogSummary, Reader, Store};

use crate::Error;

/// Reads spikes stretch by stretch, and each part only once.
pub struct SpikeCursor {
    reader: Reader<Spike>,
    /// The spikes through this step have been given.
    pub step: Step,
    /// Those after it that have been read, which are all through `read_through`.
    ahead: VecDeque<Spike>,
    read_through: Step,
}

impl SpikeCursor {
    /// For the spikes after `step`.
    pub fn new(store: &Store, log: &LogSummary, step: Step) -> Self {
        Self::of_neurons(store, log, step, None)
    }

    /// The same for some `neurons`, or else for all.
    pub fn of_neurons(
        store: &Store,
        log: &LogSummary,
        step: Step,
        neurons: Option<Vec<Range<NeuronId>>>,
    ) -> Self {
        let reader = store.read(
            log.clone(),
            &ranvier_store::Query { steps: step + 1..=log.committed(), neurons, follow: false },
        );
        Self { reader, step, ahead: VecDeque::new(), read_through: step }
    }

    /// The next spikes, through the committed step `until`. Dropping the future loses nothing.
    pub async fn through(&mut self, until: Step) -> Result<Vec<Spike>, Error> {
        while self.read_through < until
            && let Some(batch) = self.reader.next_batch().await?
        {
            self.ahead.extend(batch.events);
            self.read_through = batch.through;
        }
        self.step = until;
        Ok(self.ahead.drain(..self.ahead.partition_point(|spike| spike.step <= until)).collect())
    }
}
