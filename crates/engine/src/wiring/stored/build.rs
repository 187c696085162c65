//! Drawing a block's synapses once, to keep.

use std::iter::Peekable;
use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch};
use ranvier_model::{Network, Projection};

use super::{Flat, Runs, Stored};
use crate::inbox::{Events, Weights};
use crate::random::{self, Delays};
use crate::simd::{self, LANES, WIDE, wide};
use crate::wiring::pairs::Pair;
use crate::wiring::{Recipe, Rows, Wanted};

/// Stores synapses a row at a time.
pub struct Writer {
    rows: Rows,
    stored: Stored,
    synapses: u64,
    /// The row being made, with room to spare.
    entries: Vec<u32>,
    delays: Vec<u32>,
    len: usize,
}

impl Writer {
    /// For about the `expected` number of a projection's synapses.
    pub fn new(network: &Network, projection: &Projection, expected: f64) -> Self {
        let sources = network.populations[projection.source].neurons.len() as u32;
        let room = (expected + 6.0 * expected.sqrt()) as usize;
        let in_runs =
            Runs::bytes_each(network, projection, expected / f64::from(sources)) < Flat::BYTES_EACH as f64;
        let stored = if in_runs {
            Stored::Runs(Runs::with_capacity(room))
        } else {
            Stored::Flat(Flat::with_capacity(room))
        };
        Self {
            rows: Rows::new(sources, expected),
            stored,
            synapses: 0,
            entries: Vec::new(),
            delays: Vec::new(),
            len: 0,
        }
    }

    /// Draws the synapses of a block's tiles once. A source's rows become one, without what overhangs
    /// the block's `size` neurons.
    pub fn write_tiles(&mut self, level: Level, tiles: &[(Rows, Recipe)], delays: &Delays, size: u32) {
        let mut spools: Vec<_> = tiles.iter().map(|(rows, recipe)| Spool::new(rows, recipe)).collect();
        dispatch!(level, simd => {
            while let Some(source) = spools.iter_mut().filter_map(|spool| Some(spool.to_copy.peek()?.0)).min() {
                for spool in &mut spools {
                    let Some((_, row)) = spool.to_copy.next_if(|(next, _)| *next == source) else { continue };
                    spool.unwind(simd, delays, row.len(), size, self);
                }
                self.end_row(source);
            }
        });
    }

    /// Stores pairs that are ordered by source, onto the block that starts at `first_target`.
    pub fn write_pairs(&mut self, level: Level, pairs: &[Pair], delays: &Delays, first_target: u32) {
        let mut next_sources = pairs.iter().skip(1).map(|pair| pair.source);
        dispatch!(level, simd => for pairs in pairs.chunks(WIDE) {
            let field = |of: fn(&Pair) -> u32| {
                simd::load_wide(simd, &std::array::from_fn::<_, WIDE, _>(|at| pairs.get(at).map_or(0, of)), 0)
            };
            let (targets, first, second) = (field(|pair| pair.target), field(|pair| pair.words[0]), field(|pair| pair.words[1]));
            let entries = wide!(|i| Weights::entry(targets[i] - first_target, first[i]).to_array());
            let delays = delays.at(wide!(|i| random::position(second[i]))).map(|delays| delays.cast_unsigned().to_array());
            for (at, pair) in pairs.iter().enumerate() {
                self.extend(simd, &entries.as_flattened()[at..], &delays.as_flattened()[at..], 1, Events::NOWHERE);
                if next_sources.next() != Some(pair.source) {
                    self.end_row(pair.source);
                }
            }
        });
    }

    /// The rows, their synapses, and how many those are.
    pub fn finish(mut self) -> (Rows, Stored, u64) {
        self.stored.push(&[0; LANES], &[0; LANES]);
        (self.rows, self.stored, self.synapses)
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
        let len = std::mem::take(&mut self.len);
        self.synapses += len as u64;
        self.rows.extend(source, &[self.stored.push(&self.entries[..len], &self.delays[..len]) as u32]);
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
    fn unwind<S: Simd>(
        &mut self,
        simd: S,
        delays: &Delays,
        mut count: usize,
        size: u32,
        writer: &mut Writer,
    ) {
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
    fn refill<S: Simd>(&mut self, simd: S, delays: &Delays) {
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
