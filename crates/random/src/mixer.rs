//! The generator of the kernels that draw synapses and drives: five multiplications for two words.
//!
//! It takes a third of the operations of Threefry. It is no cipher, so its keys have to be random already: they come
//! from [`Key::child`]. `examples/words.rs` feeds it to a battery of tests, with the counters that the kernels use.

use std::ops::{BitAnd, BitOr, BitXor, Shl, Shr};

use fearless_simd::prelude::*;
use fearless_simd::u32x16;

use crate::Key;

/// A word or a vector of words, so that a function of words is written once for both. All arithmetic wraps.
pub trait Lanes:
    Copy
    + BitXor<Output = Self>
    + BitOr<Output = Self>
    + BitAnd<Output = Self>
    + Shl<u32, Output = Self>
    + Shr<u32, Output = Self>
{
    /// `word` in as many lanes.
    fn each(self, word: u32) -> Self;
    /// The sum.
    fn plus(self, other: Self) -> Self;
    /// The low half of the product.
    fn times(self, other: Self) -> Self;
    /// The minimum.
    fn lesser(self, other: Self) -> Self;

    /// Lets the high bits, which a product mixes best, change the low ones.
    #[inline(always)]
    fn folded(self, shift: u32) -> Self {
        self ^ (self >> shift)
    }

    /// Maps words one to one, in a way that the key chooses. It is no generator: the word has to be random already.
    #[inline(always)]
    fn scramble(self, Key([first, second]): Key) -> Self {
        let middle =
            (self ^ self.each(first)).folded(16).times(self.each(FACTORS[1])).plus(self.each(second));
        middle.folded(15).times(self.each(FACTORS[2])).folded(15)
    }
}

impl Lanes for u32 {
    #[inline(always)]
    fn each(self, word: u32) -> Self {
        word
    }

    #[inline(always)]
    fn plus(self, other: Self) -> Self {
        self.wrapping_add(other)
    }

    #[inline(always)]
    fn times(self, other: Self) -> Self {
        self.wrapping_mul(other)
    }

    #[inline(always)]
    fn lesser(self, other: Self) -> Self {
        Ord::min(self, other)
    }
}

impl<S: Simd> Lanes for u32x16<S> {
    #[inline(always)]
    fn each(self, word: u32) -> Self {
        Self::splat(self.simd, word)
    }

    #[inline(always)]
    fn plus(self, other: Self) -> Self {
        self + other
    }

    #[inline(always)]
    fn times(self, other: Self) -> Self {
        self * other
    }

    #[inline(always)]
    fn lesser(self, other: Self) -> Self {
        self.min(other)
    }
}

/// The golden ratio, and factors of hashes that are listed with Wellons's hash prospector.
pub(crate) const FACTORS: [u32; 4] = [0x9e37_79b1, 0x21f0_aaad, 0x735a_2d97, 0x846c_a68b];

impl Key {
    /// Two random words for the `place`th item of a `row`, or for each of a vector of them.
    ///
    /// Each row walks through all words with an odd stride of its own, so no row repeats a stretch of another.
    #[inline(always)]
    pub fn mixed<W: Lanes>(self, [row, place]: [W; 2]) -> [W; 2] {
        self.mixed_with(self.salt(row), place)
    }

    /// The part of [`Self::mixed`] that all items of a `row` share.
    #[inline(always)]
    pub fn salt<W: Lanes>(self, row: W) -> W {
        (row ^ row.each(self.0[0])).times(row.each(FACTORS[0])).folded(16)
    }

    /// The rest of it.
    #[inline(always)]
    pub fn mixed_with<W: Lanes>(self, salt: W, place: W) -> [W; 2] {
        let walk = place.plus(salt.each(self.0[1])).folded(16).times(salt | salt.each(1));
        let middle = walk.folded(16).times(salt.each(FACTORS[1])).plus(salt).folded(15);
        let first = middle.times(salt.each(FACTORS[2])).folded(15);
        [first, first.plus(walk).folded(16).times(salt.each(FACTORS[3])).folded(16)]
    }
}
