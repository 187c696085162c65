//! Changes of the model in the course of a run, and finding the model that a step was computed with.

use ranvier_model::{Digest, Network, Step};
use serde_json::{Value, json};

use super::access::damaged;
use super::lineage::{digest_of_text, without_list_files};
use super::recording::records_differ;
use super::{LogSummary, ModelChange, PastRates, Record};
use crate::{Result, Store};

impl ModelChange {
    /// What tells a run's changes through this one from any others, and from none.
    pub fn fingerprint_of(change: Option<&Self>) -> Digest {
        change.map(|change| change.fingerprint).unwrap_or_default()
    }
}

impl LogSummary {
    /// The step after which the latest model holds.
    pub fn model_since(&self) -> Step {
        self.change().map_or(self.header().start(), |change| change.step)
    }
}

impl Store {
    /// The change that would give the steps after the committed one to `model`, which is `network` once checked.
    /// Its lists must be [kept](Store::keep_lists) before it is appended.
    pub async fn next_change(
        &self,
        log: &LogSummary,
        model: Value,
        network: &Network,
    ) -> Result<ModelChange> {
        let step = log.committed();
        let earlier = self.change_in_force(log, step).await?;
        let before = earlier.as_ref().map_or(&log.header().model, |it| &it.model);
        let ended = PastRates::of(before, step..step);
        let recorded_since = records_differ(before, &model).then_some(step);
        let own = digest_of_text(&json!([step, without_list_files(model.clone())]).to_string());
        Ok(ModelChange {
            step,
            recorded_since: recorded_since.or(earlier.as_ref().and_then(|it| it.recorded_since)),
            model,
            lists: network.lists().map(|list| list.id).collect(),
            fingerprint: earlier.as_ref().map(|it| it.fingerprint).unwrap_or_default() + own,
            dead_through: ended.map(|it| it.dead_through).max(earlier.and_then(|it| it.dead_through)),
            calmed_at: None,
            last_model: None,
        })
    }

    /// The change whose model computed `step`, or would compute it. `None` if that is the model of the header.
    pub async fn change_in_force(&self, log: &LogSummary, step: Step) -> Result<Option<ModelChange>> {
        if log.change().is_none_or(|latest| latest.step < step) {
            return Ok(log.change().cloned());
        }
        let Some(commit) = self.commits(log, step.saturating_sub(1)..step).await?.pop() else {
            return Ok(None);
        };
        let Some(number) = self.epoch(log, commit.epoch).await?.and_then(|epoch| epoch.change) else {
            return Ok(None);
        };
        match self.unless_replaced(log, self.record_of(log, number).await).await? {
            Record::Change(change)
                if commit.change_fingerprint.is_some_and(|it| it != change.fingerprint) =>
            {
                Err(damaged(log.run(), number, "is not the change that the later windows were computed with"))
            }
            Record::Change(change) => Ok(Some(change)),
            _ => Err(damaged(log.run(), number, "is not a change")),
        }
    }
}
