//! Equations that cannot be followed any further, and weights that run away.

use ranvier_equations::MOST_SUBSTEPS;
use ranvier_model::{MiscountedWeights, Network, NeuronId, Population, SpikeTrains, Step};

/// A step of one neuron that has no valid result. It recurs in any run of the same model with the same seeds.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("neuron {index} of {population:?} (number {neuron} of the model), at {time_ms} ms: {kind}")]
pub struct NeuronFault {
    /// The step that failed.
    pub step: Step,
    /// The time at its end.
    pub time_ms: f64,
    /// The neuron's network-wide number.
    pub neuron: NeuronId,
    /// The name of its population.
    pub population: String,
    /// Its place there.
    pub index: u32,
    /// What went wrong.
    pub kind: FaultKind,
}

impl NeuronFault {
    pub(crate) fn new(network: &Network, (step, neuron, kind): (Step, NeuronId, FaultKind)) -> Self {
        let Population { name, neurons, .. } = &network.populations[network.population_of(neuron)];
        let (time_ms, index) = (network.time_ms(step), neuron - neurons.start);
        Self { step, time_ms, neuron, population: name.clone(), index, kind }
    }
}

/// The earliest of some `faults`, and of those the one of the first neuron and then of the first source. So no order of
/// the work decides which is reported.
pub fn first_fault(
    faults: impl IntoIterator<Item = (Step, NeuronId, FaultKind)>,
) -> Option<(Step, NeuronId, FaultKind)> {
    faults.into_iter().min_by_key(|(step, neuron, kind)| match *kind {
        FaultKind::RunawayWeight { presynaptic, .. }
        | FaultKind::WeightOutOfBounds { presynaptic, .. }
        | FaultKind::InvalidSynapse { presynaptic, .. } => (*step, *neuron, presynaptic),
        _ => (*step, *neuron, NeuronId::MAX),
    })
}

/// What can go wrong in a neuron's step.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum FaultKind {
    #[error(
        "{variable} became {value}; check the equations and their parameters, or shorten dt. \
         If it runs away before its reset, bound it with min() and set reset_within_step"
    )]
    NotFinite { variable: String, value: f64 },
    #[error(
        "{MOST_SUBSTEPS} substeps did not reach the end of the step, and {variable} is {value:.3e}; check the equations \
         and their parameters. If they are very stiff, choose the method exponential_euler or exact"
    )]
    TooStiff { variable: String, value: f64 },
    #[error(
        "the threshold or the refractory period is NaN, though no variable is; look in them for 0/0, \
         or for the root or the logarithm of a negative number"
    )]
    UndecidedFiring,
    #[error("it fired twice in one step; give it a refractory period or less input, or shorten dt")]
    FiredTwice,
    #[error(
        "it would fire {count} spikes in one step, which is no whole number from 1 to {}; give it less input, or shorten dt",
        SpikeTrains::ROOM_IN_A_STEP
    )]
    SpikeCount { count: f64 },
    #[error(
        "the model requires {requirement}, which its drawn parameters break; give bounds within which that always holds"
    )]
    BrokenRequirement { requirement: String },
    #[error(
        "the weight of its synapse from neuron {presynaptic} (projections[{projection}]) has run away to {weight:.4e}, \
         past the Wmax of {limit}; lower lambda or the rates, or raise alpha. If such weights are meant, give a larger Wmax"
    )]
    RunawayWeight { projection: usize, presynaptic: NeuronId, weight: f64, limit: f64 },
    #[error(
        "its synapse from neuron {presynaptic} (projections[{projection}]) passes on {weight:.4e}, which is not between {least} and \
         {greatest}; check its equations and their parameters. If such weights are meant, give the synapse model wider \"weights\""
    )]
    WeightOutOfBounds { projection: usize, presynaptic: NeuronId, weight: f64, least: f64, greatest: f64 },
    #[error(
        "{variable} of its synapse from neuron {presynaptic} (projections[{projection}]) became {value}; look in the synapse model \
         and its parameters for 0/0, for the root or the logarithm of a negative number, or for growth without a bound"
    )]
    InvalidSynapse { projection: usize, presynaptic: NeuronId, variable: String, value: f64 },
    #[error(
        "{name} of its synapses (projections[{projection}]) became NaN; look in the synapse model for 0/0, \
         or for the root or the logarithm of a negative number"
    )]
    InvalidTargetValue { projection: usize, name: String },
    #[error(
        "its gap junctions add up to {conductance_ns:.4} nS, which is too strong for its {capacitance_pf:.4} pF at this step; \
         a dt of {longest_dt_ms} ms would do, or give weaker or fewer junctions"
    )]
    StrongJunctions { conductance_ns: f64, capacitance_pf: f64, longest_dt_ms: f64 },
    #[error(
        "projections[{projection}].assignments gives it {} weights for {} synapses; give one for each", .counts.weights, .counts.synapses
    )]
    MiscountedWeights { projection: usize, counts: MiscountedWeights },
    #[error(
        "projections[{projection}] gives it the weight {weight}, which is beyond the range that the model has stored for that \
         list; remove any `range` and `history_of_run` from a model file. An older run needs its own release to be computed again"
    )]
    UnforeseenWeight { projection: usize, weight: f64 },
}
