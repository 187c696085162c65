//! The buckets of a delay buffer: linked lists of chunks, each of which holds a batch of entries.

use fearless_simd::prelude::*;
use fearless_simd::u32x16;
use ranvier_model::Step;

use super::line_store::LineStore;
use crate::simd::{self, LANES};
use crate::wiring::{BATCH, Entries};

const NO_CHUNK: u32 = u32::MAX;

pub struct Buckets {
    /// For each bucket, where its next entry goes in the store. At the edge of a chunk it needs a new one,
    /// and 0 means that it is empty. There is a power of two of them.
    ends: Vec<usize>,
    chunk_counts: Vec<u32>,
    store: LineStore,
    /// The chunk before each in its bucket, or after it among the free ones. The last to be freed is the first
    /// to be used again, while it is still in cache.
    links: Vec<u32>,
    first_free: u32,
    most_chunks: u32,
    /// The places of the buckets that have grown past `most_chunks`.
    pub overfull: Vec<usize>,
}

impl Buckets {
    pub fn new(len: usize, most_entries: usize, store: LineStore) -> Self {
        let (ends, chunk_counts, most_chunks) = (vec![0; len], vec![0; len], (most_entries / BATCH) as u32);
        Self {
            ends,
            chunk_counts,
            store,
            links: Vec::new(),
            first_free: NO_CHUNK,
            most_chunks,
            overfull: Vec::new(),
        }
    }

    pub fn len(&self) -> usize {
        self.ends.len()
    }

    /// Puts each entry in the bucket of its step.
    pub fn push_each(&mut self, entries: &[u32], steps: &[Step]) {
        let mut done = 0;
        loop {
            done +=
                push_while_room(&mut self.ends, self.store.entries_mut(), &entries[done..], &steps[done..]);
            let Some(&entry) = entries.get(done) else { return };
            let at = self.make_room(steps[done] as usize & (self.len() - 1), 1).start;
            self.store.entries_mut()[at] = entry;
            done += 1;
        }
    }

    /// Puts the used lanes of each vector in the bucket of its step.
    #[inline(always)]
    pub fn push_runs<S: Simd>(&mut self, mut runs: impl Iterator<Item = (u32x16<S>, usize, Step)>) {
        let mask = self.len() - 1;
        loop {
            let (ends, store) = (&mut self.ends[..=mask], self.store.entries_mut());
            let (entries, len, step) = loop {
                let Some((entries, len, step)) = runs.next() else { return };
                let end = &mut ends[step as usize & mask];
                // The whole vector is written, so all of it has to fit in the chunk.
                if end.wrapping_sub(1) % BATCH >= BATCH - LANES {
                    break (entries, len, step);
                }
                simd::store(entries, store, *end);
                *end += len;
            };
            self.push_each(&entries.to_array()[..len], &[step; LANES]);
        }
    }

    /// Appends whole lines to a bucket that has only such, past the cache.
    #[inline(always)]
    pub fn stream<S: Simd>(&mut self, simd: S, place: usize, mut entries: &[u32]) {
        while !entries.is_empty() {
            let room = self.make_room(place, entries.len());
            self.store.stream(simd, room.start / LANES, &entries[..room.len()]);
            entries = &entries[room.len()..];
        }
    }

    pub fn finish_streaming(&mut self) {
        self.store.finish_streaming();
    }

    /// Lengthens a bucket by as many of `wanted` entries as fit in one chunk, and says where they go.
    #[inline]
    fn make_room(&mut self, place: usize, wanted: usize) -> std::ops::Range<usize> {
        if self.ends[place].is_multiple_of(BATCH) {
            self.add_chunk(place);
        }
        let start = self.ends[place];
        self.ends[place] += wanted.min(BATCH - start % BATCH);
        start..self.ends[place]
    }

    #[inline(never)]
    fn add_chunk(&mut self, place: usize) {
        if self.first_free == NO_CHUNK {
            self.first_free = self.links.len() as u32;
            self.links.push(NO_CHUNK);
            self.store.grow(BATCH / LANES);
        }
        let (chunk, before) = (self.first_free as usize, last_chunk(self.ends[place]));
        self.first_free = std::mem::replace(&mut self.links[chunk], before);
        self.ends[place] = chunk * BATCH;
        self.chunk_counts[place] += 1;
        if self.chunk_counts[place] == self.most_chunks + 1 {
            self.overfull.push(place);
        }
    }

    /// Empties a bucket, a chunk at a time. If the chunks are not in cache, each comes with the next to `prefetch`.
    pub fn drain(&mut self, place: usize, prefetch: bool, mut consume: impl FnMut(Entries)) {
        let end = std::mem::take(&mut self.ends[place]);
        let (mut chunk, mut len) = (last_chunk(end), end.wrapping_sub(1) % BATCH + 1);
        let of_next_step = last_chunk(self.ends[(place + 1) & (self.ends.len() - 1)]);
        let chunks = self.store.entries_mut().as_chunks::<BATCH>().0;
        self.chunk_counts[place] = 0;
        while chunk != NO_CHUNK {
            let before = std::mem::replace(&mut self.links[chunk as usize], self.first_free);
            let next = chunks
                .get(if before == NO_CHUNK { of_next_step } else { before } as usize)
                .filter(|_| prefetch);
            consume(Entries { room: &chunks[chunk as usize], len, next: next.map_or(&[], |next| next) });
            (self.first_free, chunk, len) = (chunk, before, BATCH);
        }
    }
}

fn last_chunk(end: usize) -> u32 {
    end.checked_sub(1).map_or(NO_CHUNK, |last| (last / BATCH) as u32)
}

/// Stops at the first entry whose bucket needs a chunk, and says how many went before it.
/// Out of line, it keeps everything in registers.
#[inline(never)]
fn push_while_room(ends: &mut [usize], store: &mut [u32], entries: &[u32], steps: &[Step]) -> usize {
    let Some(mask) = ends.len().checked_sub(1) else { return 0 };
    for (done, (&entry, &step)) in entries.iter().zip(steps).enumerate() {
        let end = &mut ends[step as usize & mask];
        let at = *end;
        if at.is_multiple_of(BATCH) {
            return done;
        }
        *end += 1;
        store[at] = entry;
    }
    entries.len()
}
