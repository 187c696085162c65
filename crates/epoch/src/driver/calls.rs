//! Calls on the store that run side by side, so that a slow one holds up nothing else.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{LocalBoxFuture, join_all, poll_fn};
use ranvier_store::{BackendError, LogSummary, Store, StoreError};
use tokio::time::Instant;

use crate::intervals::Intervals;

/// A transfer that is slower than this counts as hung. Giving up a slow one would only begin it again.
const SLOWEST_BYTES_PER_S: u64 = 250_000;

/// At most one call of each kind is under way at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum CallKind {
    /// Reading or appending to the log.
    Log,
    /// Writing our heartbeat.
    WriteHeartbeat,
    /// Listing the machines that have a heartbeat.
    ListHeartbeats,
    /// Reading the heartbeat of the machine with this id.
    ReadHeartbeat(u64),
    /// Loading state.
    Load,
    /// Writing the part that the `Saver` gave this number.
    Write(u64),
    /// Writing the output that the members have enclosed in their shares.
    Gather,
    /// Collecting garbage.
    Collect,
    /// Writing a checkpoint of the log.
    Checkpoint,
    /// Writing the copies of records that are owed.
    Copy,
    /// Keeping room for a record.
    Reserve,
    /// A self-test of this machine's access to the store.
    SelfTest,
    /// Writing small parts beside a large one that takes long.
    Probe,
}

impl CallKind {
    fn writes_parts(self) -> bool {
        matches!(self, Self::Write(_) | Self::Gather)
    }

    /// How long a call is given at first, and at most. One hung connection says little about the next, so it
    /// is dropped soon; a store that is merely slow is given twice as long each time.
    fn time_limits(self, intervals: Intervals) -> (Duration, Duration) {
        match self {
            Self::WriteHeartbeat => (intervals.timeouts.store / 4, 2 * intervals.timeouts.store),
            Self::Log
            | Self::ListHeartbeats
            | Self::ReadHeartbeat(_)
            | Self::Checkpoint
            | Self::Copy
            | Self::Reserve => (intervals.timeouts.store / 2, 4 * intervals.timeouts.store),
            Self::SelfTest | Self::Probe => (intervals.timeouts.store, intervals.timeouts.store),
            Self::Load | Self::Write(_) | Self::Gather | Self::Collect => {
                (2 * intervals.timeouts.store, 128 * intervals.timeouts.store)
            }
        }
    }
}

pub(super) struct PendingStoreCalls<'a, T> {
    by_kind: BTreeMap<CallKind, PendingCall<'a, T>>,
    /// The kinds that are under way. A leader has a kind for each machine, and most of those are idle.
    running: BTreeSet<CallKind>,
    /// The soonest moment at which a kind of call that was asked about becomes due.
    wake: Option<Instant>,
    /// Until then, other machines may still be stuck in calls from an outage that is over.
    unsettled_until: Instant,
}

struct PendingCall<'a, T> {
    running: Option<LocalBoxFuture<'a, Result<T, StoreError>>>,
    started: Instant,
    /// When the last call that succeeded began and ended.
    last_success: Option<Range<Instant>>,
    /// What past calls suggest that this one needs.
    allowance: Duration,
    /// How much it moves, if that is more than a record.
    bytes: u64,
    /// The kind of call whose time limits it has.
    timed_as: CallKind,
    failure: Option<CallFailure>,
}

struct CallFailure {
    in_a_row: u32,
    since: Instant,
    retry: Instant,
    why: String,
    is_full: bool,
}

impl<T> PendingCall<'_, T> {
    fn deadline(&self, intervals: Intervals) -> Option<Instant> {
        let (least, most) = self.timed_as.time_limits(intervals);
        self.running
            .as_ref()
            .map(|_| self.started + self.allowance.clamp(least, most) + self.time_for_bytes())
    }

    fn time_for_bytes(&self) -> Duration {
        Duration::from_secs(self.bytes / SLOWEST_BYTES_PER_S)
    }

    fn failed(&mut self, error: &StoreError, intervals: Intervals) {
        let last = self.failure.take();
        let (in_a_row, since) = last.map_or((1, self.started), |last| (last.in_a_row + 1, last.since));
        let retry = Instant::now() + (intervals.poll * (1 << (in_a_row - 1).min(8))).min(intervals.heartbeat);
        self.failure =
            Some(CallFailure { in_a_row, since, retry, why: error.to_string(), is_full: error.is_full() });
        self.running = None;
    }
}

impl<'a, T> PendingStoreCalls<'a, T> {
    pub fn new() -> Self {
        Self {
            by_kind: BTreeMap::new(),
            running: BTreeSet::new(),
            wake: None,
            unsettled_until: Instant::now(),
        }
    }

