//! A clock that stands still while its owner could not have heard anybody.

use std::time::Duration;

use tokio::time::Instant;

/// Silence means something only if the observer was listening. So this clock advances only as far as it has been
/// given credit, and its owner gives credit whenever it has proof that it would have heard.
#[derive(Debug, Default)]
pub(super) struct ObserverClock {
    now: Duration,
    last_advance: Option<Instant>,
    credit: Duration,
    /// When it last found that it had stood still.
    last_stop: Option<Instant>,
    /// How long all its stops have lasted.
    pub stopped_for: Duration,
}

impl ObserverClock {
    pub fn now(&self) -> Duration {
        self.now
    }

    /// How long it has run since it last stood still, if it ever has.
    pub fn since_stop(&self) -> Option<Duration> {
        Some(self.last_advance? - self.last_stop?)
    }

    /// Replaces what is left of earlier credit.
    pub fn allow(&mut self, credit: Duration) {
        self.credit = credit;
    }

    pub fn advance(&mut self, now: Instant) {
        let passed = self.last_advance.replace(now).map_or(Duration::ZERO, |last| now - last);
        if passed > self.credit {
            (self.last_stop, self.stopped_for) = (Some(now), self.stopped_for + passed);
        }
        let passed = passed.min(self.credit);
        self.credit -= passed;
        self.now += passed;
    }
}
