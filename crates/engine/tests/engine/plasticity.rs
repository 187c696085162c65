//! Synapses that learn. `tests/against_nest` compares the rules themselves.

use std::sync::Arc;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use ranvier_engine::{Config, CpuEngine, Engine, FaultKind, SynapseMode, awaited_ms_each};
use ranvier_model::{Network, NeuronStates, arbitrary};
use serde_json::{Value as Json, json};

use crate::ensemble::{Member, Record, run_alone};
use crate::invariance::{run_in_legs, split};
use crate::{network, with};

/// Poisson sources that fire until they `stop`, onto neurons that fire regularly.
fn feedforward(stop_ms: f64, keys: Json) -> Arc<Network> {
    let projection = json!({"source": "in", "target": "out", "rule": {"fixed_indegree": 30}, "weight": 5,
        "delay": {"uniform": {"min": 0.1, "max": 8}}, "synapse_model": "stdp_synapse"});
    network(json!({"projections": [with(projection, keys)], "populations": [
        {"name": "in", "size": 40, "model": "poisson_source", "params": {"rate": 60, "stop": stop_ms}},
        {"name": "out", "size": 20, "model": "iaf_psc_exp", "params": {"I_e": 600}}]}))
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(40))]
    #[test]
    fn any_split_and_any_restart_give_the_same_weights(
        model in arbitrary::plastic_model(),
        seed: u64,
        legs in vec((any::<Index>(), split()), 1..4),
    ) {
        let network = Arc::new(model.check().unwrap());
        let steps = network.round_to_steps(120.0);
        run_in_legs(&network, seed, &legs, steps).assert_same(&run_alone(&network, seed, steps), "shared");
    }
}

#[test]
fn no_update_is_lost_or_repeated_at_any_cut() {
    let network = feedforward(1e3, json!({"params": {"tau_plus": 0.5}}));
    let member = [Member::sole(&network, Config::default())];
    let resumed =
        (1..=600).fold(Record::default(), |record, step| record.continued(&network, 3, &member, step));
    let whole = run_alone(&network, 3, 600);
    resumed.assert_same(&whole, "resumed");
    let frozen =
        run_alone(&feedforward(1e3, json!({"params": {"tau_plus": 0.5}, "learning": false})), 3, 600);
    assert!(frozen.state_bytes() != whole.state_bytes());
}

#[test]
fn a_block_of_several_segments_gives_the_bits_of_small_ones() {
    let projection = |source, keys| {
        let delay = json!({"uniform": {"min": 0.3, "max": 4}});
        with(
            json!({"source": source, "target": "out", "rule": {"fixed_indegree": 3}, "weight": 30, "delay": delay}),
            keys,
        )
    };
    let network = network(json!({
        "populations": [
            {"name": "in", "size": 5000, "model": "poisson_source", "params": {"rate": 40}},
            {"name": "out", "size": 21_000, "model": "iaf_psc_exp", "params": {"I_e": {"uniform": {"min": 300, "max": 900}}},
                "record": {"I_syn_ex": {"neurons": [0, 8191, 8192, 16_000, 20_999]}}}],
        "projections": [
            projection("in", json!({"synapse_model": "stdp_synapse"})),
            projection("in", json!({"synapse_model": "stdp_nn_symm_synapse"})),
            projection("out", json!({"synapse_model": "stdp_pl_synapse_hom", "delay": 0.5})),
            projection("in", json!({"weight": {"normal": {"mean": 0, "std": 40}}})),
            projection("out", json!({"weight": -20, "delay": 0.4, "rule": {"fixed_outdegree": 2}})),
            projection("in", json!({"synapse_model": "bernoulli_synapse", "params": {"p_transmit": 0.5}}))]}));
    let members = |edges: &[u32], synapses| {
        let sole = Member::sole(&network, Config { synapses, ..Config::default() });
        Vec::from_iter(edges.windows(2).map(|it| Member { owned: vec![it[0]..it[1]; 1], ..sole.clone() }))
    };
    let small = Record::default().continued(
        &network,
        5,
        &members(&[0, 12_000, 19_000, 26_000], SynapseMode::Drawn),
        400,
    );
    // The second engine's first segment is a short one.
    let large = Record::default()
        .continued(&network, 5, &members(&[0, 26_000], SynapseMode::Stored), 213)
        .continued(&network, 5, &members(&[0, 9000, 26_000], SynapseMode::Drawn), 400);
    large.assert_same(&small, "in large blocks");
}

