//! The keys of the objects in a store. Garbage collection can tell from a key alone whether its object is still needed.

use std::{fmt, str::FromStr};

use ranvier_model::{ListId, Step};
use serde::{Deserialize, Serialize};

pub const LOG: &str = "log";
pub const LOG_CHECKPOINTS: &str = "log-checkpoints";
pub const SPIKES: &str = "spikes";
pub const STATE: &str = "state";
pub const LISTS: &str = "connection-lists";
pub const HEARTBEATS: &str = "notices";
pub const PROBES: &str = "probes";
pub const PROVENANCE: &str = "provenance";
/// The folders that a run makes at the top of its store.
pub const FOLDERS: [&str; 8] = [LOG, LOG_CHECKPOINTS, SPIKES, STATE, LISTS, HEARTBEATS, PROBES, PROVENANCE];

/// The name of the run's note, in the folder [`PROVENANCE`].
pub const NOTE: &str = "note";
pub const SECRET: &str = "secret";
/// Says that a run was removed from among other files, so that the next may begin there.
pub const REMOVED: &str = "probes/run-removed";

/// Ends the name of a heartbeat that was set aside, because its machine had long been silent.
pub const SILENT_MARK: &str = ".silent";

/// An unfinished write has a temporary name: the object's name, this mark, and a random suffix.
pub const TEMP_MARK: char = '~';

/// Who wrote some parts. No two authors share a name, so no part's name is ever reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub enum Author {
    /// The members of the epoch with this number.
    Epoch(u64),
    /// The repair with this writer id.
    Repair(u64),
    /// The launch, with this writer id, that copied a parent's state.
    Fork(u64),
}

impl fmt::Display for Author {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Epoch(number) => write!(f, "epoch-{number}"),
            Self::Repair(writer) => write!(f, "repair-{writer}"),
            Self::Fork(writer) => write!(f, "fork-{writer}"),
        }
    }
}

impl FromStr for Author {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        match name.split_once('-').map(|(kind, number)| (kind, number.parse())) {
            Some(("epoch", Ok(number))) => Ok(Self::Epoch(number)),
            Some(("repair", Ok(writer))) => Ok(Self::Repair(writer)),
            Some(("fork", Ok(writer))) => Ok(Self::Fork(writer)),
            _ => Err(format!("`{name}` names no author")),
        }
    }
}

impl From<Author> for String {
    fn from(author: Author) -> Self {
        author.to_string()
    }
}

impl TryFrom<String> for Author {
    type Error = String;

    fn try_from(name: String) -> Result<Self, String> {
        name.parse()
    }
}

pub fn record_key(number: u64) -> String {
    format!("{LOG}/{}", record_name(number))
}

/// The key of the checkpoint that covers so many records.
pub fn checkpoint_key(records: u64) -> String {
    format!("{LOG_CHECKPOINTS}/{}", record_name(records))
}

/// These names sort as their numbers do.
pub fn record_name(number: u64) -> String {
    format!("{number:010}.json")
}

pub fn parse_record_name(name: &str) -> Option<u64> {
    name.strip_suffix(".json")?.parse().ok()
}

/// The name of a share's part with this `number`. `step` is the last step that the part covers, and lies in its window.
pub fn part_name(step: Step, share: usize, number: usize) -> String {
    match number {
        0 => format!("{step:010}-{share}.part"),
        _ => format!("{step:010}-{share}-{number}.part"),
    }
}

/// `folder` is [`SPIKES`] or [`STATE`].
pub fn part_key(folder: &str, author: Author, name: &str) -> String {
    format!("{folder}/{author}/{name}")
}

/// A pattern for the parts at a window's end, for messages.
pub fn window_glob(folder: &str, author: Author, end: Step) -> String {
    part_key(folder, author, &format!("{end:010}-*.part"))
}

/// The step in a part's name.
pub fn parse_part_name(name: &str) -> Option<Step> {
    name.strip_suffix(".part")?.split_once('-')?.0.parse().ok()
}

pub fn list_key(id: &ListId) -> String {
    format!("{LISTS}/{}-{}.parquet", id.digest, id.layout)
}

pub fn heartbeat_key(machine: &str) -> String {
    format!("{HEARTBEATS}/{machine}")
}

/// The name that a temporary file was meant to take. Any other name is returned unchanged.
pub fn target_of(name: &str) -> &str {
    name.split_once(TEMP_MARK).map_or(name, |(target, _)| target)
}
