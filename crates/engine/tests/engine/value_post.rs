//! Carries the values that synapses read from their sources between the engines of an [ensemble](crate::ensemble).

use ranvier_engine::{CpuEngine, Engine};
use ranvier_model::{Network, NeuronId, SourceValues, Step, VALUE_STEPS_AHEAD};

use crate::ensemble::Member;

pub struct ValuePost {
    channels: Vec<Channel>,
    /// For each engine, the values that have been sent to it and that it may not be given yet.
    waiting: Vec<Vec<SourceValues>>,
}

/// Sources of one variable that follow each other among those of a receiver, and have one owner.
struct Channel {
    sender: usize,
    receiver: usize,
    variable: usize,
    neurons: Vec<NeuronId>,
    lookahead: Step,
}

impl ValuePost {
    /// For `engines` that are all at one step. It sends the values in flight.
    pub fn new(network: &Network, members: &[Member], engines: &[CpuEngine]) -> Self {
        let owner = |neuron: &NeuronId| {
            members.iter().position(|it| it.owned.iter().any(|it| it.contains(neuron))).unwrap()
        };
        let (variables, mut channels) = (network.source_variables(), Vec::new());
        for (receiver, engine) in engines.iter().enumerate() {
            let own =
                Vec::from_iter(members[receiver].owned.iter().flat_map(|it| network.pieces(it.clone())));
            for (variable, sources) in engine.value_sources().into_iter().enumerate() {
                let readers = network.projections.iter().filter(|it| {
                    it.source == variables[variable].population
                        && it.source_variables.contains(&variables[variable].name)
                        && own.iter().any(|piece| piece.0 == it.target)
                });
                let lookahead =
                    readers.map(|it| network.value_lookahead_steps(it)).min().unwrap_or(Step::MAX);
                channels.extend(sources.chunk_by(|a, b| owner(a) == owner(b)).map(|neurons| Channel {
                    sender: owner(&neurons[0]),
                    receiver,
                    variable,
                    neurons: neurons.to_vec(),
                    lookahead,
                }));
            }
        }
        let mut post = Self { channels, waiting: vec![Vec::new(); engines.len()] };
        for (at, engine) in engines.iter().enumerate() {
            post.send(at, engines, |variable| engine.step().saturating_sub(variables[variable].memory_steps));
        }
        post
    }

    /// Sends the values of one engine, from the `first` stamp of each variable through its last step.
    pub fn send(&mut self, sender: usize, engines: &[CpuEngine], first: impl Fn(usize) -> Step) {
        for Channel { receiver, variable, neurons, .. } in
            self.channels.iter().filter(|it| it.sender == sender)
        {
            for step in first(*variable)..=engines[sender].step() {
                let mut values = Vec::new();
                engines[sender].read_values(*variable, step, neurons, &mut values);
                self.waiting[*receiver].push(SourceValues {
                    variable: *variable,
                    step,
                    first: neurons[0],
                    values,
                });
            }
        }
    }

    /// Gives one engine what it can take, and says how far it may then be advanced.
    pub fn deliver(&mut self, receiver: usize, engines: &mut [CpuEngine]) -> Step {
        if self.channels.is_empty() {
            return Step::MAX;
        }
        let furthest = engines[receiver].step() + VALUE_STEPS_AHEAD;
        self.waiting[receiver]
            .extract_if(.., |it| it.step < furthest)
            .for_each(|it| engines[receiver].receive_values(&it));
        let own = self.channels.iter().filter(|it| it.receiver == receiver);
        own.map(|it| engines[it.sender].step() + it.lookahead).fold(furthest, Step::min)
    }
}
