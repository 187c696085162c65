//! The signals that a run has recorded of whole populations, from the partial sums of its ranks.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::{replace, take};
use std::ops::Range;

use ranvier_model::{ExactSum, NeuronId, PopulationSignal, Sample, Step};
use ranvier_store::{LogSummary, Query, Store, StoreError};

use crate::{SignalQuery, SignalTable};

/// One signal of one population, in consecutive bins.
#[derive(Clone, Debug, PartialEq)]
pub struct SignalSeries {
    /// The index of the population.
    pub population: usize,
    /// What it is.
    pub signal: PopulationSignal,
    /// Its bins cover the steps `(start, end]`.
    pub steps: Range<Step>,
    /// One for each bin, once it has been [read](Self::read).
    pub values: Vec<f64>,
    /// The step after which its stretch begins.
    pub(crate) since: Step,
    pub(crate) meets_span: bool,
}

impl SignalSeries {
    /// Those of each population that `is_wanted`, over the whole of each stretch of recording that meets the steps
    /// `(start, end]`. They are in the order of their names, and then of their populations.
    ///
    /// A signal that is defined anew within the `span`, or has a gap, comes once for each stretch.
    pub async fn list(
        store: &Store,
        log: &LogSummary,
        span: Range<Step>,
        is_wanted: impl Fn(usize) -> bool,
    ) -> Result<Vec<Self>, StoreError> {
        let end = span.end.min(log.committed());
        let span = span.start.max(log.header().start()).min(end)..end;
        let mut all = Vec::new();
        for stretch in store.recordings(log).await? {
            let (since, end) =
                (stretch.steps.start.max(log.header().start()), stretch.steps.end.min(log.committed()));
            let meets_span = stretch.overlaps(&span);
            for (population, checked) in stretch.checked_populations(log)?.into_iter().enumerate() {
                let wanted = checked.signals.into_iter().filter(|_| is_wanted(population));
                all.extend(wanted.map(|signal| Self {
                    population,
                    signal,
                    steps: since..end,
                    values: Vec::new(),
                    since,
                    meets_span,
                }));
            }
        }
        all.sort_by(|a, b| a.key().cmp(&b.key()));
        all.dedup_by(|later, earlier| {
            let goes_on = (later.population, &later.signal, later.since)
                == (earlier.population, &earlier.signal, earlier.steps.end);
            earlier.steps.end = if goes_on { later.steps.end } else { earlier.steps.end };
            earlier.meets_span |= goes_on && later.meets_span;
            goes_on
        });
        all.retain(|series| series.meets_span);
        for Self { signal, steps, .. } in &mut all {
            let end = steps.end - steps.end % signal.bin_steps;
            *steps = steps.start.min(end).next_multiple_of(signal.bin_steps)..end;
        }
        Ok(all)
    }

    /// Leaves it the bins that lie wholly in the steps `(start, end]`.
    pub fn cut_to(&mut self, span: &Range<Step>) {
        let (Range { start, end }, bin_steps) = (self.steps.clone(), self.signal.bin_steps);
        let last = (span.end.clamp(start, end) - start) / bin_steps;
        let first = span.start.saturating_sub(start).div_ceil(bin_steps).min(last);
        self.steps = start + first * bin_steps..start + last * bin_steps;
        self.values.truncate(last as usize);
        self.values.drain(..self.values.len().min(first as usize));
    }

