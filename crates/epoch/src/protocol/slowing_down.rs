//! A leader that is short of CPU slows the protocol down until it has time for commits again.
//!
//! Hints, and the regular reads of heartbeats, come at a fixed rate. If they take all the time that a leader gets, it never
//! comes to the news that leads to a commit. So it doubles their intervals for as long as it is behind, and the direct timeout
//! with them up to what a leader that is behind gives in any case.
//! Its heartbeat tells the followers. See `journal/a-thousand-machines.md`.

use tokio::time::Instant;

use super::knowledge::{Knowledge, Slowdown};
use crate::intervals::MOST_SLOWDOWN;

/// The slowdown is doubled or halved at most once in so many hint intervals. A follower hears of one change before the next
/// comes, and its link to the leader outlasts a factor of two meanwhile.
const HINTS_A_CHANGE: u32 = 4;

impl Knowledge<'_> {
    /// A leader chooses the slowdown and announces it, and any other machine takes that of its leader. A change of leader is the
    /// better remedy, so the run slows down only once that `has_been_tried`.
    pub(super) fn adapt_slowdown(&mut self, has_been_tried: bool) {
        let factor =
            if self.leads() { self.wanted_slowdown(has_been_tried) } else { self.slowdown_of_leader() };
        if factor != self.slowdown.factor {
            self.slowdown = Slowdown { factor, changed: Instant::now() };
        }
        let announced = (self.leads() && factor > 1).then_some(factor);
        self.news.is_unwritten |= std::mem::replace(&mut self.heartbeat.slowdown, announced) != announced;
    }

    fn wanted_slowdown(&self, may_grow: bool) -> u32 {
        let (Slowdown { factor, changed }, load) = (&self.slowdown, &self.detector.own_load);
        let least_time = HINTS_A_CHANGE * self.intervals().hint;
        if changed.elapsed() < least_time {
            *factor
        } else if may_grow && self.is_large_run() && load.time_behind(*factor) >= Some(least_time) {
            (2 * factor).min(MOST_SLOWDOWN)
        } else if *factor > 1 && load.time_behind(factor / 2).is_none() {
            factor / 2
        } else {
            *factor
        }
    }

    fn slowdown_of_leader(&self) -> u32 {
        let heartbeat = self.log.leader().and_then(|leader| self.detector.heartbeat(leader.id));
        heartbeat.and_then(|it| it.slowdown).unwrap_or(1).clamp(1, MOST_SLOWDOWN)
    }
}
