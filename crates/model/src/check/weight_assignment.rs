//! The `assignments` of a projection.

use std::collections::HashMap;

use super::Assembly;
use super::receptor::possible_weights;
use super::receptor::receptor;
use super::synapse::variable;
use super::value::{LARGEST, by_neuron};
use crate::error::Result;
use crate::node::Node;
use crate::{AssignedWeights, Network, NeuronValue, Projection, Value, WeightAssignment, schema};

/// Gives each of the `pairs` of populations that a `projection` joins its share of the assignments.
pub(super) fn assign(
    projection: Node,
    pairs: &mut [Projection],
    network: &Network,
    indices: &HashMap<&str, usize>,
) -> Result<()> {
    let entries = projection.each_of("assignments", |it| it.table(schema::WEIGHT_ASSIGNMENT))?;
    for &entry in &entries {
        let end =
            |key, own| Assembly::read(entry.get(key).unwrap_or(projection.require(own)?), network, indices);
        let (sources, targets) = (end("sources", "source")?, end("targets", "target")?);
        let (time, all) = (entry.require("time")?, weights(entry, &sources, targets.size)?);
        let step = network.whole_steps("a time", time.number()?).map_err(|error| time.blame(error))?;
        entry.optional("this_run_only", Node::flag)?;
        let mut is_used = false;
        for pair in pairs.iter_mut() {
            let Some((from, onto)) = sources.members.get(&pair.source).zip(targets.members.get(&pair.target))
            else {
                continue;
            };
            let weights = match &all {
                AssignedWeights::Same(_) | AssignedWeights::Scaled(NeuronValue::Common(_)) => all.clone(),
                AssignedWeights::Scaled(factors) => AssignedWeights::Scaled(NeuronValue::of_numbers(
                    onto.own().map(|position| factors.of(position).quantile(0.5)).collect(),
                )),
                AssignedWeights::Each(lists) => AssignedWeights::Each(
                    onto.own().map(|position| lists[position as usize].clone()).collect(),
                ),
            };
            let (sources, targets) = (from.view.clone(), onto.view.clone());
            let variable = variable(entry, &pair.variable_names())?;
            let own = WeightAssignment { step, sources, targets, variable, weights };
            own.check(pair).map_err(|error| entry.blame(error))?;
            pair.assignments.push(own);
            is_used = true;
        }
        if !is_used {
            return entry.refuse("the projection does not join these neurons", "choose among its own");
        }
    }
    for pair in pairs.iter_mut().filter(|pair| !pair.assignments.is_empty()) {
        pair.assignments.sort_by_key(|assignment| assignment.step);
        pair.assigned_extremes = pair.bounds_with(network, None).map(|bounds| bounds.ever);
        if pair.assigned_extremes.is_some_and(|(least, most)| most.max(-least) > LARGEST) {
            let problem = format!("these factors can make a weight larger than {LARGEST:e}");
            return projection.require("assignments")?.refuse(problem, "give the weights themselves");
        }
        let weights = possible_weights(&pair.synapse, pair.weight_over_time());
        pair.receptor = receptor(projection, &network.populations[pair.target].dynamics, &weights)?;
    }
    Ok(())
}

/// What an `entry` gives to so many `targets`, of all populations together.
fn weights(entry: Node, sources: &Assembly, targets: u32) -> Result<AssignedWeights> {
    let number = |node: Node| node.without_unit().number_that(|_| true, "a plain number");
    match ["weight", "factor", "weights"].map(|key| entry.get(key)) {
        [Some(weight), None, None] => number(weight).map(AssignedWeights::Same),
        [None, Some(factor), None] => {
            by_neuron(factor, targets, &|node| number(node).map(Value::Constant)).map(AssignedWeights::Scaled)
        }
        [None, None, Some(lists)] if sources.members.len() > 1 => {
            lists.refuse("these are for sources in several populations", "give each an assignment of its own")
        }
        [None, None, Some(node)] => match node.each(|list| list.each(number))? {
            lists if lists.len() == targets as usize => Ok(AssignedWeights::Each(lists.into())),
            lists => node.refuse(
                format!("there are {} lists of weights for {targets} targets", lists.len()),
                "give one for each, empty if it has no such synapses",
            ),
        },
        _ => entry.refuse(
            "it is not clear what the weights become",
            "give exactly one of \"weight\", \"factor\" and \"weights\"",
        ),
    }
}
