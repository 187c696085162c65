//! Numbers that are written with their units, and the other things that a model from Brian 2 brings.

use expect_test::expect_file;
use ranvier_equations::SolverMethod;
use ranvier_model::{Continuation, Dynamics, Model, ModelError};
use serde_json::json;

const MODEL: &str = r#"
[neuron_models.own]
equations = """
dv/dt = (E_L - v + R*drive(t))/tau : volt
R : ohm (constant)
rate : Hz
common : 1 (shared)
"""
params = { E_L = "-70*mV", tau = "0.01*second", gain = 1, drive = { interval = 1, values = ["1*nA", "0.5*nA"] } }
receptors.input = "v += weight*gain"
threshold = "rand() < rate*dt"

[[populations]]
name = "own"
size = 2
model = "own"

[[populations]]
name = "iaf"
size = 2
model = "iaf_psc_exp"
poisson = [{ rate = 100, weight = 1 }]
currents = [{ amplitude = 1 }]

[[populations]]
name = "adex"
size = 2
model = "aeif_cond_alpha"

[[projections]]
source = "own"
target = "adex"
rule = "one_to_one"
weight = 1
delay = 1
"#;

fn edited(overrides: &str) -> Result<Model, ModelError> {
    let mut model = Model::from_toml(MODEL)?;
    overrides.split_terminator(" & ").try_for_each(|assignment| model.set(assignment))?;
    Ok(model)
}

