//! Cheaper forms of some operations, which have the same bits for all ordinary numbers. The other lanes are rejected.

use std::ops::RangeInclusive;

use super::profile::{Assumptions, FinishedTrace};
use super::{NodeKind, Trace, TraceNode, Traced};
use crate::vector::{Binary, Comparison, Condition, Vector};

/// The CPU's divider takes as long over a vector as its other units take over so many operations.
const OPERATIONS_IN_A_DIVISION: usize = 24;
/// What [`quotient`] takes in its place.
const OPERATIONS_IN_A_QUOTIENT: usize = 7;
/// With numbers of these sizes, nothing in a [`quotient`] comes near an overflow or an underflow.
const DIVIDENDS: RangeInclusive<f64> = 1e-200..=1e200;
const DIVISORS: RangeInclusive<f64> = 1e-60..=1e60;

impl FinishedTrace {
    /// A quicker trace with the same outputs, which may reject more lanes: those in which a NaN comes up in a comparison,
    /// in which a huge or tiny number is divided, or in which one of the `assumptions` is wrong.
    pub fn with_shortcuts(&self, assumptions: &Assumptions) -> Trace {
        let (nodes, quicker, needed) = (&self.0, Trace::default(), self.needed_under(assumptions));
        let is_division = |place: &&usize| nodes[**place].kind == NodeKind::Binary(Binary::Divide);
        let (mut operations, mut divisions) = (needed.len(), needed.iter().filter(is_division).count());

        let (mut values, mut outputs) = (vec![quicker.constant(0.0); nodes.len()], Vec::new());
        for place in needed {
            let node @ TraceNode { kind, operands, .. } = nodes[place];
            let [a, b, c, d] = operands.map(|operand| values[operand]);
            match kind {
                NodeKind::Report => {}
                NodeKind::Output(register) => outputs.push((register, a)),
                NodeKind::Require(comparison, outcome) => {
                    quicker.require(Condition(comparison, [a, b]), outcome)
                }
                NodeKind::Choose(Comparison::Unordered) => {
                    for side in [a, b].into_iter().filter(|side| side.may_be_nan()) {
                        quicker.require(side.unordered_with(side), false);
                    }
                    values[place] = d;
                }
                NodeKind::Choose(comparison) if let Some(outcome) = assumptions.of(place) => {
                    quicker.require(Condition(comparison, [a, b]), outcome);
                    values[place] = if outcome { c } else { d };
                }
                NodeKind::Choose(comparison) => values[place] = Condition(comparison, [a, b]).select(c, d),
                // The divider works beside the other units, so it may keep as many divisions as it has time for.
                NodeKind::Binary(Binary::Divide)
                    if divisions * OPERATIONS_IN_A_DIVISION > operations + OPERATIONS_IN_A_QUOTIENT
                        && let Some(divisor) = b.value().filter(|it| DIVISORS.contains(&it.abs())) =>
                {
                    (operations, divisions) = (operations + OPERATIONS_IN_A_QUOTIENT, divisions - 1);
                    values[place] = quotient(a, divisor);
                }
                _ => values[place] = quicker.record(kind, node.operands().iter().map(|&it| values[it].place)),
            }
        }
        outputs.into_iter().for_each(|(register, value)| quicker.output(register, value));
        quicker
    }

    /// The places of the nodes that are left if each choice that has an assumption takes only that branch.
    fn needed_under(&self, assumptions: &Assumptions) -> Vec<usize> {
        let mut is_needed = vec![false; self.0.len()];
        for (place, node) in self.0.iter().enumerate().rev() {
            is_needed[place] |= matches!(node.kind, NodeKind::Output(_) | NodeKind::Report);
            let unused = match (node.kind, assumptions.of(place)) {
                (NodeKind::Choose(Comparison::Unordered), _) | (NodeKind::Choose(_), Some(false)) => Some(2),
                (NodeKind::Choose(_), Some(true)) => Some(3),
                _ => None,
            };
            for (nth, &operand) in node.operands().iter().enumerate() {
                is_needed[operand] |= is_needed[place] && Some(nth) != unused;
            }
        }
        (0..self.0.len()).filter(|&place| is_needed[place]).collect()
    }
}

impl Traced<'_> {
    /// `false` only if it is a choice among numbers that are known, however many conditions lead to them.
    fn may_be_nan(self) -> bool {
        let (mut open, mut seen) = (vec![self], Vec::new());
        while let Some(value) = open.pop() {
            match value.choice() {
                _ if seen.contains(&value.place) => continue,
                Some((_, branches)) => open.extend(branches),
                None if value.value().is_none_or(f64::is_nan) => return true,
                None => {}
            }
            seen.push(value.place);
        }
        false
    }
}

/// `dividend / divisor` to the last bit, without a division: the product with the inverse, corrected by its exact remainder.
///
/// Brisebarre, Muller and Raina prove this in "Accelerating correctly rounded floating-point division when the divisor is
/// known in advance" (2004), for all numbers that neither overflow nor underflow.
fn quotient(dividend: Traced<'_>, divisor: f64) -> Traced<'_> {
    // One step down from the size. That makes a NaN of 0, which so passes both tests.
    let size = dividend.magnitude().binary(Binary::AddBits, f64::from_bits(u64::MAX));
    dividend.trace.require(size.below(*DIVIDENDS.start()), false);
    dividend.trace.require(size.above(*DIVIDENDS.end()), false);
    // The signs are arranged so that a dividend of 0 keeps its own.
    let inverse = 1.0 / divisor.abs();
    let product = dividend * inverse;
    let excess = product.fused(divisor.abs(), -dividend);
    let quotient = excess.fused(-inverse, product);
    if divisor < 0.0 { -quotient } else { quotient }
}
