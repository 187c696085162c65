//! The model that a run passes on to new ones.

use ranvier_model::Step;
use serde_json::Value;

use super::{History, LogSummary, ModelChange};
use crate::{Result, Store};

impl Store {
    /// As [`History::model_for_new_runs`], with a controller's edits. It also gives the step after which that model holds,
    /// unless that is the run's start.
    pub async fn model_for_new_runs(&self, log: &LogSummary, end: Step) -> Result<(Value, Option<Step>)> {
        let (change, mut history) =
            (self.model_in_force(log, end).await?, History::new(log.header().clone()));
        if change.as_ref().is_some_and(ModelChange::has_assignments) {
            self.read_through(&mut history, log.records()).await?;
        }
        Ok((history.for_new_runs(end, change.as_ref().map(|it| &it.model)), change.map(|it| it.step)))
    }
}

impl History {
    /// The latest model from before the step `end`, without the assignments that are for `this_run_only`, or that came
    /// with a change at their very time. Those set a variable before a stage, and are nothing that another run should repeat.
    pub fn model_for_new_runs(&self, end: Step) -> Value {
        self.for_new_runs(end, None)
    }

    /// The same for a model that has been `edited` since.
    fn for_new_runs(&self, end: Step, edited: Option<&Value>) -> Value {
        let (mut latest, mut between_stages) = (&self.header().model, Vec::new());
        for change in self.changes().iter().filter(|change| change.step < end) {
            let time_ms = self.header().time_grid().ms(change.step);
            let earlier = Vec::from_iter(assignments(latest));
            between_stages.extend(
                assignments(&change.model)
                    .filter(|it| it.1["time"].as_f64() == Some(time_ms) && !earlier.contains(it)),
            );
            latest = &change.model;
        }
        let mut model = edited.unwrap_or(latest).clone();
        let populations = model.get_mut("populations").and_then(Value::as_array_mut).into_iter().flatten();
        for (index, population) in populations.filter_map(Value::as_object_mut).enumerate() {
            if let Some(Value::Array(own)) = population.get_mut("assignments") {
                own.retain(|it| it["this_run_only"] != true && !between_stages.contains(&(index, it)));
                if own.is_empty() {
                    population.shift_remove("assignments");
                }
            }
        }
        let projections = model.get_mut("projections").and_then(Value::as_array_mut).into_iter().flatten();
        for projection in projections.filter_map(Value::as_object_mut) {
            if let Some(Value::Array(own)) = projection.get_mut("assignments") {
                own.retain(|it| it["this_run_only"] != true);
                if own.is_empty() {
                    projection.shift_remove("assignments");
                }
            }
        }
        model
    }
}

impl ModelChange {
    /// Without any, its model is the one for new runs, and the log need not be read.
    fn has_assignments(&self) -> bool {
        let mut projections = self.model["projections"].as_array().into_iter().flatten();
        assignments(&self.model).next().is_some() || projections.any(|it| it.get("assignments").is_some())
    }
}

/// Each comes with the index of its population.
fn assignments(model: &Value) -> impl Iterator<Item = (usize, &Value)> {
    let populations = model["populations"].as_array().into_iter().flatten().enumerate();
    populations.flat_map(|(index, population)| {
        population["assignments"].as_array().into_iter().flatten().map(move |it| (index, it))
    })
}
