//! The rows of several spikes, laid end to end in columns that go through short loops of vectors.

use ranvier_model::{NeuronId, Step};
use ranvier_plasticity::SLOTS;
use ranvier_simd::{LANES, dispatch};

use super::archive::Archives;
use super::decay::Decay;
use super::pairing::{Pairings, Search};
use super::presynaptic::PresynapticSpike;
use super::rows::{BATCH, Column, RowPart, Rows, Slots, Words, column};
use super::synapses::{PlasticSynapses, WEIGHT};
use super::target_variables::TargetVariables;
use crate::FaultKind;
use crate::delivery::Weights;
use crate::ordered::pending::Buckets;
use crate::sums::SEGMENT;

/// The part of a thread's working space that all rules use.
#[derive(Default)]
pub struct RowScratch {
    pub spikes: Vec<PresynapticSpike>,
    /// The [notes](super::shared::SourceVariables::NOTES) of each of those, if their sources hold variables.
    pub notes: Vec<f64>,
    pub rows: Rows,
    pub batch: Batch,
}

pub struct Batch {
    pub slots: Slots,
    pub words: Words,
    /// For each synapse, the step of its source's spike.
    pub fired: Column<Step>,
    pub weights: Column<f64>,
    pub search: Search,
    /// With the targets' recent spikes, and one round with older ones.
    pub pairings: Pairings,
    pub old_pairings: Pairings,
    lines: Column<i64>,
}

/// Takes the lines of some events, and their [buckets](Buckets::file).
pub type PassOn<'a> = dyn FnMut(&[i64], &mut [Step]) + 'a;

impl Default for Batch {
    fn default() -> Self {
        Self {
            slots: Slots::default(),
            words: Words::default(),
            fired: column(),
            weights: column(),
            search: Search::default(),
            pairings: Pairings::with_room(Pairings::MOST),
            old_pairings: Pairings::with_room(SLOTS),
            lines: column(),
        }
    }
}

/// What the synapses need of their targets.
pub struct Targets<'a> {
    pub archives: &'a Archives,
    pub decay: &'a Decay,
    pub variables: &'a TargetVariables,
    /// The step that they are about to take.
    pub coming: Step,
}

impl PlasticSynapses {
    /// Asks for the records of the `parts` of a batch. They lie at random in far more memory than any cache holds.
    #[inline(never)]
    pub(super) fn prefetch(&self, parts: &[RowPart]) {
        self.table.records.prefetch(parts.iter().map(RowPart::synapses));
    }

    /// Reads the word of the synapse in each of some `slots`, and its value with this `number`.
    #[inline(never)]
    pub(super) fn read_words(
        &self,
        slots: &Slots,
        words: &mut Words,
        number: usize,
        values: &mut Column<f64>,
    ) {
        let records = &self.table.records;
        if self.moves_whole_parts(slots) {
            let runs = slots.parts.iter().map(RowPart::synapses);
            dispatch!(self.level, simd => records.read_runs(simd, runs, &mut words.all[..], &mut values[..]));
        } else if records.by_target().is_some() {
            words
                .all
                .iter_mut()
                .zip(slots.numbers())
                .for_each(|(word, &it)| *word = records.word(it as usize));
            records.gather(number, slots.numbers(), &mut values[..]);
        } else {
            let read = records.words_with(number);
            for vector in 0..slots.len.min(BATCH).div_ceil(LANES) {
                for slot in vector * LANES..(vector + 1) * LANES {
                    (words.all[slot], values[slot]) = read(slots.number(slot));
                }
            }
        }
        words.finish(&self.table, slots.len);
    }

    /// Writes such `values` back.
    pub(super) fn write_values(&mut self, slots: &Slots, number: usize, values: &Column<f64>) {
        if self.moves_whole_parts(slots) {
            self.table.records.write_runs(slots.parts.iter().map(RowPart::synapses), &values[..]);
        } else {
            self.table.records.scatter(number, slots.numbers(), &values[..]);
        }
    }

