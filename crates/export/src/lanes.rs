//! Deals one stream out to many arrays, in few and long writes.

use crate::{ExportError, Result};

/// So many items wait in all lanes together, plus a batch.
const MOST_WAITING: usize = 1 << 20;

/// Arrays of known lengths, each filled from front to back.
pub struct Lanes<T> {
    lanes: Vec<Lane<T>>,
    waiting: usize,
}

struct Lane<T> {
    length: u64,
    written: u64,
    waiting: Vec<T>,
}

impl<T> Lanes<T> {
    pub fn new(lengths: impl IntoIterator<Item = u64>) -> Self {
        let lanes = lengths.into_iter().map(|length| Lane { length, written: 0, waiting: Vec::new() });
        Self { lanes: lanes.collect(), waiting: 0 }
    }

    pub fn push(&mut self, lane: usize, item: T) {
        self.lanes[lane].waiting.push(item);
        self.waiting += 1;
    }

    /// Once enough is waiting, calls `write(lane, offset, items)` for each lane that has any.
    pub fn relieve(&mut self, write: impl FnMut(usize, u64, &[T]) -> Result<()>) -> Result<()> {
        if self.waiting < MOST_WAITING { Ok(()) } else { self.drain(write) }
    }

    /// Writes the rest. An array that is not full would read as zeros, so that is an error.
    pub fn finish(mut self, write: impl FnMut(usize, u64, &[T]) -> Result<()>) -> Result<()> {
        self.drain(write)?;
        self.lanes.iter().all(|lane| lane.written == lane.length).then_some(()).ok_or(ExportError::Miscounted)
    }

    fn drain(&mut self, mut write: impl FnMut(usize, u64, &[T]) -> Result<()>) -> Result<()> {
        for (index, lane) in self.lanes.iter_mut().enumerate().filter(|(_, lane)| !lane.waiting.is_empty()) {
            // Taken and not cleared, or a burst that moves from lane to lane would leave each one large.
            let items = std::mem::take(&mut lane.waiting);
            if items.len() as u64 > lane.length - lane.written {
                return Err(ExportError::Miscounted);
            }
            write(index, lane.written, &items)?;
            lane.written += items.len() as u64;
        }
        self.waiting = 0;
        Ok(())
    }
}
