//! How often a machine turns to the store.

use std::time::Duration;

/// Intervals that keep the load on the store level as machines are added.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Intervals {
    /// Between reads of the log, and the least between two heartbeats.
    pub poll: Duration,
    /// The most between two heartbeats.
    pub beat: Duration,
    /// The silence after which a machine counts as lost.
    pub timeout: Duration,
}

impl Intervals {
    /// `barren_epochs` in a row have ended without a commit. Two are bad luck; more suggest that the
    /// machines are slow rather than dead, and so the timeout grows.
    pub fn new(timeout: Duration, machines: usize, barren_epochs: u32) -> Self {
        let poll = (Duration::from_millis(8) * machines as u32).max(Duration::from_millis(20));
        let beat = (timeout / 8).clamp(poll, poll.max(Duration::from_secs(1)));
        let timeout = timeout.max(6 * beat) * (1 << barren_epochs.saturating_sub(2).min(3));
        Self { poll, beat, timeout }
    }

    /// The silence after which a machine is given up. If a link to it has broken, the epoch is over anyway, and
    /// a mistake only makes it sit out a window.
    pub fn conclusive(&self, has_broken_link: bool) -> Duration {
        if has_broken_link { self.timeout / 2 } else { self.timeout }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn heartbeats_never_exceed_125_writes_a_second() {
        for machines in [1, 8, 128, 1000] {
            let intervals = Intervals::new(Duration::from_secs(8), machines, 0);
            assert!(machines as f64 / intervals.poll.as_secs_f64() < 125.1);
            assert!(intervals.timeout >= 6 * intervals.beat);
        }
    }

    #[test]
    fn the_timeout_grows_only_after_repeated_failure_and_not_for_ever() {
        let timeouts =
            [0, 2, 3, 4, 99].map(|barren| Intervals::new(Duration::from_secs(8), 128, barren).timeout);
        assert_eq!(timeouts.map(|timeout| timeout.as_secs()), [8, 8, 16, 32, 64]);
    }
}
