//! The gate through which all runs are deleted: none goes while a machine may still take it further.

use std::time::Instant;

use ranvier_epoch::{Presence, Process, ProcessState, live_machine, machines_present};
use ranvier_store::{Removal, RunId, Scope, Store, StoreError};

use crate::host::knock;
use crate::{Error, host};

/// What to assume of a machine that has fallen silent without signing off, and that is not known to have ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SilentMachines {
    /// It may be suspended or cut off, and would then find its run gone when it is back.
    MayReturn,
    /// The user knows that it has ended.
    HaveEnded,
}

/// Carries out a `removal` if it [may be](check_removal), and tells whether there was anything to delete. All else in that place stays.
pub async fn remove_runs(
    store: &Store,
    removal: &Removal,
    silent: SilentMachines,
    given: Instant,
) -> Result<bool, Error> {
    check_removal(store, removal, silent).await?;
    // The removal itself knows only of uses since it was planned.
    if let Some(run) = removal.current().filter(|_| removal.scope == Scope::All)
        && store.is_used_within(run, given.elapsed()).await
    {
        return Err(StoreError::UsedMeanwhile(store.to_string()).into());
    }
    Ok(store.remove(removal).await?)
}

/// Fails if the current run has come to the store since the command for this `removal` was `given`.
pub async fn check_is_meant(store: &Store, removal: &Removal, given: Instant) -> Result<(), Error> {
    if let Some(run) = removal.current()
        && host::given_at(given).is_before(store, run, &host::this_process(0, store), given.elapsed()).await?
    {
        return Err(Error::Refused(format!(
            "the run in {store} has come there since this command was given, or since its requeued job first began; if \
             you mean it, give the command again yourself"
        )));
    }
    Ok(())
}

/// Fails unless all machines that could take one of its runs further are known to have ended.
pub async fn check_removal(store: &Store, removal: &Removal, silent: SilentMachines) -> Result<(), Error> {
    let scope = if removal.scope == Scope::Retired { " --retired" } else { "" };
    let forced = format!("ranvier remove {store}{scope} --force");
    for &run in &removal.continuable {
        refuse_if_in_use(&store.of_run(run), run, silent, &forced).await?;
    }
    let workers = store.workers::<Process>().await?.into_iter();
    for (_, process) in workers.filter(|(run, _)| removal.scope == Scope::All || removal.runs.contains(run)) {
        let advice = match host::state_in(store)(&process) {
            ProcessState::Running => "stop it first".into(),
            ProcessState::Unknown if silent == SilentMachines::MayReturn => {
                format!("if that process has ended, give the command `{forced}`")
            }
            _ => continue,
        };
        return Err(Error::Refused(format!(
            "{process} is computing a run in {store}, or has a simulation of it open; {advice}"
        )));
    }
    Ok(())
}

/// Does `work` that computes `run` again, and keeps removals away meanwhile.
pub(crate) async fn at_work<T>(
    store: &Store,
    run: RunId,
    work: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    store.mark_work(run, Some(&host::this_process(0, store))).await?;
    let outcome = work.await;
    _ = store.mark_work(run, None::<&Process>).await;
    _ = store.forget_workers(run, host::has_ended).await;
    outcome
}

/// Fails if the current run lives, and would go on after it was retired.
pub async fn check_may_retire(store: &Store) -> Result<(), Error> {
    // Whoever retires a run reports what is wrong with its store.
    if let Ok(Some(run)) = store.run_id().await
        && store.has_old_format(run).await == Ok(true)
        && let Some(process) = live_machine(store, run, host::state_in(store)).await?
    {
        return Err(Error::Refused(format!(
            "the run in {store} is live on {process}, with an earlier release that would not notice that it is retired; \
             stop it first, or use another store"
        )));
    }
    Ok(())
}

/// Fails unless all machines of the run are known to have ended. The command `forced` overrides a doubt about that.
async fn refuse_if_in_use(
    store: &Store,
    run: RunId,
    silent: SilentMachines,
    forced: &str,
) -> Result<(), Error> {
    let look = async || machines_present(store, run, host::unix_ms(), host::state_in(store)).await;
    let is_live = |process| {
        Error::Refused(format!(
            "the run in {store} is live on {process}; stop it first, or use another store"
        ))
    };
    let present = look().await?;
    let Some(mut likeliest) = present.first().cloned() else { return Ok(()) };
    if silent == SilentMachines::HaveEnded {
        store.check_signs_of_life_pass().await.map_err(|error| {
            Error::Refused(format!("cannot tell whether the run is live while no machine can write: {error}"))
        })?;
        let touches = store.all_heartbeat_touches(run).await?;
        watch_and_knock(store, run, present).await?.map(is_live).map_or(Ok(()), Err)?;
        return match store.all_heartbeat_touches(run).await?.is_subset(&touches) {
            true => Ok(()),
            false => Err(Error::Refused(format!(
                "the run in {store} is live, and waits for its store; stop it first"
            ))),
        };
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
            "a heartbeat of the run in {store} cannot be read, and its machine may only be paused or wait for \
             room; if all its processes have"
        ),
        Presence::Missing(process) => format!(
            "{process} has not signed off from the run in {store}, and may only be paused; if that process has"
        ),
    };
    Err(Error::Refused(format!("{doubt} ended, give the command `{forced}`")))
}

/// A machine that shows in the store that it lives, or else says so when it is asked.
async fn watch_and_knock(
    store: &Store,
    run: RunId,
    present: Vec<Presence>,
) -> Result<Option<Process>, Error> {
    let machines = Vec::from_iter(present.into_iter().filter_map(|it| match it {
        Presence::Heard { process, .. } | Presence::Missing(process) => Some(process),
        Presence::Garbled => None,
    }));
    let knocking = async {
        loop {
            match knock::first_to_answer(&machines).await {
                Some(process) => return process.clone(),
                None => tokio::time::sleep(knock::PAUSE).await,
            }
        }
    };
    tokio::select! {
        seen = live_machine(store, run, host::state_in(store)) => Ok(seen?),
        heard = knocking => Ok(Some(heard)),
    }
}
