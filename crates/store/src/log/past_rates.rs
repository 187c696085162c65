//! The recent past of a run's `refractory_source`s, by which a change or a fork is judged.

use ranvier_model::{Model, Step};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::LogSummary;
use crate::{Result, Store};

/// What a run's `refractory_source`s were like for a while.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PastRates {
    /// The step after which they were so.
    pub since: Step,
    /// A model that has only them.
    pub model: Value,
}

impl Store {
    /// All that still act on the state that `log` has committed, the oldest first. Some may be those of its parent.
    pub async fn past_rates(&self, log: &LogSummary) -> Result<Vec<PastRates>> {
        let header = log.header();
        let mut inherited = header.parent.iter().flat_map(|parent| &parent.past_rates).rev();
        let (mut found, mut end, mut remembered) = (Vec::new(), log.committed(), 1);
        while end > log.committed().saturating_sub(remembered) {
            let change = self.change_in_force(log, end).await?.filter(|change| change.step < end);
            let (since, model) = match &change {
                Some(change) => (change.step, &change.model),
                None if end > header.start() => (header.start(), &header.model),
                None => match inherited.next() {
                    Some(past) => (past.since, &past.model),
                    None => break,
                },
            };
            let Some((sources, steps)) = Model::refractory_sources_of(model) else { break };
            found.insert(0, PastRates { since, model: json!(sources) });
            (end, remembered) = (since, remembered.max(steps));
        }
        Ok(found)
    }
}
