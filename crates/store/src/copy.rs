//! Copying a run into a folder.
//!
//! The run is read through its backend, as by any reader, and only names that a run makes are read. The store may
//! be a colleague's, and must not be able to put other files into the copy.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;

use crate::layout::{HEARTBEATS, PROBES, SECRET, TEMP_MARK};
use crate::{BackendError, Kept, Result, RunId, Store, StoreError};

/// A connection list need not fit in memory, so objects are copied in pieces of this size.
const PIECE_BYTES: u64 = 32 << 20;

impl Store {
    /// Copies the run into an empty `folder`, durably but for that folder's own name. Gives `false` if the run has gone
    /// on meanwhile. The copy is then not whole, and must be thrown away.
    pub async fn copy_run(&self, run: RunId, folder: &Path) -> Result<bool> {
        // Nothing that a log needs is deleted before the log has grown.
        let records = self.listed_records(run, 1).await?;
        let mut keys = self.objects_by_run().await?.remove(&run).unwrap_or_default();
        keys.retain(|key| is_lasting(key));
        for key in &keys {
            self.copy_object(key, &folder.join(key)).await?;
        }
        let folders: BTreeSet<_> = keys.iter().flat_map(|key| Path::new(key).ancestors().skip(1)).collect();
        for path in folders.into_iter().map(|name| folder.join(name)) {
            match File::open(&path).and_then(|it| it.sync_all()) {
                // Some file systems have folders that need no sync.
                Err(error) if error.kind() == ErrorKind::InvalidInput => {}
                outcome => outcome.map_err(|error| cannot_write(&path, &error))?,
            }
        }
        let is_whole = self.listed_records(run, 1).await? == records;
        self.confirm(run).await?;
        let may_lack_parts = self.runs().await?.kept_of(run).is_some_and(|kept| kept != Kept::Whole);
        if may_lack_parts && !self.of_run(run).verify().await?.damage.is_empty() {
            return Err(StoreError::RunTrimmed { location: self.to_string(), run });
        }
        Ok(is_whole)
    }

    /// An object that has been collected since it was listed is left out.
    async fn copy_object(&self, key: &str, target: &Path) -> Result<()> {
        let failed = |error| cannot_write(target, &error);
        fs::create_dir_all(target.parent().unwrap_or(target)).map_err(failed)?;
        let mut file = File::create_new(target).map_err(failed)?;
        for start in (0..).step_by(PIECE_BYTES as usize) {
            let Some(piece) = self.backend.get_range(key, start..start + PIECE_BYTES).await? else {
                return fs::remove_file(target).map_err(failed);
            };
            file.write_all(&piece).map_err(failed)?;
            if (piece.len() as u64) < PIECE_BYTES {
                break;
            }
        }
        file.sync_all().map_err(failed)
    }
}

/// The others only concern the processes of the original. A store with one run needs no run log.
fn is_lasting(key: &str) -> bool {
    !(key.ends_with(SECRET)
        || key.starts_with(HEARTBEATS)
        || key.starts_with(PROBES)
        || key.contains(TEMP_MARK))
}

fn cannot_write(path: &Path, error: &io::Error) -> StoreError {
    BackendError::Permanent(format!("cannot write {}: {error}", path.display())).into()
}
