//! Some of a projection's synapses onto a block, and the two ways in which spikes cross them.

use std::ops::Range;
use std::sync::Arc;

use ranvier_model::{Receptor, Step};

use super::history::SpikeHistory;
use super::spike_ring::Spikes;
use super::stored::StoredRows;
use crate::sums::Sums;
use crate::wiring::{self, BATCH, Counts, Entries, Request, SynapseBatch, Tile, Weights};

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
    /// The mean number of events that a spike makes.
    pub mean_row: f64,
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
        counts: &mut Counts,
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
                counts,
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
        let through = step.min(self.history.complete());
        (after + self.lookahead < step && after < through)
            .then(|| (through, self.history.between(after, through)))
    }

    /// Hands the events of `spikes` to `consume`, each with the step whose sums it belongs to.
    pub fn events(
        &self,
        mut spikes: Spikes,
        scratch: &mut wiring::Scratch,
        consume: &mut dyn FnMut(&mut SynapseBatch),
    ) {
        while spikes.len() > 0 {
            let rows = &mut scratch.rows;
            rows.len = spikes.read(&mut rows.sources[..BATCH], &mut rows.steps[..BATCH]);
            rows.steps[..rows.len].iter_mut().for_each(|step| *step += self.lag);
            match &self.rows {
                Rows::Procedural { tiles, block } => {
                    for tile in tiles.iter() {
                        scratch.rows.bands[..scratch.rows.len].fill(tile.bands().singles);
                        tile.generate(
                            Request { block, is_rest: true, whole_groups: false },
                            scratch,
                            consume,
                        );
                    }
                }
                Rows::Stored(stored) => {
                    rows.bands[..rows.len].fill(0);
                    stored.read(scratch, consume);
                }
            }
        }
    }
}
