//! Runs that are in a store though the run log does not say so. They are of an older format, or have been copied here or put
//! back, or the records that named them are lost.

use std::collections::BTreeSet;

use futures::future::{try_join, try_join_all};

use super::{Kept, RetiredRun, Runs};
use crate::ends::OF_INPUTS;
use crate::layout::{PROVENANCE, header_key, record_copy_key, record_key};
use crate::{Result, RunId, Store};

struct Unrecorded {
    id: RunId,
    /// How many records follow its header, up to 2.
    records: u8,
    has_old_format: bool,
}

impl Store {
    /// Adds to `runs` those that have been `found` by their headers. If there is no current run and only one is added, it is the
    /// current one. `None` if the run log has grown since it was read.
    pub(super) async fn with_unrecorded(
        &self,
        mut runs: Runs,
        found: BTreeSet<RunId>,
        old: Option<RunId>,
    ) -> Result<Option<Runs>> {
        let unnamed = found.into_iter().filter(|run| !runs.has(*run) && !runs.deleting.contains(run));
        let looks: Vec<_> = unnamed.map(|run| self.unrecorded(&runs, run, old)).collect();
        let mut found = Vec::from_iter(try_join_all(looks).await?.into_iter().flatten());
        if found.is_empty() {
            return Ok(Some(runs));
        }
        if self.exists(&runs.tip.next_key()).await? {
            return Ok(None);
        }
        self.check_run_log_is_one(runs.tip).await?;
        found.sort_by_key(|run| run.records);
        runs.is_in_doubt |= match (runs.current, &found[..]) {
            (Some(current), _) => self.may_any_have_replaced(current, &found, &runs).await?,
            // Before format 4, a launch that had lost its place could write a record 1, but never a record 2.
            (None, [others @ .., furthest]) => {
                others.iter().any(|it| it.records == furthest.records || it.records > 0 && !it.has_old_format)
            }
            (None, []) => false,
        };
        for run in &found {
            runs.is_outdated |= runs.deleted.remove(&run.id) && !runs.is_in_doubt;
            runs.drafts.remove(&run.id);
        }
        if runs.is_in_doubt {
            runs.retire_current();
        } else if runs.current.is_none() {
            runs.current = found.pop().map(|run| run.id);
        }
        for run in found {
            runs.retired.push(RetiredRun { kept: Kept::Unchecked, ..runs.newly_retired(run.id) });
        }
        Ok(Some(runs))
    }

    /// Fails if nothing tells which of these `runs` is current.
    pub(crate) fn check_is_certain(&self, runs: &Runs) -> Result<()> {
        if !runs.is_in_doubt {
            return Ok(());
        }
        let all = Vec::from_iter(runs.all().map(|run| run.to_string())).join(" and ");
        let deletion = runs.headless.map(|run| {
            format!(". If its current run was deleted while it was full, give `ranvier remove {self} --current {run}` again once there is room")
        });
        Err(self.unfit(format!(
            "it holds the runs {all}, and nothing tells which is current, as when one store is copied over another or \
             the run log has lost its end; choose one with `ranvier restore {self} RUN`{}",
            deletion.unwrap_or_default()
        )))
    }

    /// `None` unless the run has begun.
    async fn unrecorded(&self, runs: &Runs, id: RunId, old: Option<RunId>) -> Result<Option<Unrecorded>> {
        let (first, second) =
            try_join(self.exists(&record_key(id, 1)), self.exists(&record_key(id, 2))).await?;
        // One that has been put back may have lost its second record since.
        let may_lack_it = first && !second && runs.deleted.contains(&id);
        let has_more = may_lack_it
            && (self.exists(&record_key(id, 3)).await? || self.exists(&record_copy_key(id, 2)).await?);
        let records = if second || has_more { 2 } else { u8::from(first) };
        let has_begun = if runs.deleted.contains(&id) {
            // Late calls can add a header and a record. And the header that was listed may have been deleted since.
            records == 2 && (self.exists(&header_key(id)).await? || self.old_run().await? == Some(id))
        } else {
            records > 0 || old == Some(id)
        };
        // A draft has records before it is current, but no launch is recorded for it until then.
        if !has_begun || runs.drafts.contains(&id) && !self.was_launched(id).await? {
            return Ok(None);
        }
        Ok(Some(Unrecorded { id, records, has_old_format: self.has_old_format(id).await? }))
    }

    /// Whether a record that is lost with its copy may have begun one of the runs that were `found`. It cannot have begun one
    /// that is older than the `current` one, as are those that a mirror has kept.
    async fn may_any_have_replaced(&self, current: RunId, found: &[Unrecorded], runs: &Runs) -> Result<bool> {
        for run in found {
            if run.records == 0 || run.has_old_format || runs.deleted.contains(&run.id) {
                continue;
            }
            // The release of format 4 did not record its drafts.
            if !self.was_launched(run.id).await? && !runs.is_confirmed {
                continue;
            }
            match try_join(self.launched_unix_ms(run.id), self.launched_unix_ms(current)).await? {
                (Some(theirs), Some(ours)) if theirs < ours => {}
                (None, None) => {}
                _ => return Ok(true),
            }
        }
        Ok(false)
    }

    /// Whether a launch has left any trace beside the log. A draft gets a script's last inputs before it is current.
    async fn was_launched(&self, run: RunId) -> Result<bool> {
        Ok(self.names_of(run, PROVENANCE).await?.iter().any(|name| !name.contains(OF_INPUTS)))
    }

    async fn launched_unix_ms(&self, run: RunId) -> Result<Option<u64>> {
        Ok(self.provenance(run).await?.launches.first().map(|launch| launch.unix_ms))
    }
}
