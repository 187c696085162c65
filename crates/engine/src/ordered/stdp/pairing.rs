//! Which spikes of their targets the synapses of a batch have to catch up with.
//!
//! Each has some number of them, mostly 0, 1 or 2. A loop for each synapse would be mispredicted, and could not use vectors. So
//! all look at their target's two newest spikes. Those that have seen neither are packed together and look at the two before, and so on:
//!
//! ```text
//! depth 0   ████████████████        Each depth gives one round of pairings. The rounds are
//! depth 1   ████████                taken from the deepest up, so that each synapse sees
//! depth 2   ████                    its own spikes in order.
//! ```

use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{Level, f64x2};
use ranvier_model::Step;
use ranvier_plasticity::{self as plasticity, SLOTS};
use ranvier_simd::{LANES, dispatch, hints, unrolled};

use super::archive::{Archives, DEPTH, Newest, SHIFT};
use super::decay::TracedSpike;
use super::rows::{BATCH, Column, Words, column};

/// So many synapses go through their old spikes together. Their places in the archives then stay in the first cache.
const OLD_ROUND: usize = 64;

/// A *key* has the place of a synapse's target in its high half, and the synapse's slot in its low half.
#[inline(always)]
pub fn place_and_slot(key: u32) -> (usize, usize) {
    (key as usize >> 16, key as usize % SLOTS)
}

/// The places in the high halves of the first `len` of some `keys` or words, eight at a time. Spare lanes fill up the last eight.
#[inline(always)]
fn places(keys: &Column<u32>, len: usize) -> impl Iterator<Item = [usize; 8]> {
    let halves: &[[[u16; 2]; 8]] = bytemuck::cast_slice(&keys[..]);
    halves.iter().take(len.div_ceil(8)).map(
        #[inline(always)]
        |halves| unrolled!(for nth in [0, 1, 2, 3, 4, 5, 6, 7] halves[nth][1].into()),
    )
}

/// The synapses that may have more spikes to see.
pub struct Search {
    /// By slot at first: each has seen its target's spikes through this [shifted](SHIFT) step less its delay...
    pub seen: Column<Step>,
    /// ...and is to see those of so many more steps.
    pub spans: Column<Step>,
    /// By slot, the two fields of its target's [`Newest`] record.
    pub traces: Column<f64>,
    pub newest: Column<[Step; 2]>,
    /// Those that are still searching, and the steps that they find at a later round's depth.
    keys: Column<u32>,
    found: Column<[Step; 2]>,
    /// Those that have spikes to see beyond the [`DEPTH`], with the indices of these in their target's whole archive.
    far_behind: Vec<Backlog>,
}

struct Backlog {
    key: u32,
    seen: Step,
    spikes: Range<usize>,
}

/// Synapses, each with a spike of its target. They are in rounds, the latest spikes first.
pub struct Pairings {
    pub keys: Vec<u32>,
    /// By how many steps the spike is later than those that the synapse had seen.
    pub lags: Vec<Step>,
    rounds: Vec<Range<usize>>,
}

impl Default for Search {
    fn default() -> Self {
        let (seen, spans, traces, newest, keys, found) =
            (column(), column(), column(), column(), column(), column());
        Self { seen, spans, traces, newest, keys, found, far_behind: Vec::new() }
    }
}

impl Pairings {
    pub const MOST: usize = DEPTH * SLOTS;

    /// A kernel may read past the end of any round.
    pub fn with_room(room: usize) -> Self {
        let [keys, lags] = [(); 2].map(|()| vec![0; room + plasticity::LANES]);
        Self { keys, lags, rounds: Vec::new() }
    }

    /// The pairings of each round. The number of a round with recent spikes is their depth.
    pub fn rounds(&self) -> impl DoubleEndedIterator<Item = Range<usize>> + ExactSizeIterator {
        self.rounds.iter().cloned()
    }
}

impl Search {
    /// Reads the record of the target of each synapse with these `words`.
    #[inline(always)]
    fn read_newest<S: Simd>(&mut self, simd: S, (words, len): (&Words, usize), targets: &[Newest]) {
        let columns = self.traces.as_chunks_mut().0.iter_mut().zip(self.newest.as_chunks_mut::<8>().0);
        for (places, (traces, steps)) in places(&words.all, len).zip(columns) {
            let [a, b, c, d] = unrolled!(for pair in [0, 1, 2, 3] {
                let [first, second] = unrolled!(for nth in [0, 1] f64x2::load_array(simd, bytemuck::cast(targets[places[2 * pair + nth]])));
                first.combine(second)
            });
            let fields = a.combine(b).deinterleave(c.combine(d));
            (*traces, *steps) = (fields.0.to_array(), bytemuck::cast(fields.1.to_array()));
        }
    }

