//! How much time must have been lost before the plan changes.
//!
//! The rule is that of renting or buying: move once the time that was lost for want of the move equals what it costs.
//! But that alone would chase every spell of slowness that a machine has. So each recent move multiplies what the next
//! has to wait for, like the backoff of a sender that keeps colliding.

/// A move costs at least this, since the threads and caches of its ranks take time to settle.
pub(super) const LEAST_MOVE_S: f64 = 0.25;
const GROWTH: f64 = 2.5;
/// How long a move counts as recent, by its cause. Rates are certain, so only a hot spot that jumps to and fro has to be waited out.
const MEMORY_S: [f64; 3] = [30.0, 600.0, 600.0];

/// Why another plan is better. Each cause has a backoff of its own, so that noisy machines do not delay the
/// response to a hot spot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Cause {
    /// The neurons' rates have changed.
    Rates,
    /// The ranks' times, or their waits, are not as the plan assumes.
    Times,
    /// Some machines hold the others up.
    Laggard,
}

/// For each cause, the times of its moves.
#[derive(Default)]
pub(super) struct MoveBackoff([Vec<f64>; 3]);

impl MoveBackoff {
    pub fn threshold_s(&self, cause: Cause, now_s: f64, move_s: f64) -> f64 {
        move_s.max(LEAST_MOVE_S) * self.patience(cause, now_s)
    }

    /// How many times as long as the first the next move has to wait.
    pub fn patience(&self, cause: Cause, now_s: f64) -> f64 {
        let is_recent = |then_s: &&f64| now_s - **then_s < MEMORY_S[cause as usize];
        GROWTH.powi(self.0[cause as usize].iter().rev().take_while(is_recent).count() as i32)
    }

    /// The plan has changed, for this cause if it was for one of them.
    pub fn record(&mut self, cause: Option<Cause>, now_s: f64) {
        if let Some(cause) = cause {
            self.0[cause as usize].push(now_s);
        }
        // A plan for other rates or other machines rests on estimates, which will need correcting.
        self.0[Cause::Times as usize].pop_if(|_| cause != Some(Cause::Times));
    }
}
