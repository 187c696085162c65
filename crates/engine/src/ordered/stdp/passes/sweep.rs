//! The programs of a sweep, and what it does whichever way it goes through the synapses: [by rows](super::by_rows) or
//! [by target](super::by_target).

use std::ops::Range;

use fearless_simd::Level;
use ranvier_equations::{Routine, Slot, Stream, Sweep};
use ranvier_model::Step;
use ranvier_plasticity::SLOTS;
use ranvier_random::Key;

use super::slices::SlicePart;
use super::sources::SourceReader;
use crate::ordered::stdp::draws::{PassKeys, SynapseNames};
use crate::ordered::stdp::equations::{ColumnProgram, EquationRule, ProgramScratch, SpacedColumn};
use crate::ordered::stdp::rows::{Column, column};
use crate::ordered::stdp::synapses::{InvalidValue, PlasticSynapses, WEIGHT};

/// The programs of a sweep. Each register that stands for a slot has the column with its own number.
pub struct BoundSweep {
    of_target: ColumnProgram,
    target_slots: Vec<Slot>,
    of_synapse: ColumnProgram,
    /// How many columns that needs, and what it reads from those and leaves there.
    pub(super) columns: usize,
    pub(super) inputs: Vec<(usize, Input)>,
    pub(super) outputs: Vec<(usize, Output)>,
    /// The columns that stand for values of the synapses, each with the number of that.
    pub(super) values: Vec<(usize, usize)>,
    /// The number of `w`.
    w: usize,
}

/// Where a column of the synapses' program comes from.
#[derive(Clone, Copy)]
pub enum Input {
    /// The value of their records with this number.
    Value(usize),
    /// The result of the targets' program with this number.
    OfTarget(usize),
    /// The same, if all targets have one result.
    Common(usize),
    /// The variable of their sources with this number.
    OfSource(usize),
    /// This stream of random numbers.
    Uniform(Stream),
}

/// Where one goes.
#[derive(Clone, Copy)]
pub enum Output {
    Value(usize),
    /// It has the terms of the sum with this number.
    Terms(usize),
}

/// When a sweep is run.
pub struct Moment<'a> {
    /// The number of its pass, and the step that this belongs to.
    pub pass: usize,
    pub step: Step,
    /// The synapses' own time, in steps. Before their time 0 they only add up their sums.
    pub time: Option<Step>,
    /// The values that it changes are set to 0 if they have decayed below this. Only the step pass ever does that.
    pub least_value: Option<f64>,
    pub keys: &'a PassKeys,
    pub sources: Option<&'a SourceReader>,
    /// Gives the present values of one of the targets' variables that the model reads.
    pub read: &'a dyn Fn(usize, &mut [f64]),
}

impl Moment<'_> {
    /// Fills a `column` with what some `slots` of the sweep see of the `nth` variable of their sources.
    #[inline]
    pub(super) fn read_sources(&self, nth: usize, slots: Range<usize>, column: &mut [f64]) {
        self.sources
            .expect("a model that reads its sources has a reader")
            .read(nth, self.step, slots, column);
    }
}

/// A thread's working space.
pub struct SweepScratch {
    pub(super) columns: Vec<SpacedColumn>,
    pub(super) program: ProgramScratch,
    /// By the register of the targets' program, a number for each place.
    pub(super) of_targets: Vec<Vec<f64>>,
    /// The place of each synapse of a batch is in the high half of its word.
    pub(super) words: Column<u32>,
    pub(super) parts: Vec<SlicePart>,
    pub(super) names: SynapseNames,
    /// One for each stream of random numbers that the sweep reads.
    pub(super) keys: Vec<Key>,
    pub(super) invalid: Vec<InvalidValue>,
}

impl Default for SweepScratch {
    fn default() -> Self {
        let (columns, program, of_targets, parts, names, keys, invalid) = Default::default();
        Self { columns, program, of_targets, words: column(), parts, names, keys, invalid }
    }
}

impl BoundSweep {
    /// For synapses that follow a `rule` of equations, or else have only a weight.
    pub fn new(
        level: Level,
        Sweep { of_target, is_common, of_synapse }: &Sweep,
        rule: Option<&EquationRule>,
    ) -> Self {
        let bind = |routine: &Routine| {
            ColumnProgram::new(level, routine, |slot| {
                routine.register_of(slot).filter(|_| slot != Slot::Validity)
            })
        };
        let value = |slot| rule.map_or(WEIGHT, |it| it.numbers.of_slot(slot).expect("a synapse holds it"));
        let (mut inputs, mut outputs, mut values) = (Vec::new(), Vec::new(), Vec::new());
        for (register, &slot) in of_synapse.slots.iter().enumerate() {
            let (input, output) = match slot {
                Slot::State(_) | Slot::Parameter(_) => {
                    values.push((register, value(slot)));
                    (Some(Input::Value(value(slot))), Some(Output::Value(value(slot))))
                }
                Slot::Derived(nth) => {
                    let result = of_target.register_of(slot).expect("the targets' program has it");
                    (Some(if is_common[nth] { Input::Common(result) } else { Input::OfTarget(result) }), None)
                }
                Slot::OfSource(nth) => (Some(Input::OfSource(nth)), None),
                Slot::Uniform(stream) => (Some(Input::Uniform(stream)), None),
                Slot::Sum(nth) => (None, Some(Output::Terms(nth))),
                Slot::Validity => (None, None),
                _ => unreachable!("a sweep has no {slot:?}"),
            };
            inputs.extend(input.filter(|_| of_synapse.reads(register)).map(|it| (register, it)));
            outputs.extend(output.filter(|_| of_synapse.writes(register)).map(|it| (register, it)));
        }
        Self {
            of_target: bind(of_target),
            target_slots: of_target.slots.clone(),
            of_synapse: bind(of_synapse),
            columns: of_synapse.slots.len(),
            inputs,
            outputs,
            values,
            w: rule.map_or(WEIGHT, |it| it.numbers.w),
        }
    }

