//! Copying a run into a folder.
//!
//! The run is read through its backend, as by any reader, and only names that a run makes are read. The store may
//! be a colleague's, and must not be able to put other files into the copy.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;
use std::time::{Duration, Instant};

use crate::layout::{
    HEARTBEATS, INPUTS, PROBES, SECRET, SPIKES, STATE, TEMP_MARK, list_key, record_copy_key, record_key,
};
use crate::{BackendError, IndexedLog, Kept, ModelHistory, Parts, Result, RunId, Store, StoreError};

/// A connection list need not fit in memory, so objects are copied in pieces of this size.
const PIECE_BYTES: u64 = 32 << 20;
/// The copy of a state that a later commit has deleted is begun again, until there were so many tries and so much time is spent.
const LEAST_TRIES: u32 = 3;
const LEAST_TIME: Duration = Duration::from_secs(30);

impl Store {
    /// Copies the run, as of one commit, into an empty `folder`: durably, but for that folder's own name. The run may be live.
    ///
    /// Gives `false` if it has replaced its parts faster than they could be copied. The copy must then be thrown away.
    pub async fn copy_run(&self, run: RunId, folder: &Path) -> Result<bool> {
        // The listing comes before the log is read, so nothing in it belongs to a later epoch or a later record.
        let listed = self.objects_by_run().await?.remove(&run).unwrap_or_default();
        let mut history = self.of_run(run).indexed_log().await?;
        // A copy has no run log, and without one a run counts only from its first record on.
        if history.records() == 1 {
            return Err(StoreError::NotBegun(self.to_string()));
        }
        let Some(last_state) = self.copy_last_state(&mut history, folder).await? else { return Ok(false) };
        let named = self.of_run(run).named_keys(&history).await?;
        let records = (1..history.records()).flat_map(|it| [record_key(run, it), record_copy_key(run, it)]);
        // A state that the log does not name is garbage, and may be large.
        let others = listed.into_iter().filter(|key| is_lasting(key) && !key.starts_with(STATE));
        let keys = BTreeSet::from_iter(others.chain(records).chain(named.iter().cloned()));
        let mut lacks_parts = false;
        for key in keys.difference(&last_state) {
            lacks_parts |= !self.copy_object(key, &folder.join(key)).await? && named.contains(key);
        }
        let folders: BTreeSet<_> = keys.iter().flat_map(|key| Path::new(key).ancestors().skip(1)).collect();
        for path in folders.into_iter().map(|name| folder.join(name)) {
            match File::open(&path).and_then(|it| it.sync_all()) {
                // Some file systems have folders that need no sync.
                Err(error) if error.kind() == ErrorKind::InvalidInput => {}
                // No object of that folder was there.
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                outcome => outcome.map_err(|error| cannot_write(&path, &error))?,
            }
        }
        // Only a repair replaces other parts, and it does so by a record. Without one, the run itself lacks them.
        let is_whole = !(lacks_parts && self.of_run(run).refresh(&mut history).await?);
        self.confirm(run).await?;
        let may_lack_parts = self.runs().await?.kept_of(run).is_some_and(|kept| kept != Kept::Whole);
        if may_lack_parts && !self.of_run(run).verify().await?.damage.is_empty() {
            return Err(StoreError::RunTrimmed { location: self.to_string(), run });
        }
        Ok(is_whole)
    }

    /// Copies the state of the last commit of a `history`, and gives its keys. If a later commit deletes that state meanwhile,
    /// the history moves on to that commit. `None` if that keeps happening.
    async fn copy_last_state(
        &self,
        history: &mut IndexedLog,
        folder: &Path,
    ) -> Result<Option<BTreeSet<String>>> {
        let (began, mut tries) = (Instant::now(), 0);
        while tries < LEAST_TRIES || began.elapsed() < LEAST_TIME {
            let keys = BTreeSet::from_iter(history.state().into_iter().flat_map(|it| keys_of(it, STATE)));
            let (mut copied, mut is_superseded) = (Vec::new(), false);
            for key in &keys {
                if self.copy_object(key, &folder.join(key)).await? {
                    copied.push(folder.join(key));
                } else if self.of_run(history.run()).refresh(history).await? {
                    is_superseded = true;
                    break;
                }
            }
            if !is_superseded {
                return Ok(Some(keys));
            }
            for path in copied {
                fs::remove_file(&path).map_err(|error| cannot_write(&path, &error))?;
            }
            tries += 1;
        }
        Ok(None)
    }

    /// The parts and the connection lists that a `history` names.
    async fn named_keys(&self, history: &ModelHistory) -> Result<BTreeSet<String>> {
        let states = history.first_state().into_iter().chain(history.state());
        let mut keys = BTreeSet::from_iter(states.flat_map(|it| keys_of(it, STATE)));
        let lists = history.changes().iter().flat_map(|change| &change.lists);
        keys.extend(lists.map(|list| list_key(history.run(), list)));
        let mut reader = self.read_commits(history, history.header().start()..history.committed());
        while let Some(commits) = reader.next_batch().await? {
            for commit in commits {
                keys.extend(keys_of(&commit.spikes, SPIKES));
                keys.extend(commit.inputs.iter().flat_map(|it| keys_of(it, INPUTS)));
                if history.kept_states().contains(commit.end()) {
                    keys.extend(keys_of(&commit.state, STATE));
                }
            }
        }
        Ok(keys)
    }

    /// Gives `false`, and leaves no file, if the object is not there or is deleted meanwhile.
    async fn copy_object(&self, key: &str, target: &Path) -> Result<bool> {
        let failed = |error| cannot_write(target, &error);
        fs::create_dir_all(target.parent().unwrap_or(target)).map_err(failed)?;
        let mut file = File::create_new(target).map_err(failed)?;
        for start in (0..).step_by(PIECE_BYTES as usize) {
            let Some(piece) = self.backend.get_range(key, start..start + PIECE_BYTES).await? else {
                return fs::remove_file(target).map(|()| false).map_err(failed);
            };
            file.write_all(&piece).map_err(failed)?;
            if (piece.len() as u64) < PIECE_BYTES {
                break;
            }
        }
        file.sync_all().map(|()| true).map_err(failed)
    }
}

fn keys_of(parts: &Parts, folder: &'static str) -> Vec<String> {
    parts.files(folder).map(|(key, _)| key).collect()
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
