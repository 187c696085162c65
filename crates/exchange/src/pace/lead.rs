//! How many steps one rank lets any be ahead of the slowest.

use std::time::Duration;

use ranvier_model::Step;

/// The reports need some steps to get through the tree, however long a step takes and however much it sends.
pub const SHORTEST_LEAD: Step = 32;

/// A lead is given before the steps are taken, and they may then turn out a thousand times as dear as the last.
pub const LONGEST_LEAD: Step = 512;

/// The slowest rank makes up for a lead in the time of a window.
const LEAD_TIME: Duration = Duration::from_secs(1);

/// The most steps that take the rank no more than [`LEAD_TIME`], and in which it sends no more than its share of
/// bytes. It is a power of two.
pub struct Lead {
    steps: Step,
    most_bytes: usize,
    measured: Stretch,
}

/// The steps since the lead was last judged, and what they took.
#[derive(Default)]
struct Stretch {
    steps: Step,
    time: Duration,
    bytes: usize,
}

impl Lead {
    pub fn new(most_bytes: usize) -> Self {
        Self { steps: SHORTEST_LEAD, most_bytes, measured: Stretch::default() }
    }

    pub fn steps(&self) -> Step {
        self.steps
    }

    pub fn most_bytes(&self) -> usize {
        self.most_bytes
    }

    pub fn spend(&mut self, time: Duration, bytes: usize) {
        self.measured.time += time;
        self.measured.bytes += bytes;
    }

    /// The rank has taken the `steps` on which that was spent. Says whether the lead has changed.
    pub fn advance(&mut self, steps: Step) -> bool {
        self.measured.steps += steps;
        let Stretch { steps, time, bytes } = self.measured;
        if steps < self.steps && time <= LEAD_TIME && bytes <= self.most_bytes {
            return false;
        }
        self.measured = Stretch::default();
        let load = time.div_duration_f64(LEAD_TIME).max(bytes as f64 / self.most_bytes as f64);
        let fitting = ((f64::from(steps) / load) as Step).min(2 * self.steps);
        let lead = 1 << fitting.clamp(SHORTEST_LEAD, LONGEST_LEAD).ilog2();
        std::mem::replace(&mut self.steps, lead) != lead
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The lead after so many `steps`, each of which takes `step_us` and sends `bytes`.
    fn after(lead: &mut Lead, steps: Step, step_us: u64, bytes: usize) -> Step {
        for _ in 0..steps {
            lead.spend(Duration::from_micros(step_us), bytes);
            lead.advance(1);
        }
        lead.steps()
    }

    #[test]
    fn it_is_what_fits_into_a_second_and_into_the_bytes_but_stays_within_its_bounds() {
        let mut lead = Lead::new(100_000);
        assert_eq!(after(&mut lead, 1000, 0, 0), LONGEST_LEAD);
        assert_eq!(after(&mut lead, 300, 10_000, 0), 64);
        assert_eq!(after(&mut lead, 1000, 1, 500), 128);
        assert_eq!(after(&mut lead, 2, 10_000_000, 0), SHORTEST_LEAD);
        assert_eq!(after(&mut lead, 1000, 1, 1), LONGEST_LEAD);
        assert_eq!(after(&mut lead, 2, 1, 1_000_000), SHORTEST_LEAD);
    }
}
