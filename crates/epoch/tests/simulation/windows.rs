//! Windows that follow the clock, and plans that change at their ends. All times are simulated.

use std::rc::Rc;
use std::time::Duration;

use ranvier_epoch::{Ending, Interrupt, Settings, Timing, WindowLength};
use ranvier_model::Step;
use tokio::time::sleep;

use crate::machines::{Fate, NoRoom};
use crate::medium::Weather;
use crate::recovery::{CLUSTER, SECOND, recovery, running, settings, sizes};
use crate::world::{Bug, Physics, World, scenario, simulate};

/// Ranks take 100 to 300 steps a second.
const QUICK: Physics = Physics { until: 8000, tick: Duration::from_millis(10), build: SECOND, ..CLUSTER };

fn by_clock(machines: usize) -> Settings {
    let window = WindowLength { steps: None, time: Some(SECOND) };
    Settings { window, until: QUICK.until, ..settings(machines) }
}

/// The time between the commits after the one that has reached `step`.
pub async fn gaps_after(world: &World, step: Step) -> Vec<Duration> {
    let history = world.history().await;
    let commits = history.commits().iter().filter(|commit| commit.end() >= step);
    let times_ms: Vec<_> = commits.map(|commit| Timing::of(commit).unix_ms).collect();
    times_ms.windows(2).map(|pair| Duration::from_millis(pair[1] - pair[0])).collect()
}

/// Runs to the end, and gives the time that the ranks took for their steps after the first commit's.
async fn computing_time(world: &Rc<World>, settings: &Settings) -> Duration {
    (0..settings.machines).for_each(|_| _ = world.launch(settings));
    let has_reached = |step| move || world.auditor.furthest.get() >= step;
    assert!(world.within(60 * SECOND, has_reached(1)).await);
    let began = world.now();
    assert!(world.within(3600 * SECOND, has_reached(settings.until)).await);
    let took = world.now() - began;
    world.settle().await;
    took
}

#[test]
fn windows_last_about_a_second_in_one_epoch_however_the_speed_changes() {
    for machines in [1, 4] {
        scenario(QUICK, async |world| {
            let machines = running(world, &by_clock(machines)).await;
            for slowness in [1, 20, 1, 10, 3] {
                machines.iter().for_each(|machine| machine.slowness.set(slowness));
                sleep(7 * SECOND + SECOND / 3).await;
            }
            let gaps = gaps_after(world, 0).await;
            let usual = gaps.iter().filter(|gap| (SECOND * 3 / 4..SECOND * 3 / 2).contains(*gap));
            assert!(gaps.len() >= 24 && 4 * usual.count() > 3 * gaps.len(), "{gaps:?}");
            assert!(gaps.iter().all(|&gap| gap < 4 * SECOND), "{gaps:?}");
            assert_eq!(sizes(world).await.len(), 1);
        });
    }
}

#[test]
fn a_slow_store_makes_windows_longer_and_the_run_no_slower() {
    for machines in [1, 4] {
        let time_with = |settings: Settings, part_time| {
            let aftermath = simulate(1, QUICK, None, async |world| {
                world.medium.disk().weather.part_time = part_time;
                (computing_time(world, &settings).await, gaps_after(world, 0).await, sizes(world).await)
            });
            assert_eq!(aftermath.breaches, []);
            aftermath.value.unwrap()
        };
        let one_window = Settings { window: WindowLength::fixed(QUICK.until), ..by_clock(machines) };
        let (unsaved, ..) = time_with(one_window, Duration::ZERO);
        for part_time in [Duration::ZERO, 5 * SECOND] {
            let (took, gaps, sizes) = time_with(by_clock(machines), part_time);
            assert!(took < unsaved.mul_f64(1.03), "{took:?} against {unsaved:?}");
            let but_the_last = &gaps[..gaps.len() - 1];
            assert!(
                but_the_last.iter().all(|gap| (part_time..part_time + 2 * SECOND).contains(gap)),
                "{gaps:?}"
            );
            assert!(but_the_last.len() >= 2 && sizes == [machines]);
        }
    }
}

