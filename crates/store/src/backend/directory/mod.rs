//! A store in a directory, local or shared.
//!
//! Every write goes to a temporary file beside its target and then takes the target's name, by `rename` or,
//! to create only if absent, by `link`, which is atomic on NFS and Lustre too. Below the root no link is followed.

mod acl;
mod beacon;
mod container;
mod file_system;
mod folder;
mod root;
mod sharing;
mod temp_file;
mod twins;
mod uncached;
mod way;

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use std::{fmt, path};

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::select;

use self::folder::Folder;
use self::root::{PATIENCE, Root, VANISHED};
use self::sharing::{Readers, share};
use self::temp_file::TempFile;
use self::way::Way;
pub use self::way::{check_links_to, follow_links_to};
use super::{Backend, BackendError, Creation, FileCheck, FileSystem, Landmark, NameTest};
use crate::PART_BYTES;
use crate::layout::{STATE, is_secret};
use crate::seal::HEAD;

/// Linux's number for the error that ceph-fuse gives once its server has evicted it.
const ESHUTDOWN: i32 = 108;

const HAS_FAILED: &str = "its file system has turned read-only after an error, and may show what the disk never got; \
                          have it checked and mounted again";

/// A text is read in pieces of this size, so that a hole in it ends the read.
const TEXT_PIECE_BYTES: u64 = 64 << 10;

/// A directory, which is made at the first write.
#[derive(Clone, Debug)]
pub struct Directory {
    root: Arc<Path>,
    /// Folders whose own names we know to be durable.
    anchored: Arc<Mutex<HashSet<PathBuf>>>,
    seen: Arc<Root>,
    way: Arc<Way>,
    /// For how long a root that is missing counts as away.
    patience: Duration,
    landmark: Option<Arc<Landmark>>,
    /// The root, if it is not to be looked up again.
    pinned: Option<Arc<Folder>>,
    reads_past_bad_sectors: bool,
}

impl Directory {
    /// Touches nothing.
    pub fn new(root: &Path) -> Self {
        let root = path::absolute(root).unwrap_or_else(|_| root.to_owned());
        Self {
            root: root.into(),
            anchored: Arc::default(),
            seen: Arc::default(),
            way: Arc::default(),
            patience: Duration::ZERO,
            landmark: None,
            pinned: None,
            reads_past_bad_sectors: false,
        }
    }

