//! A store whose log is lost, wholly or in part, keeps its spikes until the log is restored.

use std::fs;
use std::path::PathBuf;

use crate::lab::Lab;

/// Every file of the store with its contents.
fn contents(lab: &Lab) -> Vec<(PathBuf, Vec<u8>)> {
    let entries = walkdir::WalkDir::new(lab.path("store")).sort_by_file_name().into_iter().flatten();
    entries.filter_map(|entry| Some((entry.path().to_owned(), fs::read(entry.path()).ok()?))).collect()
}

/// Deletes the records from number `first` on.
fn lose_records(lab: &Lab, first: usize) {
    let log = lab.path("store/log");
    let records = contents(lab).into_iter().filter(|(path, _)| path.starts_with(&log));
    records.skip(first).for_each(|(path, _)| fs::remove_file(path).unwrap());
}

fn refusal_without_a_write(lab: &Lab, line: &str) -> String {
    let before = contents(lab);
    let message = lab.refusal(line);
    assert!(contents(lab) == before, "`{line}` changed the store");
    message
}

#[test]
fn a_store_without_its_log_is_not_taken_for_empty() {
    let lab = Lab::new();
    lab.run("warm", 10.0, "");
    lab.run("store", 40.0, "--window 20");
    fs::rename(lab.path("store/log"), lab.path("backup")).unwrap();
    for line in [
        "run model --out store --duration 40 --window 20 --seed 2",
        "run model --out store --duration 40 --from warm",
        "run model --out child --duration 60 --from store",
        "status store",
        "spikes store",
        "verify store --repair",
    ] {
        let message = refusal_without_a_write(&lab, line);
        assert!(message.contains("has lost its log"), "{line}: {message}");
    }
    fs::rename(lab.path("backup"), lab.path("store/log")).unwrap();
    lab.finish_and_compare("store", "");
}

#[test]
fn a_log_that_has_lost_its_last_epochs_is_not_written_on() {
    let lab = Lab::new();
    lab.run("store", 40.0, "--window 20");
    lose_records(&lab, 1);
    let message = refusal_without_a_write(&lab, "run model --out store --duration 20");
    assert!(message.contains("has lost the end of its log") && message.contains("epoch-1"), "{message}");

    for folder in ["store/spikes/epoch-1", "store/state/epoch-1"] {
        fs::remove_dir_all(lab.path(folder)).unwrap();
    }
    lab.finish_and_compare("store", "");
}

#[test]
fn a_log_that_has_lost_its_last_commits_is_not_written_on() {
    let lab = Lab::new();
    lab.run("store", 60.0, "--window 20");
    lose_records(&lab, 3);
    let message = refusal_without_a_write(&lab, "run model --out store --duration 80");
    assert!(message.contains("lost its last records") && message.contains("--repair"), "{message}");

    lab.stdout("verify store --repair");
    lab.finish_and_compare("store", "");
}
