//! Faults that strike only large calls on the store, or the middle of a large part. All times are simulated.

use std::rc::Rc;

use ranvier_epoch::{Epoch, Member, Settings};
use ranvier_plan::Options;
use rayon::prelude::*;
use tokio::time::sleep;

use crate::lopsided::{handicap, handicap_one_meanwhile, play_all};
use crate::machines::{Fate, Machine};
use crate::medium::Handicap;
use crate::recovery::{CLUSTER, SECOND, running, settings, sizes};
use crate::world::{Physics, World, scenario, simulate};

const OF_WRITES: [Handicap; 2] = [Handicap::LargestWrite(100_000), Handicap::LargestCall(100_000)];
const OF_READS: [Handicap; 2] = [Handicap::LargestRead(100_000), Handicap::CannotReadBytes(150_000, 150_001)];

/// Starts a run whose state has parts of several 100 kB, and keeps none of them in memory.
async fn running_with_ballast(world: &Rc<World>, settings: Settings) -> Vec<Rc<Machine>> {
    world.ballast_bytes.set(64 << 10);
    running(world, &Settings { kept_state_bytes: 0, ..settings }).await
}

async fn commits_within(world: &World, limit_s: u32) -> bool {
    sleep(5 * SECOND).await;
    let committed = world.committed();
    world.within(limit_s * SECOND, || world.committed() > committed).await
}

#[test]
fn a_machine_that_computes_alone_is_left_out_for_as_long_as_its_large_writes_fail() {
    for fault in OF_WRITES {
        scenario(CLUSTER, async |world| {
            running_with_ballast(world, Settings { plan: Options::default(), ..settings(8) }).await;
            let worker = world.epochs().await[0].workers().next().unwrap().process.pid;
            handicap(world, &world.machine(worker as usize), fault);
            assert!(commits_within(world, 70).await, "it waits for {fault:?}");
            sleep(20 * SECOND).await;
            assert_eq!(sizes(world).await, [8, 7]);
            world.medium.disk().weather.handicaps.clear();
            sleep(15 * SECOND).await;
            assert_eq!(sizes(world).await, [8, 7, 8]);
        });
    }
}

#[test]
fn so_are_most_machines_whether_one_of_them_leads_or_not() {
    for (fault, victims) in OF_WRITES.into_iter().flat_map(|it| [(it, 0..2), (it, 1..3)]) {
        scenario(CLUSTER, async |world| {
            let machines = running_with_ballast(world, settings(3)).await;
            machines[victims.clone()].iter().for_each(|it| handicap(world, it, fault));
            assert!(commits_within(world, 150).await, "it waits for {fault:?} on {victims:?}");
        });
    }
}

#[test]
fn so_is_one_that_can_read_only_small_pieces_of_a_part_or_not_one_byte_far_inside() {
    for (fault, victim) in OF_READS.into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        scenario(CLUSTER, async |world| {
            let machines = running_with_ballast(world, settings(3)).await;
            handicap(world, &machines[victim], fault);
            machines[2].end(Fate::Killed);
            assert!(commits_within(world, 40).await, "it waits for {fault:?} on {victim}");
        });
    }
}

/// Under the automatic placement most machines are idle, and have no transfer of their own that could fail.
#[test]
fn such_a_fault_of_all_machines_evicts_and_deposes_nobody() {
    let idle = Settings { plan: Options::default(), ..settings(8) };
    for fault in OF_WRITES.into_iter().chain(OF_READS) {
        for (settings, lasting_s) in [(&idle, 41), (&idle, 300), (&settings(3), 53), (&settings(3), 300)] {
            scenario(CLUSTER, async |world| {
                let machines = running_with_ballast(world, settings.clone()).await;
                let mut epochs = world.history().await.epochs().len();
                machines.iter().for_each(|machine| handicap(world, machine, fault));
                if OF_READS.contains(&fault) {
                    let worker = world.epochs().await[0].workers().next().unwrap().process.pid;
                    world.machine(worker as usize).lose_a_rank(SECOND);
                    epochs += 1;
                }
                sleep(lasting_s * SECOND).await;
                world.medium.disk().weather.handicaps.clear();
                assert!(commits_within(world, 300).await);
                sleep(10 * SECOND).await;
                assert_eq!(world.history().await.epochs().len(), epochs, "{fault:?} for {lasting_s} s");
            });
        }
    }
}

/// Its machines pause their parts at different times, so one can be far behind the others.
#[test]
fn nor_does_a_store_that_turns_very_slow_for_all() {
    (1..=16).into_par_iter().for_each(|seed| {
        let aftermath = simulate(seed, Physics { tick: SECOND / 4, ..CLUSTER }, None, async |world| {
            running_with_ballast(world, Settings { part_bytes: 256 << 10, ..settings(4) }).await;
            world.medium.disk().weather.latency_ms = 12_000;
            sleep(400 * SECOND).await;
            sizes(world).await
        });
        assert_eq!((aftermath.value, aftermath.breaches), (Some(vec![4]), vec![]), "{seed}");
    });
}

