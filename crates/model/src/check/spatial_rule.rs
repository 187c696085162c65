//! Projections that have a mask, or whose probability, weight or delay is a formula of distance.

use ranvier_space::{Fault, Formula, Interval, Mask, PartnerSample, Positions, Profile, VARIABLES};

use super::spatial_estimate::SpatialEstimate;
use super::value::value;
use super::weight_formula::{draw_ends, lightest_that_matters};
use super::{Assembly, delay, rule_name, space};
use crate::error::Result;
use crate::node::Node;
use crate::{ByDistance, Degree, End, LARGEST, MAX_DELAY_STEPS, Network, Rule, SpatialRule, Value, schema};

/// What a projection has for one pair of populations: its rule, its weight and its delay.
pub(super) type Drawing = (Rule, Value, Value);

pub(crate) fn is_spatial(projection: Node) -> bool {
    let is_formula = |pointer| projection.find(pointer).is_some_and(is_formula);
    ["/mask", "/p"].into_iter().any(|pointer| projection.find(pointer).is_some())
        || ["/rule/pairwise_bernoulli", "/weight", "/delay"].into_iter().any(is_formula)
}

/// A formula is a text that is no number with a unit. One with neither a variable nor a function is taken for a
/// misspelt number with a unit.
fn is_formula(node: Node) -> bool {
    let has_variable =
        |text: &str| text.split(|it: char| !it.is_alphanumeric()).any(|word| VARIABLES.contains(&word));
    let is_text = node
        .json
        .as_str()
        .is_some_and(|text| has_variable(text) || text.contains('(') && value(node).is_err());
    is_text || node.get("formula").is_some()
}

/// One for each pair of populations, target after target.
pub(super) fn drawings(
    node: Node,
    network: &Network,
    [sources, targets]: [&Assembly; 2],
) -> Result<Vec<Drawing>> {
    let (degree, probability) = rule(node)?;
    let mut pairs = Vec::new();
    for target in &targets.members {
        for source in &sources.members {
            pairs.push(([*source.0, *target.0], pair(node, network, degree, probability, [source, target])?));
        }
    }
    if let Degree::In(count @ 1..) | Degree::Out(count @ 1..) = degree {
        let (end, centers) = if let Degree::In(_) = degree { (1, targets) } else { (0, sources) };
        for (&population, members) in &centers.members {
            let own = pairs.iter_mut().filter(|(populations, _)| populations[end] == population);
            let mut rules: Vec<_> = own
                .filter_map(|(_, (rule, ..))| if let Rule::Spatial(rule) = rule { Some(rule) } else { None })
                .collect();
            if rules.is_empty() {
                let problem = format!(
                    "no neuron of {} has a partner within reach",
                    network.populations[population].name
                );
                return node
                    .require("rule")?
                    .refuse(problem, "check the mask, the probability and the positions");
            }
            let total = f64::from(count) * f64::from(members.view.size());
            let factor = total / rules.iter().map(|rule| rule.synapses).sum::<f64>();
            let sampled_factor = total / rules.iter().map(|rule| rule.sampled_synapses).sum::<f64>();
            for rule in &mut rules {
                rule.synapses *= factor;
                rule.sampled_synapses *= sampled_factor;
            }
        }
    }
    Ok(pairs.into_iter().map(|(_, drawing)| drawing).collect())
}

/// The kind of rule, and where its probability is written, if it has one.
fn rule(projection: Node<'_>) -> Result<(Degree, Option<Node<'_>>)> {
    let (rule, p) = (projection.require("rule")?, projection.get("p"));
    match (rule_name::rule_and_argument(rule)?, p) {
        (("fixed_indegree", Some(degree)), _) => Ok((Degree::In(rule_name::degree(degree)?), p)),
        (("fixed_outdegree", Some(degree)), _) => Ok((Degree::Out(rule_name::degree(degree)?), p)),
        (_, Some(p)) => p.refuse(
            "\"p\" weighs the partners of fixed_indegree and fixed_outdegree, and of no other rule",
            "for a probability, write \"rule\": {\"pairwise_bernoulli\": p}",
        ),
        (("pairwise_bernoulli", p @ Some(_)) | ("all_to_all", p @ None), None) => Ok((Degree::Free, p)),
        _ => rule.refuse(
            "this rule takes no mask, and no weight or delay by distance",
            "use all_to_all, or give a number to pairwise_bernoulli, fixed_indegree or fixed_outdegree",
        ),
    }
}

