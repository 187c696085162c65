//! Taking batches of synapses through the programs of their model.
//!
//! ```text
//! read into columns ─► find the pairings ─► on_post at each ─► the event's own program ─► write back, and pass on
//! ```

use ranvier_equations::Slot;
use ranvier_model::Step;
use ranvier_plasticity::SLOTS;
use ranvier_simd::dispatch;

use super::EquationRule;
use super::columns::{
    ColumnProgram, ProgramScratch, SpacedColumn, gather_by_place, gather_by_slot, scatter_by_slot,
};
use super::programs::Pass;
use crate::FaultKind;
use crate::ordered::stdp::batch::{Batch, PassOn, RowScratch, Targets};
use crate::ordered::stdp::event_values::EventValues;
use crate::ordered::stdp::pairing::place_and_slot;
use crate::ordered::stdp::recent_values::Ages;
use crate::ordered::stdp::rows::{Column, Slots, Words, column};
use crate::ordered::stdp::synapses::{InvalidValue, PlasticSynapses, WEIGHT};

/// What happens to synapses once they have caught up.
#[derive(Clone, Copy, PartialEq)]
pub enum Event {
    /// They get their variables for time 0.
    Start,
    /// Their sources' spikes arrive.
    Pre,
    /// So many spikes of the modulator do.
    Modulator(usize),
    /// Nothing.
    CatchUp,
    /// Nothing, but the projection's weights come to be those of that step.
    Read,
    /// The variables and the clocks are brought to that step.
    Idle,
}

