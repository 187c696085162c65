//! A projection's synapse model, its parameters, and what is recorded of its weights.

use std::ops::RangeInclusive;

use ranvier_plasticity::{Allowed, RULES};

use super::spatial_rule::Drawing;
use super::synapse_equations::{Setting, with_built_in_rule, with_definition};
use super::trace_rule::{given_rule, like_weight, number};
use super::value::reaches;
use super::view::{self, Whole};
use super::{columns, passes, short_term, time};
use crate::error::{ModelError, Result};
use crate::node::Node;
use crate::{
    Dynamics, LARGEST, Network, PassPeriod, RUNAWAY_FACTOR, Rule, Stdp, StdpRule, Step, SynapseModel,
    SynapseVariable, TraceRule, Value, View, WeightBins, WeightRecord, library, schema,
};

const DEFAULT_RECORD_INTERVAL_MS: f64 = 100.0;
const DEFAULT_BINS: u64 = 50;
const MOST_BINS: u64 = 1000;

/// That of a `projection` between two populations, which are given by their indices, with this rule, initial weight and delay.
/// The `extremes` are those of 0 and the initial weights of all its pairs of populations.
pub(super) fn synapse_model(
    projection: Node,
    network: &Network,
    populations: [usize; 2],
    drawing: &Drawing,
    extremes: (f64, f64),
) -> Result<SynapseModel> {
    let name = projection.optional("synapse_model", |name| {
        let own = projection.top().entries_of("synapse_models")?.into_iter().map(|(name, _)| name);
        let names =
            Vec::from_iter(schema::synapse_models().into_iter().chain(library::synapse_names()).chain(own));
        name.one_of("synapse model", name.text()?, &names)
    })?;
    let name = name.unwrap_or(schema::STATIC_SYNAPSE);
    let stdp = |rule, periods| {
        stdp(projection, (rule, periods), network, populations, drawing, extremes).map(Box::new)
    };
    let used = Some((projection, populations.map(|it| &network.populations[it].dynamics)));
    let setting = || {
        let (is_learning, trace_params_ms) =
            (is_learning(projection)?, trace_params_ms(projection, network, populations[1])?);
        let (shortest, longest) = drawing.2.extremes();
        let has_one_delay = network.round_to_steps(shortest) == network.round_to_steps(longest);
        Ok(Setting { dt_ms: network.dt_ms, is_learning, has_one_delay, trace_params_ms })
    };
    let of_equations = with_definition(projection, name, |definition| {
        check_parameter_names(projection, name, &definition.defaults.names())?;
        Ok((definition.compile(used, setting()?)?, definition.periods(network)?))
    });
    if let Some((equations, periods)) = of_equations? {
        return stdp(StdpRule::Equations(Box::new(equations)), periods).map(SynapseModel::Stdp);
    }
    check_parameter_names(projection, name, &schema::synapse_params(name))?;
    columns::check_names(projection, &schema::synapse_params(name))?;
    if let Some(rule) = RULES.iter().position(|rule| rule.name == name) {
        let setting = setting()?;
        let given = given_rule(projection, rule, network, setting.trace_params_ms, extremes.1)?;
        let mut stdp = stdp(StdpRule::Traces(given.rule), Vec::new())?;
        if let Some(values) = given.by_synapse {
            let equations = with_built_in_rule(projection, name, values, stdp.clipping_bounds(), |it| {
                it.compile(used, setting)
            });
            stdp.rule = StdpRule::Equations(Box::new(equations?));
        }
        return Ok(SynapseModel::Stdp(stdp));
    }
    if let Some(node) =
        ["learning", "normalise", "record", "axonal_delay", "latency", "weight_limit", "deliver_interval"]
            .into_iter()
            .find_map(|key| projection.get(key))
    {
        let fix = "remove this, or give a synapse_model that learns, such as stdp_synapse";
        return node.refuse(format!("the weights of a {name} never change"), fix);
    }
    Ok(short_term::synapse_model(projection, name)?.unwrap_or(SynapseModel::Static))
}

