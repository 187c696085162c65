//! Whole populations over a span of committed time.

use std::collections::VecDeque;
use std::ops::Range;

use ranvier_model::{Model, ModelError, Network, NeuronId, Spike, Step, TimeGrid};
use ranvier_statistics::SignalSeries;
use ranvier_store::{
    EpochRecord, LogSummary, ModelChange, Pieces, PopulationInfo, Query, Reader, RecordedEvent, Store,
    StoreError, WindowOutput,
};
use serde_json::{Value, json};

/// A selection keeps about so much of the log in memory, so that its readers need not read those commits again.
const MOST_KEPT_BYTES: usize = 8 << 20;

/// A fixed part of a run. It reads the same each time, also while the run goes on.
#[derive(Debug)]
pub struct Selection {
    store: Store,
    log: LogSummary,
    /// Those that overlap the span.
    windows: Vec<Window>,
    /// The commits of the last of those, as far as [`MOST_KEPT_BYTES`] allow.
    last_commits: Vec<WindowOutput>,
    /// The last change of the model before the end of the span.
    change: Option<ModelChange>,
    populations: Vec<usize>,
    span: Range<Step>,
    last_step: Step,
}

/// One of the windows of a selection.
#[derive(Clone, Debug)]
pub struct Window {
    /// It covers the steps after `start`, up to and including `end`.
    pub steps: Range<Step>,
    /// How many spikes the selection's recorded populations have fired in it.
    pub spikes: u64,
}

impl Selection {
    /// The steps of `query` that `log` has committed, for the populations that the query touches.
    pub async fn new(store: Store, log: LogSummary, query: &Query) -> Result<Self, StoreError> {
        let mut selection = Self::without_commits(store, log, query);
        let (mut windows, mut last_commits, mut kept_bytes) = (Vec::new(), VecDeque::new(), 0);
        let mut reader = selection.store.read_commits(&selection.log, selection.span());
        while let Some(commits) = reader.next_batch().await? {
            for commit in commits {
                let spikes = selection.recorded().map(|(index, _)| commit.activity.counts[index]).sum();
                windows.push(Window { steps: commit.start..commit.end(), spikes });
                let output = WindowOutput::from(commit);
                kept_bytes += output.memory_bytes();
                last_commits.push_back(output);
                while kept_bytes > MOST_KEPT_BYTES
                    && let Some(oldest) = last_commits.pop_front()
                {
                    kept_bytes -= oldest.memory_bytes();
                }
            }
        }
        (selection.windows, selection.last_commits) = (windows, last_commits.into());
        selection.change = selection.store.model_in_force(&selection.log, selection.span.end).await?;
        Ok(selection)
    }

    /// Like [`Self::new`], for a caller that needs only its span and its populations. It knows of no
    /// [windows](Self::windows) and no changes of the model, and so takes no memory for them.
    pub fn without_commits(store: Store, log: LogSummary, query: &Query) -> Self {
        let header = log.header();
        let is_asked = |PopulationInfo { neurons, .. }: &PopulationInfo| {
            let touches = |asked: &Range<NeuronId>| asked.start < neurons.end && neurons.start < asked.end;
            query.neurons.as_ref().is_none_or(|ranges| ranges.iter().any(touches))
        };
        let indices = 0..header.populations.len();
        let populations = indices.filter(|&index| is_asked(&header.populations[index])).collect();
        let start = query.steps.start().saturating_sub(1).clamp(header.start(), log.committed());
        let end = (*query.steps.end()).clamp(start, log.committed());
        Self {
            store,
            log,
            windows: Vec::new(),
            last_commits: Vec::new(),
            change: None,
            populations,
            span: start..end,
            last_step: Step::MAX,
        }
    }

    /// Has its signals derived as if the run ended with the `last_step`.
    pub fn ending_with(self, last_step: Step) -> Self {
        Self { last_step, ..self }
    }

    /// The store that it is read from.
    pub fn store(&self) -> &Store {
        &self.store
    }

    /// The summary of the whole run's log.
    pub fn log(&self) -> &LogSummary {
        &self.log
    }

    /// The epoch with which the whole run began.
    pub(crate) async fn first_epoch(&self) -> Result<Option<EpochRecord>, StoreError> {
        self.store.epoch(&self.log, 1).await
    }

    /// The model that held at the end of its span, as it was written.
    pub fn model(&self) -> &Value {
        self.change.as_ref().map_or(&self.log.header().model, |change| &change.model)
    }

    /// The time from which that model held, unless the run began with it.
    pub fn model_changed_at_ms(&self) -> Option<f64> {
        self.change.as_ref().map(|change| self.ms(change.step))
    }

    /// The whole network of that model.
    pub fn network(&self) -> Result<Network, ModelError> {
        Model::from_tree(self.model().clone())?.check_for_reading()
    }

    /// Like a window, it covers the steps after `start`, up to and including `end`.
    pub fn span(&self) -> Range<Step> {
        self.span.clone()
    }

    /// The time at which a step ends.
    pub fn ms(&self, step: Step) -> f64 {
        self.time_grid().ms(step)
    }

    /// Its populations in the model's order, each with its index there.
    pub fn populations(&self) -> impl Iterator<Item = (usize, &PopulationInfo)> {
        self.populations.iter().map(|&index| (index, &self.log.header().populations[index]))
    }

    /// Those of them whose spikes were kept.
    pub fn recorded(&self) -> impl Iterator<Item = (usize, &PopulationInfo)> {
        self.populations().filter(|(_, population)| population.recorded)
    }