pub struct EquationBatch {
    /// By the [number](super::Numbering) of a value: those of the batch, and those of one round of pairings.
    pub(super) columns: Vec<SpacedColumn>,
    round: Vec<SpacedColumn>,
    /// By slot, what the lag of a pairing is added to: for the step of its event, and for the steps since the source's last spike.
    pub(super) origins: Column<f64>,
    pub(super) source_lags: Column<Step>,
    /// Working space.
    pub(super) steps: Column<Step>,
    pub(super) ages: Ages,
    program: ProgramScratch,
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
        let (columns, round, program, invalid) = Default::default();
        let (origins, source_lags, steps, depths) = (column(), column(), column(), vec![0; SLOTS]);
        Self { columns, round, origins, source_lags, steps, ages: column(), program, depths, invalid }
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
        let searches =
            on_post.is_some() || pass.program.as_ref().is_some_and(|it| rule.reads_shared_of_target(it));
        for columns in [&mut own.columns, &mut own.round] {
            columns.resize_with(rule.numbers.columns().max(columns.len()), SpacedColumn::default);
        }
        if event == Event::Pre {
            self.check_sources(rule, spikes, notes);
        }
        for parts in rows.batches() {
            self.prefetch(parts);
            self.read_rows(
                (rule, pass),
                (event != Event::Pre).then_some(at),
                (spikes, notes),
                parts,
                batch,
                own,
            );
            self.read_records((rule, pass), batch, own);
            if searches {
                batch.search.run(
                    self.level,
                    (&batch.words, batch.slots.len),
                    targets.archives,
                    &mut batch.pairings,
                );
                self.take_post_events((rule, on_post), batch, own, targets);
            }
            if let Some(program) = &pass.program {
                self.read_targets((rule, program), batch, own, targets);
                if event == Event::Pre {
                    self.draw_for_spikes(rule, spikes, &batch.slots, &mut own.columns);
                }
                for _ in 0..if let Event::Modulator(spikes) = event { spikes } else { 1 } {
                    self.run_on_batch((rule, program), batch, own, targets);
                }
            }

            self.write_records(pass, &batch.slots, &mut own.columns);
            own.invalid.drain(..).for_each(|it| self.note_invalid(rule, it));
            let (results, len) = (&mut own.columns[rule.numbers.result()], batch.slots.len);
            if event == Event::Read && pass.program.is_some() {
                // CPUs differ in the bits that they give a NaN.
                results[..len].iter_mut().filter(|it| it.is_nan()).for_each(|it| *it = f64::NAN);
                self.write_values(&batch.slots, WEIGHT, results);
            } else if event == Event::Pre && self.passes_on {
                let (projection, (least, greatest)) = (self.number, self.passed_bounds);
                batch.weights[..len].copy_from_slice(&results[..len]);
                self.check_weights(batch, spikes, |presynaptic, weight| FaultKind::WeightOutOfBounds {
                    projection,
                    presynaptic,
                    weight,
                    least,
                    greatest,
                });
                let coming = targets.coming + self.axonal_steps;
                match &mut self.in_order {
                    Some(queue) => {
                        let turn = rule
                            .compiled
                            .ordered_by
                            .and_then(|it| rule.numbers.column_of(Slot::OfSource(it)));
                        for (part, slots) in batch.slots.by_part() {
                            let turn = turn.map_or(0.0, |number| own.columns[number][slots.start]);
                            let synapses = batch.words.all[slots.clone()].iter().zip(&batch.weights[slots]);
                            let synapses = synapses.map(|(&word, &weight)| (word, weight));
                            queue.push(
                                (&spikes[part.spike as usize], turn),
                                synapses,
                                self.input_lag.wrapping_sub(targets.coming),
                            );
                        }
                    }
                    None => self.pass_on(batch, coming, pass_on),
                }
            }
        }
    }

    /// Writes back what a `pass` has changed in the `columns`.
    fn write_records(&mut self, pass: &Pass, slots: &Slots, columns: &mut [SpacedColumn]) {
        for &number in &pass.to_records.groups {
            let (records, group) =
                (&mut self.table.records, columns[number..].first_chunk_mut().expect("a group has columns"));
            // The spare slots stand for the first, and so have to write the same.
            for column in group.iter_mut() {
                let first = column[0];
                column[slots.len..][..3].fill(first);
            }
            dispatch!(self.level, simd => records.scatter_group(simd, number, slots.in_fours(), group.each_ref().map(|it| &it[..])));
        }
        pass.to_records.singles.iter().for_each(|&it| self.write_values(slots, it, &columns[it]));
    }

    /// Shows the synapses of a batch the events of their targets that the search has found, if there is a program `on_post`.
    fn take_post_events(
        &self,
        (rule, on_post): (&EquationRule, Option<&ColumnProgram>),
        Batch { slots, words, fired, search, pairings, old_pairings, .. }: &mut Batch,
        own: &mut EquationBatch,
        targets: &Targets,
    ) {
        let run = |round: Round, own: &mut EquationBatch| {
            if let Some(on_post) = on_post.filter(|_| !round.keys.is_empty()) {
                self.run_on_round((rule, on_post), (slots, words, fired), round, own, targets);
            }
        };
        while search.next_old_round(targets.archives, old_pairings, |at, index, _| own.depths[at] = index) {
            let lanes = old_pairings.rounds().next().expect("there is one");
            let (keys, lags) = (&old_pairings.keys[lanes.clone()], &old_pairings.lags[lanes]);
            for (depth, &key) in own.depths.iter_mut().zip(keys) {
                *depth = targets.archives.all[place_and_slot(key).0].len() - 1 - *depth;
            }
            run(Round { keys, lags, depth: None }, own);
        }
        for (depth, lanes) in pairings.rounds().enumerate().rev() {
            let (keys, lags) = (&pairings.keys[lanes.clone()], &pairings.lags[lanes]);
            run(Round { keys, lags, depth: Some(depth) }, own);
        }
    }

    fn run_on_round(
        &self,
        (rule, on_post): (&EquationRule, &ColumnProgram),
        (slots, words, fired): (&Slots, &Words, &Column<Step>),
        Round { keys, lags, depth }: Round,
        EquationBatch { columns, round, origins, source_lags, steps, program, depths, invalid, .. }: &mut EquationBatch,
        targets: &Targets,
    ) {
        let numbers = &rule.numbers;
        let of_events = |events: &EventValues, quantity: usize, values: &mut [f64]| match depth
            .and_then(|depth| events.column(depth, quantity))
        {
            Some(column) => gather_by_place(column, keys, values),
            None => values.iter_mut().zip(keys).zip(&*depths).for_each(|((value, &key), &own)| {
                *value = events.at_depth(place_and_slot(key).0, depth.unwrap_or(own))[quantity];
            }),
        };
        for &(_, number) in &on_post.plain.read {
            let values = &mut round[number][..];
            if number >= numbers.of_target(0) {
                of_events(&targets.variables.carried, number - numbers.of_target(0), values);
            } else if rule.is_shared && numbers.target.contains(&number) {
                let shared = &targets.variables.shared[rule.of_targets];
                of_events(&shared.notes, shared.found(number - numbers.target.start), values);
            } else if number == numbers.event_step() {
                gather_by_slot(origins, keys, values);
                dispatch!(self.level, _ => values.iter_mut().zip(lags).for_each(|(it, &lag)| *it += f64::from(lag)));
            } else if number == numbers.since_source() {
                gather_by_slot(source_lags, keys, &mut steps[..]);
                dispatch!(self.level, _ => {
                    values.iter_mut().zip(&**steps).zip(lags).for_each(|((it, &steps), &lag)| *it = steps.wrapping_add(lag).into());
                });
            } else {
                gather_by_slot(&columns[number], keys, values);
            }
        }
        on_post.run(&mut round[..numbers.columns()], keys.len(), program, |lane, _, results| {
            let slot = place_and_slot(keys[lane]).1;
            // Without a clock, nothing that the synapse holds depends on the time, and only the step of the fault is needed.
            let at = match rule.has_clock() {
                true => origins[slot] + f64::from(lags[lane]),
                false => {
                    let events = &targets.archives.all[place_and_slot(keys[lane]).0];
                    let event = events[events.len() - 1 - depth.unwrap_or(depths[lane])].step;
                    (event + self.way_from_target(words.delay(slot))).into()
                }
            };
            let (number, value) = rule.culprit(&on_post.plain, results, at, |number| columns[number][slot]);
            let step =
                self.step_of_fault(rule, if rule.is_lazy { fired[slot] } else { at.ceil() as Step }, targets);
            invalid.push(InvalidValue { synapse: slots.number(slot) as usize, number, value, step });
        });
        for &(_, number) in &on_post.plain.changed {
            scatter_by_slot(&mut round[number][..], keys, &mut columns[number]);
        }
    }

    fn run_on_batch(
        &self,
        (rule, own): (&EquationRule, &ColumnProgram),
        Batch { slots, fired, .. }: &Batch,
        EquationBatch { columns, program, invalid, .. }: &mut EquationBatch,
        targets: &Targets,
    ) {
        own.run(&mut columns[..rule.numbers.columns()], slots.len, program, |slot, columns, results| {
            let (number, value) =
                rule.culprit(&own.plain, results, fired[slot].into(), |it| columns[it][slot]);
            let step = self.step_of_fault(rule, fired[slot], targets);
            invalid.push(InvalidValue { synapse: slots.number(slot) as usize, number, value, step });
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
            Event::CatchUp => &self.programs.catch_up,
            Event::Read => &self.programs.read,
            Event::Idle => &self.programs.idle,
        };
        (pass.program.is_some() || self.programs.on_post.is_some()).then_some(pass)
    }

    /// Whether a `program` reads a variable that the targets hold for their synapses.
    pub(super) fn reads_shared_of_target(&self, program: &ColumnProgram) -> bool {
        self.is_shared
            && self.numbers.target.clone().chain([self.numbers.since_target()]).any(|it| program.reads(it))
    }
}
