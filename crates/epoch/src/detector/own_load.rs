//! Whether a machine keeps up with its own part in the protocol.
//!
//! A machine that is short of CPU reads hints and heartbeats late, and sends its own late. The silence of others then says little
//! about them. If all machines share the overload, its own delay is also the best guess that it has of theirs.

use std::time::Duration;

use crate::intervals::Intervals;

/// A round of decisions counts as held up if it ends later than this fraction of a hint interval after it was due.
const HOLD_UP_DIVISOR: u32 = 4;

/// The share of held-up time is a moving average over about so many hint intervals.
const HINTS_REMEMBERED: u32 = 4;

/// A machine falls behind when that share passes the first number, and has caught up when it is below the second.
const SHARE_WHEN_BEHIND: f64 = 0.5;
const SHARE_WHEN_CAUGHT_UP: f64 = 0.25;

#[derive(Debug, Default)]
pub(crate) struct OwnLoad {
    held_up_share: f64,
    /// Set while it is behind: for how long it has been.
    time_behind: Option<Duration>,
}

impl OwnLoad {
    /// A round of decisions has ended `late`, after the machine had had nothing to do for the `idle` time.
    pub fn note_round(&mut self, idle: Duration, late: Duration, intervals: Intervals) {
        // One long delay is a pause, and says nothing of the time after it.
        let late = late.min(2 * intervals.hint);
        let held_up = if late >= intervals.hint / HOLD_UP_DIVISOR { late } else { Duration::ZERO };
        for (time, share) in [(idle + late - held_up, 0.0), (held_up, 1.0)] {
            let memory = (-time.div_duration_f64(HINTS_REMEMBERED * intervals.hint)).exp();
            self.held_up_share = memory * self.held_up_share + (1.0 - memory) * share;
        }
        self.time_behind = match self.time_behind {
            Some(time) => (self.held_up_share >= SHARE_WHEN_CAUGHT_UP).then_some(time + idle + late),
            None => (self.held_up_share > SHARE_WHEN_BEHIND).then_some(Duration::ZERO),
        };
    }

    pub fn is_behind(&self) -> bool {
        self.time_behind.is_some()
    }

    /// For how long it has been behind without a break.
    pub fn time_behind(&self) -> Duration {
        self.time_behind.unwrap_or_default()
    }
}
