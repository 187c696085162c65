//! Input to a block from synapses that have a state, which each spike changes: STDP, and short-term plasticity with
//! parameters for each synapse.
//!
//! Static synapses are delivered by any thread, ahead of time and in any order, and again after a restart. An input
//! with a state of its own cannot be. So it takes its steps together with the block's neurons, and is saved with them.

mod columns;
mod pending;
mod stdp;
mod tsodyks;

use std::collections::BTreeMap;
use std::ops::Range;

use ranvier_model::{
    ModelError, Network, NeuronId, NeuronStates, Projection, Sample, Spike, StateColumn, Step, SynapseModel,
};

use ranvier_wiring::{Listing, MOST_NEURONS, SynapseTable};

use self::stdp::StdpInput;
pub use self::stdp::{saved_synapses, weights_column};
use self::tsodyks::TsodyksInput;
use crate::delivery::SpikeHistory;
use crate::sums::Sums;
use crate::{FaultKind, StateError};

/// Each method is called by one thread at a time, and those for a step exactly once and in the order of the steps.
pub trait OrderedInput: Send {
    /// Adds what arrives in `step` to the block's `sums`, before its neurons take that step.
    fn add(&mut self, step: Step, sources: &RecentSpikes, sums: &mut Sums);

    /// Takes in the postsynaptic spikes: those that the block's neurons have fired in `step`.
    fn follow(&mut self, step: Step, fired: &[Spike]);

    /// Its state for some of the block's `neurons`, which is saved beside theirs.
    fn save(&mut self, neurons: &Range<NeuronId>) -> Vec<StateColumn>;

    /// Gives up the memory that [`save`](Self::save) keeps for its next copy.
    fn free_saved(&mut self) {}

    /// Takes over its columns of `states`, for those of these neurons that the block has.
    fn load(&mut self, states: &NeuronStates) -> Result<(), StateError>;

    /// About how large [`save`](Self::save) would find that state.
    fn state_bytes(&self, neurons: &Range<NeuronId>) -> usize;

    /// How many synapses it has.
    fn synapses(&self) -> u64;

    /// Moves what it has recorded to the lists of `samples`, each of which has the number of its variable.
    fn take_samples(&mut self, _samples: &mut [Vec<Sample>]) {}

    /// The first step that had no valid result, and for which neuron.
    fn fault(&self) -> Option<(Step, NeuronId, FaultKind)> {
        None
    }
}

/// Builds the input for the synapses of a `listing`, as they are at time 0. Their projection must
/// [have state](Projection::has_state).
pub fn build(listing: &Listing) -> Result<Box<dyn OrderedInput>, ModelError> {
    Ok(match &listing.network.projections[listing.index].synapse {
        SynapseModel::Stdp(stdp) => Box::new(StdpInput::new(listing, stdp)?),
        SynapseModel::Tsodyks(tsodyks) => Box::new(TsodyksInput::new(listing, tsodyks)?),
        SynapseModel::Static | SynapseModel::Bernoulli { .. } => unreachable!("these have no state"),
    })
}

/// The memory of an input and its table, for so many `synapses` of a `projection` from so many `sources` onto so many `targets`.
pub fn bytes(projection: &Projection, synapses: f64, sources: f64, targets: f64, has_one_delay: bool) -> f64 {
    let bytes_each =
        if projection.stdp().is_some() { StdpInput::BYTES } else { [TsodyksInput::BYTES as f64, 0.0, 0.0] };
    let ([of_synapse, of_row, of_target], rows) = (bytes_each, rows(synapses, sources));
    SynapseTable::bytes(synapses, rows, has_one_delay)
        + synapses * of_synapse
        + rows * of_row
        + targets * of_target
}

/// What each target of a projection takes beyond that, by how many spikes it fires in a step.
pub fn archive_bytes(network: &Network) -> impl Fn(&Projection, f64) -> f64 + use<> {
    let bytes = StdpInput::further_bytes(network);
    move |projection, spikes_a_step| projection.stdp().map_or(0.0, |_| bytes(spikes_a_step))
}

/// About how much the ordered inputs add to a checkpoint, for each neuron of each population.
pub fn saved_bytes_each(network: &Network) -> Vec<f64> {
    let mut bytes = vec![0.0; network.populations.len()];
    for projection in network.projections.iter().filter(|projection| projection.has_state()) {
        let neurons = network.populations[projection.target].neurons.len() as f64;
        // Each block saves the traces of its sources, so small blocks save the most. They are assumed here, since a rank
        // whose state exceeds this estimate has to wait for the store in the middle of copying it.
        let in_block = neurons.min((MOST_NEURONS / 8).into());
        let synapses = network.expected_synapses(projection) * in_block / neurons;
        let rows = rows(synapses, network.ends(projection).sources.view.size().into());
        let saved = match projection.stdp() {
            Some(_) => StdpInput::saved_bytes(synapses, rows, in_block),
            None => TsodyksInput::saved_bytes(synapses, in_block),
        };
        bytes[projection.target] += saved / in_block;
    }
    bytes
}

/// The most that the archived spikes of a neuron of each population add to that, just after a sweep.
pub fn most_archived_bytes_each(network: &Network) -> Vec<f64> {
    let (mut bytes, of_target) =
        (vec![0.0; network.populations.len()], StdpInput::most_archived_bytes(network));
    for projection in network.projections.iter().filter(|projection| projection.stdp().is_some()) {
        let neurons = network.populations[projection.target].neurons.len() as f64;
        bytes[projection.target] += of_target(network.expected_synapses(projection) / neurons);
    }
    bytes
}

/// How many of the `sources` are expected to have any of the `synapses`.
fn rows(synapses: f64, sources: f64) -> f64 {
    -sources * libm::expm1(-synapses / sources)
}

/// The spikes of the populations that feed an engine.
pub struct RecentSpikes<'a> {
    pub(crate) histories: &'a [SpikeHistory],
    pub(crate) history_of: &'a BTreeMap<usize, usize>,
}

impl RecentSpikes<'_> {
    /// The spikes of one `population` in one `step`, in no order. While a block takes the step `t`, a projection onto it
    /// may ask for the steps from `t - longest delay` through `t - lookahead`, also just after a restart.
    pub fn of(&self, population: usize, step: Step) -> impl Iterator<Item = Spike> {
        self.histories[self.history_of[&population]].spikes_of(step)
    }
}
