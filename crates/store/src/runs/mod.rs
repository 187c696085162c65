//! Which runs a store holds, and which of them is the current one.
//!
//! A store has no compare-and-swap, so this is a second numbered log, the *run log*. Each of its records is made by
//! create-if-absent and holds the whole answer, so a reader needs only the last. The names of a run's objects begin with
//! its identity. So runs lie side by side, and no call for one can touch another, however late it comes.

mod certainty;
mod changing;
mod deletion;
mod log;
mod objects;
mod premise;
mod unbegun;
mod unrecorded;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{MutexGuard, PoisonError};
use std::time::Instant;

use bytes::Bytes;
use futures::future::{try_join, try_join_all, try_join3};
use serde::{Deserialize, Serialize};

pub use self::deletion::Consent;
use self::log::Tip;
use self::premise::Premise;
use crate::layout::{HEADERS, header_key, is_header, owner_of, record_copy_key, record_key};
use crate::{Result, RunId, Store, StoreError};

/// How often the runs are read, if each time one begins between two of the calls.
const MOST_READINGS: usize = 8;

/// The runs in a store.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Runs {
    /// The run that commands mean unless they name another. Only this one is ever taken further.
    pub current: Option<RunId>,
    /// The runs that have been replaced or removed, the latest first.
    pub retired: Vec<RetiredRun>,
    /// Their objects are garbage, unless they have been put back since. Some are launches that never began their run.
    deleted: BTreeSet<RunId>,
    /// Those of the deleted whose headers may still be there. If another has a header, it has been put back.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    deleting: BTreeSet<RunId>,
    /// A launch has written objects for these, and has not begun them. Those that are also deleted have been given up.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    drafts: BTreeSet<RunId>,
    /// What a removal by the release of format 5 saw, until it has deleted the headers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    premise: Option<Premise>,
    /// Whether no lost record can have chosen another current run. The release of format 4 made no copies, and leaves this out.
    #[serde(default, rename = "confirmed", skip_serializing_if = "std::ops::Not::not")]
    is_confirmed: bool,
    /// The record that says so.
    #[serde(skip)]
    tip: Tip,
    /// The run that is current by that record, if its header, the copy of that and its first record are all missing.
    #[serde(skip)]
    pub(crate) headless: Option<RunId>,
    /// Whether nothing tells which run is current. All are then listed as retired.
    #[serde(skip)]
    is_in_doubt: bool,
    /// Whether that record still calls one of these runs deleted, which has been put back since.
    #[serde(skip)]
    is_outdated: bool,
}

/// A run that has been removed, or that another has replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetiredRun {
    /// Its identity.
    pub id: RunId,
    /// How much of it the store has.
    pub kept: Kept,
    /// Whether the user has removed it. Only `restore` then brings it back, and no launch does.
    #[serde(default, rename = "removed", skip_serializing_if = "std::ops::Not::not")]
    pub is_removed: bool,
    /// The number of the record that has retired it, which changes if it is restored and retired again. Earlier releases leave it out.
    #[serde(default)]
    since: u64,
}

/// How much a store has of a retired run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kept {
    /// All that it had committed.
    Whole,
    /// Its log, its lists, its inputs and the state from which it was forked. Only an earlier release has trimmed runs.
    Trimmed,
    /// Its parts are no garbage, but some may be missing: it is being computed again, or no record has named it before.
    Unchecked,
}

impl RetiredRun {
    /// Whether it can be restored without computing anything.
    pub fn is_whole(&self) -> bool {
        self.kept == Kept::Whole
    }
}

impl Runs {
    /// The current run, and then the retired ones.
    pub fn all(&self) -> impl Iterator<Item = RunId> {
        self.current.into_iter().chain(self.retired.iter().map(|run| run.id))
    }

    /// Whether the run is current or retired.
    pub fn has(&self, run: RunId) -> bool {
        self.all().any(|it| it == run)
    }

    /// `None` unless the run is retired.
    pub fn kept_of(&self, run: RunId) -> Option<Kept> {
        self.retired.iter().find(|it| it.id == run).map(|it| it.kept)
    }

    /// The retired runs that a launch with `--overwrite` may bring back.
    pub fn replaced(&self) -> impl Iterator<Item = &RetiredRun> {
        self.retired.iter().filter(|run| !run.is_removed)
    }

    /// Whether the run log calls the run current, though it has lost its header and its first record, or all its files.
    pub fn is_headless(&self, run: RunId) -> bool {
        self.headless == Some(run)
    }

    /// Whether any objects that the run still has are garbage.
    pub fn is_deleted(&self, run: RunId) -> bool {
        self.deleted.contains(&run)
    }

    /// Whether the run is current, retired, deleted or a draft.
    pub(crate) fn knows(&self, run: RunId) -> bool {
        self.has(run) || self.deleted.contains(&run) || self.drafts.contains(&run)
    }

    /// Whether its deletion has got past its header and the copy of that. If either is there now, it has been put back.
    pub(crate) fn has_lost_its_headers(&self, run: RunId) -> bool {
        self.deleted.contains(&run) && !self.deleting.contains(&run) && !self.drafts.contains(&run)
    }

    /// Whether it is a draft that may still become current.
    pub fn awaits(&self, run: RunId) -> bool {
        self.drafts.contains(&run) && !self.deleted.contains(&run)
    }
}

