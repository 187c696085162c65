//! Telling a directory that is away from one that is empty.
//!
//! Where a file system is not mounted, its files are simply "not found", and what is written to its mount point is hidden
//! once it is back. So the first would end a run as if it had been removed, and the second would lose a committed part.

use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use super::folder::Folder;
use crate::layout::LOG;

/// So long a launch waits for a directory that has been moved or deleted, before it takes its run for gone.
pub const PATIENCE: Duration = Duration::from_secs(8);

pub const VANISHED: &str = "the store's directory has been moved or deleted";

/// What is remembered of a store's own directory.
#[derive(Debug, Default)]
pub struct Root(Mutex<Option<Sighting>>);

#[derive(Clone, Copy, Debug)]
struct Sighting {
    device: u64,
    missed_since: Option<Instant>,
}

impl Root {
    /// Fails with a passing error while the file system on which the directory was last seen is not there. So it does
    /// if only the directory is missing, for as long as our `patience` lasts.
    pub fn open(&self, path: &Path, patience: Duration) -> io::Result<Folder> {
        let last = *self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let remember = |sighting| *self.0.lock().unwrap_or_else(PoisonError::into_inner) = Some(sighting);
        let unmounted = || io::Error::other("the store's file system is not mounted");
        match (Folder::open(path), last) {
            (Ok(root), _) => {
                let device = root.as_file().metadata()?.dev();
                // A file system may come back under another number.
                if last.is_some_and(|last| last.device != device) && root.open_folder(LOG).is_err() {
                    return Err(unmounted());
                }
                remember(Sighting { device, missed_since: None });
                Ok(root)
            }
            (Err(error), Some(last)) if error.kind() == ErrorKind::NotFound => {
                if nearest_device(path) != Some(last.device) {
                    return Err(unmounted());
                }
                let since = last.missed_since.unwrap_or_else(Instant::now);
                remember(Sighting { missed_since: Some(since), ..last });
                match since.elapsed() < patience {
                    true => Err(io::Error::other(VANISHED)),
                    false => Err(error),
                }
            }
            (Err(error), _) => Err(error),
        }
    }
}

/// The device that a missing directory would be on. It may have been named by a link to another file system.
fn nearest_device(path: &Path) -> Option<u64> {
    path.ancestors().find_map(|above| match above.metadata() {
        Ok(found) => Some(found.dev()),
        Err(error) if error.kind() == ErrorKind::NotFound => {
            nearest_device(&above.parent()?.join(above.read_link().ok()?))
        }
        Err(_) => None,
    })
}
