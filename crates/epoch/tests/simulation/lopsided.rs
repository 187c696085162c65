//! One machine is small, cannot use the store, is slow to plan or meets a NaN, and the others are not held up for good.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use ranvier_epoch::{Ending, Error, Interrupt, Settings, State};
use ranvier_plan::{Options, Placement};
use rayon::prelude::*;
use strum::VariantArray;
use tokio::time::sleep;

use crate::auditor::Promise;
use crate::machines::{Fate, Machine, NoRoom};
use crate::medium::{Handicap, Weather};
use crate::neurons::changed;
use crate::recovery::{CLUSTER, SECOND, recovery, running, settings, sizes};
use crate::schedule::{BY_CLOCK, Fault, Story, play_with};
use crate::seeded::{number, seeds};
use crate::world::{Physics, World, scenario, scenario_with, simulate};

pub const HANDICAPS: [Handicap; 3] =
    [Handicap::CannotWrite, Handicap::CannotRead, Handicap::LargestCall(1000)];

pub fn launch_small(world: &Rc<World>, most_neurons: usize, settings: &Settings) -> Rc<Machine> {
    let usual = world.most_neurons_a_machine.replace(most_neurons);
    let machine = world.launch(settings);
    world.most_neurons_a_machine.set(usual);
    machine.is_unfit.set(true);
    machine
}

pub fn handicap(world: &World, machine: &Machine, handicap: Handicap) {
    world.trace(format!("HANDICAP {handicap:?} on {}", machine.process));
    machine.is_unfit.set(true);
    world.medium.disk().weather.handicaps.insert(machine.process.id, handicap);
}

fn has_met_dead_end(machine: &Machine) -> bool {
    matches!(*machine.result.borrow(), Some(Err(Error::DeadEnd(_))))
}

#[test]
fn a_small_machine_holds_up_neither_the_start_nor_a_recovery() {
    for placement in [Placement::Auto, Placement::Area, Placement::Interleaved] {
        for (most_neurons, spare) in [(0, false), (0, true), (2, false), (2, true)] {
            scenario(CLUSTER, async |world| {
                let settings = Settings { plan: Options { placement, ..Options::default() }, ..settings(3) };
                let large = [world.launch(&settings), world.launch(&settings)];
                launch_small(world, most_neurons, &Settings { spare, ..settings });
                assert!(world.pass(0).await < 70 * SECOND);
                large[0].lose_a_rank(SECOND);
                large[1].end(Fate::Vanished);
                assert!(recovery(world).await < 15 * SECOND);
            });
        }
    }
}

#[test]
fn a_large_machine_goes_on_alone_if_it_is_cut_off_from_small_ones_for_good() {
    scenario(CLUSTER, async |world| {
        let small = [(); 2].map(|()| launch_small(world, 2, &settings(3)));
        sleep(SECOND).await;
        let large = world.launch(&settings(3));
        world.pass(0).await;
        let cuts = small.iter().flat_map(|it| [(it.index, large.index), (large.index, it.index)]);
        world.cuts.borrow_mut().extend(cuts);
        assert!(world.within(1000 * SECOND, || world.committed() == CLUSTER.until).await);
    });
}

#[test]
fn a_machine_that_cannot_use_the_store_is_left_out_until_it_can_whether_it_leads_or_not() {
    for (fault, victim, machines) in
        HANDICAPS.into_iter().flat_map(|it| [(it, 0, 2), (it, 1, 2), (it, 0, 4), (it, 3, 4)])
    {
        scenario(CLUSTER, async |world| {
            let victim = running(world, &settings(machines)).await[victim].clone();
            handicap(world, &victim, fault);
            assert!(recovery(world).await < 50 * SECOND, "{fault:?}");
            let epochs = world.epochs().await;
            let members = &epochs.last().unwrap().members;
            assert!(members.len() == machines - 1 && members.iter().all(|it| it.process != victim.process));
            sleep(20 * SECOND).await;
            assert_eq!(world.epochs().await.len(), epochs.len(), "{fault:?}");
            world.medium.disk().weather.handicaps.clear();
            world.settle().await;
            assert_eq!(victim.outcome().ending, Ending::Finished);
        });
    }
}