    /// The index in the model of the population that holds `neuron`.
    pub fn population_of(&self, neuron: NeuronId) -> usize {
        self.log.header().population_of(neuron)
    }

    /// The windows that it overlaps, each with the span that they have in common.
    pub fn windows(&self) -> impl DoubleEndedIterator<Item = (&Window, Range<Step>)> {
        let windows = self.windows.iter().map(|window| (window, self.common_with(&window.steps)));
        windows.filter(|(_, common)| !common.is_empty())
    }

    /// Calls `visit` with the output of each window that overlaps a part of its span, and with the steps that this window and
    /// the selection have in common.
    pub async fn visit_windows(
        &self,
        span: Range<Step>,
        mut visit: impl FnMut(&WindowOutput, Range<Step>),
    ) -> Result<(), StoreError> {
        let mut visit = |output: &WindowOutput| {
            let common = self.common_with(&output.steps());
            if !common.is_empty() && common.start < span.end && span.start < common.end {
                visit(output, common);
            }
        };
        let kept_from = self.last_commits.first().map_or(span.end, |first| first.start.min(span.end));
        if span.start < kept_from {
            let mut reader = self.store.read_commits(&self.log, span.start..kept_from);
            while let Some(commits) = reader.next_batch().await? {
                commits.into_iter().for_each(|commit| visit(&commit.into()));
            }
        }
        self.last_commits.iter().for_each(visit);
        Ok(())
    }

    fn common_with(&self, steps: &Range<Step>) -> Range<Step> {
        steps.start.max(self.span.start)..steps.end.min(self.span.end)
    }

    /// Its spikes or samples in a part of its span.
    pub fn read<E: RecordedEvent>(&self, span: Range<Step>) -> Reader<E> {
        let neurons = self.populations().map(|(_, population)| population.neurons.clone()).collect();
        let query = Query { steps: span.start + 1..=span.end, neurons: Some(neurons), follow: false };
        self.store.read(self.log.clone(), &query).with_windows(&self.last_commits)
    }

    /// Its recorded signals, without their values.
    pub async fn signals(&self) -> Result<Vec<SignalSeries>, StoreError> {
        let is_chosen = |index| self.populations.binary_search(&index).is_ok();
        let mut all = SignalSeries::list(&self.store, &self.log, self.span(), is_chosen).await?;
        all.iter_mut().for_each(|series| series.cut_to(&(0..self.last_step)));
        Ok(all)
    }

    /// How many spikes it has, for each population of the model. Windows are read only if it cuts them, or if the log
    /// has also counted spikes that were not kept.
    pub(crate) async fn spike_counts(&self) -> Result<Vec<u64>, StoreError> {
        let mut counts = vec![0; self.log.header().populations.len()];
        let is_counted = self.recorded().all(|(_, population)| population.is_wholly_recorded());
        let mut to_read = Vec::<Range<Step>>::new();
        let count = |window: &WindowOutput, common: Range<Step>| {
            if is_counted && common == window.steps() {
                self.recorded().for_each(|(index, _)| counts[index] += window.counts[index]);
            } else {
                let earlier = to_read.pop_if(|earlier| earlier.end == common.start);
                to_read.push(earlier.map_or(common.start, |earlier| earlier.start)..common.end);
            }
        };
        self.visit_windows(self.span(), count).await?;
        for span in to_read {
            let mut reader = self.read::<Spike>(span);
            while let Some(batch) = next_pieces(&mut reader).await? {
                batch.events.iter().flatten().for_each(|spike| counts[self.population_of(spike.neuron)] += 1);
            }
        }
        Ok(counts)
    }

    pub(crate) fn time_grid(&self) -> TimeGrid {
        self.log.header().time_grid()
    }

    /// The metadata that every exported file has. The spikes alone do not show the silent neurons or the span of time.
    /// It describes the populations whose spikes were kept, and those of which the file has samples, by their indices.
    pub(crate) fn provenance(&self, has_samples: impl Fn(usize) -> bool) -> Value {
        let header = self.log.header();
        let populations = self.populations().filter(|(index, it)| it.recorded || has_samples(*index));
        let populations =
            populations.map(|(_, PopulationInfo { name, neurons, recorded, recorded_part, .. })| {
                let mut population =
                    json!({ "name": name, "first_neuron": neurons.start, "size": neurons.len() });
                recorded_part.iter().for_each(|part| population["recorded_part"] = json!(part));
                if !recorded {
                    population["spikes_recorded"] = json!(false);
                }
                population
            });
        json!({
            "version": header.version,
            "model": self.model()["name"],
            "model_changed_at_ms": self.model_changed_at_ms(),
            "seed": header.seed,
            "trial": header.trial,
            "dt_ms": header.dt_ms,
            "from_ms": self.ms(self.span.start),
            "to_ms": self.ms(self.span.end),
            "committed_ms": self.ms(self.log.committed()),
            "spike_digest": self.log.totals().digest,
            "parent": header.parent.as_ref().map(|parent| &parent.location),
            "populations": populations.collect::<Vec<_>>(),
        })
    }
}

/// A reader's next events. It decodes millions without a wait, so this yields first, and a signal can end the export.
pub(crate) async fn next_pieces<E: RecordedEvent>(
    reader: &mut Reader<E>,
) -> Result<Option<Pieces<E>>, StoreError> {
    tokio::task::yield_now().await;
    reader.next_pieces().await
}
