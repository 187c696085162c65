//! What `verify` notes of a log while it reads the records one after the other. That takes four bytes for a window.

use std::ops::Range;
use std::sync::Arc;

use ranvier_model::{ListId, Step};

use super::summary::check_recomputed;
use super::{Commit, EpochRecord, LogFold, LogSummary, Record, RunHeader};
use crate::LogViolation;

/// A [`LogSummary`], and what only the whole log shows.
pub(crate) struct LogAudit {
    pub summary: LogSummary,
    pub window_ends: Vec<Step>,
    /// See [`Verification::windows_with_repeats`](crate::Verification::windows_with_repeats).
    pub windows_with_repeats: Vec<Range<Step>>,
    /// See [`Verification::unchecked_changes`](crate::Verification::unchecked_changes).
    pub unchecked_changes: Vec<Step>,
    /// The connection lists of each model, with the step of its change. The header's have none.
    lists: Vec<(Option<Step>, Vec<ListId>)>,
    /// For each handover in the window after the last commit: how many spikes parts it carries, and their last step.
    carried: Vec<(usize, Step)>,
}

impl LogAudit {
    pub fn new(header: Arc<RunHeader>) -> Self {
        Self {
            lists: vec![(None, header.lists.clone())],
            summary: LogSummary::new(header),
            window_ends: Vec::new(),
            windows_with_repeats: Vec::new(),
            unchecked_changes: Vec::new(),
            carried: Vec::new(),
        }
    }

    /// The connection lists of all models of the run, each once.
    pub fn lists(&self) -> Vec<ListId> {
        let mut lists = Vec::new();
        for list in self.lists.iter().flat_map(|(_, lists)| lists) {
            if !lists.contains(list) {
                lists.push(*list);
            }
        }
        lists
    }

    fn note_epoch(&mut self, epoch: &EpochRecord) {
        let follows_change = epoch.change != self.summary.epoch().and_then(|last| last.change);
        if follows_change && epoch.change_fingerprint.is_none() {
            self.unchecked_changes.push(epoch.start);
        }
        match &epoch.carried {
            _ if epoch.members.is_empty() => {}
            Some(carried) => self.carried.push((carried.spikes.len(), carried.end)),
            None => self.carried.clear(),
        }
    }

    /// In format 4, neurons that were replayed could hand over steps that the log [carried](super::CarriedOutput) already. The
    /// window's counts and digests include the repeats, so its parts agree with them. But a commit lists the carried parts first,
    /// and any later part with an event in the carried steps gives the repeat away. A later handover may have carried the
    /// repeats too, so each handover of the window counts.
    fn note_commit(&mut self, commit: &Commit) {
        let has_repeats = self.carried.drain(..).any(|(parts, end)| {
            commit.spikes.shares.iter().flatten().skip(parts).any(|part| part.first_step <= end)
        });
        self.windows_with_repeats.extend(has_repeats.then(|| commit.start..commit.end()));
        self.window_ends.push(commit.end());
    }
}

impl LogFold for LogAudit {
    fn summary(&self) -> &LogSummary {
        &self.summary
    }

    fn summary_mut(&mut self) -> &mut LogSummary {
        &mut self.summary
    }

    /// Whoever reads the commit of a repaired window compares the two. Here that window only has to exist.
    fn check(&self, record: &Record) -> Result<(), LogViolation> {
        if let Record::Repair(repair) = record
            && self.window_ends.binary_search(&repair.spikes.end).is_err()
        {
            check_recomputed(None, repair.spikes.end, &repair.activity)?;
        }
        self.summary.check(record)
    }

    fn apply(&mut self, record: Record) -> Result<(), LogViolation> {
        self.check(&record)?;
        match &record {
            Record::Header(_) => unreachable!("refused above"),
            Record::Epoch(epoch) => self.note_epoch(epoch),
            Record::Commit(commit) => self.note_commit(commit),
            Record::Change(change) => {
                // Of several changes at one step, only the last counts.
                self.lists.pop_if(|(step, _)| *step == Some(change.step));
                self.lists
                    .extend((!change.lists.is_empty()).then(|| (Some(change.step), change.lists.clone())));
            }
            // A window that was computed again has come out as it was committed.
            Record::Repair(repair) => self.windows_with_repeats.retain(|it| it.end != repair.spikes.end),
        }
        self.summary.apply(record)
    }
}