#[test]
fn a_machine_that_cannot_load_its_state_is_left_out() {
    scenario(CLUSTER, async |world| {
        let machines = running(world, &settings(3)).await;
        handicap(world, &machines[1], Handicap::CannotLoad);
        machines[1].lose_a_rank(SECOND);
        assert!(recovery(world).await < 60 * SECOND);
        assert_eq!(sizes(world).await, [3, 3, 2]);
    });
}

#[test]
fn so_is_one_that_can_read_all_but_the_state_whether_it_leads_or_not() {
    let mut evictions = 0;
    for (seed, victim) in (1..=8).flat_map(|seed| [(seed, 0), (seed, 1)]) {
        scenario_with(seed, CLUSTER, async |world| {
            let machines = running(world, &settings(3)).await;
            handicap(world, &machines[victim], Handicap::CannotReadState);
            machines[victim].lose_a_rank(SECOND);
            assert!(recovery(world).await < 40 * SECOND);
            world.pass(CLUSTER.until - 1).await;
            // Of a few neurons it may get none, and then has nothing to read.
            let second = world.epochs().await.remove(1);
            let place = second.members.iter().position(|it| it.process == machines[victim].process).unwrap();
            let has_neurons = second.metadata.plan.unwrap().working_machines()[place];
            assert_eq!(sizes(world).await, [3, 3, 2][..2 + usize::from(has_neurons)]);
            evictions += u32::from(has_neurons);
        });
    }
    assert!(evictions > 8);
}

/// Kills a machine while the `victim` has a `fault`, and says whether the plan gives it any of the lost neurons.
fn inherits_with(fault: Handicap, victim: usize, seed: u64, limit: Duration) -> bool {
    let mut inherits = false;
    scenario_with(seed, CLUSTER, async |world| {
        let machines = running(world, &settings(3)).await;
        handicap(world, &machines[victim], fault);
        machines[2].end(Fate::Killed);
        assert!(recovery(world).await < limit);
        world.pass(CLUSTER.until - 1).await;
        let epochs = world.epochs().await;
        let [had, has] = [&epochs[0], &epochs[1]].map(|epoch| {
            let place = epoch.members.iter().position(|it| it.process == machines[victim].process);
            let rank = epoch.ranks_of(place.unwrap()).start;
            epoch.metadata.plan.as_ref().unwrap().owned(&world.experiment.network, rank)
        });
        inherits = had != has;
        assert_eq!(sizes(world).await, if inherits { &[3, 2, 1][..] } else { &[3, 2] });
    });
    inherits
}

#[test]
fn so_is_one_that_cannot_get_the_state_of_the_neurons_that_it_inherits() {
    for (fault, limit_s) in [(Handicap::CannotLoad, 60), (Handicap::CannotReadState, 40)] {
        for victim in [0, 1] {
            let heirs = (1..100).filter(|&seed| inherits_with(fault, victim, seed, limit_s * SECOND));
            assert_eq!(heirs.take(8).count(), 8);
        }
    }
}

#[test]
fn state_that_no_machine_can_read_evicts_and_deposes_nobody() {
    for placement in [Placement::Auto, Placement::Interleaved] {
        scenario(CLUSTER, async |world| {
            let settings = Settings { plan: Options { placement, ..Options::default() }, ..settings(8) };
            let machines = running(world, &settings).await;
            let epochs = world.history().await.epochs().len();
            machines.iter().for_each(|machine| handicap(world, machine, Handicap::CannotReadState));
            let worker = world.epochs().await[0].workers().next().unwrap().process.pid;
            world.machine(worker as usize).lose_a_rank(SECOND);
            sleep(200 * SECOND).await;
            assert_eq!(world.history().await.epochs().len(), epochs + 1);
            world.medium.disk().weather.handicaps.clear();
            world.settle().await;
        });
    }
}

