//! What is simulated, and what comes out. Nothing here knows how or where.
//!
//! A [`Model`] is a model file as it was written, which can be edited and compared.
//! [`Model::check`] turns it into a [`Network`], which the rest of Ranvier may trust.

mod activity;
#[cfg(feature = "arbitrary-models")]
pub mod arbitrary;
pub mod catalog;
mod check;
mod compare;
mod continuation;
mod coupling;
mod dead_time;
mod digest;
mod edit;
mod effect;
mod encoded_column;
mod ends;
mod equation_model;
mod error;
mod ignored_keys;
mod json_schema;
mod library;
mod list;
mod list_id;
mod live;
mod mean_field;
mod missed_input;
mod model;
mod moved_input;
mod named_values;
mod nest;
mod network;
mod neuron_value;
mod node;
mod old_weight_bound;
mod packed_weights;
mod passes;
mod receptor;
mod rule;
mod schema;
mod seeds;
mod short_term;
mod spatial;
mod state;
mod stimulus;
mod subscription;
mod synapse;
mod syntax;
mod time_grid;
mod units;
mod view;
mod weight_assignment;
mod weight_range;

pub use activity::{NeuronId, Payload, Sample, Spike, Step};
pub use continuation::{Continuation, GivenSpike, Relisted};
pub use coupling::{SourceValues, SourceVariable, Symmetry, VALUE_STEPS_AHEAD};
pub use dead_time::SourceStage;
pub use digest::Digest;
pub use effect::Connectivity;
pub use encoded_column::EncodedColumn;
pub use ends::{End, Ends, Overlap};
pub use equation_model::EquationModel;
pub use error::{ErrorKind, ErrorPlace, ModelError, PathKey};
pub use json_schema::json_schema;
pub use list::batch::extremes;
pub use list::{ListColumns, ListSummary, patiently};
pub use list_id::{ConnectionList, ListContents, ListId, ValueColumn};
pub use live::{
    Answer, Change, ChosenPair, Edit, Edited, Editor, GivenValue, Query, RunInputs, StimulusKind,
    SynapseChoice, SynapseCount,
};
pub use mean_field::{last_spike_ages, rates_after_hz, stationary_rates_hz, stimulus_changes};
pub use model::Model;
pub use network::*;
pub use neuron_value::{MixedValue, NeuronValue};
pub use passes::{Normalisation, NormalisationMethod, PassPeriod};
pub use ranvier_random::{Distribution, Family, Value};
pub use ranvier_space::Positions;
pub use receptor::Receptor;
pub use rule::Rule;
pub use seeds::Seeds;
pub use short_term::{NmdaGating, SpikeFactor, Tsodyks};
pub use spatial::{ByDistance, Degree, DrawEnds, SpatialRule};
pub use state::{ElementType, NeuronStates, StateAssignment, StateColumn};
pub use stimulus::*;
pub use subscription::{Subscription, Territory};
pub use synapse::{
    RUNAWAY_FACTOR, Stdp, StdpRule, SynapseEquations, SynapseModel, SynapseVariable, TraceRule, WeightBins,
    WeightRecord,
};
pub use time_grid::TimeGrid;
pub use units::{in_held_unit, si_unit};
pub use view::View;
pub use weight_assignment::{
    AssignedWeights, ListHistory, MiscountedWeights, SingleWeight, WeightAssignment, chosen_rows,
};
pub use weight_range::{Extremes, hull};

/// The largest number in a model: far beyond any physiology, and far from overflow in the products that are made of it.
const LARGEST: f64 = 1e15;
