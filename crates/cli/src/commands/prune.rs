//! `ranvier prune`, which retires the current runs of many stores, or deletes their retired ones.

use std::collections::BTreeSet;

use anyhow::{Result, anyhow, bail, ensure};
use ranvier_catalog::{CatalogEntry, Filter, RETIRED};
use ranvier_run::{Activity, Deletion, check_is_idle, command_on};
use ranvier_store::{Consent, Runs, Store, StoreError, digest_of_bytes};

use super::catalog::{find, open_folder, print_entries};
use super::confirmation::{Listed, amount, is_confirmed, show};
use crate::args::PruneArgs;
use crate::exit::Exit;
use crate::output::note;

pub async fn prune(PruneArgs { folder, delete, retired, confirm, conditions }: PruneArgs) -> Result<Exit> {
    let filter = Filter::from(conditions);
    if retired {
        delete_retired(&folder, &filter, delete, confirm).await?;
    } else {
        retire(&folder, &filter, delete).await?;
    }
    Ok(Exit::Done)
}

async fn retire(folder: &str, filter: &Filter, is_meant: bool) -> Result<()> {
    ensure!(
        *filter != Filter::default(),
        "say which runs, as with --older-than 90d; for all of them, give --name '*'"
    );
    let (place, entries) = find(folder, filter).await?;
    let mut chosen = Vec::new();
    for entry in entries.into_iter().filter(|entry| entry.state != RETIRED) {
        match look_again(&entry, filter).await {
            Err(why) => note(format_args!("keeping {}: {why}", entry.store)),
            Ok(_) => chosen.push(entry),
        }
    }
    if chosen.is_empty() {
        note(format_args!("found no run to retire in {place}"));
        return Ok(());
    }
    let printed = print_entries(&place, &chosen);
    if !is_meant {
        printed?;
        note(format_args!("nothing was changed; to retire the {} above, add --delete", chosen.len()));
        return Ok(());
    }
    printed.map_err(|error| anyhow!("nothing was retired, since the runs could not be shown: {error}"))?;

    let (mut retired, mut held) = (0, Vec::new());
    for entry in &chosen {
        // This takes a while, in which someone may have extended or replaced the run, or given it a note.
        let removal = async {
            let (store, seen) = look_again(entry, filter).await?;
            ranvier_run::remove(&store, &seen, Activity::Interrupt).await?;
            retired += 1;
            held.extend(Deletion::prepare(&store).await.map_or(Vec::new(), |it| it.candidates));
            anyhow::Ok(())
        };
        if let Err(why) = removal.await {
            note(format_args!("keeping {}: {why}", entry.store));
        }
    }
    if retired > 0 {
        note(format_args!(
            "retired {retired} of the above; `ranvier restore STORE` brings one back. No room is freed yet: their stores still \
             hold {}, which `{} --retired --delete` lists and offers to free",
            amount(held.into_iter()),
            command_on("prune", place)
        ));
    }
    ensure!(retired == chosen.len(), "retired only {retired} of the {} above", chosen.len());
    Ok(())
}

/// The store of a `chosen` run and its runs, if that run is still to be retired. The error is the reason to keep it.
async fn look_again(chosen: &CatalogEntry, filter: &Filter) -> Result<(Store, Runs)> {
    let store = Store::open(&chosen.store)?.pinned().await?;
    let runs = store.runs().await?;
    ensure!(runs.current == Some(chosen.run), "it has been retired meanwhile");
    check_is_idle(&store, &runs).await?;
    let entry = CatalogEntry::at(&store.of_run(chosen.run)).await?;
    ensure!(filter.chooses(&entry), "it no longer meets the conditions");
    check_is_unprotected(&entry, filter)?;
    Ok((store, runs))
}

