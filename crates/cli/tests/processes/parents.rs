//! A run that began with `--from` is resumed only from the parent that it began with.

use std::fs;

use crate::lab::{Lab, eventually, results};

/// A stimulus that is over when the warm-up ends.
const OTHER_STIMULUS: &str = r#"--set populations.A/E.currents=[{"amplitude":100,"stop":30}]"#;

/// Warms up to 40 ms in `warm`, and takes `child` from there to 60 ms.
fn with_child() -> Lab {
    let lab = Lab::new();
    lab.run("warm", 40.0, "--window 20");
    lab.run("child", 60.0, "--from warm");
    lab
}

fn redo(lab: &Lab, store: &str, duration_ms: f64, options: &str) {
    fs::remove_dir_all(lab.path(store)).unwrap();
    lab.run(store, duration_ms, options);
}

/// The run is refused both as it stands, finished, and when it would have to go on.
fn assert_refused(lab: &Lab, parent: &str, reason: &str) {
    let before = lab.status("child");
    for duration_ms in [60, 200] {
        let message = lab.refusal(&format!("run model --out child --duration {duration_ms} --from {parent}"));
        assert!(message.contains(reason), "{message}");
    }
    assert_eq!(lab.status("child"), before);
}

/// The warnings of a launch that takes `child` 10 ms further.
fn warnings(lab: &Lab, options: &str) -> String {
    let end_ms = lab.committed_ms("child") + 10.0;
    let line = format!("run model --out child --duration {end_ms} --threads 1 --progress none {options}");
    let output = lab.command(&line).output().unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success() && lab.committed_ms("child") == end_ms, "{stderr}");
    stderr
}

#[test]
fn another_parent_is_refused() {
    let lab = with_child();
    lab.run("other", 40.0, OTHER_STIMULUS);
    assert_refused(&lab, "other", "other is not the run that it began from");
    assert_refused(&lab, "child", "child is not the run that it began from");
    assert_refused(&lab, "no/such/store", "there is no run in");
    assert!(lab.refusal("run model --out warm --duration 60 --from other").contains("began at time 0"));
}

#[test]
fn a_warm_up_that_was_redone_differently_is_refused() {
    let lab = with_child();
    // The last one passes through the very state that the child began from.
    for (duration_ms, options) in [(40.0, OTHER_STIMULUS), (20.0, ""), (50.0, ""), (50.0, "--window 20")] {
        redo(&lab, "warm", duration_ms, options);
        let is_other = options == OTHER_STIMULUS;
        assert_refused(
            &lab,
            "warm",
            if is_other { "is not the run that it began from" } else { "is no end of the run" },
        );
    }
    assert_eq!(warnings(&lab, "--from warm@40"), "");
}

#[test]
fn parents_without_spikes_are_told_apart_also_by_their_own_parents() {
    let lab = Lab::with_model("[[populations]]\nname = 'E'\nsize = 1\nmodel = 'iaf_psc_exp'");
    lab.run("first", 10.0, "--set populations.E.params.I_e=100");
    assert_eq!(lab.run("second", 10.0, "--set populations.E.params.I_e=200")["spikes"], 0);
    lab.run("child", 60.0, "--from first");
    assert_refused(&lab, "second", "second is not the run that it began from");

    lab.run("after-first", 20.0, "--from first");
    lab.run("after-second", 20.0, "--from second");
    redo(&lab, "child", 60.0, "--from after-first");
    assert_refused(&lab, "after-second", "after-second is not the run that it began from");
}

#[test]
fn the_same_parent_is_accepted_wherever_it_is_and_however_it_was_computed() {
    let lab = with_child();
    assert_eq!(warnings(&lab, "--from warm"), "");
    fs::rename(lab.path("warm"), lab.path("moved")).unwrap();
    assert_eq!(warnings(&lab, "--from moved"), "");
    redo(&lab, "moved", 40.0, "--ranks 2 --window 7");
    assert_eq!(warnings(&lab, "--from moved"), "");
    assert_eq!(results(&lab.status("child")), results(&lab.run("at-once", 90.0, "--from moved")));
}

#[test]
fn a_fork_is_not_taken_for_a_run_from_time_0() {
    let lab = with_child();
    for duration_ms in [60, 200] {
        let message = lab.refusal(&format!("run model --out child --duration {duration_ms}"));
        assert!(message.contains("warm at 40 ms, not at time 0"), "{message}");
    }
    // A store that is its own model goes on, whatever it began from.
    assert_eq!(
        results(&lab.json("run child --out child --duration 80")),
        results(&lab.run("other", 80.0, "--from warm"))
    );
}

#[test]
fn a_fork_begins_only_at_the_time_that_its_caller_means() {
    let lab = with_child();
    lab.run("warm", 50.0, "");
    assert_eq!(warnings(&lab, "--from warm@40"), "");
    assert_refused(&lab, "warm@50", "at 40 ms, not at 50 ms");
}

#[test]
fn a_bare_parent_means_its_one_end() {
    let lab = Lab::new();
    let refusal =
        |parent: &str| lab.refusal(&format!("run model --out child --duration 1e8 --from {parent}"));
    for (store, ends_ms) in [("longer", [20.0, 40.0]), ("shorter", [40.0, 20.0])] {
        ends_ms.into_iter().for_each(|end_ms| _ = lab.run(store, end_ms, ""));
        let message = refusal(store);
        assert!(message.contains("(20, 40 ms)") && message.contains(&format!("{store}@40")), "{message}");
    }
    let _live = lab.start_run("live", "--window 10");
    lab.await_commit("live");
    assert!(refusal("live").contains("let it finish"));
    assert!(lab.status("child").is_null());
    let fork = lab.run("child", 30.0, "--from live@10");
    assert_eq!(results(&fork), results(&lab.run("other", 30.0, "--from longer@10")));
}

