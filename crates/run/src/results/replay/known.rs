//! The committed spikes of the neurons that a replay does not compute, with what those spikes carried.

use std::ops::Range;

use ranvier_engine::{BuildError, Engine, SourceFactors};
use ranvier_model::{Network, NeuronId, NeuronStates, Spike, Step};
use ranvier_store::{LogSummary, StateReader, Store};

use super::focus::{Focus, holds};
use crate::Error;
use crate::results::SpikeCursor;

/// How much of the sources' saved state is held at a time.
const STATE_BYTES: u64 = 64 << 20;

pub struct KnownSpikes {
    cursor: SpikeCursor,
    computed: Vec<Range<NeuronId>>,
    /// Each lies within one population.
    sources: Vec<Range<NeuronId>>,
    /// A store has no payloads, but each follows from the earlier spikes of its neuron.
    factors: Vec<(Range<NeuronId>, SourceFactors)>,
    /// The sources' spikes that may still be on their way, in order.
    in_flight: Vec<Spike>,
    memory_steps: Step,
}

impl KnownSpikes {
    /// At the step `start`, whose state the store has, and where the run has this `network`.
    pub async fn open(
        store: &Store,
        log: &LogSummary,
        start: Step,
        network: &Network,
        focus: &Focus,
    ) -> Result<Self, Error> {
        let wanted = [&focus.computed[..], &focus.sources].concat();
        let mut known = Self {
            cursor: SpikeCursor::of_neurons(store, log, start, Some(wanted)),
            computed: focus.computed.clone(),
            sources: focus.sources.clone(),
            factors: Vec::new(),
            in_flight: Vec::new(),
            memory_steps: 0,
        };
        known.use_network(network)?;
        let with_factors = Vec::from_iter(known.factors.iter().map(|(neurons, _)| neurons.clone()));
        let state = store.state_at(log, start).await?;
        let mut reader = state.as_ref().map(|parts| StateReader::new(log, parts, &with_factors));
        while let Some(reader) = reader.as_mut().filter(|reader| !reader.is_finished()) {
            for state in reader.next(store, STATE_BYTES, &[]).await? {
                known.load(&state.states)?;
            }
        }
        if let Some(reader) = state.map(|parts| StateReader::new(log, &parts, &focus.sources)) {
            known.in_flight = reader.only_in_flight(store).await?;
            known.in_flight.retain(|spike| !holds(&focus.computed, spike.neuron));
        }
        Ok(known)
    }

    /// Gives the spikes in flight to an `engine` that has just been built or restarted for this `network`.
    pub fn refill(&mut self, engine: &mut dyn Engine, network: &Network) -> Result<(), BuildError> {
        self.use_network(network)?;
        let payloads = self.factors.iter().flat_map(|(_, factors)| factors.in_flight());
        engine
            .receive_payloads(&Vec::from_iter(payloads.filter(|it| !holds(&self.computed, it.spike.neuron))));
        engine.receive(&self.in_flight);
        Ok(())
    }

    /// Gives the `engine` the sources' next spikes, through `until`. Returns those that its own neurons have committed.
    pub async fn feed(&mut self, engine: &mut dyn Engine, until: Step) -> Result<Vec<Spike>, Error> {
        let mut spikes = self.cursor.through(until).await?;
        let own = Vec::from_iter(spikes.extract_if(.., |spike| holds(&self.computed, spike.neuron)));
        let mut payloads = Vec::new();
        for fired in spikes.chunk_by(|a, b| a.step == b.step) {
            for (neurons, factors) in &mut self.factors {
                let [first, end] =
                    [neurons.start, neurons.end].map(|id| fired.partition_point(|it| it.neuron < id));
                // A population whose variables a computed neuron reads is computed too, so these payloads reach no synapse.
                let read = |_, _| 0.0;
                factors.follow(fired[0].step, &fired[first..end], read, &mut payloads);
            }
        }
        engine.receive_payloads(&payloads);
        engine.receive(&spikes);
        self.in_flight.append(&mut spikes);
        self.in_flight
            .drain(..self.in_flight.partition_point(|spike| until - spike.step >= self.memory_steps));
        Ok(own)
    }

    fn use_network(&mut self, network: &Network) -> Result<(), BuildError> {
        let saved = self
            .factors
            .iter()
            .map(|(neurons, it)| NeuronStates { neurons: neurons.clone(), columns: it.save(neurons) });
        let saved = Vec::from_iter(saved);
        let factors = |neurons: &Range<NeuronId>| {
            Some((
                neurons.clone(),
                SourceFactors::new(network, network.population_of(neurons.start), neurons)?,
            ))
        };
        (self.factors, self.memory_steps) =
            (self.sources.iter().filter_map(factors).collect(), network.memory_steps());
        self.load(&saved)
    }

    fn load(&mut self, saved: &[NeuronStates]) -> Result<(), BuildError> {
        for (_, factors) in &mut self.factors {
            saved.iter().filter(|it| !it.is_supplement()).try_for_each(|states| factors.load(states))?;
        }
        Ok(())
    }
}
