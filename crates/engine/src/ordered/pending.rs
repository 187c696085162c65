//! The weights that ordered synapses have passed on, and that have yet to reach their targets.
//!
//! A spike is taken through all of a source's synapses at once, no later than the step in which the quickest of them
//! delivers it. What they pass on waits here. It cannot be made again from the spike, so it is part of the state.

use std::ops::Range;

use ranvier_model::{ElementType, NeuronStates, Receptor, StateColumn, Step};

use crate::StateError;
use crate::columns::{list_column, missing, read_lists};
use crate::delivery::{DelayBuffer, Weights};
use crate::sums::Sums;

/// The buffer's chunks are sized for sources that fire so often in a step.
const TYPICAL_SPIKES_EACH: f64 = 2e-4;

/// The events for one receptor of a block. Each is a [line](Weights::line).
pub struct PendingEvents {
    pub receptor: Receptor,
    /// Of its two columns: the steps and the weights.
    names: [String; 2],
    buffer: DelayBuffer,
    /// The number by which the buffer knows the coming step.
    coming: Step,
    len: usize,
    quantum: f64,
    /// Loaded events whose weights are no whole number of quanta. They are rounded only when a step is taken, so a network
    /// that takes none hands the state on as it got it.
    unrounded: Vec<SavedEvent>,
}

#[derive(Clone, Copy)]
struct SavedEvent {
    place: u32,
    /// It is due so many steps after the coming one.
    later: Step,
    weight: f64,
}

impl PendingEvents {
    /// What an event takes in a checkpoint.
    pub const SAVED_BYTES: usize = size_of::<Step>() + size_of::<f64>();

    /// How many columns they are saved in.
    pub const COLUMNS: usize = 2;

    /// An empty queue for the events of so many `synapses`, which wait for at most so many `steps`. The names of its columns
    /// begin with the `prefix`.
    pub fn new(prefix: &str, receptor: Receptor, quantum: f64, synapses: usize, steps: Step) -> Self {
        let buffer = DelayBuffer::new(synapses, steps + 1, 2.0 * TYPICAL_SPIKES_EACH * synapses as f64);
        let names = ["steps", "weights"].map(|quantity| format!("{prefix}pending_{quantity}"));
        Self { receptor, names, buffer, coming: 0, len: 0, quantum, unrounded: Vec::new() }
    }

    /// Adds events that are each due so many steps `later` than the coming one. It overwrites those steps.
    #[inline(always)]
    pub fn push(&mut self, lines: &[i64], later: &mut [Step]) {
        later.iter_mut().for_each(|step| *step = step.wrapping_add(self.coming));
        self.buffer.push_each(lines, later);
        // They are saved one by one, so none is added up ahead of its time.
        self.buffer.overfull.clear();
        self.len += lines.len();
    }

    /// The same for events that are in the order of their steps, and many of which share one.
    pub fn push_sorted(&mut self, mut lines: &[i64], mut later: &[Step]) {
        self.len += lines.len();
        while let Some(&first) = later.first() {
            let len = later.partition_point(|&step| step == first);
            self.buffer.push_all(&lines[..len], first.wrapping_add(self.coming));
            (lines, later) = (&lines[len..], &later[len..]);
        }
        self.buffer.overfull.clear();
    }

    /// Adds the events of the coming step to the `sums`, and moves on to the next.
    #[inline]
    pub fn deliver(&mut self, sums: &mut Sums) {
        for event in std::mem::take(&mut self.unrounded) {
            self.push(&[self.line(event)], &mut [event.later]);
        }
        let (bucket, before) = (self.buffer.bucket_of(self.coming), sums.events);
        self.buffer.drain(bucket, |entries| {
            let lines = bytemuck::cast_slice(&entries.room[..entries.len]);
            entries.prefetch_next(0);
            add(self.receptor, lines, sums);
        });
        self.len -= (sums.events - before) as usize;
        self.coming = self.coming.wrapping_add(1);
    }

    /// Adds the same, and keeps them.
    pub fn preview(&self, sums: &mut Sums) {
        self.due(0).for_each(|lines| add(self.receptor, lines, sums));
        let due = self.unrounded.iter().filter(|event| event.later == 0);
        due.for_each(|&event| add(self.receptor, &[self.line(event)], sums));
    }

    pub fn clear(&mut self) {
        (0..self.buffer.buckets()).for_each(|bucket| self.buffer.drain(bucket, |_| ()));
        self.unrounded.clear();
        self.len = 0;
    }

    /// About what those onto this `share` of the targets take in a checkpoint.
    pub fn saved_bytes(&self, share: f64) -> usize {
        ((self.len + self.unrounded.len()) as f64 * share) as usize * Self::SAVED_BYTES
    }

    pub fn save(&self, places: &Range<usize>) -> [StateColumn; Self::COLUMNS] {
        let mut lists = vec![Vec::<(Step, f64)>::new(); places.len()];
        let queued = (0..self.buffer.buckets() as Step)
            .flat_map(|later| self.due(later).flatten().map(move |&line| self.event(line, later)));
        for event in queued.chain(self.unrounded.iter().copied()) {
            let list = lists.get_mut((event.place as usize).wrapping_sub(places.start));
            list.into_iter().for_each(|list| list.push((event.later, event.weight)));
        }
        // Spikes come in no order, and equal states should have equal bytes.
        lists
            .iter_mut()
            .for_each(|list| list.sort_unstable_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1))));
        let lists = || lists.iter().map(Vec::as_slice);
        [
            list_column(&self.names[0], ElementType::U32, lists(), |event| event.0.to_le_bytes()),
            list_column(&self.names[1], ElementType::F64, lists(), |event| event.1.to_le_bytes()),
        ]
    }

    /// Adds the events that were saved in `states`, whose first neuron has the place `first` in the block.
    pub fn load(&mut self, first: usize, states: &NeuronStates) -> Result<(), StateError> {
        let steps = read_lists(states, &self.names[0], u32::from_le_bytes)?;
        let weights = read_lists(states, &self.names[1], f64::from_le_bytes)?;
        for (place, (later, weights)) in (first as u32..).zip(steps.into_iter().zip(weights)) {
            if later.len() != weights.len() || later.iter().any(|&it| it as usize >= self.buffer.buckets()) {
                return Err(missing(states, &self.names[0]));
            }
            let (mut lines, mut steps) = (Vec::new(), Vec::new());
            for (later, weight) in later.into_iter().zip(weights) {
                let event = SavedEvent { place, later, weight };
                let line = self.line(event);
                if self.event(line, later).weight == weight {
                    lines.push(line);
                    steps.push(later);
                } else {
                    self.unrounded.push(event);
                }
            }
            self.push(&lines, &mut steps);
        }
        Ok(())
    }

    fn line(&self, SavedEvent { place, weight, .. }: SavedEvent) -> i64 {
        Weights::line(place, (weight / self.quantum).round_ties_even() as i64)
    }

    fn event(&self, line: i64, later: Step) -> SavedEvent {
        let (place, count) = Weights::of_line(line);
        SavedEvent { place, later, weight: count as f64 * self.quantum }
    }

    fn due(&self, later: Step) -> impl Iterator<Item = &[i64]> {
        self.buffer.entries(self.buffer.bucket_of(self.coming.wrapping_add(later))).map(bytemuck::cast_slice)
    }
}

/// Adds events to the `sums` of a `receptor`.
pub fn add(receptor: Receptor, lines: &[i64], sums: &mut Sums) {
    Weights::add_lines(lines.iter().copied(), receptor, sums);
    sums.events += lines.len() as u64;
}
