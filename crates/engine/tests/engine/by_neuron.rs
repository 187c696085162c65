//! Input that differs from neuron to neuron or from step to step: parts, sines, noise, and sources with a memory.

use std::f64::consts::TAU;

use ranvier_model::{Seeds, Spike, Step};
use serde_json::{Value as Json, json};
use statrs::distribution::{ContinuousCDF, Gamma, Normal, Poisson};

use crate::ensemble::{Member, run_alone};
use crate::statistics::{assert_count, assert_counts_follow, assert_follows, assert_independent};
use crate::{meters, network, with};

/// Each step's input to so many meters, in mV or in pA.
fn measured(size: u32, keys: Json, steps: Step) -> Vec<Vec<f64>> {
    let params = json!({"params": {"tau_m": 1e-5, "C_m": 1e-5, "E_L": 0, "V_th": 1e15}});
    let samples =
        run_alone(&network(json!({"populations": [with(with(meters(size), params), keys)]})), 1, steps)
            .samples;
    samples.chunks(size as usize).map(|step| step.iter().map(|sample| sample.value).collect()).collect()
}

fn mean(values: impl IntoIterator<Item = f64>) -> f64 {
    let (sum, count) = values.into_iter().fold((0.0, 0.0), |(sum, count), x| (sum + x, count + 1.0));
    sum / count
}

fn source(size: u32, model: &str, params: Json) -> Json {
    json!({"populations": [{"name": "S", "size": size, "model": model, "params": params}]})
}

fn trains(spikes: &[Spike], size: usize) -> Vec<Vec<Step>> {
    let mut trains = vec![Vec::new(); size];
    spikes.iter().for_each(|spike| trains[spike.neuron as usize].push(spike.step));
    trains
}

#[test]
fn currents_reach_their_neurons_in_their_steps() {
    let currents = json!([
        {"amplitude": 1000},
        {"amplitude": [1, 2, 3], "neurons": [0, 255, 599], "start": 0.1},
        {"amplitude": {"interval": 0.2, "values": [10, [20, 30]]}, "neurons": {"start": 255, "stop": 258, "step": 2}, "start": 0.1},
        {"amplitude": {"sine": {"amplitude": 100, "frequency": 2500, "phase": 90, "offset": 1}}, "neurons": [1, 2, 4], "stop": 0.3},
    ]);
    let mut expected = vec![vec![1000.0; 600]; 7];
    for (step, pa) in expected.iter_mut().enumerate() {
        let sampled = [[0, 0], [10, 10], [10, 10], [20, 30], [20, 30], [0, 0], [0, 0]][step];
        let (lasting, sine) = (i32::from(step > 0), [101, 1, -99, 0, 0, 0, 0][step]);
        let each =
            [(0, lasting), (255, 2 * lasting), (599, 3 * lasting), (255, sampled[0]), (257, sampled[1])];
        each.into_iter()
            .chain([1, 2, 4].map(|at| (at, sine)))
            .for_each(|(at, more)| pa[at] += f64::from(more));
    }
    for (seen, expected) in
        measured(600, json!({"currents": currents}), 7).concat().iter().zip(expected.concat())
    {
        assert!((seen - expected).abs() < 1e-9, "{seen}, not {expected}");
    }
}

#[test]
fn each_neuron_is_driven_at_its_own_rate_and_weight() {
    let (means, weights) = ([0.0, 0.05, 1.3, 40.0, 500.0], [1.0, -2.0, 4.0, 0.5, 1.0]);
    let drive =
        json!({"rate": means.map(|mean| mean * 1e4), "weight": weights, "neurons": [1, 2, 255, 256, 299]});
    let inputs = measured(300, json!({"poisson": [drive]}), 30_000);
    for ((neuron, mean), weight) in [2, 255, 256, 299].into_iter().zip(&means[1..]).zip(&weights[1..]) {
        let counts = inputs.iter().map(|step| (step[neuron] / weight) as u64);
        assert_counts_follow(&format!("neuron {neuron}"), counts, Poisson::new(*mean).unwrap());
    }
    assert_independent("neighbours", inputs.iter().map(|step| (step[255], step[256])));
    assert!(
        inputs.iter().all(|step| step.iter().filter(|&&input| input != 0.0).count() <= 4 && step[1] == 0.0)
    );
}

#[test]
fn sinusoidal_rates_are_followed_and_cut_at_zero() {
    let rate = json!({"sine": {"offset": 200, "amplitude": 300, "frequency": 125, "phase": 30}});
    let chance = |step: usize| (0.02 + 0.03 * (TAU * (step as f64 / 80.0 + 1.0 / 12.0)).sin()).max(0.0);
    let inputs = measured(20_000, json!({"poisson": [{"rate": rate, "weight": 1}]}), 100);
    for (step, inputs) in inputs.iter().enumerate() {
        assert_count(
            "drive",
            inputs.iter().filter(|&&it| it > 0.0).count(),
            20_000,
            -(-chance(step)).exp_m1(),
        );
    }
    for (model, params) in
        [("poisson_source", json!({"rate": rate})), ("gamma_source", json!({"rate": rate, "order": 4}))]
    {
        let spikes = run_alone(&network(source(50_000, model, params)), 1, 100).spikes;
        for step in 0..100 {
            assert_count(
                model,
                spikes.iter().filter(|it| it.step == step as u32 + 1).count(),
                50_000,
                chance(step),
            );
        }
    }
}