fn check_parameter_names(projection: Node, model: &str, valid: &[&str]) -> Result<()> {
    match projection.entries_of("params")?.into_iter().find(|(key, _)| !valid.contains(key)) {
        Some((key, node)) if schema::TRACE_PARAMS.contains(&key) => {
            node.refuse(format!("{key} belongs to the neuron"), "move it into the params of the target")
        }
        Some((key @ ("weight" | "delay"), node)) => {
            node.refuse(format!("{key} belongs to the projection itself"), "move it out of \"params\"")
        }
        Some((key, node)) => {
            Err(node.blame(ModelError::unknown(&format!("parameter of {model}"), key, valid)))
        }
        None => Ok(()),
    }
}

fn is_learning(projection: Node) -> Result<bool> {
    Ok(projection.optional("learning", Node::flag)?.unwrap_or(true))
}

/// The names of the parameters that the synapses of a `projection` have been given by their target.
pub(super) fn params_of_target(projection: &crate::Projection) -> Vec<String> {
    match projection.stdp().map(|stdp| &stdp.rule) {
        Some(StdpRule::Traces(_)) => schema::TRACE_PARAMS.iter().map(|&name| name.to_owned()).collect(),
        Some(StdpRule::Equations(equations)) => equations.params_of_target.clone(),
        None => Vec::new(),
    }
}

/// The [`schema::TRACE_PARAMS`] of the `target` of a projection.
fn trace_params_ms(node: Node, network: &Network, target: usize) -> Result<[f64; 2]> {
    let target = node.top().find(&format!("/populations/{target}")).expect("the target was read from there");
    let own_model = node.top().get("neuron_models").and_then(|all| all.get(target.json["model"].as_str()?));
    let of_target = |name, default| {
        let given = [Some(target), own_model].into_iter().find_map(|table| table?.get("params")?.get(name));
        given.map_or(Ok(default), |given| number(given, Allowed::TimeConstant, network))
    };
    Ok([of_target("tau_minus", 20.0)?, of_target("tau_minus_triplet", 110.0)?])
}

/// The bound on what an ordered receptor takes. The width of that range is still finite.
const ANY_WEIGHT: f64 = f64::MAX / 2.0;

/// The least and the greatest weight under a `rule`, for this initial `weight`, and whether the rule itself sees to both.
/// The projection's initial weights have at most the magnitude of the `heaviest`.
fn bounds(rule: &StdpRule, weight: &Value, heaviest: f64, is_ordered: bool) -> ((f64, f64), bool) {
    let [min, max] = match rule {
        StdpRule::Traces(rule) => {
            let w_max = rule.params.get("Wmax");
            return ((w_max.min(0.0), w_max.max(0.0)), rule.kind().is_bounded);
        }
        StdpRule::Equations(equations) => equations.compiled.bounds,
    };
    if is_ordered {
        return ((min.unwrap_or(-ANY_WEIGHT), max.unwrap_or(ANY_WEIGHT)), min.and(max).is_some());
    }
    // Weights that are never passed on need no room in the sums of their targets.
    if matches!(rule, StdpRule::Equations(it) if it.compiled.ignores_spikes) {
        return ((min.unwrap_or(-LARGEST), max.unwrap_or(LARGEST)), min.and(max).is_some());
    }
    // Without a bound, weights keep to the side of 0 on which they begin.
    let (least, greatest) = weight.extremes();
    let limit = RUNAWAY_FACTOR * Some(heaviest).filter(|&it| it > 0.0).unwrap_or(1.0);
    let is_negative = least < 0.0 || max.is_some_and(|max| max <= 0.0);
    let lowest = if is_negative { -limit } else { 0.0 };
    let highest = if is_negative && greatest <= 0.0 { 0.0 } else { limit };
    ((min.unwrap_or(lowest), max.unwrap_or(highest)), min.and(max).is_some())
}

