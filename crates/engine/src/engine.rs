//! The engine as its caller sees it.

use std::any::Any;
use std::ops::{Add, Range};
use std::sync::Arc;
use std::time::Duration;

use ranvier_model::{
    Answer, Change, Network, NeuronId, NeuronStates, Payload, Query, Sample, Seeds, SourceValues, Spike, Step,
};

use crate::{BuildError, Config, CpuEngine, NeuronFault, StateError};

/// Wires the `owned` neurons, to go on after `step`. At step 0 they are in their initial state, and at any other they
/// wait for [`Engine::load`].
pub fn build(
    network: Arc<Network>,
    seeds: Seeds,
    owned: &[Range<NeuronId>],
    config: &Config,
    step: Step,
) -> Result<Box<dyn Engine>, BuildError> {
    Ok(Box::new(CpuEngine::build(network, seeds, owned, config, step)?))
}

/// Some neurons of a network, with their incoming synapses.
///
/// In turn, let it [`receive`](Self::receive) what other engines have fired and [`advance`](Self::advance).
/// If it was built at a later step than 0, first [`load`](Self::load) its neurons' state at that step, and let it
/// receive the spikes that were then in flight, its own too, with their [payloads](Self::payloads_in_flight).
pub trait Engine: Any + Send {
    /// Becomes what [`build`] would give, but keeps the synapses that it has and that are still right.
    ///
    /// If it `keeps_state`, it must have just taken that very step, the `network` must be one that may continue its own,
    /// and only the newcomers wait for [`load`](Self::load). Either way it forgets its samples and all spikes, so it has
    /// to receive those in flight again. After an error it is of no more use.
    fn restart(
        &mut self,
        network: Arc<Network>,
        seeds: Seeds,
        owned: &[Range<NeuronId>],
        config: &Config,
        step: Step,
        keeps_state: bool,
    ) -> Result<(), BuildError>;

    /// Takes over the neurons of an `other` engine that stands at the same step, with their state and that engine's network. It is then
    /// as after a [`restart`](Self::restart) with the neurons of both. It expects to keep those for so many `steps`.
    fn absorb(&mut self, other: Box<dyn Engine>, config: &Config, steps: Step) -> Result<(), BuildError>;

    /// Makes a change to its network that is stamped with the last step taken. From then on it gives the bits of an
    /// engine that was built for the changed network and loaded with its state. That state is the same before and after,
    /// except at step 0, where it follows from the network.
    ///
    /// It fails only if a list cannot be read, and is then of no more use.
    fn edit(&mut self, change: &Change) -> Result<(), BuildError>;

    /// Its own neurons' part of the answer to a query that has passed [`Network::check_query`]. It shows all edits so far,
    /// and changes no later bit. The engine must have received all others' spikes through the last step taken.
    ///
    /// It fails as [`edit`](Self::edit) does.
    fn read(&mut self, query: &Query) -> Result<Answer, BuildError>;

    /// Its network, with all edits so far.
    fn network(&self) -> Arc<Network>;

    /// The last step taken.
    fn step(&self) -> Step;

    /// Takes note of others' spikes: each once, in any order, and however early.
    ///
    /// # Panics
    /// If one should have been received before a step that has been taken.
    fn receive(&mut self, spikes: &[Spike]);

    /// Takes note of the payloads of others' spikes, no later than of those spikes.
    fn receive_payloads(&mut self, payloads: &[Payload]);

    /// Appends the payloads of the spikes that it has fired since the last call, in no order.
    fn take_payloads(&mut self, payloads: &mut Vec<Payload>);

    /// Those of its neurons' spikes that may still be on their way, in no order. They are part of the neurons' state.
    fn payloads_in_flight(&self) -> Vec<Payload>;

    /// For each of [`Network::source_variables`], the ascending neurons of other engines whose values its synapses read.
    /// Only a [`restart`](Self::restart) changes them.
    fn value_sources(&self) -> Vec<Vec<NeuronId>>;

    /// Appends the values of some ascending `neurons` of its own that are stamped `step`. It has those of all steps of the last
    /// [`advance`](Self::advance), if that took at most [`VALUE_STEPS_AHEAD`](ranvier_model::VALUE_STEPS_AHEAD), and of the step
    /// before them. Until its first advance it has those that are in flight.
    fn read_values(&self, variable: usize, step: Step, neurons: &[NeuronId], values: &mut Vec<f64>);

