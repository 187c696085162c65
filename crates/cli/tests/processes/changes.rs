//! Changing the model between two runs in one store.

use std::fs;
use std::process::Command;

use crate::lab::{Lab, results};

const SLOWER: &str = "--set populations.A/E.params.tau_syn_in=3 --set projections.0.weight=20";
const KICKED: &str = r#"--set populations.A/E.assignments=[{"time":70,"variable":"V_m","value":-51}]"#;

/// Three stages, each on as many ranks as it is given.
fn run_in_stages(lab: &Lab, store: &str, ranks: [u32; 3]) -> serde_json::Value {
    lab.run(store, 40.0, &format!("--ranks {} --window 10", ranks[0]));
    lab.run(store, 70.0, &format!("--ranks {} --window 10 --change-at 40 {SLOWER}", ranks[1]));
    lab.run(store, 120.0, &format!("--ranks {} --window 10 --change-at 70 {KICKED}", ranks[2]))
}

#[test]
fn changes_give_the_same_spikes_as_forks_and_on_any_ranks() {
    let lab = Lab::new();
    let staged = run_in_stages(&lab, "store", [1, 1, 1]);
    assert_eq!(results(&run_in_stages(&lab, "spread", [3, 2, 5])), results(&staged));
    assert_ne!(results(&lab.run("unchanged", 120.0, "")), results(&staged));

    assert_eq!(fs::read_dir(lab.path("store/state")).unwrap().count(), 2, "folders of old epochs pile up");

    lab.run("first", 40.0, "");
    lab.run("second", 70.0, &format!("--from first {SLOWER}"));
    lab.run("third", 120.0, &format!("--from second {KICKED}"));
    assert_eq!(lab.stdout("spikes third"), lab.stdout("spikes store --from 70"));
}

#[test]
fn the_same_commands_resume_a_changed_run_and_others_are_refused() {
    let lab = Lab::new();
    let first = run_in_stages(&lab, "store", [1, 1, 1]);
    let again = run_in_stages(&lab, "store", [2, 2, 2]);
    assert_eq!((results(&again), &again["epochs"]), (results(&first), &first["epochs"]));

    for (options, reason) in [
        ("--duration 50".to_owned(), "its model was changed at 40 ms"),
        (format!("--duration 70 {SLOWER}"), "its model was changed at 40 ms, and before that"),
        (format!("--duration 200 {KICKED}"), "give --change-at=70"),
        (format!("--duration 70 --change-at 30 {SLOWER}"), "its model was changed at 40 ms"),
        (
            format!("--duration 200 --change-at 100 {SLOWER}"),
            "it has come to 120 ms, and can be changed only there",
        ),
        ("--duration 200 --change-at 120 --set projections.0.delay=3".to_owned(), ".delay is 3, not"),
        ("--duration 200 --change-at 120 --set populations.A/E.initial.V_m=-3".to_owned(), "assignments"),
        ("--duration 200 --change-at 120 --seed 9".to_owned(), "its seed is 1, not 9"),
        (
            format!("--duration 200 --change-at 120 {}", KICKED.replace("70", "80")),
            "assignments sets V_m at 80 ms, which is past",
        ),
    ] {
        let refusal = lab.refusal(&format!("run model --out store {options}"));
        assert!(refusal.contains(reason), "{options}: {refusal}");
    }
    assert!(
        lab.refusal("run model --out empty --duration 9 --change-at 5").contains("cannot change the model")
    );

    // A store that is given as the model brings its latest.
    run_in_stages(&lab, "other", [1, 1, 1]);
    assert_eq!(
        results(&lab.json("run store --out store --duration 150")),
        results(&lab.run("other", 150.0, &format!("--change-at 70 {KICKED}")))
    );
}

