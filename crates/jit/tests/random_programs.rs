//! Machine code gives the bits that the CPU's own vectors give, for any program.

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, f64x8};
use proptest::prelude::*;
use proptest::sample::select;
use ranvier_jit::{
    Assumptions, Binary, ColumnLoop, Comparison, Condition, LANES, LoopScratch, MachineCode, Profile,
    Register, Trace, Unary, Vector,
};
use ranvier_simd::Instructions;

const REGISTERS: usize = 40;
/// A loop may change so many of them, and only reads the others.
const CHANGED: usize = 30;
/// So many of the last are the same in all lanes.
const SHARED: usize = 3;

#[derive(Clone, Debug)]
enum Operation {
    Constant(f64),
    Unary(Unary),
    Binary(Binary),
    Negate,
    DivideBy(f64),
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
        2 => number().prop_map(Operation::DivideBy),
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
            Operation::DivideBy(number) => a / a.constant(number),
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

/// The registers after a `program` that may change only the first few, and the values that are required to be 0. Each of
/// the `requirements` is one of four kinds of test on one of those registers.
fn results<V: Vector>(program: &Program, requirements: &[(usize, usize)], old: Vec<V>) -> (Vec<V>, Vec<V>) {
    let mut new = old.clone();
    run(program, old.clone(), |nth, value| new[nth] = value);
    let required = requirements.iter().map(|&(kind, nth)| {
        let (value, limit) = (new[nth], new[nth].constant(2.0));
        let nan_or_zero = limit.unordered_with(value).select(f64::NAN, 0.0);
        match kind {
            0 => limit.below(value).select(1.0, nan_or_zero),
            1 => limit.at_most(value).select(1.0, nan_or_zero),
            2 => limit.below(value).select(1.0, 0.0),
            _ => value.constant(0.0) + value * 0.0,
        }
    });
    ([&new[..CHANGED], &old[CHANGED..]].concat(), required.collect())
}

fn bits<'a>(registers: impl Iterator<Item = &'a [f64]>) -> Vec<Option<u64>> {
    registers.flatten().map(|number| (!number.is_nan()).then(|| number.to_bits())).collect()
}

proptest! {
    #[test]
    fn a_loop_has_those_bits_or_leaves_a_lane_as_it_was(
        program in program(),
        requirements in proptest::collection::vec((0..4usize, 0..REGISTERS), 0..4),
        numbers in proptest::collection::vec(number(), REGISTERS * 2 * LANES),
        lanes in 1..=2 * LANES,
    ) {
        let before = numbers.as_chunks::<{ 2 * LANES }>().0;
        let (mut expected, mut expected_rejections) = (before.to_vec(), Vec::new());
        dispatch!(Level::baseline(), simd => for lane in 0..lanes {
            let old = (0..REGISTERS).map(|nth| f64x8::splat(simd, before[nth][if nth < REGISTERS - SHARED { lane } else { 0 }]));
            let (new, required) = results(&program, &requirements, old.collect());
            match required.iter().all(|value| value[0] == 0.0) {
                true => expected[..CHANGED].iter_mut().zip(new).for_each(|(column, value)| column[lane] = value[0]),
                false => expected_rejections.push(lane as u32),
            }
        });

        let trace = Trace::default();
        let old = (0..REGISTERS - SHARED).map(|nth| trace.input(nth)).chain((0..SHARED).map(|nth| trace.shared(nth)));
        let (new, required) = results(&program, &requirements, old.collect());
        required.into_iter().for_each(|value| trace.require_zero(value));
        new.into_iter().take(CHANGED).enumerate().for_each(|(nth, value)| trace.output(nth, value));
        // What holds in the first lane is assumed for all.
        let (finished, mut profile) = (trace.finish(), Profile::default());
        finished.observe(Level::new(), &|nth| &before[nth], &|nth| before[REGISTERS - SHARED + nth][0], 1, &mut profile);
        prop_assert_eq!(profile.rejected_share() == 1.0, expected_rejections.first() == Some(&0));
        let quicker = [Assumptions::default(), profile.assumptions()].map(|it| finished.with_shortcuts(&it));
        for level in [Instructions::Best, Instructions::Avx2].map(Instructions::level) {
            for (trace, has_shortcuts) in [(&trace, false), (&quicker[0], true), (&quicker[1], true)] {
                let Some(code) = ColumnLoop::new(trace, level) else { continue };
                let (mut columns, mut rejections, mut scratch) = (before.to_vec(), Vec::new(), LoopScratch::default());
                scratch.share(before[REGISTERS - SHARED..].iter().map(|column| column[0]));
                let changed = columns[..CHANGED].iter_mut().map(|column| &mut column[..]);
                code.run(changed, |nth| &before[nth], lanes, &mut scratch, &mut rejections);
                prop_assert!(expected_rejections.iter().all(|lane| rejections.contains(lane)), "{level:?}");
                prop_assert!(has_shortcuts || rejections == expected_rejections, "{level:?}");
                let mut expected = expected.clone();
                for lane in rejections.iter().map(|&lane| lane as usize) {
                    expected.iter_mut().zip(before).for_each(|(column, old)| column[lane] = old[lane]);
                }
                let [found, expected] = [&columns, &expected].map(|it| bits(it.iter().map(|column| &column[..lanes])));
                prop_assert!(found == expected, "{level:?}");
            }
        }
    }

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
                let [found, expected] = [&registers, &expected].map(|it| bits(it[..REGISTERS].iter().map(|register| &register.0[..lanes])));
                prop_assert!(found == expected, "{level:?}");
            }
        }
    }
}
