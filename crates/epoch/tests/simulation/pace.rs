//! Ranks that no spikes keep together. All times are simulated.

use std::rc::Rc;
use std::time::Duration;

use fastrand::Rng;
use ranvier_epoch::{Interrupt, Settings, Timeouts, WindowLength};
use ranvier_exchange::LONGEST_LEAD;
use tokio::time::sleep;

use crate::neurons::loose_experiment;
use crate::recovery::{CLUSTER, SECOND, running, settings};
use crate::windows::gaps_after;
use crate::world::{Physics, World, simulate_with};

/// Ranks take up to 3,000 steps a second.
const SWIFT: Physics = Physics { until: 30_000, tick: Duration::from_millis(1), build: SECOND, ..CLUSTER };

/// Tells a `story` with a few models, in which each machine has a population or a part of one, or nothing.
fn with_loose_ranks(story: impl AsyncFn(&Rc<World>, Settings)) {
    for (seed, machines) in (0..8).zip([2, 3, 4, 12].into_iter().cycle()) {
        let mut settings = Settings {
            window: WindowLength { steps: None, time: Some(SECOND) },
            until: SWIFT.until,
            timeouts: Timeouts::all(1000 * SECOND),
            ..settings(machines)
        };
        settings.plan.placement = ranvier_plan::Placement::Area;
        let tell = async |world: &Rc<World>| story(world, settings).await;
        assert_eq!(simulate_with(loose_experiment, seed, SWIFT, None, tell).breaches, [], "seed {seed}");
    }
}

/// Has one machine after another take many times as long for its steps, or no longer.
pub async fn vary_speeds(world: Rc<World>, mut rng: Rng, for_how_long: Duration) {
    let until = world.now() + for_how_long;
    while world.now() < until {
        sleep(Duration::from_millis(rng.u64(50..1000))).await;
        if let Some(machine) = rng.choice(world.alive()) {
            machine.slowness.set([1, 1, 3, 20][rng.usize(..4)]);
        }
    }
    world.machines.borrow().iter().for_each(|machine| machine.slowness.set(1));
}

#[test]
fn windows_go_on_ending_when_one_machine_s_steps_become_fifty_times_as_dear() {
    with_loose_ranks(async |world, settings| {
        let machines = running(world, &settings).await;
        sleep(2 * SECOND).await;
        let committed = world.committed();
        machines[settings.machines - 1].slowness.set(50);
        sleep(30 * SECOND).await;
        let gaps = gaps_after(world, committed).await;
        // The lead that was given at the old speed has to be made up once, at 60 steps a second.
        let long = gaps.iter().filter(|&&gap| gap > 3 * SECOND);
        assert!(gaps.len() >= 12 && long.sum::<Duration>() < 11 * SECOND, "{gaps:?}");

        let (furthest, began) = (world.auditor.furthest.get(), world.now());
        machines.iter().for_each(|machine| machine.interrupt(Interrupt::Stop));
        world.settle().await;
        assert!(world.committed() + LONGEST_LEAD / 8 >= furthest && world.now() - began < 4 * SECOND);
    });
}

#[test]
fn no_rank_gets_more_than_the_longest_lead_ahead_of_one_that_stands_still() {
    with_loose_ranks(async |world, settings| {
        // No window's end holds them back, and no limit on uncommitted windows.
        let settings = Settings { window: WindowLength::fixed(SWIFT.until), ..settings };
        let machines: Vec<_> = (0..settings.machines).map(|_| world.launch(&settings)).collect();
        for machine in machines.iter().take(3) {
            let goal = world.auditor.furthest.get() + 2000;
            assert!(world.within(60 * SECOND, || world.auditor.furthest.get() >= goal).await);
            let before = world.auditor.furthest.get();
            machine.set_paused(true);
            sleep(2 * SECOND).await;
            assert!(world.auditor.furthest.get() <= before + LONGEST_LEAD);
            machine.set_paused(false);
        }
    });
}