#[test]
fn ranks_stand_still_once_a_machine_holds_a_few_parts_that_the_store_does_not_take() {
    scenario(QUICK, async |world| {
        running(world, &Settings { part_bytes: 1000, ..by_clock(1) }).await;
        world.medium.disk().weather.part_time = 3600 * SECOND;
        sleep(10 * SECOND).await;
        let furthest = world.auditor.furthest.get();
        sleep(10 * SECOND).await;
        assert!(furthest == world.auditor.furthest.get() && furthest < world.committed() + 1000);
        world.medium.disk().weather.part_time = Duration::ZERO;
        world.settle().await;
    });
}

#[test]
fn a_state_that_is_still_waiting_at_the_last_step_gives_way_to_the_last() {
    for machines in [1, 3] {
        scenario(Physics { until: 40, tick: SECOND / 8, ..QUICK }, async |world| {
            world.medium.disk().weather.part_time = 10 * SECOND;
            let settings = Settings { part_bytes: 10, until: 40, ..by_clock(machines) };
            let machines = Vec::from_iter((0..machines).map(|_| world.launch(&settings)));
            world.settle().await;
            assert!(machines.iter().all(|it| it.state_needed_from.get().1 > 0), "there were two windows");
            assert_eq!((world.history().await.commits().len(), sizes(world).await.len()), (1, 1));
        });
    }
}

#[test]
fn dear_saves_are_far_apart_from_the_start_and_from_the_end() {
    scenario(QUICK, async |world| {
        let window = by_clock(1).window.with_saves_that_cost(SECOND * 2 / 5);
        let took = computing_time(world, &Settings { window, ..by_clock(1) }).await;
        let gaps = gaps_after(world, 0).await;
        assert!(!gaps.is_empty() && gaps.iter().all(|&gap| gap > 9 * SECOND), "{gaps:?}");
        assert!(took - gaps.iter().sum::<Duration>() > 9 * SECOND, "{gaps:?} in {took:?}");
    });
}

#[test]
fn a_large_state_is_on_its_way_for_a_fifth_of_the_time_once_a_save_has_been_timed() {
    scenario(Physics { until: 20_000, ..QUICK }, async |world| {
        world.medium.disk().weather.part_time = 2 * SECOND;
        let window = by_clock(3).window.with_saves_that_take(SECOND);
        computing_time(world, &Settings { window, until: 20_000, ..by_clock(3) }).await;
        let gaps = gaps_after(world, 0).await;
        assert!(gaps.len() > 2 && gaps.iter().all(|gap| (8 * SECOND..22 * SECOND).contains(gap)), "{gaps:?}");
    });
}

#[test]
fn no_window_lasts_over_100_s_for_each_gb_of_a_machines_state_not_even_the_last() {
    // Without the bound, saves of 3 s would be 15 s apart, and the last window could be twice as long.
    for until in (5500..=8000).step_by(250) {
        scenario(QUICK, async |world| {
            world.medium.disk().weather.part_time = 3 * SECOND;
            let network = &world.experiment.network;
            let each = vec![1e8 / f64::from(network.neuron_count()); network.populations.len()];
            let window = by_clock(1).window.with_saves_that_take(2 * SECOND);
            computing_time(world, &Settings { window, until, state_bytes_each: Some(each), ..by_clock(1) })
                .await;
            let gaps = gaps_after(world, 0).await;
            // A window is not ended if the run would be over before its save is.
            assert!(!gaps.is_empty() && gaps.iter().all(|&gap| gap < 14 * SECOND), "{until}: {gaps:?}");
        });
    }
}

