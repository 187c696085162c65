//! What a projection's synapses do with a spike, besides passing it on.

use std::ops::Range;

use ranvier_equations::{CompiledSynapse, Dimension, SampledFunction, SynapseDefinition, SynapsePasses};
use ranvier_plasticity::{RULES, RuleKind, RuleValues};
use serde::{Deserialize, Serialize};

use crate::error::{ModelError, Result};
use crate::{Network, NeuronId, Normalisation, PassPeriod, Projection, Step, Tsodyks, Value, View};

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
        /// The draws for a spike follow the one of these at which it was fired.
        ticks: ranvier_equations::Ticks,
    },
    /// There are no synapses. The spikes reach all plastic ones of the projections with the same number and the same target.
    Modulator {
        /// Only those have them from here whose [`Network::steps_to_sums`] are so many.
        lookahead: Step,
        /// They may take them so many steps early, at the end of a `deliver_interval`.
        foresight: Step,
    },
}

/// Synapses whose weights follow the timing of spikes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stdp {
    /// How they do.
    pub rule: StdpRule,
    pub(crate) bounds: (f64, f64),
    /// A spike of the source reaches them after so many steps. The rest of each delay is dendritic.
    pub axonal_steps: Step,
    /// After so many steps their weights show a spike of the source, if that is sooner than it can reach a target.
    pub latency_steps: Option<Step>,
    /// At each multiple of this they catch up with their targets' clock, ahead of the sources' spikes within the latency.
    pub deliver_steps: Option<Step>,
    /// Whether their targets are sources of spikes, which take no input. The synapses then only learn.
    pub ends_on_sources: bool,
    /// Whether what they pass on goes to an [ordered receptor](ranvier_equations::Definition::ordered_receptors), and so to no sum.
    pub ends_on_ordered_receptor: bool,
    /// If not, the weights stay as they were loaded or drawn.
    pub is_learning: bool,
    /// What is kept of the weights as time passes.
    pub records: Vec<WeightRecord>,
    /// If there is one, it is the last of its periodic [passes](Self::passes).
    pub normalisation: Option<Normalisation>,
    /// When each of those comes.
    pub periods: Vec<PassPeriod>,
}

/// The two kinds of rule.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StdpRule {
    /// A synapse has only its weight.
    Traces(TraceRule),
    /// It has any variables.
    Equations(Box<SynapseEquations>),
}

/// One of the built-in rules, which read the traces of the source and of the target.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TraceRule {
    /// An index into [`RULES`].
    pub(crate) rule: usize,
    /// All that the rule has. They are the same for all synapses.
    pub params: RuleValues,
    /// The time constant of the postsynaptic trace, which is a parameter of the targets.
    pub tau_minus_ms: f64,
    /// That of the slow postsynaptic trace.
    pub tau_minus_triplet_ms: f64,
    /// It has none but for its normalisation.
    pub(crate) passes: Box<SynapsePasses>,
}

/// One projection's synapse model, from the library or from the model itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SynapseEquations {
    /// What the projection calls it.
    pub name: String,
    /// Its texts.
    pub definition: SynapseDefinition,
    /// What the engine runs.
    pub compiled: CompiledSynapse,
    /// The items of its parameters in the order of their names, and then those of the target and the source that it reads.
    pub params: Vec<(String, Value)>,
    /// What the target calls those of them that are its own.
    pub(crate) params_of_target: Vec<String>,
    /// The same for the source.
    pub(crate) params_of_source: Vec<String>,
    /// Whether its name is that of a file of the library, and not of one of the model's own.
    pub(crate) is_of_library: bool,
    /// The parameters that are functions of time.
    pub functions: Vec<SampledFunction>,
    /// What the weights that it passes on measure, where the equations tell.
    pub(crate) passed_dimension: Option<Dimension>,
    /// Whether it stands for a built-in rule whose synapses differ in a parameter.
    pub is_built_in: bool,
    /// The longest of its `pairing_times`, if it names any. Its synapses then wait for their source however long that takes.
    pub pairing_ms: Option<f64>,
    /// If not, its `w` means nothing to a reader, and cannot be read or set.
    pub(crate) has_weight: bool,
}

/// What is recorded, read or set of a synapse. Any variable goes the way of the weight, and stands in its place there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SynapseVariable {
    /// `w`, which every synapse has.
    Weight,
    /// An index into the [variables](CompiledSynapse::variables) of its equations.
    Other(usize),
}

impl SynapseVariable {
    /// The name of the weight.
    pub const WEIGHT: &str = "w";

    /// The one of a synapse's variables, which have these `names`, that has this `name`.
    pub(crate) fn among(names: &[&str], name: &str) -> Result<Self> {
        match names.iter().position(|&it| it == name) {
            Some(_) if name == Self::WEIGHT => Ok(Self::Weight),
            Some(nth) => Ok(Self::Other(nth)),
            None => Err(ModelError::unknown("variable of these synapses", name, names)),
        }
    }
}

/// Some synapses of which one variable is sampled, at regular times or at the spikes of their sources.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WeightRecord {
    /// What is sampled.
    pub variable: SynapseVariable,
    /// They are the synapses from these neurons of the source population...
    pub sources: View,
    /// ...onto these of the target population.
    pub targets: View,
    /// A sample is taken at every multiple of this. If it `is_at_spikes`, this is only a guess at the time between those.
    pub interval_steps: Step,
    /// If the weights are only counted. Otherwise each is kept.
    pub histogram: Option<WeightBins>,
    /// Whether a synapse is sampled whenever it has taken a spike. It then gives two samples: its source, and its value.
    pub is_at_spikes: bool,
}

