//! How old a run is by its store's own clock. The times in the log are those of its leaders, whose clocks may be wrong.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};

use crate::backend::CALLS_IN_FLIGHT;
use crate::layout::{
    LOG, PROBES, PROVENANCE, STATE, bare, header_key, name_in, parse_record_name, record_key,
};
use crate::note::version_of_note;
use crate::{BackendError, LogSummary, Result, RunId, Store};

/// The start of 2024, which is before any run. A clock that has lost its time begins again at some such date.
const BEFORE_ANY_RUN_UNIX_MS: u64 = 1_704_067_200_000;

/// By so much the difference of two dates may be wrong, where one clock gives them fractions of a second, and elsewhere.
const FINE_ERROR_MS: u64 = 50;
pub(crate) const COARSE_ERROR_MS: u64 = 2000;

impl Store {
    /// Whether one clock dates all its objects. If not, nothing in it tells an old run from one whose clocks were behind.
    pub async fn has_own_clock(&self) -> Result<bool> {
        Ok(self.backend.file_system().has_one_clock().await?)
    }

    /// The time since the last record of `log` was written, or a part of its last state if that seems later. On a file
    /// system whose clients date their own files, one machine with a right clock is then enough.
    pub async fn time_since_last_record(&self, log: &LogSummary) -> Result<Duration> {
        let recorded = self.time_of(&record_key(log.run(), log.records() - 1)).await?;
        let parts: Vec<_> =
            log.state().into_iter().flat_map(|state| state.files(STATE)).map(|(key, _)| key).collect();
        let dates: Vec<_> = parts.iter().map(|key| self.backend.modified_unix_ms(key)).collect();
        let dates: Vec<_> = stream::iter(dates).buffered(CALLS_IN_FLIGHT).try_collect().await?;
        let written = dates.into_iter().flatten().fold(recorded, u64::max);
        if written < BEFORE_ANY_RUN_UNIX_MS {
            return Err(self.unfit("its files seem older than Ranvier, so a clock was wrong".into()));
        }
        Ok(Duration::from_millis(self.now_unix_ms().await?.saturating_sub(written)))
    }

    /// The time since a run was last restored here, was launched with nothing to compute, or began to be computed again. `None` if none ever was.
    pub async fn time_since_last_use(&self) -> Result<Option<Duration>> {
        let mut dates = Vec::new();
        if let Some(key) = self.record_of_last_use(true).await? {
            dates.push(self.time_of(&key).await?);
        }
        if let Some(run) = self.run_id().await? {
            dates.extend(self.backend.modified_unix_ms(&crate::ends::latest_key(run)).await?);
        }
        let Some(recorded) = dates.into_iter().max() else { return Ok(None) };
        Ok(Some(Duration::from_millis(self.now_unix_ms().await?.saturating_sub(recorded))))
    }

    /// Whether the current `run` has become that within the last `time`, beyond doubt. A command that is so old was given for
    /// another run, and has been paused since.
    pub async fn is_newer_than(&self, run: RunId, time: Duration) -> bool {
        let keys = async {
            Ok(Vec::from_iter(self.record_of_last_use(false).await?.into_iter().chain([header_key(run)])))
        };
        self.is_any_newer_than(keys, time).await
    }

    /// The same for its last launch, and for its note.
    pub async fn is_used_within(&self, run: RunId, time: Duration) -> bool {
        let keys = async {
            let keys = self.keys_where(PROVENANCE, |name| run.owns(name)).await?;
            let launch = keys.iter().filter(|key| parse_record_name(name_in(key)).is_some()).max();
            let notes = keys.iter().filter(|key| version_of_note(bare(name_in(key))).is_some());
            Ok(launch.into_iter().chain(notes.max_by_key(|key| (key.len(), *key))).cloned().collect())
        };
        self.is_any_newer_than(keys, time).await
    }

    async fn is_any_newer_than(
        &self,
        keys: impl Future<Output = Result<Vec<String>>>,
        time: Duration,
    ) -> bool {
        let age_ms = async {
            if time.as_millis() as u64 <= FINE_ERROR_MS {
                return None;
            }
            let mut latest = None;
            for key in keys.await.ok()? {
                latest = latest.max(self.backend.modified_unix_ms(&key).await.ok()?);
            }
            let begun = latest?;
            let is_fine = self.is_directory() && begun % 1000 > 0 && self.has_own_clock().await.ok()?;
            let error_ms = if is_fine { FINE_ERROR_MS } else { COARSE_ERROR_MS };
            Some(self.now_unix_ms().await.ok()?.checked_sub(begun)? + error_ms)
        };
        age_ms.await.is_some_and(|age_ms| Duration::from_millis(age_ms) < time)
    }

    /// A file system tells its time only by dating a file. An empty one takes no block of a full disk. Where no inode
    /// is left for it, the log's folder has to do.
    async fn now_unix_ms(&self) -> Result<u64> {
        if let Some(now) = self.backend.unix_ms() {
            return Ok(now);
        }
        let key = format!("{PROBES}/{:016x}", self.writer);
        match self.backend.overwrite(&key, Bytes::new()).await {
            Err(full @ BackendError::Full(_)) => {
                return Ok(self.backend.file_system().date_folder(LOG).await?.ok_or(full)?);
            }
            written => written?,
        }
        let now = self.time_of(&key).await;
        self.backend.delete(&key).await?;
        now
    }

    async fn time_of(&self, key: &str) -> Result<u64> {
        let unknown = || BackendError::Transient(format!("cannot tell when {key} in {self} was written"));
        Ok(self.backend.modified_unix_ms(key).await?.ok_or_else(unknown)?)
    }
}
