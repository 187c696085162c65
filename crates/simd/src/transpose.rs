//! Turning records of numbers into columns, and back.

use fearless_simd::prelude::*;

/// Swaps the rows and the columns of a `square`.
#[inline(always)]
pub fn transposed<S: Simd>(_simd: S, square: [[f64; 4]; 4]) -> [[f64; 4]; 4] {
    #[cfg(target_arch = "x86_64")]
    if let Some(avx2) = _simd.level().as_avx2() {
        return x86::transposed(avx2, square);
    }
    std::array::from_fn(|column| square.map(|row| row[column]))
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use fearless_simd::prelude::*;
    use fearless_simd::{f64x4, kernel};

    kernel!(
        #[inline(always)]
        pub fn transposed(simd: Avx2, square: [[f64; 4]; 4]) -> [[f64; 4]; 4] {
            let [a, b, c, d] =
                crate::unrolled!(for row in [0, 1, 2, 3] f64x4::load_array(simd, square[row]).into());
            let (even_ab, even_cd) = (_mm256_unpacklo_pd(a, b), _mm256_unpacklo_pd(c, d));
            let (odd_ab, odd_cd) = (_mm256_unpackhi_pd(a, b), _mm256_unpackhi_pd(c, d));
            let columns = [
                _mm256_permute2f128_pd::<0x20>(even_ab, even_cd),
                _mm256_permute2f128_pd::<0x20>(odd_ab, odd_cd),
                _mm256_permute2f128_pd::<0x31>(even_ab, even_cd),
                _mm256_permute2f128_pd::<0x31>(odd_ab, odd_cd),
            ];
            crate::unrolled!(for column in [0, 1, 2, 3] f64x4::simd_from(simd, columns[column]).to_array())
        }
    );
}
