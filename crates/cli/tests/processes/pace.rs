//! Ranks whose speeds differ widely, or change at a stroke.

use serde_json::{Value, json};

use crate::lab::{Lab, results};
use crate::trace::joined_events;

/// Sources that begin at `start_ms`, and one neuron with so many synapses from them.
fn stimulus(start_ms: f64, sources: u32, synapses: u32) -> Lab {
    let model = json!({
        "populations": [
            {"name": "S", "size": sources, "model": "poisson_source", "params": {"rate": 1000, "start": start_ms},
             "record": {"spikes": false}},
            {"name": "N", "size": 1, "model": "iaf_psc_delta"},
        ],
        "projections": [
            {"source": "S", "target": "N", "rule": {"fixed_indegree": synapses}, "weight": 1e-4, "delay": 1},
        ],
    });
    Lab::with_model(&model.to_string())
}

/// The sources fire 30 million spikes in this window, which would take 120 MB even at four bytes each.
#[test]
fn a_rank_that_is_far_quicker_than_its_listener_does_not_fill_that_one_s_memory() {
    let lab = stimulus(0.0, 20_000, 2_000_000);
    let options = "--ranks 2 --threads 1 --placement area --no-replan --memory 200MiB --timeout 1000";
    let [short, long] =
        [10, 100_000].map(|ms| lab.run(&ms.to_string(), 1500.0, &format!("{options} --window {ms}")));
    assert_eq!(results(&short), results(&long));
    let peak_mib = |summary: &Value| summary["peak_rss_mib"].as_f64().unwrap();
    assert!(peak_mib(&long) < peak_mib(&short) + 25.0, "{long} against {short}");
}

#[test]
fn the_plan_counts_the_spikes_that_wait_in_a_slower_rank() {
    let lab = stimulus(0.0, 200_000, 4_000_000);
    let options = "--ranks 2 --threads 1 --placement area --window 1000 --memory 8GiB";
    let planned_mib = lab.json(&format!("plan model {options}"))["memory_per_rank_mib"].as_f64().unwrap();
    let summary = lab.run("store", 80.0, &format!("{options} --no-replan --timeout 1000"));
    assert!(
        summary["peak_rss_mib"].as_f64().unwrap() < planned_mib,
        "{planned_mib} MiB were planned: {summary}"
    );
}

#[test]
fn a_rank_comes_back_from_its_engine_every_64_steps_however_cheap_those_before_were() {
    let lab = stimulus(20_000.0, 1000, 100_000);
    lab.run("store", 20_100.0, "--threads 1 --window 100000 --trace trace");
    let steps: Vec<_> = joined_events(&lab).iter().filter_map(|it| it["args"]["step"].as_u64()).collect();
    // A trace merges the spans of the cheap steps.
    let dear: Vec<_> = steps.windows(2).filter(|pair| pair[1] > 200_128).collect();
    assert!(!dear.is_empty() && dear.iter().all(|pair| pair[1] - pair[0] <= 64), "{dear:?}");
}
