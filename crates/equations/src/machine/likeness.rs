//! Whether two routines compute the same, although their registers and instructions are in another order.

use std::collections::HashMap;

use super::{Operand, Operation, Routine, Slot};

/// Gives each distinct expression a number, so that equal expressions of two routines get the same.
#[derive(Default)]
struct Expressions(HashMap<(String, [usize; 3]), usize>);

impl Expressions {
    fn number(&mut self, what: String, operands: [usize; 3]) -> usize {
        let next = self.0.len();
        *self.0.entry((what, operands)).or_insert(next)
    }

    fn leaf(&mut self, what: impl std::fmt::Debug) -> usize {
        self.number(format!("{what:?}"), [usize::MAX; 3])
    }

    /// The expression that a `routine` leaves in each of its slots.
    fn results_of(&mut self, routine: &Routine) -> HashMap<Slot, usize> {
        use Operation::{Add, Equal, Max, Min, Multiply, MultiplyAdd, Sample};
        let mut registers = Vec::from_iter(routine.slots.iter().map(|slot| self.leaf(slot)));
        registers.resize(routine.registers, usize::MAX);
        for program in &routine.programs {
            for instruction in &program.instructions {
                let mut operands = instruction.operands.map(|operand| match operand {
                    Operand::Register(register) => registers[register as usize],
                    Operand::Constant(value) => self.leaf(value),
                });
                let operation = instruction.operation;
                if matches!(operation, Add | Multiply | MultiplyAdd | Min | Max | Equal) {
                    operands[..2].sort_unstable();
                }
                let samples = if operation == Sample { &program.samples[..] } else { &[] };
                registers[instruction.result as usize] =
                    self.number(format!("{operation:?}{samples:?}"), operands);
            }
        }
        routine.slots.iter().copied().zip(registers).collect()
    }
}

impl Routine {
    /// Whether both give each slot the same expression of the slots.
    pub fn computes_like(&self, other: &Self) -> bool {
        let mut expressions = Expressions::default();
        expressions.results_of(self) == expressions.results_of(other)
    }
}
