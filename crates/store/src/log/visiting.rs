//! Passing over all records of a log, however long it is, while only a few are in memory.

use super::{History, LogFold, LogSummary, Record};
use crate::{LogViolation, Result, Store};

/// Shows each record to a function before it is applied.
struct Visit<F> {
    summary: LogSummary,
    visit: F,
}

impl<F: FnMut(&Record)> LogFold for Visit<F> {
    fn summary(&self) -> &LogSummary {
        &self.summary
    }

    fn summary_mut(&mut self) -> &mut LogSummary {
        &mut self.summary
    }

    fn apply(&mut self, record: Record) -> Result<(), LogViolation> {
        self.check(&record)?;
        (self.visit)(&record);
        self.summary.apply(record)
    }
}

impl Store {
    /// Calls `visit` with each record of `log` after the header, in order. A commit comes as it was written, and any repair
    /// of it comes later.
    pub async fn visit_records(&self, log: &LogSummary, visit: impl FnMut(&Record)) -> Result<()> {
        self.read_again(log, &mut Visit { summary: LogSummary::new(log.header.clone()), visit }).await
    }

    /// All epochs and windows of `log`, in memory.
    pub async fn history_of(&self, log: &LogSummary) -> Result<History> {
        let mut history = History::new(log.header().clone());
        self.read_again(log, &mut history).await?;
        Ok(history)
    }

    /// Applies the records of `log` to a `fold` that has only its header. It fails if a copy has taken the log's place.
    pub(super) async fn read_again(&self, log: &LogSummary, fold: &mut impl LogFold) -> Result<()> {
        self.read_through(fold, log.records()).await?;
        if fold.summary().bookmark() == log.bookmark() { Ok(()) } else { Err(self.gone()) }
    }
}
