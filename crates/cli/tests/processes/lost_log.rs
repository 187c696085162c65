//! A store whose log is lost, wholly or in part and with its copies, keeps its spikes until the log is restored.

use std::fs;
use std::path::PathBuf;

use crate::lab::Lab;
use crate::mending::lose_copies;
use crate::removing::files_beside_the_run_log;

/// Every file of the store with its contents.
fn contents(lab: &Lab) -> Vec<(PathBuf, Vec<u8>)> {
    let entries = walkdir::WalkDir::new(lab.path("store")).sort_by_file_name().into_iter().flatten();
    entries.filter_map(|entry| Some((entry.path().to_owned(), fs::read(entry.path()).ok()?))).collect()
}

/// Deletes the records from number `first` on.
fn lose_records(lab: &Lab, first: usize) {
    lose_copies(lab, "store");
    let log = lab.path("store/log");
    let records = contents(lab).into_iter().filter(|(path, _)| path.starts_with(&log));
    records.skip(first - 1).for_each(|(path, _)| fs::remove_file(path).unwrap());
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
    lose_copies(&lab, "store");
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
        assert!(message.contains("has lost the end of its log"), "{line}: {message}");
    }
    fs::rename(lab.path("backup"), lab.path("store/log")).unwrap();
    lab.finish_and_compare("store", "");
}

/// As when a scratch file system is purged by age.
#[test]
fn nor_is_a_store_that_has_lost_its_oldest_files() {
    for (lost_records, loses_run_log) in [(0, true), (2, false), (2, true), (usize::MAX, true)] {
        let lab = Lab::new();
        lab.run("store", 100.0, "--window 20");
        lose_copies(&lab, "store");
        let before = contents(&lab);
        let within = |folder| before.iter().filter(move |(path, _)| path.parent().unwrap().ends_with(folder));
        let lost_records = lost_records.min(within("log").count() - 2);
        let lost: Vec<_> = within("headers")
            .chain(within("run-log").filter(|_| loses_run_log))
            .chain(within("log").take(lost_records))
            .collect();
        let lose = || lost.iter().for_each(|(path, _)| fs::remove_file(path).unwrap());
        lose();
        for line in ["run model --out store --duration 120", "status store", "verify store --repair"] {
            let message = refusal_without_a_write(&lab, line);
            assert!(message.contains("has lost the header of a run"), "{line}: {message}");
        }
        lost.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
        lab.finish_and_compare("store", "");

        lose();
        lab.empty("store");
        assert_eq!(files_beside_the_run_log(&lab.path("store")), [""; 0]);
    }
}

#[test]
fn nor_is_one_that_has_only_the_parts_of_a_run() {
    let lab = Lab::new();
    lab.run("store", 40.0, "--window 20");
    lose_copies(&lab, "store");
    for folders in [["headers", "log"], ["run-log", "provenance"]] {
        folders.iter().for_each(|folder| fs::remove_dir_all(lab.path("store").join(folder)).unwrap());
        for line in ["run model --out store --duration 40", "status store"] {
            assert!(refusal_without_a_write(&lab, line).contains("has lost the header"), "{line}");
        }
    }
    lab.run("store", 10.0, "--overwrite");
}

#[test]
fn a_fork_s_first_state_is_no_garbage_even_if_nothing_else_is_left() {
    let lab = Lab::new();
    lab.run("warm", 10.0, "");
    lab.run("store", 20.0, "--from warm");
    let (first_state, moved): (Vec<_>, Vec<_>) =
        contents(&lab).into_iter().partition(|(path, _)| path.to_str().unwrap().contains("/fork-"));
    moved.iter().for_each(|(path, _)| fs::remove_file(path).unwrap());
    lab.run("store", 5.0, "");
    assert!(contents(&lab).contains(&first_state[0]));
}

/// `mv` goes by name, and spends its time on the spikes. What it has left cannot be read, and must not be deleted.
#[test]
fn a_launch_deletes_nothing_of_a_run_whose_move_was_cut_short() {
    for next in ["log", "notices", "spikes", "state"] {
        let lab = Lab::new();
        lab.run("warm", 10.0, "");
        lab.run("store", 40.0, "--window 10 --from warm");
        fs::create_dir(lab.path("moved")).unwrap();
        let names = lab.path("store").read_dir().unwrap().map(|entry| entry.unwrap().file_name());
        for name in Vec::from_iter(names.filter(|name| name.to_str().unwrap() < next)) {
            fs::rename(lab.path("store").join(&name), lab.path("moved").join(&name)).unwrap();
        }
        let rest = contents(&lab);
        lab.refusal("spikes store");
        lab.command("run model --out store --duration 5 --threads 1").output().unwrap();
        let now = contents(&lab);
        assert!(rest.iter().all(|file| now.contains(file)), "before {next}");
        lab.empty("store");
        assert_eq!(files_beside_the_run_log(&lab.path("store")), [""; 0]);
    }
}

#[test]
fn a_launch_that_was_killed_before_it_had_created_its_fork_is_given_again() {
    let lab = Lab::new();
    lab.run("warm", 10.0, "");
    let log = lab.path("").canonicalize().unwrap().join("store/run-log");
    let killing =
        format!("strace -fqq -o /dev/null -P {} -e trace=linkat -e inject=linkat:signal=KILL", log.display());
    lab.wrapped(&killing, "run model --out store --duration 20 --threads 1 --from warm").output().unwrap();
    assert!(lab.path("store/state").exists() && !log.join("0000000001.json").exists());
    lab.run("store", 20.0, "--from warm");
    let count =
        |word| contents(&lab).iter().filter(|(path, _)| path.to_str().unwrap().contains(word)).count();
    assert_eq!((count("/state/fork-"), count("/headers/")), (1, 1));
}

