//! Input to a block from synapses that have a state, which each spike changes: STDP, and short-term plasticity with
//! parameters for each synapse.
//!
//! Static synapses are delivered by any thread, ahead of time and in any order, and again after a restart. An input
//! with a state of its own cannot be. So it takes its steps together with the block's neurons, and is saved with them.
//! Other threads can only help the block's own thread with the step at hand.

mod groups;
mod parameters;
mod pending;
mod sizes;
mod stdp;
mod tsodyks;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use ranvier_equations::StepDecay;
use ranvier_model::{
    ChosenPair, ModelError, Network, NeuronId, NeuronStates, Sample, Seeds, Spike, StateColumn, Step,
    Synapse, SynapseModel, WeightAssignment,
};

use ranvier_wiring::Listing;

pub use self::groups::grouped;
pub use self::sizes::{
    TracedSources, archive_bytes, awaited_ms_each, bytes, probe_bytes, saved_bytes_each, source_bytes,
    usual_archive_bytes_each,
};
use self::stdp::{Agenda, ReadVariable, StdpInput, StdpScratch};
pub use self::stdp::{
    OpenTasks, SPIKE_BYTES as ARCHIVED_SPIKE_BYTES, SavedSynapses, SourceTraces, Synapses, pairing_steps,
    with_present_groups,
};
use self::tsodyks::TsodyksInput;
use crate::coupling::ValueHistories;
use crate::delivery::SpikeHistory;
use crate::neurons::SummedInput;
use crate::sums::Sums;
use crate::thread_pool::Threads;
use crate::{FaultKind, StateError};

/// Each method is called by one thread at a time, and those for a step exactly once and in the order of the steps.
pub trait OrderedInput: Send {
    /// The indices of its projections.
    fn projections(&self) -> Vec<usize>;

    /// Adds what arrives in `step` to the block's `sums`, before its neurons take that step.
    fn add(&mut self, step: Step, sources: &RecentSpikes, sums: &mut Sums, scratch: &mut OrderedScratch);

    /// Adds the same to the `sums`, but for what is assigned before that step, and leaves its state as it was.
    fn preview(&mut self, step: Step, sources: &RecentSpikes, sums: &mut Sums, scratch: &mut OrderedScratch);

    /// Whether its synapses all run statements before each step, and when.
    fn step_pass(&self) -> Option<StepPass> {
        None
    }

    /// Takes that pass before a `step`. It may `read` the variables of the block's neurons, which have begun that step.
    fn take_step_pass(&mut self, _step: Step, _read: &ReadVariable, _scratch: &mut OrderedScratch) {}

    /// Shows `visit` the sums that the pass has left for those neurons.
    fn summed(&self, _visit: &mut dyn FnMut(SummedInput)) {}

    /// Takes the `seeds` of the run, for what it draws as time passes.
    fn seed(&mut self, _seeds: Seeds) {}

    /// Forgets all that [`load`](Self::load) does not replace, and takes its assignments anew from the `network`.
    fn clear(&mut self, network: &Network);

    /// Takes one more assignment for a projection, if that is its own. It is for the last step that has been taken.
    fn assign(&mut self, _projection: usize, _assignment: &WeightAssignment) {}

    /// Those of the `chosen` synapses that it has, with their variable as it is after the step `now`, and after the assignments
    /// of that time if they `are_assigned`. Those of one pair of neurons are by delay and initial weight.
    fn list(&mut self, _chosen: &ChosenPair, _now: Step, _are_assigned: bool) -> Vec<Synapse> {
        Vec::new()
    }

    /// Takes in the postsynaptic spikes: those that the block's neurons have fired in `step`. It may `read` their variables,
    /// and is shown those of time 0 as the step 0. Some variables have only taken their `decays` in the neurons that have not fired.
    fn follow(
        &mut self,
        _step: Step,
        _fired: &[Spike],
        _read: &ReadVariable,
        _decays: &[Option<StepDecay>],
        _scratch: &mut OrderedScratch,
    ) {
    }

    /// Drops the postsynaptic spikes that it no longer needs. It is called when all blocks have reached the
    /// [next sweep](SourceTraces::next_sweep).
    fn forget(&mut self, _step: Step, _traces: &SourceTraces) {}

    /// Those of its synapses onto some of the block's `neurons` that need the [`SourceTraces`].
    fn traced_synapses(&self, _neurons: &Range<NeuronId>) -> Vec<Synapses<'_>> {
        Vec::new()
    }

    /// Shows it where those synapses find their sources from now on.
    fn read_sources_from(&mut self, _traces: &Arc<SourceTraces>) {}

    /// For each of its projections that reads its sources' variables in every step, the index and those sources.
    fn value_sources(&self) -> Vec<(usize, Vec<NeuronId>)> {
        Vec::new()
    }

    /// Shows it where it finds those variables from now on.
    fn read_values_from(&mut self, _values: &ValueHistories) {}

    /// Its state for some of the block's `neurons`, which is saved beside theirs.
    fn save(&mut self, neurons: &Range<NeuronId>, threads: Threads) -> Vec<StateColumn>;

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

    /// Takes the events that it has put off, and checks its variables as they are after the step `now`. That changes no later bit.
    fn settle(&mut self, _now: Step) {}

    /// The first step that had no valid result, and for which neuron.
    fn fault(&self) -> Option<(Step, NeuronId, FaultKind)> {
        None
    }
}

/// Whether the pass before a step comes before [`OrderedInput::add`] for that step, or after it.
#[derive(Clone, Copy, PartialEq)]
pub enum StepPass {
    /// Those spikes arrive at the end of the step.
    BeforeSpikes,
    /// They have arrived by its beginning.
    AfterSpikes,
}

/// A thread's working space.
#[derive(Default)]
pub struct OrderedScratch(Option<Box<(StdpScratch, Agenda)>>);

impl OrderedScratch {
    fn stdp(&mut self) -> &mut StdpScratch {
        self.with_agenda().0
    }

    fn with_agenda(&mut self) -> (&mut StdpScratch, &mut Agenda) {
        // Inlined, this would have each call touch a stack frame as large as the working space.
        #[cold]
        #[inline(never)]
        fn new() -> Box<(StdpScratch, Agenda)> {
            Box::default()
        }
        let (scratch, agenda) = &mut **self.0.get_or_insert_with(new);
        (scratch, agenda)
    }
}

/// Builds the input for the synapses of one such group, as they are at time 0.
pub fn build(listings: &[Listing]) -> Result<Box<dyn OrderedInput>, ModelError> {
    Ok(match &listings[0].network.projections[listings[0].index].synapse {
        SynapseModel::Stdp(_) => Box::new(StdpInput::new(listings)?),
        SynapseModel::Tsodyks(tsodyks) => Box::new(TsodyksInput::new(&listings[0], tsodyks)?),
        SynapseModel::Static | SynapseModel::Bernoulli { .. } | SynapseModel::Modulator { .. } => {
            unreachable!("these have no state")
        }
    })
}

/// The spikes of the populations that feed an engine.
pub struct RecentSpikes<'a> {
    pub(crate) histories: &'a [SpikeHistory],
    pub(crate) history_of: &'a BTreeMap<usize, usize>,
    pub(crate) traces: &'a SourceTraces,
    /// Where the block offers work to idle threads.
    pub(crate) open_tasks: &'a OpenTasks,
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
