//! The `assignments` of a projection.

use std::collections::HashMap;

use super::Assembly;
use super::receptor::possible_weights;
use super::receptor::receptor;
use super::synapse::variable;
use super::value::by_neuron;
use crate::error::Result;
use crate::node::Node;
use crate::{
    AssignedWeights, ListHistory, Network, NeuronValue, Projection, SingleWeight, Step, Value,
    WeightAssignment, packed_weights, schema,
};

/// Gives each of the `pairs` of populations that a `projection` joins its share of the assignments, and of its history.
pub(super) fn assign(
    projection: Node,
    pairs: &mut [Projection],
    network: &Network,
    indices: &HashMap<&str, usize>,
) -> Result<()> {
    let written = shares(projection, projection, pairs, network, indices)?;
    pairs.iter_mut().zip(written).for_each(|(pair, own)| pair.assignments = own);
    if let Some(history) = projection.get("history_of_run") {
        if !pairs.iter().all(Projection::is_static_list) {
            return history.refuse("only a list of static synapses has a history", "remove this");
        }
        let step = history.table(schema::LIST_HISTORY)?.require("step")?.whole(0..=Step::MAX.into())? as Step;
        let acted = shares(history, projection, pairs, network, indices)?;
        pairs
            .iter_mut()
            .zip(acted)
            .for_each(|(pair, acted)| pair.history = Some(ListHistory { step, acted }));
    }
    for pair in pairs.iter_mut().filter(|pair| pair.is_set_list()) {
        let weights = possible_weights(&pair.synapse, pair.weight_over_time());
        pair.receptor = receptor(projection, &network.populations[pair.target].dynamics, &weights)?;
    }
    Ok(())
}

/// For each of the `pairs` of a `projection`, its share of the assignments in a `table`, ordered by time.
fn shares(
    table: Node,
    projection: Node,
    pairs: &[Projection],
    network: &Network,
    indices: &HashMap<&str, usize>,
) -> Result<Vec<Vec<WeightAssignment>>> {
    let mut shares = vec![Vec::new(); pairs.len()];
    for entry in table.each_of("assignments", |it| it.table(schema::WEIGHT_ASSIGNMENT))? {
        let end =
            |key, own| Assembly::read(entry.get(key).unwrap_or(projection.require(own)?), network, indices);
        let (sources, targets) = (end("sources", "source")?, end("targets", "target")?);
        let (time, all) = (entry.require("time")?, weights(entry, &sources, &targets)?);
        let step = network.whole_steps("a time", time.number()?).map_err(|error| time.blame(error))?;
        entry.optional("this_run_only", Node::flag)?;
        let mut is_used = false;
        for (pair, share) in pairs.iter().zip(&mut shares) {
            let Some((from, onto)) = sources.members.get(&pair.source).zip(targets.members.get(&pair.target))
            else {
                continue;
            };
            let weights = match &all {
                AssignedWeights::Same(_)
                | AssignedWeights::Within(_)
                | AssignedWeights::Scaled(NeuronValue::Common(_)) => all.clone(),
                AssignedWeights::Scaled(factors) => AssignedWeights::Scaled(NeuronValue::of_numbers(
                    onto.own().map(|position| factors.of(position).quantile(0.5)).collect(),
                )),
                AssignedWeights::Each(lists) => AssignedWeights::Each(
                    onto.own().map(|position| lists[position as usize].clone()).collect(),
                ),
                AssignedWeights::Single(_) => all.clone(),
            };
            let (sources, targets) = (from.view.clone(), onto.view.clone());
            let variable = variable(entry, &pair.variable_names())?;
            let own = WeightAssignment { step, sources, targets, variable, weights };
            own.check(pair).map_err(|error| entry.blame(error))?;
            share.push(own);
            is_used = true;
        }
        if !is_used {
            return entry.refuse("the projection does not join these neurons", "choose among its own");
        }
    }
    shares.iter_mut().for_each(|share| share.sort_by_key(|assignment| assignment.step));
    Ok(shares)
}

/// What an `entry` gives to its `targets`, of all populations together.
fn weights(entry: Node, sources: &Assembly, targets: &Assembly) -> Result<AssignedWeights> {
    let number = |node: Node| node.without_unit().number_that(|_| true, "a plain number");
    match ["weight", "factor", "weights"].map(|key| entry.get(key)) {
        [None, None, None] if let Some(range) = entry.get("range") => match range.each(number)?[..] {
            [least, greatest] => Ok(AssignedWeights::Within((least, greatest))),
            _ => range.expected("the least and the greatest weight"),
        },
        [None, None, None] if let Some(node) = entry.get("single_weights") => {
            if sources.members.len() > 1 || targets.members.len() > 1 {
                return node
                    .refuse("these are for several populations", "give each pair an assignment of its own");
            }
            let single = |item: Node| match item.each(Ok)?[..] {
                [target, place, weight] => Ok(SingleWeight {
                    target: target.whole(0..=u64::from(targets.size.saturating_sub(1)))? as u32,
                    place: place.whole(0..=u32::MAX.into())? as u32,
                    weight: number(weight)?,
                }),
                _ => item.expected("a target, the place of one of its synapses, and a weight"),
            };
            Ok(AssignedWeights::single(node.each(single)?.into_iter()))
        }
        [Some(weight), None, None] => number(weight).map(AssignedWeights::Same),
        [None, Some(factor), None] => {
            by_neuron(factor, targets.size, &|node| number(node).map(Value::Constant))
                .map(AssignedWeights::Scaled)
        }
        [None, None, Some(lists)] if sources.members.len() > 1 => {
            lists.refuse("these are for sources in several populations", "give each an assignment of its own")
        }
        [None, None, Some(node)] => match packed_weights::unpack(node)? {
            lists if lists.len() == targets.size as usize => Ok(AssignedWeights::Each(lists.into())),
            lists => node.refuse(
                format!("there are {} lists of weights for {} targets", lists.len(), targets.size),
                "give one for each, empty if it has no such synapses",
            ),
        },
        _ => entry.refuse(
            "it is not clear what the weights become",
            "give exactly one of \"weight\", \"factor\" and \"weights\"",
        ),
    }
}
