//! Elementary functions, made of additions, multiplications and operations on bits. Those of a system's library differ
//! between systems in the last bit, and cannot work on vectors.
//!
//! Each reduces its argument to a small range, and sums a series there. A `FUSED` one is as accurate and a third
//! quicker, but has other last bits. The plain ones also decide the synapses of spatial models, which stores do not hold.

use std::f64::consts::{FRAC_1_PI, FRAC_1_SQRT_2, FRAC_PI_2, LOG2_E};

use ranvier_jit::Binary::{AddBits, And, Greater, Lesser, Xor};
use ranvier_jit::Unary::{Floor, ShiftLeft, ShiftRight, Sqrt};
use ranvier_jit::{Term, Vector};

/// Adding this rounds a number to a whole one, and leaves that in the low bits of the sum.
const ROUNDER: f64 = (3u64 << 51) as f64;
/// ln 2 and π, in parts. All but the last have so few bits that their products with a whole number are exact.
const LN_2: [f64; 2] = [0.693_147_180_369_123_8, 1.908_214_929_270_587_7e-10];
const PI: [f64; 3] = [3.141_592_621_803_283_7, 3.178_650_942_459_171_3e-8, 1.224_646_799_147_353_2e-16];
/// Above this `exp` gives infinity, and below its negative 0. That keeps clear of the slow subnormal numbers.
const LARGEST_EXPONENT: f64 = 708.0;

/// Whole powers up to this are worked out by multiplying.
pub const HIGHEST_WHOLE_POWER: u32 = 64;
/// Neighbouring numbers of this size are an eighth apart, so their sines mean nothing.
const LARGEST_ANGLE: f64 = 1e15;

/// `1 / n!` for each `n`.
const INVERSE_FACTORIALS: [f64; 22] = {
    let (mut inverses, mut factorial, mut n) = ([1.0; 22], 1.0, 1);
    while n < inverses.len() {
        factorial *= n as f64;
        inverses[n] = 1.0 / factorial;
        n += 1;
    }
    inverses
};

/// `a * b + c`, rounded once if it is `FUSED` and else twice.
#[inline(always)]
fn product_plus<const FUSED: bool, V: Vector>(a: V, b: impl Term<V>, c: impl Term<V>) -> V {
    if FUSED { a.fused(b, c) } else { a * b.like(a) + c.like(a) }
}

/// The polynomial in `x` whose coefficients are `coefficient` at these places, from the highest power down.
macro_rules! horner {
    ($is_fused:tt, $x:expr, |$n:ident| $coefficient:expr; $highest:literal $($lower:literal)*) => {{
        let coefficient = |$n: usize| $coefficient;
        let sum = $x.constant(coefficient($highest));
        $(let sum = product_plus::<$is_fused, V>(sum, $x, coefficient($lower));)*
        sum
    }};
}

/// Gives 0 in place of a subnormal number.
#[inline(always)]
pub fn exp<V: Vector>(x: V) -> V {
    let (scale, excess) = split_exp::<false, V>(x);
    saturate(x, (excess + 1.0) * scale, 0.0)
}

/// The `exp` of solvers. Their stages wait for each other, so few of its operations do.
#[inline(always)]
pub fn fused_exp<V: Vector>(x: V) -> V {
    /// The polynomial that equals `(exp(r) - 1 - r) / r²` at Chebyshev's nodes within half of ln 2, from its lowest power up.
    const SERIES: [f64; 10] = [
        0.5000000000000001,
        0.16666666666666669,
        0.041666666666624136,
        0.008333333333330063,
        0.001388888891720967,
        0.00019841269863050506,
        2.4801521302241082e-05,
        2.7557268464831627e-06,
        2.7620085455018414e-07,
        2.510038319586702e-08,
    ];
    // At these ends the scale is 0 and infinity. A NaN passes.
    let x = x.constant(710.0).binary(Lesser, x.constant(-709.0).binary(Greater, x));
    let rounded = x.fused(LOG2_E, ROUNDER + 1023.0);
    let (doublings, scale) = (rounded - (ROUNDER + 1023.0), rounded.unary(ShiftLeft(52)));
    let r = doublings.fused(-LN_2[1], doublings.fused(-LN_2[0], x));
    let (square, [c0, c1, c2, c3, c4, c5, c6, c7, c8, c9]) = (r * r, SERIES);
    let low = r.fused(c3, c2).fused(square, r.fused(c1, c0));
    let middle = r.fused(c7, c6).fused(square, r.fused(c5, c4));
    let series = r.fused(c9, c8).fused(square * square, middle).fused(square * square, low);
    (series.fused(square, r) + 1.0) * scale
}

