//! Powers, as quick as a synapse needs them. They are made of fused multiplications, which give the same bits on every CPU.
//!
//! Each polynomial interpolates its function at the Chebyshev nodes, and is right to 6 parts in 10¹⁶.

use std::f64::consts::FRAC_1_SQRT_2;

use fearless_simd::prelude::*;

use crate::doubles::Doubles;

/// Adding this rounds a number to a whole one, and leaves that in the low bits of the sum.
const ROUNDER: f64 = (3u64 << 51) as f64;
/// A power below 2 to the minus this counts as 0, which keeps clear of the slow subnormal numbers.
const LARGEST_EXPONENT: f64 = 1000.0;

/// The polynomial in `x` with these coefficients, from the highest power down.
macro_rules! horner {
    ($x:ident; $highest:literal, $($lower:literal),*) => {{
        let sum = $x.each($highest);
        $(let sum = sum.mul_add($x, $x.each($lower));)*
        sum
    }};
}

/// 2 to the power of `x` times a `factor`. That product must lie between -1020 and 1020.
#[inline(always)]
pub(crate) fn exp2<S: Simd>(x: Doubles<S>, factor: f64) -> Doubles<S> {
    let rounded = x.mul_add(x.each(factor), x.each(ROUNDER));
    let rest = x.mul_add(x.each(factor), -(rounded - ROUNDER));
    // Odd and even powers are summed apart, which halves the chain of operations that wait for each other.
    let square = rest * rest;
    let even = horner!(square;
        7.070977866508139e-9, 1.3215451633221434e-6, 1.5403530424776529e-4, 9.618129107618665e-3,
        0.24022650695910075, 1.0);
    let odd = horner!(square;
        1.0205905413765595e-7, 1.5252672924850737e-5, 1.3333558200794592e-3, 0.05550410866465167,
        0.6931471805599462);
    let power = odd.mul_add(rest, even);
    power.zip(
        rounded,
        #[inline(always)]
        |power, rounded| {
            (power.bitcast::<S::u64s>() + (rounded.bitcast::<S::u64s>() << 52)).bitcast::<S::f64s>()
        },
    )
}

/// The binary logarithm of a positive, normal number.
#[inline(always)]
fn log2<S: Simd>(x: Doubles<S>) -> Doubles<S> {
    // x = 2^doublings * m, with m between the roots of a half and of two.
    const FRACTION: u64 = (1 << 52) - 1;
    let shifted = x.map(
        #[inline(always)]
        |x| (x.bitcast::<S::u64s>() + (1f64.to_bits() - FRAC_1_SQRT_2.to_bits())).bitcast::<S::f64s>(),
    );
    let doublings = shifted.map(
        #[inline(always)]
        |it| ((it.bitcast::<S::u64s>() >> 52) + ROUNDER.to_bits()).bitcast::<S::f64s>(),
    ) - (ROUNDER + 1023.0);
    let m = shifted.map(
        #[inline(always)]
        |it| ((it.bitcast::<S::u64s>() & FRACTION) + FRAC_1_SQRT_2.to_bits()).bitcast::<S::f64s>(),
    );
    // The logarithm of m is 2 atanh(s), which is an odd function.
    let s = (m - 1.0) / (m + 1.0);
    let square = s * s;
    let series = horner!(square;
        0.24291815437461847, 0.26144408195618823, 0.3206163931685336, 0.4121984019791472,
        0.5770780172467521, 0.9617966939243336, 2.885390081777927);
    series.mul_add(s, doublings)
}

/// A `base` of 0 or more to an `exponent` of 0 or more. The usual exponents need no logarithm.
#[inline(always)]
pub(crate) fn power<S: Simd>(base: Doubles<S>, exponent: f64) -> Doubles<S> {
    match exponent {
        0.0 => base.each(1.0),
        1.0 => base,
        _ => {
            let doublings = (log2(base) * exponent).map(
                #[inline(always)]
                |it| it.min(LARGEST_EXPONENT),
            );
            let (power, zero) = (exp2(doublings, 1.0), base.each(0.0));
            power
                .where_below([base.each(-LARGEST_EXPONENT), doublings], zero)
                .where_below([base.each(f64::MIN_POSITIVE.next_down()), base], zero)
        }
    }
}

#[cfg(test)]
mod tests {
    use ranvier_simd::{Instructions, dispatch};

    use super::*;

    #[test]
    fn powers_are_right_and_have_the_same_bits_with_any_instructions() {
        for exponent in [1e-3, 0.4, 0.999, 3.0, 200.0] {
            for base in (-4000..300).map(|it| 1.01f64.powi(it)).chain([0.0]) {
                let powers = [Instructions::Best, Instructions::Avx2, Instructions::Portable]
                    .map(|it| {
 let mut lanes = [0.0; crate::LANES];
 dispatch!(it.level(), simd => power(Doubles::splat(simd, base), exponent).store(&mut lanes));
 lanes[0]
});
                assert_eq!(powers, [powers[0]; 3]);
                let exact = base.powf(exponent);
                let allowed = exact * 1e-15 * (1.0 + exponent + exact.max(1e-300).ln().abs()) + 1e-300;
                assert!((powers[0] - exact).abs() <= allowed, "{base}^{exponent} is not {}", powers[0]);
            }
        }
    }
}
