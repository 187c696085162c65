//! How old a run is by its store's own clock. The times in the log are those of its leaders, whose clocks may be wrong.

use std::time::Duration;

use bytes::Bytes;

use crate::layout::{PROBES, record_key};
use crate::{BackendError, LogSummary, Result, Store};

impl Store {
    /// The time since the last record of `log` was written.
    pub async fn time_since_last_record(&self, log: &LogSummary) -> Result<Duration> {
        let written = self.time_of(&record_key(log.run(), log.records() - 1)).await?;
        Ok(Duration::from_millis(self.now_unix_ms().await?.saturating_sub(written)))
    }

    /// A file system tells its time only by dating a file. An empty one takes no block of a full disk.
    async fn now_unix_ms(&self) -> Result<u64> {
        if let Some(now) = self.backend.unix_ms() {
            return Ok(now);
        }
        let key = format!("{PROBES}/{:016x}", self.writer);
        self.backend.overwrite(&key, Bytes::new()).await?;
        let now = self.time_of(&key).await;
        self.backend.delete(&key).await?;
        now
    }

    async fn time_of(&self, key: &str) -> Result<u64> {
        let unknown = || BackendError::Transient(format!("cannot tell when {key} in {self} was written"));
        Ok(self.backend.modified_unix_ms(key).await?.ok_or_else(unknown)?)
    }
}
