//! How many values of coupled neurons have to travel in a step, and how long that takes.

use std::collections::BTreeMap;

use ranvier_model::Network;

use super::burden::{BYTES_A_ROUND_TRIP, NETWORK_BYTES_PER_S};
use crate::graph::Edge;

/// The rate of a cluster's own fabric.
const FABRIC_BYTES_PER_S: f64 = 1e10;

/// A square patch of `n` neurons with `k` near sources each reads a rim of about `2.3 * sqrt(n * k)` others, if each neuron
/// within reach is connected. This factor allows for a probability of a tenth.
const RIM_FACTOR: f64 = 8.0;

/// About how many values an owner of neurons needs from others in each step. It has a share of the targets of each of these
/// `edges`, and its `own_share` of each population. Sources that two of its synapses share count twice, up to all of them.
pub(crate) fn foreign_values<'a>(
    network: &Network,
    edges: impl Iterator<Item = (&'a Edge, f64)>,
    own_share: impl Fn(usize) -> f64,
) -> f64 {
    let mut by_variable = BTreeMap::<(usize, &str), f64>::new();
    for (edge, share) in edges {
        let synapses = edge.synapses * share;
        let sources = if edge.is_spatial { synapses.min(RIM_FACTOR * synapses.sqrt()) } else { synapses };
        for name in &network.projections[edge.projection].source_variables {
            *by_variable.entry((edge.source, name)).or_default() += sources;
        }
    }
    by_variable.into_iter().fold(0.0, |sum, ((population, _), sources)| {
        let all = network.populations[population].neurons.len() as f64;
        sum + sources.min(all) * (1.0 - own_share(population))
    })
}

/// How long a machine takes to receive so many `values` from others that are `latency_s` away.
pub(crate) fn receiving_s(values: f64, latency_s: f64) -> f64 {
    let bytes_per_s = (BYTES_A_ROUND_TRIP / (2.0 * latency_s)).clamp(NETWORK_BYTES_PER_S, FABRIC_BYTES_PER_S);
    values * size_of::<f64>() as f64 / bytes_per_s
}
