//! One rank with mock neurons, and the real parts that do no I/O.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use ranvier_epoch::{Assignment, PhaseTimes, Position, RankEvent, RankPiece, Reply, WindowTracker};
use ranvier_exchange::{Chunk, Exchange, Fired, KeptSpikes, Migration, PastSpikes};
use ranvier_model::{NeuronId, Spike, Step};
use ranvier_plan::{Rank, has_neuron, neurons_among, neurons_without};
use ranvier_store::{RankOutput, SavedState};
use tokio::time::Instant;

use crate::coupled::value_sources;
use crate::machines::Machine;
use crate::neurons::{Neurons, edited};
use crate::steering::Word;
use crate::stopwatch::Stopwatch;
use crate::world::{Bug, World};

pub struct SimulatedRank {
    pub epoch: u64,
    pub rank: Rank,
    /// Without those that wait.
    pub owned: Vec<Range<NeuronId>>,
    pub neurons: Neurons,
    /// The rank as it was in an earlier epoch whose work it keeps.
    pub waiting: Option<Box<SimulatedRank>>,
    pub kept: KeptSpikes,
    /// Of the spikes of the neurons that it inherits.
    pub copies: Vec<Vec<Chunk>>,
    /// In a handover, the kept spikes of its neurons.
    pub pasts: Option<Vec<PastSpikes>>,
    /// The rank as it was before a handover, until it has begun.
    pub unmoved: Option<Box<SimulatedRank>>,
    pub exchange: Exchange,
    pub migration: Migration,
    /// The frames with the neurons that it hands over, until they are sent.
    pub leaving: Vec<(Rank, Bytes)>,
    pub has_begun: bool,
    /// Whether a controller has yet to say what the model is.
    pub awaits_model: bool,
    /// Those of the present instruction.
    pub spikes_for_reply: Vec<Spike>,
    pub windows: WindowTracker,
    pub position: Option<Position>,
    pub receivers: BTreeSet<Rank>,
    /// The in-flight spikes that it began with, and all that it fired since.
    pub fired: Vec<Spike>,
    /// The spikes through this step have been handed over.
    pub streamed_through: Step,
    /// The same as its pieces have said it. Only a planted bug makes the two differ.
    pub claimed_through: Step,
    pub cut_since: Option<Instant>,
    pub is_broken: bool,
    pub idle_ticks: u32,
    pub stopwatch: Stopwatch,
}

impl SimulatedRank {
    pub fn load(&mut self, state: &SavedState) {
        let SavedState { states, in_flight, .. } = state.slice(&self.owned);
        self.fired.extend(in_flight);
        self.neurons.load(&states);
    }

    /// Its earlier selves that wait, from the earliest step to the latest.
    pub fn all_waiting(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(self.waiting.as_deref(), |it| it.waiting.as_deref())
    }

    pub fn has_caught_up(&self) -> bool {
        self.waiting.as_ref().is_some_and(|waiting| waiting.neurons.step == self.neurons.step)
    }

    pub fn hand_over(
        &self,
        world: &World,
        machine: &Machine,
        output: &RankOutput,
        phase_times: Option<PhaseTimes>,
    ) {
        machine.hand_over(RankPiece { phase_times, ..self.piece(world, output) });
    }

    fn piece(&self, world: &World, output: &RankOutput) -> RankPiece {
        let (start, mut piece) = (self.windows.start(), output.encode(&world.experiment.network));
        // These two deceive the commit's check, so that only the auditor can catch them.
        match world.bug {
            Some(Bug::RepeatCarriedOutput) if output.step <= self.windows.carried() => {
                piece.coverage = Default::default()
            }
            Some(Bug::DisagreeOnEnd) => {
                piece.coverage = RankOutput { spikes: Vec::new(), ..output.clone() }.coverage()
            }
            _ => {}
        }
        RankPiece {
            epoch: self.epoch,
            rank: self.rank,
            start,
            piece,
            phase_times: None,
            awaits_handover_at: None,
        }
    }