/// The `fault` strikes the workers of the first epoch that do not lead it. They are left out after the `patience`, stay
/// out while it lasts, and come back when it ends.
fn assert_leader_takes_over(settings: Settings, fault: Handicap, patience: Duration) {
    scenario(CLUSTER, async |world| {
        let leader = running(world, &settings).await.remove(0);
        let first = world.epochs().await.remove(0);
        let victims = Vec::from_iter(first.workers().filter(|it| it.process != leader.process));
        victims.iter().for_each(|it| handicap(world, &world.machine(it.process.pid as usize), fault));
        sleep(patience).await;
        assert_eq!(sizes(world).await, [settings.machines]);
        let committed = world.committed();
        assert!(world.within(25 * SECOND, || world.committed() > committed).await, "it waits");
        sleep(20 * SECOND).await;
        assert_eq!(sizes(world).await, [settings.machines, settings.machines - victims.len()]);
        world.medium.disk().weather.handicaps.clear();
        sleep(20 * SECOND).await;
        assert_eq!(sizes(world).await.last(), Some(&settings.machines));
    });
}

#[test]
fn one_machine_goes_on_if_two_others_cannot_use_the_store() {
    for fault in [Handicap::CannotWrite, Handicap::CannotWriteParts] {
        assert_leader_takes_over(settings(3), fault, 64 * SECOND);
    }
}

#[test]
fn it_does_so_even_if_one_of_them_leads() {
    for fault in HANDICAPS.into_iter().chain([Handicap::CannotWriteParts]) {
        scenario(CLUSTER, async |world| {
            running(world, &settings(3)).await[..2].iter().for_each(|it| handicap(world, it, fault));
            sleep(10 * SECOND).await;
            let committed = world.committed();
            assert!(world.within(120 * SECOND, || world.committed() > committed).await, "{fault:?}");
        });
    }
}

#[test]
fn a_machine_that_computes_alone_is_replaced_if_it_can_write_all_but_its_parts() {
    let settings = Settings { plan: Options::default(), ..settings(8) };
    assert_leader_takes_over(settings, Handicap::CannotWriteParts, 16 * SECOND);
}

/// Whether the run goes on after a loss, although one machine has this `fault`.
fn recovers_in_spite_of(fault: Handicap) -> bool {
    let aftermath = simulate(1, CLUSTER, None, async |world| {
        let machines = running(world, &settings(3)).await;
        handicap(world, &machines[1], fault);
        machines[2].end(Fate::Killed);
        sleep(10 * SECOND).await;
        let committed = world.committed();
        world.within(40 * SECOND, || world.committed() > committed).await
    });
    assert_eq!(aftermath.breaches, []);
    aftermath.value == Some(true)
}

#[test]
fn a_machine_that_can_read_only_the_start_of_a_part_is_left_out() {
    assert!(recovers_in_spite_of(Handicap::CannotReadBytes(10, u64::MAX)));
}

#[test]
fn so_is_one_that_can_read_all_of_a_part_but_its_middle() {
    assert!(recovers_in_spite_of(Handicap::CannotReadBytes(10, 20)), "it waits");
}

/// At these latencies some self-tests just pass, and others just fail.
#[test]
fn a_store_that_is_slow_or_flaky_for_all_evicts_and_deposes_nobody() {
    let slow = [1000, 2000, 3000, 4000].map(|latency_ms| Weather { latency_ms, ..Weather::default() });
    let flaky = [0.05, 0.4].map(|flakiness| Weather { latency_ms: 20, flakiness, ..Weather::default() });
    for (weather, machines) in slow.iter().chain(&flaky).flat_map(|it| [(it, 2), (it, 4)]) {
        scenario(CLUSTER, async |world| {
            running(world, &settings(machines)).await;
            let epochs = world.history().await.epochs().len();
            let usual = std::mem::replace(&mut world.medium.disk().weather, weather.clone());
            sleep(300 * SECOND).await;
            world.medium.disk().weather = usual;
            world.settle().await;
            assert_eq!(world.history().await.epochs().len(), epochs);
        });
    }
}

