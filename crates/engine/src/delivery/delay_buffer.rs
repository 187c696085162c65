//! Where events wait for their step: a ring buffer with a bucket of entries for each coming step.

use fearless_simd::prelude::*;
use ranvier_model::Step;

use super::line_store::{Line, LineStore};
use crate::simd::{self, LANES};
use crate::wiring::BATCH;

/// A bucket with more entries than this is added up ahead of its time, which bounds the memory of a burst.
pub const MOST_ENTRIES: usize = 1 << 16;
const LINES_PER_CHUNK: usize = BATCH / LANES;
const NO_CHUNK: u32 = u32::MAX;

/// A bucket is a linked list of chunks, which are written only in whole cache lines, and one open line.
pub struct DelayBuffer {
    /// A power of two of them. The bucket of a step has the place `step % buckets.len()`.
    buckets: Vec<Bucket>,
    /// Each bucket's latest entries, until they fill a line.
    open_lines: Vec<Line>,
    lines: LineStore,
    /// The chunk before each in its bucket, or after it among the free ones.
    links: Vec<u32>,
    first_free: u32,
    /// The places of the buckets that have grown past [`MOST_ENTRIES`].
    pub overfull: Vec<usize>,
}

#[derive(Clone, Copy)]
struct Bucket {
    last_chunk: u32,
    len: u32,
}

const EMPTY: Bucket = Bucket { last_chunk: NO_CHUNK, len: 0 };

impl DelayBuffer {
    pub const CHUNK_BYTES: usize = BATCH * size_of::<u32>();
    pub const BUCKET_BYTES: usize = size_of::<Bucket>() + size_of::<Line>();

    /// For events that are due at most `reach` steps ahead.
    pub fn new(reach: Step, lines: LineStore) -> Self {
        let len = (reach as usize).next_power_of_two();
        let (buckets, open_lines) = (vec![EMPTY; len], vec![Line::default(); len]);
        Self { buckets, open_lines, lines, links: Vec::new(), first_free: NO_CHUNK, overfull: Vec::new() }
    }

    /// The number of buckets.
    pub fn len(&self) -> usize {
        self.buckets.len()
    }

    pub fn place_of(&self, step: Step) -> usize {
        step as usize & (self.buckets.len() - 1)
    }

    /// Puts each entry in the bucket of its step.
    #[inline(always)]
    pub fn push_each<S: Simd>(&mut self, simd: S, entries: &[u32], steps: &[Step]) {
        for (&entry, &step) in entries.iter().zip(steps) {
            let place = self.place_of(step);
            let len = self.buckets[place].len as usize;
            self.open_lines[place].0[len % LANES] = entry;
            if len % LANES == LANES - 1 {
                let line = self.open_lines[place].0;
                self.close_lines(simd, place, &line);
            } else {
                self.buckets[place].len += 1;
            }
        }
    }

    /// Puts the first `len` of `entries` in one bucket. A line's worth more must be there to be read.
    #[inline(always)]
    pub fn extend<S: Simd>(&mut self, simd: S, place: usize, entries: &[u32], len: usize) {
        let open = self.buckets[place].len as usize % LANES;
        let mut joined = [0; 2 * LANES];
        joined[..LANES].copy_from_slice(&self.open_lines[place].0);
        simd::store(simd::load(simd, entries, 0), &mut joined, open);
        if open + len < LANES {
            self.open_lines[place].0.copy_from_slice(&joined[..LANES]);
            self.buckets[place].len += len as u32;
            return;
        }
        self.close_lines(simd, place, &joined[..LANES]);
        let (rest, left_over) = (&entries[LANES - open..], (open + len) % LANES);
        let whole = len - (LANES - open) - left_over;
        self.close_lines(simd, place, &rest[..whole]);
        self.open_lines[place].0.copy_from_slice(&rest[whole..][..LANES]);
        self.buckets[place].len += left_over as u32;
    }

    /// Appends whole lines to a bucket. The first takes the place of its open line.
    #[inline(always)]
    fn close_lines<S: Simd>(&mut self, simd: S, place: usize, mut entries: &[u32]) {
        while !entries.is_empty() {
            let closed = self.buckets[place].len as usize / LANES;
            let used = closed % LINES_PER_CHUNK;
            if used == 0 {
                self.add_chunk(place);
            }
            let lines;
            (lines, entries) = entries.split_at(entries.len().min((LINES_PER_CHUNK - used) * LANES));
            let bucket = &mut self.buckets[place];
            self.lines.write(simd, bucket.last_chunk as usize * LINES_PER_CHUNK + used, lines);
            bucket.len = (closed * LANES + lines.len()) as u32;
        }
    }

    #[inline(never)]
    fn add_chunk(&mut self, place: usize) {
        if self.first_free == NO_CHUNK {
            self.first_free = self.links.len() as u32;
            self.links.push(NO_CHUNK);
            self.lines.grow(LINES_PER_CHUNK);
        }
        let (chunk, bucket) = (self.first_free, &mut self.buckets[place]);
        self.first_free = std::mem::replace(&mut self.links[chunk as usize], bucket.last_chunk);
        bucket.last_chunk = chunk;
        if bucket.len as usize / BATCH == MOST_ENTRIES / BATCH {
            self.overfull.push(place);
        }
    }

    /// Call after the last of some writes, before another thread may get at the buffer.
    pub fn finish_writing(&mut self) {
        self.lines.finish_writing();
    }

    /// Empties a bucket. `consume` gets room for a batch of entries, how many of them are in use, and the
    /// entries that it will get next, which it should prefetch.
    pub fn drain(&mut self, place: usize, mut consume: impl FnMut(&[u32], usize, &[u32])) {
        let Bucket { last_chunk: mut chunk, len } = std::mem::replace(&mut self.buckets[place], EMPTY);
        let (closed, open) = (len as usize / LANES, len as usize % LANES);
        let following = self.buckets[(place + 1) % self.buckets.len()].last_chunk;
        let all = self.lines.entries();
        let entries_of =
            |chunk: u32| all.get(chunk as usize * BATCH..).and_then(|rest| rest.get(..BATCH)).unwrap_or(&[]);
        if open > 0 {
            let mut room = [0; simd::WIDE];
            room[..LANES].copy_from_slice(&self.open_lines[place].0);
            consume(&room, open, entries_of(chunk));
        }
        let mut used = (closed + LINES_PER_CHUNK - 1) % LINES_PER_CHUNK + 1;
        while chunk != NO_CHUNK {
            let before = std::mem::replace(&mut self.links[chunk as usize], self.first_free);
            consume(
                entries_of(chunk),
                used * LANES,
                entries_of(if before == NO_CHUNK { following } else { before }),
            );
            (self.first_free, chunk, used) = (chunk, before, LINES_PER_CHUNK);
        }
    }
}
