//! Machines that pause again and again, each time for less than their timeout. All times are simulated.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ranvier_epoch::{Epoch, Settings, WindowLength};
use ranvier_plan::Placement;
use tokio::time::sleep;

use crate::machines::{Fate, Machine};
use crate::recovery::{CLUSTER, SECOND};
use crate::schedule::{RARE_COMMITS, play_with};
use crate::seeded::{assert_no_breaches, number};
use crate::world::{Physics, World, scenario};

const UNTIL: u32 = 1_000_000;
const REASON: &str = "held the others up";

/// Has a `machine` pause for three quarters of each `period`, until the flag that it gives is cleared.
fn stutter(world: &Rc<World>, machine: Rc<Machine>, period: Duration) -> Rc<Cell<bool>> {
    let goes_on = Rc::new(Cell::new(true));
    let flag = goes_on.clone();
    world.spawn(async move {
        while goes_on.get() && machine.is_alive() {
            machine.set_paused(true);
            sleep(period * 3 / 4).await;
            machine.set_paused(false);
            sleep(period / 4).await;
        }
    });
    flag
}

async fn last_epoch(world: &World) -> Epoch {
    // This view of the store takes no time.
    let log = world.medium.after_the_worst().existing_summary().await.unwrap();
    Epoch::of(log.epoch_with_members().expect("the run has begun")).unwrap()
}

async fn works(world: &World, machine: &Machine) -> bool {
    last_epoch(world).await.workers().any(|member| member.process.id == machine.process.id)
}

/// Whether the `machine` comes to work, or to stand by, within some `seconds`.
async fn comes_to(world: &World, machine: &Machine, is_to_work: bool, seconds: u32) -> bool {
    for _ in 0..seconds / 2 {
        sleep(2 * SECOND).await;
        if works(world, machine).await == is_to_work {
            return true;
        }
    }
    false
}

/// Tells a `story` of four machines that all work, with short windows and with one that never ends. The leader is first.
fn with_four_at_work(story: impl AsyncFn(&Rc<World>, &Settings, Vec<Rc<Machine>>)) {
    for window in [WindowLength { steps: None, time: Some(SECOND) }, WindowLength::fixed(UNTIL)] {
        scenario(Physics { until: UNTIL, build: SECOND / 2, ..CLUSTER }, async |world| {
            world.measures_waits.set(true);
            let settings = Settings { machines: 4, ..Settings::new(UNTIL, window) };
            let mut machines = Vec::from_iter((0..4).map(|_| world.launch(&settings)));
            machines.iter().for_each(|machine| machine.neuron_step_s.set(0.01));
            sleep(30 * SECOND).await;
            let epoch = last_epoch(world).await;
            assert_eq!(epoch.workers().count(), 4);
            machines.sort_by_key(|machine| machine.process.id != epoch.metadata.leader.id);
            story(world, &settings, machines).await;
        });
    }
}

#[test]
fn one_brief_pause_is_waited_for() {
    with_four_at_work(async |world, _, machines| {
        machines[2].set_paused(true);
        sleep(SECOND * 3 / 2).await;
        machines[2].set_paused(false);
        assert!(!comes_to(world, &machines[2], false, 60).await);
    });
}

#[test]
fn a_machine_that_keeps_pausing_hands_its_neurons_over_and_gets_none_until_it_has_been_quiet_for_ever_longer()
{
    for place in [2, 0] {
        with_four_at_work(async |world, _, machines| {
            let machine = &machines[place];
            for least_quiet_s in [29, 59] {
                let goes_on = stutter(world, machine.clone(), 2 * SECOND);
                assert!(comes_to(world, machine, false, 20).await);
                let epoch = last_epoch(world).await;
                assert!(epoch.handover.is_some() && epoch.members.len() == 4);
                assert_eq!(epoch.metadata.reason, format!("{} {REASON}", machine.process));
                assert!(!comes_to(world, machine, true, 100).await);
                goes_on.set(false);
                assert!(!comes_to(world, machine, true, least_quiet_s).await);
                assert!(comes_to(world, machine, true, 60).await);
            }
        });
    }
}

#[test]
fn a_spare_takes_its_place_and_keeps_that_under_a_new_leader() {
    with_four_at_work(async |world, settings, machines| {
        let spare = world.launch(&Settings { spare: true, ..settings.clone() });
        spare.neuron_step_s.set(0.01);
        assert!(!comes_to(world, &spare, true, 10).await);
        stutter(world, machines[2].clone(), 2 * SECOND);
        assert!(comes_to(world, &machines[2], false, 20).await && works(world, &spare).await);

        machines[0].end(Fate::Vanished);
        assert!(comes_to(world, &machines[0], false, 30).await);
        assert!(works(world, &spare).await && !comes_to(world, &machines[2], true, 100).await);
    });
}

#[test]
fn one_whose_pauses_outlast_its_timeout_is_left_out_for_as_long_as_they_go_on() {
    with_four_at_work(async |world, _, machines| {
        let goes_on = stutter(world, machines[2].clone(), 12 * SECOND);
        sleep(40 * SECOND).await;
        assert!(!comes_to(world, &machines[2], true, 200).await);
        goes_on.set(false);
        assert!(comes_to(world, &machines[2], true, 100).await);
    });
}

/// The usual faults strike meanwhile. The schedules of even seeds have windows that follow the clock.
#[test]
fn schedules_in_which_machines_keep_pausing_keep_the_promises_and_finish() {
    let relieved = AtomicU32::new(0);
    assert_no_breaches(RARE_COMMITS + 100_000_000, 1000, |seed| {
        let aftermath = play_with(3..=5, seed, None, async |story| {
            let (world, timeouts, mut rng) = (story.world.clone(), story.settings.timeouts, story.rng.fork());
            story.settings.plan.placement = Placement::Auto;
            if seed.is_multiple_of(2) {
                story.settings.window = WindowLength { steps: None, time: Some(timeouts.store / 4) };
            }
            world.measures_waits.set(true);
            story.remedies.push(story.world.spawn(async move {
                for _ in 0..3 {
                    sleep(timeouts.store.mul_f64(2.0 * rng.f64())).await;
                    let Some(machine) = rng.choice(world.alive()) else { return };
                    let goes_on = stutter(&world, machine, timeouts.direct.mul_f64(0.5 + rng.f64()));
                    sleep(6 * timeouts.store).await;
                    goes_on.set(false);
                }
            }));
        });
        let mut reasons = aftermath.value.iter().flat_map(|coverage| &coverage.reasons);
        relieved.fetch_add(reasons.any(|it| it.contains(REASON)).into(), Relaxed);
        aftermath
    });
    println!("{relieved:?} schedules relieved a machine");
    assert!(
        relieved.into_inner() >= 10 || number("SEED").is_some(),
        "the schedules no longer reach the rule"
    );
}
