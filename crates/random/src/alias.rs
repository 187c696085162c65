//! Walker's alias method: a count from one random word and one table entry.

use fearless_simd::prelude::*;
use fearless_simd::u32x16;
use ranvier_simd::{self as simd, LANES};

use super::counts::Pmf;

/// How many entries of a large table are fetched at a time.
const GATHERED: usize = 4 * LANES;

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
    /// One table for each of `pmfs`.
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

    /// The memory of its tables.
    pub fn entries(&self) -> &[u32] {
        &self.entries
    }

    /// The count that `word` stands for in one `table`.
    pub fn count(&self, table: u32, word: u32) -> u32 {
        let (column, mask) = (word >> (32 - self.column_bits), (1 << self.column_bits) - 1);
        let entry = self.entries[(table << self.column_bits | column) as usize];
        self.least + if word << self.column_bits | mask < entry { column } else { entry & mask }
    }

    /// Replaces each word by its count in one `table`. There is a whole number of vectors of them.
    #[inline(always)]
    pub fn draw<S: Simd>(&self, simd: S, table: u32, words: &mut [u32]) {
        let entries = &self.entries[(table as usize) << self.column_bits..][..1 << self.column_bits];
        // Mostly the smallest table will do, which then stays in registers.
        if let Ok(entries) = <[u32; 32]>::try_from(entries) {
            let least = self.least;
            for words in words.as_chunks_mut::<LANES>().0 {
                let word = simd::load(simd, words, 0);
                simd::store(choose(word, simd::lookup(&entries, word >> 27), 5) + least, words, 0);
            }
        } else {
            for words in words.chunks_mut(GATHERED) {
                self.draw_in(simd, &mut [table; GATHERED][..words.len()], words);
            }
        }
    }

    /// The same with a table for each word. It overwrites `tables`.
    #[inline(always)]
    pub fn draw_in<S: Simd>(&self, simd: S, tables: &mut [u32], words: &mut [u32]) {
        let (places, words) = (tables.as_chunks_mut::<LANES>().0, words.as_chunks_mut::<LANES>().0);
        let (bits, least) = (self.column_bits, self.least);
        for (places, words) in places.iter_mut().zip(&*words) {
            simd::store(
                simd::load(simd, places, 0) << bits | simd::load(simd, words, 0) >> (32 - bits),
                places,
                0,
            );
        }
        simd::gather(simd, &self.entries, places);
        for (entries, words) in places.iter().zip(words) {
            simd::store(
                choose(simd::load(simd, words, 0), simd::load(simd, entries, 0), bits) + least,
                words,
                0,
            );
        }
    }
}

/// Each word's column, or the alias in that column's entry.
#[inline(always)]
fn choose<S: Simd>(words: u32x16<S>, entries: u32x16<S>, column_bits: u32) -> u32x16<S> {
    let mask = (1 << column_bits) - 1;
    ((words << column_bits) | mask).simd_lt(entries).select(words >> (32 - column_bits), entries & mask)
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
