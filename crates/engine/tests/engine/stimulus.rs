//! Input that changes in time, within a run and between a run and its fork.

use serde_json::{Value as Json, json};

use crate::ensemble::{Member, assert_same_spikes, run_alone};
use crate::{meters, network, with};

const FORK_STEP: u32 = 1000;

fn circuit(model: &str, stimulus: &Json, source: &Json) -> Json {
    let params = match model {
        "iaf_psc_delta" => json!({"I_e": 300, "refractory_input": true}),
        _ => json!({"I_e": 300, "tau_syn_ex": 0.5, "tau_syn_in": 1.5}),
    };
    let cells = json!({"name": "cells", "size": 300, "model": model, "params": params,
        "record": {"V_m": {"neurons": 20}}});
    let weight = if model == "iaf_psc_delta" { 0.2 } else { 40.0 };
    let wire = |source: &str| {
        json!({"source": source, "target": "cells", "rule": {"fixed_indegree": 5}, "weight": weight,
            "delay": {"uniform": {"min": 0.1, "max": 3}}})
    };
    json!({
        "populations": [with(cells, stimulus.clone()), with(json!({"name": "source", "size": 2}), source.clone())],
        "projections": [wire("cells"), wire("source")],
    })
}

/// Each argument is a stimulus and a source: of the parent, of its fork, and of one run that does both.
fn assert_fork_equals_straight_run(parent: [Json; 2], fork: [Json; 2], straight: [Json; 2]) {
    for model in ["iaf_psc_exp", "iaf_psc_alpha", "iaf_psc_delta"] {
        let [parent, fork, straight] =
            [&parent, &fork, &straight].map(|[stimulus, source]| network(circuit(model, stimulus, source)));
        let member = Member::sole(&fork, Default::default());
        let forked = run_alone(&parent, 1, FORK_STEP).continued(&fork, 1, &[member], 2 * FORK_STEP);
        let expected = run_alone(&straight, 1, 2 * FORK_STEP);
        assert!(expected.spikes.len() > 100);
        assert_same_spikes(&forked.spikes, &expected.spikes, model);
        assert!(forked.samples == expected.samples, "{model}: the voltages differ");
    }
}

fn poisson_source(rate: Json) -> Json {
    json!({"model": "poisson_source", "params": {"rate": rate}})
}

fn switch(before: f64, after: f64) -> Json {
    json!({"times": [0, 100], "values": [before, after]})
}

#[test]
fn a_fork_changes_a_drive_at_the_very_step() {
    let signed = json!({"uniform": {"min": -1, "max": 3}});
    for (before, after, weight) in
        [(8000.0, 12_000.0, json!(2)), (0.0, 9000.0, json!(2)), (9000.0, 0.0, json!(2)), (5e3, 2e4, signed)]
    {
        let of = |rate| [json!({"poisson": [{"rate": rate, "weight": weight}]}), poisson_source(json!(4000))];
        assert_fork_equals_straight_run(of(json!(before)), of(json!(after)), of(switch(before, after)));
    }
}

#[test]
fn a_fork_changes_currents_at_the_very_step() {
    let of = |currents: Json| [json!({"currents": currents}), poisson_source(json!(50))];
    let lasting = json!({"amplitude": 0.1});
    assert_fork_equals_straight_run(
        of(json!([{"amplitude": 200.3}, lasting])),
        of(json!([lasting, {"amplitude": 77.7}, {"amplitude": 40.01}])),
        of(json!([{"amplitude": 40.01, "start": 100}, {"amplitude": 200.3, "stop": 100},
            {"amplitude": 77.7, "start": 100}, lasting])),
    );
}

#[test]
fn a_fork_adds_noise_and_sines_as_if_they_had_been_there() {
    let of = |start: u32, stop: u32| {
        let currents = json!([
            {"amplitude": 90},
            {"noise": {"ornstein_uhlenbeck": {"std": 100, "tau": 5}}, "start": start, "stop": stop},
            {"amplitude": {"sine": {"amplitude": 50, "frequency": 33}}, "neurons": [3, 4, 9], "start": start, "stop": stop},
        ]);
        [json!({"currents": currents}), poisson_source(json!(50))]
    };
    assert_fork_equals_straight_run(of(0, 0), of(0, 200), of(100, 200));
}

