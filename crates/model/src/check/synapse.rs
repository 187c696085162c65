//! A projection's synapse model, its parameters, and what is recorded of its weights.

use ranvier_plasticity::{Allowed, RULES, RuleParameter, RuleValues};

use super::value::{LARGEST, reaches};
use super::view::{self, Whole};
use super::{short_term, time};
use crate::error::{ModelError, Result};
use crate::node::Node;
use crate::{
    Dynamics, Network, NeuronValue, Stdp, SynapseModel, Value, View, WeightBins, WeightRecord, schema,
};

/// Under a rule without a bound, a weight has run away once it is this many times the heaviest initial one.
const RUNAWAY_FACTOR: f64 = 1000.0;
/// The decay of a trace is tabulated, which bounds its time constant.
const MOST_TAU_STEPS: f64 = 1e6;
const DEFAULT_RECORD_INTERVAL_MS: f64 = 100.0;
const DEFAULT_BINS: u64 = 50;
const MOST_BINS: u64 = 1000;

/// That of a `projection` between two populations, which are given by their indices, with this initial `weight`.
/// `heaviest` is the greatest initial weight among all its pairs of populations.
pub(super) fn synapse_model(
    projection: Node,
    network: &Network,
    populations: [usize; 2],
    weight: &Value,
    heaviest: f64,
) -> Result<SynapseModel> {
    let name = projection.optional("synapse_model", |name| {
        name.one_of("synapse model", name.text()?, &schema::synapse_models())
    })?;
    let name = name.unwrap_or(schema::STATIC_SYNAPSE);
    check_parameter_names(projection, name)?;
    if let Some(rule) = RULES.iter().position(|rule| rule.name == name) {
        return Ok(SynapseModel::Stdp(Box::new(stdp(
            projection,
            rule,
            network,
            populations,
            weight,
            heaviest,
        )?)));
    }
    if let Some(node) = projection.get("learning").or(projection.get("record")) {
        let fix = "remove this, or give a synapse_model that learns, such as stdp_synapse";
        return node.refuse(format!("the weights of a {name} never change"), fix);
    }
    Ok(short_term::synapse_model(projection, name)?.unwrap_or(SynapseModel::Static))
}

/// All weights that the synapses of a `model` can come to have, if they begin with this `initial` one.
pub(crate) fn possible_weights(model: &SynapseModel, initial: Value) -> NeuronValue {
    NeuronValue::Common(match model {
        SynapseModel::Stdp(stdp) => Value::uniform(stdp.weight_bounds().0, stdp.weight_bounds().1),
        SynapseModel::Tsodyks(_) => {
            Value::uniform(initial.extremes().0.min(0.0), initial.extremes().1.max(0.0))
        }
        SynapseModel::Static | SynapseModel::Bernoulli { .. } => initial,
    })
}

fn check_parameter_names(projection: Node, model: &str) -> Result<()> {
    let valid = schema::synapse_params(model);
    match projection.entries_of("params")?.into_iter().find(|(key, _)| !valid.contains(key)) {
        Some((key, node)) if schema::TRACE_PARAMS.contains(&key) => {
            node.refuse(format!("{key} belongs to the neuron"), "move it into the params of the target")
        }
        Some((key @ ("weight" | "delay"), node)) => {
            node.refuse(format!("{key} belongs to the projection itself"), "move it out of \"params\"")
        }
        Some((key, node)) => {
            Err(node.blame(ModelError::unknown(&format!("parameter of {model}"), key, &valid)))
        }
        None => Ok(()),
    }
}

