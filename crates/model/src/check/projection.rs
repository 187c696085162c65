//! Projections: their ends, their rule, and their weights and delays.

use std::collections::HashMap;

use super::delay::{check_delays, delay, on_grid};
use super::passes::check_passes;
use super::receptor::{possible_weights, receptor};
use super::rule_name::{degree, rule_and_argument};
use super::spatial_rule::{self, Drawing};
use super::synapse::synapse_model;
use super::synapse_equations::check_receptor;
use super::value::value;
use super::{Assembly, coupling, short_term, stream, symmetry};
use crate::error::Result;
use crate::list::ListSummary;
use crate::node::Node;
use crate::rule::CandidatePairs;
use crate::weight_range::hull;
use crate::{
    ConnectionList, Ends, LARGEST, Network, Overlap, Projection, Receptor, Rule, Symmetry, Value, schema,
};

/// Whole numbers are exact in JSON up to here.
const MOST_SYNAPSES: u64 = 1 << 53;

/// The projection with this `number` in the model file, once for each pair of populations that it joins.
pub(super) fn projections(
    node: Node,
    number: usize,
    network: &Network,
    indices: &HashMap<&str, usize>,
) -> Result<Vec<Projection>> {
    node.table(schema::PROJECTION)?;
    let end = |key| Assembly::read(node.require(key)?, network, indices);
    let (sources, targets) = (end("source")?, end("target")?);
    let allows = |key| Ok(node.optional(key, Node::flag)?.unwrap_or(true));
    let is_symmetric = symmetry::is_asked_for(node)?;
    // A junction of a neuron with itself would do nothing, and would take one of a fixed number.
    let overlap = if allows("allow_autapses")? && !is_symmetric {
        Overlap::default()
    } else {
        sources.overlap(&targets)
    };
    let among = CandidatePairs::new(sources.size, targets.size, &overlap);
    let drawings = match spatial_rule::is_spatial(node) {
        true => spatial_rule::drawings(node, network, [&sources, &targets])?,
        false => vec![drawing(node, network, [&sources, &targets], among)?],
    };
    let allow_multapses = allows("allow_multapses")?;

    let stream = stream::of_pairs(node).map(stream::number).transpose()?.unwrap_or(number as u32);
    let own_seed =
        node.get("stream").and_then(|it| it.get("seed")).map(|it| it.whole(0..=u64::MAX)).transpose()?;
    let extremes = drawings.iter().map(|(_, weight, _)| weight.extremes()).fold((0.0, 0.0), hull);
    let are_whole = sources.is_whole(network) && targets.is_whole(network);
    let pairs =
        targets.members.iter().flat_map(|target| sources.members.iter().map(move |source| (source, target)));
    let projections =
        pairs.zip(drawings.iter().cycle()).map(|(((&source, sources), (&target, targets)), drawing)| {
            let ends =
                || Ends { sources: sources.clone(), targets: targets.clone(), overlap: overlap.clone() };
            let (rule, weight, delay_ms) = drawing.clone();
            let synapse = synapse_model(node, network, [source, target], drawing, extremes)?;
            let mut projection = Projection {
                number,
                stream,
                own_seed,
                value_streams: stream::of_values(node, &weight, &delay_ms, &synapse)?,
                source,
                target,
                parts: (!are_whole).then(|| Box::new(ends())),
                allow_autapses: overlap.size() == 0,
                allow_multapses: allow_multapses || !rule.has_fixed_count(),
                symmetry: Symmetry::None,
                rule,
                weight,
                old_numerics: None,
                delay_extremes_ms: delay_ms.extremes(),
                delay_ms,
                receptor: Receptor::Index(0),
                synapse,
                slots: Vec::new(),
                carried_slots: Vec::new(),
                source_variables: Vec::new(),
                value_delay_steps: None,
                assignments: Vec::new(),
                history: None,
            };
            let dynamics = &network.populations[target].dynamics;
            if projection.passes_on() {
                projection.receptor =
                    receptor(node, dynamics, &possible_weights(&projection.synapse, weight))?;
                if let Some(equations) = projection.synapse_equations() {
                    check_receptor(node, equations, dynamics, projection.receptor)?;
                }
            } else if let Some(given) = node.get("receptor") {
                return match dynamics.is_source() {
                    true => given.refuse("a source of spikes has no receptors", "remove this"),
                    false => given.refuse(
                        "these synapses act only through their sums",
                        "remove this, or say in on_pre what they pass on",
                    ),
                };
            }
            check_passes(node, &projection, network)?;
            coupling::read_in_passes(node, &mut projection, network)?;
            short_term::check_rule(node, &projection).map(|()| projection)
        });
    let mut projections = projections.collect::<Result<_>>()?;
    if is_symmetric {
        symmetry::mirror(node, &mut projections, network, [&sources, &targets])?;
    }
    Ok(projections)
}

