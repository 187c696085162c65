//! Stops on a slow store and in an overloaded run, and what a stop says when it gives up. All times are simulated.

use std::rc::Rc;
use std::time::Duration;

use ranvier_epoch::{Settings, WindowLength};
use tokio::time::sleep;

use crate::large_runs::{slowdown, starve};
use crate::lopsided::handicap;
use crate::machines::{Fate, Machine};
use crate::medium::Handicap;
use crate::recovery::{CLUSTER, SECOND, running, settings};
use crate::stops::Stop;
use crate::stops_with_losses::{ENDLESS, at_work, in_one_window, leader};
use crate::world::{Physics, World, scenario};

const UNSAVED: &str = "are not committed";

/// Stops all machines, and checks that they commit every step without a warning. Gives the time that this took.
async fn stop_all(world: &Rc<World>) -> Duration {
    let (stops, began) = (Vec::from_iter(world.alive().iter().map(|it| Stop::of(world, it))), world.now());
    assert!(stops.iter().any(|stop| stop.step > world.committed()), "there is nothing to save");
    world.settle().await;
    for Stop { machine, step, .. } in stops {
        assert!(world.committed() >= step, "{} of {step} steps are committed", world.committed());
        assert!(!machine.has_warned(UNSAVED));
    }
    world.now() - began
}

#[test]
fn a_stop_in_a_run_that_has_slowed_down_outlasts_a_loss() {
    let until = 100_000;
    for (least_period_ms, is_leader) in [(800, false), (800, true), (1300, false), (1300, true)] {
        scenario(Physics { until, ..CLUSTER }, async |world| {
            let machines = running(world, &Settings { until, ..settings(16) }).await;
            for (machine, period_ms) in machines.iter().zip((least_period_ms..).step_by(10)) {
                starve(world, machine, Duration::from_millis(period_ms), 1000 * SECOND);
            }
            sleep(90 * SECOND).await;
            assert!(slowdown(world).await >= Some(4), "the run has not slowed down");
            world.machine(leader(world).await.index ^ usize::from(!is_leader)).end(Fate::Vanished);
            assert!(stop_all(world).await > 25 * SECOND);
        });
    }
}

/// Starves 16 machines until their run has slowed down as far as it can.
async fn slow_down(world: &Rc<World>) {
    let machines = running(world, &Settings { until: 100_000, ..settings(16) }).await;
    for (machine, period_ms) in machines.iter().zip((800..).step_by(10)) {
        starve(world, machine, Duration::from_millis(period_ms), 1000 * SECOND);
    }
    sleep(90 * SECOND).await;
    assert!(slowdown(world).await >= Some(8), "the run has not slowed down");
}

/// The followers then read the store, and take turns, at their own slow pace.
#[test]
fn a_run_that_has_slowed_down_suspects_a_silent_leader_after_half_of_8_s() {
    scenario(Physics { until: 100_000, ..CLUSTER }, async |world| {
        slow_down(world).await;
        leader(world).await.end(Fate::Vanished);
        world.alive().iter().for_each(|it| _ = it.events.take());
        let is_suspected = || world.alive().iter().any(|it| it.has_waited("for a sign of life"));
        assert!(world.within(6 * SECOND, is_suspected).await);
    });
}

/// A known issue. A stop that gave up after 25 s would fail the first test.
#[test]
#[should_panic(expected = "a panic at")]
fn a_hopeless_stop_gives_up_in_time_in_a_run_that_has_slowed_down() {
    scenario(Physics { until: 100_000, ..CLUSTER }, async |world| {
        slow_down(world).await;
        world.medium.disk().weather.is_away = true;
        world.alive().iter().for_each(|it| _ = Stop::of(world, it));
        assert!(world.within(32 * SECOND, || world.alive().is_empty()).await);
    });
}

