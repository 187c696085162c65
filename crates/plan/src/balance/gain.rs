//! What another plan would have saved.

use std::iter::Sum;

/// Over some windows, by the forecasts of both plans.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Gain {
    pub steps: f64,
    pub taken_s: f64,
    pub saved_s: f64,
}

impl Gain {
    pub fn exceeds(&self, share: f64) -> bool {
        self.saved_s > share * self.taken_s
    }
}

impl Sum for Gain {
    fn sum<I: Iterator<Item = Self>>(gains: I) -> Self {
        gains.fold(Self::default(), |a, b| Self {
            steps: a.steps + b.steps,
            taken_s: a.taken_s + b.taken_s,
            saved_s: a.saved_s + b.saved_s,
        })
    }
}
