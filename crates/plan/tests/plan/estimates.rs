//! Mean-field rates, against simulations and exact results.

use ranvier_plan::Costs;
use serde_json::json;

use crate::fixtures::{checked, example};

fn assert_near(estimated_hz: &[f64], true_hz: &[f64], tolerance: f64) {
    let near = |(estimate, truth): (&f64, &f64)| (estimate - truth).abs() <= tolerance * truth;
    assert!(estimated_hz.iter().zip(true_hz).all(near), "{estimated_hz:?} against {true_hz:?}");
}

#[test]
fn the_microcircuit_is_near_nest() {
    let nest_hz = [0.906, 2.978, 4.390, 5.873, 7.641, 8.637, 1.109, 7.837];
    assert_near(&Costs::estimate(&example("microcircuit")).rates_hz, &nest_hz, 0.2);
}

#[test]
fn the_busy_area_is_found() {
    let true_hz: Vec<f64> = (0..64).map(|population| if population / 2 == 7 { 39.0 } else { 2.15 }).collect();
    for name in ["halvard-small", "halvard-medium", "halvard-full"] {
        assert_near(&Costs::estimate(&example(name)).rates_hz, &true_hz, 0.15);
    }
}

#[test]
fn silent_regular_runaway_and_source_populations_are_right() {
    let driven = |name, t_ref| json!({"name": name, "size": 100, "model": "iaf_psc_delta", "params": {"I_e": 750, "t_ref": t_ref}});
    let network = checked(&json!({
        "name": "extremes", "dt": 0.1,
        "populations": [
            {"name": "silent", "size": 1, "model": "iaf_psc_alpha"},
            driven("regular", 2),
            driven("runaway", 0),
            {"name": "noise", "size": 5, "model": "poisson_source", "params": {"rate": 30, "stop": 1000}},
            {"name": "script", "size": 2, "model": "spike_source", "params": {"times": [[1, 2, 3, 4], []]}},
        ],
        "projections": [{"source": "runaway", "target": "runaway", "rule": "all_to_all", "weight": 5, "delay": 1}],
    }));
    // 750 pA would take the membrane twice as far as the threshold.
    let regular_hz = 1000.0 / (2.0 + 10.0 * 2f64.ln());
    assert_near(&Costs::estimate(&network).rates_hz, &[0.0, regular_hz, 10_000.0, 15.0, 1.0], 0.01);
}

/// The average neuron of the first four would never fire. The true rates are those of runs of 2 s.
#[test]
fn input_that_differs_by_neuron_or_in_time_is_counted() {
    let neurons =
        |name, current| json!({"name": name, "size": 1000, "model": "iaf_psc_exp", "currents": [current]});
    let network = checked(&json!({"populations": [
        neurons("slice", json!({"amplitude": 750, "neurons": {"stop": 250}})),
        neurons("every fourth", json!({"amplitude": 750, "neurons": {"step": 4}})),
        neurons("ramp", json!({"amplitude": Vec::from_iter((0..1000).map(|neuron| 0.7 * f64::from(neuron)))})),
        neurons("sine", json!({"amplitude": {"sine": {"offset": 300, "amplitude": 300, "frequency": 2}}})),
        neurons("noise", json!({"amplitude": 340, "noise": {"ornstein_uhlenbeck": {"std": 200, "tau": 1}}})),
        {"name": "gamma", "size": 9, "model": "gamma_source", "params": {"rate": {"uniform": {"min": 0, "max": 40}}, "order": 2}},
    ]}));
    assert_near(&Costs::estimate(&network).rates_hz, &[27.8, 27.8, 31.9, 28.0, 21.8, 20.0], 0.2);
}