/// A known issue. Small parts get through, so nothing tells these writes from those on a narrow link.
#[test]
#[should_panic(expected = "a panic at")]
fn a_stop_gives_up_in_time_if_only_large_writes_hang() {
    scenario(ENDLESS, async |world| {
        world.ballast_bytes.set(16_000_000 / world.experiment.network.neuron_count() as usize);
        running(world, &Settings { window: WindowLength::fixed(100), ..in_one_window(1) }).await;
        world.pass(300).await;
        sleep(SECOND).await;
        handicap(world, &world.machine(0), Handicap::LargestCall(100_000));
        Stop::of(world, &world.machine(0));
        assert!(world.within(29 * SECOND, || world.alive().is_empty()).await);
    });
}

#[test]
fn a_stop_waits_for_the_commits_of_windows_that_are_saved_already() {
    for machines in [1, 3, 16] {
        scenario(ENDLESS, async |world| {
            running(world, &Settings { window: WindowLength::fixed(10), ..in_one_window(machines) }).await;
            world.medium.disk().weather.record_time = 3 * SECOND;
            sleep(30 * SECOND).await;
            assert!(stop_all(world).await > 30 * SECOND);
        });
    }
}

#[test]
fn a_stop_waits_for_one_large_part_on_a_narrow_link_but_not_for_ever() {
    for (machines, gets_stuck) in [(1, false), (2, false), (1, true), (2, true)] {
        scenario(ENDLESS, async |world| {
            // The state of each machine has about 16 MB, and the parts grow to that while the store is quick.
            let words = machines * 4_000_000 / world.experiment.network.neuron_count() as usize;
            world.ballast_bytes.set(4 * words);
            running(world, &Settings { window: WindowLength::fixed(100), ..in_one_window(machines) }).await;
            world.pass(300).await;
            sleep(SECOND).await;
            let ids = world.alive().into_iter().map(|it| it.process.id);
            if gets_stuck {
                world.medium.disk().weather.stuck_uploads.extend(ids);
                world.alive().iter().for_each(|it| _ = Stop::of(world, it));
                assert!(world.within(29 * SECOND, || world.alive().is_empty()).await);
            } else {
                world.medium.disk().weather.narrow_links.extend(ids.map(|id| (id, 255_000)));
                let began = world.now();
                stop_all(world).await;
                assert!(world.longest_idle_time(began..world.now()) > 30 * SECOND, "no part took that long");
            }
        });
    }
}

#[test]
fn every_machine_whose_stop_drops_steps_says_so() {
    let troubles: [fn(&World, &Machine); 3] = [
        |world, _| world.medium.disk().weather.is_away = true,
        |world, _| world.medium.disk().weather.record_time = 3600 * SECOND,
        |world, victim| {
            world.planning_time.set(3600 * SECOND);
            victim.end(Fate::Killed);
        },
    ];
    for trouble in troubles {
        scenario(ENDLESS, async |world| {
            at_work(world, &in_one_window(3)).await;
            trouble(world, &world.machine((leader(world).await.index + 1) % 3));
            let stops = Vec::from_iter(world.alive().iter().map(|it| Stop::of(world, it)));
            world.settle().await;
            assert_eq!(world.committed(), 0);
            assert!(stops.iter().all(|stop| stop.machine.has_warned(UNSAVED)));
        });
    }
}

#[test]
fn a_machine_that_stands_by_warns_of_no_steps_that_others_have_yet_to_commit() {
    scenario(ENDLESS, async |world| {
        let settings = Settings { plan: Default::default(), ..in_one_window(4) };
        at_work(world, &settings).await;
        world.launch(&settings);
        sleep(15 * SECOND).await;
        let last = world.epochs().await.pop().unwrap();
        assert!(last.reached() > world.committed(), "the epoch goes on with no uncommitted steps");
        let mut idle = last.members.iter().filter(|it| it.stands_by && !it.hands_over);
        let idle = idle.find(|it| it.process != last.metadata.leader).unwrap();
        let idle = world.machine(idle.process.pid as usize);
        Stop::of(world, &idle);
        assert!(world.within(10 * SECOND, || !idle.is_alive()).await);
        assert!(world.committed() == 0 && !idle.has_warned(UNSAVED));
    });
}
