//! Packs a common column of state: each value is written as its difference from a base, in as few bytes as that takes.
//!
//! Each rank saves the last spike of all its sources. Their numbers ascend, their steps lie shortly before the window's
//! end, and most traces lie just above 1, so these take half their bytes.

use serde::{Deserialize, Serialize};

/// The base is chosen by so many of the first values.
const SAMPLE: usize = 64;

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Base {
    /// The value before, and 0 for the first.
    Previous,
    Fixed(u64),
}

impl Base {
    /// The bits of all values count as unsigned integers, and differences wrap around.
    fn pack(self, words: impl Iterator<Item = u64>, out: Vec<u8>) -> Vec<u8> {
        let differences =
            words.scan(0, |last, word| Some(word.wrapping_sub(self.after(std::mem::replace(last, word)))));
        let differences = Vec::from_iter(differences.map(u64::cast_signed));
        postcard::to_extend(&(self, differences), out).expect("these are plain numbers")
    }

    fn after(self, previous: u64) -> u64 {
        match self {
            Self::Previous => previous,
            Self::Fixed(base) => base,
        }
    }
}

/// Appends the `values`, which have `size` bytes each.
pub fn pack(values: &[u8], size: usize, out: Vec<u8>) -> Vec<u8> {
    let words = values
        .chunks_exact(size)
        .map(|value| value.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)));
    let sample = || words.clone().take(SAMPLE);
    let fixed = [sample().min(), sample().max()].into_iter().flatten().map(Base::Fixed);
    let base = fixed.chain([Base::Previous]).min_by_key(|base| base.pack(sample(), Vec::new()).len());
    base.unwrap_or(Base::Previous).pack(words, out)
}

/// The values at the start of the `bytes`, and the rest of those.
pub fn unpack(bytes: &[u8], size: usize) -> Option<(Vec<u8>, &[u8])> {
    let ((base, differences), rest) = postcard::take_from_bytes::<(Base, Vec<i64>)>(bytes).ok()?;
    let (mut values, mut word) = (Vec::with_capacity(differences.len() * size), 0);
    for difference in differences {
        word = base.after(word).wrapping_add_signed(difference);
        values.extend_from_slice(&word.to_le_bytes()[..size]);
    }
    Some((values, rest))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn any_bits_come_back(words: Vec<u64>, size in prop::sample::select(&[4, 8][..])) {
            let values = Vec::from_iter(words.into_iter().flat_map(u64::to_le_bytes));
            let packed = [pack(&values, size, Vec::new()), vec![7]].concat();
            prop_assert_eq!(unpack(&packed, size), Some((values, &[7][..])));
        }
    }

    #[test]
    fn ascending_numbers_take_a_byte_each() {
        let values = Vec::from_iter((3_000_000..3_009_000u32).step_by(9).flat_map(u32::to_le_bytes));
        assert!(pack(&values, 4, Vec::new()).len() < 1010);
    }
}
