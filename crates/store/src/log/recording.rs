//! What a run has recorded at which times. A change of its model may record other things.
//!
//! Readers take what was recorded from the run header. So they are given a log whose header describes their span of time.

use std::ops::Range;
use std::sync::Arc;

use ranvier_model::{Model, ModelError, Population, Step, Trace, View};
use serde_json::Value;

use super::access::damaged;
use super::{LogSummary, ModelChange, PopulationInfo};
use crate::{Result, Store, StoreError};

/// A stretch of a run in which the same things are recorded.
#[derive(Clone, Debug)]
pub struct Recording {
    /// It covers the steps after `start`, up to and including `end`. The last stretch has no end.
    pub steps: Range<Step>,
    /// Whose spikes are kept.
    pub populations: Vec<PopulationInfo>,
    /// One of the models of that stretch.
    pub model: Value,
}

impl Recording {
    /// The populations of its model. It is one of the stretches of this `log`.
    pub fn checked_populations(&self, log: &LogSummary) -> Result<Vec<Population>> {
        populations_of(log, &self.model)
    }

    /// Whether it has a step of this `span`. An empty span counts as its last step.
    pub fn overlaps(&self, span: &Range<Step>) -> bool {
        self.steps.start < span.end.max(1) && span.start.min(span.end.saturating_sub(1)) < self.steps.end
    }
}

/// What must be recorded alike throughout a span, since a reader would otherwise take a gap for silence.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Alike {
    /// The reader lists whatever events there are.
    Nothing,
    /// It counts spikes.
    Spikes,
    /// It also needs each sample.
    Everything,
}

/// Whether two models may record other things.
pub(super) fn records_differ(ours: &Value, theirs: &Value) -> bool {
    fn records<'a>(model: &'a Value, key: &str) -> impl Iterator<Item = &'a Value> {
        model[key].as_array().into_iter().flatten().map(|entry| &entry["record"])
    }
    ["populations", "projections"].iter().any(|key| records(ours, key).ne(records(theirs, key)))
}

impl LogSummary {
    /// The step after which the run records what it does now, unless it has always done so.
    pub fn recorded_since(&self) -> Option<Step> {
        self.change()?.recorded_since
    }
}

impl Store {
    /// The stretches of the run, in order. If there is only one, nothing is read.
    pub async fn recordings(&self, log: &LogSummary) -> Result<Vec<Recording>> {
        let (mut found, mut change, mut end) = (Vec::new(), log.change().cloned(), Step::MAX);
        while let Some(ModelChange { recorded_since: Some(start), model, .. }) = change.take() {
            let populations = populations_of(log, &model)?.iter().map(PopulationInfo::of).collect();
            found.push(Recording { steps: start..end, populations, model });
            (end, change) = (start, self.change_in_force(log, start).await?.filter(|it| it.step < start));
        }
        let header = log.header();
        if end > header.start() {
            found.push(Recording {
                steps: 0..end,
                populations: header.populations.clone(),
                model: header.model.clone(),
            });
        }
        found.reverse();
        found[0].steps.start = 0;
        Ok(found)
    }

    /// The same `log`, whose header says what was recorded at any time in the steps `(start, end]`. It is only for reading.
    pub async fn as_recorded(&self, log: &LogSummary, span: Range<Step>, alike: Alike) -> Result<LogSummary> {
        let mut log = log.clone();
        if log.recorded_since().is_none() {
            return Ok(log);
        }
        let mut stretches = self.recordings(&log).await?;
        let end = span.end.min(log.committed());
        stretches.retain(|stretch| stretch.overlaps(&(span.start.min(end)..end)));
        let differs = |pair: &&[Recording]| match alike {
            Alike::Nothing => false,
            Alike::Spikes => pair[0].populations != pair[1].populations,
            Alike::Everything => true,
        };
        if let Some(pair) = stretches.windows(2).rfind(differs) {
            return Err(StoreError::RecordingChanges(
                log.header().time_grid().ms(pair[1].steps.start).to_string(),
            ));
        }
        let mut all = populations_of(&log, &stretches[0].model)?;
        for stretch in &stretches[1..] {
            all.iter_mut().zip(populations_of(&log, &stretch.model)?).for_each(|(all, more)| join(all, more));
        }
        let header = Arc::make_mut(&mut log.header);
        header.populations = all.iter().map(PopulationInfo::of).collect();
        header.traces = Some(all.into_iter().map(|population| population.traces).collect());
        Ok(log)
    }
}

fn populations_of(log: &LogSummary, model: &Value) -> Result<Vec<Population>> {
    let checked = || Ok::<_, ModelError>(Model::from_tree(model.clone())?.check_populations()?.populations);
    let number = log.change_record().unwrap_or_default();
    checked()
        .map_err(|error| damaged(log.run(), number, format!("follows a model that cannot be read ({error})")))
}

/// Adds what is recorded of a population in a later stretch.
fn join(all: &mut Population, more: Population) {
    if !all.record_spikes {
        (all.record_spikes, all.recorded_part) = (more.record_spikes, more.recorded_part);
    } else if more.record_spikes && all.recorded_part != more.recorded_part {
        let both = all.recorded_part.take().zip(more.recorded_part);
        all.recorded_part = both.map(|(ours, theirs)| View::listed(union(ours.indices(), theirs.indices())));
    }
    for trace in more.traces {
        match all.traces.binary_search_by(|it| it.variable.cmp(&trace.variable)) {
            Ok(at) => {
                let neurons = union(all.traces[at].neurons.iter().copied(), trace.neurons.iter().copied());
                all.traces[at] = Trace { neurons, ..trace };
            }
            Err(at) => all.traces.insert(at, trace),
        }
    }
}

fn union(ours: impl Iterator<Item = u32>, theirs: impl Iterator<Item = u32>) -> Vec<u32> {
    let mut all = Vec::from_iter(ours.chain(theirs));
    all.sort_unstable();
    all.dedup();
    all
}
