//! The limits of the number formats, and what is refused.

use ranvier_engine::{BuildError, Config, CpuEngine, Engine, SynapseMode, check, footprint};
use ranvier_model::Spike;
use serde_json::{Value as Json, json};

use crate::delivery::metered;
use crate::ensemble::{Member, Record, run_alone};
use crate::{network, projection, synapses, synapses_onto};

/// Sources that all fire in each of the first ten steps, onto `targets` meters.
fn volleys(sources: u32, targets: u32, projections: &[Json]) -> Json {
    metered(sources, json!({"rate": 10_000, "stop": 1}), targets, projections)
}

#[test]
fn no_sum_overflows_when_everyone_fires_at_once() {
    // Each bound is a hair under a power of two, where the sums have the least room.
    let (sources, weight) = (1 << 16, 1024.0 - 1e-6);
    for (rule, indegree) in [
        (json!("all_to_all"), sources),
        (json!({"pairwise_bernoulli": 1}), sources),
        (json!({"fixed_indegree": 1 << 20}), 1 << 20),
        (json!({"fixed_outdegree": 16}), 1 << 20),
        (json!({"fixed_total_number": 1 << 20}), 1 << 20),
    ] {
        for weight in [weight, -weight, 1e8, 1e-30] {
            let wire = json!({"rule": rule, "weight": weight, "delay": 0.1});
            let seen = run_alone(&network(volleys(sources, 1, &[wire.clone(), wire])), 1, 2).samples[1].value;
            let expected = 2.0 * f64::from(indegree) * weight;
            assert!((seen / expected - 1.0).abs() < 1e-9, "{rule}: {seen}, not {expected}");
        }
    }
}

#[test]
fn a_burst_on_long_delays_loses_no_event() {
    let (weight, delay) =
        (json!({"uniform": {"min": -1, "max": 2}}), json!({"uniform": {"min": 60, "max": 61}}));
    let network =
        network(volleys(500, 1000, &[json!({"rule": "all_to_all", "weight": weight, "delay": delay})]));
    let mut expected = vec![0.0; 630 * 1000];
    for synapse in synapses(&network, 1) {
        for step in (1..=10).map(|sent| sent + synapse.delay_steps) {
            expected[((step - 1) * 1000 + synapse.target - 500) as usize] += synapse.weight;
        }
    }
    for synapses in [SynapseMode::Stored, SynapseMode::Drawn] {
        let member = Member::sole(&network, Config { synapses, ..Config::default() });
        let seen = Record::default().continued(&network, 1, &[member], 630);
        assert_eq!(seen.synaptic_events, 10 * 500 * 1000);
        assert!(seen.samples.iter().zip(&expected).all(|(sample, sum)| (sample.value - sum).abs() < 1e-9));
    }
}

#[test]
fn very_dense_input_reaches_the_right_receptors_also_after_a_restart() {
    let weights =
        [json!({"uniform": {"min": -2, "max": 2}}), json!(-0.5), json!({"uniform": {"min": 0, "max": 1}})];
    let wire = |weight| json!({"rule": {"fixed_indegree": 400}, "weight": weight, "delay": {"uniform": {"min": 0.2, "max": 3}}});
    let mut model = volleys(200, 70, &weights.map(wire));
    model["populations"][1]["model"] = json!("iaf_psc_exp");
    model["populations"][1]["params"] = json!({"tau_syn_ex": 0.5, "tau_syn_in": 2, "V_th": 1e9});
    let network = network(model);
    let member = |synapses| {
        [Member::sole(&network, Config { synapses, rates_hz: vec![10_000.0, 0.0], ..Config::default() })]
    };
    let expected = Record::default().continued(&network, 1, &member(SynapseMode::Stored), 50);
    let whole = Record::default().continued(&network, 1, &member(SynapseMode::Drawn), 50);
    whole.assert_same(&expected, "drawn");
    assert_eq!(whole.synaptic_events, 10 * 3 * 400 * 70);
    let first = Record::default().continued(&network, 1, &member(SynapseMode::Drawn), 17);
    first.continued(&network, 1, &member(SynapseMode::Drawn), 50).assert_same(&expected, "restarted");
}

#[test]
fn a_delay_of_any_length_arrives_on_time() {
    for steps in [1, 2, 63, 64, 65, 255, 256, 257, 4096, 65_000] {
        for targets in [1, 300_000 / (steps + 10)] {
            let wire = json!({"rule": "all_to_all", "weight": 1, "delay": f64::from(steps) * 0.1});
            let samples = run_alone(&network(volleys(1, targets, &[wire])), 1, 2 * steps + 20).samples;
            let on_time = |step| f64::from((steps + 1..=steps + 10).contains(&step));
            assert!(samples.iter().all(|sample| sample.value == on_time(sample.step)), "{steps} steps");
        }
    }
}

