//! Decides when a stalled thread counts as hung.
//!
//! From outside, a thread that spins for ever looks like one that delivers a huge burst, so this can only guess. Two
//! rules keep it from repeating a wrong guess: the time limits grow with each restart until there is a commit, and they
//! never fall below a multiple of the longest stall that the run has survived.

use std::time::Duration;

use crate::control::StalledThread;

/// The first time limits, as multiples of the timeout: while no thread of the rank works, while it takes steps, and
/// while it builds.
const BLOCKED_TIMEOUTS: u32 = 1;
const STEPPING_TIMEOUTS: u32 = 8;
const BUILDING_TIMEOUTS: u32 = 32;
/// All limits are this many times as long for a rank that cannot be restarted, as under MPI. Its loss ends the job, and
/// the next job would make the same guess again.
const PATIENCE_WITHOUT_RESTART: u32 = 16;
/// The time limits grow by this factor at each restart. A machine gives up at its sixth failure without a commit, and
/// by then they are a thousand times the first.
const GROWTH: u32 = 4;

pub struct HangDetector {
    timeout: Duration,
    may_restart: bool,
    /// The factor by which restarts since the last commit have raised the time limits.
    factor: u32,
    /// The longest stalls of the ranks that are running now.
    seen: Stalls,
    /// The longest stalls that were followed by a commit.
    outlived: Stalls,
}

/// A duration for each kind of stall.
#[derive(Clone, Copy, Default)]
struct Stalls {
    blocked: Duration,
    stepping: Duration,
    building: Duration,
}

impl HangDetector {
    pub fn new(timeout: Duration, may_restart: bool) -> Self {
        Self { timeout, may_restart, factor: 1, seen: Stalls::default(), outlived: Stalls::default() }
    }

    /// Says what is wrong, if the stall is taken for a hang.
    pub fn judge(&mut self, stall: &StalledThread) -> Option<String> {
        // Commits can go on beside such a thread, and do not show that it is no longer blocked.
        if !stall.is_independent {
            self.seen.blocked = self.seen.blocked.max(stall.blocked);
        }
        let seen = if stall.is_building { &mut self.seen.building } else { &mut self.seen.stepping };
        *seen = stall.duration.max(*seen);

        let (activity, allowed) = if stall.is_building {
            ("its build", self.allowance(BUILDING_TIMEOUTS, self.outlived.building))
        } else {
            ("one piece of work", self.allowance(STEPPING_TIMEOUTS, self.outlived.stepping))
        };
        let StalledThread { pid, thread, duration, .. } = stall;
        let who = format!("the {thread} thread of a rank (pid {pid})");
        if stall.blocked > self.allowance(BLOCKED_TIMEOUTS, self.outlived.blocked) {
            Some(format!("{who} was blocked for {:.1?}", stall.blocked))
        } else if *duration > allowed {
            let remedy = if self.may_restart { "" } else { " (if it needs more, give a longer --timeout)" };
            Some(format!("{who} did not finish {activity} in {duration:.1?}{remedy}"))
        } else {
            None
        }
    }

    pub fn note_restart(&mut self) {
        self.factor = self.factor.saturating_mul(GROWTH);
        self.seen = self.outlived;
    }

    pub fn note_commit(&mut self) {
        self.factor = 1;
        self.outlived = self.seen;
    }

    fn allowance(&self, timeouts: u32, outlived: Duration) -> Duration {
        let timeouts = timeouts * if self.may_restart { 1 } else { PATIENCE_WITHOUT_RESTART };
        let first = self.timeout.saturating_mul(timeouts).max(outlived.saturating_mul(GROWTH));
        first.saturating_mul(self.factor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Clone, Copy, PartialEq)]
    enum Kind {
        Blocked,
        Stepping,
        Building,
    }
    const KINDS: [Kind; 3] = [Kind::Blocked, Kind::Stepping, Kind::Building];
    const WEEK_S: u64 = 7 * 24 * 3600;

    fn detector(may_restart: bool) -> HangDetector {
        HangDetector::new(Duration::from_secs(8), may_restart)
    }

    /// After how many seconds a stall of this length is cut short, if it is.
    fn verdict_s(detector: &mut HangDetector, kind: Kind, length_s: u64) -> Option<u64> {
        (1..=length_s).find(|&so_far_s| {
            let duration = Duration::from_secs(so_far_s);
            let blocked = if kind == Kind::Blocked { duration } else { Duration::ZERO };
            let is_building = kind == Kind::Building;
            detector
                .judge(&StalledThread {
                    is_independent: false,
                    pid: 1,
                    thread: String::new(),
                    is_building,
                    duration,
                    blocked,
                })
                .is_some()
        })
    }

    /// How many restarts it takes to get past a stall that every attempt meets, and to commit.
    fn restarts(detector: &mut HangDetector, kind: Kind, length_s: u64) -> u32 {
        let mut restarts = 0;
        while verdict_s(detector, kind, length_s).is_some() {
            detector.note_restart();
            restarts += 1;
        }
        detector.note_commit();
        restarts
    }

    #[test]
    fn a_hang_is_found_as_soon_as_the_first_was_once_there_has_been_a_commit() {
        let mut detector = detector(true);
        for _ in 0..3 {
            for (kind, expected_s) in KINDS.into_iter().zip([9, 65, 257]) {
                assert_eq!(verdict_s(&mut detector, kind, WEEK_S), Some(expected_s));
                detector.note_restart();
                detector.note_commit();
            }
        }
    }

    #[test]
    fn a_stall_of_two_hours_is_outlived_before_the_machine_gives_up_and_then_costs_no_restart() {
        for kind in KINDS {
            let mut detector = detector(true);
            assert!((1..6).contains(&restarts(&mut detector, kind, 7200)));
            assert_eq!(restarts(&mut detector, kind, 2 * 7200), 0);
            // Nor is it forgotten when a rank dies.
            detector.note_restart();
            detector.note_commit();
            assert_eq!(restarts(&mut detector, kind, 7200), 0);
        }
    }

    #[test]
    fn a_rank_that_cannot_be_restarted_is_given_up_too_but_only_after_16_times_as_long() {
        let verdicts = KINDS.map(|kind| verdict_s(&mut detector(false), kind, WEEK_S));
        assert_eq!(verdicts, [Some(129), Some(1025), Some(4097)]);
    }
}
