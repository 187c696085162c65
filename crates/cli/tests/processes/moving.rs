//! Neurons that move between the processes of a live run, and faults on their way.

use std::fs::{self, File};
use std::process::Stdio;
use std::thread;
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use ranvier_store::{EpochRecord, Store};
use serde_json::Value;

use crate::lab::{Job, Lab, eventually};
use crate::memory::{after_saving, least_mib, plastic};
use crate::peaks::machine_mib;

/// Every machine gets neurons, so each that joins makes some move.
const JOINING: &str = "--machines 2 --address 127.0.0.1 --placement interleaved --no-replan --timeout 4";

pub fn epochs(lab: &Lab) -> Vec<EpochRecord> {
    let store = Store::open(lab.path("store").to_str().unwrap()).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(store.existing_history()).unwrap().epochs().to_vec()
}

fn handovers(lab: &Lab) -> usize {
    epochs(lab).iter().filter(|epoch| epoch.handover.is_some()).count()
}

#[test]
fn machines_that_join_get_their_neurons_from_those_that_run() {
    for (lab, options, learns) in [
        (Lab::new(), "--window 20 --ranks 2", false),
        (crate::equations::lab(), "--exchange group", false),
        (crate::plasticity::lab(), "--window 20", true),
        (crate::short_term::lab(), "--window 20", false),
        (crate::coupling::lab(), "--window 20 --exchange group", false),
    ] {
        let join = || lab.start_run("store", &format!("{JOINING} {options}"));
        let mut machines = vec![join(), join()];
        lab.await_commit("store");
        for joined in 1..=2 {
            machines.push(join());
            eventually("a handover", || handovers(&lab) >= joined);
        }
        let last_start_ms = f64::from(epochs(&lab).last().unwrap().own_start()) / 10.0;
        eventually("a commit of the last plan", || lab.committed_ms("store") > last_start_ms);
        drop(machines);
        lab.finish_and_compare("store", "");
        assert!(
            !learns
                || crate::plasticity::weights(&lab, "store") == crate::plasticity::weights(&lab, "reference")
        );
    }
}

#[test]
fn neurons_go_through_the_store_where_there_is_no_room_to_hand_them_over() {
    let lab = plastic(20_000, 5, 4000, 2500);
    let limit_mib = least_mib(&lab, "") + 10;
    let options = format!(
        "--machines 2 --address 127.0.0.1 --placement interleaved --no-replan --window 20 --memory {limit_mib}MiB"
    );
    // A run that has begun waits for its other machines only for one timeout. With more memory it would write larger parts.
    lab.run("store", 1.0, &format!("--memory {limit_mib}MiB"));
    let first = lab.start_run("store", &format!("{options} --timeout 10"));
    after_saving(&lab, "a commit", || lab.committed_ms("store") > 1.0);
    let second = lab.start_run("store", &format!("{options} --timeout 10"));
    after_saving(&lab, "both to work", || epochs(&lab).last().unwrap().members.len() == 2);
    let joined_ms = lab.committed_ms("store");
    after_saving(&lab, "a commit of both", || lab.committed_ms("store") > joined_ms);
    let taken_mib = machine_mib(&first);
    println!("{taken_mib} MiB of {limit_mib}");
    assert!(handovers(&lab) == 0 && taken_mib < 1.1 * f64::from(limit_mib), "{taken_mib} MiB of {limit_mib}");
    drop((first, second));
    lab.finish_and_compare("store", "");
}

/// A failure could still take that window back.
#[test]
fn a_handover_is_not_reported_as_a_commit() {
    let lab = Lab::new();
    let join = |name: &str| {
        let line = format!("run model --out store --duration 1e8 --threads 1 --progress json {JOINING}");
        Job::of(lab.command(&line).stdout(Stdio::null()).stderr(File::create(lab.path(name)).unwrap()))
    };
    let mut machines = vec![join("a"), join("b")];
    lab.await_commit("store");
    machines.push(join("c"));
    eventually("a handover", || handovers(&lab) > 0);
    lab.await_commit("store");
    lab.await_commit("store");
    drop(machines);

    let epoch = epochs(&lab).into_iter().find(|epoch| epoch.handover.is_some()).unwrap();
    let said_after_the_epoch = |name| {
        let text = fs::read_to_string(lab.path(name)).unwrap();
        let events = text.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
        events.skip_while(|it| it["number"] != epoch.number).find_map(|it| it["committed_ms"].as_f64())
    };
    // The leader knows of the epoch before it commits any more. The other may learn of both at once.
    let least_ms = ["a", "b"].into_iter().filter_map(said_after_the_epoch).fold(f64::MAX, f64::min);
    assert_eq!((least_ms * 10.0).round(), f64::from(epoch.start));
}

#[test]
fn a_fault_in_the_middle_of_a_move_costs_only_time() {
    let (lab, mut random) = (Lab::new(), crate::seeded_random());
    let join = || lab.start_run("store", &format!("{JOINING} --window 5 --ranks 2"));
    let mut machines: Vec<Job> = vec![join(), join()];
    lab.await_commit("store");
    for _ in 0..6 {
        let log = lab.path("store/log");
        let newest = || {
            log.read_dir()
                .unwrap()
                .flatten()
                .map(|it| it.path())
                .filter(|it| it.extension() == Some("json".as_ref()))
                .max()
        };
        let (mut seen, mut has_begun) = (newest().unwrap(), false);
        machines.push(join());
        // Reading the whole log would take longer than a handover does.
        eventually("a handover, or another epoch with the newcomer", || {
            let stem = seen.file_stem().unwrap().to_str().unwrap().to_owned();
            let (run, number) = stem.split_once('-').unwrap();
            let number: u64 = number.parse().unwrap();
            for next in (number + 1..).map(|number| log.join(format!("{run}-{number:010}.json"))) {
                let Ok(record) = fs::read_to_string(&next) else { break };
                has_begun |= record.contains(&format!("\"pid\":{},", machines.last().unwrap().pid()));
                seen = next;
            }
            has_begun
        });
        thread::sleep(Duration::from_micros(random.u64(..20_000)));
        let victim = machines.swap_remove(random.usize(..machines.len()));
        if let Some(rank) = random.choice(victim.workers()).filter(|_| random.bool()) {
            kill(rank, Signal::SIGKILL).unwrap();
            thread::sleep(Duration::from_micros(random.u64(..50_000)));
        }
        drop(victim);
        let with_two = || epochs(&lab).last().is_some_and(|it| it.members.len() == 2);
        eventually("an epoch without the victim", with_two);
        lab.await_commit("store");
    }
    assert!(handovers(&lab) > 0);
    drop(machines);
    lab.finish_and_compare("store", "");
}