/// What a handle and its clones remember.
#[derive(Debug, Default)]
pub(crate) struct Seen {
    /// What they have last read.
    runs: Runs,
    /// The current run by the last record that they have written.
    begun: Option<RunId>,
    /// The records that they have written and not yet copied, with their keys, by the key of the copy.
    pub uncopied: BTreeMap<String, (String, Bytes)>,
    /// Since when they have been trying to write a heartbeat.
    pub heartbeat_due: Option<Instant>,
}

impl Store {
    /// Reads which runs the store holds.
    pub async fn runs(&self) -> Result<Runs> {
        let runs = self.glance_at_runs().await?;
        self.believe(&runs).await.map(|()| runs)
    }

    /// The same for a caller that will [believe](Store::believe) them beside its next read.
    pub(crate) async fn glance_at_runs(&self) -> Result<Runs> {
        for _ in 0..MOST_READINGS {
            if let Some(runs) = self.read_runs().await? {
                return Ok(runs);
            }
        }
        Err(self.vanished("the last record of the run log"))
    }

    /// `None` if the run log has grown meanwhile, and may explain what else was found.
    async fn read_runs(&self) -> Result<Option<Runs>> {
        let listing = async { Ok(self.backend.list(HEADERS).await?) };
        let (mut runs, names, old) = try_join3(self.recorded_runs(), listing, self.old_run()).await?;
        let headers = names.iter().filter(|name| is_header(name)).filter_map(|name| owner_of(name));
        let found: BTreeSet<_> = headers.chain(old).collect();
        self.undo_void_removal(&mut runs, &found).await?;
        // A store that was too full for a record has deleted retired runs without one. A run that has any file left may
        // just as well be damaged, so it stays retired.
        for RetiredRun { id, .. } in runs.retired.clone() {
            if !found.contains(&id)
                && self.lacks_its_start(id).await?
                && !self.objects_by_run().await?.contains_key(&id)
            {
                runs.retired.retain(|run| run.id != id);
                runs.deleted.insert(id);
            }
        }
        // A launch that has lost its place deletes its header, and its record can still come late to an empty run log.
        if let Some(run) = runs.current.filter(|run| !found.contains(run))
            && self.lacks_its_start(run).await?
        {
            runs.headless = runs.current.take();
            runs.is_in_doubt = !runs.retired.is_empty();
        }
        self.with_unrecorded(runs, found, old).await
    }

    /// Whether the run has neither its header, nor the copy of that, nor its first record.
    async fn lacks_its_start(&self, run: RunId) -> Result<bool> {
        let keys = [header_key(run), record_copy_key(run, 0), record_key(run, 1)];
        Ok(!try_join_all(keys.iter().map(|key| self.exists(key))).await?.contains(&true))
    }

    /// The identity of the current run, unless there is none or this handle is [replacing](Store::replacing) it.
    pub async fn run_id(&self) -> Result<Option<RunId>> {
        Ok(self.runs().await?.current.filter(|&run| Some(run) != self.replaced))
    }

    /// Fails with [`StoreError::RunGone`] if the run has been removed or moved. The handle of a launch also fails, with
    /// [`StoreError::RunRetired`], if it is no longer current. That usually takes two small reads.
    pub async fn confirm(&self, run: RunId) -> Result<()> {
        if try_join(self.is_still_there(run), self.exists(&header_key(run))).await? == (true, true) {
            return Ok(());
        }
        let runs = self.runs().await?;
        match runs.kept_of(run) {
            Some(_) if self.is_of_a_launch => {
                self.check_is_certain(&runs).and(Err(StoreError::RunRetired(self.to_string())))
            }
            _ if runs.has(run) || runs.awaits(run) => Ok(()),
            _ => Err(self.gone()),
        }
    }

    /// The same for a caller that waits for the run to go on, which a retired one does not.
    pub async fn confirm_is_current(&self, run: RunId) -> Result<()> {
        Self { is_of_a_launch: true, ..self.clone() }.confirm(run).await
    }

    /// Whether this handle has last seen `run` as one that it may use, and the run log has not grown since.
    async fn is_still_there(&self, run: RunId) -> Result<bool> {
        let next_key = {
            let runs = &self.seen().runs;
            (runs.current == Some(run) || !self.is_of_a_launch && runs.has(run)).then(|| runs.tip.next_key())
        };
        let Some(key) = next_key else { return Ok(false) };
        Ok(!self.exists(&key).await?)
    }

    /// An object that is missing is no damage, and a write that fails no outage, if the run is gone or trimmed.
    pub(crate) async fn unless_gone(&self, run: RunId, error: StoreError) -> StoreError {
        let is_trimmed = async || {
            self.runs().await.is_ok_and(|it| it.kept_of(run).is_some_and(|kept| kept != Kept::Whole))
        };
        match self.confirm(run).await {
            Ok(()) if matches!(error, StoreError::DamagedPart { .. }) && is_trimmed().await => {
                StoreError::RunTrimmed { location: self.to_string(), run }
            }
            Ok(()) => error,
            Err(other) if error.is_transient() && !other.has_lost_its_run() => error,
            Err(other) => other,
        }
    }

    /// The error for a store in which this handle has just found no current run.
    pub(crate) fn no_run(&self) -> StoreError {
        match self.seen().runs.retired.is_empty() {
            true => StoreError::NoRun(self.to_string()),
            false => StoreError::OnlyRetiredRuns(self.to_string()),
        }
    }

    pub(crate) fn gone(&self) -> StoreError {
        StoreError::RunGone(self.to_string())
    }

    pub(crate) fn seen(&self) -> MutexGuard<'_, Seen> {
        self.seen.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
