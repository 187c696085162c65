//! One lost file, or a pause, never lets a command take a run for another or for a shorter one.

use std::fs;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use crate::lab::{Lab, results};
use crate::mending::lose_copies;
use crate::old_stores::{copy_into, lab_with_copy_of};
use crate::removing::files;
use crate::retiring::{overwrite_with, prune_retired};

fn lose_the_last(lab: &Lab, folder: &str) {
    fs::remove_file(lab.path(folder).join(files(&lab.path(folder)).pop().unwrap())).unwrap();
}

#[test]
fn a_backup_that_was_put_back_outlasts_one_lost_file() {
    for (folder, name) in [("store/headers", "0000000000.json"), ("store/log", "0000000002.json")] {
        for end_ms in [10.0, 20.0] {
            let lab = Lab::new();
            lab.run("store", 10.0, "");
            copy_into(&lab.path("store"), &lab.path("backup"));
            lab.empty("store");
            copy_into(&lab.path("backup"), &lab.path("store"));
            let expected = lab.run("store", end_ms, "");
            let is_recorded = files(&lab.path("store/run-log")).iter().any(|it| it.ends_with("5.json"));
            assert_eq!(is_recorded, end_ms > 10.0);
            fs::remove_file(lab.of_run(folder, name)).unwrap();
            lab.command(&lab.line_to_delete_retired("store")).output().unwrap();
            assert_eq!(results(&lab.json("verify store --repair")), results(&expected));
        }
    }
}

/// A store of the release that made no copies. A file has left its run log long after the last one came. Its launches have this `date`.
fn lab_that_may_have_lost_a_restore(date: SystemTime) -> Lab {
    let lab = lab_with_copy_of("trimmed");
    for name in files(&lab.path("store/run-log")) {
        let file = fs::File::open(lab.path("store/run-log").join(name)).unwrap();
        file.set_modified(UNIX_EPOCH).unwrap();
    }
    crate::clocks::date_files(&lab.path("store/provenance"), date);
    lab
}

#[test]
fn retired_runs_stay_while_a_restore_may_be_lost() {
    for lab in [lab_that_may_have_lost_a_restore(UNIX_EPOCH), lab_with_copy_of("trimmed")] {
        lab.stdout("verify store --repair");
        assert!(lab.refusal("remove store --retired").contains("confirm the right one"));
        prune_retired(&lab, ". --user *");
        let said = lab.refusal(&lab.line_to_delete_retired("store"));
        assert_eq!(lab.status("store")["retired"].as_array().unwrap().len(), 3);
        lab.stdout(said.rsplit('`').nth(1).unwrap().strip_prefix("ranvier ").unwrap());
        lab.delete_retired("store");
        assert_eq!(lab.status("store")["retired"], serde_json::json!([]));
    }
}

#[test]
fn a_launch_copies_the_last_records_that_have_no_copy() {
    let lab = Lab::new();
    lab.run("store", 10.0, "--seed 1");
    overwrite_with(&lab, [2]);
    let run = lab.stdout("restore store");
    lose_copies(&lab, "store");
    let expected = lab.run("store", 20.0, "--seed 1");
    fs::remove_file(lab.of_run("store/run-log", "0000000003.json")).unwrap();
    fs::remove_file(lab.path(&format!("store/headers/{}-0000000000.json", run.trim()))).unwrap();
    assert_eq!(results(&lab.json("verify store --repair")), results(&expected));
}

#[test]
fn a_repair_also_copies_the_records_of_retired_runs() {
    let lab = Lab::new();
    overwrite_with(&lab, [1, 2]);
    let copies = files(&lab.path("store/log-copies"));
    lose_copies(&lab, "store");
    lab.stdout("verify store --repair");
    assert_eq!(files(&lab.path("store/log-copies")), copies);
}

#[test]
fn a_lost_last_record_is_read_from_its_copy_and_a_launch_puts_it_back() {
    let lab = Lab::new();
    let run = lab.run("store", 20.0, "--window 10");
    // A machine that was killed leaves its heartbeat.
    fs::create_dir_all(lab.path("store/notices")).unwrap();
    fs::write(lab.path(&format!("store/notices/{0}-{0}", run["run_id"].as_str().unwrap())), "").unwrap();
    let spikes = lab.stdout("spikes store");
    lose_the_last(&lab, "store/log");
    assert_eq!(lab.stdout("spikes store"), spikes);
    lab.refusal("verify store");
    assert_eq!(lab.run("store", 30.0, "")["simulated_ms"], 10.0);
    lab.stdout("verify store");
}

