//! What a spike does to the neuron that it reaches.

use super::scope::{Scope, UNDELAYED};
use super::{Statements, item_name};
use crate::definition::Definition;
use crate::error::{DefinitionPart, Result, TextLocation};
use crate::graph::{Graph, Id};
use crate::machine::Slot;
use crate::syntax;

pub struct ReceptorCode {
    pub name: String,
    /// Its place in the definition.
    pub text: usize,
    /// With [`Slot::Weight`] for `weight`.
    pub statements: Statements,
    /// The same for spikes with a delay of 0.
    pub early_statements: Statements,
    /// Whether they have to be run for each spike. If not, running them once on the sum of the weights does the same.
    pub is_per_spike: bool,
    /// Whether it is among the [`Definition::ordered_receptors`].
    pub is_ordered: bool,
    /// Whether its `statements` have been taken out of the step, as [additions](crate::Addition).
    pub acts_ahead: bool,
}

impl ReceptorCode {
    /// Its statements for input that `is_early`, or is not.
    pub fn statements_for(&self, is_early: bool) -> &Statements {
        if is_early { &self.early_statements } else { &self.statements }
    }
}

pub fn lower<'a>(scope: &mut Scope<'a, '_>, definition: &'a Definition) -> Result<Vec<ReceptorCode>> {
    let mut receptors: Vec<ReceptorCode> = Vec::new();
    for (at, (name, text)) in definition.receptors.iter().enumerate() {
        let is_ordered = definition.ordered_receptors.contains(name);
        let [declaration, origin] =
            [name, text].map(|text| TextLocation::new(DefinitionPart::Receptor(at), text));
        let (name, parsed) = (syntax::declared_name(declaration)?, syntax::statements(origin)?);
        for binding in scope.bindings(declaration, name.index)? {
            let name = item_name(name.name, binding);
            if receptors.iter().any(|other| other.name == name) {
                return declaration.refuse(format!("two receptors are called {name}"), "rename one of them");
            }
            let weight = scope.graph.slot(Slot::Weight(receptors.len()));
            scope.weight = Some(weight);
            scope.ordered_receptor = is_ordered.then_some(receptors.len() as u32);
            let mut statements = scope.statements(origin, &parsed, binding)?;
            let mut early_statements = statements.clone();
            if parsed.iter().flat_map(|it| it.value.names()).any(|it| it.name == UNDELAYED)
                && !scope.declares(UNDELAYED)
            {
                scope.is_undelayed = true;
                early_statements = scope.statements(origin, &parsed, binding)?;
                // The solvers treat a variable otherwise if input reaches it, and only early input reaches these.
                statements.retain(|&(variable, value)| value != scope.graph.slot(Slot::State(variable)));
            }
            (scope.weight, scope.ordered_receptor, scope.is_undelayed) = (None, None, false);
            let is_per_spike = is_ordered
                || [&statements, &early_statements].iter().any(|it| !can_take_a_sum(scope.graph, it, weight));
            receptors.push(ReceptorCode {
                name,
                text: at,
                statements,
                early_statements,
                is_per_spike,
                is_ordered,
                acts_ahead: false,
            });
        }
    }
    Ok(receptors)
}

/// Whether each statement adds a multiple of the `weight`, with a factor that is the same for all spikes of a step.
fn can_take_a_sum(graph: &mut Graph, statements: &Statements, weight: Id) -> bool {
    let differs_by_spike = |slot| match slot {
        Slot::State(read) => statements.iter().any(|&(written, _)| written == read),
        _ => matches!(slot, Slot::SpikeUniform(_)),
    };
    statements.iter().all(|&(variable, value)| {
        graph.linear(value, weight).is_some_and(|(factor, without_spikes)| {
            without_spikes == graph.slot(Slot::State(variable)) && !graph.reads(factor, differs_by_spike)
        })
    })
}
