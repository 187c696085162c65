//! Opening a store, and making sure that it is fit for a run.

use std::sync::{Arc, Mutex};
use std::{fmt, path::Path};

use bytes::Bytes;
use futures::future::try_join_all;

use crate::backend::{Directory, Patient, S3};
use crate::layout::{FOLDERS, PROBES, RUN_LOG, SECRET, is_secret, target_of};
use crate::runs::Seen;
use crate::{Backend, BackendError, Creation, ExpectedRun, LogSummary, Result, RunId, StoreError};

const RACES_ON_SUSPICION: usize = 16;

/// A handle on a run's store. It is cheap to clone, and displays as its location.
#[derive(Clone)]
pub struct Store {
    pub(crate) backend: Arc<dyn Backend>,
    pub(crate) writer: u64,
    /// The run that is read through this handle, if it is not the current one.
    pub(crate) expected: Option<ExpectedRun>,
    /// The run that counts as absent, and is retired if one is created.
    pub(crate) replaced: Option<RunId>,
    /// Whether its calls fail once their run is retired.
    pub(crate) is_of_a_launch: bool,
    /// Whether its records' copies wait for a call of [`Store::write_copies`].
    pub(crate) defers_copies: bool,
    pub(crate) seen: Arc<Mutex<Seen>>,
}

impl Store {
    /// The store in a directory, or at an `s3://BUCKET/PREFIX`. Nothing is read or written yet. A call on S3 that fails
    /// for the moment is tried again for a few seconds.
    pub fn open(location: &str) -> Result<Self> {
        let unfit = |why| StoreError::Unfit { location: format!("`{location}`"), why };
        let backend: Arc<dyn Backend> = match location.split_once("://") {
            Some(("s3", place)) => Arc::new(S3::from_env(place).map_err(unfit)?.with_retries()),
            // A path that was made of a URL has lost its second slash.
            None if !location.is_empty() && !location.starts_with("s3:/") => {
                Arc::new(Directory::new(Path::new(location)))
            }
            _ => return Err(unfit("give a directory or an s3:// URL".into())),
        };
        Ok(Self::new(backend, fastrand::u64(..)))
    }

    /// A store on any backend. No other process may use the same `writer` id.
    pub fn new(backend: Arc<dyn Backend>, writer: u64) -> Self {
        let (expected, replaced, is_of_a_launch, defers_copies, seen) = Default::default();
        Self { backend, writer, expected, replaced, is_of_a_launch, defers_copies, seen }
    }

    /// The same store, for a caller that means a certain run, whether that is current or retired.
    pub fn expecting(self, run: Option<ExpectedRun>) -> Self {
        Self { expected: run, ..self }
    }

    /// The same, for a caller that has read nothing of that run yet.
    pub fn of_run(&self, run: RunId) -> Self {
        Self { is_of_a_launch: false, ..self.clone() }.expecting(Some(run.into()))
    }

    /// The same store, in which `old` counts as absent while it is current. Creating a run retires it.
    pub fn replacing(&self, old: RunId) -> Self {
        Self { replaced: Some(old), ..self.clone() }
    }

    /// Whether the caller means a certain run, and so must not make a new one if that is gone.
    pub fn expects_a_run(&self) -> bool {
        self.expected.is_some()
    }

    /// The same store, for a launch. That decides itself when to try again, and must stop once its run is retired.
    pub fn without_retries(&self) -> Self {
        let backend = self.backend.without_retries().unwrap_or_else(|| self.backend.clone());
        Self { backend, is_of_a_launch: true, ..self.clone() }
    }

    /// The same store, for a caller that [writes the copies](Store::write_copies) of its records beside its next calls.
    pub fn deferring_copies(&self) -> Self {
        Self { defers_copies: true, ..self.clone() }
    }

    /// The same store, for a caller that will change the run of this `log`. Nothing of that run is changed through it in a copy
    /// that is put in its place, and is older or has gone another way.
    pub async fn tied_to(&self, log: &LogSummary) -> Result<Self> {
        let tied = self.with_landmark();
        tied.advance_landmark(log);
        self.confirm_bookmark(log.run(), log.bookmark()).await.map(|()| tied)
    }

    /// The same store, through which nothing is changed unless the record with this `key` and checksum is there.
    pub(crate) fn guarded_by(&self, key: &str, crc32: u32) -> Self {
        let guarded = self.with_landmark();
        guarded.backend.landmark().inspect(|landmark| landmark.fix_at(key, crc32));
        guarded
    }

    /// The same store with a new landmark, which guards nothing yet.
    pub(crate) fn with_landmark(&self) -> Self {
        Self { backend: self.backend.with_landmark().unwrap_or_else(|| self.backend.clone()), ..self.clone() }
    }

