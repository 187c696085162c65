//! Walker's alias method: a count from one random word and one table entry.

use fearless_simd::prelude::*;
use fearless_simd::u32x16;

use super::counts::Pmf;
use crate::simd::{self, LANES};

/// Tables of one size for several distributions of counts.
///
/// A word's top bits pick a column. Its other bits choose between the column and the column's alias.
pub struct Alias {
    /// The count that the first column stands for.
    least: u32,
    column_bits: u32,
    /// Table after table. An entry has the share that stays in the column in its high bits, and the alias
    /// in the low ones.
    entries: Vec<u32>,
}

impl Alias {
    pub fn new(pmfs: &[Pmf]) -> Self {
        let least = pmfs.iter().map(|pmf| pmf.least).min().unwrap_or(0);
        let span = |pmf: &Pmf| (pmf.least - least) as usize + pmf.probabilities.len();
        let size = pmfs.iter().map(span).fold(32, usize::max).next_power_of_two();
        let table = |pmf: &Pmf| {
            let mut heights = vec![0.0; (pmf.least - least) as usize];
            heights.extend(pmf.probabilities.iter().map(|p| p * size as f64));
            heights.resize(size, 0.0);
            level_out(heights)
        };
        Self {
            least: least as u32,
            column_bits: size.ilog2(),
            entries: pmfs.iter().flat_map(table).collect(),
        }
    }

    /// The count that `word` stands for in one `table`.
    pub fn count(&self, table: u32, word: u32) -> u32 {
        let (column, mask) = (word >> (32 - self.column_bits), (1 << self.column_bits) - 1);
        let entry = self.entries[(table << self.column_bits | column) as usize];
        self.least + if word << self.column_bits | mask < entry { column } else { entry & mask }
    }

    /// [`Self::count`] in each lane.
    #[inline(always)]
    pub fn counts<S: Simd>(&self, tables: u32x16<S>, words: u32x16<S>) -> u32x16<S> {
        let (columns, mask) = (words >> (32 - self.column_bits), (1 << self.column_bits) - 1);
        let entries = match self.entries.as_slice().try_into() {
            Ok(small) => simd::lookup(small, columns),
            Err(_) => simd::gather(&self.entries, (tables << self.column_bits) | columns),
        };
        ((words << self.column_bits) | mask).simd_lt(entries).select(columns, entries & mask) + self.least
    }

    /// Replaces each word by its count in the first table. There is a whole number of vectors of them.
    #[inline(always)]
    pub fn draw<S: Simd>(&self, simd: S, words: &mut [u32]) {
        // Most drives need only the smallest table, which then stays in registers.
        if let Ok(table) = <[u32; 32]>::try_from(&self.entries[..]) {
            let least = self.least;
            for words in words.as_chunks_mut::<LANES>().0 {
                let word = simd::load(simd, words, 0);
                let entry = simd::lookup(&table, word >> 27);
                simd::store(
                    ((word << 5) | 31).simd_lt(entry).select(word >> 27, entry & 31) + least,
                    words,
                    0,
                );
            }
        } else {
            for words in words.as_chunks_mut::<LANES>().0 {
                simd::store(self.counts(u32x16::splat(simd, 0), simd::load(simd, words, 0)), words, 0);
            }
        }
    }
}

/// Fills each column that is lower than 1 from one that is higher, and gives the table's entries.
fn level_out(mut heights: Vec<f64>) -> Vec<u32> {
    let size = heights.len();
    let mut entries: Vec<u32> = (0..size as u32).collect();
    let (mut short, mut tall): (Vec<usize>, Vec<usize>) =
        (0..size).partition(|&column| heights[column] < 1.0);
    while let (Some(column), Some(&donor)) = (short.pop(), tall.last()) {
        let stays = (heights[column] * 2f64.powi(32)) as u32;
        entries[column] = stays & !(size as u32 - 1) | donor as u32;
        heights[donor] -= 1.0 - heights[column];
        if heights[donor] < 1.0 {
            short.extend(tall.pop());
        }
    }
    entries
}
