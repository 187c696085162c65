//! What a run that starts from another's saved state may change: parameters, weights, stimulus and recording.

use ranvier_model::Continuation::{Change, Fork};
use ranvier_model::Model;
use ranvier_model::Relisted;
use serde_json::json;

use crate::{cases, edited};

/// Each change to the circuit, with the start of the reason for which it is refused.
const REFUSED: &str = r#"
dt=0.05
dt is 0.05, not 0.1

projections=[]
the number of projections is 0, not 5

projections.2.source=cue
projections.2 is cue->V1/I, not thalamus->V1/I

projections.2.target=L2.3
projections.2 is thalamus->L2.3, not thalamus->V1/I

projections.0.rule.fixed_indegree=11
projections.V1/E->V1/E.rule is fixed_indegree 11, not fixed_indegree 10

projections.0.rule={"fixed_outdegree": 10}
projections.V1/E->V1/E.rule is fixed_outdegree 10, not fixed_indegree 10

projections.0.allow_autapses=true
projections.V1/E->V1/E.allow_autapses is true, not false

projections.0.allow_multapses=true
projections.V1/E->V1/E.allow_multapses is true, not false

projections.4.delay=1
projections.cue->L2.3.delay is 1, not

populations.thalamus.size=11
populations.thalamus.size is 11, not 10

populations.2.model=iaf_psc_exp
populations.L2.3.model is iaf_psc_exp, not iaf_psc_alpha

populations.thalamus.model=iaf_psc_exp; populations.thalamus.params=null
populations.thalamus.model is iaf_psc_exp, not poisson_source

populations.cue.model=poisson_source; populations.cue.params={"rate": 1}
populations.cue.model is poisson_source, not spike_source

populations.thalamus.model=spike_source; populations.thalamus.params={"times": [[],[],[],[],[],[],[],[],[],[]]}
populations.thalamus.model is spike_source, not poisson_source

populations.*.params.I_e=1; projections.0.stream=9
projections.V1/E->V1/E.stream is 9, not 0
"#;

/// Each change that is allowed. It still makes another model, which differs as said.
const ALLOWED: &str = r#"
populations.L2.3.params.I_e=1
populations.L2.3.params.I_e is 1, not 0

projections.1.weight=1
projections.V1/I->V1/E.weight is 1, not

populations.V1/I.params.refractory_input=false
populations.V1/I.params.refractory_input is false, not true

populations.L2.3.assignments=[{"time": 5, "variable": "V_m", "value": -60}]
populations.L2.3.assignments is V_m = -60 at 5 ms, not none

populations.L2.3.initial.V_m=-60
populations.L2.3.initial.V_m is -60, not -70

populations.L2.3.poisson=[{"rate": 5, "weight": 1}, {"rate": 6, "weight": 2, "start": 3}]
populations.L2.3.poisson is 5 Hz with weight 1 and 6 Hz from 3 ms with weight 2, not none

populations.V1/E.currents=[]
populations.V1/E.currents is none, not 100 pA from 0.3 to 0.7 ms

populations.thalamus.params.rate=1
populations.thalamus.params.rate is 1 Hz from 700 to 710 ms, not 120 Hz from 700 to 710 ms

populations.cue.params.times=[[], [1.1, 0.01, 0.3]]
populations.cue.params.times is 3 spikes

populations.cue.params.times=[[1.2, 0.01, 0.3], []]
populations.cue.params.times is 3 spikes

populations.V1/I.record.spikes=true
populations.V1/I.record.spikes is true, not false

populations.V1/I.record.V_m.neurons=[0, 2]
populations.V1/I.record is V_m of 2 neurons

populations.V1/I.record.V_m.interval=1
populations.V1/I.record is V_m of 2 neurons
"#;

/// Why the model with these overrides may not continue the one with those of `parent`.
fn refusal(overrides: &str, parent: &str) -> String {
    let outcome = edited(overrides).unwrap().may_continue(&edited(parent).unwrap(), Fork);
    outcome.expect_err(overrides).to_string()
}

#[test]
fn a_continuation_keeps_the_circuit() {
    for (overrides, reason) in cases(REFUSED) {
        let refusal = refusal(overrides, "");
        assert!(refusal.contains(reason), "{overrides}: {refusal}");
    }
}

#[test]
fn a_continuation_may_change_every_parameter_of_a_neuron() {
    let parameters = ["C_m", "tau_m", "tau_syn_ex", "tau_syn_in", "t_ref"].map(|name| (name, 7));
    let voltages = [("E_L", -60), ("V_reset", -60), ("V_th", -60), ("V_min", -90)];
    for (name, value) in parameters.into_iter().chain(voltages) {
        let place = format!("populations.L2.3.params.{name}");
        let (child, parent) = (edited(&format!("{place}={value}")).unwrap(), edited("").unwrap());
        assert!(child.differences(&parent)[0].contains(&format!("{place} is {value}, not")));
        assert_eq!(child.may_continue(&parent, Change).unwrap(), Relisted::default());
    }
}