#[test]
fn a_fork_changes_sources_at_the_very_step() {
    let steady = || json!({"currents": [{"amplitude": 100}]});
    let of = |rate| [steady(), poisson_source(rate)];
    assert_fork_equals_straight_run(of(json!(10_000)), of(json!(30)), of(switch(10_000.0, 30.0)));
    let of = |times| [steady(), json!({"model": "spike_source", "params": {"times": times}})];
    assert_fork_equals_straight_run(
        of(json!([[99.9, 100, 100.2], [98]])),
        of(json!([[99.5], [100, 100.1]])),
        of(json!([[99.9, 100], [98, 100.1]])),
    );
}

/// Sources that all fire `repeats` times at 1 ms, onto one meter with a delay of 2 ms.
fn volley(repeats: usize, weight: &Json) -> std::sync::Arc<ranvier_model::Network> {
    let times = vec![vec![1.0; repeats]; 4096];
    network(json!({
        "populations": [{"name": "cue", "size": 4096, "model": "spike_source", "params": {"times": times}}, meters(1)],
        "projections": [{"source": "cue", "target": "meters", "rule": "all_to_all", "weight": weight, "delay": 2}],
    }))
}

#[test]
fn spikes_in_flight_keep_their_weight_in_a_fork_that_removes_their_trains() {
    for (repeats, weight) in [(5, json!(1)), (64, json!({"uniform": {"min": 0, "max": 1.99}}))] {
        let (parent, fork) = (volley(repeats, &weight), volley(0, &weight));
        let member = Member::sole(&fork, Default::default());
        let forked = run_alone(&parent, 1, 20).continued(&fork, 1, &[member], 40);
        assert_eq!(forked.samples[29].value, run_alone(&parent, 1, 40).samples[29].value);
        assert!(forked.samples[29].value > 4000.0 * repeats as f64);
    }
}

#[test]
fn the_trains_of_a_source_do_not_change_the_weights_of_its_synapses() {
    let weight = json!({"lognormal": {"mean": 0, "std": 3}});
    assert!(crate::synapses(&volley(1, &weight), 1) == crate::synapses(&volley(40, &weight), 1));
}

/// Searching these schedules in each step would take some 10¹¹ comparisons.
#[test]
fn long_schedules_are_followed_step_by_step() {
    const STEPS: u32 = 200_000;
    let ms = |step: u32| f64::from(step) / 10.0;
    // Each current starts a step after the last and never ends, so they add up to a ramp.
    let ramp: Json = (0..STEPS).map(|step| json!({"amplitude": 1, "start": ms(step)})).collect();
    let pulse = |step| json!({"rate": 1e6, "weight": 1, "start": ms(step), "stop": ms(step + 1)});
    let pulses: Json = (0..STEPS).step_by(2).map(pulse).collect();
    let times: Json = (0..STEPS).map(ms).collect();
    let on_and_off = |hz: u32| json!({"times": times, "values": (0..STEPS).map(|step| hz * (1 - step % 2)).collect::<Json>()});
    let meter = |name: &str, keys: Json| with(with(meters(1), json!({"name": name})), keys);
    let populations = json!([
        meter("ramp", json!({"currents": ramp})),
        meter("pulses", json!({"poisson": pulses})),
        meter("schedule", json!({"poisson": [{"rate": on_and_off(1_000_000), "weight": 1}]})),
        with(json!({"name": "source", "size": 1}), poisson_source(on_and_off(10_000))),
    ]);
    let run = run_alone(&network(json!({"populations": populations})), 1, STEPS);

    let mv_per_pa = run.samples[0].value;
    for (step, samples) in (1..).zip(run.samples.chunks(3)) {
        assert!((samples[0].value / mv_per_pa - f64::from(step)).abs() < 1e-6, "step {step}");
        assert!(samples[1..].iter().all(|sample| (sample.value > 0.0) == (step % 2 == 1)), "step {step}");
    }
    assert!(run.spikes.iter().map(|spike| spike.step).eq((1..=STEPS).step_by(2)));
}

#[test]
fn gaussian_noise_is_new_noise_when_its_start_or_its_interval_is_changed() {
    let first_values = |start: u32, interval: u32| {
        let noise = json!({"noise": {"gaussian": {"std": 1, "interval": interval}}, "start": start});
        let network = network(json!({"populations": [with(meters(1), json!({"currents": [noise]}))]}));
        run_alone(&network, 1, 400).samples.into_iter().map(|sample| sample.value).collect::<Vec<_>>()
    };
    let before = &first_values(0, 1)[..200];
    for (start, interval) in [(20, 1), (0, 2)] {
        let after = &first_values(start, interval)[200..];
        assert!(after.iter().all(|value| !before.contains(value)), "from {start} ms, every {interval} ms");
    }
}
