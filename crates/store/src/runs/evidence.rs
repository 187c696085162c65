//! What it takes to be sure that a removal deletes only the runs that were meant.

use std::collections::BTreeSet;

use futures::future::try_join3;

use super::Runs;
use super::log::Tip;
use crate::layout::RUN_LOG;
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
        if runs.needs_confirming() && !self.backend.file_system().has_lost_no_file(RUN_LOG).await? {
            let run = runs.current.map_or("RUN".into(), |run| run.to_string());
            return Err(StoreError::Unconfirmed { location: self.to_string(), run });
        }
        Ok(())
    }

    /// Records what so far only the files show, since one of them may be lost: that a run has been put back, or that the run log
    /// of an earlier release is whole.
    pub(crate) async fn record_what_is_found(&self) -> Result<()> {
        let found = self.change_runs(|_| Ok(())).await?;
        if found.needs_confirming() && self.backend.file_system().has_lost_no_file(RUN_LOG).await? {
            let confirm = |runs: &mut Runs| {
                runs.is_confirmed |= runs.tip == found.tip;
                Ok(())
            };
            self.change_runs(confirm).await?;
        }
        Ok(())
    }
}
