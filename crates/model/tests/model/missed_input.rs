//! Input that would never act: because its time is past, or because no step begins while it holds.

use ranvier_model::{Model, ModelError, Network};
use serde_json::{Value as Json, json};

fn network(keys: &Json) -> Result<Network, ModelError> {
    let mut population = json!({"name": "n", "size": 4, "model": "iaf_psc_exp"});
    population.as_object_mut().unwrap().extend(keys.as_object().unwrap().clone());
    let own =
        json!({"equations": "dv/dt = I(t) - v/10 : 1", "params": {"I": {"values": [0], "interval": 20}}});
    Model::from_tree(json!({"populations": [population], "neuron_models": {"own": own}}))?.check()
}

/// What is said of a population with the keys `new`, which goes on from one with the keys `old` at 100 ms.
fn missed(old: &Json, new: &Json) -> Option<String> {
    network(new).unwrap().missed_assignment(&network(old).unwrap(), 1000)
}

fn source(params: Json) -> Json {
    json!({"model": "poisson_source", "params": params})
}

#[test]
fn a_stimulus_that_is_new_only_in_the_past_is_reported() {
    let pulse = json!({"amplitude": 1000, "start": 10, "stop": 100});
    let noise = json!({"noise": {"gaussian": {"std": 5, "interval": 1}}, "stop": 60});
    let samples =
        |values: &[f64]| json!({"model": "own", "params": {"I": {"values": values, "interval": 20}}});
    let steady = source(json!({"rate": 5}));
    for (old, new, place) in [
        (json!({}), json!({"currents": [pulse]}), "currents.0"),
        (json!({"currents": [pulse]}), json!({"currents": [pulse, pulse]}), "currents.1"),
        (
            json!({"currents": [pulse]}),
            json!({"currents": [{"amplitude": 7, "start": 10, "stop": 100}]}),
            "currents.0",
        ),
        (json!({}), json!({"currents": [noise]}), "currents.0"),
        (json!({}), json!({"currents": [{"amplitude": {"interval": 1, "values": [3, 4]}}]}), "currents.0"),
        (
            json!({}),
            json!({"poisson": [{"rate": {"times": [10, 60], "values": [9, 0]}, "weight": 1}]}),
            "poisson.0",
        ),
        (steady.clone(), source(json!({"rate": 50, "start": 10, "stop": 60})), "params.rate"),
        (steady, source(json!({"rate": {"times": [0, 10, 60], "values": [5, 50, 5]}})), "params.rate"),
        (samples(&[0.0]), samples(&[0.0, 1.0, 0.0]), "params.I"),
    ] {
        let expected = format!(
            "populations.n.{place} is new only before 100 ms, which is past; give it a time of 100 ms or later, or start from time 0"
        );
        assert_eq!(missed(&old, &new), Some(expected), "{new}");
    }
}

#[test]
fn a_stimulus_may_be_ended_removed_or_changed_from_now_on() {
    let [pulse, other] = [1000, 5].map(|pa| json!({"amplitude": pa, "start": 10, "stop": 60}));
    let currents = |entries: Json| json!({"currents": entries});
    for (old, new) in [
        (currents(json!([pulse])), currents(json!([pulse, {"amplitude": 1, "stop": 100.1}]))),
        (currents(json!([pulse, other])), currents(json!([other]))),
        (currents(json!([{"amplitude": 5}])), currents(json!([{"amplitude": 5, "stop": 100}]))),
        (currents(json!([{"amplitude": 5}])), currents(json!([{"amplitude": 5, "start": 50}]))),
        (currents(json!([{"amplitude": 5}])), currents(json!([{"amplitude": 6}]))),
        (source(json!({"rate": 5})), source(json!({"rate": 0}))),
        (source(json!({"rate": 5})), source(json!({"rate": 9}))),
    ] {
        assert_eq!(missed(&old, &new), None, "{new}");
    }
}

#[test]
fn a_value_that_would_hold_for_no_step_is_refused() {
    let refusal = |current: Json| network(&json!({"currents": [current]})).err().map(|error| error.problem);
    let schedule =
        |times: &[f64], values: &[f64]| refusal(json!({"amplitude": {"times": times, "values": values}}));
    let lost = "no step begins between 0.05 ms and the next time, so this value would never act";
    assert_eq!(schedule(&[0.0, 0.05, 0.1, 0.15], &[1.0, 0.0, 1.0, 0.0]).as_deref(), Some(lost));
    assert_eq!(schedule(&[0.05, 0.06, 0.07], &[3.0, 3.0, 1.0]).as_deref(), Some(lost));
    assert_eq!(schedule(&[0.05, 0.15, 0.25], &[1.0, 0.0, 1.0]), None);
    assert_eq!(schedule(&[0.0, 0.05, 0.1], &[1.0, 1.0, 2.0]), None);
    let short = "no step begins from 10.01 to 10.06 ms, so this would never act";
    assert_eq!(refusal(json!({"amplitude": 5, "start": 10.01, "stop": 10.06})).as_deref(), Some(short));
    assert_eq!(refusal(json!({"amplitude": 5, "start": 10, "stop": 10})), None);
}
