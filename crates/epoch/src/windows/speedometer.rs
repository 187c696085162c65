//! How fast a rank goes while nothing but its own work and its peers hold it up.

use std::time::Duration;

use ranvier_model::Step;
use tokio::time::Instant;

/// A speed is measured over this long.
const INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Debug)]
pub struct Speedometer {
    last_tick: Option<Instant>,
    /// Whether the rank was allowed to go on at that tick.
    was_free: bool,
    /// Where the present interval began, and how much of it has passed.
    first_step: Step,
    elapsed: Duration,
    /// Of the interval before.
    earlier_steps_per_s: Option<f64>,
}

impl Speedometer {
    pub fn new(step: Step) -> Self {
        Self {
            last_tick: None,
            was_free: false,
            first_step: step,
            elapsed: Duration::ZERO,
            earlier_steps_per_s: None,
        }
    }

    /// Says whether an interval has just been completed.
    pub fn tick(&mut self, step: Step, is_free: bool, now: Instant) -> bool {
        if let Some(last) = self.last_tick.replace(now).filter(|_| self.was_free) {
            self.elapsed += now.saturating_duration_since(last);
        }
        self.was_free = is_free;
        let is_complete = self.elapsed >= INTERVAL;
        if is_complete {
            self.earlier_steps_per_s = Some(self.latest(step));
            (self.first_step, self.elapsed) = (step, Duration::ZERO);
        }
        is_complete
    }

    /// The most recent speed, however short the time behind it.
    pub fn latest(&self, step: Step) -> f64 {
        if self.elapsed.is_zero() {
            return self.earlier_steps_per_s.unwrap_or(0.0);
        }
        f64::from(step - self.first_step) / self.elapsed.as_secs_f64()
    }

    /// A speed that follows a slowdown at once, and a burst of quick steps not at all.
    pub fn cautious(&self, step: Step) -> f64 {
        // The rank may be about to finish another step.
        let at_most = f64::from(step - self.first_step + 1) / self.elapsed.as_secs_f64();
        self.earlier_steps_per_s.unwrap_or(self.latest(step)).min(at_most)
    }
}
