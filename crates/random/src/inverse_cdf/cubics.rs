//! Any continuous distribution at the price of one cubic.
//!
//! A quantile function is steep at its ends, so each half is cut into 16 segments that halve in width toward
//! the tail. Those are the octaves of a float, so converting the word's distance from that end to a float finds its segment:
//!
//! ```text
//! folded:     [ lower or upper half : 1 ][ distance from the tail's end : 31 ]
//! the float of that distance:            [ 0 ][ exponent : 8 ][ mantissa : 23 ]
//!                                             its low 4 bits   the place within
//!                                             are the segment  the segment
//! ```

use fearless_simd::prelude::*;
use fearless_simd::{f32x16, i32x16, u32x16};
use ranvier_simd::{LANES, Table};

use super::Stage;
use crate::{Distribution, Family, Value};

/// The float at which the outermost segment starts; the innermost ends at 2.
pub const FLOOR: f32 = 1.0 / 32768.0;
/// Takes 31 random bits to just under `2 - FLOOR`.
const STRETCH: f32 = (2.0 - FLOOR - 1.0 / 4_194_304.0) / 2_147_483_648.0;
/// Where each cubic meets the true function: the Chebyshev nodes of -0.5..0.5.
const NODES: [f64; 4] = [-0.461_939_766, -0.191_341_716, 0.191_341_716, 0.461_939_766];
/// The middles of the four quarters of a segment.
const QUARTERS: [f64; 4] = [-0.375, -0.125, 0.125, 0.375];
/// Taylor's series of 2^x around x = 0.5, from the constant up. It errs by less than 4e-6 from 0 to 1.
const EXP2: [f32; 6] =
    [std::f32::consts::SQRT_2, 0.980_258_1, 0.339_731_6, 0.078_494_66, 0.013_602_09, 0.001_885_65];
/// Smaller powers of two come out as this one. They round to 0 anyway.
const LEAST_EXPONENT: f32 = -32.0;

/// Whether a family's quantiles are too steep for cubics, which then follow their logarithm.
pub fn is_steep(family: Family) -> bool {
    match family {
        Family::Lognormal { std, .. } => std > 0.5,
        Family::Gamma { shape, .. } => shape < 1.0,
        Family::Uniform | Family::Normal { .. } => false,
    }
}

pub struct Cubics {
    /// Each segment's coefficients, from the constant up.
    cubics: Table,
    /// Set if the cubics give a binary logarithm.
    exponential: Option<Exponential>,
    /// If not, words come folded already.
    pub folds: bool,
}

/// The result is `sign * 2^height + shift`, where the height is what the cubics give.
#[derive(Clone, Copy)]
struct Exponential {
    sign: f32,
    /// The part of the distribution's offset that the origin, a whole number, leaves over.
    shift: f32,
}

impl Cubics {
    /// For a `smooth` distribution, which is also given as `steep` if it is that. In multiples of `unit`, from `origin` on.
    pub fn new(
        smooth: &Value,
        steep: Option<Distribution>,
        unit: f64,
        origin: f64,
        tail: Option<[f64; 4]>,
    ) -> Self {
        let exponential = steep.map(|Distribution { negative, offset, .. }| Exponential {
            sign: if negative { -1.0 } else { 1.0 },
            shift: (offset / unit - origin) as f32,
        });
        let height = |p| match steep {
            Some(distribution) => libm::log2((distribution.distance_from_offset(p) / unit).max(1e-30)),
            None => smooth.quantile(p) / unit - origin,
        };
        let mut cubics = std::array::from_fn(|segment| {
            let heights = NODES.map(|t| {
                let depth = f64::from(FLOOR) * ((1.5 + t) * f64::from(1 << (segment % 16)) - 1.0);
                let tail = 0.5 * depth / (2.0 - f64::from(FLOOR));
                height(if segment < 16 { tail } else { 1.0 - tail })
            });
            cubic_through(NODES, heights)
        });
        if let Some((Distribution { negative, offset, .. }, tail)) = steep.zip(tail) {
            let heights = tail.map(|draw| libm::log2((draw - offset).abs() / unit));
            cubics[if negative { 0 } else { 16 }] = cubic_through(QUARTERS, heights);
        }
        Self { cubics: Table::new(cubics), exponential, folds: true }
    }

