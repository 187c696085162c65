//! Each method against solutions that are known in closed form.

use std::f64::consts::E;

use ranvier_equations::{Definition, Parameter, SolverMethod, StepOutcome, Usage};

use crate::{DT_MS, Neuron, assert_close, equations};

fn solved(method: SolverMethod, text: &str, initial: &str) -> Definition {
    Definition { method, initial: initial.into(), ..equations(text) }
}

/// A reset within the step keeps the adaptive method from leaving linear equations to the exact one.
fn in_substeps(text: &str, initial: &str) -> Definition {
    Definition { reset_within_step: true, ..solved(SolverMethod::Rkf45, text, initial) }
}

#[test]
fn the_default_method_is_exact_if_the_equations_are_linear_for_any_parameters() {
    let has_substeps = |definition: Definition| {
        let mut neuron = Neuron::new(&definition, &[("k", &[0.0])]);
        neuron.run(10);
        let has_substeps = neuron.model.step.substep().is_some();
        assert_close(neuron.get("x"), (-3f64).exp(), if has_substeps { 1e-5 } else { 1e-15 });
        has_substeps
    };
    let default = |text| solved(SolverMethod::default(), text, "x = 1");
    assert!(!has_substeps(default("dx/dt = (k - 3)*x : 1")));
    assert!(has_substeps(Definition { tolerance: "1e-6".into(), ..default("dx/dt = (k - 3)*x : 1") }));
    assert!(has_substeps(default("dx/dt = (k*x - 3)*x : 1")));
    assert!(has_substeps(default("dx/dt = (k + y - 3)*x : 1\ny : 1")));
}

#[test]
fn each_method_has_the_error_of_its_order() {
    // A damped rotation, whose radius falls as exp(-t / 5).
    let text = "dx/dt = -x/5 - y : 1\ndy/dt = x - y/5 : 1";
    let errors = [
        (SolverMethod::Euler, 0.01..0.2),
        (SolverMethod::ExponentialEuler, 0.01..0.2),
        (SolverMethod::Rk2, 1e-3..1e-2),
        (SolverMethod::Heun, 1e-3..1e-2),
        (SolverMethod::Rk4, 1e-7..1e-5),
        (SolverMethod::Rkf45, 1e-9..1e-7),
        (SolverMethod::Exact, 0.0..1e-14),
    ];
    for (method, range) in errors {
        let definition = if method == SolverMethod::Rkf45 {
            in_substeps(text, "x = 1")
        } else {
            solved(method, text, "x = 1")
        };
        let mut neuron = Neuron::new(&definition, &[]);
        neuron.run(50);
        let error = (neuron.get("x") - 5f64.cos() / E).hypot(neuron.get("y") - 5f64.sin() / E);
        assert!(range.contains(&error), "{method:?} errs by {error:e}");
    }
}

#[test]
fn a_shared_variable_does_not_depend_on_the_substeps_that_a_neuron_needs() {
    let text = "dx/dt = -30*y : 1 (shared)\ndy/dt = 30*x : 1 (shared)\ndv/dt = (x - v)/tau : 1";
    let [slow, quick] = [10.0, 1e-3].map(|tau| {
        let mut neuron = Neuron::new(&in_substeps(text, "x = 1"), &[("tau", &[tau])]);
        neuron.run(10);
        let lag = 30.0 * tau;
        let following = (30f64.cos() + lag * 30f64.sin() - (-1.0 / tau).exp()) / (1.0 + lag * lag);
        assert_close(neuron.get("v"), following, 1e-4);
        neuron.get("x")
    });
    assert_eq!(slow, quick);
    assert_close(slow, 30f64.cos(), 1e-4);
}

#[test]
fn stages_see_their_own_time() {
    for method in [SolverMethod::Rk4, SolverMethod::Rkf45] {
        let mut neuron = Neuron::new(&solved(method, "dx/dt = t**3 : 1", ""), &[]);
        neuron.run(20);
        assert_close(neuron.get("x"), 4.0, 1e-13);
    }
}

