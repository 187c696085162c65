//! The operations that are written with the intrinsics of AVX2 and AVX-512.

use std::arch::asm;
use std::arch::x86_64::*;
use std::sync::atomic::AtomicU64;

use fearless_simd::prelude::*;
use fearless_simd::{Avx512, f32x4, f32x8, f64x8, i16x32, i64x8, kernel, u8x64, u32x8, u32x16};

use crate::unrolled;

/// The library's own detection also asks for `xsaves`, which many virtual machines hide.
pub fn avx512() -> Option<Avx512> {
    macro_rules! detected {
        ($($feature:tt)*) => { $(std::arch::is_x86_feature_detected!($feature))&&* };
    }
    let present = detected!(
        "adx" "aes" "avx512bitalg" "avx512bw" "avx512cd" "avx512dq" "avx512f" "avx512ifma" "avx512vbmi"
        "avx512vbmi2" "avx512vl" "avx512vnni" "avx512vpopcntdq" "bmi1" "bmi2" "cmpxchg16b" "fma" "fxsr"
        "gfni" "lzcnt" "movbe" "pclmulqdq" "popcnt" "rdrand" "rdseed" "sha" "vaes" "vpclmulqdq" "xsave"
        "xsavec" "xsaveopt"
    );
    #[expect(unsafe_code, reason = "the safe twin, `Level::new`, would fall back to AVX2")]
    // SAFETY: these are all the features of the token but `xsaves`. Its instructions belong to the
    // operating system, and a compiler emits them only for their own intrinsics.
    present.then(|| unsafe { Avx512::assume_supported() })
}

kernel!(
    #[inline(always)]
    pub fn lookup(simd: Avx512, table: &[u32; 32], index: [u32; 16]) -> [u32; 16] {
        let low = u32x16::from_slice(simd, &table[..16]).into();
        let high = u32x16::from_slice(simd, &table[16..]).into();
        let index = u32x16::load_array(simd, index).into();
        u32x16::simd_from(simd, _mm512_permutex2var_epi32(low, index, high)).to_array()
    }
);

kernel!(
    #[inline(always)]
    pub fn lookup_halves(simd: Avx512, table: &[i16], index: [i16; 32]) -> [i16; 32] {
        let (table, index) = (i16x32::from_slice(simd, &table[..32]), i16x32::load_array(simd, index));
        i16x32::simd_from(simd, _mm512_permutexvar_epi16(index.into(), table.into())).to_array()
    }
);

kernel!(
    #[inline(always)]
    pub fn lookup_in_quarters(simd: Avx2, table: &[u32; 32], index: [u32; 16]) -> [u32; 16] {
        let quarters = unrolled!(for at in [0, 8, 16, 24] u32x8::from_slice(simd, &table[at..at + 8]).into());
        let mut items = [0; 16];
        for at in [0, 8] {
            let index = u32x8::from_slice(simd, &index[at..at + 8]).into();
            let [a, b, c, d] = unrolled!(for quarter in [0, 1, 2, 3] _mm256_castsi256_ps(_mm256_permutevar8x32_epi32(quarters[quarter], index)));
            // A blend looks at the top bit of each lane.
            let is_odd = _mm256_castsi256_ps(_mm256_slli_epi32::<28>(index));
            let is_upper = _mm256_castsi256_ps(_mm256_slli_epi32::<27>(index));
            let picked =
                _mm256_blendv_ps(_mm256_blendv_ps(a, b, is_odd), _mm256_blendv_ps(c, d, is_odd), is_upper);
            u32x8::simd_from(simd, _mm256_castps_si256(picked)).store_slice(&mut items[at..at + 8]);
        }
        items
    }
);

