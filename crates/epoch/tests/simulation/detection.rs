//! How soon a run goes on after a fault, and that it evicts nobody without one. All times are simulated.

use std::rc::Rc;
use std::time::Duration;

use ranvier_epoch::{Epoch, Settings, State, Timeouts, WindowLength};
use tokio::time::sleep;

use crate::datagrams::HintFaults;
use crate::machines::{Fate, Machine};
use crate::recovery::{CLUSTER, SECOND, recovery, running, settings, sizes};
use crate::world::{Physics, World, scenario, scenario_with};

/// Building takes half a second, as it does when synapses are drawn, and a window about as long.
const QUICK: Physics =
    Physics { until: 50_000, tick: Duration::from_millis(20), build: Duration::from_millis(500), ..CLUSTER };

fn long_run(machines: usize) -> Settings {
    Settings { until: QUICK.until, ..settings(machines) }
}

fn partition(world: &World, near: &[Rc<Machine>], far: &[Rc<Machine>]) {
    let pairs = near.iter().flat_map(|a| far.iter().flat_map(|b| [(a.index, b.index), (b.index, a.index)]));
    world.cuts.borrow_mut().extend(pairs);
}

/// Each strikes the first few of the machines, and spares the others.
type Fault = fn(&World, &[Rc<Machine>], &[Rc<Machine>]);

const FAULTS: [(&str, Fault); 5] = [
    ("killed", |_, victims, _| victims.iter().for_each(|it| it.end(Fate::Killed))),
    ("without power", |_, victims, _| victims.iter().for_each(|it| it.end(Fate::Vanished))),
    ("paused", |_, victims, _| victims.iter().for_each(|it| it.set_paused(true))),
    ("cut off from the others", partition),
    ("cut off from everything", |world, victims, others| {
        partition(world, victims, others);
        let weather = &mut world.medium.disk().weather;
        weather.cut_off.extend(victims.iter().map(|it| it.process.id));
        weather.hangs = u64::MAX;
    }),
];

#[test]
fn a_commit_follows_any_loss_within_a_few_seconds_at_any_size() {
    // The leader is machine 0.
    let cases = [(8, 1..2, 5.0), (8, 0..1, 5.0), (8, 0..3, 6.5), (200, 5..6, 5.0), (200, 0..1, 8.0)];
    for ((machines, victims, limit_s), (name, fault)) in
        cases.iter().flat_map(|case| FAULTS.map(|it| (case, it)))
    {
        scenario(QUICK, async |world| {
            let mut others = running(world, &long_run(*machines)).await;
            // The model has fewer neurons than there are machines, and cutting off one without any harms nobody.
            let epoch = world.epochs().await.remove(0);
            let is_idle = |machine: &Machine| {
                let rank = epoch.members.iter().position(|member| member.process == machine.process).unwrap();
                epoch.metadata.plan.as_ref().unwrap().owned(&world.experiment.network, rank as u32).is_empty()
            };
            others[1..].sort_by_key(|machine| is_idle(machine));
            if name == "cut off from the others" && is_idle(&others[victims.start]) {
                return;
            }
            let lost: Vec<_> = others.drain(victims.clone()).collect();
            fault(world, &lost, &others);
            let took = recovery(world).await;
            println!("machines {victims:?} of {machines} are {name}: {took:.1?}");
            assert!(took.as_secs_f64() < *limit_s);
            assert_eq!(sizes(world).await, [*machines, others.len()]);
        });
    }
}

/// Each survivor has more broken links than either of the dead, whose last heartbeats may be read only after their death.
#[test]
fn no_healthy_machine_is_dropped_in_place_of_two_that_die_one_after_the_other() {
    let cases = (0..25).flat_map(|gap| (0..12).map(move |phase| (40 * gap, 90 * phase)));
    for (seed, (gap_ms, phase_ms)) in (0..).zip(cases) {
        let (machines, store_latency_ms) = ([3, 4, 6][seed as usize % 3], [20, 400][seed as usize / 3 % 2]);
        scenario_with(seed, Physics { store_latency_ms, ..QUICK }, async |world| {
            let mut healthy = running(world, &long_run(machines)).await;
            for wait_ms in [phase_ms, gap_ms] {
                sleep(Duration::from_millis(wait_ms)).await;
                healthy.pop().unwrap().end(Fate::Killed);
            }
            recovery(world).await;
            for Epoch { members, metadata, .. } in world.epochs().await {
                let has_all =
                    healthy.iter().all(|it| members.iter().any(|member| member.process == it.process));
                assert!(
                    has_all && !metadata.reason.contains("links to"),
                    "seed {seed}, {gap_ms} ms apart: {}",
                    metadata.reason
                );
            }
        });
    }
}

