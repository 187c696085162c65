//! Taking batches of synapses through the programs of their model.
//!
//! ```text
//! read into columns ─► find the pairings ─► on_post at each ─► the event's own program ─► write back, and pass on
//! ```

use std::ops::Range;

use ranvier_equations::{LANES, Register};
use ranvier_model::Step;
use ranvier_plasticity::SLOTS;
use ranvier_simd::hints::FetchQueue;
use ranvier_simd::{dispatch, unrolled};

use super::EquationRule;
use super::programs::Pass;
use crate::FaultKind;
use crate::ordered::stdp::archive::SHIFT;
use crate::ordered::stdp::batch::{Batch, PassOn, RowScratch, Targets};
use crate::ordered::stdp::event_values::EventValues;
use crate::ordered::stdp::pairing::place_and_slot;
use crate::ordered::stdp::presynaptic::PresynapticSpike;
use crate::ordered::stdp::program::BoundProgram;
use crate::ordered::stdp::rows::{Column, RowPart, Slots, column};
use crate::ordered::stdp::shared::{SharedByTargets, SourceVariables};
use crate::ordered::stdp::synapses::{InvalidValue, PlasticSynapses, WEIGHT};

/// So many cache lines of the next batch are asked for before each run of a program, which itself leaves the way to memory idle.
const LINES_A_RUN: usize = 8;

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
    /// By the [number](super::Numbering) of a value.
    columns: Vec<Column<f64>>,
    /// By the index of a variable of the target, as the event finds it.
    of_target: Vec<Column<f64>>,
    /// By slot, the step from which the lags of its pairings count.
    origins: Column<f64>,
    /// By slot, the last step of its target that the event sees.
    seen_steps: Column<Step>,
    registers: Vec<Register>,
    /// For each pairing of a round of old events, the depth of its event.
    depths: Vec<usize>,
    invalid: Vec<InvalidValue>,
}

/// Synapses of a batch, each with an event of its target. None is there twice.
struct Round<'a> {
    keys: &'a [u32],
    lags: &'a [Step],
    /// How many later events each of those has. It is `None` if they differ in that.
    depth: Option<usize>,
}

impl Default for EquationBatch {
    fn default() -> Self {
        let (columns, of_target, registers, invalid) = Default::default();
        let (origins, seen_steps, depths) = (column(), column(), vec![0; SLOTS]);
        Self { columns, of_target, origins, seen_steps, registers, depths, invalid }
    }
}

