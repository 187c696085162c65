//! A short cut for the step that nearly all neurons take: one without a spike, a further substep or a fault.

use std::ops::Range;
use std::sync::OnceLock;

use fearless_simd::Level;
use ranvier_jit::{Assumptions, ColumnLoop, FinishedTrace, LANES, LoopScratch, Trace, Traced};

use super::executable::traced;
use super::tuning::Tuning;
use super::{Instruction, Operand, Operation, Program, Register, Slot};
use crate::StepRoutine;

/// A model's whole step as one loop of machine code, which changes the neurons' state where it lies.
///
/// It leaves out the reset and all else that only follows a spike. It gives each neuron either the very bits of the
/// model's [`StepRoutine`], or rejects it. A rejected neuron keeps its state, and has to go through
/// that routine.
pub struct SilentStep {
    level: Level,
    /// What is the same for all neurons, such as a function of the time, is interpreted once in a step. The first
    /// registers of that program are the `shared_slots`, and each of its instructions has one more for its result.
    shared_program: Program,
    /// Those registers of the step's routine whose slots are the same for all neurons.
    shared_slots: Vec<usize>,
    /// It takes far more memory than the code, so it is made again for the first [`Tuning`] that needs it. Few neurons never do.
    trace: OnceLock<FinishedTrace>,
    /// The loop that assumes nothing about the neurons. A [`Tuning`] may have a quicker one.
    code: ColumnLoop,
    /// The loop's first columns are the state. The column of any other slot is its register's number after these.
    state_len: usize,
}

/// A thread's working space for any [`SilentStep`].
#[derive(Default)]
pub struct SilentScratch {
    shared: Vec<Register>,
    code: LoopScratch,
}

/// What a register of the step's routine holds at some point of the step.
#[derive(Clone, Copy)]
struct Value<'a> {
    traced: Traced<'a>,
    /// Its register in the shared program, if it is the same for all neurons.
    shared: Option<u32>,
}

impl SilentStep {
    /// `is_shared` says which slots are the same for all neurons. `None` if the step cannot become machine code on this CPU.
    pub fn new(step: &StepRoutine, is_shared: impl Fn(Slot) -> bool, level: Level) -> Option<Self> {
        let slots = &step.0.slots;
        let state_len = slots.iter().filter(|slot| matches!(slot, Slot::State(_))).count();
        let shared_slots = Vec::from_iter((0..slots.len()).filter(|&it| is_shared(slots[it])));
        let (shared_program, trace) = Self::follow(step, &shared_slots, state_len)?;
        let code = ColumnLoop::new(&trace.with_shortcuts(&Assumptions::default()), level)?;
        Some(Self { level, shared_program, shared_slots, trace: OnceLock::new(), code, state_len })
    }

    /// The trace of the `step` that it was made from.
    fn trace(&self, step: &StepRoutine) -> &FinishedTrace {
        let follow =
            || Self::follow(step, &self.shared_slots, self.state_len).expect("it was traced before").1;
        self.trace.get_or_init(follow)
    }

    /// Divides a `step` into the shared program and the trace of all else.
    fn follow(
        step: &StepRoutine,
        shared_slots: &[usize],
        state_len: usize,
    ) -> Option<(Program, FinishedTrace)> {
        let (trace, routine) = (Trace::default(), &step.0);
        let own = |traced| Value { traced, shared: None };
        let shared = |nth: usize| Value { traced: trace.shared(nth), shared: Some(nth as u32) };
        let mut values = Vec::from_iter((0..routine.registers).map(|register| {
            match routine.slots.get(register) {
                Some(&Slot::State(nth)) => own(trace.input(nth)),
                _ => shared_slots
                    .binary_search(&register)
                    .map_or(own(trace.input(state_len + register)), shared),
            }
        }));

        let repeated = [step.substep(), step.arrival()].into_iter().flatten();
        let conditions_to_repeat = Vec::from_iter(repeated.map(|(_, register)| register));
        let outcome = routine.register_of(Slot::Result)?;
        let mut shared_program = Program { instructions: Vec::new(), samples: Vec::new() };
        for (program, zeros) in [(step.begin(), &conditions_to_repeat[..]), (step.end(), &[outcome])] {
            for instruction in &program.instructions {
                let traced = || traced(instruction, &trace, |register| values[register as usize].traced);
                values[instruction.result as usize] = if instruction.operation == Operation::Seldom {
                    trace.require_zero(traced()?);
                    own(trace.constant(0.0))
                } else if let Some(operands) = shared_operands(instruction, &values) {
                    let result = shared_slots.len() + shared_program.instructions.len();
                    shared_program.instructions.push(Instruction {
                        operands,
                        result: result as u32,
                        ..*instruction
                    });
                    if instruction.operation == Operation::Sample {
                        shared_program.samples.clone_from(&program.samples);
                    }
                    shared(result)
                } else {
                    own(traced()?)
                };
            }
            zeros.iter().for_each(|&register| trace.require_zero(values[register].traced));
        }
        for (&slot, value) in routine.slots.iter().zip(&values) {
            if let Slot::State(nth) = slot {
                trace.output(nth, value.traced);
            }
        }
        Some((shared_program, trace.finish()))
    }

