//! What a running network produces.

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

/// A factor that one spike carries to the synapses that ask for it. It is worked out once, by the owner of the source,
/// and then travels with its spike. While it is in flight it is part of the source's state, and never of the results.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Payload {
    /// The spike that carries it.
    pub spike: Spike,
    /// An index into its population's [`spike_factors`](crate::Population::spike_factors).
    pub slot: u32,
    /// It is finite, and its [`SpikeFactor`](crate::SpikeFactor) may bound it further.
    pub factor: f64,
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
