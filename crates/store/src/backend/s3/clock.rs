//! The clock of an S3 service.
//!
//! S3 refuses a request that was signed more than 15 minutes from its own time. Every answer, a refusal too, tells
//! that time in its `Date` header.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

/// The service's clock, as far as its answers have shown it.
#[derive(Debug, Default)]
pub struct ServiceClock {
    /// How far it is ahead of this machine's.
    offset_ms: AtomicI64,
}

impl ServiceClock {
    /// The service's time.
    pub fn unix_ms(&self) -> u64 {
        (unix_ms(SystemTime::now()) + self.offset_ms.load(Relaxed)).max(0) as u64
    }

    /// The same.
    pub fn now(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_millis(self.unix_ms())
    }

    /// An answer was dated within the second from `date` on, some time between `sent` and `received` on
    /// our clock. The offset moves no more than it must to agree with that, so it stays 0 where the clocks agree.
    pub fn observe(&self, date: SystemTime, sent: SystemTime, received: SystemTime) {
        let (least, most) = (unix_ms(date) - unix_ms(received), unix_ms(date) + 1000 - unix_ms(sent));
        _ = self.offset_ms.fetch_update(Relaxed, Relaxed, |offset| Some(offset.max(least).min(most)));
    }
}

fn unix_ms(time: SystemTime) -> i64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as i64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_offset_follows_the_dates_but_not_their_rounding_or_a_slow_answer() {
        let (clock, at) = (ServiceClock::default(), |ms| SystemTime::UNIX_EPOCH + Duration::from_millis(ms));
        let offset_after = |date_ms, sent_ms, received_ms| {
            clock.observe(at(date_ms), at(sent_ms), at(received_ms));
            clock.offset_ms.load(Relaxed)
        };
        assert_eq!(offset_after(5_000, 5_990, 5_995), 0);
        assert_eq!(offset_after(6_000, 6_000, 90_000), 0);
        assert_eq!(offset_after(7_300_000, 100_000, 100_010), 7_199_990);
        // Someone has set our clock right.
        assert_eq!(offset_after(7_400_000, 7_400_995, 7_400_999), 5);
    }
}