    pub(crate) fn advance_landmark(&self, log: &LogSummary) {
        self.backend.landmark().inspect(|landmark| landmark.advance(log.run(), log.bookmark()));
    }

    /// For a launch that ends, and has dropped its calls. If a copy has replaced its run, this deletes what they wrote there.
    pub async fn take_back_late_writes(&self) {
        self.backend.take_back_late_writes().await
    }

    /// The directory that is in this place now, whichever takes its name later.
    pub async fn pinned(&self) -> Result<Self> {
        let pinned = self.backend.file_system().pinned().await?;
        Ok(Self { backend: pinned.unwrap_or_else(|| self.backend.clone()), ..self.clone() })
    }

    /// The same store, for a caller that looks for damage or mends it. To that, an object with a bad sector is damaged. Others
    /// must take it for an outage, which it may be.
    pub fn past_bad_sectors(&self) -> Self {
        Self {
            backend: self.backend.file_system().past_bad_sectors().unwrap_or_else(|| self.backend.clone()),
            ..self.clone()
        }
    }

    /// The same store, for a caller that has too much to lose. Its calls wait for as long as the medium is away or full,
    /// and tell `on_wait` why when they begin to.
    pub fn with_patience(&self, on_wait: impl Fn(&str) + Send + Sync + 'static) -> Self {
        Self { backend: Arc::new(Patient::new(self.backend.clone(), on_wait)), ..self.clone() }
    }

    /// Whether the store is in a file system, and not on S3.
    pub fn is_directory(&self) -> bool {
        self.backend.file_system().local_path("").is_some()
    }

    /// Checks, before a run, that the place is a store or empty, takes writes, and creates atomically.
    pub async fn probe(&self) -> Result<()> {
        let outcome = async {
            self.refuse_foreign_files().await?;
            self.test_creation().await?;
            // A run keeps its secret at the top, which may be closed to us although the folders are not.
            Ok(self.backend.file_system().check_creation(SECRET).await?)
        };
        outcome.await.map_err(|error| match error {
            StoreError::Backend(BackendError::Permanent(why)) => self.unfit(why),
            other => other,
        })
    }

    async fn refuse_foreign_files(&self) -> Result<()> {
        match self.first_foreign_name().await? {
            Some(name) if !self.has_held_a_run().await? => {
                Err(self.unfit(format!("it holds `{name}` and no run; choose a new or empty place")))
            }
            _ => Ok(()),
        }
    }

    async fn has_held_a_run(&self) -> Result<bool> {
        Ok(!self.backend.list(RUN_LOG).await?.is_empty() || self.runs().await?.all().next().is_some())
    }

    /// The name of a file or a folder at the top of the store that is no part of a run, and is not hidden.
    pub(crate) async fn first_foreign_name(&self) -> Result<Option<String>> {
        let expected = [&FOLDERS[..], &["lost+found"]].concat();
        let names = self.backend.list("").await?.into_iter();
        Ok(names
            .filter(|name| !name.starts_with('.') && !is_secret(name) && !expected.contains(&target_of(name)))
            .min())
    }

    /// A deletion that takes the probe in the midst of a race also lets two win. So it takes a second such race.
    async fn test_creation(&self) -> Result<()> {
        if self.race_creations().await? {
            return Ok(());
        }
        for _ in 0..RACES_ON_SUSPICION {
            if !self.race_creations().await? {
                let why = "it cannot create an object only if absent, so two writers could corrupt a run; \
                           use a directory, or an S3 service that honours If-None-Match";
                return Err(self.unfit(why.into()));
            }
        }
        Ok(())
    }

    /// Whether create-if-absent had one winner at most. Four calls at once expose a backend whose check and write are not
    /// atomic, and a fifth afterwards exposes one that does not check at all.
    async fn race_creations(&self) -> Result<bool> {
        let key = format!("{PROBES}/{:016x}", self.writer);
        let create = |racer: u8| self.backend.create(&key, vec![racer].into());
        let mut outcomes = try_join_all((0..4).map(create)).await?;
        outcomes.push(create(4).await?);
        self.backend.delete(&key).await?;
        Ok(outcomes.iter().filter(|&&outcome| outcome == Creation::Created).count() <= 1)
    }

    /// Reads a text that another writer created first, and makes it durable.
    pub(crate) async fn read_back(&self, key: &str) -> Result<Bytes> {
        let bytes = self.backend.get_text(key).await?.ok_or_else(|| self.vanished(key))?;
        self.backend.make_durable(key).await?;
        Ok(bytes)
    }

    pub(crate) async fn exists(&self, key: &str) -> Result<bool> {
        Ok(self.backend.get_range(key, 0..1).await?.is_some())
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

    pub(crate) fn unfit(&self, why: String) -> StoreError {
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
