//! What synapses pass on to an [ordered receptor](ranvier_equations::Definition::ordered_receptors), while it is on its way.

use std::collections::VecDeque;
use std::ops::Range;

use ranvier_model::{ElementType, Network, NeuronStates, StateColumn, Step};
use ranvier_simd::hints;
use ranvier_wiring::PlacedWeight;

use super::presynaptic::PresynapticSpike;
use crate::StateError;
use crate::columns::{ColumnNames, list_column, read_lists};
use crate::ordered_spikes::{OrderedSpikes, Origin};
use crate::sums::Sums;

/// The last is saved only if the spikes have turns.
const COLUMNS: [&str; 5] =
    ["ordered_steps", "ordered_delays", "ordered_sources", "ordered_weights", "ordered_turns"];

/// A list is fetched so far ahead of its end.
const ARRIVALS_AHEAD: usize = 32;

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

    /// Takes what some synapses pass on for a `spike` with this `turn`. Each has a [word](ranvier_wiring::SynapseRecords::delay_mask) and
    /// a weight. It is due so many steps after the coming one as the step of that spike, its delay and the `offset` add up to.
    #[inline(always)]
    pub fn push(
        &mut self,
        spike: (&PresynapticSpike, f64),
        synapses: impl ExactSizeIterator<Item = (u32, f64)>,
        offset: Step,
    ) {
        let arrival = |(word, weight): (u32, f64)| PlacedWeight::new((word >> 16) as u16, weight);
        let extra_delay = |word: u32| word & 0xffff;
        if self.delays.len() == 1 {
            return self.run_of(spike, offset, 0).extend(synapses.map(arrival));
        }
        if self.delays.len() > synapses.len() {
            return synapses.for_each(|it| self.run_of(spike, offset, extra_delay(it.0)).push(arrival(it)));
        }
        // A long row has about all delays. So their runs are begun once, and not looked for at each synapse.
        for extra in 0..self.delays.len() as Step {
            self.run_of(spike, offset, extra);
        }
        let first = spike.0.step.wrapping_add(offset).wrapping_add(self.delays.start);
        let lists = &mut self.by_step.make_contiguous()[first as usize..];
        for synapse in synapses {
            let list = lists[extra_delay(synapse.0) as usize].last_run();
            // The CPU does not follow so many lists by itself.
            hints::prefetch(list, list.len() + ARRIVALS_AHEAD);
            list.push(arrival(synapse));
        }
    }

    /// The list for those among them whose delay is so many `extra` steps above the least.
    #[inline(always)]
    pub fn run_of(
        &mut self,
        (spike, turn): (&PresynapticSpike, f64),
        offset: Step,
        extra: Step,
    ) -> &mut Vec<PlacedWeight> {
        let origin = Origin { delay: self.delays.start + extra, turn, source: spike.source };
        self.due_in(spike.step.wrapping_add(offset).wrapping_add(origin.delay)).of(origin)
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
                for arrival in arrivals.iter().filter(|it| places.contains(&it.place())) {
                    lists[arrival.place() - places.start].push((later, origin, arrival.weight()));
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
                let arrival = PlacedWeight::new((first + nth) as u16, weight);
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
