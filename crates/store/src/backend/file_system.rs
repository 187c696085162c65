//! What only a file system has: paths, folders, rights, and deletions that a power cut can undo.

use std::path::PathBuf;
use std::sync::Arc;

use async_trait::async_trait;
use ranvier_model::ConnectionList;

use super::{Backend, BackendError};

/// Each call's default is the answer of a medium that is no file system.
#[async_trait]
pub trait FileSystem: Send + Sync {
    /// The file that is this object, if the medium is a file system. It need not exist.
    fn local_path(&self, _key: &str) -> Option<PathBuf> {
        None
    }

    /// Makes the copy of a list with this key share the room of another run's, if one can be found nearby. Tells whether
    /// it has. The copy need not exist yet. Nothing depends on this getting done.
    async fn share_list(&self, _key: &str, _list: &ConnectionList) -> bool {
        false
    }

    /// Fails if this user may not make an object with this key, as far as the medium tells without making it.
    async fn check_creation(&self, _key: &str) -> Result<(), BackendError> {
        Ok(())
    }

    /// Shows others that the writer of an object lives, in a way that takes no room, if the medium has one.
    async fn touch(&self, _key: &str) {}

    /// A number that changes whenever an object is [touched](Self::touch), or while its replacement is held up. `None` if the medium does not tell.
    async fn touches(&self, _key: &str) -> Result<Option<u64>, BackendError> {
        Ok(None)
    }

    /// Whether the medium still finds an object, but says that it has lost some of its contents. That is no outage.
    async fn has_bad_sector(&self, _key: &str) -> bool {
        false
    }

    /// A handle on the same medium that reads such an object as one zero byte. `None` if the medium has none.
    fn past_bad_sectors(&self) -> Option<Arc<dyn Backend>> {
        None
    }

    /// A handle on the folder that is in this place now, whatever takes its name later. `None` if there is none.
    async fn pinned(&self) -> Result<Option<Arc<dyn Backend>>, BackendError> {
        Ok(None)
    }

    /// Makes all deletions so far in a folder outlive a power cut, whoever has made them. The folder need not exist.
    async fn make_deletions_durable(&self, _folder: &str) -> Result<(), BackendError> {
        Ok(())
    }

    /// Removes a folder if it is empty and may be removed. In most media a folder goes with its last object.
    async fn remove_empty_folder(&self, _folder: &str) {}
}

pub(super) struct Absent;

impl FileSystem for Absent {}