    /// Runs `work` on the names that make up the key, on a thread that may block.
    async fn at<T: Send + 'static>(
        &self,
        verb: &str,
        key: &str,
        work: impl FnOnce(&Self, &[&str]) -> io::Result<T> + Send + 'static,
    ) -> Result<T, BackendError> {
        let (this, owned_key) = (self.clone(), key.to_owned());
        let outcome = tokio::task::spawn_blocking(move || work(&this, &names_in(&owned_key)?)).await;
        outcome.unwrap_or_else(|error| Err(error.into())).map_err(|error| self.explain(verb, key, &error))
    }

    fn explain(&self, verb: &str, key: &str, error: &io::Error) -> BackendError {
        use ErrorKind::*;
        let failure = format!("cannot {verb} {}: {error}", self.root.join(key).display());
        match error.kind() {
            StorageFull | QuotaExceeded => {
                BackendError::Full(format!("the store is full; free some space ({failure})"))
            }
            PermissionDenied | ReadOnlyFilesystem | NotADirectory | IsADirectory | AlreadyExists
            | InvalidFilename | InvalidInput | FileTooLarge | Unsupported => {
                BackendError::Permanent(format!("{failure}; check the path and your rights to it"))
            }
            InvalidData => BackendError::Permanent(failure),
            _ if error.raw_os_error() == Some(ESHUTDOWN) => BackendError::Transient(format!(
                "the file system has shut this machine out; mount it again if this lasts ({failure})"
            )),
            _ => BackendError::Transient(failure),
        }
    }

    fn open_root(&self) -> io::Result<Folder> {
        match &self.pinned {
            Some(root) => root.open_folder("."),
            None => self.seen.open(&self.root, self.patience),
        }
    }

    /// The root, in which an object is about to be written or deleted.
    fn open_root_to_change(&self) -> io::Result<Folder> {
        let root = self.open_root()?;
        self.way.check(&root, &self.root)?;
        Ok(root)
    }

    /// Fails unless the object with this `name` may be changed below `root`.
    fn check_landmark(&self, root: &Folder, name: &str) -> io::Result<()> {
        let Some(record) = self.landmark.as_ref().and_then(|it| it.guarding(name)) else { return Ok(()) };
        let (folder, name) = record.key.split_once('/').ok_or(ErrorKind::InvalidInput)?;
        let open = || root.open_folder(folder)?.open_file(name);
        if record.begins_with(if_found(open().and_then(|file| read(file, HEAD, false)))?.as_deref()) {
            return Ok(());
        }
        let found = if_found(open().and_then(read_text))?;
        record.check(found.as_deref()).map_err(|why| io::Error::new(ErrorKind::InvalidData, why))
    }

    /// Opening each folder on the way also makes an NFS client forget what it remembers of the names in them.
    fn open_folder(&self, names: &[&str]) -> io::Result<Folder> {
        self.open_root()?.open_below(names)
    }

    /// The folder that an object is in, and its name there.
    fn locate<'a>(&self, names: &[&'a str]) -> io::Result<(Folder, &'a str)> {
        let (name, folders) = names.split_last().ok_or(ErrorKind::IsADirectory)?;
        Ok((self.open_folder(folders)?, name))
    }

    fn open_file(&self, names: &[&str]) -> io::Result<File> {
        self.locate(names).and_then(|(folder, name)| folder.open_file(name))
    }

    async fn read_with(
        &self,
        key: &str,
        read: impl FnOnce(File) -> io::Result<Bytes> + Send + 'static,
    ) -> Result<Option<Bytes>, BackendError> {
        match self.at("read", key, |this, names| if_found(this.open_file(names).and_then(read))).await {
            Err(_) if self.reads_past_bad_sectors && self.has_bad_sector(key).await => {
                Ok(Some(vec![0].into()))
            }
            outcome => outcome,
        }
    }

    fn anchored(&self) -> MutexGuard<'_, HashSet<PathBuf>> {
        self.anchored.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Makes the root or a folder above it, and syncs the path to it even if it was there: its maker may not have got that
    /// far.
    fn anchor(&self, path: &Path) -> io::Result<()> {
        let Some(parent) = path.parent().filter(|_| !self.anchored().contains(path)) else { return Ok(()) };
        if path != &*self.root || !parent.exists() {
            self.anchor(parent)?;
        }
        check_links_to(path)?;
        let is_new = match fs::create_dir(path) {
            // A look that fails may do better next time.
            Err(error) if error.kind() == ErrorKind::AlreadyExists && path.metadata()?.is_dir() => false,
            Err(_) if path.is_dir() => false,
            outcome => outcome.map(|()| true).map_err(as_refusal_of_names)?,
        };
        match Folder::open(parent).and_then(|parent| parent.sync()) {
            // What lies above the store may be closed to us, or be another mount that is read-only.
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {}
            Err(error) if error.kind() == ErrorKind::ReadOnlyFilesystem && !is_new => {}
            outcome => outcome?,
        }
        self.anchored().insert(path.to_owned());
        Ok(())
    }

    /// The same for the folder `name` in `parent`, which is the root or below it. Its `path` only serves to remember it.
    fn anchor_below(&self, root: &Folder, parent: &Folder, name: &str, path: &Path) -> io::Result<Folder> {
        // A folder that was empty may have been removed since.
        let is_anchored = self.anchored().contains(path);
        if is_anchored && let Some(folder) = if_found(parent.open_folder(name))? {
            return Ok(folder);
        }
        let folder = match parent.make_folder(name) {
            Ok(()) => parent
                .open_folder(name)
                .inspect(|it| _ = share(it.as_file(), root.as_file(), Readers::Usual))?,
            Err(error) if error.kind() == ErrorKind::AlreadyExists => parent.open_folder(name)?,
            // A deletion has taken the parent since we opened it.
            Err(error) if parent.as_file().metadata()?.nlink() == 0 => return Err(error),
            Err(error) => if_found(parent.open_folder(name))?.ok_or_else(|| as_refusal_of_names(error))?,
        };
        parent.sync()?;
        self.anchored().insert(path.to_owned());
        Ok(folder)
    }

    /// An empty file that is to become the object with these `names`, in folders that are durable.
    fn temp_file(&self, names: &[&str]) -> io::Result<TempFile> {
        let (target, folders) = names.split_last().ok_or(ErrorKind::IsADirectory)?;
        self.anchor(&self.root)?;
        // The root is made only once. What was written to a second one would be missing if the first came back.
        let root = if_found(self.open_root_to_change())?;
        let root = root.ok_or_else(|| io::Error::new(ErrorKind::InvalidData, VANISHED))?;
        self.check_landmark(&root, target)?;
        let (mut path, mut folder) = (self.root.to_path_buf(), None);
        for name in folders {
            path.push(name);
            folder = Some(self.anchor_below(&root, folder.as_ref().unwrap_or(&root), name, &path)?);
        }
        let (mode, readers) = match is_secret(target) {
            true => (0o600, Readers::None),
            false => (0o666, Readers::Usual),
        };
        let temp_file = TempFile::new(folder.map_or_else(|| root.try_clone(), Ok)?, target, mode)?;
        _ = share(temp_file.as_file(), root.as_file(), readers);
        // If we have been paused, the place may have been emptied meanwhile. Whoever does that from now on finds this file.
        self.check_landmark(&root, target)?;
        Ok(temp_file)
    }
}

