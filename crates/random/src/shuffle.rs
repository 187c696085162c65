//! Random permutations that are cheap enough to be read for each synaptic event.
//!
//! The items lie in a grid with a power of two of columns. A round moves each item to another row by a hash of its
//! column, and then shuffles each row by a permutation of its own. So two items are independent after one round unless
//! they meet in a row, and even then they do not keep their distance. What lands beyond the last item goes through again.

use fearless_simd::prelude::*;
use fearless_simd::u32x16;
use ranvier_simd::{self as simd, LANES};

use crate::Lanes;
use crate::mixer::FACTORS;

/// Shorter rows have too few permutations of the kind that is used here.
const LEAST_COLUMN_BITS: u32 = 6;
/// A grid with fewer columns or rows than these needs twice the rounds, for each.
const AMPLE_COLUMN_BITS: u32 = 9;
const AMPLE_ROWS: u32 = 64;

/// Permutations of `0..len`, of which two random words pick one.
#[derive(Clone, Copy)]
pub struct Shuffle {
    len: u32,
    column_bits: u32,
    rows: u32,
    rounds: u32,
}

impl Shuffle {
    /// For `copies` of each of so many `kinds`, at most 2¹⁶. An item's kind is its remainder on division by those.
    pub fn new(kinds: u32, copies: u32) -> Self {
        let (len, bits) = (kinds * copies, |count: u32| count.next_power_of_two().ilog2());
        let column_bits = (bits(len).saturating_sub(7).clamp(LEAST_COLUMN_BITS, AMPLE_COLUMN_BITS))
            .max(bits(kinds))
            .max(bits(len).saturating_sub(15));
        let rows = len.div_ceil(1 << column_bits);
        let rounds = 1 << u32::from(column_bits < AMPLE_COLUMN_BITS) << u32::from(rows < AMPLE_ROWS);
        Self { len, column_bits, rows, rounds }
    }

    /// The item at `index` in the permutation that `key` picks.
    pub fn at(self, key: [u32; 2], mut index: u32) -> u32 {
        loop {
            for round in 0..self.rounds {
                let key = round_key(key, round);
                index = match self.rows {
                    1 => self.next_column(key, index),
                    _ => self.shuffle_row(key, self.next_row(key, index)),
                };
            }
            if index < self.len {
                return index;
            }
        }
    }

    /// Writes [`Self::at`] each of the first `len` `indices` to `items`. `key_at` gives the keys of the vector that begins
    /// at a place. All columns are read and written in whole vectors, and the `spare` ones need a vector more.
    #[inline(always)]
    pub fn at_each<S: Simd>(
        self,
        simd: S,
        (indices, len): (&[u32], usize),
        items: &mut [u32],
        [places, strays, firsts, seconds]: [&mut [u32]; 4],
        key_at: impl Fn(usize) -> [u32x16<S>; 2] + Copy,
    ) {
        let vectors = len.div_ceil(LANES);
        for (item, index) in
            items.as_chunks_mut::<LANES>().0[..vectors].iter_mut().zip(indices.as_chunks::<LANES>().0)
        {
            // The lanes after the last may hold anything.
            simd::store(simd::load(simd, index, 0).min(self.len - 1), item, 0);
        }
        self.once_each(simd, &mut items[..vectors * LANES], key_at);
        if self.rows << self.column_bits == self.len {
            return;
        }
        let mut left = 0;
        for at in (0..len).step_by(LANES) {
            let (item, place, [first, second]) =
                (simd::load(simd, items, at), simd::lane_numbers(simd) + at as u32, key_at(at));
            let is_beyond = item.simd_ge(self.len);
            if self.rows < AMPLE_ROWS || is_beyond.any_true() {
                let is_beyond = is_beyond & place.simd_lt(len as u32);
                simd::store_kept(place, is_beyond, places, left);
                simd::store_kept(first, is_beyond, firsts, left);
                simd::store_kept(second, is_beyond, seconds, left);
                left += simd::store_kept(item, is_beyond, strays, left);
            }
        }
        while left > 0 {
            self.once_each(
                simd,
                &mut strays[..left.next_multiple_of(LANES)],
                #[inline(always)]
                |at| [simd::load(simd, firsts, at), simd::load(simd, seconds, at)],
            );
            places[..left].iter().zip(&*strays).for_each(|(&place, &item)| items[place as usize] = item);
            let count = std::mem::take(&mut left);
            for at in (0..count).step_by(LANES) {
                let is_beyond = simd::load(simd, strays, at).simd_ge(self.len)
                    & simd::lane_numbers(simd).simd_lt((count - at) as u32);
                for column in [&mut *places, strays, firsts, seconds] {
                    simd::store_kept(simd::load(simd, column, at), is_beyond, column, left);
                }
                left += is_beyond.to_bitmask().count_ones() as usize;
            }
        }
    }

