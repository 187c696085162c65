//! Removing the current run of a store, which only retires it. A live run that is removed stops, and `restore` brings it back.
//! So the refusals here only spare the user an interruption, and no run is lost if one of them is missed.

use ranvier_epoch::{Presence, Process, ProcessState, live_machine, machines_present};
use ranvier_store::{RunId, Runs, Store};

use super::commands::{command_on, command_to_delete};
use crate::{Error, host};

/// What to do about a run on which some process seems to be at work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    /// Refuse the command.
    Respect,
    /// Carry it out. The process ends when it next looks at the store.
    Interrupt,
}

/// Retires the current one of the runs that were `seen`, and marks all as removed. It deletes nothing.
pub async fn remove(store: &Store, seen: &Runs, activity: Activity) -> Result<(), Error> {
    if activity == Activity::Respect {
        check_is_idle(store, seen).await?;
    }
    check_may_retire(store).await?;
    match store.remove(seen).await {
        Err(error) if error.is_full() => Err(Error::Refused(advice_for_a_full_store(store, seen))),
        outcome => Ok(outcome.map(drop)?),
    }
}

fn advice_for_a_full_store(store: &Store, seen: &Runs) -> String {
    let retired = (!seen.retired.is_empty()).then(|| {
        format!(
            "`{}` deletes its retired runs for good",
            command_to_delete(store, seen.retired.iter().map(|it| it.id))
        )
    });
    let current = seen.current.map(|run| {
        format!(
            "`{} --current {run}` deletes its current run for good, so first make sure that no job waits for that",
            command_on("remove", store)
        )
    });
    let ways = Vec::from_iter(retired.into_iter().chain(current)).join("; ");
    format!(
        "{store} is too full to record a removal, so nothing was retired. Make room elsewhere, or else: {ways}"
    )
}

/// Fails if the current one of these `runs` has a machine that has neither signed off nor is known to have ended, or if any run is being
/// computed again or is open in a script. Clocks only choose the words.
pub async fn check_is_idle(store: &Store, runs: &Runs) -> Result<(), Error> {
    let look_up = host::state_in(store);
    let present = match runs.current {
        Some(run) => machines_present(&store.of_run(run), run, host::unix_ms(), &look_up).await?,
        None => Vec::new(),
    };
    let sign = match present.first() {
        None => return check_has_no_worker(store, |_| true).await,
        Some(Presence::Heard { process, is_overdue: false, .. }) => format!("is live on {process}"),
        Some(Presence::Missing(process)) if look_up(process) == ProcessState::Running => {
            format!("is live on {process}")
        }
        Some(Presence::Heard { process, .. } | Presence::Missing(process)) => {
            format!("may only be paused, since {process} has not signed off")
        }
        Some(Presence::Garbled) => "may be live, since one of its heartbeats cannot be read".into(),
    };
    Err(Error::Refused(format!(
        "the run in {store} {sign}; stop it first, or give `ranvier remove` the option --force"
    )))
}

/// Fails if a process has marked one of the `chosen` runs as being computed again or as open, and is not known to have ended.
pub(super) async fn check_has_no_worker(store: &Store, chosen: impl Fn(RunId) -> bool) -> Result<(), Error> {
    let mut workers = store.workers::<Process>().await?.into_iter();
    let is_at_work = |process: &Process| {
        matches!(host::state_in(store)(process), ProcessState::Running | ProcessState::Unknown)
    };
    match workers.find(|(run, process)| chosen(*run) && is_at_work(process)) {
        Some((_, process)) => Err(Error::Refused(format!(
            "{process} is computing a run in {store}, or has a simulation of it open; stop it first, or give `ranvier remove` \
             the option --force"
        ))),
        None => Ok(()),
    }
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
