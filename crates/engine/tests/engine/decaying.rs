//! Synapses that read their targets' decaying variables, which the engine computes again instead of keeping each step.

use std::sync::Arc;

use ranvier_engine::Config;
use ranvier_model::{Dynamics, Network};
use ranvier_simd::Instructions;
use serde_json::json;

use crate::ensemble::{Member, Origin, Record, run_alone};
use crate::network;

/// If the traces are `touched` by a statement that changes nothing, the engine has to copy them in each step.
fn reading_traces(method: &str, tau_ms: f64, are_touched: bool) -> Arc<Network> {
    let input = if are_touched { "g += weight; fast = fast; slow = slow" } else { "g += weight" };
    let projection = |delay| json!({"source": "A", "target": "A", "rule": {"fixed_indegree": 40}, "weight": 0.002, "delay": delay, "synapse_model": "rule"});
    let network = network(json!({
        "neuron_models": {"cell": {
            "equations": "dv/dt = (g - v)/5 : 1\ndg/dt = -g/3 : 1\ndfast/dt = -fast/tau : 1\ndslow/dt = -slow/90 : 1",
            "receptors": {"positive": input, "negative": "g += weight"}, "threshold": "v > 1", "reset": "v = 0; fast += 1; slow += 0.1*fast",
            "params": {"tau": tau_ms}, "initial": "slow = rand()", "method": method}},
        "synapse_models": {"rule": {
            "equations": "w : 1\nseen : 1\nall_seen : 1", "on_pre": "seen = fast_post; all_seen += fast_post + slow_post", "on_post": "w += 1e-6*slow_post",
            "post_delays": "slow_post = 0.3*ms", "weights": {"min": 0, "max": 0.2}}},
        "populations": [{"name": "A", "size": 150, "model": "cell", "poisson": [{"rate": 40, "weight": 40}],
            "assignments": [{"time": 20.3, "variable": "fast", "value": 7, "neurons": [3, 70]},
                {"time": 33.1, "variable": "slow", "value": 1e-60}]}],
        "projections": [projection(json!(0.1)), projection(json!(4.3)), projection(json!({"uniform": {"min": 0.2, "max": 3}}))]}));
    let Dynamics::Equations(model) = &network.populations[0].dynamics else { unreachable!() };
    let decays = Vec::from_iter(model.compiled.decays.iter().map(Option::is_some));
    assert_eq!(decays, [false, false, !are_touched, !are_touched], "{method}");
    network
}

#[test]
fn traces_that_are_computed_again_have_the_bits_of_copied_ones() {
    for method in ["euler", "exact", "exponential_euler"] {
        let copied = run_alone(&reading_traces(method, 7.0, true), 1, 900);
        // Some neurons fire several times between two copies.
        let repeats = |it: &ranvier_model::Spike| {
            copied
                .spikes
                .iter()
                .any(|other| other.neuron == it.neuron && (1..4).contains(&other.step.wrapping_sub(it.step)))
        };
        assert!(copied.spikes.iter().any(repeats), "{method}");
        let network = reading_traces(method, 7.0, false);
        for instructions in [Instructions::Best, Instructions::Avx2, Instructions::Portable] {
            let member = [Member::sole(&network, Config { instructions, ..Config::default() })];
            Record::default().continued(&network, 1, &member, 900).assert_same(&copied, method);
        }
    }
}

#[test]
fn they_keep_those_bits_across_restarts_and_changes_of_the_time_constant() {
    let run = |are_touched| {
        let legs = [
            (7.0, Origin::Built, 150, 101),
            (7.0, Origin::Built, 61, 260),
            (2.0, Origin::Reassigned, 61, 365),
            (2.0, Origin::RolledBack, 61, 371),
            (9.0, Origin::Reassigned, 20, 600),
        ];
        legs.into_iter().fold(Record::default(), |record, (tau_ms, origin, cut, until)| {
            let network = reading_traces("euler", tau_ms, are_touched);
            let sole = Member { origin, ..Member::sole(&network, Config::default()) };
            let shares = [0..cut, cut..150].into_iter().filter(|it| !it.is_empty());
            let members = Vec::from_iter(shares.map(|it| Member { owned: vec![it], ..sole.clone() }));
            record.continued(&network, 2, &members, until)
        })
    };
    run(false).assert_same(&run(true), "in legs");
}
