//! The part of one tile that falls on one block: its rows, and their synapses or the recipe for them.

use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u32x16};
use ranvier_model::Step;

use super::pairs::Pair;
use super::{Recipe, Rows, Wanted};
use crate::inbox::{Events, Weights};
use crate::random::{self, Curve};
use crate::simd::{self, LANES, WIDE, wide};

pub struct Tile {
    pub rows: Rows,
    pub synapses: Synapses,
}

pub enum Synapses {
    Drawn(Recipe),
    Stored(Stored),
}

/// Six bytes a synapse. Both arrays end in a vector of padding, so that any row can be read in whole vectors.
pub struct Stored {
    pub entries: Vec<u32>,
    pub delays: Vec<u16>,
}

impl Stored {
    pub const BYTES_EACH: f64 = 6.0;

    fn with_capacity(synapses: usize) -> Self {
        Self { entries: Vec::with_capacity(synapses + LANES), delays: Vec::with_capacity(synapses + LANES) }
    }

    fn padded(mut self, synapses: usize) -> Self {
        self.entries.resize(synapses + LANES, 0);
        self.delays.resize(synapses + LANES, 0);
        self
    }

    #[inline(always)]
    pub fn prefetch(&self, row: &Range<u32>) {
        // The hardware takes over on longer rows.
        let (start, end) = (row.start as usize, row.end.min(row.start + 128) as usize);
        (start..end + 15).step_by(16).for_each(|at| simd::prefetch(&self.entries, at.min(end)));
        (start..end + 31).step_by(32).for_each(|at| simd::prefetch(&self.delays, at.min(end)));
    }
}

impl Tile {
    /// Appends to `events` as much of `row` as fits, sent at `step`, and takes that off its `rest`.
    /// Drawn synapses are only noted as wanted.
    #[inline(always)]
    pub fn take<S: Simd>(
        &self,
        simd: S,
        row_start: u32,
        rest: &mut Range<u32>,
        step: Step,
        wanted: &mut Wanted,
        events: &mut Events,
    ) {
        let count = rest.len().min(Events::CAPACITY - events.len);
        let step = u32x16::splat(simd, step);
        for done in (0..count).step_by(LANES) {
            let (from, to) = (rest.start as usize + done, events.len + done);
            match &self.synapses {
                Synapses::Drawn(_) => {
                    simd::store(simd::lane_numbers(simd) + from as u32, &mut wanted.numbers[..], to);
                    simd::store(u32x16::splat(simd, row_start), &mut wanted.row_starts[..], to);
                    simd::store(step, &mut events.steps[..], to);
                }
                Synapses::Stored(stored) => {
                    let delays = &stored.delays[from..from + LANES];
                    simd::store(simd::load(simd, &stored.entries, from), &mut events.entries[..], to);
                    simd::store(
                        step + u32x16::from_fn(simd, |lane| delays[lane].into()),
                        &mut events.steps[..],
                        to,
                    );
                }
            }
        }
        events.len += count;
        rest.start += count as u32;
    }

    /// Draws every synapse once and keeps those whose targets are among the block's `size` neurons.
    pub fn store(self, level: Level, delays: &Curve, sources: u32, size: u32, share_kept: f64) -> Self {
        let Synapses::Drawn(recipe) = &self.synapses else { return self };
        let expected = f64::from(self.rows.synapses()) * share_kept;
        let mut stored = Stored::with_capacity((expected + 6.0 * expected.sqrt()) as usize);
        let mut kept = Kept::default();
        let (mut wanted, mut events) = (Wanted::default(), Events::default());
        let mut flush = |wanted: &mut Wanted, events: &mut Events| {
            dispatch!(level, simd => {
                recipe.draw(simd, delays, wanted, events);
                if recipe.overhangs {
                    kept.note(events, size);
                    events.keep(simd, size, 0);
                }
                stored.entries.extend_from_slice(&events.entries[..events.len]);
                stored.delays.extend(events.steps[..events.len].iter().map(|&delay| delay as u16));
            });
            events.len = 0;
        };
        let whole = std::iter::once(0..self.rows.synapses());
        let rows: Box<dyn Iterator<Item = _>> = if recipe.needs_rows() {
            Box::new(self.rows.iter().map(|(_, row)| row))
        } else {
            Box::new(whole)
        };
        for row in rows {
            let mut rest = row.clone();
            while !rest.is_empty() {
                dispatch!(level, simd => self.take(simd, row.start, &mut rest, 0, &mut wanted, &mut events));
                if events.len == Events::CAPACITY {
                    flush(&mut wanted, &mut events);
                }
            }
        }
        flush(&mut wanted, &mut events);

        let rows =
            if recipe.overhangs { kept.rows(&self.rows, Rows::new(sources, expected)) } else { self.rows };
        let stored = stored.padded(rows.synapses() as usize);
        Self { rows, synapses: Synapses::Stored(stored) }
    }

    /// A tile from pairs that are ordered by source, onto the block that starts at `first_target`.
    pub fn from_pairs(level: Level, pairs: &[Pair], delays: &Curve, sources: u32, first_target: u32) -> Self {
        let mut rows = Rows::new(sources, pairs.len() as f64);
        for row in pairs.chunk_by(|a, b| a.source == b.source) {
            rows.extend(row[0].source, &[row.len() as u32]);
        }
        let mut stored = Stored::with_capacity(pairs.len());
        dispatch!(level, simd => for pairs in pairs.chunks(WIDE) {
            let field = |of: fn(&Pair) -> u32| {
                simd::load_wide(simd, &std::array::from_fn::<_, WIDE, _>(|at| pairs.get(at).map_or(0, of)), 0)
            };
            let (targets, first, second) = (field(|pair| pair.target), field(|pair| pair.words[0]), field(|pair| pair.words[1]));
            let entries = wide!(|i| Weights::entry(targets[i] - first_target, first[i]).to_array());
            let delays = delays.at(wide!(|i| random::position(second[i]))).map(|delays| delays.to_array());
            stored.entries.extend(&entries.as_flattened()[..pairs.len()]);
            stored.delays.extend(delays.as_flattened()[..pairs.len()].iter().map(|&delay| delay as u16));
        });
        Self { rows, synapses: Synapses::Stored(stored.padded(pairs.len())) }
    }
}

/// One bit for each of a tile's synapses: whether it fell on the block.
#[derive(Default)]
struct Kept(Vec<u64>);

impl Kept {
    /// Every batch but the last is a whole number of words.
    #[inline(always)]
    fn note(&mut self, events: &Events, size: u32) {
        for entries in events.entries[..events.len].chunks(64) {
            let bits = entries
                .iter()
                .enumerate()
                .map(|(bit, entry)| u64::from(entry & Events::NOWHERE < size) << bit);
            self.0.push(bits.fold(0, |word, bit| word | bit));
        }
    }

    /// Adds to `rows` what is left of each of `drawn`.
    fn rows(&self, drawn: &Rows, mut rows: Rows) -> Rows {
        let (mut words_counted, mut in_those) = (0, 0);
        for (source, row) in drawn.iter() {
            let word = row.end as usize / 64;
            in_those += self.0[words_counted..word].iter().map(|bits| bits.count_ones()).sum::<u32>();
            words_counted = word;
            let in_word =
                self.0.get(word).map_or(0, |bits| (bits & ((1 << (row.end % 64)) - 1)).count_ones());
            rows.extend(source, &[in_those + in_word - rows.synapses()]);
        }
        rows
    }
}
