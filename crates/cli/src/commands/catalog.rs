//! `ranvier list`, `ranvier prune` and `ranvier note`

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use ranvier_catalog::{Catalog, CatalogEntry, Filter};
use ranvier_run::{SilentMachines, check_is_meant, check_removal, remove_runs};
use ranvier_store::{Removal, Scope, Store};
use serde_json::json;

use crate::args::{FilterArgs, ListArgs, NoteArgs, PruneArgs};
use crate::exit::Exit;
use crate::output::{date, note, print_columns, print_json};

const LONGEST_NOTE_SHOWN: usize = 50;

pub async fn list(ListArgs { folder, json, conditions }: ListArgs) -> Result<Exit> {
    let (place, chosen) = find(&folder, &conditions.into()).await?;
    if json {
        print_json(&json!({ "runs": chosen }))?;
    } else if chosen.is_empty() {
        note(format_args!("found no such run in {place}"));
    } else {
        print_entries(&place, &chosen)?;
    }
    Ok(Exit::Done)
}

pub async fn prune(
    PruneArgs { folder, delete, trust_clocks, conditions }: PruneArgs,
    given: Instant,
) -> Result<Exit> {
    let filter = Filter::from(conditions);
    ensure!(
        filter != Filter::default(),
        "say which runs, as with --older-than 90d; for all of them, give --name '*'"
    );
    let (place, chosen) = find(&folder, &filter).await?;
    let mut to_delete = Vec::new();
    for entry in chosen {
        // A run that the removal would keep must not be shown as one to delete.
        let check = async {
            let (store, removal) = plan(&entry, &filter, trust_clocks, given).await?;
            anyhow::Ok(check_removal(&store, &removal, SilentMachines::MayReturn).await?)
        };
        match check.await {
            Err(why) => note(format_args!("keeping {}: {why}", entry.store)),
            Ok(()) => to_delete.push(entry),
        }
    }
    if to_delete.is_empty() {
        note(format_args!("found no run to delete in {place}"));
        return Ok(Exit::Done);
    }
    let printed = print_entries(&place, &to_delete);
    if !delete {
        printed?;
        note(format_args!("nothing was deleted; to delete the {} above, add --delete", to_delete.len()));
        return Ok(Exit::Done);
    }

    printed.map_err(|error| anyhow!("nothing was deleted, since the runs could not be shown: {error}"))?;

    let mut deleted = 0;
    // A store inside another goes first, so that the outer one's directory is empty in its turn.
    to_delete.sort_by(|a, b| b.store.cmp(&a.store));
    for CatalogEntry { store, .. } in &to_delete {
        match delete_if_still_chosen(store, &filter, trust_clocks, given).await {
            Ok(()) => deleted += 1,
            Err(error) if Store::open(store)?.run_id().await.is_ok_and(|run| run.is_some()) => {
                note(format_args!("keeping {store}: {error}"))
            }
            Err(error) => note(format_args!("{store} may be deleted in part: {error}")),
        }
        if *store != place && !store.contains("://") {
            // This fails, as it should, if anything is left in it.
            _ = std::fs::remove_dir(store);
        }
    }
    ensure!(deleted == to_delete.len(), "deleted only {deleted} of the {} above", to_delete.len());
    note(format_args!("deleted the {deleted} above"));
    Ok(Exit::Done)
}

pub async fn set_note(NoteArgs { store, text, run_id }: NoteArgs) -> Result<Exit> {
    let store = Store::open(&store)?.expecting(run_id);
    let run = store.existing_summary().await?.run();
    store.set_note(run, &text).await?;
    store.confirm(run).await?;
    Ok(Exit::Done)
}

/// The removal of a store whose current run the filter has chosen. The retired runs go with it, so each has to meet all the
/// conditions too. The error is the reason to keep the store.
async fn plan(
    current: &CatalogEntry,
    filter: &Filter,
    trust_clocks: bool,
    given: Instant,
) -> Result<(Store, Removal)> {
    let store = Store::open(&current.store)?.pinned().await?;
    let removal = store.plan_removal(Scope::All).await?.unless_used(&store).await?;
    ensure!(removal.current() == Some(current.run), "another run has replaced it");
    check_is_meant(&store, &removal, given).await?;
    // Only what is read from here on holds until the deletion.
    let current = &CatalogEntry::at(&store).await?;
    ensure!(filter.chooses(current), "it no longer meets the conditions");
    if let Some(why) = reason_to_keep(current, filter, trust_clocks).await {
        bail!(why);
    }
    ensure!(filter.allows_last_use(&store).await?, "it has been restored or used since");
    for &run in removal.runs.iter().filter(|&&run| run != current.run) {
        let why = match CatalogEntry::at(&store.of_run(run)).await {
            Ok(retired) if filter.chooses(&retired) => reason_to_keep(&retired, filter, trust_clocks).await,
            Ok(_) => Some("it does not meet the conditions".into()),
            Err(error) => Some(format!("it cannot be read: {error}")),
        };
        if let Some(why) = why {
            bail!(
                "its retired run {run} would go too, and {why}; `ranvier remove {store} --retired` deletes it"
            );
        }
    }
    Ok((store, removal))
}

