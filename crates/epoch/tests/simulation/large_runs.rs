//! What a commit costs among many machines, and what overload does to them. All times are simulated.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use ranvier_epoch::{Ending, Epoch, Error, Interrupt, Settings, WindowLength};
use rayon::prelude::*;
use serde_json::Value;
use tokio::time::sleep;

use crate::machines::{Fate, Machine};
use crate::recovery::{CLUSTER, SECOND, recovery, running, settings, sizes};
use crate::schedule::{
    BY_CLOCK, CHANGES, DRIFT, RARE_COMMITS, REPLACEMENTS, SHORT_WINDOWS, Story, play_with,
};
use crate::seeded::{assert_no_breaches, seeds};
use crate::world::{Physics, World, scenario};

const QUICK: Physics = Physics { build: Duration::from_millis(500), ..CLUSTER };

/// Lets a machine's protocol run for only a moment in each `period`, for so long. Its ranks go on.
pub fn starve(world: &Rc<World>, machine: &Rc<Machine>, period: Duration, lasting: Duration) {
    let (machine, clock, end) = (machine.clone(), world.clone(), world.now() + lasting);
    world.spawn(async move {
        while clock.now() < end {
            machine.set_lagging(true);
            sleep(period).await;
            machine.set_lagging(false);
            sleep(Duration::from_millis(1)).await;
        }
    });
}

/// The factor that the leader has announced.
pub async fn slowdown(world: &World) -> Option<u64> {
    let name = format!("{:016x}", world.epochs().await.pop().unwrap().metadata.leader.id);
    let heartbeat: Option<Value> = world.medium.store(0).heartbeat(world.run(), &name).await.unwrap();
    heartbeat.unwrap()["slowdown"].as_u64()
}

async fn reasons(world: &World) -> Vec<String> {
    world.epochs().await.into_iter().map(|epoch| epoch.metadata.reason).collect()
}

#[test]
fn a_commit_costs_each_of_120_machines_no_more_than_each_of_30_and_leaves_one_file_of_spikes() {
    const COMMITS: usize = 8;
    let mut costs = Vec::new();
    for count in [30, 120] {
        scenario(QUICK, async |world| {
            let machines = running(world, &settings(count)).await;
            world.pass(world.committed()).await;
            world.medium.disk().reads.clear();
            for _ in 0..COMMITS {
                world.pass(world.committed()).await;
            }
            let commits = world.history().await.commits().len();
            let disk = world.medium.disk();
            let reads = || machines[1..].iter().map(|it| disk.reads[&it.process.id]);
            let calls = machines.iter().map(|it| disk.reads[&it.process.id].calls).sum::<usize>();
            costs.push((reads().map(|it| it.bytes).max().unwrap() / COMMITS, calls / count / COMMITS));
            assert!(disk.visible.keys().filter(|key| key.starts_with("spikes/")).count() <= commits + 1);
        });
    }
    println!("the bytes that a follower reads for a commit, and the reads of a machine: {costs:?}");
    assert!(costs[1].0 <= costs[0].0 * 5 / 4 && costs[1].0 < 8 << 10 && costs[1].1 <= costs[0].1 * 5 / 4);
}

#[test]
fn one_of_16_machines_creates_the_run_and_a_mark_that_was_left_behind_holds_none_up_for_long() {
    for is_marked in [false, true] {
        scenario(QUICK, async |world| {
            let count =
                |folder: &str| world.medium.disk().visible.keys().filter(|it| it.starts_with(folder)).count();
            if is_marked {
                assert!(world.medium.store(u64::MAX).mark_as_creator().await.unwrap());
            }
            (0..16).for_each(|_| _ = world.launch(&settings(16)));
            let most_headers = Cell::new(0);
            let has_begun = || {
                most_headers.update(|most| count("headers/").max(most));
                world.medium.log_records() > 1
            };
            assert!(world.within(if is_marked { 4 } else { 2 } * SECOND, has_begun).await);
            assert!(is_marked || most_headers.get() == 1, "{most_headers:?} machines have tried");
            world.pass(0).await;
            assert_eq!((sizes(world).await, count("headers/")), (vec![16], 1));
            assert!(!world.medium.store(u64::MAX).has_creator().await.unwrap());
        });
    }
}

