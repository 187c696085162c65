//! The model that a run passes on to new ones.

use ranvier_model::{Model, StateAssignment, Step};
use serde_json::Value;

use super::{LogSummary, ModelHistory};
use crate::{Result, Store};

impl Store {
    /// As [`ModelHistory::model_for_new_runs`], with a controller's edits. It also gives the step after which that model holds,
    /// unless that is the run's start.
    pub async fn model_for_new_runs(&self, log: &LogSummary, end: Step) -> Result<(Value, Option<Step>)> {
        let (change, mut history) =
            (self.model_in_force(log, end).await?, ModelHistory::new(log.header().clone()));
        if change.as_ref().is_some_and(|change| has_assignments(&change.model)) {
            self.read_through(&mut history, log.records()).await?;
        }
        Ok((history.for_new_runs(end, change.as_ref().map(|it| &it.model)), change.map(|it| it.step)))
    }
}

impl ModelHistory {
    /// The latest model from before the step `end`, without the run's own inputs, and without the assignments that came
    /// with a change at their very time. Those set a variable before a stage, and are nothing that another run should repeat.
    pub fn model_for_new_runs(&self, end: Step) -> Value {
        self.for_new_runs(end, None)
    }

    /// The same for a model that has been `edited` since.
    fn for_new_runs(&self, end: Step, edited: Option<&Value>) -> Value {
        let (mut latest, mut between_stages) = (&self.header().model, Vec::new());
        for change in self.changes().iter().filter(|change| change.step < end) {
            let mut new = assignments(&change.model);
            new.retain(|(_, it)| it.step == change.step);
            let earlier = if new.is_empty() { Vec::new() } else { assignments(latest) };
            between_stages.extend(new.into_iter().filter(|it| !earlier.contains(it)));
            latest = &change.model;
        }
        let mut model = edited.unwrap_or(latest).clone();
        let mut meanings =
            if between_stages.is_empty() { Vec::new() } else { assignments(&model) }.into_iter();
        for population in model.get_mut("populations").and_then(Value::as_array_mut).into_iter().flatten() {
            if let Some(Value::Array(own)) = population.get_mut("assignments") {
                own.retain(|_| meanings.next().is_none_or(|it| !between_stages.contains(&it)));
            }
        }
        if !self.header().tells_own_inputs() {
            Model::keep_fired_spikes(&mut model);
            // Nor does such a run tell whether the script of a front has drawn lists or values, so it may have.
            if ["NEST", "PyNN"].iter().any(|&front| model["name"] == front) {
                model["drawn_with_seed"] = self.header().seed.into();
            }
        }
        Model::remove_inputs(&mut model);
        model
    }
}

/// Whether its populations have any that are not marked as a run's own.
fn has_assignments(model: &Value) -> bool {
    let populations = model["populations"].as_array().into_iter().flatten();
    populations.filter_map(|it| it["assignments"].as_array()).flatten().any(|it| it["this_run_only"] != true)
}

/// What they mean, as they are written, each with the index of its population. A model that cannot be checked has none.
fn assignments(model: &Value) -> Vec<(usize, StateAssignment)> {
    let checked =
        has_assignments(model).then(|| Model::with_unread_lists(model.clone()).checked_assignments());
    let populations = checked.into_iter().flatten().flatten().enumerate();
    populations.flat_map(|(index, own)| own.into_iter().map(move |it| (index, it))).collect()
}