#[test]
fn a_fork_from_a_state_that_was_not_kept_has_the_bits_of_one_made_at_that_time() {
    for model in [include_str!("plastic.toml"), include_str!("short-term.toml"), include_str!("coupled.toml")]
    {
        let lab = Lab::with_model(model);
        let change = "--set populations.I.params.I_e=100";
        let fork = |store: String, parent: String| {
            let line =
                format!("run {parent} --from {parent} --out {store} --duration 90 --threads 1 --trial 2");
            let output = lab.command(&line).output().unwrap();
            assert!(output.status.success(), "{output:?}");
            let weights = lab.command(&format!("weights {store} --digest")).output().unwrap().stdout;
            let said = String::from_utf8(output.stderr).unwrap();
            (
                lab.stdout(&format!("spikes {store}")),
                weights,
                said.lines().next().unwrap().contains("was not kept"),
            )
        };
        lab.run("first", 10.0, "");
        let stages = [(13.7, "--from first".to_owned()), (30.0, "--from first".to_owned())];
        let stages =
            stages.into_iter().chain([30.1, 40.0].map(|ms| (ms, format!("--change-at 30 {change}"))));
        let in_time = Vec::from_iter(stages.map(|(ms, options)| {
            lab.run("stepwise", ms, &options);
            (ms, fork(format!("early{ms}"), format!("stepwise@{ms}")))
        }));
        lab.run("whole", 30.0, "--from first --window 20 --ranks 2");
        lab.run("whole", 70.0, &format!("--change-at 30 --window 20 {change}"));
        for (ms, (spikes, weights, is_computed)) in in_time {
            assert!(!is_computed);
            assert!(fork(format!("late{ms}"), format!("whole@{ms}")) == (spikes, weights, true), "{ms}");
            // Either run is the parent of both forks.
            let again = lab
                .json(&format!("run whole@{ms} --from whole@{ms} --out early{ms} --duration 90 --trial 2"));
            assert_eq!(again["simulated_ms"], 0.0);
            lab.stdout(&format!("verify late{ms}"));
        }
        assert!(!fork("start".into(), "whole@10".into()).2);
    }
}

#[test]
fn a_fork_goes_on_with_its_parents_seed_and_trial_unless_told_otherwise() {
    let lab = Lab::new();
    lab.run("warm", 20.0, "--seed 5 --trial 3");
    lab.run("whole", 40.0, "--seed 5 --trial 3");
    lab.run("child", 40.0, "--from warm");
    assert_eq!(lab.stdout("spikes child"), lab.stdout("spikes whole --from 20"));
    assert_eq!(lab.run("other", 40.0, "--from warm --trial 0")["trial"], 0);
    assert!(lab.refusal("run model --out other --duration 40 --from warm").contains("its trial is 0, not 3"));
    assert_eq!(lab.run("child", 50.0, "--change-at 40")["trial"], 3);
}

#[test]
fn a_fork_says_where_it_began_unless_the_command_does() {
    let lab = with_child();
    let origin = format!("warning: this run began from {} at 40 ms", lab.path("warm").display());
    let assert_warns = |options, reason| {
        let warnings = warnings(&lab, options);
        assert!(warnings.starts_with(&origin) && warnings.contains(reason), "{warnings}");
        assert_eq!(warnings.lines().count(), 1);
    };
    lab.run("warm", 50.0, "");
    assert_refused(&lab, "warm", "several ends");
    lab.run("warm", 40.0, "");
    assert_warns("--from warm", "has since gone on to 50 ms");
    fs::remove_dir_all(lab.path("warm")).unwrap();
    assert_warns("--from warm", "is no longer there");
}

#[test]
fn a_fork_resumes_though_its_parent_has_lost_records() {
    let lab = with_child();
    fs::remove_file(lab.of_run("warm/log", "0000000001.json")).unwrap();
    assert!(warnings(&lab, "--from warm").contains("no longer there"));
    lab.purge("warm");
    assert!(warnings(&lab, "--from warm").contains("no longer there"));
    assert!(lab.refusal("run model --out other --duration 60 --from warm").contains("has lost the header"));
}

#[test]
fn a_machine_with_another_parent_does_not_join() {
    let lab = with_child();
    lab.run("other", 40.0, OTHER_STIMULUS);
    let options = "--machines 2 --address 127.0.0.1 --duration 60 --threads 1";
    let _first = lab.start(&format!("run model --out shared {options} --from warm"), "summary");
    eventually("a run", || !lab.status("shared").is_null());
    let message = lab.refusal(&format!("run model --out shared {options} --from other"));
    assert!(message.contains("other is not the run that it began from"), "{message}");
}

#[test]
fn a_parent_that_was_run_again_in_another_spelling_is_the_same() {
    let lab = with_child();
    redo(&lab, "warm", 40.0, "--set name=other --set populations.A/E.params.V_th=-55");
    assert_eq!(warnings(&lab, "--from warm"), "");
}
