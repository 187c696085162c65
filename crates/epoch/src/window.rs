//! Lengthening the window when many machines would finish it sooner than a store can take it.

use ranvier_model::{Network, Step};
use ranvier_plan::Plan;

/// Every window holds the state of every neuron, however short it is. So the faster a plan is, the more bytes a second
/// it sends to the store, until the ranks only wait for commits. A longer window sends the same state less often, and
/// costs more work when a machine is lost.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct WindowGrowth {
    /// How long a store is expected to need for one window's state.
    pub saving_s: f64,
    /// The longest window, as a multiple of the usual one.
    pub most_times: u32,
}

impl WindowGrowth {
    /// For a window that the user has chosen.
    pub const NONE: Self = Self { saving_s: 0.0, most_times: 1 };

    /// The window that memory must be set aside for.
    pub fn longest(&self, usual: Step) -> Step {
        usual.saturating_mul(self.most_times)
    }

    /// The least multiple of the `usual` window that takes as long to compute under `plan` as to save.
    pub fn window_for(&self, usual: Step, plan: &Plan, network: &Network) -> Step {
        if self.most_times == 1 {
            return usual;
        }
        let computing_s = plan.summary(network).wall_s_per_bio_s * network.time_ms(usual) / 1e3;
        usual.saturating_mul(((self.saving_s / computing_s).ceil() as u32).clamp(1, self.most_times))
    }
}
