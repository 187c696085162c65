//! What each operation does to vectors. The interpreter and the machine code both follow this.

/// Matches an `operation`, and hands its formula to the macro `each`, with the names of its operands. The `others` are
/// the arms for the few operations that have to go lane by lane.
///
/// A function would be inlined whole into each of the interpreter's many loops, and take ten minutes to compile.
macro_rules! with_formula {
    ($operation:expr, $each:ident, $($others:tt)*) => {{
        use ranvier_jit::{Binary, Unary, Vector};
        use $crate::machine::{Operation, math};
        match $operation {
            Operation::Copy | Operation::Seldom => $each!(a => a),
            Operation::Negate => $each!(a => -a),
            Operation::Abs => $each!(a => a.magnitude()),
            Operation::Sqrt => $each!(a => a.unary(Unary::Sqrt)),
            Operation::Floor => $each!(a => a.unary(Unary::Floor)),
            Operation::Exp => $each!(a => math::exp(a)),
            Operation::Expm1 => $each!(a => math::expm1::<false, _>(a)),
            Operation::Exprel => $each!(a => a.equals(0.0).select(1.0, math::expm1::<false, _>(a) / a)),
            Operation::Log => $each!(a => math::log::<false, _>(a)),
            Operation::Sin => $each!(a => math::sin(a)),
            Operation::Cos => $each!(a => math::cos(a)),
            Operation::Arctan => $each!(a => math::arctan(a)),
            Operation::Add => $each!(a, b => a + b),
            Operation::Subtract => $each!(a, b => a - b),
            Operation::Multiply => $each!(a, b => a * b),
            Operation::Divide => $each!(a, b => a / b),
            Operation::Power => $each!(a, b => math::power(a, b)),
            Operation::Min => $each!(a, b => b.unordered_with(b).select(b, b.binary(Binary::Lesser, a))),
            Operation::Max => $each!(a, b => b.unordered_with(b).select(b, b.binary(Binary::Greater, a))),
            Operation::Less => $each!(a, b => a.below(b).select(1.0, a.unordered_with(b).select(f64::NAN, 0.0))),
            Operation::LessOrEqual => $each!(a, b => a.at_most(b).select(1.0, a.unordered_with(b).select(f64::NAN, 0.0))),
            Operation::Equal => $each!(a, b => a.equals(b).select(1.0, a.unordered_with(b).select(f64::NAN, 0.0))),
            Operation::IsFinite => $each!(a => a.magnitude().below(f64::INFINITY).select(1.0, 0.0)),
            Operation::If => $each!(a, b, c => a.differs_from(0.0).select(b, a.unordered_with(a).select(a, c))),
            Operation::Select => $each!(a, b, c => a.differs_from(0.0).select(b, c)),
            Operation::MultiplyAdd => $each!(a, b, c => a * b + c),
            Operation::MultiplySubtract => $each!(a, b, c => c - a * b),
            Operation::SubtractMultiply => $each!(a, b, c => (a - b) * c),
            Operation::FusedMultiplyAdd => $each!(a, b, c => a.fused(b, c)),
            Operation::FusedExp => $each!(a => math::fused_exp(a)),
            Operation::FusedInverseExprel => $each!(a => a.equals(0.0).select(1.0, a / math::expm1::<true, _>(a))),
            Operation::FusedLog => $each!(a => math::log::<true, _>(a)),
            $($others)*
        }
    }};
}
pub(super) use with_formula;
