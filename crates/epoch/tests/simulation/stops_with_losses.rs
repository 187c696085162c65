//! Stops that meet the loss of machines, the leader among them. All times are simulated.
//!
//! `SEED=8000000123 cargo test -p ranvier-epoch --test simulation stops_with_losses -- --nocapture` replays a schedule.

use std::rc::Rc;
use std::time::Duration;

use fastrand::Rng;
use ranvier_epoch::{Epoch, Interrupt, Settings, Timeouts, WindowLength};
use ranvier_model::Step;
use ranvier_plan::{Options, Placement};
use tokio::time::sleep;

use crate::auditor::Promise;
use crate::coupled::coupled_experiment;
use crate::machines::{Fate, Machine};
use crate::neurons::experiment;
use crate::recovery::{CLUSTER, SECOND, next_epoch, settings};
use crate::seeded::assert_no_breaches;
use crate::stops::{Stop, was_under_way};
use crate::world::{Aftermath, Physics, World, scenario, simulate_with};

const STOPS_WITH_LOSSES: u64 = 8_000_000_000;
/// From this seed on, the model needs the memory of all machines.
const PAGED_STOPS: u64 = 8_500_000_000;
/// From so far after either on, the neurons are coupled.
const COUPLED_AFTER: u64 = 250_000_000;
pub const ENDLESS: Physics = Physics { until: 5000, ..CLUSTER };

pub fn in_one_window(machines: usize) -> Settings {
    Settings { until: ENDLESS.until, window: WindowLength::fixed(ENDLESS.until), ..settings(machines) }
}

/// Starts a run, and lets it take some steps.
pub async fn at_work(world: &Rc<World>, settings: &Settings) {
    (0..settings.machines).for_each(|_| _ = world.launch(settings));
    assert!(world.within(600 * SECOND, || world.auditor.furthest.get() > 300).await);
}

pub async fn leader(world: &World) -> Rc<Machine> {
    world.machine(Epoch::of(world.history().await.epoch().unwrap()).unwrap().metadata.leader.pid as usize)
}

/// Stops the `machines`, and gives the furthest step that any of them had taken.
fn stop(machines: &[Rc<Machine>]) -> Step {
    machines.iter().for_each(|machine| machine.interrupt(Interrupt::Stop));
    machines.iter().map(|machine| machine.reached.get().1).max().unwrap()
}

/// Whether one of the `stops` came while a machine was building for the `epoch`. The first steps of the others are then not owed.
/// A recovery has steps to save and goes on through a stop, so there it counts only if a machine has left without building.
fn was_stopped_in_build(world: &World, epoch: &Epoch, stops: &[Stop]) -> bool {
    let workers = Vec::from_iter(epoch.workers().map(|it| world.machine(it.process.pid as usize)));
    let unbuilt = Vec::from_iter(workers.iter().filter(|it| !it.began.borrow().contains_key(&epoch.number)));
    // The loss of a machine that builds excuses nothing.
    unbuilt.iter().any(|it| it.exited.get().is_some())
        || unbuilt.is_empty() && epoch.reached() == epoch.start && !was_under_way(world, epoch, stops)
}

