//! What stands in for the rest of a network.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::Range;

use ranvier_model::{Network, NeuronId, Spike, Step};

/// The gaps between the neurons that fire in a step are geometric.
pub fn others_spikes(
    network: &Network,
    rates_hz: &[f64],
    owned: &[Range<NeuronId>],
    step: Step,
) -> Vec<Spike> {
    let firing = network.populations.iter().zip(rates_hz).flat_map(|(population, rate_hz)| {
        let next_from = move |neuron: NeuronId| {
            let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one((step, neuron));
            let gap = -(hash as f64 / u64::MAX as f64).ln() * 1000.0 / (rate_hz * network.dt_ms);
            Some(neuron.saturating_add(gap as u32)).filter(|it| population.neurons.contains(it))
        };
        std::iter::successors(next_from(population.neurons.start), move |last| next_from(last + 1))
    });
    firing
        .filter(|neuron| !owned.iter().any(|it| it.contains(neuron)))
        .map(|neuron| Spike { step, neuron })
        .collect()
}
