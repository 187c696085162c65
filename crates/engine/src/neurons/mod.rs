//! What makes a block's neurons fire.

mod drive;
mod iaf;
mod propagators;
mod stimulus;

use std::ops::Range;

use fearless_simd::prelude::*;
use ranvier_model::{Dynamics, Network, NeuronId, RateSpan, Spike, Step};

pub use iaf::{IafNeurons, channels};

use crate::inbox::Quantum;
use crate::random::{Key, Purpose};
use crate::simd::{Aligned, LANES};

/// Neurons pass through their kernels this many at a time, within the first-level cache.
const STRIP: usize = 256;

pub enum Neurons {
    Iaf(Box<IafNeurons>),
    Poisson {
        key: Key,
        neurons: Range<u32>,
        rates: Vec<RateSpan>,
        dt_ms: f64,
    },
    /// Sorted, and with neurons counted from the block's first.
    Scheduled(Vec<Spike>),
}

/// A thread's working space.
pub struct Scratch {
    inputs: Aligned<[[f64; STRIP]; 2]>,
    drive: Aligned<[[f64; STRIP]; 2]>,
    words: Words,
}

struct Words(Aligned<[u32; STRIP + Key::FILL]>);

impl Default for Scratch {
    fn default() -> Self {
        Self {
            inputs: Aligned([[0.0; STRIP]; 2]),
            drive: Aligned([[0.0; STRIP]; 2]),
            words: Words(Aligned([0; _])),
        }
    }
}

impl Words {
    /// A random word for each of `count` neurons from `first` on, and more to fill the last vector.
    #[inline(always)]
    fn of<S: Simd>(&mut self, simd: S, key: Key, first: u32, count: usize, step: Step) -> &mut [u32] {
        let (skipped, len) = (first as usize % 2, count.next_multiple_of(LANES));
        key.fill(simd, first & !1, step, &mut self.0[..(skipped + len).next_multiple_of(Key::FILL)]);
        &mut self.0[skipped..][..len]
    }
}

impl Neurons {
    pub fn new(
        network: &Network,
        seed: u64,
        population: usize,
        neurons: &Range<NeuronId>,
        quantum: Quantum,
    ) -> Self {
        let key = Key::root(seed).child(Purpose::Population, population as u32);
        let population = &network.populations[population];
        let neurons = neurons.start - population.neurons.start..neurons.end - population.neurons.start;
        match &population.dynamics {
            Dynamics::Iaf(iaf) => Self::Iaf(Box::new(IafNeurons::new(network, key, iaf, neurons, quantum))),
            Dynamics::PoissonSource(rates) => Self::Poisson {
                key: key.child(Purpose::Firing, 0),
                neurons,
                rates: rates.clone(),
                dt_ms: network.dt_ms,
            },
            Dynamics::SpikeSource(trains) => {
                let trains = (0..).zip(&trains[neurons.start as usize..neurons.end as usize]);
                let mut spikes: Vec<Spike> = trains
                    .flat_map(|(neuron, steps)| steps.iter().map(move |&step| Spike { step, neuron }))
                    .collect();
                spikes.sort_unstable();
                Self::Scheduled(spikes)
            }
        }
    }

    /// Takes `step` with the input in `sums`, and names the neurons that fire by their place in the block.
    #[inline(always)]
    pub fn step<S: Simd>(
        &mut self,
        simd: S,
        step: Step,
        sums: &mut [i64],
        room: &mut Scratch,
        mut fire: impl FnMut(usize),
    ) {
        match self {
            Self::Iaf(neurons) => neurons.step(simd, step, sums, room, &mut fire),
            Self::Poisson { key, neurons, rates, dt_ms } => {
                let next = rates.get(rates.partition_point(|span| span.steps.end <= step));
                let Some(span) = next.filter(|span| span.steps.start <= step) else { return };
                let chance = (span.rate_hz * *dt_ms / 1000.0 * (1u64 << 32) as f64).round() as u64;
                for start in (0..neurons.len()).step_by(STRIP) {
                    let count = STRIP.min(neurons.len() - start);
                    let words =
                        &room.words.of(simd, *key, neurons.start + start as u32, count, step)[..count];
                    for (start, words) in (start..).step_by(32).zip(words.chunks(32)) {
                        if words.iter().fold(u32::MAX, |least, &word| least.min(word)) as u64 >= chance {
                            continue;
                        }
                        (start..)
                            .zip(words)
                            .filter(|(_, word)| u64::from(**word) < chance)
                            .for_each(|(at, _)| fire(at));
                    }
                }
            }
            Self::Scheduled(spikes) => {
                let due = spikes[spikes.partition_point(|spike| spike.step < step)..].iter();
                due.take_while(|spike| spike.step == step).for_each(|spike| fire(spike.neuron as usize));
            }
        }
    }
}
