//! Synapses whose weights differ from spike to spike. Generated models have them too, and `tests/against_nest` checks
//! their formulas. Here each way of delivering them is held to what a plain sum over the listed synapses gives.

use std::path::Path;
use std::sync::Arc;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::strategy::ValueTree;
use proptest::test_runner::TestRunner;
use ranvier_engine::{Config, SynapseMode};
use ranvier_model::{ListColumns, Network, Seeds, Step};
use serde_json::{Value as Json, json};

use crate::ensemble::{Member, Record, run_alone};
use crate::invariance::{run_in_legs, split};
use crate::{meters, network, synapses, with};

pub const SOURCES: u32 = 300;
pub const TARGETS: u32 = 500;
pub const STEPS: Step = 250;

/// Sources that fire often, some of them twice in a step.
pub fn sources() -> Json {
    let train =
        |n: u32| Vec::from_iter((0..12).map(|k| f64::from(1 + (n + 3) * (k - k % (1 + n % 2)) % 190) / 10.0));
    json!({"name": "A", "size": SOURCES, "model": "spike_source",
        "params": {"times": Vec::from_iter((0..SOURCES).map(train))}})
}

/// Those sources onto meters.
fn metered(keys: Json) -> Arc<Network> {
    let projection = with(json!({"source": "A", "target": "meters", "weight": 1, "delay": 1}), keys);
    network(json!({"populations": [sources(), meters(TARGETS)], "projections": [projection]}))
}

/// Rules, weights and delays that between them take every way through the engine.
pub fn wirings(folder: &Path) -> Vec<Json> {
    let path = folder.join("list.parquet");
    // Each pair is there twice.
    let pairs = (0..20_000).map(|n| (n / 2 * 7 % SOURCES, n / 2 % 499));
    let (sources, targets): (Vec<_>, Vec<_>) = pairs.unzip();
    ListColumns { source: &sources, target: &targets, ..ListColumns::default() }.write(&path).unwrap();
    let (weight, delay) =
        (json!({"normal": {"mean": 1, "std": 2}}), json!({"uniform": {"min": 0.1, "max": 5}}));
    let part = json!({"population": "A", "neurons": {"start": 7, "step": 3}});
    vec![
        json!({"rule": "all_to_all"}),
        json!({"rule": {"fixed_indegree": 3000}, "weight": weight, "delay": {"uniform": {"min": 0.1, "max": 0.5}}}),
        json!({"rule": {"fixed_indegree": 250}, "allow_multapses": false, "delay": delay}),
        json!({"rule": {"fixed_total_number": 900}, "weight": weight, "delay": delay, "source": part}),
        json!({"rule": {"list": path}, "delay": delay}),
        json!({"rule": {"list": path}, "weight": weight}),
    ]
}

/// The sum of the weights that arrive in each step at each meter, each times the `factor` of its spike, which is given
/// the steps of its source's spikes up to that one.
fn expected_input(network: &Network, run: &Record, factor: impl Fn(&[Step]) -> f64) -> Vec<f64> {
    let mut trains = vec![Vec::new(); SOURCES as usize];
    run.spikes.iter().for_each(|spike| trains[spike.neuron as usize].push(spike.step));
    let factors =
        Vec::from_iter(trains.iter().map(|it| Vec::from_iter((1..=it.len()).map(|n| factor(&it[..n])))));
    let mut sums = vec![0.0; (2 * STEPS * TARGETS) as usize];
    for synapse in synapses(network, 1) {
        for (step, factor) in trains[synapse.source as usize].iter().zip(&factors[synapse.source as usize]) {
            sums[((step + synapse.delay_steps) * TARGETS + synapse.target - SOURCES) as usize] +=
                synapse.weight * factor;
        }
    }
    // There are no samples of step 0.
    sums.split_off(TARGETS as usize)
}

