//! Repeating each of some items over a stretch of lanes.

use fearless_simd::prelude::*;
use fearless_simd::u32x16;

use crate::LANES;

/// A product with this adds each byte to all higher ones.
const RUNNING_SUM: u64 = 0x0101_0101_0101_0101;

/// Says which item each lane of a vector gets.
#[derive(Clone, Copy)]
pub struct Spreader {
    /// For each half of the vector, a byte for each lane: how many stretches of that half have ended with it or before.
    ended: [u64; 2],
}

impl Spreader {
    /// The `marks` are 1 for each lane that is the last of its item, and else 0.
    #[inline(always)]
    pub fn new(marks: &[u8; LANES]) -> Self {
        let halves = marks.as_chunks().0;
        Self {
            ended: crate::unrolled!(for half in [0, 1] u64::from_le_bytes(halves[half]).wrapping_mul(RUNNING_SUM)),
        }
    }

    /// How many items have their last lanes in this vector.
    #[inline(always)]
    pub fn passed(self) -> usize {
        ((self.ended[0] >> 56) + (self.ended[1] >> 56)) as usize
    }

    /// The vector that begins with the first of `items`, of which there have to be two vectors.
    #[inline(always)]
    pub fn spread<S: Simd>(self, simd: S, items: &[u32]) -> u32x16<S> {
        let items = &items[..2 * LANES];
        let in_low = (self.ended[0] >> 56) as usize % LANES;
        let [low, high] = [self.ended[0] << 8, self.ended[1] << 8];
        let whole = [low, high + in_low as u64 * RUNNING_SUM];
        #[cfg(target_arch = "x86_64")]
        if let Some(avx512) = simd.level().as_avx512() {
            return u32x16::load_array(simd, x86::pick_16(avx512, items, whole));
        } else if let Some(avx2) = simd.level().as_avx2() {
            let (low, high) = (x86::pick_8(avx2, items, low), x86::pick_8(avx2, &items[in_low..], high));
            return simd.combine_u32x8(low.simd_into(simd), high.simd_into(simd));
        }
        u32x16::from_fn(simd, |lane| items[usize::from(whole[lane / 8].to_le_bytes()[lane % 8]) % LANES])
    }
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use fearless_simd::prelude::*;
    use fearless_simd::{kernel, u32x8, u32x16};

    kernel!(
        #[inline(always)]
        pub fn pick_16(simd: Avx512, items: &[u32], places: [u64; 2]) -> [u32; 16] {
            let places = _mm512_cvtepu8_epi32(_mm_set_epi64x(places[1] as i64, places[0] as i64));
            let items = u32x16::from_slice(simd, &items[..16]).into();
            u32x16::simd_from(simd, _mm512_permutexvar_epi32(places, items)).to_array()
        }
    );

    kernel!(
        #[inline(always)]
        pub fn pick_8(simd: Avx2, items: &[u32], places: u64) -> [u32; 8] {
            let places = _mm256_cvtepu8_epi32(_mm_cvtsi64_si128(places as i64));
            let items = u32x8::from_slice(simd, &items[..8]).into();
            u32x8::simd_from(simd, _mm256_permutevar8x32_epi32(items, places)).to_array()
        }
    );
}
