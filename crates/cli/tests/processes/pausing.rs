//! A command is paused, and its store gets a backup or another run meanwhile.

use std::fs;
use std::process::Stdio;

use nix::sys::signal::{Signal, killpg};

use crate::lab::{Job, Lab, eventually, results};
use crate::old_stores::copy_into;
use crate::removing::files;

/// Pauses a command at its first system `call` on `path`, does something `meanwhile`, and gives the command's exit code.
fn pause(lab: &Lab, line: &str, (call, path): (&str, &str), meanwhile: impl FnOnce()) -> Option<i32> {
    let path = lab.path(path).canonicalize().unwrap();
    let stopping = format!(
        "strace -fqq -o trace -P {} -e trace={call} -e inject={call}:signal=STOP:when=1",
        path.display()
    );
    let mut job = Job::of(lab.wrapped(&stopping, line).stdout(Stdio::null()));
    eventually("its stop", || {
        fs::read_to_string(lab.path("trace")).is_ok_and(|it| it.contains("stopped by"))
    });
    meanwhile();
    eventually("its end", || {
        _ = killpg(job.pid(), Signal::SIGCONT);
        job.processes().is_empty()
    });
    job.exit_code()
}

fn lab_with_a_backup() -> Lab {
    let lab = Lab::new();
    lab.run("store", 20.0, "--window 1");
    copy_into(&lab.path("store"), &lab.path("backup"));
    lab
}

/// The store's directory stays, and only its contents are replaced.
fn put_back(lab: &Lab) {
    for path in lab.path("store").read_dir().unwrap().map(|entry| entry.unwrap().path()) {
        fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path)).unwrap();
    }
    copy_into(&lab.path("backup"), &lab.path("store"));
}

#[test]
fn a_paused_repair_deletes_nothing_of_a_backup_that_has_gone_another_way() {
    let lab = lab_with_a_backup();
    lab.run("store", 40.0, "--window 10");
    let expected = lab.run("backup", 40.0, "--window 7");
    pause(&lab, "verify store --repair", ("unlinkat", "store/log-checkpoints"), || put_back(&lab));
    assert_eq!(results(&lab.json("verify store")), results(&expected));
}

#[test]
fn a_paused_removal_deletes_nothing_of_a_backup() {
    for folder in ["store/headers", "store/log", "store/spikes/epoch-1"] {
        let lab = lab_with_a_backup();
        let replace = || {
            // It knows the store by its directory, as well as by its own record.
            if folder == "store/headers" {
                fs::rename(lab.path("store"), lab.path("replaced")).unwrap();
                fs::create_dir(lab.path("store")).unwrap();
            }
            put_back(&lab);
        };
        let deletion = format!("remove store --retired {}", lab.stdout("remove store"));
        pause(&lab, &deletion, ("unlinkat", folder), replace);
        assert_eq!(files(&lab.path("store")), files(&lab.path("backup")), "{folder}");
    }
}

#[test]
fn a_paused_launch_changes_nothing_in_a_backup() {
    let lab = lab_with_a_backup();
    let mut job = lab.start_run("store", "--window 1");
    lab.await_commit("store");
    job.pause();
    put_back(&lab);
    job.signal_group(Signal::SIGCONT);
    assert_eq!(job.exit_code(), Some(1));
    assert_eq!(results(&lab.json("verify store")), results(&lab.json("verify backup")));
}

#[test]
fn a_command_that_is_paused_before_it_looks_loses_no_run_that_has_begun_since() {
    for command in 0..4 {
        let lab = Lab::new();
        lab.run("store", 10.0, "--seed 4");
        let first = lab.run("store", 10.0, "--overwrite");
        let line = [
            "run model --duration 10 --threads 1 --seed 3 --overwrite --out store",
            "remove store",
            "remove store --retired",
            &lab.line_to_delete_retired("store"),
        ][command]
            .to_owned();
        let mut second = None;
        pause(&lab, &line, ("openat", "store"), || {
            second = Some(lab.run("store", 10.0, "--overwrite --seed 2"))
        });
        for run in [first, second.unwrap()] {
            lab.stdout(&format!("restore store {}", run["run_id"].as_str().unwrap()));
            assert_eq!(results(&lab.json("verify store")), results(&run), "{line}");
        }
    }
}

#[test]
fn a_store_is_not_removed_while_a_run_in_it_is_computed_again() {
    let change = "--change-at 20 --set projections.0.weight";
    for line in [
        &format!("run model --out store --duration 30 --threads 1 --overwrite {change}=2"),
        "verify store --repair",
    ] {
        let lab = Lab::new();
        lab.run("store", 20.0, "");
        lab.run("store", 30.0, &format!("{change}=1"));
        fs::remove_dir_all(lab.path("store/spikes/epoch-2")).unwrap();
        let try_to_delete = || {
            assert!(lab.refusal("remove store").contains("is computing a run"));
            lab.stdout("prune . --name store --delete");
            lab.stdout("remove store --retired");
        };
        assert_eq!(pause(&lab, line, ("linkat", "store/log"), try_to_delete), Some(0), "{line}");
        // The run that was replaced still lacks those spikes.
        lab.delete_retired("store");
        lab.stdout("verify store");
    }
}

#[test]
fn a_paused_deletion_spares_a_run_that_has_been_restored_since() {
    let lab = Lab::new();
    let expected = lab.run("store", 10.0, "");
    let deletion = format!("remove store --retired {}", lab.stdout("remove store"));
    assert_eq!(pause(&lab, &deletion, ("openat", "store"), || _ = lab.stdout("restore store")), Some(1));
    assert_eq!(results(&lab.json("verify store")), results(&expected));
}