#[test]
fn gaussian_noise_is_held_for_its_interval() {
    let noise = json!({"gaussian": {"std": 30, "interval": 0.3}});
    let pa = measured(
        50_000,
        json!({"currents": [{"amplitude": 5, "noise": noise, "start": 0.1, "stop": 0.6}]}),
        7,
    );
    assert!(pa[0].iter().chain(&pa[6]).all(|&pa| pa == 0.0));
    assert!(pa[1] == pa[2] && pa[2] == pa[3] && pa[4] == pa[5]);
    assert_follows("noise", [&pa[1][..], &pa[4]].concat(), |x| Normal::new(5.0, 30.0).unwrap().cdf(x));
    assert_independent("intervals", pa[3].iter().copied().zip(pa[4].iter().copied()));
    assert_independent("neighbours", pa[1].chunks(2).map(|two| (two[0], two[1])));
}

/// That it is stationary, and that each step adds an independent number of the right size, defines the process.
#[test]
fn ornstein_uhlenbeck_noise_has_its_law_in_every_step() {
    let standard = |x| Normal::standard().cdf(x);
    for tau_ms in [0.004, 0.15, 5.0f64] {
        let noise = json!({"ornstein_uhlenbeck": {"std": 1, "tau": tau_ms}});
        let pa = measured(20_000, json!({"currents": [{"noise": noise}]}), 70);
        let kept = (-0.1 / tau_ms).exp();
        let added = |step: usize| {
            pa[step]
                .iter()
                .zip(&pa[step - 1])
                .map(move |(now, last)| (now - kept * last) / (1.0 - kept * kept).sqrt())
        };
        for (step, now) in pa.iter().enumerate().skip(2) {
            let what = format!("tau {tau_ms} in step {step}");
            assert_follows(&what, now.iter().copied(), standard);
            assert_follows(&what, added(step), standard);
            let correlation = mean(added(step).zip(added(step - 1)).map(|(a, b)| a * b));
            assert!(correlation.abs() < 0.04, "{what}: {correlation}");
        }
    }
}

#[test]
fn poisson_sources_have_their_own_rates() {
    let rates_hz = Vec::from_iter((0..600).map(|neuron| f64::from(neuron % 7) * 500.0));
    let spikes =
        run_alone(&network(source(600, "poisson_source", json!({"rate": rates_hz}))), 1, 2000).spikes;
    for (train, hz) in trains(&spikes, 600).iter().zip(rates_hz) {
        assert_count("a neuron's spikes", train.len(), 2000, hz / 1e4);
    }
}

/// Each neuron's first few intervals, in steps. The run has to be long enough for that many.
fn first_intervals(spikes: &[Spike], size: usize) -> Vec<f64> {
    let intervals =
        |train: &Vec<Step>| Vec::from_iter(train[..9].windows(2).map(|two| f64::from(two[1] - two[0])));
    trains(spikes, size).iter().flat_map(intervals).collect()
}

/// A stationary source has its mean rate from the start.
fn assert_steady(what: &str, spikes: &[Spike], size: usize, chance: f64) {
    for first in (0..2000).step_by(20) {
        let count = spikes.partition_point(|it| it.step <= first + 20)
            - spikes.partition_point(|it| it.step <= first);
        assert_count(what, count, 20 * size, chance);
    }
}

#[test]
fn a_gamma_source_has_gamma_intervals() {
    for order in [1.0, 2.5, 30.0] {
        let spikes =
            run_alone(&network(source(4000, "gamma_source", json!({"rate": 20, "order": order}))), 1, 20_000)
                .spikes;
        let law = Gamma::new(order, order / 500.0).unwrap();
        // Both ends are rounded up to the grid, so an interval of x steps comes out as the whole number below or above.
        let rounded =
            |steps: f64| mean((0..10).map(|part| law.cdf(steps.floor() + (f64::from(part) + 0.5) / 10.0)));
        assert_follows(&format!("order {order}"), first_intervals(&spikes, 4000), rounded);
        assert_steady(&format!("order {order}"), &spikes, 4000, 0.002);
    }
}

#[test]
fn a_refractory_source_keeps_its_dead_time_and_its_rate() {
    let spikes =
        run_alone(&network(source(4000, "refractory_source", json!({"rate": 100, "dead_time": 6}))), 1, 3000)
            .spikes;
    let law = |steps: f64| 1.0 - (1.0 - 1.0 / 40.0f64).powf((steps.floor() - 60.0).max(0.0));
    assert_follows("intervals", first_intervals(&spikes, 4000), law);
    assert_steady("refractory", &spikes, 4000, 0.01);
}