#[test]
fn replayed_hints_neither_keep_the_dead_alive_nor_get_the_living_evicted() {
    for (machines, victims) in [(4, 1..2), (4, 2..3), (4, 3..4), (5, 1..2), (6, 1..3), (6, 4..6)] {
        scenario(QUICK, async |world| {
            world.hint_faults.set(HintFaults { replayed: 1.0, ..HintFaults::default() });
            let lost = &running(world, &long_run(machines)).await[victims];
            sleep(10 * SECOND).await;
            lost.iter().for_each(|machine| machine.end(Fate::Vanished));
            assert!(recovery(world).await < 5 * SECOND);
            assert_eq!(sizes(world).await, [machines, machines - lost.len()]);
            assert!(world.epochs().await[1].metadata.reason.contains("fell silent"));
        });
    }
}

#[test]
fn status_tells_of_a_partition_long_before_the_timeout() {
    for near in 1..4 {
        scenario(Physics { link_timeout: 20 * SECOND, ..QUICK }, async |world| {
            let settings = Settings { timeouts: Timeouts::all(20 * SECOND), ..long_run(4) };
            let machines = running(world, &settings).await;
            partition(world, &machines[..near], &machines[near..]);
            sleep(5 * SECOND).await;
            for _ in 0..5 {
                let state = world.status().await.state;
                assert!(matches!(&state, State::Waiting(why) if why.contains("spikes from")), "{state:?}");
                sleep(SECOND).await;
            }
            world.cuts.take();
            sleep(3 * SECOND).await;
            assert_eq!((world.status().await.state, sizes(world).await), (State::Running, vec![4]));
        });
    }
}

#[test]
fn earlier_losses_do_not_slow_a_takeover() {
    scenario(QUICK, async |world| {
        let machines = running(world, &long_run(8)).await;
        machines[1].end(Fate::Vanished);
        recovery(world).await;
        for _ in 0..5 {
            let leader = world.epochs().await.pop().unwrap().metadata.leader;
            machines.iter().find(|machine| machine.process == leader).unwrap().end(Fate::Vanished);
            assert!(recovery(world).await < 4 * SECOND);
        }
    });
}

#[test]
fn a_window_of_200_machines_is_committed_without_waiting_for_a_poll() {
    scenario(QUICK, async |world| {
        let machines = running(world, &long_run(200)).await;
        for _ in 0..5 {
            let next = world.committed() + 20;
            assert!(world.within(60 * SECOND, || machines.iter().all(|it| it.finished.get() >= next)).await);
            // A poll would take 1.6 s.
            assert!(world.pass(next - 1).await < SECOND / 2);
        }
    });
}

#[test]
fn a_machine_that_pauses_again_and_again_is_left_out() {
    scenario(QUICK, async |world| {
        let machines = running(world, &long_run(4)).await;
        let calm = steps_in(world, 20 * SECOND).await as f64 / 20.0;
        let pauser = machines[2].clone();
        world.spawn(async move {
            for is_paused in [true, false].into_iter().cycle() {
                pauser.set_paused(is_paused);
                sleep(if is_paused { 6 } else { 4 } * SECOND).await;
            }
        });
        let share = steps_in(world, 200 * SECOND).await as f64 / 200.0 / calm;
        assert!(share > 0.85, "{share}");
    });
}

async fn steps_in(world: &World, time: Duration) -> u32 {
    let before = world.committed();
    sleep(time).await;
    world.committed() - before
}

#[test]
fn a_long_partition_does_not_slow_the_next_recovery() {
    for (cut_off, lasting_s) in (0..6).flat_map(|machine| [60, 61, 62, 63].map(|s| (machine, s))) {
        scenario(QUICK, async |world| {
            let mut machines = running(world, &Settings { min_machines: 4, ..long_run(6) }).await;
            partition(world, &machines[..3], &machines[3..]);
            sleep(lasting_s * SECOND).await;
            world.cuts.take();
            let victim = machines.remove(cut_off);
            partition(world, &[victim], &machines);
            let took = world.pass(world.committed()).await;
            println!("machine {cut_off} is cut off after {lasting_s} s: {took:.1?}");
            assert!(took < 10 * SECOND);
        });
    }
}