    /// Whether `kind` is idle, and its last call began at least `gap` ago. If only time is lacking,
    /// [`PendingStoreCalls::next`] returns when it has passed.
    pub fn is_due(&mut self, kind: CallKind, gap: Duration) -> bool {
        let Some(call) = self.by_kind.get(&kind) else { return true };
        if call.running.is_some() {
            return false;
        }
        let due = call.failure.as_ref().map_or(call.started + gap, |failure| failure.retry);
        let is_due = due <= Instant::now();
        if !is_due {
            self.wake = Some(self.wake.map_or(due, |wake| wake.min(due)));
        }
        is_due
    }

    pub fn last_start(&self, kind: CallKind) -> Option<Instant> {
        self.by_kind.get(&kind).map(|call| call.started)
    }

    /// When the last successful call of this kind began and ended, or else the wait for the next, if that is longer.
    pub fn recent_span(&self, kind: CallKind) -> Option<Range<Instant>> {
        let call = self.by_kind.get(&kind)?;
        let failing_since = call.failure.as_ref().map(|failure| failure.since);
        let waiting_since = failing_since.or(call.running.is_some().then_some(call.started));
        let spans =
            call.last_success.clone().into_iter().chain(waiting_since.map(|since| since..Instant::now()));
        spans.max_by_key(|span| span.end - span.start)
    }

    pub fn count_running(&self, chosen: impl Fn(CallKind) -> bool) -> usize {
        self.running.iter().filter(|&&kind| chosen(kind)).count()
    }

    pub fn start(&mut self, kind: CallKind, call: impl Future<Output = Result<T, StoreError>> + 'a) {
        self.start_transfer(kind, 0, call);
    }

    /// The same for a call that moves so many `bytes`, and is given time for them.
    pub fn start_transfer(
        &mut self,
        kind: CallKind,
        bytes: u64,
        call: impl Future<Output = Result<T, StoreError>> + 'a,
    ) {
        let last = self.by_kind.remove(&kind);
        let (last_success, allowance, failure) =
            last.map(|last| (last.last_success, last.allowance, last.failure)).unwrap_or_default();
        let (running, started) = (Some(call.boxed_local()), Instant::now());
        let call = PendingCall { running, started, last_success, allowance, bytes, timed_as: kind, failure };
        self.by_kind.insert(kind, call);
        self.running.insert(kind);
    }

    /// Gives the call of this kind that is under way as much time as the write of a part would have.
    pub fn time_as_a_part(&mut self, kind: CallKind) {
        self.by_kind.entry(kind).and_modify(|call| call.timed_as = CallKind::Write(0));
    }

    /// Forgets the calls of these kinds. Those under way may still take effect.
    pub fn cancel(&mut self, chosen: impl Fn(CallKind) -> bool) {
        self.by_kind.retain(|&kind, _| !chosen(kind));
        self.running.retain(|&kind| !chosen(kind));
    }

    /// The same for one kind, without a look at the others.
    pub fn cancel_one(&mut self, kind: CallKind) {
        self.by_kind.remove(&kind);
        self.running.remove(&kind);
    }

    /// Ends all calls, but lets those of these `kinds` finish.
    pub async fn finish(mut self, kinds: &[CallKind]) {
        let last = Vec::from_iter(kinds.iter().filter_map(|kind| self.by_kind.remove(kind)?.running));
        drop(self);
        join_all(last).await;
    }

    /// Waits for a call to end, for one to become due, or until the `latest` moment. A transient failure gives
    /// `None`, and that kind of call is due again after a pause.
    pub async fn next(&mut self, intervals: Intervals, latest: Instant) -> Result<Option<T>, StoreError> {
        let deadlines = self.running.iter().filter_map(|kind| self.by_kind[kind].deadline(intervals));
        let wake = deadlines.chain(self.wake.take()).fold(latest, Ord::min);
        let ended = poll_fn(|context| {
            let ended = self.running.iter().find_map(|&kind| {
                let call = self.by_kind.get_mut(&kind)?.running.as_mut()?;
                let Poll::Ready(result) = call.poll_unpin(context) else { return None };
                Some((kind, result))
            });
            ended.map_or(Poll::Pending, Poll::Ready)
        });
        let ended = tokio::time::timeout_at(wake, ended).await;
        ended.iter().for_each(|(kind, _)| _ = self.running.remove(kind));
        match ended {
            Ok((kind, Ok(done))) => {
                self.succeeded(kind, intervals);
                return Ok(Some(done));
            }
            Ok((kind, Err(error))) if may_pass(&error) => {
                self.by_kind.entry(kind).and_modify(|call| call.failed(&error, intervals));
            }
            Ok((kind, Err(error))) => {
                // It has ended, so `finish` must not wait for it.
                self.by_kind.remove(&kind);
                return Err(error);
            }
            Err(_) => {
                self.running.retain(|kind| {
                    let call = self.by_kind.get_mut(kind).expect("it is under way");
                    if let Some(deadline) = call.deadline(intervals).filter(|&at| at <= Instant::now()) {
                        call.allowance = 2 * (deadline - call.started);
                        call.failed(&too_slow(), intervals);
                    }
                    call.running.is_some()
                });
            }
        }
        Ok(None)
    }

