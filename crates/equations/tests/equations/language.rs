//! What the notation means.

use ranvier_equations::{Definition, SampledFunction, SolverMethod, StepOutcome, Usage};

use crate::{DT_MS, Neuron, SPIKE_WEIGHT, assert_close, compile, equations};

#[test]
fn expressions_mean_what_they_do_in_python() {
    let cases = [
        ("1 + x * 4 - 6 / x / 2", 12.0),
        ("10 - x - 2", 5.0),
        ("-x**2", -9.0),
        ("(-x)**3 + x**0", -26.0),
        ("x**2**3", 6561.0),
        ("x * 2**-1", 1.5),
        ("-x + 1 - -x", 1.0),
        ("1 if x > 3 else 2 if x >= 3 else 3", 2.0),
        ("int(x < 4 and not x <= 2 or x == 7)", 1.0),
        ("(x != 3) + (x and 5) + (0 or x) + False", 2.0),
        ("sign(-x) + abs(-x) + floor(x/2) + ceil(x/2)", 5.0),
        ("7 // x + -7 % x + timestep(x/10, 0.1*ms)", 7.0),
        ("x // 0.1 + x % 0.1", 29.0 + 0.099_999_999_999_999_84),
        ("clip(x, 0, inf*mV) + N", 4.0),
        ("1.5e1 + .5 + 2.E-1*5", 16.5),
        ("x*nA * 2*Mohm / volt", 0.006),
        ("x*second * 2*Hz + 1*nF/uS", 7.0),
        ("(x*newton*meter/joule  # not −1 µN\n + 2*pascal*meter**2/newton)", 5.0),
        ("(1 +  # a comment\n x)\n * 2", 8.0),
    ];
    for (text, wanted) in cases {
        // A variable is worked out by the interpreter, and a parameter by the compiler.
        let variable = Definition { initial: "x = 3".into(), ..equations(&format!("y = {text} : 1\nx : 1")) };
        assert_close(Neuron::new(&variable, &[]).get("y"), wanted, 1e-15);
        assert_close(
            Neuron::new(&equations(&format!("y = {text} : 1")), &[("x", &[3.0])]).get("y"),
            wanted,
            1e-15,
        );
    }
}

#[test]
fn each_statement_sees_those_before_it() {
    let definition = Definition {
        initial: "a = 1; b = twice".into(),
        update: "c = a\na = b; b = c\nc *= 10; c -= previous(b); c /= twice; c += t".into(),
        ..equations("a : 1\nb : 1\nc : 1\ntwice = 2*a : 1")
    };
    let mut neuron = Neuron::new(&definition, &[]);
    neuron.run(1);
    assert_eq!(["a", "b", "c"].map(|name| neuron.get(name)), [2.0, 1.0, 2.1]);
}

#[test]
fn each_arithmetic_operator_can_assign() {
    let definition = Definition {
        update: "a = t_in_timesteps; a %= 4; b = 7; b //= 2; b **= 2".into(),
        ..equations("a : integer\nb : 1")
    };
    let mut neuron = Neuron::new(&definition, &[]);
    neuron.run(7);
    assert_eq!(["a", "b"].map(|name| neuron.get(name)), [3.0, 9.0]);
}

#[test]
fn input_arrives_after_the_equations_and_before_the_threshold() {
    for method in [SolverMethod::Euler, SolverMethod::Rkf45] {
        let definition = Definition {
            method,
            receptors: vec![("fast".into(), "v += weight".into()), ("slow".into(), "g -= 2*weight".into())],
            threshold: "v > 1".into(),
            reset: "v = 0".into(),
            refractory: "0.2".into(),
            ..equations("dv/dt = g : mV (unless refractory)\ng : 1")
        };
        let mut neuron = Neuron::new(&definition, &[]);
        assert_eq!(neuron.step(&[0.5, 1.0]), StepOutcome::Silent);
        assert_eq!((neuron.get("v"), neuron.get("g")), (0.5, -2.0));
        let outcomes = [(); 4].map(|()| neuron.step(&[2.0]));
        assert_eq!(
            outcomes,
            [StepOutcome::Fired, StepOutcome::Silent, StepOutcome::Silent, StepOutcome::Fired]
        );
    }
}

