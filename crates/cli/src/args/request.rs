//! The request that a command line stands for.

use std::ffi::OsString;

use ranvier_request::{Caller, RunName, RunRequest};

use super::{DesignArgs, LaunchArgs, ModelArgs, RunArgs, SweepArgs};

impl RunArgs {
    /// `typed` are the command's own arguments. Without `--out`, the request has an empty store.
    pub fn into_request(self, typed: &[OsString]) -> (RunRequest, LaunchArgs) {
        let Self { model, out, overwrite, duration, trial, from, change_at, note, how } = self;
        let request = RunRequest {
            trial,
            parent: from.map(RunName::parse),
            out: out.unwrap_or_default(),
            change_at_ms: change_at,
            duration_ms: Some(duration),
            overwrite,
            note,
            ..model.into_request(typed)
        };
        (request, how)
    }
}

impl SweepArgs {
    /// The request has what all runs share, and the sweep's folder as its store.
    pub fn into_request(self, typed: &[OsString]) -> (RunRequest, DesignArgs) {
        let Self { model, out, duration, from, overwrite, note, design } = self;
        let (parent, duration_ms) = (from.map(RunName::parse), Some(duration));
        (RunRequest { parent, out, duration_ms, overwrite, note, ..model.into_request(typed) }, design)
    }
}

impl ModelArgs {
    fn into_request(self, typed: &[OsString]) -> RunRequest {
        let Self { path, seed, set, scale } = self;
        let words = typed.iter().map(|word| quoted(&word.to_string_lossy()));
        let command = words.fold("ranvier".to_owned(), |line, word| format!("{line} {word}"));
        let caller = Caller { command, source: Some(path.clone()), ..Caller::default() };
        RunRequest { model: RunName::parse(path), set, scale, seed, caller, ..RunRequest::default() }
    }
}

fn quoted(word: &str) -> String {
    // These need no quotes in an argument, though they would in the name of a command.
    let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "-_=.,/:+@%".contains(letter);
    match !word.is_empty() && word.chars().all(is_plain) {
        true => word.to_owned(),
        false => format!("'{}'", word.replace('\'', r"'\''")),
    }
}
