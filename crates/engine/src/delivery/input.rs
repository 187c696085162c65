//! Some of a projection's synapses onto a block, and the events that spikes make on them.

use std::ops::Range;
use std::sync::Arc;

use fearless_simd::Level;
use ranvier_model::{End, Step};
use ranvier_simd::hints::CacheLines;
use ranvier_wiring::{BATCH, Detail, Patch, Request, RowBatch, SpatialScratch, SynapseBatch, Tile};

use super::history::SpikeHistory;
use super::positions::{SourcePositions, TargetPlaces};
use super::scaling::{Scaling, ScalingScratch};
use super::spike_ring::Spikes;
use super::stored::StoredRows;
use super::weights::{Entries, Weights};
use super::{DeliveryScratch, RowScratch};
use crate::sums::{Destination, Sums};

#[derive(Clone)]
pub enum Rows {
    Procedural(BlockTiles),
    /// They too are drawn again for each spike.
    Spatial(Arc<Patch>),
    Stored(Arc<StoredRows>),
}

/// The tiles that hold a block's targets. Their rows are drawn again for each spike.
#[derive(Clone)]
pub struct BlockTiles {
    pub tiles: Arc<[Arc<Tile>]>,
    /// The positions of the block's targets.
    pub targets: Range<u32>,
    pub places: TargetPlaces,
}

impl BlockTiles {
    /// The `block` is counted from the start of its population, and has at least one of the `targets`.
    pub fn new(tiles: Arc<[Arc<Tile>]>, targets: &End, block: &Range<u32>) -> Self {
        Self { tiles, targets: targets.positions(block), places: TargetPlaces::new(targets, block) }
    }
}

/// So many of an input's first rows are fetched ahead of its turn. The rows of a busier input wait for memory together anyway.
const EARLY_ROWS: usize = 4;
/// Batches with fewer synapses than this are joined, where an input has more rows than this in a step.
const THIN_BATCH: usize = BATCH / 4;

/// The rows of some of a projection's bands. Those of a *direct* input have single delays, and are added to the sums of the
/// step in which they arrive. In a *buffered* one each synapse has a delay of its own, and its events wait in a delay buffer.
pub struct Input {
    /// The number of its sources' history.
    pub history: usize,
    /// The fewest and the most steps from a spike to the sums that it is added to.
    pub lookahead: Step,
    pub reach: Step,
    /// Only if it is buffered: the steps between the arrival of an event and the step whose sums take it.
    pub lag: Option<Step>,
    /// Only if it is direct: the band whose events take the `lookahead`.
    pub first_band: u32,
    pub zero_delays: ZeroDelays,
    pub sources: SourcePositions,
    pub rows: Rows,
    /// What its rows read first. In a large network all that has left the cache when its turn comes again.
    pub memory: CacheLines,
    pub weights: Arc<Weights>,
    pub scaling: Option<Arc<Scaling>>,
    pub destination: Destination,
}

/// What an [`Input`] does about synapses with a delay of 0. Rows that mix those with others are read by two inputs.
#[derive(Clone, Copy, PartialEq)]
pub enum ZeroDelays {
    /// Its rows have none.
    None,
    /// Its rows have no others.
    All,
    /// It is direct, and takes only those from mixed rows.
    Picked,
    /// It is buffered, and takes only the others.
    Skipped,
}

/// Some events, in one of their two forms.
pub enum Events<'a> {
    Entries(&'a mut SynapseBatch),
    /// [Lines](Weights::line), and the step of each.
    Lines(&'a [i64], &'a [Step]),
}

impl Input {
    /// Whether its events come as lines.
    pub fn has_lines(&self) -> bool {
        self.scaling.is_some() || matches!(*self.weights, Weights::Explicit)
    }

