//! The operations that machine code is made of, and what each means.

use std::ops::{Add, Div, Mul, Neg, Sub};

use fearless_simd::{Simd, f64x8, u64x8};

/// An operation on one vector.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Unary {
    /// The square root.
    Sqrt,
    /// Rounds down.
    Floor,
    /// Moves the 64 bits of each number up by so many.
    ShiftLeft(u32),
    /// Moves them down, and fills in zeros.
    ShiftRight(u32),
}

/// An operation on two vectors, `a` and `b`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Binary {
    /// `a + b`
    Add,
    /// `a - b`
    Subtract,
    /// `a * b`
    Multiply,
    /// `a / b`
    Divide,
    /// `a` if `a < b`, and else `b`.
    Lesser,
    /// `a` if `a > b`, and else `b`.
    Greater,
    /// The bits that both have.
    And,
    /// The bits that only one has.
    Xor,
    /// The wrapping sum of their bits as whole numbers.
    AddBits,
}

/// A test of two numbers. Only `Unordered` holds if either is NaN.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[expect(missing_docs, reason = "the names say it all")]
pub enum Comparison {
    Less,
    LessOrEqual,
    Equal,
    Unequal,
    Unordered,
}

impl Comparison {
    pub(crate) fn holds(self, a: f64, b: f64) -> bool {
        match self {
            Self::Less => a < b,
            Self::LessOrEqual => a <= b,
            Self::Equal => a == b,
            Self::Unequal => a.partial_cmp(&b).is_some_and(|order| order.is_ne()),
            Self::Unordered => a.is_nan() || b.is_nan(),
        }
    }
}

/// A comparison of two vectors, by which to choose between two others.
#[derive(Clone, Copy)]
pub struct Condition<V>(pub Comparison, pub [V; 2]);

impl<V: Vector> Condition<V> {
    /// `then` in the lanes in which it holds, and `otherwise` in the others.
    #[inline(always)]
    pub fn select(self, then: impl Term<V>, otherwise: impl Term<V>) -> V {
        V::choose(self, then.like(self.1[0]), otherwise.like(self.1[0]))
    }
}

/// A vector, or a number that stands for one with that number in each lane.
pub trait Term<V>: Copy {
    /// It as a vector of the same kind as `other`.
    fn like(self, other: V) -> V;
}

impl<V: Vector> Term<V> for V {
    #[inline(always)]
    fn like(self, _: V) -> V {
        self
    }
}

impl<V: Vector> Term<V> for f64 {
    #[inline(always)]
    fn like(self, other: V) -> V {
        other.constant(self)
    }
}

