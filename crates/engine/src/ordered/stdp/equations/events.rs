//! Taking batches of synapses through the programs of their model.

use std::ops::Range;

use ranvier_equations::{LANES, Register};
use ranvier_model::Step;
use ranvier_plasticity::SLOTS;
use ranvier_simd::dispatch;

use super::EquationRule;
use crate::FaultKind;
use crate::ordered::stdp::archive::SHIFT;
use crate::ordered::stdp::batch::{Batch, PassOn, RowScratch, Targets};
use crate::ordered::stdp::pairing::{Pairings, place_and_slot};
use crate::ordered::stdp::program::BoundProgram;
use crate::ordered::stdp::rows::{Column, RowPart, Upcoming, column};
use crate::ordered::stdp::synapses::PlasticSynapses;

/// What happens to synapses once they have caught up.
#[derive(Clone, Copy, PartialEq)]
pub enum Event {
    /// They get their variables for time 0.
    Start,
    /// Their sources' spikes arrive.
    Pre,
    /// So many spikes of the modulator do.
    Modulator(usize),
    /// Nothing, but the projection's weights come to be those of that step.
    Read,
    /// They come to be what `w` would have to be if the synapses had been learning.
    ReadAsIfLearning,
    /// The variables and the clocks are brought to that step.
    Idle,
}

pub struct EquationBatch {
    /// By the number of a value.
    columns: Vec<Column<f64>>,
    /// By slot, the step from which the lags of its pairings count.
    seen: Column<f64>,
    registers: Vec<Register>,
    /// For each pairing of a round, the index of its event among those of its target.
    indices: Vec<usize>,
}

impl Default for EquationBatch {
    fn default() -> Self {
        Self { columns: Vec::new(), seen: column(), registers: Vec::new(), indices: vec![0; SLOTS] }
    }
}

impl PlasticSynapses {
    /// Takes the synapses of some `rows` through an `event`. Unless that is their source's spike, it is in the step `at`.
    pub(in crate::ordered::stdp) fn take_event(
        &mut self,
        rule: &EquationRule,
        (event, at): (Event, Step),
        targets: &Targets,
        (RowScratch { spikes, rows, batch }, own): (&mut RowScratch, &mut EquationBatch),
        pass_on: &mut PassOn,
    ) {
        let drifting = |nth: usize| rule.drifting.as_ref().map(|programs| &programs[nth]);
        let (program, times) = match event {
            Event::Start => (Some(&rule.initialize).filter(|it| !it.changed.is_empty()), 1),
            Event::Pre => (Some(&rule.on_pre), 1),
            Event::Modulator(spikes) => (rule.on_modulator.as_ref(), spikes),
            Event::Read => (drifting(0), 1),
            Event::ReadAsIfLearning => (drifting(1), 1),
            Event::Idle => (Some(&rule.idle), 1),
        };
        let on_post = rule.on_post.as_ref().filter(|_| event != Event::Start);
        if program.or(on_post).is_none() {
            return;
        }
        own.columns.resize(own.columns.len().max(self.values.len()), column());
        program.iter().chain(&on_post).for_each(|program| program.make_room(&mut own.registers));
        self.upcoming(rule, rows.lines_of(0), 1).iter_mut().for_each(Upcoming::fetch_rest);
        for (parts, next_lines) in rows.batches() {
            let step_of =
                |spike: usize| if event == Event::Pre { spikes[spike].step + self.axonal_steps } else { at };
            self.read_values(rule, batch, own, parts, step_of);
            let len = batch.slots.len;
            let mut upcoming = self.upcoming(rule, next_lines, 2 * len / LANES);
            let has_paired = on_post
                .is_some_and(|on_post| self.take_post_events(on_post, batch, own, targets, &mut upcoming));
            for (program, first) in
                program.into_iter().flat_map(|it| (0..len).step_by(LANES).map(move |first| (it, first)))
            {
                upcoming.iter_mut().for_each(Upcoming::fetch_some);
                self.run_on_slots(program, times, first..len.min(first + LANES), batch, own, targets);
            }
            upcoming.iter_mut().for_each(Upcoming::fetch_rest);

            let is_read = matches!(event, Event::Read | Event::ReadAsIfLearning);
            for (number, column) in
                own.columns[..rule.names.len()].iter().enumerate().filter(|_| has_paired || !is_read)
            {
                batch.slots.write(
                    &column[..],
                    if rule.is_weights(number) { &mut self.weights } else { &mut self.values[number] },
                );
            }
            if is_read && rule.drifts() {
                // CPUs differ in the bits that they give a NaN.
                batch.weights[..len].iter_mut().filter(|it| it.is_nan()).for_each(|it| *it = f64::NAN);
                batch.slots.write(&batch.weights[..], &mut self.weights);
            } else if event == Event::Pre {
                let (projection, (least, greatest)) = (self.number, self.passed_bounds);
                self.check_weights(batch, spikes, |presynaptic, weight| FaultKind::WeightOutOfBounds {
                    projection,
                    presynaptic,
                    weight,
                    least,
                    greatest,
                });
                self.pass_on(batch, targets.coming + self.axonal_steps, pass_on);
            }
        }
    }

