//! Uniform, normal and lognormal quantiles without a table, which AVX2 could only read one lane at a time.
//!
//! A word becomes a number `x` that is uniform between two bounds. For a Gaussian those lie within -1 and 1, and
//! its standard quantile is `√2 erfinv(x)`. That is `x` times a function of `√(1 - x²)`, for which a ratio of two polynomials
//! stands. The result errs by about 10⁻⁴ of itself or of a deviation, and by three times that at its far ends.

use fearless_simd::prelude::*;
use fearless_simd::{f32x16, u32x16};
use ranvier_simd::LANES;

use super::Stage;
use crate::value::normal_cdf;
use crate::{Distribution, Family};

// These are minimax fits, with the coefficients from the constant up.
/// `√2 erfinv(x) / x`. The denominator has a fifth power too, whose coefficient is 1.
const NUMERATOR: [f64; 5] = [3.134_042_72e-7, 6.502_766_15e-4, 0.101_027_418, 1.682_149_1, 2.633_086_86];
const DENOMINATOR: [f32; 5] = [5.236_196_4e-8, 1.333_331_1e-4, 0.025_895_203, 0.598_851_74, 1.900_137_1];
/// 2^t for `t` from -0.5 to 0.5, to within 3e-6.
const EXP2: [f32; 5] = [0.999_999_3, 0.693_121_8, 0.240_247_44, 0.055_917_915, 0.009_570_121];
/// Adding this rounds a number, and leaves it in the low bits of the sum.
const ROUNDER: f32 = (3 << 22) as f32;

#[derive(Clone, Copy)]
pub struct Formula {
    /// `x` is this times the word as a signed number, plus the middle.
    slope: f32,
    middle: f32,
    /// Without it, `x` is the draw.
    gaussian: Option<Gaussian>,
    /// With it, the Gaussian is a power of two, and the draw is the first of these times that, plus the second.
    exponential: Option<[f32; 2]>,
}

#[derive(Clone, Copy)]
struct Gaussian {
    /// Times the standard deviation.
    numerator: [f32; 5],
    mean: f32,
}

impl Formula {
    /// `x` has too few digits for a small part of a Gaussian, and the power of two for a narrow lognormal.
    pub fn suits(distribution: &Distribution) -> bool {
        let is_mostly_kept =
            || matches!(distribution.standard_bounds().map(normal_cdf), [low, high] if high - low >= 0.5);
        match distribution.family {
            Family::Uniform => true,
            Family::Normal { .. } => is_mostly_kept(),
            Family::Lognormal { std, .. } => (0.05..=4.0).contains(&std) && is_mostly_kept(),
            Family::Gamma { .. } => false,
        }
    }

    pub fn is_exponential(distribution: &Distribution) -> bool {
        matches!(distribution.family, Family::Lognormal { .. })
    }

    /// In multiples of `unit`, from `origin` on.
    pub fn new(distribution: &Distribution, unit: f64, origin: f64) -> Self {
        let (sign, offset) = (if distribution.negative { -1.0 } else { 1.0 }, distribution.offset);
        let in_units = |x: f64| (offset + sign * x) / unit - origin;
        let gaussian = |mean: f64, std: f64| {
            let [low, high] = distribution.standard_bounds().map(x_of_bound);
            let mut formula = Self::uniform(if distribution.negative { [high, low] } else { [low, high] });
            // The logarithm needs `x` to stay short of -1 and 1, however it is rounded.
            while [i32::MIN, i32::MAX].iter().any(|&end| formula.at(end.cast_unsigned()).abs() >= 1.0) {
                formula.slope *= 1f32.next_down();
            }
            let numerator = NUMERATOR.map(|coefficient| (coefficient * std) as f32);
            Self { gaussian: Some(Gaussian { numerator, mean: mean as f32 }), ..formula }
        };
        match distribution.family {
            Family::Normal { mean, std } => gaussian(in_units(mean), sign * std / unit),
            Family::Lognormal { mean, std } => Self {
                exponential: Some([(sign * libm::exp(mean) / unit) as f32, in_units(0.0) as f32]),
                ..gaussian(0.0, std * std::f64::consts::LOG2_E)
            },
            _ => Self::uniform([0.0, 1.0].map(|p| in_units(distribution.distance_from_offset(p)))),
        }
    }

    fn uniform([from, to]: [f64; 2]) -> Self {
        Self {
            slope: ((to - from) / 2f64.powi(32)) as f32,
            middle: from.midpoint(to) as f32,
            gaussian: None,
            exponential: None,
        }
    }

    pub fn at(&self, word: u32) -> f32 {
        let polynomial = |coefficients: &[f32], x: f32| {
            coefficients.iter().rev().copied().reduce(|sum, next| sum.mul_add(x, next)).unwrap_or_default()
        };
        let x = (word.cast_signed() as f32).mul_add(self.slope, self.middle);
        let Some(Gaussian { numerator, mean }) = self.gaussian else { return x };
        let root = (-x).mul_add(x, 1.0).sqrt();
        let denominator =
            DENOMINATOR[..4].iter().rfold(root + DENOMINATOR[4], |sum, &next| sum.mul_add(root, next));
        let height = (polynomial(&numerator, root) / denominator).mul_add(x, mean);
        let Some([factor, shift]) = self.exponential else { return height };
        let whole = height + ROUNDER;
        let rest = polynomial(&EXP2, height - (whole - ROUNDER));
        f32::from_bits(rest.to_bits().wrapping_add(whole.to_bits() << 23)).mul_add(factor, shift)
    }