/// Declares methods that compare `self` with another term.
macro_rules! comparisons {
    ($($(#[$doc:meta])* $name:ident($own:ident, $other:ident) = $comparison:ident $sides:expr;)*) => {
        $($(#[$doc])*
        #[inline(always)]
        fn $name(self, other: impl Term<Self>) -> Condition<Self> {
            let ($own, $other) = (self, other.like(self));
            Condition(Comparison::$comparison, $sides)
        })*
    };
}

/// Some numbers of double precision, each in its *lane*. No operation looks at another lane.
pub trait Vector:
    Copy
    + Neg<Output = Self>
    + Add<Output = Self>
    + Sub<Output = Self>
    + Mul<Output = Self>
    + Div<Output = Self>
    + Add<f64, Output = Self>
    + Sub<f64, Output = Self>
    + Mul<f64, Output = Self>
{
    /// A vector of the same kind with this `value` in each lane.
    fn constant(self, value: f64) -> Self;

    /// The result of an `operation` on it.
    fn unary(self, operation: Unary) -> Self;

    /// The result of an `operation` on it and an `other`.
    fn binary(self, operation: Binary, other: impl Term<Self>) -> Self;

    /// `self * factor + term`, rounded once.
    fn fused(self, factor: impl Term<Self>, term: impl Term<Self>) -> Self;

    /// See [`Condition::select`].
    fn choose(condition: Condition<Self>, then: Self, otherwise: Self) -> Self;

    /// Without its sign.
    #[inline(always)]
    fn magnitude(self) -> Self {
        self.binary(Binary::And, f64::from_bits(u64::MAX >> 1))
    }

    comparisons! {
        /// `self < other`
        below(a, b) = Less [a, b];
        /// `self > other`
        above(a, b) = Less [b, a];
        /// `self <= other`
        at_most(a, b) = LessOrEqual [a, b];
        /// `self >= other`
        at_least(a, b) = LessOrEqual [b, a];
        /// `self == other`
        equals(a, b) = Equal [a, b];
        /// `self < other || self > other`
        differs_from(a, b) = Unequal [a, b];
        /// Whether either is NaN.
        unordered_with(a, b) = Unordered [a, b];
    }
}

/// For CPUs that are too old to fuse. The library's fallback is so long that inlining it makes the build very slow.
#[cfg(target_arch = "x86_64")]
#[inline(never)]
fn fused_by_lane(a: [f64; 8], b: [f64; 8], c: [f64; 8]) -> [f64; 8] {
    std::array::from_fn(|lane| a[lane].mul_add(b[lane], c[lane]))
}

impl<S: Simd> Vector for f64x8<S> {
    #[inline(always)]
    fn constant(self, value: f64) -> Self {
        self.simd.splat_f64x8(value)
    }

    #[inline(always)]
    fn unary(self, operation: Unary) -> Self {
        use fearless_simd::prelude::*;
        match operation {
            Unary::Sqrt => self.sqrt(),
            Unary::Floor => self.floor(),
            Unary::ShiftLeft(by) => (self.bitcast::<u64x8<S>>() << by).bitcast(),
            Unary::ShiftRight(by) => (self.bitcast::<u64x8<S>>() >> by).bitcast(),
        }
    }

    #[inline(always)]
    fn binary(self, operation: Binary, other: impl Term<Self>) -> Self {
        use fearless_simd::prelude::*;
        let (a, b) = (self, other.like(self));
        let (bits_of_a, bits_of_b) = (a.bitcast::<u64x8<S>>(), b.bitcast::<u64x8<S>>());
        match operation {
            Binary::Add => a + b,
            Binary::Subtract => a - b,
            Binary::Multiply => a * b,
            Binary::Divide => a / b,
            Binary::Lesser => a.simd_lt(b).select(a, b),
            Binary::Greater => a.simd_gt(b).select(a, b),
            Binary::And => (bits_of_a & bits_of_b).bitcast(),
            Binary::Xor => (bits_of_a ^ bits_of_b).bitcast(),
            Binary::AddBits => (bits_of_a + bits_of_b).bitcast(),
        }
    }

    #[inline(always)]
    fn fused(self, factor: impl Term<Self>, term: impl Term<Self>) -> Self {
        use fearless_simd::prelude::*;
        let (factor, term) = (factor.like(self), term.like(self));
        #[cfg(target_arch = "x86_64")]
        if const { size_of::<S::f64s>() < 32 } {
            return f64x8::load_array(
                self.simd,
                fused_by_lane(self.to_array(), factor.to_array(), term.to_array()),
            );
        }
        self.mul_add_precise(factor, term)
    }

    #[inline(always)]
    fn choose(Condition(comparison, [a, b]): Condition<Self>, then: Self, otherwise: Self) -> Self {
        use fearless_simd::prelude::*;
        let holds = match comparison {
            Comparison::Less => a.simd_lt(b),
            Comparison::LessOrEqual => a.simd_le(b),
            Comparison::Equal => a.simd_eq(b),
            Comparison::Unequal => a.simd_lt(b) | a.simd_gt(b),
            Comparison::Unordered => a.is_nan() | b.is_nan(),
        };
        holds.select(then, otherwise)
    }
}