/// Gives `remove` to a store that takes no record, and then each command that its refusal has printed.
fn remove_from_full_store(lab: &Lab) {
    let full = "strace -fqq -o /dev/null -e trace=fdatasync -e inject=fdatasync:error=ENOSPC";
    fs::write(lab.path("store/report.html"), "").unwrap();
    let before = contents(lab);
    let refusal = lab.wrapped(full, "remove store").output().unwrap();
    assert!(!refusal.status.success() && contents(lab) == before);
    for line in
        String::from_utf8(refusal.stderr).unwrap().split('`').filter_map(|it| it.strip_prefix("ranvier "))
    {
        let output = lab.wrapped(full, line).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
}

#[test]
fn a_run_is_removed_from_a_store_that_takes_no_new_file_and_the_next_begins_once_there_is_room() {
    let lab = Lab::new();
    lab.run("store", 40.0, "--window 20");
    lab.run("store", 40.0, "--seed 2 --overwrite");
    remove_from_full_store(&lab);
    assert_eq!(files_beside_the_run_log(&lab.path("store")), ["report.html"]);
    assert!(lab.refusal("status store").contains("there is no run"));
    lab.run("store", 10.0, "");
}

/// A store of an earlier format has no run log either.
#[test]
fn so_it_does_after_a_copy_that_has_no_run_log() {
    let lab = Lab::new();
    lab.run("store", 10.0, "");
    fs::remove_dir_all(lab.path("store/run-log")).unwrap();
    remove_from_full_store(&lab);
    lab.run("store", 10.0, "");
}

#[test]
fn a_log_that_has_lost_its_last_epochs_is_not_written_on() {
    let lab = Lab::new();
    let run = lab.run("store", 40.0, "--window 20");
    lose_records(&lab, 1);
    for line in ["run model --out store --duration 20", "verify store", "verify store --repair"] {
        let message = refusal_without_a_write(&lab, line);
        assert!(message.contains("has lost the end of its log") && message.contains("epoch-1"), "{message}");
        // Retired runs share those folders.
        assert!(
            message.contains(&format!("delete the files `{}-*`", run["run_id"].as_str().unwrap())),
            "{message}"
        );
    }

    for folder in ["store/spikes/epoch-1", "store/state/epoch-1"] {
        fs::remove_dir_all(lab.path(folder)).unwrap();
    }
    lab.finish_and_compare("store", "");
}

#[test]
fn a_log_that_has_lost_its_last_commits_is_written_on_only_from_a_state_that_is_computed_again() {
    let lab = Lab::new();
    lab.run("store", 60.0, "--window 20");
    lose_records(&lab, 3);
    let message = refusal_without_a_write(&lab, "verify store");
    assert!(message.contains("damaged: state/") && message.contains("--repair"), "{message}");

    let output = lab.command("run model --out store --duration 80 --threads 1").output().unwrap();
    assert!(String::from_utf8(output.stderr).unwrap().contains("lacks its state at 20 ms"));
    lab.finish_and_compare("store", "");
}

#[test]
fn a_log_with_an_old_record_missing_or_torn_is_not_written_on() {
    let lab = Lab::new();
    lab.run("store", 50.0, "--window 1");
    let record = lab.of_run("store/log", "0000000005.json");
    fs::rename(&record, lab.path("backup")).unwrap();
    let refusal = || refusal_without_a_write(&lab, "run model --out store --duration 60");
    assert!(refusal().contains("0000000005.json is missing"));
    fs::write(&record, "{").unwrap();
    assert!(refusal().contains("0000000005.json"));

    fs::rename(lab.path("backup"), &record).unwrap();
    lab.finish_and_compare("store", "");
}

#[test]
fn checkpoints_of_the_log_can_be_lost_or_torn_and_are_made_anew() {
    let lab = Lab::new();
    lab.run("store", 60.0, "--window 1");
    let folder = lab.path("store/log-checkpoints");
    let checkpoints = || fs::read_dir(&folder).unwrap().map(|it| it.unwrap().path()).collect::<Vec<_>>();
    let spikes = lab.stdout("spikes store");

    checkpoints().iter().for_each(|path| fs::write(path, "{").unwrap());
    assert!(lab.stdout("spikes store --to 60") == spikes);
    let notes = || String::from_utf8(lab.command("verify store").output().unwrap().stderr).unwrap();
    assert!(notes().contains("only costs time"));
    lab.stdout("verify store --repair");
    assert_eq!((notes().as_str(), checkpoints().len()), ("", 1));

    fs::remove_dir_all(&folder).unwrap();
    lab.finish_and_compare("store", "");
    assert!(!checkpoints().is_empty());
}

#[test]
fn a_repair_waits_for_a_full_store() {
    let lab = Lab::new();
    lab.run("store", 10.0, "");
    fs::remove_dir_all(lab.path("store/spikes")).unwrap();
    // It is full for the first file of each thread.
    let full = "strace -fqq -o /dev/null -e trace=fdatasync -e inject=fdatasync:error=ENOSPC:when=1";
    let repaired = lab.wrapped(full, "verify store --repair").output().unwrap();
    assert!(String::from_utf8_lossy(&repaired.stderr).contains("waiting for the store"), "{repaired:?}");
    assert!(repaired.status.success(), "{repaired:?}");
}
