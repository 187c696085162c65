//! `ranvier remove`

use std::collections::BTreeSet;
use std::io::{self, IsTerminal, Write};

use anyhow::{Result, ensure};
use ranvier_run::{Activity, Deletion, command_on, command_to_delete};
use ranvier_store::{Consent, RunId, Store};

use super::confirmation::{Listed, NOT_RETIRED, amount, is_confirmed, show};
use crate::args::RemoveArgs;
use crate::exit::Exit;
use crate::output::note;

pub async fn remove(RemoveArgs { store, runs, retired, current, force }: RemoveArgs) -> Result<Exit> {
    let store = Store::open(&store)?;
    let activity = if force { Activity::Interrupt } else { Activity::Respect };
    match (retired, current) {
        (_, Some(run)) => delete_named(&store, [run].into(), Consent::NamedAsCurrent, activity).await?,
        (true, _) if runs.is_empty() => delete_listed(&store, activity).await?,
        (true, _) => delete_named(&store, runs.into_iter().collect(), Consent::Named, activity).await?,
        (false, None) => retire(&store, activity).await.inspect_err(|_| print_refusal())?,
    }
    Ok(Exit::Done)
}

/// Prints the names of the runs whose room can then be freed.
async fn retire(store: &Store, activity: Activity) -> Result<()> {
    let store = &store.pinned().await?;
    let seen = store.runs().await?;
    ranvier_run::remove(store, &seen, activity).await?;
    match seen.current {
        Some(run) => note(format_args!(
            "retired the run in {store}; `{} {run}` brings it back",
            command_on("restore", store)
        )),
        None => note(format_args!("there is no current run in {store}")),
    }
    // Only what was there before the removal is offered, and not a run that somebody has begun and replaced since.
    let Deletion { mut candidates, runs, .. } = Deletion::prepare(store).await?;
    candidates.retain(|it| {
        seen.has(it.run) || runs.is_deleted(it.run) || seen.current.is_none() && !runs.has(it.run)
    });
    if !candidates.is_empty() {
        note(format_args!(
            "no room is freed yet: the store still holds {}, which `{}` deletes for good",
            amount(candidates.iter().copied()),
            command_to_delete(store, candidates.iter().map(|it| it.run))
        ));
    }
    Ok(candidates.iter().try_for_each(|it| writeln!(io::stdout(), "{}", it.run))?)
}

/// The shell drops the exit code of the inner command in `remove STORE --retired $(ranvier remove STORE)`. So that prints a word
/// which is no name of a run, and the outer one fails for it.
fn print_refusal() {
    if !io::stdout().is_terminal() {
        _ = writeln!(io::stdout(), "not-removed");
    }
}

async fn delete_named(
    store: &Store,
    runs: BTreeSet<RunId>,
    consent: Consent,
    activity: Activity,
) -> Result<()> {
    Deletion::prepare(store).await?.carry_out(&runs, consent, activity).await?;
    note(format_args!("deleted {} in {store}", Vec::from_iter(runs.iter().map(RunId::to_string)).join(", ")));
    if consent == Consent::NamedAsCurrent
        && let Err(doubt) = store.check_current_is_known(&store.runs().await?)
    {
        note(format_args!("warning: the store is still too full to record that, so {doubt}"));
    }
    Ok(())
}

async fn delete_listed(store: &Store, activity: Activity) -> Result<()> {
    let deletion = Deletion::prepare(store).await?;
    store.check_current_is_known(&deletion.runs)?;
    let mut list = Vec::new();
    for &files in &deletion.candidates {
        match deletion.may_list(files.run) {
            true => list.push(Listed::read(&deletion, files).await),
            false => note(format_args!(
                "keeping the run {}, which was never retired: {NOT_RETIRED}. `{}` deletes it for good",
                files.run,
                command_to_delete(store, [files.run])
            )),
        }
    }
    if list.is_empty() {
        note(format_args!("there is no retired run in {store}"));
        return Ok(());
    }
    show(&list)?;
    let (runs, amount) = (list.iter().map(|it| it.files.run), amount(list.iter().map(|it| it.files)));
    ensure!(
        is_confirmed(&list)?,
        "nothing was deleted, since the list was not confirmed at a terminal; to delete its {amount} for good, \
         give `{}`",
        command_to_delete(store, runs)
    );
    deletion.carry_out(&runs.collect(), Consent::Listed, activity).await?;
    note(format_args!("deleted the {amount} above"));
    Ok(())
}
