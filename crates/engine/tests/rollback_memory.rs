//! It measures the peak of its process, so it shares that with no other test.

use std::fs;
use std::sync::Arc;

use ranvier_engine::{Config, CpuEngine, Engine};
use ranvier_model::Model;
use serde_json::json;

fn peak_mib() -> u64 {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<u64>().unwrap() / 1024
}

#[test]
fn a_rollback_drops_its_plastic_synapses_before_it_builds_them_anew() {
    let cells = |name, size| json!({"name": name, "size": size, "model": "iaf_psc_exp"});
    let learning = json!({
        "source": "A", "target": "B", "rule": {"fixed_indegree": 200}, "weight": 1, "delay": 1,
        "synapse_model": "stdp_synapse",
    });
    let model = json!({"populations": [cells("A", 1000), cells("B", 50_000)], "projections": [learning]});
    let network = Arc::new(Model::from_tree(model).unwrap().check().unwrap());
    let (all, config, empty_mib) = ([0..1000, 1000..51_000], Config::default(), peak_mib());

    let mut engine = CpuEngine::build(Arc::clone(&network), 1, &all, &config, 0).unwrap();
    let built_mib = peak_mib() - empty_mib;
    engine.restart(network, 1.into(), &all, &config, 0, false).unwrap();
    let rebuilt_mib = peak_mib() - empty_mib;
    println!("{built_mib} MiB after the build, and {rebuilt_mib} after the rollback");
    assert!(built_mib > 80 && rebuilt_mib < built_mib * 5 / 4);
}