/// Protects the runs that a slip could too easily delete. The filter has to ask for another user's run, or one with a
/// note, explicitly.
async fn reason_to_keep(entry: &CatalogEntry, filter: &Filter, trust_clocks: bool) -> Option<String> {
    if entry.is_live() {
        Some("it is live".to_owned())
    } else if filter.user.is_none() && entry.user != ranvier_run::user() {
        Some(format!("it was made by {0}; to include it, give --user {0}", entry.user))
    } else if filter.note.is_none() && entry.note.is_some() {
        Some("it has a note; to include it, give --note with a pattern".to_owned())
    } else {
        match doubt_about_age(entry, filter, trust_clocks).await {
            Ok(doubt) => doubt.map(str::to_owned),
            Err(error) => Some(format!("its age cannot be checked: {error}")),
        }
    }
}

async fn doubt_about_age(
    entry: &CatalogEntry,
    filter: &Filter,
    trust_clocks: bool,
) -> Result<Option<&'static str>> {
    Ok(if !filter.confirms_age(entry).await? {
        Some("it has another age by its store's clock; a clock was wrong, or it is a copy")
    } else if filter.asks_for_age() && !trust_clocks && !Store::open(&entry.store)?.has_own_clock().await? {
        Some(
            "its file system has no clock of its own; if those of the run's machines were right, give --trust-clocks",
        )
    } else if !trust_clocks && filter.is_belied_by_uptime(entry).await? {
        Some(
            "by this host's uptime it is newer than its dates say; if the clocks were right, give --trust-clocks",
        )
    } else {
        None
    })
}

/// Deleting many runs takes a while, in which someone may have extended or replaced this one, or given it a note.
async fn delete_if_still_chosen(
    location: &str,
    filter: &Filter,
    trust_clocks: bool,
    given: Instant,
) -> Result<()> {
    let entry = CatalogEntry::at(&Store::open(location)?).await?;
    ensure!(filter.chooses(&entry), "it has changed meanwhile");
    let (store, removal) = plan(&entry, filter, trust_clocks, given)
        .await
        .map_err(|why| anyhow!("it has changed meanwhile: {why}"))?;
    remove_runs(&store, &removal, SilentMachines::MayReturn, given).await?;
    Ok(())
}

/// Returns the folder's location, spelt like those of the runs, and the runs that the filter chooses.
async fn find(folder: &str, filter: &Filter) -> Result<(String, Vec<CatalogEntry>)> {
    ensure!(folder.contains("://") || Path::new(folder).is_dir(), "there is no directory {folder}");
    let place = Store::open(folder)?;
    let Catalog { mut entries, problems } = Catalog::of(&place).await?;
    problems.iter().for_each(|problem| note(format_args!("warning: {problem}")));
    entries.retain(|entry| filter.chooses(entry));
    Ok((place.to_string().trim_end_matches('/').to_owned(), entries))
}

fn print_entries(place: &str, entries: &[CatalogEntry]) -> std::io::Result<()> {
    let row = |entry: &CatalogEntry| {
        let first_line = entry.note.iter().flat_map(|note| note.lines().take(1)).flat_map(str::chars);
        vec![
            entry.store.strip_prefix(&format!("{place}/")).unwrap_or(&entry.store).to_owned(),
            entry.written_unix_ms.map_or(String::new(), date),
            entry.user.clone(),
            entry.state.to_owned(),
            entry.model.clone(),
            entry.seed.to_string(),
            entry.trial.to_string(),
            entry.committed_ms.to_string(),
            format!("{:.2}", entry.mean_rate_hz),
            first_line.take(LONGEST_NOTE_SHOWN).collect(),
        ]
    };
    let header = ["run", "written", "user", "state", "model", "seed", "trial", "ms", "Hz", "note"];
    print_columns(&header, entries.iter().map(row))
}

impl From<FilterArgs> for Filter {
    fn from(FilterArgs { name, model, user, note, state, older_than, newer_than }: FilterArgs) -> Self {
        let ago = |age: Duration| {
            ranvier_run::unix_ms().saturating_sub(age.as_millis().try_into().unwrap_or(u64::MAX))
        };
        let (written_before_unix_ms, written_after_unix_ms) = (older_than.map(ago), newer_than.map(ago));
        Self { name, model, user, note, state, written_before_unix_ms, written_after_unix_ms }
    }
}
