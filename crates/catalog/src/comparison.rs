//! How two runs differ: in what was asked for, and in what came out. Scripts rely on these fields' names.

use std::collections::VecDeque;

use ranvier_model::{Model, Spike, Step};
use ranvier_run::{Error, Results};
use ranvier_store::{LogSummary, ModelChange, Query, Reader, Store, StoreError};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

use crate::CatalogEntry;

/// Two runs side by side. Each pair has the first run's value first.
#[derive(Debug, Serialize)]
pub struct Comparison {
    /// The fields of a [`CatalogEntry`] that differ, each with its pair of values.
    pub fields: Map<String, Value>,
    /// A sentence for each difference in the meaning of their models.
    pub model: Vec<String>,
    /// The pair of mean rates of each population for which they differ. One that a run lacks has `null`.
    pub rates_hz: Map<String, Value>,
    /// Whether their spikes are the same, in the time that both have committed.
    pub spikes: SpikeComparison,
}

/// What the spikes of two runs have in common.
#[derive(Debug, PartialEq, Serialize)]
#[serde(tag = "are", rename_all = "snake_case")]
pub enum SpikeComparison {
    /// All spikes are the same, whether recorded or not.
    Identical,
    /// The recorded spikes are the same, in all the time that both runs have.
    SameAsRecorded {
        /// The start of that time.
        from_ms: f64,
        /// The end of that time.
        to_ms: f64,
    },
    /// The recorded spikes differ.
    Different {
        /// The time of the first recorded spike that only one run has.
        first_at_ms: f64,
    },
    /// The runs have other neurons, steps or recordings, or no time in common.
    NotComparable,
}

impl Comparison {
    /// Reads spikes only if the digests cannot settle it, and then only as far as the first that differs.
    pub async fn of([first, second]: [Store; 2]) -> Result<Self, Error> {
        let logs = [first.existing_summary().await?, second.existing_summary().await?];
        let stores = [first.of_run(logs[0].run()), second.of_run(logs[1].run())];
        let entries =
            [json!(CatalogEntry::at(&stores[0]).await?), json!(CatalogEntry::at(&stores[1]).await?)];
        let mut fields = differing(&entries);
        fields.retain(|name, _| !["store", "run_id", "written_unix_ms"].contains(&name.as_str()));
        let latest = [
            stores[0].model_in_force(&logs[0], Step::MAX).await?,
            stores[1].model_in_force(&logs[1], Step::MAX).await?,
        ];
        Ok(Self {
            fields,
            model: model_differences(&logs, &latest).map_err(std::io::Error::from)?,
            rates_hz: differing(&logs.each_ref().map(|log| json!(Results::of(log).rates_hz))),
            spikes: compare_spikes(&stores, &logs).await?,
        })
    }
}

/// The differences between the models that the runs began with, and then those that came with later changes and
/// inputs, which have led to the `latest` models.
fn model_differences(
    logs: &[LogSummary; 2],
    latest: &[Option<ModelChange>; 2],
) -> serde_json::Result<Vec<String>> {
    let between = |[ours, theirs]: [&Value; 2]| -> serde_json::Result<_> {
        Ok(Model::deserialize(ours)?.differences(&Model::deserialize(theirs)?))
    };
    let at_start = between(logs.each_ref().map(|log| &log.header().model))?;
    let [ours, theirs] = logs.each_ref().map(|log| (log.change_fingerprint(), log.edits()));
    if ours == theirs {
        return Ok(at_start);
    }
    let changes = ["first", "second"].iter().zip(logs).zip(latest).filter_map(|((which, log), latest)| {
        let ms = log.header().time_grid().ms(latest.as_ref()?.step);
        Some(format!("the {which} run's model was changed on the way, last at {ms} ms"))
    });
    let at_end =
        between([0, 1].map(|run| latest[run].as_ref().map_or(&logs[run].header().model, |it| &it.model)))?;
    let later =
        at_end.iter().filter(|line| !at_start.contains(line)).map(|line| format!("in the end, {line}"));
    Ok(at_start.iter().cloned().chain(changes).chain(later).collect())
}

/// The keys of two JSON objects whose values differ.
fn differing([first, second]: &[Value; 2]) -> Map<String, Value> {
    let keys = [first, second].into_iter().filter_map(Value::as_object).flat_map(Map::keys);
    keys.filter(|key| first[key] != second[key])
        .map(|key| (key.clone(), json!([first[key], second[key]])))
        .collect()
}

async fn compare_spikes(stores: &[Store; 2], logs: &[LogSummary; 2]) -> Result<SpikeComparison, StoreError> {
    let [first, second] = logs.each_ref().map(LogSummary::header);
    let whole = |log: &LogSummary| (log.header().start(), log.committed(), log.totals().digest);
    let (start, end) = (first.start().max(second.start()), logs[0].committed().min(logs[1].committed()));
    if first.dt_ms != second.dt_ms || start >= end {
        return Ok(SpikeComparison::NotComparable);
    }
    if whole(&logs[0]) == whole(&logs[1]) {
        return Ok(SpikeComparison::Identical);
    }
    let recorded = async |run: usize| {
        let stretches =
            stores[run].recordings(&logs[run]).await?.into_iter().filter(|it| it.overlaps(&(start..end)));
        let mut stretches = Vec::from_iter(stretches.map(|it| (it.steps.start.max(start), it.populations)));
        stretches.dedup_by(|later, earlier| later.1 == earlier.1);
        Ok::<_, StoreError>(stretches)
    };
    let ours = recorded(0).await?;
    if ours != recorded(1).await? || !ours.iter().flat_map(|it| &it.1).any(|it| it.recorded) {
        return Ok(SpikeComparison::NotComparable);
    }
    let query = Query { steps: start + 1..=end, ..Query::default() };
    let readers = [0, 1].map(|run| stores[run].read(logs[run].clone(), &query));
    let ms = |step| first.time_grid().ms(step);
    Ok(match first_difference(readers).await? {
        Some(step) => SpikeComparison::Different { first_at_ms: ms(step) },
        None => SpikeComparison::SameAsRecorded { from_ms: ms(start), to_ms: ms(end) },
    })
}

async fn first_difference(readers: [Reader<Spike>; 2]) -> Result<Option<Step>, StoreError> {
    let mut streams = readers.map(|reader| (reader, VecDeque::new()));
    loop {
        for (reader, waiting) in &mut streams {
            while waiting.is_empty()
                && let Some(batch) = reader.next_batch().await?
            {
                *waiting = batch.events.into();
            }
        }
        let next = streams.each_mut().map(|(_, waiting)| waiting.pop_front());
        if next[0] != next[1] || next[0].is_none() {
            return Ok(next.iter().flatten().map(|spike| spike.step).min());
        }
    }
}
