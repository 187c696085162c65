//! Several engines that share a network, each running as far ahead of the others as it may.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use ranvier_engine::{Config, CpuEngine, Engine};
use ranvier_model::{
    Answer, Network, NeuronId, NeuronStates, Query, Sample, Seeds, Spike, StateColumn, Step, Subscription,
    Territory,
};

use crate::value_post::ValuePost;

/// One engine's neurons, and its habits.
#[derive(Clone, Debug)]
pub struct Member {
    pub owned: Vec<Range<NeuronId>>,
    pub config: Config,
    /// The most steps that it takes in a turn.
    pub stride: Step,
    /// Whether it learns how far the others are, and prepares its coming steps, as soon as it receives spikes.
    pub eager: bool,
    pub origin: Origin,
}

/// Where a member's engine comes from, if the run had one in its place before.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Origin {
    Built,
    /// It is that engine, which keeps the state of the neurons that stay.
    Reassigned,
    /// It is that engine, after it has run on for some steps that do not count.
    RolledBack,
}

impl Member {
    pub fn sole(network: &Network, config: Config) -> Self {
        let everyone = 0..network.neuron_count();
        Self { owned: vec![everyone], config, stride: Step::MAX, eager: false, origin: Origin::Built }
    }

    fn owns_some(&self, network: &Network, population: usize) -> bool {
        self.owned.iter().flat_map(|range| network.pieces(range.clone())).any(|piece| piece.0 == population)
    }

    fn subscription_to(&self, sender: &Self, network: &Network) -> Option<Subscription> {
        let [own, theirs] = [self, sender].map(|member| Territory::new(network, member.owned.clone()));
        own.subscription_to(network, &theirs, network.projections.iter().filter(|it| !it.ignores_spikes()))
    }
}

/// What each member needs of each other one.
type Hearings = Vec<Vec<Option<Subscription>>>;

fn hearings(network: &Network, members: &[Member]) -> Hearings {
    let of_member = |(at, member): (usize, &Member)| {
        let others = 0..members.len();
        others.map(|other| member.subscription_to(&members[other], network).filter(|_| other != at)).collect()
    };
    members.iter().enumerate().map(of_member).collect()
}

/// A run so far.
#[derive(Default)]
pub struct Record {
    pub step: Step,
    pub spikes: Vec<Spike>,
    /// Of `V_m`, and of the other variables with their numbers.
    pub samples: Vec<Sample>,
    pub other_samples: Vec<(usize, Sample)>,
    pub states: Vec<NeuronStates>,
    /// Of the last engines.
    pub synapses: u64,
    pub stored_synapses: u64,
    pub synaptic_events: u64,
    /// The last engines, with their neurons.
    pub engines: Vec<(CpuEngine, Vec<Range<NeuronId>>)>,
}

pub fn run_alone(network: &Arc<Network>, seeds: impl Into<Seeds>, until: Step) -> Record {
    Record::default().continued(network, seeds, &[Member::sole(network, Config::default())], until)
}

impl Record {
    /// Goes on with other members, which get only the saved states and the spikes still on their way.
    pub fn continued(
        self,
        network: &Arc<Network>,
        seeds: impl Into<Seeds>,
        members: &[Member],
        until: Step,
    ) -> Self {
        self.restarted(network, seeds, members).advanced(network, members, until)
    }