    /// Hands [`Self::at`] each vector of `words` to `take`, with one of `outs`.
    #[inline(always)]
    pub fn at_each<S: Simd, T>(
        self,
        (words, prepare): (&[[u32; LANES]], impl Fn(&[u32; LANES]) -> u32x16<S>),
        (simd, stages): (S, &mut [Stage]),
        (outs, take): (&mut [T], impl Fn(&mut T, f32x16<S>)),
    ) {
        macro_rules! x_of {
            ($words:expr) => {
                prepare($words).cast_signed().to_float::<f32x16<S>>().mul_add_precise(self.slope, self.middle)
            };
        }
        let Some(Gaussian { numerator, mean }) = self.gaussian else {
            for (out, words) in outs.iter_mut().zip(words) {
                take(out, x_of!(words));
            }
            return;
        };
        for (stage, words) in stages.iter_mut().zip(words) {
            let x = x_of!(words);
            *stage = [x.to_array(), (-x).mul_add_precise(x, 1.0).sqrt().to_array()];
        }
        for [_, roots] in &mut *stages {
            let root = f32x16::load_array(simd, *roots);
            let numerator = quartic(f32x16::splat(simd, numerator[4]), numerator, root);
            *roots = (numerator / quartic(root + DENOMINATOR[4], DENOMINATOR, root)).to_array();
        }
        macro_rules! height_of {
            ($stage:expr) => {
                f32x16::load_array(simd, $stage[1]).mul_add_precise(f32x16::load_array(simd, $stage[0]), mean)
            };
        }
        let Some([factor, shift]) = self.exponential else {
            for (out, stage) in outs.iter_mut().zip(stages) {
                take(out, height_of!(stage));
            }
            return;
        };
        for (out, stage) in outs.iter_mut().zip(stages) {
            let height = height_of!(stage);
            let whole = height + ROUNDER;
            let rest = quartic(f32x16::splat(simd, EXP2[4]), EXP2, height - (whole - ROUNDER));
            let power = rest.bitcast::<u32x16<S>>() + (whole.bitcast::<u32x16<S>>() << 23);
            take(out, power.bitcast::<f32x16<S>>().mul_add_precise(factor, shift));
        }
    }
}

/// The `x` at which the formula itself gives a bound of `z` deviations, so that draws neither pile up there nor leave a gap.
fn x_of_bound(z: f64) -> f64 {
    let x = 2.0 * normal_cdf(z) - 1.0;
    if z.abs() > 5.0 {
        return x;
    }
    let root = (1.0 - x * x).sqrt();
    let numerator = NUMERATOR.iter().rfold(0.0, |sum, next| sum * root + next);
    let error = x * numerator / DENOMINATOR.iter().rfold(1.0, |sum, &next| sum * root + f64::from(next)) - z;
    2.0 * normal_cdf(z - error) - 1.0
}

/// With `leading` in place of the last of the coefficients.
#[inline(always)]
fn quartic<S: Simd>(leading: f32x16<S>, [a, b, c, d, _]: [f32; 5], x: f32x16<S>) -> f32x16<S> {
    leading.mul_add_precise(x, d).mul_add_precise(x, c).mul_add_precise(x, b).mul_add_precise(x, a)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{InverseCdf, Value};

    #[test]
    fn a_word_stands_for_its_quantile_and_for_the_same_one_in_a_table() {
        let [normal, lognormal] =
            [Family::Normal { mean: 3.0, std: 1.0 }, Family::Lognormal { mean: 0.0, std: 1.0 }];
        for (family, negative, bounds) in [
            (normal, false, Distribution::UNBOUNDED),
            (normal, true, [-3.5, f64::INFINITY]),
            (normal, false, [3.0, f64::INFINITY]),
            (lognormal, false, [0.5, 20.0]),
            (lognormal, true, Distribution::UNBOUNDED),
            (Family::Uniform, false, [-1.0, 3.0]),
        ] {
            let distribution = Distribution { negative, bounds, ..Distribution::of(family) };
            let (formula, value) = (Formula::new(&distribution, 1.0, 0.0), Value::Drawn(distribution));
            let table = InverseCdf::by_table(&value, 1.0, None, true);
            for word in (1u32 << 12..=u32::MAX).step_by(1 << 13) {
                let p = 0.5 + f64::from(word.cast_signed()) / 2f64.powi(32);
                let (exact, tail) = (value.quantile(p), p.min(1.0 - p));
                let deviation = if family == lognormal { exact.abs() } else { 1.0 };
                // Far out in a tail, the last digit of `x` counts too.
                assert!(
                    (f64::from(formula.at(word)) - exact).abs() < deviation * (3e-4 + 4e-8 / tail),
                    "{value} {word}"
                );
                let tabulated = table.origin as f64 + f64::from(table.draw(word));
                assert!(tail < 1e-4 || (tabulated - exact).abs() < deviation * 1e-3, "{value} {word}");
            }
            assert!([(1 << 31) - 1, 1 << 31].iter().all(|&word| formula.at(word).abs() < 300.0), "{value}");
        }
    }
}
