//! Counts from 16 random bits each, with no loss of exactness.
//!
//! Drawing the background input of every neuron in every step is much of a simulation, and most of that is the
//! generator. So each likely count gets as many of the 65,536 values of half a word as its probability fully covers.
//! The few values that are left over stand for "draw again", with a whole word, from what the rounding has left out.

use fearless_simd::prelude::*;
use fearless_simd::{i16x32, u32x16};
use ranvier_simd::{self as simd, Edges, LANES, wide};

use crate::{Alias, Key, Pmf, Purpose};

const VALUES: f64 = 65_536.0;
/// Each count that has values costs a comparison, so rare ones are left to the second draw, and so are all but the
/// likeliest of a wide distribution.
const LEAST_VALUES: f64 = 4.0;
const MOST_COUNTS: usize = 64;
/// The items that one vector of counters serves: with the low and the high halves of its first and second words.
const GROUP: usize = 4 * LANES;

/// A distribution of counts, for drawing very many.
pub struct HalfWordCounts {
    /// The least count that has values.
    least: u32,
    /// As signed numbers: the last value of that count, of the next, and so on. Greater values are left over.
    edges: Edges,
    remainder: Alias,
}

impl HalfWordCounts {
    /// How much more room than items [`Self::draw`] needs.
    pub const SPARE: usize = 2 * GROUP;

    /// For counts with these probabilities.
    pub fn new(pmf: &Pmf) -> Self {
        let mut values: Vec<f64> = pmf.probabilities.iter().map(|probability| probability * VALUES).collect();
        let likely = values.iter().filter(|&&values| values >= LEAST_VALUES).count();
        let first = values.iter().position(|&values| values >= LEAST_VALUES).unwrap_or(0);
        let (first, len) = (first + likely.saturating_sub(MOST_COUNTS) / 2, likely.min(MOST_COUNTS));
        let (mut edges, mut edge) = (Vec::new(), i32::from(i16::MIN) - 1);
        for values in &mut values[first..first + len] {
            // At least one value is left over, even if a count is certain.
            let taken = values.ceil() - 1.0;
            (*values, edge) = (*values - taken, edge + taken as i32);
            edges.push(edge as i16);
        }
        let left_over: f64 = values.iter().sum();
        let probabilities = values.iter().map(|values| values / left_over).collect();
        let remainder = Alias::new(&[Pmf { least: pmf.least, probabilities }]);
        Self { least: pmf.least as u32 + first as u32, edges: Edges::new(edges), remainder }
    }

    /// The count of one `item` at one `time`. This is the plain twin of [`Self::draw`].
    pub fn count(&self, key: Key, item: u32, time: u32) -> u32 {
        let (group, place) = (item / GROUP as u32, item as usize % GROUP);
        let word = key.mixed([time, group * LANES as u32 + (place % LANES) as u32])[place / (2 * LANES)];
        let value = (word >> (16 * (place / LANES % 2))) as i16;
        match self.edges.iter().position(|&edge| value <= edge) {
            Some(passed) => self.least + passed as u32,
            None => self.remainder.count(0, key.child(Purpose::Attempt, 0).words([item, time])[0]),
        }
    }

    /// The counts of `len` items from the `first` on at one `time`, in some part of `room`.
    #[inline(always)]
    pub fn draw<'a, S: Simd>(
        &self,
        simd: S,
        key: Key,
        first: u32,
        len: usize,
        time: u32,
        room: &'a mut [u32],
    ) -> &'a [u32] {
        let (skipped, left_over) = (first as usize % GROUP, self.least + self.edges.len() as u32);
        let start = first - skipped as u32;
        let pairs_of_groups =
            room[..(skipped + len).next_multiple_of(2 * GROUP)].as_chunks_mut::<{ 2 * GROUP }>().0;
        for (items, counts) in
            (0..).map(|nth| start.wrapping_add(nth * 2 * GROUP as u32)).zip(pairs_of_groups)
        {
            let counters = wide!(|i| simd::lane_numbers(simd) + (items / 4 + (i * LANES) as u32));
            let words = wide!(|i| key.mixed([u32x16::splat(simd, time), counters[i]]));
            let values: [i16x32<S>; 4] =
                simd::unrolled!(for nth in [0, 1, 2, 3] words[nth / 2][nth % 2].bitcast());
            let passed = self.edges.count_below(values);
            simd::unrolled!(for nth in [0, 1, 2, 3] {
                let both: u32x16<S> = passed[nth].bitcast();
                simd::store((both & 0xffff) + self.least, counts, 2 * nth * LANES);
                simd::store((both >> 16) + self.least, counts, (2 * nth + 1) * LANES);
            });
            if passed[0]
                .max(passed[1])
                .max(passed[2].max(passed[3]))
                .simd_eq(self.edges.len() as i16)
                .any_true()
            {
                std::hint::cold_path();
                for at in (0..2 * GROUP).step_by(LANES) {
                    for lane in simd::set_bits(simd::load(simd, counts, at).simd_eq(left_over).to_bitmask()) {
                        counts[at + lane] = self.count(key, items.wrapping_add((at + lane) as u32), time);
                    }
                }
            }
        }
        &room[skipped..][..len]
    }
}

#[cfg(test)]
mod tests {
    use ranvier_simd::{Instructions, dispatch};

    use super::*;

    #[test]
    fn vectors_give_the_counts_of_the_plain_code() {
        let (key, mut room) = (Key::root(5), vec![0; 100_000 + 2 * HalfWordCounts::SPARE]);
        for mean in [0.0, 1e-6, 0.4, 2.3, 90.0, 25_000.0] {
            let counts = HalfWordCounts::new(&Pmf::poisson(mean));
            for (instructions, first) in [
                (Instructions::Best, 0),
                (Instructions::Avx2, 77),
                (Instructions::Portable, u32::MAX - 100_000),
            ] {
                let expected = (first..first + 100_000).map(|item| counts.count(key, item, 9));
                let drawn = dispatch!(instructions.level(), simd => counts.draw(simd, key, first, 100_000, 9, &mut room));
                assert!(expected.eq(drawn.iter().copied()), "{mean}");
            }
        }
    }

    #[test]
    fn the_two_draws_together_have_the_probabilities_that_were_asked_for() {
        const WORDS: u32 = 1 << 20;
        for (mean, tolerance) in [(1e-6, 1e-9), (0.4, 1e-9), (2.3, 1e-9), (900.0, 1e-6)] {
            let pmf = Pmf::poisson(mean);
            let (counts, mut found) = (HalfWordCounts::new(&pmf), vec![0.0; pmf.probabilities.len()]);
            let mut before = f64::from(i16::MIN) - 1.0;
            for (count, &edge) in (u64::from(counts.least)..).zip(&*counts.edges) {
                found[(count - pmf.least) as usize] =
                    (f64::from(edge) - std::mem::replace(&mut before, edge.into())) / VALUES;
            }
            for word in (0..WORDS).map(|nth| nth * (u32::MAX / WORDS + 1)) {
                let count = u64::from(counts.remainder.count(0, word));
                found[(count - pmf.least) as usize] +=
                    (f64::from(i16::MAX) - before) / VALUES / f64::from(WORDS);
            }
            let worst = found.iter().zip(&pmf.probabilities).map(|(a, b)| (a - b).abs()).fold(0.0, f64::max);
            assert!(worst < 4.0 * tolerance, "{mean}: {worst}");
        }
    }
}