fn stdp(
    node: Node,
    rule: usize,
    network: &Network,
    ends: [usize; 2],
    weight: &Value,
    heaviest: f64,
) -> Result<Stdp> {
    let (least, greatest) = weight.extremes();
    let read = |&RuleParameter { name, default, allowed }: &RuleParameter| {
        let value = match node.get("params").and_then(|params| params.get(name)) {
            Some(given) if name == "Wmax" => number(like_weight(given, node), allowed, network)?,
            Some(given) => number(given, allowed, network)?,
            None if default.is_finite() => default,
            None => RUNAWAY_FACTOR * if greatest > 0.0 { greatest } else { 1.0 },
        };
        Ok((name.to_owned(), value))
    };
    let target =
        node.top().find(&format!("/populations/{}", ends[1])).expect("the target was read from there");
    let own_model = node.top().get("neuron_models").and_then(|all| all.get(target.json["model"].as_str()?));
    let of_target = |name, default| {
        let given = [Some(target), own_model].into_iter().find_map(|table| table?.get("params")?.get(name));
        given.map_or(Ok(default), |given| number(given, Allowed::TimeConstant, network))
    };
    let mut stdp = Stdp {
        rule,
        params: RuleValues(RULES[rule].parameters.iter().map(read).collect::<Result<_>>()?),
        tau_minus_ms: of_target("tau_minus", 20.0)?,
        tau_minus_triplet_ms: of_target("tau_minus_triplet", 110.0)?,
        is_learning: node.optional("learning", Node::flag)?.unwrap_or(true),
        records: Vec::new(),
    };

    let (min, max) = stdp.weight_bounds();
    if least < min || greatest > max {
        let found = reaches(weight, if least < min { least } else { greatest });
        let is_signed =
            RULES[rule].parameters.iter().any(|it| it.name == "Wmax" && it.allowed == Allowed::NotZero);
        let fix = match least < min && !is_signed {
            true => {
                "give weights of 0 or more, or choose a rule that takes negative ones, such as stdp_synapse"
            }
            false => {
                "give a Wmax with the sign of the weights that none of them passes, and bounds if they are drawn"
            }
        };
        return node.get("weight").unwrap_or(node).refuse(
            format!("a weight {found}, but these synapses keep theirs between 0 and Wmax, {}", stdp.w_max()),
            fix,
        );
    }
    if let Dynamics::Equations(target) = &network.populations[ends[1]].dynamics
        && let [lowest, highest] = target.weight_bounds
        && (min < lowest || max > highest)
    {
        return node.require("synapse_model")?.refuse(
            format!("these weights can come to be anything from {min} to {max}, and {} takes {lowest} to {highest}", target.name),
            "give a Wmax within that, or choose a target that takes such weights, such as iaf_psc_delta",
        );
    }
    node.optional("record", |record| record.table(schema::WEIGHT_RECORDS))?;
    for (kind, table) in node.entries_of("record")? {
        // The bound of a rule that has none lies far above the weights, which would all fall in the first bin.
        let range =
            if RULES[rule].is_bounded || heaviest == 0.0 { (min, max) } else { (0.0, 2.0 * heaviest) };
        stdp.records.push(weight_record(table, (kind == "histogram").then_some(range), network, ends)?);
    }
    stdp.records.sort_by_key(|record| record.histogram.is_some());
    Ok(stdp)
}

/// A `bound` may have a unit if the weight of its `projection` has one, which is checked against the receptor.
fn like_weight<'a>(bound: Node<'a>, projection: Node) -> Node<'a> {
    let unit = projection.get("weight").and_then(Node::written_unit);
    unit.map_or(bound, |unit| bound.with_dimension(unit.dimension, true))
}

fn number(node: Node, allowed: Allowed, network: &Network) -> Result<f64> {
    if node.json.is_object() || node.json.is_array() {
        let fix = "give one number; where it has to differ, use several projections or populations";
        return node.refuse("all synapses of a projection learn with the same value of this", fix);
    }
    let longest_ms = MOST_TAU_STEPS * network.dt_ms;
    let (holds, wanted): (&dyn Fn(f64) -> bool, _) = match allowed {
        Allowed::TimeConstant => {
            (&|ms| ms > 0.0 && ms <= longest_ms, &*format!("a time above 0 and up to {longest_ms} ms"))
        }
        Allowed::Positive => (&|x| x > 0.0, "a number above 0"),
        Allowed::NotNegative => (&|x| x >= 0.0, "a number of 0 or more"),
        Allowed::NotZero => (&|x| x != 0.0, "a number other than 0"),
    };
    node.number_that(|x| holds(x) && x.abs() <= LARGEST, wanted)
}

/// It is a histogram if it has a `default_range` for its bins.
fn weight_record(
    table: Node,
    default_range: Option<(f64, f64)>,
    network: &Network,
    [source, target]: [usize; 2],
) -> Result<WeightRecord> {
    table.table(if default_range.is_some() { schema::HISTOGRAM } else { schema::CHOSEN_WEIGHTS })?;
    let part = |key, population: usize| {
        let whole = Whole::of(&network.populations[population]);
        Ok(table.optional(key, |it| view::view(it, whole))?.unwrap_or(View::slice(0..whole.size, 1)))
    };
    let bins = |(min, max)| {
        let weight =
            |node: Node| node.number_that(|x| x.abs() <= LARGEST, &format!("a weight within ±{LARGEST:e}"));
        let edge = |key, default| Ok(table.optional(key, weight)?.unwrap_or(default));
        let count = table.optional("bins", |bins| bins.whole(1..=MOST_BINS))?.unwrap_or(DEFAULT_BINS) as u32;
        match (edge("min", min)?, edge("max", max)?) {
            (min, max) if min < max => Ok(WeightBins { min, max, count }),
            (min, max) => {
                table.refuse(format!("the bins would go from {min} to {max}"), "give a min below the max")
            }
        }
    };
    let interval_steps = table.optional("interval", |interval| time::interval_steps(interval, network))?;
    Ok(WeightRecord {
        sources: part("sources", source)?,
        targets: part("targets", target)?,
        interval_steps: interval_steps.unwrap_or(network.round_to_steps(DEFAULT_RECORD_INTERVAL_MS).max(1)),
        histogram: default_range.map(bins).transpose()?,
    })
}