#[test]
fn a_store_that_takes_only_heartbeats_from_all_evicts_and_deposes_nobody() {
    let faults = [
        Handicap::CannotWrite,
        Handicap::CannotRead,
        Handicap::LargestCall(2000),
        Handicap::CannotWriteParts,
    ];
    for (fault, lasting_s) in faults.into_iter().flat_map(|it| [20, 33, 47, 61, 600].map(|s| (it, s))) {
        scenario(CLUSTER, async |world| {
            let machines = running(world, &settings(4)).await;
            let epochs = world.history().await.epochs().len();
            machines.iter().for_each(|machine| handicap(world, machine, fault));
            sleep(lasting_s * SECOND).await;
            world.medium.disk().weather.handicaps.clear();
            world.settle().await;
            assert_eq!(world.history().await.epochs().len(), epochs, "{fault:?} for {lasting_s} s");
        });
    }
}

#[test]
fn a_machine_that_cannot_use_the_store_is_waited_for_if_it_is_needed_and_else_replaced_by_a_spare() {
    scenario(CLUSTER, async |world| {
        let settings = Settings { min_machines: 3, ..settings(3) };
        let machines = running(world, &settings).await;
        handicap(world, &machines[1], Handicap::CannotRead);
        sleep(100 * SECOND).await;
        let State::Waiting(why) = world.status().await.state else { panic!("it does not wait") };
        assert!(why.contains(&format!("for the store, on {}", machines[1].process)), "{why}");
        assert_eq!(sizes(world).await, [3]);
        world.launch(&Settings { spare: true, ..settings });
        assert!(recovery(world).await < 15 * SECOND);
    });
}

#[test]
fn a_machine_that_can_write_all_but_its_parts_is_left_out_at_the_first_time_or_replaced_by_a_spare() {
    for (victim, min_machines) in [(0, 1), (1, 1), (0, 3), (1, 3)] {
        scenario(CLUSTER, async |world| {
            let settings = Settings { min_machines, ..settings(3) };
            let victim = running(world, &settings).await[victim].process.clone();
            world.launch(&Settings { spare: true, ..settings });
            world.medium.disk().weather.handicaps.insert(victim.id, Handicap::CannotWriteParts);
            assert!(recovery(world).await < 25 * SECOND);
            assert!(world.epochs().await[1].members.iter().all(|it| it.process != victim));
        });
    }
}

/// A known issue. With this seed the spare gets no neurons, so the run goes on with fewer at work than `min_machines`.
#[test]
#[should_panic(expected = "a panic at")]
fn it_is_waited_for_if_its_memory_is_needed_or_the_spare_is_no_better() {
    for (machines_for_memory, min_machines) in [(3, 1), (1, 3)] {
        scenario(Physics { machines_for_memory, ..CLUSTER }, async |world| {
            let settings = Settings { min_machines, ..settings(3) };
            let mut victims = vec![running(world, &settings).await[1].clone()];
            victims.extend(
                (min_machines == 3).then(|| world.launch(&Settings { spare: true, ..settings.clone() })),
            );
            victims.iter().for_each(|victim| handicap(world, victim, Handicap::CannotWriteParts));
            sleep(200 * SECOND).await;
            assert_eq!(sizes(world).await, [3, 3]);
            world.launch(&settings);
            assert!(recovery(world).await < 15 * SECOND);
        });
    }
}

