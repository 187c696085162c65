//! Signals of whole populations: sums over many neurons and over the steps of a bin.
//!
//! Each rank sums its own neurons in integers, and saves what it has whenever it hands over its output. Readers add those
//! partial sums up. So a signal is no part of the state, and has the same bits on any plan and with any windows.

use std::ops::AddAssign;

use ranvier_equations::Formula;
use serde::{Deserialize, Serialize};

use super::Network;
use crate::{Step, TimeGrid, View};

/// A mean or a sum that is recorded of some neurons of one population.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PopulationSignal {
    /// Other populations may have a signal of the same name.
    pub name: String,
    /// Whose.
    pub neurons: View,
    /// What is summed, unless that is their spikes.
    pub sampled: Option<SampledExpression>,
    /// Whether the sum is divided by the number of neurons. A mean of spikes is a rate in Hz.
    pub is_mean: bool,
    /// A bin ends at every multiple of this.
    pub bin_steps: Step,
    /// Empty for a count, and for an expression that is more than one variable.
    pub unit: String,
}

/// An expression in a neuron's variables and parameters.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SampledExpression {
    /// Its variables are the `names`.
    pub formula: Formula,
    /// The recordables and the parameters that it uses.
    pub names: Vec<String>,
    /// A sample is taken at every multiple of this. A bin has a whole number of them, and shows their mean.
    pub interval_steps: Step,
}

impl PopulationSignal {
    /// The signal in a bin with this `sum`.
    pub fn value(&self, sum: ExactSum, grid: TimeGrid) -> f64 {
        let neurons = if self.is_mean { f64::from(self.neurons.size()) } else { 1.0 };
        let mean = sum.value() / (neurons * self.samples_a_bin());
        if self.is_mean && self.sampled.is_none() { mean * 1000.0 / grid.ms(self.bin_steps) } else { mean }
    }

    /// A neuron's value must be smaller than this, so that no sum can overflow. Else its bin is NaN.
    pub fn largest_term(&self) -> f64 {
        let terms = f64::from(self.neurons.size()) * self.samples_a_bin();
        ExactSum::LARGEST_TERM.min((1u64 << 62) as f64 / terms)
    }

    fn samples_a_bin(&self) -> f64 {
        self.sampled.as_ref().map_or(1.0, |sampled| f64::from(self.bin_steps / sampled.interval_steps))
    }
}

impl Network {
    /// The name and the bin of each kind of signal, in order. The partial sums of all signals of a kind are one list of
    /// samples, each with the first neuron of its population. Those lists follow the ones of the [`Self::sample_names`].
    pub fn signal_kinds(&self) -> Vec<(&str, Step)> {
        let signals = self.populations.iter().flat_map(|population| &population.signals);
        let mut kinds = Vec::from_iter(signals.map(|signal| (signal.name.as_str(), signal.bin_steps)));
        kinds.sort_unstable();
        kinds.dedup();
        kinds
    }
}

/// A sum of whole multiples of 2⁻⁶⁴, which does not depend on the order or the grouping of its terms.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ExactSum {
    /// How many times 2⁻⁶⁴ it is.
    pub quanta: i128,
    /// Whether a term was left out, since it was NaN or too large.
    pub is_nan: bool,
}

impl ExactSum {
    /// The bits after the point.
    pub const FRACTION_BITS: u32 = 64;
    /// The engine cannot sum larger numbers.
    pub const LARGEST_TERM: f64 = (1u64 << 35) as f64;
    const QUANTA_IN_ONE: f64 = (1u128 << Self::FRACTION_BITS) as f64;

    /// One of the [`parts`](Self::parts) of a sum.
    pub fn of(part: f64) -> Self {
        Self { quanta: (part * Self::QUANTA_IN_ONE) as i128, is_nan: part.is_nan() }
    }

    /// Up to three numbers that add up to it exactly, and then NaN if it is that. 0 has none.
    pub fn parts(self) -> impl Iterator<Item = f64> {
        let rests = std::iter::successors(Some(self.quanta), |&rest| Some(rest - rest as f64 as i128));
        let numbers = rests.take_while(|&rest| rest != 0).map(|rest| rest as f64 / Self::QUANTA_IN_ONE);
        numbers.chain(self.is_nan.then_some(f64::NAN))
    }

    /// The nearest number.
    pub fn value(self) -> f64 {
        if self.is_nan { f64::NAN } else { self.quanta as f64 / Self::QUANTA_IN_ONE }
    }
}

impl AddAssign for ExactSum {
    fn add_assign(&mut self, other: Self) {
        *self = Self { quanta: self.quanta.wrapping_add(other.quanta), is_nan: self.is_nan || other.is_nan };
    }
}
