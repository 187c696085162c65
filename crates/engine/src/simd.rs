//! The few operations that portable vectors lack. Each gives the bits of its plain twin.

use std::ops::{Deref, DerefMut};
use std::str::FromStr;

use fearless_simd::prelude::*;
use fearless_simd::{Level, f32x16, u32x16};
use serde::{Deserialize, Serialize};

/// Kernels work on this many items at a time.
pub const LANES: usize = 16;

/// Four vectors, worked side by side. The long kernels are chains of dependent operations, and one
/// chain alone would leave half of a core idle.
pub type Wide<V> = [V; 4];
pub const WIDE: usize = 4 * LANES;

/// `[make(0), make(1), make(2), make(3)]`. Unlike `array::from_fn`, it is sure to be inlined.
macro_rules! wide {
    (|$i:ident| $make:expr) => {
        [
            {
                let $i = 0;
                $make
            },
            {
                let $i = 1;
                $make
            },
            {
                let $i = 2;
                $make
            },
            {
                let $i = 3;
                $make
            },
        ]
    };
}
pub(crate) use wide;

/// A buffer in which no vector straddles two cache lines.
#[repr(align(64))]
pub struct Aligned<T>(pub T);

impl<T> Deref for Aligned<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T> DerefMut for Aligned<T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.0
    }
}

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
            #[cfg(target_arch = "x86_64")]
            Self::Best => x86::avx512().map_or(Level::new(), Level::Avx512),
            #[cfg(not(target_arch = "x86_64"))]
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

/// `table[index % 32]` in each lane. With AVX-512 the table fits in two registers.
#[inline(always)]
pub fn lookup<S: Simd>(table: &[u32; 32], index: u32x16<S>) -> u32x16<S> {
    let simd = index.simd;
    #[cfg(target_arch = "x86_64")]
    if let Some(avx512) = simd.level().as_avx512() {
        return u32x16::load_array(simd, x86::lookup(avx512, table, index.to_array()));
    }
    let index = (index & 31).to_array();
    u32x16::from_fn(simd, |lane| table[index[lane] as usize % 32])
}

/// 32 rows of four numbers, held both ways round since CPUs differ in which they read faster.
pub struct Table {
    /// Padded, so that any byte is a valid start.
    rows: Aligned<[f32; 260]>,
    columns: Aligned<[[u32; 32]; 4]>,
}

impl Table {
    pub fn new(rows: [[f32; 4]; 32]) -> Self {
        let columns = std::array::from_fn(|column| rows.map(|row| row[column].to_bits()));
        Self { rows: Aligned(std::array::from_fn(|at| rows[at / 4 % 32][at % 4])), columns: Aligned(columns) }
    }

    /// The four numbers of row `index % 32`, in each lane.
    #[inline(always)]
    pub fn rows<S: Simd>(&self, index: u32x16<S>) -> [f32x16<S>; 4] {
        let simd = index.simd;
        #[cfg(target_arch = "x86_64")]
        if simd.level().as_avx512().is_some() {
            return wide!(|column| f32x16::from_bits(lookup(&self.columns[column], index)));
        } else if let Some(avx2) = simd.level().as_avx2() {
            // Through memory: taking lanes out of a register one by one is slower.
            let index = std::hint::black_box(((index & 31) << 2).to_array());
            let (low, high) =
                (x86::rows(avx2, &self.rows, &index[..8]), x86::rows(avx2, &self.rows, &index[8..]));
            return wide!(
                |column| simd.combine_f32x8(low[column].simd_into(simd), high[column].simd_into(simd))
            );
        }
        let index = index.to_array();
        wide!(|column| f32x16::from_fn(simd, |lane| self.rows[index[lane] as usize % 32 * 4 + column]))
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

/// The four vectors that start at `items[at]`.
#[inline(always)]
pub fn load_wide<S: Simd>(simd: S, items: &[u32], at: usize) -> Wide<u32x16<S>> {
    let items = &items[at..at + WIDE];
    wide!(|i| load(simd, items, i * LANES))
}

/// Writes four vectors from `items[at]` on.
#[inline(always)]
pub fn store_wide<S: Simd>(vectors: Wide<u32x16<S>>, items: &mut [u32], at: usize) {
    let items = &mut items[at..at + WIDE];
    wide!(|i| store(vectors[i], items, i * LANES));
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use fearless_simd::prelude::*;
    use fearless_simd::{Avx512, f32x4, f32x8, kernel, u32x16};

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
        pub fn rows(simd: Avx2, rows: &[f32; 260], starts: &[u32]) -> [[f32; 8]; 4] {
            let row =
                |lane: usize| f32x4::from_slice(simd, &rows[usize::from(starts[lane] as u8)..][..4]).into();
            let [a, b, c, d] = wide!(|lane| _mm256_set_m128(row(lane + 4), row(lane)));
            let (front_ab, front_cd) = (_mm256_unpacklo_ps(a, b), _mm256_unpacklo_ps(c, d));
            let (back_ab, back_cd) = (_mm256_unpackhi_ps(a, b), _mm256_unpackhi_ps(c, d));
            let columns = [
                _mm256_shuffle_ps::<0x44>(front_ab, front_cd),
                _mm256_shuffle_ps::<0xee>(front_ab, front_cd),
                _mm256_shuffle_ps::<0x44>(back_ab, back_cd),
                _mm256_shuffle_ps::<0xee>(back_ab, back_cd),
            ];
            wide!(|column| f32x8::simd_from(simd, columns[column]).to_array())
        }
    );
}
