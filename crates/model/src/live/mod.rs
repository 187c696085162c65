//! Changing and reading a network while it runs.
//!
//! An input to a living simulation is an edit of its model. So a checkpoint holds nothing of it, and whoever builds an
//! engine from the edited model and a saved state gets the bits of one that was edited in place.
//!
//! ```text
//!            ┌─► the model and its RunInputs  what a store keeps, and a later launch checks as a whole
//! Edit ─► Editor
//!            └─► Change ─► Network::apply     what each engine is given
//! ```
//!
//! The whole check of the edited tree defines what an edit means. An [`Editor`] takes a short cut wherever it can tell
//! that this check would pass, and what it would give.

mod change;
mod counting;
mod editor;
mod histories;
mod initial_weights;
mod inputs;
mod old_summaries;
mod query;
mod ranges;
mod respelling;
mod trains;
mod tree;
mod values;
mod weights;

use std::ops::Range;

use serde::{Deserialize, Serialize};

pub use self::change::Change;
pub use self::counting::SynapseCount;
pub use self::editor::{Edited, Editor};
pub use self::inputs::RunInputs;
pub use self::query::{Answer, Query};
pub use self::weights::ChosenPair;
use crate::{Extremes, NeuronId, SingleWeight, Step, Synapse};

/// Something that a script does to a model between two steps. Stores keep these, so their encoding must not change.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants say it")]
pub enum Edit {
    /// New `values` for parameters and variables, by name, which are checked together. They are for all neurons of the
    /// `population` with this index, or for those with these indices in it, in any order.
    Set { population: usize, neurons: Option<Vec<u32>>, values: Vec<(String, GivenValue)> },
    /// An `entry` in JSON for the population's `poisson` or `currents`. It replaces the one at this `index`, or follows
    /// the last.
    Stimulus { population: usize, kind: StimulusKind, index: usize, entry: String },
    /// More spikes for a `spike_source`: each of these `neurons` fires in its one of the `steps`.
    Spikes { population: usize, neurons: Vec<u32>, steps: Vec<Step> },
    /// One weight for all of these `synapses`.
    SetWeights { synapses: SynapseChoice, weight: f64 },
    /// `factors` for those of these `synapses` that have weights of their own: one for all, or one for each of the chosen
    /// targets in ascending order.
    ScaleWeights { synapses: SynapseChoice, factors: Vec<f64> },
    /// The weights that these `synapses` have in the `list`, which is otherwise as [`Answer::Weights`] gave it.
    /// Only stores of format 5 and earlier have it.
    ListWeights { synapses: SynapseChoice, list: Vec<(u32, Synapse)> },
    /// One `factor` for all of these `synapses`.
    ScaleAllWeights { synapses: SynapseChoice, factor: f64 },
    /// An `edit` of weights, with the `ranges` in which it leaves those of its lists, by their indices in the network.
    /// See [`Editor::with_ranges`].
    WithRanges { edit: Box<Edit>, ranges: Vec<(usize, Extremes)> },
    /// New weights for a few of these `synapses`, which join one population to another by one projection.
    SingleWeights { synapses: SynapseChoice, weights: Vec<SingleWeight> },
    /// `weights` for these `synapses` in the order of [`Answer::Weights`], which has these `counts`.
    ArrayWeights { synapses: SynapseChoice, counts: Vec<SynapseCount>, weights: Vec<f64> },
}

/// The value of an [`Edit::Set`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum GivenValue {
    /// One for all of its neurons, or one for each.
    Numbers(Vec<f64>),
    /// Anything that a model file could have there, such as a distribution or a number with a unit.
    Json(String),
}

/// One of a population's two lists of stimuli.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StimulusKind {
    /// `poisson`
    Drive,
    /// `currents`
    Current,
}

/// Some synapses of a network. What is `None` leaves out none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SynapseChoice {
    /// Their projections' places in the model file.
    pub projections: Option<Vec<usize>>,
    /// Network-wide numbers, in any order.
    pub sources: Option<Vec<Range<NeuronId>>>,
    /// Likewise.
    pub targets: Option<Vec<Range<NeuronId>>>,
    /// A variable that stands in the place of their weight. Those that lack it are left out.
    pub variable: Option<String>,
}

impl Edit {
    /// As a store keeps it.
    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("an edit has only lists, numbers and texts")
    }

    /// `None` if these are not what [`Self::to_bytes`] gave.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        postcard::take_from_bytes(bytes).ok().and_then(|(edit, rest)| rest.is_empty().then_some(edit))
    }
}

impl StimulusKind {
    fn key(self) -> &'static str {
        match self {
            Self::Drive => "poisson",
            Self::Current => "currents",
        }
    }
}
