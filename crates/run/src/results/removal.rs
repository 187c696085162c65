//! Removing a run from its store, unless one of its machines may still write there.

use ranvier_epoch::{Presence, live_machine, machines_present};
use ranvier_model::{ListId, Network};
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

/// Removes the run in a store, and tells whether there was one. All else in that place stays.
pub async fn remove_run(store: &Store, silent: SilentMachines) -> Result<bool, Error> {
    let had_run = remove_run_except(store, &[], None, None, silent).await?;
    store.forget_kept_model().await?;
    Ok(had_run)
}

/// Removes a run that was chosen earlier, and fails if another has taken its place since.
pub async fn remove_chosen_run(store: &Store, run: RunId) -> Result<(), Error> {
    let objects = store.run_objects(&[]).await?.filter(|objects| objects.run() == Some(run));
    let objects = objects.ok_or_else(|| StoreError::RunGone(store.to_string()))?;
    refuse_if_in_use(store, run, SilentMachines::MayReturn).await?;
    store.remove_run(objects).await?;
    Ok(store.forget_kept_model().await?)
}

/// Removes the run in a store, if there is one, so that a run of `network` can take its place. That run's launch must
/// have passed its checks. If it `takes_its_model` from the old run, the same command finds that model after a crash.
/// What has been prepared for the `next` run stays. It fails for any run but the `only` one, if that is given.
pub async fn clear_for(
    store: &Store,
    network: &Network,
    takes_its_model: bool,
    only: Option<RunId>,
    next: Option<RunId>,
) -> Result<(), Error> {
    if takes_its_model {
        // A launch that is refused leaves nothing behind.
        if let Some(run) = store.run_id().await? {
            refuse_if_in_use(store, run, SilentMachines::MayReturn).await?;
        }
        store.keep_model().await?
    } else {
        store.forget_kept_model().await?
    }
    // The model may have been read from this very store, whose copies of its lists may be the only ones.
    let lists: Vec<_> = network.lists().map(|list| list.id).collect();
    remove_run_except(store, &lists, only, next, SilentMachines::MayReturn).await.map(drop)
}

async fn remove_run_except(
    store: &Store,
    lists: &[ListId],
    only: Option<RunId>,
    next: Option<RunId>,
    silent: SilentMachines,
) -> Result<bool, Error> {
    let Some(mut objects) = store.run_objects(lists).await? else { return Ok(false) };
    next.into_iter().for_each(|next| objects.spare(next));
    // A long run takes a while to list, so this comes second, just before the first deletion.
    if let Some(run) = objects.run() {
        if only.is_some_and(|only| only != run) {
            return Err(StoreError::OtherRun(store.to_string()).into());
        }
        refuse_if_in_use(store, run, silent).await?;
    }
    store.remove_run(objects).await?;
    Ok(true)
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

/// Whether two stores are one, however they were named.
pub fn is_same_place(a: &Store, b: &Store) -> bool {
    host::real_place(&a.to_string()) == host::real_place(&b.to_string())
}