pub fn assert_same_in_any_way(network: &Arc<Network>, expected: &Record, runner: &mut TestRunner) {
    // The high rate makes the delay buffers stream past the cache.
    for (synapses, rate_hz) in [(SynapseMode::Stored, 5.0), (SynapseMode::Drawn, 1e7)] {
        let config = Config { synapses, rates_hz: vec![rate_hz; 2], threads: 2, ..Config::default() };
        let member = [Member::sole(network, config)];
        Record::default().continued(network, 1, &member, STEPS).assert_same(expected, &format!("{member:?}"));
    }
    let legs = vec((any::<Index>(), split()), 3).new_tree(runner).unwrap().current();
    run_in_legs(network, 1, &legs, STEPS).assert_same(expected, &format!("{legs:?}"));
}

/// Of `tsodyks2_synapse` with a `U` of 0.3, a `tau_rec` of 8 ms and a `tau_fac` of 5 ms.
pub fn released(steps: &[Step]) -> f64 {
    let (x, u) = steps.windows(2).fold((1.0, 0.5), |(x, u), pair| {
        let ms = f64::from(pair[1] - pair[0]) / 10.0;
        (1.0 - (1.0 - x * (1.0 - u)) * (-ms / 8.0).exp(), 0.3 + 0.7 * u * (-ms / 5.0).exp())
    });
    x * u
}

#[test]
fn each_weight_is_scaled_by_what_its_spike_releases_in_any_way_of_delivering_it() {
    let (folder, mut runner) = (tempfile::tempdir().unwrap(), TestRunner::deterministic());
    for wiring in wirings(folder.path()) {
        let model =
            json!({"synapse_model": "tsodyks2_synapse", "params": {"U": 0.3, "tau_rec": 8, "tau_fac": 5}});
        let network = metered(with(model, wiring.clone()));
        let run = run_alone(&network, 1, STEPS);
        let expected = expected_input(&network, &run, released);
        assert!(run.samples.iter().filter(|sample| sample.value != 0.0).count() > 3000);
        for (sample, expected) in run.samples.iter().zip(expected) {
            assert!((sample.value - expected).abs() < 1e-8, "{wiring}: {sample:?}, not {expected}");
        }
        assert_same_in_any_way(&network, &run, &mut runner);
    }
}

#[test]
fn a_tau_fac_that_is_clipped_to_0_does_not_facilitate_spikes_of_one_step() {
    let hardly_ever_above_0 = json!({"normal": {"mean": -50, "std": 10, "min": 0, "clip": true}});
    let [drawn, given] = [hardly_ever_above_0, json!(0)].map(|tau_fac| {
        let keys = json!({"rule": {"fixed_total_number": 900}, "synapse_model": "tsodyks_synapse",
            "params": {"tau_fac": tau_fac}});
        run_alone(&metered(keys), 1, STEPS).samples
    });
    assert!(drawn.iter().zip(&given).all(|(drawn, given)| (drawn.value - given.value).abs() < 1e-8));
}

#[test]
fn synapses_with_parameters_of_their_own_follow_them_on_any_ranks() {
    let (folder, mut runner) = (tempfile::tempdir().unwrap(), TestRunner::deterministic());
    // The first distribution is too narrow to matter, and the second is not.
    for (wiring, spread) in
        wirings(folder.path()).into_iter().skip(2).flat_map(|it| [(it.clone(), 1e-9), (it, 4.0)])
    {
        let params = json!({"U": 0.3, "tau_rec": {"uniform": {"min": 8.0 - spread, "max": 8.0 + spread}}, "tau_fac": 5});
        let network = metered(with(json!({"synapse_model": "tsodyks2_synapse", "params": params}), wiring));
        let run = run_alone(&network, 1, STEPS);
        let expected = expected_input(&network, &run, released);
        let errors =
            run.samples.iter().zip(expected).map(|(sample, expected)| (sample.value - expected).abs());
        assert_eq!(errors.fold(0.0, f64::max) < 1e-5, spread < 1.0);
        assert_same_in_any_way(&network, &run, &mut runner);
    }
}

