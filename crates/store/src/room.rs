//! Making room for a record in a store that is full.
//!
//! The parts of a lost epoch are garbage only once the next epoch's record is in the log, and that takes room itself. So
//! a run keeps a reserve, and gives it up for a record.

use bytes::Bytes;

use crate::layout::{PROBES, STATE, TEMP_MARK};
use crate::{Author, BackendError, LogSummary, Result, RunId, Store};

/// The reserve is this fraction of a state, since a smaller state leaves less garbage.
const STATE_DIVISOR: u64 = 16;

/// Less would not do for a launch: its probes, heartbeats and records each take a block.
const LEAST_BYTES: u64 = 64 << 10;

/// This is enough for the record of an epoch with a thousand machines.
const MOST_BYTES: u64 = 1 << 20;

/// More than a record of the run log takes, and than a file system keeps in an inode.
const TEST_BYTES: usize = 16 << 10;

impl Store {
    /// The size of the reserve that this run should have, if any. A bucket counts its bytes too late for one to help.
    pub fn reserve_bytes(&self, log: &LogSummary) -> Option<u64> {
        let state = log.state().filter(|_| self.is_directory())?;
        let state_bytes: u64 = state.files(STATE).map(|(_, part)| part.bytes).sum();
        Some((state_bytes / STATE_DIVISOR).min(MOST_BYTES)).filter(|&bytes| bytes >= LEAST_BYTES)
    }

    /// Writes the reserve, unless it is there.
    pub async fn keep_reserve(&self, run: RunId, bytes: u64) -> Result<()> {
        if self.backend.get_range(&reserve_key(run), 0..1).await?.is_none() {
            self.backend.overwrite(&reserve_key(run), self.noise(bytes as usize)).await?;
        }
        Ok(())
    }

    /// Something that takes so many `bytes` of room. Zeros would take none on a file system that compresses.
    pub(crate) fn noise(&self, bytes: usize) -> Bytes {
        let mut noise = vec![0; bytes];
        fastrand::Rng::with_seed(self.writer).fill(&mut noise);
        noise.into()
    }

    /// Whether the store has no room for a small write.
    pub(crate) async fn is_full(&self) -> Result<bool> {
        let key = format!("{PROBES}/{:016x}", self.writer);
        let written = self.backend.overwrite(&key, self.noise(TEST_BYTES)).await;
        self.backend.delete(&key).await?;
        Ok(matches!(written, Err(BackendError::Full(_))))
    }

    /// Deletes the reserve.
    pub async fn release_reserve(&self, run: RunId) -> Result<()> {
        Ok(self.backend.delete(&reserve_key(run)).await?)
    }

    /// Deletes what can go without a further record: the reserve, old state, and unfinished writes of state. If the
    /// writer of one of those lives, it writes that part again.
    pub async fn make_room(&self, log: &LogSummary) -> Result<()> {
        self.release_reserve(log.run()).await?;
        self.collect_state(log).await?;
        let Some(epoch) = log.epoch_with_members() else { return Ok(()) };
        let is_unfinished = |name: &str| log.run().owns(name) && name.contains(TEMP_MARK);
        let folder = format!("{STATE}/{}", Author::Epoch(epoch.number));
        self.delete_all(self.keys_where(&folder, is_unfinished).await?).await.map(drop)
    }
}

/// It is named like a probe, so that every release removes it with its run.
fn reserve_key(run: RunId) -> String {
    run.key(PROBES, &format!("{:016x}", 0))
}
