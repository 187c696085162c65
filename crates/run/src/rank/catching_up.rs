//! A rank's part in a recovery. The computation that it had waits, while a second one takes the neurons that it
//! inherits from the last commit to the same step. There the two are joined. After another loss a third comes behind them.

use std::ops::Range;
use std::{iter, mem};

use ranvier_engine::{BuildError, Config, Tally};
use ranvier_epoch::Assignment;
use ranvier_exchange::{Chunk, Exchange, Fired, PastSpikes};
use ranvier_model::{NeuronId, Step};
use ranvier_plan::neurons_among;

use super::computation::{Computation, LinkCounts};
use super::context::{Interruption, RankContext};
use super::recorder::Recorder;
use crate::control::{Phase, Setup};
use crate::resources::{kept_spike_bytes, piece_bytes};

/// What a rank is told of its neurons' spikes when an epoch begins.
pub enum KnownSpikes {
    /// From each keeper, those that the inherited neurons are going to fire.
    Copies(Vec<Vec<Chunk>>),
    /// From each owner before a handover, those since the last commit.
    Pasts(Vec<PastSpikes>),
}

/// The `config` of an engine with all of a rank's `neurons`, for one that has only a `part` of them for so many `steps`.
pub fn config_for_part(config: &Config, part: &[Range<NeuronId>], neurons: usize, steps: Step) -> Config {
    let share = count(part) as f64 / neurons.max(1) as f64;
    Config {
        memory_bytes: (config.memory_bytes as f64 * share) as u64,
        steps_left: steps.max(1),
        ..config.clone()
    }
}

pub fn count(neurons: &[Range<NeuronId>]) -> usize {
    neurons.iter().map(ExactSizeIterator::len).sum()
}

/// The neurons of some `computations` together, ascending.
fn neurons_of<'a>(computations: impl Iterator<Item = &'a Computation>) -> Vec<Range<NeuronId>> {
    let mut all = Vec::from_iter(computations.flat_map(|it| it.neurons.iter().cloned()));
    all.sort_unstable_by_key(|range| range.start);
    all
}

impl Computation {
    /// This one, and then those that wait for it, from the earliest step to the latest.
    fn with_waiting(&self) -> impl Iterator<Item = &Self> {
        iter::successors(Some(self), |it| it.waiting.as_deref())
    }

    /// Its neurons with those that wait.
    pub fn all_neurons(&self) -> Vec<Range<NeuronId>> {
        neurons_of(self.with_waiting())
    }

    /// Of all engines that the rank has or has joined.
    pub fn tally(&self) -> Tally {
        self.with_waiting().fold(Tally::default(), |sum, it| sum + it.engine.tally() + it.joined_tally)
    }

    /// Subscribes to the values that its synapses read, and publishes the spikes in flight at the epoch's start.
    pub fn begin_exchange(
        &mut self,
        context: &RankContext,
        assignment: &Assignment,
        exchange: &mut Exchange,
        known: KnownSpikes,
    ) {
        exchange.subscribe(&self.engine.value_sources());
        let in_flight =
            Fired { spikes: self.recorder.in_flight().to_vec(), payloads: self.engine.payloads_in_flight() };
        let waiting = self.waiting.iter().flat_map(|next| next.with_waiting());
        let mut waiting = Vec::from_iter(waiting.map(|it| (it.engine.step(), &it.neurons[..])));
        waiting.reverse();
        let most_bytes =
            if assignment.keeps_spikes { kept_spike_bytes(&context.setup.resources.machine) } else { 0 };
        let own = (&self.neurons[..], &in_flight);
        match known {
            KnownSpikes::Copies(copies) => self.kept.begin(exchange, own, &copies, &waiting, most_bytes),
            KnownSpikes::Pasts(pasts) => self.kept.take_over(exchange, own, pasts, most_bytes),
        }
    }

