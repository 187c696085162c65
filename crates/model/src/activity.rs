//! What a running network produces.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// A point on the time grid. Step `n` runs from `(n - 1) * dt` to `n * dt` and stamps its spikes `n`.
pub type Step = u32;

/// Neurons are numbered from 0, population after population.
pub type NeuronId = u32;

/// Ordered by step, then by neuron.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Spike {
    /// The step at whose end the neuron fired.
    pub step: Step,
    /// Who fired.
    pub neuron: NeuronId,
}

/// One point of the trace of a variable.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sample {
    /// The step at whose end the variable was read.
    pub step: Step,
    /// Whose variable.
    pub neuron: NeuronId,
    /// In the unit of its [`Trace`](crate::Trace).
    pub value: f64,
}

/// The saved state of consecutive neurons of one population: equally long records, opaque outside the engine.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NeuronStates {
    /// Never empty.
    pub neurons: Range<NeuronId>,
    /// One record a neuron. Sources have no state, so theirs are empty.
    pub records: Bytes,
}

impl NeuronStates {
    /// The states of those `wanted` neurons that are here, without a copy.
    pub fn slice(&self, wanted: &Range<NeuronId>) -> Option<Self> {
        let neurons = self.neurons.start.max(wanted.start)..self.neurons.end.min(wanted.end);
        let offset =
            |neuron| (neuron - self.neurons.start) as usize * (self.records.len() / self.neurons.len());
        (!neurons.is_empty()).then(|| Self {
            records: self.records.slice(offset(neurons.start)..offset(neurons.end)),
            neurons,
        })
    }
}