    /// The same for the `older` steps, and for those that are still searching.
    #[inline(never)]
    fn read_older(&mut self, len: usize, older: &[[Step; 2]]) {
        self.keys[len..][..LANES].fill(0);
        for (places, steps) in places(&self.keys, len).zip(self.found.as_chunks_mut().0) {
            *steps = unrolled!(for nth in [0, 1, 2, 3, 4, 5, 6, 7] older[places[nth]]);
        }
    }

    /// Finds the `pairings` of the synapses with the first `len` of some `words` with their targets' recent spikes. Before those, they
    /// must see the [older](Self::next_old_round) ones.
    pub fn run(
        &mut self,
        level: Level,
        (words, len): (&Words, usize),
        archives: &Archives,
        pairings: &mut Pairings,
    ) {
        pairings.rounds.clear();
        dispatch!(level, simd => self.read_newest(simd, (words, len), &archives.newest));
        let mut len = dispatch!(level, simd => self.two_rounds(simd, Some(words), len, pairings));
        for depth in (2..DEPTH).step_by(2) {
            if len == 0 {
                return;
            }
            self.read_older(len, archives.older_steps(depth));
            len = dispatch!(level, simd => self.two_rounds(simd, None, len, pairings));
        }
        for (&key, seen) in self.keys[..len].iter().zip(&*self.seen) {
            archives.prefetch(place_and_slot(key).0, seen.saturating_sub(SHIFT));
        }
        for at in 0..len {
            let (key, seen) = (self.keys[at], self.seen[at]);
            let (place, _) = place_and_slot(key);
            let (old, newest) = (archives.all[place].len() - DEPTH, archives.step(DEPTH - 1, place));
            let after = |step: Step| match step < newest {
                true => archives.last_through(place, step.saturating_sub(SHIFT)) + 1,
                false => old,
            };
            let spikes = after(seen)..after(seen + self.spans[at]);
            self.far_behind.extend((!spikes.is_empty()).then_some(Backlog { key, seen, spikes }));
        }
    }

    /// Shows `len` synapses two spikes of their targets: the newest if they come with their `words`, and else those that have been
    /// `found`. Says how many have seen neither.
    #[inline(always)]
    fn two_rounds<S: Simd>(
        &mut self,
        simd: S,
        words: Option<&Words>,
        len: usize,
        pairings: &mut Pairings,
    ) -> usize {
        let found: &[Step] =
            bytemuck::cast_slice(if words.is_some() { &self.newest[..] } else { &self.found[..] });
        // The vectors are the CPU's own, since two registers for each would not leave enough.
        let (width, len) = (S::u32s::LEN, len.min(BATCH));
        let first = pairings.rounds.last().map_or(0, |round| round.end.next_multiple_of(LANES));
        let room = len.next_multiple_of(LANES);
        let (keys, lags) = (
            pairings.keys[first..][..2 * room].split_at_mut(room),
            pairings.lags[first..][..2 * room].split_at_mut(room),
        );
        let mut rounds = [(keys.0, lags.0, 0), (keys.1, lags.1, 0)];
        self.seen[len..len + LANES].fill(Step::MAX);
        self.spans[len..len + LANES].fill(0);
        let (mut slots, mut left) = (S::u32s::from_fn(simd, |lane| lane as u32), 0);
        for at in (0..len.div_ceil(width)).map(|nth| nth * width) {
            let load = |column: &[u32], at: usize| S::u32s::from_slice(simd, &column[at..at + width]);
            let (mut seen, spans) = (load(&self.seen[..], at), load(&self.spans[..], at));
            let keys = match words {
                Some(words) => {
                    let own = load(&words.all[..], at);
                    // A synapse sees a spike of its target a delay late. So in the target's time its own spikes come a delay early.
                    seen -= words.delays(own);
                    (own & 0xffff_0000) + slots
                }
                None => load(&self.keys[..], at),
            };
            let (newer, older) = load(found, 2 * at).deinterleave(load(found, 2 * at + width));
            for ((paired_keys, paired_lags, paired), steps) in rounds.iter_mut().zip([newer, older]) {
                let lags = steps - seen;
                let is_due = steps.simd_gt(seen) & lags.simd_le(spans);
                keys.compress(is_due).store_slice(&mut paired_keys[*paired..*paired + width]);
                lags.compress(is_due).store_slice(&mut paired_lags[*paired..*paired + width]);
                *paired += is_due.to_bitmask().count_ones() as usize;
            }
            let goes_on = older.simd_gt(seen);
            assert!(left <= at);
            keys.compress(goes_on).store_slice(&mut self.keys[left..left + width]);
            seen.compress(goes_on).store_slice(&mut self.seen[left..left + width]);
            spans.compress(goes_on).store_slice(&mut self.spans[left..left + width]);
            left += goes_on.to_bitmask().count_ones() as usize;
            slots += width as u32;
        }
        let lens = rounds.map(|round| round.2);
        pairings.rounds.extend([first..first + lens[0], first + room..first + room + lens[1]]);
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
        round.rounds.clear();
        round.rounds.push(0..len);
        len > 0
    }
}
