//! The identity of a run.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::Bookmark;

/// Begins the identity of a run of format 1 or 2.
const OLD_MARK: &str = "old-";

/// Tells a run from every other that has been in the same place, even from one with the same model and seed. A copy of
/// a store has the identity of its original. It displays as 16 hex digits. The default stands for a run of
/// format 1 or 2.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct RunId {
    number: u64,
    /// Whether the names of the run's objects begin with it. Before format 3 they did not.
    is_in_names: bool,
}

impl RunId {
    /// The identity of a new run. No other run may have had this `number`.
    pub const fn new(number: u64) -> Self {
        Self { number, is_in_names: true }
    }

    /// The header of format 1 or 2 has no identity, so the random id of its `writer` serves as one.
    pub(crate) fn of_old_run(writer: &str) -> Self {
        Self { number: u64::from_str_radix(writer, 16).unwrap_or_default(), is_in_names: false }
    }

    /// Whether the run has format 1 or 2.
    pub(crate) fn is_old(&self) -> bool {
        !self.is_in_names
    }
}

impl fmt::Display for RunId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{:016x}", if self.is_old() { OLD_MARK } else { "" }, self.number)
    }
}

impl FromStr for RunId {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let id = match text.strip_prefix(OLD_MARK) {
            Some(writer) => Some(Self::of_old_run(writer)),
            None => u64::from_str_radix(text, 16).ok().map(Self::new),
        };
        id.filter(|id| id.to_string() == text).ok_or_else(|| format!("`{text}` is not the identity of a run"))
    }
}

impl From<RunId> for String {
    fn from(id: RunId) -> Self {
        id.to_string()
    }
}

impl TryFrom<String> for RunId {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

/// The run that a caller means. A backup has the identity of its run, so a caller that has read the log also gives its
/// bookmark. As a text that is `ID@RECORD.CHECKSUM`, or only `ID`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExpectedRun {
    pub(crate) id: RunId,
    pub(crate) bookmark: Bookmark,
}

impl ExpectedRun {
    /// The run of this `log`, which must still have all of it.
    pub fn of(log: &crate::LogSummary) -> Self {
        Self { id: log.run(), bookmark: log.bookmark() }
    }

    /// Its identity.
    pub fn id(self) -> RunId {
        self.id
    }

    /// What has been seen of a run `later`, unless that is less of this very run.
    pub fn followed_by(self, later: Self) -> Self {
        if later.id == self.id && later.bookmark.0 < self.bookmark.0 { self } else { later }
    }
}

impl fmt::Display for ExpectedRun {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}@{}.{}", self.id, self.bookmark.0, self.bookmark.1)
    }
}

impl From<RunId> for ExpectedRun {
    fn from(id: RunId) -> Self {
        Self { id, bookmark: (0, 0) }
    }
}

impl FromStr for ExpectedRun {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (id, place) = text.split_once('@').unwrap_or((text, "0.0"));
        let bookmark = place
            .split_once('.')
            .and_then(|(record, checksum)| record.parse().ok().zip(checksum.parse().ok()));
        let bookmark = bookmark.ok_or_else(|| format!("`{place}` is no place in a log"))?;
        Ok(Self { id: id.parse()?, bookmark })
    }
}