#[test]
fn a_handover_among_40_machines_leaves_one_file_of_spikes() {
    scenario(QUICK, async |world| {
        let settings = Settings { window: WindowLength::by_clock(None), ..settings(40) };
        running(world, &settings).await;
        world.launch(&settings);
        recovery(world).await;
        let carried = world.epochs().await.remove(1).carried.expect("the join was a handover");
        assert_eq!(carried.spikes.len(), 1);
        let (commits, disk) = (world.history().await.commits().len(), world.medium.disk());
        assert!(disk.visible.keys().filter(|key| key.starts_with("spikes/")).count() <= commits + 2);
    });
}

#[test]
fn only_the_first_few_of_120_machines_list_the_log_when_they_resume() {
    for is_killed in [false, true] {
        scenario(QUICK, async |world| {
            for machine in running(world, &settings(120)).await {
                if is_killed { machine.end(Fate::Vanished) } else { machine.interrupt(Interrupt::Stop) }
            }
            world.settle().await;
            sleep(SECOND).await;
            world.medium.disk().log_listers.clear();
            (0..120).for_each(|_| _ = world.launch(&settings(120)));
            recovery(world).await;
            let listers = world.medium.disk().log_listers.len();
            assert!(listers <= 32, "{listers} have listed the log");
            assert_eq!(sizes(world).await.last(), Some(&120));
        });
    }
}

#[test]
fn all_machines_of_a_large_run_end_with_the_same_results_and_costs() {
    scenario(QUICK, async |world| {
        let machines = running(world, &Settings { until: 200, ..settings(20) }).await;
        world.settle().await;
        let (history, of_leader) = (world.history().await, machines[0].outcome().cost);
        for outcome in machines.iter().map(|it| it.outcome()) {
            assert_eq!(outcome.log, **history);
            let cost = outcome.cost;
            assert_eq!((cost.steps, cost.machines, cost.messages), (200, 20, of_leader.messages));
            assert!((cost.update_s - of_leader.update_s).abs() < 1e-9 && cost.update_s > 0.0);
        }
    });
}

#[test]
fn a_follower_that_is_interrupted_has_the_last_commit_or_says_that_it_lacks_it() {
    for is_store_away in [false, true] {
        scenario(QUICK, async |world| {
            let follower = running(world, &settings(20)).await.remove(1);
            world.pass(world.committed()).await;
            let committed = world.committed();
            sleep(SECOND / 4).await;
            world.medium.disk().weather.is_away = is_store_away;
            follower.interrupt(Interrupt::Abort);
            assert!(world.within(2 * SECOND, || !follower.is_alive()).await);
            world.medium.disk().weather.is_away = false;
            if is_store_away {
                assert!(matches!(*follower.result.borrow(), Some(Err(Error::Interrupted(Ending::Aborted)))));
                assert!(follower.has_warned("ms are committed"));
            } else {
                assert!(follower.outcome().log.committed() >= committed);
            }
        });
    }
}

#[test]
fn a_starved_leader_steps_down_and_evicts_nobody() {
    for period_ms in [300, 700, 1400] {
        scenario(QUICK, async |world| {
            let leader = running(world, &settings(100)).await.remove(0);
            starve(world, &leader, Duration::from_millis(period_ms), 60 * SECOND);
            assert!(recovery(world).await < 40 * SECOND);
            sleep(10 * SECOND).await;
            let expected = format!("{}, the leader, cannot keep up", leader.process);
            assert_eq!(reasons(world).await[1], expected, "with a period of {period_ms} ms");
            for epoch in world.epochs().await {
                assert_eq!(epoch.members.iter().filter(|it| it.process != leader.process).count(), 99);
            }
            // Its successor goes on without it only if it takes seconds to answer.
            assert!(period_ms > 1000 || sizes(world).await == [100, 100]);
        });
    }
}

#[test]
fn a_run_whose_machines_are_all_starved_goes_on_with_all_of_them_and_still_finds_a_loss() {
    scenario(QUICK, async |world| {
        let machines = running(world, &settings(40)).await;
        for (machine, period_ms) in machines.iter().zip((400..).step_by(10)) {
            starve(world, machine, Duration::from_millis(period_ms), 600 * SECOND);
        }
        for _ in 0..6 {
            assert!(world.pass(world.committed()).await < 30 * SECOND);
        }
        assert_eq!(sizes(world).await, [40]);
        machines[7].end(Fate::Vanished);
        assert!(recovery(world).await < 60 * SECOND);
        assert_eq!(sizes(world).await, [40, 39]);
    });
}

#[test]
fn a_run_slows_down_while_all_machines_are_starved_and_finds_a_loss_as_soon_as_ever_afterwards() {
    starve_all_machines(800);
}