#[test]
fn without_learning_they_deliver_what_static_ones_do() {
    let plastic = run_alone(&feedforward(1e3, json!({"learning": false})), 1, 3000);
    let fixed = run_alone(&feedforward(1e3, json!({"synapse_model": "static_synapse"})), 1, 3000);
    assert!(plastic.spikes == fixed.spikes && plastic.synapses == fixed.synapses);
}

#[test]
fn silent_sources_do_not_make_the_state_grow() {
    let network = feedforward(100.0, json!({}));
    let bytes = |steps| run_alone(&network, 1, steps).states.iter().map(NeuronStates::bytes).sum::<usize>();
    assert!(bytes(400_000) < 3 * bytes(20_000));
}

/// One source after the other fires for the last time, each while the trace of the one before is still there.
pub fn falling_silent(rule: Json) -> Arc<Network> {
    let times = Vec::from_iter((0..40).map(|source| [10 + 500 * source]));
    network(json!({"dt": 1,
        "populations": [
            {"name": "in", "size": 40, "model": "spike_source", "params": {"times": times}},
            {"name": "out", "size": 40, "model": "iaf_psc_exp", "params": {"I_e": {"uniform": {"min": 400, "max": 900}}}}],
        "projections": [{"source": "in", "target": "out", "rule": rule, "weight": 5,
            "delay": {"uniform": {"min": 1, "max": 8}}, "synapse_model": "stdp_triplet_synapse"}]}))
}

/// How many spikes each neuron of the second population has saved for the first projection, on average.
fn archived_each(run: &Record) -> f64 {
    let states = &run.states[1];
    (states.column("stdp.spike_steps").unwrap().values.len() / 4) as f64 / states.neurons.len() as f64
}

#[test]
fn a_target_keeps_no_spikes_for_the_silent_sources_of_others() {
    // It fires less than 150 times in the life of one trace.
    let archived = archived_each(&run_alone(&falling_silent(json!("one_to_one")), 1, 20_000));
    assert!(archived < 150.0, "{archived} spikes");
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(12))]
    #[test]
    fn the_spikes_that_are_held_back_are_the_same_for_any_split_and_any_restart(
        seed: u64,
        legs in vec((any::<Index>(), split()), 1..4),
    ) {
        let network = falling_silent(json!({"fixed_indegree": 15}));
        run_in_legs(&network, seed, &legs, 4000).assert_same(&run_alone(&network, seed, 4000), "shared");
    }
}

/// Sources that fire about once in 3 s, through synapses that follow equations, onto neurons that fire far more often.
pub fn rarely_reached() -> Arc<Network> {
    let projection = |keys| {
        with(
            json!({"source": "in", "target": "out", "rule": {"fixed_indegree": 15}, "weight": 1, "delay": {"uniform": {"min": 2, "max": 8}}}),
            keys,
        )
    };
    network(json!({"dt": 1,
        "populations": [
            {"name": "in", "size": 40, "model": "poisson_source", "params": {"rate": 0.3}},
            {"name": "out", "size": 40, "model": "aeif_psc_delta_clopath", "params": {"I_e": {"uniform": {"min": 900, "max": 3000}}}}],
        "projections": [
            projection(json!({"synapse_model": "stdp_nn_symm_synapse", "axonal_delay": 1})),
            projection(json!({"synapse_model": "clopath_synapse"})),
            projection(json!({"synapse_model": "stdp_dopamine_synapse", "modulator": "in", "params": {"Wmax": 2}}))]}))
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(8))]
    #[test]
    fn catching_up_changes_no_bit_for_any_split_and_any_restart(
        seed: u64,
        legs in vec((any::<Index>(), split()), 1..4),
    ) {
        let network = rarely_reached();
        run_in_legs(&network, seed, &legs, 7000).assert_same(&run_alone(&network, seed, 7000), "shared");
    }
}