#[test]
fn a_rank_that_depends_on_no_other_stays_a_few_seconds_ahead_of_the_slowest() {
    scenario(QUICK, async |world| {
        // With more machines than neurons, some have nothing to wait for.
        let machines = running(
            world,
            &Settings { timeouts: ranvier_epoch::Timeouts::all(1000 * SECOND), ..by_clock(48) },
        )
        .await;
        let steps_a_second = world.pass(1000).await.div_duration_f64(SECOND).recip() * 1000.0;
        let before = world.committed();
        machines[1..].iter().for_each(|machine| machine.set_paused(true));
        sleep(60 * SECOND).await;
        assert!(f64::from(world.auditor.furthest.get() - before) < 12.0 * steps_a_second);
    });
}

#[test]
fn a_stop_commits_what_was_computed_before_it() {
    scenario(QUICK, async |world| {
        let settings = Settings {
            window: WindowLength { time: Some(60 * SECOND), ..by_clock(3).window },
            ..by_clock(3)
        };
        let machines: Vec<_> = (0..3).map(|_| world.launch(&settings)).collect();
        sleep(5 * SECOND).await;
        let (furthest, began) = (world.auditor.furthest.get(), world.now());
        machines.iter().for_each(|machine| machine.interrupt(Interrupt::Stop));
        world.settle().await;
        assert!(machines.iter().all(|machine| machine.outcome().ending == Ending::Stopped));
        assert!(furthest > 0 && world.committed() >= furthest && world.now() - began < 2 * SECOND);
    });
}

#[test]
fn a_stop_just_before_a_handover_commits_the_window_that_ends_there() {
    for leaver in [0, 1] {
        scenario(QUICK, async |world| {
            let machines = running(world, &by_clock(2)).await;
            world.medium.disk().weather.handover_late_ms = Some(200);
            world.launch(&by_clock(2));
            assert!(world.within(600 * SECOND, || world.medium.disk().handover_attempts > 0).await);
            machines[leaver].interrupt(Interrupt::Stop);
            assert!(world.within(20 * SECOND, || !machines[leaver].is_alive()).await);
            let handover = &world.epochs().await[1];
            assert!(handover.handover.is_some());
            assert!(machines[leaver].outcome().log.committed() >= handover.start);
        });
    }
}

#[test]
fn machines_that_stop_together_all_name_the_last_commit() {
    for moment in 0..20 {
        scenario(QUICK, async |world| {
            let machines = running(world, &by_clock(4)).await;
            sleep(moment * SECOND / 20).await;
            machines.iter().for_each(|machine| machine.interrupt(Interrupt::Stop));
            world.settle().await;
            assert!(machines.iter().all(|machine| machine.outcome().log.committed() == world.committed()));
        });
    }
}

#[test]
fn machines_that_admit_to_different_ends_commit_nothing_of_that_and_only_lose_an_epoch() {
    let aftermath = simulate(1, QUICK, Some(Bug::EndElsewhere), async |world| {
        running(world, &by_clock(2)).await;
        world.epochs().await.into_iter().map(|epoch| (epoch.start, epoch.metadata.reason)).collect::<Vec<_>>()
    });
    assert_eq!(aftermath.breaches, []);
    assert_eq!(aftermath.value.unwrap()[1..], [(0, "machines disagreed on a window's end".to_owned())]);
}

/// A whole run, with two reasons to move neurons: a machine joins, and then another becomes slow.
async fn join_and_slow_down(world: &Rc<World>, settings: &Settings) {
    let machines = running(world, settings).await;
    world.launch(settings);
    world.pass(2000).await;
    machines[1].neuron_step_s.set(0.004);
    world.settle().await;
}

#[test]
fn a_join_and_a_new_plan_compute_no_step_twice_and_read_no_state() {
    for window in [by_clock(2).window, WindowLength::fixed(100)] {
        scenario(QUICK, async |world| {
            let settings = Settings { window, replan: true, ..by_clock(2) };
            join_and_slow_down(world, &settings).await;

            let epochs = world.epochs().await;
            assert!(epochs.len() >= 3 && epochs[1..].iter().all(|epoch| epoch.handover.is_some()));
            let all = u64::from(QUICK.until * world.experiment.network.neuron_count());
            assert_eq!((world.auditor.neuron_steps.get(), world.medium.disk().state_reads), (all, 0));
        });
    }
}

