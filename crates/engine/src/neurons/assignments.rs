//! The values that a model gives to variables at given times, for the neurons of one block.

use std::ops::Range;
use std::sync::Arc;

use ranvier_model::{StateAssignment, Step};
use ranvier_random::{Key, Purpose};

/// They follow from the model, and so are no state. Values are drawn only when their time has come.
pub struct StateAssignments {
    /// Those of the population, ordered by step.
    all: Arc<[StateAssignment]>,
    /// Those that edits have added for the block, which all have one step.
    added: Vec<StateAssignment>,
    key: Key,
    block: Range<u32>,
}

impl StateAssignments {
    /// `key` is that of the population, and the `block` is counted from its start.
    pub fn new(all: Arc<[StateAssignment]>, key: Key, block: Range<u32>) -> Self {
        Self { all, added: Vec::new(), key, block }
    }

    /// Takes one more, which is for the last step that has been taken.
    pub fn add(&mut self, assignment: &StateAssignment) {
        self.added.retain(|earlier| earlier.step == assignment.step);
        self.added.push(assignment.clone());
    }

    /// Those that are made after the step `now`, in order. The state that is saved then is still without them.
    #[inline]
    pub fn due(&self, now: Step) -> impl DoubleEndedIterator<Item = &StateAssignment> + Clone {
        let [first, end] = [now, now + 1].map(|step| self.all.partition_point(|it| it.step < step));
        self.all[first..end].iter().chain(self.added.iter().filter(move |it| it.step == now))
    }

    /// The place in the block of each neuron of an assignment, with its value.
    pub fn values<'a>(&'a self, assignment: &'a StateAssignment) -> impl Iterator<Item = (usize, f64)> {
        let (StateAssignment { neurons, value, .. }, key) = (assignment, self.key_of(assignment));
        let positions = neurons.as_ref().map_or(self.block.clone(), |view| view.positions(&self.block));
        positions.map(move |position| {
            let index = neurons.as_ref().map_or(position, |view| view.index(position));
            ((index - self.block.start) as usize, value.of(position).draw(key, index))
        })
    }

    /// What an assignment gives the neuron at this `place` in the block, if it is one of its own.
    pub fn value(&self, assignment: &StateAssignment, place: usize) -> Option<f64> {
        let index = self.block.start + place as u32;
        let position = assignment.neurons.as_ref().map_or(Some(index), |view| view.position(index))?;
        Some(assignment.value.of(position).draw(self.key_of(assignment), index))
    }

    fn key_of(&self, assignment: &StateAssignment) -> Key {
        self.key
            .child(Purpose::Assignment, assignment.step)
            .child(Purpose::Parameter, assignment.variable as u32)
    }
}
