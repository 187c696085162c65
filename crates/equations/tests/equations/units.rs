//! Units, and the check of dimensions.

use expect_test::expect;
use ranvier_equations::{Definition, Dimension, KnownUnits, Quantity};

use crate::{Neuron, compile, equations};

fn held(text: &str) -> String {
    let quantity = Quantity::parse(text).unwrap_or_else(|error| panic!("{error}"));
    format!("{} {}", quantity.held(), quantity.unit.dimension)
}

#[test]
fn a_quantity_is_converted_without_rounding() {
    let cases = [
        ("1.1*nA", "1100 pA"),
        ("-0.07 V", "-70 mV"),
        ("10*Hz", "0.01 kHz"),
        ("1/(4*msecond)", "0.25 kHz"),
        ("3*Mohm", "0.003 Gohm"),
        ("120*mS/cm2", "1.2 nS/um**2"),
        ("1*ufarad*cm**-2", "0.01 pF/um**2"),
        ("2 m^2 kg s^-3 A^-1", "2000 mV"),
        ("5*umole/litre", "0.005 mM"),
        ("4*mV/ms**0.5", "4 mV/ms**0.5"),
        ("2*volt*ampere*second/joule*radian", "2 1"),
        ("1*coulomb/farad", "1000 mV"),
    ];
    for (text, wanted) in cases {
        assert_eq!(held(text), wanted, "{text}");
    }
}

#[test]
fn a_variable_is_labelled_with_the_unit_in_which_it_is_held() {
    let text = "a : Hz\nb : 1/ms\nc : ampere (constant)\nd : radian/second\ne : S/(m^2)\nf : integer\ng : nA (shared)";
    let model = compile(&equations(text), &[]).unwrap();
    let labels = Vec::from_iter(model.recordables.iter().map(|it| it.unit.as_str()));
    assert_eq!(labels, ["kHz", "1/ms", "pA", "kHz", "nS/um**2", "", "pA"]);
}

#[test]
fn a_hint_never_suggests_a_unit_of_another_size() {
    let prefixes = ["", "m", "u", "n", "k", "M", "d", "h", "T", "milli", "micro", "nano", "mega"];
    let misspelt = [
        ("volts", "volt"),
        ("Volt", "volt"),
        ("seconds", "second"),
        ("sec", "second"),
        ("ohms", "ohm"),
        ("simens", "siemens"),
    ];
    let mut hints = 0;
    for (prefix, (wrong, right)) in prefixes.iter().flat_map(|prefix| misspelt.map(|pair| (prefix, pair))) {
        for text in [format!("x : {prefix}{wrong}"), format!("x = {prefix}{wrong} : 1")] {
            let fix = compile(&equations(&text), &[]).expect_err(&text).fix;
            if let Some(meant) = fix.split('"').nth(1) {
                assert_eq!(meant, format!("{prefix}{right}"), "{text}");
                hints += 1;
            }
        }
    }
    assert!(hints >= 50, "{hints}");
    for name in ["mv", "Ms", "nSS", "pf"] {
        assert!(
            !compile(&equations(&format!("x = {name} : 1")), &[]).unwrap_err().fix.contains("mean"),
            "{name}"
        );
    }
}

#[test]
fn a_short_symbol_in_an_expression_is_a_forgotten_parameter() {
    for name in ["V", "s", "Cm", "cm4", "mV2", "kg"] {
        assert!(
            compile(&equations(&format!("x = {name} : 1")), &[])
                .unwrap_err()
                .problem
                .contains("unknown name")
        );
    }
    assert_eq!(Neuron::new(&equations("x = mvolt/um2 * cm : 1"), &[]).get("x"), 1e4);
}

const PARAMETERS: [(&str, Option<Dimension>); 3] =
    [("tau", Some(Dimension::TIME)), ("E", Some(Dimension::VOLTAGE)), ("plain", None)];

fn verdict(definition: &Definition, is_strict: bool) -> String {
    let known = KnownUnits { parameters: &PARAMETERS, is_strict };
    definition.check_dimensions(known).map_or_else(|error| error.to_string(), |()| "fine".to_owned())
}

#[test]
fn a_forgotten_parameter_is_not_the_unit_of_its_name() {
    let verdict_on = |text| verdict(&equations(&format!("dv/dt = {text} : volt\nr : meter\nw : amp")), false);
    for (text, name) in [
        ("(plain*(E - v) + w)/cm", "cm"),
        ("1/cm * (plain*(E - v) + w)", "cm"),
        ("(w + amp*sin(t/tau))/plain", "amp"),
        ("(w + sin(t/tau)*amp)/plain", "amp"),
        ("plain*(camp - 1)", "camp"),
        ("plain*exp(-v/um)", "um"),
    ] {
        assert!(verdict_on(text).contains(&format!("{name:?} is not among the params")), "{text}");
    }
    for text in [
        "w/(1*cm)*plain",
        "w/(plain*uF/cm**2)*plain",
        "plain*(2*ohm*cm)",
        "E/tau*exp(-r/um)",
        "E/tau*(w/amp)",
    ] {
        assert_eq!(verdict_on(text), "fine", "{text}");
    }
}

