//! Whether the run log can be believed about which run is current. One of format 4 has no copies of its records, so it can lose
//! the record of a `restore` without a trace.

use futures::future::try_join_all;

use super::Runs;
use super::log::Tip;
use crate::layout::{PROVENANCE, name_in, parse_record_name};
use crate::{Result, RunId, Store, StoreError};

/// By so much the difference between the dates of two objects may be wrong.
const DATE_ERROR_MS: u64 = 2000;

impl Runs {
    /// Whether the record of a restore could be lost without a trace in the run log.
    fn needs_confirming(&self) -> bool {
        !self.is_confirmed && !self.is_in_doubt && !self.retired.is_empty() && self.tip != Tip::default()
    }
}

impl Store {
    /// Fails if the current run could be among those that these `runs` call retired.
    pub fn check_current_is_known(&self, runs: &Runs) -> Result<()> {
        self.check_is_certain(runs)?;
        if runs.needs_confirming() {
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
            let since = recorded + DATE_ERROR_MS..written + DATE_ERROR_MS;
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

    /// Records what so far only the files show, since one of them may be lost: that a deleted run has been put back.
    pub(crate) async fn record_what_is_found(&self) -> Result<()> {
        self.change_runs(|_| Ok(())).await.map(drop)
    }
}
