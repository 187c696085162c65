//! The engine stores what turns out to be worth it, and keeps that when its neurons change.

use std::sync::Arc;

use ranvier_engine::{Config, CpuEngine, Engine};
use ranvier_model::Network;
use serde_json::json;

use crate::delivery::metered;
use crate::network;

/// Sources that are silent until `start_ms`, onto 20,000 targets. Their synapses are dear to draw.
fn waking(start_ms: u32) -> Arc<Network> {
    let wire = json!({"rule": {"fixed_indegree": 5}, "weight": 1, "delay": 1});
    let mut model = metered(100, json!({"rate": 200, "start": start_ms}), 20_000, &[wire]);
    model["populations"][1]["record"] = json!({});
    network(model)
}

fn stored_after(engine: &mut CpuEngine, step: u32) -> u64 {
    engine.advance(step, &mut Vec::new()).unwrap();
    engine.tally().stored_synapses
}

#[test]
fn synapses_are_stored_once_their_sources_fire_whatever_was_expected() {
    let (network, all) = (waking(100), [0..100, 100..20_100]);
    let build = |rate_hz, steps_left, memory_bytes| {
        let config = Config { rates_hz: vec![rate_hz], steps_left, memory_bytes, ..Config::default() };
        CpuEngine::build(Arc::clone(&network), 1, &all, &config, 0).unwrap()
    };
    for expected_hz in [0.0, 50.0] {
        let mut engine = build(expected_hz, 100_000, u64::MAX);
        assert_eq!(stored_after(&mut engine, 1000), 0);
        assert_eq!(stored_after(&mut engine, 3000), 100_000);
    }
    assert_eq!(stored_after(&mut build(0.0, 1200, u64::MAX), 1200), 0, "the run is nearly over");
    assert_eq!(stored_after(&mut build(0.0, 100_000, 1000), 3000), 0, "there is no memory");
}

#[test]
fn with_a_seed_for_the_costs_blocks_are_split_as_that_decides() {
    let blocks_with = |seed, steps| {
        let config = Config { threads: 4, cost_seed: Some(seed), ..Config::default() };
        let all = [0..100, 100..20_100];
        let mut engine = CpuEngine::build(waking(0), 1, &all, &config, 0).unwrap();
        engine.advance(steps, &mut Vec::new()).unwrap();
        Vec::from_iter(engine.save(&all).into_iter().map(|states| states.neurons))
    };
    let all = || Vec::from_iter((0..6).map(|seed| blocks_with(seed, 400)));
    let (first, unsplit) = (all(), blocks_with(0, 1));
    assert_eq!(first, all());
    assert!(first.iter().any(|it| it.len() > unsplit.len()) && first.iter().any(|it| *it != first[0]));
}

#[test]
fn stored_synapses_stay_when_other_neurons_leave_and_after_a_rollback() {
    let (config, two_blocks) = (Config::default(), 100 + 2 * 8192);
    let mut engine = CpuEngine::build(waking(0), 1, &[0..100, 100..20_100], &config, 0).unwrap();
    assert_eq!(stored_after(&mut engine, 2000), 100_000);
    for step in [2000, 0] {
        engine.restart(waking(0), 1.into(), &[0..100, 100..two_blocks + 7], &config, step, step > 0).unwrap();
        engine.check_loaded().unwrap();
        assert_eq!(engine.tally().stored_synapses, 5 * 2 * 8192);
    }
}
