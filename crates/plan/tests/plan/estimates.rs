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