#[test]
fn nor_does_a_machine_that_takes_its_place_back_from_a_spare() {
    scenario(QUICK, async |world| {
        let machines = running(world, &by_clock(2)).await;
        let spare = world.launch(&Settings { spare: true, ..by_clock(2) });
        sleep(SECOND).await;
        machines[1].end(Fate::Vanished);
        recovery(world).await;
        let state_reads = world.medium.disk().state_reads;
        world.launch(&by_clock(2));
        world.pass(QUICK.until / 2).await;
        spare.end(Fate::Vanished);
        world.settle().await;

        let epochs = world.epochs().await;
        assert!(epochs.len() == 3 && epochs[2].handover.is_some());
        assert_eq!(world.medium.disk().state_reads, state_reads);
    });
}

#[test]
fn a_change_without_room_for_a_handover_goes_through_the_store_and_computes_no_step_twice() {
    for window in [by_clock(2).window, WindowLength::fixed(100)] {
        scenario(QUICK, async |world| {
            let handover_memory = Some(std::sync::Arc::new(NoRoom) as _);
            let settings = Settings { window, replan: true, handover_memory, ..by_clock(2) };
            join_and_slow_down(world, &settings).await;

            let epochs = world.epochs().await;
            assert!(epochs.len() >= 2 && epochs.iter().all(|epoch| epoch.handover.is_none()));
            let all = u64::from(QUICK.until * world.experiment.network.neuron_count());
            assert_eq!(world.auditor.neuron_steps.get(), all);
        });
    }
}

#[test]
fn commits_come_every_second_again_after_outages_that_were_longer_than_the_rest_of_the_run() {
    for (machines, outages) in [(1, 1), (1, 2), (3, 1), (3, 2)] {
        scenario(QUICK, async |world| {
            running(world, &by_clock(machines)).await;
            let (usual, mut before) = (world.medium.disk().weather.clone(), 0);
            for outage in 1..=outages {
                world.pass(world.committed()).await;
                // The next window has been asked for.
                world.medium.disk().weather.part_time = 2 * SECOND;
                sleep(3 * SECOND / 2).await;
                world.medium.disk().weather = Weather { is_full: true, ..usual.clone() };
                world
                    .within(120 * SECOND, || {
                        world.auditor.furthest.get() > outage * 3 * QUICK.until / (4 * outages)
                    })
                    .await;
                world.medium.disk().weather = usual.clone();
                before = world.committed();
            }
            world.settle().await;
            let gaps = gaps_after(world, before + 1).await;
            assert!(gaps.len() > 2 && gaps.iter().all(|&gap| gap < 3 * SECOND), "{gaps:?}");
        });
    }
}

/// The newcomer falls silent while the leader cannot know whether its record is in the log.
#[test]
fn ranks_do_not_pass_the_step_of_a_handover_whose_record_may_still_arrive() {
    scenario(QUICK, async |world| {
        running(world, &by_clock(2)).await;
        world.medium.disk().weather.handover_late_ms = Some(20_000);
        let newcomer = world.launch(&by_clock(2));
        assert!(world.within(600 * SECOND, || world.medium.disk().handover_attempts > 0).await);
        world.medium.disk().weather.part_time = 30 * SECOND;
        newcomer.set_paused(true);
        sleep(12 * SECOND).await;
        newcomer.set_paused(false);
        sleep(12 * SECOND).await;
        world.medium.disk().weather = Weather::default();
        assert!(world.within(600 * SECOND, || world.committed() == QUICK.until).await);
    });
}

#[test]
fn after_a_loss_the_survivors_fetch_only_the_state_of_the_machine_that_was_lost() {
    scenario(QUICK, async |world| {
        running(world, &Settings { kept_state_bytes: 1 << 20, ..by_clock(2) }).await[1].end(Fate::Vanished);
        recovery(world).await;
        assert_eq!(world.medium.disk().state_reads, 1);
    });
}

