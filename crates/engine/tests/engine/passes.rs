//! Synapses that act on a clock. `tests/package/test_passes.py` checks what they compute.

use std::sync::Arc;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use ranvier_engine::Config;
use ranvier_model::arbitrary;
use serde_json::json;

use crate::ensemble::{Member, Record, run_alone};
use crate::invariance::{run_in_legs, split};
use crate::{network, with};

proptest! {
    #![proptest_config(ProptestConfig::with_cases(40))]
    #[test]
    fn any_split_and_any_restart_give_the_same_passes(
        model in arbitrary::clocked_model(),
        seed: u64,
        legs in vec((any::<Index>(), split()), 1..4),
    ) {
        let network = Arc::new(model.check().unwrap());
        let steps = network.round_to_steps(60.0);
        run_in_legs(&network, seed, &legs, steps).assert_same(&run_alone(&network, seed, steps), "shared");
    }
}

/// With a delay of 0 the pass takes the synapses half a step beyond the time of a saved state. The assignments are events at that
/// very time, and the second also gives each synapse the variables that its neurons have held.
#[test]
fn no_event_is_lost_or_repeated_at_any_cut_between_passes() {
    let assignments = Vec::from_iter((1..300).map(|step| {
        json!({"time": f64::from(step) / 10.0, "variable": if step < 150 { "x" } else { "post" }, "factor": 1})
    }));
    for keys in [json!({"delay": 0}), json!({"delay": 0.3, "axonal_delay": 0.3}), json!({"delay": 0.3})] {
        for (decay, target) in [("dx/dt = -x/(5*ms) : 1", "iaf_psc_exp"), ("x : 1", "iaf_psc_delta")] {
            let run_with = |assignments: &[serde_json::Value]| {
                network(json!({
                    "synapse_models": {"counting": {
                        "equations": format!("w : 1; {decay}; post : 1; I_stim_post = w*pA + x*pA : pA (summed)"),
                        "on_pre": "x += 1", "on_post": "w += 1; post += 1",
                        "periodic": {"every": 0.7, "statements": "x /= 1 + sum(x)/99"}}},
                    "populations": [
                        {"name": "in", "size": 9, "model": "poisson_source", "params": {"rate": 600}},
                        {"name": "out", "size": 5, "model": target, "params": {"I_e": 9000, "t_ref": 0.2}}],
                    "projections": [with(json!({"source": "in", "target": "out", "rule": "all_to_all", "weight": 0,
                        "synapse_model": "counting", "assignments": assignments}), keys.clone())]}))
            };
            let network = run_with(&assignments);
            let (member, whole) = ([Member::sole(&network, Config::default())], run_alone(&network, 3, 300));
            let resumed =
                (1..=300).fold(Record::default(), |it, step| it.continued(&network, 3, &member, step));
            resumed.assert_same(&whole, "resumed");
            let weights =
                |run: &Record| run.states[1].column("projections.0.weights").unwrap().values.clone();
            assert!(weights(&whole) == weights(&run_alone(&run_with(&[]), 3, 300)), "{keys} with {decay}");
            assert!(f64::from_le_bytes(weights(&whole)[..8].try_into().unwrap()) > 20.0);
        }
    }
}
