//! A list of entries for each coming step. Appending touches one cache line a step, however long the delays.

use ranvier_model::Step;

use crate::hints;
use crate::simd::LANES;

const CHUNK: usize = 256;
const NONE: u32 = u32::MAX;

/// The lists are chains of chunks from one pool.
pub struct Buckets {
    /// Where each list's next entry goes. At the edge of a chunk it needs a new one.
    ends: Vec<u32>,
    chunk_counts: Vec<u32>,
    /// The chunk before each in its list, or after it among the free ones.
    links: Vec<u32>,
    pool: Vec<u32>,
    free: u32,
    most_chunks: u32,
    /// The steps whose lists have grown past `most_chunks`.
    pub overfull: Vec<Step>,
}

impl Buckets {
    /// For events up to `reach` steps ahead, in lists that ought to hold at most `most_entries`.
    pub fn new(reach: Step, most_entries: usize) -> Self {
        let lists = (reach as usize).next_power_of_two();
        Self {
            ends: vec![0; lists],
            chunk_counts: vec![0; lists],
            links: Vec::new(),
            pool: Vec::new(),
            free: NONE,
            most_chunks: most_entries.div_ceil(CHUNK) as u32,
            overfull: Vec::new(),
        }
    }

    #[inline(never)]
    pub fn append(&mut self, entries: &[u32], steps: &[Step]) {
        let mut done = 0;
        loop {
            done += append_while_room(&mut self.ends, &mut self.pool, &entries[done..], &steps[done..]);
            let Some(&entry) = entries.get(done) else { return };
            self.grow(steps[done], entry);
            done += 1;
        }
    }

    /// Appends the first `len` of `entries` to one list.
    #[inline(always)]
    pub fn append_run(&mut self, entries: &[u32; LANES], len: usize, step: Step) {
        let list = step as usize & (self.ends.len() - 1);
        let end = self.ends[list] as usize;
        if end.wrapping_sub(1) % CHUNK < CHUNK - LANES {
            self.ends[list] += len as u32;
            self.pool[end..end + LANES].copy_from_slice(entries);
        } else {
            self.append(&entries[..len], &[step; LANES]);
        }
    }

    /// Gives a step's list another chunk, which starts with `entry`.
    fn grow(&mut self, step: Step, entry: u32) {
        let list = step as usize & (self.ends.len() - 1);
        if self.free == NONE {
            self.free = self.links.len() as u32;
            self.links.push(NONE);
            if self.pool.len() == self.pool.capacity() {
                let outgrown = std::mem::replace(&mut self.pool, hints::roomy(2 * CHUNK * self.links.len()));
                self.pool.extend(outgrown);
            }
            self.pool.resize(self.pool.len() + CHUNK, 0);
        }
        let chunk = self.free as usize;
        self.free = self.links[chunk];
        self.links[chunk] = (self.ends[list] / CHUNK as u32).wrapping_sub(1);
        self.chunk_counts[list] += 1;
        if self.chunk_counts[list] == self.most_chunks + 1 {
            self.overfull.push(step);
        }
        (0..CHUNK).step_by(16).for_each(|at| hints::prefetch(&self.pool, chunk * CHUNK + at));
        self.pool[chunk * CHUNK] = entry;
        self.ends[list] = (chunk * CHUNK) as u32 + 1;
    }

    /// Removes a chunk from a step's list. Returns it whole, with the number of entries in use.
    #[inline(always)]
    pub fn pop(&mut self, step: Step) -> Option<(&[u32], usize)> {
        let list = step as usize & (self.ends.len() - 1);
        let last = self.ends[list].checked_sub(1)? as usize;
        let (chunk, before) = (last / CHUNK, self.links[last / CHUNK]);
        if before != NONE {
            (0..CHUNK).step_by(16).for_each(|at| hints::prefetch(&self.pool, before as usize * CHUNK + at));
        }
        self.ends[list] = before.wrapping_add(1) * CHUNK as u32;
        self.chunk_counts[list] -= 1;
        self.links[chunk] = std::mem::replace(&mut self.free, chunk as u32);
        Some((&self.pool[chunk * CHUNK..][..CHUNK], last % CHUNK + 1))
    }
}

/// Stops at the first entry whose list needs a chunk, and says how many went before it.
/// Out of line, it keeps everything in registers.
#[inline(never)]
fn append_while_room(ends: &mut [u32], pool: &mut [u32], entries: &[u32], steps: &[Step]) -> usize {
    let Some(mask) = ends.len().checked_sub(1) else { return 0 };
    for (done, (&entry, &step)) in entries.iter().zip(steps).enumerate() {
        let end = &mut ends[step as usize & mask];
        let at = *end as usize;
        if at.is_multiple_of(CHUNK) {
            return done;
        }
        *end += 1;
        pool[at] = entry;
    }
    entries.len()
}
