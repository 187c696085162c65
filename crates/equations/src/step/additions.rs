//! Ordered receptors that only add, in a model without differential equations.
//!
//! Nothing comes between the beginning of such a model's step and its input. So the engine adds their spikes straight to the
//! state, ahead of the step, which then has no round to take for each of them.

use std::collections::BTreeSet;

use super::neuron::SymbolicNeuron;
use crate::graph::{Graph, GraphNode, Id};
use crate::machine::{Operation, Slot};
use crate::system::{Refractory, System};

/// What one statement adds for each spike.
pub struct SymbolicAddition {
    pub receptor: usize,
    pub variable: usize,
    /// The same for all spikes of a step. It is 0 where the statement leaves the variable alone.
    pub factor: Id,
    /// Whether that is multiplied by the spike's weight.
    pub is_weighted: bool,
    /// See [`Addition::switch`](crate::Addition::switch).
    pub switch: Option<usize>,
}

/// Takes the statements from each receptor that can act ahead of the step, and gives what they add, in order.
pub fn take_out(graph: &mut Graph, system: &mut System) -> Vec<SymbolicAddition> {
    if !system.receptors.iter().any(|it| it.is_ordered)
        || system.variables.iter().any(|it| it.derivative.is_some())
    {
        return Vec::new();
    }
    // What must not be changed early, and what a receptor that stays within the step changes.
    let (mut needed, mut changed) = (remembered(graph, system), BTreeSet::new());
    let mut additions = Vec::new();
    for nth in 0..system.receptors.len() {
        let statements = &system.receptors[nth].statements;
        let written = BTreeSet::from_iter(statements.iter().map(|it| it.0));
        let nodes = graph.reachable(statements.iter().map(|it| it.1));
        let read = (0..system.variables.len()).filter(|&it| nodes.contains(&system.variables[it].value));
        let used = BTreeSet::from_iter(read.chain(written.iter().copied()));
        let may_overtake = written.is_disjoint(&needed) && used.is_disjoint(&changed);
        match additions_of(graph, system, nth, &written).filter(|_| may_overtake) {
            Some(own) => {
                additions.extend(own);
                system.receptors[nth].statements.clear();
                system.receptors[nth].acts_ahead = true;
            }
            None => {
                needed.extend(used);
                changed.extend(written);
            }
        }
    }
    additions
}

/// The variables whose values from the beginning of the step are read later on.
fn remembered(graph: &Graph, system: &System) -> BTreeSet<usize> {
    let of_receptors = system.receptors.iter().flat_map(|it| &it.statements);
    let values = of_receptors.chain(&system.update).chain(&system.reset).map(|it| it.1);
    let period = system
        .refractory
        .map(|(Refractory::For(it) | Refractory::ForChanging(it) | Refractory::While(it))| it);
    let nodes = graph.reachable(values.chain([system.threshold]).chain(period));
    (0..system.variables.len()).filter(|&it| nodes.contains(&system.variables[it].previous)).collect()
}

/// `None` unless the `receptor` is ordered, and adds to each of the `written` variables once.
fn additions_of(
    graph: &mut Graph,
    system: &System,
    receptor: usize,
    written: &BTreeSet<usize>,
) -> Option<Vec<SymbolicAddition>> {
    let code = &system.receptors[receptor];
    if !code.is_ordered || written.is_empty() || code.statements != code.early_statements {
        return None;
    }
    let mut neuron = SymbolicNeuron::new(graph, system).at_end_of_step();
    neuron.previous = neuron.values.clone();
    neuron.run(&code.statements);
    let (values, weight) = (neuron.values, graph.slot(Slot::Weight(receptor)));
    let may_differ = |slot| match slot {
        Slot::State(nth) => written.contains(&nth),
        Slot::Parameter(_) | Slot::Index | Slot::Time | Slot::StepStart => false,
        _ => true,
    };
    let addition = |&variable: &usize| {
        let (factor, is_weighted) = added(graph, values[variable], system.variables[variable].value, weight)?;
        if graph.reads(factor, may_differ) {
            return None;
        }
        let switch =
            (0..system.variables.len()).find(|&nth| is_switch(graph, factor, system.variables[nth].value));
        let on = switch.map(|nth| (system.variables[nth].value, graph.constant(1.0)));
        let factor = graph.substitute(factor, &on.into_iter().collect());
        Some(SymbolicAddition { receptor, variable, factor, is_weighted, switch })
    };
    written.iter().map(addition).collect()
}

/// Whether a `factor` is 0 if a `variable` is, and asks nothing else of it.
fn is_switch(graph: &Graph, factor: Id, variable: Id) -> bool {
    let is_only_tested = |id: Id| match (graph.node(id), graph.operands(id)) {
        (GraphNode::Apply(Operation::If, _), [_, branches @ ..]) => !branches.contains(&variable),
        (_, operands) => !operands.contains(&variable),
    };
    implies(graph, factor, variable)
        && graph.reachable([factor]).into_iter().all(is_only_tested)
        && factor != variable
}

/// Whether it is plain that a `value` is 0 unless a `condition` holds.
fn implies(graph: &Graph, value: Id, condition: Id) -> bool {
    value == condition
        || matches!((graph.node(value), graph.operands(value)), (GraphNode::Apply(Operation::If, _), &[test, chosen, other])
            if graph.value(other) == Some(0.0) && (implies(graph, test, condition) || implies(graph, chosen, condition)))
}

/// What is added to the `old` value to give the `new` one with the same rounding: a factor, and whether that multiplies the `weight`.
fn added(graph: &mut Graph, new: Id, old: Id, weight: Id) -> Option<(Id, bool)> {
    use Operation::{Add, If, Select, Subtract};
    let GraphNode::Apply(operation, operands) = graph.node(new).clone() else {
        return (new == old).then(|| (graph.constant(0.0), false));
    };
    Some(match (operation, &operands[..]) {
        (If | Select, &[condition, chosen, other]) if other == old => {
            let (factor, is_weighted) = added(graph, chosen, old, weight)?;
            let choose = if operation == If { Graph::if_else } else { Graph::select };
            (choose(graph, condition, factor, 0.0), is_weighted)
        }
        (Add, &[own, term] | &[term, own]) if own == old => factor_of(graph, term, weight),
        (Subtract, &[own, term]) if own == old => {
            let (factor, is_weighted) = factor_of(graph, term, weight);
            (graph.negate(factor), is_weighted)
        }
        _ => return None,
    })
}

/// The same for a `term`. One that has the `weight` in any other way is its own factor.
fn factor_of(graph: &mut Graph, term: Id, weight: Id) -> (Id, bool) {
    match (graph.node(term), graph.operands(term)) {
        _ if term == weight => (graph.constant(1.0), true),
        (GraphNode::Apply(Operation::Multiply, _), &[own, factor] | &[factor, own]) if own == weight => {
            (factor, true)
        }
        _ => (term, false),
    }
}
