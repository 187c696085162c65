//! What synapses pass on to an [ordered receptor](ranvier_equations::Definition::ordered_receptors), while it is on its way.

use std::collections::VecDeque;
use std::ops::Range;

use ranvier_model::{ElementType, Network, NeuronStates, StateColumn, Step};

use super::batch::Batch;
use super::presynaptic::PresynapticSpike;
use super::rows::Column;
use crate::StateError;
use crate::columns::{ColumnNames, list_column, read_lists};
use crate::ordered_spikes::{Arrival, OrderedSpikes, Origin};
use crate::sums::Sums;

/// The last is saved only if the spikes have turns.
const COLUMNS: [&str; 5] =
    ["ordered_steps", "ordered_delays", "ordered_sources", "ordered_weights", "ordered_turns"];

/// Those of one projection onto one block.
pub struct OrderedQueue {
    names: ColumnNames,
    receptor: usize,
    /// All that its synapses can have.
    delays: Range<Step>,
    has_turns: bool,
    /// The first are due in the coming step.
    by_step: VecDeque<OrderedSpikes>,
}

impl OrderedQueue {
    /// What a spike takes in a checkpoint, without its turn.
    const SAVED_BYTES: usize = 3 * size_of::<u32>() + size_of::<f64>();

    /// For the projection with this `index`.
    pub fn new(network: &Network, index: usize) -> Self {
        let projection = &network.projections[index];
        let delays = network.delay_steps(projection);
        Self {
            names: ColumnNames(index),
            receptor: projection.receptor.index(false),
            delays: *delays.start()..delays.end() + 1,
            has_turns: projection.synapse_equations().is_some_and(|it| it.compiled.ordered_by.is_some()),
            by_step: VecDeque::new(),
        }
    }

    /// Takes the weights of a batch of the rows of some `spikes`, with their `turns` by slot. Each is due so many steps after the
    /// coming one as the step in which it was fired, its delay and the `offset` add up to.
    pub fn push(
        &mut self,
        Batch { slots, words, fired, weights, .. }: &Batch,
        (spikes, turns): (&[PresynapticSpike], Option<&Column<f64>>),
        offset: Step,
    ) {
        for (part, slots) in slots.by_part() {
            let (source, turn) =
                (spikes[part.spike as usize].source, turns.map_or(0.0, |it| it[slots.start]));
            let later = fired[slots.start].wrapping_add(offset);
            let origin = |delay| Origin { delay, turn, source };
            let arrivals = slots
                .clone()
                .map(|at| (words.delay(at), Arrival { place: words.place(at) as u32, weight: weights[at] }));
            if self.delays.len() > slots.len() {
                arrivals.for_each(|(delay, it)| {
                    self.due_in(later.wrapping_add(delay)).of(origin(delay)).push(it)
                });
                continue;
            }
            // A long row has about all delays. So their runs are begun once, and not looked for at each synapse.
            self.delays
                .clone()
                .for_each(|delay| _ = self.due_in(later.wrapping_add(delay)).of(origin(delay)));
            if self.delays.len() == 1 {
                let arrivals = words.all[slots.clone()].iter().zip(&weights[slots]);
                let due = self.due_in(later.wrapping_add(self.delays.start)).last_run();
                due.extend(arrivals.map(|(word, &weight)| Arrival { place: word >> 16, weight }));
            } else {
                arrivals.for_each(|(delay, it)| {
                    self.by_step[later.wrapping_add(delay) as usize].last_run().push(it)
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
            sums.events += due.len() as u64;
            sums.ordered[self.receptor].append(&mut due);
        }
        due.clear();
        self.by_step.push_back(due);
    }

    pub fn clear(&mut self) {
        self.by_step.clear();
    }

    /// About what those onto this `share` of the block's neurons, which are so many `targets`, take in a checkpoint.
    pub fn saved_bytes(&self, share: f64, targets: usize) -> usize {
        let spikes = self.by_step.iter().map(OrderedSpikes::len).sum::<usize>() as f64 * share;
        spikes as usize * (Self::SAVED_BYTES + usize::from(self.has_turns) * size_of::<f64>())
            + targets * COLUMNS.len() * size_of::<u64>()
    }

    pub fn save(&self, places: &Range<usize>) -> Vec<StateColumn> {
        let mut lists = vec![Vec::<(Step, Origin, f64)>::new(); places.len()];
        for (later, due) in (0..).zip(&self.by_step) {
            for (origin, arrivals) in due.sorted_runs() {
                for arrival in arrivals.iter().filter(|it| places.contains(&(it.place as usize))) {
                    lists[arrival.place as usize - places.start].push((later, origin, arrival.weight));
                }
            }
        }
        let (lists, names) = (|| lists.iter().map(Vec::as_slice), COLUMNS.map(|it| self.names.of(it)));
        let mut columns = vec![
            list_column(&names[0], ElementType::U32, lists(), |it| it.0.to_le_bytes()),
            list_column(&names[1], ElementType::U32, lists(), |it| it.1.delay.to_le_bytes()),
            list_column(&names[2], ElementType::U32, lists(), |it| it.1.source.to_le_bytes()),
            list_column(&names[3], ElementType::F64, lists(), |it| it.2.to_le_bytes()),
        ];
        columns.extend(
            self.has_turns
                .then(|| list_column(&names[4], ElementType::F64, lists(), |it| it.1.turn.to_le_bytes())),
        );
        columns
    }

    /// Adds those that were saved in `states`, whose first neuron has the place `first` in the block.
    pub fn load(&mut self, first: usize, states: &NeuronStates) -> Result<(), StateError> {
        let whole = |nth: usize| read_lists(states, &self.names.of(COLUMNS[nth]), u32::from_le_bytes);
        let (steps, delays, sources) = (whole(0)?, whole(1)?, whole(2)?);
        let real = |nth: usize| read_lists(states, &self.names.of(COLUMNS[nth]), f64::from_le_bytes);
        let (weights, turns) = (real(3)?, self.has_turns.then(|| real(4)).transpose()?);
        for (nth, weights) in weights.into_iter().enumerate() {
            let (lengths, turns) =
                ([&steps, &delays, &sources].map(|it| it[nth].len()), turns.as_ref().map(|it| &it[nth]));
            if lengths.into_iter().chain(turns.map(Vec::len)).any(|len| len != weights.len()) {
                return Err(self.names.missing(COLUMNS[0], states));
            }
            for (at, weight) in weights.into_iter().enumerate() {
                let (delay, turn, source) =
                    (delays[nth][at], turns.map_or(0.0, |it| it[at]), sources[nth][at]);
                let arrival = Arrival { place: (first + nth) as u32, weight };
                self.due_in(steps[nth][at]).of(Origin { delay, turn, source }).push(arrival);
            }
        }
        Ok(())
    }

    #[inline(always)]
    fn due_in(&mut self, steps: Step) -> &mut OrderedSpikes {
        if self.by_step.len() <= steps as usize {
            self.by_step.resize_with(steps as usize + 1, Default::default);
        }
        &mut self.by_step[steps as usize]
    }
}
