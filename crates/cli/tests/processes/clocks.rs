//! No deletion rests on the clocks of two machines agreeing.

use std::fs::{self, File};
use std::path::Path;
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use nix::sys::signal::Signal;

use crate::lab::{ELSEWHERE, Job, Lab, eventually, results};

/// A machine whose wall clock is off by `offset`. Its monotonic clock is sound, and files keep their own dates.
/// The command `faketime` is avoided, since it fails on what an earlier one of the same pid left behind when it was killed.
pub fn with_clock(offset: &str) -> String {
    let library = "/usr/$LIB/faketime/libfaketimeMT.so.1";
    format!("env LD_PRELOAD={library} FAKETIME={offset} FAKETIME_DONT_FAKE_MONOTONIC=1 NO_FAKE_STAT=1")
}

pub fn date_files(path: &Path, time: SystemTime) {
    match path.read_dir() {
        Ok(entries) => entries.for_each(|entry| date_files(&entry.unwrap().path(), time)),
        Err(_) => File::open(path).unwrap().set_modified(time).unwrap(),
    }
}

#[test]
fn a_live_run_whose_clock_is_behind_is_not_lost_by_a_removal() {
    let lab = Lab::new();
    let mut job =
        lab.under(&format!("{ELSEWHERE} {}", with_clock("-1h"))).start_run("store", "--timeout 1000");
    lab.await_commit("store");
    assert_ne!(lab.status("store")["state"], "stopped");
    lab.refusal("remove store");
    lab.stdout("remove store --force");
    assert_eq!(job.exit_code(), Some(1));
    lab.stdout("restore store");
    lab.stdout("verify store");
}

#[test]
fn a_new_run_that_a_wrong_clock_makes_prune_take_for_old_is_restored_whole() {
    for (its_clock, our_clock) in [("-100d", "+0"), ("+0", "+100d")] {
        let lab = Lab::new();
        let expected = lab.under(&with_clock(its_clock)).run("runs/new", 10.0, "");
        date_files(&lab.path("runs/new"), SystemTime::now() - Duration::from_secs(100 * 24 * 3600));
        let pruning = lab.wrapped(&with_clock(our_clock), "prune runs --older-than 90d --delete").output();
        assert!(pruning.unwrap().status.success());
        assert_eq!(lab.status("runs/new")["state"], "retired", "is faketime installed?");
        lab.stdout("restore runs/new");
        assert_eq!(results(&lab.json("verify runs/new")), results(&expected));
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
