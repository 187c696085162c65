//! Some of a projection's synapses onto a block, and the two ways in which spikes cross them.

use std::ops::Range;
use std::sync::Arc;

use ranvier_model::{End, Receptor, Step};
use ranvier_simd::hints::CacheLines;
use ranvier_wiring::{
    self as wiring, BATCH, Detail, Patch, Request, RowBatch, SpatialScratch, SynapseBatch, Tile,
};

use super::DeliveryScratch;
use super::history::SpikeHistory;
use super::positions::{SourcePositions, TargetPlaces};
use super::scaling::Scaling;
use super::spike_ring::Spikes;
use super::stored::StoredRows;
use super::weights::{Entries, Weights};
use crate::sums::Sums;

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

    fn prefetch(&self, sources: &[u32]) {
        self.tiles.iter().for_each(|tile| tile.prefetch(sources));
    }

    /// Hands a batch of the tiles' synapses to `consume`, with their targets as places in the block.
    #[inline]
    pub fn pass_on(&self, batch: &mut SynapseBatch, consume: &mut (impl FnMut(&mut SynapseBatch) + ?Sized)) {
        self.places.translate(&mut batch.entries[..batch.len]);
        consume(batch);
    }
}

/// Rows of single delays. Each is added to the sums of the step in which it arrives, and never waits in a buffer.
pub struct DirectInput {
    /// The number of its sources' history.
    pub history: usize,
    pub sources: SourcePositions,
    /// The steps from a spike to the sums that its first band is added to. Each later band takes one more.
    pub lookahead: Step,
    pub bands: u32,
    pub rows: Rows,
    /// What its rows read first.
    pub memory: CacheLines,
    pub weights: Arc<Weights>,
    pub scaling: Option<Arc<Scaling>>,
    pub receptor: Receptor,
}

/// Rows in which each synapse has a delay of its own. Their events wait in a delay buffer.
pub struct BufferedInput {
    /// The number of its sources' history.
    pub history: usize,
    pub sources: SourcePositions,
    /// The fewest and the most steps from a spike to the sums that it is added to.
    pub lookahead: Step,
    pub reach: Step,
    /// The steps between the arrival of an event and the step whose sums take it.
    pub lag: Step,
    pub rows: Rows,
    /// What its rows read first.
    pub memory: CacheLines,
    pub scaling: Option<Arc<Scaling>>,
}

impl DirectInput {
    /// Adds to the `sums` of `step` what the known spikes bring, except for those through `added_through`,
    /// which it then moves on.
    pub fn add(
        &self,
        level: fearless_simd::Level,
        histories: &[SpikeHistory],
        step: Step,
        added_through: &mut Step,
        sums: &mut Sums,
        DeliveryScratch { wiring: scratch, spatial, weights: weight_scratch, scaling: scaled, .. }: &mut DeliveryScratch,
    ) {
        let (history, newest) = (&histories[self.history], step.saturating_sub(self.lookahead));
        let (after, through) =
            (newest.saturating_sub(self.bands).max(*added_through), newest.min(history.complete()));
        if through <= after {
            return;
        }
        *added_through = through;
        let mut spikes = history.between(after, through);
        if spikes.len() == 0 {
            return;
        }
        self.memory.prefetch();
        if let Some(scaling) = &self.scaling {
            let scaled = scaled.get_or_insert_default();
            while scaling.next_rows(history, &mut spikes, &self.sources, &mut scratch.rows, scaled) {
                scratch
                    .rows
                    .bands
                    .iter_mut()
                    .zip(scaled.spike_steps())
                    .for_each(|(band, step)| *band = newest - step);
                self.rows.events(false, scratch, spatial, &mut |batch| {
                    scaling.scale(level, batch, 0, scaled, |lines, _| {
                        let room = bytemuck::cast_slice(lines);
                        let entries = Entries { room, len: room.len(), next: &[] };
                        self.weights.add(level, entries, self.receptor, sums, weight_scratch)
                    })
                });
            }
            return;
        }
        let mut add = |batch: &mut SynapseBatch| {
            self.weights.add(level, Entries::of(batch), self.receptor, sums, weight_scratch)
        };
        while spikes.len() > 0 {
            let rows = &mut scratch.rows;
            rows.len = read(&mut spikes, &self.sources, &mut rows.sources[..BATCH], &mut rows.bands[..BATCH]);
            rows.bands[..rows.len].iter_mut().for_each(|spike_step| *spike_step = newest - *spike_step);
            match &self.rows {
                Rows::Procedural(block) => {
                    block.prefetch(&rows.sources[..rows.len]);
                    let detail = if let Weights::Constant(_) = *self.weights {
                        Detail::Targets
                    } else {
                        Detail::Entries
                    };
                    for tile in &*block.tiles {
                        tile.generate(
                            Request { block: &block.targets, is_rest: false, detail },
                            scratch,
                            &mut |batch| block.pass_on(batch, &mut add),
                        );
                    }
                }
                Rows::Spatial(patch) => draw_near(patch, &scratch.rows, spatial, &mut add),
                Rows::Stored(rows) => rows.read::<false>(scratch, &mut add),
            }
        }
    }
}