/// Its link is wide enough for its parts, but not for the other's self-test within the time that a self-test has.
#[test]
fn a_leader_on_a_narrow_link_outlasts_a_machine_whose_large_writes_fail() {
    scenario(CLUSTER, async |world| {
        let machines = running_with_ballast(world, Settings { part_bytes: 256 << 10, ..settings(3) }).await;
        world.medium.disk().weather.narrow_links.insert(machines[0].process.id, 30_000);
        handicap(world, &machines[1], Handicap::LargestWrite(200_000));
        sleep(100 * SECOND).await;
        assert_eq!(sizes(world).await, [3, 2]);
        world.medium.disk().weather.handicaps.clear();
        sleep(100 * SECOND).await;
        assert_eq!(sizes(world).await, [3, 2, 3]);
    });
}

#[test]
fn a_machine_that_was_left_out_comes_back_even_if_its_link_has_become_narrow() {
    scenario(Physics { tick: SECOND / 4, ..CLUSTER }, async |world| {
        let machines = running_with_ballast(world, Settings { part_bytes: 256 << 10, ..settings(3) }).await;
        handicap(world, &machines[1], Handicap::LargestWrite(200_000));
        sleep(60 * SECOND).await;
        assert_eq!(sizes(world).await, [3, 2]);
        world.medium.disk().weather.narrow_links.insert(machines[1].process.id, 30_000);
        world.medium.disk().weather.handicaps.clear();
        sleep(60 * SECOND).await;
        assert_eq!(sizes(world).await, [3, 2, 3]);
    });
}

/// Leaves the disk room for so many `tenths` of another state.
async fn leave_room_for(world: &World, tenths: usize) {
    let history = world.history().await;
    let parts = history.commits().last().unwrap().state.shares.iter().flatten();
    let state_bytes: u64 = parts.map(|part| part.bytes).sum();
    world.medium.disk().weather.most_bytes = Some(state_bytes as usize * (10 + tenths) / 10);
}

#[test]
fn a_disk_with_room_for_the_parts_of_only_some_machines_evicts_nobody() {
    for (machines, tenths) in [(2, 6), (3, 7), (3, 9), (5, 7)] {
        scenario(CLUSTER, async |world| {
            running_with_ballast(world, settings(machines)).await;
            leave_room_for(world, tenths).await;
            sleep(10 * SECOND).await;
            assert!(!commits_within(world, 200).await);
            world.medium.disk().weather.most_bytes = None;
            sleep(20 * SECOND).await;
            assert!(commits_within(world, 300).await);
            assert_eq!(sizes(world).await, [machines], "with room for {tenths} tenths of a state");
        });
    }
}

#[test]
fn a_quota_of_its_own_still_gets_a_machine_left_out() {
    for victim in [0, 1] {
        scenario(CLUSTER, async |world| {
            let machines = running_with_ballast(world, settings(3)).await;
            handicap(world, &machines[victim], Handicap::Quota(100_000));
            assert!(commits_within(world, 40).await, "it waits for {victim}");
        });
    }
}

#[test]
fn so_it_does_on_a_very_narrow_link() {
    scenario(CLUSTER, async |world| {
        let machines = running_with_ballast(world, Settings { part_bytes: 256 << 10, ..settings(3) }).await;
        world.medium.disk().weather.narrow_links.insert(machines[1].process.id, 15_000);
        handicap(world, &machines[1], Handicap::Quota(100_000));
        sleep(10 * SECOND).await;
        assert!(commits_within(world, 300).await, "the others wait");
    });
}

#[test]
fn so_it_does_on_a_store_that_is_slow_for_all_or_that_compresses() {
    for (latency_ms, compresses) in [(20, true), (700, false), (1500, false), (3000, false)] {
        scenario(CLUSTER, async |world| {
            let machines = running_with_ballast(world, settings(3)).await;
            world.medium.disk().weather.latency_ms = latency_ms;
            world.medium.disk().weather.compresses = compresses;
            handicap(world, &machines[1], Handicap::Quota(100_000));
            sleep(30 * SECOND).await;
            assert!(commits_within(world, 300).await, "the others wait, with calls of {latency_ms} ms");
        });
    }
}

#[test]
fn and_within_a_minute_on_such_a_store() {
    scenario(CLUSTER, async |world| {
        let machines = running_with_ballast(world, settings(3)).await;
        world.medium.disk().weather.latency_ms = 3000;
        handicap(world, &machines[1], Handicap::Quota(100_000));
        sleep(20 * SECOND).await;
        assert!(commits_within(world, 40).await, "the others still wait");
    });
}

