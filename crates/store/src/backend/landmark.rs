//! Telling a run from a copy of it, which has the same identity, but may be older or have gone another way.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};

use bytes::Bytes;
use tokio::sync::RwLock;

use crate::layout::{LOG, name_in, owner_of};

/// The first bytes of a record. They hold its checksum, which covers the random id of its writer.
pub const HEAD: Range<u64> = 0..32;

/// The last record that a launch or a repair has made durable. No record is deleted or changed while its run lasts, so a place
/// without it is not the one that it has been working in.
#[derive(Debug)]
pub struct Landmark {
    record: Mutex<Option<KnownRecord>>,
    holder: u64,
    /// The keys of its holder's writes after which it has not been seen. Their calls may have been given up.
    unconfirmed: Mutex<BTreeSet<String>>,
    /// Each such write shares this lock until it is answered, so that whoever takes them back can wait for them.
    pub sending: RwLock<()>,
    /// What was found in its place on S3. No write begins after that.
    pub loss: OnceLock<String>,
}

#[derive(Clone, Debug)]
pub struct KnownRecord {
    pub key: String,
    head: Bytes,
}

impl Default for Landmark {
    fn default() -> Self {
        let (record, unconfirmed, sending, loss) = Default::default();
        Self { record, holder: fastrand::u64(..), unconfirmed, sending, loss }
    }
}

impl Landmark {
    /// A name that no other handle has.
    pub fn holder(&self) -> String {
        format!("{:016x}", self.holder)
    }

    /// Whether an object with this key can be a landmark.
    pub fn can_be(key: &str) -> bool {
        key.split_once('/').is_some_and(|(folder, name)| folder == LOG && owner_of(name).is_some())
    }

    /// Takes note of an object that is durable, and begins with these `bytes`.
    pub fn note(&self, key: &str, bytes: &[u8]) {
        if Self::can_be(key) {
            let head = Bytes::copy_from_slice(&bytes[..bytes.len().min(HEAD.end as usize)]);
            *self.record.lock().unwrap_or_else(PoisonError::into_inner) =
                Some(KnownRecord { key: key.into(), head });
            // A record whose answer was lost may have turned out to be part of the run, and so of its backups.
            self.unconfirmed().retain(|key| !Self::can_be(key));
        }
    }

    pub fn unconfirmed(&self) -> MutexGuard<'_, BTreeSet<String>> {
        self.unconfirmed.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The record that must be there if the object with this key is to be changed, or believed.
    pub fn guarding(&self, key: &str) -> Option<KnownRecord> {
        let record = self.record.lock().unwrap_or_else(PoisonError::into_inner).clone();
        record.filter(|record| owner_of(name_in(&record.key)) == owner_of(name_in(key)))
    }
}

impl KnownRecord {
    /// Compares it with the [`HEAD`] of what has its key now.
    pub fn check(&self, found: Option<Bytes>) -> Result<(), String> {
        let what = match found {
            Some(head) if head == self.head => return Ok(()),
            Some(_) => "has changed",
            None => "is no longer there",
        };
        Err(format!("{} {what}, so this run is gone or a copy has replaced it", self.key))
    }
}
