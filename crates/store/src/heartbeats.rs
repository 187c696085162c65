//! The heartbeats that machines write to the store. No result depends on them: one may be old, lost or deleted at any
//! time, so its machine must keep writing it.

use std::time::{Duration, Instant};

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};

use crate::layout::{HEARTBEATS, PROBES, TEMP_MARK, WORK_MARK, bare, farewell_key, name_in, owner_of};
use crate::seal::{seal, unseal};
use crate::{BackendError, Result, RunId, Store};

/// Ends the name of a script's mark.
const OF_SCRIPT: &str = "-script";

impl Store {
    /// Replaces a machine's heartbeat, without a sync. Its name may hold letters, digits, `.`, `_` and `-`. If that
    /// fails, as on a full disk, the old one is [touched](Store::heartbeat_touches). Without one it
    /// leaves an empty one, which takes no block.
    pub async fn write_heartbeat(&self, run: RunId, machine: &str, heartbeat: &impl Serialize) -> Result<()> {
        let key = run.key(HEARTBEATS, machine);
        self.seen().heartbeat_due.get_or_insert_with(Instant::now);
        let outcome = self.backend.overwrite(&key, seal(heartbeat)).await;
        match outcome {
            Ok(()) => self.seen().heartbeat_due = None,
            Err(BackendError::Full(_)) if self.is_directory() && self.exists(&key).await == Ok(false) => {
                _ = self.backend.overwrite(&key, Bytes::new()).await
            }
            Err(_) => self.backend.file_system().touch(&key).await,
        }
        Ok(outcome?)
    }

    /// The room that a `heartbeat` takes.
    pub fn heartbeat_bytes(heartbeat: &impl Serialize) -> u64 {
        seal(heartbeat).len() as u64
    }

    /// For how long this handle and its clones have been trying to write a heartbeat.
    pub fn heartbeat_delay(&self) -> Duration {
        self.seen().heartbeat_due.map_or(Duration::ZERO, |due| due.elapsed())
    }

    /// Reads a machine's heartbeat. One that a power cut has garbled counts as missing.
    pub async fn heartbeat<T: DeserializeOwned>(&self, run: RunId, machine: &str) -> Result<Option<T>> {
        Ok(self.backend.get_text(&run.key(HEARTBEATS, machine)).await?.and_then(|bytes| unseal(&bytes).ok()))
    }

    /// The machines that have a heartbeat, in order.
    pub async fn heartbeat_names(&self, run: RunId) -> Result<Vec<String>> {
        let names = self.names_of(run, HEARTBEATS).await?;
        let mut names: Vec<_> = names.iter().map(|name| bare(name).to_owned()).collect();
        // NFS gives a hidden name to a replaced file that is still open.
        names.retain(|name| !name.contains(TEMP_MARK) && !name.starts_with('.'));
        names.sort_unstable();
        Ok(names)
    }

    /// The time on the store's own clock, if it has one. Machines whose clocks disagree can date their heartbeats by it.
    pub fn unix_ms(&self) -> Option<u64> {
        self.backend.unix_ms()
    }

    /// When a machine's heartbeat was written, if the medium notes that by a clock of its own.
    pub async fn heartbeat_unix_ms(&self, run: RunId, machine: &str) -> Result<Option<u64>> {
        Ok(self.backend.modified_unix_ms(&run.key(HEARTBEATS, machine)).await?)
    }

    /// A number that changes whenever a machine has tried to write its heartbeat, if the medium tells.
    pub async fn heartbeat_touches(&self, run: RunId, machine: &str) -> Result<Option<u64>> {
        Ok(self.backend.file_system().touches(&run.key(HEARTBEATS, machine)).await?)
    }

    /// Leaves word that this process computes `run` again, or takes that back if there is no `worker`. It is no machine of the run,
    /// and so has no heartbeat.
    pub async fn mark_work(&self, run: RunId, worker: Option<&impl Serialize>) -> Result<()> {
        self.set_mark(&run.key(PROBES, &format!("{WORK_MARK}{:016x}", self.writer)), worker).await
    }

    /// The same for a `script` whose simulation with this `id` takes `run` forward.
    pub async fn mark_script(&self, run: RunId, id: u64, script: Option<&impl Serialize>) -> Result<()> {
        self.set_mark(&run.key(PROBES, &format!("{WORK_MARK}{id:016x}{OF_SCRIPT}")), script).await
    }

    /// The scripts that have left such a mark, and have not closed the run since.
    pub async fn scripts<T: DeserializeOwned>(&self, run: RunId) -> Result<Vec<T>> {
        let marks = self.marks_where(|name| run.owns(name) && name.ends_with(OF_SCRIPT)).await?;
        Ok(marks.into_iter().map(|(_, script)| script).collect())
    }

    async fn set_mark(&self, key: &str, worker: Option<&impl Serialize>) -> Result<()> {
        match worker {
            Some(worker) => Ok(self.backend.overwrite(key, seal(worker)).await?),
            None => Ok(self.backend.delete(key).await?),
        }
    }

    /// Takes back the word of those who have computed `run` again, and of whom each `has_ended`.
    pub async fn forget_workers<T: DeserializeOwned>(
        &self,
        run: RunId,
        has_ended: fn(&T) -> bool,
    ) -> Result<()> {
        let is_mark = |name: &str| {
            bare(name).strip_prefix(WORK_MARK).is_some_and(|id| u64::from_str_radix(id, 16).is_ok())
        };
        for key in self.keys_where(PROBES, |name| run.owns(name) && is_mark(name)).await? {
            if self.get_sealed(&key).await?.is_some_and(|bytes| unseal(&bytes).is_ok_and(|it| has_ended(&it)))
            {
                self.backend.delete(&key).await?;
            }
        }
        Ok(())
    }

    /// The workers that have left such word, each with its run.
    pub async fn workers<T: DeserializeOwned>(&self) -> Result<Vec<(RunId, T)>> {
        self.marks_where(|name| bare(name).starts_with(WORK_MARK)).await
    }

    async fn marks_where<T: DeserializeOwned>(
        &self,
        chosen: impl Fn(&str) -> bool,
    ) -> Result<Vec<(RunId, T)>> {
        let mut workers = Vec::new();
        for key in self.keys_where(PROBES, chosen).await? {
            let worker = self.get_sealed(&key).await?.and_then(|bytes| unseal(&bytes).ok());
            workers.extend(owner_of(name_in(&key)).zip(worker));
        }
        Ok(workers)
    }

    /// Deletes a machine's heartbeat.
    pub async fn remove_heartbeat(&self, run: RunId, machine: &str) -> Result<()> {
        Ok(self.backend.delete(&run.key(HEARTBEATS, machine)).await?)
    }

    /// Leaves word that a machine has left the run, unless that is gone. An empty file takes no block of a full disk.
    pub async fn write_farewell(&self, run: RunId, machine: &str) -> Result<()> {
        self.confirm(run).await?;
        Ok(self.backend.overwrite(&farewell_key(run, machine), Bytes::new()).await?)
    }

    /// Whether a machine would have left such word by leaving, and has not. Before format 3 none did.
    pub async fn lacks_farewell(&self, run: RunId, machine: &str) -> Result<bool> {
        Ok(!run.is_old() && self.backend.get_text(&farewell_key(run, machine)).await?.is_none())
    }
}
