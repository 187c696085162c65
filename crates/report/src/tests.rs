//! Epochs that are too large, or too particular, for a test to get from a real run.

use ranvier_epoch::{Epoch, Timing};
use ranvier_store::{EpochRecord, MemberRecord, StoreError};
use serde_json::{Value, from_value, json};

use crate::ranks::{RankTotals, Ranks};
use crate::waits::{WaitTotals, Waits};

/// The machines are called `host0`, `host1` and so on.
fn epoch(machines: usize, ranks_each: u32, standing_by: &[usize]) -> Epoch {
    let process = |id| json!({"id": id, "host": format!("host{id}"), "pid_space": "", "pid": 1});
    let member = |id| {
        let capacity = json!({"ranks": ranks_each, "threads": 1, "cores": 8, "memory_bytes": 0, "speed": 1});
        let listeners = json!({"ip": "127.0.0.1", "ports": []});
        from_value(json!({"process": process(id), "capacity": capacity, "listeners": listeners, "crew": 0}))
    };
    let metadata = json!({"leader": process(0), "reason": "", "unix_ms": 0, "timeout": [8, 0]});
    let members = (0..machines).map(|id| member(id).unwrap()).collect();
    let mut epoch = Epoch {
        keep: Default::default(),
        number: 1,
        start: 0,
        until: 1,
        window: None,
        handover: None,
        carried: None,
        members,
        metadata: from_value(metadata).unwrap(),
        places: Default::default(),
    };
    standing_by.iter().for_each(|&place| epoch.members[place].stands_by = true);
    epoch
}

/// The second of four machines with two ranks each stood by, and so did the last. The third was slow.
fn with_a_slow_machine() -> (Epoch, Timing) {
    let timing = Timing {
        update_us: vec![200, 200, 0, 0, 900, 900],
        wait_us: vec![800, 800, 0, 0, 100, 100],
        queued_us: vec![0, 0, 0, 0, 500, 500],
        awaited_us: vec![(0, 4, 600), (0, 5, 200), (1, 0, 800), (4, 0, 100)],
        round_trips_us: vec![(0, 4, 1000), (1, 5, 3000)],
        ..Timing::default()
    };
    (epoch(4, 2, &[1, 3]), timing)
}

#[test]
fn machines_that_stand_by_have_no_bars_and_count_in_no_mean() {
    let (epoch, timing) = with_a_slow_machine();
    let mut totals = RankTotals::new(&epoch);
    totals.add(&timing);
    let ranks = json!(Ranks::of(&epoch, &totals, true));
    let bars: Vec<_> = ranks["bars"].as_array().unwrap().iter().map(|bar| &bar["rank"]).collect();
    assert_eq!(bars, [0, 1, 4, 5]);
    assert!((ranks["mean_s"][0].as_f64().unwrap() - 550e-6).abs() < 1e-12);
    assert_eq!(ranks["machines"], json!([[1, "host0"], [3, "host2"]]));
    assert_eq!(ranks["standing_by"], json!([2, ["host1", "host3"]]));
}

/// Of so many `windows` with the same `timing`.
fn waits_of(epoch: &Epoch, timing: &Timing, windows: usize) -> Value {
    let mut totals = WaitTotals::new(epoch);
    (0..windows).for_each(|_| totals.add(timing));
    json!(Waits::of(epoch, &totals, true))
}

#[test]
fn waiting_is_summed_by_machine_and_over_windows() {
    let (epoch, timing) = with_a_slow_machine();
    let waits = waits_of(&epoch, &timing, 3);
    assert_eq!(waits["bands"], json!([["host0", 0], ["host2", 4]]));
    assert_eq!(waits["cells"], json!([[0, 0, 0.4], [0, 1, 0.4], [1, 0, 0.05]]));
    assert_eq!([&waits["wait_share"], &waits["named_share"]], [0.45, 0.9444]);
    let slow = json!({
        "name": "host2", "share": 0.4444, "waiters": 1, "longest_waiters": ["host0"],
        "wait_share": 0.1, "queued_share": 0.5,
    });
    assert_eq!(waits["awaited"][0], slow);
    assert_eq!(
        waits["slowest_links"],
        json!([{"ends": ["host0", "host2"], "mean_ms": 2.0, "worst_ms": 3.0}])
    );
}

/// Every one of 1,024 ranks waited for every other, but longest for rank 517, whose link to rank 1,000 is poor.
fn waits_of_a_thousand_ranks(machines: usize) -> Value {
    let ranks_each = 1024 / machines as u32;
    let pairs = || (0..1024).flat_map(|rank| (0..1024).map(move |peer| (rank, peer)));
    let links = pairs().filter(|(rank, peer)| rank / ranks_each < peer / ranks_each);
    let timing = Timing {
        wait_us: vec![7000; 1024],
        awaited_us: pairs().map(|(rank, peer)| (rank, peer, if peer == 517 { 900 } else { 3 })).collect(),
        round_trips_us: links
            .map(|(a, b)| (a, b, if (a, b) == (517, 1000) { 90_000 } else { 200 }))
            .collect(),
        ..Timing::default()
    };
    waits_of(&epoch(machines, ranks_each, &[]), &timing, 1)
}

#[test]
fn a_thousand_ranks_stay_small_and_the_culprit_is_named() {
    let [one, many] = [1, 128].map(waits_of_a_thousand_ranks);
    assert!(one.to_string().len().max(many.to_string().len()) < 100_000);
    assert_eq!([&one["awaited"][0]["name"], &many["awaited"][0]["name"]], ["rank 517", "host64"]);
    assert_eq!(many["slowest_links"][0]["ends"], json!(["host64", "host125"]));
    assert_eq!(many["median_round_trip_ms"], 0.2);
}

#[test]
fn a_record_with_an_absurd_count_of_ranks_is_damaged() {
    let read = |ranks_each| {
        let Epoch { members, metadata, .. } = epoch(2, ranks_each, &[]);
        let member = |it| MemberRecord { name: String::new(), details: json!(it) };
        Epoch::of(&EpochRecord {
            inherited: Vec::new(),
            number: 1,
            leader: String::new(),
            members: members.iter().map(member).collect(),
            start: 0,
            change: None,
            change_fingerprint: None,
            handover: None,
            carried: None,
            until: 1,
            window_steps: None,
            keep: Default::default(),
            plan: json!(metadata),
        })
    };
    assert_eq!(read(1 << 19).unwrap().ranks(), 1 << 20);
    assert!(matches!(read(u32::MAX), Err(StoreError::DamagedLog { .. })));
}
