//! The store's own copies of connection lists. With them, a run needs no file outside its store.
//!
//! A copy is named by its run and its contents, so any number of machines may write it, and a reader can check it. A repair
//! may give it the same rows in another encoding.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::env;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};

use ranvier_model::{ConnectionList, ListId, Network};
use tempfile::{NamedTempFile, TempPath};

use crate::layout::{LISTS, is_copy_of, list_key};
use crate::{BackendError, Result, RunId, Store, StoreError};

/// A list need not fit in memory, so it is downloaded in pieces of this size.
const PIECE_BYTES: u64 = 16 << 20;

/// A smaller list takes too little room to be worth a search for another copy.
const FEWEST_SHARED_SYNAPSES: u64 = 100_000;

/// Connection lists that were fetched from S3. Dropping this deletes them.
#[derive(Default)]
pub struct Downloads(Mutex<Vec<TempPath>>);

impl Downloads {
    /// Deletes them now, also one that another thread is still writing.
    pub fn delete(&self) {
        self.files().clear();
    }

    fn files(&self) -> MutexGuard<'_, Vec<TempPath>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Store {
    /// Copies those lists of `network` into the store that it lacks. All are durable on return.
    pub async fn keep_lists(&self, run: RunId, network: &Network) -> Result<()> {
        for list in network.lists() {
            let key = list_key(run, &list.id);
            if self.backend.get_range(&key, 0..1).await?.is_none() {
                let share = async || {
                    list.synapses >= FEWEST_SHARED_SYNAPSES
                        && self.backend.file_system().share_list(&key, list).await
                };
                if !share().await {
                    self.upload_list(run, list).await?;
                    // Another launch may have made its copy meanwhile.
                    share().await;
                }
            } else if let Some(copy) = self.list_path(run, &list.id).filter(|copy| *copy != list.path)
                && !list.id.was_seen_in(&copy)
                && (!holds(&copy, &list.id)? || !list.id.is_in(&copy) && list.id.is_in(&list.path))
            {
                // Ranks read a directory's copy, by the row groups of the original, which may go while they run.
                self.replace_list(run, list).await?;
            } else {
                self.backend.make_durable(&key).await?;
            }
        }
        Ok(())
    }

