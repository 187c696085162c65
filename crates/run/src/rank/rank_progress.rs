//! Where a rank stands, written by its loop and read by the thread that sends its heartbeats.

use std::mem;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use ranvier_epoch::{Assignment, Standstill, Waiter};
use ranvier_model::Step;
use ranvier_plan::Rank;

use super::lock::lock;
use crate::control::{HEARTBEAT_INTERVAL, RankHeartbeat};

/// A shorter one is not told of. It may only be the time between two frames of neurons that move over a slow link.
const SHORTEST_STANDSTILL: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct RankProgress(Mutex<ProgressState>);

#[derive(Default)]
struct ProgressState {
    /// The epoch, and this rank's number in it. `None` until the rank is built.
    role: Option<(u64, Rank)>,
    step: Step,
    /// Since the last heartbeat.
    waited: Duration,
    /// For which peer, if not for a commit, and since when.
    waiting: Option<(Option<Rank>, Instant)>,
    /// The peer of its latest wait, which may be over.
    last_awaited: Option<Rank>,
    /// For how long it has done nothing but wait. This counts heartbeats, so a pause of the process adds nothing.
    standstill: Duration,
}

impl RankProgress {
    pub fn start(&self, assignment: &Assignment) {
        let role = Some((assignment.epoch, assignment.ranks.start));
        *self.reading() = ProgressState { role, step: assignment.start, ..ProgressState::default() };
    }

    /// The rank is built, and waits for the neurons that a `sender` hands over.
    pub fn await_neurons(&self, assignment: &Assignment, sender: Option<Rank>, now: Instant) {
        if self.reading().role.is_none() {
            self.start(assignment);
        }
        self.end_wait(now);
        self.begin_wait(sender, now);
    }

    pub fn clear(&self) {
        *self.reading() = ProgressState::default();
    }

    pub fn reach(&self, step: Step) {
        let mut reading = self.reading();
        (reading.step, reading.standstill) = (step, Duration::ZERO);
    }

    /// A frame has come while it waited.
    pub fn hear(&self) {
        self.reading().standstill = Duration::ZERO;
    }

    pub fn begin_wait(&self, peer: Option<Rank>, now: Instant) {
        let mut reading = self.reading();
        (reading.waiting, reading.last_awaited) = (Some((peer, now)), peer);
    }

    pub fn end_wait(&self, now: Instant) {
        let mut reading = self.reading();
        if let Some((_, since)) = reading.waiting.take() {
            reading.waited += now - since;
        }
    }

    fn reading(&self) -> MutexGuard<'_, ProgressState> {
        lock(&self.0)
    }
}

/// Turns readings into heartbeats, each about the time since the one before.
pub struct HeartbeatSampler {
    rank_progress: Arc<RankProgress>,
    last: Instant,
}

impl HeartbeatSampler {
    pub fn new(rank_progress: Arc<RankProgress>) -> Self {
        Self { rank_progress, last: Instant::now() }
    }

    pub fn take(&mut self) -> Option<RankHeartbeat> {
        let now = Instant::now();
        let interval = now - mem::replace(&mut self.last, now);
        let ProgressState { role, step, waited, waiting, last_awaited, standstill } =
            &mut *self.rank_progress.reading();
        let ongoing = waiting.as_mut().map_or(Duration::ZERO, |(_, since)| now - mem::replace(since, now));
        let wait = (mem::take(waited) + ongoing).div_duration_f64(interval).min(1.0);
        *standstill = if wait > 0.5 { *standstill + HEARTBEAT_INTERVAL } else { Duration::ZERO };
        role.map(|(epoch, rank)| RankHeartbeat {
            epoch,
            step: *step,
            silent: None,
            awaited: waiting.and_then(|(peer, _)| Some((*step, peer?))),
            busiest: rank,
            least_wait: wait,
            most_wait: wait,
            standstill: Standstill {
                time: if *standstill < SHORTEST_STANDSTILL { Duration::ZERO } else { *standstill },
                waiter: last_awaited.map(|peer| Waiter { step: *step, rank, peer }),
            },
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The heartbeat of a rank that has spent a whole heartbeat interval computing, or in the wait that is given.
    fn heartbeat(rank: Rank, wait: Option<Option<Rank>>) -> RankHeartbeat {
        let (rank_progress, last) = (Arc::new(RankProgress::default()), Instant::now() - HEARTBEAT_INTERVAL);
        rank_progress.reading().role = Some((1, rank));
        wait.into_iter().for_each(|peer| rank_progress.begin_wait(peer, last));
        HeartbeatSampler { rank_progress, last }.take().unwrap()
    }

    #[test]
    fn a_rank_that_waits_for_a_commit_is_not_taken_for_the_busy_one() {
        let culprit = |other| {
            RankHeartbeat::merge([heartbeat(0, Some(None)), heartbeat(1, other)], &(0..2))
                .unwrap()
                .straggler()
        };
        assert_eq!(culprit(None), Some(1));
        assert_eq!(culprit(Some(Some(7))), Some(7));
        assert_eq!(culprit(Some(None)), None);
    }
}