    /// Drops any neurons that are not `owned`. It has such only if a loss has cut a handover short.
    pub fn retain(&mut self, context: &RankContext, owned: &[Range<NeuronId>]) -> Result<(), BuildError> {
        let staying = neurons_among(&self.neurons, owned);
        if count(&staying) < count(&self.neurons) {
            let (Setup { network, seeds, resources, .. }, step) = (&context.setup, self.engine.step());
            let edited = self.engine.network();
            self.engine.restart(edited, *seeds, &staying, &self.config, step, true)?;
            let in_flight = self.recorder.in_flight_of(step, &staying).in_flight;
            let piece_bytes = piece_bytes(&resources.machine);
            self.recorder =
                Recorder::start(network, &mut *self.engine, staying.clone(), in_flight, piece_bytes);
            self.kept.retain(&staying);
            self.neurons = staying;
        }
        Ok(())
    }

    /// Whether it has reached neurons that wait. It takes no further step until they have joined it.
    pub fn has_caught_up(&self) -> bool {
        self.waiting.as_ref().is_some_and(|waiting| waiting.engine.step() == self.engine.step())
    }

    /// Whether neurons that wait at its step have begun to end a window there, and have more of that to hand over.
    pub fn waits_for_saving(&self) -> bool {
        self.has_caught_up() && self.waiting.as_ref().is_some_and(|waiting| waiting.is_saving())
    }

    /// Goes on with any save that the waiting neurons were in the middle of, so that the store is not idle meanwhile.
    pub fn save_waiting(&mut self, context: &RankContext) {
        let Some(waiting) = &mut self.waiting else { return };
        if waiting.is_saving() {
            waiting.skip_time();
            waiting.end_window(context, LinkCounts::default);
        }
        waiting.save_waiting(context);
        self.lap(Phase::Commit);
    }

    /// Whether the next neurons that wait can join it now. If they have begun to end a window here, both have to finish
    /// that first.
    pub fn may_join(&self) -> bool {
        let is_level =
            |waiting: &Self| !waiting.is_saving() && waiting.windows.start() == self.windows.start();
        self.has_caught_up() && self.waiting.as_deref().is_some_and(is_level)
    }

    /// Moves its neurons into the engine that waits, which keeps all that it has built, and goes on with that one. The
    /// engine has yet to receive the spikes that are on their way from other neurons.
    pub fn join(&mut self, context: &RankContext) -> Result<(), Interruption> {
        context.watch.set_building(true);
        let Setup { network, resources, .. } = &context.setup;
        let (step, neurons, all) =
            (self.engine.step(), neurons_of(self.with_waiting().take(2)), self.all_neurons());
        self.flush(context, false);
        let waiting = *self.waiting.take().expect("it has caught up");
        let config = match &waiting.waiting {
            Some(next) => config_for_part(&self.config, &neurons, count(&all), next.engine.step() - step),
            None => Config {
                steps_left: self.config.steps_left.saturating_sub(step - self.start),
                ..self.config.clone()
            },
        };
        let inherited = mem::replace(&mut self.engine, waiting.engine);
        let tally = inherited.tally();
        let steps_until_handover = self.windows.handover_at().map(|it| it.saturating_sub(step));
        let joined =
            self.engine.absorb(inherited, &config, steps_until_handover.unwrap_or(config.steps_left));
        joined.map_err(|error| Interruption::of_build(self.rank, &error))?;

        let in_flight = [self.recorder.in_flight(), waiting.recorder.in_flight()].concat();
        let piece_bytes = piece_bytes(&resources.machine);
        self.recorder = Recorder::start(network, &mut *self.engine, neurons.clone(), in_flight, piece_bytes);
        self.joined_tally =
            self.joined_tally + waiting.joined_tally + Tally { synapses: 0, stored_synapses: 0, ..tally };
        (self.neurons, self.waiting) = (neurons, waiting.waiting);
        self.lap(Phase::Commit);
        context.watch.set_building(false);
        Ok(())
    }
}