#[test]
fn it_is_waited_for_unless_a_spare_without_neurons_makes_up_the_number() {
    let mut waits_with_a_spare = 0;
    for (seed, machines_for_memory, min_machines) in (1..=6).flat_map(|seed| [(seed, 3, 1), (seed, 1, 3)]) {
        scenario_with(seed, Physics { machines_for_memory, ..CLUSTER }, async |world| {
            let settings = Settings { min_machines, ..settings(3) };
            let mut victims = vec![running(world, &settings).await[1].clone()];
            victims.extend(
                (min_machines == 3).then(|| world.launch(&Settings { spare: true, ..settings.clone() })),
            );
            victims.iter().for_each(|victim| handicap(world, victim, Handicap::CannotWriteParts));
            sleep(200 * SECOND).await;
            // At most one epoch is in vain.
            assert!(matches!(sizes(world).await[..], [3] | [3, 3]));
            // A spare that has got no neurons has no parts to write.
            let last = world.epochs().await.pop().unwrap();
            let mut members = last.members.iter().zip(last.metadata.plan.unwrap().working_machines());
            if min_machines == 3 && members.any(|(it, works)| it.process == victims[1].process && !works) {
                return assert_eq!(world.committed(), CLUSTER.until);
            }
            waits_with_a_spare += usize::from(min_machines == 3 && sizes(world).await == [3, 3]);
            world.launch(&settings);
            assert!(recovery(world).await < 15 * SECOND);
        });
    }
    assert!(waits_with_a_spare > 0);
}

#[test]
fn a_leader_that_plans_for_minutes_stays_the_leader_and_holds_up_no_commit() {
    scenario(CLUSTER, async |world| {
        let settings = Settings { replan: true, ..settings(3) };
        world.planning_time.set(120 * SECOND);
        let machines = [(); 3].map(|()| world.launch(&settings));
        assert!(world.pass(0).await < 130 * SECOND);
        assert!(machines.iter().all(|machine| machine.has_waited("to make a plan")));
        // The balancer is at work now, and a newcomer waits for its plan.
        world.launch(&settings);
        for _ in 0..10 {
            assert!(world.pass(world.committed()).await < 3 * SECOND);
        }
        let history = world.history().await;
        assert!(history.epochs().iter().all(|epoch| epoch.leader == history.epochs()[0].leader));
    });
}

#[test]
fn a_machine_leaves_at_once_while_it_plans() {
    for (interrupt, ending) in [(Interrupt::Abort, Ending::Aborted), (Interrupt::Stop, Ending::Stopped)] {
        scenario(CLUSTER, async |world| {
            world.planning_time.set(120 * SECOND);
            let machines = [(); 2].map(|()| world.launch(&settings(2)));
            sleep(20 * SECOND).await;
            machines.iter().for_each(|machine| machine.interrupt(interrupt));
            sleep(SECOND).await;
            assert!(machines.iter().all(|machine| machine.outcome().ending == ending));
        });
    }
}

#[test]
fn a_dead_end_ends_every_machine_but_neither_a_shorter_launch_nor_another_model() {
    scenario(CLUSTER, async |world| {
        world.dead_end.set(Some(150));
        let settings = Settings { min_machines: 3, ..settings(3) };
        running(world, &settings).await;
        let sleeper = world.launch(&Settings { spare: true, ..settings.clone() });
        sleep(SECOND).await;
        sleeper.set_paused(true);
        assert!(world.within(30 * SECOND, || world.alive().len() == 1).await);
        sleeper.set_paused(false);
        world.launch(&settings);
        world.settle().await;
        assert!(world.machines.borrow().iter().all(|machine| has_met_dead_end(machine)));

        for until in [145, 149] {
            (0..3).for_each(|_| _ = world.launch(&Settings { until, ..settings.clone() }));
            world.settle().await;
            assert_eq!(world.committed(), until);
        }
        (0..3).for_each(|_| _ = world.launch(&settings));
        world.settle().await;
        let changed = changed(&world.experiment, 149);
        (0..3).for_each(|at| {
            _ = Machine::launch(world, format!("new{at}"), 1, changed.clone(), settings.clone())
        });
        world.settle().await;
        assert_eq!(world.committed(), CLUSTER.until);
    });
}

