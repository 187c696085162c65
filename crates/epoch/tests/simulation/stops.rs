//! Machines that are asked to stop. All times are simulated.
//!
//! `STOP_SEED=6000000123 cargo test -p ranvier-epoch --test simulation stops -- --nocapture` replays a schedule.

use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use ranvier_epoch::{Ending, Epoch, Interrupt, Process, Settings, Timeouts, WindowLength};
use ranvier_model::Step;
use ranvier_plan::{Options, Placement};
use rayon::prelude::*;
use strum::VariantArray;
use tokio::time::sleep;

use crate::auditor::Promise;
use crate::lopsided::{HANDICAPS, handicap, launch_small};
use crate::machines::{Fate, Machine, NoRoom};
use crate::medium::{Handicap, Weather};
use crate::recovery::{CLUSTER, SECOND, recovery, running, settings, sizes};
use crate::seeded::seeds;
use crate::world::{Aftermath, Physics, World, scenario, simulate};

/// The first seed of the schedules in which machines are stopped, and nothing else goes wrong. In every fourth a machine
/// or the store is lost as well, and the stops need only end in time.
const STOPS: u64 = 6_000_000_000;

/// From this seed on each such schedule has a [`Twist`].
const TWISTED_STOPS: u64 = 6_500_000_000;

/// A stop gives up after so long without progress (S4 of the guarantees).
const PROMISED_PATIENCE: Duration = Duration::from_secs(25);
/// It hears of progress at most so much later. Without hints, that takes two heartbeats: the worker's and the leader's.
const DELAY_OF_NEWS: Duration = Duration::from_secs(4);

/// What else the stops meet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, VariantArray)]
enum Twist {
    SlowPlanning,
    NoRoomForHandover,
    SmallMachine,
    /// A machine that can use the store for little more than its heartbeats.
    ShutOutMachine,
    /// A few steps ahead as the stops begin.
    DeadEnd,
}

/// What the schedules without a twist must reach.
const OCCASIONS: [&str; 8] = [
    "the leader was a spare",
    "the leader stood by",
    "the leader had left",
    "in a handover",
    "in a build",
    "with steps to save",
    "as a spare was relieved",
    "with nothing else to wait for than the deadline",
];

/// A signal, and what the machine's ranks had done by then.
pub struct Stop {
    pub machine: Rc<Machine>,
    at: Duration,
    pub committed: Step,
    pub epoch: u64,
    pub step: Step,
}

impl Stop {
    /// Sends the signal.
    pub fn of(world: &World, machine: &Rc<Machine>) -> Self {
        let (epoch, step) = machine.reached.get();
        world.trace(format!("STOP of {}, at step {step} of epoch {epoch}", machine.process));
        machine.interrupt(Interrupt::Stop);
        Self { machine: machine.clone(), at: world.now(), committed: world.committed(), epoch, step }
    }

    fn took(&self) -> Duration {
        self.machine.exited.get().map_or(Duration::MAX, |exited| exited.saturating_sub(self.at))
    }
}

/// Whether all who work in the `epoch` had built their ranks before any of its machines was stopped. Only then has it a
/// window in progress.
pub fn was_under_way(world: &World, epoch: &Epoch, stops: &[Stop]) -> bool {
    let processes = || epoch.members.iter().map(|it| &it.process).chain([&epoch.metadata.leader]);
    let own_stops = stops.iter().filter(|stop| processes().any(|it| *it == stop.machine.process));
    let first_stop = own_stops.map(|stop| stop.at).min().unwrap_or(Duration::MAX);
    epoch.workers().all(|worker| {
        let machine = world.machine(worker.process.pid as usize);
        machine.began.borrow().get(&epoch.number).is_some_and(|&began| began < first_stop)
    })
}

