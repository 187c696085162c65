//! Removing runs, and runs that are given no store.

use std::fs;
use std::path::Path;
use std::process::Command;

use nix::sys::signal::{Signal, kill, killpg};
use nix::sys::stat::Mode;
use nix::unistd::mkfifo;

use crate::lab::{ELSEWHERE, Job, Lab, eventually, results};

/// The files below a folder, in order and relative to it.
pub fn files(folder: &Path) -> Vec<String> {
    let mut found = Vec::new();
    for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        let name = entry.file_name().into_string().unwrap();
        if entry.path().is_dir() {
            found.extend(files(&entry.path()).iter().map(|file| format!("{name}/{file}")));
        } else {
            found.push(name);
        }
    }
    found.sort();
    found
}

/// The same without the run log, which is never deleted.
pub fn files_beside_the_run_log(store: &Path) -> Vec<String> {
    files(store).into_iter().filter(|it| !it.starts_with("run-log/")).collect()
}

fn write_all(folder: &Path, names: &[&str]) {
    for path in names.iter().map(|name| folder.join(name)) {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, "{}").unwrap();
    }
}

#[test]
fn a_run_is_replaced_and_other_files_stay() {
    let lab = Lab::new();
    lab.run("store", 40.0, "--window 1");
    let foreign = [
        "connection-lists/my-own.parquet",
        "log/notes",
        "notices/read-me",
        "report.html",
        "secret~",
        "spikes/epoch-1/notes.txt",
        "state/saved/0000000010-0.part",
    ];
    write_all(&lab.path("store"), &foreign);
    let replaced = lab.run("store", 20.0, "--seed 2 --overwrite");
    assert_eq!(results(&replaced), results(&lab.run("reference", 20.0, "--seed 2 --overwrite")));
    lab.stdout("verify store");

    write_all(&lab.path("store"), &["log/1.json"]);
    lab.empty("store");
    let mut expected = [&foreign[..], &["log/1.json"]].concat();
    expected.sort_unstable();
    assert_eq!(files_beside_the_run_log(&lab.path("store")), expected);
    // The run log lets the next run begin among these files.
    lab.run("store", 10.0, "");
    lab.empty("reference");
    assert_eq!(fs::read_dir(lab.path("reference")).unwrap().count(), 1);
}

#[test]
fn a_place_without_a_run_loses_nothing() {
    let lab = Lab::new();
    let names = ["log/0000000000.json", "secret", "spikes/epoch-1/0000000010-0.part", "thesis.tex"];
    write_all(&lab.path("place"), &names);
    lab.refusal("run model --out place --duration 10 --overwrite");
    lab.empty("place");
    assert_eq!(files(&lab.path("place")), names);
}

#[test]
fn a_run_whose_header_or_run_log_is_torn_is_removed() {
    for folder in ["store/headers", "store/run-log"] {
        let lab = Lab::new();
        lab.run("store", 10.0, "");
        let first = lab.path(folder).join(&files(&lab.path(folder))[0]);
        fs::write(&first, &fs::read(&first).unwrap()[..100]).unwrap();
        lab.empty("store");
        assert_eq!(files_beside_the_run_log(&lab.path("store")), [""; 0]);
    }
}

#[test]
fn a_live_or_paused_run_is_not_removed_but_a_killed_one_is() {
    let lab = Lab::new();
    let mut job = lab.start_run("store", "--window 10");
    lab.await_commit("store");
    assert!(lab.refusal("remove store").contains("is live"));
    job.pause();
    assert!(lab.refusal("remove store").contains("is live"));
    let output = lab.command("prune . --name *").output().unwrap();
    assert!(output.stdout.is_empty() && String::from_utf8_lossy(&output.stderr).contains("is live"));
    job.signal_group(Signal::SIGCONT);
    lab.await_commit("store");

    job.signal_group(Signal::SIGKILL);
    job.exit_code();
    lab.stdout("remove store");
    assert_eq!(lab.status("store")["state"], "retired");
}

