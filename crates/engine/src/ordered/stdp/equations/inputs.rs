//! Filling the columns of a batch with what its programs read: from the sources, the records and the targets.

use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::u32x16;
use ranvier_model::Step;
use ranvier_plasticity::SLOTS;
use ranvier_simd::{self as simd, LANES, dispatch};

use super::EquationRule;
use super::columns::{ColumnProgram, gather_by_place};
use super::events::EquationBatch;
use super::programs::Pass;
use crate::ordered::stdp::archive::SHIFT;
use crate::ordered::stdp::batch::{Batch, Targets};
use crate::ordered::stdp::event_values::DEPTH;
use crate::ordered::stdp::presynaptic::PresynapticSpike;
use crate::ordered::stdp::rows::{BATCH, Column, RowPart};
use crate::ordered::stdp::shared::{SharedByTargets, SourceVariables};
use crate::ordered::stdp::synapses::{PlasticSynapses, WEIGHT};

impl PlasticSynapses {
    /// Gives the slots of a batch to some `parts` of rows, each with what it needs of its source. Their event is in the step `at`,
    /// or else that of their spike.
    pub(super) fn read_rows(
        &self,
        (rule, pass): (&EquationRule, &Pass),
        at: Option<Step>,
        (spikes, notes): (&[PresynapticSpike], &[f64]),
        parts: &[RowPart],
        Batch { slots, fired, search, .. }: &mut Batch,
        EquationBatch { columns, origins, source_lags, .. }: &mut EquationBatch,
    ) {
        let (has_clock, notes_each) = (rule.has_clock(), SourceVariables::NOTES * rule.numbers.source.len());
        let (since_source, shift) = (rule.numbers.since_source(), self.shift_of_search());
        let reads_since_source = pass.program.as_ref().is_some_and(|it| it.reads(since_source));
        let (reads_step, early) = (
            rule.programs.on_post.as_ref().is_some_and(|it| it.reads(rule.numbers.event_step())),
            self.earliness(),
        );
        let step_of = |spike: usize| at.unwrap_or_else(|| spikes[spike].step + self.axonal_steps);
        dispatch!(self.level, simd => {
            slots.assign(simd, parts, #[inline(always)] |first, spike| simd::store(u32x16::splat(simd, step_of(spike)), &mut fired[..], first));
            for (part, slots) in slots.by_part().take_while(|_| rule.is_shared) {
                let (spike, step) = (part.spike as usize, step_of(part.spike as usize));
                let last_spike = spikes[spike].previous_arrival(self.axonal_steps);
                // The clocks are added later, if there are any.
                let seen = if has_clock { 0 } else { last_spike.max(rule.caught_up) };
                fill(source_lags, &slots, seen.wrapping_sub(last_spike + Step::from(self.sees_target_at_once)));
                if !has_clock {
                    fill(&mut search.seen, &slots, seen + shift);
                    fill(&mut search.spans, &slots, step.saturating_sub(seen));
                }
                if !has_clock && reads_step {
                    fill(origins, &slots, f64::from(seen) - early);
                }
                if reads_since_source {
                    fill(&mut columns[since_source], &slots, f64::from(step) - f64::from(last_spike));
                }
                for &(number, nth) in &pass.from_notes {
                    fill(&mut columns[number], &slots, notes[spike * notes_each + nth]);
                }
            }
        });
        let carried = rule.numbers.carried();
        for (part, slots) in slots.by_part().take_while(|_| at.is_none() && !carried.is_empty()) {
            let values = &notes[notes.len() - (spikes.len() - part.spike as usize) * carried.len()..];
            carried
                .clone()
                .zip(values)
                .for_each(|(number, &value)| fill(&mut columns[number], &slots, value));
        }
    }

    /// Reads the records of a batch's synapses. If they have clocks, it prepares the search for the events that they have yet to see.
    pub(super) fn read_records(
        &self,
        (rule, pass): (&EquationRule, &Pass),
        Batch { slots, words, fired, search, .. }: &mut Batch,
        EquationBatch { columns, origins, source_lags, .. }: &mut EquationBatch,
    ) {
        let first = if rule.has_clock() { rule.numbers.clock } else { WEIGHT };
        self.read_words(slots, words, first, &mut columns[first]);
        let records = &self.table.records;
        for &number in &pass.from_records.groups {
            let group = columns[number..].first_chunk_mut().expect("a group has columns");
            dispatch!(self.level, simd => records.gather_group(simd, number, slots.in_fours(), group.each_mut().map(|it| &mut it[..])));
        }
        for &number in pass.from_records.singles.iter().filter(|&&it| it != first) {
            records.gather(number, slots.numbers(), &mut columns[number][..]);
        }
        if !rule.has_clock() {
            return;
        }
        dispatch!(self.level, _ => {
            let (clocks, shift, early) = (&columns[first], self.shift_of_search(), self.earliness());
            for slot in 0..slots.len.next_multiple_of(LANES).min(SLOTS) {
                // A clock is a whole step, or half of one less. Adding this rounds it up, and leaves it in the low bits.
                const ROUNDER: f64 = (1u64 << 52) as f64;
                let rounded = clocks[slot] + 0.25 + ROUNDER;
                let seen = rounded.to_bits() as Step;
                origins[slot] = rounded - ROUNDER - early;
                source_lags[slot] = source_lags[slot].wrapping_add(seen);
                (search.seen[slot], search.spans[slot]) = (seen.wrapping_add(shift), fired[slot].saturating_sub(seen));
            }
        });
    }

    /// Fills the columns with the step of the event of a batch, and with what its `program` reads of the targets. If that has any
    /// of their shared variables, the search must have run.
    pub(super) fn read_targets(
        &self,
        (rule, program): (&EquationRule, &ColumnProgram),
        batch: &mut Batch,
        own: &mut EquationBatch,
        targets: &Targets,
    ) {
        let (Batch { slots, words, fired, .. }, EquationBatch { columns, steps, ages, .. }) =
            (&*batch, &mut *own);
        let (numbers, len) = (&rule.numbers, slots.len.next_multiple_of(LANES).min(SLOTS));
        if program.reads(numbers.event_step()) {
            let column = &mut columns[numbers.event_step()];
            dispatch!(self.level, _ => (0..len).for_each(|slot| column[slot] = fired[slot].into()));
        }
        if !program.plain.of_target.is_empty() {
            dispatch!(self.level, _ => {
                for slot in 0..len {
                    steps[slot] = self.found_through(fired[slot], words.delay(slot));
                }
            });
        }
        for &(_, variable) in &program.plain.of_target {
            let (seen, values) =
                ((&steps[..slots.len], &words.all[..]), &mut *columns[numbers.of_target(variable)]);
            dispatch!(self.level, simd => targets.variables.at_steps(simd, variable, targets.coming - 1, seen, (values, ages)));
        }
        if rule.reads_shared_of_target(program) {
            self.read_last_events(rule, batch, own, targets);
        }
    }

    /// Finds the last event of each synapse's target that has reached it. It fills the columns with the steps since then, and with
    /// the shared variables as that event has left them.
    fn read_last_events(
        &self,
        rule: &EquationRule,
        Batch { slots, words, fired, search, .. }: &Batch,
        EquationBatch { columns, steps: too_new, .. }: &mut EquationBatch,
        targets: &Targets,
    ) {
        let (shared, numbers, len) =
            (&targets.variables.shared[rule.of_targets], &rule.numbers, slots.len.min(BATCH));
        let (values, later) = columns[numbers.target.start..].split_at_mut(numbers.target.len());
        let since = &mut later[numbers.since_target() - numbers.target.end];
        let (shift, late) = (self.shift_of_search(), Step::from(self.sees_target_at_once));
        let count = dispatch!(self.level, simd => {
            let (mut count, steps) = (0, bytemuck::cast_slice(&search.newest[..]));
            for at in (0..len.div_ceil(LANES)).map(|vector| vector * LANES) {
                let fired = simd::load(simd, &fired[..], at);
                let now = fired + shift - words.delays(simd::load(simd, &words.all[..], at));
                let newest = simd::load(simd, steps, 2 * at).unzip_low(simd::load(simd, steps, 2 * at + LANES));
                // A target without an event has the shifted step 0, and its variables are those of time 0.
                let steps = (now - newest + late).min(fired).to_array();
                since[at..at + LANES].iter_mut().zip(steps).for_each(|(since, steps)| *since = steps.into());
                count += simd::store_kept(simd::lane_numbers(simd) + at as u32, newest.simd_gt(now), &mut too_new[..], count);
            }
            count
        });
        let column = |depth, nth| {
            shared.notes.column(depth, shared.left(nth)).expect("notes with variables have columns")
        };
        for (nth, values) in values.iter_mut().enumerate() {
            gather_by_place(column(0, nth), &words.all[..len], &mut values[..]);
        }
        for slot in too_new[..count].iter().map(|&it| it as usize).filter(|&it| it < len) {
            let (now, place) = (fired[slot] + shift - words.delay(slot), words.place(slot));
            let mut step = search.newest[slot][1];
            let mut depth = 1;
            while step > now && depth + 1 < DEPTH {
                depth += 1;
                step = targets.archives.step(depth, place);
            }
            if step <= now {
                values
                    .iter_mut()
                    .enumerate()
                    .for_each(|(nth, values)| values[slot] = column(depth, nth)[place]);
            } else {
                let note = shared.last_through(place, f64::from(now) - f64::from(SHIFT));
                values.iter_mut().enumerate().for_each(|(nth, values)| values[slot] = note[shared.left(nth)]);
                step = (note[SharedByTargets::STEP] + f64::from(SHIFT)) as Step;
            }
            since[slot] = (now - step + late).min(fired[slot]).into();
        }
    }

    /// An event that the synapse sees at once comes after its source's spike of the same step. It is found in the next step, and
    /// leaves the clock so much before that.
    fn earliness(&self) -> f64 {
        if self.sees_target_at_once { 0.5 } else { 0.0 }
    }
}

/// Gives a `value` to some `slots` of a `column`, and to as many later ones as make up whole vectors.
#[inline(always)]
fn fill<T: Copy>(column: &mut Column<T>, slots: &Range<usize>, value: T) {
    let mut first = slots.start;
    while first < slots.end.min(BATCH) {
        column[first..first + LANES].copy_from_slice(&[value; LANES]);
        first += LANES;
    }
}
