//! Moving between columns and packed records that each begin with a 32-bit word and a double.
//!
//! The records are `STRIDE` bytes apart. With a stride of 10 the low half of each word is the end of the record before.

use fearless_simd::Simd;

use crate::unrolled;
#[cfg(target_arch = "x86_64")]
use crate::x86;

const WORD: usize = size_of::<u32>();
const RECORD: usize = WORD + size_of::<f64>();
/// So many records are moved at a time.
const GROUP: usize = 8;

/// Copies the words and the doubles of the records in some `bytes` to two columns, which have an item for each.
#[inline(always)]
pub fn unpack<S: Simd, const STRIDE: usize>(_simd: S, bytes: &[u8], words: &mut [u32], doubles: &mut [f64]) {
    let len = words.len();
    if len < GROUP {
        return (0..len).for_each(|nth| (words[nth], doubles[nth]) = read(&bytes[nth * STRIDE..]));
    }
    for_each_group(
        len,
        #[inline(always)]
        |at| {
            let bytes = &bytes[at * STRIDE..][..Layout::<STRIDE>::LEN];
            let (words, doubles) = (&mut words[at..at + GROUP], &mut doubles[at..at + GROUP]);
            #[cfg(target_arch = "x86_64")]
            if let Some(avx512) = _simd.level().as_avx512() {
                let columns =
                    x86::unpack(avx512, &bytes[..64], &bytes[bytes.len() - 64..], &Layout::<STRIDE>::PICKS);
                words.copy_from_slice(&columns.0);
                return doubles.copy_from_slice(&columns.1);
            }
            // Writes that follow each other are quicker if they go to the same cache line.
            unrolled!(for nth in [0, 1, 2, 3, 4, 5, 6, 7] words[nth] = read(&bytes[nth * STRIDE..]).0);
            unrolled!(for nth in [0, 1, 2, 3, 4, 5, 6, 7] doubles[nth] = read(&bytes[nth * STRIDE..]).1);
        },
    );
}

/// Copies the `doubles` back, and leaves the words as they are. That is quicker one by one than with masked vectors.
#[inline(always)]
pub fn repack<const STRIDE: usize>(bytes: &mut [u8], doubles: &[f64]) {
    if doubles.len() < GROUP {
        return (0..doubles.len()).for_each(|nth| write(&mut bytes[nth * STRIDE..], doubles[nth]));
    }
    for_each_group(
        doubles.len(),
        #[inline(always)]
        |at| {
            let (bytes, doubles) =
                (&mut bytes[at * STRIDE..][..Layout::<STRIDE>::LEN], &doubles[at..at + GROUP]);
            unrolled!(for nth in [0, 1, 2, 3, 4, 5, 6, 7] write(&mut bytes[nth * STRIDE..], doubles[nth]));
        },
    );
}

/// Calls `visit` with the start of each group among `len` records. The last overlaps the one before, so that none reaches beyond the end.
#[inline(always)]
fn for_each_group(len: usize, mut visit: impl FnMut(usize)) {
    for group in 0..len.div_ceil(GROUP) {
        visit((group * GROUP).min(len - GROUP));
    }
}

#[inline(always)]
fn read(record: &[u8]) -> (u32, f64) {
    let (word, double) = record[..RECORD].split_first_chunk().expect("a record is longer");
    (u32::from_le_bytes(*word), f64::from_ne_bytes(double.try_into().expect("the rest is a double")))
}

#[inline(always)]
fn write(record: &mut [u8], double: f64) {
    record[WORD..RECORD].copy_from_slice(&double.to_ne_bytes());
}

/// Where the bytes of a group of records lie in two vectors, which hold its first and its last 64.
struct Layout<const STRIDE: usize>;

impl<const STRIDE: usize> Layout<STRIDE> {
    const LEN: usize = (GROUP - 1) * STRIDE + RECORD;

    /// For each byte of the words and of the doubles, its place in those two vectors.
    #[cfg(target_arch = "x86_64")]
    const PICKS: [[u8; 64]; 2] = {
        let (mut picks, mut byte) = ([[0; 64]; 2], 0);
        while byte < 64 {
            picks[0][byte] = Self::place(byte / 4 % GROUP * STRIDE + byte % 4);
            picks[1][byte] = Self::place(byte / 8 * STRIDE + WORD + byte % 8);
            byte += 1;
        }
        picks
    };

    #[cfg(target_arch = "x86_64")]
    const fn place(offset: usize) -> u8 {
        (if offset < 64 { offset } else { offset + 128 - Self::LEN }) as u8
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Instructions, dispatch};

    fn check<const STRIDE: usize>(instructions: Instructions, len: usize) {
        let before = Vec::from_iter((0..(len - 1) * STRIDE + RECORD).map(|at| (at * 7 % 101) as u8));
        let (mut words, mut doubles) = (vec![0; len], vec![0.0; len]);
        dispatch!(instructions.level(), simd => unpack::<_, STRIDE>(simd, &before, &mut words, &mut doubles));
        assert!(words.into_iter().zip(doubles).eq((0..len).map(|nth| read(&before[nth * STRIDE..]))));

        let new = Vec::from_iter((0..len).map(|nth| 1.0 / (nth as f64 + 0.3)));
        let (mut after, mut expected) = (before.clone(), before);
        repack::<STRIDE>(&mut after, &new);
        (0..len).for_each(|nth| write(&mut expected[nth * STRIDE..], new[nth]));
        assert_eq!(after, expected);
    }

    #[test]
    fn any_number_of_records_is_moved_as_if_one_by_one() {
        for instructions in [Instructions::Best, Instructions::Avx2, Instructions::Portable] {
            for len in 1..30 {
                check::<10>(instructions, len);
                check::<12>(instructions, len);
            }
        }
    }
}
