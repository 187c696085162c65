//! No deletion rests on the clocks of two machines agreeing.

use std::fs::{self, File};
use std::path::Path;
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use nix::sys::signal::Signal;

use crate::lab::{ELSEWHERE, Job, Lab, eventually};

/// A machine whose wall clock is off by `offset`. Its monotonic clock is sound, and files keep their own dates.
/// The command `faketime` is avoided, since it fails on what an earlier one of the same pid left behind when it was killed.
pub fn with_clock(offset: &str) -> String {
    let library = "/usr/$LIB/faketime/libfaketimeMT.so.1";
    format!("env LD_PRELOAD={library} FAKETIME={offset} FAKETIME_DONT_FAKE_MONOTONIC=1 NO_FAKE_STAT=1")
}

/// A host whose uptime `prune` cannot ask, and whose clock is behind by so many `days`.
pub fn days_ago(lab: &Lab, days: u64) -> Lab {
    fs::write(lab.path("rename.sh"), r#"hostname elsewhere && exec "$@""#).unwrap();
    lab.under(&format!("unshare --map-root-user --uts sh rename.sh {}", with_clock(&format!("-{days}d"))))
}

pub fn date_files(path: &Path, time: SystemTime) {
    match path.read_dir() {
        Ok(entries) => entries.for_each(|entry| date_files(&entry.unwrap().path(), time)),
        Err(_) => File::open(path).unwrap().set_modified(time).unwrap(),
    }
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
        days_ago(&lab, 100).run(store, 10.0, "");
    }
    assert_eq!(
        lab.json("list runs --older-than 90d")["runs"].as_array().unwrap().len(),
        2,
        "is faketime installed?"
    );
    let long_ago = SystemTime::now() - Duration::from_secs(100 * 24 * 3600);
    date_files(&lab.path("runs/old"), long_ago);
    let prune = "prune runs --older-than 90d --delete";
    lab.stdout(prune);
    assert!(is_there("runs/new") && !is_there("runs/old"));

    // Nor does it help if the clock of whoever prunes is ahead.
    assert!(lab.wrapped(&with_clock("+100d"), prune).status().unwrap().success());
    assert!(is_there("runs/new"));
}

#[test]
fn the_uptime_spares_a_new_run_if_the_only_clock_was_behind() {
    let lab = Lab::new();
    lab.under(&with_clock("-100d")).run("runs/new", 10.0, "");
    date_files(&lab.path("runs/new"), SystemTime::now() - Duration::from_secs(100 * 24 * 3600));
    lab.stdout("prune runs --older-than 90d --delete");
    assert_eq!(lab.committed_ms("runs/new"), 10.0);
    lab.stdout("prune runs --older-than 90d --delete --trust-clocks");
    assert!(!lab.path("runs/new").exists());
}

#[test]
fn a_file_system_with_no_inode_left_still_tells_a_runs_age() {
    let lab = Lab::new();
    for store in ["runs/new", "runs/old"] {
        days_ago(&lab, 100).run(store, 10.0, "");
    }
    date_files(&lab.path("runs/old"), SystemTime::now() - Duration::from_secs(100 * 24 * 3600));
    let script = r#"mkdir full && mount -t tmpfs -o nr_inodes=200 none full && cp -a runs full && cd full || exit
        for name in $(seq 200); do touch $name 2>/dev/null; done
        "$@" >&2 && ls runs"#;
    fs::write(lab.path("fill.sh"), script).unwrap();
    let mut prune = lab.wrapped(&format!("{ELSEWHERE} sh fill.sh"), "prune runs --older-than 90d --delete");
    let output = prune.output().unwrap();
    assert_eq!(output.stdout, b"new\n", "{output:?}");
}

