//! Where events wait for their step: a ring buffer with a bucket of entries for each coming step.
//!
//! A bucket is a linked list of chunks, so that it takes little more memory than its events do.

use bytemuck::{Pod, Zeroable};
use ranvier_model::Step;
use ranvier_simd::{LANES, WIDE, hints};
use ranvier_wiring::BATCH;

use super::weights::Entries;

const NO_CHUNK: u32 = u32::MAX;
/// Room is reserved for the events of at most so many steps, and grows if need be. The longest delay may be very rare.
const MOST_RESERVED_STEPS: Step = 512;

pub struct DelayBuffer {
    /// For each bucket, where its next entry goes in `lines`. At the edge of a chunk it needs a new one,
    /// and 0 means that it is empty. There is a power of two of them.
    ends: Vec<usize>,
    chunk_counts: Vec<u32>,
    /// The entries of all chunks.
    lines: Vec<EntryLine>,
    chunk_bits: u32,
    /// The chunk before each in its bucket, or after it among the free ones. The last to be freed is the first
    /// to be used again, while it is still in cache.
    links: Vec<u32>,
    first_free: u32,
    most_chunks: u32,
    /// The buckets that have grown past `most_chunks`, and should be drained ahead of their time.
    pub overfull: Vec<usize>,
}

#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C, align(64))]
struct EntryLine([u32; LANES]);

impl DelayBuffer {
    /// The entries in a chunk, for so many `events` a step that are due at most `reach` steps ahead. The further they
    /// are spread, the more buckets have only a few. Chunks that stay nearly empty waste memory, and all use the same
    /// few sets of the cache.
    pub fn chunk_len(events: f64, reach: Step) -> usize {
        let in_a_bucket = events * (128.0 / f64::from(reach)).min(1.0);
        (in_a_bucket as usize).clamp(2 * WIDE, BATCH).next_power_of_two()
    }

    /// A bucket with more entries than this is added up ahead of its time, which bounds the memory of a burst.
    pub fn most_entries(neurons: usize) -> usize {
        (8 * neurons).max(4 * BATCH)
    }

    /// What a buffer of this `reach` comes to take with the fewest events, if they have so many different `delays`.
    pub fn least_bytes(reach: Step, delays: f64) -> f64 {
        let of_buckets = (reach as usize).next_power_of_two() * (size_of::<usize>() + size_of::<u32>());
        of_buckets as f64 + delays * (Self::chunk_len(0.0, reach) * size_of::<u32>()) as f64
    }

    /// For about so many `events` a step onto so many `neurons`, which are due at most `reach` steps ahead.
    pub fn new(neurons: usize, reach: Step, events: f64) -> Self {
        Self::with_buckets_a_step(neurons, reach, events, 1)
    }

    /// The same where each step has several consecutive buckets, and each of those so many `events`.
    pub fn with_buckets_a_step(neurons: usize, reach: Step, events: f64, each: u32) -> Self {
        let buckets = (reach as usize * each as usize).next_power_of_two();
        let (chunk_len, most_entries) = (Self::chunk_len(events, reach), Self::most_entries(neurons));
        Self {
            ends: vec![0; buckets],
            chunk_counts: vec![0; buckets],
            // Reserved room takes no memory until it is written, but counts towards a limit on addresses.
            lines: hints::with_huge_pages(
                (events as usize).min(most_entries) * (reach.min(MOST_RESERVED_STEPS) * each) as usize
                    / LANES,
            ),
            chunk_bits: chunk_len.ilog2(),
            links: Vec::new(),
            first_free: NO_CHUNK,
            most_chunks: (most_entries / chunk_len) as u32,
            overfull: Vec::new(),
        }
    }

    pub fn bucket_of(&self, step: Step) -> usize {
        step as usize & (self.ends.len() - 1)
    }

    /// The bits of an entry's place that count within its chunk.
    #[inline(always)]
    fn chunk_mask(&self) -> usize {
        (1 << self.chunk_bits) - 1
    }

