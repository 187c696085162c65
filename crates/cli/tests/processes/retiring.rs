//! Retired runs: listing, restoring and freeing them.

use std::fs;

use serde_json::{Value, json};

use crate::lab::{Lab, results};
use crate::removing::{files, files_beside_the_run_log};

pub fn retired(lab: &Lab, field: &str) -> Vec<Value> {
    lab.status("store")["retired"].as_array().unwrap().iter().map(|run| run[field].clone()).collect()
}

pub fn overwrite_with(lab: &Lab, seeds: impl IntoIterator<Item = u32>) {
    for seed in seeds {
        lab.run("store", 20.0, &format!("--overwrite --seed {seed}"));
    }
}

fn bytes_of(lab: &Lab, run: &Value) -> u64 {
    let names = files(&lab.path("store")).into_iter().filter(|name| name.contains(run.as_str().unwrap()));
    names.map(|name| lab.path("store").join(name).metadata().unwrap().len()).sum()
}

#[test]
fn status_lists_the_retired_runs_and_restore_brings_back_the_latest_or_the_one_that_is_named() {
    let lab = Lab::new();
    let first = lab.run("store", 20.0, "");
    assert!(lab.refusal("restore store").contains("no retired run"));
    overwrite_with(&lab, 2..=3);
    assert_eq!(retired(&lab, "seed"), [2, 1]);
    assert_eq!(
        retired(&lab, "bytes"),
        Vec::from_iter(retired(&lab, "run").iter().map(|it| bytes_of(&lab, it)))
    );
    let name = first["run_id"].as_str().unwrap();
    assert!(lab.stdout("status store").contains(name));

    lab.stdout("restore store");
    assert_eq!(
        (lab.status("store")["seed"].clone(), retired(&lab, "seed")),
        (json!(2), vec![json!(3), json!(1)])
    );
    assert!(lab.refusal("restore store nothing").contains("no run nothing"));
    for _ in 0..2 {
        assert_eq!(lab.stdout(&format!("restore store {}", &name[..6])).trim(), name);
    }
    assert_eq!(results(&lab.json("verify store")), results(&first));
    lab.finish_and_compare("store", "");
}

#[test]
fn a_retired_run_keeps_all_of_its_files_however_many_follow() {
    let lab = Lab::new();
    lab.run("store", 20.0, "--window 5");
    let before = files(&lab.path("store"));
    overwrite_with(&lab, 2..=5);
    lab.stdout("restore store");
    lab.stdout("verify store --repair");
    assert_eq!(retired(&lab, "whole"), [true; 4]);
    let after = files(&lab.path("store"));
    assert!(before.iter().all(|file| after.contains(file)));
}

#[test]
fn a_restore_stops_a_live_run_which_keeps_what_it_has_committed() {
    let lab = Lab::new();
    lab.run("store", 20.0, "--seed 2");
    let mut job = lab.start_run("store", "--overwrite --window 10");
    crate::lab::eventually("its commit", || {
        lab.status("store")["seed"] == 1 && lab.committed_ms("store") > 0.0
    });
    let committed_ms = lab.committed_ms("store");
    lab.stdout("restore store");
    assert_eq!(job.exit_code(), Some(1));
    lab.stdout("restore store");
    assert!(lab.committed_ms("store") >= committed_ms);
    lab.finish_and_compare("store", "");
}

#[test]
fn the_retired_runs_are_freed_alone_or_with_the_current_one() {
    let lab = Lab::new();
    overwrite_with(&lab, 1..=4);
    let (runs, before) = (retired(&lab, "run"), lab.json("verify store"));
    lab.delete_retired("store");
    assert_eq!(runs.iter().map(|run| bytes_of(&lab, run)).sum::<u64>(), 0);
    assert_eq!((retired(&lab, "run"), lab.json("verify store")), (Vec::new(), before));

    overwrite_with(&lab, [5]);
    lab.empty("store");
    assert_eq!(files_beside_the_run_log(&lab.path("store")), [""; 0]);
}

/// Deletes the retired runs that `prune` lists under these conditions.
pub fn prune_retired(lab: &Lab, conditions: &str) {
    let line = format!("prune {conditions} --retired");
    let said = String::from_utf8(lab.command(&line).output().unwrap().stderr).unwrap();
    if let Some((_, code)) = said.split_once("`--confirm ") {
        lab.stdout(&format!("{line} --confirm {}", code.split('`').next().unwrap()));
    }
}

#[test]
fn prune_keeps_a_retired_run_that_has_a_note() {
    let lab = Lab::new();
    lab.run("store", 10.0, "--note precious");
    overwrite_with(&lab, [2]);
    lab.stdout("prune . --name store --delete");
    prune_retired(&lab, ".");
    assert_eq!(retired(&lab, "note"), ["precious"]);
    prune_retired(&lab, ". --note *");
    assert_eq!(files_beside_the_run_log(&lab.path("store")), [""; 0]);
}

#[test]
fn a_damaged_run_log_is_named_and_loses_no_run() {
    let lab = Lab::new();
    let first = lab.run("store", 10.0, "");
    overwrite_with(&lab, [2]);
    for name in ["0000000002.json", "0000000002.copy"] {
        fs::write(lab.of_run("store/run-log", name), "{").unwrap();
    }
    for line in ["status store", "remove store", "run model --out store --duration 10 --overwrite --seed 3"] {
        assert!(lab.refusal(line).contains("delete the folder `run-log`"), "{line}");
    }
    fs::remove_dir_all(lab.path("store/run-log")).unwrap();
    let name = first["run_id"].as_str().unwrap();
    assert!(lab.refusal("status store").contains(name));
    lab.stdout(&format!("restore store {name}"));
    assert_eq!((results(&lab.status("store")), retired(&lab, "seed")), (results(&first), vec![json!(2)]));
}