#[test]
fn dimensions_that_cannot_be_right_are_refused_with_their_line() {
    let leaky = || equations("dv/dt = (E - v)/tau : volt\nw : amp");
    let mistakes = [
        equations("dw/dt = -w/tau : amp\ndv/dt = E - v : volt"),
        equations("dv/dt = (plain - v)/tau/tau : volt"),
        equations("dv/dt = (E - v + w)/tau : volt\nw : amp"),
        equations("I = (E - v) : amp\nv : volt"),
        Definition { threshold: "v > 3*ms".into(), ..leaky() },
        Definition { reset: "v = E\nw += E".into(), ..leaky() },
        Definition { refractory: "E".into(), ..leaky() },
        Definition { receptors: vec![("input".into(), "v += weight; w += weight".into())], ..leaky() },
    ];
    let verdicts = mistakes.map(|definition| {
        assert_eq!(verdict(&definition, true), verdict(&definition, false));
        verdict(&definition, true) + "\n"
    });
    expect![[r#"
        line 2, "dv/dt = E - v : volt": dv/dt is in mV/ms, but this is in mV; divide it by a time, such as a time constant
        line 1, "dv/dt = (plain - v)/tau/tau : volt": dv/dt is in mV/ms, but this is in mV/ms**2; multiply it by a time, or remove a division by one
        line 1, "dv/dt = (E - v + w)/tau : volt": "+" joins something that is in mV and something that is in pA; give both the same unit, and look for a missing factor or bracket
        line 1, "I = (E - v) : amp": I is in pA, but this is in mV; look for a missing factor in nS
        line 1, "v > 3*ms": ">" joins something that is in mV and something that is in ms; give both the same unit, and look for a missing factor or bracket
        line 2, "w += E": "+" joins something that is in pA and something that is in mV; give both the same unit, and look for a missing factor or bracket
        line 1, "E": the refractory period is in ms, but this is in mV; look for a missing factor in ms/mV
        line 1, "v += weight; w += weight": "+" joins something that is in pA and something that is in mV; give both the same unit, and look for a missing factor or bracket
    "#]].assert_eq(&verdicts.concat());
}

#[test]
fn plain_numbers_have_whichever_unit_fits_unless_the_rules_are_strict() {
    let only_if_lenient = [
        "dv/dt = -v/10 : volt",
        "dx/dt = 1 - x : 1",
        "dv/dt = (I_stim - v)/tau : volt",
        "x = exp(-t) : 1",
        "dv/dt = -v/tau + E/tau*xi : volt",
    ];
    for text in only_if_lenient {
        assert_eq!(
            [true, false].map(|is_strict| verdict(&equations(text), is_strict) == "fine"),
            [false, true],
            "{text}"
        );
    }
    let always = [
        "dv/dt = (-70 - v)/tau + E*(2/tau)**.5*xi + plain*v : volt",
        "x = clip(v, 0, inf)/mV * (v > -50 and t < 3) + rand() : 1\nv : volt",
        "dv/dt = (v**2/E if v > 0 else 0*v)/tau : volt",
    ];
    for text in always {
        assert_eq!(
            [true, false].map(|is_strict| verdict(&equations(text), is_strict)),
            ["fine"; 2],
            "{text}"
        );
    }
}

#[test]
fn the_dimensions_of_parameters_and_weights_follow_from_the_equations() {
    let definition = Definition {
        receptors: vec![("input".into(), "h += weight*e/tau".into())],
        ..equations(
            "dv/dt = (g*(E - v) + I)/C : volt\ndg/dt = h - g/tau : siemens\nh : siemens/second\nx = a*b : 1",
        )
    };
    let parameters = ["E", "I", "C", "tau", "a"].map(|name| (name, None));
    let parameters = [&parameters[..], &[("b", None)]].concat();
    let found = definition.dimensions(KnownUnits { parameters: &parameters, is_strict: true }).unwrap();
    let names = found
        .parameters
        .iter()
        .chain(&found.weights)
        .map(|it| it.map_or("?".to_owned(), |it| it.to_string()));
    assert_eq!(Vec::from_iter(names), ["mV", "pA", "pF", "ms", "?", "?", "nS"]);
}
