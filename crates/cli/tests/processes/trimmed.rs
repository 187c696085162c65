//! A real store in which an earlier release has trimmed a run to its log. `old_stores/make-trimmed.sh` has made it.

use std::fs;

use serde_json::Value;

use crate::lab::Lab;
use crate::old_stores::{assert_reads_as_its_release_did, copy_into, lab_with_copy_of};
use crate::removing::files;

fn trimmed_run(lab: &Lab) -> Value {
    lab.status("store")["retired"][2].clone()
}

/// With the command that restores the trimmed run.
fn lab() -> (Lab, String) {
    let lab = lab_with_copy_of("trimmed");
    let line = format!("restore store {}", trimmed_run(&lab)["run"].as_str().unwrap());
    (lab, line)
}

fn assert_is_restored(lab: &Lab) {
    assert_reads_as_its_release_did(lab, 4);
    lab.stdout("verify store");
    assert_eq!(lab.status("store")["kept_states_ms"][0], 20.0);
}

fn on_a_small_machine(lab: &Lab, line: &str) -> std::process::Output {
    lab.command(line).envs([("SLURM_CPUS_ON_NODE", "1"), ("SLURM_MEM_PER_NODE", "1")]).output().unwrap()
}

#[test]
fn it_is_restored_with_its_changes_and_states_and_without_its_parent() {
    let (lab, restore) = lab();
    assert_eq!(trimmed_run(&lab)["whole"], false);
    let said = String::from_utf8(lab.command(&restore).output().unwrap().stderr).unwrap();
    assert!(said.contains("those are this release's"), "{said}");
    assert_is_restored(&lab);
    assert_eq!(lab.status("store")["state_numerics"], 10);
}

#[test]
fn a_restore_that_is_killed_changes_nothing_and_is_given_again() {
    let (lab, restore) = lab();
    let log = lab.path("store/log").canonicalize().unwrap();
    let killing =
        format!("strace -fqq -o /dev/null -P {} -e trace=linkat -e inject=linkat:signal=KILL", log.display());
    assert!(!lab.wrapped(&killing, &restore).output().unwrap().status.success());
    assert_eq!(lab.json("verify store")["seed"], 4);
    assert_eq!(trimmed_run(&lab)["whole"], false);
    lab.stdout(&restore);
    assert_is_restored(&lab);
}

#[test]
fn a_restored_run_needs_none_of_the_parts_that_a_paused_launch_is_about_to_delete() {
    let (lab, restore) = lab();
    copy_into(&lab.path("parts"), &lab.path("store"));
    lab.stdout(&restore);
    files(&lab.path("parts")).iter().for_each(|part| _ = fs::remove_file(lab.path("store").join(part)));
    assert_is_restored(&lab);
    // The states that were still there have been copied, and not computed.
    assert_eq!(lab.status("store")["state_numerics"], 7);
}

#[test]
fn a_machine_that_is_too_small_says_so_and_leaves_it_to_a_larger_one() {
    let (lab, restore) = lab();
    let said = String::from_utf8(on_a_small_machine(&lab, &restore).stderr).unwrap();
    assert!(said.contains("on a machine with that much memory") && !said.contains("--scale"), "{said}");
    lab.stdout(&restore);
    assert_is_restored(&lab);
}

#[test]
fn a_mirror_that_still_has_its_parts_keeps_them_and_restores_it_on_any_machine() {
    let (lab, restore) = lab();
    copy_into(&lab.path("parts"), &lab.path("store"));
    lab.stdout("verify store --repair");
    assert!(on_a_small_machine(&lab, &restore).status.success());
    assert_is_restored(&lab);
}

#[test]
fn only_new_runs_have_a_format_that_its_release_cannot_read() {
    let (lab, restore) = lab();
    let new = lab.run("store", 20.0, "--overwrite --window 1");
    lab.stdout(&restore);
    let is_record = |file: &String| ["log", "headers/", "run-log/"].iter().any(|it| file.starts_with(it));
    for file in files(&lab.path("store")).into_iter().filter(is_record) {
        let record: Value =
            serde_json::from_slice(&fs::read(lab.path("store").join(&file)).unwrap()).unwrap();
        let is_new = file.contains(new["run_id"].as_str().unwrap());
        assert_eq!(record["body"]["format"], if is_new { 7 } else { 4 }, "{file}");
    }
}