#[test]
fn a_long_partition_costs_no_builds_and_no_long_quarantine() {
    for lasting_s in 60..66 {
        scenario(Physics { build: 5 * SECOND, ..QUICK }, async |world| {
            let mut machines = running(
                world,
                &Settings { min_machines: 4, window: WindowLength::fixed(100), ..long_run(6) },
            )
            .await;
            partition(world, &machines[..3], &machines[3..]);
            sleep(lasting_s * SECOND).await;
            world.cuts.take();
            let leader = machines.remove(0);
            partition(world, &[leader], &machines);
            assert!(world.pass(world.committed()).await < 14 * SECOND);
            world.cuts.take();
            sleep(45 * SECOND).await;
            assert_eq!(sizes(world).await.last(), Some(&6));
        });
    }
}

#[test]
fn nobody_is_evicted_for_a_brief_pause_for_lost_hints_or_for_a_store_that_stalls_for_some() {
    scenario(QUICK, async |world| {
        let machines = running(world, &long_run(4)).await;
        for machine in &machines {
            machine.set_paused(true);
            sleep(3 * SECOND / 2).await;
            machine.set_paused(false);
            sleep(3 * SECOND).await;

            let weather = world.medium.disk().weather.clone();
            world.medium.disk().weather.cut_off.insert(machine.process.id);
            sleep(11 * SECOND).await;
            world.medium.disk().weather = weather;
            sleep(5 * SECOND).await;
        }
        // The whole job is suspended.
        machines.iter().for_each(|machine| machine.set_paused(true));
        sleep(60 * SECOND).await;
        machines.iter().for_each(|machine| machine.set_paused(false));
        for lost in [0.05, 0.5, 1.0, 0.0] {
            world.hint_faults.set(HintFaults { lost, ..HintFaults::default() });
            assert!(steps_in(world, 60 * SECOND).await > 0);
        }
        assert_eq!(sizes(world).await, [4]);
    });
}

/// Old hints keep one end of a link content, so it never says in the store that the link is down.
#[test]
fn nobody_is_evicted_for_hints_that_come_late() {
    // With the second seed, the last hints of the dead machine once made it join again.
    for (seed, late) in
        [1, 1 + (4 << 40)].into_iter().flat_map(|seed| [0.7, 0.8, 0.9, 1.0].map(|late| (seed, late)))
    {
        scenario_with(seed, QUICK, async |world| {
            let window = WindowLength::fixed(1000);
            let machines = running(world, &Settings { window, ..long_run(8) }).await;
            world.hint_faults.set(HintFaults { late, ..HintFaults::default() });
            assert!(steps_in(world, 300 * SECOND).await > 0);
            assert_eq!(sizes(world).await, [8]);
            // Its last hints arrive for another half minute.
            machines[1].end(Fate::Vanished);
            sleep(20 * SECOND).await;
            assert_eq!(sizes(world).await, [8, 7]);
        });
    }
}

#[test]
fn without_hints_a_loss_is_found_through_the_store() {
    for victim in [0, 1] {
        scenario(QUICK, async |world| {
            world.hint_faults.set(HintFaults { lost: 1.0, ..HintFaults::default() });
            running(world, &long_run(8)).await[victim].set_paused(true);
            let took = recovery(world).await;
            println!("machine {victim} is paused, 0 being the leader: {took:.1?}");
            assert!(took < 11 * SECOND);
            assert_eq!(sizes(world).await, [8, 7]);
        });
    }
}

#[test]
fn a_machine_whose_hints_arrive_but_that_cannot_reach_the_store_is_given_up_in_the_end() {
    for victim in [0, 1] {
        scenario(QUICK, async |world| {
            let id = running(world, &long_run(4)).await[victim].process.id;
            world.medium.disk().weather.cut_off.insert(id);
            assert!(recovery(world).await < 20 * SECOND);
            assert_eq!(sizes(world).await, [4, 3]);
        });
    }
}

#[test]
fn a_machine_whose_parts_do_not_reach_the_store_is_left_out_unless_it_is_needed_or_all_are_like_it() {
    for (victims, min_machines, is_left_out) in
        [(0..1, 1, true), (1..2, 1, true), (1..2, 4, false), (1..4, 1, true), (0..4, 1, false)]
    {
        scenario(QUICK, async |world| {
            let machines =
                running(world, &Settings { min_machines, window: WindowLength::fixed(100), ..long_run(4) })
                    .await;
            let calm = steps_in(world, 10 * SECOND).await;
            world
                .medium
                .disk()
                .weather
                .stuck_uploads
                .extend(machines[victims].iter().map(|it| it.process.id));
            let steps = steps_in(world, 300 * SECOND).await;
            assert_eq!((steps > 30 * calm / 2, sizes(world).await.len() > 1), (is_left_out, is_left_out));
        });
    }
}

