//! The engine as its caller sees it.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use crossbeam_utils::sync::ShardedLockWriteGuard;
use ranvier_model::{Network, NeuronId, NeuronStates, Sample, Spike, Step};

use crate::block::Scratch;
use crate::feed::Ear;
use crate::shop::{Order, Output, Shop, Task, locked};
use crate::team::Team;
use crate::{BuildError, Config, layout};

/// Keeps a round's spikes, and the time until the caller is next heard from, within bounds.
const LONGEST_ROUND: Step = 64;

/// Some neurons of a network, with their incoming synapses.
///
/// Build it, [`restore`](Self::restore) it if it resumes, then in turn [`hear`](Self::hear) what others
/// have fired and [`advance`](Self::advance).
pub struct Engine {
    shop: Arc<Shop>,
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

        let shop = Arc::new(Shop::new(network, seed, config.instructions.level(), layouts));
        let job = |thread| {
            let (shop, mut scratch) = (Arc::clone(&shop), Box::<Scratch>::default());
            move || shop.work(thread, &mut scratch)
        };
        let team = Team::new((1..shop.outputs.len()).map(job).collect(), config.spin)?;
        let mut engine =
            Self { shop, team, scratch: Box::default(), ear: Ear::new(lookaheads), step: 0, round_steps };
        let mut failure = None;
        engine.round(Task::Build, |output| failure = output.failure.take().or(failure.take()));
        failure.map_or(Ok(engine), Err)
    }

    /// Puts a new engine at `step`. Spikes that were then on their way, its own too, must be heard again.
    pub fn restore(&mut self, step: Step, states: &[NeuronStates]) -> Result<(), BuildError> {
        (self.step, self.ear.start) = (step, step);
        self.shop.blocks().try_for_each(|mut block| block.load(states))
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
        self.ear.hear(&self.shop.network, self.step, spikes, &mut order(&self.shop).feed);
    }

    /// Delivers what has been heard, which the next step would otherwise do first.
    pub fn deliver(&mut self) {
        if !order(&self.shop).feed.is_empty() {
            self.round(Task::Advance { now: self.step, until: self.step }, |_| {});
            order(&self.shop).feed.clear();
        }
    }

    /// Takes the steps through `until` and appends their spikes, in order.
    /// All others' spikes that can affect those steps must have been heard.
    pub fn advance(&mut self, until: Step, fired: &mut Vec<Spike>) {
        while self.step < until {
            let (now, before) = (self.step, fired.len());
            self.step = until.min(now.saturating_add(self.round_steps)).min(self.ear.horizon());
            self.round(Task::Advance { now, until: self.step }, |output| fired.append(&mut output.fired));
            // A stable sort merges the runs that the blocks have left.
            fired[before..].sort_by_key(|spike| u64::from(spike.step) << 32 | u64::from(spike.neuron));
            let feed = &mut order(&self.shop).feed;
            feed.clear();
            self.ear.hear(&self.shop.network, self.step, &fired[before..], feed);
            self.ear.catch_up(&self.shop.network, self.step, feed);
        }
    }

    /// The owned neurons' state, in their order.
    pub fn states(&mut self) -> Vec<NeuronStates> {
        let mut states = Vec::new();
        self.round(Task::Save, |output| states.append(&mut output.states));
        states.sort_by_key(|states| states.neurons.start);
        states
    }

    /// The voltages recorded since the last call, by step and then by neuron.
    pub fn take_samples(&mut self) -> Vec<Sample> {
        let mut samples: Vec<Sample> =
            self.shop.blocks().flat_map(|mut block| std::mem::take(&mut block.samples)).collect();
        samples.sort_by_key(|sample| sample.step);
        samples
    }

    /// Counts and times.
    pub fn tally(&self) -> Tally {
        let mut tally = Tally::default();
        for block in self.shop.blocks() {
            let (counted, stored) = block.synapses;
            tally.synapses += counted;
            tally.stored_synapses += stored;
            tally.synaptic_events += block.synaptic_events;
        }
        for output in self.shop.outputs.iter().map(|output| locked(output)) {
            tally.update += output.update / self.shop.outputs.len() as u32;
            tally.deliver += output.deliver / self.shop.outputs.len() as u32;
        }
        tally
    }

    /// Has every block do `task`, and shows what each thread made to `gather`.
    fn round(&mut self, task: Task, mut gather: impl FnMut(&mut Output)) {
        {
            let mut order = order(&self.shop);
            (order.round, order.task) = (order.round + 1, task);
        }
        let mut gather = |thread: usize| gather(&mut locked(&self.shop.outputs[thread]));
        self.team.round(|| self.shop.work(0, &mut self.scratch), |member| gather(member + 1));
        gather(0);
    }
}

fn order(shop: &Shop) -> ShardedLockWriteGuard<'_, Order> {
    shop.order.write().expect("a thread of the engine panicked")
}
