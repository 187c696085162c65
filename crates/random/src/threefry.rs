//! Threefry-2x32 with 13 rounds (Salmon et al. 2011). It needs only 32-bit adds, rotations and
//! exclusive ors, so it is quick in the vectors of any CPU.

use fearless_simd::prelude::*;
use fearless_simd::u32x16;
use ranvier_simd::{self as simd, LANES, WIDE, Wide, wide};

/// Names one independent sequence of random words.
#[derive(Clone, Copy, Debug)]
pub struct Key(pub(crate) [u32; 2]);

/// What a key is derived for. The numbers are part of the numerics.
#[derive(Clone, Copy)]
#[expect(missing_docs, reason = "each is a label, which is explained where it is used")]
pub enum Purpose {
    Population = 1,
    Projection = 2,
    Parameter = 3,
    Drive = 4,
    Firing = 5,
    Tile = 6,
    Strip = 7,
    Source = 8,
    Counts = 10,
    Attempt = 11,
    Synapses = 12,
    Permutation = 13,
    Half = 14,
    Replacement = 16,
    Member = 17,
    SourcePopulation = 18,
    TargetPopulation = 19,
    Value = 20,
    Trial = 32,
    Current = 33,
    Waveform = 34,
    Interval = 35,
    InitialValue = 48,
    InitialNoise = 49,
    EquationNoise = 50,
    Assignment = 64,
    Transmission = 80,
    SynapsePass = 96,
}

/// What Threefry asks of a number, or of a row of numbers.
pub trait Word: Copy {
    /// Adds a part of the key.
    fn offset(self, by: u32) -> Self;
    /// One round, which rotates by `turn` bits.
    fn mix(self, other: Self, turn: u32) -> (Self, Self);
}

impl Word for u32 {
    #[inline(always)]
    fn offset(self, by: u32) -> Self {
        self.wrapping_add(by)
    }

    #[inline(always)]
    fn mix(self, other: Self, turn: u32) -> (Self, Self) {
        (self.wrapping_add(other), other.rotate_left(turn) ^ self.wrapping_add(other))
    }
}

impl<S: Simd> Word for Wide<u32x16<S>> {
    #[inline(always)]
    fn offset(self, by: u32) -> Self {
        wide!(|i| self[i] + by)
    }

    #[inline(always)]
    fn mix(self, other: Self, turn: u32) -> (Self, Self) {
        let sum = wide!(|i| self[i] + other[i]);
        (sum, wide!(|i| ((other[i] << turn) | (other[i] >> (32 - turn))) ^ sum[i]))
    }
}

impl Key {
    /// [`Self::fill`] writes this many words at a time.
    pub const FILL: usize = 2 * WIDE;

    /// The key from which all of a run's others descend.
    pub fn root(seed: u64) -> Self {
        Self([seed as u32, (seed >> 32) as u32])
    }

    /// The key of the `index`th thing of a kind.
    #[inline]
    pub fn child(self, purpose: Purpose, index: u32) -> Self {
        // No counter of `words` gets this close to the top.
        Self(self.words([!(purpose as u32), index]))
    }

    /// Two random words for a counter, or for each of many.
    #[inline(always)]
    pub fn words<W: Word>(self, [mut a, mut b]: [W; 2]) -> [W; 2] {
        let [k0, k1] = self.0;
        let k2 = k0 ^ k1 ^ 0x1bd1_1bda;
        macro_rules! rounds {
            ($key_a:expr, $key_b:expr; $($turn:literal)*) => {
                (a, b) = (a.offset($key_a), b.offset($key_b));
                $((a, b) = a.mix(b, $turn);)*
            };
        }
        rounds!(k0, k1; 13 15 26 6);
        rounds!(k1, k2.wrapping_add(1); 17 29 16 24);
        rounds!(k2, k0.wrapping_add(2); 13 15 26 6);
        rounds!(k0, k1.wrapping_add(3); 17);
        [a, b]
    }

    /// Fills `room` with a word for each item from the even `first` on, at one `time`.
    /// Two items share a counter, so `room` is a multiple of [`Self::FILL`] long.
    #[inline(always)]
    pub fn fill<S: Simd>(self, simd: S, first: u32, time: u32, room: &mut [u32]) {
        for (index, room) in room.as_chunks_mut::<{ Self::FILL }>().0.iter_mut().enumerate() {
            let pairs = wide!(|i| simd::lane_numbers(simd) + (first / 2 + (index * WIDE + i * LANES) as u32));
            let [even, odd] = self.words([pairs, [u32x16::splat(simd, time); simd::VECTORS]]);
            wide!(|i| {
                let (low, high) = even[i].interleave(odd[i]);
                simd::store(low, room, 2 * i * LANES);
                simd::store(high, room, (2 * i + 1) * LANES);
            });
        }
    }

    /// A number strictly between 0 and 1.
    pub fn uniform(self, index: u32) -> f64 {
        let [high, low] = self.words([index >> 16, index & 0xffff]);
        (((u64::from(high) << 32 | u64::from(low)) >> 12) as f64 + 0.5) / (1u64 << 52) as f64
    }

    /// This key's uniform numbers, one after another.
    pub fn stream(self) -> Stream {
        Stream { key: self, drawn: 0 }
    }
}

/// For draws that take a varying count of random numbers.
pub struct Stream {
    key: Key,
    drawn: u32,
}

impl Stream {
    /// A number strictly between 0 and 1.
    pub fn uniform(&mut self) -> f64 {
        self.drawn += 1;
        self.key.uniform(self.drawn)
    }
}

/// Maps a random word to `0..bound`.
#[inline(always)]
pub fn below(word: u32, bound: u32) -> u32 {
    ((u64::from(word) * u64::from(bound)) >> 32) as u32
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Lanes;

    #[test]
    fn matches_the_published_vectors() {
        assert_eq!(Key([0, 0]).words([0u32, 0]), [0x9d1c_5ec6, 0x8bd5_0731]);
        assert_eq!(Key([!0, !0]).words([!0, !0]), [0xfd36_d048, 0x2d17_272c]);
        let pi = Key([0x1319_8a2e, 0x0370_7344]).words([0x243f_6a88, 0x85a3_08d3]);
        assert_eq!(pi, [0xba3e_4725, 0xf27d_669e]);
    }

    /// Targets come from the highest bits of a word, and the usual weights from the bits below those.
    #[test]
    fn a_scrambled_word_is_independent_of_the_word_and_of_other_scramblings() {
        const WORDS: u32 = 1 << 18;
        const CELLS: usize = 1 << 12;
        for seed in 0..100 {
            let [words, first, second] = [0, 1, 2].map(|nth| Key::root(seed).child(Purpose::Value, nth));
            let mut tables = [[0u32; CELLS]; 6];
            for word in (0..WORDS).map(|nth| words.words([nth, 0])[0]) {
                let [ours, theirs] = [first, second].map(|key| word.scramble(key));
                let others = [word, word << 7, word << 13, word << 26, theirs, theirs << 13];
                for (table, other) in tables.iter_mut().zip(others) {
                    table[(ours >> 26 << 6 | other >> 26) as usize] += 1;
                }
            }
            for table in tables {
                let (expected, freedom) = (f64::from(WORDS) / CELLS as f64, CELLS as f64 - 1.0);
                let chi_square: f64 =
                    table.iter().map(|&n| (f64::from(n) - expected).powi(2) / expected).sum();
                assert!((chi_square - freedom).abs() < 5.0 * (2.0 * freedom).sqrt(), "{seed}: {chi_square}");
            }
        }
    }
}