/// The axonal part of a projection's delays, and its latency.
fn timing(node: Node, network: &Network, wiring: &Rule, delay_ms: &Value) -> Result<(Step, Option<Step>)> {
    let (shortest, longest) = delay_ms.extremes();
    let [shortest, longest] = [shortest, longest].map(|ms| network.round_to_steps(ms));
    if shortest == 0 && longest > 0 {
        let (problem, least_ms) = ("synapses that learn cannot mix a delay of 0 with others", network.dt_ms);
        return node
            .get("delay")
            .unwrap_or(node)
            .refuse(problem, format!("give those a projection of their own, or all at least {least_ms} ms"));
    }
    if let Some(latency) = node.get("latency").filter(|_| shortest == 0) {
        return latency.refuse("a delay of 0 leaves no choice of this", "remove it");
    }
    let steps = |key, allowed: RangeInclusive<Step>| {
        node.optional(key, |given| {
            let steps = network
                .whole_steps(&format!("the {key}"), given.number()?)
                .map_err(|error| given.blame(error))?;
            let [least, most] = [allowed.start(), allowed.end()].map(|&steps| network.time_ms(steps));
            if allowed.contains(&steps) {
                Ok(steps)
            } else if *wiring == Rule::PairwiseBernoulli(0.0) {
                // Populations that are out of each other's reach have no delays to go by.
                Ok(*allowed.end())
            } else {
                given.expected(&format!("from {least} to {most} ms, as the shortest delay allows"))
            }
        })
    };
    // A row takes a spike at one moment, so the order of equal times has to be the same in all its synapses.
    match (
        steps("axonal_delay", 0..=shortest - Step::from(shortest < longest))?,
        steps("latency", 1..=shortest)?,
    ) {
        (Some(1..), Some(_)) => {
            node.require("latency")?.refuse("an axonal_delay leaves no choice of this", "remove it")
        }
        (axonal, latency) => Ok((axonal.unwrap_or(0), latency)),
    }
}

