//! A real directory behind a tap that counts what passes, and can make it misbehave.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::{fmt, ops::Range};

use async_trait::async_trait;
use bytes::Bytes;
use ranvier_store::backend::{Directory, FileCheck, FileSystem};
use ranvier_store::{Backend, BackendError, Creation, Store};

use crate::fixture::record_key;

pub struct Tap {
    directory: Directory,
    dials: Mutex<Dials>,
}

#[derive(Default)]
pub struct Dials {
    pub bytes_read: usize,
    pub whole_reads: usize,
    pub names_listed: usize,
    /// All whole reads after so many fail.
    pub most_whole_reads: Option<usize>,
    pub made_durable: BTreeSet<String>,
    /// The next creation takes effect, but reports an error.
    pub lose_answer: bool,
    /// The next put fails, as it does when another process has deleted its temporary file.
    pub lose_put: bool,
    /// What the next put writes is deleted at once, as by another process.
    pub undo_put: bool,
    /// This file is emptied during the next put.
    pub emptied_by_put: Option<PathBuf>,
    /// This file holds other bytes while the next upload reads it, and then its own again.
    pub swapped_during_upload: Option<PathBuf>,
    /// It tells where its files are. Otherwise it stands for S3.
    pub shows_paths: bool,
    /// Creation overwrites, as on S3 services that ignore the condition.
    pub ignore_condition: bool,
    /// Every so many ranged reads fail.
    pub failing_reads: Option<usize>,
    /// The next listing of the log shows only so many records, as if the rest were written just after it.
    pub listed_records: Option<usize>,
    /// Only so many records can be read, and one more after each sync, as if a writer kept pace with the reader.
    pub written_records: Option<usize>,
    pub reads: usize,
    /// After so many more answers with bytes, one has a bit flipped: in its first bytes, or else in its last.
    pub flip: Option<(usize, bool)>,
}

impl Dials {
    fn carry(&mut self, bytes: Bytes) -> Bytes {
        let Some((sound, is_early)) = self.flip.filter(|_| bytes.len() > 16) else { return bytes };
        self.flip = sound.checked_sub(1).map(|sound| (sound, is_early));
        let mut bytes = bytes.to_vec();
        let at = if is_early { 16 } else { bytes.len() - 4 };
        bytes[at] ^= u8::from(sound == 0);
        bytes.into()
    }
}

impl Tap {
    pub fn on(path: &Path) -> (Arc<Self>, Store) {
        let tap = Arc::new(Self { directory: Directory::new(path), dials: Mutex::default() });
        (tap.clone(), Store::new(tap, fastrand::u64(..)))
    }

    pub fn dials(&self) -> MutexGuard<'_, Dials> {
        self.dials.lock().unwrap()
    }
}

#[async_trait]
impl Backend for Tap {
    async fn put(&self, key: &str, chunks: Vec<Bytes>) -> Result<(), BackendError> {
        if std::mem::take(&mut self.dials().lose_put) {
            return Err(BackendError::Transient("no such file".into()));
        }
        self.directory.put(key, chunks).await?;
        self.dials().emptied_by_put.take().into_iter().for_each(|file| fs::write(file, "").unwrap());
        let is_undone = std::mem::take(&mut self.dials().undo_put);
        if is_undone { self.directory.delete(key).await } else { Ok(()) }
    }

    async fn upload(&self, key: &str, file: &Path, check: &FileCheck<'_>) -> Result<(), BackendError> {
        let mut bytes = fs::read(file).unwrap();
        let swapped = self.dials().swapped_during_upload.take();
        if let Some(original) = swapped {
            write_at_a_later_date(&original, &bytes);
            bytes.reverse();
        }
        check()?;
        self.put(key, vec![bytes.into()]).await
    }

    async fn create(&self, key: &str, bytes: Bytes) -> Result<Creation, BackendError> {
        if self.dials().ignore_condition {
            return self.put(key, vec![bytes]).await.map(|()| Creation::Created);
        }
        let outcome = self.directory.create(key, bytes).await;
        if std::mem::take(&mut self.dials().lose_answer) {
            Err(BackendError::Transient("lost".into()))
        } else {
            outcome
        }
    }

    fn file_system(&self) -> &dyn FileSystem {
        self
    }

    async fn overwrite(&self, key: &str, bytes: Bytes) -> Result<(), BackendError> {
        self.directory.overwrite(key, bytes).await
    }

    async fn make_durable(&self, key: &str) -> Result<(), BackendError> {
        self.dials().made_durable.insert(key.into());
        self.dials()
            .written_records
            .iter_mut()
            .for_each(|written| *written += usize::from(key.starts_with("log/")));
        self.directory.make_durable(key).await
    }

    async fn get(&self, key: &str) -> Result<Option<Bytes>, BackendError> {
        let first_unwritten = self.dials().written_records.map(|number| record_key(number as u64));
        if first_unwritten.is_some_and(|first| key.starts_with("log/") && *key >= *first) {
            return Ok(None);
        }
        {
            let mut dials = self.dials();
            dials.whole_reads += 1;
            if dials.most_whole_reads.is_some_and(|most| dials.whole_reads > most) {
                return Err(BackendError::Transient("away".into()));
            }
        }
        Ok(self.directory.get(key).await?.map(|bytes| self.dials().carry(bytes)))
    }

    async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Option<Bytes>, BackendError> {
        let bytes = self.directory.get_range(key, range).await?;
        let mut dials = self.dials();
        dials.reads += 1;
        dials.bytes_read += bytes.as_ref().map_or(0, Bytes::len);
        match dials.failing_reads {
            Some(period) if dials.reads.is_multiple_of(period) => Err(BackendError::Transient("slow".into())),
            _ => Ok(bytes.map(|bytes| dials.carry(bytes))),
        }
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, BackendError> {
        self.list_after(folder, "").await
    }

    async fn list_after(&self, folder: &str, name: &str) -> Result<Vec<String>, BackendError> {
        let mut names = self.directory.list_after(folder, name).await?;
        if let Some(records) = self.dials().listed_records.take_if(|_| folder == "log") {
            names.retain(|name| format!("log/{name}") < record_key(records as u64));
        }
        self.dials().names_listed += names.len();
        Ok(names)
    }

    async fn sizes(&self, folder: &str) -> Result<Vec<(String, u64)>, BackendError> {
        self.directory.sizes(folder).await
    }

    async fn delete(&self, key: &str) -> Result<(), BackendError> {
        self.directory.delete(key).await
    }
}

/// The clock of a file system goes in ticks.
fn write_at_a_later_date(path: &Path, bytes: &[u8]) {
    let date = || fs::metadata(path).map(|it| (it.ctime(), it.ctime_nsec())).unwrap();
    let before = date();
    while date() == before {
        fs::write(path, bytes).unwrap();
    }
}

#[async_trait]
impl FileSystem for Tap {
    fn local_path(&self, key: &str) -> Option<PathBuf> {
        self.directory.local_path(key).filter(|_| self.dials().shows_paths)
    }
}

impl fmt::Display for Tap {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.directory.fmt(f)
    }
}
