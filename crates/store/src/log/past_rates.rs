//! The recent past of a run's `refractory_source`s, which they need to keep their rates after a change or a fork.

use std::ops::Range;

use ranvier_model::{Model, RunPast, SourceStage, Step};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{LogSummary, ModelChange};
use crate::{Result, Store};

/// What a run's `refractory_source`s were like for a while.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PastRates {
    /// They were so in the steps `(start, end]`.
    pub steps: Range<Step>,
    /// The last step in which a spike of those steps can keep a neuron dead.
    pub dead_through: Step,
    /// A model that has only them.
    pub model: Value,
}

impl PastRates {
    /// `None` if the `model` has no such source.
    pub(super) fn of(model: &Value, steps: Range<Step>) -> Option<Self> {
        let (sources, dead_steps) = Model::refractory_sources_of(model)?;
        Some(Self { dead_through: steps.end.saturating_add(dead_steps), steps, model: json!(sources) })
    }

    fn stages(self) -> Option<Vec<SourceStage>> {
        Some(Model::from_tree(self.model).ok()?.check_populations().ok()?.source_stages(self.steps).collect())
    }
}

impl Store {
    /// What still acts of the run's history after a committed `step`.
    pub async fn run_past(&self, log: &LogSummary, step: Step) -> Result<RunPast> {
        let sources = self.past_rates(log, step).await?.into_iter().filter_map(PastRates::stages).flatten();
        Ok(RunPast {
            sources: sources.collect(),
            has_coarse_sums: log.header().has_coarse_sums(),
            has_old_failures: log.header().has_old_failures(),
            has_old_lists: log.header().numerics <= 8,
            has_one_source_group: log.header().numerics <= 7,
            frozen_in_old_parent: log.header().parent.as_ref().and_then(|it| it.frozen.clone()),
        })
    }

    /// How the sources have fired, as it is saved. Some may be the parent's. The latest is always there, since it says where
    /// the past ends.
    pub(super) async fn past_rates(&self, log: &LogSummary, step: Step) -> Result<Vec<PastRates>> {
        let (header, mut own, mut end) = (log.header(), Vec::new(), step);
        if Model::refractory_sources_of(&header.model).is_none() {
            return Ok(own);
        }
        while end > header.start() {
            let Some(ModelChange { step: since, model, dead_through, .. }) =
                self.change_in_force(log, end).await?.filter(|change| change.step < end)
            else {
                own.extend(PastRates::of(&header.model, header.start()..end));
                break;
            };
            own.extend(PastRates::of(&model, since..end));
            if dead_through <= Some(step) {
                break;
            }
            end = since;
        }
        let inherited = header.parent.iter().flat_map(|parent| &parent.past_rates).cloned();
        let all = inherited.chain(own.into_iter().rev());
        Ok(all.filter(|past| past.dead_through > step || past.steps.end == step).collect())
    }
}
