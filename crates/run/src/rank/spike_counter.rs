//! About how often each population has fired, for the balancer.

use std::collections::BTreeMap;

use ranvier_model::{Network, NeuronId, Spike};

/// All threads wait while spikes are counted, so only one in this many is looked at.
const STRIDE: usize = 31;

pub struct SpikeCounter {
    /// Where each population ends, and its spikes so far.
    populations: Vec<(NeuronId, u64)>,
    /// How many spikes to pass over before the next that counts.
    skip: usize,
}

impl SpikeCounter {
    pub fn new(network: &Network) -> Self {
        Self { populations: network.populations.iter().map(|it| (it.neurons.end, 0)).collect(), skip: 0 }
    }

    pub fn add(&mut self, spikes: &[Spike]) {
        while let Some(spike) = spikes.get(self.skip) {
            let population = self.populations.partition_point(|&(end, _)| end <= spike.neuron);
            self.populations[population].1 += STRIDE as u64;
            self.skip += STRIDE;
        }
        self.skip -= spikes.len();
    }

    /// Of the populations that have fired.
    pub fn counts(&self) -> BTreeMap<usize, u64> {
        self.populations.iter().map(|&(_, count)| count).enumerate().filter(|&(_, count)| count > 0).collect()
    }
}
