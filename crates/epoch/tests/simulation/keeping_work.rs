//! What a loss costs when commits are far apart. All times are simulated.

use std::rc::Rc;

use ranvier_epoch::{Epoch, Event, Interrupt, Settings, WindowLength};
use ranvier_model::Step;
use tokio::time::sleep;

use crate::machines::{Fate, Machine};
use crate::recovery::{CLUSTER, SECOND, next_epoch, running, settings};
use crate::world::{Physics, World, scenario_with};

const UNTIL: Step = 4000;
const LONG: Physics = Physics { until: UNTIL, ..CLUSTER };

fn with_windows_of(seconds: u32, machines: usize) -> Settings {
    let window = WindowLength { steps: None, time: Some(seconds * SECOND) };
    Settings { until: UNTIL, window, ..settings(machines) }
}

/// The steps of neurons that were taken for nothing.
fn wasted(world: &World) -> u64 {
    world.auditor.neuron_steps.get() - u64::from(UNTIL * world.experiment.network.neuron_count())
}

/// The uncommitted steps of a machine's neurons, at most.
async fn at_stake(world: &World, machine: &Machine) -> u64 {
    let epoch = world.epochs().await.pop().unwrap();
    let (_, ranks) = epoch.workers_with_ranks().find(|(it, _)| it.process == machine.process).unwrap();
    let owned =
        ranks.flat_map(|rank| epoch.metadata.plan.as_ref().unwrap().owned(&world.experiment.network, rank));
    owned.flatten().count() as u64 * u64::from(machine.reached.get().1 - world.committed())
}

async fn lose(world: &World, machine: &Machine) -> u64 {
    let steps = at_stake(world, machine).await;
    machine.end(Fate::Vanished);
    steps
}

async fn await_epochs(world: &World, count: usize) {
    while world.epochs().await.len() < count {
        sleep(LONG.tick).await;
    }
}

#[test]
fn only_the_lost_neurons_take_any_step_twice() {
    for (seed, victim, has_spare) in
        (1..=4).flat_map(|seed| [(seed, 0, seed % 2 == 0), (seed, 2, seed % 2 == 1)])
    {
        scenario_with(seed, LONG, async |world| {
            let settings = with_windows_of(30, 4);
            let machines = running(world, &settings).await;
            if has_spare {
                world.launch(&Settings { spare: true, ..settings });
            }
            sleep(20 * SECOND).await;
            let lost = lose(world, &machines[victim]).await;
            world.settle().await;
            assert!(lost > 0 && wasted(world) == lost, "{} for {lost}", wasted(world));
        });
    }
}

#[test]
fn nor_does_any_other_when_a_second_machine_is_lost_at_any_moment_of_the_recovery() {
    for (victim, delay) in [0, 2, 3].into_iter().flat_map(|victim| (0..12).map(move |delay| (victim, delay)))
    {
        scenario_with(delay.into(), LONG, async |world| {
            let machines = running(world, &with_windows_of(30, 4)).await;
            sleep(20 * SECOND).await;
            let mut lost = lose(world, &machines[1]).await;
            await_epochs(world, 2).await;
            sleep(delay * SECOND / 2).await;
            let reached = machines[victim].reached.get();
            machines[victim].reached.set((reached.0, world.auditor.furthest.get()));
            machines[victim].end(Fate::Vanished);
            lost += at_stake(world, &machines[victim]).await;
            world.settle().await;
            assert!(wasted(world) <= lost, "{} for {lost}", wasted(world));
        });
    }
}

/// Four machines work for a while, and a fifth joins them long before the next commit. Gives all five.
async fn after_a_late_join(world: &Rc<World>) -> Vec<Rc<Machine>> {
    let settings = Settings { window: WindowLength::fixed(UNTIL), ..with_windows_of(0, 4) };
    let mut machines = Vec::from_iter((0..4).map(|_| world.launch(&settings)));
    world.within(600 * SECOND, || world.auditor.furthest.get() > UNTIL / 3).await;
    machines.push(world.launch(&settings));
    await_epochs(world, 2).await;
    assert!(world.epochs().await[1].carried.is_some() && world.committed() == 0);
    machines
}

/// All that a machine's neurons can have done, in a run that has yet to commit.
async fn lose_all_of(world: &World, machine: &Machine) -> u64 {
    machine.reached.set((0, world.auditor.furthest.get()));
    machine.end(Fate::Vanished);
    at_stake(world, machine).await
}