#[test]
fn the_exact_method_takes_equal_and_very_short_time_constants() {
    let definition = solved(SolverMethod::Exact, "dv/dt = -v/10 + I : mV\ndI/dt = -I/tau : 1", "I = 1");
    for tau in [10.0, 10.0 + 1e-11, 2.0, 1e-4] {
        let mut neuron = Neuron::new(&definition, &[("tau", &[tau])]);
        neuron.run(100);
        let rate = 0.1 - 1.0 / tau;
        let wanted = if rate == 0.0 { 10.0 } else { (10.0 * rate).exp_m1() / rate } / E;
        assert_close(neuron.get("v") / wanted, 1.0, 1e-12);
    }
}

#[test]
fn the_exact_method_gives_the_same_whatever_its_factors_are() {
    // A ring, which feeds a last variable. The first does not depend on tau.
    let text = "dx0/dt = -x0 : 1\ndx1/dt = x0 - x1/tau + x3 : 1\ndx2/dt = x1 - x2 : 1 (unless refractory)\n\
                dx3/dt = -x2 - 3*x3 : 1\ndx4/dt = x3 : 1\ntau : ms";
    let definition = Definition {
        threshold: "t > 0.95 and t < 1.05".into(),
        refractory: "1".into(),
        ..solved(SolverMethod::Exact, text, "x0 = 1")
    };
    let [common, own] = [Some(0.7), None].map(|item| {
        let parameters = [Parameter { name: "tau".into(), items: vec![item] }];
        let usage =
            Usage { dt_ms: DT_MS, size: 1, parameters: &parameters, functions: &[], initialised: &[] };
        Neuron::with_own(definition.compile(usage).unwrap(), &[0.7])
    });
    let variable = Neuron::new(&Definition { initial: "x0 = 1; tau = 0.7".into(), ..definition }, &[]);
    let [common, own, variable] = [common, own, variable].map(|mut neuron| {
        assert_eq!(neuron.run(30), [10]);
        neuron.get("x4")
    });
    assert!(common < -0.01 && own == common, "{own}, {common}");
    assert_close(variable, common, 1e-15);
}

#[test]
fn the_programs_of_the_exact_method_grow_only_as_its_matrix() {
    let chain = String::from_iter((1..40).map(|n| format!("dx{n}/dt = (x{} - x{n})/tau : 1\n", n - 1)));
    let parameters = [Parameter { name: "tau".into(), items: vec![None] }];
    let usage = Usage { dt_ms: DT_MS, size: 1, parameters: &parameters, functions: &[], initialised: &[] };
    let model =
        solved(SolverMethod::Exact, &(chain + "dx0/dt = -x0/tau : 1"), "x0 = 1").compile(usage).unwrap();
    assert!(model.bytes() < 500_000, "{}", model.bytes());
    let mut neuron = Neuron::with_own(model, &[0.05]);
    neuron.run(20);
    let poisson = (1..40).fold((-40f64).exp(), |term, n| term * 40.0 / f64::from(n));
    assert_close(neuron.get("x39"), poisson, 1e-14);
}

#[test]
fn exponential_euler_holds_functions_of_a_variable_fixed_but_sees_through_its_bounds() {
    let text = "dv/dt = -30*tanh(v)*min(v, 5) : 1";
    for (start, wanted) in [(1.0, (-3.0 * 1f64.tanh()).exp()), (6.0, 6.0 - 15.0 * 6f64.tanh())] {
        let mut neuron =
            Neuron::new(&solved(SolverMethod::ExponentialEuler, text, &format!("v = {start}")), &[]);
        neuron.run(1);
        assert_close(neuron.get("v"), wanted, 1e-14);
    }
}

#[test]
fn exponential_euler_is_exact_for_one_variable_however_fast() {
    let mut neuron =
        Neuron::new(&solved(SolverMethod::ExponentialEuler, "dm/dt = 30*(1 - m) - 10*m : 1", ""), &[]);
    neuron.run(1);
    assert_close(neuron.get("m"), 0.75 * (1.0 - (-4f64).exp()), 1e-15);
}

