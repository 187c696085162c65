//! No deletion rests on the clocks of two machines agreeing.

use std::fs::File;
use std::time::{Duration, SystemTime};

use crate::lab::Lab;

/// In a pid namespace of its own, a run is as good as on another host.
const ELSEWHERE: &str = "unshare --map-root-user --pid --fork --mount-proc";

/// A machine whose wall clock is off by `offset`. Its monotonic clock is sound, and files keep their own dates.
/// The command `faketime` is avoided, since it fails on what an earlier one of the same pid left behind when it was killed.
fn with_clock(offset: &str) -> String {
    let library = "/usr/$LIB/faketime/libfaketimeMT.so.1";
    format!("env LD_PRELOAD={library} FAKETIME={offset} FAKETIME_DONT_FAKE_MONOTONIC=1 NO_FAKE_STAT=1")
}

#[test]
fn a_live_run_whose_clock_is_behind_is_not_removed() {
    let lab = Lab::new();
    let _job = lab.under(&format!("{ELSEWHERE} {}", with_clock("-1h"))).start_run("store", "--timeout 1000");
    lab.await_commit("store");
    assert!(lab.refusal("remove store --force").contains("is live"));
    assert_ne!(lab.status("store")["state"], "stopped");
    lab.await_commit("store");
}

#[test]
fn a_run_is_pruned_only_if_its_store_also_finds_it_old() {
    let lab = Lab::new();
    let is_there = |store: &str| lab.committed_ms(store) > 0.0;
    for store in ["runs/new", "runs/old"] {
        lab.under(&with_clock("-100d")).run(store, 10.0, "");
    }
    assert_eq!(
        lab.json("list runs --older-than 90d")["runs"].as_array().unwrap().len(),
        2,
        "is faketime installed?"
    );
    let long_ago = SystemTime::now() - Duration::from_secs(100 * 24 * 3600);
    for record in lab.path("runs/old/log").read_dir().unwrap() {
        File::open(record.unwrap().path()).unwrap().set_modified(long_ago).unwrap();
    }
    let prune = "prune runs --older-than 90d --delete";
    lab.stdout(prune);
    assert!(is_there("runs/new") && !is_there("runs/old"));

    // Nor does it help if the clock of whoever prunes is ahead.
    assert!(lab.wrapped(&with_clock("+100d"), prune).status().unwrap().success());
    assert!(is_there("runs/new"));
}
