//! Networks with some of everything, and large enough for many tiles, blocks and threads.

use std::path::Path;
use std::sync::Arc;

use ranvier_model::{ListColumns, Network};
use serde_json::json;

use crate::{network, projection, with};

/// Its connection list is written to `folder`.
pub fn specimen(folder: &Path) -> Arc<Network> {
    let list = folder.join("list.parquet");
    let column = |value: fn(u32) -> f64| (0..20_000).map(value).collect::<Vec<_>>();
    let ends = |factor: u32, size: u32| (0..20_000).map(|row| row * factor % size).collect::<Vec<_>>();
    let (weights, delays_ms) =
        (column(|row| f64::from(row % 97) - 40.3), column(|row| f64::from(row % 89 + 1) * 0.1));
    let (source, target) = (&ends(7, 701), &ends(13, 17_011));
    ListColumns { source, target, weight: Some(&weights), delay_ms: Some(&delays_ms) }.write(&list).unwrap();

    let uniform = |min: f64, max: f64| json!({"uniform": {"min": min, "max": max}});
    let normal = |mean: f64, std: f64| json!({"normal": {"mean": mean, "std": std}});
    let short = json!({"normal": {"mean": 1.5, "std": 0.75, "min": 0.05}});
    let long = json!({"lognormal": {"mean": 2, "std": 0.6, "min": 0.5}});
    let record = json!({"V_m": {"neurons": [0, 31, 32, 600], "interval": 0.3}});
    let populations = json!([
        {"name": "exp", "size": 17_011, "model": "iaf_psc_exp", "record": record,
            "params": {"tau_syn_ex": 0.5, "tau_syn_in": 0.5, "I_e": 250}, "initial": {"V_m": normal(-60.0, 4.0)},
            "poisson": [{"rate": 3000, "weight": 87.8}]},
        {"name": "alpha", "size": 1203, "model": "iaf_psc_alpha", "record": record,
            "params": {"tau_syn_in": 5, "V_min": -72, "I_e": uniform(300.0, 500.0), "t_ref": uniform(0.0, 3.0)},
            "poisson": [{"rate": 200_000, "weight": uniform(-0.1, 0.2), "start": 5}],
            "currents": [{"amplitude": 200, "start": 10, "stop": 30}]},
        {"name": "delta", "size": 701, "model": "iaf_psc_delta", "record": record,
            "params": {"refractory_input": true, "I_e": 450}, "initial": {"V_m": uniform(-70.0, -55.0)}},
        {"name": "noise", "size": 701, "model": "poisson_source",
            "params": {"rate": {"times": [0, 20, 21], "values": [30, 10_000, 5]}}},
        {"name": "cue", "size": 2, "model": "spike_source", "params": {"times": [[0.1, 12.34], [40]]}},
    ]);
    let projections = json!([
        {"source": "exp", "target": "exp", "rule": {"fixed_total_number": 500_000},
            "weight": normal(40.0, 4.0), "delay": short},
        {"source": "exp", "target": "alpha", "rule": {"fixed_outdegree": 5},
            "weight": normal(1.0, 8.0), "delay": long},
        {"source": "exp", "target": "delta", "rule": {"fixed_total_number": 900}, "weight": 0.5, "delay": 0.1},
        {"source": "alpha", "target": "exp", "rule": {"fixed_indegree": 12},
            "weight": {"lognormal": {"mean": 4, "std": 0.8, "negative": true}}, "delay": uniform(0.5, 25.0)},
        {"source": "alpha", "target": "alpha", "rule": {"pairwise_bernoulli": 0.05}, "allow_autapses": false,
            "weight": -3, "delay": short},
        {"source": "delta", "target": "delta", "rule": {"fixed_indegree": 20}, "allow_multapses": false,
            "weight": uniform(-0.4, 0.3), "delay": short},
        {"source": "delta", "target": "exp", "rule": {"list": list}},
        {"source": "noise", "target": "alpha", "rule": {"pairwise_bernoulli": 0.3},
            "weight": normal(0.0, 1.0), "delay": uniform(20.0, 20.4)},
        {"source": "noise", "target": "delta", "rule": "one_to_one", "weight": uniform(0.0, 1.0), "delay": long},
        {"source": "cue", "target": "exp", "rule": "all_to_all", "weight": 300, "delay": uniform(1.0, 9.0)},
    ]);
    network(json!({"populations": populations, "projections": projections}))
}

/// What [`specimen`] is too sparse for: bands of delays with and without a rest, and autapses to replace.
pub fn dense_specimen() -> Arc<Network> {
    let population = |name: &str, size: u32, model: &str| {
        json!({"name": name, "size": size, "model": model, "params": {"I_e": 450},
            "initial": {"V_m": {"uniform": {"min": -70, "max": -55}}}})
    };
    let populations =
        [population("cortex", 1500, "iaf_psc_exp"), population("nucleus", 333, "iaf_psc_delta")];
    let tailed = json!({"normal": {"mean": 1.5, "std": 0.75, "min": 0.05}});
    let even = json!({"uniform": {"min": 0.25, "max": 1.05}});
    let weight = json!({"normal": {"mean": -0.01, "std": 0.2}});
    let wire = |source: &str, target: &str, rule, delay| {
        json!({"source": source, "target": target, "rule": rule, "weight": weight, "delay": delay,
            "allow_autapses": false})
    };
    let distinct = |wire| with(wire, json!({"allow_multapses": false}));
    let projections = [
        wire("cortex", "cortex", json!({"fixed_total_number": 400_000}), &tailed),
        wire("cortex", "nucleus", json!({"fixed_total_number": 100_000}), &even),
        distinct(wire("nucleus", "cortex", json!({"fixed_total_number": 30_000}), &tailed)),
        wire("nucleus", "nucleus", json!({"fixed_indegree": 100}), &json!(0.7)),
        wire("nucleus", "nucleus", json!({"fixed_outdegree": 100}), &even),
        distinct(wire("nucleus", "nucleus", json!({"fixed_outdegree": 200}), &tailed)),
    ];
    network(json!({"populations": populations, "projections": projections}))
}

/// So many sources that they share the entries of an index in groups, of which the last is not full.
pub fn grouped_specimen() -> Arc<Network> {
    projection(262_145, Some(33), json!({"rule": {"fixed_indegree": 30_000}, "allow_multapses": false}))
}