#[test]
fn substeps_shrink_to_meet_the_tolerance_and_grow_again() {
    let definition =
        Definition { tolerance: "tol".into(), ..solved(SolverMethod::Rkf45, "dx/dt = -x**3 : 1", "x = 100") };
    let tries = [1e-3, 1e-9].map(|tolerance| {
        let mut neuron = Neuron::new(&definition, &[("tol", &[tolerance])]);
        neuron.run(1);
        // The tolerance is for each substep.
        let allowed = tolerance * f64::from(neuron.tries);
        assert_close(neuron.get("x"), (1e-4 + 2.0 * DT_MS).powf(-0.5), allowed);
        let first = neuron.tries;
        neuron.run(500);
        neuron.tries = 0;
        neuron.run(10);
        assert_eq!(neuron.tries, 0, "the try with which a step begins is enough again");
        first
    });
    assert!(10 < tries[0] && 5 * tries[0] < tries[1], "{tries:?}");
}

#[test]
fn the_default_tolerance_suits_variables_of_any_size() {
    for size in [1e-12, 1e-4, 1.0, 1e12] {
        let text = "dc/dt = (size - c)/0.02 : 1\ndlate/dt = size*(t > 0.234) : 1";
        let mut neuron = Neuron::new(&equations(text), &[("size", &[size])]);
        for step in 1..100 {
            neuron.run(1);
            assert_close(neuron.get("c") / size, -f64::from(-5 * step).exp_m1(), 1e-5);
        }
        assert_close(neuron.get("late") / size, 9.9 - 0.234, 1e-4);
    }
}

#[test]
fn a_spike_that_is_quicker_than_the_clock_can_tell_is_still_solved() {
    // Without a leak, v is -log(s) when the time s is left until the spike, and w is the integral of that.
    for peak in [10.0, 100.0, 600.0] {
        let definition = Definition {
            threshold: "v >= peak".into(),
            reset: "v = -1".into(),
            reset_within_step: true,
            tolerance: "1e-6".into(),
            slope_tolerance: "1e-6".into(),
            ..solved(SolverMethod::Rkf45, "dv/dt = exp(min(v, peak)) : 1\ndw/dt = min(v, peak) : 1", "v = -1")
        };
        let mut neuron = Neuron::new(&definition, &[("peak", &[peak])]);
        assert_eq!(neuron.run(90), [28, 55, 82], "{peak}");
        let left = 4.0 * E - 9.0;
        assert_close(neuron.get("w"), left * (left.ln() - 1.0), 2e-3);
    }
}

#[test]
fn a_held_variable_stays_while_the_others_go_on_from_its_value() {
    let text = "dv/dt = 1 + g : mV (unless refractory)\ndg/dt = -g/2 : 1\ndw/dt = v : 1";
    for (_, method) in SolverMethod::NAMED {
        let definition = Definition {
            threshold: "v > 0".into(),
            reset: "v = -3; w = 0; g = 1".into(),
            refractory: "0.95*ms".into(),
            ..solved(method, text, "")
        };
        let mut neuron = Neuron::new(&definition, &[]);
        assert_eq!(neuron.run(11), [1]);
        assert_eq!(neuron.get("v"), -3.0);
        assert_close(neuron.get("w"), -3.0, 1e-14);
        assert_close(neuron.get("g"), (-0.5f64).exp(), 0.01);
        neuron.run(1);
        assert_close(neuron.get("v"), -2.84, 0.002);
    }
}

#[test]
fn what_cannot_be_solved_is_reported() {
    let outcome = |definition: Definition| {
        let mut neuron = Neuron::new(&definition, &[]);
        (0..100).map(|_| neuron.step(&[])).find(|outcome| *outcome != StepOutcome::Silent)
    };
    for method in [SolverMethod::Euler, SolverMethod::Rk4, SolverMethod::Rkf45] {
        assert_eq!(outcome(solved(method, "dx/dt = log(x) - 1 : 1", "x = 1")), Some(StepOutcome::NotFinite));
        assert_eq!(outcome(solved(method, "dx/dt = exp(x) : 1", "x = 1")), Some(StepOutcome::NotFinite));
    }
    assert_eq!(
        outcome(solved(SolverMethod::Rkf45, "dx/dt = -1e9*(x - sin(t)) : 1", "x = 1")),
        Some(StepOutcome::TooStiff)
    );
    let racing = Definition {
        threshold: "x > 1".into(),
        reset: "x = 1".into(),
        reset_within_step: true,
        ..solved(SolverMethod::Rkf45, "dx/dt = 1000*x : 1", "x = 1")
    };
    assert_eq!(outcome(racing), Some(StepOutcome::FiredAgain));
}
