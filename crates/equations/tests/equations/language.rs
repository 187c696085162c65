//! What the notation means.

use ranvier_equations::{Definition, Method, Outcome};

use crate::{Neuron, assert_close, compile, equations};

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
        ("1.5e1 + .5 + 2.E-1*5", 16.5),
        ("x*nA * 2*Mohm / volt", 0.006),
        ("x*second * 2*Hz + 1*nF/uS", 7.0),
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
fn input_arrives_after_the_equations_and_before_the_threshold() {
    for method in [Method::Euler, Method::Rkf45] {
        let definition = Definition {
            method,
            receptors: vec![("fast".into(), "v += weight".into()), ("slow".into(), "g -= 2*weight".into())],
            threshold: "v > 1".into(),
            reset: "v = 0".into(),
            refractory: "0.2".into(),
            ..equations("dv/dt = g : mV (unless refractory)\ng : 1")
        };
        let mut neuron = Neuron::new(&definition, &[]);
        assert_eq!(neuron.step(&[0.5, 1.0]), Outcome::Silent);
        assert_eq!((neuron.get("v"), neuron.get("g")), (0.5, -2.0));
        let outcomes = [(); 4].map(|()| neuron.step(&[2.0]));
        assert_eq!(outcomes, [Outcome::Fired, Outcome::Silent, Outcome::Silent, Outcome::Fired]);
    }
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
        method: Method::Euler,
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
