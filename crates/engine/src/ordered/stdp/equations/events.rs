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
use crate::ordered::stdp::program::{BoundProgram, Lanes};
use crate::ordered::stdp::rows::{Column, RowPart, Slots, column};
use crate::ordered::stdp::synapses::{PlasticSynapses, WEIGHT};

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
    /// The variables and the clocks are brought to that step.
    Idle,
}

pub struct EquationBatch {
    /// By slot, the step from which the lags of its pairings count.
    seen: Column<f64>,
    registers: Vec<Register>,
    /// For each pairing of a round, the index of its event among those of its target.
    indices: Vec<usize>,
}

impl Default for EquationBatch {
    fn default() -> Self {
        Self { seen: column(), registers: Vec::new(), indices: vec![0; SLOTS] }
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
        let (program, times) = match event {
            Event::Start => (Some(&rule.initialize).filter(|it| !it.changed.is_empty()), 1),
            Event::Pre => (Some(&rule.on_pre), 1),
            Event::Modulator(spikes) => (rule.on_modulator.as_ref(), spikes),
            Event::Read => (rule.drifting.as_ref().map(|it| &it.show), 1),
            Event::Idle => (Some(&rule.idle), 1),
        };
        let on_post = rule.on_post.as_ref().filter(|_| event != Event::Start);
        if program.or(on_post).is_none() {
            return;
        }
        program.iter().chain(&on_post).for_each(|program| program.make_room(&mut own.registers));
        for parts in rows.batches() {
            let step_of =
                |spike: usize| if event == Event::Pre { spikes[spike].step + self.axonal_steps } else { at };
            self.read_values(rule, batch, own, parts, step_of);
            let len = batch.slots.len;
            if let Some(on_post) = on_post {
                self.take_post_events((rule, on_post), batch, own, targets);
            }
            for (program, first) in
                program.into_iter().flat_map(|it| (0..len).step_by(LANES).map(move |first| (it, first)))
            {
                self.run_on_slots((rule, program, times), first..len.min(first + LANES), batch, own, targets);
            }

            if event == Event::Read && program.is_some() {
                // CPUs differ in the bits that they give a NaN.
                batch.weights[..len].iter_mut().filter(|it| it.is_nan()).for_each(|it| *it = f64::NAN);
                self.table.records.scatter(WEIGHT, batch.slots.numbers(), &batch.weights[..]);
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
        self.read_clocks(rule, batch, &mut own.seen);
        dispatch!(self.level, _ => {
            let Batch { slots, fired, search, .. } = &mut *batch;
            let shift = SHIFT + self.post_advance - self.axonal_steps;
            // A spike that the synapse sees at once comes after its source's spike of the same step. It is found in the
            // next step, and leaves the clock half way to that.
            let (early, origins) = (if self.sees_target_at_once { 0.5 } else { 0.0 }, &mut own.seen);
            for at in 0..slots.len.min(SLOTS) {
                // A clock is a whole step, or half of one less. Adding this rounds it up, and leaves it in the low bits.
                const ROUNDER: f64 = (1u64 << 52) as f64;
                let rounded = origins[at] + 0.25 + ROUNDER;
                let seen = rounded.to_bits() as Step;
                origins[at] = rounded - ROUNDER - early;
                (search.seen[at], search.spans[at]) = (seen + shift, fired[at].saturating_sub(seen));
            }
        });
    }

    /// Reads the word and the clock of each synapse of a `batch`.
    #[inline(never)]
    fn read_clocks(&self, rule: &EquationRule, batch: &mut Batch, clocks: &mut Column<f64>) {
        let (Batch { slots, words, .. }, read) = (batch, self.table.records.words_with(rule.clock));
        for slot in 0..slots.len.min(SLOTS) {
            (words.all[slot], clocks[slot]) = read(slots.number(slot));
        }
        words.finish(&self.table, slots.len);
    }

    /// Shows the synapses of a batch the events of their targets.
    fn take_post_events(
        &mut self,
        (rule, on_post): (&EquationRule, &BoundProgram),
        batch: &mut Batch,
        own: &mut EquationBatch,
        targets: &Targets,
    ) {
        let (Batch { slots, words, fired, search, pairings, old_pairings, .. }, archives) =
            (batch, targets.archives);
        search.run(self.level, (words, slots.len), archives, pairings);
        while search.next_old_round(archives, old_pairings, |at, index, _| own.indices[at] = index) {
            old_pairings.rounds().for_each(|round| {
                self.run_on_round((rule, on_post), (slots, fired), (old_pairings, round), own, targets)
            });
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
            self.run_on_round((rule, on_post), (slots, fired), (pairings, round), own, targets);
        }
    }

    fn run_on_round(
        &mut self,
        (rule, on_post): (&EquationRule, &BoundProgram),
        (slots, fired): (&Slots, &Column<Step>),
        (pairings, round): (&Pairings, Range<usize>),
        EquationBatch { registers, indices, seen }: &mut EquationBatch,
        targets: &Targets,
    ) {
        let lanes = pairings.keys[round.clone()].chunks(LANES).zip(pairings.lags[round].chunks(LANES));
        for ((keys, lags), indices) in lanes.zip(indices.chunks(LANES)) {
            let steps = &mut registers[on_post.event_step.expect("an event sets the clock")].0;
            for ((step, &key), &lag) in steps.iter_mut().zip(keys).zip(lags) {
                *step = seen[place_and_slot(key).1] + f64::from(lag);
            }
            for &(register, variable) in &on_post.of_target {
                for ((lane, &key), &index) in registers[register].0.iter_mut().zip(keys).zip(indices) {
                    *lane = targets.variables.at_event(variable, place_and_slot(key).0, index);
                }
            }
            let synapses = Lanes::new(keys.iter().map(|&key| slots.number(place_and_slot(key).1)));
            on_post.read(&self.table.records, &synapses, registers);
            on_post.run(registers, synapses.len);
            self.check_event((rule, on_post), registers, &synapses, targets.coming, |lane| {
                let slot = place_and_slot(keys[lane]).1;
                if rule.is_lazy { fired[slot] } else { seen[slot].ceil() as Step + lags[lane] }
            });
            on_post.write(&mut self.table.records, &synapses, registers);
        }
    }

    /// Runs a `program` so many `times` on some `slots` of a batch. Its results become the batch's weights.
    fn run_on_slots(
        &mut self,
        (rule, program, times): (&EquationRule, &BoundProgram, usize),
        slots: Range<usize>,
        batch: &mut Batch,
        EquationBatch { registers, .. }: &mut EquationBatch,
        targets: &Targets,
    ) {
        let whole = || slots.start..slots.start + LANES;
        if let Some(register) = program.event_step {
            dispatch!(self.level, _ => registers[register].0.iter_mut().zip(&batch.fired[whole()]).for_each(|(lane, &step)| *lane = step.into()));
        }
        for &(register, variable) in &program.of_target {
            for (lane, at) in registers[register].0.iter_mut().zip(slots.clone()) {
                let step = (batch.fired[at] + self.post_advance)
                    .saturating_sub(self.axonal_steps + batch.words.delay(at));
                *lane = targets.variables.at_step(variable, batch.words.place(at), step);
            }
        }
        let synapses = Lanes::new(batch.slots.numbers()[slots.clone()].iter().copied());
        program.read(&self.table.records, &synapses, registers);
        for _ in 0..times {
            program.run(registers, synapses.len);
            self.check_event((rule, program), registers, &synapses, targets.coming, |lane| {
                batch.fired[slots.start + lane]
            });
        }
        program.write(&mut self.table.records, &synapses, registers);
        if let Some(register) = program.result {
            batch.weights[whole()].copy_from_slice(&registers[register].0);
        }
    }
}
