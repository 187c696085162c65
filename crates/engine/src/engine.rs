//! The engine as its caller sees it.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use ranvier_model::{Network, NeuronId, NeuronStates, Sample, Spike, Step};

use crate::block::Scratch;
use crate::feed::Ear;
use crate::round::{Shared, Station, Task};
use crate::team::Team;
use crate::{BuildError, Config, layout};

/// Keeps a round's spikes, and the time until the caller is next heard from, within bounds.
const LONGEST_ROUND: Step = 64;

/// Some neurons of a network, with their incoming synapses.
///
/// Build it, [`restore`](Self::restore) it if it resumes, then in turn [`hear`](Self::hear) what others
/// have fired and [`advance`](Self::advance).
pub struct Engine {
    shared: Arc<Shared>,
    team: Team,
    scratch: Box<Scratch>,
    ear: Ear,
    step: Step,
    /// The least lookahead among the owned neurons.
    round_steps: Step,
}

/// What an engine has done since it was built.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    /// Over all of a network's engines, this adds up to its exact number of synapses.
    pub synapses: u64,
    /// How many it holds in memory.
    pub stored_synapses: u64,
    /// Spikes delivered to synapses.
    pub synaptic_events: u64,
    /// The mean over threads of the time taken to collect input and step neurons.
    pub update: Duration,
    /// The same for turning spikes into events.
    pub deliver: Duration,
}

impl Engine {
    /// Wires the `owned` neurons, and puts them in their initial state.
    pub fn build(
        network: Arc<Network>,
        seed: u64,
        owned: &[Range<NeuronId>],
        config: &Config,
    ) -> Result<Self, BuildError> {
        let layouts = layout::blocks(&network, owned, config);
        let mut lookaheads = vec![None; network.populations.len()];
        let populations = || layouts.chunk_by(|a, b| a.population == b.population).map(|blocks| &blocks[0]);
        for input in populations().flat_map(|block| &block.inputs) {
            let projection = &network.projections[input.projection];
            let least = lookaheads[projection.source].get_or_insert(Step::MAX);
            *least = network.lookahead_steps(projection).min(*least);
        }
        let round_steps =
            populations().filter_map(|block| lookaheads[block.population]).fold(LONGEST_ROUND, Step::min);

        let shares = layouts.chunk_by(|a, b| a.thread == b.thread).scan(0, |next, share| {
            *next += share.len();
            Some(*next - share.len()..*next)
        });
        let shares = shares.collect();
        let shared = Arc::new(Shared::new(network, seed, config.instructions.level(), layouts));
        let team = Team::new(shares, config.spin, || {
            let (shared, mut scratch) = (Arc::clone(&shared), Box::<Scratch>::default());
            move |at| shared.serve(at, &mut scratch)
        })?;
        let mut engine =
            Self { shared, team, scratch: Box::default(), ear: Ear::new(lookaheads), step: 0, round_steps };
        engine.round(Task::Build, |_| {});
        let failure = engine.shared.stations().find_map(|mut station| station.failure.take());
        failure.map_or(Ok(engine), |failure| Err(*failure))
    }

    /// Puts a new engine at `step`. Spikes that were then on their way, its own too, must be heard again.
    pub fn restore(&mut self, step: Step, states: &[NeuronStates]) -> Result<(), BuildError> {
        (self.step, self.ear.start) = (step, step);
        self.shared
            .stations()
            .try_for_each(|mut station| station.block.iter_mut().try_for_each(|block| block.load(states)))
    }

    /// The last step taken.
    pub fn step(&self) -> Step {
        self.step
    }

    /// Takes note of others' spikes: each once, in any order, and however early.
    ///
    /// # Panics
    /// If one should have been heard before a step that has been taken.
    pub fn hear(&mut self, spikes: &[Spike]) {
        self.ear.hear(&self.shared.network, self.step, spikes, &mut self.shared.order().feed);
    }

    /// Delivers what has been heard, which the next step would otherwise do first.
    pub fn deliver(&mut self) {
        if !self.shared.order().feed.is_empty() {
            self.round(Task::Advance { now: self.step, until: self.step }, |_| {});
            self.shared.order().feed.clear();
        }
    }

    /// Takes the steps through `until` and appends their spikes, in order.
    /// All others' spikes that can affect those steps must have been heard.
    pub fn advance(&mut self, until: Step, fired: &mut Vec<Spike>) {
        while self.step < until {
            let (now, before) = (self.step, fired.len());
            self.step = until.min(now.saturating_add(self.round_steps)).min(self.ear.horizon());
            self.round(Task::Advance { now, until: self.step }, |station| fired.append(&mut station.fired));
            // A stable sort merges the runs that the blocks have left.
            fired[before..].sort_by_key(|spike| u64::from(spike.step) << 32 | u64::from(spike.neuron));
            let feed = &mut self.shared.order().feed;
            feed.clear();
            self.ear.hear(&self.shared.network, self.step, &fired[before..], feed);
            self.ear.catch_up(&self.shared.network, self.step, feed);
        }
    }

    /// The owned neurons' state, in their order.
    pub fn states(&mut self) -> Vec<NeuronStates> {
        self.round(Task::Save, |_| {});
        let mut states: Vec<_> =
            self.shared.stations().filter_map(|mut station| station.states.take()).collect();
        states.sort_by_key(|states| states.neurons.start);
        states
    }

    /// The voltages recorded since the last call, by step and then by neuron.
    pub fn take_samples(&mut self) -> Vec<Sample> {
        let mut samples = Vec::new();
        for mut station in self.shared.stations() {
            samples.extend(station.block.iter_mut().flat_map(|block| block.samples.drain(..)));
        }
        samples.sort_by_key(|sample| (sample.step, sample.neuron));
        samples
    }

    /// Counts and times.
    pub fn tally(&self) -> Tally {
        let mut tally = Tally::default();
        for station in self.shared.stations() {
            let Some(block) = &station.block else { continue };
            let (counted, stored) = block.synapses;
            tally.synapses += counted;
            tally.stored_synapses += stored;
            tally.synaptic_events += block.synaptic_events;
            tally.update += station.update / self.team.size() as u32;
            tally.deliver += station.deliver / self.team.size() as u32;
        }
        tally
    }

    /// Has every block do `task`, and shows each to `gather` when it has.
    fn round(&mut self, task: Task, mut gather: impl FnMut(&mut Station)) {
        self.shared.order().task = task;
        self.team
            .round(|at| self.shared.serve(at, &mut self.scratch), |at| gather(&mut self.shared.station(at)));
    }
}