#[test]
fn trials_from_one_warm_up_do_not_share_a_gamma_source_s_next_spikes() {
    let network = network(source(20_000, "gamma_source", json!({"rate": 20, "order": 3})));
    let branch = |trial| {
        let member = [Member::sole(&network, Default::default())];
        run_alone(&network, 1, 700).continued(&network, Seeds { seed: 1, trial }, &member, 2000).spikes
    };
    let (same, other) = (branch(0), branch(1));
    assert_eq!(same, run_alone(&network, 1, 2000).spikes);
    assert_steady("across the fork", &other, 20_000, 0.002);
    let soon = |spike: &&Spike| (701..=800).contains(&spike.step);
    let shared = other.iter().filter(soon).filter(|spike| same.binary_search(spike).is_ok()).count();
    assert!(shared < 50, "{shared} of 4,000 spikes are shared");
}

#[test]
fn spikes_in_one_step_all_count() {
    let times = json!([[0.11, 0.2, 0.15, 0.3], vec![0.2; 20_000]]);
    let wire = json!({"source": "S", "target": "meters", "rule": "one_to_one", "weight": 1.5, "delay": 0.1});
    let source = json!({"name": "S", "size": 2, "model": "spike_source", "params": {"times": times}});
    let run = run_alone(&network(json!({"populations": [source, meters(2)], "projections": [wire]})), 1, 4);
    assert_eq!(run.spikes.len(), 20_004);
    assert!(run.samples.iter().map(|it| it.value).eq([0.0, 0.0, 0.0, 0.0, 4.5, 30_000.0, 1.5, 0.0]));
}

/// Compares the spikes of 20,000 neurons in each ms of `steps` with their rate.
fn assert_rate(what: &str, spikes: &[Spike], steps: std::ops::Range<u32>, rate_hz: impl Fn(u32) -> f64) {
    for first in steps.step_by(10) {
        let seen = spikes.iter().filter(|spike| (first..first + 10).contains(&spike.step)).count();
        assert_count(
            &format!("{what}, step {first}"),
            seen,
            20_000,
            mean((first..first + 10).map(&rate_hz)) / 1e3,
        );
    }
}

#[test]
fn a_refractory_source_has_its_rate_also_where_that_changes() {
    let run = |params| run_alone(&network(source(20_000, "refractory_source", params)), 1, 1500).spikes;
    let late = run(json!({"rate": 80, "dead_time": 10, "start": 100}));
    assert_rate("a late start", &late, 1..1501, |step| if step > 1000 { 80.0 } else { 0.0 });

    let values = [20.0, 80.0, 10.0, 0.0, 60.0];
    let rate = json!({"times": [0, 30, 60, 90, 120], "values": values});
    let stepped = run(json!({"rate": rate, "dead_time": {"uniform": {"min": 5, "max": 10}}}));
    assert_rate("a schedule", &stepped, 1..1501, |step| values[(step as usize - 1) / 300]);

    let sine =
        run(json!({"rate": {"sine": {"offset": 30, "amplitude": 50, "frequency": 40}}, "dead_time": 10}));
    let turns = |step| f64::from(step - 1) * 0.004;
    assert_rate("a sine", &sine, 1..1501, |step| {
        (30.0 + 50.0 * (std::f64::consts::TAU * turns(step)).sin()).max(0.0)
    });
}

#[test]
fn a_refractory_source_has_the_new_rate_from_the_start_of_a_fork() {
    let at = |rate: f64| network(source(20_000, "refractory_source", json!({"rate": rate, "dead_time": 10})));
    for (before, after) in [(0.0, 80.0), (80.0, 20.0)] {
        let mut fork = at(after);
        std::sync::Arc::make_mut(&mut fork).past.sources.extend(at(before).source_stages(0..300));
        let member = [Member::sole(&fork, Default::default())];
        let spikes = run_alone(&at(before), 1, 300).continued(&fork, 1, &member, 700).spikes;
        assert_rate(&format!("from {before} Hz to {after}"), &spikes, 301..701, |_| after);
    }
}

#[test]
fn an_irregular_gamma_source_has_its_rate_in_its_first_step_and_just_after_a_change() {
    for order in [0.1, 0.5] {
        let rate = json!({"times": [0, 0.5], "values": [1000, 100]});
        let spikes =
            run_alone(&network(source(400_000, "gamma_source", json!({"rate": rate, "order": order}))), 1, 6)
                .spikes;
        for (step, expected) in [(1, 40_000.0), (6, 4000.0)] {
            let count = spikes.iter().filter(|spike| spike.step == step).count();
            assert!((count as f64 / expected - 1.0).abs() < 0.15, "order {order}: {count} in step {step}");
        }
    }
}