impl WeightRecord {
    /// About how many of its synapses end on some `neurons`, or more if only parts of its ends are the projection's.
    pub fn synapses(&self, network: &Network, projection: &Projection, neurons: &Range<NeuronId>) -> f64 {
        let (ends, indices) = (network.ends(projection), network.target_indices(projection, neurons));
        network.expected_onto(projection, neurons)
            * share_chosen(&self.sources, &ends.sources.view, &(0..u32::MAX))
            * share_chosen(&self.targets, &ends.targets.view, &indices)
    }

    /// About how many samples those give at a time, or at most so many for a histogram.
    pub fn samples(&self, network: &Network, projection: &Projection, neurons: &Range<NeuronId>) -> f64 {
        let targets = self.targets.positions(&network.target_indices(projection, neurons)).len() as f64;
        let bins = self.histogram.map_or(f64::INFINITY, |bins| targets * f64::from(bins.count));
        self.synapses(network, projection, neurons).min(bins) * if self.is_at_spikes { 2.0 } else { 1.0 }
    }
}

/// At most what share of a projection's `own` neurons among some `indices` are `chosen`.
fn share_chosen(chosen: &View, own: &View, indices: &Range<u32>) -> f64 {
    let own_positions = own.positions(indices);
    if own_positions.is_empty() {
        return 0.0;
    }
    let span = own.index(own_positions.start)..own.index(own_positions.end - 1) + 1;
    (chosen.positions(&span).len() as f64 / own_positions.len() as f64).min(1.0)
}

impl Network {
    /// How many synapses of a `projection` are expected to end on some `neurons`.
    pub fn expected_onto(&self, projection: &Projection, neurons: &Range<NeuronId>) -> f64 {
        let targets = self.ends(projection).targets.view;
        let among = targets.positions(&self.target_indices(projection, neurons)).len();
        self.expected_synapses(projection) * among as f64 / f64::from(targets.size())
    }

    /// The indices of those `neurons` that lie in the population of a `projection`'s targets.
    fn target_indices(&self, projection: &Projection, neurons: &Range<NeuronId>) -> Range<u32> {
        let all = &self.populations[projection.target].neurons;
        let [start, end] = [neurons.start, neurons.end].map(|it| it.clamp(all.start, all.end) - all.start);
        start..end
    }
}

/// Under a rule without a bound, a weight has run away once it is this many times the heaviest initial one.
pub const RUNAWAY_FACTOR: f64 = 1000.0;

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

impl StdpRule {
    pub(crate) fn variable_names(&self) -> Vec<&str> {
        match self {
            Self::Traces(_) => vec![SynapseVariable::WEIGHT],
            Self::Equations(equations) => equations.compiled.variables.iter().map(String::as_str).collect(),
        }
    }
}

impl TraceRule {
    /// Which rule it is.
    pub fn kind(&self) -> &'static RuleKind {
        &RULES[self.rule]
    }
}

impl Stdp {
    /// The bound that is further from 0. It is negative for inhibitory synapses.
    pub fn w_max(&self) -> f64 {
        if self.bounds.1 < -self.bounds.0 { self.bounds.0 } else { self.bounds.1 }
    }

    /// The least and the greatest weight that a synapse can begin with or be set to. Where the rule has no bound, this has
    /// the limit beyond which a weight counts as having run away.
    pub fn weight_bounds(&self) -> (f64, f64) {
        self.bounds
    }

    /// The bounds that the rule or the user has stated, which are the only ones that clip a weight. The others are infinite.
    pub fn clipping_bounds(&self) -> (f64, f64) {
        let [min, max] = match &self.rule {
            StdpRule::Traces(rule) => [Some(self.bounds.0), rule.kind().is_bounded.then_some(self.bounds.1)],
            StdpRule::Equations(equations) => equations.compiled.bounds,
        };
        (min.unwrap_or(f64::NEG_INFINITY), max.unwrap_or(f64::INFINITY))
    }

    /// The least and the greatest that a synapse may pass on, which can be any share of its weight.
    pub fn passed_bounds(&self) -> (f64, f64) {
        (self.bounds.0.min(0.0), self.bounds.1.max(0.0))
    }
}

impl WeightBins {
    /// Gives the number of the bin for a weight. One that lies on an edge belongs to the bin above it.
    #[inline]
    pub fn finder(&self) -> impl Fn(f64) -> u32 + use<> {
        let (edges, Self { min, max, count }) = (self.edges(), *self);
        let bins_a_unit = f64::from(count) / (max - min);
        move |weight| {
            // Rounding can put a weight on the wrong side of an edge, so it is compared with the nearest one.
            let nearest = (((weight - min) * bins_a_unit + 0.5) as u32).min(count - 1);
            nearest.saturating_sub((weight < edges[nearest as usize]).into())
        }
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
                assert_eq!([edges[0], edges[1].next_down()].map(bins.finder()), [bin; 2]);
            }
            assert_eq!([-1e9, max, 1e9].map(bins.finder()), [0, 49, 49]);
        }
    }
}
