//! From a model's tree to a [`Network`], refusing all that could not be simulated as written.

mod assembly;
mod assignment;
mod columns;
mod compile_cache;
mod coupling;
mod definition;
mod delay;
mod equations;
mod indices;
mod modulator;
mod parameters;
mod passes;
mod population;
mod projection;
mod receptor;
mod record;
mod rule_name;
mod short_term;
mod signal;
mod space;
mod spatial_estimate;
mod spatial_rule;
mod spike_record;
mod stimulus;
mod stream;
mod symmetry;
mod synapse;
mod synapse_equations;
mod time;
mod trace_rule;
mod value;
mod view;
mod weight_assignment;
mod weight_formula;

use std::collections::HashMap;

pub(crate) use self::assembly::Assembly;
pub(crate) use self::equations::{OwnKeys, always_holds};
pub(crate) use self::population::{least_of_iaf, lone_current, lone_drive};
pub(crate) use self::receptor::possible_weights;
pub(crate) use self::spatial_rule::is_spatial;
pub(crate) use self::stimulus::fired_spikes;
pub(crate) use self::synapse_equations::parameter_names as synapse_parameter_names;
pub(crate) use self::time::spike_steps;
pub(crate) use self::value::{neuron_value, value};
pub(crate) use self::view::{is_region, part_of};
use crate::error::Result;
use crate::node::Node;
use crate::{Network, schema};

/// NEST's resolution.
const DEFAULT_DT_MS: f64 = 0.1;

/// The network of a model that is to be run.
pub(crate) fn network(model: Node) -> Result<Network> {
    let mut network = described(model)?;
    definition::check_own_dimensions(model)?;
    assignment::check_declarations(model, &network)?;
    receptor::check_inputs(model, &mut network)?;
    stream::check_streams(model, &network)?;
    Ok(network)
}

/// The network that a model describes, even if only an older version would have run it.
pub(crate) fn described(model: Node) -> Result<Network> {
    let (mut network, indices) = unconnected(model)?;
    for (number, node) in model.each_of("projections", Ok)?.into_iter().enumerate() {
        let mut projections = projection::projections(node, number, &network, &indices)?;
        weight_assignment::assign(node, &mut projections, &network, &indices)?;
        spike_record::record_at_spikes(node, &mut projections, &network, &indices)?;
        projections.extend(modulator::feeds(node, &projections, &network, &indices)?);
        for pair in &projections {
            network.populations[pair.target].params_in_synapses.extend(synapse::params_of_target(pair));
            let of_source = pair.synapse_equations().into_iter().flat_map(|it| &it.params_of_source);
            network.populations[pair.source].params_in_synapses.extend(of_source.cloned());
        }
        network.projections.extend(projections);
    }
    short_term::assign_slots(model, &mut network)?;
    Ok(network)
}

fn listed_numbers(tree: &serde_json::Value) -> usize {
    let items =
        tree.as_array().into_iter().flatten().map(|it| usize::from(it.is_number()) + listed_numbers(it));
    items.chain(tree.as_object().into_iter().flatten().map(|(_, it)| listed_numbers(it))).sum()
}

/// The network without its projections, and the index of each population by its name.
pub(crate) fn unconnected(model: Node<'_>) -> Result<(Network, HashMap<&str, usize>)> {
    model.table(schema::MODEL)?;
    let dt = |dt: Node| dt.number_that(|ms| (1e-9..=1e9).contains(&ms), "a step in ms above 0, such as 0.1");
    let limit = |limit: Node| limit.number_that(|hz| hz > 0.0, "a rate in Hz above 0");
    let mut network = Network {
        past: Default::default(),
        listed_numbers: crate::network::Uncompared(listed_numbers(model.json)),
        name: model.optional("name", Node::text)?.unwrap_or("model").to_owned(),
        dt_ms: model.optional("dt", dt)?.unwrap_or(DEFAULT_DT_MS),
        populations: Vec::new(),
        projections: Vec::new(),
        rate_limit_hz: model.optional("rate_limit", limit)?,
    };

    model.optional("drawn_with_seed", |seed| seed.whole(0..=u64::MAX))?;
    definition::check_own(model, network.dt_ms)?;
    synapse_equations::check_own(model, network.dt_ms)?;
    let populations = model.require("populations")?;
    let mut indices = HashMap::new();
    for (index, node) in populations.each(Ok)?.into_iter().enumerate() {
        network.populations.push(population::population(node, &network)?);
        let name = node.require("name")?;
        if let Some(first) = indices.insert(name.text()?, index) {
            return name.refuse(format!("population {first} has the same name"), "rename one of them");
        }
    }
    if network.populations.is_empty() {
        return populations.refuse("there are no populations", "add one");
    }
    Ok((network, indices))
}
