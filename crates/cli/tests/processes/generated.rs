//! Crashes and forks of generated models, which have every feature of the format.

use std::thread;
use std::time::Duration;

use nix::sys::signal::Signal;
use proptest::prelude::*;
use proptest::test_runner::TestCaseResult;
use ranvier_model::{Model, arbitrary};

use crate::lab::{Lab, eventually, results};
use crate::sameness::layouts;

/// All that readers get of a store from some time on.
fn events(lab: &Lab, store: &str, from_ms: u32) -> [String; 2] {
    ["spikes", "voltages"].map(|what| lab.stdout(&format!("{what} {store} --from {from_ms}")))
}

fn kill_and_resume(model: &Model, layout: &str, trial: u32, wait_us: u64) -> TestCaseResult {
    let lab = Lab::with_model(&model.to_json());
    // With a commit after every step or few, the kill comes while the model's input is still changing.
    let mut job = lab.start_run("store", &format!("--trial {trial} --ranks 3 --threads 1 --window 0.5"));
    eventually("a commit", || lab.committed_ms("store") > 0.0);
    thread::sleep(Duration::from_micros(wait_us));
    job.signal_group(Signal::SIGKILL);
    prop_assert_eq!(job.exit_code(), None);
    eventually("the ranks to die", || job.processes().is_empty());

    let end_ms = lab.committed_ms("store") + 40.0;
    let resumed = lab.run("store", end_ms, &format!("--trial {trial} {layout}"));
    let straight = lab.run("straight", end_ms, &format!("--trial {trial}"));
    prop_assert_eq!(results(&resumed), results(&straight));
    prop_assert!(events(&lab, "store", 0) == events(&lab, "straight", 0));
    if model.check().unwrap().projections.iter().any(|projection| projection.stdp().is_some()) {
        prop_assert_eq!(lab.stdout("weights store --digest"), lab.stdout("weights straight --digest"));
    }
    lab.stdout("verify store");
    Ok(())
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 16, max_shrink_iters: 32, ..ProptestConfig::default() })]

    #[test]
    fn a_trial_outlives_kill_9(model in prop_oneof![arbitrary::model(), arbitrary::plastic_model()], layout in layouts(), trial in 0..3u32, wait_us in 0..20_000u64) {
        kill_and_resume(&model, &layout, trial, wait_us)?;
    }

    #[test]
    fn synapses_that_act_on_a_clock_outlive_kill_9(model in arbitrary::clocked_model(), layout in layouts(), trial in 0..3u32, wait_us in 0..20_000u64) {
        kill_and_resume(&model, &layout, trial, wait_us)?;
    }

    #[test]
    fn forks_go_on_alike(model in arbitrary::model(), layouts in [layouts(), layouts()], fork_ms in 1..50u32) {
        let lab = Lab::with_model(&model.to_json());
        lab.run("warm", fork_ms.into(), &format!("--trial 1 {}", layouts[0]));
        lab.run("same", 70.0, &format!("--trial 1 --from warm {}", layouts[1]));
        lab.run("straight", 70.0, "--trial 1");
        prop_assert!(events(&lab, "same", 0) == events(&lab, "straight", fork_ms));

        // Another trial has no straight run to compare with, but is the same however it is computed.
        lab.run("other", 60.0, &format!("--trial 2 --from warm {}", layouts[1]));
        let (in_legs, at_once) = (lab.run("other", 70.0, "--trial 2 --from warm"), lab.run("again", 70.0, "--trial 2 --from warm"));
        prop_assert_eq!(results(&in_legs), results(&at_once));
        prop_assert!(events(&lab, "other", 0) == events(&lab, "again", 0));
    }
}
