//! `--overwrite` retires another run, and resumes its own.

use std::fs;
use std::process::Stdio;

use nix::sys::signal::Signal;
use nix::sys::stat::Mode;
use nix::unistd::mkfifo;
use serde_json::Value;

use crate::lab::{Lab, eventually, results};
use crate::removing::files;

/// The same run, of which the launch has computed nothing.
pub fn assert_is_resumed(again: &Value, first: &Value) {
    assert_eq!((&again["run_id"], results(again)), (&first["run_id"], results(first)));
    assert_eq!(again["simulated_ms"], 0.0);
}

fn assert_is_restored(lab: &Lab, first: &Value) {
    lab.stdout("restore store");
    assert_eq!(results(&lab.json("verify store")), results(first));
}

#[test]
fn the_same_launch_computes_nothing_twice_also_after_its_run_was_retired() {
    let lab = Lab::new();
    let launch = |seed: u64| lab.run("store", 20.0, &format!("--seed {seed} --overwrite"));
    let first = launch(1);
    assert_is_resumed(&launch(1), &first);
    let second = launch(2);
    assert_eq!(results(&second), results(&lab.run("reference", 20.0, "--seed 2")));
    assert!(lab.refusal("run model --out store --duration 20").contains("its seed is 2"));
    for (seed, earlier) in [(1, &first), (2, &second), (1, &first)] {
        assert_is_resumed(&launch(seed), earlier);
        assert_eq!(results(&lab.json("verify store")), results(earlier));
    }
}

#[test]
fn a_launch_says_what_it_has_retired() {
    let lab = Lab::new();
    let said = |seed: u64| {
        let line = format!("run model --out store --duration 10 --threads 1 --overwrite --seed {seed}");
        String::from_utf8(lab.command(&line).output().unwrap().stderr).unwrap()
    };
    let [first, second, same] = [1, 2, 2].map(said);
    assert!(second.contains("`ranvier restore ") && second.contains("--retired"), "{second}");
    assert!(!first.contains("retired") && !same.contains("retired"), "{first}{same}");
}

#[test]
fn a_longer_launch_extends_the_run_and_a_shorter_one_is_a_run_of_its_own() {
    let lab = Lab::new();
    let launch = |duration_ms| lab.run("store", duration_ms, "--overwrite");
    let (short, long) = (launch(20.0), launch(40.0));
    assert_eq!((&long["run_id"], &long["simulated_ms"]), (&short["run_id"], &20.0.into()));
    assert_is_resumed(&launch(20.0), &short);
    let between = launch(30.0);
    assert_eq!(results(&lab.json("verify store")), results(&lab.run("reference", 30.0, "")));
    assert_is_resumed(&launch(40.0), &long);
    assert_is_resumed(&launch(30.0), &between);
}

#[test]
fn a_live_run_is_retired_with_all_that_it_has_committed() {
    let lab = Lab::new();
    let mut job = lab.start_run("store", "--window 10");
    lab.await_commit("store");
    let committed_ms = lab.committed_ms("store");
    let other = lab.run("store", 10.0, "--seed 2 --overwrite");
    assert_eq!(job.exit_code(), Some(1));
    assert_eq!(results(&lab.json("verify store")), results(&other));
    lab.stdout("restore store");
    assert!(lab.committed_ms("store") >= committed_ms);
    lab.finish_and_compare("store", "");
}

#[test]
fn several_machines_that_overwrite_make_one_run() {
    let lab = Lab::new();
    let old = lab.run("store", 10.0, "--seed 2");
    lab.run("warm", 30.0, "--window 30");
    for parent in ["", "--from warm", "--from warm@12"] {
        let options = "--machines 3 --min-machines 3 --address 127.0.0.1 --threads 1 --overwrite";
        let line = format!("run model --out store --duration 50 {options} {parent}");
        let machines = [0, 1, 2].map(|machine| lab.start(&line, &format!("summary{machine}")));
        assert_eq!(machines.map(|mut job| job.exit_code()), [Some(0); 3], "{parent}");
        let reference = lab.run("reference", 50.0, &format!("--overwrite {parent}"));
        assert_eq!(results(&lab.json("verify store")), results(&reference));
        assert_is_restored(&lab, &old);
    }
}

#[test]
fn a_launch_that_is_refused_keeps_the_old_run() {
    let lab = Lab::new();
    lab.run("store", 10.0, "");
    lab.run("warm", 10.0, "");
    lab.run("long", 20.0, "");
    let before = files(&lab.path("store"));
    for (options, reason) in [
        ("--set populations.A/E.params.tau_mm=10", "tau_m"),
        ("--scale 100000 --synapses stored --memory 8GiB", "memory"),
        ("--from ./store/", "the run to start from"),
        ("--from nowhere", "nowhere"),
        ("--from warm --seed 2", "its seed is 1, not 2"),
        ("--from warm --set projections.0.delay=3", "cannot continue"),
        ("--from long", "give a later one"),
        ("--from warm@15", "from 0 to 10 ms"),
        ("--trace model/trace", "--trace"),
    ] {
        let message = lab.refusal(&format!("run model --out store --duration 20 --overwrite {options}"));
        assert!(message.contains(reason), "{options} gave: {message}");
        assert_eq!(files(&lab.path("store")), before);
    }
}

