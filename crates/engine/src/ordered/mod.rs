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

use ranvier_wiring::{Listing, SynapseTable};

pub use self::stdp::{
    SPIKE_BYTES as ARCHIVED_SPIKE_BYTES, SourceTraces, Synapses, saved_synapses, weights_column,
};
use self::stdp::{SWEEP_INTERVAL_MS, StdpInput, StdpScratch, awaited_ms};
use self::tsodyks::TsodyksInput;
use crate::delivery::SpikeHistory;
use crate::sums::Sums;
use crate::{FaultKind, StateError};

/// The size of a checkpoint is foretold for ranks with so many neurons of a population.
const SMALL_RANK_NEURONS: usize = 1 << 16;

/// Each method is called by one thread at a time, and those for a step exactly once and in the order of the steps.
pub trait OrderedInput: Send {
    /// The indices of its projections.
    fn projections(&self) -> Vec<usize>;

    /// Adds what arrives in `step` to the block's `sums`, before its neurons take that step.
    fn add(&mut self, step: Step, sources: &RecentSpikes, sums: &mut Sums, scratch: &mut OrderedScratch);

    /// Adds the same to the `sums`, but for what is assigned before that step, and leaves its state as it was.
    fn preview(&mut self, step: Step, sources: &RecentSpikes, sums: &mut Sums, scratch: &mut OrderedScratch);

    /// Forgets all that [`load`](Self::load) does not replace, and takes its assignments anew from the `network`.
    fn clear(&mut self, network: &Network);

    /// Takes one more assignment for a projection, if that is its own. It is for the last step that has been taken.
    fn assign(&mut self, _projection: usize, _assignment: &WeightAssignment) {}

    /// Its synapses of a projection from some `sources` onto some `targets`, with the weights that they have after the step `now` and its
    /// assignments. Those of one pair of neurons are by delay and initial weight.
    fn list(&self, _projection: usize, _sources: &View, _targets: &View, _now: Step) -> Vec<Synapse> {
        Vec::new()
    }

    /// Takes in the postsynaptic spikes: those that the block's neurons have fired in `step`.
    fn follow(&mut self, step: Step, fired: &[Spike]);

    /// Drops the postsynaptic spikes that it no longer needs. It is called when all blocks have reached the
    /// [next sweep](SourceTraces::next_sweep).
    fn forget(&mut self, _step: Step, _traces: &SourceTraces) {}

    /// Those of its synapses onto some of the block's `neurons` that need the [`SourceTraces`].
    fn traced_synapses(&self, _neurons: &Range<NeuronId>) -> Vec<Synapses<'_>> {
        Vec::new()
    }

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

/// A thread's working space.
#[derive(Default)]
pub struct OrderedScratch(Option<Box<StdpScratch>>);

impl OrderedScratch {
    fn stdp(&mut self) -> &mut StdpScratch {
        self.0.get_or_insert_default()
    }
}

/// Sorts the projections onto one population that [have state](Projection::has_state) into inputs. All that learn share one.
pub fn grouped(network: &Network, projections: impl Iterator<Item = usize>) -> Vec<Vec<usize>> {
    let (plastic, others): (Vec<_>, Vec<_>) =
        projections.partition(|&it| network.projections[it].stdp().is_some());
    others.into_iter().map(|index| vec![index]).chain((!plastic.is_empty()).then_some(plastic)).collect()
}

/// Builds the input for the synapses of one such group, as they are at time 0.
pub fn build(listings: &[Listing]) -> Result<Box<dyn OrderedInput>, ModelError> {
    Ok(match &listings[0].network.projections[listings[0].index].synapse {
        SynapseModel::Stdp(_) => Box::new(StdpInput::new(listings)?),
        SynapseModel::Tsodyks(tsodyks) => Box::new(TsodyksInput::new(&listings[0], tsodyks)?),
        SynapseModel::Static | SynapseModel::Bernoulli { .. } => unreachable!("these have no state"),
    })
}