#[test]
fn a_continuation_keeps_the_populations_that_nothing_connects() {
    let named = |names: &[&str]| {
        let each = names.iter().map(|name| format!(r#"{{"name":"{name}","size":1,"model":"iaf_psc_exp"}}"#));
        format!("projections=[]; populations=[{}]", each.collect::<Vec<_>>().join(","))
    };
    let parent = named(&["A", "B"]);
    assert!(refusal(&named(&["A"]), &parent).contains("the number of populations is 1, not 2"));
    assert!(refusal(&named(&["B", "A"]), &parent).contains("populations.0.name is B, not A"));
}

#[test]
fn a_fork_may_change_the_experiment_and_only_a_fork_its_initial_state() {
    let parent = edited("").unwrap();
    for (overrides, difference) in cases(ALLOWED) {
        let child = edited(overrides).unwrap();
        assert_eq!(child.may_continue(&parent, Fork).expect(overrides), Relisted::default());
        let needs_a_fork = overrides.contains("initial");
        assert_eq!(child.may_continue(&parent, Change).is_err(), needs_a_fork, "{overrides}");
        let differences = child.differences(&parent);
        assert!(matches!(&differences[..], [only] if only.starts_with(difference)), "{differences:?}");
    }
}

#[test]
fn a_continuation_keeps_room_for_the_repeated_spikes_that_may_be_in_flight() {
    let repeated = |count: usize| {
        let cue = format!(r#""name":"cue","size":1,"params":{{"times":[{:?}]}}"#, vec![1; count]);
        format!(r#"projections=[]; populations=[{{"model":"spike_source",{cue}}}]"#)
    };
    let refusal = refusal(&repeated(64), &repeated(65));
    assert!(refusal.contains("cue fires 65 spikes from one neuron in one step"), "{refusal}");
    for (child, parent) in [(0, 64), (65, 65), (100, 1)] {
        assert!(
            edited(&repeated(child)).unwrap().may_continue(&edited(&repeated(parent)).unwrap(), Fork).is_ok()
        );
    }
}

#[test]
fn weights_that_learn_are_state_and_cannot_be_set_on_the_way() {
    let learning = |more: &str| {
        edited(&format!("projections.0.synapse_model=stdp_synapse; projections.0.weight=1; {more}")).unwrap()
    };
    let earlier = learning("projections.0.learning=true");
    for (change, is_allowed) in
        [("learning=false", true), ("weight=2", false), (r#"record={"histogram": {}}"#, true)]
    {
        let later = learning(&format!("projections.0.{change}"));
        assert_eq!(later.may_continue(&earlier, Fork).is_ok(), change != "weight=2", "{change}");
        assert_eq!(later.may_continue(&earlier, Change).is_ok(), is_allowed, "{change}");
    }
}

#[test]
fn an_input_that_has_drawn_numbers_keeps_its_place_in_its_list() {
    let with = |list: &str, entries: &[&str]| format!("populations.L2.3.{list}=[{}]", entries.join(","));
    let (pulse, bias) =
        (r#"{"amplitude": 50, "stop": 5}"#, r#"{"amplitude": {"normal": {"mean": 0, "std": 9}}}"#);
    let ending_bias = r#"{"amplitude": {"normal": {"mean": 0, "std": 9}}, "stop": 90}"#;
    let slow = r#"{"noise": {"ornstein_uhlenbeck": {"std": 1, "tau": 100}}}"#;
    let white = r#"{"noise": {"gaussian": {"std": 1, "interval": 1}}}"#;
    let (plain, drawn) =
        (r#"{"rate": 5, "weight": 1}"#, r#"{"rate": 5, "weight": {"uniform": {"min": 0, "max": 1}}}"#);
    let table: [(&str, &[&str], &[&str], bool); 10] = [
        ("currents", &[pulse, bias], &[bias], true),
        ("currents", &[pulse, bias], &[ending_bias], true),
        ("currents", &[ending_bias, bias], &[bias], true),
        ("currents", &[bias], &[pulse, bias], true),
        ("currents", &[pulse, slow], &[slow], true),
        ("poisson", &[plain, drawn], &[drawn], true),
        ("currents", &[bias, pulse], &[ending_bias], false),
        ("currents", &[bias], &[bias, ending_bias], false),
        ("currents", &[pulse, white], &[white], false),
        ("poisson", &[drawn, plain], &[plain], false),
    ];
    for (list, before, after, is_refused) in table {
        let outcome =
            edited(&with(list, after)).unwrap().may_continue(&edited(&with(list, before)).unwrap(), Change);
        assert_eq!(
            outcome.is_err_and(|it| it.to_string().contains("has moved")),
            is_refused,
            "{before:?} to {after:?}"
        );
    }
}

#[test]
fn a_refractory_source_goes_on_only_where_it_keeps_its_rate() {
    let source = |params: &str| {
        let population =
            format!(r#"{{"name":"R","size":9,"model":"refractory_source","params":{{{params}}}}}"#);
        edited(&format!("projections=[]; populations=[{population}]")).unwrap().check().unwrap()
    };
    let paused = r#""dead_time": 10, "rate": {"times": [0, 15], "values": [90, 0]}"#;
    let steady = r#""dead_time": 10, "rate": 90"#;
    for (before, after, is_missed) in [
        (paused, steady, false),
        (steady, r#""dead_time": 2, "rate": 90"#, false),
        (steady, r#""dead_time": 1, "rate": 500"#, true),
        (steady, r#""dead_time": 1, "rate": 500, "start": 30"#, false),
        (steady, r#""dead_time": 1, "rate": {"uniform": {"min": 0, "max": 500}}"#, true),
        (r#""dead_time": 1, "rate": 900"#, steady, false),
    ] {
        let past = Vec::from_iter(source(before).source_stages(0..200));
        assert_eq!(source(after).missed_rate(&past, 200).is_some(), is_missed, "{before} to {after}");
    }
}

#[test]
fn a_weight_of_all_pairs_may_be_a_formula_in_one_run_and_a_number_in_the_next() {
    let sheet = |weight: &str, delay: &str| {
        let population = r#"{"name":"E","size":9,"model":"iaf_psc_exp","positions":{"extent":[1,1]}}"#;
        let projection =
            format!(r#"{{"source":"E","target":"E","rule":"all_to_all","weight":{weight},"delay":{delay}}}"#);
        edited(&format!("projections=[{projection}]; populations=[{population}]")).unwrap()
    };
    // Drawn delays would be others.
    for (delay, is_allowed) in
        [("1", true), (r#""1 + distance""#, true), (r#"{"uniform":{"min":1,"max":2}}"#, false)]
    {
        let (formula, number) = (sheet(r#""5 * exp(-distance)""#, delay), sheet("5", delay));
        assert_eq!(number.may_continue(&formula, Change).is_ok(), is_allowed, "{delay}");
        assert_eq!(formula.may_continue(&number, Change).is_ok(), is_allowed, "{delay}");
    }
}

#[test]
fn a_parameter_that_only_initial_reads_counts_as_an_initial_value() {
    let leaky = json!({
        "equations": "dv/dt = (rest - v)/tau : mV # not tau0\ntau : ms (constant)",
        "params": {"tau0": 10, "rest": 0},
        "initial": "tau = tau0; v = rest",
    });
    let populations = [json!({"name": "E", "size": 1, "model": "leaky"})];
    let earlier =
        Model::from_tree(json!({"neuron_models": {"leaky": leaky}, "populations": populations})).unwrap();
    for (name, is_initial) in [("tau0", true), ("rest", false)] {
        let mut model = earlier.clone();
        model.set(&format!("populations.E.params.{name}=5")).unwrap();
        assert_eq!(model.may_continue(&earlier, Change).is_err(), is_initial);
        assert_eq!(model.other_initial_values(&earlier).unwrap().len(), usize::from(is_initial));
    }
}

#[test]
fn so_does_a_list_or_one_that_is_declared() {
    let leaky = json!({
        "equations": "dv/dt = -v/tau : mV\ntau : ms (constant)\ntau0 : ms (constant)",
        "params": {"tau0": 10},
        "initial": "tau = tau0",
    });
    let populations = [
        json!({"name": "E", "size": 1, "model": "leaky"}),
        json!({"name": "G", "size": 1, "model": "glif_psc"}),
    ];
    let earlier =
        Model::from_tree(json!({"neuron_models": {"leaky": leaky}, "populations": populations})).unwrap();
    for change in ["populations.E.params.tau0=5", "populations.G.params.asc_init=[1, 0]"] {
        let mut model = earlier.clone();
        model.set(change).unwrap();
        assert_eq!(model.other_initial_values(&earlier).unwrap().len(), 1, "{change}");
    }
}

#[test]
fn but_not_one_that_an_equation_reads_where_it_looks_like_a_declaration() {
    for equations in [
        "dv/dt = (u - v)/tau : mV\nu = 1*mV +\n rest : mV",
        "tau : ms (constant); dv/dt = (rest - v)/tau : mV",
    ] {
        let leaky = json!({"equations": equations, "params": {"tau": 10, "rest": 0}, "initial": "v = rest"});
        let populations = [json!({"name": "E", "size": 1, "model": "leaky"})];
        let earlier =
            Model::from_tree(json!({"neuron_models": {"leaky": leaky}, "populations": populations})).unwrap();
        let mut model = earlier.clone();
        model.set("populations.E.params.rest=5").unwrap();
        assert_eq!(model.may_continue(&earlier, Change), Ok(Relisted::default()), "{equations}");
    }
}