/// Holds each of the `stops` to its promise, and says which [`OCCASIONS`] they met.
/// A machine that a recovery has left out does not wait for the others' commit. They must have `committed_by_then`, when the
/// last of the stopped machines left. No window can be committed that needs the machine that is `shut_out` from the store.
async fn audit(
    world: &World,
    stops: &[Stop],
    committed_by_then: Step,
    shut_out: Option<&Process>,
) -> Vec<&'static str> {
    let (epochs, mut occasions) = (world.epochs().await, Vec::new());
    for stop in stops {
        let Some(epoch) = epochs.iter().find(|epoch| epoch.number == stop.epoch) else { continue };
        let mut needed = epoch.workers().map(|it| &it.process).chain([&epoch.metadata.leader]);
        if shut_out.is_some_and(|it| needed.any(|process| process == it)) {
            continue;
        }
        let is_under_way = was_under_way(world, epoch, stops);
        let (owed, log) = (if is_under_way { stop.step } else { epoch.start }, stop.machine.outcome().log);
        let is_left_out = log.epoch().and_then(|it| Epoch::of(it).ok()).is_some_and(|it| {
            it.metadata.recovery.is_some() && it.members.iter().all(|it| it.process != stop.machine.process)
        });
        let kept = if is_left_out { committed_by_then } else { log.committed() };
        world.auditor.require(kept >= owed, Promise::CleanStop, || {
            format!("{} left with {kept} of {owed} steps committed", stop.machine.process)
        });
        let leader = world.machine(epoch.metadata.leader.pid as usize);
        let is_handing_over =
            |it: &Epoch| it.handover.is_some() && (stop.committed + 1..=stop.step).contains(&it.start);
        let met = [
            leader.settings.spare && epoch.members.iter().all(|it| it.process != leader.process),
            epoch.members.iter().any(|it| it.process == leader.process && it.stands_by),
            leader.exited.get().is_some_and(|exited| exited < stop.at),
            epochs.iter().any(is_handing_over),
            !is_under_way,
            owed > stop.committed,
            epochs.iter().any(|it| is_handing_over(it) && !it.metadata.relieved.is_empty()),
        ];
        occasions.extend(OCCASIONS.into_iter().zip(met).filter_map(|(it, is_met)| is_met.then_some(it)));
    }
    occasions
}

fn draw_settings(rng: &mut Rng, until: Step) -> Settings {
    let machines = rng.usize(1..=5);
    let window = match rng.u8(..4) {
        0 => WindowLength::fixed(rng.u32(2..40)),
        1 => WindowLength::fixed(until),
        kind => WindowLength { steps: (kind == 2).then_some(50), time: Some(SECOND) },
    };
    let placement = [Placement::Auto, Placement::Area, Placement::Interleaved][rng.usize(..3)];
    Settings {
        machines,
        min_machines: if rng.bool() { rng.usize(1..=machines) } else { 1 },
        timeouts: if rng.bool() { Timeouts::default() } else { Timeouts::all(8 * SECOND) },
        plan: Options { placement, ..Options::default() },
        ..Settings::new(until, window)
    }
}

