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
    ModelError, Network, NeuronId, NeuronStates, Projection, Sample, Spike, StateColumn, Step, Synapse,
    SynapseModel, View, WeightAssignment, last_spike_ages,
};

use ranvier_wiring::{Listing, MOST_NEURONS, SynapseTable};

pub use self::stdp::{SPIKE_BYTES as ARCHIVED_SPIKE_BYTES, saved_synapses, weights_column};
use self::stdp::{SWEEP_INTERVAL_MS, StdpInput, awaited_ms};
use self::tsodyks::TsodyksInput;
use crate::delivery::SpikeHistory;
use crate::sums::Sums;
use crate::{FaultKind, StateError};

/// Each method is called by one thread at a time, and those for a step exactly once and in the order of the steps.
pub trait OrderedInput: Send {
    /// The index of its projection.
    fn projection(&self) -> usize;

    /// Adds what arrives in `step` to the block's `sums`, before its neurons take that step.
    fn add(&mut self, step: Step, sources: &RecentSpikes, sums: &mut Sums);

    /// Adds the same to the `sums`, but for what is assigned before that step, and leaves its state as it was.
    fn preview(&mut self, step: Step, sources: &RecentSpikes, sums: &mut Sums);

    /// Forgets all that [`load`](Self::load) does not replace, and takes the assignments of its `projection` anew.
    fn clear(&mut self, projection: &Projection);

    /// Takes one more assignment, which is for the last step that has been taken.
    fn assign(&mut self, _assignment: &WeightAssignment) {
        unreachable!("only weights that learn are assigned")
    }

    /// Its synapses from some `sources` onto some `targets`, with the weights that they have after the step `now` and its
    /// assignments. Those of one pair of neurons are by delay and initial weight.
    fn list(&self, _sources: &View, _targets: &View, _now: Step) -> Vec<Synapse> {
        Vec::new()
    }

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

/// What a neuron takes beyond that for each spike that it fires in a step, if the projections `onto_it` await those of
/// `awaited_ms`.
pub fn archive_bytes<'a>(
    network: &Network,
    onto_it: impl Iterator<Item = &'a Projection>,
    awaited_ms: f64,
) -> f64 {
    let unswept_ms = SWEEP_INTERVAL_MS * onto_it.filter_map(Projection::stdp).count() as f64;
    (awaited_ms + unswept_ms) / network.dt_ms * StdpInput::FURTHER_SPIKE_BYTES
}

/// For each population, how much of a neuron's past its plastic synapses are expected to await at the step `end`, summed
/// over the projections. Only sources and their parrots count, since nothing tells how rarely the slowest of other neurons will fire.
pub fn awaited_ms_each(network: &Network, end: Step) -> Vec<f64> {
    let (mut awaited, mut ages) = (vec![0.0; network.populations.len()], BTreeMap::new());
    for projection in &network.projections {
        let (Some(stdp), source) = (projection.stdp(), projection.source) else { continue };
        let ages = ages.entry(source).or_insert_with(|| last_spike_ages(network, source, end));
        let sources =
            rows(indegree(network, projection), network.ends(projection).sources.view.size().into());
        awaited[projection.target] += awaited_ms(stdp, sources.max(0.0), ages);
    }
    awaited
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

/// What the archived spikes of a neuron of each population may add to that, if none of its sources fires rarely.
pub fn usual_archive_bytes_each(network: &Network) -> Vec<f64> {
    let mut bytes = vec![0.0; network.populations.len()];
    for projection in network.projections.iter().filter(|projection| projection.stdp().is_some()) {
        bytes[projection.target] += StdpInput::usual_archive_bytes(indegree(network, projection));
    }
    bytes
}

/// The mean over all neurons of the target population.
fn indegree(network: &Network, projection: &Projection) -> f64 {
    network.expected_synapses(projection) / network.populations[projection.target].neurons.len() as f64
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

    /// The row of each of those spikes that has one in a `table`.
    pub fn rows(&self, population: usize, step: Step, table: &SynapseTable) -> impl Iterator<Item = usize> {
        let spikes = (step > 0 && !table.sources.is_empty()).then(|| self.of(population, step));
        spikes.into_iter().flatten().filter_map(|spike| table.row_of(spike.neuron))
    }
}
