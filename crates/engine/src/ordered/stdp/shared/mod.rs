//! Variables of a synapse model that are kept once for a neuron, since they are the same in all of its synapses.
//!
//! A neuron takes them through each of its events, and notes them as the event *finds* them and as it *leaves* them. Its
//! synapses read those notes. The [`sources`] of a projection are kept once for an engine, and its [`targets`] by each block.

mod sources;
mod targets;

use fearless_simd::Level;
use ranvier_equations::{CompiledSynapse, Register, SharedVariables, Slot};

pub use self::sources::{SourceSpike, SourceVariables};
pub use self::targets::{InvalidEvent, SharedByTargets};
use super::program::BoundProgram;

/// The programs for the variables that one side holds, with their working space.
pub struct SharedRule {
    advance: BoundProgram,
    statements: BoundProgram,
    registers: Vec<Register>,
    /// A column for each variable, with a lane for each neuron. The programs change these.
    pub values: Vec<Register>,
    /// By lane, the step that the values are of, and the one that they are to be brought to.
    pub clocks: Register,
    pub steps: Register,
}

impl SharedRule {
    /// For the `variables` of a `compiled` model that one side holds.
    pub fn new(
        level: Level,
        compiled: &CompiledSynapse,
        SharedVariables { variables, advance, statements, .. }: &SharedVariables,
    ) -> Self {
        // The clock comes after the variables, both among the slots and here.
        let number_of = |slot| {
            let mut states = variables.iter().copied().chain([compiled.variables.len()]);
            states.position(|nth| slot == Slot::State(nth))
        };
        let [advance, statements] = [advance, statements].map(|it| BoundProgram::new(level, it, number_of));
        let (registers, clocks, steps) = Default::default();
        Self {
            advance,
            statements,
            registers,
            values: vec![Register::default(); variables.len()],
            clocks,
            steps,
        }
    }

    /// Brings the values in so many `lanes` from their clocks to their steps.
    pub fn advance(&mut self, lanes: usize) {
        self.run(false, lanes, |_, _| unreachable!("no equation reads a target"));
    }

    /// Runs the statements of an event in those steps. `of_target` fills the lanes with a variable of the neurons themselves.
    pub fn run_statements(&mut self, lanes: usize, of_target: impl Fn(usize, &mut [f64])) {
        self.run(true, lanes, of_target);
    }

    fn run(&mut self, is_event: bool, lanes: usize, of_target: impl Fn(usize, &mut [f64])) {
        let Self { advance, statements, registers, values, clocks, steps } = self;
        let program = if is_event { statements } else { advance };
        if program.changed.is_empty() {
            return;
        }
        program.make_room(registers);
        let inputs =
            program.read.iter().map(|&(register, nth)| (register, values.get(nth).unwrap_or(clocks)));
        for (register, column) in inputs.chain(program.event_step.map(|register| (register, &*steps))) {
            registers[register].0[..lanes].copy_from_slice(&column.0[..lanes]);
        }
        for &(register, variable) in &program.of_target {
            of_target(variable, &mut registers[register].0[..lanes]);
        }
        program.run(registers, lanes);
        for &(register, nth) in &program.changed {
            values[nth].0[..lanes].copy_from_slice(&registers[register].0[..lanes]);
        }
    }
}
