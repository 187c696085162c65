//! Walker's alias method: a count from one random word and one table entry.

use fearless_simd::prelude::*;

use super::Pmf;
use crate::simd::{self, LANES};

/// A word's top bits pick a column. Its other bits choose between the column and the column's alias.
pub struct Alias {
    least: u32,
    /// The share that stays in the column in the high bits, and the alias in the low ones.
    columns: Vec<u32>,
}

impl Alias {
    pub fn new(pmf: &Pmf) -> Self {
        let size = pmf.probabilities.len().next_power_of_two().max(32);
        let mut heights: Vec<f64> = pmf.probabilities.iter().map(|p| p * size as f64).collect();
        heights.resize(size, 0.0);
        let mut columns: Vec<u32> = (0..size as u32).collect();
        let (mut short, mut tall): (Vec<usize>, Vec<usize>) =
            (0..size).partition(|&column| heights[column] < 1.0);
        while let (Some(column), Some(&donor)) = (short.pop(), tall.last()) {
            let stays = (heights[column] * 2f64.powi(32)) as u32;
            columns[column] = stays & !(size as u32 - 1) | donor as u32;
            heights[donor] -= 1.0 - heights[column];
            if heights[donor] < 1.0 {
                short.extend(tall.pop());
            }
        }
        Self { least: pmf.least as u32, columns }
    }

    /// Replaces each random word by a count. There is a whole number of vectors of them.
    #[inline(always)]
    pub fn draw<S: Simd>(&self, simd: S, words: &mut [u32]) {
        if let Ok(columns) = self.columns.as_slice().try_into() {
            for words in words.as_chunks_mut::<LANES>().0 {
                let word = simd::load(simd, words, 0);
                let entry = simd::lookup(columns, word >> 27);
                let stays = ((word << 5) | 31).simd_lt(entry);
                simd::store(stays.select(word >> 27, entry & 31) + self.least, words, 0);
            }
        } else {
            let (bits, mask) = (self.columns.len().ilog2(), self.columns.len() as u32 - 1);
            for word in words {
                let column = *word >> (32 - bits);
                let entry = self.columns[(column & mask) as usize];
                *word = self.least
                    + std::hint::select_unpredictable(*word << bits | mask < entry, column, entry & mask);
            }
        }
    }
}
