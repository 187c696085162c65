//! Some of a projection's synapses onto a block, and the two ways in which spikes cross them.

use std::ops::Range;
use std::sync::Arc;

use ranvier_model::{Receptor, Step};

use super::history::SpikeHistory;
use super::spike_ring::Spikes;
use super::stored::StoredRows;
use crate::sums::Sums;
use crate::wiring::{self, BATCH, Entries, Request, RowBatch, SynapseBatch, Tile, WeightScratch, Weights};

pub enum Rows {
    /// Drawn again for each spike. The block's targets are counted from the start of their population.
    Procedural {
        tiles: Arc<[Tile]>,
        block: Range<u32>,
    },
    Stored(StoredRows),
}

/// Rows of single delays. Each is added to the sums of the step in which it arrives, and never waits in a buffer.
pub struct DirectInput {
    pub history: Arc<SpikeHistory>,
    /// The steps from a spike to the sums that its first band is added to. Each later band takes one more.
    pub lookahead: Step,
    pub bands: u32,
    pub rows: Rows,
    pub weights: Arc<Weights>,
    pub receptor: Receptor,
}

/// Rows in which each synapse has a delay of its own. Their events wait in a delay buffer.
pub struct BufferedInput {
    pub history: Arc<SpikeHistory>,
    /// The fewest steps from a spike to the sums that it is added to.
    pub lookahead: Step,
    /// The steps between the arrival of an event and the step whose sums take it.
    pub lag: Step,
    pub rows: Rows,
}

impl DirectInput {
    /// Adds to the `sums` of `step` what the known spikes bring, except for those through `added_through`,
    /// which it then moves on.
    pub fn add(
        &self,
        level: fearless_simd::Level,
        step: Step,
        added_through: &mut Step,
        sums: &mut Sums,
        scratch: &mut wiring::Scratch,
        weight_scratch: &mut WeightScratch,
    ) {
        let newest = step.saturating_sub(self.lookahead);
        let (after, through) =
            (newest.saturating_sub(self.bands).max(*added_through), newest.min(self.history.complete()));
        if through <= after {
            return;
        }
        *added_through = through;
        let mut spikes = self.history.between(after, through);
        let mut add = |batch: &mut SynapseBatch| {
            self.weights.add(
                level,
                Entries { room: &batch.entries[..], len: batch.len, next: &[] },
                self.receptor,
                sums,
                weight_scratch,
            )
        };
        while spikes.len() > 0 {
            let rows = &mut scratch.rows;
            rows.len = spikes.read(&mut rows.sources[..BATCH], &mut rows.bands[..BATCH]);
            rows.bands[..rows.len].iter_mut().for_each(|spike_step| *spike_step = newest - *spike_step);
            match &self.rows {
                Rows::Procedural { tiles, block } => {
                    tiles.iter().for_each(|tile| tile.generate_entries(block, scratch, &mut add))
                }
                Rows::Stored(rows) => rows.read(scratch, &mut add),
            }
        }
    }
}

impl BufferedInput {
    /// If `step` may need spikes later than `after`: all that are known up to `step`, and the step of the last.
    pub fn due(&self, after: Step, step: Step) -> Option<(Step, Spikes<'_>)> {
        if after + self.lookahead >= step {
            return None;
        }
        let through = step.min(self.history.complete());
        (after < through).then(|| (through, self.history.between(after, through)))
    }

    pub fn stored(&self) -> Option<&StoredRows> {
        if let Rows::Stored(rows) = &self.rows { Some(rows) } else { None }
    }

    /// In a small network each input has only a few spikes at a time, whose rows are far apart in memory.
    /// Input after input, they would wait for it in turn. This asks for the first rows of all inputs together.
    pub fn prefetch_all<'a>(inputs: impl Iterator<Item = (&'a Self, Step)> + Clone, step: Step) {
        const FEW: usize = 8;
        let due =
            || inputs.clone().filter_map(|(input, after)| Some((input.stored()?, input.due(after, step)?.1)));
        let mut spikes_seen = 0;
        for (rows, spikes) in due() {
            spikes.sources().take(FEW).for_each(|source| rows.prefetch_index(source));
            spikes_seen += spikes.len();
        }
        if spikes_seen > 1 {
            due().for_each(|(rows, spikes)| {
                spikes.sources().take(FEW).for_each(|source| rows.prefetch_start(source))
            });
        }
    }

    /// Moves the next of `spikes` to `rows`. Says whether there were any.
    pub fn next_rows(&self, spikes: &mut Spikes, rows: &mut RowBatch) -> bool {
        rows.len = spikes.read(&mut rows.sources[..BATCH], &mut rows.steps[..BATCH]);
        rows.steps[..rows.len].iter_mut().for_each(|step| *step += self.lag);
        rows.len > 0
    }

    /// Hands the events of `scratch.rows` to `consume`, each with the step whose sums it belongs to.
    pub fn events(&self, scratch: &mut wiring::Scratch, consume: &mut dyn FnMut(&mut SynapseBatch)) {
        match &self.rows {
            Rows::Procedural { tiles, block } => {
                for tile in tiles.iter() {
                    scratch.rows.bands[..scratch.rows.len].fill(tile.bands().singles);
                    tile.generate(Request { block, is_rest: true, whole_groups: false }, scratch, consume);
                }
            }
            Rows::Stored(stored) => stored.read(scratch, consume),
        }
    }
}
