//! Calls on the store that run side by side, so that a slow one holds up nothing else.

use std::collections::BTreeMap;
use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{LocalBoxFuture, poll_fn};
use ranvier_model::Step;
use ranvier_store::{BackendError, StoreError};
use tokio::time::Instant;

use crate::pace::Pace;

/// Each has at most one errand under way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Lane {
    /// Reading or appending to the log.
    Log,
    /// Writing our notice.
    Post,
    /// Reading others' notices.
    Look,
    /// Loading state.
    Load,
    /// Saving the window that ends at this step.
    Save(Step),
    /// Collecting garbage.
    Collect,
}

pub(super) struct Errands<'a, T> {
    lanes: BTreeMap<Lane, Errand<'a, T>>,
    /// The soonest moment at which a lane that was asked about becomes due.
    wake: Option<Instant>,
}

struct Errand<'a, T> {
    running: Option<LocalBoxFuture<'a, Result<T, StoreError>>>,
    started: Instant,
    /// How long the last success took.
    took: Duration,
    failure: Option<Failure>,
}

struct Failure {
    in_a_row: u32,
    since: Instant,
    retry: Instant,
    why: String,
}

impl<'a, T: 'a> Errands<'a, T> {
    pub fn new() -> Self {
        Self { lanes: BTreeMap::new(), wake: None }
    }

    /// Whether `lane` is idle, and its last errand began at least `gap` ago. If only time is lacking,
    /// [`Errands::next`] returns when it has passed.
    pub fn is_due(&mut self, lane: Lane, gap: Duration) -> bool {
        let Some(errand) = self.lanes.get(&lane) else { return true };
        if errand.running.is_some() {
            return false;
        }
        let due = errand.failure.as_ref().map_or(errand.started + gap, |failure| failure.retry);
        let is_due = due <= Instant::now();
        if !is_due {
            self.wake = Some(self.wake.map_or(due, |wake| wake.min(due)));
        }
        is_due
    }

    /// Gives up after `patience`, since one hung connection says little about the next. A store that is
    /// merely slow is given ever longer.
    pub fn start(
        &mut self,
        lane: Lane,
        patience: Duration,
        call: impl Future<Output = Result<T, StoreError>> + 'a,
    ) {
        let (took, failure) =
            self.lanes.remove(&lane).map(|last| (last.took, last.failure)).unwrap_or_default();
        let doublings = failure.as_ref().map_or(0, |failure| failure.in_a_row.min(6));
        let running = Some(within((patience * (1 << doublings)).max(4 * took), call).boxed_local());
        self.lanes.insert(lane, Errand { running, started: Instant::now(), took, failure });
    }

    /// Drops these lanes with their errands, which may still take effect.
    pub fn cancel(&mut self, chosen: impl Fn(Lane) -> bool) {
        self.lanes.retain(|&lane, _| !chosen(lane));
    }

    /// Ends all errands, but lets the one in `lane` finish.
    pub async fn finish(mut self, lane: Lane) {
        let last = self.lanes.remove(&lane).and_then(|errand| errand.running);
        drop(self);
        if let Some(last) = last {
            _ = last.await;
        }
    }

    /// Waits for an errand to end, for a lane to become due, or for a beat. A transient failure gives `None`,
    /// and leaves its lane due again after a pause.
    pub async fn next(&mut self, pace: Pace) -> Result<Option<T>, StoreError> {
        let beat = Instant::now() + pace.beat;
        let wake = self.wake.take().map_or(beat, |wake| wake.min(beat));
        let ended = poll_fn(|context| {
            let ended = self.lanes.iter_mut().find_map(|(&lane, errand)| {
                let Poll::Ready(result) = errand.running.as_mut()?.poll_unpin(context) else { return None };
                Some((lane, result))
            });
            ended.map_or(Poll::Pending, Poll::Ready)
        });
        let Ok((lane, result)) = tokio::time::timeout_at(wake, ended).await else { return Ok(None) };
        let errand = self.lanes.get_mut(&lane).expect("its errand has just ended");
        errand.running = None;
        match result {
            Ok(done) => {
                (errand.took, errand.failure) = (errand.started.elapsed(), None);
                Ok(Some(done))
            }
            // Superseded state means that the log has moved on, which its own lane is about to find.
            Err(error) if error.is_transient() || matches!(error, StoreError::Superseded(_)) => {
                let (in_a_row, since) =
                    errand.failure.take().map_or((1, errand.started), |last| (last.in_a_row + 1, last.since));
                let retry = Instant::now() + (pace.poll * (1 << (in_a_row - 1).min(8))).min(pace.beat);
                errand.failure = Some(Failure { in_a_row, since, retry, why: error.to_string() });
                Ok(None)
            }
            Err(error) => Err(error),
        }
    }

    /// What is wrong with the store, once a lane that the run needs has failed for longer than a hiccup.
    pub fn trouble(&self, pace: Pace) -> Option<String> {
        let needed = self.lanes.iter().filter(|(lane, _)| **lane != Lane::Collect);
        let mut failures = needed.filter_map(|(_, errand)| errand.failure.as_ref());
        failures.find(|failure| failure.since.elapsed() >= pace.beat).map(|failure| failure.why.clone())
    }
}

/// Turns a call that takes too long into a transient failure.
pub(super) async fn within<T>(
    patience: Duration,
    call: impl Future<Output = Result<T, StoreError>>,
) -> Result<T, StoreError> {
    let late = || BackendError::Transient("it is slow to answer, or does not".into()).into();
    tokio::time::timeout(patience, call).await.unwrap_or_else(|_| Err(late()))
}