#[test]
fn a_changed_run_is_repaired_with_each_of_its_models() {
    let lab = Lab::new();
    run_in_stages(&lab, "store", [2, 1, 3]);
    let spikes = lab.stdout("spikes store");
    for folder in ["store/spikes", "store/state"] {
        fs::remove_dir_all(lab.path(folder)).unwrap();
    }
    lab.refusal("verify store");
    lab.stdout("verify store --repair");
    assert_eq!(lab.stdout("spikes store"), spikes);
    run_in_stages(&lab, "other", [1, 1, 1]);
    let last_stage = format!("--change-at 70 {KICKED}");
    assert_eq!(
        results(&lab.run("store", 150.0, &last_stage)),
        results(&lab.run("other", 150.0, &last_stage))
    );
}

#[test]
fn a_run_that_is_killed_after_a_change_resumes_with_it_on_several_machines() {
    let lab = Lab::new();
    for store in ["store", "calm"] {
        lab.run(store, 40.0, "");
    }
    let options = format!("--change-at 40 {SLOWER} --window 5 --machines 2 --address 127.0.0.1");
    let machines = [0, 1].map(|_| lab.start_run("store", &options));
    lab.await_commit("store");
    drop(machines);
    let end_ms = lab.committed_ms("store") + 20.0;
    let options = format!("--change-at 40 {SLOWER}");
    assert_eq!(results(&lab.run("store", end_ms, &options)), results(&lab.run("calm", end_ms, &options)));
}

