//! Synapses kept in memory, in whichever of two forms is smaller. In both a row is one stretch of
//! memory, and padding at the end lets any row be read in whole vectors.

mod build;
mod flat;
mod runs;

use std::ops::Range;

use fearless_simd::Simd;
use ranvier_model::{Network, Projection, Step};

pub use build::Writer;
use flat::Flat;
use runs::Runs;

use crate::inbox::Events;

pub enum Stored {
    Flat(Flat),
    Runs(Runs),
}

impl Stored {
    /// What a synapse takes in rows of this mean length.
    pub fn bytes_each(network: &Network, projection: &Projection, mean_row: f64) -> f64 {
        Runs::bytes_each(network, projection, mean_row).min(Flat::BYTES_EACH as f64)
    }

    /// Adds a row, and gives its length in the form's own measure.
    #[inline(always)]
    fn push(&mut self, entries: &[u32], delays: &[u32]) -> usize {
        match self {
            Self::Flat(flat) => flat.push(entries, delays),
            Self::Runs(runs) => runs.push(entries, delays),
        }
    }

    /// Appends as much of a row as fits, from `from` on, sent at `step`. Says how far that moves `from`.
    #[inline(always)]
    pub fn add<S: Simd>(&self, simd: S, row: &Range<u32>, from: u32, step: Step, events: &mut Events) -> u32 {
        match self {
            Self::Flat(flat) => flat.add(simd, row, from, step, events),
            Self::Runs(runs) => runs.add(simd, from..row.end, step, events),
        }
    }

    #[inline(always)]
    pub fn prefetch(&self, row: &Range<u32>) {
        // The hardware takes over on longer rows.
        let row = row.start as usize..row.end.min(row.start + 512) as usize;
        match self {
            Self::Flat(flat) => flat.prefetch(row),
            Self::Runs(runs) => runs.prefetch(row),
        }
    }
}
