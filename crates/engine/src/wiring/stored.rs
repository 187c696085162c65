//! Synapses kept in memory, six bytes each.

use std::iter::Peekable;
use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u8x64, u32x16};
use ranvier_model::Step;

use super::pairs::Pair;
use super::{Recipe, Rows, Wanted};
use crate::hints;
use crate::inbox::{Events, Weights};
use crate::random::{self, Curve};
use crate::simd::{self, LANES, WIDE, wide};

/// Row after row, each with its entries and then its delays, so that a row is one run of memory.
/// Padding at the end lets any row be read in whole vectors.
pub struct Stored(Vec<u8>);

impl Stored {
    pub const BYTES_EACH: usize = 6;
    const PADDING: usize = 4 * LANES;

    /// The entries and delays of a vector of synapses, from the one numbered `from` in `row` on.
    #[inline(always)]
    fn load<S: Simd>(&self, simd: S, row: &Range<u32>, from: u32) -> (u32x16<S>, u32x16<S>) {
        let (start, skipped) = (row.start as usize * Self::BYTES_EACH, (from - row.start) as usize);
        let entries = u8x64::from_slice(simd, &self.0[start + 4 * skipped..][..4 * LANES]);
        let delays = self.0[start + 4 * row.len() + 2 * skipped..][..2 * LANES].as_chunks().0;
        (entries.bitcast(), u32x16::from_fn(simd, |lane| u16::from_ne_bytes(delays[lane]).into()))
    }

    /// Appends as many of a row's synapses as fit, from the one numbered `from` on, and says how many.
    #[inline(always)]
    pub fn add<S: Simd>(&self, simd: S, row: &Range<u32>, from: u32, step: Step, events: &mut Events) -> u32 {
        let count = ((row.end - from) as usize).min(Events::CAPACITY - events.len);
        for done in (0..count).step_by(LANES) {
            let (entries, delays) = self.load(simd, row, from + done as u32);
            simd::store(entries, &mut events.entries[..], events.len + done);
            simd::store(delays + step, &mut events.steps[..], events.len + done);
        }
        events.len += count;
        count as u32
    }

    #[inline(always)]
    pub fn prefetch(&self, row: &Range<u32>) {
        // The hardware takes over on longer rows.
        let [start, end] = [row.start, row.end.min(row.start + 160)].map(|at| at as usize * Self::BYTES_EACH);
        (start..end + 64).step_by(64).for_each(|at| hints::prefetch(&self.0, at));
    }

    /// Draws the synapses of a block's tiles once. A source's rows become one, without what overhangs
    /// the block's `size` neurons.
    pub fn from_tiles(
        level: Level,
        tiles: &[(Rows, Recipe)],
        delays: &Curve,
        size: u32,
        mut writer: Writer,
    ) -> (Rows, Self) {
        let mut spools: Vec<_> = tiles.iter().map(|(rows, recipe)| Spool::new(rows, recipe)).collect();
        dispatch!(level, simd => {
            while let Some(source) = spools.iter_mut().filter_map(|spool| Some(spool.to_copy.peek()?.0)).min() {
                for spool in &mut spools {
                    let Some((_, row)) = spool.to_copy.next_if(|(next, _)| *next == source) else { continue };
                    spool.unwind(simd, delays, row.len(), size, &mut writer);
                }
                writer.end_row(source);
            }
        });
        writer.finish()
    }

    /// From pairs that are ordered by source, onto the block that starts at `first_target`.
    pub fn from_pairs(
        level: Level,
        pairs: &[Pair],
        delays: &Curve,
        sources: u32,
        first_target: u32,
    ) -> (Rows, Self) {
        let mut writer = Writer::new(sources, pairs.len() as f64);
        let mut next_sources = pairs.iter().skip(1).map(|pair| pair.source);
        dispatch!(level, simd => for pairs in pairs.chunks(WIDE) {
            let field = |of: fn(&Pair) -> u32| {
                simd::load_wide(simd, &std::array::from_fn::<_, WIDE, _>(|at| pairs.get(at).map_or(0, of)), 0)
            };
            let (targets, first, second) = (field(|pair| pair.target), field(|pair| pair.words[0]), field(|pair| pair.words[1]));
            let entries = wide!(|i| Weights::entry(targets[i] - first_target, first[i]).to_array());
            let delays = delays.at(wide!(|i| random::position(second[i]))).map(|delays| delays.cast_unsigned().to_array());
            for (at, pair) in pairs.iter().enumerate() {
                writer.extend(simd, &entries.as_flattened()[at..], &delays.as_flattened()[at..], 1, Events::NOWHERE);
                if next_sources.next() != Some(pair.source) {
                    writer.end_row(pair.source);
                }
            }
        });
        writer.finish()
    }
}

type RowIter<'a> = Box<dyn Iterator<Item = (u32, Range<u32>)> + 'a>;

