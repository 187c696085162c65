//! The values that a model gives to variables at given times, for the neurons of one block.

use std::ops::Range;
use std::sync::Arc;

use ranvier_model::{StateAssignment, Step};
use ranvier_random::{Key, Purpose};

use super::state::{STRIP, StateArrays};

/// They follow from the model, and so are no state. Values are drawn only when their time has come.
pub struct StateAssignments {
    /// Those of the population, ordered by step.
    all: Arc<[StateAssignment]>,
    key: Key,
    block: Range<u32>,
}

impl StateAssignments {
    /// `key` is that of the population, and the `block` is counted from its start.
    pub fn new(all: Arc<[StateAssignment]>, key: Key, block: Range<u32>) -> Self {
        Self { all, key, block }
    }

    /// Makes those that come just before `step`. So the state that is saved at their time is still without them.
    #[inline]
    pub fn apply_before(&self, step: Step, state: &mut StateArrays) {
        let later = &self.all[self.all.partition_point(|assignment| assignment.step + 1 < step)..];
        for assignment in later.iter().take_while(|assignment| assignment.step + 1 == step) {
            self.apply(assignment, state);
        }
    }

    fn apply(
        &self,
        StateAssignment { step, variable, neurons, value }: &StateAssignment,
        state: &mut StateArrays,
    ) {
        let key = self.key.child(Purpose::Assignment, *step).child(Purpose::Parameter, *variable as u32);
        let positions = neurons.as_ref().map_or(self.block.clone(), |view| view.positions(&self.block));
        for position in positions {
            let index = neurons.as_ref().map_or(position, |view| view.index(position));
            let place = (index - self.block.start) as usize;
            state.strip(place).variables[*variable][place % STRIP] =
                value.of(position).quantile(key.uniform(index));
        }
    }
}
