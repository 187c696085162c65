//! The streams that key the random numbers of projections: one for all, or one for the pairs and one for each value.

use std::collections::{BTreeMap, HashMap};

use ranvier_equations::Ticks;

use crate::error::Result;
use crate::node::Node;
use crate::{ByDistance, Network, Projection, Rule, SynapseModel, Value, schema};

/// Where a `projection` names the stream of its pairs, if it does.
pub(super) fn of_pairs(projection: Node) -> Option<Node> {
    let stream = projection.get("stream")?;
    if stream.json.is_object() { stream.get("pairs") } else { Some(stream) }
}

pub(super) fn number(stream: Node) -> Result<u32> {
    Ok(stream.whole(0..=u32::MAX.into())? as u32)
}

/// Those at which the synapses of a `projection` draw whether they fail.
pub(super) fn ticks(projection: Node) -> Result<Ticks> {
    let Some(given) = projection.get("stream").and_then(|it| it.get("ticks")) else {
        return Ok(Ticks::default());
    };
    match serde_json::from_value(given.json.clone()) {
        Ok((first, every @ 1..)) => Ok(Ticks { first, every }),
        _ => given
            .refuse("these are not two whole numbers of steps", "write [first, every], with every from 1"),
    }
}

/// The streams that a `projection` gives to its values. That of a constant has no effect, and is left out.
pub(super) fn of_values(
    projection: Node,
    weight: &Value,
    delay_ms: &Value,
    synapse: &SynapseModel,
) -> Result<BTreeMap<String, u32>> {
    let Some(table) = projection.get("stream").filter(|it| it.json.is_object()) else {
        return Ok(BTreeMap::new());
    };
    table.table(schema::STREAMS)?;
    let mut are_drawn = BTreeMap::from([("weight", is_drawn(weight)), ("delay", is_drawn(delay_ms))]);
    match synapse {
        SynapseModel::Tsodyks(tsodyks) => _ = tsodyks.map(|name, it| are_drawn.insert(name, is_drawn(it))),
        SynapseModel::Bernoulli { .. } => are_drawn.extend([("p_transmit", true), ("ticks", false)]),
        SynapseModel::Static | SynapseModel::Stdp(_) | SynapseModel::Modulator { .. } => {}
    }
    let mut streams = BTreeMap::new();
    for (name, stream) in
        projection.entries_of("stream")?.into_iter().filter(|(name, _)| !["pairs", "seed"].contains(name))
    {
        let Some(&is_drawn) = are_drawn.get(name) else {
            return stream.refuse(format!("these synapses have no {name:?} to draw"), "remove its stream");
        };
        if name != "ticks" {
            let stream = number(stream)?;
            streams.extend(is_drawn.then(|| (name.to_owned(), stream)));
        }
    }
    Ok(streams)
}

fn is_drawn(value: &Value) -> bool {
    matches!(value, Value::Drawn(_))
}

/// Refuses a projection that gets by its place the `stream` that another has been given. Whether the two are meant to
/// be alike cannot be known, so both have to say it.
pub(super) fn check_streams(model: Node, network: &Network) -> Result<()> {
    let nodes = model.each_of("projections", Ok)?;
    let (given, by_place): (Vec<_>, Vec<_>) = network
        .projections
        .iter()
        .filter(|it| is_random(it))
        .partition(|it| of_pairs(nodes[it.number]).is_some());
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
    let mut draws_params = false;
    let mut note =
        |name: &str, value: &Value| draws_params |= is_drawn(value) && projection.column(name).is_none();
    projection
        .synapse_equations()
        .iter()
        .flat_map(|it| &it.params)
        .for_each(|(name, value)| note(name, value));
    projection.tsodyks_by_synapse().map(|it| it.map(note));
    is_wired_at_random || draws_params || matches!(projection.synapse, SynapseModel::Bernoulli { .. })
}
