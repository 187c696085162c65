//! The elementary functions are accurate, and give the same bits with any instructions.

use ranvier_equations::{Executable, LANES, Register, Slot};
use ranvier_simd::Instructions;

use crate::{compile, equations};

/// The value of an `expression` in `x` at each of the `points`, on which the interpreter and the machine code must
/// agree at all levels.
fn values(expression: &str, points: &[f64]) -> Vec<f64> {
    let model = compile(&equations(&format!("x : 1\ny = {expression} : 1")), &[]).unwrap();
    let routine = &model.recordables[1].routine;
    let [x, y] = [Slot::State(0), Slot::Result].map(|slot| routine.register_of(slot).unwrap());
    let mut registers = vec![Register::default(); routine.registers];
    let mut at_level = |instructions: Instructions, compiles: bool| {
        let level = instructions.level();
        let executable = Executable::new(routine, &routine.programs[0], level);
        let values = points.chunks(LANES).flat_map(|points| {
            registers[x].0[..points.len()].copy_from_slice(points);
            match compiles {
                true => executable.run(&mut registers, points.len()),
                false => routine.run(level, &mut registers, points.len()),
            }
            registers[y].0[..points.len()].to_vec()
        });
        values.map(|value| if value.is_nan() { f64::NAN } else { value }.to_bits()).collect::<Vec<_>>()
    };
    let bits = at_level(Instructions::Portable, false);
    for instructions in [Instructions::Avx2, Instructions::Best] {
        for compiles in [false, true] {
            assert!(at_level(instructions, compiles) == bits, "{expression} differs on {instructions:?}");
        }
    }
    bits.into_iter().map(f64::from_bits).collect()
}

/// Evenly spread between two bounds, but on no grid.
fn between(low: f64, high: f64) -> Vec<f64> {
    (0..200_000).map(|n| low + (high - low) * (f64::from(n) * 0.618_033_988_749_894_8).fract()).collect()
}

#[test]
fn functions_are_right_to_the_last_few_bits() {
    let magnitudes: Vec<_> = between(-700.0, 700.0).into_iter().map(libm::exp).collect();
    let tiny: Vec<_> = between(-40.0, 0.0).into_iter().flat_map(|x| [libm::exp(x), -libm::exp(x)]).collect();
    type Function = fn(f64) -> f64;
    let cases: [(_, Function, _, _); 18] = [
        ("exp(x)", libm::exp, between(-708.0, 708.0), 1.5),
        ("expm1(x)", libm::expm1, [between(-40.0, 40.0), tiny.clone()].concat(), 2.5),
        ("exprel(x)", |x| libm::expm1(x) / x, [between(-40.0, 40.0), tiny.clone()].concat(), 3.0),
        ("log(x)", libm::log, [between(0.5, 2.0), magnitudes.clone()].concat(), 1.5),
        ("log10(x)", libm::log10, magnitudes.clone(), 2.5),
        ("sqrt(x)", libm::sqrt, magnitudes, 0.0),
        ("sin(x)", libm::sin, [between(-1e6, 1e6), tiny.clone()].concat(), 2.5),
        ("cos(x)", libm::cos, [between(-1e6, 1e6), tiny.clone()].concat(), 2.5),
        ("tan(x)", libm::tan, between(-1e3, 1e3), 4.0),
        ("arctan(x)", libm::atan, [between(-30.0, 30.0), tiny.clone()].concat(), 4.0),
        ("arcsin(x)", libm::asin, [between(-1.0, 1.0), tiny.clone()].concat(), 5.0),
        ("arccos(x)", libm::acos, between(-1.0, 1.0), 5.0),
        ("log1p(x)", libm::log1p, [between(-0.999, 40.0), tiny.clone()].concat(), 3.0),
        ("sinh(x)", libm::sinh, [between(-30.0, 30.0), tiny.clone()].concat(), 3.0),
        ("tanh(x)", libm::tanh, [between(-800.0, 800.0), between(-3.0, 3.0), tiny].concat(), 4.0),
        ("cosh(x)", libm::cosh, between(-30.0, 30.0), 2.5),
        ("x**1.7", |x| libm::pow(x, 1.7), between(0.01, 100.0), 12.0),
        ("x**-5", |x| libm::pow(x, -5.0), between(-100.0, 100.0), 3.0),
    ];
    for (expression, reference, points, most_epsilons) in cases {
        for (&x, found) in points.iter().zip(values(expression, &points)) {
            let wanted = reference(x);
            let is_close = (found - wanted).abs() <= most_epsilons * f64::EPSILON * wanted.abs();
            assert!(is_close, "{expression} at {x} is {found}, not {wanted}");
        }
    }
}

#[test]
fn functions_have_their_limits_and_hide_no_nan() {
    let (inf, nan) = (f64::INFINITY, f64::NAN);
    let cases = [
        ("exp(x)", vec![(0.0, 1.0), (800.0, inf), (-800.0, 0.0), (inf, inf), (-inf, 0.0), (1e300, inf)]),
        ("expm1(x)", vec![(0.0, 0.0), (800.0, inf), (-inf, -1.0)]),
        ("exprel(x)", vec![(0.0, 1.0), (-inf, 0.0)]),
        ("log(x)", vec![(1.0, 0.0), (0.0, -inf), (-1.0, nan), (inf, inf), (-inf, nan)]),
        ("sin(x)", vec![(0.0, 0.0), (1e300, nan), (inf, nan)]),
        ("tanh(x)", vec![(inf, 1.0), (-inf, -1.0)]),
        ("x**2.5", vec![(0.0, 0.0), (-1.0, nan)]),
        ("2**x", vec![(0.0, 1.0), (3.0, 8.0), (-2.0, 0.25), (-inf, 0.0)]),
        ("(-1)**x", vec![(3.0, -1.0), (-2.0, 1.0), (101.0, -1.0), (1e9, 1.0), (0.5, nan)]),
        ("log10(x)", vec![(1000.0, 3.0), (1e-5, -5.0), (1e15, 15.0), (0.0, -inf), (inf, inf)]),
        ("sign(x) + (x > 1) + (x <= 1) + (x == 0) + (not x)", vec![(-inf, 0.0), (0.0, 3.0)]),
        ("1 if x else 2", vec![(0.0, 2.0), (-3.0, 1.0)]),
        ("x > 0 and log(x) < 1", vec![(-1.0, 0.0), (1.0, 1.0)]),
        ("min(1, x) + max(x, 1) + min(x, 1) + max(1, x)", vec![(3.0, 8.0)]),
        ("int(x)", vec![(2.7, 2.0), (-2.7, -2.0)]),
        ("clip(x, 0, 1)", vec![(-1.0, 0.0), (0.5, 0.5), (inf, 1.0)]),
    ];
    for (expression, pairs) in cases {
        let (points, wanted): (Vec<_>, Vec<_>) = pairs.into_iter().chain([(nan, nan)]).unzip();
        assert_eq!(format!("{:?}", values(expression, &points)), format!("{wanted:?}"), "{expression}");
    }
}
