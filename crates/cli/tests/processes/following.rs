//! Followers of a run whose shorter launch has ended while the longer one is down.

use std::fs;

use nix::sys::signal::Signal;

use crate::lab::{FOR_EVER_MS, Job, Lab, eventually};

fn has_followed_all(lab: &Lab) -> bool {
    fs::read_to_string(lab.path("followed")).unwrap() == lab.stdout("spikes store")
}

/// Leaves such a store, and gives a follower that has read all of it.
fn follow_to_the_shorter_end(lab: &Lab) -> Job {
    let options = "--machines 2 --address 127.0.0.1 --window 1";
    let longer = lab.start_run("store", &format!("{options} --min-machines 2"));
    eventually("a leader", || lab.status("store")["epochs"].as_u64() > Some(0));
    let line = format!("run model --out store --duration 200 --threads 1 --progress none {options}");
    let mut shorter = lab.start(&line, "shorter");
    eventually("a commit", || lab.committed_ms("store") > 0.0);
    longer.signal_group(Signal::SIGKILL);
    assert_eq!(shorter.exit_code(), Some(0));
    let follower = lab.start("spikes store --follow", "followed");
    eventually("the shorter launch's spikes", || has_followed_all(lab));
    follower
}

#[test]
fn a_follower_waits_for_a_longer_launch_that_is_down() {
    let lab = Lab::new();
    let mut follower = follow_to_the_shorter_end(&lab);
    let status = lab.status("store");
    assert_eq!((&status["state"], &status["until_ms"]), (&"stopped".into(), &FOR_EVER_MS.into()));
    // A launch with yet another duration gives the run another end.
    lab.run("store", 210.0, "");
    assert_eq!(follower.exit_code(), Some(0));
    assert!(has_followed_all(&lab));
    assert_eq!(lab.status("store")["state"], "finished");
}

#[test]
fn it_does_not_wait_in_a_backup_that_is_shorter() {
    let lab = Lab::new();
    let mut follower = follow_to_the_shorter_end(&lab);
    let records = lab.path("store/log").read_dir().unwrap().map(|entry| entry.unwrap().path());
    let last = records
        .filter(|path| path.extension() == Some("json".as_ref()) && !path.ends_with("0000000000.json"));
    let last = last.max().unwrap();
    // A backup lacks the copy too, which would stand in for the record. A killed launch may not have written it.
    _ = fs::remove_file(lab.path("store/log-copies").join(last.file_name().unwrap()));
    fs::remove_file(last).unwrap();
    assert_eq!(follower.exit_code(), Some(1));
}
