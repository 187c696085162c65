//! Any continuous distribution at the price of one cubic.
//!
//! A quantile function is steep at its ends, so each half is cut into 16 segments that halve toward
//! the tail. Those are the octaves of a float, which makes finding the segment a conversion.

use fearless_simd::prelude::*;
use fearless_simd::{f32x16, i32x16, u32x16};

use crate::simd::{Table, Wide, wide};

/// The float at which the outermost segment starts; the innermost ends at 2.
const FLOOR: f32 = 1.0 / 32768.0;
/// Takes 31 random bits to just under `2 - FLOOR`.
const STRETCH: f32 = (2.0 - FLOOR - 1.0 / 4_194_304.0) / 2_147_483_648.0;
/// Where each cubic meets the true function: the Chebyshev nodes of -0.5..0.5.
const NODES: [f64; 4] = [-0.461_939_766, -0.191_341_716, 0.191_341_716, 0.461_939_766];

/// Turns random words into places on a curve: 1 bit of side, 4 of octave and 23 within the segment.
#[inline(always)]
pub fn position<S: Simd>(word: u32x16<S>) -> u32x16<S> {
    let depth: f32x16<S> = (word & 0x7fff_ffff).cast_signed().to_float();
    ((depth * STRETCH + FLOOR).to_bits() & 0x07ff_ffff) | ((word >> 4) & 0x0800_0000)
}

/// A quantile function with whole-number results.
pub struct Curve {
    /// Each segment's coefficients, from the constant up.
    cubics: Table,
    pub least: i32,
    pub most: i32,
}

impl Curve {
    /// Results stay between the quantiles of this probability and its complement: 5.3 sigma of a normal.
    pub const RAREST: f64 = 1.0 / (1 << 24) as f64;

    /// Approximates `quantile`, cut toward zero and kept within `least..=most`.
    pub fn new(quantile: impl Fn(f64) -> f64, least: i32, most: i32) -> Self {
        let cubics = std::array::from_fn(|segment| {
            let heights = NODES.map(|t| {
                let depth = f64::from(FLOOR) * ((1.5 + t) * f64::from(1 << (segment % 16)) - 1.0);
                let tail = 0.5 * depth / (2.0 - f64::from(FLOOR));
                quantile(if segment < 16 { tail } else { 1.0 - tail })
            });
            cubic_through(heights).map(|coefficient| coefficient as f32)
        });
        Self { cubics: Table::new(cubics), least, most }
    }

    #[inline(always)]
    pub fn at<S: Simd>(&self, positions: Wide<u32x16<S>>) -> Wide<i32x16<S>> {
        if self.least == self.most {
            return [i32x16::splat(positions[0].simd, self.least); 4];
        }
        wide!(|i| {
            let [constant, linear, square, cube] = self.cubics.rows(positions[i] >> 23);
            let t = f32x16::from_bits((positions[i] & 0x007f_ffff) | 0x3f80_0000) - 1.5;
            let height = ((cube * t + square) * t + linear) * t + constant;
            height.to_int::<i32x16<S>>().max(self.least).min(self.most)
        })
    }
}

/// The cubic with these heights at the nodes, from its even and its odd part.
fn cubic_through([far_left, left, right, far_right]: [f64; 4]) -> [f64; 4] {
    let [_, _, near, far] = NODES;
    let solve = |at_near: f64, at_far: f64| {
        let slope = (at_far - at_near) / (far * far - near * near);
        (at_near - slope * near * near, slope)
    };
    let (constant, square) = solve((right + left) / 2.0, (far_right + far_left) / 2.0);
    let (linear, cube) = solve((right - left) / (2.0 * near), (far_right - far_left) / (2.0 * far));
    [constant, linear, square, cube]
}
