//! Finding out which of a trace's conditions nearly always have the same outcome.

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, f64x8};

use super::{NodeKind, Trace, TraceNode, as_needed};
use crate::vector::{Condition, Vector};

/// A condition is assumed if its other outcome comes up in at most one of so many lanes. A rejected lane costs about as
/// much as one operation does in that many.
const LANES_FOR_AN_EXCEPTION: u64 = 1000;

/// The nodes that the outputs of a [`Trace`] need, with operands first. Threads can share it.
pub struct FinishedTrace(pub(super) Vec<TraceNode>);

/// How the conditions of a [`FinishedTrace`] have come out in some lanes.
#[derive(Default)]
pub struct Profile {
    /// The lanes that have met the trace's requirements, and those that have not.
    passed: u64,
    rejected: u64,
    /// By node: in how many of the former its condition has held.
    held: Vec<u64>,
}

/// By node of a [`FinishedTrace`], the outcome that its condition is taken to have. The default assumes nothing.
#[derive(Default, PartialEq)]
pub struct Assumptions(Vec<Option<bool>>);

impl Assumptions {
    pub(super) fn of(&self, place: usize) -> Option<bool> {
        *self.0.get(place)?
    }
}

impl Trace {
    /// Ends the recording.
    pub fn finish(&self) -> FinishedTrace {
        let nodes = self.finished_nodes();
        let mut needed = as_needed(&nodes);
        needed.sort_unstable();
        let renumbered = |&place: &usize| {
            let operands =
                nodes[place].operands().iter().map(|it| needed.partition_point(|other| other < it));
            TraceNode::new(nodes[place].kind, operands)
        };
        FinishedTrace(needed.iter().map(renumbered).collect())
    }
}

impl FinishedTrace {
    /// Adds the first so many `lanes` to a `profile`. `column` gives each register, with room for whole vectors of eight
    /// lanes, and `shared` each shared number.
    pub fn observe<'a>(
        &self,
        level: Level,
        column: &dyn Fn(usize) -> &'a [f64],
        shared: &dyn Fn(usize) -> f64,
        lanes: usize,
        profile: &mut Profile,
    ) {
        let (mut values, mut outcomes) = (vec![[0.0; 8]; self.0.len()], vec![0; self.0.len()]);
        profile.held.resize(self.0.len(), 0);
        for first in (0..lanes).step_by(8) {
            let present = u8::MAX >> 8usize.saturating_sub(lanes - first);
            let mut passing = present;
            dispatch!(level, simd => for (place, &TraceNode { kind, operands, .. }) in self.0.iter().enumerate() {
                let [a, b, c, d] = operands.map(|operand| f64x8::load_array(simd, values[operand]));
                let signed = |value: f64x8<_>, is_negated| if is_negated { -value } else { value };
                let value = match kind {
                    NodeKind::Input(register) => f64x8::from_slice(simd, &column(register)[first..first + 8]),
                    NodeKind::Constant(bits) => a.constant(f64::from_bits(bits)),
                    NodeKind::Shared(nth) => a.constant(shared(nth)),
                    NodeKind::Unary(operation) => a.unary(operation),
                    NodeKind::Binary(operation) => a.binary(operation, b),
                    NodeKind::Fused { negates_product, negates_term } => signed(a, negates_product).fused(b, signed(c, negates_term)),
                    NodeKind::Choose(comparison) | NodeKind::Require(comparison, _) => {
                        let holds = Condition(comparison, [a, b]).select(1.0, 0.0).simd_eq(1.0);
                        outcomes[place] = holds.to_bitmask() as u8;
                        if let NodeKind::Require(_, outcome) = kind {
                            passing &= if outcome { outcomes[place] } else { !outcomes[place] };
                        }
                        holds.select(c, d)
                    }
                    NodeKind::Output(_) | NodeKind::Report => continue,
                };
                values[place] = value.to_array();
            });
            profile.passed += u64::from(passing.count_ones());
            profile.rejected += u64::from((present & !passing).count_ones());
            for (held, outcomes) in profile.held.iter_mut().zip(&outcomes) {
                *held += u64::from((outcomes & passing).count_ones());
            }
        }
    }
}

impl Profile {
    /// The outcomes that have been nearly certain.
    pub fn assumptions(&self) -> Assumptions {
        let is_rare = |count: u64| self.passed > 0 && count * LANES_FOR_AN_EXCEPTION <= self.passed;
        let usual = |&held: &u64| (is_rare(held) || is_rare(self.passed - held)).then(|| !is_rare(held));
        Assumptions(self.held.iter().map(usual).collect())
    }

    /// The share of the lanes that the trace has rejected without any assumptions.
    pub fn rejected_share(&self) -> f64 {
        self.rejected as f64 / (self.passed + self.rejected).max(1) as f64
    }
}
