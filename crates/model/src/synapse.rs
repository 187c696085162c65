//! What a projection's synapses do with a spike, besides passing it on.

use ranvier_plasticity::{RULES, RuleKind, RuleValues};
use serde::{Deserialize, Serialize};

use crate::{Network, Projection, Step, Tsodyks, Value, View};

/// NEST's `synapse_model`, with its parameters.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SynapseModel {
    /// Each spike is passed on with the same weight.
    Static,
    /// The weight follows the timing of the spikes on both sides.
    Stdp(Box<Stdp>),
    /// Each spike is passed on with a share of the weight, which follows from the spikes before it.
    Tsodyks(Box<Tsodyks<Value>>),
    /// Each synapse passes on each spike or fails to, independently.
    Bernoulli {
        /// The probability that it does pass it on.
        p_transmit: f64,
    },
}

/// Spike-timing-dependent plasticity.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stdp {
    /// An index into [`RULES`].
    pub(crate) rule: usize,
    /// All that the rule has. They are the same for all synapses.
    pub params: RuleValues,
    /// The time constant of the postsynaptic trace, which is a parameter of the targets.
    pub tau_minus_ms: f64,
    /// That of the slow postsynaptic trace.
    pub tau_minus_triplet_ms: f64,
    /// If not, the weights stay as they were loaded or drawn.
    pub is_learning: bool,
    /// What is kept of the weights as time passes.
    pub records: Vec<WeightRecord>,
}

/// Some synapses whose weights are sampled at regular times.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WeightRecord {
    /// They are the synapses from these neurons of the source population...
    pub sources: View,
    /// ...onto these of the target population.
    pub targets: View,
    /// A sample is taken at every multiple of this.
    pub interval_steps: Step,
    /// If the weights are only counted. Otherwise each is kept.
    pub histogram: Option<WeightBins>,
}

impl WeightRecord {
    /// About how many samples each of its targets gives at a time, or at most so many for a histogram.
    pub fn samples_a_target(&self, network: &Network, projection: &Projection) -> f64 {
        let [sources, targets] =
            [projection.source, projection.target].map(|at| network.populations[at].neurons.len() as f64);
        let chosen =
            network.expected_synapses(projection) * f64::from(self.sources.size()) / sources / targets;
        self.histogram.map_or(chosen, |bins| chosen.min(bins.count.into()))
    }
}

/// Equal parts of a range of weights.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct WeightBins {
    /// The lower edge of the first, which also takes all weights below it.
    pub min: f64,
    /// The upper edge of the last, which also takes all weights above it.
    pub max: f64,
    /// How many there are.
    pub count: u32,
}

impl Stdp {
    /// Which rule it is.
    pub fn rule(&self) -> &'static RuleKind {
        &RULES[self.rule]
    }

    /// All weights lie between 0 and this, which is negative for inhibitory synapses.
    pub fn w_max(&self) -> f64 {
        self.params.get("Wmax")
    }

    /// The least and the greatest weight.
    pub fn weight_bounds(&self) -> (f64, f64) {
        (self.w_max().min(0.0), self.w_max().max(0.0))
    }
}

impl WeightBins {
    /// The number of the bin for a `weight`. One that lies on an edge belongs to the bin above it.
    pub fn of(&self, weight: f64) -> u32 {
        // Rounding can put a weight on the wrong side of an edge, so it is compared with the nearest one.
        let share = (weight - self.min) / (self.max - self.min);
        let nearest = ((share * f64::from(self.count) + 0.5) as u32).min(self.count - 1);
        nearest.saturating_sub((weight < self.edge(nearest)).into())
    }

    /// The edges of all bins, from `min` to `max`.
    pub fn edges(&self) -> Vec<f64> {
        (0..=self.count).map(|nth| self.edge(nth)).collect()
    }

    fn edge(&self, nth: u32) -> f64 {
        self.min + (self.max - self.min) * f64::from(nth) / f64::from(self.count)
    }

    /// The value of a sample which says that so many `synapses` onto its neuron lie in a `bin`.
    pub fn sample(&self, bin: u32, synapses: u32) -> f64 {
        f64::from(synapses) * f64::from(self.count) + f64::from(bin)
    }

    /// The bin and the number of synapses that such a `value` stands for.
    pub fn of_sample(&self, value: f64) -> (u32, u64) {
        ((value as u64 % u64::from(self.count)) as u32, value as u64 / u64::from(self.count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bin_holds_the_weights_from_its_lower_edge_to_just_below_the_next() {
        for (min, max) in [(0.0, 100.0), (0.0, 1.0), (-0.3, 0.0)] {
            let bins = WeightBins { min, max, count: 50 };
            for (bin, edges) in (0..).zip(bins.edges().windows(2)) {
                assert_eq!([edges[0], edges[1].next_down()].map(|weight| bins.of(weight)), [bin; 2]);
            }
            assert_eq!([-1e9, max, 1e9].map(|weight| bins.of(weight)), [0, 49, 49]);
        }
    }
}