#[test]
fn on_a_slow_store_a_machine_that_is_late_with_its_parts_gets_as_long_again_as_the_others_took() {
    scenario(QUICK, async |world| {
        let machines = running(world, &Settings { window: WindowLength::fixed(100), ..long_run(4) }).await;
        world.medium.disk().weather.part_time = 40 * SECOND;
        world.medium.disk().weather.stuck_uploads.insert(machines[1].process.id);
        // The others give up on calls after 16 and 32 s, so they have saved after 88 s. A fixed wait would end 16 s later.
        sleep(160 * SECOND).await;
        assert_eq!(world.epochs().await.len(), 1);
        sleep(30 * SECOND).await;
        assert_eq!(world.epochs().await.len(), 2);
    });
}

#[test]
fn a_machine_that_is_needed_and_always_late_gets_more_time() {
    for (freeze_s, limit_s) in [(3, 30), (9, 60), (30, 200)] {
        scenario(Physics { build: 2 * SECOND, ..QUICK }, async |world| {
            let slow = running(world, &Settings { min_machines: 3, ..long_run(3) }).await[1].clone();
            freeze_at_each_epoch(world, freeze_s * SECOND, move |_| slow.clone());
            assert!(recovery(world).await < limit_s * SECOND);
        });
    }
}

#[test]
fn leaders_that_are_always_late_get_more_time() {
    scenario(Physics { build: 2 * SECOND, ..QUICK }, async |world| {
        let machines = running(world, &Settings { min_machines: 3, ..long_run(3) }).await;
        freeze_at_each_epoch(world, 5 * SECOND, move |epoch| {
            machines.iter().find(|machine| machine.process == epoch.metadata.leader).unwrap().clone()
        });
        assert!(recovery(world).await < 60 * SECOND);
    });
}

/// Whenever there is something to build, one machine freezes, as one that swaps might.
fn freeze_at_each_epoch(world: &Rc<World>, time: Duration, choose: impl Fn(&Epoch) -> Rc<Machine> + 'static) {
    let observer = world.clone();
    world.spawn(async move {
        loop {
            let epochs = observer.epochs().await;
            let slow = choose(epochs.last().unwrap());
            slow.set_paused(true);
            sleep(time).await;
            slow.set_paused(false);
            while sizes(&observer).await.len() == epochs.len() {
                sleep(SECOND / 10).await;
            }
        }
    });
}

#[test]
fn pauses_while_the_run_waits_do_not_slow_the_next_recovery() {
    for strikes_leader in [false, true] {
        scenario(QUICK, async |world| {
            let machines = running(world, &Settings { min_machines: 6, ..long_run(8) }).await;
            let victim = async || {
                let latest = Epoch::of(world.history().await.epoch().unwrap()).unwrap();
                let leader = machines.iter().find(|machine| machine.process == latest.metadata.leader);
                leader.filter(|_| strikes_leader).unwrap_or(&machines[1])
            };
            machines[5..].iter().for_each(|machine| machine.set_paused(true));
            for _ in 0..5 {
                sleep(10 * SECOND).await;
                let victim = victim().await;
                victim.set_paused(true);
                sleep(10 * SECOND).await;
                victim.set_paused(false);
            }
            sleep(3 * SECOND).await;
            let epochs = sizes(world).await.len();
            machines[5..].iter().for_each(|machine| machine.set_paused(false));
            while sizes(world).await.len() == epochs {
                sleep(SECOND / 50).await;
            }
            victim().await.end(Fate::Vanished);
            assert!(world.pass(world.committed()).await < 5 * SECOND);
        });
    }
}

#[test]
fn however_short_the_windows_128_machines_write_at_most_1100_small_objects_a_second() {
    scenario(QUICK, async |world| {
        running(world, &Settings { window: WindowLength::fixed(4), ..long_run(128) }).await;
        let before = world.medium.disk().small_writes;
        assert!(steps_in(world, 4 * SECOND).await > 0);
        assert!(world.medium.disk().small_writes - before < 4 * 1100);
    });
}