    /// Whether the run has a copy of each list of `network`, sound or not.
    pub async fn has_lists(&self, run: RunId, network: &Network) -> Result<bool> {
        for list in network.lists() {
            if self.backend.get_range(&list_key(run, &list.id), 0..1).await?.is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Copies those lists of `network` again whose copies are missing or damaged.
    pub async fn repair_lists(&self, run: RunId, network: &Network) -> Result<()> {
        for list in network.lists() {
            if !self.has_sound_list(run, &list.id).await? {
                let (mut source, downloads) = (list.clone(), Downloads::default());
                match self.find_list(list, &env::temp_dir(), &downloads).await {
                    Err(StoreError::LostList { .. }) => {}
                    found => source.path = found?,
                }
                self.replace_list(run, &source).await?;
            }
        }
        Ok(())
    }

    /// The folder of the copies, which have the [names](RunId::list_name) that their run gives them. `None` unless the
    /// store is a directory.
    pub fn lists_folder(&self) -> Option<PathBuf> {
        self.backend.file_system().local_path(LISTS)
    }

    fn list_path(&self, run: RunId, id: &ListId) -> Option<PathBuf> {
        self.backend.file_system().local_path(&list_key(run, id))
    }

    /// Points each list of `network` to a file that holds it, as [`Store::fetch_list`] finds one. The files last as long
    /// as the `downloads`.
    pub async fn fetch_lists(&self, network: &mut Network, downloads: &Downloads) -> Result<()> {
        let mut paths = HashMap::new();
        // A list between unions comes once for each pair of populations.
        for list in network.lists_mut() {
            if let Entry::Vacant(path) = paths.entry(list.id) {
                path.insert(self.find_list(list, &env::temp_dir(), downloads).await?);
            }
            list.path = paths[&list.id].clone();
        }
        Ok(())
    }

    /// Finds a file on this machine that holds `list`, and checks every row of it. That is a copy in the
    /// store's directory, or the original, or else a download, which is left in the `folder`.
    ///
    /// Since the rows are checked, the copy of any run in the store will do.
    pub async fn fetch_list(&self, list: &ConnectionList, folder: &Path) -> Result<PathBuf> {
        let downloads = Downloads::default();
        let path = self.find_list(list, folder, &downloads).await?;
        downloads.files().iter_mut().for_each(|file| file.disable_cleanup(true));
        Ok(path)
    }

    async fn find_list(
        &self,
        list: &ConnectionList,
        folder: &Path,
        downloads: &Downloads,
    ) -> Result<PathBuf> {
        let runs = Vec::from_iter(self.expected.map(|it| it.id).into_iter().chain(self.runs().await?.all()));
        let present = self.keys_where(LISTS, |name| is_copy_of(&list.id, name)).await?;
        let keys = runs.iter().map(|&run| list_key(run, &list.id)).filter(|key| present.contains(key));
        let (run, keys) = (runs.first().copied().unwrap_or_default(), Vec::from_iter(keys));
        let (mut copies, mut outage) = (Vec::new(), None);
        for key in &keys {
            match self.plain_file(key).await {
                Err(error) if error.is_transient() => outage = Some(error),
                copy => copies.extend(copy.ok().flatten()),
            }
        }
        let same_file = copies.iter().chain([&list.path]).find(|path| list.id.was_seen_in(path));
        if let Some(path) = same_file.or_else(|| copies.iter().find(|copy| list.id.has_its_rows_in(copy))) {
            return Ok(path.clone());
        }
        for key in keys.iter().filter(|_| !self.is_directory()) {
            if let Some(path) = self.download_list(key, &list.id, folder, downloads).await? {
                return Ok(path);
            }
        }
        Err(outage.unwrap_or_else(|| self.lost(run, list)))
    }

    pub(crate) async fn has_sound_list(&self, run: RunId, id: &ListId) -> Result<bool> {
        let key = list_key(run, id);
        match self.plain_file(&key).await? {
            Some(copy) => match holds(&copy, id) {
                Err(_) if self.backend.file_system().has_bad_sector(&key).await => Ok(false),
                outcome => outcome,
            },
            None => {
                Ok(self.download_list(&key, id, &env::temp_dir(), &Downloads::default()).await?.is_some())
            }
        }
    }

    /// The path of an object in a directory, once the backend has seen that it is no link, and no pipe to wait on.
    async fn plain_file(&self, key: &str) -> Result<Option<PathBuf>> {
        let Some(path) = self.backend.file_system().local_path(key) else { return Ok(None) };
        self.backend.get_range(key, 0..1).await?;
        Ok(Some(path))
    }

    async fn replace_list(&self, run: RunId, list: &ConnectionList) -> Result<()> {
        // The copy is deleted only if another file can replace it. The original may be a link to the copy.
        let is_only_file = self.list_path(run, &list.id).is_some_and(|copy| is_same_file(&copy, &list.path));
        if is_only_file || !list.id.has_its_rows_in(&list.path) {
            return Err(self.lost(run, list));
        }
        // On S3 an upload replaces what is there, and a deletion could arrive after it.
        if self.is_directory() {
            self.backend.delete(&list_key(run, &list.id)).await?;
        }
        self.upload_list(run, list).await
    }

    async fn upload_list(&self, run: RunId, list: &ConnectionList) -> Result<()> {
        let key = list_key(run, &list.id);
        // The list may be a colleague's, who can make its name a link to a private file at any moment. So the file is
        // opened once, and what is checked and then copied for all readers is that very file.
        let file = ranvier_model::patiently(|| File::open(&list.path))
            .map_err(|error| BackendError::unreadable(&list.path, &error))?;
        let opened = path_of(&file);
        let stamp = || file.metadata().ok().map(|it| (it.len(), it.ctime(), it.ctime_nsec()));
        // An upload that is tried again must find the file as the last check did.
        let known = Mutex::new(stamp());
        if !list.id.was_seen_in(&opened) && !holds(&opened, &list.id)? {
            return Err(self.lost(run, list));
        }
        // Someone may write to the file meanwhile, and another machine may have made a sound copy by then.
        let is_unchanged = || {
            let why =
                format!("the list {} has changed while it was copied into the store", list.path.display());
            let (is_sound, now) = (list.id.has_its_rows_in(&opened), stamp());
            let before = std::mem::replace(&mut *known.lock().unwrap_or_else(PoisonError::into_inner), now);
            match (is_sound, now == before) {
                (true, true) => Ok(()),
                // It may have been another for a while, and been put back.
                (true, false) => Err(BackendError::Transient(why)),
                (false, _) => {
                    Err(BackendError::Permanent(format!("{why}; leave it until the run has begun")))
                }
            }
        };
        self.backend.upload(&key, &opened, &is_unchanged).await?;
        let Some(copy) = self.list_path(run, &list.id) else { return Ok(()) };
        if !holds(&copy, &list.id)? {
            // Another process has taken it for a leftover.
            if !copy.exists() {
                return Err(self.vanished(&key));
            }
            self.backend.delete(&key).await?;
            return Err(self.lost(run, list));
        }
        Ok(())
    }

    /// Gives `None` if the store's copy is missing or damaged.
    async fn download_list(
        &self,
        key: &str,
        id: &ListId,
        folder: &Path,
        downloads: &Downloads,
    ) -> Result<Option<PathBuf>> {
        let failed = |error| cannot_download(folder, &error);
        let (mut file, name) =
            NamedTempFile::with_prefix_in("ranvier-list-", folder).map_err(failed)?.into_parts();
        let path = name.to_path_buf();
        downloads.files().push(name);
        for start in (0..).step_by(PIECE_BYTES as usize) {
            let piece = self.backend.get_range(key, start..start + PIECE_BYTES).await?.unwrap_or_default();
            file.write_all(&piece).map_err(failed)?;
            if (piece.len() as u64) < PIECE_BYTES {
                break;
            }
        }
        if id.has_its_rows_in(&path) {
            return Ok(Some(path));
        }
        downloads.files().retain(|name| **name != *path);
        Ok(None)
    }

    fn lost(&self, run: RunId, list: &ConnectionList) -> StoreError {
        StoreError::LostList {
            original: list.path.clone(),
            location: self.to_string(),
            key: list_key(run, &list.id),
        }
    }
}

/// Whether the file at `path` holds a list. A copy that does not is deleted, so a read that fails is an error, not a no.
fn holds(path: &Path, id: &ListId) -> Result<bool> {
    if id.has_its_rows_in(path) {
        return Ok(true);
    }
    // The reader of lists does not tell a failed read from bad bytes. So see that the bytes can be read, and ask again
    // while that very file is open.
    match File::open(path).and_then(|mut file| io::copy(&mut file, &mut io::sink()).map(|_| file)) {
        Ok(file) => Ok(id.has_its_rows_in(&path_of(&file))),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        Err(error) => Err(BackendError::unreadable(path, &error).into()),
    }
}

fn path_of(file: &File) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

fn is_same_file(a: &Path, b: &Path) -> bool {
    let [a, b] = [a, b].map(|path| fs::metadata(path).ok().map(|file| (file.dev(), file.ino())));
    a.is_some() && a == b
}

fn cannot_download(folder: &Path, error: &io::Error) -> StoreError {
    let why = format!("cannot download a connection list to {}: {error}", folder.display());
    BackendError::Permanent(format!("{why}; set TMPDIR to a folder with room for it")).into()
}
