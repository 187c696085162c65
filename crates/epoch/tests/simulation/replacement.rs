//! A run that was in the store before, and whose processes go on after it has been removed.

use std::rc::Rc;
use std::time::Duration;

use fastrand::Rng;
use ranvier_epoch::{Error, Event, Settings};
use ranvier_store::{Consent, RunId, Store, StoreError};
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::auditor::Promise;
use crate::machines::{Fate, Machine};
use crate::world::World;

/// What the schedules that replace a run must reach.
pub const REPLACEMENT_OUTCOMES: [&str; 2] =
    ["a machine found its run gone", "a late deletion landed after the next run had begun"];

/// The world of the run that was removed.
pub struct EarlierRun {
    world: Rc<World>,
    /// Each ends when a process has woken.
    sleepers: Vec<JoinHandle<Option<()>>>,
}

impl EarlierRun {
    /// Has another model run in the store of `world` for a while, and then removes it with force. Its machines are at
    /// work, paused or cut off meanwhile. Some deletions land late, and a second remover is paused before its first.
    pub async fn make_and_remove(world: &Rc<World>, settings: &Settings, rng: &mut Rng) -> Self {
        let (earlier, timeout) = (world.beside(rng.u64(..)), settings.timeouts.store);
        let machines: Vec<_> = (0..settings.machines).map(|_| earlier.launch(settings)).collect();
        earlier.pass(rng.u32(..settings.until / 2)).await;
        sleep(timeout.mul_f64(rng.f64() / 2.0)).await;
        world.auditor.breaches.borrow_mut().append(&mut earlier.auditor.breaches.take());
        earlier.auditor.is_dismissed.set(true);

        let (medium, mut sleepers) = (&world.medium, Vec::new());
        let mut lasting = || timeout.mul_f64(6.0 * rng.f64().powi(2));
        for machine in machines {
            let (medium, id, lasting) = (medium.clone(), machine.process.id, lasting());
            match id % 4 {
                // One that has not opened the store yet would rightly begin a run of its own in the empty place.
                _ if !has_opened(&machine) => machine.end(Fate::Killed),
                0 => {}
                1 => _ = medium.disk().weather.cut_off.insert(id),
                _ => machine.set_paused(true),
            }
            sleepers.push(world.spawn(async move {
                sleep(lasting).await;
                medium.disk().weather.cut_off.remove(&id);
                machine.set_paused(false);
            }));
        }
        let (remover, pause) = (medium.store(0), lasting());
        let removed = remover.run_id().await.unwrap();
        medium.disk().removed_run = removed;
        sleepers.push(world.spawn(async move {
            sleep(pause).await;
            _ = remove_runs(&remover, removed).await;
        }));

        world.trace("FAULT the earlier run is removed".into());
        medium.disk().weather.flakiness = 0.02 * rng.f64();
        while remove(&medium.store(0)).await.is_err() {}
        medium.disk().weather.flakiness = 0.0;
        Self { world: earlier, sleepers }
    }

    /// Demands that its machines end, and say why. Gives those of [`REPLACEMENT_OUTCOMES`] that came about.
    pub async fn demand_its_end(self, world: &World) -> Vec<&'static str> {
        for sleeper in self.sleepers {
            sleeper.await.unwrap();
        }
        let have_ended = world.within(Duration::from_secs(60), || self.world.alive().is_empty()).await;
        world.auditor.require(have_ended, Promise::Progress, || "a machine outlives its run".into());
        world.auditor.breaches.borrow_mut().append(&mut self.world.auditor.breaches.take());
        let mut found_it_gone = false;
        for machine in self.world.machines.borrow().iter() {
            match &*machine.result.borrow() {
                Some(Err(Error::Store(error))) if error.has_lost_its_run() => found_it_gone = true,
                Some(Err(error)) => world.auditor.require(false, Promise::Progress, || error.to_string()),
                // It had reached its end before the removal.
                Some(Ok(outcome)) => self.world.auditor.check_history(&outcome.log),
                None => {}
            }
        }
        let reached = [found_it_gone, world.medium.disk().late_deletions > 0];
        REPLACEMENT_OUTCOMES
            .into_iter()
            .zip(reached)
            .filter_map(|(outcome, is_reached)| is_reached.then_some(outcome))
            .collect()
    }
}

fn has_opened(machine: &Machine) -> bool {
    machine.events.borrow().iter().any(|event| matches!(event, Event::Epoch { .. }))
}

pub async fn remove(store: &Store) -> Result<(), StoreError> {
    remove_runs(store, store.run_id().await?).await
}

/// Removes all runs and then deletes them, provided that the `current` one is still that.
pub async fn remove_runs(store: &Store, current: Option<RunId>) -> Result<(), StoreError> {
    let (sizes, seen) = (store.bytes_by_run().await?, store.runs().await?);
    if seen.current != current {
        return Err(StoreError::RunGone(store.to_string()));
    }
    let removed = store.remove(&seen).await?;
    store.delete_runs(&removed, &seen.all().chain(sizes.into_keys()).collect(), Consent::Named).await
}
