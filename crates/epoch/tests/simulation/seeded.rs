//! Many schedules, and proof that they can fail.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rayon::prelude::*;
use strum::VariantArray;

use crate::auditor::Promise;
use crate::replacement::REPLACEMENT_OUTCOMES;
use crate::schedule::{
    BY_CLOCK, CHANGE_OUTCOMES, CHANGES, DRIFT, Fault, LOG_FEATURES, MEASURED, MEASURED_PLAN, RARE_COMMITS,
    REPLACEMENTS, SHORT_WINDOWS, play, play_on,
};
use crate::world::{Aftermath, Bug};

/// Each way in which an epoch can come about.
const REASONS: [&str; 11] = [
    "began",
    "resumed",
    "joined",
    ") fell silent",
    ") left or died",
    "the leader, fell silent",
    "the leader, left or died",
    "lost a rank",
    "broke",
    "shorter run",
    "measured costs",
];

pub fn number(variable: &str) -> Option<u64> {
    std::env::var(variable).ok().map(|text| text.parse().expect("a number"))
}

/// The seeds of the family that begins at `first`. `SCHEDULES` asks for another number of them, and `SKIP` for fresh ones.
pub fn seeds(first: u64, usual: u64) -> Range<u64> {
    let start = first + number("SKIP").unwrap_or(0);
    start..start + number("SCHEDULES").unwrap_or(usual)
}

/// Plays those [`seeds`], or only the one in `SEED` with its trace.
pub fn assert_no_breaches<T>(first: u64, usual: u64, play: impl Fn(u64) -> Aftermath<T> + Sync) {
    if let Some(seed) = number("SEED") {
        let aftermath = play(seed);
        println!("{}", aftermath.trace);
        return assert_eq!(aftermath.breaches, []);
    }
    let failure = |seed| play(seed).breaches.first().map(|breach| format!("SEED={seed}: {breach:?}"));
    let failures: Vec<_> = seeds(first, usual).into_par_iter().filter_map(failure).collect();
    assert!(failures.is_empty(), "{} failed: {:#?}", failures.len(), &failures[..failures.len().min(20)]);
}

#[test]
fn ten_thousand_fault_schedules_keep_the_promises_and_finish() {
    if let Some(seed) = number("SEED") {
        let aftermath = play(seed, None);
        println!("{}", aftermath.trace);
        return assert_eq!(aftermath.breaches, []);
    }
    play_all(seeds(0, 10_000), &[]);
}

#[test]
fn so_do_schedules_with_windows_by_the_clock_and_neurons_on_the_move() {
    play_all(seeds(BY_CLOCK, 5_000), &LOG_FEATURES[..LOG_FEATURES.len() - 1]);
}

#[test]
fn so_do_schedules_whose_ranks_wait_for_commits() {
    play_all(seeds(SHORT_WINDOWS, 200), &[]);
}

#[test]
fn so_do_schedules_that_begin_by_measuring_delays() {
    play_all(seeds(MEASURED.start, 1_000), &[MEASURED_PLAN]);
}

#[test]
fn so_do_schedules_that_change_the_model_while_machines_of_the_first_launch_live() {
    play_all(seeds(CHANGES, 1_000), &CHANGE_OUTCOMES);
}

#[test]
fn so_do_schedules_that_replace_a_run_whose_processes_go_on() {
    play_all(seeds(REPLACEMENTS, 2_000), &REPLACEMENT_OUTCOMES);
}

#[test]
fn so_do_schedules_whose_ranks_no_spikes_keep_together() {
    play_all(seeds(DRIFT, 1_000), &LOG_FEATURES[..LOG_FEATURES.len() - 1]);
}

#[test]
fn so_do_schedules_whose_neurons_move_and_are_lost_long_before_a_commit() {
    play_all(seeds(RARE_COMMITS, 1_000), &LOG_FEATURES);
}

/// In each of these, the quickest plan leaves a machine without neurons.
#[test]
fn schedules_that_need_the_memory_of_all_their_machines_finish() {
    for seed in [3_004_722, 22_839, 24_975, 27_009, 33_095, 2_000_004_305, 2_000_014_658] {
        assert_eq!(play(seed, None).breaches, [], "SEED={seed}");
    }
}

/// In this one a machine went on from a record that a paused leader had added to their removed run.
#[test]
fn a_late_record_does_not_keep_a_removed_run_alive() {
    assert_eq!(play(3_000_001_809, None).breaches, []);
}

/// In this one a power cut brought back the records of a run whose removal had been repeated.
#[test]
fn a_run_begins_after_a_removal_and_a_power_cut() {
    assert_eq!(play(3_070_000_523, None).breaches, []);
}

