//! The whole log in memory, for those who look at all of a run.

use std::ops::Deref;

use ranvier_model::Step;

use super::summary::check_recomputed;
use super::{Activity, Commit, EpochRecord, LogFold, LogSummary, ModelChange, Record, RunHeader};
use crate::LogViolation;

/// The whole content of a durable prefix of the log: its [`LogSummary`], and every epoch and window.
#[derive(Clone, Debug, PartialEq)]
pub struct History {
    summary: LogSummary,
    epochs: Vec<EpochRecord>,
    commits: Vec<Commit>,
    changes: Vec<ModelChange>,
}

impl History {
    /// The history of a run that has just been created.
    pub fn new(header: RunHeader) -> Self {
        Self {
            summary: LogSummary::new(header),
            epochs: Vec::new(),
            commits: Vec::new(),
            changes: Vec::new(),
        }
    }

    /// All epochs, oldest first.
    pub fn epochs(&self) -> &[EpochRecord] {
        &self.epochs
    }

    /// All windows, in order and without gaps, with any repairs applied.
    pub fn commits(&self) -> &[Commit] {
        &self.commits
    }

    /// The changes of the model, oldest first. Of several at one step, only the last is here.
    pub fn changes(&self) -> &[ModelChange] {
        &self.changes
    }

    /// The steps of the changes that an epoch names only by the number of their record, as all did before format 3. Nothing
    /// shows whether such a record is the one that the epoch has simulated, or one that a mirror has kept from another branch.
    pub fn unchecked_changes(&self) -> Vec<Step> {
        let mut first_epochs = Vec::from_iter(self.epochs.iter().filter(|it| it.change.is_some()));
        first_epochs.dedup_by_key(|epoch| epoch.change);
        first_epochs.iter().filter(|it| it.change_fingerprint.is_none()).map(|it| it.start).collect()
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
        &self.summary
    }

    fn summary_mut(&mut self) -> &mut LogSummary {
        &mut self.summary
    }

    fn check(&self, record: &Record) -> Result<(), LogViolation> {
        if let Record::Repair(repair) = record {
            self.check_recomputed(repair.spikes.end, &repair.activity)?;
        }
        self.summary.check(record)
    }

    fn apply(&mut self, record: Record) -> Result<(), LogViolation> {
        self.check(&record)?;
        self.summary.apply(record.clone())?;
        match record {
            Record::Header(_) => unreachable!("refused above"),
            Record::Epoch(epoch) => self.epochs.push(epoch),
            Record::Commit(commit) => self.commits.push(commit),
            Record::Change(change) => {
                self.changes.pop_if(|earlier| earlier.step == change.step);
                self.changes.push(change);
            }
            Record::Repair(repair) => {
                let position = self.position(repair.spikes.end).expect("checked above");
                self.commits[position].replace_parts(repair);
            }
        }
        Ok(())
    }
}

impl Deref for History {
    type Target = LogSummary;

    fn deref(&self) -> &LogSummary {
        &self.summary
    }
}

impl From<History> for LogSummary {
    fn from(history: History) -> Self {
        history.summary
    }
}
