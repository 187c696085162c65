//! A fingerprint that any number of processes can compute in pieces.

use std::{fmt, iter::Sum, ops::Add, str::FromStr};

use ranvier_simd::{Instructions, dispatch};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::Spike;

/// What the high and the low half of a hash begin with.
const STARTS: [u64; 2] = [0x243f_6a88_85a3_08d3, 0x1319_8a2e_0370_7344];

/// The sum of the hashes of a multiset's items, so neither their order nor their grouping matters.
/// It detects accidents, not adversaries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Digest(u128);

impl Digest {
    /// The digest of one item, given as words.
    #[inline]
    pub fn of(words: &[u64]) -> Self {
        let hash = |start: u64| words.iter().fold(start, |hash, word| scramble(hash ^ word));
        Self(u128::from(hash(STARTS[0])) << 64 | u128::from(hash(STARTS[1])))
    }

    /// The digest of so many copies of its items.
    pub fn times(self, copies: i128) -> Self {
        Self(self.0.wrapping_mul(copies.cast_unsigned()))
    }

    /// Half of its bits.
    pub(crate) fn short(self) -> u64 {
        self.0 as u64
    }

    /// The digest of some spikes.
    pub fn of_spikes<'a>(spikes: impl IntoIterator<Item = &'a Spike>) -> Self {
        spikes
            .into_iter()
            .map(|spike| Self::of(&[u64::from(spike.step) << 32 | u64::from(spike.neuron)]))
            .sum()
    }
}

/// The digests of many items side by side, so that they are computed in vectors. Each is [`Digest::of`] the words that it has taken.
pub(crate) struct Digests {
    highs: Vec<u64>,
    lows: Vec<u64>,
}

impl Digests {
    /// So many, which have no words yet.
    pub fn new(len: usize) -> Self {
        Self { highs: vec![STARTS[0]; len], lows: vec![STARTS[1]; len] }
    }

    /// Gives each its next word.
    #[inline]
    pub fn take(mut self, words: impl Iterator<Item = u64>) -> Self {
        let halves = self.highs.iter_mut().zip(&mut self.lows);
        dispatch!(Instructions::Best.level(), _ => for ((high, low), word) in halves.zip(words) {
            (*high, *low) = (scramble(*high ^ word), scramble(*low ^ word));
        });
        self
    }

    /// As many others, whose first words are the [short](Digest::short) forms of these.
    pub fn nested(&self) -> Self {
        Self::new(self.lows.len()).take(self.lows.iter().copied())
    }

    /// The digest of all items.
    pub fn sum(&self) -> Digest {
        let high = self.highs.iter().fold(0u64, |sum, &it| sum.wrapping_add(it));
        // Halves of 32 bits add up without a carry, and so in vectors.
        let [upper, lower] =
            [32, 0].map(|shift| self.lows.iter().map(|it| it >> shift & 0xffff_ffff).sum::<u64>());
        Digest((u128::from(high) << 64).wrapping_add(u128::from(upper) << 32).wrapping_add(lower.into()))
    }
}

/// The output function of SplitMix64.
#[inline(always)]
fn scramble(x: u64) -> u64 {
    let x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ x >> 31
}

impl Add for Digest {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0.wrapping_add(other.0))
    }
}

impl Sum for Digest {
    fn sum<I: Iterator<Item = Self>>(digests: I) -> Self {
        digests.fold(Self::default(), Add::add)
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", self.0)
    }
}

impl FromStr for Digest {
    type Err = std::num::ParseIntError;

    fn from_str(hex: &str) -> Result<Self, Self::Err> {
        u128::from_str_radix(hex, 16).map(Self)
    }
}

impl Serialize for Digest {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for Digest {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn digests_side_by_side_are_those_of_each_item() {
        let words = || (0..1000u64).map(scramble);
        let all = Digests::new(1000).take(words()).take(words().map(|it| !it));
        assert_eq!(all.sum(), words().map(|it| Digest::of(&[it, !it])).sum());
        assert_eq!(all.nested().sum(), words().map(|it| Digest::of(&[Digest::of(&[it, !it]).short()])).sum());
    }
}
