//! A projection's `record.at_spikes`.

use std::collections::HashMap;

use super::Assembly;
use super::synapse::variable;
use crate::error::Result;
use crate::node::Node;
use crate::{Network, Projection, SynapseModel, WeightRecord, schema};

/// Buffers are sized as if each source fired once in this time.
const ASSUMED_INTERVAL_MS: f64 = 20.0;

/// Gives each of the `pairs` of populations that a `projection` joins its share of that record.
pub(super) fn record_at_spikes(
    projection: Node,
    pairs: &mut [Projection],
    network: &Network,
    indices: &HashMap<&str, usize>,
) -> Result<()> {
    let Some(table) = projection.get("record").and_then(|it| it.get("at_spikes")) else { return Ok(()) };
    table.table(schema::AT_SPIKES)?;
    let end = |key, own| Assembly::read(table.get(key).unwrap_or(projection.require(own)?), network, indices);
    let (sources, targets) = (end("sources", "source")?, end("targets", "target")?);
    for pair in pairs {
        if pair.ignores_spikes() {
            return table.refuse("these synapses take no spikes", "give them a record.weights");
        }
        let variable = variable(table, &pair.variable_names())?;
        if let Some((from, onto)) = sources.members.get(&pair.source).zip(targets.members.get(&pair.target))
            && let SynapseModel::Stdp(stdp) = &mut pair.synapse
        {
            stdp.records.push(WeightRecord {
                variable,
                sources: from.view.clone(),
                targets: onto.view.clone(),
                interval_steps: network.round_to_steps(ASSUMED_INTERVAL_MS).max(1),
                histogram: None,
                is_at_spikes: true,
            });
        }
    }
    Ok(())
}