impl PlasticSynapses {
    /// Takes the synapses of some `rows` through an `event`. Unless that is their source's spike, it is in the step `at`.
    pub(in crate::ordered::stdp) fn take_event(
        &mut self,
        rule: &EquationRule,
        (event, at): (Event, Step),
        targets: &Targets,
        (RowScratch { spikes, notes, rows, batch }, own): (&mut RowScratch, &mut EquationBatch),
        pass_on: &mut PassOn,
    ) {
        let Some(pass) = rule.pass(event) else { return };
        let on_post = rule.programs.on_post.as_ref().filter(|_| event != Event::Start);
        pass.program.iter().chain(on_post).for_each(|program| program.make_room(&mut own.registers));
        own.columns.resize(rule.numbers.found_of_source().end.max(own.columns.len()), column());
        if event == Event::Pre {
            self.check_sources(rule, spikes, notes);
        }
        for parts in rows.batches() {
            self.read_rows(
                (rule, pass),
                (event != Event::Pre).then_some(at),
                (spikes, notes),
                parts,
                batch,
                own,
            );
            self.read_records((rule, pass), batch, own);
            if let Some(program) = &pass.program {
                self.read_targets((rule, program), batch, own, targets);
            }
            if let Some(on_post) = on_post {
                self.take_post_events((rule, on_post), batch, own, (targets, &rows.memory));
            }
            for _ in 0..if let Event::Modulator(spikes) = event { spikes } else { 1 } {
                pass.program
                    .iter()
                    .for_each(|it| self.run_on_batch((rule, it), batch, own, (targets, &rows.memory)));
            }

            let numbers = batch.slots.numbers();
            pass.written.iter().for_each(|&it| self.write_values(&batch.slots, it, &own.columns[it]));
            own.invalid.drain(..).for_each(|it| self.note_invalid(rule, it));
            if event == Event::Read && pass.program.is_some() {
                // CPUs differ in the bits that they give a NaN.
                batch.weights[..numbers.len()]
                    .iter_mut()
                    .filter(|it| it.is_nan())
                    .for_each(|it| *it = f64::NAN);
                self.table.records.scatter(WEIGHT, numbers, &batch.weights[..]);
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

    /// Gives the slots of a batch to some `parts` of rows, each with what it needs of its source. Their event is in the step `at`,
    /// or else that of their spike.
    fn read_rows(
        &self,
        (rule, pass): (&EquationRule, &Pass),
        at: Option<Step>,
        (spikes, source_notes): (&[PresynapticSpike], &[f64]),
        parts: &[RowPart],
        Batch { slots, fired, .. }: &mut Batch,
        EquationBatch { columns, origins, .. }: &mut EquationBatch,
    ) {
        const FILLED: usize = ranvier_simd::LANES;
        let (numbers, len) = (&rule.numbers, rule.numbers.source.len());
        let of_source = &pass.read[pass.read.partition_point(|&it| it < rule.values())..];
        let has_clock = rule.has_clock();
        dispatch!(self.level, simd => {
            slots.assign(simd, parts, #[inline(always)] |first, spike| {
                fired[first..first + FILLED].fill(at.unwrap_or_else(|| spikes[spike].step + self.axonal_steps));
                if !has_clock {
                    origins[first..first + FILLED].fill(spikes[spike].previous_arrival(self.axonal_steps).max(rule.caught_up).into());
                }
                for &number in of_source {
                    let notes = spike * SourceVariables::NOTES * len;
                    let value = if number < numbers.source.end {
                        source_notes[notes + number - numbers.source.start]
                    } else if number == numbers.source_clock() {
                        spikes[spike].previous_arrival(self.axonal_steps).into()
                    } else if number >= numbers.found_of_source().start {
                        source_notes[notes + len + number - numbers.found_of_source().start]
                    } else {
                        continue;
                    };
                    columns[number][first..first + FILLED].fill(value);
                }
            });
        });
    }

    /// Reads the records of a batch's synapses, and prepares the search for the events that they have yet to see.
    fn read_records(
        &self,
        (rule, pass): (&EquationRule, &Pass),
        batch: &mut Batch,
        EquationBatch { columns, origins, .. }: &mut EquationBatch,
    ) {
        let (records, len) = (&self.table.records, batch.slots.len.min(SLOTS));
        let (first, column) = if rule.has_clock() {
            (rule.numbers.clock, &mut *origins)
        } else {
            (WEIGHT, &mut columns[WEIGHT])
        };
        self.read_words(&batch.slots, &mut batch.words, first, column);
        if rule.has_clock() {
            columns[first][..len].copy_from_slice(&origins[..len]);
        }
        for &number in pass.read.iter().filter(|&&it| it != first && it < rule.values()) {
            records.gather(number, batch.slots.numbers(), &mut columns[number][..]);
        }
        dispatch!(self.level, _ => {
            let Batch { fired, search, .. } = &mut *batch;
            let shift = SHIFT.wrapping_add_signed(self.post_advance) - self.axonal_steps;
            // A spike that the synapse sees at once comes after its source's spike of the same step. It is found in the
            // next step, and leaves the clock half way to that.
            let early = if self.sees_target_at_once { 0.5 } else { 0.0 };
            for at in 0..len {
                // A clock is a whole step, or half of one less. Adding this rounds it up, and leaves it in the low bits.
                const ROUNDER: f64 = (1u64 << 52) as f64;
                let rounded = origins[at] + 0.25 + ROUNDER;
                let seen = rounded.to_bits() as Step;
                origins[at] = rounded - ROUNDER - early;
                (search.seen[at], search.spans[at]) = (seen + shift, fired[at].saturating_sub(seen));
            }
        });
    }

    /// Fills the columns with what a `program` reads of the targets, as its event finds them.
    fn read_targets(
        &self,
        (rule, program): (&EquationRule, &BoundProgram),
        Batch { slots, words, fired, .. }: &Batch,
        EquationBatch { columns, of_target, seen_steps, .. }: &mut EquationBatch,
        targets: &Targets,
    ) {
        let numbers = &rule.numbers;
        let is_of_target =
            |number: usize| numbers.target.contains(&number) || number == numbers.target_clock();
        let reads_shared = rule.is_shared && program.read.iter().any(|it| is_of_target(it.1));
        if !reads_shared && program.of_target.is_empty() {
            return;
        }
        let len = slots.len.min(SLOTS);
        let (words_of_slots, seen_steps) = (&words.all[..len], &mut seen_steps[..len]);
        dispatch!(self.level, _ => {
            for slot in 0..len.min(SLOTS) {
                seen_steps[slot] = fired[slot].saturating_add_signed(self.post_advance).saturating_sub(self.axonal_steps + words.delay(slot));
            }
        });
        for &(_, variable) in &program.of_target {
            of_target.resize(of_target.len().max(variable + 1), column());
            targets.variables.at_steps(
                variable,
                targets.coming - 1,
                (seen_steps, words_of_slots),
                &mut of_target[variable][..len],
            );
        }
        if !reads_shared {
            return;
        }
        // Nearly all synapses have seen their target's newest event.
        let shared = &targets.variables.shared[rule.of_targets];
        let (values, [_, clocks, ..]) = columns[numbers.target.start..].split_at_mut(numbers.target.len())
        else {
            unreachable!("the clocks follow")
        };
        let newest = |quantity| shared.notes.column(0, quantity).expect("notes with variables have columns");
        gather_by_place(newest(SharedByTargets::STEP), words_of_slots, &mut clocks[..]);
        for (nth, values) in values.iter_mut().enumerate() {
            gather_by_place(newest(shared.left(nth)), words_of_slots, &mut values[..]);
        }
        for first in (0..len).step_by(u64::BITS as usize) {
            let slots = first..len.min(first + u64::BITS as usize);
            let mut too_new = dispatch!(self.level, _ => {
                let pairs = clocks[slots.clone()].iter().zip(&seen_steps[slots.clone()]).enumerate();
                pairs.fold(0u64, |bits, (at, (&step, &seen))| bits | u64::from(step > f64::from(seen)) << at)
            });
            while too_new != 0 {
                let slot = first + too_new.trailing_zeros() as usize;
                let note = shared.last_through(words.place(slot), seen_steps[slot].into());
                clocks[slot] = note[SharedByTargets::STEP];
                values.iter_mut().enumerate().for_each(|(nth, values)| values[slot] = note[shared.left(nth)]);
                too_new &= too_new - 1;
            }
        }
        dispatch!(self.level, _ => {
            for slot in 0..len.min(SLOTS) {
                clocks[slot] = (clocks[slot] + f64::from(words.delay(slot).wrapping_sub(self.axonal_steps) as i32)).max(0.0);
            }
        });
    }

    /// Shows the synapses of a batch the events of their targets.
    fn take_post_events(
        &self,
        on_post: (&EquationRule, &BoundProgram),
        Batch { slots, words, fired, search, pairings, old_pairings, .. }: &mut Batch,
        own: &mut EquationBatch,
        (targets, next): (&Targets, &FetchQueue),
    ) {
        let archives = targets.archives;
        search.run(self.level, (words, slots.len), archives, pairings);
        while search.next_old_round(archives, old_pairings, |at, index, _| own.depths[at] = index) {
            let lanes = old_pairings.rounds().next().expect("there is one");
            let (keys, lags) = (&old_pairings.keys[lanes.clone()], &old_pairings.lags[lanes]);
            for (depth, &key) in own.depths.iter_mut().zip(keys) {
                *depth = archives.all[place_and_slot(key).0].len() - 1 - *depth;
            }
            self.run_on_round(
                on_post,
                (slots, fired),
                Round { keys, lags, depth: None },
                own,
                (targets, next),
            );
        }
        for (depth, lanes) in pairings.rounds().enumerate().rev() {
            let (keys, lags) = (&pairings.keys[lanes.clone()], &pairings.lags[lanes]);
            self.run_on_round(
                on_post,
                (slots, fired),
                Round { keys, lags, depth: Some(depth) },
                own,
                (targets, next),
            );
        }
    }

    fn run_on_round(
        &self,
        (rule, on_post): (&EquationRule, &BoundProgram),
        (slots, fired): (&Slots, &Column<Step>),
        round: Round,
        EquationBatch { columns, origins, registers, depths, invalid, .. }: &mut EquationBatch,
        (targets, next): (&Targets, &FetchQueue),
    ) {
        let of_target = if rule.is_shared { rule.numbers.target.clone() } else { 0..0 };
        for ((keys, lags), depths) in
            round.keys.chunks(LANES).zip(round.lags.chunks(LANES)).zip(depths.chunks(LANES))
        {
            let of_events =
                |events: &EventValues, quantity: usize, Register(lanes): &mut Register| match round
                    .depth
                    .and_then(|depth| events.column(depth, quantity))
                {
                    Some(column) => gather_by_place(column, keys, lanes),
                    None => lanes.iter_mut().zip(keys).zip(depths).for_each(|((lane, &key), &depth)| {
                        *lane =
                            events.at_depth(place_and_slot(key).0, round.depth.unwrap_or(depth))[quantity];
                    }),
                };
            for &(register, variable) in &on_post.of_target {
                of_events(&targets.variables.carried, variable, &mut registers[register]);
            }
            for &(register, number) in &on_post.read {
                if of_target.contains(&number) {
                    let shared = &targets.variables.shared[rule.of_targets];
                    of_events(
                        &shared.notes,
                        shared.found(number - of_target.start),
                        &mut registers[register],
                    );
                } else {
                    gather_by_slot(&columns[number], keys, &mut registers[register].0);
                }
            }
            if let Some(Register(steps)) = on_post.event_step.map(|it| &mut registers[it]) {
                gather_by_slot(origins, keys, steps);
                dispatch!(self.level, _ => steps.iter_mut().zip(lags).for_each(|(step, &lag)| *step += f64::from(lag)));
            }
            next.trickle().fetch(LINES_A_RUN);
            on_post.run(registers, keys.len());
            for lane in on_post.invalid_lanes(registers, keys.len()) {
                let slot = place_and_slot(keys[lane]).1;
                let at = origins[slot] + f64::from(lags[lane]);
                let (number, value) =
                    rule.culprit(on_post, (registers, lane), at, |number| columns[number][slot]);
                let step = self.step_of_fault(
                    rule,
                    if rule.is_lazy { fired[slot] } else { at.ceil() as Step },
                    targets,
                );
                invalid.push(InvalidValue { synapse: slots.number(slot) as usize, number, value, step });
            }
            for &(register, number) in &on_post.changed {
                scatter_by_slot(&mut registers[register].0, keys, &mut columns[number]);
            }
        }
    }

    /// Runs a `program` on all slots of a batch. Its results become the batch's weights.
    fn run_on_batch(
        &self,
        (rule, program): (&EquationRule, &BoundProgram),
        Batch { slots, fired, weights, .. }: &mut Batch,
        EquationBatch { columns, of_target, registers, invalid, .. }: &mut EquationBatch,
        (targets, next): (&Targets, &FetchQueue),
    ) {
        dispatch!(self.level, _ => {
            for first in (0..slots.len).step_by(LANES) {
                let (whole, lanes): (Range<usize>, _) = (first..first + LANES, LANES.min(slots.len - first));
                if let Some(register) = program.event_step {
                    registers[register].0.iter_mut().zip(&fired[whole.clone()]).for_each(|(lane, &step)| *lane = step.into());
                }
                for &(register, number) in &program.read {
                    registers[register].0.copy_from_slice(&columns[number][whole.clone()]);
                }
                for &(register, variable) in &program.of_target {
                    registers[register].0.copy_from_slice(&of_target[variable][whole.clone()]);
                }
                next.trickle().fetch(LINES_A_RUN);
                program.run(registers, lanes);
                for lane in program.invalid_lanes(registers, lanes) {
                    let slot = first + lane;
                    let (number, value) = rule.culprit(program, (registers, lane), fired[slot].into(), |number| columns[number][slot]);
                    let step = self.step_of_fault(rule, fired[slot], targets);
                    invalid.push(InvalidValue { synapse: slots.number(slot) as usize, number, value, step });
                }
                for &(register, number) in &program.changed {
                    columns[number][whole.clone()].copy_from_slice(&registers[register].0);
                }
                if let Some(register) = program.result {
                    weights[whole].copy_from_slice(&registers[register].0);
                }
            }
        });
    }
}

impl EquationRule {
    /// What its synapses do for an `event`. `None` if that is nothing.
    pub fn pass(&self, event: Event) -> Option<&Pass> {
        let pass = match event {
            Event::Start => self.programs.start.as_ref()?,
            Event::Pre => &self.programs.pre,
            Event::Modulator(_) => &self.programs.modulator,
            Event::Read => &self.programs.read,
            Event::Idle => &self.programs.idle,
        };
        (pass.program.is_some() || self.programs.on_post.is_some()).then_some(pass)
    }
}

/// Gives the `values` the items of a `column` at the places of some `keys` or words.
///
/// This and the next two are kept out of line: inside a kernel the compiler would move the items into vectors, lane by lane.
#[inline(never)]
fn gather_by_place(column: &[f64], keys: &[u32], values: &mut [f64]) {
    for_each_lane(keys, values, |key, value| *value = column[place_and_slot(key).0]);
}

#[inline(never)]
fn gather_by_slot(column: &Column<f64>, keys: &[u32], values: &mut [f64]) {
    for_each_lane(keys, values, |key, value| *value = column[place_and_slot(key).1]);
}

#[inline(never)]
fn scatter_by_slot(values: &mut [f64], keys: &[u32], column: &mut Column<f64>) {
    for_each_lane(keys, values, |key, value| column[place_and_slot(key).1] = *value);
}

#[inline(always)]
fn for_each_lane(keys: &[u32], values: &mut [f64], mut visit: impl FnMut(u32, &mut f64)) {
    let ((keys, last_keys), (values, last_values)) =
        (keys.as_chunks::<8>(), values[..keys.len()].as_chunks_mut::<8>());
    for (keys, values) in keys.iter().zip(values) {
        unrolled!(for lane in [0, 1, 2, 3, 4, 5, 6, 7] visit(keys[lane], &mut values[lane]));
    }
    last_keys.iter().zip(last_values).for_each(|(&key, value)| visit(key, value));
}