    /// Whether it needs a column for the slot in this `register` of the step's routine, which is no part of the state.
    pub fn reads(&self, tuning: &Tuning, register: usize) -> bool {
        tuning.is_watching()
            || tuning.code().unwrap_or(&self.code).registers().contains(&(self.state_len + register))
    }

    /// Makes ready for the runs of one step. `value_in` gives the shared slot in a register of the step's routine.
    #[inline]
    pub fn begin(&self, value_in: impl Fn(usize) -> f64, SilentScratch { shared, code }: &mut SilentScratch) {
        let len = self.shared_slots.len() + self.shared_program.instructions.len();
        shared.resize_with(shared.len().max(len), Register::default);
        for (register, &slot) in shared.iter_mut().zip(&self.shared_slots) {
            // The interpreter works on a whole vector, and would be slow on any subnormal numbers that were left in it.
            register.0[..8].fill(value_in(slot));
        }
        self.shared_program.run(self.level, shared, 1);
        code.share(shared[..len].iter().map(|register| register.0[0]));
    }

    /// Takes a step of so many `neurons`, and adds those that it has `rejected` to that list, in order.
    ///
    /// There is a column for each part of the `state`, and `input` gives one for each register that it
    /// [`reads`](Self::reads). Each has room for whole batches of [`LANES`].
    #[inline]
    pub fn run<'a, 'b>(
        &self,
        tuning: &Tuning,
        state: impl Iterator<Item = &'a mut [f64]>,
        input: impl Fn(usize) -> &'b [f64],
        neurons: usize,
        scratch: &mut SilentScratch,
        rejected: &mut Vec<u32>,
    ) {
        let code = tuning.code().unwrap_or(&self.code);
        code.run(state, |column| input(column - self.state_len), neurons, &mut scratch.code, rejected);
    }

    /// Shows a `tuning` the neurons that are about to [`run`](Self::run). They are a `part` of `all` that it is for, which begins
    /// with a whole batch. The `step` is the one that it was made from.
    #[inline]
    pub fn show<'a>(
        &self,
        (step, tuning): (&StepRoutine, &mut Tuning),
        (part, all): (&Range<usize>, usize),
        state: impl Fn(usize) -> &'a [f64],
        input: impl Fn(usize) -> &'a [f64],
        scratch: &SilentScratch,
    ) {
        let Some((first, profile)) = tuning.watched(all).filter(|(first, _)| part.contains(first)) else {
            return;
        };
        let column = |nth: usize| {
            &nth.checked_sub(self.state_len).map_or_else(|| state(nth), &input)[first - part.start..]
        };
        self.trace(step).observe(
            self.level,
            &column,
            &|nth| scratch.code.shared(nth),
            LANES.min(part.end - first),
            profile,
        );
    }

    /// Ends a step of all the `neurons` of a `tuning`, of which so many were `rejected` although they did not fire.
    #[inline]
    pub fn end(&self, (step, tuning): (&StepRoutine, &mut Tuning), neurons: usize, rejected: usize) {
        tuning.end_step(|| self.trace(step), self.level, neurons, rejected);
    }
}

/// The operands of an `instruction` in the shared program, if it belongs there: some are shared, and the others constants.
fn shared_operands(instruction: &Instruction, values: &[Value]) -> Option<[Operand; 3]> {
    let [a, b, c] = instruction.operands.map(|operand| match operand {
        Operand::Register(register) => values[register as usize].shared.map(Operand::Register),
        constant => Some(constant),
    });
    Some([a?, b?, c?]).filter(|operands| operands.iter().any(|it| matches!(it, Operand::Register(_))))
}
