//! The few operations that portable vectors lack. Each gives the bits of its plain twin.

use std::str::FromStr;

use fearless_simd::prelude::*;
use fearless_simd::{Level, u32x16};
use serde::{Deserialize, Serialize};

/// Kernels work on this many items at a time.
pub const LANES: usize = 16;

/// The widest instructions that kernels may use. All give the same results.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Instructions {
    /// The best that the CPU has, up to AVX-512.
    #[default]
    Best,
    /// At most AVX2.
    Avx2,
    /// Those that every CPU of its family has.
    Portable,
}

impl Instructions {
    pub(crate) fn level(self) -> Level {
        match self {
            Self::Best => Level::new(),
            #[cfg(target_arch = "x86_64")]
            Self::Avx2 => Level::new().as_avx2().map_or(Level::baseline(), Level::Avx2),
            _ => Level::baseline(),
        }
    }
}

impl FromStr for Instructions {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        match name {
            "best" => Ok(Self::Best),
            "avx2" => Ok(Self::Avx2),
            "portable" => Ok(Self::Portable),
            _ => Err("choose best, avx2 or portable"),
        }
    }
}

/// `table[index % 32]` in each lane. The table fits in registers, which beats a gather severalfold.
#[inline(always)]
pub fn lookup<S: Simd>(table: &[u32; 32], index: u32x16<S>) -> u32x16<S> {
    let simd = index.simd;
    #[cfg(target_arch = "x86_64")]
    if let Some(avx512) = simd.level().as_avx512() {
        return u32x16::load_array(simd, x86::lookup_avx512(avx512, table, index.to_array()));
    } else if let Some(avx2) = simd.level().as_avx2() {
        let (low, high) = index.split();
        let low = x86::lookup_avx2(avx2, table, low.to_array()).simd_into(simd);
        return simd.combine_u32x8(low, x86::lookup_avx2(avx2, table, high.to_array()).simd_into(simd));
    }
    u32x16::load_array(simd, index.to_array().map(|index| table[index as usize % 32]))
}

/// Asks for the cache line of `items[index]`, which need not exist. Its safe twin does nothing.
#[inline(always)]
pub fn prefetch<T>(items: &[T], index: usize) {
    let _line = items.as_ptr().wrapping_add(index);
    #[cfg(target_arch = "x86_64")]
    #[expect(unsafe_code, reason = "the standard library has no safe prefetch yet")]
    // SAFETY: every x86-64 CPU has SSE, and a prefetch neither faults nor changes what a program sees.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(_line.cast());
    }
}

/// `0, 1, .. 15`.
#[inline(always)]
pub fn lane_numbers<S: Simd>(simd: S) -> u32x16<S> {
    u32x16::load_array(simd, [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15])
}

/// The vector that starts at `items[at]`.
#[inline(always)]
pub fn load<S: Simd>(simd: S, items: &[u32], at: usize) -> u32x16<S> {
    u32x16::from_slice(simd, &items[at..at + LANES])
}

/// Writes a vector from `items[at]` on.
#[inline(always)]
pub fn store<S: Simd>(vector: u32x16<S>, items: &mut [u32], at: usize) {
    vector.store_slice(&mut items[at..at + LANES]);
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use fearless_simd::prelude::*;
    use fearless_simd::{f32x8, kernel, u32x8, u32x16};

    kernel!(
        #[inline(always)]
        pub fn lookup_avx512(simd: Avx512, table: &[u32; 32], index: [u32; 16]) -> [u32; 16] {
            let low = u32x16::from_slice(simd, &table[..16]).into();
            let high = u32x16::from_slice(simd, &table[16..]).into();
            let index = u32x16::load_array(simd, index).into();
            u32x16::simd_from(simd, _mm512_permutex2var_epi32(low, index, high)).to_array()
        }
    );

    kernel!(
        #[inline(always)]
        pub fn lookup_avx2(simd: Avx2, table: &[u32; 32], index: [u32; 8]) -> [u32; 8] {
            let index = u32x8::load_array(simd, index).into();
            let quarter = |at: usize| {
                let entries = u32x8::from_slice(simd, &table[at..at + 8]).into();
                _mm256_permutevar8x32_ps(_mm256_castsi256_ps(entries), index)
            };
            let bit_3 = _mm256_castsi256_ps(_mm256_slli_epi32::<28>(index));
            let bit_4 = _mm256_castsi256_ps(_mm256_slli_epi32::<27>(index));
            let low = _mm256_blendv_ps(quarter(0), quarter(8), bit_3);
            let high = _mm256_blendv_ps(quarter(16), quarter(24), bit_3);
            f32x8::simd_from(simd, _mm256_blendv_ps(low, high, bit_4)).to_bits().to_array()
        }
    );
}
