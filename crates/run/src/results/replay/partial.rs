//! Computing a few neurons again from a run's committed spikes, to see what was not recorded.

use std::ops::Range;

use ranvier_model::{Answer, Network, NeuronId, Query, Sample, Spike, Step, Synapse, SynapseChoice};
use ranvier_request::{ModelSource, other_numerics};
use ranvier_store::{ModelHistory, Piece, Recording, Store};

use super::focus::{Focus, inputs};
use super::known::KnownSpikes;
use super::{Replay, STRIDE, change_at, confirm, unconfirmed};
use crate::Error;
use crate::resources::LayoutRequest;

/// What to look at. It is sampled at the multiples of the interval among the steps `(start, end]`.
pub struct ReplayRequest {
    /// Network-wide numbers, in any order.
    pub neurons: Vec<Range<NeuronId>>,
    /// What to sample of them.
    pub subject: ReplaySubject,
    /// It is cut to the committed ones.
    pub steps: Range<Step>,
    /// Without one, a variable is sampled in every step, and weights in the last.
    pub interval_ms: Option<f64>,
}

/// What a replay samples.
pub enum ReplaySubject {
    /// The spikes are checked all the same.
    Nothing,
    /// The variable with this name.
    Variable(String),
    /// The weights of the synapses onto the neurons, as far as those learn or are listed.
    Weights {
        /// Only from these neurons.
        sources: Option<Vec<Range<NeuronId>>>,
        /// Only of the projection at this place in the model file.
        projection: Option<usize>,
        /// Another variable of theirs, in the place of the weight.
        variable: Option<String>,
    },
}

impl ReplayRequest {
    fn query(&self) -> Option<Query> {
        let ReplaySubject::Weights { sources, projection, variable } = &self.subject else { return None };
        let (projections, targets) = (projection.map(|number| vec![number]), Some(self.neurons.clone()));
        Some(Query::SampledWeights(SynapseChoice {
            projections,
            sources: sources.clone(),
            targets,
            variable: variable.clone(),
        }))
    }
}

/// What some steps of a replay have given.
#[derive(Default)]
pub struct Replayed {
    /// The last of those steps.
    pub step: Step,
    /// Of the variable, by step and then by neuron.
    pub samples: Vec<Sample>,
    /// The synapses at `step` if that is sampled, by projection, target, source and delay.
    pub weights: Option<Vec<Synapse>>,
    /// How many committed spikes have come out again.
    pub spikes: usize,
    /// Those of all neurons that it computes, whether or not they were recorded.
    pub fired: Vec<Spike>,
}

/// An engine with some neurons of a run, which is given the committed spikes of all others.
pub struct PartialReplay {
    replay: Replay,
    known: KnownSpikes,
    recordings: Vec<Recording>,
    request: ReplayRequest,
    /// Set if weights are sampled.
    query: Option<Query>,
    interval_steps: Step,
    /// Whether the engine lacks the spikes in flight.
    is_fresh: bool,
    /// That of the variable.
    pub unit: String,
}

impl PartialReplay {
    /// Builds the neurons. It refuses if spikes that they need were not recorded.
    ///
    /// Only the whole network has digests. So before it samples a run of other numerics, it computes all of that network.
    pub async fn open(store: &Store, history: &ModelHistory, request: ReplayRequest) -> Result<Self, Error> {
        let replay = Self::within(&LayoutRequest::default(), store, history, request).await?;
        let ReplayRequest { subject, steps, .. } = &replay.request;
        if other_numerics(history.header()).is_some() && !matches!(subject, ReplaySubject::Nothing) {
            confirm(store, history, replay.replay.step()..steps.end, drop).await?;
        }
        Ok(replay)
    }

