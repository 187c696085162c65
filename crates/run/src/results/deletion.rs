//! Freeing the room of retired runs. The user picks each of them, by its identity or by confirming a list.

use std::collections::BTreeSet;

use ranvier_store::{Consent, RunId, Runs, Store};

use super::commands::command_to_delete;
use super::removal::{Activity, check_has_no_worker, check_is_idle};
use crate::Error;

/// A run whose files take room in a store, and that is not the current one.
#[derive(Clone, Copy, Debug)]
pub struct Deletable {
    /// Its identity.
    pub run: RunId,
    /// What it takes in the store.
    pub bytes: u64,
}

/// One look at a store, from which the user picks the runs to delete. A run that is restored after this look is not deleted.
#[derive(Clone, Debug)]
pub struct Deletion {
    /// The directory that was looked at, whichever takes its name later.
    pub store: Store,
    /// Which runs were current and retired.
    pub runs: Runs,
    /// The retired runs, the latest first, and then those of which only some files are left.
    pub candidates: Vec<Deletable>,
}

impl Deletion {
    /// Looks at a store, and changes nothing.
    pub async fn prepare(store: &Store) -> Result<Self, Error> {
        let store = store.pinned().await?;
        // In this order, a run that begins in between does not pass for the rest of one.
        let (bytes, runs) = (store.bytes_by_run().await?, store.runs().await?);
        let rests = bytes.keys().copied().filter(|&run| !runs.has(run) && !runs.awaits(run));
        let sized = |run| Deletable { run, bytes: bytes.get(&run).copied().unwrap_or_default() };
        let candidates = runs.retired.iter().map(|run| run.id).chain(rests).map(sized).collect();
        Ok(Self { store, runs, candidates })
    }

    /// Whether a list may offer this candidate. Files of a run that was never retired go only if the user names it.
    pub fn may_list(&self, run: RunId) -> bool {
        self.runs.has(run) || self.runs.is_deleted(run)
    }

    /// Deletes the `picked` runs for good. It is no error if one has been deleted already.
    pub async fn carry_out(
        &self,
        picked: &BTreeSet<RunId>,
        consent: Consent,
        activity: Activity,
    ) -> Result<(), Error> {
        let Self { store, runs, candidates } = self;
        let is_known = |run: RunId| {
            runs.has(run)
                || runs.is_deleted(run)
                || runs.is_headless(run)
                || candidates.iter().any(|it| it.run == run)
        };
        if let Some(run) = picked.iter().find(|&&run| !is_known(run)) {
            return Err(Error::Refused(format!(
                "there is no run {run} in {store}, so nothing was deleted; `ranvier status` lists the retired runs"
            )));
        }
        match activity {
            Activity::Respect if consent == Consent::NamedAsCurrent => check_is_idle(store, runs).await?,
            Activity::Respect => check_has_no_worker(store, |run| picked.contains(&run)).await?,
            Activity::Interrupt => {}
        }
        match store.delete_runs(runs, picked, consent).await {
            Err(error) if error.is_full() && consent == Consent::Listed => Err(Error::Refused(format!(
                "{store} is too full to record a deletion, so nothing was deleted; `{}` needs no room",
                command_to_delete(store, picked.iter().copied())
            ))),
            outcome => Ok(outcome?),
        }
    }
}