    pub fn flush_for_handover(&mut self, world: &World, machine: &Machine) {
        if self.waiting.is_none() && self.windows.pauses_at(self.neurons.step) {
            let (output, phase_times) = (self.take_spikes(), Some(PhaseTimes::default()));
            let awaits_handover_at = Some(output.step);
            machine.hand_over(RankPiece { phase_times, awaits_handover_at, ..self.piece(world, &output) });
        }
    }

    pub fn flush(&mut self, world: &World, machine: &Machine, phase_times: Option<PhaseTimes>) {
        if self.windows.start() < self.neurons.step {
            let output = self.take_spikes();
            self.hand_over(world, machine, &output, phase_times);
        }
    }

    pub fn recover(
        &mut self,
        world: &World,
        machine: &Machine,
        assignment: &Assignment,
        waiting: Option<Box<Self>>,
        left_over: &KeptSpikes,
    ) {
        let (network, &Assignment { epoch, start, ref plan, .. }) =
            (self.neurons.network.clone(), assignment);
        self.waiting = waiting;
        if let Some(waiting) = &mut self.waiting {
            if !waiting.kept.reaches_back_to(start) {
                self.is_broken = true;
                return machine.report(RankEvent::CannotKeep { epoch, reason: "spikes were dropped".into() });
            }
            match world.bug {
                Some(Bug::FlushCarriedOutput) if waiting.neurons.step < waiting.windows.carried() => {
                    waiting.flush_blindly(world, machine)
                }
                Some(Bug::ForgetToFlush) => _ = waiting.take_spikes(),
                _ => {}
            }
            waiting.flush(world, machine, Some(PhaseTimes::default()));
            if !neurons_without(&waiting.owned, &self.owned).is_empty() {
                waiting.owned = neurons_among(&waiting.owned, &self.owned);
                waiting.neurons.states.retain(|&neuron, _| has_neuron(&self.owned, neuron));
                waiting.fired.retain(|spike| has_neuron(&self.owned, spike.neuron));
                waiting.kept.retain(&waiting.owned);
            }
            self.windows.keep_work(&waiting.windows, waiting.neurons.step);
        }
        self.owned =
            self.all_waiting().fold(self.owned.clone(), |rest, it| neurons_without(&rest, &it.owned));
        self.neurons = Neurons::new(&network, &self.owned, start);
        let heirs = Vec::from_iter(assignment.heirs(self.rank).map(|heir| plan.owned(&network, heir)));
        let copies =
            self.waiting.as_ref().map_or(left_over, |waiting| &waiting.kept).copies_for(&heirs, start);
        for (heir, copies) in assignment.heirs(self.rank).zip(copies) {
            if heir == self.rank {
                self.copies.push(copies);
            } else {
                let frames = Migration::frames(postcard::to_stdvec(&copies).unwrap().into(), true);
                self.leaving.extend(frames.map(|frame| (heir, frame)));
            }
        }
    }

    pub fn begin_exchange(&mut self, most_bytes: usize) {
        self.exchange.subscribe(&value_sources(&self.neurons.network, &self.neurons.states));
        self.neurons.hear(&self.fired);
        let mut kept =
            std::mem::take(self.waiting.as_mut().map_or(&mut self.kept, |waiting| &mut waiting.kept));
        let waiting = std::iter::successors(self.waiting.as_deref(), |it| it.waiting.as_deref());
        let mut waiting = Vec::from_iter(waiting.map(|it| (it.neurons.step, &it.owned[..])));
        waiting.reverse();
        let in_flight = Fired { spikes: self.fired.clone(), payloads: Vec::new() };
        let own = (&self.owned[..], &in_flight);
        match self.pasts.take() {
            Some(pasts) => kept.take_over(&mut self.exchange, own, pasts, most_bytes),
            None => kept.begin(&mut self.exchange, own, &self.copies, &waiting, most_bytes),
        }
        (self.kept, self.unmoved) = (kept, None);
    }