    /// All rounds of one vector would be a single long chain of multiplications, each waiting for the last. So each half
    /// of a round is a loop of its own.
    #[inline(always)]
    fn once_each<S: Simd>(self, simd: S, items: &mut [u32], key_at: impl Fn(usize) -> [u32x16<S>; 2]) {
        for round in 0..self.rounds {
            macro_rules! apply {
                ($half:ident) => {
                    for (nth, item) in items.as_chunks_mut::<LANES>().0.iter_mut().enumerate() {
                        let key = round_key(key_at(nth * LANES), round);
                        simd::store(self.$half(key, simd::load(simd, item, 0)), item, 0);
                    }
                };
            }
            if self.rows == 1 {
                apply!(next_column);
            } else {
                apply!(next_row);
                apply!(shuffle_row);
            }
        }
    }

    #[inline(always)]
    fn column<W: Lanes>(self, item: W) -> W {
        item & item.each((1 << self.column_bits) - 1)
    }

    /// Moves an item to another row, by a hash of its column.
    #[inline(always)]
    fn next_row<W: Lanes>(self, [key, _]: [W; 2], item: W) -> W {
        let rows = (hash(self.column(item) ^ key) >> 16).times(item.each(self.rows)) >> 16;
        let moved = item.plus(rows << self.column_bits);
        moved.lesser(moved.plus(item.each((self.rows << self.column_bits).wrapping_neg())))
    }

    /// Moves an item within its row, by a permutation that a hash of the row picks.
    #[inline(always)]
    fn shuffle_row<W: Lanes>(self, [other, key]: [W; 2], item: W) -> W {
        let (column, word) = (self.column(item), hash((item >> self.column_bits) ^ key).folded(16));
        item ^ column ^ self.next_column([word, word.plus(other)], column)
    }

    /// Each word gives an odd factor and a shift.
    #[inline(always)]
    fn next_column<W: Lanes>(self, words: [W; 2], mut column: W) -> W {
        for word in words {
            column = self.column(column.times(word | word.each(1)).plus(word >> 16));
            column = column.folded(self.column_bits / 2);
        }
        column
    }
}

#[inline(always)]
fn round_key<W: Lanes>([first, second]: [W; 2], round: u32) -> [W; 2] {
    let factor = first.each(FACTORS[round as usize % FACTORS.len()]);
    [first.times(factor).folded(16), second.times(factor).folded(16)]
}

/// Only its high half is well mixed.
#[inline(always)]
fn hash<W: Lanes>(word: W) -> W {
    word.times(word.each(FACTORS[1])).folded(15).times(word.each(FACTORS[2]))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Key, below};

    fn key(trial: u32) -> [u32; 2] {
        Key::root(2).words([trial, 0])
    }

    /// How many standard deviations Pearson's statistic lies from its mean.
    fn excess(seen: &[u32], probability: impl Fn(usize) -> f64) -> f64 {
        let all: f64 = seen.iter().copied().map(f64::from).sum();
        let cells = (0..seen.len()).filter(|&cell| probability(cell) > 0.0);
        let freedom = cells.clone().count() as f64 - 1.0;
        let term =
            |cell| (f64::from(seen[cell]) - all * probability(cell)).powi(2) / (all * probability(cell));
        (cells.map(term).sum::<f64>() - freedom) / (2.0 * freedom).sqrt()
    }

    #[test]
    fn is_a_permutation() {
        for (kinds, copies) in [(1, 1), (2, 1), (7, 1), (64, 1), (65, 3), (1000, 1), (8192, 20), (701, 100)] {
            let shuffle = Shuffle::new(kinds, copies);
            let mut items = Vec::from_iter((0..kinds * copies).map(|index| shuffle.at(key(kinds), index)));
            items.sort_unstable();
            assert!(items.into_iter().eq(0..kinds * copies));
        }
    }

    /// The grids include the smallest that get one round, and two.
    #[test]
    fn the_kinds_of_two_of_the_first_items_differ_as_in_a_true_shuffle() {
        let singles = [3, 10, 64, 100, 256, 257, 512, 8192].map(|kinds| (kinds, 1));
        let several =
            [(64, 2), (64, 16), (64, 513), (300, 110), (512, 2), (512, 64), (8192, 64), (5000, 1000)];
        for (kinds, copies) in singles.into_iter().chain(several) {
            let (shuffle, len) = (Shuffle::new(kinds, copies), kinds * copies);
            for row in [2, 3, 8, 100].into_iter().filter(|&row| row <= len) {
                let [mut distances, mut flips] = [0, 1].map(|_| vec![0; kinds as usize]);
                for trial in 0..1_000_000 {
                    let [first, lag] = Key::root(3).words([trial, 0]);
                    let (first, lag) = (below(first, row), 1 + below(lag, row - 1));
                    let [a, b] =
                        [first, (first + lag) % row].map(|index| shuffle.at(key(trial), index) % kinds);
                    distances[((a + kinds - b) % kinds) as usize] += 1;
                    flips[((a ^ b) % kinds) as usize] += 1;
                }
                let probability = |cell| f64::from(copies - u32::from(cell == 0)) / f64::from(len - 1);
                for seen in [Some(distances), kinds.is_power_of_two().then_some(flips)].iter().flatten() {
                    let excess = excess(seen, probability);
                    assert!(excess < 5.0, "{copies} of {kinds}, among the first {row}: {excess}");
                }
            }
        }
    }
}