#[test]
fn the_targets_of_equations_forget() {
    let network = rarely_reached();
    let bytes = |steps| run_alone(&network, 1, steps).states.iter().map(NeuronStates::bytes).sum::<usize>();
    assert!(bytes(41_000) < bytes(5000) * 3 / 2);
}

#[test]
fn the_spikes_that_are_held_back_for_rare_sources_are_foretold() {
    for (indegree, steps) in [(10, 40_000), (200, 5000), (200, 40_000)] {
        let rate = json!({"lognormal": {"mean": 0, "std": 2, "max": 100}});
        let network = network(json!({"dt": 1,
            "populations": [
                {"name": "in", "size": 1000, "model": "poisson_source", "params": {"rate": rate}},
                {"name": "out", "size": 20, "model": "iaf_psc_exp", "params": {"I_e": 450}}],
            "projections": [{"source": "in", "target": "out", "rule": {"fixed_indegree": indegree},
                "weight": 1e-4, "delay": 1, "synapse_model": "stdp_synapse", "params": {"Wmax": 1e-3}}]}));
        let run = run_alone(&network, 1, steps);
        let fired_each = run.spikes.iter().filter(|spike| spike.neuron >= 1000).count() as f64 / 20.0;
        let foretold = fired_each * awaited_ms_each(&network, steps)[1] / f64::from(steps);
        let ratio = archived_each(&run) / foretold;
        assert!((0.7..1.3).contains(&ratio), "{ratio} times {foretold} for {indegree} after {steps}");
    }
}

#[test]
fn parrots_are_foretold_to_be_as_silent_as_the_sources_that_they_repeat() {
    let rate = json!({"lognormal": {"mean": 0, "std": 2, "max": 100}});
    let learning = |source, target| {
        json!({"source": source, "target": target, "rule": {"fixed_indegree": 50}, "weight": 1e-4, "delay": 1,
            "synapse_model": "stdp_synapse"})
    };
    let network = network(json!({
        "populations": [
            {"name": "in", "size": 1000, "model": "poisson_source", "params": {"rate": rate}},
            {"name": "parrots", "size": 1000, "model": "parrot_neuron"},
            {"name": "direct", "size": 20, "model": "iaf_psc_exp"},
            {"name": "relayed", "size": 20, "model": "iaf_psc_exp"}],
        "projections": [
            {"source": "in", "target": "parrots", "rule": "one_to_one", "weight": 1, "delay": 1},
            learning("in", "direct"), learning("parrots", "relayed")]}));
    let awaited_ms = awaited_ms_each(&network, 400_000);
    assert!(awaited_ms[2] > 1000.0 && awaited_ms[3] == awaited_ms[2], "{awaited_ms:?}");
}

#[test]
fn parrots_with_a_drive_are_not_foretold_to_be_as_silent_as_their_source() {
    let network = network(json!({
        "populations": [
            {"name": "in", "size": 1000, "model": "poisson_source", "params": {"rate": 0.02}},
            {"name": "parrots", "size": 1000, "model": "parrot_neuron", "poisson": [{"rate": 20, "weight": 1}]},
            {"name": "relayed", "size": 20, "model": "iaf_psc_exp"}],
        "projections": [
            {"source": "in", "target": "parrots", "rule": "one_to_one", "weight": 1, "delay": 1},
            {"source": "parrots", "target": "relayed", "rule": {"fixed_indegree": 50}, "weight": 1e-4, "delay": 1,
                "synapse_model": "stdp_synapse"}]}));
    assert_eq!(awaited_ms_each(&network, 400_000)[2], 0.0);
}