fn pair(
    node: Node,
    network: &Network,
    degree: Degree,
    probability: Option<Node>,
    ends: [(&usize, &End); 2],
) -> Result<Drawing> {
    let positions = |key, population: usize| {
        let population = &network.populations[population];
        let problem =
            format!("this projection depends on distance, but {} has no positions", population.name);
        population.positions.as_ref().map_or_else(|| node.require(key)?.refuse(problem, "give it some"), Ok)
    };
    let (sources, targets) = (positions("source", *ends[0].0)?, positions("target", *ends[1].0)?);
    if (sources.dimensions, sources.metric) != (targets.dimensions, targets.metric) {
        let [source, target] = ends.map(|(&at, _)| &network.populations[at].name);
        return node.refuse(
            format!("distances are not measured alike in {source} and in {target}"),
            "give both the same dimensions and the same wrap, and the same extent along axes that wrap",
        );
    }
    let is_flipped = matches!(degree, Degree::In(_));
    let extents =
        if is_flipped { [targets.extent, sources.extent] } else { [sources.extent, targets.extent] };
    let mask = node.optional("mask", |table| mask(table, sources))?;
    let profile = Profile::new(sources.metric, extents, mask, probability_formula(probability)?).or_else(|fault| {
        let fix = "keep it from 0 to 1, as with min(1, ...) or max(0, ...), or repeat the projection to exceed 1";
        refuse(probability.unwrap_or(node), "the probability", fault, fix)
    })?;

    let (weight_node, delay_node) = (node.require("weight")?, node.require("delay")?);
    let (mut weight, mut delay_ms) = (by_distance(weight_node)?, by_distance(delay_node)?);
    let mut weights = if weight.is_some() { Value::Constant(0.0) } else { value(weight_node)? };
    let mut delays =
        if delay_ms.is_some() { Value::Constant(network.dt_ms) } else { delay::delay(delay_node, network)? };
    let Some(profile) = profile.filter(|_| !matches!(degree, Degree::In(0) | Degree::Out(0))) else {
        return Ok((Rule::PairwiseBernoulli(0.0), weights, delays));
    };

    let [source_view, target_view] = ends.map(|(_, end)| &end.view);
    let SpatialEstimate { synapses, mut of_sheets, mut of_parts, sampled_synapses, partners } =
        SpatialEstimate::new(&profile, [(sources, source_view), (targets, target_view)], is_flipped);

    if let Some(weight) = &mut weight {
        let all = bounds(
            weight,
            &profile,
            of_parts.as_mut().unwrap_or(&mut of_sheets),
            Interval::new(-LARGEST, LARGEST),
        )
        .or_else(|fault| refuse(weight_node, "the weight", fault, "bound it, as with max(distance, 0.01)"))?
            [0];
        if all.abs().high > LARGEST {
            return weight_node
                .refuse("no bound on this weight can be found", "give it one, as with clip(..., 0, 100)");
        }
        weights = Value::uniform(all.low, all.high);
    }
    let lightest_weight =
        weight.as_ref().and_then(|weight| lightest_that_matters(weight, &weights, &mut of_sheets));
    let draw_ends = weight.as_ref().and_then(|weight| draw_ends(weight, &weights, &mut of_sheets));
    let mut shortest_delays = Vec::new();
    if let Some(delay) = &mut delay_ms {
        let (shortest_ms, longest_ms) = (network.dt_ms / 2.0, network.time_ms(MAX_DELAY_STEPS));
        let fix =
            format!("keep it from {shortest_ms} to {longest_ms} ms, as with max({}, ...)", network.dt_ms);
        let by_bin = bounds(
            delay,
            &profile,
            of_parts.as_mut().unwrap_or(&mut of_sheets),
            Interval::new(shortest_ms * (1.0 - 1e-9), longest_ms),
        )
        .or_else(|fault| refuse(delay_node, "the delay", fault, &fix))?;
        let steps = |ms: f64| network.round_to_steps(ms).clamp(1, MAX_DELAY_STEPS);
        shortest_delays = by_bin.iter().map(|bounds| steps(bounds.low)).collect();
        let on_grid = |ms| f64::from(steps(ms)) * network.dt_ms;
        delays = Value::uniform(on_grid(by_bin[0].low), on_grid(by_bin[0].high));
    }

    let rule = SpatialRule {
        degree,
        profile,
        weight,
        delay_ms,
        lightest_weight,
        draw_ends,
        partners,
        synapses,
        sampled_synapses,
        shortest_delays,
    };
    Ok((Rule::Spatial(Box::new(rule)), weights, delays))
}