#[test]
fn a_receptor_acts_as_if_it_were_run_for_each_spike() {
    let cases = [
        ("x += weight*(1 - x)", 0.9375, true),
        ("x += weight; y += weight*x; x += y", 10.15625, true),
        ("x = min(x + weight, 1.25)", 1.25, true),
        ("x += 1", 4.0, true),
        ("x += weight**2", 1.0, true),
        ("x += weight*(1 - previous(x))", 2.0, false),
        ("x += weight*(3 + y) if t > 0 else 0", 6.0, false),
    ];
    for ((text, wanted, is_per_spike), method) in
        cases.into_iter().zip([SolverMethod::Euler, SolverMethod::Rkf45].repeat(4))
    {
        let receptors = vec![("input".into(), text.into())];
        let mut neuron =
            Neuron::new(&Definition { method, receptors, ..equations("dx/dt = 0 : 1\ny : 1") }, &[]);
        neuron.step(&[4.0 * SPIKE_WEIGHT]);
        neuron.step(&[]);
        assert_eq!(
            (neuron.get("x"), neuron.model.per_spike_receptors == [0]),
            (wanted, is_per_spike),
            "{text}"
        );
    }
}

#[test]
fn receptors_take_turns_after_the_equations_are_solved() {
    let texts = ["x += weight", "x *= 2", "x += weight", "x = 10*x + previous(x)"];
    let receptors = (0..).zip(texts).map(|(nth, text)| (format!("r{nth}"), text.into())).collect();
    let definition = Definition {
        method: SolverMethod::Euler,
        receptors,
        initial: "x = 5".into(),
        ..equations("dx/dt = 10 : 1")
    };
    let mut neuron = Neuron::new(&definition, &[]);
    neuron.step(&[1.0, 3.0 * SPIKE_WEIGHT, 4.0, 2.0 * SPIKE_WEIGHT]);
    assert_eq!(neuron.get("x"), 6055.0);
}

#[test]
fn division_is_exact_wherever_its_last_bit_can_count() {
    let definition = Definition {
        method: SolverMethod::Euler,
        update: "n += 49; whole += n - 49*floor(n/49) == 0; ratio = n/49".into(),
        ..equations("n : 1; whole : 1; ratio : 1\ndx/dt = (floor(n/49) - ratio)/3 : 1")
    };
    let mut neuron = Neuron::new(&definition, &[]);
    neuron.run(1000);
    assert_eq!(["whole", "ratio", "x"].map(|name| neuron.get(name)), [1000.0, 1000.0, 0.0]);
}

#[test]
fn a_nan_never_decides_whether_a_neuron_fires() {
    let cases = [("sqrt(x) > 1", ""), ("not log(x) < 1", ""), ("x < 0", "sqrt(x)"), ("x < 0", "sqrt(x) > 1")];
    for (threshold, refractory) in cases {
        for reset_within_step in [false, true] {
            let (threshold, refractory, initial) = (threshold.into(), refractory.into(), "x = -1".into());
            let definition = Definition {
                threshold,
                refractory,
                initial,
                reset_within_step,
                ..equations("dx/dt = -1 : 1")
            };
            assert_eq!(Neuron::new(&definition, &[]).step(&[]), StepOutcome::NotFinite, "{definition:?}");
        }
    }
}

#[test]
fn integers_and_booleans_hold_only_such_values() {
    let definition = Definition {
        update: "n += 1.9; seen = n".into(),
        threshold: "seen".into(),
        ..equations("n : integer\nseen : boolean\nhalf = -n/2 : integer")
    };
    let mut neuron = Neuron::new(&definition, &[]);
    assert_eq!(neuron.run(3), [1, 2, 3]);
    assert_eq!(["n", "seen", "half"].map(|name| neuron.get(name)), [3.0, 1.0, -1.0]);
}

#[test]
fn what_is_constant_over_dt_is_worked_out_when_the_step_begins() {
    for method in [SolverMethod::Rk4, SolverMethod::Rkf45, SolverMethod::Exact] {
        let text = "dx/dt = rate : 1\nrate = x + t : 1 (constant over dt)";
        let mut neuron = Neuron::new(&Definition { method, initial: "x = 1".into(), ..equations(text) }, &[]);
        neuron.run(2);
        assert_close(neuron.get("x"), 1.1 + 0.1 * 1.2, 1e-15);
    }
}

#[test]
fn a_sample_holds_for_whole_steps_and_the_last_for_ever() {
    let sampled = |name: &str, columns, values: &[f64]| SampledFunction {
        name: name.into(),
        interval_ms: 0.3,
        columns,
        values: values.into(),
    };
    let functions = [sampled("f", None, &[1.0, 10.0, 100.0]), sampled("g", Some(2), &[1.0, 2.0, 3.0, 4.0])];
    for (_, method) in SolverMethod::NAMED {
        let text = "dx/dt = f(t) : 1\nlate = g(t - 0.8, 1) : 1\nfixed = f(0.3) : 1\noutside = g(t, 2) : 1";
        let usage = Usage { dt_ms: DT_MS, size: 1, parameters: &[], functions: &functions, initialised: &[] };
        let mut neuron = Neuron::of(Definition { method, ..equations(text) }.compile(usage).unwrap());
        let late = [2, 8, 1].map(|steps| (neuron.run(steps), neuron.get("late")).1);
        assert_close(neuron.get("x"), 0.3 + 3.0 + 50.0, 1e-13);
        assert_eq!((late, neuron.get("fixed")), ([2.0, 2.0, 4.0], 10.0));
        assert!(neuron.get("outside").is_nan());
    }
}