/// The filter has to ask explicitly for another user's run, or for one with a note.
fn check_is_unprotected(entry: &CatalogEntry, filter: &Filter) -> Result<()> {
    if filter.user.is_none() && entry.user != ranvier_run::user() {
        bail!("it was made by {0}; to include it, give --user {0}", entry.user);
    }
    ensure!(
        filter.note.is_some() || entry.note.is_none(),
        "it has a note; to include it, give --note with a pattern"
    );
    Ok(())
}

/// Deletes the list of retired runs if the user answers `asks` with yes, or has given the `code` of this very list.
async fn delete_retired(folder: &str, filter: &Filter, asks: bool, code: Option<String>) -> Result<()> {
    let (mut deletions, mut list) = (Vec::new(), Vec::new());
    for location in stores_with_files(folder).await? {
        match choose_retired(&location, filter).await {
            Ok((_, chosen)) if chosen.is_empty() => {}
            Ok((deletion, chosen)) => {
                deletions.push((deletion, BTreeSet::from_iter(chosen.iter().map(|it| it.files.run))));
                list.extend(chosen);
            }
            Err(why) => note(format_args!("keeping {location}: {why}")),
        }
    }
    if list.is_empty() {
        note(format_args!("found no retired run to delete in {folder}"));
        return Ok(());
    }
    show(&list)?;
    let (amount, expected) = (amount(list.iter().map(|it| it.files)), code_of(&list));
    let advice =
        format!("to delete the {amount} above for good, give this command with `--confirm {expected}`");
    match code {
        Some(code) => {
            ensure!(code == expected, "nothing was deleted, since that code is of another list; {advice}")
        }
        None if asks => ensure!(
            is_confirmed(&list)?,
            "nothing was deleted, since the list was not confirmed at a terminal; {advice}"
        ),
        None => {
            note(format_args!("nothing was deleted; {advice}"));
            return Ok(());
        }
    }
    let mut failures = 0;
    for (deletion, runs) in &deletions {
        if let Err(error) = deletion.carry_out(runs, Consent::Listed, Activity::Respect).await {
            note(format_args!("{}: {error}", deletion.store));
            failures += 1;
        }
    }
    ensure!(
        failures == 0,
        "{failures} of the {} stores above still hold files of those runs",
        deletions.len()
    );
    note(format_args!("deleted the {amount} above"));
    Ok(())
}

/// The stores below a folder, with those that hold only the rest of a deleted run.
async fn stores_with_files(folder: &str) -> Result<Vec<String>> {
    let mut found = open_folder(folder)?.stores_below().await?;
    for error in found.errors {
        match error {
            StoreError::HalfRemoved(location) => found.locations.push(location),
            error => note(format_args!("warning: {error}")),
        }
    }
    Ok(found.locations)
}

/// The retired runs of a store that the filter chooses and that are not protected, and the rests of runs that are deleted already.
async fn choose_retired(location: &str, filter: &Filter) -> Result<(Deletion, Vec<Listed>)> {
    let deletion = Deletion::prepare(&Store::open(location)?).await?;
    deletion.store.check_current_is_known(&deletion.runs)?;
    let mut chosen = Vec::new();
    for &files in &deletion.candidates {
        let listed = Listed::read(&deletion, files).await;
        let verdict = match &listed.entry {
            Ok(entry) if !filter.chooses(entry) => continue,
            Ok(entry) => check_is_unprotected(entry, filter),
            Err(_) if deletion.runs.is_deleted(files.run) => Ok(()),
            Err(why) => Err(anyhow!("{why}")),
        };
        match verdict {
            Ok(()) => chosen.push(listed),
            Err(why) => note(format_args!("keeping the run {} in {location}: {why}", files.run)),
        }
    }
    Ok((deletion, chosen))
}

/// A digest of a list. It changes with any run that joins or leaves it, or that has grown.
fn code_of(list: &[Listed]) -> String {
    let rows = list.iter().map(|it| format!("{:?} {} {}\n", it.store, it.files.run, it.files.bytes));
    digest_of_bytes(&[], rows.collect::<String>().as_bytes()).to_string()
}
