//! How an engine is asked for, and why it may refuse.

use std::ops::Range;
use std::str::FromStr;

use ranvier_model::{ModelError, NeuronId, Step, Value};
use serde::{Deserialize, Serialize};

use crate::Instructions;

/// Whether synapses are kept in memory or drawn again at each spike.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SynapseMode {
    /// Begins with procedural ones, and stores those that are drawn often enough to repay it, as far as memory goes.
    #[default]
    Auto,
    /// Between two and six bytes each.
    Stored,
    /// Procedural connectivity, which takes next to no memory. Lists are stored all the same.
    Drawn,
}

impl FromStr for SynapseMode {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        match name {
            "auto" => Ok(Self::Auto),
            "stored" => Ok(Self::Stored),
            "drawn" => Ok(Self::Drawn),
            _ => Err("choose auto, stored or drawn"),
        }
    }
}

/// Choices that change speed and memory, never results.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Config {
    /// The most that work at a time. The caller's thread is one of them.
    pub threads: usize,
    /// Stored or drawn.
    pub synapses: SynapseMode,
    /// What this engine may take.
    pub memory_bytes: u64,
    /// The rate expected of each population, until it has been measured. May be empty.
    pub rates_hz: Vec<f64>,
    /// What [`awaited_ms_each`](crate::awaited_ms_each) gives for the run. It only sets memory aside, and may be empty.
    pub awaited_ms: Vec<f64>,
    /// How long the engine will run, which decides whether storing repays its time.
    pub steps_left: Step,
    /// The widest vector instructions to use.
    pub instructions: Instructions,
    /// Ascending ranges of others' neurons, each with its [`slack`](ranvier_model::Hearing::slack). Their spikes may be
    /// received that many steps later than others of their populations, and count as that much younger in
    /// [`Engine::received_through`](crate::Engine::received_through).
    pub far_sources: Vec<(Range<NeuronId>, Step)>,
    /// Whether the caller keeps idle cores running. Waking a thread is then cheap, so threads without work sleep at once,
    /// and each stays on a core of its own.
    pub cores_stay_awake: bool,
    /// If it is set, the blocks' times are drawn from it and not measured. A test then has the same blocks whatever else its host does.
    pub cost_seed: Option<u64>,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            threads: 1,
            synapses: SynapseMode::Auto,
            memory_bytes: u64::MAX,
            rates_hz: Vec::new(),
            awaited_ms: Vec::new(),
            steps_left: Step::MAX,
            instructions: Instructions::Best,
            far_sources: Vec::new(),
            cores_stay_awake: false,
            cost_seed: None,
        }
    }
}

/// Why there is no engine.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum BuildError {
    #[error(transparent)]
    Model(#[from] ModelError),
    #[error(
        "projections[{projection}] gives each target {indegree:.3e} synapses, and the limit is {limit:.3e}: use fewer and heavier ones"
    )]
    Indegree { projection: usize, indegree: f64, limit: f64 },
    #[error(
        "projections[{projection}].weight: {weight} would be distorted, since the heaviest input of {target} \
         makes its sums count in steps of {quantum:.1e}: bring the lightest and the heaviest weights closer \
         together, with \"min\" and \"max\" if they are drawn, and with a lower Wmax if they learn"
    )]
    TinyWeight { projection: usize, target: String, weight: Value, quantum: f64 },
    #[error(
        "projections[{projection}].weight: the formula can reach {heaviest:.1e}, and beside that its weights up to \
         {resolution:.1e} would become 0: bound it by what the nearest neurons get, as with max(distance, 0.1), or \
         narrow its draw if it has one"
    )]
    SteepFormula { projection: usize, heaviest: f64, resolution: f64 },
    #[error(
        "projections[{projection}].weight: with its heaviest draw the formula can reach {heaviest:.1e}, and beside that its \
         weights up to {resolution:.1e} would become 0: give the draw a smaller spread or a tighter \"max\" (\"min\" if it \
         is negative), or bound the formula, as with clip(..., 0, 100)"
    )]
    WideDraw { projection: usize, heaviest: f64, resolution: f64 },
    #[error(
        "projections[{projection}].weight: about {percent:.1}% of the formula's mean lies beyond 5.3 deviations of its draw, \
         where that ends: give the draw a smaller spread, or cut its tail off with \"max\" (\"min\" if it is negative)"
    )]
    LongTailOfDraw { projection: usize, percent: f64 },
    #[error(
        "projections[{projection}].weight: about {percent:.0}% of the mean of {weight} lies beyond 4.8 deviations, where drawn \
         weights all have one size: give a smaller std, or cut the tail off with \"max\" (\"min\" if they are negative)"
    )]
    LongTail { projection: usize, weight: Value, percent: f64 },
    #[error(transparent)]
    State(#[from] StateError),
    #[error("cannot start a thread ({0}): use fewer --threads or --ranks")]
    Thread(#[from] std::io::Error),
}

/// Why a saved state does not fit the neurons of this model.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum StateError {
    #[error("the saved state of neuron {neuron} has no {column} of the kind that this model needs")]
    MissingColumn { neuron: NeuronId, column: String },
    #[error("the saved state of neuron {neuron} has {column}, for which this model has no place")]
    SpareColumn { neuron: NeuronId, column: String },
    #[error("the saved state lacks neuron {0}")]
    MissingNeuron(NeuronId),
    #[error("the saved state has neuron {0} twice")]
    RepeatedNeuron(NeuronId),
}