    /// Makes the engines of those members ready for the next step.
    pub fn restarted(mut self, network: &Arc<Network>, seeds: impl Into<Seeds>, members: &[Member]) -> Self {
        let seeds = seeds.into();
        let tail =
            &self.spikes[self.spikes.partition_point(|it| it.step + network.memory_steps() <= self.step)..];
        let mut earlier = std::mem::take(&mut self.engines).into_iter();
        let hearings = hearings(network, members);
        let start =
            |(Member { owned, config, origin, .. }, hearings): (&Member, &Vec<Option<Subscription>>)| {
                let far = hearings
                    .iter()
                    .flatten()
                    .flat_map(|it| it.neurons.iter().map(|neurons| (neurons.clone(), it.slack)));
                let mut far_sources: Vec<_> = far.collect();
                far_sources.sort_by_key(|(neurons, _)| neurons.start);
                // That makes idle threads sleep at once, which must change nothing.
                let cores_stay_awake = config.threads.is_multiple_of(3);
                let cost_seed = Some(seeds.seed ^ u64::from(self.step));
                let config = &Config { far_sources, cores_stay_awake, cost_seed, ..config.clone() };
                let (mut engine, kept) = match earlier.next().filter(|_| *origin != Origin::Built) {
                    None => (
                        CpuEngine::build(Arc::clone(network), seeds, owned, config, self.step).unwrap(),
                        Vec::new(),
                    ),
                    Some((mut engine, mut kept)) => {
                        if *origin == Origin::RolledBack {
                            engine.advance(self.step + 9, &mut Vec::new()).unwrap();
                            kept.clear();
                        }
                        let keeps_state = *origin == Origin::Reassigned;
                        engine
                            .restart(Arc::clone(network), seeds, owned, config, self.step, keeps_state)
                            .unwrap();
                        (engine, kept)
                    }
                };
                let ends = kept.iter().flat_map(|range| [range.start, range.end]);
                let edges: Vec<_> = [0].into_iter().chain(ends).chain([NeuronId::MAX]).collect();
                for newcomers in edges.chunks(2).filter(|_| self.step > 0) {
                    let pieces =
                        self.states.iter().filter_map(|states| states.slice(&(newcomers[0]..newcomers[1])));
                    pieces.rev().for_each(|states| engine.load(&[states]).unwrap());
                }
                // Most of these runs are too short to come to store much by themselves.
                if config.memory_bytes < u64::MAX {
                    engine.store_ahead().unwrap();
                }
                engine
            };
        let mut engines: Vec<CpuEngine> = members.iter().zip(&hearings).map(start).collect();
        let payloads = Vec::from_iter(engines.iter().flat_map(Engine::payloads_in_flight));
        for engine in &mut engines {
            engine.receive_payloads(&payloads);
            engine.receive(tail);
        }
        self.engines = engines.into_iter().zip(members.iter().map(|member| member.owned.clone())).collect();
        self
    }

    /// Only what it takes to go on from here.
    pub fn saved(&self) -> Self {
        Self { step: self.step, spikes: self.spikes.clone(), states: self.states.clone(), ..Self::default() }
    }

    /// What all engines together answer.
    pub fn read(&mut self, query: &Query) -> Answer {
        Answer::merge(
            query,
            self.engines.iter_mut().rev().map(|(engine, _)| engine.read(query).unwrap()).collect(),
        )
    }

    /// Goes on with the engines that it has, which are those of these `members`.
    pub fn advanced(mut self, network: &Network, members: &[Member], until: Step) -> Self {
        let hearings = hearings(network, members);
        let mut engines = Vec::from_iter(self.engines.drain(..).map(|(engine, _)| engine));
        let mut values = ValuePost::new(network, members, &engines);
        while engines.iter().any(|engine| engine.step() < until) {
            for at in 0..members.len() {
                let (before, until) = (engines[at].step(), until.min(values.deliver(at, &mut engines)));
                self.spikes.extend(turn(network, members, &hearings, &mut engines, at, until));
                values.send(at, &engines, |_| before + 1);
            }
        }

        self.step = until;
        self.spikes.sort();
        for (variable, samples) in
            engines.iter_mut().flat_map(|engine| engine.take_samples().into_iter().enumerate())
        {
            match variable {
                0 => self.samples.extend(samples),
                _ => self.other_samples.extend(samples.into_iter().map(|sample| (variable, sample))),
            }
        }
        self.other_samples.sort_by_key(|&(variable, sample)| (variable, sample.step, sample.neuron));
        self.samples.sort_by_key(|sample| (sample.step, sample.neuron));
        self.states =
            engines.iter_mut().zip(members).flat_map(|(engine, member)| engine.save(&member.owned)).collect();
        self.states.sort_by_key(|states| states.neurons.start);
        let tallies = || engines.iter().map(Engine::tally);
        self.synapses = tallies().map(|tally| tally.synapses).sum();
        self.stored_synapses = tallies().map(|tally| tally.stored_synapses).sum();
        self.synaptic_events = tallies().map(|tally| tally.synaptic_events).sum();
        self.engines = engines.into_iter().zip(members.iter().map(|member| member.owned.clone())).collect();
        self
    }

