//! Losses while machines stand by, which replay side by side and may then hand their neurons on. Further faults strike at any
//! moment of that. All times are simulated.
//!
//! `SEED=9500000012 cargo test -p ranvier-epoch --test simulation idle_heirs -- --nocapture` replays a schedule.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use fastrand::Rng;
use ranvier_epoch::{Interrupt, Settings, WindowLength};
use ranvier_plan::Options;
use tokio::time::sleep;

use crate::machines::Fate;
use crate::recovery::{CLUSTER, SECOND, settings};
use crate::seeded::{assert_no_breaches, number};
use crate::world::{Aftermath, Physics, World, simulate};

const IDLE_HEIRS: u64 = 9_500_000_000;

async fn lose_a_worker(world: &World, rng: &mut Rng) {
    let epoch = world.epochs().await.into_iter().rfind(|it| !it.members.is_empty()).unwrap();
    let mut workers = world.alive();
    workers.retain(|machine| epoch.workers().any(|it| it.process == machine.process));
    if let Some(victim) = rng.choice(workers) {
        world.trace(format!("LOSS of {}", victim.process));
        victim.end(if rng.bool() { Fate::Killed } else { Fate::Vanished });
    }
}

/// Gives whether the heirs of a recovery have handed their neurons on.
fn play(seed: u64, replan: bool) -> Aftermath<Option<bool>> {
    let mut rng = Rng::with_seed(!seed);
    let physics = Physics { tick: Duration::from_millis(10), build: SECOND.mul_f64(rng.f64()), ..CLUSTER };
    let window = match rng.u8(..3) {
        0 => WindowLength::fixed(physics.until),
        _ => WindowLength { steps: None, time: Some(SECOND * rng.u32(3..12)) },
    };
    let settings = Settings { window, replan, plan: Options::default(), ..settings(rng.usize(6..=10)) };
    simulate(seed, physics, None, async |world| {
        // The planner then expects slow steps and slower messages, and finds only some of the machines worth using.
        world.machine_speed.set(1e-5);
        world.latency.set(Some(Duration::from_secs_f64(10f64.powf(0.8 * rng.f64() - 1.2))));
        world.stride_steps.set(rng.u32(2..40));
        (0..settings.machines).for_each(|_| _ = world.launch(&settings));
        let first_loss = rng.u32(200..1000);
        assert!(world.within(600 * SECOND, || world.auditor.furthest.get() > first_loss).await);
        lose_a_worker(world, &mut rng).await;
        sleep((8 * SECOND).mul_f64(rng.f64())).await;
        match rng.u8(..4) {
            0 | 1 => lose_a_worker(world, &mut rng).await,
            2 => rng.choice(world.alive()).into_iter().for_each(|it| it.interrupt(Interrupt::Stop)),
            _ => _ = world.launch(&settings),
        }
        world.settle().await;
        assert_eq!(world.committed(), physics.until);
        world.epochs().await.iter().any(|it| it.handover.is_some() && it.metadata.reason.contains("heirs"))
    })
}

/// Plays all schedules, and gives the number of those in which heirs have handed their neurons on.
fn play_all(replan: bool) -> u32 {
    let handed_on = AtomicU32::new(0);
    assert_no_breaches(IDLE_HEIRS, 400, |seed| {
        let aftermath = play(seed, replan);
        handed_on.fetch_add(u32::from(aftermath.value == Some(true)), Relaxed);
        aftermath
    });
    handed_on.into_inner()
}

#[test]
fn heirs_keep_their_neurons_in_a_run_that_may_not_replan() {
    assert_eq!(play_all(false), 0);
}

#[test]
fn schedules_in_which_heirs_hand_their_neurons_on_keep_the_promises_and_finish() {
    let handed_on = play_all(true);
    assert!(handed_on >= 10 || number("SEED").or(number("SCHEDULES")).is_some(), "{handed_on}");
}
