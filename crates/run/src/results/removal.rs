//! Removing the runs from a store, unless a machine may still write there.

use ranvier_epoch::{Presence, live_machine, machines_present};
use ranvier_store::{RunId, Store, StoreError};

use crate::{Error, host};

/// What to assume of a machine that has fallen silent without signing off, and that is not known to have ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SilentMachines {
    /// It may be suspended or cut off, and would then find its run gone when it is back.
    MayReturn,
    /// The user knows that it has ended.
    HaveEnded,
}

/// Removes all runs in a store, and tells whether there were any. All else in that place stays. If a `chosen` run is given,
/// this fails unless that is still the current one.
pub async fn remove_runs(
    store: &Store,
    chosen: Option<RunId>,
    silent: SilentMachines,
) -> Result<bool, Error> {
    let current = match store.run_id().await {
        Err(StoreError::DamagedRunLog { .. }) if chosen.is_none() => {
            store.remove_run_log().await?;
            store.run_id().await?
        }
        current => chosen.or(current?),
    };
    if let Some(run) = current {
        refuse_if_in_use(store, run, silent).await?;
    }
    Ok(store.remove_runs(current).await?)
}

/// Fails unless all machines of the run are known to have ended.
pub async fn refuse_if_in_use(store: &Store, run: RunId, silent: SilentMachines) -> Result<(), Error> {
    let look = async || machines_present(store, run, host::unix_ms(), host::state_in(store)).await;
    let is_live = |process| {
        Error::Refused(format!(
            "the run in {store} is live on {process}; stop it first, or use another store"
        ))
    };
    let Some(mut likeliest) = look().await?.into_iter().next() else { return Ok(()) };
    if silent == SilentMachines::HaveEnded {
        store.check_signs_of_life_pass().await.map_err(|error| {
            Error::Refused(format!("cannot tell whether the run is live while no machine can write: {error}"))
        })?;
        return live_machine(store, run, host::state_in(store)).await?.map(is_live).map_or(Ok(()), Err);
    }
    // A machine without a heartbeat is about to write one or to sign off, unless it is paused or dead.
    if !matches!(likeliest, Presence::Heard { .. }) {
        if let Some(process) = live_machine(store, run, host::state_in(store)).await? {
            return Err(is_live(process));
        }
        let Some(still_there) = look().await?.into_iter().next() else { return Ok(()) };
        likeliest = still_there;
    }
    let doubt = match likeliest {
        Presence::Heard { process, is_overdue: false, .. } => return Err(is_live(process)),
        Presence::Heard { process, silence, .. } => format!(
            "the run in {store} was last heard from {process} {} s ago, and may only be paused; if that process has",
            silence.as_secs()
        ),
        Presence::Garbled => format!(
            "a heartbeat of the run in {store} cannot be read, and its machine may only be paused; if all its \
             processes have"
        ),
        Presence::Missing(process) => format!(
            "{process} has not signed off from the run in {store}, and may only be paused; if that process has"
        ),
    };
    Err(Error::Refused(format!("{doubt} ended, give the command `ranvier remove {store} --force`")))
}