    /// That takes long parts, and records with only a weight.
    pub(super) fn moves_whole_parts(&self, slots: &Slots) -> bool {
        slots.has_long_parts() && self.table.records.has_one_value()
    }

    /// Passes on the weights of a `batch`, whose delays count from its steps. The targets are about to take the `coming` one.
    pub(super) fn pass_on(&self, batch: &mut Batch, coming: Step, pass_on: &mut PassOn) {
        dispatch!(self.level, _ => {
            let Batch { slots, lines, weights, words, fired, .. } = &mut *batch;
            // An event is due after its delay, and after the lag of the targets' input.
            let (counts_a_weight, offset) = (self.counts_a_weight, self.input_lag.wrapping_sub(coming));
            let buckets = Buckets::new(self.table.neurons.len());
            let (most_count, least_count) = (Weights::MOST_COUNT as f64, -Weights::MOST_COUNT as f64);
            for at in 0..slots.len.next_multiple_of(LANES).min(SLOTS) {
                let count = weights[at] * counts_a_weight;
                let count = if count < most_count { count } else { most_count };
                let count = if count > least_count { count } else { least_count };
                // Adding this rounds a count, and leaves it in the low bits. Its own bits are shifted out of a line.
                const ROUNDER: f64 = (3u64 << 51) as f64;
                let (place, later) = (words.place(at) as u32, fired[at].wrapping_add(words.delay(at)).wrapping_add(offset));
                lines[at] = ((count + ROUNDER).to_bits() << SEGMENT.ilog2() | u64::from(place % SEGMENT as u32)) as i64;
                fired[at] = buckets.number(place, later);
            }
        });
        pass_on(&batch.lines[..batch.slots.len], &mut batch.fired[..batch.slots.len]);
    }

    /// A weight beyond the bounds ends the run with a `fault`. Until the threads next meet it counts as 0, so that no sum overflows.
    pub(super) fn check_weights(
        &mut self,
        batch: &mut Batch,
        spikes: &[PresynapticSpike],
        fault: impl Fn(NeuronId, f64) -> FaultKind,
    ) {
        let ((least, greatest), weights) = (self.passed_bounds, &mut batch.weights[..batch.slots.len]);
        let is_within = move |weight: f64| (weight >= least) & (weight <= greatest);
        if dispatch!(self.level, _ => weights.iter().fold(true, |all, &weight| all & is_within(weight))) {
            return;
        }
        for (part, slots) in batch.slots.by_part() {
            for at in slots {
                if !is_within(weights[at]) {
                    let (weight, spike) = (std::mem::take(&mut weights[at]), &spikes[part.spike as usize]);
                    let target = self.table.neurons.start + batch.words.place(at) as NeuronId;
                    self.note_fault((spike.step + self.lookahead, target, fault(spike.source, weight)));
                }
            }
        }
    }
}

impl PlasticSynapses {
    /// Takes the weights of the rows in a `scratch` straight to the queue, before the `coming` step. That is all that a rule does
    /// which [only passes its weight](super::equations::EquationRule::only_passes_its_weight).
    pub(super) fn pass_on_in_order(&mut self, RowScratch { spikes, rows, .. }: &RowScratch, coming: Step) {
        let (queue, records) =
            (self.in_order.as_mut().expect("the receptor is ordered"), &self.table.records);
        let read = records.words_with(WEIGHT);
        for parts in rows.batches() {
            records.prefetch(parts.iter().map(RowPart::synapses));
            for part in parts {
                let (spike, offset) = (&spikes[part.spike as usize], self.input_lag.wrapping_sub(coming));
                match records.placed_weights(part.synapses()) {
                    Some(row) => queue.run_of((spike, 0.0), offset, 0).extend_from_slice(row),
                    None => queue.push((spike, 0.0), (part.first..part.first + part.len).map(read), offset),
                }
            }
        }
    }
}
