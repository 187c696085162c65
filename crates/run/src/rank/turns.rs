//! An engine for more neurons than its machine can hold, so that a stop after a loss can still commit.
//!
//! The neurons are in lots, of which one at a time is built. The states of the others wait in temporary files. The lots hear
//! of each other as ranks do, so each needs a turn for every lookahead, and a turn costs a save, a build and a load.

use std::fmt::Display;
use std::mem;
use std::ops::Range;
use std::sync::Arc;

use ranvier_engine::{BuildError, Config, Engine, NeuronFault, StateError, Tally};
use ranvier_exchange::Fired;
use ranvier_model::{
    Answer, Change, Network, NeuronId, NeuronStates, Payload, Query, Sample, Seeds, Spike, Step,
};
use ranvier_plan::neurons_among;

use super::state_file::StateFile;

/// What an engine that takes turns needs of its rank.
pub trait TurnHost: Send {
    /// It has got on, although its caller is still waiting.
    fn check_in(&self);
    /// Its neurons are lost.
    fn give_up(&self, reason: String) -> !;
}

struct Lot {
    neurons: Vec<Range<NeuronId>>,
    /// The last step taken.
    step: Step,
    /// Its state at that step, unless only its engine has that.
    saved: Option<StateFile>,
    /// A fault that showed when it was saved.
    fault: Option<NeuronFault>,
    /// Of its earlier turns.
    tally: Tally,
}

impl Lot {
    fn new(neurons: Vec<Range<NeuronId>>, step: Step) -> Self {
        Self { neurons, step, saved: None, fault: None, tally: Tally::default() }
    }
}

pub struct Turns {
    network: Arc<Network>,
    seeds: Seeds,
    config: Config,
    /// How much state is copied at a time.
    piece_bytes: usize,
    host: Box<dyn TurnHost>,
    /// There is at least one. It is the turn of the first.
    lots: Vec<Lot>,
    /// That of the first, if it is built.
    engine: Option<Box<dyn Engine>>,
    /// All that was received or fired, and may not have reached every target yet.
    in_flight: Fired,
    /// Its own payloads in flight, when it was last loaded or joined.
    recalled: Vec<Payload>,
    payloads: Vec<Payload>,
    samples: Vec<Vec<Sample>>,
}

impl Turns {
    /// For `lots` of neurons that have taken `step`. Nothing is built yet.
    pub fn new(
        (network, seeds, config): (Arc<Network>, Seeds, Config),
        lots: Vec<Vec<Range<NeuronId>>>,
        step: Step,
        piece_bytes: usize,
        host: Box<dyn TurnHost>,
    ) -> Self {
        let lots = lots.into_iter().map(|neurons| Lot::new(neurons, step)).collect();
        let (engine, in_flight, recalled, payloads, samples) = Default::default();
        let mut turns = Self {
            network,
            seeds,
            config,
            piece_bytes,
            host,
            lots,
            engine,
            in_flight,
            recalled,
            payloads,
            samples,
        };
        turns.drop_empty_lots();
        turns
    }

    /// The same for a single lot that has its `engine` already.
    pub fn with_engine(self, engine: Box<dyn Engine>) -> Self {
        Self { engine: Some(engine), ..self }
    }

    /// Takes over the neurons of an `other` at the same step, and its network. As after a restart, it has forgotten all spikes.
    pub fn join(&mut self, mut other: Self) {
        self.free_memory();
        other.free_memory();
        self.lots.extend(other.lots.into_iter().map(|lot| Lot { tally: Tally::default(), ..lot }));
        self.drop_empty_lots();
        (self.network, self.config, self.in_flight) = (other.network, other.config, Fired::default());
    }

    /// Ends the present turn.
    pub fn free_memory(&mut self) {
        self.save_present_lot();
        self.gather_samples();
        if let Some(engine) = self.engine.take() {
            self.lots[0].tally = self.lots[0].tally + engine.tally();
        }
    }

    fn drop_empty_lots(&mut self) {
        self.lots.sort_by_key(|lot| lot.neurons.is_empty());
        self.lots.truncate(self.lots.partition_point(|lot| !lot.neurons.is_empty()).max(1));
    }

