//! Poisson background input: a count of events for each neuron and step.

use std::ops::Range;

use fearless_simd::prelude::*;
use ranvier_model::{Drive, Step, Value};

use super::stimulus::Segment;
use super::{STRIP, Words};
use crate::random::{Alias, Key, Pmf, Purpose};

/// Draws the Poisson drives of some neurons. It holds only tables, which follow from the step: no state.
pub struct DriveSampler {
    key: Key,
    dt_ms: f64,
    /// Counted from the start of their population.
    neurons: Range<u32>,
    /// The first step of the segment that `active` was made for.
    segment: Option<Step>,
    active: Vec<ActiveDrive>,
}

struct ActiveDrive {
    index: usize,
    key: Key,
    rate_hz: f64,
    counts: Alias,
    weights: DriveWeights,
}

enum DriveWeights {
    Shared(f64),
    ByNeuron(Vec<f64>),
}

impl DriveSampler {
    /// `key` is that of the population.
    pub fn new(key: Key, dt_ms: f64, neurons: Range<u32>) -> Self {
        Self { key, dt_ms, neurons, segment: None, active: Vec::new() }
    }

    /// Makes the tables for `segment`. Drives that were on before keep what has not changed.
    pub fn enter(&mut self, segment: &Segment, drives: &[Drive]) {
        if self.segment.replace(segment.first_step) == Some(segment.first_step) {
            return;
        }
        let mut before = std::mem::take(&mut self.active).into_iter().peekable();
        for &(index, rate_hz) in &segment.drives {
            while before.next_if(|drive| drive.index < index).is_some() {}
            let counts = || Alias::new(&Pmf::poisson(rate_hz * self.dt_ms / 1000.0));
            let drive = match before.next_if(|drive| drive.index == index) {
                Some(drive) if drive.rate_hz == rate_hz => drive,
                Some(drive) => ActiveDrive { rate_hz, counts: counts(), ..drive },
                None => {
                    let key = self.key.child(Purpose::Drive, index as u32);
                    let weights = self.weights(key.child(Purpose::Parameter, 0), drives[index].weight);
                    ActiveDrive { index, key, rate_hz, counts: counts(), weights }
                }
            };
            self.active.push(drive);
        }
    }

    fn weights(&self, key: Key, weight: Value) -> DriveWeights {
        match weight {
            Value::Constant(weight) => DriveWeights::Shared(weight),
            _ => DriveWeights::ByNeuron(
                self.neurons.clone().map(|neuron| weight.quantile(key.uniform(neuron))).collect(),
            ),
        }
    }

    /// Sets `inputs` to what arrives in `step` at a `strip` of the neurons. Inhibition goes to the last
    /// receptor, and excitation to the first.
    #[inline(always)]
    pub fn sample<S: Simd>(
        &self,
        simd: S,
        strip: &Range<usize>,
        step: Step,
        words: &mut Words,
        inputs: &mut [[f64; STRIP]],
    ) {
        inputs.iter_mut().for_each(|input| input[..strip.len()].fill(0.0));
        let inhibitory = inputs.len() - 1;
        let receptor_of = |weight: f64| if weight < 0.0 { inhibitory } else { 0 };
        for drive in &self.active {
            let counts =
                words.of(simd, drive.key, self.neurons.start + strip.start as u32, strip.len(), step);
            drive.counts.draw(simd, counts);
            match &drive.weights {
                &DriveWeights::Shared(weight) => {
                    for (input, &count) in inputs[receptor_of(weight)].iter_mut().zip(&*counts) {
                        *input += f64::from(count.cast_signed()) * weight;
                    }
                }
                DriveWeights::ByNeuron(weights) => {
                    for (at, (&weight, &count)) in weights[strip.clone()].iter().zip(&*counts).enumerate() {
                        inputs[receptor_of(weight)][at] += f64::from(count) * weight;
                    }
                }
            }
        }
    }
}
