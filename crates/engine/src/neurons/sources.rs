//! Neurons that take no input and have no state: they fire by chance, or at given times.

use std::cell::RefCell;
use std::ops::Range;

use fearless_simd::Level;
use ranvier_model::{Dynamics, Network, Spike, Step};
use ranvier_random::Key;
use ranvier_simd::dispatch;

use super::model::{NeuronModel, StepOutput, StripInput};
use super::signal::Signal;
use super::state::{STRIP, StateArrays};
use super::values::Values;
use super::words::Words;

/// The rates of a block of sources.
pub struct SourceRates {
    /// No step borrows a model mutably, so that it cannot hide state. This is only a cache.
    signal: RefCell<Signal>,
    dt_ms: f64,
}

impl SourceRates {
    pub fn new(signal: Signal, dt_ms: f64) -> Self {
        Self { signal: signal.into(), dt_ms }
    }

    /// Takes up the rate of some `dynamics`, which does not change in time.
    pub fn update(&mut self, dynamics: &Dynamics) {
        self.signal.get_mut().set_steady(dynamics.rate_hz().expect("a population keeps its model"));
    }

    /// A copy, with which to look at other steps.
    pub fn signal(&self) -> Signal {
        self.signal.borrow().clone()
    }

    /// Shows the rates in Hz of the whole block in `step`, unless they are all 0. Where a sine dips below 0, so do they.
    /// The block's strips have to ask in order, and `neurons` are those of the strip that asks.
    pub fn with(&self, neurons: &Range<usize>, step: Step, show: impl FnOnce(&Values)) {
        let mut signal = self.signal.borrow_mut();
        if neurons.start == 0 {
            signal.enter(step);
        }
        signal.values().map(show);
    }

    /// The mean number of spikes in a step.
    #[inline(always)]
    pub fn spikes_a_step(&self, rate_hz: f64) -> f64 {
        rate_hz.max(0.0) * self.dt_ms / 1000.0
    }
}

/// Each neuron fires in a step with probability `rate * dt`.
pub struct PoissonSource {
    pub level: Level,
    pub key: Key,
    /// The model's first neuron, counted from the start of the population.
    pub first: u32,
    pub rates: SourceRates,
}

impl NeuronModel for PoissonSource {
    fn variables(&self) -> usize {
        0
    }

    fn update(&mut self, _: &Network, dynamics: &Dynamics, _: &dyn Fn(Range<usize>) -> bool) {
        self.rates.update(dynamics);
    }

    fn step(
        &self,
        neurons: Range<usize>,
        _: &mut StateArrays,
        input: &mut StripInput,
        StepOutput { fired, .. }: &mut StepOutput,
    ) {
        let threshold = |rate_hz: f64| self.rates.spikes_a_step(rate_hz) * (1u64 << 32) as f64;
        self.rates.with(&neurons, input.step, |rates_hz| dispatch!(self.level, simd => {
            let mut words = Words::<STRIP>::default();
            let words = words.draw(simd, self.key, self.first + neurons.start as u32, neurons.len(), input.step);
            let chunks = (neurons.start as u32..).step_by(32).zip(words[..neurons.len()].chunks(32));
            match rates_hz {
                &Values::Shared(rate_hz) => {
                    let threshold = threshold(rate_hz).round() as u64;
                    for (first, words) in chunks {
                        let least = words.iter().fold(u32::MAX, |least, &word| least.min(word));
                        if u64::from(least) < threshold {
                            let firing = (first..).zip(words).filter(|(_, word)| u64::from(**word) < threshold);
                            fired.extend(firing.map(|(neuron, _)| neuron));
                        }
                    }
                }
                // The half stands for the rounding above, so a neuron fires alike whatever the rates of the others.
                Values::Each(rates_hz) => for (first, words) in chunks {
                    let fires = words.iter().zip(&rates_hz[first as usize..]).map(|(&word, &hz)| f64::from(word) + 0.5 <= threshold(hz));
                    if fires.clone().fold(false, |any, fires| any | fires) {
                        fired.extend((first..).zip(fires).filter(|(_, fires)| *fires).map(|(neuron, _)| neuron));
                    }
                },
            }
        }));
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

    fn change_spikes(&mut self, mut removed: Vec<Spike>, added: &[Spike], now: Step) {
        removed.retain(|spike| spike.step > now);
        if !removed.is_empty() {
            removed.sort_unstable();
            let mut removed = removed.iter().peekable();
            self.spikes.retain(|spike| removed.next_if(|it| *it == spike).is_none());
        }
        let past = self.spikes.partition_point(|spike| spike.step <= now);
        if 2 * past > self.spikes.len() {
            self.spikes.drain(..past);
        }
        let Some(first) = added.iter().min() else { return };
        let unmoved = self.spikes.partition_point(|spike| spike <= first);
        self.spikes.extend(added);
        // The stable sort makes use of those that are in order already.
        self.spikes[unmoved..].sort();
    }

    fn step(
        &self,
        neurons: Range<usize>,
        _: &mut StateArrays,
        input: &mut StripInput,
        StepOutput { fired, .. }: &mut StepOutput,
    ) {
        let [first, end] =
            [neurons.start, neurons.end].map(|neuron| Spike { step: input.step, neuron: neuron as u32 });
        let later = &self.spikes[self.spikes.partition_point(|spike| *spike < first)..];
        fired.extend(later.iter().take_while(|spike| **spike < end).map(|spike| spike.neuron));
    }
}