    pub(super) fn column_of(&self, rule: &EquationRule, number: usize) -> &[f64] {
        if rule.is_weights(number) { &self.weights } else { &self.values[number] }
    }

    fn upcoming<'a>(&'a self, rule: &EquationRule, lines: &'a [u32], calls: usize) -> Vec<Upcoming<'a>> {
        let numbers = (0..self.values.len()).filter(|_| !lines.is_empty());
        numbers.map(|number| Upcoming::new(lines, &self.table, self.column_of(rule, number), calls)).collect()
    }

    /// Fills a batch with the synapses of some `parts` of rows, each of which has an event in the `step_of` its spike.
    fn read_values(
        &self,
        rule: &EquationRule,
        batch: &mut Batch,
        own: &mut EquationBatch,
        parts: &[RowPart],
        step_of: impl Fn(usize) -> Step,
    ) {
        dispatch!(self.level, simd => {
            let Batch { slots, fired, .. } = &mut *batch;
            slots.assign(simd, parts, #[inline(always)] |at, spike| fired[at..at + ranvier_simd::LANES].fill(step_of(spike)));
        });
        for number in 0..self.values.len() {
            batch.slots.read(self.column_of(rule, number), &mut own.columns[number][..]);
        }
        dispatch!(self.level, _ => {
            let (Batch { slots, fired, search, .. }, clocks) = (&mut *batch, &own.columns[rule.names.len() - 1]);
            let shift = SHIFT + self.post_advance - self.axonal_steps;
            // A spike that the synapse sees at once comes after its source's spike of the same step. It is found in the
            // next step, and leaves the clock half way to that.
            let (early, origins) = (if self.sees_target_at_once { 0.5 } else { 0.0 }, &mut own.seen);
            for at in 0..slots.len.min(SLOTS) {
                // A clock is a whole step, or half of one less. Adding this rounds it up, and leaves it in the low bits.
                const ROUNDER: f64 = (1u64 << 52) as f64;
                let rounded = clocks[at] + 0.25 + ROUNDER;
                let seen = rounded.to_bits() as Step;
                origins[at] = rounded - ROUNDER - early;
                (search.seen[at], search.spans[at]) = (seen + shift, fired[at].saturating_sub(seen));
            }
        });
        self.read_words(batch);
    }

    /// Shows the synapses of a batch the events of their targets. Says whether there were any.
    fn take_post_events(
        &self,
        on_post: &BoundProgram,
        batch: &mut Batch,
        own: &mut EquationBatch,
        targets: &Targets,
        upcoming: &mut [Upcoming],
    ) -> bool {
        let (Batch { slots, search, pairings, old_pairings, .. }, archives) = (batch, targets.archives);
        search.run(self.level, slots.len, archives, pairings, &mut Upcoming::new(&[], &self.table, &[], 1));
        let mut has_paired = pairings.len > 0;
        while search.next_old_round(archives, old_pairings, |at, index, _| own.indices[at] = index) {
            old_pairings
                .rounds()
                .for_each(|round| self.run_on_round(on_post, (old_pairings, round), own, targets, upcoming));
            has_paired = true;
        }
        for (depth, round) in pairings.rounds().enumerate().rev() {
            for (index, &key) in own
                .indices
                .iter_mut()
                .zip(&pairings.keys[round.clone()])
                .take_while(|_| !on_post.of_target.is_empty())
            {
                *index = archives.all[place_and_slot(key).0].len() - 1 - depth;
            }
            self.run_on_round(on_post, (pairings, round), own, targets, upcoming);
        }
        has_paired
    }

    fn run_on_round(
        &self,
        on_post: &BoundProgram,
        (pairings, round): (&Pairings, Range<usize>),
        EquationBatch { columns, registers, indices, seen }: &mut EquationBatch,
        targets: &Targets,
        upcoming: &mut [Upcoming],
    ) {
        let lanes = pairings.keys[round.clone()].chunks(LANES).zip(pairings.lags[round].chunks(LANES));
        for ((keys, lags), indices) in lanes.zip(indices.chunks(LANES)) {
            upcoming.iter_mut().for_each(Upcoming::fetch_some);
            for &(register, number) in &on_post.values {
                gather(&columns[number], keys, &mut registers[register]);
            }
            let steps = &mut registers[on_post.event_step.expect("an event sets the clock")].0;
            for ((step, &key), &lag) in steps.iter_mut().zip(keys).zip(lags) {
                *step = seen[place_and_slot(key).1] + f64::from(lag);
            }
            for &(register, variable) in &on_post.of_target {
                for ((lane, &key), &index) in registers[register].0.iter_mut().zip(keys).zip(indices) {
                    *lane = targets.variables.at_event(variable, place_and_slot(key).0, index);
                }
            }
            on_post.run(registers, keys.len());
            on_post
                .changed
                .iter()
                .for_each(|&(register, number)| scatter(&registers[register], keys, &mut columns[number]));
        }
    }

    /// Runs a `program` so many `times` on some `slots` of a batch. Its results become the batch's weights.
    fn run_on_slots(
        &self,
        program: &BoundProgram,
        times: usize,
        slots: Range<usize>,
        batch: &mut Batch,
        EquationBatch { columns, registers, .. }: &mut EquationBatch,
        targets: &Targets,
    ) {
        let whole = || slots.start..slots.start + LANES;
        dispatch!(self.level, _ => {
            for &(register, number) in &program.values {
                registers[register].0.copy_from_slice(&columns[number][whole()]);
            }
            if let Some(register) = program.event_step {
                registers[register].0.iter_mut().zip(&batch.fired[whole()]).for_each(|(lane, &step)| *lane = step.into());
            }
        });
        for &(register, variable) in &program.of_target {
            for (lane, at) in registers[register].0.iter_mut().zip(slots.clone()) {
                let step = (batch.fired[at] + self.post_advance)
                    .saturating_sub(self.axonal_steps + batch.delays[at]);
                *lane = targets.variables.at_step(variable, batch.places[at] as usize, step);
            }
        }
        (0..times).for_each(|_| program.run(registers, slots.len()));
        dispatch!(self.level, _ => {
            for &(register, number) in &program.changed {
                columns[number][whole()].copy_from_slice(&registers[register].0);
            }
            if let Some(register) = program.result {
                batch.weights[whole()].copy_from_slice(&registers[register].0);
            }
        });
    }
}

#[inline(never)]
fn gather(column: &Column<f64>, keys: &[u32], register: &mut Register) {
    register.0.iter_mut().zip(keys).for_each(|(lane, &key)| *lane = column[place_and_slot(key).1]);
}

#[inline(never)]
fn scatter(register: &Register, keys: &[u32], column: &mut Column<f64>) {
    register.0.iter().zip(keys).for_each(|(&lane, &key)| column[place_and_slot(key).1] = lane);
}