/// The mask of a projection between neurons that lie as these do.
fn mask(node: Node, positions: &Positions) -> Result<Mask> {
    let mask = space::mask(node, positions.dimensions)?;
    for (axis, side) in mask.bounds().axes().into_iter().enumerate().take(mask.dimensions()) {
        let reach = side.abs().high;
        if let Some(period) =
            positions.metric.period(axis).filter(|period| reach > period / 2.0 * (1.0 + 1e-9))
        {
            return node.refuse(
                format!(
                    "the mask reaches {reach} along {}, more than halfway round a sheet of {period}",
                    ["x", "y", "z"][axis]
                ),
                "make it smaller, or leave it out to reach all neurons",
            );
        }
    }
    Ok(mask)
}

fn probability_formula(node: Option<Node>) -> Result<Formula> {
    let constant = |p: f64| Formula::compile(&format!("{p:?}"), &[]).expect("a number is a formula");
    match node {
        Some(node) if node.json.is_string() => formula(node, &VARIABLES[..4]),
        Some(node) => node
            .number_that(|p| (0.0..=1.0).contains(&p), "a probability from 0 to 1, or a formula")
            .map(|p| constant(p.abs())),
        None => Ok(constant(1.0)),
    }
}

/// `None` if this is no formula.
fn by_distance(node: Node) -> Result<Option<ByDistance>> {
    if !is_formula(node) {
        return Ok(None);
    }
    let text =
        if node.json.is_object() { node.table(schema::BY_DISTANCE)?.require("formula")? } else { node };
    let formula = formula(text, &VARIABLES)?;
    let draw = match (node.get("draw"), formula.uses(4)) {
        (Some(draw), true) => value(draw)?,
        (None, false) => Value::Constant(0.0),
        (Some(draw), false) => {
            return draw.refuse("the formula does not use its draw", "use it, or remove this");
        }
        (None, true) => {
            let fix = "write {\"formula\": ..., \"draw\": DISTRIBUTION}";
            return node.refuse("the formula has no distribution to draw from", fix);
        }
    };
    Ok(Some(ByDistance { formula, draw, mean: 0.0 }))
}

fn formula(node: Node, variables: &[&str]) -> Result<Formula> {
    Formula::compile(node.text()?, variables).or_else(|error| node.refuse(error.problem, error.fix))
}

/// Bounds on a value in each bin of a profile. Also notes its mean.
fn bounds(
    value: &mut ByDistance,
    profile: &Profile,
    sample: &mut PartnerSample,
    allowed: Interval,
) -> std::result::Result<Vec<Interval>, Fault> {
    let (least, greatest) = value.draw.extremes();
    let by_bin = profile.bounds_of(&value.formula, Interval::new(least, greatest), allowed)?;
    value.mean = sample.mean_of(&value.formula, &value.draw).unwrap_or(by_bin[0].middle());
    Ok(by_bin)
}

fn refuse<T>(node: Node, what: &str, Fault { value, distance }: Fault, fix: &str) -> Result<T> {
    let short = |x: f64| format!("{x:.5e}").parse::<f64>().unwrap_or(x);
    let value = if value.is_nan() { "not a number".to_owned() } else { short(value).to_string() };
    node.refuse(format!("{what} is {value} at the distance {}", short(distance)), fix)
}