/// A tile's synapses in order, drawn a batch ahead of the row that is being copied.
struct Spool<'a> {
    recipe: &'a Recipe,
    to_copy: Peekable<RowIter<'a>>,
    to_draw: RowIter<'a>,
    /// The row that the last batch ended in, and the number of its next synapse.
    drawing: (Range<u32>, u32),
    wanted: Wanted,
    batch: Events,
    copied: usize,
}

impl<'a> Spool<'a> {
    fn new(rows: &'a Rows, recipe: &'a Recipe) -> Self {
        let each_row = || Box::new(rows.iter()) as RowIter<'a>;
        let to_draw =
            if recipe.needs_rows() { each_row() } else { Box::new([(0, 0..rows.synapses())].into_iter()) };
        let (wanted, batch) = Default::default();
        Self { recipe, to_copy: each_row().peekable(), to_draw, drawing: (0..0, 0), wanted, batch, copied: 0 }
    }

    /// Hands the next `count` synapses to the writer.
    #[inline(always)]
    fn unwind<S: Simd>(&mut self, simd: S, delays: &Curve, mut count: usize, size: u32, writer: &mut Writer) {
        while count > 0 {
            if self.copied == self.batch.len {
                self.refill(simd, delays);
            }
            let part = count.min(self.batch.len - self.copied);
            writer.extend(
                simd,
                &self.batch.entries[self.copied..],
                &self.batch.steps[self.copied..],
                part,
                size,
            );
            self.copied += part;
            count -= part;
        }
    }

    #[inline(always)]
    fn refill<S: Simd>(&mut self, simd: S, delays: &Curve) {
        (self.copied, self.batch.len) = (0, 0);
        while self.batch.len < Events::CAPACITY {
            let (row, next) = &mut self.drawing;
            if *next == row.end {
                let Some((_, row)) = self.to_draw.next() else { break };
                self.drawing = (row.clone(), row.start);
            } else {
                *next += self.wanted.add(simd, row, *next, 0, &mut self.batch);
            }
        }
        self.recipe.draw(simd, delays, &mut self.wanted, &mut self.batch);
    }
}

/// Stores synapses a row at a time.
pub struct Writer {
    rows: Rows,
    bytes: Vec<u8>,
    /// The row being made, with room to spare.
    entries: Vec<u32>,
    delays: Vec<u32>,
    len: usize,
}

impl Writer {
    pub fn new(sources: u32, expected: f64) -> Self {
        let room = (expected + 6.0 * expected.sqrt()) as usize * Stored::BYTES_EACH + Stored::PADDING;
        Self {
            rows: Rows::new(sources, expected),
            bytes: hints::roomy(room),
            entries: Vec::new(),
            delays: Vec::new(),
            len: 0,
        }
    }

    /// Adds to the row those of the first `count` synapses whose targets are below `size`.
    #[inline(always)]
    fn extend<S: Simd>(&mut self, simd: S, entries: &[u32], delays: &[u32], count: usize, size: u32) {
        if self.entries.len() < self.len + count + LANES {
            self.entries.resize(2 * (self.len + count + LANES), 0);
            self.delays.resize(self.entries.len(), 0);
        }
        if count == 1 {
            (self.entries[self.len], self.delays[self.len]) = (entries[0], delays[0]);
            return self.len += usize::from(entries[0] & Events::NOWHERE < size);
        }
        for at in (0..count).step_by(LANES) {
            let (entries, delays) = (simd::load(simd, entries, at), simd::load(simd, delays, at));
            let keep = simd::lane_numbers(simd).simd_lt((count - at) as u32)
                & (entries & Events::NOWHERE).simd_lt(size);
            simd::store(entries.compress(keep), &mut self.entries, self.len);
            simd::store(delays.compress(keep), &mut self.delays, self.len);
            self.len += keep.to_bitmask().count_ones() as usize;
        }
    }

    #[inline(always)]
    fn end_row(&mut self, source: u32) {
        let (len, start) = (std::mem::take(&mut self.len), self.bytes.len());
        self.rows.extend(source, &[len as u32]);
        self.bytes.resize(start + len * Stored::BYTES_EACH, 0);
        let (entries, delays) = self.bytes[start..].split_at_mut(4 * len);
        entries
            .as_chunks_mut()
            .0
            .iter_mut()
            .zip(&self.entries)
            .for_each(|(bytes, entry)| *bytes = entry.to_ne_bytes());
        delays
            .as_chunks_mut()
            .0
            .iter_mut()
            .zip(&self.delays)
            .for_each(|(bytes, &delay)| *bytes = (delay as u16).to_ne_bytes());
    }

    fn finish(mut self) -> (Rows, Stored) {
        self.bytes.resize(self.bytes.len() + Stored::PADDING, 0);
        (self.rows, Stored(self.bytes))
    }
}