    /// The same with the memory and the threads of a `layout` of one rank.
    pub async fn within(
        layout: &LayoutRequest,
        store: &Store,
        history: &ModelHistory,
        mut request: ReplayRequest,
    ) -> Result<Self, Error> {
        request.steps.end = request.steps.end.min(history.committed());
        let mut chosen = Vec::from_iter(request.neurons.iter().cloned().flatten());
        chosen.sort_unstable();
        chosen.dedup();
        if chosen.is_empty() {
            return Err(Error::Refused("no neuron is chosen; choose at least one to replay".into()));
        }
        let (network, mut recordings) = circuit_and_recordings(store, history, request.steps.end).await?;
        let query = request.query();
        query.iter().try_for_each(|query| network.check_query(query))?;
        let interval_steps =
            match request.interval_ms.map(|ms| network.whole_steps("an interval", ms)).transpose()? {
                Some(0) => {
                    return Err(Error::Refused(format!(
                        "give an interval of at least one step, {} ms",
                        network.dt_ms
                    )));
                }
                Some(steps) => steps,
                None if query.is_some() => request.steps.end,
                None => 1,
            };
        let first_sample = sample_after(request.steps.start, interval_steps).min(request.steps.end);
        let start = store.nearest_state(history, first_sample.saturating_sub(1)).await?;
        recordings.retain(|recording| recording.overlaps(&(start..request.steps.end)));
        let (mut focus, mut unit) = (Focus::new(&network, &chosen, &recordings)?, String::new());
        if let ReplaySubject::Variable(name) = &request.subject {
            // Which expressions can be recorded depends on the parameters, so each model of the span is asked.
            let (changes, first) = (history.changes(), request.steps.start.max(history.header().start()));
            let (earlier, later) = changes.split_at(changes.partition_point(|change| change.step <= first));
            let later = later.iter().take_while(|change| change.step < request.steps.end);
            for change in [earlier.last()].into_iter().chain(later.map(Some)) {
                let network =
                    ModelSource::of_run(store, history.header(), change)?.model.check_populations()?;
                unit = focus.sample(&network, &chosen, name, interval_steps)?;
            }
        }
        let replay = Replay::focused(layout, store, history, start, None, Some(focus.clone())).await;
        let replay = replay.map_err(|error| unconfirmed(history, error))?;
        let known = KnownSpikes::open(store, history, start, &replay.stage.network, &focus).await?;
        Ok(Self { replay, known, recordings, request, query, interval_steps, is_fresh: true, unit })
    }

    /// The recorded neurons of those populations that have all their input in the store.
    pub async fn checkable_neurons(store: &Store, history: &ModelHistory) -> Result<Vec<NeuronId>, Error> {
        let (network, recordings) = circuit_and_recordings(store, history, history.committed()).await?;
        let (mut is_fed, is_input) = (vec![true; network.populations.len()], inputs(&network));
        for it in network.projections.iter().filter(|it| !is_input[it.source] && !it.reads_source_variables())
        {
            is_fed[it.target] &=
                recordings.iter().all(|stretch| stretch.populations[it.source].is_wholly_recorded());
        }
        // Neurons whose variables are read have to be computed too.
        let coupled = Vec::from_iter(network.projections.iter().filter(|it| it.reads_source_variables()));
        while let Some(unfed) = coupled.iter().find(|it| is_fed[it.target] && !is_fed[it.source]) {
            is_fed[unfed.target] = false;
        }
        let populations = network.populations.iter().enumerate().filter(|&(index, _)| is_fed[index]);
        let recorded = populations.flat_map(|(index, population)| {
            let recordings = &recordings;
            population
                .neurons
                .clone()
                .filter(move |&id| recordings.iter().any(|it| it.populations[index].records(id)))
        });
        Ok(recorded.collect())
    }

    /// Takes some more steps, or gives `None` at the end. It fails unless the neurons fire what they have committed.
    pub async fn next(&mut self) -> Result<Option<Replayed>, Error> {
        let Self {
            replay, known, request: ReplayRequest { subject, steps, .. }, query, interval_steps, ..
        } = self;
        let step = replay.step();
        if step >= steps.end || Range::is_empty(steps) {
            return Ok(None);
        }
        // A caller that can be interrupted gets its turn.
        tokio::task::yield_now().await;
        let stage = replay.stage.changed_at;
        let mut until = replay.prepare().await?.min(steps.end).min(step + STRIDE);
        if std::mem::take(&mut self.is_fresh) || replay.stage.changed_at != stage {
            known.refill(&mut *replay.engine, &replay.stage.network)?;
        }
        let next_sample = sample_after(step.max(steps.start), *interval_steps);
        if query.is_some() {
            until = until.min(next_sample);
        }

        let committed = known.feed(&mut *replay.engine, until).await?;
        let mut outputs = Vec::new();
        while let Some(output) = replay.next_output(until)? {
            outputs.push(output);
        }
        outputs.push(replay.recorder.take_events(&mut *replay.engine));

        let mut replayed = Replayed { step: until, spikes: committed.len(), ..Replayed::default() };
        if let ReplaySubject::Variable(name) = subject
            && until > steps.start
        {
            let place = replay.stage.network.recorded_variables().iter().position(|it| it == name);
            let samples = outputs.iter().flat_map(|it| &it.samples[place.expect("the focus records it")]);
            replayed.samples.extend(samples.filter(|sample| sample.step > steps.start));
        }
        if let Some(query) = query.as_ref().filter(|_| until == next_sample)
            && let Answer::Weights(all) = Answer::merge(query, vec![replay.engine.read(query)?])
        {
            replayed.weights = Some(all.into_iter().map(|(_, synapse)| synapse).collect());
        }
        replayed.fired = outputs.into_iter().flat_map(|output| output.spikes).collect();
        self.check(replayed.fired.clone(), &committed)?;
        Ok(Some(replayed))
    }