    fn succeeded(&mut self, kind: CallKind, intervals: Intervals) {
        let Some(call) = self.by_kind.get_mut(&kind) else { return };
        call.last_success = Some(call.started..Instant::now());
        (call.running, call.allowance) = (None, 4 * call.started.elapsed());
        // Heartbeats are small and regular, so they tell best when the store was away.
        // A self-test does so for a store that took only what is small.
        let tells = matches!(kind, CallKind::WriteHeartbeat | CallKind::SelfTest);
        let Some(failure) = call.failure.take().filter(|_| tells) else { return };
        let (outage, (_, longest_call)) = (call.started - failure.since, kind.time_limits(intervals));
        if kind == CallKind::WriteHeartbeat {
            self.unsettled_until = Instant::now() + outage.min(longest_call);
        }
        if outage >= intervals.timeouts.store {
            // What was given up on was not slow but lost, and so is what is under way.
            let others = self.by_kind.iter_mut().filter(|(other, _)| **other != kind);
            others.for_each(|(_, call)| call.allowance = Duration::ZERO);
        }
    }

    /// Whether the store has worked for long enough that others' heartbeats must be getting through as well.
    pub fn is_settled(&self) -> bool {
        Instant::now() >= self.unsettled_until
    }

    /// Whether the calls of any `chosen` kind have been failing for so `long`.
    pub fn have_failed(&self, long: Duration, chosen: impl Fn(CallKind) -> bool) -> bool {
        let has_failed =
            |call: &PendingCall<T>| call.failure.as_ref().is_some_and(|it| it.since.elapsed() >= long);
        self.by_kind.iter().any(|(&kind, call)| chosen(kind) && has_failed(call))
    }

    /// How much the transfer of this `kind` is to move, if its last attempt has failed.
    pub fn failing_bytes(&self, kind: CallKind) -> Option<u64> {
        self.by_kind.get(&kind).filter(|call| call.failure.is_some()).map(|call| call.bytes)
    }

    /// Whether a part has been on its way for a timeout or more, and is so large that it need not hang.
    pub fn has_long_upload(&self, intervals: Intervals) -> bool {
        let uploads = self.running.iter().filter(|kind| kind.writes_parts());
        let is_long = |call: &PendingCall<T>| {
            call.failure.is_none()
                && (intervals.timeouts.store..call.time_for_bytes()).contains(&call.started.elapsed())
        };
        uploads.map(|kind| &self.by_kind[kind]).any(is_long)
    }

    /// Whether the store was full when some part was last tried.
    pub fn finds_no_room_for_parts(&self) -> bool {
        let mut writes = self.by_kind.iter().filter(|(kind, _)| kind.writes_parts());
        writes.any(|(_, call)| call.failure.as_ref().is_some_and(|it| it.is_full))
    }

    /// What is wrong with the store, once a call that the run needs has been failing for a heartbeat interval.
    pub fn trouble(&self, intervals: Intervals) -> Option<String> {
        let mut needed = self.by_kind.iter().filter(|(kind, _)| {
            !matches!(
                kind,
                CallKind::ReadHeartbeat(_)
                    | CallKind::Collect
                    | CallKind::Checkpoint
                    | CallKind::Copy
                    | CallKind::Reserve
                    | CallKind::Probe
            )
        });
        needed.find_map(|(_, call)| match &call.failure {
            Some(failure) => (failure.since.elapsed() >= intervals.heartbeat).then(|| failure.why.clone()),
            None => {
                let is_overdue = call.started.elapsed() >= call.timed_as.time_limits(intervals).0;
                (call.bytes > 0 && call.running.is_some() && is_overdue).then(|| too_slow().to_string())
            }
        })
    }
}

/// Tests that results which are added to `log` will be safe, and can be read.
pub(super) async fn test_store(store: &Store, log: &LogSummary) -> Result<(), StoreError> {
    store.check_old_records(log).await?;
    store.probe().await
}

/// Whether trying again may help. Superseded state means that the log has moved on, which the next look at it will show.
pub(super) fn may_pass(error: &StoreError) -> bool {
    error.is_transient() || matches!(error, StoreError::Superseded(_))
}

pub(super) fn too_slow() -> StoreError {
    BackendError::Transient("it is slow to answer, or does not".into()).into()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Timeouts;

    #[tokio::test(start_paused = true)]
    async fn a_call_that_has_failed_for_good_is_not_awaited_again() {
        let refusal = StoreError::from(BackendError::Permanent("access is denied".into()));
        let mut calls = PendingStoreCalls::<()>::new();
        calls.start(CallKind::WriteHeartbeat, async { Err(refusal.clone()) });
        let outcome = calls.next(Intervals::new(Timeouts::default(), 1), Instant::now()).await;
        assert_eq!(outcome, Err(refusal.clone()));
        calls.finish(&[CallKind::WriteHeartbeat]).await;
    }
}
