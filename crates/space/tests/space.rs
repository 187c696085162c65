//! Positions, and the bounds that thinning relies on.

use fearless_simd::Level;
use proptest::prelude::*;
use proptest::sample::select;
use ranvier_random::Value;
use ranvier_space::{Arrangement, Bounds, Formula, Interval, Mask, Positions, Shape, VARIABLES};

fn sheet(size: u32, sides: &[f64], arrangement: impl FnOnce(Bounds) -> Arrangement) -> Positions {
    let extent =
        Bounds { center: [0.0; 3], half: std::array::from_fn(|axis| sides.get(axis).unwrap_or(&0.0) / 2.0) };
    Positions::new(size, sides.len(), extent, [true, true, false], arrangement(extent))
}

fn uniform(size: u32, sides: &[f64]) -> Positions {
    sheet(size, sides, |extent| Arrangement::Drawn {
        axes: extent.axes().map(|it| Value::uniform(it.low, it.high)).into(),
        seed: 1,
    })
}

#[test]
fn drawn_positions_are_even_and_independent() {
    let points = uniform(200_000, &[3.0, 1.0]).of(0..200_000);
    // Counts vary as Poisson's do, in bins that lie across the cells, from large to nearly empty.
    for bins in [7, 53, 400] {
        let mut counts = vec![0.0; bins * bins];
        let bin = |share: f64| ((share + 0.5) * bins as f64) as usize;
        points.iter().for_each(|[x, y, _]| counts[bin(x / 3.0) * bins + bin(*y)] += 1.0);
        let (mean, freedom) = (200_000.0 / counts.len() as f64, counts.len() as f64 - 1.0);
        let chi_square: f64 = counts.iter().map(|count| (count - mean) * (count - mean) / mean).sum();
        assert!((chi_square - freedom).abs() < 5.0 * (2.0 * freedom).sqrt(), "{bins}: {chi_square}");
    }
}

#[test]
fn a_grid_has_each_of_its_points_once() {
    for shape in [[37, 21, 1], [1, 100, 1], [9, 14, 5]] {
        let size = shape.into_iter().product();
        let points = sheet(size, &shape.map(f64::from), |_| Arrangement::Grid(shape)).of(0..size);
        let place = |point: [f64; 3]| {
            (0..3).fold(0.0, |place, axis| {
                place * f64::from(shape[axis]) + point[axis] + f64::from(shape[axis] - 1) / 2.0
            })
        };
        let mut places: Vec<f64> = points.into_iter().map(place).collect();
        places.sort_by(f64::total_cmp);
        assert!(places.into_iter().eq((0..size).map(f64::from)));
    }
}

#[test]
fn every_range_of_neurons_is_a_compact_patch() {
    const SIZE: u32 = 300_000;
    let grid = sheet(SIZE, &[6.0, 5.0], |_| Arrangement::Grid([600, 500, 1]));
    for (positions, volume) in [
        (uniform(SIZE, &[4.0, 4.0]), 16.0),
        (uniform(SIZE, &[20.0, 1.0]), 20.0),
        (uniform(SIZE, &[2.0, 2.0, 1.0]), 4.0),
        (grid, 30.0),
    ] {
        let points = positions.of(0..SIZE);
        for patch in points.windows(3000).step_by(997) {
            let side = (volume / 100.0f64).powf(1.0 / positions.dimensions as f64);
            assert!(Bounds::around(patch).width() < 3.0 * side, "{:?}", positions.extent);
        }
    }
}

#[test]
fn a_region_reaches_across_the_wrap() {
    let positions = uniform(20_000, &[2.0, 2.0]);
    let wrapped = |x: f64| (x + 3.0) % 2.0 - 1.0;
    let is_inside = |&index: &u32| {
        wrapped(positions.at(index)[0] - 0.9).hypot(wrapped(positions.at(index)[1] + 0.8)) <= 0.4
    };
    let region = Mask::new(Shape::Round, &[0.4; 2], [0.9, -0.8, 0.0], [0.0; 2]);
    assert_eq!(positions.within(&region), Vec::from_iter((0..20_000).filter(is_inside)));
}

#[test]
fn the_bounds_of_a_power_hold_the_one_that_an_undefined_operand_gives() {
    for text in ["abs(log(-0.4))**(dx - dx)", "(1 + dx - dx)**log(-0.4)"] {
        let formula = Formula::compile(text, &VARIABLES).unwrap();
        let bounds = formula.bounds(&[Interval::ALL, Interval::new(0.0, 0.01), Interval::ALL]);
        assert!(bounds.low <= 1.0 && 1.0 <= bounds.high, "{text}: {bounds:?}");
    }
}

fn formula() -> impl Strategy<Value = String> {
    let leaf = prop_oneof![
        select(&["dx", "dy", "0", "1"][..]).prop_map(String::from),
        (-3.0..3.0).prop_map(|x: f64| format!("({x})"))
    ];
    let forms = [
        "(A + B)",
        "(A - B)",
        "(A * B)",
        "(A / B)",
        "A**2",
        "A**3",
        "abs(A)**B",
        "exp(A)",
        "log(A)",
        "sqrt(A)",
        "sin(A)",
        "cos(A)",
        "tanh(A)",
        "exprel(A)",
        "floor(A)",
        "min(A, B)",
        "max(A, B)",
        "(A if A < B else B * 2)",
        "int(A == B)",
        "int(A >= B)",
        "gaussian(A, B, 0.7)",
        "gamma(abs(A), 2.5, 0.4)",
        "gabor(A, B, 30, 0.5, 1, 2, 10)",
    ];
    leaf.prop_recursive(3, 12, 2, move |inner| {
        (select(forms.to_vec()), inner.clone(), inner)
            .prop_map(|(form, a, b)| format!("({})", form.replace('A', &a).replace('B', &b)))
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn no_result_of_a_formula_lies_outside_its_bounds(text in formula(), lows in [-3.0..3.0, -3.0..3.0], width in select(&[0.0, 0.01, 1.0, 5.0][..])) {
        let Ok(formula) = Formula::compile(&text, &VARIABLES) else { return Ok(()) };
        let [dx, dy] = lows.map(|low: f64| Interval::new(low, low + width));
        let bounds = formula.bounds(&[Interval::ALL, dx, dy]);
        let xs = Vec::from_iter((0..81).map(|at| dx.low + width * f64::from(at / 9) / 8.0));
        let ys = Vec::from_iter((0..81).map(|at| dy.low + width * f64::from(at % 9) / 8.0));
        let mut results = [0.0; 81];
        formula.evaluate(Level::new(), &[&[], &xs, &ys], &mut results, &mut Vec::new());
        for result in results.into_iter().filter(|result| result.is_finite()) {
            prop_assert!(bounds.low - 1e-300 <= result && result <= bounds.high + 1e-300, "{result} and {bounds:?}");
        }
    }
}
