//! Telling a run that came to its store after a command was given. Whoever gave the command did not mean that run, so it is
//! neither retired nor removed. A wrong clock can only cause or miss a refusal.

use std::time::Duration;

use ranvier_store::{LaunchRecord, RunId, Store, StoreError};

use crate::{Epoch, EpochMetadata, Process};

/// What the host knows of when a command was given.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Given {
    /// In ticks since the boot. Its process may be older, since a shell hands its own to its last command.
    pub ticks: Option<u64>,
    /// By its wall clock, which decides only within one tick.
    pub unix_ms: u64,
    /// Its job, if that has been requeued. The command was then first given at an earlier start of the job.
    pub requeued_job: Option<u32>,
}

impl Given {
    /// Whether that was before the current `run` came to the store, beyond doubt. The command is of `this` process, and has this `age`.
    pub async fn is_before(
        &self,
        store: &Store,
        run: RunId,
        this: &Process,
        age: Duration,
    ) -> Result<bool, StoreError> {
        let is_before = async {
            Ok(store.is_newer_than(run, age).await
                || self.is_before_its_maker(store, run, this).await?
                || self.has_lost_its_run_to(store, run).await?)
        };
        // A damaged run must still be removable.
        is_before.await.or_else(|error: StoreError| if error.is_transient() { Err(error) } else { Ok(false) })
    }

    async fn is_before_its_maker(
        &self,
        store: &Store,
        run: RunId,
        this: &Process,
    ) -> Result<bool, StoreError> {
        if self.ticks.is_none() {
            return Ok(false);
        }
        let store = store.of_run(run);
        let Some(first) = store.epoch(&store.existing_summary().await?, 1).await? else { return Ok(false) };
        let EpochMetadata { leader, unix_ms, .. } = Epoch::of(&first)?.metadata;
        Ok(leader.has_boot_of(this) && (leader.start_ticks, unix_ms) > (self.ticks, self.unix_ms))
    }

    /// Whether its job has launched a run here that is now retired, and somebody else has begun `run` after that.
    async fn has_lost_its_run_to(&self, store: &Store, run: RunId) -> Result<bool, StoreError> {
        let Some(job) = self.requeued_job else { return Ok(false) };
        let is_ours = |launch: &LaunchRecord| launch.job.is_some_and(|it| it.id == job);
        let launches = store.provenance(run).await?.launches;
        let Some(theirs) = launches.first().filter(|first| !is_ours(first)) else { return Ok(false) };
        for retired in store.runs().await?.retired {
            let launches = store.provenance(retired.id).await?.launches;
            if launches.iter().any(|it| is_ours(it) && it.unix_ms < theirs.unix_ms) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
