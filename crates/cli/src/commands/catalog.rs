//! `ranvier list` and `ranvier note`

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use ranvier_catalog::{Catalog, CatalogEntry, Filter};
use ranvier_store::Store;
use serde_json::json;

use crate::args::{FilterArgs, ListArgs, NoteArgs};
use crate::exit::Exit;
use crate::output::{date, note, print_columns, print_json};

const LONGEST_NOTE_SHOWN: usize = 50;
pub(super) const COLUMNS: [&str; 9] =
    ["written", "user", "state", "model", "seed", "trial", "ms", "Hz", "note"];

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

pub async fn set_note(NoteArgs { store, text, run_id }: NoteArgs) -> Result<Exit> {
    let store = Store::open(&store)?.expecting(run_id);
    let run = store.existing_summary().await?.run();
    store.set_note(run, &text).await?;
    store.confirm(run).await?;
    Ok(Exit::Done)
}

/// Returns the folder's location, spelt like those of the runs, and the runs that the filter chooses.
pub(super) async fn find(folder: &str, filter: &Filter) -> Result<(String, Vec<CatalogEntry>)> {
    let place = open_folder(folder)?;
    let Catalog { mut entries, problems } = Catalog::of(&place).await?;
    problems.iter().for_each(|problem| note(format_args!("warning: {problem}")));
    entries.retain(|entry| filter.chooses(entry));
    Ok((place.to_string().trim_end_matches('/').to_owned(), entries))
}

pub(super) fn open_folder(folder: &str) -> Result<Store> {
    ensure!(folder.contains("://") || Path::new(folder).is_dir(), "there is no directory {folder}");
    Ok(Store::open(folder)?)
}

pub(super) fn print_entries(place: &str, entries: &[CatalogEntry]) -> std::io::Result<()> {
    let row = |entry: &CatalogEntry| {
        let name = entry.store.strip_prefix(&format!("{place}/")).unwrap_or(&entry.store);
        [vec![name.to_owned()], cells_of(entry)].concat()
    };
    print_columns(&[&["run"], &COLUMNS[..]].concat(), entries.iter().map(row))
}

/// What a table shows of a run under the [`COLUMNS`].
pub(super) fn cells_of(entry: &CatalogEntry) -> Vec<String> {
    let first_line = entry.note.iter().flat_map(|note| note.lines().take(1)).flat_map(str::chars);
    vec![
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