/// That of all pairs of populations, for a rule that does not depend on distance.
fn drawing(
    node: Node,
    network: &Network,
    [sources, targets]: [&Assembly; 2],
    among: CandidatePairs,
) -> Result<Drawing> {
    let (rule, listed) = rule(node.require("rule")?, [sources.size, targets.size].map(u64::from))?;
    for (key, end) in [("source", sources), ("target", targets)] {
        if !end.is_as_written && matches!(rule, Rule::OneToOne | Rule::List(_)) {
            let problem = "this rule counts the neurons, and they are not written in the order of the model";
            return node
                .require(key)?
                .refuse(problem, "sort them, or give each part a projection of its own");
        }
    }

    let allows = |key| match node.optional(key, Node::flag)? {
        Some(false) if listed.is_some() => node
            .require(key)?
            .refuse("a list is taken as it is", "remove this, and the rows that you do not want"),
        allowed => Ok(allowed.unwrap_or(true)),
    };
    allows("allow_autapses")?;
    let (weight, delay_ms) = match &listed {
        Some(list) => listed_values(node, list, network)?,
        None => (value(node.require("weight")?)?, delay(node.require("delay")?, network)?),
    };
    check_room(node.require("rule")?, allows("allow_multapses")?, rule.draws_and_choices(among))?;
    Ok((rule, weight, delay_ms))
}

fn rule(node: Node, [sources, targets]: [u64; 2]) -> Result<(Rule, Option<ListSummary>)> {
    let (name, argument) = rule_and_argument(node)?;
    let rule = match (name, argument) {
        ("one_to_one", None) if sources != targets => {
            let problem = format!("one_to_one cannot join {sources} neurons to {targets}");
            return node.refuse(problem, "give as many sources as targets, or choose another rule");
        }
        ("one_to_one", None) => Rule::OneToOne,
        ("all_to_all", None) => Rule::AllToAll,
        ("fixed_total_number", Some(total)) => Rule::FixedTotalNumber(total.whole(0..=MOST_SYNAPSES)?),
        ("fixed_indegree", Some(indegree)) => Rule::FixedIndegree(degree(indegree)?),
        ("fixed_outdegree", Some(outdegree)) => Rule::FixedOutdegree(degree(outdegree)?),
        ("pairwise_bernoulli", Some(p)) => {
            Rule::PairwiseBernoulli(p.number_that(|p| (0.0..=1.0).contains(&p), "a probability from 0 to 1")?)
        }
        ("list", Some(argument)) => {
            let list = ListSummary::of(argument)?;
            for (end, needed, size) in [("source", list.sources, sources), ("target", list.targets, targets)]
            {
                if needed > size {
                    return argument.refuse(
                        format!("the list has {end} {}, but there are {size} {end}s", needed - 1),
                        "count from 0 within each population, or within the part or union that is connected",
                    );
                }
            }
            return Ok((Rule::List(Box::new(ConnectionList::from(&list))), Some(list)));
        }
        (_, Some(_)) => return node.refuse(format!("{name} takes no value"), format!("write just {name:?}")),
        (_, None) => {
            return node.refuse(format!("{name} needs a value"), format!("write {{{name:?}: VALUE}}"));
        }
    };
    Ok((rule, None))
}

/// Refuses a rule that asks for more synapses than the ban on autapses or multapses leaves room for.
fn check_room(rule: Node, allow_multapses: bool, draws: Option<(u64, u64)>) -> Result<()> {
    let Some((wanted, distinct)) = draws else { return Ok(()) };
    if wanted > 0 && distinct == 0 {
        return rule
            .refuse("a lone neuron can only connect to itself", "allow autapses, or ask for 0 synapses");
    }
    if wanted > distinct && !allow_multapses {
        let problem = format!("{wanted} synapses are wanted where only {distinct} distinct ones exist");
        return rule.refuse(problem, format!("allow multapses, or ask for at most {distinct}"));
    }
    Ok(())
}

/// A list's weights and delays: the ranges of its columns, or else the projection's values.
fn listed_values(node: Node, list: &ListSummary, network: &Network) -> Result<(Value, Value)> {
    let rule = node.require("rule")?;
    let given = |key, read: &dyn Fn(Node) -> Result<Value>, if_empty| match node.get(key) {
        Some(given) => read(given),
        None if list.rows == 0 => Ok(Value::Constant(if_empty)),
        None => node.refuse(format!("{key:?} is missing"), "add it here, or as a column of the list"),
    };

    let weight = match list.weight {
        Some([min, max]) if min < -LARGEST || max > LARGEST => {
            return rule.refuse(format!("a weight is larger than {LARGEST:e}"), "give weights in pA or mV");
        }
        Some([min, max]) => Value::uniform(min, max),
        None => given("weight", &value, 0.0)?,
    };
    let [min, max] = match list.delay {
        Some([min, max]) => {
            check_delays(rule, &Value::uniform(min, max), (min, max), network)?;
            [min, max]
        }
        None => match given("delay", &|node| delay(node, network), network.dt_ms)? {
            Value::Constant(ms) => [ms, ms],
            drawn => return Ok((weight, drawn)),
        },
    };
    // On the grid, so that the extremes of the range, which lie a hair inside it, round to the same steps.
    Ok((weight, Value::uniform(on_grid(min, network), on_grid(max, network))))
}
