//! Making one copy of a parent's state, however many machines are launched and however often a call fails.

use std::time::Duration;

use ranvier_store::{CopyProgress, History, LogSummary, RunHeader, RunId, StateCopy, Store, StoreError};
use tokio::time::{Instant, sleep};

use crate::{Error, Parent};

const BETWEEN_LOOKS: Duration = Duration::from_millis(250);

/// A fork gives up once it has lost so many copies to a parent that went on, and has tried for so long.
const MOST_LOST_COPIES: u32 = 8;
const LONGEST_CHASE: Duration = Duration::from_secs(60);

/// A live parent deletes each state when it has committed the next, which may always be before we have all of it.
#[derive(Default)]
pub(super) struct Chase {
    lost_copies: u32,
    since: Option<Instant>,
}

impl Chase {
    /// Counts a copy that was lost so, and fails if another is not worth trying.
    pub fn lose_to(&mut self, parent: &Parent) -> Result<(), Error> {
        self.lost_copies += 1;
        let lasted = self.since.get_or_insert_with(Instant::now).elapsed();
        if self.lost_copies < MOST_LOST_COPIES || lasted < LONGEST_CHASE {
            return Ok(());
        }
        let reason = "it is live, and replaces its state faster than that can be copied; stop it until this run has \
                      begun, or give it a longer --window";
        Err(Error::Parent { location: parent.location.clone(), reason: reason.into() })
    }
}

/// What a launch keeps of its fork from one try to the next.
pub(super) struct Forking {
    run: RunId,
    copy: StateCopy,
    /// The copy that this machine is waiting for, and since when that has not grown.
    awaited: Option<(CopyProgress, Instant)>,
    /// Those that it has waited for in vain.
    stalled: Vec<CopyProgress>,
}

impl Forking {
    pub fn new(run: RunId, parent: &Store, lineage: &LogSummary) -> Self {
        Self { run, copy: StateCopy::new(run, parent, lineage), awaited: None, stalled: Vec::new() }
    }

    /// Starts the copy again from nothing. What is known of the rivals stays: a live parent may go on sooner than our
    /// patience ends, so a wait that began again each time would never be over.
    pub fn begin_again(&mut self, run: RunId, parent: &Store, lineage: &LogSummary) {
        (self.run, self.copy) = (run, StateCopy::new(run, parent, lineage));
    }

    /// Deletes what it has copied. If that fails, it goes with the other leftovers once a run begins.
    pub async fn abandon(&self, store: &Store) {
        _ = store.abandon_copy(&self.copy).await;
    }

    /// Whether it is of any use to this `run`, from the state that `lineage` has committed.
    pub fn serves(&self, run: RunId, lineage: &LogSummary) -> bool {
        self.run == run && self.copy.is_of(lineage)
    }

    /// Copies the rest, and creates the run. It leaves both to a machine that is further along, unless that makes no
    /// progress for as long as our `patience` lasts. A wrong guess only costs a second copy.
    pub async fn finish(
        &mut self,
        store: &Store,
        header: RunHeader,
        patience: Duration,
        on_creation: impl FnOnce(),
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
        store.create_fork(header, &self.copy, on_creation).await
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
