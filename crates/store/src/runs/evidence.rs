//! What it takes to be sure that a removal deletes only the runs that were meant.

use std::collections::BTreeSet;

use futures::future::try_join3;
use serde::{Deserialize, Serialize};

use super::log::Tip;
use super::{RetiredRun, Runs};
use crate::layout::{RUN_LOG, header_key, record_key};
use crate::{Result, RunId, Store, StoreError};

/// What shows that a run has been used.
#[derive(Clone, Debug)]
pub(super) struct Usage {
    records: u64,
    machines: BTreeSet<String>,
    note: Option<String>,
}

impl Usage {
    /// What is lacking may have been deleted by another removal.
    fn exceeds(&self, before: &Self) -> bool {
        self.records > before.records
            || !self.machines.is_subset(&before.machines)
            || self.note.is_some() && self.note != before.note
    }
}

/// The store as a removal saw it. Its record can arrive after it has died, when the run has gone on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Premise {
    pub current: RunId,
    /// The length of that run's log.
    records: u64,
    retired: Vec<RetiredRun>,
}

impl Premise {
    pub fn of(seen: &Runs, usages: &[(RunId, Usage)]) -> Option<Self> {
        let (current, usage) = usages.iter().find(|(run, _)| Some(*run) == seen.current)?;
        Some(Self { current: *current, records: usage.records, retired: seen.retired.clone() })
    }
}

impl Runs {
    /// Whether the record of a restore could be lost without a trace in the run log.
    fn needs_confirming(&self) -> bool {
        !self.is_confirmed && !self.is_in_doubt && !self.retired.is_empty() && self.tip != Tip::default()
    }
}

impl Store {
    pub(super) async fn usage(&self, run: RunId) -> Result<Usage> {
        let (records, machines, note) =
            try_join3(self.listed_records(run, 1), self.heartbeat_names(run), self.note(run)).await?;
        Ok(Usage { records, machines: machines.into_iter().collect(), note })
    }

    /// Fails if one of these runs has been used since.
    pub(super) async fn check_is_unused(&self, usages: &[(RunId, Usage)]) -> Result<()> {
        for (run, before) in usages {
            if self.usage(*run).await?.exceeds(before) {
                return Err(StoreError::UsedMeanwhile(self.to_string()));
            }
        }
        Ok(())
    }

    /// Fails if the current run could be among those that these `runs` call retired or deleted.
    pub(super) async fn check_current_is_known(&self, runs: &Runs) -> Result<()> {
        if runs.current.is_none() {
            self.check_holds_no_run(runs).await?;
            self.check_no_removal_is_unfinished().await?;
        }
        if runs.needs_confirming() && !self.dates_vouch_for(runs).await? {
            let run = runs.current.map_or("RUN".into(), |run| run.to_string());
            return Err(StoreError::Unconfirmed { location: self.to_string(), run });
        }
        Ok(())
    }

    /// Whether the dates show that the run log has lost nothing. Those that a copy has given its files show nothing.
    async fn dates_vouch_for(&self, runs: &Runs) -> Result<bool> {
        if !self.backend.file_system().has_lost_no_file(RUN_LOG).await? {
            return Ok(false);
        }
        for run in Vec::from_iter(runs.all()) {
            let log = self.of_run(run).existing_summary().await.ok();
            if let Some(committed_ms) = log
                .and_then(|log| Some(log.last_commit()?.timing.clone()))
                .and_then(|it| it["unix_ms"].as_u64())
                && self.backend.modified_unix_ms(&header_key(run)).await?.is_some_and(|it| it <= committed_ms)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Disregards a removal whose run has since got two more records, and is still `found` by its header. One may be a late call.
    pub(super) async fn undo_outdated_removal(&self, runs: &mut Runs, found: &BTreeSet<RunId>) -> Result<()> {
        if let Some(Premise { current, records, retired }) = runs.premise.clone()
            && found.contains(&current)
            && self.exists(&record_key(current, records.saturating_add(1))).await?
        {
            runs.take_back(&Runs { current: Some(current), retired, ..Runs::default() });
            runs.is_outdated = true;
        }
        Ok(())
    }

    /// Records what so far only the files show, since one of them may be lost: that a run has been put back, or that the run log
    /// of an earlier release is whole.
    pub(crate) async fn record_what_is_found(&self) -> Result<()> {
        let found = self.change_runs(|_| Ok(())).await?;
        if found.needs_confirming() && self.dates_vouch_for(&found).await? {
            let confirm = |runs: &mut Runs| {
                runs.is_confirmed |= runs.tip == found.tip;
                Ok(())
            };
            self.change_runs(confirm).await?;
        }
        Ok(())
    }
}