    pub fn at(&self, word: u32) -> f32 {
        let word = if self.folds { word ^ (word >> 31).wrapping_sub(1) ^ (word & 1 << 31) } else { word };
        let depth = ((word & 0x7fff_ffff) as f32).mul_add(STRETCH, FLOOR).to_bits();
        let [constant, linear, square, cube] = self.cubics.row((word >> 31) * 16 + (depth >> 23) % 16);
        let t = f32::from_bits(depth & 0x007f_ffff | 1f32.to_bits()) - 1.5;
        let mut height = cube.mul_add(t, square).mul_add(t, linear).mul_add(t, constant);
        if let Some(Exponential { sign, shift }) = self.exponential {
            let exponent = height.max(LEAST_EXPONENT);
            let whole = (exponent - LEAST_EXPONENT) as i32 + LEAST_EXPONENT as i32;
            let t = exponent - whole as f32 - 0.5;
            let rest = EXP2[..5].iter().rfold(EXP2[5], |sum, coefficient| sum * t + coefficient);
            height = f32::from_bits(rest.to_bits().wrapping_add_signed(whole << 23)) * sign + shift;
        }
        height
    }

    #[inline(always)]
    pub fn at_each<S: Simd>(
        &self,
        (words, prepare): (&[[u32; LANES]], impl Fn(&[u32; LANES]) -> u32x16<S>),
        (simd, stages): (S, &mut [Stage]),
    ) {
        for ([within, segments], words) in stages.iter_mut().zip(words) {
            let words = prepare(words);
            let words = if self.folds { words ^ (((words >> 31) - 1) | 1 << 31) } else { words };
            let depth: f32x16<S> = (words & 0x7fff_ffff).cast_signed().to_float();
            let depth = depth.mul_add_precise(STRETCH, FLOOR).bitcast::<u32x16<S>>();
            *segments = bytemuck::cast(Table::places(((words >> 27) & 16) | ((depth >> 23) & 15)));
            *within = (((depth & 0x007f_ffff) | 1f32.to_bits()).bitcast::<f32x16<S>>() - 1.5).to_array();
        }
        for [numbers, segments] in &mut *stages {
            let [constant, linear, square, cube] = self.cubics.rows(simd, bytemuck::cast_ref(segments));
            let t = f32x16::load_array(simd, *numbers);
            *numbers = cube
                .mul_add_precise(t, square)
                .mul_add_precise(t, linear)
                .mul_add_precise(t, constant)
                .to_array();
        }
        let Some(Exponential { sign, shift }) = self.exponential else { return };
        for [numbers, _] in stages {
            *numbers =
                (exp2(f32x16::load_array(simd, *numbers).max(LEAST_EXPONENT)) * sign + shift).to_array();
        }
    }
}

/// 2^x, from a series for the fraction of `x`, whose whole part is then added to the float's exponent.
#[inline(always)]
fn exp2<S: Simd>(x: f32x16<S>) -> f32x16<S> {
    let whole = (x - LEAST_EXPONENT).to_int::<i32x16<S>>() + LEAST_EXPONENT as i32;
    let t = x - whole.to_float::<f32x16<S>>() - 0.5;
    let rest = ((((t * EXP2[5] + EXP2[4]) * t + EXP2[3]) * t + EXP2[2]) * t + EXP2[1]) * t + EXP2[0];
    (rest.bitcast::<u32x16<S>>() + (whole << 23).cast_unsigned()).bitcast::<f32x16<S>>()
}

/// The cubic with these heights at some symmetric nodes, from its even and its odd part.
fn cubic_through([_, _, near, far]: [f64; 4], [far_left, left, right, far_right]: [f64; 4]) -> [f32; 4] {
    let solve = |at_near: f64, at_far: f64| {
        let slope = (at_far - at_near) / (far * far - near * near);
        (at_near - slope * near * near, slope)
    };
    let (constant, square) = solve((right + left) / 2.0, (far_right + far_left) / 2.0);
    let (linear, cube) = solve((right - left) / (2.0 * near), (far_right - far_left) / (2.0 * far));
    [constant, linear, square, cube].map(|coefficient| coefficient as f32)
}