    /// The numbers of the sums that it adds to.
    pub fn sums(&self) -> impl Iterator<Item = usize> {
        self.outputs.iter().filter_map(|it| if let Output::Terms(nth) = it.1 { Some(nth) } else { None })
    }

    /// Takes all of some `synapses` through it, and adds their terms to the `sums`.
    pub fn run(
        &self,
        (synapses, rule): (&mut PlasticSynapses, Option<&EquationRule>),
        moment: &Moment,
        sums: &mut [Vec<f64>],
        scratch: &mut SweepScratch,
    ) {
        if synapses.is_empty() {
            return;
        }
        let columns = self.columns.max(self.target_slots.len()).max(scratch.columns.len());
        scratch.columns.resize_with(columns, SpacedColumn::default);
        self.run_on_targets(synapses.table.neurons.len(), moment, sums, scratch);
        scratch.keys.clear();
        for &(column, input) in &self.inputs {
            match input {
                Input::Common(result) => scratch.columns[column].fill(scratch.of_targets[result][0]),
                Input::Uniform(stream) => scratch.keys.push(moment.keys.of(moment.pass, moment.step, stream)),
                Input::Value(_) | Input::OfTarget(_) | Input::OfSource(_) => {}
            }
        }
        match synapses.table.records.by_target() {
            Some(_) => self.run_by_target(synapses, moment, sums, scratch),
            None => self.run_by_rows(synapses, moment, sums, scratch),
        }
        for invalid in scratch.invalid.drain(..).filter(|_| moment.time.is_some()) {
            synapses.check_value(rule, invalid);
        }
    }

    /// Works out what is the same for the synapses of each of so many `targets`.
    fn run_on_targets(&self, targets: usize, moment: &Moment, sums: &[Vec<f64>], scratch: &mut SweepScratch) {
        let SweepScratch { columns, program, of_targets, .. } = scratch;
        of_targets.resize_with(self.target_slots.len().max(of_targets.len()), Vec::new);
        for (&slot, values) in self.target_slots.iter().zip(&mut *of_targets) {
            values.resize(targets, 0.0);
            match slot {
                Slot::EventStep => values.fill(moment.time.unwrap_or(0).into()),
                Slot::OfTarget(variable) => (moment.read)(variable, values),
                Slot::Sum(nth) => values.copy_from_slice(&sums[nth]),
                _ => {}
            }
        }
        let plain = &self.of_target.plain;
        for first in (0..targets).step_by(SLOTS).take_while(|_| !plain.changed.is_empty()) {
            let len = SLOTS.min(targets - first);
            plain
                .read
                .iter()
                .for_each(|&(it, _)| columns[it][..len].copy_from_slice(&of_targets[it][first..][..len]));
            self.of_target.run(&mut columns[..self.target_slots.len()], len, program, |_, _, _| ());
            plain
                .changed
                .iter()
                .for_each(|&(it, _)| of_targets[it][first..][..len].copy_from_slice(&columns[it][..len]));
        }
    }

    /// Runs the synapses' program on the first `len` slots of some `columns`. It notes those that have become `invalid` in a `step`.
    pub(super) fn run_on_batch(
        &self,
        (columns, len): (&mut [impl AsMut<[f64]>], usize),
        program: &mut ProgramScratch,
        (step, invalid): (Step, &mut Vec<InvalidValue>),
        number_of: impl Fn(usize) -> Option<usize>,
    ) {
        self.of_synapse.run(columns, len, program, |slot, _, (registers, lane)| {
            let Some(synapse) = number_of(slot) else { return };
            let mut changed = self.outputs.iter().filter_map(|&(register, output)| match output {
                Output::Value(number) => Some((number, registers[register].0[lane])),
                Output::Terms(_) => None,
            });
            // If none is to blame, the pass has replaced a value that had become invalid since the synapse's last event.
            let (number, value) = changed
                .find(|&(number, value)| value.is_nan() || number == self.w && value.is_infinite())
                .unwrap_or((self.w, f64::NAN));
            invalid.push(InvalidValue { synapse, number, value, step });
        });
    }
}
