//! What is recorded of a population.

use super::indices;
use super::time;
use super::view::{self, Whole};
use crate::error::{ModelError, Result};
use crate::node::Node;
use crate::{Network, Population, Trace, View, schema};

const MOST_TRACED_NEURONS: u64 = 1 << 24;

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
    for (variable, entry) in node.entries_of("record")?.into_iter().filter(|(key, _)| *key != "spikes") {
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