fn play(seed: u64) -> Aftermath<Option<Vec<&'static str>>> {
    let (mut rng, ms) = (Rng::with_seed(!seed), Duration::from_millis);
    let physics = Physics {
        until: 400,
        tick: ms(rng.u64(50..120)),
        build: ms(rng.u64(1..3000)),
        store_latency_ms: rng.u64(1..60),
        ..CLUSTER
    };
    let (mut settings, has_loss) = (draw_settings(&mut rng, physics.until), seed.is_multiple_of(4));
    let twist = (seed >= TWISTED_STOPS).then(|| Twist::VARIANTS[rng.usize(..Twist::VARIANTS.len())]);
    if twist == Some(Twist::NoRoomForHandover) {
        settings.handover_memory = Some(Arc::new(NoRoom));
    }
    simulate(seed, physics, None, async |world| {
        world.trace(format!("{physics:?}\n{settings:?}\n{twist:?}"));
        if twist == Some(Twist::SlowPlanning) {
            world.planning_time.set(ms(rng.u64(..8000)));
        }
        world.medium.disk().weather.part_time = ms(rng.u64(..1000)).mul_f64(rng.f64());
        if rng.u8(..4) == 0 {
            let mut faults = world.hint_faults.get();
            faults.lost = 1.0;
            world.hint_faults.set(faults);
        }
        let launch = |rng: &mut Rng, spare| {
            let (host, experiment) = (format!("host{}", rng.u8(..)), world.experiment.clone());
            Machine::launch(world, host, rng.u32(1..=3), experiment, Settings { spare, ..settings.clone() })
        };
        let has_spare = settings.machines > 1 && rng.bool();
        if has_spare {
            launch(&mut rng, true);
            sleep(SECOND).await;
        }
        let is_spare_needed = has_spare && rng.bool();
        (usize::from(is_spare_needed)..settings.machines).for_each(|_| _ = launch(&mut rng, false));
        if is_spare_needed {
            sleep(settings.timeouts.store).await;
        }
        let mut shut_out = None;
        match twist {
            Some(Twist::SmallMachine) => _ = launch_small(world, rng.usize(..3), &settings),
            Some(Twist::ShutOutMachine) if settings.machines > 1 => {
                let machine = launch(&mut rng, false);
                world.within(5 * SECOND, || !machine.events.borrow().is_empty()).await;
                handicap(world, &machine, HANDICAPS[rng.usize(..HANDICAPS.len())]);
                shut_out = Some(machine.process.clone());
                let committed = world.committed();
                world.within(60 * SECOND, || world.committed() > committed + 50).await;
            }
            _ => {}
        }
        sleep(world.planning_time.get() + ms(rng.u64(..8000))).await;
        if rng.bool() {
            launch(&mut rng, false);
            let wait = if twist.is_some() { ms(rng.u64(..5000)) } else { 5 * SECOND };
            world.within(wait, || world.medium.disk().handover_attempts > 0).await;
        }
        if twist == Some(Twist::DeadEnd) {
            world.dead_end.set(Some(world.auditor.furthest.get() + rng.u32(1..20)));
        }

        let (mut machines, mut stops) = (world.alive(), Vec::new());
        rng.shuffle(&mut machines);
        machines.truncate(rng.usize(1..10));
        let spread = ms([0, 100, 1000, 5000][rng.usize(..4)]);
        for machine in &machines {
            sleep(spread.mul_f64(rng.f64())).await;
            if has_loss && rng.bool() {
                match rng.u8(..4) {
                    0 => world.medium.disk().weather.is_full = true,
                    1 => world.medium.disk().weather.is_away = true,
                    kind => machine.end(if kind == 2 { Fate::Killed } else { Fate::Vanished }),
                }
            }
            if rng.u8(..4) == 0 {
                machine.set_lagging(true);
                sleep(ms(rng.u64(..600))).await;
            }
            stops.extend(machine.is_alive().then(|| Stop::of(world, machine)));
            machine.set_lagging(false);
        }
        let have_all_left =
            world.within(2 * settings.grace, || machines.iter().all(|machine| !machine.is_alive())).await;
        let committed_by_then = world.committed();
        world.medium.disk().weather = Weather { latency_ms: physics.store_latency_ms, ..Weather::default() };
        (0..settings.machines).for_each(|_| _ = launch(&mut rng, false));
        world.settle().await;
        let is_doomed = world.dead_end.get().is_some_and(|step| step <= physics.until);
        // The last commit may have landed in an outage, and no machine have been told of it.
        assert_eq!(world.history().await.committed() < physics.until, is_doomed);

        // A recovery for a stop is progress, and gives it more time. Nothing but that may, since the store is quick here.
        let epochs = world.epochs().await;
        let was_rescued = |stop: &Stop| {
            let is_recovery =
                |it: &Epoch| it.number > stop.epoch && it.start < stop.step && it.metadata.recovery.is_some();
            let is_saved =
                || matches!(&*stop.machine.result.borrow(), Some(Ok(it)) if it.log.committed() >= stop.step);
            (settings.grace..2 * settings.grace).contains(&stop.took())
                && epochs.iter().any(is_recovery)
                && is_saved()
        };
        let longest =
            stops.iter().filter(|stop| !was_rescued(stop)).map(Stop::took).max().unwrap_or_default();
        if has_loss || shut_out.is_some() {
            world.auditor.require(have_all_left, Promise::CleanStop, || "a stop did not end".into());
            for stop in stops.iter().filter(|_| have_all_left) {
                let idle = world.longest_idle_time(stop.at..stop.at + stop.took());
                world.auditor.require(idle <= PROMISED_PATIENCE + DELAY_OF_NEWS, Promise::CleanStop, || {
                    format!("{} waited for {idle:?} without progress", stop.machine.process)
                });
            }
        } else {
            let is_in_time = longest < settings.grace - SECOND;
            world.auditor.require(is_in_time, Promise::CleanStop, || format!("a stop took {longest:?}"));
        }
        match has_loss || is_doomed {
            true => Vec::from_iter((longest >= settings.grace).then_some(OCCASIONS[7])),
            false => audit(world, &stops, committed_by_then, shut_out.as_ref()).await,
        }
    })
}

