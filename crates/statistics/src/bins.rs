//! Bins of time, and the covariance of the counts in them.

use std::ops::Range;

use ranvier_model::{Step, TimeGrid};

/// Bins of equal length from the start of a span. Steps after the last whole bin belong to none.
#[derive(Clone, Copy)]
pub struct TimeBins {
    pub start: Step,
    pub width: Step,
    pub count: u32,
}

impl TimeBins {
    pub fn new(grid: TimeGrid, span: &Range<Step>, width_ms: f64) -> Self {
        let width = grid.nearest_steps(width_ms).max(1);
        Self { start: span.start, width, count: (span.end - span.start) / width }
    }

    /// The bin of a step. It is `count` for a step after the last whole bin.
    pub fn of(self, step: Step) -> u32 {
        (step - self.start - 1) / self.width
    }

    /// The last step before the bin of this one.
    pub fn start_of(self, step: Step) -> Step {
        self.start + self.of(step) * self.width
    }
}

/// `count²` times the covariance of two series, from their sums and the sum of their products. The difference is
/// taken in integers, so nothing cancels however regular a train is.
pub fn scaled_covariance(count: u64, [first, second]: [u64; 2], products: u64) -> f64 {
    (i128::from(count) * i128::from(products) - i128::from(first) * i128::from(second)) as f64
}