#[inline(always)]
pub fn expm1<const FUSED: bool, V: Vector>(x: V) -> V {
    let (scale, excess) = split_exp::<FUSED, V>(x);
    saturate(x, product_plus::<FUSED, V>(excess, scale, scale - 1.0), -1.0)
}

/// `exp(x)` as `scale * (1 + excess)`, where the scale is the nearest power of two.
#[inline(always)]
fn split_exp<const FUSED: bool, V: Vector>(x: V) -> (V, V) {
    let rounded = product_plus::<FUSED, V>(x, LOG2_E, ROUNDER);
    let (doublings, scale) =
        (rounded - ROUNDER, rounded.binary(AddBits, f64::from_bits(1023)).unary(ShiftLeft(52)));
    let r = product_plus::<FUSED, V>(doublings, -LN_2[0], x);
    let r = product_plus::<FUSED, V>(doublings, -LN_2[1], r);
    // Odd and even powers are summed apart, which halves the chain of operations that wait for each other.
    let square = r * r;
    let even = horner!(FUSED, square, |n| INVERSE_FACTORIALS[n]; 12 10 8 6 4 2);
    let odd = horner!(FUSED, square, |n| INVERSE_FACTORIALS[n]; 13 11 9 7 5 3);
    (scale, product_plus::<FUSED, V>(product_plus::<FUSED, V>(odd, r, even), square, r))
}

#[inline(always)]
fn saturate<V: Vector>(x: V, value: V, least: f64) -> V {
    x.below(-LARGEST_EXPONENT).select(least, x.above(LARGEST_EXPONENT).select(f64::INFINITY, value))
}

/// Subnormal numbers count as 0.
#[inline(always)]
pub fn log<const FUSED: bool, V: Vector>(x: V) -> V {
    // x = 2^doublings * (1 + f), with 1 + f between the roots of a half and of two.
    const FRACTION: u64 = (1 << 52) - 1;
    let shifted = x.binary(AddBits, f64::from_bits(1f64.to_bits() - FRAC_1_SQRT_2.to_bits()));
    let doublings = shifted.unary(ShiftRight(52)).binary(AddBits, ROUNDER) - (ROUNDER + 1023.0);
    let f = shifted.binary(And, f64::from_bits(FRACTION)).binary(AddBits, FRAC_1_SQRT_2) - 1.0;
    // log(1 + f) = 2 atanh(s) = 2s + s * series, and 2s = f - s f.
    let s = f / (f + 2.0);
    let square = s * s;
    let series = horner!(FUSED, square, |n| 2.0 / n as f64; 21 19 17 15 13 11 9 7 5 3) * square;
    let value = doublings * LN_2[0] + (f - (s * (f - series) - doublings * LN_2[1]));

    let value = x.below(f64::INFINITY).select(value, x);
    let value = x.below(f64::MIN_POSITIVE).select(f64::NEG_INFINITY, value);
    x.below(0.0).select(f64::NAN, value)
}

/// IEEE arithmetic defines `%` to the last bit, so it is the same on every system.
pub fn remainder(a: f64, b: f64) -> f64 {
    let truncated = a % b;
    let has_wrong_sign = (truncated < 0.0 && b > 0.0) || (truncated > 0.0 && b < 0.0);
    if has_wrong_sign { truncated + b } else { truncated }
}