fn play(seed: u64) -> Aftermath<Option<()>> {
    let (mut rng, ms) = (Rng::with_seed(!seed), Duration::from_millis);
    let physics = Physics { build: ms(rng.u64(1..3000)), store_latency_ms: rng.u64(1..60), ..ENDLESS };
    let (machines, placement) = (rng.usize(2..=5), [Placement::Area, Placement::Interleaved][rng.usize(..2)]);
    let mut settings = Settings {
        min_machines: [1, machines][rng.usize(..2)],
        plan: Options { placement, ..Options::default() },
        ..in_one_window(machines)
    };
    if rng.bool() {
        settings.window = WindowLength { steps: None, time: Some(3600 * SECOND) };
    }
    let physics = Physics { machines_for_memory: if seed >= PAGED_STOPS { machines } else { 1 }, ..physics };
    let is_coupled = seed % (PAGED_STOPS - STOPS_WITH_LOSSES) >= COUPLED_AFTER;
    simulate_with(
        if is_coupled { coupled_experiment } else { experiment },
        seed,
        physics,
        None,
        async |world| {
            world.trace(format!("{physics:?}\n{settings:?}"));
            world.planning_time.set(ms(rng.u64(..1000)));
            world.medium.disk().weather.part_time = ms(rng.u64(..3000));
            if rng.u8(..4) == 0 {
                let mut faults = world.hint_faults.get();
                faults.lost = 1.0;
                world.hint_faults.set(faults);
            }
            at_work(world, &settings).await;
            if rng.bool() {
                world.launch(&settings);
            }
            sleep(ms(rng.u64(..8000))).await;

            // Each machine is either lost or stopped. What it had taken before the first of these events is owed too.
            let mut owed = Vec::from_iter(world.alive().iter().map(|machine| machine.reached.get().1));
            let losses = rng.usize(1..=2).min(machines - 1);
            let mut are_losses = Vec::from_iter((0..owed.len()).map(|nth| nth < losses));
            rng.shuffle(&mut are_losses);
            let spread = ms([0, 300, 2000, 8000][rng.usize(..4)]);
            let mut stops = Vec::new();
            for is_loss in are_losses {
                sleep(spread.mul_f64(rng.f64())).await;
                let leader =
                    Some(leader(world).await).filter(|it| is_loss && it.is_alive() && rng.u8(..4) > 0);
                let candidates = world.alive().into_iter().filter(|it| is_loss || !it.is_interrupted.get());
                let Some(machine) = leader.or(rng.choice(Vec::from_iter(candidates))) else { continue };
                if is_loss {
                    world.trace(format!("LOSS of {}", machine.process));
                    machine.end(if rng.bool() { Fate::Killed } else { Fate::Vanished });
                } else {
                    stops.push(Stop::of(world, &machine));
                }
            }
            world.alive().iter().for_each(|machine| machine.interrupt(Interrupt::Stop));
            assert!(world.within(150 * SECOND, || world.alive().is_empty()).await);
            let epochs = world.epochs().await;
            for &Stop { ref machine, epoch: number, step, .. } in &stops {
                let index = machine.index;
                let ended_in_build =
                    epochs.iter().find(|it| it.number == number && was_stopped_in_build(world, it, &stops));
                owed[index] = owed[index].max(ended_in_build.map_or(step, |epoch| step.min(epoch.reached())));
            }
            for machine in
                world.machines.borrow().iter().filter(|it| it.exited.get().is_some() && owed[it.index] > 0)
            {
                let (kept, owed) = (machine.outcome().log.committed(), owed[machine.index]);
                world.auditor.require(kept >= owed, Promise::CleanStop, || {
                    format!("{} left with {kept} of {owed} steps committed", machine.process)
                });
            }
        },
    )
}

#[test]
fn a_stop_commits_every_step_whoever_is_lost_before_or_during_it() {
    assert_no_breaches(STOPS_WITH_LOSSES, 500, play);
}

#[test]
fn so_it_does_if_coupled_neurons_have_to_take_those_steps_again() {
    assert_no_breaches(STOPS_WITH_LOSSES + COUPLED_AFTER, 300, play);
    assert_no_breaches(PAGED_STOPS + COUPLED_AFTER, 150, play);
}

#[test]
fn so_it_does_long_after_a_new_leader_has_begun_to_wait_for_machines() {
    for stopped in [0..1, 1..2, 0..2] {
        scenario(ENDLESS, async |world| {
            at_work(world, &Settings { min_machines: 3, ..in_one_window(3) }).await;
            leader(world).await.end(Fate::Killed);
            sleep(60 * SECOND).await;
            let machines = world.alive()[stopped].to_vec();
            let taken = stop(&machines);
            sleep(60 * SECOND).await;
            assert!(machines.iter().all(|machine| machine.outcome().log.committed() >= taken));
        });
    }
}

#[test]
fn so_it_does_if_the_lost_neurons_take_minutes_to_build() {
    scenario(Physics { build: 120 * SECOND, ..ENDLESS }, async |world| {
        at_work(world, &in_one_window(3)).await;
        leader(world).await.end(Fate::Vanished);
        let taken = stop(&world.alive());
        world.settle().await;
        assert!(world.committed() >= taken);
    });
}

