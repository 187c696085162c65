//! The one conversion between steps and the times that people see.

use crate::Step;

/// A time counts as on the grid if arithmetic has moved it off by no more than this share of a step.
const MARGIN: f64 = 1e-6;

/// Turns steps into the times that a person would type. Messages, summaries, exports and Python all use it,
/// so one step has the same time everywhere, to the last bit.
///
/// Three steps of 0.1 ms multiply to 0.30000000000000004, which a reader that asks for spikes up to 0.3 ms
/// would miss. So a step is held as a decimal fraction, and a time is rounded once, by the division.
#[derive(Clone, Copy, Debug)]
pub struct TimeGrid {
    dt_ms: f64,
    ticks_per_step: f64,
    ticks_per_ms: f64,
}

impl TimeGrid {
    /// The grid whose steps last `dt_ms`. A length without a short decimal spelling is simply multiplied.
    pub fn new(dt_ms: f64) -> Self {
        let mut scales = (0..=9).map(|digits| f64::from(10u32.pow(digits)));
        match scales.find(|scale| (dt_ms * scale).round() / scale == dt_ms) {
            Some(scale) => Self { dt_ms, ticks_per_step: (dt_ms * scale).round(), ticks_per_ms: scale },
            None => Self { dt_ms, ticks_per_step: dt_ms, ticks_per_ms: 1.0 },
        }
    }

    /// The time at which `step` ends, which is also the length of that many steps.
    #[inline]
    pub fn ms(self, step: Step) -> f64 {
        f64::from(step) * self.ticks_per_step / self.ticks_per_ms
    }

    /// The same time in seconds.
    #[inline]
    pub fn seconds(self, step: Step) -> f64 {
        f64::from(step) * self.ticks_per_step / (self.ticks_per_ms * 1e3)
    }

    /// The last step that ends no later than `ms`, where a time that rounding left a hair short counts as
    /// on the grid. Times beyond either end give the first or the last step.
    pub fn last_step_by(self, ms: f64) -> Step {
        (ms * self.ticks_per_ms / self.ticks_per_step + MARGIN).floor() as Step
    }

    /// The first step that ends at `ms` or later. That is what an end time or the time of a spike means.
    pub fn first_step_from(self, ms: f64) -> Step {
        (ms / self.dt_ms - MARGIN).ceil() as Step
    }

    /// The number of steps that is nearest to a length, such as a delay or a bin. Halves go up.
    pub fn nearest_steps(self, ms: f64) -> Step {
        ranvier_equations::nearest_steps(ms, self.dt_ms) as Step
    }

    /// The same, if the length is a whole number of steps.
    pub fn whole_steps(self, ms: f64) -> Option<Step> {
        Some(self.nearest_steps(ms)).filter(|&steps| (ms / self.dt_ms - f64::from(steps)).abs() <= MARGIN)
    }
}

#[cfg(test)]
mod tests {
    use super::TimeGrid;

    #[test]
    fn times_equal_their_decimal_spelling_and_lead_back_to_their_steps() {
        for (dt_ms, dt_ns) in [(0.1, 100_000), (0.025, 25_000), (0.3, 300_000), (2.0, 2_000_000), (1e-6, 1)] {
            let grid = TimeGrid::new(dt_ms);
            for step in (0..5000).chain(u32::MAX - 5000..=u32::MAX) {
                let spelt = |exponent| format!("{}e{exponent}", u64::from(step) * dt_ns).parse().ok();
                assert_eq!(Some(grid.ms(step)), spelt(-6));
                assert_eq!(Some(grid.seconds(step)), spelt(-9));
                assert_eq!(grid.last_step_by(grid.ms(step)), step);
            }
        }
        assert_eq!(TimeGrid::new(1.0 / 3.0).ms(6), 2.0);
    }
}
