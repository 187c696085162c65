//! Poisson background input: a count of events for each neuron and step.

use std::ops::Range;

use fearless_simd::prelude::*;
use ranvier_model::{Drive, Step, Value};

use super::{STRIP, Words};
use crate::random::{Alias, Key, Pmf, Purpose};

pub struct Background {
    key: Key,
    drive: Drive,
    dt_ms: f64,
    /// One for each neuron, or none if the weight is a constant.
    weights: Vec<f64>,
    /// The span in force, and its counts.
    counts: Option<(Range<Step>, Alias)>,
}

impl Background {
    /// `neurons` are counted from the start of their population.
    pub fn new(key: Key, drive: &Drive, dt_ms: f64, neurons: Range<u32>) -> Self {
        let weights = match drive.weight {
            Value::Constant(_) => Vec::new(),
            weight => neurons
                .map(|neuron| weight.quantile(key.child(Purpose::Parameter, 0).uniform(neuron)))
                .collect(),
        };
        Self { key, drive: drive.clone(), dt_ms, weights, counts: None }
    }

    /// Finds the rate for `step`.
    #[inline]
    pub fn turn_to(&mut self, step: Step) {
        if !self.counts.as_ref().is_some_and(|(steps, _)| steps.contains(&step)) {
            let span = self.drive.rates.iter().find(|span| span.steps.contains(&step));
            self.counts = span.map(|span| {
                (span.steps.clone(), Alias::new(&Pmf::poisson(span.rate_hz * self.dt_ms / 1000.0)))
            });
        }
    }

    /// Adds the input of a `strip` of the block, whose neurons start at `first`, to the last channel if
    /// it is inhibitory and else to the first.
    #[inline(always)]
    pub fn add<S: Simd>(
        &self,
        simd: S,
        first: u32,
        strip: &Range<usize>,
        step: Step,
        words: &mut Words,
        inputs: &mut [[f64; STRIP]],
    ) {
        let Some((_, alias)) = &self.counts else { return };
        let counts = words.of(simd, self.key, first + strip.start as u32, strip.len(), step);
        alias.draw(simd, counts);
        let channel_of = |weight: f64| if weight < 0.0 { inputs.len() - 1 } else { 0 };
        if let Value::Constant(weight) = self.drive.weight {
            for (input, &count) in inputs[channel_of(weight)].iter_mut().zip(&*counts) {
                *input += f64::from(count.cast_signed()) * weight;
            }
        } else {
            let inhibitory = channel_of(-1.0);
            for (at, (&weight, &count)) in self.weights[strip.clone()].iter().zip(&*counts).enumerate() {
                inputs[if weight < 0.0 { inhibitory } else { 0 }][at] += f64::from(count) * weight;
            }
        }
    }
}
