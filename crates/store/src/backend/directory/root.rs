//! Telling a directory that is away from one that is empty.
//!
//! Where a file system is not mounted, its files are simply "not found", and what is written to its mount point is hidden
//! once it is back. So the first would end a run as if it had been removed, and the second would lose a committed part.

use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use super::folder::Folder;
use crate::layout::{HEADERS, LOG};

/// So long a launch waits for a directory that has been moved or deleted, before it takes its run for gone.
pub const PATIENCE: Duration = Duration::from_secs(8);

pub const VANISHED: &str = "the store's directory has been moved or deleted";

/// What is remembered of a store's own directory.
#[derive(Debug, Default)]
pub struct Root(Mutex<Option<Sighting>>);

#[derive(Clone, Debug)]
struct Sighting {
    device: u64,
    /// Its path without any links.
    place: Arc<Path>,
    missed_since: Option<Instant>,
}

impl Root {
    /// Fails with a passing error while the file system on which the directory was last seen is not there. So it does
    /// if only the directory is missing, for as long as our `patience` lasts.
    pub fn open(&self, path: &Path, patience: Duration) -> io::Result<Folder> {
        let last = self.0.lock().unwrap_or_else(PoisonError::into_inner).clone();
        let remember = |sighting| *self.0.lock().unwrap_or_else(PoisonError::into_inner) = Some(sighting);
        let unmounted = || io::Error::other("the store's file system is not mounted");
        match (Folder::open(path), last) {
            (Ok(root), last) => {
                let device = root.as_file().metadata()?.dev();
                // A file system may come back under another number.
                if last.as_ref().is_some_and(|last| last.device != device)
                    && [HEADERS, LOG].iter().all(|it| root.open_folder(it).is_err())
                {
                    return Err(unmounted());
                }
                let known = last.filter(|last| last.device == device).map(|last| last.place);
                let place = known.unwrap_or_else(|| path.canonicalize().as_deref().unwrap_or(path).into());
                remember(Sighting { device, place, missed_since: None });
                Ok(root)
            }
            (Err(error), Some(last)) if error.kind() == ErrorKind::NotFound => {
                // The links that led to it may have been deleted with it.
                let is_deleted = || {
                    [HEADERS, LOG].iter().all(|folder| !last.place.join(folder).exists())
                        && nearest_device(&last.place) == Some(last.device)
                };
                if nearest_device(path) != Some(last.device) && !is_deleted() {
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
