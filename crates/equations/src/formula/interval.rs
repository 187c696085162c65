//! Interval arithmetic: bounds on an operation's result, from bounds on its operands.
//!
//! Rounding never reverses the order of two sums, products or quotients, so those bounds hold for the machine's very
//! bits. Where an operation gives NaN, the bounds are those of its other results.

use std::f64::consts::{FRAC_PI_2, PI, TAU};

use serde::{Deserialize, Serialize};

use crate::machine::{Instruction, Operation};

/// By this share the machine's elementary functions may differ from those of the library, at the very most.
const FUNCTION_ERROR: f64 = 1e-13;

/// The numbers from `low` through `high`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the line above says it")]
pub struct Interval {
    pub low: f64,
    pub high: f64,
}

impl Interval {
    /// All numbers.
    pub const ALL: Self = Self::new(f64::NEG_INFINITY, f64::INFINITY);

    /// `low` must not be above `high`.
    pub const fn new(low: f64, high: f64) -> Self {
        Self { low, high }
    }

    /// A single number.
    pub const fn point(x: f64) -> Self {
        Self::new(x, x)
    }

    /// The smallest that holds both.
    pub fn hull(self, other: Self) -> Self {
        Self::new(self.low.min(other.low), self.high.max(other.high))
    }

    /// Its lower and its upper half.
    pub fn halves(self) -> [Self; 2] {
        [Self::new(self.low, self.middle()), Self::new(self.middle(), self.high)]
    }

    /// The number halfway between its ends.
    pub fn middle(self) -> f64 {
        self.low.midpoint(self.high)
    }

    /// The magnitudes of its numbers.
    pub fn abs(self) -> Self {
        Self::new(self.low.max(-self.high).max(0.0), self.high.max(-self.low))
    }

    fn has_zero(self) -> bool {
        self.low <= 0.0 && 0.0 <= self.high
    }

    fn negated(self) -> Self {
        Self::new(-self.high, -self.low)
    }

    fn rising(self, f: impl Fn(f64) -> f64) -> Self {
        Self::new(f(self.low), f(self.high))
    }

    fn at_least_zero(self) -> Self {
        self.rising(|x| x.max(0.0))
    }

    /// Wide enough for the error of an elementary function. An exact 0 stays, so no sign becomes uncertain.
    fn widened(self) -> Self {
        let moved = |x: f64, by: f64| x * (1.0 + by * x.signum());
        Self::new(moved(self.low, -FUNCTION_ERROR), moved(self.high, FUNCTION_ERROR))
    }

    fn plus(self, other: Self) -> Self {
        // Infinities of opposite signs give NaN, which `max` and `min` pass over.
        Self::new((self.low + other.low).max(f64::NEG_INFINITY), (self.high + other.high).min(f64::INFINITY))
    }

    /// For an operation that is monotonic in each operand.
    fn corners(self, other: Self, f: impl Fn(f64, f64) -> f64) -> Self {
        let corners = [self.low, self.high].map(|a| [other.low, other.high].map(|b| f(a, b)));
        let each = corners.into_iter().flatten().map(|x| Self::point(if x.is_nan() { 0.0 } else { x }));
        each.reduce(Self::hull).unwrap_or(Self::ALL)
    }

    fn sine(self) -> Self {
        let has = |angle: f64| ((self.low - angle) / TAU - 1e-9).ceil() <= (self.high - angle) / TAU + 1e-9;
        let ends = Self::point(libm::sin(self.low)).hull(Self::point(libm::sin(self.high)));
        let error = FUNCTION_ERROR * (1.0 + self.abs().high);
        Self::new(
            if has(FRAC_PI_2 + PI) { -1.0 } else { ends.low - error },
            if has(FRAC_PI_2) { 1.0 } else { ends.high + error },
        )
    }
}

/// A condition that may hold, and that may fail.
fn condition(may_hold: bool, may_fail: bool) -> Interval {
    Interval::new(f64::from(!may_fail), f64::from(may_hold || !may_fail))
}

pub(super) fn apply(instruction: &Instruction, [a, b, c]: [Interval; 3]) -> Interval {
    let times = |a: Interval, b: Interval| a.corners(b, |a, b| a * b);
    // A square is never negative, though the product of two numbers from one interval can be.
    let is_square = instruction.operands[0] == instruction.operands[1];
    let product = || if is_square { a.abs().rising(|x| x * x) } else { times(a, b) };
    match instruction.operation {
        Operation::Copy | Operation::Seldom => a,
        Operation::Negate => a.negated(),
        Operation::Abs => a.abs(),
        Operation::Sqrt => a.at_least_zero().rising(f64::sqrt),
        Operation::Floor => a.rising(f64::floor),
        Operation::Exp => a.rising(libm::exp).widened(),
        Operation::Expm1 => a.rising(libm::expm1).widened(),
        Operation::Exprel => {
            a.rising(|x| if x == 0.0 { 1.0 } else { libm::expm1(x) / x.min(f64::MAX) }).widened()
        }
        Operation::Log => a.at_least_zero().rising(libm::log).widened(),
        Operation::Sin => a.sine(),
        Operation::Cos => a.plus(Interval::point(FRAC_PI_2)).sine(),
        Operation::Arctan => a.rising(libm::atan).widened(),
        Operation::Sample | Operation::IntegralOfExponential => Interval::ALL,
        Operation::Add => a.plus(b),
        Operation::Subtract => a.plus(b.negated()),
        Operation::Multiply => product(),
        Operation::Divide if b.has_zero() => Interval::ALL,
        Operation::Divide => a.corners(b, |a, b| a / b),
        Operation::Remainder => b.hull(Interval::point(0.0)),
        Operation::Power if a.low < 0.0 => Interval::ALL,
        // These give 1 even if the other operand is NaN, which no corner need show.
        Operation::Power if b.has_zero() || (a.low..=a.high).contains(&1.0) => {
            a.corners(b, libm::pow).hull(Interval::point(1.0)).widened()
        }
        Operation::Power => a.corners(b, libm::pow).widened(),
        Operation::Min => a.corners(b, f64::min),
        Operation::Max => a.corners(b, f64::max),
        Operation::Less => condition(a.low < b.high, a.high >= b.low),
        Operation::LessOrEqual => condition(a.low <= b.high, a.high > b.low),
        Operation::Equal => condition(a.low <= b.high && b.low <= a.high, a != b || a.low < a.high),
        Operation::IsFinite => condition(true, true),
        Operation::If | Operation::Select if !a.has_zero() => b,
        Operation::If | Operation::Select if a.low == a.high => c,
        Operation::If | Operation::Select => b.hull(c),
        Operation::MultiplyAdd => product().plus(c),
        Operation::MultiplySubtract => c.plus(product().negated()),
        Operation::SubtractMultiply => times(a.plus(b.negated()), c),
        Operation::FusedMultiplyAdd
        | Operation::FusedExp
        | Operation::FusedInverseExprel
        | Operation::FusedLog => unreachable!("only a solver fuses"),
    }
}