impl BufferedInput {
    /// If `step` may need spikes later than `after`: all that are known up to `step`, and the step of the last.
    #[inline(always)]
    pub fn due<'a>(
        &self,
        histories: &'a [SpikeHistory],
        after: Step,
        step: Step,
    ) -> Option<(Step, Spikes<'a>)> {
        if after + self.lookahead >= step {
            return None;
        }
        let history = &histories[self.history];
        let through = step.min(history.complete());
        (after < through).then(|| (through, history.between(after, through)))
    }

    pub fn stored(&self) -> Option<&StoredRows> {
        if let Rows::Stored(rows) = &self.rows { Some(rows) } else { None }
    }

    /// Moves the next of `spikes` to `rows`. Says whether there were any.
    pub fn next_rows(&self, spikes: &mut Spikes, rows: &mut RowBatch) -> bool {
        rows.len = read(spikes, &self.sources, &mut rows.sources[..BATCH], &mut rows.steps[..BATCH]);
        rows.steps[..rows.len].iter_mut().for_each(|step| *step += self.lag);
        rows.len > 0
    }
}

impl Rows {
    /// In a large network all that describes an input has left the cache when its turn comes again.
    pub fn memory(&self, is_rest: bool) -> CacheLines {
        let mut lines = CacheLines::default();
        match self {
            Self::Procedural(block) => Tile::note_memory(&block.tiles, is_rest, &mut lines),
            Self::Spatial(_) => {}
            Self::Stored(rows) => lines.add::<StoredRows>(rows),
        }
        lines
    }

    /// Hands the events of `scratch.rows` to `consume`, each with the step of its row plus its delay. Drawn rows are
    /// either all of the band that `is_rest`, or have their single bands, whose delays are then not added.
    pub fn events(
        &self,
        is_rest: bool,
        scratch: &mut wiring::TileScratch,
        spatial: &mut Option<Box<SpatialScratch>>,
        consume: &mut dyn FnMut(&mut SynapseBatch),
    ) {
        match self {
            Self::Procedural(block) => {
                let request = Request { block: &block.targets, is_rest, detail: Detail::Events };
                block.prefetch(&scratch.rows.sources[..scratch.rows.len]);
                for tile in &*block.tiles {
                    if is_rest {
                        scratch.rows.bands[..scratch.rows.len].fill(tile.bands().singles);
                    }
                    tile.generate(request, scratch, &mut |batch| block.pass_on(batch, consume));
                }
            }
            Self::Spatial(patch) => draw_near(patch, &scratch.rows, spatial, consume),
            Self::Stored(stored) => stored.read::<true>(scratch, consume),
        }
    }
}

fn draw_near(
    patch: &Patch,
    rows: &RowBatch,
    scratch: &mut Option<Box<SpatialScratch>>,
    consume: &mut dyn FnMut(&mut SynapseBatch),
) {
    let spikes = rows.sources[..rows.len].iter().copied().zip(rows.steps.iter().copied());
    patch.generate(spikes, scratch.get_or_insert_default(), consume);
}

/// Moves the next of `spikes` that are of a projection's sources into the columns. Says how many: 0 only at the end.
#[inline]
fn read(spikes: &mut Spikes, positions: &SourcePositions, sources: &mut [u32], steps: &mut [Step]) -> usize {
    loop {
        let len = spikes.read(sources, steps);
        let kept = positions.translate(&mut sources[..len], steps);
        if kept > 0 || len == 0 {
            return kept;
        }
    }
}
