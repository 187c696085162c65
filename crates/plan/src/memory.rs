//! What a plan has to fit into.

use crate::Plan;

/// Knows what neurons take of their machines' memory.
pub trait Memory {
    /// Whether one `machine` of the `plan` can hold the neurons of its ranks. One that has none always can.
    fn holds(&self, plan: &Plan, machine: usize) -> bool;

    /// The machines that cannot.
    fn overfull(&self, plan: &Plan) -> Vec<usize> {
        (0..plan.machines().len()).filter(|&machine| !self.holds(plan, machine)).collect()
    }

    /// Says what is lacking, unless all machines can.
    fn check(&self, plan: &Plan) -> Result<(), String>;

    /// Whether nothing is lacking.
    fn fits(&self, plan: &Plan) -> bool {
        self.check(plan).is_ok()
    }
}

/// A [`Memory`] that any plan fits.
pub struct Unlimited;

impl Memory for Unlimited {
    fn holds(&self, _: &Plan, _: usize) -> bool {
        true
    }

    fn check(&self, _: &Plan) -> Result<(), String> {
        Ok(())
    }
}