#[test]
fn a_live_run_that_is_removed_by_force_stops_and_goes_on_after_a_restore() {
    for is_paused in [false, true] {
        let lab = Lab::new();
        let mut job = lab.start_run("store", "--window 10");
        lab.await_commit("store");
        if is_paused {
            job.pause();
        }
        let committed_ms = lab.committed_ms("store");
        lab.stdout("remove store --force");
        _ = killpg(job.pid(), Signal::SIGCONT);
        assert_eq!(job.exit_code(), Some(1));
        lab.stdout("restore store");
        assert!(lab.committed_ms("store") >= committed_ms);
        lab.finish_and_compare("store", "");
    }
}

#[test]
fn a_paused_run_on_another_host_whose_heartbeat_is_lost_or_garbled_outlasts_its_removal() {
    for is_lost in [true, false] {
        let lab = Lab::new();
        let mut job = lab.under(ELSEWHERE).start_run("store", "");
        lab.await_commit("store");
        job.pause();
        for path in fs::read_dir(lab.path("store/notices")).unwrap().map(|entry| entry.unwrap().path()) {
            if is_lost { fs::remove_file(path) } else { fs::write(path, "{") }.unwrap();
        }
        assert!(lab.refusal("remove store").contains(if is_lost {
            "not signed off"
        } else {
            "cannot be read"
        }));
        lab.stdout("remove store --force");
        job.signal_group(Signal::SIGCONT);
        assert_eq!(job.exit_code(), Some(1));
        lab.stdout("restore store");
        lab.finish_and_compare("store", "--timeout 2");
    }
}

#[test]
fn a_run_on_another_host_whose_heartbeat_is_lost_is_in_doubt_until_it_has_signed_off() {
    let lab = Lab::new();
    let mut job = lab.under(ELSEWHERE).start_run("store", "");
    lab.await_commit("store");
    job.pause();
    fs::remove_dir_all(lab.path("store/notices")).unwrap();
    assert!(lab.stdout("status store").contains("stopped, or cut off"));
    job.signal_group(Signal::SIGCONT);
    kill(job.workers()[0], Signal::SIGTERM).unwrap();
    job.exit_code();
    assert_eq!(lab.status("store")["unheard_machines"], serde_json::json!([]));
    lab.empty("store");
    assert_eq!(files_beside_the_run_log(&lab.path("store")), [""; 0]);
}

#[test]
fn a_run_on_another_host_whose_writes_hang_is_seen_to_wait() {
    let lab = Lab::new();
    let job = lab.under(ELSEWHERE).start_run("store", "");
    lab.await_commit("store");
    let freezing =
        "-fqq -o /dev/null -e trace=/rename,utimensat -e inject=/rename,utimensat:delay_enter=1000s -p";
    let tracer = Job::of(Command::new("strace").args(freezing.split(' ')).arg(job.workers()[0].to_string()));
    // It ends at once where only a parent may trace a process.
    eventually("the reason", || {
        let why = lab.status("store")["waiting"].to_string();
        why.contains("is alive, but cannot write") || tracer.processes().is_empty()
    });
}

#[test]
fn a_copy_of_a_live_store_is_not_live() {
    let lab = Lab::new();
    let job = lab.start_run("store", "");
    lab.await_commit("store");
    job.pause();
    let copied = Command::new("cp").arg("-r").args(["store", "copy"].map(|it| lab.path(it))).status();
    assert!(copied.unwrap().success());
    job.signal_group(Signal::SIGCONT);
    eventually("its heartbeat to be old", || lab.status("copy")["state"] == "stopped");
    lab.stdout(&format!("remove copy --retired {}", lab.stdout("remove copy --force")));
    lab.await_commit("store");
}