    fn save_present_lot(&mut self) {
        let (lot @ Lot { saved: None, .. }, Some(engine)) = (&mut self.lots[0], &mut self.engine) else {
            return;
        };
        // At step 0 the state follows from the network.
        if lot.step == 0 {
            return;
        }
        lot.fault = lot.fault.take().or(engine.settle().err());
        let (file, mut next) = (lot.saved.insert(StateFile::default()), Some(0));
        while let Some(first) = next {
            let states;
            (states, next) = engine.save_from(first, self.piece_bytes);
            or_give_up(&*self.host, file.push(&states));
        }
    }

    fn gather_samples(&mut self) {
        let Some(samples) = self.engine.as_mut().map(|engine| engine.take_samples()) else { return };
        self.samples.resize(samples.len(), Vec::new());
        self.samples.iter_mut().zip(samples).for_each(|(all, own)| all.extend(own));
    }

    /// The engine of the lot whose turn it is.
    fn present(&mut self) -> &mut dyn Engine {
        let Self { network, seeds, config, host, lots, in_flight, .. } = self;
        let Lot { neurons, step, saved, tally, .. } = &mut lots[0];
        &mut **self.engine.get_or_insert_with(|| {
            let built = ranvier_engine::build(Arc::clone(network), *seeds, neurons, config, *step);
            let mut engine = or_give_up(&**host, built);
            for states in saved.iter().flat_map(StateFile::pieces) {
                or_give_up(&**host, engine.load(&or_give_up(&**host, states)));
            }
            or_give_up(&**host, engine.check_loaded());
            engine.receive_payloads(&in_flight.payloads);
            engine.receive(&in_flight.spikes);
            (tally.synapses, tally.stored_synapses) = (0, 0);
            engine
        })
    }

    /// Gives each lot a turn. The last stays built, and is the first of the next round.
    fn round<T>(&mut self, mut turn: impl FnMut(&mut Self) -> T) -> Vec<T> {
        Vec::from_iter((0..self.lots.len()).map(|nth| {
            if nth > 0 {
                self.free_memory();
                self.lots.rotate_left(1);
            }
            turn(self)
        }))
    }

    fn advance_present_lot(&mut self, until: Step) -> Result<Vec<Spike>, NeuronFault> {
        self.lots[0].fault.clone().map_or(Ok(()), Err)?;
        let Fired { mut spikes, mut payloads } = Fired::default();
        self.present().advance(until, &mut spikes).inspect_err(|_| self.engine = None)?;
        self.present().take_payloads(&mut payloads);
        (self.lots[0].step, self.lots[0].saved) = (until, None);
        self.in_flight.spikes.extend(&spikes);
        self.in_flight.payloads.extend(&payloads);
        self.payloads.extend(payloads);
        Ok(spikes)
    }

    /// Finds its [payloads in flight](Engine::payloads_in_flight). They are a part of the lots' states, so each needs a turn.
    pub fn recall_own_payloads(&mut self) {
        if self.network.populations.iter().any(|population| !population.spike_factors.is_empty()) {
            self.recalled = self.round(|turns| turns.present().payloads_in_flight()).concat();
        }
    }
}

fn or_give_up<T>(host: &dyn TurnHost, result: Result<T, impl Display>) -> T {
    host.check_in();
    result.unwrap_or_else(|error| host.give_up(format!("a rank cannot take its neurons in turns: {error}")))
}

fn first_of<'a>(faults: impl Iterator<Item = &'a NeuronFault>) -> Result<(), NeuronFault> {
    faults.min_by_key(|fault| (fault.step, fault.neuron)).cloned().map_or(Ok(()), Err)
}

impl Engine for Turns {
    fn restart(
        &mut self,
        _: Arc<Network>,
        _: Seeds,
        _: &[Range<NeuronId>],
        _: &Config,
        _: Step,
        _: bool,
    ) -> Result<(), BuildError> {
        unreachable!("an epoch keeps such an engine only if it takes turns too, and then joins it")
    }

    fn edit(&mut self, change: &Change) -> Result<(), BuildError> {
        // No edit changes a state, and the other lots are built for the edited network.
        self.present().edit(change)?;
        self.network = self.present().network();
        Ok(())
    }

    fn read(&mut self, query: &Query) -> Result<Answer, BuildError> {
        let answers = self.round(|turns| turns.present().read(query));
        Ok(Answer::merge(query, answers.into_iter().collect::<Result<_, _>>()?))
    }

