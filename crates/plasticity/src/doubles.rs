//! Several vectors of doubles that are computed side by side.
//!
//! A power or an exponential is a long chain of operations, each of which waits for the one before. One chain leaves most of a
//! core idle, and the core does not look far enough ahead to begin the next. So each operation is done on four vectors in turn.

use std::ops::{Add, Div, Mul, Neg, Sub};

use fearless_simd::prelude::*;
use ranvier_simd::unrolled;

/// The most lanes that [`Doubles`] have on any CPU. The columns that kernels get are in whole multiples of this.
pub const LANES: usize = 32;

/// Four of the CPU's own vectors.
#[derive(Clone, Copy)]
pub struct Doubles<S: Simd> {
    simd: S,
    vectors: [S::f64s; 4],
}

impl<S: Simd> Doubles<S> {
    /// The number of lanes, which divides [`LANES`].
    pub const LEN: usize = 4 * S::f64s::LEN;

    #[inline(always)]
    pub fn splat(simd: S, value: f64) -> Self {
        Self { simd, vectors: [S::f64s::splat(simd, value); 4] }
    }

    /// The first [`Self::LEN`] of some `values`.
    #[inline(always)]
    pub fn load(simd: S, values: &[f64]) -> Self {
        let (values, width) = (&values[..Self::LEN], S::f64s::LEN);
        let vectors =
            unrolled!(for nth in [0, 1, 2, 3] S::f64s::from_slice(simd, &values[nth * width..][..width]));
        Self { simd, vectors }
    }

    /// The same for whole `numbers`, each of which counts as no more than `most`.
    #[inline(always)]
    pub fn load_capped(simd: S, numbers: &[u32], most: u32) -> Self {
        let mut values = [0.0; LANES];
        for (value, &number) in values.iter_mut().zip(&numbers[..Self::LEN]) {
            *value = f64::from(number.min(most) as i32);
        }
        Self::load(simd, &values)
    }

    #[inline(always)]
    pub fn store(self, values: &mut [f64]) {
        let (values, width) = (&mut values[..Self::LEN], S::f64s::LEN);
        unrolled!(for nth in [0, 1, 2, 3] self.vectors[nth].store_slice(&mut values[nth * width..][..width]));
    }

    /// A `value` in all of as many lanes.
    #[inline(always)]
    pub fn each(self, value: f64) -> Self {
        Self::splat(self.simd, value)
    }

    /// Applies a short `function` to one vector after the other.
    #[inline(always)]
    pub fn map(self, function: impl Fn(S::f64s) -> S::f64s) -> Self {
        Self { vectors: unrolled!(for nth in [0, 1, 2, 3] function(self.vectors[nth])), ..self }
    }

    /// The same with a second argument.
    #[inline(always)]
    pub fn zip(self, other: Self, function: impl Fn(S::f64s, S::f64s) -> S::f64s) -> Self {
        let vectors = unrolled!(for nth in [0, 1, 2, 3] function(self.vectors[nth], other.vectors[nth]));
        Self { vectors, ..self }
    }

    /// `self * factor + addend`, rounded once.
    #[inline(always)]
    pub fn mul_add(self, factor: Self, addend: Self) -> Self {
        #[cfg(target_arch = "x86_64")]
        if self.simd.level().as_avx2().is_none() {
            return self.emulated_mul_add(factor, addend);
        }
        self.fused_mul_add(factor, addend)
    }

    /// Without an instruction for it, it is long. A copy at each use would take minutes to compile.
    #[cfg(target_arch = "x86_64")]
    #[inline(never)]
    fn emulated_mul_add(self, factor: Self, addend: Self) -> Self {
        self.fused_mul_add(factor, addend)
    }

    #[inline(always)]
    fn fused_mul_add(self, factor: Self, addend: Self) -> Self {
        let vectors = unrolled!(for nth in [0, 1, 2, 3] {
            self.vectors[nth].mul_add_precise(factor.vectors[nth], addend.vectors[nth])
        });
        Self { vectors, ..self }
    }

    /// Its lanes where `lesser` is below `greater`, and those of `otherwise` elsewhere.
    #[inline(always)]
    pub fn where_below(self, [lesser, greater]: [Self; 2], otherwise: Self) -> Self {
        let vectors = unrolled!(for nth in [0, 1, 2, 3] {
            lesser.vectors[nth]
                .simd_lt(greater.vectors[nth])
                .select(self.vectors[nth], otherwise.vectors[nth])
        });
        Self { vectors, ..self }
    }

    #[inline(always)]
    pub fn abs(self) -> Self {
        Self { vectors: unrolled!(for nth in [0, 1, 2, 3] self.vectors[nth].abs()), ..self }
    }
}

macro_rules! operators {
    ($($name:ident $method:ident),*) => {$(
        impl<S: Simd> $name for Doubles<S> {
            type Output = Self;

            #[inline(always)]
            fn $method(self, other: Self) -> Self {
                let vectors = unrolled!(for nth in [0, 1, 2, 3] self.vectors[nth].$method(other.vectors[nth]));
                Self { vectors, ..self }
            }
        }

        impl<S: Simd> $name<f64> for Doubles<S> {
            type Output = Self;

            #[inline(always)]
            fn $method(self, other: f64) -> Self {
                self.$method(self.each(other))
            }
        }
    )*};
}

operators!(Add add, Sub sub, Mul mul, Div div);

impl<S: Simd> Neg for Doubles<S> {
    type Output = Self;

    #[inline(always)]
    fn neg(self) -> Self {
        Self { vectors: unrolled!(for nth in [0, 1, 2, 3] -self.vectors[nth]), ..self }
    }
}
