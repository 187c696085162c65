//! A trial changes what is drawn as time passes, and nothing that is drawn once.

use ranvier_model::Seeds;
use serde_json::json;

use crate::ensemble::run_alone;
use crate::statistics::assert_count;
use crate::{meters, network, with};

fn trial(trial: u32) -> Seeds {
    Seeds { seed: 1, trial }
}

#[test]
fn the_network_is_the_same_in_every_trial() {
    let uniform = |min: f64, max: f64| json!({"uniform": {"min": min, "max": max}});
    let network = network(json!({
        "populations": [{"name": "A", "size": 200, "model": "iaf_psc_exp", "params": {"I_e": uniform(380.0, 500.0)},
            "initial": {"V_m": uniform(-70.0, -55.0)}, "record": {"V_m": {"neurons": 5}}}],
        "projections": [{"source": "A", "target": "A", "rule": {"fixed_indegree": 20},
            "weight": uniform(-50.0, 50.0), "delay": uniform(0.1, 3.0)}],
    }));
    let first = run_alone(&network, 1, 1000);
    assert!(first.spikes.len() > 500);
    run_alone(&network, trial(7), 1000).assert_same(&first, "a network without noise");
}

#[test]
fn sources_are_independent_from_trial_to_trial() {
    let source = json!({"name": "P", "size": 1000, "model": "poisson_source", "params": {"rate": 1000}});
    let network = network(json!({"populations": [source]}));
    let spikes = [0, 1, 2].map(|number| run_alone(&network, trial(number), 1000).spikes);
    for (a, b) in [(0, 1), (0, 2), (1, 2)] {
        let shared = spikes[a].iter().filter(|spike| spikes[b].binary_search(spike).is_ok()).count();
        assert_count("spikes in both trials", shared, 1_000_000, 0.01);
    }
}

#[test]
fn a_drive_has_other_events_and_the_same_weights() {
    let drive = json!({"rate": 1000, "weight": {"uniform": {"min": 1, "max": 2}}});
    let network = network(json!({"populations": [with(meters(100), json!({"poisson": [drive]}))]}));
    let [a, b] = [0, 1].map(|number| run_alone(&network, trial(number), 1000).samples);
    let both = a.iter().zip(&b).filter(|(a, b)| a.value > 0.0 && b.value > 0.0).count();
    assert_count("events in both trials", both, a.len(), (-0.1f64).exp_m1().powi(2));

    // The smallest input that a neuron gets is one event.
    let [a, b] = [a, b].map(|samples| {
        let mut weights = [f64::INFINITY; 100];
        for sample in samples.iter().filter(|sample| sample.value > 0.0) {
            weights[sample.neuron as usize] = sample.value.min(weights[sample.neuron as usize]);
        }
        weights
    });
    assert_eq!(a, b);
}