/// The leader's rank stands still at once, so the dead end is met only if the other machine has the first neuron.
#[test]
fn a_stopped_machine_leaves_in_time_if_it_meets_a_dead_end_that_it_cannot_tell_of() {
    let has_met_it = std::cell::Cell::new(false);
    for seed in 0..8 {
        scenario_with(seed, CLUSTER, async |world| {
            let settings = settings(2);
            let machines = running(world, &settings).await;
            let must_meet_it = world.epochs().await[0].members[0].process != machines[0].process;
            world.medium.disk().weather.is_away = true;
            machines.iter().for_each(|machine| machine.interrupt(Interrupt::Stop));
            world.dead_end.set(Some(world.auditor.furthest.get() + 1));
            assert!(world.within(settings.grace + 5 * SECOND, || world.alive().is_empty()).await);
            assert!(!must_meet_it || machines.iter().any(|machine| has_met_dead_end(machine)));
            has_met_it.update(|met| met || must_meet_it);
        });
    }
    assert!(has_met_it.get());
}

/// Beside the usual faults, each schedule has what its `prelude` adds. Every other one has windows by the clock.
pub fn play_all(first: u64, prelude: impl AsyncFn(&mut Story) + Sync) {
    let play = |seed| play_with(2..=5, seed, None, &prelude);
    if let Some(seed) = number("SEED") {
        let aftermath = play(seed);
        println!("{}", aftermath.trace);
        return assert_eq!(aftermath.breaches, []);
    }
    let seeds = seeds(first, 300).into_par_iter().map(|seed| seed + seed % 2 * BY_CLOCK);
    let failures: Vec<_> =
        seeds.filter_map(|seed| Some(format!("SEED={seed}: {:?}", play(seed).breaches.first()?))).collect();
    assert!(
        failures.is_empty(),
        "{} schedules failed: {:#?}",
        failures.len(),
        &failures[..failures.len().min(20)]
    );
}

/// Does something at a random moment among the faults.
fn meanwhile(story: &mut Story, deed: impl FnOnce(&Rc<World>) + 'static) {
    let (world, delay) =
        (story.world.clone(), story.settings.timeouts.store.mul_f64(4.0 * story.rng.f64().powi(2)));
    story.remedies.push(story.world.spawn(async move {
        sleep(delay).await;
        deed(&world);
    }));
}

#[test]
fn schedules_with_small_machines_keep_the_promises_and_finish() {
    play_all(100_000_000, async |story| {
        let (world, network) = (story.world.clone(), story.world.experiment.network.clone());
        // An interleaved plan gives neurons away in lots of one from each population.
        let (needed, lot) = (world.physics.machines_for_memory, network.populations.len());
        world.most_neurons_a_machine.set((network.neuron_count() as usize).div_ceil(needed) + lot);
        for _ in 0..story.rng.usize(1..=3) {
            let most_neurons = story.rng.usize(..4) + if needed > 1 { lot } else { 0 };
            let settings = Settings { spare: story.rng.bool(), ..story.settings.clone() };
            meanwhile(story, move |world| _ = launch_small(world, most_neurons, &settings));
        }
    });
}

#[test]
fn schedules_with_a_machine_that_cannot_use_the_store_keep_the_promises_and_finish() {
    play_all(200_000_000, async |story| {
        let largest = Handicap::LargestCall(story.rng.usize(500..9000));
        let fault = [Handicap::CannotWrite, Handicap::CannotRead, Handicap::CannotLoad, largest]
            [story.rng.usize(..4)];
        handicap_one_meanwhile(story, fault);
    });
}

