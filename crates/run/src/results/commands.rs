//! The command lines that messages tell a user to give.

use ranvier_store::{RunId, Store};

/// The command that deletes these retired `runs` and no others, spelt for a shell.
pub fn command_to_delete(store: &Store, runs: impl IntoIterator<Item = RunId>) -> String {
    let names = Vec::from_iter(runs.into_iter().map(|run| run.to_string()));
    format!("{} --retired {}", command_on("remove", store), names.join(" "))
}

/// The command that does this `verb` to a store or a folder, spelt for a shell.
pub fn command_on(verb: &str, place: impl ToString) -> String {
    format!("ranvier {verb} {}", shlex::try_quote(&place.to_string()).unwrap_or_default())
}
