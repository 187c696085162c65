//! The weights that ordered synapses have passed on, and that have yet to reach their targets.
//!
//! A spike is taken through all of a source's synapses in the step in which the quickest of them could deliver it.
//! What the slower ones pass on waits here. It cannot be made again from the spike, so it is part of the state.

use std::collections::VecDeque;
use std::ops::Range;

use ranvier_model::{ElementType, NeuronStates, StateColumn, Step};

use super::columns::{ColumnNames, list_column, read_lists};
use crate::StateError;

const STEPS: &str = "pending_steps";
const WEIGHTS: &str = "pending_weights";

/// For the coming step and each later one, the place of each event's target and its weight.
pub struct PendingEvents(VecDeque<Vec<(u16, f64)>>);

impl PendingEvents {
    /// What an event takes in a checkpoint.
    pub const SAVED_BYTES: usize = size_of::<Step>() + size_of::<f64>();

    /// How many columns they are saved in.
    pub const COLUMNS: usize = 2;

    /// An empty queue for events that wait for at most so many `steps`.
    pub fn new(steps: Step) -> Self {
        Self(vec![Vec::new(); steps as usize + 1].into())
    }

    /// Adds an event that is due so many steps `later` than the coming one.
    #[inline]
    pub fn push(&mut self, later: u16, place: u16, weight: f64) {
        self.0[later.into()].push((place, weight));
    }

    /// Hands over the events of the coming step, and moves on to the next.
    #[inline]
    pub fn take_due(&mut self, mut take: impl FnMut(u16, f64)) {
        self.0[0].drain(..).for_each(|(place, weight)| take(place, weight));
        self.0.rotate_left(1);
    }

    /// A queue like this one, with only the events of the coming step.
    pub fn only_due(&self) -> Self {
        let mut copy = Self::new(self.0.len() as Step - 1);
        copy.0[0].clone_from(&self.0[0]);
        copy
    }

    pub fn clear(&mut self) {
        self.0.iter_mut().for_each(Vec::clear);
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(Vec::len).sum()
    }

    pub fn save(&self, names: &ColumnNames, places: &Range<usize>) -> [StateColumn; Self::COLUMNS] {
        let mut lists = vec![Vec::new(); places.len()];
        for (later, events) in (0u32..).zip(&self.0) {
            for &(place, weight) in events.iter().filter(|(place, _)| places.contains(&(*place).into())) {
                lists[usize::from(place) - places.start].push((later, weight.to_bits()));
            }
        }
        // Spikes come in no order, and equal states should have equal bytes.
        lists.iter_mut().for_each(|list| list.sort_unstable());
        let lists = || lists.iter().map(Vec::as_slice);
        [
            list_column(&names.of(STEPS), ElementType::U32, lists(), |event| event.0.to_le_bytes()),
            list_column(&names.of(WEIGHTS), ElementType::F64, lists(), |event| event.1.to_le_bytes()),
        ]
    }

    /// Adds the events that were saved in `states`, whose first neuron has the place `first` in the block.
    pub fn load(
        &mut self,
        names: &ColumnNames,
        first: usize,
        states: &NeuronStates,
    ) -> Result<(), StateError> {
        let steps = read_lists(states, &names.of(STEPS), u32::from_le_bytes)?;
        let weights = read_lists(states, &names.of(WEIGHTS), f64::from_le_bytes)?;
        for (place, (steps, weights)) in (first..).zip(steps.into_iter().zip(weights)) {
            for (later, weight) in steps.into_iter().zip(weights) {
                let events = self.0.get_mut(later as usize).ok_or_else(|| names.missing(STEPS, states))?;
                events.push((place as u16, weight));
            }
        }
        Ok(())
    }
}
