//! Opening a store, and making sure that it is fit for a run.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::{fmt, path::Path, sync::Arc};

use bytes::Bytes;
use futures::future::try_join_all;

use crate::backend::{Directory, S3};
use crate::layout::{FOLDERS, PROBES, REMOVED, SECRET, TEMP_MARK, is_secret, target_of};
use crate::{Backend, BackendError, Creation, Result, RunId, StoreError};

/// A handle on a run's store. It caches nothing, is cheap to clone, and displays as its location.
#[derive(Clone)]
pub struct Store {
    pub(crate) backend: Arc<dyn Backend>,
    pub(crate) writer: u64,
}

impl Store {
    /// The store in a directory, or at an `s3://BUCKET/PREFIX`. Nothing is read or written yet.
    pub fn open(location: &str) -> Result<Self> {
        let unfit = |why| StoreError::Unfit { location: format!("`{location}`"), why };
        let backend: Arc<dyn Backend> = match location.split_once("://") {
            Some(("s3", place)) => Arc::new(S3::from_env(place).map_err(unfit)?),
            None if !location.is_empty() => Arc::new(Directory::new(Path::new(location))),
            _ => return Err(unfit("give a directory or an s3:// URL".into())),
        };
        Ok(Self::new(backend, fastrand::u64(..)))
    }

    /// A store on any backend. No other process may use the same `writer` id.
    pub fn new(backend: Arc<dyn Backend>, writer: u64) -> Self {
        Self { backend, writer }
    }

    /// Whether the store is in a file system, and not on S3.
    pub fn is_directory(&self) -> bool {
        self.backend.local_path("").is_some()
    }

    /// Checks, before a run, that the place is a store or empty, takes writes, and creates atomically.
    pub async fn probe(&self) -> Result<()> {
        let outcome = async {
            self.refuse_foreign_files().await?;
            self.race_creations().await
        };
        outcome.await.map_err(|error| match error {
            StoreError::Backend(BackendError::Permanent(why)) => self.unfit(why),
            other => other,
        })
    }

    async fn refuse_foreign_files(&self) -> Result<()> {
        match self.first_foreign_name().await? {
            Some(name) if self.header().await?.is_none() && self.backend.get(REMOVED).await?.is_none() => {
                Err(self.unfit(format!("it holds `{name}` and no run; choose a new or empty place")))
            }
            _ => Ok(()),
        }
    }

    /// The name of a file or a folder at the top of the store that is no part of a run, and is not hidden.
    pub(crate) async fn first_foreign_name(&self) -> Result<Option<String>> {
        let expected = [&FOLDERS[..], &["lost+found"]].concat();
        let names = self.backend.list("").await?.into_iter();
        Ok(names
            .filter(|name| !name.starts_with('.') && !is_secret(name) && !expected.contains(&target_of(name)))
            .min())
    }

    /// Tests create-if-absent. Four calls at once expose a backend whose check and write are not atomic, and a fifth
    /// afterwards exposes one that does not check at all.
    async fn race_creations(&self) -> Result<()> {
        let key = format!("{PROBES}/{:016x}", self.writer);
        let create = |racer: u8| self.backend.create(&key, vec![racer].into());
        let mut outcomes = try_join_all((0..4).map(create)).await?;
        outcomes.push(create(4).await?);
        self.backend.delete(&key).await?;
        if outcomes.iter().filter(|&&outcome| outcome == Creation::Created).count() > 1 {
            let why = "it cannot create an object only if absent, so two writers could corrupt a run; \
                       use a directory, or an S3 service that honours If-None-Match";
            return Err(self.unfit(why.into()));
        }
        Ok(())
    }

    /// The secret with which the run's processes authenticate each other. The first caller's `fresh` value becomes the
    /// secret.
    pub async fn secret(&self, run: RunId, fresh: [u8; 32]) -> Result<[u8; 32]> {
        let key = run.name(SECRET);
        // A read is much cheaper than a creation that loses, and all machines but one would lose.
        let is_absent = self.backend.get(&key).await?.is_none();
        if is_absent && self.backend.create(&key, fresh.to_vec().into()).await? == Creation::Created {
            return Ok(fresh);
        }
        let found = self.read_back(&key).await?;
        found[..].try_into().map_err(|_| self.unfit(format!("its `{key}` is damaged; delete that file")))
    }

    /// If there is a secret that this user may not read, a number that tells that file from any before it.
    pub fn unreadable_secret(&self, run: RunId) -> Option<u64> {
        let path = self.backend.local_path(&run.name(SECRET))?;
        let file = fs::metadata(&path).ok()?;
        let is_closed = File::open(&path).is_err_and(|error| error.kind() == ErrorKind::PermissionDenied);
        is_closed
            .then(|| file.ino() ^ (file.mtime().cast_unsigned() << 32) ^ file.mtime_nsec().cast_unsigned())
    }

    /// Replaces an [unreadable secret](Self::unreadable_secret). All who replace the same `old` one agree on its
    /// successor by creating a file that is named after it, so it does not matter whose replacement comes last.
    pub async fn renew_secret(&self, run: RunId, old: u64, fresh: [u8; 32]) -> Result<()> {
        let key = run.name(SECRET);
        let successor = format!("{key}{TEMP_MARK}{old:016x}");
        self.backend.create(&successor, fresh.to_vec().into()).await?;
        Ok(self.backend.put(&key, vec![self.read_back(&successor).await?]).await?)
    }

    /// Reads an object that another writer created first, and makes it durable.
    pub(crate) async fn read_back(&self, key: &str) -> Result<Bytes> {
        let bytes = self.backend.get(key).await?.ok_or_else(|| self.vanished(key))?;
        self.backend.make_durable(key).await?;
        Ok(bytes)
    }

    /// The names in a folder that are of this run.
    pub(crate) async fn names_of(&self, run: RunId, folder: &str) -> Result<Vec<String>, BackendError> {
        let mut names = self.backend.list(folder).await?;
        names.retain(|name| run.owns(name));
        Ok(names)
    }

    pub(crate) fn vanished(&self, key: &str) -> StoreError {
        BackendError::Transient(format!("{key} in {self} was there, but cannot be read yet")).into()
    }

    fn unfit(&self, why: String) -> StoreError {
        StoreError::Unfit { location: self.to_string(), why }
    }
}

impl fmt::Display for Store {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.backend.fmt(f)
    }
}

impl fmt::Debug for Store {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Store({self})")
    }
}