    pub fn state_bytes(&self) -> Vec<u8> {
        self.state_columns().into_values().flatten().collect()
    }

    /// All the state, column by column, so that it does not show how the neurons were cut into blocks.
    fn state_columns(&self) -> BTreeMap<&str, Vec<u8>> {
        let mut columns = BTreeMap::<&str, Vec<u8>>::new();
        // Which sources have their last spikes saved depends on the other neurons of a block.
        let is_own = |column: &&StateColumn| !column.is_common();
        for column in self.states.iter().flat_map(|states| &states.columns).filter(is_own) {
            columns.entry(&column.name).or_default().extend(&column.values);
        }
        columns
    }

    #[track_caller]
    pub fn assert_same(&self, other: &Self, what: &str) {
        assert_same_spikes(&self.spikes, &other.spikes, what);
        assert!(self.samples == other.samples, "{what}: the voltages differ");
        assert!(self.other_samples == other.other_samples, "{what}: other variables differ");
        self.assert_same_state(other, what);
    }

    #[track_caller]
    pub fn assert_same_state(&self, other: &Self, what: &str) {
        if self.state_bytes() != other.state_bytes() {
            let [ours, theirs] = [self, other].map(Self::state_columns);
            let name = ours.keys().chain(theirs.keys()).find(|&it| ours.get(it) != theirs.get(it)).unwrap();
            let [ours, theirs] = [&ours, &theirs].map(|it| it.get(name).map(|it| &it[..it.len().min(64)]));
            panic!("{what}: the last states differ in {name}, which begins with {ours:?} and {theirs:?}");
        }
        assert_eq!(self.synapses, other.synapses, "{what}: the synapses counted");
    }
}

#[track_caller]
pub fn assert_same_spikes(seen: &[Spike], expected: &[Spike], what: &str) {
    let alike = seen.iter().zip(expected).take_while(|(a, b)| a == b).count();
    assert_eq!(seen.get(alike), expected.get(alike), "{what}: spike {alike}");
}

/// One engine advances, and the others hear those of its spikes that they need, the latest first.
fn turn(
    network: &Network,
    members: &[Member],
    hearings: &Hearings,
    engines: &mut [CpuEngine],
    at: usize,
    until: Step,
) -> Vec<Spike> {
    let others = (0..members.len()).filter(|&other| other != at);
    let horizon = |other: usize| {
        engines[other]
            .step()
            .saturating_add(hearings[at][other].as_ref().map_or(Step::MAX, |it| it.lookahead))
    };
    let furthest = until.min(engines[at].step().saturating_add(members[at].stride));
    let (furthest, mut fired) = (others.clone().map(horizon).fold(furthest, Step::min), Vec::new());
    engines[at].advance(furthest, &mut fired).unwrap();
    assert!(fired.is_sorted());
    fired.reverse();
    let mut payloads = Vec::new();
    engines[at].take_payloads(&mut payloads);
    for other in others {
        let heard = hearings[other][at].iter().flat_map(|it| &it.neurons);
        let is_heard = |spike: &Spike| heard.clone().any(|neurons| neurons.contains(&spike.neuron));
        engines[other].receive_payloads(&payloads);
        engines[other].receive(&Vec::from_iter(fired.iter().copied().filter(is_heard)));
        if members[other].eager {
            for population in 0..network.populations.len() {
                let owners = (0..members.len())
                    .filter(|&at| at != other && members[at].owns_some(network, population));
                let slack = |at: usize| hearings[other][at].as_ref().map_or(0, |it| it.slack);
                let through = owners.map(|at| engines[at].step() + slack(at)).min().unwrap_or(0);
                engines[other].received_through(population, through);
            }
            while engines[other].prepare() {}
        }
    }
    fired
}