#[async_trait]
impl Backend for Directory {
    async fn put(&self, key: &str, chunks: Vec<Bytes>) -> Result<(), BackendError> {
        self.at("write", key, move |this, names| this.temp_file(names)?.write(&chunks)?.replace_durably())
            .await
    }

    async fn create(&self, key: &str, bytes: Bytes) -> Result<Creation, BackendError> {
        self.at("create", key, move |this, names| this.temp_file(names)?.write(&[bytes])?.link()).await
    }

    /// A file that is there stays, because replacing it would fail a reader on another NFS client.
    /// A link never replaces a file, and the caller can check the copy itself.
    async fn upload(&self, key: &str, file: &Path, _: &FileCheck<'_>) -> Result<(), BackendError> {
        let mut source = File::open(file).map_err(|error| BackendError::unreadable(file, &error))?;
        self.at("write", key, move |this, names| {
            let temp_file = this.temp_file(names)?;
            io::copy(&mut source, &mut temp_file.as_file())?;
            match temp_file.link()? {
                Creation::Created => Ok(()),
                Creation::Exists => this.locate(names)?.0.sync(),
            }
        })
        .await
    }

    /// That caller is a launch. It waits for a directory that is moved away and back.
    fn without_retries(&self) -> Option<Arc<dyn Backend>> {
        Some(Arc::new(Self { patience: PATIENCE, landmark: Some(Arc::default()), ..self.clone() }))
    }

    fn with_landmark(&self) -> Option<Arc<dyn Backend>> {
        Some(Arc::new(Self { landmark: Some(Arc::default()), ..self.clone() }))
    }

    fn landmark(&self) -> Option<&Landmark> {
        self.landmark.as_deref()
    }

    async fn modified_unix_ms(&self, key: &str) -> Result<Option<u64>, BackendError> {
        let modified = |this: &Self, names: &[&str]| {
            if_found(this.open_file(names).and_then(|file| file.metadata()?.modified()))
        };
        Ok(self.at("read", key, modified).await?.map(unix_ms))
    }

    fn file_system(&self) -> &dyn FileSystem {
        self
    }

    async fn overwrite(&self, key: &str, bytes: Bytes) -> Result<(), BackendError> {
        let writing =
            self.at("write", key, move |this, names| this.temp_file(names)?.write(&[bytes])?.replace());
        let flashing = async {
            tokio::time::sleep(beacon::PERIOD).await;
            while self.at("lock", key, |this, names| beacon::flash(this.open_file(names)?)).await.is_ok() {}
            std::future::pending().await
        };
        select(pin!(writing), pin!(flashing)).await.factor_first().0
    }

    /// The contents were synced before the name appeared, so only the name is in doubt.
    async fn make_durable(&self, key: &str) -> Result<(), BackendError> {
        self.at("sync", key, |this, names| {
            let folder = this.locate(names)?.0;
            match folder.sync() {
                Err(error) if error.kind() != ErrorKind::ReadOnlyFilesystem => Err(error),
                // A read-only mount has nothing to sync. But a file system that we have written to was not mounted so.
                Err(_) if this.anchored().is_empty() && folder.is_read_only_by_choice() => Ok(()),
                Err(_) => Err(io::Error::new(ErrorKind::InvalidData, HAS_FAILED)),
                Ok(()) => Ok(()),
            }
        })
        .await
    }

    async fn get(&self, key: &str) -> Result<Option<Bytes>, BackendError> {
        self.get_range(key, 0..u64::MAX).await
    }

    async fn get_text(&self, key: &str) -> Result<Option<Bytes>, BackendError> {
        self.read_with(key, read_text).await
    }