#[test]
fn a_stop_waits_for_a_machine_whose_memory_is_needed_and_whose_ranks_are_starting() {
    scenario(Physics { machines_for_memory: 3, ..ENDLESS }, async |world| {
        at_work(world, &in_one_window(3)).await;
        world.machine((leader(world).await.index + 1) % 3).lose_a_rank(15 * SECOND);
        sleep(10 * SECOND).await;
        assert!(leader(world).await.has_waited("more memory"));
        let taken = stop(&[leader(world).await]);
        stop(&world.alive());
        world.settle().await;
        assert!(world.committed() >= taken);
    });
}

#[test]
fn a_lack_of_memory_that_is_over_does_not_cost_a_stop_its_steps() {
    scenario(Physics { machines_for_memory: 3, ..ENDLESS }, async |world| {
        at_work(world, &in_one_window(3)).await;
        world.machine((leader(world).await.index + 1) % 3).end(Fate::Killed);
        sleep(30 * SECOND).await;
        let survivors = world.alive();
        world.planning_time.set(5 * SECOND);
        world.launch(&in_one_window(3));
        sleep(2 * SECOND).await;
        let taken = stop(&survivors);
        sleep(60 * SECOND).await;
        assert!(survivors.iter().all(|machine| machine.outcome().log.committed() >= taken));
    });
}

#[test]
fn machines_that_have_long_waited_for_more_memory_commit_their_steps_when_stopped() {
    scenario(Physics { machines_for_memory: 4, ..ENDLESS }, async |world| {
        at_work(world, &in_one_window(4)).await;
        leader(world).await.end(Fate::Killed);
        sleep(30 * SECOND).await;
        let (survivors, records) = (world.alive(), world.history().await.records());
        let taken = stop(&survivors);
        assert!(world.within(3 * SECOND, || survivors.iter().all(|it| it.has_warned("page it"))).await);
        world.settle().await;
        assert!(taken > 0 && survivors.iter().all(|machine| machine.outcome().log.committed() >= taken));
        // An epoch, its commit, and the record that dismisses them.
        assert!(world.history().await.records() <= records + 3, "they took the lead one after the other");
    });
}

/// In the first of these only some ranks had taken a step since the commit. In the last a newcomer took over as it was stopped.
#[test]
fn schedules_that_once_lost_steps_commit_them() {
    for seed in [8_000_005_438, 8_000_005_632, 8_000_005_987, 8_000_006_327, 8_000_009_368] {
        assert_eq!(play(seed).breaches, [], "SEED={seed}");
    }
}

#[test]
fn a_stop_outlasts_a_pause_of_a_machine_whose_memory_is_needed() {
    for is_leader in [false, true] {
        scenario(Physics { machines_for_memory: 2, ..ENDLESS }, async |world| {
            at_work(world, &in_one_window(2)).await;
            let paused = world.machine(leader(world).await.index ^ usize::from(!is_leader));
            let taken = stop(&world.alive());
            paused.set_paused(true);
            sleep(5 * SECOND).await;
            paused.set_paused(false);
            world.settle().await;
            assert!(world.committed() >= taken);
        });
    }
}

#[test]
fn machines_that_can_write_no_part_do_not_each_wait_out_the_grace_in_turn() {
    scenario(ENDLESS, async |world| {
        let window = WindowLength { steps: None, time: Some(3600 * SECOND) };
        at_work(world, &Settings { window, ..in_one_window(5) }).await;
        let (mut machines, first) = (world.alive(), leader(world).await.index);
        world.medium.disk().weather.stuck_uploads.extend(machines.iter().map(|it| it.process.id));
        machines.rotate_left(first);
        for machine in machines {
            machine.interrupt(Interrupt::Stop);
            sleep(SECOND).await;
        }
        assert!(world.within(25 * SECOND, || world.alive().is_empty()).await);
    });
}

#[test]
fn a_stop_waits_until_a_silent_machine_is_given_up() {
    for is_leader in [false, true] {
        scenario(ENDLESS, async |world| {
            at_work(world, &Settings { timeouts: Timeouts::all(200 * SECOND), ..in_one_window(2) }).await;
            let silent = leader(world).await.index ^ usize::from(!is_leader);
            world.machine(silent).set_paused(true);
            let taken = stop(&[world.machine(silent ^ 1)]);
            assert!(world.within(500 * SECOND, || world.committed() >= taken).await);
        });
    }
}

