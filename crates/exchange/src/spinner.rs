//! How a rank passes the time before it sleeps.
//!
//! It makes no system call, unless other work has pushed two ranks onto one core. Then each would spin to its limit
//! in every round, waiting for the other, so they take turns instead. They do not always do that, because the
//! kernel is slow to part two threads that never sleep, even once a core is free.

use std::time::{Duration, Instant};
use std::{hint, thread};

/// Two spins that run out within this many limits suggest that the peer is waiting for this very core.
const SUSPICIOUS_LIMITS: u32 = 4;
/// The rank then yields while it spins, for this many limits.
const YIELDING_LIMITS: u32 = 40;
/// Looking at many rings keeps a core busy, and so slows the thread that shares it. These make about half a microsecond.
const PAUSES_IN_A_TURN: u32 = 16;

pub struct Spinner {
    /// How long a wait spins.
    pub limit: Duration,
    last_ran_out: Option<Instant>,
    yields_until: Option<Instant>,
}

impl Spinner {
    pub fn new(limit: Duration) -> Self {
        Self { limit, last_ran_out: None, yields_until: None }
    }

    /// One turn of a spin.
    pub fn pause(&self, now: Instant) {
        if self.yields(now) {
            thread::yield_now()
        } else {
            (0..PAUSES_IN_A_TURN).for_each(|_| hint::spin_loop())
        }
    }

    /// Notes that a wait has outlasted its spin.
    pub fn run_out(&mut self, now: Instant) {
        let before = self.last_ran_out.replace(now);
        if before.is_some_and(|before| now - before < SUSPICIOUS_LIMITS * self.limit) {
            self.yields_until = Some(now + YIELDING_LIMITS * self.limit);
        }
    }

    fn yields(&self, now: Instant) -> bool {
        self.yields_until.is_some_and(|end| now < end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_yields_for_a_while_after_spins_have_run_out_in_quick_succession() {
        let (mut spinner, start) = (Spinner::new(Duration::from_millis(1)), Instant::now());
        let at = |ms| start + Duration::from_millis(ms);
        for ms in [0, 10, 20] {
            spinner.run_out(at(ms));
            assert!(!spinner.yields(at(ms)));
        }
        spinner.run_out(at(22));
        assert!(spinner.yields(at(50)) && !spinner.yields(at(70)));
    }
}
