//! Where each window is in the log, for those who ask about windows in any order.

use std::ops::Deref;

use ranvier_model::Step;

use super::access::damaged;
use super::{Commit, LogFold, LogSummary, ModelHistory, Record};
use crate::{LogViolation, Result, Store};

/// A [`ModelHistory`], and 24 bytes for each window, however many machines and populations the run has.
#[derive(Clone, Debug, PartialEq)]
pub struct IndexedLog {
    models: ModelHistory,
    windows: Vec<IndexedWindow>,
}

/// What is known of a window without reading its [`Commit`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct IndexedWindow {
    /// It covers the steps after this one.
    pub start: Step,
    /// Its last step.
    pub end: Step,
    /// The number of the record with its commit.
    pub record: u64,
    /// Whether it has any [inputs](Commit::inputs).
    pub has_inputs: bool,
}

impl IndexedLog {
    /// All windows, in order and without gaps.
    pub fn windows(&self) -> &[IndexedWindow] {
        &self.windows
    }

    /// The window that has the step after `step`.
    pub fn window_after(&self, step: Step) -> Option<IndexedWindow> {
        self.windows.get(self.windows.partition_point(|window| window.end <= step)).copied()
    }

    /// The last window that ends at `step` or earlier.
    pub fn last_window_through(&self, step: Step) -> Option<IndexedWindow> {
        self.windows[..self.windows.partition_point(|window| window.end <= step)].last().copied()
    }

    /// Whether a window ends at `step`.
    pub fn ends_window(&self, step: Step) -> bool {
        self.last_window_through(step).is_some_and(|window| window.end == step)
    }
}

impl Store {
    /// Passes over the whole log of a run that must exist.
    pub async fn indexed_log(&self) -> Result<IndexedLog> {
        let empty = |header| IndexedLog { models: ModelHistory::new(header), windows: Vec::new() };
        self.fold_log(empty).await?.ok_or_else(|| self.no_run())
    }

    /// The commit of a `window` of `log`, with any repairs applied.
    pub async fn commit_of(&self, log: &LogSummary, window: IndexedWindow) -> Result<Commit> {
        if let Some(last) = log.last_commit().filter(|last| last.end() == window.end) {
            return Ok(last.clone());
        }
        let reading = async {
            let Record::Commit(mut commit) = self.record_of(log, window.record).await? else {
                return Err(damaged(log.run(), window.record, "is not a commit"));
            };
            self.apply_repairs(log, std::slice::from_mut(&mut commit)).await?;
            Ok(commit)
        };
        self.unless_replaced(log, reading.await).await
    }
}

impl LogFold for IndexedLog {
    fn summary(&self) -> &LogSummary {
        &self.models.summary
    }

    fn summary_mut(&mut self) -> &mut LogSummary {
        &mut self.models.summary
    }

    fn apply(&mut self, record: Record) -> Result<(), LogViolation> {
        let window = match &record {
            Record::Commit(commit) => Some(IndexedWindow {
                start: commit.start,
                end: commit.end(),
                record: self.records(),
                has_inputs: commit.inputs.is_some(),
            }),
            _ => None,
        };
        self.models.apply(record)?;
        self.windows.extend(window);
        Ok(())
    }
}

impl Deref for IndexedLog {
    type Target = ModelHistory;

    fn deref(&self) -> &ModelHistory {
        &self.models
    }
}
