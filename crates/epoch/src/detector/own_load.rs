//! Whether a machine keeps up with its own part in the protocol.
//!
//! A machine that is short of CPU reads hints and heartbeats late, and sends its own late. The silence of others then says little
//! about them. If all machines share the overload, its own delay is also the best guess that it has of theirs.

use std::time::Duration;

use crate::intervals::{Intervals, MOST_SLOWDOWN};

/// A round of decisions counts as held up if it ends later than this fraction of a hint interval after it was due.
const HOLD_UP_DIVISOR: u32 = 4;

/// The share of held-up time is a moving average over about so many hint intervals.
const HINTS_REMEMBERED: u32 = 4;

/// A machine falls behind when that share passes the first number, and has caught up when it is below the second.
const SHARE_WHEN_BEHIND: f64 = 0.5;
const SHARE_WHEN_CAUGHT_UP: f64 = 0.25;

/// How well it keeps up, or would, at each [slowdown](Intervals::slowdown) from 1 on.
#[derive(Debug, Default)]
pub(crate) struct OwnLoad([Load; MOST_SLOWDOWN.ilog2() as usize + 1]);

#[derive(Debug, Default)]
struct Load {
    held_up_share: f64,
    /// Set while it is behind: for how long it has been.
    time_behind: Option<Duration>,
    /// Set once it has been behind: how long ago it last was.
    since_behind: Option<Duration>,
}

impl OwnLoad {
    /// A round of decisions has ended `late`, after the machine had had nothing to do for the `idle` time.
    pub fn note_round(&mut self, idle: Duration, late: Duration, intervals: Intervals) {
        for (doublings, load) in self.0.iter_mut().enumerate() {
            load.note_round(idle, late, intervals.hint / intervals.slowdown * (1 << doublings));
        }
    }

    /// For how long it has been behind without a break, by the intervals of this `slowdown`. `None` if it keeps up with them.
    pub fn time_behind(&self, slowdown: u32) -> Option<Duration> {
        self.0[slowdown.ilog2() as usize].time_behind
    }

    /// Whether it has not been behind within this `time`, by the usual intervals.
    pub fn has_kept_up_for(&self, time: Duration) -> bool {
        self.0[0].since_behind.is_none_or(|since| since >= time)
    }
}

impl Load {
    fn note_round(&mut self, idle: Duration, late: Duration, hint: Duration) {
        // One long delay is a pause, and says nothing of the time after it.
        let late = late.min(2 * hint);
        let held_up = if late >= hint / HOLD_UP_DIVISOR { late } else { Duration::ZERO };
        for (time, share) in [(idle + late - held_up, 0.0), (held_up, 1.0)] {
            let memory = (-time.div_duration_f64(HINTS_REMEMBERED * hint)).exp();
            self.held_up_share = memory * self.held_up_share + (1.0 - memory) * share;
        }
        self.time_behind = match self.time_behind {
            Some(time) => (self.held_up_share >= SHARE_WHEN_CAUGHT_UP).then_some(time + idle + late),
            None => (self.held_up_share > SHARE_WHEN_BEHIND).then_some(Duration::ZERO),
        };
        self.since_behind = match self.time_behind {
            Some(_) => Some(Duration::ZERO),
            None => self.since_behind.map(|since| since + idle + late),
        };
    }
}
