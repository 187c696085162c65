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
    /// Writing a checkpoint of the log.
    Checkpoint,
}

impl Lane {
    /// How long an errand is given at first, and at most. One hung connection says little about the next, so it
    /// is dropped soon; a store that is merely slow is given twice as long each time.
    fn patience(self, pace: Pace) -> (Duration, Duration) {
        match self {
            Self::Post => (pace.timeout / 4, 2 * pace.timeout),
            Self::Log | Self::Look | Self::Checkpoint => (pace.timeout / 2, 4 * pace.timeout),
            Self::Load | Self::Save(_) | Self::Collect => (2 * pace.timeout, 128 * pace.timeout),
        }
    }
}

pub(super) struct Errands<'a, T> {
    lanes: BTreeMap<Lane, Errand<'a, T>>,
    /// The soonest moment at which a lane that was asked about becomes due.
    wake: Option<Instant>,
    /// Until then, other machines may still be stuck in calls from an outage that is over.
    unsettled_until: Instant,
}

struct Errand<'a, T> {
    running: Option<LocalBoxFuture<'a, Result<T, StoreError>>>,
    started: Instant,
    /// What past errands suggest that this one needs.
    allowance: Duration,
    failure: Option<Failure>,
}

struct Failure {
    in_a_row: u32,
    since: Instant,
    retry: Instant,
    why: String,
}

impl<T> Errand<'_, T> {
    fn deadline(&self, lane: Lane, pace: Pace) -> Option<Instant> {
        let (least, most) = lane.patience(pace);
        self.running.as_ref().map(|_| self.started + self.allowance.clamp(least, most))
    }

    fn failed(&mut self, error: &StoreError, pace: Pace) {
        let last = self.failure.take();
        let (in_a_row, since) = last.map_or((1, self.started), |last| (last.in_a_row + 1, last.since));
        let retry = Instant::now() + (pace.poll * (1 << (in_a_row - 1).min(8))).min(pace.beat);
        self.failure = Some(Failure { in_a_row, since, retry, why: error.to_string() });
        self.running = None;
    }
}

impl<'a, T> Errands<'a, T> {
    pub fn new() -> Self {
        Self { lanes: BTreeMap::new(), wake: None, unsettled_until: Instant::now() }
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

    pub fn start(&mut self, lane: Lane, call: impl Future<Output = Result<T, StoreError>> + 'a) {
        let last = self.lanes.remove(&lane);
        let (allowance, failure) = last.map(|last| (last.allowance, last.failure)).unwrap_or_default();
        let running = Some(call.boxed_local());
        self.lanes.insert(lane, Errand { running, started: Instant::now(), allowance, failure });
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
        let deadlines = self.lanes.iter().filter_map(|(&lane, errand)| errand.deadline(lane, pace));
        let wake = deadlines.chain(self.wake.take()).fold(Instant::now() + pace.beat, Ord::min);
        let ended = poll_fn(|context| {
            let ended = self.lanes.iter_mut().find_map(|(&lane, errand)| {
                let Poll::Ready(result) = errand.running.as_mut()?.poll_unpin(context) else { return None };
                Some((lane, result))
            });
            ended.map_or(Poll::Pending, Poll::Ready)
        });
        match tokio::time::timeout_at(wake, ended).await {
            Ok((lane, Ok(done))) => {
                self.succeeded(lane, pace);
                return Ok(Some(done));
            }
            Ok((lane, Err(error))) if is_passing(&error) => {
                self.lanes.entry(lane).and_modify(|errand| errand.failed(&error, pace));
            }
            Ok((_, Err(error))) => return Err(error),
            Err(_) => {
                for (&lane, errand) in &mut self.lanes {
                    if let Some(deadline) = errand.deadline(lane, pace).filter(|&at| at <= Instant::now()) {
                        errand.allowance = 2 * (deadline - errand.started);
                        errand.failed(&too_slow(), pace);
                    }
                }
            }
        }
        Ok(None)
    }

    fn succeeded(&mut self, lane: Lane, pace: Pace) {
        let Some(errand) = self.lanes.get_mut(&lane) else { return };
        (errand.running, errand.allowance) = (None, 4 * errand.started.elapsed());
        // Notices are small and regular, so they tell best when the store was away.
        let Some(failure) = errand.failure.take().filter(|_| lane == Lane::Post) else { return };
        let (outage, (_, longest_call)) = (errand.started - failure.since, lane.patience(pace));
        self.unsettled_until = Instant::now() + outage.min(longest_call);
        if outage >= pace.timeout {
            // What was given up on was not slow but lost, and so is what is under way.
            let others = self.lanes.iter_mut().filter(|(other, _)| **other != lane);
            others.for_each(|(_, errand)| errand.allowance = Duration::ZERO);
        }
    }

    /// Whether the store has worked for long enough that others' notices must be getting through as well.
    pub fn is_settled(&self) -> bool {
        Instant::now() >= self.unsettled_until
    }

    /// What is wrong with the store, once a lane that the run needs has failed for longer than a hiccup.
    pub fn trouble(&self, pace: Pace) -> Option<String> {
        let needed = self.lanes.iter().filter(|(lane, _)| !matches!(lane, Lane::Collect | Lane::Checkpoint));
        let mut failures = needed.filter_map(|(_, errand)| errand.failure.as_ref());
        failures.find(|failure| failure.since.elapsed() >= pace.beat).map(|failure| failure.why.clone())
    }
}

/// Superseded state means that the log has moved on, which the next look at it will show.
pub(super) fn is_passing(error: &StoreError) -> bool {
    error.is_transient() || matches!(error, StoreError::Superseded(_))
}

pub(super) fn too_slow() -> StoreError {
    BackendError::Transient("it is slow to answer, or does not".into()).into()
}