#[test]
fn a_signal_while_the_model_is_read_ends_the_launch_and_leaves_the_old_run() {
    let lab = Lab::new();
    lab.run("store", 10.0, "");
    let before = files(&lab.path("store"));
    mkfifo(&lab.path("slow"), Mode::S_IRWXU).unwrap();
    for (signal, code) in [(Signal::SIGINT, 130), (Signal::SIGTERM, 75)] {
        let mut job = lab.start("run slow --out store --duration 20 --overwrite", "summary");
        // This returns once the launch reads, and it will never get its model.
        let _pipe = fs::File::create(lab.path("slow")).unwrap();
        job.signal(signal);
        assert_eq!(job.exit_code(), Some(code));
        assert_eq!(files(&lab.path("store")), before);
    }
}

#[test]
fn a_fork_that_cannot_copy_its_state_leaves_the_old_run_current() {
    let lab = Lab::new();
    let old = lab.run("store", 10.0, "");
    lab.run("damaged", 10.0, "");
    fs::remove_dir_all(lab.path("damaged/state")).unwrap();
    assert!(lab.refusal("run model --out store --duration 20 --overwrite --from damaged").contains("state/"));
    assert_eq!(results(&lab.json("verify store")), results(&old));
}

#[test]
fn a_launch_that_cannot_start_its_ranks_loses_nothing() {
    let lab = Lab::new();
    let old = lab.run("store", 10.0, "");
    let launch = "run model --out store --duration 20 --threads 1 --overwrite --seed 2 --ranks 4";
    let failed = lab.wrapped("prlimit --nofile=32", launch).output().unwrap();
    assert!(String::from_utf8_lossy(&failed.stderr).contains("open files"), "{failed:?}");
    assert_is_resumed(&lab.run("store", 10.0, "--overwrite"), &old);
}

#[test]
fn a_run_whose_log_is_damaged_is_retired() {
    let lab = Lab::new();
    let expected = lab.run("store", 30.0, "--window 10");
    fs::remove_file(lab.of_run("store/log", "0000000002.json")).unwrap();
    assert!(lab.refusal("run model --out store --duration 30").contains("is missing"));
    lab.run("store", 30.0, "--overwrite");
    assert_eq!(results(&lab.json("verify store")), results(&expected));
}

#[test]
fn a_run_is_not_overwritten_by_an_edit_of_itself() {
    let lab = Lab::new();
    let first = lab.run("store", 10.0, "--seed 3");
    for edit in ["--scale 2", "--set populations.A/E.params.I_e=300", "--seed 4", "--trial 1"] {
        let message = lab.refusal(&format!("run store --out store --duration 10 --overwrite {edit}"));
        assert!(message.contains("an edit of its own run"), "{message}");
    }
    assert_is_resumed(&lab.json("run store --out store --duration 10 --overwrite"), &first);
}

#[test]
fn a_launch_that_is_killed_while_it_computes_a_state_again_leaves_the_old_run_current() {
    let lab = Lab::new();
    let mut long = lab.start_run("store", "--window 10");
    eventually("some windows", || lab.committed_ms("store") >= 500.0);
    long.signal(Signal::SIGTERM);
    long.exit_code();
    let old = lab.json("verify store");
    let options = "--change-at 495 --set populations.A/E.params.I_e=300 --overwrite";
    let parts = files(&lab.path("store/spikes")).len();
    let mut job = lab.start_run("store", options);
    eventually("a window of the new run", || files(&lab.path("store/spikes")).len() > parts);
    job.signal_group(Signal::SIGKILL);
    job.exit_code();
    // It is either the old run or all of the new one's past.
    let now = lab.json("verify store");
    assert!(results(&now) == results(&old) || now["committed_ms"].as_f64() >= Some(495.0), "{now}");
    assert_eq!(
        lab.status("store")["retired"].as_array().unwrap().len(),
        usize::from(results(&now) != results(&old))
    );
}

#[test]
fn of_two_launches_that_race_to_overwrite_neither_is_told_to_overwrite() {
    let lab = Lab::new();
    for round in 0..10 {
        let racers = [1, 2].map(|racer| {
            let line =
                format!("run model --out store --duration 5 --threads 1 --overwrite --seed {round}{racer}");
            lab.command(&line).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap()
        });
        let outputs = racers.map(|racer| racer.wait_with_output().unwrap());
        assert!(outputs.iter().any(|output| output.status.success()), "{outputs:?}");
        assert!(
            outputs.iter().all(|it| !String::from_utf8_lossy(&it.stderr).contains("--overwrite")),
            "{outputs:?}"
        );
        lab.stdout("verify store");
    }
}

#[test]
fn a_removed_run_does_not_choose_the_model_of_the_next() {
    let lab = Lab::new();
    lab.run("base", 20.0, "");
    let from_base =
        |out: &str| lab.json(&format!("run base --out {out} --duration 20 --threads 1 --overwrite"));
    let earlier = from_base("store");
    lab.run("base", 40.0, "--change-at 20 --set populations.A/E.params.I_e=500");
    lab.stdout("remove store");
    let (again, elsewhere) = (from_base("store"), from_base("new"));
    assert_eq!(again["spike_digest"], elsewhere["spike_digest"]);
    assert_ne!(again["spike_digest"], earlier["spike_digest"]);
}
