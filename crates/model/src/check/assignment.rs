//! Values that variables are given in the course of a run.

use ranvier_equations::{Dimension, NumberKind, Quantity};

use super::definition::{DefinitionNode, with_definition};
use super::value::neuron_value;
use super::view;
use super::view::Whole;
use crate::error::Result;
use crate::node::Node;
use crate::{Dynamics, Network, NeuronValue, PscShape, StateAssignment, View, schema};

/// The `assignments` of a population, in the order in which they are made.
pub(super) fn assignments(
    population: Node,
    dynamics: &Dynamics,
    whole: Whole,
    network: &Network,
) -> Result<Vec<StateAssignment>> {
    let mut all =
        population.each_of("assignments", |node| assignment(node, population, dynamics, whole, network))?;
    all.sort_by_key(|assignment| assignment.step);
    Ok(all)
}

fn assignment(
    node: Node,
    population: Node,
    dynamics: &Dynamics,
    whole: Whole,
    network: &Network,
) -> Result<StateAssignment> {
    let names = dynamics.assignable_variables();
    if names.is_empty() {
        return node.refuse("these neurons have no variables to set", "remove this");
    }
    let neurons = view::chosen(node.table(schema::ASSIGNMENT)?, whole)?;
    // Only the store cares what it says.
    // It keeps an assignment out of runs that take this store as their model, and has no gain to measure. It
    // is off because a model's own assignments belong in every run. Python turns it on for what a script sets
    // (journal/bugs/assignments-in-the-model.md).
    node.optional("this_run_only", Node::flag)?;
    let (time, variable) = (node.require("time")?, node.require("variable")?);
    let name = variable.one_of("variable", variable.text()?, &names)?;
    let (value, size) = (node.require("value")?, neurons.as_ref().map_or(whole.size, View::size));
    let of_equations = |definition: &DefinitionNode| definition.defaults.value_of_variable(name, value, size);
    Ok(StateAssignment {
        step: network.whole_steps("a time", time.number()?).map_err(|error| time.blame(error))?,
        variable: names.iter().position(|other| *other == name).expect("it is one of them"),
        value: match with_definition(population, of_equations)? {
            Some(value) => value,
            None => neuron_value(value.with_dimension(dimension_in_iaf(dynamics, name), true), size)?,
        },
        neurons,
    })
}

/// Refuses an assignment that goes against what the equations declare of its variable.
pub(super) fn check_declarations(model: Node, network: &Network) -> Result<()> {
    for (node, population) in model.each_of("populations", Ok)?.into_iter().zip(&network.populations) {
        for table in node.each_of("assignments", Ok)? {
            with_definition(node, |definition| check_declaration(table, definition, Whole::of(population)))?;
        }
    }
    Ok(())
}

fn check_declaration(
    table: Node,
    DefinitionNode { defaults, .. }: &DefinitionNode,
    whole: Whole,
) -> Result<()> {
    let (name, value) = (table.require("variable")?.text()?, table.require("value")?);
    let declared = defaults.declaration_of_variable(name).expect("it is one of the model's variables");
    let size = view::chosen(table, whole)?.map_or(whole.size, |part| part.size());
    if declared.is_shared && size < whole.size {
        let problem = format!("{name} is shared, but this sets it for only some neurons");
        return table.refuse(problem, "set it for the whole population");
    }
    let (kind, holds, fix): (_, fn(f64) -> bool, _) = match declared.kind {
        NumberKind::Real => return Ok(()),
        NumberKind::Integer => ("integer", |x| x.fract() == 0.0, "give whole numbers"),
        NumberKind::Boolean => ("boolean", |x| x == 0.0 || x == 1.0, "give 0 or 1"),
    };
    let fits = match defaults.value_of_variable(name, value, size)? {
        NeuronValue::Each(numbers) => numbers.iter().copied().all(holds),
        common => common.as_constant().is_some_and(holds),
    };
    if fits {
        Ok(())
    } else {
        value.refuse(format!("{name} is declared as {kind}, and cannot hold this"), fix)
    }
}

fn dimension_in_iaf(dynamics: &Dynamics, variable: &str) -> Dimension {
    let (_, unit) =
        dynamics.recordables().into_iter().find(|(name, _)| *name == variable).expect("it has one");
    Quantity::parse(&format!("1*{unit}")).expect("that is a unit").unit.dimension
}

impl Dynamics {
    /// The first of the [`state_variables`](Self::state_variables): those that a model file may set.
    pub fn assignable_variables(&self) -> Vec<&str> {
        match self {
            Self::Iaf(iaf) if iaf.shape == (PscShape::Delta { refractory_input: false }) => vec!["V_m"],
            Self::Iaf(_) => self.state_variables(),
            Self::Equations(model) => model.compiled.variables.iter().map(String::as_str).collect(),
            _ => Vec::new(),
        }
    }
}