    pub fn join_the_waiting(&mut self, world: &World, machine: &Machine) {
        let place = (self.neurons.step, self.windows.start());
        while let Some(waiting) = self.waiting.take_if(|it| (it.neurons.step, it.windows.start()) == place) {
            self.flush(world, machine, None);
            self.owned.extend(waiting.owned);
            self.owned.sort_by_key(|range| range.start);
            self.fired.extend(waiting.fired);
            self.fired.sort();
            self.neurons.join(waiting.neurons);
            self.neurons.hear(&self.fired);
            let again = self.kept.join(&mut self.exchange, &self.owned);
            if world.bug != Some(Bug::ForgetAtJoin) {
                self.neurons.hear(&again.spikes);
            }
            self.waiting = waiting.waiting;
        }
    }

    pub fn state_of(&self, world: &World, neurons: &[Range<NeuronId>]) -> SavedState {
        let (step, memory_steps) = (self.neurons.step, world.experiment.network.memory_steps());
        let in_flight = self.fired.iter().filter(|spike| spike.step + memory_steps > step).copied().collect();
        SavedState { step, states: self.neurons.saved(&self.owned, world.ballast_bytes.get()), in_flight }
            .slice(neurons)
    }

    /// What is to be saved of its output so far.
    pub fn take_spikes(&mut self) -> RankOutput {
        let output = self.take_output(self.neurons.step);
        self.windows.to_save(output)
    }

    /// All its output so far, which it says to end at `step`.
    pub fn take_output(&mut self, step: Step) -> RankOutput {
        let after = std::mem::replace(&mut self.streamed_through, self.neurons.step);
        let spikes = self.fired.iter().filter(|spike| spike.step > after).copied().collect();
        let start = std::mem::replace(&mut self.claimed_through, step);
        RankOutput { neurons: self.owned.clone(), start, step, spikes, ..RankOutput::default() }
    }

    /// Hands over all its output so far, even what is carried.
    pub fn flush_blindly(&mut self, world: &World, machine: &Machine) {
        let output = self.take_output(self.neurons.step);
        self.hand_over(world, machine, &output, None);
    }

    pub fn hear_others(&mut self) {
        let mut heard = Vec::new();
        self.exchange.take_received(&mut heard);
        self.kept.note_received(&heard, &[]);
        self.neurons.hear(&heard);
    }

    /// Publishes its values as far as they are final, and takes in those that have come.
    pub fn exchange_values(&mut self, world: &World) {
        let Self { exchange, neurons, windows, .. } = self;
        if !exchange.carries_values() {
            return;
        }
        let is_final =
            !windows.may_be_edited_at(neurons.step) || world.bug == Some(Bug::PublishValuesTooSoon);
        if let Some(through) = neurons.step.checked_sub((!is_final).into()) {
            exchange.publish_values(through, |_, stamp, own, values| {
                values.extend(own.iter().map(|&neuron| neurons.value(stamp, neuron)))
            });
        }
        let sources = value_sources(&neurons.network, &neurons.states);
        exchange.take_values(neurons.step, |values| {
            if world.bug != Some(Bug::IgnoreValues) {
                neurons.values.receive(&sources, values);
            }
        });
    }

    pub fn follow_instructions(&mut self, world: &World, epoch: u64) {
        let (step, Some(queue)) = (self.neurons.step, &mut self.windows.instructions) else { return };
        loop {
            self.neurons.bias = queue.begin_next().iter().flatten().fold(self.neurons.bias, edited);
            let Some(due) = queue.due(step) else { return };
            if !due.queries.is_empty() {
                self.exchange.flush(step);
                let lacks_spikes =
                    self.exchange.lacking().is_some() && world.bug != Some(Bug::AnswerOnPartialInput);
                if lacks_spikes || self.waiting.is_some() {
                    return;
                }
            }
            let answers =
                due.queries.iter().map(|_| self.neurons.read().to_le_bytes().to_vec().into()).collect();
            let spikes = std::mem::take(&mut self.spikes_for_reply);
            if let Some(number) = queue.finish() {
                world.script.tell(Word::Reply(Reply { epoch, number, spikes, answers }));
            }
        }
    }
}