    /// Gives those of a [`list`](Self::list) their values.
    pub(crate) async fn read(store: &Store, log: &LogSummary, all: &mut [Self]) -> Result<(), StoreError> {
        let (header, grid) = (log.header(), log.header().time_grid());
        let mut groups = BTreeMap::<_, BTreeMap<NeuronId, (&mut Self, usize, ExactSum)>>::new();
        for series in all.iter_mut().filter(|series| !series.steps.is_empty()) {
            let (Range { start, end }, bin_steps) = (series.steps.clone(), series.signal.bin_steps);
            let group = groups.entry((series.signal.name.clone(), bin_steps, start, end)).or_default();
            series.values = vec![0.0; ((end - start) / bin_steps) as usize];
            group.insert(
                header.populations[series.population].neurons.start,
                (series, 0, ExactSum::default()),
            );
        }
        for ((name, bin_steps, start, end), mut group) in groups {
            let neurons = Some(group.keys().map(|&first| first..first + 1).collect());
            let query = Query { steps: start + 1..=end, neurons, follow: false };
            let mut reader = store.read::<Sample>(log.clone(), &query).of_signal(&name, bin_steps);
            while let Some(batch) = reader.next_batch().await? {
                for Sample { step, neuron, value } in batch.events {
                    let (series, open_bin, sum) =
                        group.get_mut(&neuron).expect("a reader gives what it is asked for");
                    // Samples come in the order of their steps, so only one bin of each series is open.
                    let bin = ((step - start - 1) / bin_steps) as usize;
                    if bin != *open_bin {
                        series.values[replace(open_bin, bin)] = series.signal.value(take(sum), grid);
                    }
                    *sum += ExactSum::of(value);
                }
                // Decoding never yields by itself, so it could not be interrupted otherwise.
                tokio::task::yield_now().await;
            }
            for (series, open_bin, sum) in group.into_values() {
                series.values[open_bin] = series.signal.value(sum, grid);
            }
        }
        Ok(())
    }

    /// The step after which its first bin begins, and the last step of each.
    pub fn edges(&self) -> impl Iterator<Item = Step> {
        (self.steps.start..=self.steps.end).step_by(self.signal.bin_steps as usize)
    }

    /// A series without values that follows from this one.
    pub(crate) fn renamed(&self, name: String, unit: &str, bin_steps: Step) -> Self {
        let signal = PopulationSignal { name, unit: unit.into(), bin_steps, ..self.signal.clone() };
        Self { signal, steps: self.steps.clone(), values: Vec::new(), ..*self }
    }

    fn key(&self) -> (&str, usize) {
        (&self.signal.name, self.population)
    }
}

impl SignalQuery<'_> {
    /// The recorded signal with this `name`, with its values in those `steps` of its stretch.
    pub(crate) async fn recorded(&self, name: &str, steps: Range<Step>) -> SignalTable {
        let &Self { store, log, chosen, .. } = self;
        let wanted = BTreeSet::from_iter(chosen.concat());
        let is_wanted = |index| chosen.is_empty() || wanted.contains(&index);
        let mut all = SignalSeries::list(store, log, self.span.clone(), is_wanted).await?;
        let mut names =
            Vec::from_iter(all.iter().map(|series| series.signal.name.escape_debug().to_string()));
        names.dedup();
        all.retain(|series| series.signal.name == name);
        if let Some(pair) = all.windows(2).rfind(|pair| pair[0].key() == pair[1].key()) {
            return Err(StoreError::RecordingChanges(log.header().time_grid().ms(pair[1].since).to_string()));
        }
        let (name_of, fix) =
            (|index: usize| &log.header().populations[index].name, "add it to the model, and run that");
        let lacks = |&index: &usize| all.binary_search_by_key(&index, |series| series.population).is_err();
        if all.is_empty() {
            let others =
                if names.is_empty() { String::new() } else { format!(" (only {})", names.join(", ")) };
            return Ok(Err(format!("no signal {name:?} was recorded{others}; {fix}")));
        } else if let Some(&index) =
            chosen.iter().find(|group| group.iter().all(lacks)).and_then(|it| it.first())
        {
            return Ok(Err(format!("no signal {name:?} of {:?} was recorded; {fix}", name_of(index))));
        }
        all.iter_mut().for_each(|series| series.cut_to(&steps));
        SignalSeries::read(store, log, &mut all).await?;
        Ok(Ok(all))
    }
}