    /// The known spikes after the step `after` that the `step` may need, and the last step of those. A buffered input
    /// takes later ones with them, so that it is handled as seldom as its delays allow.
    #[inline(always)]
    pub fn due<'a>(&self, histories: &'a [SpikeHistory], after: Step, step: Step) -> (Step, Spikes<'a>) {
        if after + self.lookahead >= step {
            return (after, Spikes::NONE);
        }
        let (history, is_direct) = (&histories[self.history], self.lag.is_none());
        let (oldest, newest) =
            if is_direct { (step.saturating_sub(self.reach + 1), step - self.lookahead) } else { (0, step) };
        let through = newest.min(history.complete());
        if after.max(oldest) < through {
            (through, history.between(after.max(oldest), through))
        } else {
            (after, Spikes::NONE)
        }
    }

    /// Asks for what each of some `inputs` will read first of the spikes that are [due](Self::due) after the step beside it.
    /// They then wait for memory together, and not one after the other.
    #[inline]
    pub fn prefetch<'a>(
        inputs: impl Iterator<Item = (&'a Self, Step)> + Clone,
        histories: &[SpikeHistory],
        step: Step,
    ) {
        let mut has_stored = false;
        for (input, after) in inputs.clone() {
            let spikes = input.due(histories, after, step).1;
            if spikes.len() > 0 {
                spikes.prefetch();
                input.memory.prefetch();
                if let Some(rows) = input.stored_by_neuron() {
                    spikes.sources().take(EARLY_ROWS).for_each(|source| rows.index.prefetch(source));
                    has_stored = true;
                }
            }
        }
        for (input, after) in inputs.take_while(|_| has_stored) {
            if let Some(rows) = input.stored_by_neuron() {
                let sources = input.due(histories, after, step).1.sources().take(EARLY_ROWS);
                sources.for_each(|source| rows.prefetch(rows.index.of(source)));
            }
        }
    }

    /// Its rows, if they are stored and a spike's neuron is the number of its row.
    #[inline(always)]
    fn stored_by_neuron(&self) -> Option<&StoredRows> {
        if let (Rows::Stored(rows), SourcePositions::Same) = (&self.rows, &self.sources) {
            Some(rows)
        } else {
            None
        }
    }

    /// Adds to the `sums` of `step` what the known spikes bring, except for those through `added_through`,
    /// which it then moves on. The input has to be direct.
    pub fn add(
        &self,
        level: Level,
        histories: &[SpikeHistory],
        step: Step,
        added_through: &mut Step,
        sums: &mut Sums,
        scratch: &mut DeliveryScratch,
    ) {
        let spikes;
        (*added_through, spikes) = self.due(histories, *added_through, step);
        match self.zero_delays {
            _ if spikes.len() == 0 => {}
            ZeroDelays::None | ZeroDelays::Skipped => {
                self.add_all(level, histories, spikes, step, sums, scratch)
            }
            ZeroDelays::All => {
                sums.add_early(|sums| self.add_all(level, histories, spikes, step, sums, scratch))
            }
            ZeroDelays::Picked => {
                sums.add_early(|sums| self.add_undelayed(level, histories, spikes, step, sums, scratch))
            }
        }
    }

    /// Adds those events of `spikes` that have a delay of 0. The spikes are all from the step before `step`.
    fn add_undelayed(
        &self,
        level: Level,
        histories: &[SpikeHistory],
        spikes: Spikes,
        step: Step,
        sums: &mut Sums,
        DeliveryScratch { rows, weights, .. }: &mut DeliveryScratch,
    ) {
        self.events(level, histories, spikes, step, rows, &mut |events| match events {
            Events::Entries(batch) => {
                for at in 0..std::mem::take(&mut batch.len) {
                    batch.entries[batch.len] = batch.entries[at];
                    batch.len += usize::from(batch.steps[at] == step - 1);
                }
                self.weights.add(level, Entries::of(batch), self.destination, sums, weights);
                batch.len = 0;
            }
            Events::Lines(lines, steps) => {
                let undelayed = lines
                    .iter()
                    .zip(steps)
                    .filter(|(_, arrival)| **arrival == step - 1)
                    .map(|(&line, _)| line);
                sums.events += undelayed.clone().count() as u64;
                Weights::add_lines(undelayed, self.destination, sums);
            }
        });
    }

    /// Adds all events of `spikes` that arrive in `step`.
    fn add_all(
        &self,
        level: Level,
        histories: &[SpikeHistory],
        spikes: Spikes,
        step: Step,
        sums: &mut Sums,
        DeliveryScratch { rows, weights, joined, .. }: &mut DeliveryScratch,
    ) {
        // A small part of a tile keeps few synapses of each batch. Their weights are quicker to draw together.
        let thin = if spikes.len() > THIN_BATCH { THIN_BATCH } else { 0 };
        let mut add = |batch: &mut SynapseBatch, sums: &mut Sums| {
            self.weights.add(level, Entries::of(batch), self.destination, sums, weights);
            batch.len = 0;
        };
        self.events(level, histories, spikes, step, rows, &mut |events| match events {
            Events::Entries(batch) if batch.len < thin => {
                joined.entries[joined.len..][..batch.len].copy_from_slice(&batch.entries[..batch.len]);
                joined.len += batch.len;
                if joined.len > BATCH - THIN_BATCH {
                    add(joined, sums);
                }
            }
            Events::Entries(batch) => add(batch, sums),
            Events::Lines(lines, _) => {
                sums.events += lines.len() as u64;
                Weights::add_lines(lines.iter().copied(), self.destination, sums);
            }
        });
        if joined.len > 0 {
            add(joined, sums);
        }
    }

    /// Hands the events of `spikes` to `consume`. Those of a direct input are the ones that arrive in `step`.
    pub(super) fn events(
        &self,
        level: Level,
        histories: &[SpikeHistory],
        mut spikes: Spikes,
        step: Step,
        RowScratch { tiles: scratch, spatial, scaling: scaled }: &mut RowScratch,
        consume: &mut dyn FnMut(Events),
    ) {
        let (is_rest, has_lines) =
            (self.lag.is_some() || self.zero_delays == ZeroDelays::Picked, self.has_lines());
        let detail = match *self.weights {
            _ if is_rest || self.scaling.is_some() => Detail::Events,
            Weights::Constant(_) => Detail::Targets,
            _ => Detail::Entries,
        };
        while self.next_rows(&histories[self.history], &mut spikes, &mut scratch.rows, scaled) {
            let RowBatch { bands, steps, len, .. } = &mut scratch.rows;
            if let Rows::Procedural(block) = &self.rows {
                let (newest, rows) = (
                    (step + self.first_band).wrapping_sub(self.lookahead),
                    bands[..*len].iter_mut().zip(&**steps),
                );
                match is_rest {
                    true => bands[..*len].fill(block.tiles[0].bands().singles),
                    false => rows.for_each(|(band, spike_step)| *band = newest - spike_step),
                }
            }
            if self.scaling.is_some() {
                Scaling::number_rows(&mut steps[..*len]);
            }
            let mut pass_on = |batch: &mut SynapseBatch| match &self.scaling {
                Some(scaling) if scaling.counts_repeats() => scaled.gather(batch),
                Some(scaling) => {
                    let (lines, steps) = scaling.scale(level, batch, scaled);
                    consume(Events::Lines(lines, steps))
                }
                None if has_lines => consume(Events::Lines(
                    bytemuck::cast_slice(&batch.entries[..2 * batch.len]),
                    &batch.steps[..],
                )),
                None => consume(Events::Entries(batch)),
            };
            match &self.rows {
                Rows::Procedural(BlockTiles { tiles, targets, places }) => {
                    tiles.iter().for_each(|tile| tile.prefetch(&scratch.rows.sources[..scratch.rows.len]));
                    for tile in &**tiles {
                        tile.generate(Request { block: targets, is_rest, detail }, scratch, &mut |batch| {
                            places.translate(&mut batch.entries[..batch.len]);
                            pass_on(batch)
                        });
                    }
                }
                Rows::Spatial(patch) => draw_near(patch, &scratch.rows, spatial, &mut pass_on),
                Rows::Stored(rows) => rows.read(detail >= Detail::Events, scratch, &mut pass_on),
            }
            if let Some(scaling) = &self.scaling {
                let wait_of = |row_step: Step, delay: Step| match self.zero_delays {
                    _ if is_rest => self.lag.unwrap_or(0) + delay,
                    ZeroDelays::All => 0,
                    _ => step - row_step,
                };
                scaling.count_repeats(wait_of, &mut scratch.batch, scaled, |batch, scaled| {
                    let (lines, steps) = scaling.scale(level, batch, scaled);
                    consume(Events::Lines(lines, steps))
                });
            }
        }
    }

    /// Moves the next of `spikes` that are of its sources to `rows`, each with the step from which its delays count.
    /// Says whether there were any.
    #[inline]
    pub fn next_rows(
        &self,
        history: &SpikeHistory,
        spikes: &mut Spikes,
        rows: &mut RowBatch,
        scaled: &mut ScalingScratch,
    ) -> bool {
        let lag = self.lag.unwrap_or(0);
        rows.len = 0;
        if let Some(scaling) = &self.scaling {
            scaling.next_rows(history, spikes, &self.sources, lag, rows, scaled);
        }
        while rows.len == 0 && spikes.len() > 0 {
            let len = spikes.read(&mut rows.sources[..BATCH], &mut rows.steps[..BATCH]);
            rows.len = self.sources.translate(&mut rows.sources[..len], &mut rows.steps[..]);
        }
        if lag > 0 {
            rows.steps[..rows.len].iter_mut().for_each(|step| *step += lag);
        }
        rows.len > 0
    }
}

impl Rows {
    /// What they read first, with or without their `delays`.
    pub fn memory(&self, delays: bool) -> CacheLines {
        let mut lines = CacheLines::default();
        match self {
            Self::Procedural(block) => Tile::note_memory(&block.tiles, delays, &mut lines),
            Self::Spatial(_) => {}
            Self::Stored(rows) => lines.add::<StoredRows>(rows),
        }
        lines
    }
}

/// Kept out of line, since making the working space takes a large stack frame, which every call would pay for.
#[inline(never)]
fn draw_near(
    patch: &Patch,
    rows: &RowBatch,
    scratch: &mut Option<Box<SpatialScratch>>,
    consume: &mut dyn FnMut(&mut SynapseBatch),
) {
    let spikes = rows.sources[..rows.len].iter().copied().zip(rows.steps.iter().copied());
    patch.generate(spikes, scratch.get_or_insert_default(), consume);
}
