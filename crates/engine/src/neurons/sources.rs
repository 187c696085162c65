//! Neurons that take no input and have no state: they fire by chance, or at given times.

use std::ops::Range;
use std::sync::Arc;

use fearless_simd::{Level, dispatch};
use ranvier_model::{RateSpan, Spike, Step};

use super::model::{Input, NeuronModel};
use super::state::{STRIP, Strip};
use crate::random::{Key, Words};

/// Each neuron fires in a step with probability `rate * dt`.
pub struct PoissonSource {
    pub level: Level,
    pub key: Key,
    /// The model's first neuron, counted from the start of the population.
    pub first: u32,
    pub rates: Arc<[RateSpan]>,
    pub dt_ms: f64,
}

impl NeuronModel for PoissonSource {
    fn variables(&self) -> usize {
        0
    }

    fn step(&self, neurons: Range<usize>, _: Strip, input: &Input, fired: &mut Vec<u32>) {
        let next = self.rates.get(self.rates.partition_point(|span| span.steps.end <= input.step));
        let Some(span) = next.filter(|span| span.steps.start <= input.step) else { return };
        let threshold = (span.rate_hz * self.dt_ms / 1000.0 * (1u64 << 32) as f64).round() as u64;
        let mut words = Words::<{ STRIP + Key::FILL }>::default();
        dispatch!(self.level, simd => {
            let words = words.draw(simd, self.key, self.first + neurons.start as u32, neurons.len(), input.step);
            for (first, words) in (neurons.start as u32..).step_by(32).zip(words[..neurons.len()].chunks(32)) {
                let least = words.iter().fold(u32::MAX, |least, &word| least.min(word));
                if u64::from(least) < threshold {
                    let firing = (first..).zip(words).filter(|(_, word)| u64::from(**word) < threshold);
                    fired.extend(firing.map(|(neuron, _)| neuron));
                }
            }
        });
    }
}

/// Each neuron fires at its own given steps.
pub struct SpikeSource {
    /// Sorted, and with neurons counted from the model's first.
    spikes: Vec<Spike>,
}

impl SpikeSource {
    pub fn new(trains: &[Vec<Step>]) -> Self {
        let mut spikes = Vec::new();
        for (neuron, steps) in (0..).zip(trains) {
            spikes.extend(steps.iter().map(|&step| Spike { step, neuron }));
        }
        spikes.sort_unstable();
        Self { spikes }
    }
}

impl NeuronModel for SpikeSource {
    fn variables(&self) -> usize {
        0
    }

    fn step(&self, neurons: Range<usize>, _: Strip, input: &Input, fired: &mut Vec<u32>) {
        let [first, end] =
            [neurons.start, neurons.end].map(|neuron| Spike { step: input.step, neuron: neuron as u32 });
        let later = &self.spikes[self.spikes.partition_point(|spike| *spike < first)..];
        fired.extend(later.iter().take_while(|spike| **spike < end).map(|spike| spike.neuron));
    }
}
