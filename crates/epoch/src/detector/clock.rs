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
}

impl ObserverClock {
    pub fn now(&self) -> Duration {
        self.now
    }

    /// Replaces what is left of earlier credit.
    pub fn allow(&mut self, credit: Duration) {
        self.credit = credit;
    }

    pub fn advance(&mut self, now: Instant) {
        let passed =
            self.last_advance.replace(now).map_or(Duration::ZERO, |last| now - last).min(self.credit);
        self.credit -= passed;
        self.now += passed;
    }
}
