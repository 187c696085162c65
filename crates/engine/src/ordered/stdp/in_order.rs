//! What synapses pass on to an [ordered receptor](ranvier_equations::Definition::ordered_receptors), while it is on its way.
//!
//! The sums of such a receptor only count its spikes. The weights travel beside them, in double precision.

use std::collections::VecDeque;
use std::ops::Range;

use ranvier_model::{ElementType, NeuronStates, StateColumn, Step};

use super::presynaptic::PresynapticSpike;
use super::rows::{Column, Slots, Words};
use crate::StateError;
use crate::columns::{ColumnNames, list_column, read_lists};
use crate::sums::{OrderedSpike, Sums};

const COLUMNS: [&str; 4] = ["ordered_steps", "ordered_delays", "ordered_sources", "ordered_weights"];

/// Those of one projection onto one block.
pub struct OrderedQueue {
    names: ColumnNames,
    receptor: usize,
    /// What a spike adds to the sums.
    count: i64,
    /// The first are due in the coming step.
    by_step: VecDeque<Vec<OrderedSpike>>,
}

impl OrderedQueue {
    /// What a spike takes in a checkpoint.
    const SAVED_BYTES: usize = 3 * size_of::<u32>() + size_of::<f64>();

    /// For the projection with this `index`.
    pub fn new(index: usize, receptor: usize, count: i64) -> Self {
        Self { names: ColumnNames(index), receptor, count, by_step: VecDeque::new() }
    }

    /// Takes the `weights` of a batch of the rows of some `spikes`. Each is due so many steps after the coming one as the step in
    /// which it was `fired`, its delay and the `offset` add up to.
    pub fn push(
        &mut self,
        (slots, words): (&Slots, &Words),
        (fired, weights): (&Column<Step>, &Column<f64>),
        spikes: &[PresynapticSpike],
        offset: Step,
    ) {
        let receptor = self.receptor as u32;
        for (part, slots) in slots.by_part() {
            let source = spikes[part.spike as usize].source;
            for at in slots {
                let (place, delay, weight) = (words.place(at) as u32, words.delay(at), weights[at]);
                self.due_in(fired[at].wrapping_add(delay).wrapping_add(offset)).push(OrderedSpike {
                    place,
                    receptor,
                    delay,
                    source,
                    weight,
                });
            }
        }
    }

    /// Whether any are due in the coming step.
    pub fn has_due(&self) -> bool {
        self.by_step.front().is_some_and(|due| !due.is_empty())
    }

    /// Adds those to the `sums`, and moves on to the next step.
    pub fn deliver(&mut self, sums: &mut Sums) {
        let Some(mut due) = self.by_step.pop_front() else { return };
        if !due.is_empty() {
            let counts = sums.of(self.receptor);
            due.iter().for_each(|spike| counts[spike.place as usize] += self.count);
            sums.events += due.len() as u64;
            sums.ordered.append(&mut due);
        }
        self.by_step.push_back(due);
    }

    pub fn clear(&mut self) {
        self.by_step.clear();
    }

    /// About what those onto this `share` of the block's neurons, which are so many `targets`, take in a checkpoint.
    pub fn saved_bytes(&self, share: f64, targets: usize) -> usize {
        let spikes = self.by_step.iter().map(Vec::len).sum::<usize>() as f64 * share;
        spikes as usize * Self::SAVED_BYTES + targets * COLUMNS.len() * size_of::<u64>()
    }

    pub fn save(&self, places: &Range<usize>) -> [StateColumn; 4] {
        let mut lists = vec![Vec::<(Step, OrderedSpike)>::new(); places.len()];
        for (later, due) in (0..).zip(&self.by_step) {
            for &spike in due.iter().filter(|it| places.contains(&(it.place as usize))) {
                lists[spike.place as usize - places.start].push((later, spike));
            }
        }
        // The spikes of a step come in no order, and equal states should have equal bytes.
        lists.iter_mut().for_each(|list| list.sort_by_key(|(later, spike)| (*later, spike.turn())));
        let (lists, names) = (|| lists.iter().map(Vec::as_slice), COLUMNS.map(|it| self.names.of(it)));
        [
            list_column(&names[0], ElementType::U32, lists(), |it| it.0.to_le_bytes()),
            list_column(&names[1], ElementType::U32, lists(), |it| it.1.delay.to_le_bytes()),
            list_column(&names[2], ElementType::U32, lists(), |it| it.1.source.to_le_bytes()),
            list_column(&names[3], ElementType::F64, lists(), |it| it.1.weight.to_le_bytes()),
        ]
    }

    /// Adds those that were saved in `states`, whose first neuron has the place `first` in the block.
    pub fn load(&mut self, first: usize, states: &NeuronStates) -> Result<(), StateError> {
        let whole = |nth: usize| read_lists(states, &self.names.of(COLUMNS[nth]), u32::from_le_bytes);
        let (steps, delays, sources) = (whole(0)?, whole(1)?, whole(2)?);
        let weights = read_lists(states, &self.names.of(COLUMNS[3]), f64::from_le_bytes)?;
        let receptor = self.receptor as u32;
        for (nth, weights) in weights.into_iter().enumerate() {
            if [&steps, &delays, &sources].iter().any(|it| it[nth].len() != weights.len()) {
                return Err(self.names.missing(COLUMNS[0], states));
            }
            for (at, weight) in weights.into_iter().enumerate() {
                let (place, delay, source) = ((first + nth) as u32, delays[nth][at], sources[nth][at]);
                self.due_in(steps[nth][at]).push(OrderedSpike { place, receptor, delay, source, weight });
            }
        }
        Ok(())
    }

    #[inline(always)]
    fn due_in(&mut self, steps: Step) -> &mut Vec<OrderedSpike> {
        if self.by_step.len() <= steps as usize {
            self.by_step.resize_with(steps as usize + 1, Vec::new);
        }
        &mut self.by_step[steps as usize]
    }
}