fn stdp(
    node: Node,
    (mut rule, mut periods): (StdpRule, Vec<PassPeriod>),
    network: &Network,
    ends: [usize; 2],
    (wiring, weight, delay_ms): &Drawing,
    extremes: (f64, f64),
) -> Result<Stdp> {
    let ends_on_ordered_receptor = matches!(&rule, StdpRule::Equations(it) if it.compiled.passes_on)
        && super::receptor::is_ordered(node, &network.populations[ends[1]].dynamics);
    if matches!(&rule, StdpRule::Equations(it) if it.compiled.ordered_by.is_some())
        && !ends_on_ordered_receptor
    {
        let fix = "remove ordered_by from their model, or choose an ordered receptor";
        return node.refuse("these synapses have an order, but pass nothing on to an ordered receptor", fix);
    }
    let (((min, max), is_bounded), (least, greatest)) =
        (bounds(&rule, weight, extremes.1.max(-extremes.0), ends_on_ordered_receptor), weight.extremes());
    let limit = node.optional("weight_limit", |given| match matches!(rule, StdpRule::Traces(_)) {
        true => number(like_weight(given, node), Allowed::Positive, network),
        false => given.refuse("these synapses clip their weights at every event", "remove this"),
    })?;
    let (min, max) = match limit {
        Some(limit) if min < 0.0 => (min.min(-limit), max),
        Some(limit) => (min, max.max(limit)),
        None => (min, max),
    };
    let ignores_spikes = matches!(&rule, StdpRule::Equations(it) if it.compiled.ignores_spikes);
    if let Some(given) = node.get("axonal_delay").or(node.get("latency")).filter(|_| ignores_spikes) {
        return given.refuse("these synapses take no spikes", "remove this");
    }
    let (axonal_steps, latency_steps) =
        if ignores_spikes { (0, None) } else { timing(node, network, wiring, delay_ms)? };
    let is_learning = is_learning(node)?;
    let is_modulated = matches!(&rule, StdpRule::Equations(it) if it.compiled.events.on_modulator.is_some());
    let deliver_steps =
        node.optional("deliver_interval", |given| match is_modulated && latency_steps.is_some() {
            true => time::interval_steps(given, network),
            false => given.refuse("this needs a modulator and a latency", "give both, or remove it"),
        })?;
    if deliver_steps.is_some_and(|steps| Some(steps) < latency_steps) {
        return node.require("deliver_interval")?.expected("at least the latency");
    }
    if let (StdpRule::Equations(equations), Some(_)) = (&mut rule, deliver_steps) {
        // Late spikes take their synapses back in time, and those then take some events of their targets twice.
        equations.compiled.shared = None;
    }
    let (records, normalisation) = (Vec::new(), passes::normalisation(node)?);
    periods.extend(node.optional("normalise", |table| passes::period(table, network))?);
    let mut stdp = Stdp {
        rule,
        bounds: (min, max),
        axonal_steps,
        latency_steps,
        deliver_steps,
        ends_on_sources: network.populations[ends[1]].dynamics.is_source(),
        ends_on_ordered_receptor,
        is_learning,
        records,
        normalisation,
        periods,
    };
    if (least < min || greatest > max) && *wiring != Rule::PairwiseBernoulli(0.0) {
        let found = reaches(weight, if least < min { least } else { greatest });
        let StdpRule::Traces(rule) = &stdp.rule else {
            return node.get("weight").unwrap_or(node).refuse(
                format!("a weight {found}, but these synapses keep theirs between {min} and {max}"),
                "give weights within that, and bounds if they are drawn",
            );
        };
        let is_signed =
            rule.kind().parameters.iter().any(|it| it.name == "Wmax" && it.allowed == Allowed::NotZero);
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
    if let StdpRule::Traces(rule) = &stdp.rule {
        let passes = Box::new(passes::of_built_in_rule(&stdp, network.dt_ms));
        stdp.rule = StdpRule::Traces(TraceRule { passes, ..rule.clone() });
    }
    if let Dynamics::Equations(target) = &network.populations[ends[1]].dynamics
        && !matches!(&stdp.rule, StdpRule::Equations(it) if !it.compiled.passes_on)
        && let [lowest, highest] = target.weight_bounds
        && let (min, max) = stdp.passed_bounds()
        && (min < lowest || max > highest)
    {
        return node.require("synapse_model")?.refuse(
            format!("these weights can come to be anything from {min} to {max}, and {} takes {lowest} to {highest}", target.name),
            "give a Wmax within that, or choose a target that takes such weights, such as iaf_psc_delta",
        );
    }
    node.optional("record", |record| record.table(schema::WEIGHT_RECORDS))?;
    // The bound of a rule that has none lies far above the weights, which would all fall in the first bin.
    let range = if is_bounded || extremes.1 == 0.0 { (min, max) } else { (0.0, 2.0 * extremes.1) };
    let key = |record: &WeightRecord| (record.histogram.is_some(), record.variable);
    for (kind, tables) in node.entries_of("record")?.into_iter().filter(|it| it.0 != "at_spikes") {
        for table in if tables.json.is_array() { tables.each(Ok)? } else { vec![tables] } {
            let record =
                weight_record(table, &stdp.rule, (kind == "histogram").then_some(range), network, ends)?;
            if stdp.records.iter().any(|earlier| key(earlier) == key(&record)) {
                return table
                    .refuse("this variable has such a record already", "choose all its synapses in one");
            }
            stdp.records.push(record);
        }
    }
    stdp.records.sort_by_key(key);
    Ok(stdp)
}

/// The `variable` of a `table`, among those with these `names`. By default it is the weight.
pub(super) fn variable(table: Node, names: &[&str]) -> Result<SynapseVariable> {
    let named = |name: Node| SynapseVariable::among(names, name.text()?).map_err(|error| name.blame(error));
    Ok(table.optional("variable", named)?.unwrap_or(SynapseVariable::Weight))
}

/// It is a histogram if it has a `default_range` for bins of weights.
fn weight_record(
    table: Node,
    rule: &StdpRule,
    default_range: Option<(f64, f64)>,
    network: &Network,
    [source, target]: [usize; 2],
) -> Result<WeightRecord> {
    table.table(if default_range.is_some() { schema::HISTOGRAM } else { schema::CHOSEN_WEIGHTS })?;
    let part = |key, population: usize| {
        let whole = Whole::of(&network.populations[population]);
        Ok(table.optional(key, |it| view::view(it, whole))?.unwrap_or(View::slice(0..whole.size, 1)))
    };
    let variable = variable(table, &rule.variable_names())?;
    let bins = |(min, max)| {
        let weight =
            |node: Node| node.number_that(|x| x.abs() <= LARGEST, &format!("a weight within ±{LARGEST:e}"));
        let edge = |key, default| match variable {
            SynapseVariable::Weight => Ok(table.optional(key, weight)?.unwrap_or(default)),
            SynapseVariable::Other(_) => weight(table.require(key)?),
        };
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
        variable,
        sources: part("sources", source)?,
        targets: part("targets", target)?,
        interval_steps: interval_steps.unwrap_or(network.round_to_steps(DEFAULT_RECORD_INTERVAL_MS).max(1)),
        histogram: default_range.map(bins).transpose()?,
        is_at_spikes: false,
    })
}