#[test]
fn stops_at_any_moment_commit_every_step_that_was_taken_and_end_in_time() {
    if let Ok(seed) = std::env::var("STOP_SEED") {
        let aftermath = play(seed.parse().expect("a number"));
        println!("{}", aftermath.trace);
        return assert_eq!(aftermath.breaches, []);
    }
    assert_eq!(play_all(seeds(STOPS, 1000)), BTreeSet::from(OCCASIONS));
}

#[test]
fn so_do_stops_beside_slow_plans_unfit_machines_and_dead_ends() {
    play_all(seeds(TWISTED_STOPS, 500));
}

#[test]
fn so_does_the_stop_of_a_machine_that_has_not_learnt_that_it_is_needed() {
    assert_eq!(play(6_562_000_455).breaches, []);
}

#[test]
fn nor_is_a_window_dropped_if_the_first_read_that_would_have_told_it_still_hangs() {
    scenario(CLUSTER, async |world| {
        let timeouts = Timeouts { store: 60 * SECOND, ..Timeouts::default() };
        let settings = Settings { min_machines: 8, plan: Options::default(), timeouts, ..settings(8) };
        let machines = running(world, &settings).await;
        let worker = world.machine(world.epochs().await[0].workers().next().unwrap().process.pid as usize);
        let spare = world.launch(&Settings { spare: true, ..settings });
        sleep(3 * SECOND).await;
        handicap(world, &spare, Handicap::LargestCall(2000));
        machines[1..].iter().find(|it| it.index != worker.index).unwrap().end(Fate::Killed);
        recovery(world).await;
        assert!(world.epochs().await[1].members.iter().any(|it| it.process == spare.process && it.stands_by));

        world.medium.disk().weather.part_time = 5 * SECOND;
        sleep(SECOND).await;
        spare.interrupt(Interrupt::Stop);
        sleep(SECOND).await;
        let stop = Stop::of(world, &worker);
        assert!(world.within(20 * SECOND, || !worker.is_alive()).await);
        assert!(stop.step > stop.committed && worker.outcome().log.committed() >= stop.step, "it is dropped");
    });
}

/// Gives the [`OCCASIONS`] that the schedules met.
fn play_all(seeds: Range<u64>) -> BTreeSet<&'static str> {
    let summarise = |seed| {
        let Aftermath { value, breaches, .. } = play(seed);
        (value.unwrap_or_default(), breaches.first().map(|breach| format!("STOP_SEED={seed}: {breach:?}")))
    };
    let (occasions, failures): (Vec<_>, Vec<_>) = seeds.into_par_iter().map(summarise).unzip();
    let failures = Vec::from_iter(failures.into_iter().flatten());
    assert!(failures.is_empty(), "{} failed: {:#?}", failures.len(), &failures[..failures.len().min(20)]);
    BTreeSet::from_iter(occasions.concat())
}

#[test]
fn a_stop_during_a_build_leaves_at_once_whoever_builds() {
    for (spare_leads, stopped) in [(false, 0), (false, 1), (true, 0), (true, 1)] {
        scenario(Physics { build: 100 * SECOND, ..CLUSTER }, async |world| {
            world.launch(&Settings { spare: spare_leads, ..settings(2) });
            sleep(SECOND).await;
            (0..=usize::from(spare_leads)).for_each(|_| _ = world.launch(&settings(2)));
            sleep(10 * SECOND).await;
            let stop = Stop::of(world, &world.machine(stopped));
            sleep(2 * SECOND).await;
            assert!(stop.took() < 2 * SECOND && stop.machine.outcome().ending == Ending::Stopped);
        });
    }
}

#[test]
fn a_stop_takes_at_most_25_s_even_if_the_store_never_answers() {
    for machines in [1, 3] {
        scenario(CLUSTER, async |world| {
            let machines = running(world, &settings(machines)).await;
            world.medium.disk().weather = Weather { is_away: true, hangs: u64::MAX, ..Weather::default() };
            machines.iter().for_each(|machine| machine.interrupt(Interrupt::Stop));
            sleep(25 * SECOND).await;
            assert!(machines.iter().all(|machine| machine.outcome().ending == Ending::Stopped));
        });
    }
}