/// With a rate limit windows also end at fixed steps, so a change can be decided while a later end is agreed already.
/// Ranks that have slowed down since then propose an earlier one.
#[test]
fn a_spare_is_relieved_however_the_speed_changes_while_the_end_of_its_last_window_is_agreed() {
    for (seed, has_room) in (0..32).flat_map(|seed| [(seed, true), (seed, false)]) {
        let aftermath = simulate(seed, Physics { store_latency_ms: 200, ..QUICK }, None, async |world| {
            let window = WindowLength { steps: Some(100), ..by_clock(2).window };
            let mut settings = Settings { window, ..by_clock(2) };
            if !has_room {
                settings.handover_memory = Some(std::sync::Arc::new(NoRoom));
            }
            let machines = running(world, &settings).await;
            world.launch(&Settings { spare: true, ..settings.clone() });
            machines[1].end(Fate::Vanished);
            recovery(world).await;
            world.medium.disk().weather.part_time = SECOND * (seed as u32 % 4) / 2;
            let newcomer = world.launch(&settings);
            for _ in 0..60 {
                let slowness = [1, 20][world.rng.borrow_mut().usize(..2)];
                world.machines.borrow().iter().for_each(|machine| machine.slowness.set(slowness));
                sleep(SECOND / 2).await;
            }
            let committed = world.committed();
            assert!(world.within(600 * SECOND, || world.committed() > committed).await, "seed {seed} hangs");
            world.epochs().await.pop().unwrap().members.iter().any(|it| it.process == newcomer.process)
        });
        assert_eq!((aftermath.breaches, aftermath.value), (vec![], Some(true)), "seed {seed}");
    }
}

#[test]
fn a_run_gets_ahead_although_each_job_is_killed_before_its_window_would_end() {
    for machines in [1, 3] {
        scenario(Physics { until: 100_000, ..QUICK }, async |world| {
            let window = WindowLength { steps: None, time: Some(100 * SECOND) };
            for _ in 0..2 {
                (0..machines).for_each(|_| {
                    _ = world.launch(&Settings { window, until: 100_000, ..by_clock(machines) })
                });
                sleep(40 * SECOND).await;
                world.alive().iter().for_each(|machine| machine.end(Fate::Killed));
            }
            assert!(world.committed() > world.auditor.furthest.get() / 4);
        });
    }
}

#[test]
fn a_first_job_that_knows_its_time_limit_commits_once_and_shortly_before_it() {
    for machines in [1, 3] {
        scenario(Physics { until: 1_000_000, ..QUICK }, async |world| {
            let window = WindowLength { steps: None, time: Some(100 * SECOND) };
            let killed_at = Some(tokio::time::Instant::now() + 90 * SECOND);
            let settings = Settings { window, killed_at, until: 1_000_000, ..by_clock(machines) };
            (0..machines).for_each(|_| _ = world.launch(&settings));
            // Such a window stands for a save of 20 s.
            sleep(25 * SECOND).await;
            assert_eq!(world.committed(), 0);
            sleep(20 * SECOND).await;
            let committed = world.committed();
            sleep(45 * SECOND).await;
            world.alive().iter().for_each(|machine| machine.end(Fate::Killed));
            assert!(committed > world.auditor.furthest.get() / 4 && world.committed() == committed);
        });
    }
}

#[test]
fn and_each_job_after_the_first_commits_a_good_part_of_its_steps() {
    for machines in [1, 3] {
        scenario(Physics { until: 1_000_000, ..QUICK }, async |world| {
            let window = WindowLength { steps: None, time: Some(100 * SECOND) };
            let settings = Settings { window, until: 1_000_000, ..by_clock(machines) };
            for job in 0..4 {
                let before = world.committed();
                let launched = Vec::from_iter((0..machines).map(|_| world.launch(&settings)));
                sleep(40 * SECOND).await;
                launched.iter().for_each(|machine| machine.end(Fate::Killed));
                let taken = launched.iter().map(|machine| machine.reached.get().1).max().unwrap() - before;
                assert!(job == 0 || world.committed() - before > taken / 4, "job {job}");
            }
        });
    }
}