#[test]
fn it_also_keeps_its_members_if_they_stall_for_over_a_second() {
    starve_all_machines(1200);
}

/// Each of 40 machines runs only for a moment in each period, the shortest of which is given.
fn starve_all_machines(least_period_ms: u64) {
    let mut members = Vec::new();
    scenario(QUICK, async |world| {
        let machines = running(world, &settings(40)).await;
        for (machine, period_ms) in machines.iter().zip((least_period_ms..).step_by(10)) {
            starve(world, machine, Duration::from_millis(period_ms), 40 * SECOND);
        }
        let mut most = None;
        for _ in 0..40 {
            sleep(SECOND).await;
            most = most.max(slowdown(world).await);
        }
        assert!(most >= Some(2), "the run has not slowed down");
        sleep(40 * SECOND).await;
        assert_eq!(slowdown(world).await, None);
        members = sizes(world).await;
        machines[7].end(Fate::Vanished);
        assert!(recovery(world).await < 10 * SECOND);
    });
    assert_eq!(members, [40], "the members have changed");
}

#[test]
fn machines_that_are_lost_together_cost_one_epoch_whose_reason_counts_them() {
    // The leader is machine 0.
    for (victims, fate) in [1..11, 0..10, 1..91, 0..90]
        .into_iter()
        .flat_map(|it| [(it.clone(), Fate::Killed), (it, Fate::Vanished)])
    {
        scenario(QUICK, async |world| {
            let machines = running(world, &settings(100)).await;
            // Their last hints are then of different rounds.
            for victim in &machines[victims.clone()] {
                victim.end(fate);
                sleep(SECOND / 5 / victims.len() as u32).await;
            }
            let took = recovery(world).await;
            println!("machines {victims:?} of 100 are {fate:?}: {took:.1?}");
            assert!(took < 10 * SECOND);
            assert_eq!(sizes(world).await, [100, 100 - victims.len()]);
            let reason = reasons(world).await.remove(1);
            assert!(reason.ends_with(&format!(", and {} more were lost", victims.len() - 1)), "{reason}");
        });
    }
}

#[test]
fn fault_schedules_of_every_family_keep_the_promises_if_two_machines_count_as_a_large_run() {
    const OWN_SEEDS: u64 = 40_000_000;
    for family in [0, SHORT_WINDOWS, BY_CLOCK, CHANGES, REPLACEMENTS, DRIFT, RARE_COMMITS] {
        assert_no_breaches(family + OWN_SEEDS, 300, |seed| {
            play_with(2..=5, seed, None, async |story| story.settings.large_run_machines = 2)
        });
    }
}

/// Starves whoever leads a few times, beside the schedule's own faults.
async fn starve_leaders(story: &mut Story) {
    story.settings.large_run_machines = 2;
    let (world, mut rng, timeouts) = (story.world.clone(), story.rng.fork(), story.settings.timeouts);
    story.remedies.push(story.world.spawn(async move {
        for _ in 0..rng.usize(1..4) {
            sleep(timeouts.store.mul_f64(rng.f64())).await;
            let log = world.medium.after_the_worst().summary().await.ok().flatten();
            let leader = log.and_then(|log| Some(Epoch::of(log.epoch()?).unwrap().metadata.leader));
            let lasting = timeouts.direct.mul_f64(8.0 * rng.f64());
            for machine in world.alive().iter().filter(|it| Some(&it.process) == leader.as_ref()) {
                starve(&world, machine, timeouts.direct.mul_f64(0.15 + 0.3 * rng.f64()), lasting);
            }
            sleep(lasting + timeouts.direct).await;
        }
    }));
}

#[test]
fn fault_schedules_in_which_leaders_are_starved_keep_the_promises_and_finish() {
    let has_stepped_down = |seed| {
        let aftermath = play_with(3..=8, seed, None, starve_leaders);
        assert_eq!(aftermath.breaches, [], "SKIP={} SCHEDULES=1", seed % BY_CLOCK);
        aftermath.value.unwrap().reasons.iter().any(|reason| reason.contains("cannot keep up"))
    };
    let all = Vec::from_iter(seeds(0, 300).chain(seeds(BY_CLOCK, 300)));
    let count = all.par_iter().filter(|&&seed| has_stepped_down(seed)).count();
    println!("a leader stepped down in {count} of {} schedules", all.len());
    assert!(count >= all.len() / 20);
}
