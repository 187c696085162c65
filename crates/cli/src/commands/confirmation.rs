//! Showing the runs that are about to be deleted for good, and asking the user.

use std::io::{self, IsTerminal};

use anyhow::{Result, anyhow};
use bytesize::ByteSize;
use ranvier_catalog::CatalogEntry;
use ranvier_run::{Deletable, Deletion};

use super::catalog::{COLUMNS, cells_of};
use crate::output::{note, print_columns};

/// Why a store can hold files of a run that is neither current, retired nor deleted.
pub const NOT_RETIRED: &str = "it is just beginning, has never begun, or has lost its header";

/// A row of the list that the user confirms.
pub struct Listed {
    pub store: String,
    pub files: Deletable,
    /// The run, or else why there is nothing to say about it.
    pub entry: Result<CatalogEntry, String>,
}

impl Listed {
    pub async fn read(deletion: &Deletion, files: Deletable) -> Self {
        let Deletion { store, runs, .. } = deletion;
        let entry = match files.run {
            run if runs.has(run) => CatalogEntry::at(&store.of_run(run))
                .await
                .map_err(|error| format!("it cannot be read: {error}")),
            run if runs.is_deleted(run) => Err("it is the rest of a deleted run".into()),
            _ => Err(NOT_RETIRED.into()),
        };
        Self { store: store.to_string(), files, entry }
    }

    fn cells(&self) -> Vec<String> {
        let names = [self.store.clone(), self.files.run.to_string(), ByteSize(self.files.bytes).to_string()];
        let facts = self.entry.as_ref().map_or_else(
            |why| [vec![String::new(); COLUMNS.len() - 1], vec![why.clone()]].concat(),
            cells_of,
        );
        [&names[..], &facts].concat()
    }
}

/// Prints the list. Nobody can confirm one that could not be shown, so that is an error even if its reader has left.
pub fn show(list: &[Listed]) -> Result<()> {
    print_columns(&[&["store", "run", "size"], &COLUMNS[..]].concat(), list.iter().map(Listed::cells))
        .map_err(|error| anyhow!("nothing was deleted, since the runs could not be shown: {error}"))
}

/// How many runs these are and what they take, as in "2 runs (3.1 MiB)".
pub fn amount(runs: impl ExactSizeIterator<Item = Deletable>) -> String {
    let count = if runs.len() == 1 { "1 run".into() } else { format!("{} runs", runs.len()) };
    format!("{count} ({})", ByteSize(runs.map(|run| run.bytes).sum()))
}

/// Asks whether to delete the list that has been shown. Without a person at a terminal, who has seen it there, the answer is no.
pub fn is_confirmed(list: &[Listed]) -> Result<bool> {
    if !(io::stdin().is_terminal() && io::stdout().is_terminal()) {
        return Ok(false);
    }
    note(format_args!(
        "delete the {} above for good? Type yes or no:",
        amount(list.iter().map(|it| it.files))
    ));
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    Ok(answer.trim() == "yes")
}
