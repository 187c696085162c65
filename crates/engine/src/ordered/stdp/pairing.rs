//! Which spikes of their targets the synapses of a batch have to catch up with.
//!
//! Each has some number of them, mostly 0, 1 or 2. A loop for each synapse would be mispredicted, and could not use
//! vectors. So all look at their target's newest spike. Those that have not seen it yet go on to the one before, and so on:
//!
//! ```text
//! depth 0   ████████████████        Each depth gives one round of pairings. The rounds are
//! depth 1   ████████                taken from the deepest up, so that each synapse sees
//! depth 2   ████                    its own spikes in order.
//! ```

use std::ops::Range;

use fearless_simd::Level;
use fearless_simd::prelude::*;
use ranvier_model::Step;
use ranvier_plasticity::{self as plasticity, SLOTS};
use ranvier_simd::{LANES, dispatch, hints};

use super::archive::{Archives, DEPTH, SHIFT};
use super::decay::TracedSpike;
use super::rows::{Column, column};

/// The key of a slot that no synapse has. It fills up the last vector of a round.
pub const SPARE_KEY: u32 = SLOTS as u32 - 1;

/// So many synapses go through their old spikes together. Their places in the archives then stay in the first cache.
const OLD_ROUND: usize = 64;

/// A *key* has the place of a synapse's target in its high half, and the synapse's slot in its low half.
#[inline(always)]
pub fn place_and_slot(key: u32) -> (usize, usize) {
    (key as usize >> 16, key as usize % SLOTS)
}

/// Gives each of some `keys`, in whole vectors, the item of its place in a `column`.
///
/// Kept out of line: inside a kernel the compiler would move the items into vectors, lane by lane.
#[inline(never)]
fn gather_by_place(column: &[Step], keys: &[u32], found: &mut [Step]) {
    let halves: &[[u16; 2]] = bytemuck::cast_slice(keys);
    for (halves, found) in halves.as_chunks::<LANES>().0.iter().zip(found.as_chunks_mut::<LANES>().0) {
        for (&[_slot, place], found) in halves.iter().zip(found) {
            *found = column[usize::from(place)];
        }
    }
}

/// The synapses that may have more spikes to see.
pub struct Search {
    pub keys: Column<u32>,
    /// Each has seen its target's spikes through this [shifted](SHIFT) step...
    pub seen: Column<Step>,
    /// ...and is to see those of so many more steps.
    pub spans: Column<Step>,
    /// By slot, the shifted step of the target's newest spike. It is there before the search.
    pub newest: Column<Step>,
    /// That of the spike at a later round's depth, for each of the `keys`.
    found: Column<Step>,
    /// Those that have spikes to see beyond the [`DEPTH`], with the indices of these in their target's whole archive.
    far_behind: Vec<Backlog>,
}

struct Backlog {
    key: u32,
    seen: Step,
    spikes: Range<usize>,
}

/// Synapses, each with a spike of its target. They are in rounds of whole vectors, the latest spikes first.
pub struct Pairings {
    pub len: usize,
    pub keys: Vec<u32>,
    /// By how many steps the spike is later than those that the synapse had seen.
    pub lags: Vec<Step>,
    /// Where each round ends, without the lanes that fill it up.
    ends: Vec<usize>,
}

impl Default for Search {
    fn default() -> Self {
        Self {
            keys: column(),
            seen: column(),
            spans: column(),
            newest: column(),
            found: column(),
            far_behind: Vec::new(),
        }
    }
}

impl Pairings {
    pub const MOST: usize = DEPTH * SLOTS;

    pub fn with_room(room: usize) -> Self {
        Self { len: 0, keys: vec![0; room], lags: vec![0; room], ends: Vec::new() }
    }

    /// The pairings of each round.
    pub fn rounds(&self) -> impl DoubleEndedIterator<Item = Range<usize>> + ExactSizeIterator {
        let start =
            |nth: usize| nth.checked_sub(1).map_or(0, |it| self.ends[it].next_multiple_of(plasticity::LANES));
        self.ends.iter().enumerate().map(move |(nth, &end)| start(nth)..end)
    }

    fn clear(&mut self) {
        self.len = 0;
        self.ends.clear();
    }

    #[inline(always)]
    fn end_round(&mut self, end: usize) {
        self.keys[end..][..plasticity::LANES].fill(SPARE_KEY);
        self.lags[end..][..plasticity::LANES].fill(0);
        self.ends.push(end);
        self.len = end.next_multiple_of(plasticity::LANES);
    }
}

