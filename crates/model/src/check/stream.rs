//! Projections that would share their random numbers by accident.

use std::collections::HashMap;

use crate::error::Result;
use crate::node::Node;
use crate::{ByDistance, Network, Projection, Rule, SynapseModel, Value};

/// Refuses a projection that gets by its place the `stream` that another has been given. Whether the two are meant to
/// be alike cannot be known, so both have to say it.
pub(super) fn check_streams(model: Node, network: &Network) -> Result<()> {
    let nodes = model.each_of("projections", Ok)?;
    let (given, by_place): (Vec<_>, Vec<_>) = network
        .projections
        .iter()
        .filter(|it| is_random(it))
        .partition(|it| nodes[it.number].get("stream").is_some());
    let owners: HashMap<_, _> = given.iter().map(|it| (it.stream, it.number)).collect();
    match by_place.iter().find_map(|it| Some((it, owners.get(&it.stream)?))) {
        Some((Projection { number, stream, .. }, owner)) => nodes[*number].refuse(
            format!("its place gives it the stream {stream}, which projection {owner} has too, so both would draw the same numbers"),
            format!("give it a \"stream\" that no other has, or {stream} if that is meant"),
        ),
        None => Ok(()),
    }
}

fn is_random(projection: &Projection) -> bool {
    let is_drawn = |value: &Value| matches!(value, Value::Drawn(_));
    let (weight, delay) = (is_drawn(&projection.weight), is_drawn(&projection.delay_ms));
    let is_wired_at_random = match &projection.rule {
        Rule::OneToOne | Rule::AllToAll => weight || delay,
        Rule::List(list) => weight && !list.has_weights || delay && !list.has_delays,
        Rule::Spatial(rule) => {
            let draws =
                |formula: &Option<ByDistance>, or| formula.as_ref().map_or(or, |it| is_drawn(&it.draw));
            !rule.joins_all_pairs() || draws(&rule.weight, weight) || draws(&rule.delay_ms, delay)
        }
        _ => true,
    };
    is_wired_at_random
        || matches!(projection.synapse, SynapseModel::Bernoulli { .. })
        || projection.tsodyks_by_synapse().is_some()
}