    /// The present state of some of its `neurons`.
    pub fn state_of(&mut self, neurons: Range<NeuronId>) -> impl Iterator<Item = Piece> {
        self.replay.state_of(neurons)
    }

    /// Has it go on to another `end` in the same window.
    pub fn end_at(&mut self, end: Step) {
        self.request.steps.end = end;
    }

    fn check(&self, mut fired: Vec<Spike>, committed: &[Spike]) -> Result<(), Error> {
        let network = &self.replay.stage.network;
        fired.retain(|spike| {
            let recording = &self.recordings[self.recordings.partition_point(|it| it.steps.end < spike.step)];
            recording.populations[network.population_of(spike.neuron)].records(spike.neuron)
        });
        compare(network, &fired, committed).map_err(|error| unconfirmed(&self.replay.history, error))
    }
}

fn sample_after(step: Step, interval_steps: Step) -> Step {
    step.saturating_add(1).checked_next_multiple_of(interval_steps).unwrap_or(Step::MAX)
}

/// Names the first spike that is only among those `fired` again, or only among the `committed` ones.
fn compare(network: &Network, fired: &[Spike], committed: &[Spike]) -> Result<(), Error> {
    let same = fired.iter().zip(committed).take_while(|(ours, theirs)| ours == theirs).count();
    let Some(&spike) = fired.get(same).into_iter().chain(committed.get(same)).min() else {
        return Ok(());
    };
    let population = &network.populations[network.population_of(spike.neuron)];
    Err(Error::OtherSpikes(format!(
        "neuron {} of {:?} {} at {} ms",
        spike.neuron - population.neurons.start,
        population.name,
        if fired.get(same) == Some(&spike) {
            "fires a spike that the run lacks"
        } else {
            "lacks the run's spike"
        },
        network.time_ms(spike.step)
    )))
}

/// The run's first network, whose circuit no change alters, and what was recorded through the step `end`.
async fn circuit_and_recordings(
    store: &Store,
    history: &ModelHistory,
    end: Step,
) -> Result<(Network, Vec<Recording>), Error> {
    let header = history.header();
    let (network, _) =
        ModelSource::of_run(store, header, change_at(history, header.start()))?.network_for_reading().await?;
    let mut recordings = store.recordings(history).await?;
    recordings.retain(|recording| recording.overlaps(&(header.start()..end)));
    Ok((network, recordings))
}

#[cfg(test)]
mod tests {
    use ranvier_model::Model;

    use super::*;

    #[test]
    fn the_first_spike_that_differs_is_named() {
        let model = Model::from_toml("populations = [{name = 'A', size = 3, model = 'iaf_psc_exp'}]");
        let network = model.unwrap().check().unwrap();
        let [a, b, c] = [(5, 2), (7, 1), (9, 0)].map(|(step, neuron)| Spike { step, neuron });
        let said = |fired: &[Spike], committed: &[Spike]| {
            compare(&network, fired, committed).unwrap_err().to_string()
        };
        compare(&network, &[a, b], &[a, b]).unwrap();
        assert!(
            said(&[a, b, c], &[a, c])
                .contains("neuron 1 of \"A\" fires a spike that the run lacks at 0.7 ms")
        );
        assert!(said(&[a, c], &[a, b, c]).contains("neuron 1 of \"A\" lacks the run's spike at 0.7 ms"));
        assert!(said(&[a], &[a, a]).contains("neuron 2 of \"A\" lacks the run's spike at 0.5 ms"));
    }
}