#[test]
fn a_backup_whose_run_went_on_after_its_log_was_copied_is_read_and_resumes() {
    let lab = Lab::new();
    lab.run("store", 10.0, "");
    copy_into(&lab.path("store/log"), &lab.path("log"));
    lab.run("store", 30.0, "--window 10");
    copy_into(&lab.path("store"), &lab.path("backup"));
    fs::remove_dir_all(lab.path("backup/log")).unwrap();
    fs::rename(lab.path("log"), lab.path("backup/log")).unwrap();
    assert_eq!(lab.stdout("spikes backup"), lab.stdout("spikes store"));
    assert_eq!(results(&lab.run("backup", 40.0, "")), results(&lab.run("store", 40.0, "")));
}

#[test]
fn a_run_is_not_retired_for_a_record_that_has_a_copy() {
    let lab = Lab::new();
    lab.run("store", 20.0, "--window 10");
    fs::remove_file(lab.of_run("store/log", "0000000002.json")).unwrap();
    assert_eq!(lab.run("store", 30.0, "--overwrite")["simulated_ms"], 10.0);
}

#[test]
fn the_record_of_a_removal_that_arrives_after_an_extension_only_retires_the_run() {
    let lab = Lab::new();
    lab.run("store", 10.0, "");
    copy_into(&lab.path("store"), &lab.path("twin"));
    lab.stdout("remove twin");
    let expected = lab.run("store", 20.0, "");
    let record = lab.of_run("twin/run-log", "0000000002.json");
    fs::copy(&record, lab.path("store/run-log").join(record.file_name().unwrap())).unwrap();
    lab.stdout("restore store");
    assert_eq!(results(&lab.json("verify store")), results(&expected));
}

/// The release of format 5 has made these stores. The record of its removal came after the run had been extended, or into a backup.
#[test]
fn a_void_removal_of_an_earlier_release_still_does_not_count() {
    let lab = lab_with_copy_of("void-removals");
    for store in ["extended", "backup"] {
        let expected = fs::read_to_string(lab.path(&format!("{store}.csv"))).unwrap();
        assert_eq!(lab.stdout(&format!("spikes {store}")), expected);
        assert_eq!(lab.status(store)["retired"][0]["seed"], 1);
        assert_eq!(lab.stdout(&format!("remove {store}")).lines().count(), 2);
        lab.stdout(&format!("restore {store}"));
        lab.delete_retired(store);
        lab.stdout(&format!("verify {store}"));
        assert_eq!(lab.stdout(&format!("spikes {store}")), expected);
    }
}

#[test]
fn a_launch_of_a_retired_run_shows_that_its_restore_is_lost() {
    let lab = lab_that_may_have_lost_a_restore(UNIX_EPOCH + Duration::from_secs(2_000_000_000));
    let said = lab.refusal("spikes store");
    let restored = lab.stdout(said.rsplit('`').nth(1).unwrap().strip_prefix("ranvier ").unwrap());
    assert!(!lab.json("status store")["retired"].to_string().contains(restored.trim()));
}

/// Before a launch is recorded, its run is as the release of format 4 left an edited stage that was killed.
#[test]
fn a_draft_of_that_release_is_no_reason_for_doubt() {
    let lab = lab_with_copy_of("trimmed");
    let current = lab.stdout("spikes store");
    let other = Lab::new();
    other.run("draft", 10.0, "");
    for folder in ["headers", "log"] {
        copy_into(&other.path("draft").join(folder), &lab.path("store").join(folder));
    }
    assert_eq!(lab.stdout("spikes store"), current);
}

#[test]
fn runs_in_doubt_are_not_deleted_until_all_have_been_removed() {
    let lab = Lab::new();
    overwrite_with(&lab, [1, 2]);
    let deletion = lab.line_to_delete_retired("store");
    fs::remove_dir_all(lab.path("store/run-log")).unwrap();
    for line in ["remove store --retired", &deletion] {
        assert!(lab.refusal(line).contains("nothing tells which is current"));
    }
    assert_eq!(lab.stdout("remove store").lines().count(), 2);
    lab.stdout(&deletion);
    lab.stdout("restore store");
    assert_eq!(lab.status("store")["seed"], 2);
}
