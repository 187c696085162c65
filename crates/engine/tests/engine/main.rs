//! The engine through its public interface.

mod adapting;
mod by_neuron;
mod coupling;
mod decaying;
mod delivery;
mod editing;
mod edits;
mod ensemble;
mod equations;
mod extremes;
mod golden;
mod invariance;
mod late;
mod laws;
mod living;
mod ordered_receptors;
mod parts;
mod passes;
mod plasticity;
mod poisson;
mod reference;
mod replaying;
mod rows;
mod rules;
mod saving;
mod short_term;
mod specimen;
mod statistics;
mod stimulus;
mod trials;
mod value_post;
mod values;
mod zero_delay;

use std::ops::Range;
use std::sync::Arc;

use ranvier_model::{Model, Network, NeuronId, Synapse};
use serde_json::{Value as Json, json};

fn network(model: Json) -> Arc<Network> {
    Arc::new(Model::from_tree(model).and_then(|model| model.check()).unwrap())
}

/// `base` with the keys of `changes`.
fn with(mut base: Json, changes: Json) -> Json {
    base.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
    base
}

/// Neurons that forget everything in a step and never fire, so that a traced voltage is one step's input.
fn meters(size: u32) -> Json {
    json!({"name": "meters", "size": size, "model": "iaf_psc_delta", "initial": {"V_m": 0},
        "params": {"tau_m": 1e-5, "E_L": 0, "V_th": 1e15}, "record": {"V_m": {"neurons": size}}})
}

/// One projection from the first `sources` neurons to the next `targets`, or to themselves.
fn projection(sources: u32, targets: Option<u32>, keys: Json) -> Arc<Network> {
    let sizes = [Some(sources), targets].into_iter().flatten().zip(["A", "B"]);
    let populations: Json =
        sizes.map(|(size, name)| json!({"name": name, "size": size, "model": "iaf_psc_exp"})).collect();
    let ends = json!({"source": "A", "target": targets.map_or("A", |_| "B"), "weight": 1, "delay": 1});
    network(json!({"populations": populations, "projections": [with(ends, keys)]}))
}

fn synapses_onto(network: &Network, seed: u64, targets: Range<NeuronId>) -> Vec<Synapse> {
    let mut synapses = Vec::new();
    ranvier_engine::synapses(network, seed, targets, |synapse| synapses.push(synapse)).unwrap();
    synapses
}

fn synapses(network: &Network, seed: u64) -> Vec<Synapse> {
    synapses_onto(network, seed, 0..network.neuron_count())
}