#[test]
fn a_stop_waits_for_a_save_of_minutes_as_long_as_that_makes_progress() {
    for (count, slow, gets_stuck) in [(1, 0, false), (3, 0, false), (3, 2, false), (1, 0, true), (3, 2, true)]
    {
        scenario(CLUSTER, async |world| {
            let window = WindowLength { steps: None, time: Some(5 * SECOND) };
            let settings = Settings {
                window,
                part_bytes: 1 << 18,
                parts_in_flight: 2,
                parts_while_loading: 2,
                ..settings(count)
            };
            // The first leads. The slow one has most of the ranks, and so many neurons under any plan.
            let mut machines = Vec::new();
            for place in 0..count {
                let (host, ranks) = (format!("host{place}"), if place == slow { 8 } else { 1 });
                machines.push(Machine::launch(
                    world,
                    host,
                    ranks,
                    world.experiment.clone(),
                    settings.clone(),
                ));
                sleep(SECOND).await;
            }
            world.pass(0).await;
            let epoch = world.epochs().await.pop().unwrap();
            assert_eq!((&epoch.metadata.leader, epoch.workers().count()), (&machines[0].process, count));
            // Each neuron fills a part, which takes the slow machine 12 s to write.
            world.ballast_bytes.set(3 << 18);
            world.medium.disk().weather.narrow_links.insert(machines[slow].process.id, 2 << 14);
            let stops = Vec::from_iter(machines.iter().map(|machine| Stop::of(world, machine)));
            sleep(if count == 1 { 120 } else { 60 } * SECOND).await;
            assert_eq!(world.alive().len(), count);
            if gets_stuck {
                world.medium.disk().weather = Weather { is_away: true, ..Weather::default() };
                assert!(world.within(25 * SECOND, || world.alive().is_empty()).await);
            } else {
                world.settle().await;
                assert!(stops.iter().all(|stop| stop.machine.outcome().log.committed() >= stop.step));
            }
        });
    }
}

#[test]
fn a_stop_cuts_a_window_short_whose_fixed_end_is_far() {
    scenario(CLUSTER, async |world| {
        let settings = Settings { window: WindowLength::fixed(CLUSTER.until), ..settings(2) };
        let machines = [(); 2].map(|()| world.launch(&settings));
        sleep(5 * SECOND).await;
        let stop = Stop::of(world, &machines[0]);
        sleep(8 * SECOND).await;
        assert!(
            stop.step > 0 && (stop.step..CLUSTER.until).contains(&stop.machine.outcome().log.committed())
        );
    });
}

#[test]
fn a_stop_costs_the_machines_that_stay_no_step() {
    for leaver in [0, 1] {
        scenario(CLUSTER, async |world| {
            running(world, &settings(3)).await[leaver].interrupt(Interrupt::Stop);
            recovery(world).await;
            world.settle().await;
            let all = u64::from(CLUSTER.until * world.experiment.network.neuron_count());
            assert_eq!(world.auditor.neuron_steps.get(), all);
        });
    }
}

#[test]
fn the_stop_of_a_machine_that_stands_by_ends_no_epoch_while_enough_are_left() {
    scenario(CLUSTER, async |world| {
        let machines =
            running(world, &Settings { min_machines: 3, plan: Options::default(), ..settings(4) }).await;
        let first = world.epochs().await.remove(0);
        let idle = machines[1..].iter().find(|it| first.workers().all(|worker| worker.process != it.process));
        let stop = Stop::of(world, idle.unwrap());
        world.settle().await;
        assert!(stop.took() < SECOND);
        assert_eq!(sizes(world).await, [4]);
    });
}

#[test]
fn the_loss_of_a_machine_that_stands_by_does_not_cost_a_stop_its_window() {
    scenario(CLUSTER, async |world| {
        let machines =
            running(world, &Settings { min_machines: 8, plan: Options::default(), ..settings(8) }).await;
        let worker = world.machine(world.epochs().await[0].workers().next().unwrap().process.pid as usize);
        world.medium.disk().weather.part_time = 5 * SECOND;
        sleep(SECOND).await;
        let stop = Stop::of(world, &worker);
        sleep(SECOND).await;
        machines[1..].iter().find(|it| it.index != worker.index).unwrap().interrupt(Interrupt::Abort);
        assert!(world.within(20 * SECOND, || !worker.is_alive()).await);
        assert!(stop.step > stop.committed && worker.outcome().log.committed() >= stop.step);
    });
}
