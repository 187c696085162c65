//! Synapses that are kept in memory. A source's row is one stretch of memory, and is read once for each spike.

mod build;
mod read;

use fearless_simd::Level;
use ranvier_wiring::RowIndex;

pub use self::build::StoredBuilder;
use super::InputSpec;

/// The most entries in a run. Most have far fewer, and so many are one register of AVX2.
const RUN: usize = 8;
/// The low bits of a run's header are its length less one, and the others its delay.
const RUN_LENGTH_BITS: u32 = RUN.ilog2();

/// One projection's synapses onto one block.
pub struct StoredRows {
    level: Level,
    format: Format,
    /// It counts in words.
    pub index: RowIndex,
    /// Row after row, and then padding, so that any row can be read in whole vectors.
    words: Vec<u16>,
    pub synapses: u64,
    /// How many rows ahead of the one that is being read the next is prefetched.
    prefetch_distance: usize,
}

#[derive(Clone, Copy)]
pub struct Format {
    pub delays: DelayFormat,
    /// An entry takes one word if all weights are the same, since it is then only a target. Else it takes two, and a line four.
    entry_words: usize,
}

/// What a row has beside its entries.
#[derive(Clone, Copy, PartialEq)]
pub enum DelayFormat {
    /// Nothing: all synapses have the same delay.
    Shared,
    /// After the entries, a word with the delay of each.
    Each,
    /// For long rows. The entries are sorted by delay, and cut into *runs* with one delay,
    /// each of which can be moved at once. Before them come the number of runs, in two words, and a header for each.
    Runs,
}

impl Format {
    /// The best for rows of about `mean_row` synapses.
    pub fn new(spec: &InputSpec, mean_row: f64) -> Self {
        let fits_header = spec.whole.delays.end() >> (u16::BITS - RUN_LENGTH_BITS) == 0;
        let delays = match spec.whole.rest() {
            None => DelayFormat::Shared,
            Some(_) if fits_header && Self::mean_runs(spec, mean_row) < mean_row / 2.0 => DelayFormat::Runs,
            Some(_) => DelayFormat::Each,
        };
        Self {
            delays,
            entry_words: if spec.has_one_weight {
                1
            } else if spec.has_lines_in_rows {
                4
            } else {
                2
            },
        }
    }

    /// How many runs a row has. The estimate takes the delays as even over most of their range.
    pub fn mean_runs(spec: &InputSpec, mean_row: f64) -> f64 {
        let delays_in_row = -spec.common_delays * libm::expm1(-mean_row / spec.common_delays);
        delays_in_row.max(mean_row / RUN as f64 + delays_in_row / 2.0)
    }

    /// The mean length of a row in memory.
    pub fn row_bytes(self, spec: &InputSpec, mean_row: f64) -> f64 {
        let delay_words = match self.delays {
            DelayFormat::Shared => 0.0,
            DelayFormat::Each => mean_row,
            DelayFormat::Runs => 2.0 + Self::mean_runs(spec, mean_row),
        };
        2.0 * (self.entry_words as f64 * mean_row + delay_words)
    }
}