/// Between them the schedules must meet every fault and every reason for an epoch, and have these `features`.
pub fn play_all(seeds: Range<u64>, features: &[&str]) {
    let summarise = |seed| {
        let aftermath = play(seed, None);
        if let Some(breach) = aftermath.breaches.first() {
            return Err(format!("SEED={seed}: {breach:?}"));
        }
        let coverage = aftermath.value.expect("a panic is a breach");
        let reasons =
            REASONS.iter().filter(|words| coverage.reasons.iter().any(|reason| reason.contains(*words)));
        let faults = Fault::VARIANTS.iter().filter(|fault| coverage.faults.contains(fault));
        let checkpoint = coverage.read_a_checkpoint.then_some(&"a launch from a checkpoint");
        let features = coverage.features.iter().filter(|feature| features.contains(feature));
        let words = reasons.chain(checkpoint).chain(features).map(|words| words.to_string());
        Ok(words.chain(faults.map(|fault| format!("{fault:?}"))).collect())
    };
    let results: Vec<Result<Vec<_>, _>> = seeds.into_par_iter().map(summarise).collect();
    let failures: Vec<_> = results.iter().filter_map(|result| result.as_ref().err()).collect();
    assert!(
        failures.is_empty(),
        "{} schedules failed: {:#?}",
        failures.len(),
        &failures[..failures.len().min(20)]
    );

    let mut seen = BTreeMap::new();
    results.iter().flatten().flatten().for_each(|what| *seen.entry(what).or_insert(0) += 1);
    println!("schedules that met each fault, and each reason for an epoch: {seen:#?}");
    assert_eq!(
        seen.len(),
        Fault::VARIANTS.len() + REASONS.len() + 1 + features.len(),
        "the schedules no longer reach everything"
    );
}

#[test]
fn schedules_with_over_200_machines_keep_the_promises_and_finish() {
    let first = number("SKIP").unwrap_or(0);
    let usual = first..first + number("LARGE_SCHEDULES").unwrap_or(24);
    let seeds = number("SEED").map_or(usual, |seed| seed..seed + 1);
    let check = |seed| {
        let aftermath = play_on(200..=256, seed, None);
        if number("SEED").is_some() {
            println!("{}", aftermath.trace);
        }
        assert_eq!(aftermath.breaches, [], "SEED={seed}");
    };
    // Each takes up to 2 GB, so only a few are played at once.
    let few_threads = rayon::ThreadPoolBuilder::new().num_threads(rayon::current_num_threads().min(3));
    few_threads.build().unwrap().install(|| seeds.into_par_iter().for_each(check));
}

#[test]
fn a_seed_replays_exactly() {
    assert!(
        (0..50)
            .into_par_iter()
            .chain(BY_CLOCK..BY_CLOCK + 50)
            .all(|seed| play(seed, None) == play(seed, None))
    );
}

fn assert_caught(bug: Bug, promise: Promise) {
    let is_caught = |&seed: &u64| play(seed, Some(bug)).breaches.iter().any(|(broken, _)| *broken == promise);
    let caught = (0..200).into_par_iter().filter(is_caught).count();
    println!("{bug:?} broke {promise:?} in {caught} of 200 schedules");
    assert!(caught > 0);
}

#[test]
fn committing_before_the_sync_is_caught() {
    assert_caught(Bug::CommitBeforeSync, Promise::Durable);
}

#[test]
fn stepping_on_partial_input_is_caught() {
    assert_caught(Bug::StepOnPartialInput, Promise::WholeInput);
}

#[test]
fn believing_a_hint_is_caught() {
    assert_caught(Bug::BelieveHint, Promise::Durable);
}

#[test]
fn a_log_without_fencing_is_caught() {
    assert_caught(Bug::NoFencing, Promise::Durable);
}

fn assert_caught_by_clock(bug: Bug, promises: &[Promise]) {
    let breaches = (BY_CLOCK..BY_CLOCK + 200).into_par_iter().flat_map(|seed| play(seed, Some(bug)).breaches);
    let broken: BTreeSet<_> = breaches.map(|(promise, _)| promise).collect();
    assert!(promises.iter().all(|promise| broken.contains(promise)), "{bug:?} broke only {broken:?}");
}

#[test]
fn machines_that_disagree_on_a_window_s_end_are_caught() {
    assert_caught_by_clock(Bug::DisagreeOnEnd, &[Promise::SameSpikes, Promise::Durable]);
}

#[test]
fn going_on_with_the_old_model_after_a_change_is_caught() {
    let breaches = |seed| play(seed, Some(Bug::KeepOldModel)).breaches;
    assert!((CHANGES..CHANGES + 20).flat_map(breaches).any(|(promise, _)| promise == Promise::SameSpikes));
}

#[test]
fn handing_neurons_over_without_their_spikes_in_flight_is_caught() {
    assert_caught_by_clock(Bug::ForgetTail, &[Promise::WholeInput]);
}

#[test]
fn joining_neurons_without_the_spikes_on_their_way_is_caught() {
    assert_caught_by_clock(Bug::ForgetAtJoin, &[Promise::WholeInput]);
}

#[test]
fn giving_the_output_from_before_a_handover_twice_is_caught() {
    assert_caught_by_clock(Bug::RepeatCarriedOutput, &[Promise::SameSpikes]);
}

#[test]
fn names_without_the_identity_of_their_run_are_caught() {
    let breaches = |seed| play(seed, Some(Bug::SharedNames)).breaches;
    assert!(
        (REPLACEMENTS..REPLACEMENTS + 200).flat_map(breaches).any(|(promise, _)| promise == Promise::Durable)
    );
}
