//! Conductances and currents whose equations are linear, and feel nothing of the rest of the neuron.
//!
//! In a step of a known length, each stage of such a variable is a fixed multiple of its first value, or a sum of a few.
//! That takes a quarter of the operations.

use super::Odes;
use crate::graph::{Graph, Id, Substitution, Varies};
use crate::system::System;

/// Each with its place among the equations, and its value.
#[derive(Default)]
pub struct SynapticVariables(Vec<(usize, Id)>);

impl SynapticVariables {
    pub fn of(graph: &mut Graph, system: &System, odes: &Odes) -> Self {
        // Only what input reaches counts. Any other equation may be linear merely because all neurons have a parameter of 0,
        // and a neuron's bits must not follow from the parameters of others.
        let inputs = system.receptors.iter().flat_map(|receptor| &receptor.statements);
        let mut reached = Vec::from_iter(inputs.map(|&(variable, _)| system.variables[variable].value));
        let mut linear = Self::linear_among(graph, odes, (0..odes.equations.len()).collect());
        for _ in 0..linear.len() {
            for ode in linear.iter().map(|&at| odes.equations[at]) {
                if !reached.contains(&ode.value)
                    && graph.reachable([ode.slope]).iter().any(|id| reached.contains(id))
                {
                    reached.push(ode.value);
                }
            }
        }
        linear.retain(|&at| reached.contains(&odes.equations[at].value));
        Self(
            Self::linear_among(graph, odes, linear)
                .into_iter()
                .map(|at| (at, odes.equations[at].value))
                .collect(),
        )
    }

    /// The most of these `places` whose slopes are sums of fixed multiples of their own variables.
    fn linear_among(graph: &mut Graph, odes: &Odes, mut places: Vec<usize>) -> Vec<usize> {
        loop {
            let variables = Vec::from_iter(places.iter().map(|&at| odes.equations[at].value));
            places.retain(|&at| {
                let rest = variables.iter().try_fold(odes.equations[at].slope, |rest, &variable| {
                    let (factor, rest) = graph.linear(rest, variable)?;
                    (graph.varies(factor) < Varies::InTime).then_some(rest)
                });
                !odes.equations[at].is_held && rest.and_then(|rest| graph.value(rest)) == Some(0.0)
            });
            if places.len() == variables.len() {
                return places;
            }
        }
    }

    /// Takes one of some `expressions` for each equation, and makes those of these variables one term for each of them.
    pub fn collect_terms(&self, graph: &mut Graph, mut expressions: Vec<Id>) -> Vec<Id> {
        let zero = graph.constant(0.0);
        let own = Vec::from_iter(self.0.iter().map(|&(at, _)| std::mem::replace(&mut expressions[at], zero)));
        for &(_, variable) in &self.0 {
            let unit = Substitution::from_iter(
                self.0.iter().map(|&(_, id)| (id, graph.constant((id == variable).into()))),
            );
            for (&(at, _), factor) in self.0.iter().zip(graph.substitute_all(&own, &unit)) {
                expressions[at] = graph.fused_multiply_add(variable, factor, expressions[at]);
            }
        }
        expressions
    }
}
