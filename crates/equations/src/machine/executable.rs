//! Programs that run often, and so are worth compiling to machine code.

use std::collections::BTreeMap;

use fearless_simd::Level;
use ranvier_jit::{MachineCode, Trace, Traced};

use super::meaning::with_formula;
use super::{Instruction, Operand, Program, Register, Routine};

/// One program of a routine, in the form that is quickest on this CPU. It gives the interpreter's bits.
pub struct Executable {
    form: Form,
    /// How many registers hold the routine's slots.
    slots: usize,
}

enum Form {
    Compiled(MachineCode),
    Interpreted(Program, Level),
}

impl Executable {
    /// Takes about a millisecond for a large model.
    pub fn new(routine: &Routine, program: &Program, level: Level) -> Self {
        let slots = routine.slots.len();
        let code = trace(program, slots).and_then(|trace| MachineCode::new(&trace, level));
        Self { form: code.map_or_else(|| Form::Interpreted(program.clone(), level), Form::Compiled), slots }
    }

    /// As [`Program::run`], but it may add `registers` for its own use.
    #[inline]
    pub fn run(&self, registers: &mut Vec<Register>, lanes: usize) {
        match &self.form {
            Form::Compiled(code) => code.run(registers, self.slots, lanes),
            Form::Interpreted(program, level) => program.run(*level, registers, lanes),
        }
    }
}

/// What a `program` does to the first so many registers. `None` if that is nothing, or if an operation goes lane by lane.
fn trace(program: &Program, slots: usize) -> Option<Trace> {
    let numbered = || program.instructions.iter().enumerate();
    let last_writes = BTreeMap::from_iter(numbered().map(|(at, instruction)| (instruction.result, at)));
    let (trace, mut written) = (Trace::default(), BTreeMap::new());
    for (at, instruction) in numbered() {
        let old =
            |register| written.get(&register).copied().unwrap_or_else(|| trace.input(register as usize));
        let value = traced(instruction, &trace, old)?;
        written.insert(instruction.result, value);
        if (instruction.result as usize) < slots && last_writes[&instruction.result] == at {
            trace.output(instruction.result as usize, value);
        }
    }
    (!last_writes.is_empty()).then_some(trace)
}

/// The result of an `instruction`, given the value in each register. `None` if its operation goes lane by lane.
pub(super) fn traced<'a>(
    instruction: &Instruction,
    trace: &'a Trace,
    value_in: impl Fn(u32) -> Traced<'a>,
) -> Option<Traced<'a>> {
    let operands = instruction.operands.map(|operand| match operand {
        Operand::Register(register) => value_in(register),
        Operand::Constant(constant) => trace.constant(constant),
    });
    macro_rules! traced {
        ($($name:ident),* => $value:expr) => {{
            let [$($name,)* ..] = operands;
            Some($value)
        }};
    }
    with_formula! { instruction.operation, traced,
        Operation::Sample | Operation::Remainder | Operation::IntegralOfExponential => None,
    }
}