    /// Asks for the memory in which the buckets of some `steps` go on. Writes would wait for it one after the other.
    pub fn prefetch_ends(&self, steps: impl Iterator<Item = Step>) {
        for step in steps {
            let end = self.ends[self.bucket_of(step)];
            hints::prefetch(&self.lines, end / LANES);
            hints::prefetch(&self.lines, (end + LANES / 2) / LANES);
        }
    }

    /// Puts each event in the bucket of its step. An event is one entry, or in some buffers always two.
    pub fn push_each<T: Pod>(&mut self, entries: &[T], steps: &[Step]) {
        let (mut done, chunk_mask) = (0, self.chunk_mask());
        loop {
            let store = bytemuck::cast_slice_mut(&mut self.lines);
            done += push_while_room(&mut self.ends, store, chunk_mask, &entries[done..], &steps[done..]);
            let Some(&entry) = entries.get(done) else { return };
            self.begin_chunk(self.bucket_of(steps[done]), entry);
            done += 1;
        }
    }

    /// The same for events that are all due in one `step`.
    pub fn push_all<T: Pod>(&mut self, mut entries: &[T], step: Step) {
        let (bucket, width) = (self.bucket_of(step), size_of::<T>() / size_of::<u32>());
        while let Some(&first) = entries.first() {
            let end = self.ends[bucket];
            let len = entries.len().min((end.wrapping_neg() & self.chunk_mask()) / width);
            bytemuck::cast_slice_mut(&mut self.lines)[end / width..][..len].copy_from_slice(&entries[..len]);
            self.ends[bucket] += len * width;
            if len == 0 {
                self.begin_chunk(bucket, first);
            }
            entries = &entries[len.max(1)..];
        }
    }

    /// The same for runs. Each is how many entries it has, its step, and a place from which `copy` writes `N` entries.
    #[inline(always)]
    pub fn push_runs<P, T: Pod, const N: usize>(
        &mut self,
        mut runs: impl Iterator<Item = (usize, Step, P)>,
        copy: impl Fn(P, &mut [T; N]),
    ) {
        let (mask, chunk_mask, width) =
            (self.ends.len() - 1, self.chunk_mask(), size_of::<T>() / size_of::<u32>());
        loop {
            let (ends, store) = (&mut self.ends[..=mask], bytemuck::cast_slice_mut(&mut self.lines));
            let (len, step, place) = loop {
                let Some((len, step, place)) = runs.next() else { return };
                let end = &mut ends[step as usize & mask];
                // More than the run is written, and all of that has to fit in the chunk.
                match store[*end / width..]
                    .first_chunk_mut()
                    .filter(|_| end.wrapping_neg() & chunk_mask >= N * width)
                {
                    Some(room) => copy(place, room),
                    None => break (len, step, place),
                }
                hints::prefetch(store, (*end + LANES) / width + N);
                *end += len * width;
            };
            let mut entries = [T::zeroed(); N];
            copy(place, &mut entries);
            self.push_all(&entries[..len], step);
        }
    }

    /// Gives a bucket another chunk, with its first `entry`.
    #[inline(never)]
    fn begin_chunk<T: Pod>(&mut self, bucket: usize, entry: T) {
        if self.first_free == NO_CHUNK {
            self.first_free = self.links.len() as u32;
            self.links.push(NO_CHUNK);
            let len = (self.links.len() << self.chunk_bits) / LANES;
            if len > self.lines.capacity() {
                let outgrown = std::mem::replace(&mut self.lines, hints::with_huge_pages(4 * len));
                self.lines.extend(outgrown);
            }
            self.lines.resize(len, EntryLine::default());
        }
        let (chunk, first) = (self.first_free as usize, (self.first_free as usize) << self.chunk_bits);
        let before =
            self.ends[bucket].checked_sub(1).map_or(NO_CHUNK, |last| (last >> self.chunk_bits) as u32);
        self.first_free = std::mem::replace(&mut self.links[chunk], before);
        // A write that waits for memory holds up all later ones.
        (0..2).for_each(|line| {
            hints::prefetch(&self.lines, ((self.first_free as usize) << self.chunk_bits) / LANES + line)
        });
        hints::prefetch(&self.links, self.first_free as usize);
        bytemuck::cast_slice_mut(&mut self.lines[first / LANES].0)[0] = entry;
        self.ends[bucket] = first + size_of::<T>() / size_of::<u32>();
        self.chunk_counts[bucket] += 1;
        if self.chunk_counts[bucket] == self.most_chunks + 1 {
            self.overfull.push(bucket);
        }
    }

