//! Reading the conditional deletions that the release of format 5 has recorded. This release writes none.
//!
//! That release deleted the current run in one step, and its record could arrive late. So the record says what the removal had
//! seen, and does not count if the run has been used since. Such a store holds a whole run that its run log calls deleted.

use std::collections::BTreeSet;

use futures::future::OptionFuture;
use serde::{Deserialize, Serialize};

use super::{RetiredRun, Runs};
use crate::layout::{PROBES, header_key, record_key};
use crate::{Result, RunId, Store};

/// The store as such a removal saw it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Premise {
    /// The first of the runs that it deletes.
    pub run: RunId,
    /// The length of that run's log.
    records: u64,
    /// How many versions its note has had.
    notes: u32,
    /// Names an empty object of that run, which the removal has written first. No earlier backup has it.
    ticket: Option<u32>,
    current: RunId,
    retired: Vec<RetiredRun>,
}

impl Store {
    /// Disregards a removal whose premise is void. These runs were `found` by their headers.
    pub(super) async fn undo_void_removal(&self, runs: &mut Runs, found: &BTreeSet<RunId>) -> Result<()> {
        let Some(premise) = runs.premise.clone() else { return Ok(()) };
        if !found.contains(&premise.run) || !self.is_void(&premise).await? {
            return Ok(());
        }
        (runs.premise, runs.is_outdated) = (None, true);
        let current = runs.newly_retired(premise.current);
        for run in [current].into_iter().chain(premise.retired) {
            if runs.deleting.remove(&run.id) && runs.deleted.remove(&run.id) {
                match runs.current {
                    None if run == current => runs.current = Some(run.id),
                    _ => runs.retired.push(run),
                }
            }
        }
        Ok(())
    }

    /// Whether its run still has its header, and lacks the ticket or has got a note or two more records. One may be a late call.
    async fn is_void(&self, premise: &Premise) -> Result<bool> {
        let ticket = premise.ticket.map(|it| premise.run.key(PROBES, &format!("{it:016x}")));
        let has_ticket = OptionFuture::from(ticket.as_deref().map(|key| self.exists(key))).await;
        let is_outdated = has_ticket.transpose()? == Some(false)
            || self.has_note_after(premise.run, premise.notes).await?
            || self.exists(&record_key(premise.run, premise.records.saturating_add(1))).await?;
        // In this order, since the removal deletes the header before the ticket.
        Ok(is_outdated && self.exists(&header_key(premise.run)).await?)
    }
}