impl Search {
    /// Finds the `pairings` of its first `len` synapses with their targets' recent spikes. Before those, they must see
    /// the [older](Self::next_old_round) ones.
    pub fn run(&mut self, level: Level, mut len: usize, archives: &Archives, pairings: &mut Pairings) {
        pairings.clear();
        for depth in 0..DEPTH {
            if len == 0 {
                return;
            }
            len = dispatch!(level, simd => self.round(simd, len, archives, depth, pairings));
        }
        for (&key, seen) in self.keys[..len].iter().zip(&*self.seen) {
            archives.prefetch(place_and_slot(key).0, seen.saturating_sub(SHIFT));
        }
        for at in 0..len {
            let (key, seen) = (self.keys[at], self.seen[at]);
            let (place, _) = place_and_slot(key);
            let (old, newest) = (archives.all[place].len() - DEPTH, archives.steps(DEPTH - 1)[place]);
            let after = |step: Step| match step < newest {
                true => archives.last_through(place, step.saturating_sub(SHIFT)) + 1,
                false => old,
            };
            let spikes = after(seen)..after(seen + self.spans[at]);
            self.far_behind.extend((!spikes.is_empty()).then_some(Backlog { key, seen, spikes }));
        }
    }

    /// Shows `len` synapses the spike at one `depth`. Says how many are left.
    #[inline(always)]
    fn round<S: Simd>(
        &mut self,
        simd: S,
        len: usize,
        archives: &Archives,
        depth: usize,
        pairings: &mut Pairings,
    ) -> usize {
        let found = if depth == 0 { &mut self.newest } else { &mut self.found };
        if depth > 0 {
            gather_by_place(archives.steps(depth), &self.keys[..len.next_multiple_of(LANES)], &mut found[..]);
        }
        let (paired_keys, paired_lags) =
            (&mut pairings.keys[pairings.len..][..SLOTS], &mut pairings.lags[pairings.len..][..SLOTS]);
        // The vectors are the CPU's own, since two registers for each would not leave enough.
        let (width, len) = (S::u32s::LEN, len.min(SLOTS - LANES));
        self.seen[len..len + LANES].fill(Step::MAX);
        let (mut at, mut left, mut paired) = (0, 0, 0);
        while at < len {
            let load = |column: &Column<u32>| S::u32s::from_slice(simd, &column[at..at + width]);
            let (found, keys, seen, spans) =
                (load(found), load(&self.keys), load(&self.seen), load(&self.spans));
            let (is_unseen, lags) = (found.simd_gt(seen), found - seen);
            let is_due = is_unseen & lags.simd_le(spans);
            assert!(paired <= at && left <= at);
            keys.compress(is_due).store_slice(&mut paired_keys[paired..paired + width]);
            lags.compress(is_due).store_slice(&mut paired_lags[paired..paired + width]);
            keys.compress(is_unseen).store_slice(&mut self.keys[left..left + width]);
            seen.compress(is_unseen).store_slice(&mut self.seen[left..left + width]);
            spans.compress(is_unseen).store_slice(&mut self.spans[left..left + width]);
            paired += is_due.to_bitmask().count_ones() as usize;
            left += is_unseen.to_bitmask().count_ones() as usize;
            at += width;
        }
        pairings.end_round(pairings.len + paired);
        left
    }

    /// Makes one `round` of the oldest spikes that are yet to be seen beyond the [`DEPTH`], and shows each to `visit`, with its
    /// indices in the round and in its archive. Says whether there were any.
    pub fn next_old_round(
        &mut self,
        archives: &Archives,
        round: &mut Pairings,
        mut visit: impl FnMut(usize, usize, &TracedSpike),
    ) -> bool {
        let mut len = 0;
        let first = self.far_behind.len().saturating_sub(OLD_ROUND);
        let done = self.far_behind.extract_if(first.., |Backlog { key, seen, spikes }| {
            let all = &archives.all[place_and_slot(*key).0];
            let spike = &all[spikes.start];
            hints::prefetch(all, spikes.start + 6);
            (round.keys[len], round.lags[len]) = (*key, spike.step + SHIFT - *seen);
            visit(len, spikes.start, spike);
            (len, spikes.start) = (len + 1, spikes.start + 1);
            spikes.start == spikes.end
        });
        done.for_each(drop);
        round.clear();
        round.end_round(len);
        len > 0
    }
}