kernel!(
    #[inline(always)]
    pub fn gather(simd: Avx512, table: &[u32], index: [u32; 16]) -> [u32; 16] {
        let last =
            i32::try_from(table.len()).ok().filter(|&len| len > 0).expect("a table has some items") - 1;
        let index = u32x16::load_array(simd, index).min(last as u32).into();
        #[expect(unsafe_code, reason = "the compiler does not turn the safe twin's 16 loads into a gather")]
        // SAFETY: no index is negative or beyond the table's last item.
        let items = unsafe { _mm512_i32gather_epi32::<4>(index, table.as_ptr().cast()) };
        u32x16::simd_from(simd, items).to_array()
    }
);

kernel!(
    #[inline(always)]
    pub fn gather_shared(simd: Avx512, table: &[AtomicU64], index: [u32; 8]) -> [f64; 8] {
        let last =
            i32::try_from(table.len()).ok().filter(|&len| len > 0).expect("a table has some items") - 1;
        let index: __m256i = u32x8::load_array(simd, index).min(last as u32).into();
        let items: __m512d;
        #[expect(unsafe_code, reason = "the intrinsic's loads would not count as atomic")]
        // SAFETY: no index is negative or beyond the table's last item. Each item is read as by a relaxed load.
        unsafe {
            asm!(
                "kxnorw {all}, k0, k0",
                "vpxord {items}, {items}, {items}",
                "vgatherdpd {items} {{{all}}}, [{table} + 8*{index}]",
                all = out(kreg) _,
                items = out(zmm_reg) items,
                index = in(ymm_reg) index,
                table = in(reg) table.as_ptr(),
                options(nostack, readonly, preserves_flags),
            );
        }
        f64x8::simd_from(simd, items).to_array()
    }
);

kernel!(
    #[inline(always)]
    pub fn round(simd: Avx512, numbers: [f32; 16], offset: i64) -> [i64; 16] {
        let mut rounded = [0; 16];
        for at in [0, 8] {
            let half = f32x8::from_slice(simd, &numbers[at..at + 8]).into();
            (i64x8::simd_from(simd, _mm512_cvtps_epi64(half)) + offset).store_slice(&mut rounded[at..at + 8]);
        }
        rounded
    }
);

kernel!(
    #[inline(always)]
    pub fn rows(simd: Avx2, rows: &[f32; 260], starts: &[u32]) -> [[f32; 8]; 4] {
        let row = |lane: usize| f32x4::from_slice(simd, &rows[usize::from(starts[lane] as u8)..][..4]).into();
        let [a, b, c, d] = unrolled!(for lane in [0, 1, 2, 3] _mm256_set_m128(row(lane + 4), row(lane)));
        let (front_ab, front_cd) = (_mm256_unpacklo_ps(a, b), _mm256_unpacklo_ps(c, d));
        let (back_ab, back_cd) = (_mm256_unpackhi_ps(a, b), _mm256_unpackhi_ps(c, d));
        let columns = [
            _mm256_shuffle_ps::<0x44>(front_ab, front_cd),
            _mm256_shuffle_ps::<0xee>(front_ab, front_cd),
            _mm256_shuffle_ps::<0x44>(back_ab, back_cd),
            _mm256_shuffle_ps::<0xee>(back_ab, back_cd),
        ];
        unrolled!(for column in [0, 1, 2, 3] f32x8::simd_from(simd, columns[column]).to_array())
    }
);

kernel!(
    /// Eight records, of which `front` and `back` are the first and the last 64 bytes. The `picks` say which of those 128 bytes
    /// make their words and their doubles.
    #[inline(always)]
    pub fn unpack(simd: Avx512, front: &[u8], back: &[u8], picks: &[[u8; 64]; 2]) -> ([u32; 8], [f64; 8]) {
        let (front, back) = (u8x64::from_slice(simd, front).into(), u8x64::from_slice(simd, back).into());
        let words = _mm512_permutex2var_epi8(front, u8x64::load_array(simd, picks[0]).into(), back);
        let doubles = _mm512_permutex2var_epi8(front, u8x64::load_array(simd, picks[1]).into(), back);
        (
            u32x8::simd_from(simd, _mm512_castsi512_si256(words)).to_array(),
            f64x8::simd_from(simd, _mm512_castsi512_pd(doubles)).to_array(),
        )
    }
);