#[test]
fn a_handover_saves_no_state_and_a_loss_after_it_costs_only_the_lost_neurons() {
    for (seed, victim) in (1..=4).flat_map(|seed| (0..5).map(move |victim| (seed, victim))) {
        scenario_with(seed, LONG, async |world| {
            let machines = after_a_late_join(world).await;
            sleep(5 * SECOND).await;
            let lost = lose_all_of(world, &machines[victim]).await;
            world.settle().await;
            assert!((1..=lost).contains(&wasted(world)), "{} for {lost}", wasted(world));
            assert_eq!(world.history().await.commits().len(), 1);
        });
    }
}

#[test]
fn losses_in_the_middle_of_a_handover_and_of_its_recovery_cost_at_most_the_moving_neurons_besides() {
    for (victim, delay) in (0..5).flat_map(|victim| (0..12).map(move |delay| (victim, delay))) {
        scenario_with(delay.into(), LONG, async |world| {
            let machines = after_a_late_join(world).await;
            let [old, new] = &world.epochs().await[..] else { unreachable!() };
            let plan = |epoch: &Epoch| epoch.metadata.plan.clone().unwrap();
            let places =
                old.members.iter().map(|was| new.members.iter().position(|it| it.process == was.process));
            let moves = plan(new).transfers(&world.experiment.network, &plan(old), &Vec::from_iter(places));
            let moving = moves.into_iter().flat_map(|it| it.neurons).flatten().count() as u64;

            sleep(delay * LONG.tick / 2).await;
            let mut lost = moving * u64::from(new.start) + lose_all_of(world, &machines[victim]).await;
            if delay % 2 == 1 {
                next_epoch(world).await;
                sleep(delay * SECOND / 4).await;
                let last = world.epochs().await.pop().unwrap();
                let second = last.workers().nth(delay as usize % 3).unwrap().process.pid;
                lost += lose_all_of(world, &machines[second as usize]).await;
            }
            world.settle().await;
            assert!(wasted(world) <= lost, "{} for {lost}", wasted(world));
            assert!(world.epochs().await.pop().unwrap().carried.is_some(), "all went back");
            let blind = world.auditor.longest_blind_replay.get();
            assert!(delay % 2 == 1 || blind < 50, "{blind} steps were replayed in lock step");
        });
    }
}

#[test]
fn a_handover_does_not_wait_for_ever_for_the_output_of_a_machine_whose_uploads_are_stuck() {
    scenario_with(1, LONG, async |world| {
        let machines = running(world, &with_windows_of(30, 4)).await;
        sleep(5 * SECOND).await;
        world.medium.disk().weather.stuck_uploads.insert(machines[1].process.id);
        world.launch(&with_windows_of(30, 4));
        let committed = world.committed();
        assert!(world.within(90 * SECOND, || world.committed() > committed).await);
    });
}

#[test]
fn a_new_run_does_not_wait_for_a_machine_that_came_and_died() {
    scenario_with(1, LONG, async |world| {
        let launch = || world.launch(&with_windows_of(30, 3));
        launch();
        sleep(SECOND).await;
        let second = launch();
        sleep(3 * SECOND).await;
        second.end(Fate::Vanished);
        sleep(3 * SECOND).await;
        launch();
        assert!(world.within(10 * SECOND, || world.auditor.furthest.get() > 0).await);
    });
}

#[test]
fn a_loss_during_a_stop_is_recovered_before_the_others_leave() {
    scenario_with(1, LONG, async |world| {
        let machines = after_a_late_join(world).await;
        sleep(5 * SECOND).await;
        world.medium.disk().weather.part_time = 3 * SECOND;
        let (reached, leader) = (world.auditor.furthest.get(), world.epochs().await[1].metadata.leader.pid);
        machines.iter().for_each(|machine| machine.interrupt(Interrupt::Stop));
        sleep(6 * SECOND).await;
        machines[(leader as usize + 1) % 5].end(Fate::Vanished);
        world.settle().await;
        assert!((reached..UNTIL).contains(&world.committed()));
    });
}

#[test]
fn a_window_ends_early_if_the_kept_spikes_would_pass_their_bound() {
    scenario_with(1, LONG, async |world| {
        world.kept_spike_bytes.set(60_000);
        let machines = Vec::from_iter((0..4).map(|_| world.launch(&with_windows_of(3600, 4))));
        world.within(600 * SECOND, || world.auditor.furthest.get() > 7 * UNTIL / 8).await;
        assert!(world.committed() > 0);
        let lost = lose(world, &machines[1]).await;
        world.settle().await;
        assert!(wasted(world) <= lost && world.history().await.commits().len() < 20);
    });
}

/// Each machine is lost in turn, and another comes in its place. Gives how often the run has committed meanwhile.
async fn commits_under_losses(world: &Rc<World>, settings: &Settings, losses: usize) -> usize {
    running(world, settings).await;
    for lost in 0..losses {
        sleep(15 * SECOND).await;
        world.machine(lost).end(Fate::Vanished);
        world.launch(settings);
    }
    world.history().await.commits().len() - 1
}