#[test]
fn a_number_with_a_unit_means_the_same_as_the_plain_one() {
    let cases = [
        ("populations.own.params.E_L", "-0.0651*volt", "-65.1"),
        ("populations.own.params.R", r#"["70*Mohm", "1e8 Ohm"]"#, "[0.07, 0.1]"),
        (
            "populations.own.params.drive",
            r#"{"interval": "2000*us", "values": ["1.1*nA"]}"#,
            r#"{"interval": 2, "values": ["1100*pA"]}"#,
        ),
        (
            "populations.own.initial.v",
            r#"{"normal": {"mean": "-0.06*V", "std": "2*mV"}}"#,
            r#"{"normal": {"mean": -60, "std": 2}}"#,
        ),
        ("populations.iaf.params.C_m", "0.2*nF", "200"),
        ("populations.iaf.initial.V_m", "-0.06*volt", "-60"),
        (
            "populations.iaf.poisson.0.rate",
            r#"{"sine": {"amplitude": "2*kHz", "frequency": "0.1/ms"}}"#,
            r#"{"sine": {"amplitude": 2000, "frequency": 100}}"#,
        ),
        ("populations.iaf.poisson.0.weight", "-0.3*nA", "-300"),
        (
            "populations.iaf.currents.0.amplitude",
            r#"{"times": ["1*s"], "values": ["1*nA"]}"#,
            r#"{"times": [1000], "values": [1000]}"#,
        ),
        ("populations.adex.params.a", "0.004*uS", "4"),
        (
            "projections.0.weight",
            r#"{"lognormal": {"mean": 0, "std": 1, "scale": "2*uS"}}"#,
            r#"{"lognormal": {"mean": 0, "std": 1, "scale": 2000}}"#,
        ),
        ("projections.0.delay", "1500*us", "1.5"),
        (
            "populations.own.assignments",
            r#"[{"time": 1, "variable": "v", "value": ["-0.06*volt", "-50*mV"]}]"#,
            r#"[{"time": 1, "variable": "v", "value": [-60, -50]}]"#,
        ),
        (
            "populations.iaf.assignments",
            r#"[{"time": 1, "variable": "I_syn_ex", "value": "2*nA"}]"#,
            r#"[{"time": 1, "variable": "I_syn_ex", "value": 2000}]"#,
        ),
    ];
    for (path, with_unit, plain) in cases {
        let [with_unit, plain] = [with_unit, plain].map(|value| edited(&format!("{path}={value}")).unwrap());
        assert_eq!(with_unit.check().unwrap(), plain.check().unwrap(), "{path}");
    }
}

#[test]
fn a_later_value_needs_a_unit_where_an_initial_one_does() {
    let model =
        edited(r#"populations.own.assignments=[{"time": 1, "variable": "rate", "value": 5}]"#).unwrap();
    assert!(model.check().unwrap_err().to_string().contains("not clear in which unit 5 is"));
}

#[test]
fn draws_need_a_unit_where_a_number_does() {
    for drawn in [json!({"lognormal": {"mean": 1, "std": 1}}), json!({"gamma": {"shape": 2, "max": "9*kHz"}})]
    {
        let model = edited(&format!("populations.own.initial.rate={drawn}")).unwrap();
        assert!(model.check().unwrap_err().to_string().contains("not clear in which unit these draws are"));
        assert!(model.check_for_reading().is_ok() && model.check_populations().is_ok());
    }
    let scaled = json!({"lognormal": {"mean": 1, "std": 1, "scale": "1*Hz"}});
    assert!(edited(&format!("populations.own.initial.rate={scaled}")).unwrap().check().is_ok());
}

#[test]
fn a_weight_needs_a_unit_where_the_variable_that_it_is_added_to_does() {
    let check = |unit: &str, statement: &str, weight: &str| {
        let own = json!({"equations": format!("rate : {unit}"), "receptors": {"input": statement}});
        edited(&format!("neuron_models.own={own} & projections.0.target=own & projections.0.{weight}"))?
            .check()
    };
    let partly_plain = r#"weight={"uniform": {"min": 1, "max": "5000*Hz"}}"#;
    let learning = "weight=5*Hz & projections.0.synapse_model=stdp_synapse & projections.0.params.Wmax=10";
    for unit in ["Hz", "hertz", "1/second"] {
        for weight in ["weight=5", partly_plain, learning] {
            let refusal = check(unit, "rate += weight", weight).unwrap_err().to_string();
            assert!(refusal.contains("not clear in which unit"), "{unit}, {weight}: {refusal}");
        }
        assert!(check(unit, "rate += weight", "weight=5*Hz").is_ok());
        assert!(check(unit, "rate += weight*Hz", "weight=5").is_ok());
    }
    assert!(check("kHz", "rate += weight", "weight=5").is_ok());
}

#[test]
fn the_bound_of_a_weight_may_have_its_unit() {
    let bounded = |bound| {
        let learning = "projections.0.weight=1*nS & projections.0.synapse_model=stdp_synapse";
        edited(&format!("{learning} & projections.0.params.Wmax={bound}"))?.check()
    };
    assert_eq!(bounded("0.02*uS").unwrap(), bounded("20").unwrap());
    assert!(bounded("20*pA").unwrap_err().to_string().contains("has to be in nS"));
}

#[test]
fn synapses_learn_with_the_tau_minus_that_their_target_has_by_default() {
    let mut model =
        Model::from_toml(&MODEL.replace("gain = 1,", r#"gain = 1, tau_minus = "0.03*second","#)).unwrap();
    let mut tau_minus_after = |change| {
        model.set(change).unwrap();
        model.check().unwrap().projections[0].trace_rule().unwrap().tau_minus_ms
    };
    assert_eq!(tau_minus_after("projections.0.synapse_model=stdp_synapse"), 20.0);
    assert_eq!(tau_minus_after("projections.0.target=own"), 30.0);
    assert_eq!(tau_minus_after("populations.own.params.tau_minus=5*ms"), 5.0);
}

#[test]
fn each_parameter_and_weight_of_the_library_knows_its_unit() {
    for file in std::fs::read_dir("neuron-models").unwrap().map(|file| file.unwrap().path()) {
        let name = file.file_stem().unwrap().to_str().unwrap();
        let check = |params| {
            Model::from_tree(
                json!({"populations": [{"name": "E", "size": 1, "model": name, "params": params}]}),
            )?
            .check()
        };
        let Dynamics::Equations(model) = &check(json!({})).unwrap().populations[0].dynamics else { panic!() };
        assert!(model.weight_dimensions.iter().all(Option::is_some), "{name}");
        for (parameter, _) in model.params.iter().filter(|(name, _)| name != "gsl_error_tol") {
            let params = match parameter.split_once('.') {
                Some((list, _)) => json!({list: ["1*kelvin"]}),
                None => json!({parameter: "1*kelvin"}),
            };
            let refusal = check(params).unwrap_err().to_string();
            assert!(
                refusal.contains("is in K, but this has to be") || refusal.contains("true or false"),
                "{name}: {refusal}"
            );
        }
    }
}

#[test]
fn a_population_may_choose_another_method_but_not_for_a_continuation() {
    let model = edited("populations.adex.method=euler & populations.iaf.method=exact").unwrap();
    let Dynamics::Equations(adex) = &model.check().unwrap().populations[2].dynamics else { panic!() };
    assert_eq!(
        (adex.definition.method, adex.compiled.step.substep().is_some()),
        (SolverMethod::Euler, false)
    );
    assert!(model.may_continue(&edited("").unwrap(), Continuation::Fork).is_err());
}

#[test]
fn other_samples_make_another_model_that_may_continue_this_one() {
    let (parent, child) =
        (edited("").unwrap(), edited("neuron_models.own.params.drive.values.1=0.6*nA").unwrap());
    assert_eq!(child.differences(&parent).len(), 1);
    assert!(child.may_continue(&parent, Continuation::Fork).is_ok());
}

#[test]
fn a_new_function_of_time_hides_no_other_difference() {
    let with_function = MODEL.replace("gain = 1,", "gain = 1, unused = { interval = 1, values = [0] },");
    let mut other = Model::from_toml(&with_function).unwrap();
    other.set("populations.own.initial.v=-60").unwrap();
    assert!(other.may_continue(&edited("").unwrap(), Continuation::Change).is_err());
}

#[test]
fn an_integer_or_a_boolean_is_only_assigned_what_it_can_hold() {
    let check = |kind: &str, value: &str| {
        let own = json!({"equations": format!("x : {kind}")});
        let assignment = format!(r#"{{"time": 1, "variable": "x", "value": {value}}}"#);
        edited(&format!("neuron_models.own={own} & populations.own.assignments=[{assignment}]"))?.check()
    };
    let drawn = r#"{"uniform": {"min": 0, "max": 1}}"#;
    for (kind, value) in [("integer", "[1, 2.5]"), ("integer", drawn), ("boolean", "2"), ("boolean", drawn)] {
        let refusal = check(kind, value).unwrap_err().to_string();
        assert!(refusal.contains(&format!("x is declared as {kind}")), "{refusal}");
    }
    assert!(check("integer", "[-3, 7]").is_ok() && check("boolean", "[0, 1]").is_ok());
}

#[test]
fn the_results_of_a_model_with_wrong_dimensions_can_still_be_read() {
    let model = edited(r#"neuron_models.own={"equations": "dv/dt = -v : mV"}"#).unwrap();
    assert!(model.check().is_err() && model.check_for_reading().is_ok());
}

#[test]
fn mistakes_get_their_place_and_their_fix() {
    let mistakes = [
        "neuron_models.own.params.tau=10*mV",
        "neuron_models.own.threshold=rand() < rate",
        r#"neuron_models.own={"equations": "dv/dt = -v/10*a/b : mV\nw = a - b*v : 1", "params": {"a": 1, "b": 1}} & populations.own.params={"a": "1*ms", "b": "1*ms"}"#,
        "populations.own.params.tau=20",
        "populations.own.params.tau=20*mV",
        "populations.own.params.tau=20ms",
        "populations.own.params.tau=20*ms + 1*ms",
        "populations.own.params.tau=20*msec",
        "populations.own.params.R=1*nS",
        "populations.own.initial.rate=5",
        "populations.own.initial.common=[1, 2]",
        "populations.own.params.drive=1",
        r#"populations.own.params.drive={"interval": 1, "values": [["1*nA"], ["1*nA", "2*nA"]]}"#,
        r#"populations.own.params.drive={"interval": 1, "values": [["1*nA"]]}"#,
        "populations.iaf.params.tau_m=1*Hz",
        "populations.iaf.poisson.0.weight=1*mV",
        "populations.iaf.size=2*ms",
        "projections.0.weight=1*nA",
        r#"projections.0.weight={"uniform": {"min": "1*nS", "max": "2*nA"}}"#,
        "populations.iaf.method=euler",
        "populations.adex.method=exact",
        "populations.adex.method=milstein",
        "populations.adex.model=izhikevich & populations.adex.method=rk4",
    ];
    let explain = |change: &&str| {
        format!("{change}\n{}\n\n", edited(change).and_then(|model| model.check()).expect_err(change))
    };
    expect_file!["units.txt"].assert_eq(&mistakes.iter().map(explain).collect::<String>());
}
