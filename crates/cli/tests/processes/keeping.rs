//! Nothing deletes a committed run unless that was asked for.

use std::fs;

use crate::clocks::with_clock;
use crate::lab::{Lab, eventually, results};
use crate::mending::{flip_a_bit, lose_copies};
use crate::old_stores::copy_into;
use crate::removing::files;
use crate::retiring::{overwrite_with, prune_retired, retired};

#[test]
fn prune_holds_each_retired_run_to_all_of_its_conditions() {
    let lab = Lab::new();
    overwrite_with(&lab.under(&with_clock("-100d")), [1]);
    lab.run("store", 10.0, "--overwrite --seed 2 --set name=scratch");
    lab.stdout("prune . --model scratch --delete");
    assert_eq!(retired(&lab, "seed"), [2, 1]);
    for conditions in [". --model scratch", ". --newer-than 1d"] {
        prune_retired(&lab, conditions);
        assert_eq!(retired(&lab, "seed"), [1], "{conditions}");
    }
    prune_retired(&lab, ". --state finished --newer-than 200d");
    assert!(lab.status("store").is_null());
}

#[test]
fn the_retired_runs_are_not_removed_unless_it_is_certain_which_they_are() {
    for lost in [&["1.json"][..], &["2.json"], &["1.json", "2.json"]] {
        let lab = Lab::new();
        overwrite_with(&lab, [2]);
        let current = lab.run("store", 10.0, "--overwrite");
        let deletion = lab.line_to_delete_retired("store");
        lose_copies(&lab, "store");
        for name in
            files(&lab.path("store/run-log")).iter().filter(|name| lost.iter().any(|it| name.ends_with(it)))
        {
            fs::remove_file(lab.path("store/run-log").join(name)).unwrap();
        }
        let is_removed = lab.command(&deletion).output().unwrap().status.success();
        assert_eq!(is_removed, lost == ["1.json"]);
        lab.stdout(&format!("restore store {}", current["run_id"].as_str().unwrap()));
        assert_eq!(results(&lab.json("verify store")), results(&current));
    }
}

#[test]
fn a_live_run_is_not_removed_whatever_has_become_of_the_run_log() {
    let lab = Lab::new();
    lab.run("store", 10.0, "--seed 2");
    let _job = lab.start_run("store", "--overwrite");
    eventually("its commit", || lab.status("store")["seed"] == 1 && lab.committed_ms("store") > 0.0);
    let last = lab.of_run("store/run-log", "0000000002.json");
    eventually("its copy", || fs::remove_file(last.with_extension("copy")).is_ok());
    flip_a_bit(&last);
    assert!(lab.refusal("remove store").contains("is live"));
    fs::write(&last, "{").unwrap();
    assert!(lab.refusal("remove store --force").contains("fails its checksum") && last.exists());
}

#[test]
fn a_backup_that_is_put_back_after_a_removal_counts_again() {
    for is_cut_short in [false, true] {
        let lab = Lab::new();
        let before = lab.run("store", 20.0, "");
        fs::write(lab.path("store/report.html"), "").unwrap();
        copy_into(&lab.path("store"), &lab.path("backup"));
        let parts = lab.path("store/spikes/epoch-1").canonicalize().unwrap();
        let killing = format!(
            "strace -fqq -o /dev/null -P {} -e trace=unlinkat -e inject=unlinkat:signal=KILL",
            parts.display()
        );
        let deletion = format!("remove store --retired {}", lab.stdout("remove store"));
        let removal = lab.wrapped(if is_cut_short { &killing } else { "env" }, &deletion).output();
        assert_eq!(removal.unwrap().status.success(), !is_cut_short);
        copy_into(&lab.path("backup"), &lab.path("store"));
        assert!(lab.refusal(&deletion).contains("is the current one"));
        assert_eq!(results(&lab.json("verify store --repair")), results(&before));
        assert_eq!(lab.run("store", 30.0, "")["simulated_ms"], 10.0);
    }
}

#[test]
fn so_does_a_retired_run() {
    let lab = Lab::new();
    overwrite_with(&lab, [1, 2]);
    copy_into(&lab.path("store"), &lab.path("backup"));
    lab.delete_retired("store");
    // This is also what a mirror holds that deletes nothing.
    copy_into(&lab.path("backup"), &lab.path("store"));
    lab.stdout("verify store --repair");
    overwrite_with(&lab, [3]);
    assert_eq!(retired(&lab, "seed"), [2, 1]);
    lab.stdout(&format!("restore store {}", retired(&lab, "run")[1].as_str().unwrap()));
    assert!(!files(&lab.path("store")).iter().any(|file| file.contains("repair-")));
    lab.finish_and_compare("store", "");
}

/// The machine is of this release, and only its header says otherwise.
#[test]
fn a_live_run_of_an_earlier_format_is_not_retired() {
    let lab = Lab::new();
    lab.run("store", 10.0, "--seed 2");
    let (headers, earlier) = (lab.path("store/headers"), files(&lab.path("store/headers")));
    let _job = lab.start_run("store", "--overwrite");
    eventually("its commit", || lab.status("store")["seed"] == 1 && lab.committed_ms("store") > 0.0);
    let header = headers.join(files(&headers).into_iter().find(|it| !earlier.contains(it)).unwrap());
    let mut body =
        serde_json::from_slice::<serde_json::Value>(&fs::read(&header).unwrap()).unwrap()["body"].take();
    body["format"] = 3.into();
    let crc32 = crc32fast::hash(body.to_string().as_bytes());
    fs::write(header, format!("{{\"crc32\":\"{crc32:08x}\",\"body\":{body}}}\n")).unwrap();
    for line in
        ["restore store", "remove store --force", "run model --out store --duration 10 --seed 3 --overwrite"]
    {
        assert!(lab.refusal(line).contains("would not notice that it is retired"), "{line}");
    }
}

#[test]
fn the_run_log_is_never_deleted() {
    let lab = Lab::new();
    lab.run("store", 10.0, "");
    let before = files(&lab.path("store/run-log"));
    lab.empty("store");
    assert!(before.iter().all(|name| lab.path("store/run-log").join(name).exists()));
}
