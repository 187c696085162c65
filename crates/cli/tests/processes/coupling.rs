//! Synapses that read the variables of their sources: on every route, across crashes, and in all that computes a run again.

use std::fs;

use nix::sys::signal::Signal;
use proptest::prelude::*;
use ranvier_model::arbitrary;

use crate::lab::{Lab, eventually, results};
use crate::sameness::layouts;

const MODEL: &str = include_str!("coupled.toml");

pub fn lab() -> Lab {
    Lab::with_model(MODEL)
}

/// With only the synapses that read a variable when its neuron fires.
pub fn lab_without_passes() -> Lab {
    Lab::with_model(MODEL.split_once("# The projections from here on").unwrap().0)
}

/// A wrong value shows in these long before it moves a spike.
fn samples(lab: &Lab, store: &str) -> [String; 2] {
    ["V_m", "rate"].map(|variable| lab.stdout(&format!("samples {store} {variable}")))
}

pub fn finish_and_compare(lab: &Lab, options: &str) {
    lab.finish_and_compare("store", options);
    assert!(samples(lab, "store") == samples(lab, "reference"), "the samples differ");
}

#[test]
fn no_layout_changes_a_bit() {
    let lab = lab();
    let expected = lab.run("reference", 200.0, "");
    assert!(expected["spikes"].as_u64() > Some(1000));
    assert_ne!(results(&lab_without_passes().run("store", 200.0, ""))[2], results(&expected)[2]);
    let layouts = [
        "--ranks 3 --window 0.7",
        "--ranks 4 --exchange group --pattern hub --placement interleaved --window 33",
        "--ranks 5 --exchange group --pattern mesh --placement area",
        "--ranks 6 --exchange direct --placement interleaved --no-shared-memory",
        "--ranks 2 --threads 3 --placement interleaved",
    ];
    for (store, options) in ["a", "b", "c", "d", "e"].into_iter().zip(layouts) {
        assert_eq!(results(&lab.run(store, 200.0, options)), results(&expected), "{options}");
        assert!(samples(&lab, store) == samples(&lab, "reference"), "{options}");
    }
}

#[test]
fn a_run_resumes_before_its_longest_delay_has_passed() {
    let lab = lab();
    for (end_ms, ranks) in [(0.1, 2), (0.2, 3), (1.7, 1), (6.0, 4), (12.1, 2)] {
        lab.run("store", end_ms, &format!("--ranks {ranks} --placement interleaved"));
    }
    finish_and_compare(&lab, "--ranks 3");
}

#[test]
fn values_in_flight_outlive_kill_9() {
    let lab = lab();
    for ranks in [3, 1, 2] {
        let before_ms = lab.committed_ms("store");
        let mut job = lab.start_run("store", &format!("--ranks {ranks} --placement interleaved --window 7"));
        eventually("some commits", || lab.committed_ms("store") > before_ms + 30.0);
        job.signal_group(Signal::SIGKILL);
        assert_eq!(job.exit_code(), None);
        eventually("the ranks to die", || job.processes().is_empty());
    }
    finish_and_compare(&lab, "--ranks 4");
}

/// Two stages, of which the second begins by setting voltages that other ranks read.
fn run_in_stages(lab: &Lab, store: &str, options: &str) {
    let change = r#"--set projections.4.assignments=[{"time":40,"factor":0.5}] --set populations.I.assignments=[{"time":40,"variable":"V_m","value":-56}]"#;
    lab.run(store, 40.0, &format!("--window 10 --keep-state-at 20 {options}"));
    lab.run(store, 90.0, &format!("--window 10 --change-at 40 {change} {options}"));
}

#[test]
fn a_changed_run_is_the_same_on_any_ranks_and_is_repaired() {
    let lab = lab();
    run_in_stages(&lab, "reference", "");
    run_in_stages(&lab, "store", "--ranks 3 --placement interleaved");
    assert!(samples(&lab, "store") == samples(&lab, "reference"));
    for folder in ["store/spikes", "store/state"] {
        fs::remove_dir_all(lab.path(folder)).unwrap();
    }
    lab.refusal("verify store");
    lab.stdout("verify store --repair");
    assert!(samples(&lab, "store") == samples(&lab, "reference"));
}

#[test]
fn a_replay_computes_the_neurons_whose_variables_are_read() {
    for lab in [lab(), lab_without_passes()] {
        lab.run("store", 40.0, "--ranks 2 --keep-state-at 20");
        lab.run("store", 90.0, "--ranks 3 --change-at 40 --set populations.I.params.I_e=300");
        for (cell, interval_ms) in [("E[150]", 1.0), ("I[99]", 0.7), ("linked[50]", 1.0)] {
            for span in ["", "--from 30"] {
                let chosen = format!("store V_m --population {cell} {span}");
                let replayed = lab.stdout(&format!("replay {chosen} --interval {interval_ms}"));
                assert!(replayed == lab.stdout(&format!("samples {chosen}")), "{chosen}");
            }
        }
        assert!(lab.json("verify store --sample 20")["replayed"]["spikes"].as_u64() > Some(0));
    }
}

#[test]
fn a_replay_names_the_unrecorded_spikes_that_coupled_neurons_need() {
    let lab = lab();
    lab.run("store", 20.0, "--set populations.E.record.spikes=false");
    let refusal = lab.refusal("replay store V_m --population linked[50]");
    assert!(refusal.contains(r#""I" gets input from "E", whose spikes were not all recorded"#), "{refusal}");
    assert_eq!(lab.json("verify store --sample 1000")["replayed"]["neurons"], 60, "only the rate units");
}

#[test]
fn the_plan_tells_of_the_values_that_travel() {
    let lab = lab();
    let bytes = |options| {
        lab.json(&format!("plan model --duration 100 {options}"))["value_bytes_per_step"].as_f64().unwrap()
    };
    assert_eq!(bytes("--ranks 1"), 0.0);
    // Each of two ranks reads nearly all of the other's half of three populations.
    assert!((1500.0..=260.0 * 8.0).contains(&bytes("--ranks 2 --placement interleaved")));
    assert!(
        lab.stdout("plan model --duration 100 --ranks 2 --placement interleaved")
            .contains("of coupled neurons")
    );
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 16, max_shrink_iters: 32, ..ProptestConfig::default() })]

    #[test]
    fn generated_models_outlive_kill_9_on_any_layout_and_are_replayed(
        model in arbitrary::coupled_model(),
        layouts in [layouts(), layouts()],
    ) {
        let lab = Lab::with_model(&model.to_json());
        let mut job = lab.start_run("store", &layouts[0]);
        lab.await_commit("store");
        job.signal_group(Signal::SIGKILL);
        prop_assert_eq!(job.exit_code(), None);
        eventually("the ranks to die", || job.processes().is_empty());
        lab.finish_and_compare("store", &layouts[1]);
        for variable in model.check().unwrap().recorded_variables() {
            let [ours, theirs] = ["store", "reference"].map(|it| lab.stdout(&format!("samples {it} {variable}")));
            prop_assert!(ours == theirs, "{variable}");
        }
        let replayed = lab.command("verify store --sample 3").output().unwrap();
        let said = String::from_utf8_lossy(&replayed.stderr);
        prop_assert!(replayed.status.success() || said.contains("none can be checked"), "{said}");
    }
}