    /// Takes note of values of its [`value_sources`](Self::value_sources): each once, in any order, and less than
    /// [`VALUE_STEPS_AHEAD`](ranvier_model::VALUE_STEPS_AHEAD) after the last step taken. It must have all that a step reads
    /// before it is advanced or allowed that far.
    fn receive_values(&mut self, values: &SourceValues);

    /// Tells it that it has all that others have fired of a population, through a step. It can do without
    /// this, but then learns of it only from the steps that it is asked to take, and can prepare less.
    fn received_through(&mut self, population: usize, step: Step);

    /// Does a little of the work that the coming steps will need and that the spikes so far allow.
    /// Says whether there was any. Call it while waiting for spikes.
    fn prepare(&mut self) -> bool;

    /// Changes [`Config::cores_stay_awake`], until the next restart.
    fn set_cores_stay_awake(&mut self, stay_awake: bool);

    /// Lets its threads go on through a `step`, also between calls, so that they need not meet at the end of each
    /// [`advance`](Self::advance). It must have received all spikes for that. Until it has been advanced that far,
    /// it may only be given spikes, be advanced, and have its payloads taken.
    fn allow(&mut self, step: Step);

    /// Tells it what its own neurons are going to fire in the steps after the last one taken and `through` this one, in order. Its
    /// neurons then hear these `spikes` in place of each other's, so no thread waits for another. It still gives what they do fire.
    fn foresee(&mut self, through: Step, spikes: &[Spike], payloads: &[Payload]);

    /// Takes the steps through `until` and appends their spikes, in order.
    /// It must have received all others' spikes that can affect those steps.
    ///
    /// After an error it is of no more use, and nothing that it has given since the call began may be kept.
    fn advance(&mut self, until: Step, fired: &mut Vec<Spike>) -> Result<(), NeuronFault>;

    /// Has its synapses take the events that have reached them, and says whether all had a valid result. Some put that
    /// off, so call this before their state is committed.
    fn settle(&mut self) -> Result<(), NeuronFault>;

    /// A copy of the state of those of these `neurons` that are its own, in their order, and then any
    /// [supplements](NeuronStates::is_supplement). The ranges must ascend.
    fn save(&mut self, neurons: &[Range<NeuronId>]) -> Vec<NeuronStates>;

    /// The same for its own neurons from the `first` on, as far as they fit into `most_bytes`, and at least for one. It also
    /// gives the neuron to go on with, unless that was all. A supplement comes only once, with the last of its neurons.
    fn save_from(&mut self, first: NeuronId, most_bytes: usize) -> (Vec<NeuronStates>, Option<NeuronId>);

    /// About how large [`save`](Self::save) would find the state of these `neurons` now.
    fn state_bytes(&self, neurons: &[Range<NeuronId>]) -> usize;

    /// Takes over the state of those of these neurons that are its own, before its first step. The pieces may come
    /// in any order, but no neuron twice.
    fn load(&mut self, states: &[NeuronStates]) -> Result<(), StateError>;

    /// An error if a neuron still waits to be [`load`](Self::load)ed. It would be a bug to advance then.
    fn check_loaded(&self) -> Result<(), StateError>;

    /// What was recorded since the last call: for each of `Network::recorded_variables` and then of
    /// `Network::weight_records`, its samples by step and then by neuron. The partial sums of `Network::signal_kinds` follow.
    fn take_samples(&mut self) -> Vec<Vec<Sample>>;

    /// Counts and times.
    fn tally(&self) -> Tally;
}

/// What an engine has done since it was built.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    /// Over all of a network's engines, this adds up to its exact number of synapses.
    pub synapses: u64,
    /// How many it holds in memory.
    pub stored_synapses: u64,
    /// Spikes that have arrived at synapses.
    pub synaptic_events: u64,
    /// The time taken to step neurons, as a mean over all the threads that it may use. Waiting does not count.
    pub update: Duration,
    /// The same for turning spikes into their input.
    pub deliver: Duration,
    /// The part of the calls to [`Engine::advance`] that went on storing synapses and splitting blocks.
    pub storing: Duration,
}

impl Add for Tally {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            synapses: self.synapses + other.synapses,
            stored_synapses: self.stored_synapses + other.stored_synapses,
            synaptic_events: self.synaptic_events + other.synaptic_events,
            update: self.update + other.update,
            deliver: self.deliver + other.deliver,
            storing: self.storing + other.storing,
        }
    }
}