/// The memory of so many `synapses` of a `projection` from among so many `sources` onto one block.
pub fn bytes(projection: &Projection, synapses: f64, sources: f64, has_one_delay: bool) -> f64 {
    let bytes_each =
        if projection.stdp().is_some() { StdpInput::SYNAPSE_BYTES } else { TsodyksInput::BYTES as f64 };
    SynapseTable::bytes(synapses, sources, has_one_delay) + synapses * bytes_each
}

/// What an engine takes beyond that for the sources of so many `synapses` of a `projection`.
pub fn source_bytes(projection: &Projection, synapses: f64, sources: f64) -> f64 {
    projection.stdp().map_or(0.0, |_| rows(synapses, sources).max(0.0) * SourceTraces::BYTES_EACH as f64)
}

/// What a neuron takes beyond that, if it fires so many `spikes_a_step` and the projections `onto_it` await those of `awaited_ms`.
pub fn archive_bytes<'a>(
    network: &Network,
    mut onto_it: impl Iterator<Item = &'a Projection>,
    awaited_ms: f64,
    spikes_a_step: f64,
) -> f64 {
    let spikes = spikes_a_step * (awaited_ms + SWEEP_INTERVAL_MS) / network.dt_ms;
    let bytes = StdpInput::TARGET_BYTES + spikes * StdpInput::FURTHER_SPIKE_BYTES;
    if onto_it.any(|projection| projection.stdp().is_some()) { bytes } else { 0.0 }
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
    let mut bytes = plastic_indegrees(network, |_| StdpInput::SAVED_TARGET_BYTES as f64);
    for projection in network.projections.iter().filter(|projection| projection.has_state()) {
        // Each rank saves the traces of its sources, so small ranks save the most. They are assumed here, since a rank
        // whose state exceeds this estimate has to wait for the store in the middle of copying it.
        let in_rank = network.populations[projection.target].neurons.len().min(SMALL_RANK_NEURONS) as f64;
        let synapses = indegree(network, projection) * in_rank;
        let rows = rows(synapses, network.ends(projection).sources.view.size().into()).max(0.0);
        let saved = match projection.stdp() {
            Some(_) => {
                StdpInput::saved_bytes(synapses, in_rank) + rows * SourceTraces::SAVED_BYTES_EACH as f64
            }
            None => TsodyksInput::saved_bytes(synapses, in_rank),
        };
        bytes[projection.target] += saved / in_rank;
    }
    bytes
}

/// What the archived spikes of a neuron of each population may add to that, if none of its sources fires rarely.
pub fn usual_archive_bytes_each(network: &Network) -> Vec<f64> {
    plastic_indegrees(network, StdpInput::usual_archive_bytes)
}

/// For each population, the `bytes` for its mean number of plastic synapses a neuron, or 0 if it has no plastic projection.
fn plastic_indegrees(network: &Network, bytes: impl Fn(f64) -> f64) -> Vec<f64> {
    let mut indegrees = vec![None; network.populations.len()];
    for projection in network.projections.iter().filter(|projection| projection.stdp().is_some()) {
        *indegrees[projection.target].get_or_insert(0.0) += indegree(network, projection);
    }
    indegrees.into_iter().map(|indegree| indegree.map_or(0.0, &bytes)).collect()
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
    pub(crate) traces: &'a SourceTraces,
    /// The step at which the threads next meet. No input may work ahead of it.
    pub(crate) until: Step,
}

impl RecentSpikes<'_> {
    /// The spikes of one `population` in one `step`, in no order. While a block takes the step `t`, a projection onto it
    /// may ask for the steps from `t - longest delay` through `t - lookahead`, also just after a restart.
    pub fn of(&self, population: usize, step: Step) -> impl Iterator<Item = Spike> {
        self.history(population).spikes_of(step)
    }

    fn history(&self, population: usize) -> &SpikeHistory {
        &self.histories[self.history_of[&population]]
    }
}
