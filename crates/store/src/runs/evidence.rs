//! What it takes to be sure that a removal deletes only the runs that were meant.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::future::{OptionFuture, try_join_all, try_join3};
use serde::{Deserialize, Serialize};

use super::log::Tip;
use super::{RetiredRun, Runs};
use crate::age::COARSE_ERROR_MS;
use crate::layout::{PROBES, PROVENANCE, RUN_LOG, header_key, name_in, parse_record_name, record_key};
use crate::{BackendError, Result, RunId, Store, StoreError};

/// What shows that a run has been used.
#[derive(Clone, Debug)]
pub(super) struct Usage {
    records: u64,
    machines: BTreeSet<String>,
    notes: u32,
    note: Option<String>,
}

impl Usage {
    /// What is lacking may have been deleted by another removal.
    fn exceeds(&self, before: &Self) -> bool {
        self.records > before.records
            || self.notes > before.notes
            || !self.machines.is_subset(&before.machines)
            || self.note.is_some() && self.note != before.note
    }
}

/// The store as a removal saw it. Its record can arrive late, when a run has gone on or a backup has been put back.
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

impl Premise {
    pub fn ticket_key(&self) -> Option<String> {
        Some(self.run.key(PROBES, &format!("{:016x}", self.ticket?)))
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
        let (records, machines, (notes, note)) =
            try_join3(self.listed_records(run, 1), self.heartbeat_names(run), self.note(run)).await?;
        Ok(Usage { records, machines: machines.into_iter().collect(), notes, note })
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

    /// Fails if a retired run has been launched since the last record, which only a restore can have allowed. A copy dates its files
    /// anew, and a host's clock may be ahead, so both dates of the launch must say so.
    pub(crate) async fn check_no_restore_is_lost(&self, runs: &Runs) -> Result<()> {
        if !runs.needs_confirming() {
            return Ok(());
        }
        let Some(recorded) = self.backend.modified_unix_ms(&runs.tip.last_key()).await? else {
            return Ok(());
        };
        let launches = self.keys_where(PROVENANCE, |name| parse_record_name(name).is_some()).await?;
        let check = async |run: RunId| {
            let Some(last) = launches.iter().filter(|key| run.owns(name_in(key))).max() else {
                return Ok(());
            };
            let written = self.backend.modified_unix_ms(last).await?.unwrap_or(0);
            let since = recorded + COARSE_ERROR_MS..written + COARSE_ERROR_MS;
            let is_later = !since.is_empty()
                && self.provenance(run).await?.launches.last().is_some_and(|it| since.contains(&it.unix_ms));
            // The release of an older format knows no run log.
            if !is_later || self.has_old_format(run).await? {
                return Ok(());
            }
            Err(self.unfit(format!(
                "its run {run} has been launched since it was retired, so the run log has lost its end; choose the \
                 current run, as with `ranvier restore {self} {run}`"
            )))
        };
        let outcome = try_join_all(Vec::from_iter(runs.retired.iter().map(|it| check(it.id)))).await;
        if outcome.is_err() && self.exists(&runs.tip.next_key()).await? { Ok(()) } else { outcome.map(drop) }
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

    /// For a removal that has `seen` these runs, and is to delete those of the `usages`.
    pub(super) async fn new_premise(
        &self,
        seen: &Runs,
        usages: &[(RunId, Usage)],
    ) -> Result<Option<Premise>> {
        let Some((current, &(run, Usage { records, notes, .. }))) = seen.current.zip(usages.first()) else {
            return Ok(None);
        };
        // In the formats 1 and 2 the header goes last, so it would outlast the ticket.
        let ticket = (!run.is_old()).then_some(self.writer as u32);
        let mut premise = Premise { run, records, notes, ticket, current, retired: seen.retired.clone() };
        if let Some(key) = premise.ticket_key() {
            match self.backend.put(&key, vec![Bytes::new()]).await {
                // The store may be full, or another removal may have emptied it.
                Err(BackendError::Full(_) | BackendError::Transient(_)) => premise.ticket = None,
                outcome => outcome?,
            }
        }
        Ok(Some(premise))
    }

    /// Whether its run still has its header, and lacks the ticket or has got a note or two more records. One may be a late call.
    pub(super) async fn is_void(&self, premise: &Premise) -> Result<bool> {
        let has_ticket =
            OptionFuture::from(premise.ticket_key().as_deref().map(|key| self.exists(key))).await;
        let is_outdated = has_ticket.transpose()? == Some(false)
            || self.has_note_after(premise.run, premise.notes).await?
            || self.exists(&record_key(premise.run, premise.records.saturating_add(1))).await?;
        // In this order, since the removal deletes the header before the ticket.
        Ok(is_outdated && self.exists(&header_key(premise.run)).await?)
    }

    /// Disregards a removal whose premise is void. These runs were `found` by their headers.
    pub(super) async fn undo_outdated_removal(&self, runs: &mut Runs, found: &BTreeSet<RunId>) -> Result<()> {
        if let Some(premise) = runs.premise.clone()
            && found.contains(&premise.run)
            && self.is_void(&premise).await?
        {
            runs.take_back(&Runs {
                current: Some(premise.current),
                retired: premise.retired,
                ..Runs::default()
            });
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