#[test]
fn commits_keep_coming_when_losses_are_closer_together_than_windows() {
    scenario_with(1, Physics { until: 100_000, ..LONG }, async |world| {
        let settings = Settings { until: 100_000, ..with_windows_of(30, 8) };
        let commits = commits_under_losses(world, &settings, 16).await;
        assert!(commits >= 4, "{commits}");
    });
}

#[test]
fn a_share_that_is_saved_stays_so_through_two_losses() {
    scenario_with(1, Physics { until: 100_000, ..LONG }, async |world| {
        let settings = Settings { until: 100_000, ..with_windows_of(1, 4) };
        let machines = running(world, &settings).await;
        for late in &machines[1..] {
            world.medium.disk().weather.stuck_uploads.insert(late.process.id);
        }
        sleep(5 * SECOND).await;
        let committed = world.committed();
        machines[1].end(Fate::Vanished);
        await_epochs(world, 2).await;
        machines[2].end(Fate::Vanished);
        await_epochs(world, 3).await;
        world.medium.disk().weather.stuck_uploads.clear();
        world.pass(committed).await;
        let (history, first) = (world.history().await, world.epochs().await[0].number);
        let commit = history.commits().iter().find(|commit| commit.start == committed).unwrap();
        assert_eq!((commit.oldest_epoch, commit.epoch), (Some(first), first + 2));
    });
}

#[test]
fn machines_without_room_for_their_spikes_go_back_to_the_last_commit_and_say_so() {
    scenario_with(1, LONG, async |world| {
        world.kept_spike_bytes.set(1000);
        let machines =
            running(world, &Settings { window: WindowLength::fixed(900), ..with_windows_of(30, 4) }).await;
        sleep(20 * SECOND).await;
        let lost = lose(world, &machines[1]).await;
        world.settle().await;
        let says_so = |event: &Event| matches!(event, Event::Warning(text) if text.contains("goes back"));
        assert!(wasted(world) > lost && machines[0].events.borrow().iter().any(says_so));
        assert_eq!(world.committed(), UNTIL);
    });
}

fn in_one_window(machines: usize) -> Settings {
    Settings { window: WindowLength::fixed(UNTIL), ..with_windows_of(0, machines) }
}

/// Starts a run, and gives one of its machines that does not lead, once the run has passed `step`.
async fn follower_at(world: &Rc<World>, settings: &Settings, step: Step) -> Rc<Machine> {
    (0..settings.machines).for_each(|_| _ = world.launch(settings));
    assert!(world.within(600 * SECOND, || world.auditor.furthest.get() > step).await);
    world.machine((world.epochs().await[0].metadata.leader.pid as usize + 1) % settings.machines)
}

#[test]
fn a_spare_whose_end_the_run_has_passed_costs_the_survivors_no_step() {
    scenario_with(1, LONG, async |world| {
        let victim = follower_at(world, &in_one_window(3), 1000).await;
        world.launch(&Settings { spare: true, until: 500, ..in_one_window(3) });
        sleep(3 * SECOND).await;
        let lost = lose(world, &victim).await;
        world.settle().await;
        assert_eq!(wasted(world), lost);
    });
}

#[test]
fn nor_does_the_loss_of_a_shorter_launch_during_its_last_save() {
    scenario_with(1, LONG, async |world| {
        follower_at(world, &in_one_window(2), 0).await;
        let shorter = world.launch(&Settings { until: 1000, ..in_one_window(2) });
        assert!(world.within(600 * SECOND, || shorter.reached.get().1 > 990).await);
        world.medium.disk().weather.stuck_uploads.insert(shorter.process.id);
        sleep(5 * SECOND).await;
        let lost = lose(world, &shorter).await;
        world.settle().await;
        assert_eq!(wasted(world), lost);
    });
}

#[test]
fn a_machine_comes_back_from_quarantine_within_a_window_but_not_for_ever() {
    let until = 60_000;
    scenario_with(1, Physics { until, ..LONG }, async |world| {
        world.kept_spike_bytes.set(1 << 30);
        let settings = Settings { until, window: WindowLength::fixed(until), ..settings(2) };
        let (victim, mut returns) = (follower_at(world, &settings, 0).await, Vec::new());
        for _ in 0..4 {
            let epoch = victim.reached.get().0;
            victim.lose_a_rank(SECOND);
            returns.push(world.within(200 * SECOND, || victim.reached.get().0 > epoch).await);
        }
        assert_eq!((returns, world.committed()), (vec![true, true, true, false], 0));
    });
}
