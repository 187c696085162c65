//! What the synapses of a projection read of their sources, and by which way that comes.

use crate::error::Result;
use crate::node::Node;
use crate::{Dynamics, MAX_DELAY_STEPS, Network, Projection, SpikeFactor};

/// Notes in one `pair` of populations of the projection at a `node` what its passes read of its sources, and how late.
pub(super) fn read_in_passes(node: Node, pair: &mut Projection, network: &Network) -> Result<()> {
    let reads = pair.synapse_equations().into_iter().flat_map(|it| &it.compiled.source_variables);
    pair.source_variables = reads.filter(|it| it.is_read_by_passes).map(|it| it.name.clone()).collect();
    pair.value_delay_steps = node.optional("value_delay", |given| {
        if pair.source_variables.is_empty() {
            return given
                .refuse("these synapses read no variable of their sources on a clock", "remove this");
        }
        let longest_ms = network.time_ms(MAX_DELAY_STEPS);
        let ms = given.number_that(
            |ms| (0.0..=longest_ms).contains(&ms),
            &format!("a time from 0 to {longest_ms} ms"),
        )?;
        network.whole_steps("the value_delay", ms).map_err(|error| given.blame(error))
    })?;
    let target = &network.populations[pair.target].dynamics;
    if pair.is_gap_junction() && target.parameter("C_m").is_none() && pair.given_capacitance_pf().is_none() {
        let name = if let Dynamics::Equations(model) = target { &model.name } else { "its target" };
        return node.refuse(
            format!("{name} has no C_m, without which nothing tells whether these gap junctions are too strong for the step"),
            "give its capacitance in pF in the projection's params, as C_m",
        );
    }
    Ok(())
}

/// What the spikes of a `projection`'s sources have to carry for its `on_pre`, in the order of its source variables.
pub(super) fn carried_variables(projection: &Projection, network: &Network) -> Vec<SpikeFactor> {
    let reads = projection.synapse_equations().into_iter().flat_map(|it| &it.compiled.source_variables);
    let carried = reads.filter(|it| it.is_read_by_on_pre).filter_map(|read| {
        let recordables = network.populations[projection.source].dynamics.recordables();
        Some(SpikeFactor::Variable { recordable: recordables.iter().position(|it| it.0 == read.name)? })
    });
    carried.collect()
}