/// As in C, a negative base needs a whole exponent. Small whole exponents are worked out by multiplying, which makes
/// `2**3` exactly 8.
#[inline(always)]
pub fn power<V: Vector>(base: V, exponent: V) -> V {
    let (one, size) = (base.constant(1.0), exponent.magnitude());
    let (mut product, mut rest) = (one, size);
    for bit in (0..=HIGHEST_WHOLE_POWER.ilog2()).rev() {
        let (square, value) = (product * product, f64::from(1 << bit));
        let is_set = rest.at_least(value);
        (product, rest) = (is_set.select(square * base, square), is_set.select(rest - value, rest));
    }
    let product = exponent.below(0.0).select(one / product, product);

    let is_whole = size.unary(Floor).equals(size);
    let is_even = (size * 0.5).unary(Floor).equals(size * 0.5);
    let general = exp(log::<false, V>(is_whole.select(base.magnitude(), base)) * exponent);
    let general = base.at_least(0.0).select(general, is_even.select(general, -general));
    is_whole.select(size.at_most(f64::from(HIGHEST_WHOLE_POWER)).select(product, general), general)
}

#[inline(always)]
pub fn arctan<V: Vector>(x: V) -> V {
    let size = x.magnitude();
    let is_steep = size.above(1.0);
    let mut tangent = is_steep.select(x.constant(1.0) / size, size);
    // Each pass halves the angle, which ends up below π/16.
    for _ in 0..2 {
        tangent = tangent / ((tangent * tangent + 1.0).unary(Sqrt) + 1.0);
    }
    let minus_square = -(tangent * tangent);
    let series =
        horner!(false, minus_square, |n| 1.0 / n as f64; 23 21 19 17 15 13 11 9 7 5 3) * minus_square;
    let angle = (series * tangent + tangent) * 4.0;
    let angle = is_steep.select(-angle + FRAC_PI_2, angle);
    x.below(0.0).select(-angle, angle)
}

#[inline(always)]
pub fn sin<V: Vector>(x: V) -> V {
    shifted_sin(x, 0.0)
}

#[inline(always)]
pub fn cos<V: Vector>(x: V) -> V {
    shifted_sin(x, 0.5)
}

/// `sin(x + shift * π)`. Beyond 10⁸ its error grows to that of `x` itself.
#[inline(always)]
fn shifted_sin<V: Vector>(x: V, shift: f64) -> V {
    let rounded = x * FRAC_1_PI + shift + ROUNDER;
    let half_turns = rounded - ROUNDER - shift;
    let r = x - half_turns * PI[0] - half_turns * PI[1] - half_turns * PI[2];
    let minus_square = -(r * r);
    let sine =
        horner!(false, minus_square, |n| INVERSE_FACTORIALS[n]; 21 19 17 15 13 11 9 7 5 3) * minus_square * r
            + r;
    // Each half turn changes the sign.
    let sine = sine.binary(Xor, rounded.unary(ShiftLeft(63)));
    x.magnitude().above(LARGEST_ANGLE).select(f64::NAN, sine)
}

#[cfg(test)]
mod tests {
    use crate::machine::Operation::{FusedExp, FusedInverseExprel, FusedLog};

    /// No expression names these, so the tests of the language cannot reach them one by one.
    #[test]
    fn fused_functions_are_right_to_the_last_few_bits() {
        for x in (1..20_000).map(|n| 80.0 * (f64::from(n) * 0.618_033_988_749_894_8).fract() - 40.0) {
            let power = libm::exp(x);
            for (operation, at, wanted, most_epsilons) in [
                (FusedExp, x, power, 1.5),
                (FusedInverseExprel, x, x / libm::expm1(x), 3.0),
                (FusedLog, power, libm::log(power), 1.5),
            ] {
                let error = operation.apply([at; 3], &[]) / wanted - 1.0;
                assert!(error.abs() <= most_epsilons * f64::EPSILON, "{operation:?} at {at}: {error}");
            }
        }
    }
}