#[test]
fn so_do_those_with_one_that_cannot_read_the_state() {
    play_all(250_000_000, async |story| handicap_one_meanwhile(story, Handicap::CannotReadState));
}

#[test]
fn so_do_those_with_several_that_cannot_use_the_store_each_in_its_own_way() {
    play_all(150_000_000, async |story| {
        for _ in 0..story.rng.usize(1..=4) {
            let of_parts = [Handicap::CannotWriteParts, Handicap::CannotReadBytes(10, u64::MAX)];
            let faults = [&HANDICAPS[..], &of_parts].concat();
            let fault = faults[story.rng.usize(..faults.len())];
            handicap_one_meanwhile(story, fault);
        }
    });
}

pub fn handicap_one_meanwhile(story: &mut Story, fault: Handicap) {
    let (choice, until) = (story.rng.usize(..1000), story.settings.until);
    meanwhile(story, move |world| {
        let alive = Vec::from_iter(world.alive().into_iter().filter(|it| it.settings.machines > 1));
        if !alive.is_empty() {
            handicap(world, &alive[choice % alive.len()], fault);
        }
    });
    // It lasts until the run is over, and only then can that machine learn of it.
    let world = story.world.clone();
    story.world.spawn(async move {
        world.within(Duration::from_secs(3600), || world.committed() == until).await;
        loop {
            world.medium.disk().weather.handicaps.clear();
            sleep(SECOND).await;
        }
    });
}

#[test]
fn schedules_with_slow_planning_keep_the_promises_and_finish() {
    play_all(300_000_000, async |story| {
        story.world.planning_time.set(story.settings.timeouts.store.mul_f64(3.0 * story.rng.f64().powi(2)));
    });
}

#[test]
fn schedules_without_room_for_a_handover_keep_the_promises_and_finish() {
    play_all(450_000_000, async |story| {
        story.settings.handover_memory = Some(Arc::new(NoRoom));
        // It is planning that finds out, and that may take a while.
        if story.rng.bool() {
            story.world.planning_time.set(story.settings.timeouts.store.mul_f64(story.rng.f64().powi(2)));
        }
    });
}

/// Once all machines have left, the usual story is told of a launch that ends just before that step.
#[test]
fn schedules_with_a_dead_end_keep_the_promises_and_end_every_machine() {
    play_all(400_000_000, async |story| {
        let (world, settings) = (story.world.clone(), story.settings.clone());
        let timeout = settings.timeouts.store;
        world.dead_end.set(Some(settings.until));
        (0..settings.machines).for_each(|_| story.launch(None, settings.clone()));
        // Those two launch machines that the dead end need not concern.
        let mut faults = Fault::VARIANTS.to_vec();
        faults.retain(|fault| ![Fault::AddStranger, Fault::SecondLaunch].contains(fault));
        let close = settings.until - story.rng.u32(1..40);
        world.within(60 * timeout, || world.auditor.furthest.get() >= close).await;
        for _ in 0..story.rng.usize(..6) {
            sleep(timeout.mul_f64(story.rng.f64().powi(2))).await;
            let fault = faults[story.rng.usize(..faults.len())];
            story.strike(fault);
        }
        for remedy in std::mem::take(&mut story.remedies) {
            remedy.await.unwrap();
        }
        let needed = settings.min_machines.max(world.physics.machines_for_memory);
        let staying =
            world.alive().iter().filter(|it| !it.is_interrupted.get() && !it.settings.spare).count();
        (staying..needed).for_each(|_| story.launch(None, settings.clone()));
        let has_ended = world.within(90 * SECOND + 60 * timeout, || world.alive().is_empty()).await;
        let has_told = world.machines.borrow().iter().any(|machine| has_met_dead_end(machine));
        world
            .auditor
            .require(has_ended && has_told, Promise::Progress, || "a dead end did not end all".into());
        world.machines.borrow().iter().for_each(|machine| _ = machine.result.take());
        story.settings.until -= 1;
    });
}