    async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Option<Bytes>, BackendError> {
        let is_state = key.starts_with(STATE);
        self.read_with(key, move |file| read(file, range, is_state)).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, BackendError> {
        let list =
            |this: &Self, names: &[&str]| if_found(this.open_folder(names).and_then(|it| it.names(false)));
        Ok(self.at("list", folder, list).await?.unwrap_or_default())
    }

    async fn list_after(&self, folder: &str, name: &str) -> Result<Vec<String>, BackendError> {
        let after = name.to_owned();
        let list = move |this: &Self, names: &[&str]| {
            let mut later = Vec::new();
            let keep = |name: &str| later.extend((name > after.as_str()).then(|| name.to_owned()));
            if_found(this.open_folder(names).and_then(|it| it.visit_names(false, keep))).map(|_| later)
        };
        self.at("list", folder, list).await
    }

    async fn count(&self, folder: &str, _: &[String], chosen: NameTest) -> Result<usize, BackendError> {
        let count = move |this: &Self, names: &[&str]| {
            let mut count = 0;
            let add = |name: &str| count += usize::from(chosen(name));
            if_found(this.open_folder(names).and_then(|it| it.visit_names(false, add))).map(|_| count)
        };
        self.at("list", folder, count).await
    }

    async fn folders(&self, folder: &str) -> Result<Vec<String>, BackendError> {
        let list =
            |this: &Self, names: &[&str]| if_found(this.open_folder(names).and_then(|it| it.names(true)));
        Ok(self.at("list", folder, list).await?.unwrap_or_default())
    }

    async fn sizes(&self, folder: &str) -> Result<Vec<(String, u64)>, BackendError> {
        let list = |this: &Self, names: &[&str]| if_found(this.open_folder(names).and_then(|it| it.sizes()));
        Ok(self.at("list", folder, list).await?.unwrap_or_default())
    }

    async fn delete(&self, key: &str) -> Result<(), BackendError> {
        self.at("delete", key, |this, names| {
            let (name, folders) = names.split_last().ok_or(ErrorKind::IsADirectory)?;
            let deleted = this.open_root_to_change().and_then(|root| {
                // In this order the folder is not one of a copy that is put here later.
                let folder = root.try_clone()?.open_below(folders)?;
                this.check_landmark(&root, name)?;
                folder.remove_file(name)
            });
            if_found(deleted).map(drop)
        })
        .await
    }
}

impl fmt::Display for Directory {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.root.display().fmt(f)
    }
}

/// The names of a key's folders and of its object. Some keys come from the log, and must not lead out of the store.
fn names_in(key: &str) -> io::Result<Vec<&str>> {
    let names: Vec<_> = key.split_terminator('/').collect();
    match names.iter().any(|name| matches!(*name, "" | "." | "..")) {
        true => Err(io::Error::new(ErrorKind::InvalidData, "that is no name of an object in the store")),
        false => Ok(names),
    }
}

fn unix_ms(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

/// Spikes are read again and again, so the page cache is of use for those.
fn read(mut file: File, range: Range<u64>, is_state: bool) -> io::Result<Bytes> {
    let length = range.end.min(file.metadata()?.len()).saturating_sub(range.start);
    if is_state && (uncached::LEAST_BYTES as u64..2 * PART_BYTES).contains(&length) {
        return uncached::read(&file, range.start..range.start + length);
    }
    let mut bytes = Vec::new();
    bytes.try_reserve_exact(length as usize).map_err(|_| {
        io::Error::new(ErrorKind::InvalidData, format!("its {length} bytes do not fit in memory"))
    })?;
    file.seek(SeekFrom::Start(range.start))?;
    file.take(length).read_to_end(&mut bytes)?;
    Ok(bytes.into())
}

/// A file of holes can have any length, and costs its maker nothing. So this stops after the first piece with a zero.
fn read_text(file: File) -> io::Result<Bytes> {
    let mut text = Vec::new();
    loop {
        let start = text.len();
        text.try_reserve(TEXT_PIECE_BYTES as usize)
            .map_err(|error| io::Error::new(ErrorKind::InvalidData, error))?;
        let length = (&file).take(TEXT_PIECE_BYTES).read_to_end(&mut text)?;
        if (length as u64) < TEXT_PIECE_BYTES || text[start..].contains(&0) {
            text.shrink_to_fit();
            return Ok(text.into());
        }
    }
}

/// If a folder cannot be made because it is "not found" although its parent is there, then this file system, like /proc,
/// takes no new names.
fn as_refusal_of_names(error: io::Error) -> io::Error {
    if error.kind() == ErrorKind::NotFound { ErrorKind::Unsupported.into() } else { error }
}

fn if_found<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}
