//! Neuron models that are made of equations: how a model file uses them, and what it is told when it cannot.

use expect_test::expect_file;
use ranvier_model::{Continuation, Model, ModelError, Receptor};

fn edited(overrides: &str) -> Result<Model, ModelError> {
    let mut model = Model::from_toml(include_str!("equations.toml"))?;
    overrides.split_terminator(" & ").try_for_each(|assignment| model.set(assignment))?;
    Ok(model)
}

#[test]
fn receptors_and_recorded_variables_are_resolved() {
    let network = edited("").unwrap().check().unwrap();
    let receptors: Vec<_> = network.projections.iter().map(|projection| projection.receptor).collect();
    assert_eq!(receptors, [0, 1, 1].map(Receptor::Index));
    assert_eq!(network.recorded_variables(), ["V_m", "g", "g_ex", "w"]);
    let trace = network.populations[0].trace("w").unwrap();
    assert_eq!((&trace.unit[..], &trace.neurons[..]), ("mV", &[9][..]));
    edited("").unwrap().scaled(0.5).unwrap().check().unwrap();
}

#[test]
fn a_pattern_passes_over_the_models_that_lack_a_name() {
    let model = edited(
        "populations.*.params.g_L=20 & populations.*.initial.w=3 & populations.*.record.g_2.neurons=1",
    )
    .unwrap();
    let places: Vec<_> = model
        .differences(&edited("").unwrap())
        .iter()
        .map(|line| line.split(' ').next().unwrap().to_owned())
        .collect();
    let expected =
        ["own.initial.w", "cond.params.g_L", "multi.record", "multi.params.g_L", "multi.initial.w"];
    assert_eq!(places, expected.map(|place| format!("populations.{place}")));
}

#[test]
fn layout_and_the_order_of_parameters_mean_nothing() {
    let respelt = r#"neuron_models.adapting.reset="\n  v=E_L  # back to rest\n  w+=1\n" & neuron_models.adapting.params={"I_e": 0, "E_rev": 0, "E_L": -70, "tau": 10}"#;
    let (model, original) = (edited(respelt).unwrap(), edited("").unwrap());
    assert_eq!(model.differences(&original), [""; 0]);
}

