//! Making one copy of a parent's state, however many machines are launched and however often a call fails.

use std::time::Duration;

use ranvier_store::{CopyProgress, History, RunHeader, StateCopy, Store, StoreError};
use tokio::time::{Instant, sleep};

const BETWEEN_LOOKS: Duration = Duration::from_millis(250);

/// What a launch keeps of its fork from one try to the next.
pub(super) struct Forking {
    copy: StateCopy,
    /// The copy that this machine is waiting for, and since when that has not grown.
    awaited: Option<(CopyProgress, Instant)>,
    /// Those that it has waited for in vain.
    stalled: Vec<CopyProgress>,
}

impl Forking {
    pub fn new(copy: StateCopy) -> Self {
        Self { copy, awaited: None, stalled: Vec::new() }
    }

    /// Starts the copy again from nothing. What is known of the rivals stays: a live parent may go on sooner than our
    /// patience ends, so a wait that began again each time would never be over.
    pub fn begin_again(&mut self, copy: StateCopy) {
        self.copy = copy;
    }

    /// Deletes what it has copied. If that fails, it goes with the other leftovers once a run begins.
    pub async fn abandon(&self, store: &Store) {
        _ = store.abandon_copy(&self.copy).await;
    }

    /// Whether it is making the copy that is `wanted`.
    pub fn serves(&self, wanted: &StateCopy) -> bool {
        self.copy.is_like(wanted)
    }

    /// Copies the rest, and creates the run. It leaves both to a machine that is further along, unless that makes no
    /// progress for as long as our `patience` lasts. A wrong guess only costs a second copy.
    pub async fn finish(
        &mut self,
        store: &Store,
        header: RunHeader,
        patience: Duration,
    ) -> Result<History, StoreError> {
        while !self.copy.is_whole() {
            if store.run_id().await?.is_some() {
                return store.history().await?.ok_or_else(|| StoreError::RunGone(store.to_string()));
            }
            if !patience.is_zero() && self.is_behind(store.rival_copies(&self.copy).await?, patience) {
                sleep(BETWEEN_LOOKS).await;
            } else {
                store.copy_next_part(&mut self.copy).await?;
            }
        }
        store.create_fork(header, &self.copy).await
    }

    fn is_behind(&mut self, rivals: Vec<CopyProgress>, patience: Duration) -> bool {
        let ahead = rivals.into_iter().filter(|it| *it > self.copy.progress() && !self.stalled.contains(it));
        let Some(furthest) = ahead.max() else { return false };
        let since = self
            .awaited
            .filter(|(awaited, _)| *awaited == furthest)
            .map_or_else(Instant::now, |(_, since)| since);
        self.awaited = Some((furthest, since));
        if since.elapsed() >= patience {
            self.stalled.push(furthest);
        }
        true
    }
}