#[test]
fn a_change_tells_two_parents_apart_even_without_a_spike() {
    let lab = Lab::with_model(r#"{"populations": [{"name": "A", "size": 1, "model": "iaf_psc_exp"}]}"#);
    for (store, current) in [("weak", 1), ("strong", 2)] {
        lab.run(store, 1.0, "");
        lab.run(store, 2.0, &format!("--change-at 1 --set populations.A.params.I_e={current}"));
    }
    lab.run("fork", 3.0, "--from weak@2");
    lab.run("fork", 4.0, "--from weak@2");
    assert!(
        lab.refusal("run model --out fork --duration 5 --from strong@2")
            .contains("is not the run that it began")
    );
}

#[test]
fn a_new_spike_in_the_past_is_reported_whichever_stage_it_falls_in() {
    let lab = Lab::with_model(
        "[[populations]]\nname = 'S'\nsize = 1\nmodel = 'spike_source'\nparams.times = [[10]]",
    );
    let times = |times: &str| format!("--set populations.S.params.times=[[{times}]]");
    lab.run("store", 100.0, "");
    lab.run("store", 200.0, &format!("--change-at 100 {}", times("110")));
    let message =
        lab.refusal(&format!("run model --out store --duration 300 --change-at 200 {}", times("20")));
    assert!(message.contains("a new spike at 20 ms"), "{message}");
    let fork = format!("run model --out fork --duration 300 --from store@200 {}", times("20"));
    let said = String::from_utf8(lab.command(&fork).output().unwrap().stderr).unwrap();
    assert!(said.contains("a new spike at 20 ms"), "{said}");
    // The first stage did fire this one.
    lab.run("store", 300.0, &format!("--change-at 200 {}", times("10")));
}

#[test]
fn a_run_does_not_resume_with_another_record_of_a_union() {
    let lab = Lab::with_model(
        r#"
        populations = [{ name = "A", size = 4, model = "iaf_psc_exp" }, { name = "B", size = 6, model = "iaf_psc_exp" }]
        [[projections]]
        source = "A"
        target = ["A", "B"]
        rule = "all_to_all"
        weight = 1
        delay = 1
        synapse_model = "stdp_synapse"
        record.weights.interval = 10
        "#,
    );
    lab.run("store", 20.0, r#"--set projections.0.record.weights.targets={"stop":4}"#);
    assert!(lab.refusal("run model --out store --duration 40").contains(".record is"));
}

#[test]
fn a_run_resumes_with_a_default_spelt_out_or_other_spaces_in_a_formula() {
    let lab = Lab::with_model(
        r#"
        populations = [{ name = "E", size = 4, model = "iaf_cond_exp", positions.extent = [1, 1] }]
        projections = [{ source = "E", target = "E", rule = "all_to_all", weight = 1, delay = "0.5 + distance" }]
        "#,
    );
    lab.run("store", 1.0, "");
    lab.run("store", 2.0, "--set populations.E.initial.V_m=-70 --set projections.0.delay=0.5+distance");
    let message = lab.refusal("run model --out store --duration 3 --set populations.E.initial.V_m=0");
    assert!(message.contains("initial.V_m is -70, not 0"), "{message}");
}

/// It deletes nothing, like `aws s3 sync`.
fn copy(lab: &Lab, from: &str, to: &str) {
    assert!(Command::new("cp").arg("-aT").args([lab.path(from), lab.path(to)]).status().unwrap().success());
}

/// A run is mirrored, restored from a backup and taken another way, and mirrored again.
fn mixed_mirror(second_end_ms: f64, second_window_ms: f64) -> Lab {
    let lab = Lab::new();
    lab.run("store", 40.0, "--window 20");
    copy(&lab, "store", "backup");
    lab.run("store", 80.0, &format!("--window 1 --change-at 40 {SLOWER}"));
    copy(&lab, "store", "mirror");
    lab.run("backup", second_end_ms, &format!("--window {second_window_ms} --change-at 40 {KICKED}"));
    copy(&lab, "backup", "mirror");
    lab
}

#[test]
fn a_mirror_that_mixes_two_branches_of_a_run_is_refused() {
    let lab = mixed_mirror(80.0, 10.0);
    for line in ["status mirror", "spikes mirror --from 79", "run mirror --out mirror --duration 90"] {
        assert!(lab.refusal(line).contains("the log record"), "{line}");
    }
}

/// The records that the last checkpoint names are all of the abandoned branch.
fn mirror_with_an_old_seam() -> Lab {
    let lab = mixed_mirror(50.0, 1.0);
    lab.run("store", 100.0, "--window 1 --change-at 80");
    copy(&lab, "store", "mirror");
    copy(&lab, "backup", "mirror");
    lab
}

#[test]
fn nor_is_an_old_seam_read_across_or_built_on() {
    let lab = mirror_with_an_old_seam();
    for line in ["spikes mirror", "run mirror --out mirror --duration 110"] {
        assert!(lab.refusal(line).contains("the log record"), "{line}");
    }
}

#[test]
fn nor_is_anything_read_before_an_old_seam() {
    assert!(mirror_with_an_old_seam().refusal("spikes mirror --from 41 --to 45").contains("gone two ways"));
}

/// It may be a backup that is unpacked, or a mirror of a run that was made elsewhere between two launches of the other.
#[test]
fn a_run_that_is_copied_over_another_retires_it() {
    let lab = Lab::new();
    lab.run("mirror", 10.0, "");
    let (copied, other) = (lab.run("store", 10.0, "--seed 2"), lab.run("mirror", 20.0, ""));
    copy(&lab, "store", "mirror");
    assert_eq!(results(&lab.json("verify mirror")), results(&copied));
    lab.stdout("restore mirror");
    assert_eq!(results(&lab.json("verify mirror")), results(&other));
}

/// `aws s3 sync --delete` skips the record of a change that has the same size, and may skip that of its epoch.
#[test]
fn a_mirror_that_has_kept_an_abandoned_change_is_refused() {
    for skipped in [3..=3, 3..=4] {
        let lab = Lab::new();
        lab.run("store", 20.0, "--window 20");
        copy(&lab, "store", "mirror");
        lab.run("store", 40.0, "--window 20 --change-at 20 --set projections.0.weight=20");
        lab.run("mirror", 60.0, "--window 20 --change-at 20 --set projections.0.weight=30");
        for name in skipped.map(|number| format!("{number:010}.json")) {
            fs::copy(lab.of_run("store/log", &name), lab.of_run("mirror/log", &name)).unwrap();
        }
        for line in ["status mirror", "verify mirror", "run mirror --out mirror --duration 80"] {
            assert!(lab.refusal(line).contains("gone two ways"), "{line}");
        }
    }
}