#[test]
fn the_order_of_receptors_never_changes_a_model_in_silence() {
    const SWAP: &str = r#"neuron_models.adapting.receptors={"jump": "v += weight", "ampa": "g += weight"}"#;
    let (by_name, swapped) = (edited("").unwrap(), edited(SWAP).unwrap());
    assert_eq!(swapped.differences(&by_name), [""; 0]);
    assert_eq!(swapped.check().unwrap().projections, by_name.check().unwrap().projections);

    for number in ["populations.own.poisson.0.receptor=1", "projections.0.receptor=1"] {
        let (sorted, swapped) = (edited(number).unwrap(), edited(&format!("{SWAP} & {number}")).unwrap());
        let refusal = swapped.check().unwrap_err().to_string();
        assert!(refusal.ends_with(r#"give its name, as in receptor = "jump""#), "{refusal}");
        assert_eq!(sorted.differences(&swapped).len(), 1);
        sorted.check().unwrap();
        swapped.check_for_reading().unwrap();
    }
}

#[test]
fn a_continuation_keeps_the_equations() {
    let parent = edited("").unwrap();
    let allowed = [
        "populations.*.params.I_e=5",
        "neuron_models.adapting.params.E_L=-60",
        "populations.multi.params.tau_rise.1=3",
        "populations.own.initial.v=0",
        "neuron_models.adapting.initial=v = 0",
        "populations.own.poisson.0.receptor=ampa",
        "populations.own.record.v.neurons=1",
    ];
    for change in allowed {
        let child = edited(change).unwrap();
        assert!(child.may_continue(&parent, Continuation::Fork).is_ok(), "{change}");
        assert!(!child.differences(&parent).is_empty(), "{change}");
    }
    let refused = [
        ("neuron_models.adapting.reset=w += 2", r#"own.model.reset is "w+=2", not "v=E_L;w+=1""#),
        ("neuron_models.adapting.method=euler", "own.model.method is Euler, not Rkf45"),
        ("populations.cond.model=iaf_cond_alpha", "cond.model is iaf_cond_alpha, not iaf_cond_exp"),
        ("projections.0.receptor=jump", "cond->own.receptor is jump, not ampa"),
    ];
    for (change, reason) in refused {
        let refusal =
            edited(change).unwrap().may_continue(&parent, Continuation::Fork).expect_err(change).to_string();
        assert!(refusal.contains(reason), "{refusal}");
    }
}

#[test]
fn mistakes_get_their_place_and_their_fix() {
    let mistakes = [
        "neuron_models.adapting.threshold=v > V_th",
        r#"neuron_models.adapting.reset="v = E_L\nw += tua""#,
        r#"neuron_models.adapting.receptors.ampa=g += 1 & projections.0.weight={"uniform": {"min": 0, "max": 1}}"#,
        "neuron_models.adapting.receptors.ampa=g += 1 & projections.0.weight=0",
        "neuron_models.adapting.receptors.jump=v += weight*(E_rev - v) & projections.0.receptor=jump",
        r#"neuron_models.adapting.receptors={"positive": "g += weight"}"#,
        "neuron_models.adapting.method=rk45",
        "neuron_models.adapting.method=euler & neuron_models.adapting.reset_within_step=true",
        "neuron_models.adapting.threshold=null",
        r#"neuron_models.adapting.params={"tau m": 1}"#,
        r#"neuron_models={"iaf_psc_exp": {"equations": ""}}"#,
        "populations.own.model=adaptin",
        "populations.own.model=iaf_cond_beta",
        "populations.own.params.tua=1",
        r#"populations.own.params={"v": 1}"#,
        r#"populations.cond.params={"tau_Ca": 1}"#,
        r#"populations.own.initial={"V_m": 1}"#,
        r#"populations.own.initial={"tau": 1}"#,
        r#"populations.own.record={"V_m": {"neurons": 1}}"#,
        "populations.cond.params.V_reset=-50",
        r#"populations.cond.params.V_reset={"normal": {"mean": -60, "std": 1}}"#,
        "populations.multi.params.tau_decay=[5, 1]",
        "populations.multi.params.tau_decay=[5, [9, 8, 7, 6, 5, 4, 3, 2, 1, 0]]",
        "populations.multi.params.tau_rise=null",
        "populations.multi.params.tau_rise=1",
        r#"populations.cond.model=parrot_neuron & populations.cond.record=null & populations.cond.currents=[{"amplitude": 1}]"#,
        "populations.cond.model=parrot_neuron & populations.cond.record=null",
        "populations.own.poisson.0.receptor=null",
        "projections.0.receptor=nmda",
        "projections.1.receptor=1",
        "projections.2.receptor=3",
        "projections.2.weight=-1",
        "neuron_models.adapting.receptors=null",
    ];
    let explain = |change: &&str| {
        format!("{change}\n{}\n\n", edited(change).and_then(|model| model.check()).expect_err(change))
    };
    expect_file!["equations.txt"].assert_eq(&mistakes.iter().map(explain).collect::<String>());
}

#[test]
fn the_receptor_and_not_the_sign_of_the_weight_says_whether_a_projection_inhibits() {
    let model = r#"
        [neuron_models.own]
        equations = "dg/dt = -g/(5*ms) : 1\ndv/dt = (0.25 - v - g)/(10*ms) : 1"
        threshold = "v > 1"
        reset = "v = 0"
        receptors = { gaba = "g += weight", jump = "v += weight" }

        [[populations]]
        name = "own"
        size = 10
        model = "own"

        [[populations]]
        name = "multi"
        size = 10
        model = "aeif_cond_beta_multisynapse"
        params = { E_rev = [0, -85, -68], tau_rise = [1, 1, 1], tau_decay = [5, 5, 5] }
    "#;
    let cases = [
        ("own", "\"gaba\"", 0.1, -0.1),
        ("own", "\"jump\"", 0.1, 0.1),
        ("own", "\"jump\"", -0.1, -0.1),
        ("own", "\"jump\"", 5.0, 5.0),
        ("multi", "1", 2.0, 2.0),
        ("multi", "2", 2.0, -2.0),
        // This one raises the potential at rest, but lowers it near the threshold.
        ("multi", "3", 2.0, -2.0),
    ];
    for (target, receptor, weight, excitation) in cases {
        let projection = format!(
            "[[projections]]\nsource = 'own'\ntarget = '{target}'\nrule = 'all_to_all'\ndelay = 1\nreceptor = {receptor}\nweight = {weight}"
        );
        let network = Model::from_toml(&format!("{model}\n{projection}")).unwrap().check().unwrap();
        let excitations = Vec::from_iter(network.connectivity().unwrap().iter().map(|it| it.excitation));
        assert_eq!(excitations, [excitation], "{target}, {receptor}, {weight}");
    }
}
