//! Narrows a body that is mostly doubles. Weights that lie side by side have one sign and nearly one exponent, so the upper half
//! of each is written as its distance from the least in its block. The other bits are random. See `journal/narrow-doubles.md`.

use bitpacking::{BitPacker, BitPacker8x};
use ranvier_simd::{Level, dispatch};

/// No body is more than so many times as long as it was narrowed.
pub const MOST_WIDENING: usize = 2;

const BLOCK: usize = BitPacker8x::BLOCK_LEN;
const BLOCK_BYTES: usize = BLOCK * size_of::<u64>();
/// Added to a block's width if the halves of its words are swapped. A column of doubles can begin in the middle of a word.
const SWAPPED: u8 = 128;
/// So many words show which of their halves varies less.
const SAMPLE: usize = 8;

/// Gives the length of what it has put at the start of `out`, or `None` if that would be no shorter. Blocks are counted from the
/// end, since a body begins with names of any length.
pub fn narrow(plain: &[u8], mut out: &mut [u8]) -> Option<usize> {
    let (packer, (first, blocks), room) = (BitPacker8x::new(), plain.as_rchunks::<BLOCK_BYTES>(), out.len());
    out.split_off_mut(..first.len())?.copy_from_slice(first);
    let mut halves = [[0; BLOCK]; 2];
    dispatch!(Level::new(), _ => {
        for block in blocks {
            narrow_block(packer, block, &mut halves, &mut out)?;
        }
        Some(room - out.len()).filter(|&len| len < plain.len())
    })
}

#[inline(always)]
fn narrow_block(
    packer: BitPacker8x,
    block: &[u8; BLOCK_BYTES],
    halves: &mut [[u32; BLOCK]; 2],
    out: &mut &mut [u8],
) -> Option<()> {
    for (nth, word) in block.as_chunks().0.iter().map(|&word| u64::from_le_bytes(word)).enumerate() {
        (halves[0][nth], halves[1][nth]) = (word as u32, (word >> 32) as u32);
    }
    let spread = |half: &[u32]| half[..SAMPLE].iter().map(|it| it.abs_diff(half[0])).max();
    let [lower, upper] = halves;
    let (kept, narrowed, order) =
        if spread(lower) < spread(upper) { (upper, lower, SWAPPED) } else { (lower, upper, 0) };
    let least = narrowed.iter().fold(u32::MAX, |least, &half| least.min(half));
    narrowed.iter_mut().for_each(|half| *half -= least);
    let width = packer.num_bits(narrowed);
    let written = out.split_off_mut(..BLOCK_BYTES / 2)?.as_chunks_mut().0;
    written.iter_mut().zip(kept).for_each(|(bytes, half)| *bytes = half.to_le_bytes());
    out.split_off_mut(..4)?.copy_from_slice(&least.to_le_bytes());
    *out.split_off_first_mut()? = width + order;
    packer.compress(narrowed, out.split_off_mut(..BitPacker8x::compressed_block_size(width))?, width);
    Some(())
}

/// Fills `plain`. `None` unless that takes just all the `bytes`.
pub fn widen(mut bytes: &[u8], plain: &mut [u8]) -> Option<()> {
    let (packer, mut narrowed) = (BitPacker8x::new(), [0; BLOCK]);
    let (first, blocks) = plain.as_rchunks_mut::<BLOCK_BYTES>();
    first.copy_from_slice(bytes.split_off(..first.len())?);
    for block in blocks {
        let kept = bytes.split_off(..BLOCK_BYTES / 2)?.as_chunks().0;
        let [least @ .., code]: [u8; 5] = bytes.split_off(..5)?.try_into().ok()?;
        let width = Some(code % SWAPPED).filter(|&width| width <= 32)?;
        packer.decompress(
            bytes.split_off(..BitPacker8x::compressed_block_size(width))?,
            &mut narrowed,
            width,
        );
        let (least, turn) = (u32::from_le_bytes(least), 32 * u32::from(code / SWAPPED));
        for ((word, &kept), half) in block.as_chunks_mut().0.iter_mut().zip(kept).zip(&narrowed) {
            let bits = u64::from(half.wrapping_add(least)) << 32 | u64::from(u32::from_le_bytes(kept));
            *word = bits.rotate_left(turn).to_le_bytes();
        }
    }
    bytes.is_empty().then_some(())
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn narrowed(plain: &[u8]) -> Vec<u8> {
        let mut out = plain.to_vec();
        let len = narrow(plain, &mut out).unwrap_or(0);
        out[..len].to_vec()
    }

    proptest! {
        #[test]
        fn any_bits_come_back(words in vec(any::<u64>(), 256..800), base: u64, shift in 0..64, after in 0..9usize) {
            let words = words.iter().flat_map(|word| base.wrapping_add(word >> shift).to_le_bytes());
            let plain = Vec::from_iter(words.chain(vec![1; after]));
            let (narrowed, mut back) = (narrowed(&plain), vec![0; plain.len()]);
            prop_assume!(!narrowed.is_empty());
            prop_assert_eq!((widen(&narrowed, &mut back), &back), (Some(()), &plain));
            prop_assert_eq!(widen(&narrowed[..narrowed.len() - 1], &mut back), None);
        }
    }

    #[test]
    fn weights_lose_an_eighth_wherever_they_begin() {
        let weights = Vec::from_iter((0..9000).flat_map(|nth| f64::from(nth).sin().exp().to_le_bytes()));
        for (before, after) in [(0, 0), (3, 4)] {
            let plain = [&vec![9; before][..], &weights, &vec![9; after]].concat();
            assert!((1..plain.len() * 7 / 8).contains(&narrowed(&plain).len()));
        }
    }

    #[test]
    fn a_block_is_laid_out_as_the_format_description_says() {
        let words = (0..256u64).flat_map(|nth| ((1000 + nth) << 32 | nth << 8).to_le_bytes());
        let kept = (0..=255).flat_map(|nth| [0, nth, 0, 0]);
        let lanes = (0..8)
            .flat_map(|word| (0..8).flat_map(move |lane| [0, 8, 16, 24].map(|it| 32 * word + lane + it)));
        let expected = [9].into_iter().chain(kept).chain([232, 3, 0, 0, 8]).chain(lanes);
        assert_eq!(narrowed(&Vec::from_iter([9].into_iter().chain(words))), Vec::from_iter(expected));
    }
}
