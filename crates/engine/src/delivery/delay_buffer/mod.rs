//! Where events wait for their step: a ring buffer with a bucket of entries for each coming step.
//!
//! A thread whose buffers fit in its cache writes each event straight to its bucket. A larger network's buffers
//! are far larger than any cache, and such a write would wait for memory. There the events are first sorted by
//! step, and go to their buckets in whole cache lines that bypass the cache.

mod buckets;
mod line_store;
mod sorter;

use fearless_simd::prelude::*;
use fearless_simd::u32x16;
use ranvier_model::Step;

use self::buckets::Buckets;
use self::line_store::LineStore;
pub use self::sorter::{MOST_BUCKETS, Sorter};
use crate::simd::{self, LANES};
use crate::wiring::{BATCH, Entries};

/// How much a buffer is expected to hold, and whether its thread's buffers are too large for the cache.
#[derive(Clone, Copy)]
pub struct BufferSize {
    pub expected_bytes: f64,
    pub exceeds_cache: bool,
}

pub struct DelayBuffer {
    buckets: Buckets,
    /// Only where the cache is bypassed: each bucket's latest entries, until they fill a line.
    open_lines: Option<Vec<OpenLine>>,
}

#[derive(Clone, Copy, Default)]
struct OpenLine {
    entries: [u32; LANES],
    len: u32,
}

impl DelayBuffer {
    pub const CHUNK_BYTES: usize = BATCH * size_of::<u32>();

    /// A bucket with more entries than this is added up ahead of its time, which bounds the memory of a burst.
    pub fn most_entries(neurons: usize) -> usize {
        (8 * neurons).max(4 * BATCH)
    }

    /// For events onto so many `neurons` that are due at most `reach` steps ahead.
    pub fn new(neurons: usize, reach: Step, size: BufferSize) -> Self {
        let len = (reach as usize).next_power_of_two();
        Self {
            buckets: Buckets::new(len, Self::most_entries(neurons), LineStore::new(size.expected_bytes)),
            open_lines: (size.exceeds_cache && len <= MOST_BUCKETS).then(|| vec![OpenLine::default(); len]),
        }
    }

    /// The number of buckets.
    pub fn len(&self) -> usize {
        self.buckets.len()
    }

    /// The place of the bucket of `step`.
    pub fn place_of(&self, step: Step) -> usize {
        step as usize & (self.len() - 1)
    }

    /// Something to add events with. It must be [finished](Writer::finish).
    pub fn writer<'a>(&'a mut self, sorter: &'a mut Option<Sorter>) -> Writer<'a> {
        let staging = self
            .open_lines
            .as_mut()
            .map(|open_lines| (sorter.get_or_insert_with(Sorter::default), &mut open_lines[..]));
        Writer { buckets: &mut self.buckets, staging }
    }

    /// Empties a bucket, a batch at a time.
    pub fn drain(&mut self, place: usize, mut consume: impl FnMut(Entries)) {
        if let Some(open) =
            self.open_lines.as_mut().map(|lines| &mut lines[place]).filter(|open| open.len > 0)
        {
            let mut room = [0; simd::WIDE];
            room[..LANES].copy_from_slice(&open.entries);
            consume(Entries { room: &room, len: std::mem::take(&mut open.len) as usize, next: &[] });
        }
        self.buckets.drain(place, self.open_lines.is_some(), consume);
    }
}

pub struct Writer<'a> {
    buckets: &'a mut Buckets,
    staging: Option<(&'a mut Sorter, &'a mut [OpenLine])>,
}

impl Writer<'_> {
    /// Adds at most a batch of entries, each with its step.
    #[inline(always)]
    pub fn add_each<S: Simd>(&mut self, simd: S, entries: &[u32], steps: &[Step]) {
        match &mut self.staging {
            Some((sorter, _)) => sorter.add_each(self.buckets.len(), entries, steps),
            None => self.buckets.push_each(entries, steps),
        }
        self.move_sorted(simd, sorter::LONG_RUN);
    }

    /// Adds at most a batch of entries in runs: each is a vector, how many of its lanes are in use, and their step.
    #[inline(always)]
    pub fn add_runs<S: Simd>(&mut self, simd: S, runs: impl Iterator<Item = (u32x16<S>, usize, Step)>) {
        match &mut self.staging {
            Some((sorter, _)) => sorter.add_runs(self.buckets.len(), runs),
            None => self.buckets.push_runs(runs),
        }
        self.move_sorted(simd, sorter::LONG_RUN);
    }

    /// Empties the buckets that have grown too large. `consume` gets the place of each with its entries.
    pub fn drain_overfull(&mut self, mut consume: impl FnMut(usize, Entries)) {
        while let Some(place) = self.buckets.overfull.pop() {
            self.buckets.drain(place, self.staging.is_some(), |entries| consume(place, entries));
        }
    }

    /// Moves all events to their buckets, where other threads can see them.
    #[inline(always)]
    pub fn finish<S: Simd>(&mut self, simd: S) {
        self.move_sorted(simd, 1);
        self.buckets.finish_streaming();
    }

    /// Moves the sorter's runs to their buckets, if they are at least so long.
    #[inline(always)]
    fn move_sorted<S: Simd>(&mut self, simd: S, shortest: u32) {
        let Some((sorter, open_lines)) = &mut self.staging else { return };
        for first in (0..open_lines.len()).step_by(LANES) {
            for place in simd::set_bits(sorter.long_runs(simd, first, shortest)).map(|lane| first + lane) {
                let (entries, len) = sorter.take_run(place);
                open_lines[place].extend(
                    simd,
                    entries,
                    len,
                    #[inline(always)]
                    |lines| self.buckets.stream(simd, place, lines),
                );
            }
        }
    }
}

impl OpenLine {
    /// Takes the first `len` of `entries`, after which a line's worth more must be there to be read. Hands on
    /// all the whole lines that this makes.
    #[inline(always)]
    fn extend<S: Simd>(&mut self, simd: S, entries: &[u32], len: usize, mut close: impl FnMut(&[u32])) {
        let (open, mut joined) = (self.len as usize % LANES, [0; 2 * LANES]);
        joined[..LANES].copy_from_slice(&self.entries);
        simd::store(simd::load(simd, entries, 0), &mut joined, open);
        let left_over = (open + len) % LANES;
        self.len = left_over as u32;
        if open + len < LANES {
            return self.entries.copy_from_slice(&joined[..LANES]);
        }
        close(&joined[..LANES]);
        close(&entries[LANES - open..len - left_over]);
        self.entries.copy_from_slice(&entries[len - left_over..][..LANES]);
    }
}
