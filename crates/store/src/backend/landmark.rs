//! Telling a store from a copy of it, whose runs have the same identities, but may be older or have gone another way.

use std::collections::BTreeSet;
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};

use tokio::sync::RwLock;

use crate::layout::{name_in, record_key};
use crate::seal::{checksum_of, is_sound};
use crate::{Bookmark, RunId};

/// A durable record that a launch, a repair or a deletion has seen. No record is deleted or changed while it is needed, so a place
/// without it is not the one that they have been working in, and they change nothing there.
#[derive(Debug)]
pub struct Landmark {
    record: Mutex<Option<KnownRecord>>,
    holder: u64,
    /// The keys of its holder's writes after which it has not been seen. Their calls may have been given up.
    unconfirmed: Mutex<BTreeSet<String>>,
    /// Each such write shares this lock until it is answered, so that whoever takes them back can wait for them.
    pub(super) sending: RwLock<()>,
    /// What was found in its place on S3. No write begins after that.
    pub(super) loss: OnceLock<String>,
}

#[derive(Clone, Debug)]
pub(super) struct KnownRecord {
    pub key: String,
    crc32: u32,
    /// Its run, and its number in that log. It then guards only the objects of that run.
    place: Option<(RunId, u64)>,
}

impl Default for Landmark {
    fn default() -> Self {
        let (record, unconfirmed, sending, loss) = Default::default();
        Self { record, holder: fastrand::u64(..), unconfirmed, sending, loss }
    }
}

impl Landmark {
    /// Makes it guard the objects of `run` by a record of its log, unless it has a later one.
    pub(crate) fn advance(&self, run: RunId, (number, crc32): Bookmark) {
        let (mut known, key) = (self.record(), record_key(run, number));
        let reached = known.as_ref().and_then(|it| it.place).filter(|it| it.0 == run).map_or(0, |it| it.1);
        if number > reached {
            // A record whose answer was lost may have turned out to be part of the run, and so of its backups.
            self.unconfirmed().retain(|it| !(record_key(run, 1)..=key.clone()).contains(it));
            *known = Some(KnownRecord { key, crc32, place: Some((run, number)) });
        }
    }

    /// Makes it guard all objects by any record.
    pub(crate) fn fix_at(&self, key: &str, crc32: u32) {
        *self.record() = Some(KnownRecord { key: key.into(), crc32, place: None });
    }

    /// A name that no other handle has.
    pub(super) fn holder(&self) -> String {
        format!("{:016x}", self.holder)
    }

    pub(super) fn unconfirmed(&self) -> MutexGuard<'_, BTreeSet<String>> {
        self.unconfirmed.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The record that must be there if the object with this key is to be changed.
    pub(super) fn guarding(&self, key: &str) -> Option<KnownRecord> {
        self.record().clone().filter(|record| record.place.is_none_or(|(run, _)| run.owns(name_in(key))))
    }

    fn record(&self) -> MutexGuard<'_, Option<KnownRecord>> {
        self.record.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl KnownRecord {
    /// Whether these are its first bytes.
    pub fn begins_with(&self, head: Option<&[u8]>) -> bool {
        head.and_then(checksum_of) == Some(self.crc32)
    }

    /// Compares it with all that has its key now. What is damaged, on the disk or on its way, is no sign of a copy.
    pub fn check(&self, found: Option<&[u8]>) -> Result<(), String> {
        let what = match found {
            Some(bytes) if self.begins_with(found) || !is_sound(bytes) => return Ok(()),
            Some(_) => "has changed",
            None => "is no longer there",
        };
        Err(format!("{} {what}, so this run is gone or a copy has replaced it", self.key))
    }
}
