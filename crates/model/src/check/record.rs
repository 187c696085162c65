//! What is recorded of a population.

use ranvier_equations::Formula;

use super::indices;
use super::time;
use super::view::{self, Whole};
use crate::error::{ModelError, Result};
use crate::node::Node;
use crate::{Network, Population, PopulationSignal, SampledExpression, Step, Trace, View, schema};

const MOST_TRACED_NEURONS: u64 = 1 << 24;
/// The default bin of a signal, and the longest default interval between its samples.
const SIGNAL_MS: f64 = 1.0;

/// Whether spikes of a population are kept, and whose unless they are those of all.
pub(super) fn spikes(population: Node, whole: Whole) -> Result<(bool, Option<View>)> {
    match population.find("/record/spikes") {
        Some(part) if part.json.is_object() => {
            Ok((true, view::chosen(part.table(schema::RECORDED_PART)?, whole)?))
        }
        spikes => Ok((spikes.map_or(Ok(true), Node::flag)?, None)),
    }
}

/// The traces that a population's `record` asks for, in the order of their variables' names.
pub(super) fn traces(node: Node, population: &Population, network: &Network) -> Result<Vec<Trace>> {
    let recordables = population.dynamics.recordables();
    let mut traces = Vec::new();
    for (variable, entry) in
        node.entries_of("record")?.into_iter().filter(|&(key, entry)| key != "spikes" && !is_signal(entry))
    {
        let Some(&(_, unit)) = recordables.iter().find(|(name, _)| *name == variable) else {
            let known: Vec<_> =
                ["spikes"].into_iter().chain(recordables.iter().map(|(name, _)| *name)).collect();
            return Err(entry.blame(ModelError::unknown("key", variable, &known)));
        };
        let trace = trace(entry, variable, unit, population, network)?;
        traces.extend(Some(trace).filter(|trace| !trace.neurons.is_empty()));
    }
    traces.sort_by(|a, b| a.variable.cmp(&b.variable));
    Ok(traces)
}

fn trace(
    node: Node,
    variable: &str,
    unit: &str,
    population: &Population,
    network: &Network,
) -> Result<Trace> {
    let (first, size) = (population.neurons.start, population.neurons.len() as u32);
    let chosen = node.table(schema::TRACE)?.require("neurons")?;
    let mut neurons = if let Some(indices) = indices::masked(chosen, size)? {
        indices.into_iter().map(|index| first + index).collect()
    } else if chosen.json.is_array() {
        chosen.each(|index| Ok(first + index.whole(0..=u64::from(size) - 1)? as u32))?
    } else if chosen.json.is_object() {
        view::view(chosen, Whole::of(population))?.indices().map(|index| first + index).collect()
    } else {
        (first..first + size.min(chosen.whole(0..=MOST_TRACED_NEURONS)? as u32)).collect()
    };
    neurons.sort_unstable();
    neurons.dedup();

    let interval_steps = node.optional("interval", |interval| time::interval_steps(interval, network))?;
    Ok(Trace {
        variable: variable.into(),
        unit: unit.into(),
        neurons,
        interval_steps: interval_steps.unwrap_or(1),
    })
}

/// The signals that a population's `record` asks for, in the order of their names.
pub(super) fn signals(
    node: Node,
    population: &Population,
    network: &Network,
) -> Result<Vec<PopulationSignal>> {
    let mut entries = node.entries_of("record")?;
    entries.retain(|&(_, entry)| is_signal(entry));
    entries.sort_by_key(|&(name, _)| name);
    entries.into_iter().map(|(name, entry)| signal(entry, name, population, network)).collect()
}

fn is_signal(entry: Node) -> bool {
    entry.get("mean").or(entry.get("sum")).is_some()
}

fn signal(node: Node, name: &str, population: &Population, network: &Network) -> Result<PopulationSignal> {
    let (node, recordables) = (node.table(schema::POPULATION_SIGNAL)?, population.dynamics.recordables());
    let unit_of = |variable: &str| recordables.iter().find(|it| it.0 == variable).map(|it| it.1);
    if unit_of(name).is_some() {
        return node.refuse(format!("{name:?} is the name of a variable"), "give the signal another");
    }
    let (term, is_mean) = match (node.get("mean"), node.get("sum")) {
        (Some(term), None) => (term, true),
        (None, Some(term)) => (term, false),
        _ => return node.refuse("a signal is either a mean or a sum", "remove one of them"),
    };
    let steps_of = |key| node.optional(key, |ms| time::interval_steps(ms, network));
    let (interval_steps, usual_steps) = (steps_of("interval")?, network.round_to_steps(SIGNAL_MS).max(1));
    let bin_steps = steps_of("bin")?.unwrap_or(usual_steps.next_multiple_of(interval_steps.unwrap_or(1)));
    let divides_bin = |steps: &Step| bin_steps.is_multiple_of(*steps);
    let (sampled, unit) = match (term.text()?.trim(), node.get("interval")) {
        ("spikes", None) => (None, if is_mean { "Hz" } else { "" }),
        ("spikes", Some(interval)) => {
            return interval.refuse("all spikes are counted", "remove this, or make it the bin");
        }
        (_, Some(interval)) if !interval_steps.iter().all(divides_bin) => {
            return interval
                .expected(&format!("a time that divides the bin of {} ms", network.time_ms(bin_steps)));
        }
        (text, _) => {
            let interval_steps = interval_steps.or((1..=usual_steps).rfind(divides_bin)).unwrap_or(1);
            (Some(expression(term, population, interval_steps)?), unit_of(text).unwrap_or_default())
        }
    };
    let whole = Whole::of(population);
    let neurons = view::chosen(node, whole)?.unwrap_or(View::slice(0..whole.size, 1));
    Ok(PopulationSignal { name: name.into(), neurons, sampled, is_mean, bin_steps, unit: unit.into() })
}

fn expression(
    node: Node,
    Population { dynamics, .. }: &Population,
    interval_steps: Step,
) -> Result<SampledExpression> {
    if dynamics.is_source() {
        return node.refuse("a source has no variables", "write \"spikes\"");
    }
    let compile = |names: &[&str]| {
        Formula::compile(node.text()?, names).or_else(|error| node.refuse(error.problem, error.fix))
    };
    let recordables = dynamics.recordables().into_iter().map(|(name, _)| name);
    let known = Vec::from_iter(recordables.chain(dynamics.readable_parameters()));
    let in_all = compile(&known)?;
    let used = Vec::from_iter((0..known.len()).filter(|&nth| in_all.uses(nth)).map(|nth| known[nth]));
    Ok(SampledExpression {
        formula: compile(&used)?,
        names: used.into_iter().map(String::from).collect(),
        interval_steps,
    })
}
