//! A store in a directory, local or shared.
//!
//! Every write goes to a temporary file beside its target and then takes the target's name, by `rename` or,
//! to create only if absent, by `link`, which is atomic on NFS and Lustre too. Below the root no link is followed.

mod acl;
mod folder;
mod landmark;
mod root;
mod sharing;
mod temp_file;

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, UNIX_EPOCH};
use std::{fmt, path};

use async_trait::async_trait;
use bytes::Bytes;

use self::folder::Folder;
use self::landmark::Landmark;
use self::root::{PATIENCE, Root, VANISHED};
use self::sharing::{Readers, is_open_to_readers, share};
use self::temp_file::TempFile;
use super::{Access, Backend, BackendError, Creation};
use crate::layout::is_secret;

/// Linux's number for the error that ceph-fuse gives once its server has evicted it.
const ESHUTDOWN: i32 = 108;

/// A directory, which is made at the first write.
#[derive(Clone, Debug)]
pub struct Directory {
    root: Arc<Path>,
    /// Folders whose own names we know to be durable.
    anchored: Arc<Mutex<HashSet<PathBuf>>>,
    seen: Arc<Root>,
    /// Only the handle of a launch has one.
    landmark: Option<Arc<Landmark>>,
}

impl Directory {
    /// Touches nothing.
    pub fn new(root: &Path) -> Self {
        let root = path::absolute(root).unwrap_or_else(|_| root.to_owned());
        Self { root: root.into(), anchored: Arc::default(), seen: Arc::default(), landmark: None }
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
                BackendError::Transient(format!("the store is full; free some space ({failure})"))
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
        self.seen.open(&self.root, if self.landmark.is_some() { PATIENCE } else { Duration::ZERO })
    }

    /// The root, in which the object with this `name` is about to be written or deleted.
    fn open_root_to_change(&self, name: &str) -> io::Result<Folder> {
        let root = self.open_root()?;
        root.check_link_at(&self.root)?;
        self.landmark.iter().try_for_each(|landmark| landmark.check(&root, name))?;
        Ok(root)
    }

    fn note_durable(&self, names: &[&str]) {
        self.landmark.iter().for_each(|landmark| landmark.note(names));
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
        let is_new = match fs::create_dir(path) {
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
            // A removal has taken the parent since we opened it.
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
        let root = if_found(self.open_root_to_change(target))?;
        let root = root.ok_or_else(|| io::Error::new(ErrorKind::InvalidData, VANISHED))?;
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
        self.at("create", key, move |this, names| {
            let creation = this.temp_file(names)?.write(&[bytes])?.link()?;
            if creation == Creation::Created {
                this.note_durable(names);
            }
            Ok(creation)
        })
        .await
    }

    /// A file that is there stays, because replacing it would fail a reader on another NFS client.
    async fn upload(&self, key: &str, file: &Path) -> Result<(), BackendError> {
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

    fn local_path(&self, key: &str) -> Option<PathBuf> {
        Some(self.root.join(key))
    }

    /// That caller is a launch. It waits for a directory that is moved away and back, and leaves any copy of it alone.
    fn without_retries(&self) -> Option<Arc<dyn Backend>> {
        Some(Arc::new(Self { landmark: Some(Arc::default()), ..self.clone() }))
    }

    async fn access(&self, key: &str) -> Result<Option<(Access, u64)>, BackendError> {
        let look = |this: &Self, names: &[&str]| {
            let (folder, name) = this.locate(names)?;
            // In this order, a file that is replaced meanwhile does not pass its fault on to its successor.
            let version = folder.version_of(name)?;
            let access = match folder.open_file(name) {
                Err(error) if error.kind() == ErrorKind::PermissionDenied => Access::ClosedToUs,
                file => match is_open_to_readers(&file?, this.open_folder(&[])?.as_file())? {
                    true => Access::OpenToReaders,
                    false => Access::ForWriters,
                },
            };
            Ok((access, version))
        };
        self.at("read", key, move |this, names| if_found(look(this, names))).await
    }

    async fn modified_unix_ms(&self, key: &str) -> Result<Option<u64>, BackendError> {
        let modified = |this: &Self, names: &[&str]| {
            if_found(
                this.locate(names).and_then(|(folder, name)| folder.open_file(name)?.metadata()?.modified()),
            )
        };
        let time = self.at("read", key, modified).await?;
        Ok(time.map(|time| time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64))
    }

    async fn overwrite(&self, key: &str, bytes: Bytes) -> Result<(), BackendError> {
        self.at("write", key, move |this, names| this.temp_file(names)?.write(&[bytes])?.replace()).await
    }

    /// The contents were synced before the name appeared, so only the name is in doubt.
    async fn make_durable(&self, key: &str) -> Result<(), BackendError> {
        self.at("sync", key, |this, names| match this.locate(names)?.0.sync() {
            // A read-only mount has nothing to sync. But a file system that we have written to was not mounted so. It has
            // given up after an error, and may lose what it shows.
            Err(error) if error.kind() == ErrorKind::ReadOnlyFilesystem && this.anchored().is_empty() => {
                Ok(())
            }
            outcome => outcome.inspect(|()| this.note_durable(names)),
        })
        .await
    }

    async fn get(&self, key: &str) -> Result<Option<Bytes>, BackendError> {
        self.get_range(key, 0..u64::MAX).await
    }

    async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Option<Bytes>, BackendError> {
        self.at("read", key, move |this, names| {
            if_found(this.locate(names).and_then(|(folder, name)| read(folder.open_file(name)?, range)))
        })
        .await
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, BackendError> {
        let list =
            |this: &Self, names: &[&str]| if_found(this.open_folder(names).and_then(|it| it.names(false)));
        Ok(self.at("list", folder, list).await?.unwrap_or_default())
    }

    async fn folders(&self, folder: &str) -> Result<Vec<String>, BackendError> {
        let list =
            |this: &Self, names: &[&str]| if_found(this.open_folder(names).and_then(|it| it.names(true)));
        Ok(self.at("list", folder, list).await?.unwrap_or_default())
    }

    async fn delete(&self, key: &str) -> Result<(), BackendError> {
        self.at("delete", key, |this, names| {
            let (name, folders) = names.split_last().ok_or(ErrorKind::IsADirectory)?;
            let folder = this.open_root_to_change(name).and_then(|root| root.open_below(folders));
            if_found(folder.and_then(|folder| folder.remove_file(name))).map(drop)
        })
        .await
    }

    async fn remove_empty_folder(&self, folder: &str) {
        let remove =
            |this: &Self, names: &[&str]| this.locate(names).and_then(|(it, name)| it.remove_folder(name));
        _ = self.at("remove", folder, remove).await;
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

fn read(mut file: File, range: Range<u64>) -> io::Result<Bytes> {
    let length = range.end.min(file.metadata()?.len()).saturating_sub(range.start);
    // A file of holes can have any length, and costs its maker nothing.
    let mut bytes = Vec::new();
    bytes.try_reserve_exact(length as usize).map_err(|_| {
        io::Error::new(ErrorKind::InvalidData, format!("its {length} bytes do not fit in memory"))
    })?;
    file.seek(SeekFrom::Start(range.start))?;
    file.take(length).read_to_end(&mut bytes)?;
    Ok(bytes.into())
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