#[test]
fn a_long_sample_holds_to_its_last_step() {
    let functions =
        [SampledFunction { name: "f".into(), interval_ms: 300_000.0, columns: None, values: vec![0.0, 1.0] }];
    let usage = Usage { dt_ms: DT_MS, size: 1, parameters: &[], functions: &functions, initialised: &[] };
    let text = "before = f(300000 - dt) : 1\nafter = f(300000) : 1";
    let mut neuron = Neuron::of(equations(text).compile(usage).unwrap());
    neuron.run(1);
    assert_eq!([neuron.get("before"), neuron.get("after")], [0.0, 1.0]);
}

#[test]
fn a_condition_keeps_a_neuron_refractory_while_it_holds() {
    let definition = Definition {
        threshold: "v > 0.5".into(),
        refractory: "v > 0".into(),
        update: "v = sin(t)\nbusy += int(not not_refractory)".into(),
        ..equations("v : mV\nbusy : 1")
    };
    let mut neuron = Neuron::new(&definition, &[]);
    assert_eq!(neuron.run(68), [6]);
    assert_eq!(neuron.get("busy"), 26.0);
    assert_eq!(neuron.run(1), [69]);
}

#[test]
fn what_has_an_index_is_repeated_for_each_item() {
    let definition = Definition {
        method: SolverMethod::Euler,
        receptors: vec![("syn[k]".into(), "g[k] += weight".into())],
        ..equations(
            "dg[k]/dt = -g[k]/tau[k] : siemens\nI[k] = g[k]*E[k] : amp\nall = sum(I[k]) + sum(q[j]) : pA",
        )
    };
    let mut neuron =
        Neuron::new(&definition, &[("tau[k]", &[1.0, 0.2]), ("E[k]", &[10.0, 100.0]), ("q[j]", &[])]);
    assert_eq!(neuron.model.receptors, ["syn_1", "syn_2"]);
    let named: Vec<_> =
        neuron.model.recordables.iter().map(|it| format!("{} {}", it.name, it.unit)).collect();
    assert_eq!(named, ["g_1 nS", "g_2 nS", "I_1 pA", "I_2 pA", "all pA"]);
    neuron.step(&[1.0, 2.0]);
    neuron.step(&[]);
    assert_close(neuron.get("all"), 9.0 + 100.0, 1e-13);
}

#[test]
fn only_what_follows_from_the_state_can_be_recorded() {
    let text = "v : mV\nphase = t + v : 1\nI = I_stim + v : pA\nnoise = xi : 1\nrise = v - previous(v) : mV";
    let model = compile(&equations(text), &[]).unwrap();
    assert_eq!(model.recordables.iter().map(|it| &it.name).collect::<Vec<_>>(), ["v", "phase"]);
}

#[test]
fn a_refractory_period_that_changes_is_read_in_each_step() {
    // The spikes are those of Brian 2.9 with the period itself, whose times are those of the step before.
    for reset_within_step in [false, true] {
        let definition = Definition {
            threshold: "True".into(),
            reset: "period += 3".into(),
            refractory: "timestep(period, dt)*dt - dt".into(),
            initial: "period = 2".into(),
            reset_within_step,
            ..equations("dperiod/dt = (2 - period)/5 : ms")
        };
        assert_eq!(Neuron::new(&definition, &[]).run(200), [1, 36, 76, 118, 160], "{reset_within_step}");
    }
}

#[test]
fn input_that_passes_the_threshold_fires_the_neuron_in_its_step() {
    for reset_within_step in [false, true] {
        let definition = Definition {
            threshold: "v > 15".into(),
            reset: "v = 0".into(),
            receptors: vec![("input".into(), "v += weight".into())],
            reset_within_step,
            ..equations("dv/dt = -v/10 : mV")
        };
        let mut neuron = Neuron::new(&definition, &[]);
        assert_eq!([neuron.step(&[15.1]), neuron.step(&[])], [StepOutcome::Fired, StepOutcome::Silent]);
    }
}

#[test]
fn a_receptor_does_nothing_without_a_spike() {
    let receptors = vec![("input".into(), "v += weight/inputs".into())];
    let mut neuron = Neuron::new(&Definition { receptors, ..equations("v : mV; inputs : 1") }, &[]);
    assert_eq!((neuron.step(&[]), neuron.get("v")), (StepOutcome::Silent, 0.0));
}
