//! What a directory can do that a bucket cannot.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;

use async_trait::async_trait;
use nix::errno::Errno;
use nix::sys::stat::futimens;
use nix::sys::time::TimeSpec;
use ranvier_model::ConnectionList;

use super::{Directory, beacon, if_found, unix_ms};
use crate::backend::{Backend, BackendError, FileSystem};
use crate::layout::{TEMP_MARK, target_of};

/// What a read gives for a bad sector, and for a file system's own checksum or structure that is wrong.
const LOSSES: [Errno; 3] = [Errno::EIO, Errno::EBADMSG, Errno::EUCLEAN];

/// A folder's date may be so much later than the last change of its newest file, and than the writing of that. A copy of
/// the folder has only the latter.
const LINKING_MS: i64 = 10;
const SYNCING_MS: i64 = 2000;

#[async_trait]
impl FileSystem for Directory {
    fn local_path(&self, key: &str) -> Option<PathBuf> {
        Some(self.root.join(key))
    }

    async fn share_list(&self, key: &str, list: &ConnectionList) -> bool {
        let list = list.clone();
        self.at("link", key, move |this, names| this.link_to_twin(names, &list)).await == Ok(true)
    }

    async fn check_creation(&self, key: &str) -> Result<(), BackendError> {
        self.at("write", key, |this, names| this.temp_file(names).map(drop)).await
    }

    /// Setting the time of the last access also moves the time of the last change, which no mere read does.
    async fn touch(&self, key: &str) {
        let touch = |this: &Self, names: &[&str]| {
            Ok(futimens(this.open_file(names)?, &TimeSpec::UTIME_NOW, &TimeSpec::UTIME_OMIT)?)
        };
        _ = self.at("touch", key, touch).await;
    }

    async fn touches(&self, key: &str) -> Result<Option<u64>, BackendError> {
        let count = |file: File| {
            let status = file.metadata()?;
            Ok((status.ctime().cast_unsigned() << 32)
                ^ status.ctime_nsec().cast_unsigned()
                ^ beacon::seen_in(&file))
        };
        self.at("read", key, move |this, names| if_found(this.open_file(names).and_then(count))).await
    }

    async fn has_one_clock(&self) -> Result<bool, BackendError> {
        self.at("read", "", |this, _| Ok(this.open_root()?.has_one_clock())).await
    }

    async fn date_folder(&self, folder: &str) -> Result<Option<u64>, BackendError> {
        let date = |this: &Self, names: &[&str]| {
            let folder = this.open_folder(names)?;
            futimens(folder.as_file(), &TimeSpec::UTIME_NOW, &TimeSpec::UTIME_NOW)?;
            folder.as_file().metadata()?.modified()
        };
        Ok(Some(unix_ms(self.at("touch", folder, date).await?)))
    }

    async fn has_lost_no_file(&self, folder: &str) -> Result<bool, BackendError> {
        self.at("read", folder, move |this, names| {
            let Some(folder) = if_found(this.open_folder(names))? else { return Ok(false) };
            let changed = folder.as_file().metadata().map(|it| ms(it.mtime(), it.mtime_nsec()))?;
            for name in folder.try_clone()?.names(false)? {
                if name.ends_with(".json")
                    && let Some(file) = if_found(folder.open_file(&name).and_then(|it| it.metadata()))?
                    && changed.saturating_sub(ms(file.ctime(), file.ctime_nsec())) <= LINKING_MS
                    && changed.saturating_sub(ms(file.mtime(), file.mtime_nsec())) <= SYNCING_MS
                {
                    return Ok(true);
                }
            }
            Ok(false)
        })
        .await
    }

    async fn has_bad_sector(&self, key: &str) -> bool {
        let read_all = |this: &Self, names: &[&str]| {
            let outcome = io::copy(&mut this.open_file(names)?, &mut io::sink());
            Ok(outcome
                .is_err_and(|error| LOSSES.iter().any(|&loss| error.raw_os_error() == Some(loss as i32))))
        };
        self.at("read", key, read_all).await == Ok(true)
    }

    fn past_bad_sectors(&self) -> Option<Arc<dyn Backend>> {
        (!self.reads_past_bad_sectors)
            .then(|| Arc::new(Self { reads_past_bad_sectors: true, ..self.clone() }) as _)
    }

    async fn pinned(&self) -> Result<Option<Arc<dyn Backend>>, BackendError> {
        let root = self.at("read", "", |this, _| if_found(this.open_root())).await?;
        Ok(root.map(|root| Arc::new(Self { pinned: Some(root.into()), ..self.clone() }) as _))
    }

    async fn check_removal(&self, keys: &[String]) -> Result<(), BackendError> {
        let check = |this: &Self, _: &[&str]| match if_found(this.open_root())? {
            Some(root) => this.way.check(&root, &this.root),
            None => Ok(()),
        };
        self.at("remove", "", check).await?;
        // The top counts even if it holds no key, as in a copy without the secret. The next run has to write there.
        let mut folders = BTreeMap::from([("", Vec::<String>::new())]);
        for key in keys {
            let (folder, name) = key.rsplit_once('/').unwrap_or(("", key));
            folders.entry(folder).or_default().push(name.into());
        }
        for (folder, files) in folders {
            let check = move |this: &Self, names: &[&str]| {
                if_found(this.open_folder(names).and_then(|it| it.check_right_to_delete(&files)))
            };
            self.at("remove the run, which is left as it was, from", folder, check).await?;
        }
        Ok(())
    }

    /// A file server asks for the same right to rename a file as to delete it, and a renaming can be undone.
    async fn rehearse_deletion(&self, key: &str) -> Result<(), BackendError> {
        let rehearse = |this: &Self, names: &[&str]| {
            let (folder, name) = this.locate(names)?;
            let check = || this.check_landmark(&this.open_root_to_change()?, name);
            let aside = format!("{}{TEMP_MARK}{:016x}", target_of(name), fastrand::u64(..));
            check()?;
            folder.rename(name, &aside)?;
            // Another removal may have emptied the place meanwhile.
            match check() {
                Err(error) if error.kind() == ErrorKind::InvalidData => folder.remove_file(&aside),
                _ => folder.rename(&aside, name),
            }
        };
        self.at("remove the run, which is left as it was, at", key, move |this, names| {
            match rehearse(this, names) {
                Err(error) if error.kind() == ErrorKind::PermissionDenied => Err(error),
                _ => Ok(()),
            }
        })
        .await
    }

    async fn make_deletions_durable(&self, folder: &str) -> Result<(), BackendError> {
        let sync = |this: &Self, names: &[&str]| if_found(this.open_folder(names).and_then(|it| it.sync()));
        self.at("sync", folder, sync).await.map(drop)
    }

    async fn remove_empty_folder(&self, folder: &str) {
        let remove =
            |this: &Self, names: &[&str]| this.locate(names).and_then(|(it, name)| it.remove_folder(name));
        _ = self.at("remove", folder, remove).await;
    }
}

fn ms(seconds: i64, nanoseconds: i64) -> i64 {
    seconds.saturating_mul(1000).saturating_add(nanoseconds / 1_000_000)
}
