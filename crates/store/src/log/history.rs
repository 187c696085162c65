//! The whole log in memory, for those who ask of all epochs and windows at random. Whoever passes over them uses
//! [`Store::visit_records`](crate::Store::visit_records) or [`Store::read_commits`](crate::Store::read_commits).

use std::ops::Deref;

use ranvier_model::Step;

use super::summary::check_recomputed;
use super::{Activity, Commit, EpochRecord, LogFold, LogSummary, ModelHistory, Record, RunHeader};
use crate::LogViolation;

/// The whole content of a durable prefix of the log: its [`ModelHistory`], and every epoch and window.
#[derive(Clone, Debug, PartialEq)]
pub struct History {
    models: ModelHistory,
    epochs: Vec<EpochRecord>,
    commits: Vec<Commit>,
}

impl History {
    /// The history of a run that has just been created.
    pub fn new(header: RunHeader) -> Self {
        Self { models: ModelHistory::new(header), epochs: Vec::new(), commits: Vec::new() }
    }

    /// All epochs, oldest first.
    pub fn epochs(&self) -> &[EpochRecord] {
        &self.epochs
    }

    /// All windows, in order and without gaps, with any repairs applied.
    pub fn commits(&self) -> &[Commit] {
        &self.commits
    }

    /// The window whose last step is `end`.
    pub fn commit_ending(&self, end: Step) -> Option<&Commit> {
        self.position(end).map(|position| &self.commits[position])
    }

    /// Whether a window that was computed again came out as it was committed.
    pub fn check_recomputed(&self, end: Step, activity: &Activity) -> Result<(), LogViolation> {
        check_recomputed(self.commit_ending(end), end, activity)
    }

    fn position(&self, end: Step) -> Option<usize> {
        self.commits.binary_search_by_key(&end, Commit::end).ok()
    }
}

impl LogFold for History {
    fn summary(&self) -> &LogSummary {
        &self.models.summary
    }

    fn summary_mut(&mut self) -> &mut LogSummary {
        &mut self.models.summary
    }

    fn check(&self, record: &Record) -> Result<(), LogViolation> {
        if let Record::Repair(repair) = record {
            self.check_recomputed(repair.spikes.end, &repair.activity)?;
        }
        self.models.summary.check(record)
    }

    fn apply(&mut self, record: Record) -> Result<(), LogViolation> {
        self.check(&record)?;
        self.models.apply(record.clone())?;
        match record {
            Record::Header(_) => unreachable!("refused above"),
            Record::Epoch(epoch) => self.epochs.push(epoch),
            Record::Commit(commit) => self.commits.push(commit),
            Record::Change(_) => {}
            Record::Repair(repair) => {
                let position = self.position(repair.spikes.end).expect("checked above");
                self.commits[position].replace_parts(repair);
            }
        }
        Ok(())
    }
}

impl Deref for History {
    type Target = ModelHistory;

    fn deref(&self) -> &ModelHistory {
        &self.models
    }
}

impl From<History> for LogSummary {
    fn from(history: History) -> Self {
        history.models.summary
    }
}
