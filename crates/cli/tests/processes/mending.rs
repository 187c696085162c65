//! A record of either log is damaged or lost, and is mended.

use std::fs;
use std::path::Path;

use crate::lab::{Lab, results};
use crate::old_stores::{assert_reads_as_its_release_did, lab_with};
use crate::removing::files;
use crate::retiring::overwrite_with;

pub fn flip_a_bit(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(path, bytes).unwrap();
}

/// Leaves a store as the first release of format 4 wrote it.
pub fn lose_copies(lab: &Lab, store: &str) {
    for file in files(&lab.path(store))
        .iter()
        .filter(|file| file.ends_with(".copy") || file.starts_with("log-copies/"))
    {
        fs::remove_file(lab.path(store).join(file)).unwrap();
    }
}

/// Flips a bit in each record in turn.
fn assert_each_record_is_mended(lab: &Lab, store: &str, but_of: &str) {
    let is_record = |file: &String| ["log/", "headers/", "run-log/"].iter().any(|it| file.starts_with(it));
    lose_copies(lab, store);
    for file in files(&lab.path(store)).into_iter().filter(is_record).filter(|it| !it.contains(but_of)) {
        let path = lab.path(store).join(&file);
        let sound = fs::read(&path).unwrap();
        flip_a_bit(&path);
        assert!(lab.refusal(&format!("verify {store}")).contains(&file), "{file}");
        assert_eq!(lab.json(&format!("verify {store} --repair"))["repaired"][0]["key"], file);
        assert!(fs::read(&path).unwrap() == sound, "{file}");
        lose_copies(lab, store);
    }
}

#[test]
fn one_flipped_bit_in_any_record_is_mended_without_a_copy() {
    let lab = Lab::new();
    let retired = lab.run("store", 10.0, "");
    overwrite_with(&lab, [2]);
    assert_each_record_is_mended(&lab, "store", retired["run_id"].as_str().unwrap());
}

#[test]
fn so_it_is_in_an_old_store() {
    for format in 1..=3 {
        let lab = lab_with(format);
        assert_each_record_is_mended(&lab, "parent", "none");
        assert_reads_as_its_release_did(&lab, format);
    }
}

#[test]
fn a_lost_header_of_format_3_is_made_anew_from_the_other() {
    let lab = lab_with(3);
    for path in [lab.of_run("parent/headers", "0000000000.json"), lab.path("parent/log/0000000000.json")] {
        let sound = fs::read(&path).unwrap();
        fs::remove_file(&path).unwrap();
        assert!(lab.refusal("verify parent").contains("0000000000.json"));
        lab.stdout("verify parent --repair");
        assert!(fs::read(&path).unwrap() == sound);
    }
}

#[test]
fn a_repair_leaves_a_sound_old_store_with_a_long_log_as_it_is() {
    let lab = crate::old_stores::lab_with_copy_of("long-log");
    let before = files(&lab.path("store"));
    lab.stdout("verify store --repair");
    lab.stdout("verify store");
    assert_eq!(files(&lab.path("store")), before);
}

#[test]
fn a_lost_record_of_the_run_log_does_not_change_which_run_is_meant() {
    let lab = Lab::new();
    overwrite_with(&lab, [1, 2]);
    lab.stdout("restore store");
    let current = lab.status("store");
    for name in files(&lab.path("store/run-log")) {
        let path = lab.path("store/run-log").join(&name);
        fs::remove_file(&path).unwrap();
        assert_eq!(results(&lab.status("store")), results(&current), "{name}");
        if name.ends_with("3.json") {
            assert!(lab.refusal("verify store").contains(&name));
        }
        lab.stdout("verify store --repair");
        assert!(path.exists(), "{name}");
    }
}

#[test]
fn without_its_copy_a_lost_end_of_the_run_log_is_an_error() {
    let lab = Lab::new();
    overwrite_with(&lab, [1, 2]);
    lose_copies(&lab, "store");
    fs::remove_file(lab.of_run("store/run-log", "0000000002.json")).unwrap();
    for line in ["status store", "verify store --repair", "run model --out store --duration 30"] {
        assert!(lab.refusal(line).contains("nothing tells which is current"), "{line}");
    }
}

#[test]
fn a_fork_whose_first_state_is_damaged_is_repaired_from_a_kept_one() {
    let lab = Lab::new();
    lab.run("warm", 10.0, "");
    lab.run("store", 30.0, "--from warm --keep-state-at 20");
    for state in files(&lab.path("store/state")).iter().filter(|it| !it.contains("-0000000200-")) {
        flip_a_bit(&lab.path("store/state").join(state));
    }
    assert!(lab.refusal("verify store --repair").contains("was started from is damaged"));
    assert_eq!(
        results(&lab.run("store", 40.0, "--from warm")),
        results(&lab.run("other", 40.0, "--from warm"))
    );
}

#[test]
fn any_record_that_is_lost_or_torn_changes_no_result_until_it_is_made_anew_from_its_copy() {
    let lab = Lab::new();
    let expected = lab.run("store", 20.0, "--window 10 --keep-state-every 10");
    let (spikes, last) = (lab.stdout("spikes store"), files(&lab.path("store/log")).pop().unwrap());
    // So it is in a run that has been saved.
    fs::remove_dir_all(lab.path("store/run-log")).unwrap();
    for file in
        files(&lab.path("store")).iter().filter(|it| it.starts_with("log/") || it.starts_with("headers/"))
    {
        for is_lost in [true, false] {
            let path = lab.path("store").join(file);
            if is_lost { fs::remove_file(path) } else { fs::write(path, "{") }.unwrap();
            if is_lost && file.ends_with(&last) {
                assert_eq!(lab.stdout("spikes store"), spikes);
            } else {
                lab.refusal("spikes store");
            }
            lab.refusal("verify store");
            assert_eq!(results(&lab.json("verify store --repair")), results(&expected), "{file}");
        }
    }
}

#[test]
fn a_backup_of_a_live_run_is_read_though_it_has_copies_of_later_records() {
    let lab = Lab::new();
    let job = lab.start_run("store", "--window 10");
    lab.await_commit("store");
    lab.await_commit("store");
    job.pause();
    crate::old_stores::copy_into(&lab.path("store"), &lab.path("backup"));
    let log = lab.path("backup/log");
    files(&log)[2..].iter().for_each(|name| fs::remove_file(log.join(name)).unwrap());
    let spikes = lab.path("backup/spikes");
    files(&spikes)[1..].iter().for_each(|name| fs::remove_file(spikes.join(name)).unwrap());
    assert_eq!(lab.committed_ms("backup"), 10.0);
}