/// Rules that repeat pairs, with a stream for the weights. The first three have bands of delays where they are drawn.
fn repeating_wirings() -> [Json; 6] {
    let delay = |min: f64, max: f64| json!({"uniform": {"min": min, "max": max}});
    let (dense, sparse) = (json!({"fixed_indegree": 3000}), json!({"fixed_indegree": 200}));
    [
        json!({"rule": dense, "delay": delay(0.1, 0.5), "stream": {"weight": 1}}),
        json!({"rule": dense, "delay": delay(0.0, 0.4), "stream": {"weight": 1}}),
        json!({"rule": dense, "delay": {"lognormal": {"mean": -1, "std": 0.8, "min": 0.1, "max": 5}}, "stream": {"weight": 1}}),
        json!({"rule": sparse, "delay": delay(0.0, 2.0), "stream": {"weight": 1, "delay": 1}}),
        json!({"rule": sparse, "stream": {"weight": 1}}),
        json!({"rule": {"fixed_outdegree": 300}, "delay": delay(0.1, 3.0), "stream": {"weight": 1}}),
    ]
}

#[test]
fn the_failures_of_repeated_pairs_follow_neither_the_stream_of_the_weights_nor_the_layout() {
    let mut runner = TestRunner::deterministic();
    for wiring in repeating_wirings() {
        let mut keys =
            with(json!({"synapse_model": "bernoulli_synapse", "params": {"p_transmit": 0.3}}), wiring);
        let first = run_alone(&metered(keys.clone()), 1, STEPS);
        keys["stream"]["weight"] = json!(2);
        assert!(run_alone(&metered(keys.clone()), 1, STEPS).samples == first.samples, "{keys}");

        // Now it matters which of a pair's synapses fails, and the targets take their input a step late.
        let wire = with(
            json!({"source": "A", "target": "B", "delay": 1, "weight": {"uniform": {"min": 0.1, "max": 1}}}),
            keys,
        );
        let targets = json!({"name": "B", "size": TARGETS, "model": "iaf_psc_exp"});
        let network = network(json!({"populations": [sources(), targets], "projections": [wire]}));
        assert_same_in_any_way(&network, &run_alone(&network, 1, STEPS), &mut runner);
    }
}

#[test]
fn synapses_fail_independently_and_alike_in_any_way_of_delivering_them() {
    let (folder, mut runner) = (tempfile::tempdir().unwrap(), TestRunner::deterministic());
    // A meter shows no input with a delay of 0.
    let repeating = repeating_wirings().into_iter().filter(|it| it["delay"]["uniform"]["min"] != 0.0);
    for mut wiring in wirings(folder.path()).into_iter().chain(repeating) {
        wiring["weight"] = json!(1);
        let model = json!({"synapse_model": "bernoulli_synapse", "params": {"p_transmit": 0.3}});
        let network = metered(with(model, wiring.clone()));
        let run = run_alone(&network, 1, STEPS);
        let arriving = expected_input(&network, &run, |_| 1.0);
        // If multapses or repeated spikes failed together, the variance would be larger than the binomial one.
        let scores = Vec::from_iter(run.samples.iter().zip(arriving).filter_map(|(sample, events)| {
            assert!((0.0..=events).contains(&sample.value));
            (events > 0.0).then(|| (sample.value - 0.3 * events) / (0.21 * events).sqrt())
        }));
        let (count, error) = (scores.len() as f64, 1.0 / (scores.len() as f64).sqrt());
        let [mean, variance] =
            [1, 2].map(|power| scores.iter().map(|it| it.powi(power)).sum::<f64>() / count);
        assert!(
            mean.abs() < 5.0 * error && (variance - 1.0).abs() < 7.0 * error,
            "{wiring}: {mean} {variance}"
        );

        assert_same_in_any_way(&network, &run, &mut runner);
        assert!(run_alone(&network, Seeds { seed: 1, trial: 1 }, STEPS).samples != run.samples);
    }
}
