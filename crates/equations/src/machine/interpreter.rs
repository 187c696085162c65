//! Runs each instruction on all lanes before the next, so that the cost of interpreting is shared among them.

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, f64x8};

use super::meaning::with_formula;
use super::{Instruction, Operand, Operation, Program, Register, Routine, Slot, integral};

const VECTOR: usize = 8;

impl Program {
    /// Runs on the first so many `lanes`, and perhaps on more. `level` chooses only the speed.
    pub fn run(&self, level: Level, registers: &mut [Register], lanes: usize) {
        if !self.instructions.is_empty() {
            execute(level, &self.instructions, &self.samples, registers, lanes.div_ceil(VECTOR));
        }
    }
}

impl Routine {
    /// Runs each of its programs once, as [`Program::run`] does.
    pub fn run(&self, level: Level, registers: &mut [Register], lanes: usize) {
        self.programs.iter().for_each(|program| program.run(level, registers, lanes));
    }

    /// The [`Slot::Result`] for one neuron, whose numbers `input` gives.
    pub fn evaluate(&self, input: impl Fn(Slot) -> f64) -> f64 {
        let mut registers = vec![0.0; self.registers];
        for (register, &slot) in
            registers.iter_mut().zip(&self.slots).filter(|(_, slot)| **slot != Slot::Result)
        {
            *register = input(slot);
        }
        for Program { instructions, samples } in &self.programs {
            for instruction in instructions {
                let operands = instruction.operands.map(|operand| match operand {
                    Operand::Register(register) => registers[register as usize],
                    Operand::Constant(constant) => constant,
                });
                registers[instruction.result as usize] = instruction.operation.apply(operands, samples);
            }
        }
        self.register_of(Slot::Result).map_or(0.0, |register| registers[register])
    }
}

impl Operation {
    /// Its result for one neuron. The interpreter itself works it out, so the two cannot disagree.
    pub fn apply(self, operands: [f64; 3], samples: &[f64]) -> f64 {
        let instruction =
            Instruction { operation: self, operands: operands.map(Operand::Constant), result: 0 };
        let mut registers = [Register::default()];
        execute(Level::baseline(), &[instruction], samples, &mut registers, 1);
        registers[0].0[0]
    }
}

fn execute(
    level: Level,
    instructions: &[Instruction],
    samples: &[f64],
    registers: &mut [Register],
    vectors: usize,
) {
    dispatch!(level, simd => for instruction in instructions {
        execute_one(simd, instruction, samples, registers, vectors);
    });
}

#[inline(always)]
fn execute_one<S: Simd>(
    simd: S,
    instruction: &Instruction,
    samples: &[f64],
    registers: &mut [Register],
    vectors: usize,
) {
    let &Instruction { operation, operands: [ref first, ref second, ref third], result } = instruction;

    // Expands to a loop of its own for each mix of registers and constants, so that no loop has to ask which it has.
    macro_rules! each {
        ($a:ident $(, $b:ident $(, $c:ident)?)? => $value:expr) => {
            each!(@bind [] $a = first $(, $b = second $(, $c = third)?)? => $value)
        };
        (@bind [$($bound:ident)*] $name:ident = $operand:ident $(, $names:ident = $operands:ident)* => $value:expr) => {
            match *$operand {
                Operand::Register($name) => each!(@bind [$($bound)* $name] $($names = $operands),* => $value),
                Operand::Constant(constant) => {
                    let $name = f64x8::splat(simd, constant);
                    each!(@bind [$($bound)*] $($names = $operands),* => $value)
                }
            }
        };
        (@bind [$($bound:ident)*] => $value:expr) => {
            for at in 0..vectors {
                $(let $bound = f64x8::load_array(simd, registers[$bound as usize].0.as_chunks().0[at]);)*
                let value: f64x8<S> = $value;
                registers[result as usize].0.as_chunks_mut().0[at] = value.to_array();
            }
        };
    }
    with_formula! { operation, each,
        Operation::Sample => {
            let sample =
                |place: f64| samples.get(place as usize).filter(|_| place >= 0.0).map_or(f64::NAN, |it| *it);
            each!(a => f64x8::load_array(simd, a.to_array().map(sample)));
        }
        Operation::Remainder => {
            each!(a, b => f64x8::from_fn(simd, |lane| math::remainder(a[lane], b[lane])));
        }
        Operation::IntegralOfExponential => {
            let (&Operand::Constant(entries), &Operand::Constant(dt_ms)) = (first, second) else {
                unreachable!("the size of a matrix and the step are constants")
            };
            let matrix = &mut registers[result as usize..][..entries as usize];
            integral::in_registers(matrix, dt_ms, vectors * VECTOR);
        }
    }
}
