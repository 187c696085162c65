//! Steps as the times that a person would type.

use ranvier_model::Step;

/// Three steps of 0.1 ms multiply to 0.30000000000000004, which a reader that asks for spikes up to 0.3 ms
/// would miss. So a step is held as a decimal fraction, and a time is rounded once, by the division.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    ticks_per_step: f64,
    ticks_per_ms: f64,
}

impl Clock {
    pub fn new(dt_ms: f64) -> Self {
        let mut scales = (0..=6).map(|digits| f64::from(10u32.pow(digits)));
        match scales.find(|scale| (dt_ms * scale).round() / scale == dt_ms) {
            Some(scale) => Self { ticks_per_step: (dt_ms * scale).round(), ticks_per_ms: scale },
            None => Self { ticks_per_step: dt_ms, ticks_per_ms: 1.0 },
        }
    }

    pub fn ms(self, step: Step) -> f64 {
        f64::from(step) * self.ticks_per_step / self.ticks_per_ms
    }

    pub fn seconds(self, step: Step) -> f64 {
        f64::from(step) * self.ticks_per_step / (self.ticks_per_ms * 1e3)
    }
}

#[cfg(test)]
mod tests {
    use super::Clock;

    #[test]
    fn times_equal_their_decimal_spelling() {
        for (dt_ms, dt_us) in [(0.1, 100), (0.025, 25), (0.3, 300), (2.0, 2000)] {
            for step in (0..5000).chain([u32::MAX]) {
                let spelt = |exponent| format!("{}e{exponent}", u64::from(step) * dt_us).parse().ok();
                assert_eq!(Some(Clock::new(dt_ms).ms(step)), spelt(-3));
                assert_eq!(Some(Clock::new(dt_ms).seconds(step)), spelt(-6));
            }
        }
        assert_eq!(Clock::new(1.0 / 3.0).ms(6), 2.0);
    }
}