#[test]
fn a_stop_of_all_leaves_out_a_machine_whose_save_hangs() {
    scenario(ENDLESS, async |world| {
        let window = WindowLength { steps: None, time: Some(3600 * SECOND) };
        at_work(world, &Settings { window, min_machines: 3, ..in_one_window(3) }).await;
        sleep(40 * SECOND).await;
        let stuck = world.machine((leader(world).await.index + 1) % 3);
        world.medium.disk().weather.stuck_uploads.extend([stuck.process.id]);
        let taken = stop(&world.alive());
        world.settle().await;
        assert!(world.committed() >= taken);
    });
}

/// The leader of two machines dies, and a spare takes over whose end they have passed.
pub async fn shorter_leader_and_survivor(world: &Rc<World>) -> [Rc<Machine>; 2] {
    at_work(world, &in_one_window(2)).await;
    let spare = world.launch(&Settings { spare: true, until: 100, ..in_one_window(2) });
    sleep(5 * SECOND).await;
    let survivor = world.machine(leader(world).await.index ^ 1);
    survivor.set_paused(true);
    leader(world).await.end(Fate::Killed);
    while leader(world).await.index != spare.index {
        sleep(SECOND / 50).await;
    }
    survivor.set_paused(false);
    [spare, survivor]
}

#[test]
fn a_shorter_launch_that_takes_the_lead_costs_a_stop_no_step() {
    scenario(ENDLESS, async |world| {
        let [_, survivor] = shorter_leader_and_survivor(world).await;
        let taken = stop(&[survivor]);
        world.settle().await;
        assert!(world.committed() >= taken);
    });
}

#[test]
fn a_stop_waits_for_ranks_that_have_become_slow_on_their_way_to_the_last_step() {
    scenario(ENDLESS, async |world| {
        let plan = Options { placement: Placement::Area, ..Options::default() };
        at_work(world, &Settings { plan, ..in_one_window(3) }).await;
        let slow = world.alive().into_iter().min_by_key(|machine| machine.reached.get().1).unwrap();
        slow.slowness.set(400);
        sleep(2 * SECOND).await;
        let (taken, began) = (stop(&world.alive()), world.now());
        world.settle().await;
        assert!(world.committed() >= taken);
        assert!(world.now() - began > 30 * SECOND, "it was not that far behind");
    });
}

#[test]
fn survivors_that_cannot_hold_the_model_commit_every_step_by_paging() {
    assert_no_breaches(PAGED_STOPS, 300, play);
}

#[test]
fn they_page_rather_than_try_a_machine_again_that_is_cut_off_or_cannot_save() {
    for is_cut_off in [false, true] {
        scenario(Physics { machines_for_memory: 2, ..ENDLESS }, async |world| {
            let window = WindowLength { steps: None, time: Some(3600 * SECOND) };
            at_work(world, &Settings { window, ..in_one_window(2) }).await;
            if is_cut_off {
                world.cuts.borrow_mut().extend([(0, 1), (1, 0)]);
                sleep(15 * SECOND).await;
            } else {
                let follower = world.machine(leader(world).await.index ^ 1);
                world.medium.disk().weather.stuck_uploads.extend([follower.process.id]);
            }
            stop(&world.alive());
            world.settle().await;
            assert!(world.committed() > 250);
        });
    }
}

#[test]
fn machines_that_come_cost_a_paged_stop_none_of_its_work() {
    scenario(Physics { machines_for_memory: 3, build: 20 * SECOND, ..ENDLESS }, async |world| {
        at_work(world, &in_one_window(3)).await;
        world.alive()[..2].iter().for_each(|machine| machine.end(Fate::Killed));
        let (survivor, taken) = (world.machine(2), stop(&world.alive()));
        assert!(world.within(30 * SECOND, || survivor.has_warned("page it")).await);
        (0..2).for_each(|_| _ = world.launch(&in_one_window(3)));
        assert!(world.within(300 * SECOND, || !survivor.is_alive()).await);
        assert!(survivor.outcome().log.committed() >= taken);
        assert_eq!(world.history().await.commits()[0].spikes.shares.len(), 1);
    });
}

