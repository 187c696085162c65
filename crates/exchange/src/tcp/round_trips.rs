//! Times a link with pings, which queue behind its frames and so take as long as those do.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

const PING_INTERVAL: Duration = Duration::from_millis(50);
/// Bounds the memory if nobody asks. The oldest are dropped.
const KEPT_SAMPLES: usize = 256;

/// The round trips of one link. At most one ping is unanswered at a time, so a pong need not say which it is for.
#[derive(Default)]
pub struct RoundTripTimer {
    last_ping: Option<Instant>,
    is_unanswered: bool,
    samples: VecDeque<Duration>,
}

impl RoundTripTimer {
    /// Says whether a ping is due, and if so counts it as sent.
    pub fn start_ping(&mut self, now: Instant) -> bool {
        let is_due = !self.is_unanswered && self.last_ping.is_none_or(|sent| now - sent >= PING_INTERVAL);
        if is_due {
            (self.last_ping, self.is_unanswered) = (Some(now), true);
        }
        is_due
    }

    /// Ignores a pong that was not asked for.
    pub fn receive_pong(&mut self, now: Instant) {
        let Some(age) = self.age_of_unanswered(now) else { return };
        self.is_unanswered = false;
        if self.samples.len() == KEPT_SAMPLES {
            self.samples.pop_front();
        }
        self.samples.push_back(age);
    }

    /// The lower quartile since the last call, as many pings wait for a rank that is in a step. The worst links answer no ping
    /// in that time: for them it is how long the answer has been overdue.
    pub fn take_quartile(&mut self, now: Instant) -> Option<Duration> {
        let samples = self.samples.make_contiguous();
        samples.sort_unstable();
        let quartile = samples.get(samples.len() / 4).copied();
        self.samples.clear();
        quartile.or_else(|| self.age_of_unanswered(now).filter(|&age| age >= PING_INTERVAL))
    }

    fn age_of_unanswered(&self, now: Instant) -> Option<Duration> {
        self.last_ping.filter(|_| self.is_unanswered).map(|sent| now - sent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pings_are_spaced_and_one_at_a_time_and_their_quartile_is_given_once() {
        let (mut trips, start) = (RoundTripTimer::default(), Instant::now());
        let at = |ms| start + Duration::from_millis(ms);
        for (sent_ms, answered_ms) in [(0, 3), (50, 150), (150, 151)] {
            assert!(trips.start_ping(at(sent_ms)));
            assert!(!trips.start_ping(at(answered_ms)));
            trips.receive_pong(at(answered_ms));
            trips.receive_pong(at(answered_ms + 40));
        }
        assert!(!trips.start_ping(at(199)));
        assert_eq!(trips.take_quartile(at(199)), Some(Duration::from_millis(1)));
        assert_eq!(trips.take_quartile(at(999)), None);
    }

    #[test]
    fn an_overdue_ping_counts_for_its_age() {
        let (mut trips, start) = (RoundTripTimer::default(), Instant::now());
        trips.start_ping(start);
        assert_eq!(trips.take_quartile(start + PING_INTERVAL / 2), None);
        assert_eq!(trips.take_quartile(start + 9 * PING_INTERVAL), Some(9 * PING_INTERVAL));
    }

    #[test]
    fn samples_that_nobody_takes_are_bounded() {
        let (mut trips, start) = (RoundTripTimer::default(), Instant::now());
        for now in (0..1000).map(|ping| start + ping * PING_INTERVAL) {
            assert!(trips.start_ping(now));
            trips.receive_pong(now);
        }
        assert_eq!(trips.samples.len(), KEPT_SAMPLES);
    }
}
