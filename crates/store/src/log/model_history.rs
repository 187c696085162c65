//! What it takes to compute a run again, apart from its windows, which are read as they are needed.

use std::ops::Deref;

use super::{LogFold, LogSummary, ModelChange, Record, RunHeader};
use crate::{LogViolation, Result, Store};

/// A [`LogSummary`], and every model that the run has had. Its size does not grow with the windows or the epochs.
#[derive(Clone, Debug, PartialEq)]
pub struct ModelHistory {
    pub(super) summary: LogSummary,
    changes: Vec<ModelChange>,
}

impl ModelHistory {
    /// Those of a run that has just been created.
    pub fn new(header: RunHeader) -> Self {
        Self { summary: LogSummary::new(header), changes: Vec::new() }
    }

    /// The changes of the model, oldest first. Of several at one step, only the last is here.
    pub fn changes(&self) -> &[ModelChange] {
        &self.changes
    }
}

impl Store {
    /// The models of `log`. If it has more than one, this passes over all records.
    pub async fn model_history(&self, log: &LogSummary) -> Result<ModelHistory> {
        if log.change().is_none() {
            return Ok(ModelHistory { summary: log.clone(), changes: Vec::new() });
        }
        let mut models = ModelHistory::new(log.header().clone());
        self.read_again(log, &mut models).await?;
        Ok(ModelHistory { summary: log.clone(), ..models })
    }
}

impl LogFold for ModelHistory {
    fn summary(&self) -> &LogSummary {
        &self.summary
    }

    fn summary_mut(&mut self) -> &mut LogSummary {
        &mut self.summary
    }

    fn apply(&mut self, record: Record) -> Result<(), LogViolation> {
        let change = if let Record::Change(change) = &record { Some(change.clone()) } else { None };
        self.summary.apply(record)?;
        if let Some(change) = change {
            self.changes.pop_if(|earlier| earlier.step == change.step);
            self.changes.push(change);
        }
        Ok(())
    }
}

impl Deref for ModelHistory {
    type Target = LogSummary;

    fn deref(&self) -> &LogSummary {
        &self.summary
    }
}
