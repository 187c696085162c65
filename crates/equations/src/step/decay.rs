//! Variables that only decay from one spike of their neuron to the next, such as the traces that learning rules read.

use serde::{Deserialize, Serialize};

use crate::graph::{Graph, GraphNode, Id};
use crate::machine::Operation;
use crate::system::System;

/// All that happens to a variable `x` in a step in which its neuron does not fire: it becomes `x * rate * span + x`.
/// Its later values can therefore be computed again from an earlier one, to the last bit.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StepDecay {
    /// The variable's derivative over its value, in 1/ms.
    pub rate: f64,
    /// The time in ms for which the solver applies that derivative.
    pub span: f64,
    /// Whether the second product and the sum are rounded together.
    pub is_fused: bool,
}

impl StepDecay {
    /// The value one step after this one.
    #[inline(always)]
    pub fn after_step(self, value: f64) -> f64 {
        let slope = value * self.rate;
        if self.is_fused { slope.mul_add(self.span, value) } else { slope * self.span + value }
    }

    /// That of a `variable` which has this `new` value after a step without a spike, if it does nothing else.
    pub(super) fn of(graph: &Graph, system: &System, variable: usize, new: Id) -> Option<Self> {
        let takes_input = system
            .receptors
            .iter()
            .flat_map(|it| it.statements.iter().chain(&it.early_statements))
            .any(|it| it.0 == variable);
        let old = Some(system.variables[variable].value).filter(|_| !takes_input)?;
        let (factors, is_fused) = match graph.node(new) {
            GraphNode::Apply(Operation::FusedMultiplyAdd, operands) if operands[2] == old => {
                (&operands[..2], true)
            }
            GraphNode::Apply(Operation::Add, operands) if operands[1] == old => {
                (factors_of(graph, operands[0])?, false)
            }
            _ => return None,
        };
        let (slope, span) = with_constant(graph, factors)?;
        let (value, rate) = with_constant(graph, factors_of(graph, slope)?)?;
        (value == old).then_some(Self { rate, span, is_fused })
    }
}

fn factors_of(graph: &Graph, product: Id) -> Option<&[Id]> {
    matches!(graph.node(product), GraphNode::Apply(Operation::Multiply, _)).then(|| graph.operands(product))
}

/// If one of two `factors` is a constant: the other, and that constant.
fn with_constant(graph: &Graph, factors: &[Id]) -> Option<(Id, f64)> {
    (0..2).find_map(|nth| Some((factors[1 - nth], graph.value(factors[nth])?)))
}