    fn network(&self) -> Arc<Network> {
        Arc::clone(&self.network)
    }

    fn step(&self) -> Step {
        self.lots[0].step
    }

    fn receive(&mut self, spikes: &[Spike]) {
        self.in_flight.spikes.extend(spikes);
        self.engine.iter_mut().for_each(|engine| engine.receive(spikes));
    }

    fn receive_payloads(&mut self, payloads: &[Payload]) {
        self.in_flight.payloads.extend(payloads);
        self.engine.iter_mut().for_each(|engine| engine.receive_payloads(payloads));
    }

    fn take_payloads(&mut self, payloads: &mut Vec<Payload>) {
        payloads.append(&mut self.payloads);
    }

    fn payloads_in_flight(&self) -> Vec<Payload> {
        self.recalled.clone()
    }

    fn received_through(&mut self, _: usize, _: Step) {}

    fn prepare(&mut self) -> bool {
        false
    }

    fn allow(&mut self, _: Step) {}

    fn advance(&mut self, until: Step, fired: &mut Vec<Spike>) -> Result<(), NeuronFault> {
        let network = self.network();
        let lookaheads = network.projections.iter().map(|projection| network.lookahead_steps(projection));
        let lookahead = lookaheads.min().filter(|_| self.lots.len() > 1).unwrap_or(Step::MAX).max(1);
        while self.step() < until {
            let (end, before) = (until.min(self.step().saturating_add(lookahead)), fired.len());
            let of_lots = self.round(|turns| turns.advance_present_lot(end));
            first_of(of_lots.iter().filter_map(|it| it.as_ref().err()))?;
            fired.extend(of_lots.into_iter().flatten().flatten());
            fired[before..].sort_unstable();
            let arrived = end.saturating_sub(network.memory_steps());
            self.in_flight.spikes.retain(|spike| spike.step > arrived);
            self.in_flight.payloads.retain(|payload| payload.spike.step > arrived);
        }
        Ok(())
    }

    fn settle(&mut self) -> Result<(), NeuronFault> {
        self.save_present_lot();
        first_of(self.lots.iter().flat_map(|lot| &lot.fault))
    }

    fn save(&mut self, _: &[Range<NeuronId>]) -> Vec<NeuronStates> {
        unreachable!("an epoch that takes turns ends with a commit, and never with a handover")
    }

    /// It goes by the pieces of its files, and `first` counts those in the place of neurons.
    fn save_from(&mut self, first: NeuronId, _: usize) -> (Vec<NeuronStates>, Option<NeuronId>) {
        self.save_present_lot();
        let files = self.lots.iter().flat_map(|lot| &lot.saved);
        let mut rest =
            files.flat_map(|file| (0..file.len()).map(move |nth| (file, nth))).skip(first as usize);
        let states = rest.next().map(|(file, nth)| or_give_up(&*self.host, file.piece(nth)));
        (states.unwrap_or_default(), rest.next().map(|_| first + 1))
    }

    fn state_bytes(&self, _: &[Range<NeuronId>]) -> usize {
        self.lots.iter().flat_map(|lot| &lot.saved).map(StateFile::bytes).sum()
    }

    fn load(&mut self, states: &[NeuronStates]) -> Result<(), StateError> {
        for lot in &mut self.lots {
            let is_own = |it: &&NeuronStates| {
                it.is_supplement()
                    || !neurons_among(&lot.neurons, std::slice::from_ref(&it.neurons)).is_empty()
            };
            let own = Vec::from_iter(states.iter().filter(is_own));
            or_give_up(&*self.host, lot.saved.get_or_insert_default().push(&own));
        }
        Ok(())
    }

    fn check_loaded(&self) -> Result<(), StateError> {
        // Each lot is checked when it is built.
        Ok(())
    }

    fn take_samples(&mut self) -> Vec<Vec<Sample>> {
        self.gather_samples();
        let mut samples = Vec::from_iter(self.samples.iter_mut().map(mem::take));
        samples.iter_mut().for_each(|samples| samples.sort_by_key(|sample| (sample.step, sample.neuron)));
        samples
    }

    fn tally(&self) -> Tally {
        let present = self.engine.as_ref().map(|engine| engine.tally()).unwrap_or_default();
        self.lots.iter().fold(present, |sum, lot| sum + lot.tally)
    }
}