/// However many spikes its target holds back meanwhile, and however many other targets there are.
#[test]
fn a_weight_waits_for_its_silent_source_and_then_is_what_the_rule_gives() {
    let (first, second, delay, tau_plus) = (10.0, 6000.0, 3.0, 2000.0);
    let network = network(json!({"dt": 1,
        "populations": [
            {"name": "in", "size": 1, "model": "spike_source", "params": {"times": [[first, second]]}},
            {"name": "out", "size": 1, "model": "iaf_psc_exp", "params": {"I_e": 600}},
            {"name": "many", "size": 8000, "model": "iaf_psc_delta"}],
        "projections": [
            {"source": "in", "target": "out", "rule": "one_to_one", "weight": 5, "delay": delay,
                "synapse_model": "stdp_synapse", "params": {"tau_plus": tau_plus, "alpha": 0}},
            {"source": "many", "target": "many", "rule": "one_to_one", "weight": 1, "delay": 1,
                "synapse_model": "stdp_synapse"}]}));
    let weight = |run: &Record| {
        f64::from_le_bytes(
            run.states[1].column("projections.0.weights").unwrap().values[..].try_into().unwrap(),
        )
    };
    assert_eq!(weight(&run_alone(&network, 1, 5990)), 5.0);

    let run = run_alone(&network, 1, 6010);
    let arrivals = run.spikes.iter().filter(|it| it.neuron == 1).map(|it| f64::from(it.step) + delay);
    let paired = Vec::from_iter(arrivals.filter(|&at| first < at && at <= second));
    let expected = paired.iter().fold(0.05, |u, at| u + 0.01 * (1.0 - u) * ((first - at) / tau_plus).exp());
    let weight = weight(&run);
    assert!(paired.len() > 300 && (weight - 100.0 * expected).abs() < 1e-9, "{weight} for {expected}");
}

#[test]
fn the_state_of_many_sources_is_cut_into_small_pieces_that_load_in_any_order() {
    let network = network(json!({
        "populations": [
            {"name": "in", "size": 3000, "model": "poisson_source", "params": {"rate": 100}},
            {"name": "out", "size": 100, "model": "iaf_psc_exp", "params": {"I_e": 600}}],
        "projections": [
            {"source": "in", "target": "out", "rule": {"fixed_indegree": 100}, "weight": 1, "delay": 1,
                "synapse_model": "stdp_synapse"},
            {"source": "out", "target": "out", "rule": {"fixed_indegree": 5}, "weight": 1, "delay": 1,
                "synapse_model": "stdp_triplet_synapse"}]}));
    let mut run = run_alone(&network, 1, 200);
    let pieces =
        run.states.iter().flat_map(|states| states.split(20_000)).flat_map(|states| states.split(4000));
    run.states = pieces.collect();
    assert!(run.states.iter().all(|piece| piece.bytes() < 4100));
    let members = [0..3030, 3030..3100]
        .map(|neurons| Member { owned: vec![neurons], ..Member::sole(&network, Config::default()) });
    run.continued(&network, 1, &members, 500).assert_same(&run_alone(&network, 1, 500), "resumed");
}

#[test]
fn a_weight_that_overflows_between_two_spikes_of_its_source_is_a_fault() {
    let network = network(json!({
        "populations": [
            {"name": "in", "size": 1, "model": "spike_source", "params": {"times": [[1, 200]]}},
            {"name": "out", "size": 1, "model": "iaf_psc_exp", "params": {"I_e": 2000}}],
        "projections": [{"source": "in", "target": "out", "rule": "one_to_one", "weight": 5, "delay": 1,
            "synapse_model": "stdp_pl_synapse_hom", "params": {"mu": 3}}]}));
    let mut engine = CpuEngine::build(network, 1, &[0..1, 1..2], &Config::default(), 0).unwrap();
    assert!(matches!(
        engine.advance(3000, &mut Vec::new()).unwrap_err().kind,
        FaultKind::RunawayWeight { .. }
    ));
}

#[test]
fn a_weight_that_runs_away_is_a_fault() {
    let params = json!({"lambda": 1, "mu": 1, "alpha": 0});
    let network = feedforward(1e3, json!({"synapse_model": "stdp_pl_synapse_hom", "params": params}));
    let everyone = 0..network.neuron_count();
    let mut engine = CpuEngine::build(network, 1, &[everyone], &Config::default(), 0).unwrap();
    let fault = engine.advance(10_000, &mut Vec::new()).unwrap_err();
    assert!(
        matches!(fault.kind, FaultKind::RunawayWeight { limit: 5000.0, weight, .. } if weight > 5000.0),
        "{fault}"
    );
}