#[test]
fn a_run_on_this_host_is_live_whatever_has_become_of_its_heartbeat() {
    let lab = Lab::new();
    let _job = lab.start_run("store", "");
    lab.await_commit("store");
    let heartbeat = || {
        let mut paths = fs::read_dir(lab.path("store/notices")).unwrap().map(|entry| entry.unwrap().path());
        paths.find(|path| !path.to_string_lossy().contains('~'))
    };
    for content in [Some("{"), Some(""), None] {
        for line in ["status store", "remove store"] {
            // Each answer has to be right. But the machine mends its heartbeat, so only one that came before that ends the case.
            eventually("an answer while the heartbeat is spoilt", || {
                let Some(path) = heartbeat() else { return false };
                content.map_or_else(|| fs::remove_file(&path), |text| fs::write(&path, text)).unwrap();
                if line == "status store" {
                    assert_ne!(lab.json(line)["state"], "stopped", "with the heartbeat {content:?}");
                } else {
                    let refusal = lab.refusal(line);
                    assert!(refusal.contains("is live"), "with the heartbeat {content:?}: {refusal}");
                }
                fs::read_to_string(&path).ok().as_deref() == content
            });
        }
    }
}

#[test]
fn a_launch_whose_store_was_moved_away_ends_and_leaves_the_next_run_alone() {
    let lab = Lab::new();
    let mut job = lab.start_run("store", "--window 10");
    lab.await_commit("store");
    job.pause();
    fs::rename(lab.path("store"), lab.path("earlier")).unwrap();
    let next = lab.run("store", 20.0, "--seed 2");
    job.signal_group(Signal::SIGCONT);
    assert_eq!(job.exit_code(), Some(1));
    assert_eq!(results(&lab.json("verify store")), results(&next));
}

#[test]
fn a_launch_whose_store_is_deleted_says_that_its_run_is_gone() {
    let lab = Lab::new();
    let said = fs::File::create(lab.path("said")).unwrap();
    let mut job = Job::of(lab.command("run model --out store --duration 1e8 --threads 1").stderr(said));
    lab.await_commit("store");
    eventually("the deletion", || fs::remove_dir_all(lab.path("store")).is_ok());
    assert_eq!(job.exit_code(), Some(1));
    assert!(fs::read_to_string(lab.path("said")).unwrap().contains("this run is gone"));
}

/// A pipe among the repository's files holds the record of the launch back.
#[test]
fn the_record_of_a_launch_is_not_written_where_its_store_has_been() {
    let lab = Lab::new();
    for folder in [".git/objects", ".git/refs"] {
        fs::create_dir_all(lab.path(folder)).unwrap();
    }
    fs::write(lab.path(".git/HEAD"), "ref: refs/heads/main\n").unwrap();
    mkfifo(&lab.path(".git/config"), Mode::S_IRWXU).unwrap();
    let mut job = lab.start_run("store", "");
    lab.await_commit("store");
    fs::rename(lab.path("store"), lab.path("away")).unwrap();
    fs::rename(lab.path(".git/config"), lab.path("pipe")).unwrap();
    let _open = fs::File::options().read(true).write(true).open(lab.path("pipe")).unwrap();
    assert_eq!(job.exit_code(), Some(1));
    assert!(!lab.path("store").exists());
}

#[test]
fn a_run_without_a_store_gets_a_new_one() {
    let lab = Lab::new();
    lab.refusal("run model --duration 10 --ranks 3 --ports 40000-40001");
    assert!(lab.refusal("run model --duration 10 --machines 2").contains("--out"));
    for seed in [1, 2] {
        let summary = lab.json(&format!("run model --duration 10 --threads 1 --seed {seed}"));
        assert_eq!(summary["store"], format!("model-run{seed}"));
        assert_eq!(results(&lab.status(&format!("model-run{seed}"))), results(&summary));
    }
}

#[test]
fn the_record_of_a_launch_is_written_again_after_an_error() {
    let lab = Lab::new();
    // The first time that a thread writes to this folder, it fails.
    let folder = lab.path("").canonicalize().unwrap().join("store/provenance");
    let failing = format!(
        "strace -f -o trace -P {} -e trace=linkat -e inject=linkat:error=EIO:when=1",
        folder.display()
    );
    let _job = lab.under(&failing).start_run("store", "");
    eventually("the record", || lab.status("store")["launches"].as_array().is_some_and(|it| it.len() == 1));
}