#[test]
fn where_clients_date_their_files_a_run_is_pruned_by_age_only_if_its_clocks_are_trusted() {
    let lab = Lab::new();
    days_ago(&lab, 100).run("runs/new", 10.0, "");
    date_files(&lab.path("runs/new"), SystemTime::now() - Duration::from_secs(100 * 24 * 3600));
    // The kind of a file system is the first field of the answer, and this is Lustre's.
    let on_lustre =
        "strace -fqq -o /dev/null -e trace=fstatfs -e inject=fstatfs:poke_exit=@arg2=d00bd00b00000000";
    let prune = |options: &str| {
        let line = format!("prune runs --older-than 90d --delete {options}");
        String::from_utf8(lab.wrapped(on_lustre, &line).output().unwrap().stderr).unwrap()
    };
    assert!(prune("").contains("--trust-clocks") && lab.committed_ms("runs/new") == 10.0);
    assert!(prune("--trust-clocks").contains("deleted the 1 above"));
}

/// Only the leader writes records, and all machines write state.
#[test]
fn where_clients_date_their_files_one_right_clock_or_an_absurd_date_spares_a_run() {
    let lab = Lab::new();
    for (store, days, folder) in [("runs/leader", 100, "log"), ("runs/reset", 9000, "")] {
        days_ago(&lab, days).run(store, 10.0, "");
        date_files(&lab.path(store).join(folder), SystemTime::now() - Duration::from_secs(days * 24 * 3600));
        lab.stdout("prune runs --older-than 90d --delete");
        assert_eq!(lab.committed_ms(store), 10.0);
    }
}

#[test]
fn a_follower_does_not_wait_for_a_dead_launch_whose_clock_was_ahead() {
    let lab = Lab::new();
    let ahead = lab.under(&format!("{ELSEWHERE} {}", with_clock("+1d")));
    let longer = ahead.start_run("store", "");
    lab.await_commit("store");
    longer.signal_group(Signal::SIGKILL);
    eventually("its end", || longer.processes().is_empty());
    // The next leader would set this aside, if its run were not over so soon.
    let heartbeats = lab.path("store/notices").read_dir().unwrap().map(|entry| entry.unwrap().path());
    let heartbeats: Vec<_> = heartbeats.map(|path| (fs::read(&path).unwrap(), path)).collect();
    lab.run("store", lab.committed_ms("store") + 10.0, "--timeout 2");
    heartbeats.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());

    let began = Instant::now();
    assert_eq!(lab.start("spikes store --follow", "followed").exit_code(), Some(0));
    assert!(began.elapsed() >= Duration::from_secs(8), "the short timeout was not the longer launch's");
    assert_eq!(fs::read_to_string(lab.path("followed")).unwrap(), lab.stdout("spikes store"));
}

#[test]
fn a_follower_whose_clock_is_ahead_waits_for_a_longer_launch() {
    let lab = Lab::new();
    lab.run("store", 10.0, "");
    // This launch is on a copy, so to the follower it is one that is alive and has yet to take over.
    assert!(
        Command::new("cp").arg("-r").args([lab.path("store"), lab.path("copy")]).status().unwrap().success()
    );
    let _longer = lab.under(ELSEWHERE).start_run("copy", "");
    let relay_heartbeats = || {
        let names = lab.path("copy/notices").read_dir().unwrap().map(|entry| entry.unwrap().file_name());
        let names: Vec<_> =
            names.flat_map(|name| name.into_string()).filter(|it| !it.contains('~')).collect();
        for name in &names {
            fs::copy(lab.path("copy/notices").join(name), lab.path("heartbeat")).unwrap();
            fs::rename(lab.path("heartbeat"), lab.path("store/notices").join(name)).unwrap();
        }
        !names.is_empty()
    };
    eventually("a heartbeat", relay_heartbeats);

    let mut following = lab.wrapped(&with_clock("+1h"), "spikes store --follow");
    let mut follower = Job::of(following.stdout(File::create(lab.path("followed")).unwrap()));
    let all = lab.stdout("spikes store");
    eventually("the spikes", || {
        relay_heartbeats() && fs::read_to_string(lab.path("followed")).unwrap() == all
    });
    thread::sleep(Duration::from_millis(500));
    assert!(!follower.processes().is_empty());
    fs::remove_dir_all(lab.path("store/notices")).unwrap();
    assert_eq!(follower.exit_code(), Some(0));
}
