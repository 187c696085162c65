//! The little that a store asks of its medium.

mod directory;
mod file_system;
mod landmark;
mod patient;
mod s3;

use std::path::Path;
use std::{fmt, fs, ops::Range, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;

pub use directory::{Directory, check_links_to, follow_links_to};
pub use file_system::FileSystem;
pub use landmark::Landmark;
pub(crate) use patient::Patient;
pub use s3::S3;

/// How many small calls one operation keeps going at once.
pub(crate) const CALLS_IN_FLIGHT: usize = 32;

/// Fails if a file that is being uploaded no longer holds what it should.
pub type FileCheck<'a> = dyn Fn() -> Result<(), BackendError> + Sync + 'a;

/// Chooses some of the names in a folder.
pub type NameTest = Arc<dyn Fn(&str) -> bool + Send + Sync>;

/// Named objects that appear whole or not at all. Keys are paths with `/`. It displays as its location.
#[async_trait]
pub trait Backend: fmt::Display + Send + Sync {
    /// Writes the concatenation of `chunks`, replacing what was there. Durable on return.
    async fn put(&self, key: &str, chunks: Vec<Bytes>) -> Result<(), BackendError>;

    /// Writes unless the key is taken, atomically. Durable if [`Creation::Created`] is returned,
    /// but others may see it sooner.
    async fn create(&self, key: &str, bytes: Bytes) -> Result<Creation, BackendError>;

    /// Copies a local file. Durable on return. If the key is taken, the object that is there may stay.
    ///
    /// Someone may write to the file meanwhile. So a medium on which the copy could replace a sound object makes the
    /// `check` once it has read the file, and shows nothing if that fails.
    ///
    /// A medium for real runs replaces this method by one that never has the whole file in memory.
    async fn upload(&self, key: &str, file: &Path, check: &FileCheck<'_>) -> Result<(), BackendError> {
        let bytes = fs::read(file).map_err(|error| BackendError::unreadable(file, &error))?;
        check()?;
        self.put(key, vec![bytes.into()]).await
    }

    /// A handle on the same medium for a caller that tries failed calls again itself, if that makes a difference.
    fn without_retries(&self) -> Option<Arc<dyn Backend>> {
        None
    }

    /// A handle on the same medium with a [`Landmark`] of its own. `None` if the medium heeds none.
    fn with_landmark(&self) -> Option<Arc<dyn Backend>> {
        None
    }

    /// That of such a handle, or of one [without retries](Self::without_retries).
    fn landmark(&self) -> Option<&Landmark> {
        None
    }

    /// Deletes what the dropped calls of such a handle have written, if a copy has replaced their run.
    async fn take_back_late_writes(&self) {}

    /// The time on the medium's own clock, if it tells. It is known once a call has been answered.
    fn unix_ms(&self) -> Option<u64> {
        None
    }

    /// When an object was written, by the medium's own clock. `None` if it does not tell.
    async fn modified_unix_ms(&self, _key: &str) -> Result<Option<u64>, BackendError> {
        Ok(None)
    }

    /// Replaces an object cheaply. A power cut may undo or garble the write.
    async fn overwrite(&self, key: &str, bytes: Bytes) -> Result<(), BackendError>;

    /// Makes sure that an object which someone is creating, and which we have seen, outlives a power cut.
    async fn make_durable(&self, key: &str) -> Result<(), BackendError>;

    /// Reads an object, if it exists.
    async fn get(&self, key: &str) -> Result<Option<Bytes>, BackendError>;

    /// The same for text, which holds no zero byte unless it is damaged. The read may end soon after the first.
    async fn get_text(&self, key: &str) -> Result<Option<Bytes>, BackendError> {
        self.get(key).await
    }

    /// Reads a range that is not empty. Gives fewer bytes if the object ends sooner.
    async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Option<Bytes>, BackendError>;

    /// The bare names of the objects and folders directly in `folder` (`""` is the root), in any order.
    /// An unfinished write may show as its name, `~` and a suffix.
    async fn list(&self, folder: &str) -> Result<Vec<String>, BackendError>;

    /// Those of the folder's names that may be folders themselves. A symbolic link is none.
    async fn folders(&self, folder: &str) -> Result<Vec<String>, BackendError> {
        self.list(folder).await
    }

    /// The names of the objects directly in `folder`, with their lengths. A medium for real runs does not read them.
    async fn sizes(&self, folder: &str) -> Result<Vec<(String, u64)>, BackendError> {
        let mut sizes = Vec::new();
        for name in self.list(folder).await? {
            let found = self.get(format!("{folder}/{name}").trim_start_matches('/')).await?;
            sizes.extend(found.map(|bytes| (name, bytes.len() as u64)));
        }
        Ok(sizes)
    }

    /// Those of the folder's names that sort after `name`. A medium whose listings are slow skips the others.
    async fn list_after(&self, folder: &str, name: &str) -> Result<Vec<String>, BackendError> {
        let mut names = self.list(folder).await?;
        names.retain(|found| found.as_str() > name);
        Ok(names)
    }

    /// How many names in a large folder are `chosen`. A medium for real runs never has all of them in memory. The ascending
    /// `borders` are names that cut the folder into pieces, which a medium whose listings are slow fetches side by side.
    async fn count(
        &self,
        folder: &str,
        _borders: &[String],
        chosen: NameTest,
    ) -> Result<usize, BackendError> {
        Ok(self.list(folder).await?.iter().filter(|name| chosen(name)).count())
    }

    /// Removes an object or an unfinished write, if it exists. A power cut may bring it back.
    async fn delete(&self, key: &str) -> Result<(), BackendError>;

    /// What else the medium can do, if it is a file system.
    fn file_system(&self) -> &dyn FileSystem {
        &file_system::Absent
    }
}

/// The outcome of [`Backend::create`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Creation {
    /// The object is ours.
    Created,
    /// The key was taken, perhaps by an earlier try of our own.
    Exists,
}

/// A failed call, which may all the same have taken effect, or do so later.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BackendError {
    /// The medium is unreachable or slow: pause, and try again.
    #[error("{0}")]
    Transient(String),
    /// It has no room. That may pass as well, and it still takes deletions.
    #[error("{0}")]
    Full(String),
    /// Trying again will not help.
    #[error("{0}")]
    Permanent(String),
}

impl BackendError {
    /// The fault lies with a file that was to be uploaded. Waiting helps only if its file server is away.
    pub(crate) fn unreadable(file: &Path, error: &std::io::Error) -> Self {
        use std::io::ErrorKind::{
            HostUnreachable, Interrupted, NotConnected, StaleNetworkFileHandle, TimedOut, WouldBlock,
        };
        let why = format!("cannot read {}: {error}", file.display());
        match error.kind() {
            StaleNetworkFileHandle | TimedOut | Interrupted | WouldBlock | HostUnreachable | NotConnected => {
                Self::Transient(why)
            }
            _ => Self::Permanent(why),
        }
    }
}
