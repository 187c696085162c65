//! Joins, double losses and losses during replays, all within one window. All times are simulated.
//!
//! `SEED=9000000123 cargo test -p ranvier-epoch --test simulation losses_in_a_row -- --nocapture` replays a schedule.

use std::time::Duration;

use fastrand::Rng;
use ranvier_epoch::{Settings, WindowLength};
use ranvier_plan::{Options, Placement};
use tokio::time::sleep;

use crate::machines::{Fate, Machine};
use crate::recovery::{CLUSTER, SECOND, settings};
use crate::seeded::assert_no_breaches;
use crate::world::{Aftermath, Bug, Physics, World, simulate};

pub const LOSSES_IN_A_ROW: u64 = 9_000_000_000;

/// Waits a while for an epoch in which some ranks step, and then a moment longer.
async fn await_new_work(world: &World, rng: &mut Rng) {
    let latest = || world.machines.borrow().iter().map(|machine| machine.reached.get().0).max();
    let before = latest();
    world.within(20 * SECOND, || latest() > before).await;
    sleep((2 * SECOND).mul_f64(rng.f64().powi(2))).await;
}

/// Gives whether a leader has refused any output.
pub fn play(seed: u64, bug: Option<Bug>) -> Aftermath<Option<bool>> {
    let mut rng = Rng::with_seed(!seed);
    let physics = Physics { build: Duration::from_millis(rng.u64(1..2000)), ..CLUSTER };
    let placement = [Placement::Area, Placement::Interleaved][rng.usize(..2)];
    let settings = Settings {
        window: WindowLength::fixed(physics.until),
        plan: Options { placement, ..Options::default() },
        ..settings(rng.usize(2..=5))
    };
    simulate(seed, physics, bug, async |world| {
        world.stride_steps.set(rng.u32(2..40));
        let launch = |rng: &mut Rng| {
            let (host, experiment) = (format!("host{}", rng.u8(..)), world.experiment.clone());
            Machine::launch(world, host, rng.u32(1..=2), experiment, settings.clone());
        };
        (0..settings.machines).for_each(|_| launch(&mut rng));
        let first_join = rng.u32(..600);
        world.within(600 * SECOND, || world.auditor.furthest.get() > first_join).await;
        for losses in [0].into_iter().chain([(); 6].map(|()| rng.usize(..=2))) {
            let alive = world.alive();
            for victim in rng.choose_multiple(&alive, losses.min(alive.len().saturating_sub(1))) {
                world.trace(format!("LOSS of {}", victim.process));
                victim.end(if rng.bool() { Fate::Killed } else { Fate::Vanished });
            }
            (0..if losses == 0 { 1 } else { rng.usize(..=losses) }).for_each(|_| launch(&mut rng));
            await_new_work(world, &mut rng).await;
        }
        world.settle().await;
        assert_eq!(world.committed(), physics.until);
        world.machines.borrow().iter().any(|machine| machine.has_warned("exactly once"))
    })
}

#[test]
fn each_step_is_committed_once_after_joins_and_losses_in_a_row() {
    assert_no_breaches(LOSSES_IN_A_ROW, 200, |seed| play(seed, None));
}
