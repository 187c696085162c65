//! Distributes one stream of items over many arrays in a file, in few and long writes.

use ranvier_store::Workers;

use crate::{ExportError, Result};

/// For each thread, this many items are buffered for all arrays together, plus one batch.
const MOST_WAITING: usize = 1 << 18;

/// Arrays of known lengths, each filled from front to back.
pub struct ArrayWriter<T> {
    arrays: Vec<ArrayBuffer<T>>,
    waiting: usize,
    workers: Workers,
}

struct ArrayBuffer<T> {
    length: u64,
    written: u64,
    waiting: Vec<T>,
}

impl<T: Copy + Send + Sync> ArrayWriter<T> {
    pub fn new(lengths: impl IntoIterator<Item = u64>, workers: Workers) -> Self {
        let arrays =
            lengths.into_iter().map(|length| ArrayBuffer { length, written: 0, waiting: Vec::new() });
        Self { arrays: arrays.collect(), waiting: 0, workers }
    }

    /// Appends something for each item of the `chunks`. `place` says what, and to which array.
    pub fn extend<I: Sync>(&mut self, chunks: &[Vec<I>], place: impl Fn(&I) -> (usize, T) + Send + Sync) {
        let by_array = self.workers.partition(chunks, self.arrays.len(), place);
        self.waiting += chunks.iter().map(Vec::len).sum::<usize>();
        let tasks =
            self.arrays.iter_mut().enumerate().filter(|&(nth, _)| by_array.pieces_of(nth).next().is_some());
        self.workers.map(tasks, |(nth, array)| {
            array.waiting.reserve(by_array.pieces_of(nth).map(<[T]>::len).sum());
            by_array.pieces_of(nth).for_each(|piece| array.waiting.extend_from_slice(piece));
        });
    }

    /// Once enough is waiting, calls `write(array, offset, items)` for each array that has any.
    pub fn flush_if_full(&mut self, write: impl FnMut(usize, u64, &[T]) -> Result<()>) -> Result<()> {
        if self.waiting < MOST_WAITING * self.workers.count() { Ok(()) } else { self.drain(write) }
    }

    /// Writes the rest. An array that is not full would read as zeros, so that is an error.
    pub fn finish(mut self, write: impl FnMut(usize, u64, &[T]) -> Result<()>) -> Result<()> {
        self.drain(write)?;
        self.arrays
            .iter()
            .all(|array| array.written == array.length)
            .then_some(())
            .ok_or(ExportError::Miscounted)
    }

    fn drain(&mut self, mut write: impl FnMut(usize, u64, &[T]) -> Result<()>) -> Result<()> {
        for (index, array) in
            self.arrays.iter_mut().enumerate().filter(|(_, array)| !array.waiting.is_empty())
        {
            // Free the buffer, or a burst that moves from array to array would leave each buffer large.
            let items = std::mem::take(&mut array.waiting);
            if items.len() as u64 > array.length - array.written {
                return Err(ExportError::Miscounted);
            }
            write(index, array.written, &items)?;
            array.written += items.len() as u64;
        }
        self.waiting = 0;
        Ok(())
    }
}
