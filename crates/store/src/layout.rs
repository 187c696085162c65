//! The keys of the objects in a store. Garbage collection can tell from a key alone whether its object is still needed.
//!
//! An object's name begins with the identity of its run, and then `-`. In formats 1 and 2 it did not.

use std::{fmt, str::FromStr};

use ranvier_model::{ListId, Step};
use serde::{Deserialize, Serialize};

use crate::RunId;

pub const RUN_LOG: &str = "run-log";
pub const LOG: &str = "log";
pub const LOG_COPIES: &str = "log-copies";
pub const HEADERS: &str = "headers";
pub const LOG_CHECKPOINTS: &str = "log-checkpoints";
pub const SPIKES: &str = "spikes";
pub const STATE: &str = "state";
pub const INPUTS: &str = "inputs";
pub const LISTS: &str = "connection-lists";
pub const HEARTBEATS: &str = "notices";
pub const PROBES: &str = "probes";
pub const PROVENANCE: &str = "provenance";
/// The folders that a run makes at the top of its store.
pub const FOLDERS: [&str; 12] = [
    RUN_LOG,
    LOG,
    LOG_COPIES,
    HEADERS,
    LOG_CHECKPOINTS,
    SPIKES,
    STATE,
    INPUTS,
    LISTS,
    HEARTBEATS,
    PROBES,
    PROVENANCE,
];

/// The run header of the formats 1 to 3.
pub const FIRST_RECORD: &str = "log/0000000000.json";
/// Begins the names of the run's note, in the folder [`PROVENANCE`]. Earlier releases had this name, and the next two.
pub const NOTE: &str = "note";
/// The last note that came with a launch. If the run's note is another, it was written by hand.
pub const LAUNCH_NOTE: &str = "launch-note";
/// An earlier launch's note. While the run's note has this text, that of the last launch counts in its place.
pub const OUTDATED_NOTE: &str = "outdated-note";
/// Ends the name of the copy of a note, of a mark or of the record of a launch, which lies beside it.
pub const COPY_MARK: &str = ".copy";
/// Begins the name of the word that a machine has left, in that folder too.
pub const FAREWELL: &str = "left-";
/// The name of the probe that a launch keeps while it copies a parent's state.
pub const FORK_MARK: &str = "being-forked";
/// Begins the name of the probe that a process keeps while it computes a run again.
pub const WORK_MARK: &str = "computed-by-";
pub const SECRET: &str = "secret";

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

impl RunId {
    /// The name of this run's object, which is `bare` but for the identity.
    pub(crate) fn name(self, bare: &str) -> String {
        if self.is_old() { bare.into() } else { format!("{self}-{bare}") }
    }

    /// The key of such an object in `folder`.
    pub(crate) fn key(self, folder: &str, bare: &str) -> String {
        format!("{folder}/{}", self.name(bare))
    }

    /// Whether an object of this name can be this run's.
    pub(crate) fn owns(self, name: &str) -> bool {
        owner_of(name) == Some(self).filter(|run| !run.is_old())
    }

    /// The name of this run's copy of a connection list.
    pub fn list_name(self, list: &ListId) -> String {
        self.name(&bare_list_name(list))
    }
}

/// The run with whose identity a name begins.
pub fn owner_of(name: &str) -> Option<RunId> {
    name.split_once('-')?.0.parse().ok()
}

/// A name without any identity.
pub fn bare(name: &str) -> &str {
    name.split_once('-').filter(|_| owner_of(name).is_some()).map_or(name, |(_, rest)| rest)
}

/// A key without its folders.
pub fn name_in(key: &str) -> &str {
    key.rsplit_once('/').map_or(key, |(_, name)| name)
}

pub fn record_key(run: RunId, number: u64) -> String {
    if number == 0 { header_key(run) } else { run.key(LOG, &record_name(number)) }
}

/// The key of the copy of a record, or of the header if the `number` is 0.
pub fn record_copy_key(run: RunId, number: u64) -> String {
    run.key(LOG_COPIES, &record_name(number))
}

/// The headers have a folder of their own, so that a short listing shows all runs.
pub fn header_key(run: RunId) -> String {
    if run.is_old() { FIRST_RECORD.into() } else { run.key(HEADERS, &record_name(0)) }
}

/// Whether this is the name of some run's header.
pub fn is_header(name: &str) -> bool {
    owner_of(name).is_some() && bare(name) == record_name(0)
}

/// The key of the checkpoint that covers so many records.
pub fn checkpoint_key(run: RunId, records: u64) -> String {
    run.key(LOG_CHECKPOINTS, &record_name(records))
}

/// These names sort as their numbers do.
pub fn record_name(number: u64) -> String {
    format!("{number:010}.json")
}

pub fn parse_record_name(name: &str) -> Option<u64> {
    bare(name).strip_suffix(".json")?.parse().ok()
}

/// The name of a share's part with this `number`. `step` is the last step that the part covers, and lies in its window.
pub fn part_name(run: RunId, step: Step, share: usize, number: usize) -> String {
    run.name(&match number {
        0 => format!("{step:010}-{share}.part"),
        _ => format!("{step:010}-{share}-{number}.part"),
    })
}

/// `folder` is [`SPIKES`], [`STATE`] or [`INPUTS`].
pub fn part_key(folder: &str, author: Author, name: &str) -> String {
    format!("{folder}/{author}/{name}")
}

/// Who wrote the part with this key.
pub fn author_of(key: &str) -> Option<Author> {
    key.rsplit('/').nth(1)?.parse().ok()
}

/// A pattern for the parts at a window's end, for messages.
pub fn window_glob(run: RunId, folder: &str, author: Author, end: Step) -> String {
    part_key(folder, author, &run.name(&format!("{end:010}-*.part")))
}

/// The step in a part's name.
pub fn parse_part_name(name: &str) -> Option<Step> {
    bare(name).strip_suffix(".part")?.split_once('-')?.0.parse().ok()
}

/// The place of its writer among the members.
pub fn parse_part_member(name: &str) -> Option<usize> {
    bare(name).strip_suffix(".part")?.split('-').nth(1)?.parse().ok()
}

pub fn farewell_key(run: RunId, machine: &str) -> String {
    run.key(PROVENANCE, &format!("{FAREWELL}{machine}"))
}

pub fn list_key(run: RunId, list: &ListId) -> String {
    run.key(LISTS, &bare_list_name(list))
}

/// Whether this is the name of some run's copy of the list.
pub fn is_copy_of(list: &ListId, name: &str) -> bool {
    bare(name) == bare_list_name(list)
}

fn bare_list_name(list: &ListId) -> String {
    format!("{}-{}.parquet", list.digest, list.layout)
}

/// Whether this is the name of some run's secret, or of an unfinished write of one.
pub fn is_secret(name: &str) -> bool {
    bare(target_of(name)) == SECRET
}

/// The name of the object that this one is a copy of, by its [`COPY_MARK`]. Any other name is returned unchanged.
pub fn original_of(name: &str) -> &str {
    name.strip_suffix(COPY_MARK).unwrap_or(name)
}

/// The name that a temporary file was meant to take. Any other name is returned unchanged.
pub fn target_of(name: &str) -> &str {
    name.split_once(TEMP_MARK).map_or(name, |(target, _)| target)
}
