//! From a random word to a draw of a continuous distribution, through its quantile function.
//!
//! A word counts as a signed number, which rises with its quantile.
//! The common families have a `formula`, and all others a table of `cubics`. A word stands for the same quantile in both.
//! Their multiply-adds are fused. IEEE 754 defines that one rounding, so the bits are the same on every CPU.

mod cubics;
mod formula;

use std::convert::identity;

use fearless_simd::prelude::*;
use fearless_simd::{f32x16, u32x16};
use ranvier_simd::{Aligned, LANES};

use self::cubics::Cubics;
use self::formula::Formula;
use crate::{Distribution, Value};

/// A quantile function, in some unit and from some origin.
pub struct InverseCdf {
    curve: Curve,
    least: f32,
    most: f32,
    /// A whole number near the median, which is left out so that a narrow distribution keeps its digits.
    pub origin: i64,
}

enum Curve {
    Formula(Formula),
    Cubics(Box<Cubics>),
}

/// Room for random words on their way through an [`InverseCdf`].
///
/// A draw is a long chain of operations, each of which waits for the last, and a core can look only so far ahead
/// for other work. So a batch goes through the chain in short stages.
pub struct Draws(Aligned<[Stage; Self::ROOM / LANES]>);

/// What one stage hands to the next, for a vector of words.
type Stage = [[f32; LANES]; 2];

impl Default for Draws {
    fn default() -> Self {
        Self(Aligned([Stage::default(); _]))
    }
}

impl Draws {
    /// The most words that it holds.
    pub const ROOM: usize = 512;
}

impl InverseCdf {
    /// Results stay between the quantiles of this probability and its complement: 5.3 sigma of a normal.
    pub const RAREST: f64 = 1.0 / (1 << 24) as f64;

    /// The probability of a quarter of the outermost cubic.
    pub const QUARTER: f64 = cubics::FLOOR as f64 / 16.0;

    /// Approximates `value` in multiples of `unit`.
    pub fn new(value: &Value, unit: f64) -> Self {
        Self::with_tail(value, unit, None)
    }

    /// The same for a steep distribution, of which only the middles of shares of [`Self::QUARTER`] will be drawn. The four
    /// that lie farthest from its offset give the values in `tail` instead, the outermost first.
    pub fn with_tail(value: &Value, unit: f64, tail: Option<[f64; 4]>) -> Self {
        let Some(smooth) = drawn(value.unclipped()).filter(|it| Formula::suits(it) && tail.is_none()) else {
            return Self::by_table(value, unit, tail, true);
        };
        let origin = origin(value, unit, Some(smooth).filter(Formula::is_exponential));
        Self::clamped(Curve::Formula(Formula::new(&smooth, unit, origin)), value, unit, origin)
    }

    /// The same by cubics, whatever the family. Unless words `are_signed`, their top bit picks a tail, and the others are
    /// the distance from its end.
    pub fn by_table(value: &Value, unit: f64, tail: Option<[f64; 4]>, are_signed: bool) -> Self {
        let steep = drawn(value.unclipped()).filter(|it| cubics::is_steep(it.family));
        let origin = origin(value, unit, steep);
        let mut cubics = Cubics::new(&value.unclipped(), steep, unit, origin, tail);
        cubics.folds = are_signed;
        Self::clamped(Curve::Cubics(cubics.into()), value, unit, origin)
    }

    /// No curve can follow the corner that clipping makes. They ignore it, and their results are clamped.
    fn clamped(curve: Curve, value: &Value, unit: f64, origin: f64) -> Self {
        let [least, most] = extremes(value, unit).map(|extreme| (extreme - origin) as f32);
        // Rounded inward, so that no result passes a bound of the distribution.
        let (least, most) = if least < most { (least.next_up(), most.next_down()) } else { (least, most) };
        Self { curve, least, most, origin: origin as i64 }
    }

    /// The draw that a random word stands for, counted from [`Self::origin`].
    pub fn draw(&self, word: u32) -> f32 {
        let height = match &self.curve {
            Curve::Formula(formula) => formula.at(word),
            Curve::Cubics(cubics) => cubics.at(word),
        };
        height.max(self.least).min(self.most)
    }

    /// The same, counted from 0 and rounded to a whole unit.
    pub fn draw_whole(&self, word: u32) -> i64 {
        self.origin + self.draw(word).round_ties_even() as i64
    }

    /// [`Self::draw`] for the vector that `prepare` makes of each of `words`, at most [`Draws::ROOM`] in all. Hands each
    /// vector of results to `take`, with one of `outs`.
    #[inline(always)]
    pub fn draw_each<S: Simd, T>(
        &self,
        simd: S,
        Draws(stages): &mut Draws,
        (words, prepare): (&[[u32; LANES]], impl Fn(u32x16<S>) -> u32x16<S>),
        outs: &mut [T],
        take: impl Fn(&mut T, f32x16<S>),
    ) {
        let (stages, least, most) = (&mut stages[..words.len()], self.least, self.most);
        let prepare = identity(
            #[inline(always)]
            |words: &[u32; LANES]| prepare(u32x16::load_array(simd, *words)),
        );
        let take = identity(
            #[inline(always)]
            |out: &mut T, draws: f32x16<S>| take(out, draws.max(least).min(most)),
        );
        match &self.curve {
            Curve::Formula(formula) => formula.at_each((words, prepare), (simd, stages), (outs, take)),
            Curve::Cubics(cubics) => {
                cubics.at_each((words, prepare), (simd, stages));
                for (out, [draws, _]) in outs.iter_mut().zip(stages) {
                    take(out, f32x16::load_array(simd, *draws));
                }
            }
        }
    }

    /// The same distribution, with its draws moved into a range of whole numbers that are counted from 0.
    pub fn within(self, range: [i64; 2]) -> Self {
        let [low, high] = range.map(|end| (end - self.origin) as f32);
        Self { least: self.least.clamp(low, high), most: self.most.clamp(low, high), ..self }
    }
}

fn drawn(value: Value) -> Option<Distribution> {
    if let Value::Drawn(distribution) = value { Some(distribution) } else { None }
}

fn extremes(value: &Value, unit: f64) -> [f64; 2] {
    [InverseCdf::RAREST, 1.0 - InverseCdf::RAREST].map(|p| value.quantile(p) / unit)
}

/// Draws that are an `exponential` of something keep their digits if they are counted from their offset.
fn origin(value: &Value, unit: f64, exponential: Option<Distribution>) -> f64 {
    match exponential {
        // Weights that are clipped at 0 have to come out as exactly that.
        _ if *value != value.unclipped() && extremes(value, unit).contains(&0.0) => 0.0,
        Some(distribution) => (distribution.offset / unit).round(),
        None => (value.quantile(0.5) / unit).round(),
    }
}