#[test]
fn the_steps_of_the_last_epoch_do_not_hide_the_progress_of_a_long_recovery() {
    scenario(Physics { build: 120 * SECOND, ..ENDLESS }, async |world| {
        at_work(world, &Settings { min_machines: 3, ..in_one_window(3) }).await;
        world.machine((leader(world).await.index + 1) % 3).end(Fate::Killed);
        sleep(10 * SECOND).await;
        let taken = stop(&world.alive());
        world.settle().await;
        assert!(world.committed() >= taken);
    });
}

#[test]
fn a_stop_waits_for_a_timeout_that_pauses_have_doubled() {
    for (machines, is_leader) in [(2, false), (3, false), (2, true), (3, true)] {
        let until = 100_000;
        scenario(Physics { until, ..ENDLESS }, async |world| {
            let window = WindowLength::fixed(until);
            at_work(world, &Settings { min_machines: machines, until, window, ..settings(machines) }).await;
            let victim =
                async || world.machine((leader(world).await.index + usize::from(!is_leader)) % machines);
            for _ in 0..7 {
                let paused = victim().await;
                paused.set_paused(true);
                sleep(70 * SECOND).await;
                paused.set_paused(false);
                sleep(20 * SECOND).await;
            }
            let frozen = victim().await;
            frozen.set_paused(true);
            let others = Vec::from_iter(world.alive().into_iter().filter(|it| it.index != frozen.index));
            let taken = stop(&others);
            assert!(world.within(1000 * SECOND, || world.alive().len() == 1).await);
            assert!(others.iter().all(|machine| machine.outcome().log.committed() >= taken));
        });
    }
}

#[test]
fn below_min_machines_a_stop_does_without_a_shorter_spare() {
    scenario(ENDLESS, async |world| {
        let settings = Settings { min_machines: 2, ..in_one_window(2) };
        at_work(world, &settings).await;
        world.launch(&Settings { spare: true, until: 100, ..settings });
        sleep(5 * SECOND).await;
        let leader = leader(world).await;
        let taken = stop(std::slice::from_ref(&leader));
        world.machine(leader.index ^ 1).end(Fate::Killed);
        assert!(world.within(100 * SECOND, || !leader.is_alive()).await);
        assert!(leader.outcome().log.committed() >= taken);
    });
}

#[test]
fn a_stop_waits_for_a_handover_that_takes_minutes() {
    scenario(Physics { build: 120 * SECOND, ..ENDLESS }, async |world| {
        at_work(world, &in_one_window(2)).await;
        world.launch(&in_one_window(2));
        next_epoch(world).await;
        sleep(3 * SECOND).await;
        stop(&world.alive());
        world.settle().await;
        assert!(world.committed() >= world.epochs().await[1].handover.unwrap().step);
    });
}

#[test]
fn a_recovery_that_begins_at_the_very_end_of_the_grace_is_waited_for() {
    for tenths in 225..243 {
        scenario(Physics { build: 10 * SECOND, ..ENDLESS }, async |world| {
            at_work(world, &in_one_window(3)).await;
            world.planning_time.set(tenths * SECOND / 10);
            world.machine((leader(world).await.index + 1) % 3).interrupt(Interrupt::Abort);
            sleep(SECOND / 10).await;
            let taken = stop(&world.alive());
            world.settle().await;
            assert!(world.committed() >= taken, "after {tenths} tenths of a second");
        });
    }
}

#[test]
fn a_loss_during_paging_does_not_send_the_ranks_to_the_end_of_a_fixed_window() {
    scenario(Physics { machines_for_memory: 4, ..ENDLESS }, async |world| {
        at_work(world, &in_one_window(4)).await;
        let leader = leader(world).await;
        let taken = stop(&world.alive());
        sleep(2 * SECOND).await;
        world.machine((leader.index + 1) % 4).end(Fate::Killed);
        assert!(world.within(30 * SECOND, || leader.has_warned("page it")).await);
        world.machine((leader.index + 2) % 4).end(Fate::Killed);
        world.settle().await;
        assert!((taken..2 * taken).contains(&world.committed()));
    });
}
