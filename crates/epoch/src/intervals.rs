//! How often a machine sends hints and turns to the store, and how long it waits for others.

use std::time::Duration;

/// The least time between two reads, or two writes, of the same thing.
pub(crate) const SHORTEST_POLL: Duration = Duration::from_millis(20);

/// An overloaded run stretches its intervals by a power of two, up to this one. By default that gives a hint every 2 s.
pub(crate) const MOST_SLOWDOWN: u32 = 8;

/// While either end of a link is behind, it takes so many times as long until the peer counts as lost, and no longer however far the
/// run has slowed down. Each link that goes down costs heartbeats, and those would put the leader even further behind.
pub(crate) const PATIENCE_WHILE_BEHIND: u32 = 4;

/// How long a machine may be silent before the run goes on without it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timeouts {
    /// Where its hints have been arriving.
    pub direct: Duration,
    /// Where there are only its heartbeats in the store to go by. Ranks and their connections get as long.
    pub store: Duration,
}

impl Timeouts {
    /// The same limit for every kind of silence.
    pub fn all(timeout: Duration) -> Self {
        Self { direct: timeout, store: timeout }
    }

    /// The most time between two hints.
    pub fn hint_interval(&self) -> Duration {
        (self.direct / 8).clamp(SHORTEST_POLL, Duration::from_millis(250))
    }
}

impl Default for Timeouts {
    /// A wrong eviction costs a second or two, so there is no point in waiting much longer for a machine. But a
    /// healthy store can hold up a write for seconds.
    fn default() -> Self {
        Self { direct: Duration::from_secs(2), store: Duration::from_secs(8) }
    }
}

/// How often a machine does things. Those for the store grow with the number of machines, so that polls and regular heartbeats put a level load on it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Intervals {
    /// Between two looks for news in the store, where no hint says when to look.
    pub poll: Duration,
    /// The most between two heartbeats in the store.
    pub heartbeat: Duration,
    /// The most between two hints.
    pub hint: Duration,
    /// The silences after which a machine counts as lost.
    pub timeouts: Timeouts,
    /// By this factor the hints have been [stretched](Self::slowed_by).
    pub slowdown: u32,
}

impl Intervals {
    pub fn new(timeouts: Timeouts, machines: usize) -> Self {
        let poll = (Duration::from_millis(8) * machines as u32).max(SHORTEST_POLL);
        let heartbeat = (timeouts.store / 8).clamp(poll, poll.max(Duration::from_secs(1)));
        let hint = timeouts.hint_interval();
        let timeouts =
            Timeouts { direct: timeouts.direct.max(6 * hint), store: timeouts.store.max(6 * heartbeat) };
        Self { poll, heartbeat, hint, timeouts, slowdown: 1 }
    }

    /// The same for a run whose leader cannot keep up with the usual hints.
    pub fn slowed_by(self, slowdown: u32) -> Self {
        let mut slowed = Self { hint: slowdown * self.hint, slowdown, ..self };
        slowed.timeouts.direct *= slowed.stretch_of_timeout();
        slowed
    }

    /// The direct timeout without any slowdown.
    pub fn usual_direct_timeout(&self) -> Duration {
        self.timeouts.direct / self.stretch_of_timeout()
    }

    /// By this factor the slowdown has stretched the direct timeout.
    pub fn stretch_of_timeout(&self) -> u32 {
        self.slowdown.min(PATIENCE_WHILE_BEHIND)
    }

    /// The most between two heartbeats of a machine whose hints show that it lives. In a large run that leaves half
    /// of the store's writes for news.
    pub fn linked_heartbeat(&self) -> Duration {
        self.heartbeat.max(2 * self.poll)
    }

    /// Between two looks for what a whole launch is waiting for, and expects in a moment. Each look is a single call.
    pub fn poll_of_a_launch(&self) -> Duration {
        (self.poll / 4).max(SHORTEST_POLL)
    }

    /// The silence after which a direct link counts as down. Two lost hints in a row are not enough.
    pub fn link_down(&self) -> Duration {
        3 * self.hint
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn regular_heartbeats_never_exceed_125_writes_a_second() {
        for machines in [1, 8, 128, 1000] {
            let intervals = Intervals::new(Timeouts::default(), machines);
            assert!(machines as f64 / intervals.poll.as_secs_f64() < 125.1);
            assert!(intervals.timeouts.store >= 6 * intervals.heartbeat);
            assert_eq!(intervals.timeouts.direct, Timeouts::default().direct);
        }
    }
}