#[test]
fn a_constant_weight_is_kept_to_one_part_in_ten_million_or_refused() {
    let heavy = json!({"rule": {"fixed_total_number": 10_000_000}, "weight": -1234.5, "delay": 1});
    for exponent in -12..6 {
        let weight = std::f64::consts::PI * 10f64.powi(exponent);
        let light = json!({"rule": "all_to_all", "weight": weight, "delay": 1});
        let network = network(volleys(1, 100_000, &[heavy.clone(), light]));
        match check(&network) {
            Ok(()) => {
                let kept = synapses_onto(&network, 1, 1..2).iter().map(|it| it.weight).fold(0.0, f64::max);
                assert!((kept / weight - 1.0).abs() <= 1e-7, "{weight} became {kept}");
            }
            Err(error) => {
                assert!(matches!(error, BuildError::TinyWeight { projection: 1, .. }) && weight < 0.02)
            }
        }
    }
}

#[test]
fn a_vanishing_probability_makes_no_synapses() {
    for probability in [0.0, 5e-324, 1e-320, 1e-300, 1e-30] {
        for (allow_autapses, mode) in [
            (true, SynapseMode::Auto),
            (true, SynapseMode::Stored),
            (true, SynapseMode::Drawn),
            (false, SynapseMode::Auto),
        ] {
            let keys = json!({"rule": {"pairwise_bernoulli": probability}, "allow_autapses": allow_autapses});
            let network = projection(100, None, keys);
            let config = Config { synapses: mode, ..Config::default() };
            let owned = [network.populations[0].neurons.clone()];
            let engine = CpuEngine::build(network.clone(), 1, &owned, &config, 0).unwrap();
            assert_eq!(engine.tally().synapses, 0);
            assert!(synapses(&network, 1).is_empty());
        }
    }
}

#[test]
fn an_indegree_beyond_the_numbering_is_refused() {
    let network = projection(10, Some(1), json!({"rule": {"fixed_total_number": 5e9}}));
    assert!(matches!(check(&network), Err(BuildError::Indegree { projection: 0, .. })));
}

#[test]
fn synapses_are_drawn_where_one_block_could_have_too_many_to_store() {
    let config = Config { threads: 1, synapses: SynapseMode::Stored, ..Config::default() };
    for (indegree, is_stored) in [(100_000, true), (300_000, false)] {
        let network = projection(8192, None, json!({"rule": {"fixed_indegree": indegree}}));
        let footprint = footprint(&network, &Member::sole(&network, config.clone()).owned, &config);
        assert_eq!(footprint.stored_bytes > footprint.drawn_bytes, is_stored);
    }
}

#[test]
#[should_panic(expected = "partial input")]
fn a_spike_heard_too_late_is_never_ignored() {
    let network = projection(1, Some(1), json!({"rule": "one_to_one"}));
    let owned = [network.populations[1].neurons.clone()];
    let mut engine = CpuEngine::build(network, 1, &owned, &Config::default(), 0).unwrap();
    engine.advance(12, &mut Vec::new()).unwrap();
    engine.receive(&[Spike { step: 1, neuron: 0 }]);
}

#[test]
fn a_weight_just_below_a_power_of_two_keeps_its_sign_where_synapses_can_fail() {
    for weight in [1f64.next_down(), -1f64.next_down(), 64f64.next_down()] {
        let wire = json!({"rule": "all_to_all", "weight": weight, "delay": 0.1, "synapse_model": "bernoulli_synapse"});
        let seen = run_alone(&network(volleys(1, 1, &[wire])), 1, 2).samples[1].value;
        assert!((seen - weight).abs() < 1e-12, "{seen}, not {weight}");
    }
}

#[test]
fn the_footprint_counts_the_drawn_weights_of_the_drives_that_are_on_together() {
    let bytes = |stagger_ms: u32| {
        let drive = |nth| json!({"rate": 1, "weight": {"uniform": {"min": 0, "max": 1}}, "start": nth * stagger_ms, "stop": nth * stagger_ms + 1});
        let cells = json!({"name": "E", "size": 100_000, "model": "iaf_psc_exp", "poisson": Json::from_iter((0..101).map(drive))});
        let (network, config) = (network(json!({"populations": [cells]})), Config::default());
        footprint(&network, &Member::sole(&network, config.clone()).owned, &config).drawn_bytes
    };
    assert!(bytes(0) >= bytes(1) + 100 * 100_000 * 8);
}
