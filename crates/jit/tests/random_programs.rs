//! Machine code gives the bits that the CPU's own vectors give, for any program.

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, f64x8};
use proptest::prelude::*;
use proptest::sample::select;
use ranvier_jit::{Binary, Comparison, Condition, LANES, MachineCode, Register, Trace, Unary, Vector};
use ranvier_simd::Instructions;

const REGISTERS: usize = 40;

#[derive(Clone, Debug)]
enum Operation {
    Constant(f64),
    Unary(Unary),
    Binary(Binary),
    Negate,
    Fused,
    Choose(Comparison),
    /// A comparison as 1, 0 or NaN, which a trace may see through.
    Truth(Comparison),
    IfTrue,
    Output(usize),
}

/// Each operation with how many values back its operands are.
type Program = Vec<(Operation, [usize; 4])>;

fn number() -> impl Strategy<Value = f64> {
    prop_oneof![30 => -3.0..3.0, 1 => select(&[0.0, -0.0, 1.0, f64::INFINITY, f64::NAN])]
}

fn program() -> impl Strategy<Value = Program> {
    use {Binary::*, Comparison::*, Unary::*};
    let comparison = || select(&[Less, LessOrEqual, Equal, Unequal, Unordered]);
    let operation = prop_oneof![
        2 => number().prop_map(Operation::Constant),
        1 => select(&[Sqrt, Floor, ShiftLeft(52), ShiftRight(1)]).prop_map(Operation::Unary),
        6 => select(&[Add, Subtract, Multiply, Divide, Lesser, Greater, And, Xor, AddBits]).prop_map(Operation::Binary),
        2 => Just(Operation::Negate),
        6 => Just(Operation::Fused),
        3 => comparison().prop_map(Operation::Choose),
        1 => comparison().prop_map(Operation::Truth),
        1 => Just(Operation::IfTrue),
        2 => (0..REGISTERS).prop_map(Operation::Output),
    ];
    let operands = proptest::array::uniform4(prop_oneof![0..3usize, 0..300usize]);
    proptest::collection::vec((operation, operands), 0..400)
}

/// Runs a `program` on the `values` of the registers. Only the first output to a register counts.
fn run<V: Vector>(program: &Program, mut values: Vec<V>, mut output: impl FnMut(usize, V)) {
    let mut is_written = [false; REGISTERS];
    // The bits of a NaN are not defined, so none may be read.
    let defined = |value: V| value.unordered_with(value).select(0.5, value);
    for (operation, operands) in program {
        let [a, b, c, d] = operands.map(|back| values[values.len() - 1 - back % values.len()]);
        values.push(match *operation {
            Operation::Constant(number) => a.constant(number),
            Operation::Unary(operation) => defined(a).unary(operation),
            Operation::Binary(operation @ (Binary::And | Binary::Xor | Binary::AddBits)) => {
                defined(a).binary(operation, defined(b))
            }
            Operation::Binary(operation) => a.binary(operation, b),
            Operation::Negate => -a,
            Operation::Fused => a.fused(b, c),
            Operation::Choose(comparison) => Condition(comparison, [a, b]).select(c, d),
            Operation::Truth(comparison) => {
                Condition(comparison, [a, b]).select(1.0, a.unordered_with(b).select(f64::NAN, 0.0))
            }
            Operation::IfTrue => a.differs_from(0.0).select(b, c),
            Operation::Output(register) => {
                if !std::mem::replace(&mut is_written[register], true) {
                    output(register, a);
                }
                a
            }
        });
    }
}

fn bits(registers: &[Register], lanes: usize) -> Vec<Option<u64>> {
    let numbers = registers[..REGISTERS].iter().flat_map(|register| &register.0[..lanes]);
    numbers.map(|number| (!number.is_nan()).then(|| number.to_bits())).collect()
}

proptest! {
    #[test]
    fn machine_code_has_the_bits_of_plain_vectors(
        program in program(),
        numbers in proptest::collection::vec(number(), REGISTERS * LANES),
        lanes in 1..=LANES,
    ) {
        let before = Vec::from_iter(numbers.as_chunks().0.iter().map(|&lanes| Register(lanes)));
        let mut expected = before.clone();
        dispatch!(Level::baseline(), simd => for at in 0..lanes.div_ceil(8) {
            let values = before.iter().map(|register| f64x8::load_array(simd, register.0.as_chunks().0[at]));
            run(&program, values.collect(), |nth, value| expected[nth].0.as_chunks_mut().0[at] = value.to_array());
        });

        let trace = Trace::default();
        run(&program, (0..REGISTERS).map(|nth| trace.input(nth)).collect(), |nth, value| trace.output(nth, value));
        for level in [Instructions::Best, Instructions::Avx2].map(Instructions::level) {
            let code = MachineCode::new(&trace, level);
            #[cfg(target_arch = "x86_64")]
            prop_assert_eq!(code.is_some(), level.as_avx2().is_some());
            if let Some(code) = code {
                let mut registers = before.clone();
                code.run(&mut registers, REGISTERS, lanes);
                prop_assert!(bits(&registers, lanes) == bits(&expected, lanes), "{level:?}");
            }
        }
    }
}