    /// How many buckets it has.
    pub fn buckets(&self) -> usize {
        self.ends.len()
    }

    /// The entries of a bucket, a chunk at a time.
    pub fn entries(&self, bucket: usize) -> impl Iterator<Item = &[u32]> {
        let last = self.ends[bucket].checked_sub(1).map(|last| last & !self.chunk_mask()..last + 1);
        let chunks = std::iter::successors(last, |later| {
            let before =
                Some(self.links[later.start >> self.chunk_bits]).filter(|&it| it != NO_CHUNK)? as usize;
            Some(before << self.chunk_bits..(before + 1) << self.chunk_bits)
        });
        chunks.map(|entries| &bytemuck::cast_slice(&self.lines)[entries])
    }

    /// Empties a bucket, a chunk at a time. Each comes with the entries that will be wanted next.
    pub fn drain(&mut self, bucket: usize, mut consume: impl FnMut(Entries)) {
        if self.ends[bucket] == 0 {
            return;
        }
        let (chunk_len, next_bucket) = (1 << self.chunk_bits, (bucket + 1) & (self.ends.len() - 1));
        let last_entries = |end: usize| end.saturating_sub(1) & !self.chunk_mask()..end;
        let (mut entries, of_next_step) =
            (last_entries(self.ends[bucket]), last_entries(self.ends[next_bucket]));
        (self.ends[bucket], self.chunk_counts[bucket]) = (0, 0);
        let store: &[u32] = bytemuck::cast_slice(&self.lines);
        while !entries.is_empty() {
            let chunk = entries.start >> self.chunk_bits;
            let before = match std::mem::replace(&mut self.links[chunk], self.first_free) {
                NO_CHUNK => 0..0,
                before => before as usize * chunk_len..(before as usize + 1) * chunk_len,
            };
            let next = &store[if before.is_empty() { of_next_step.clone() } else { before.clone() }];
            consume(Entries { room: &store[entries.start..][..chunk_len], len: entries.len(), next });
            (self.first_free, entries) = (chunk as u32, before);
        }
    }
}

/// Stops at the first entry whose bucket needs a chunk, and says how many went before it. This is the dearest loop
/// of a large network. Out of line, it keeps everything in registers.
#[inline(never)]
fn push_while_room<T: Pod>(
    ends: &mut [usize],
    store: &mut [T],
    chunk_mask: usize,
    events: &[T],
    steps: &[Step],
) -> usize {
    let (Some(mask), width) = (ends.len().checked_sub(1), size_of::<T>() / size_of::<u32>()) else {
        return 0;
    };
    let mut is_refused = |(nth, (&event, &step)): (usize, (&T, &Step))| {
        let end = &mut ends[step as usize & mask];
        let at = *end;
        if at & chunk_mask == 0 {
            return true;
        }
        *end += width;
        // Large buffers are far from the cache, and writes wait for their lines one after the other. Nearly every line of entries has
        // an event that asks for the next. Wider events go to more buckets, so each asks for its own line or for the next.
        if width > 1 {
            hints::prefetch(store, at / width + 2);
        } else if nth % 4 == 0 {
            hints::prefetch(store, (at + LANES) / width);
        }
        store[at / width] = event;
        false
    };
    let (eights, rest) = events.as_chunks::<8>();
    for (nth, (events, steps)) in eights.iter().zip(steps.as_chunks::<8>().0).enumerate() {
        if let Some(at) = events.iter().zip(steps).enumerate().position(&mut is_refused) {
            return 8 * nth + at;
        }
    }
    8 * eights.len()
        + rest.iter().zip(&steps[8 * eights.len()..]).enumerate().position(is_refused).unwrap_or(rest.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rare_long_delay_reserves_no_more_than_a_common_one() {
        let reserved = |reach| DelayBuffer::new(1000, reach, 1000.0).lines.capacity();
        assert!(reserved(65_000) <= reserved(1000));
    }
}
