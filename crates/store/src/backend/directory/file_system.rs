//! What a directory can do that a bucket cannot.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;

use async_trait::async_trait;
use nix::errno::Errno;
use nix::sys::stat::futimens;
use nix::sys::time::TimeSpec;
use ranvier_model::ConnectionList;

use super::{Directory, beacon, if_found};
use crate::backend::{Backend, BackendError, FileSystem};

/// What a read gives for a bad sector, and for a file system's own checksum or structure that is wrong.
const LOSSES: [Errno; 3] = [Errno::EIO, Errno::EBADMSG, Errno::EUCLEAN];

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
