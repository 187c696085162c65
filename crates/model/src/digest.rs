//! A fingerprint that any number of processes can compute in pieces.

use std::{fmt, iter::Sum, ops::Add, str::FromStr};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::Spike;

/// The sum of the hashes of a multiset's items, so neither their order nor their grouping matters.
/// It detects accidents, not adversaries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Digest(u128);

impl Digest {
    /// The digest of one item, given as words.
    #[inline]
    pub fn of(words: &[u64]) -> Self {
        let hash = |start: u64| words.iter().fold(start, |hash, word| scramble(hash ^ word));
        Self(u128::from(hash(0x243f_6a88_85a3_08d3)) << 64 | u128::from(hash(0x1319_8a2e_0370_7344)))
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

/// The output function of SplitMix64.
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