#[test]
fn so_it_does_whoever_leads_and_whose_links_are_narrow_and_it_comes_back_once_it_has_room() {
    for (victim, narrow) in [(0, 0..1), (0, 1..3), (0, 0..3), (1, 0..1), (1, 1..2), (1, 0..3)] {
        scenario(Physics { tick: SECOND / 4, ..CLUSTER }, async |world| {
            let machines =
                running_with_ballast(world, Settings { part_bytes: 256 << 10, ..settings(3) }).await;
            let links = machines[narrow.clone()].iter().map(|it| (it.process.id, 15_000));
            world.medium.disk().weather.narrow_links.extend(links);
            handicap(world, &machines[victim], Handicap::Quota(150_000));
            sleep(30 * SECOND).await;
            assert!(commits_within(world, 300).await, "it waits for {victim}, with {narrow:?} narrow");
            let has_victim = |it: &Epoch| it.members.iter().any(|it| it.process == machines[victim].process);
            let epochs = world.epochs().await;
            assert!(epochs[1].members.len() == 2 && !epochs[1..].iter().any(has_victim));
            world.medium.disk().weather.handicaps.clear();
            sleep(120 * SECOND).await;
            let is_back = world.epochs().await[epochs.len()..].iter().any(has_victim);
            assert!(is_back, "{victim} stays out, with {narrow:?} narrow");
            // A machine on a narrow link may be left out, but only in favour of one on a wide link.
            let is_wide = |it: &Member| machines[narrow.clone()].iter().all(|own| own.process != it.process);
            for epoch in world.epochs().await[2..].iter().filter(|it| it.members.len() < 3) {
                assert!(
                    epoch.members.iter().any(is_wide),
                    "{}, with {narrow:?} narrow",
                    epoch.metadata.reason
                );
            }
        });
    }
}

#[test]
fn on_equally_narrow_links_no_survivor_is_left_out_for_having_more_to_save() {
    (1..=24).into_par_iter().for_each(|seed| {
        let aftermath = simulate(seed, Physics { tick: SECOND / 4, ..CLUSTER }, None, async |world| {
            let machines =
                running_with_ballast(world, Settings { part_bytes: 256 << 10, ..settings(3) }).await;
            let links = machines.iter().map(|it| (it.process.id, 15_000));
            world.medium.disk().weather.narrow_links.extend(links);
            sleep(60 * SECOND).await;
            machines[0].end(Fate::Killed);
            sleep(200 * SECOND).await;
            sizes(world).await
        });
        assert_eq!((aftermath.value, aftermath.breaches), (Some(vec![3, 2]), vec![]), "{seed}");
    });
}

#[test]
fn a_disk_that_is_full_for_all_evicts_nobody_for_a_narrow_link() {
    for (tenths, narrow) in [5, 7, 9].into_iter().flat_map(|it| [(it, 0..1), (it, 1..2), (it, 0..3)]) {
        scenario(CLUSTER, async |world| {
            let machines = running_with_ballast(world, settings(3)).await;
            leave_room_for(world, tenths).await;
            let links = machines[narrow.clone()].iter().map(|it| (it.process.id, 30_000));
            world.medium.disk().weather.narrow_links.extend(links);
            sleep(30 * SECOND).await;
            assert!(!commits_within(world, 300).await);
            assert_eq!(sizes(world).await, [3], "with room for {tenths} tenths, and {narrow:?} narrow");
        });
    }
}

#[test]
fn nor_for_calls_that_are_slow() {
    for (tenths, latency_ms) in [5, 7, 9].into_iter().flat_map(|it| [(it, 700), (it, 1500), (it, 3000)]) {
        scenario(CLUSTER, async |world| {
            running_with_ballast(world, settings(3)).await;
            leave_room_for(world, tenths).await;
            world.medium.disk().weather.latency_ms = latency_ms;
            sleep(400 * SECOND).await;
            assert_eq!(
                sizes(world).await,
                [3],
                "with room for {tenths} tenths, and calls of {latency_ms} ms"
            );
        });
    }
}

#[test]
fn schedules_with_such_faults_keep_the_promises_and_finish() {
    play_all(550_000_000, async |story| {
        story.world.ballast_bytes.set(8 << 10);
        for _ in 0..story.rng.usize(1..=3) {
            let at = story.rng.usize(17_000..40_000);
            let faults = [
                Handicap::LargestWrite(at),
                Handicap::LargestRead(at),
                Handicap::LargestCall(at),
                Handicap::CannotReadBytes(at as u64, at as u64 + 1),
            ];
            let fault = faults[story.rng.usize(..faults.len())];
            handicap_one_meanwhile(story, fault);
        }
    });
}

#[test]
fn so_do_schedules_with_quotas() {
    play_all(560_000_000, async |story| {
        story.world.ballast_bytes.set(8 << 10);
        for _ in 0..story.rng.usize(1..=3) {
            let room = story.rng.usize(17_000..80_000);
            handicap_one_meanwhile(story, Handicap::Quota(room));
        }
    });
}
