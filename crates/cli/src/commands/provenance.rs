//! What a store is told of the command that launched its run.

use std::ffi::OsString;
use std::io;
use std::path::Path;

use ranvier_run::{Invocation, this_job};

use crate::args::ProvenanceArgs;

impl ProvenanceArgs {
    /// `typed` are this command's own arguments. They are recorded unless a script or a sweep has passed its own.
    pub(super) fn invocation(self, typed: &[OsString], model: &Path) -> Invocation {
        let own_command = || {
            let words = typed.iter().map(|word| quoted(&word.to_string_lossy()));
            words.fold("ranvier".to_owned(), |line, word| format!("{line} {word}"))
        };
        Invocation {
            command: self.called_as.unwrap_or_else(own_command),
            source: self.called_from.unwrap_or_else(|| model.to_owned()),
            git: self.called_at.and_then(|json| serde_json::from_str(&json).ok()),
            job: self.called_in.and_then(|json| serde_json::from_str(&json).ok()).or_else(this_job),
            note: self.note,
        }
    }
}

/// The options that make the runs of a sweep record the sweep's command and job, and the git commit as it is now.
pub(super) fn options_for_runs(invocation: &Invocation) -> io::Result<Vec<String>> {
    let mut options = vec![
        format!("--called-as={}", invocation.command),
        format!("--called-at={}", serde_json::to_string(&invocation.git_state())?),
    ];
    if let Some(job) = &invocation.job {
        options.push(format!("--called-in={}", serde_json::to_string(job)?));
    }
    Ok(options)
}

fn quoted(word: &str) -> String {
    // These need no quotes in an argument, though they would in the name of a command.
    let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "-_=.,/:+@%".contains(letter);
    match !word.is_empty() && word.chars().all(is_plain) {
        true => word.to_owned(),
        false => format!("'{}'", word.replace('\'', r"'\''")),
    }
}
