//! Repairs, the collection of garbage, and removals. All times are simulated.

use ranvier_epoch::Settings;
use ranvier_store::{Appended, Author, Parts, Record, Repair};
use tokio::time::sleep;

use crate::lopsided::handicap;
use crate::machines::Fate;
use crate::medium::{Handicap, Medium};
use crate::recovery::{CLUSTER, SECOND, running, settings};
use crate::replacement::remove;
use crate::world::{World, scenario};

/// Gives the last window new parts, and collects the old ones.
async fn repair_last_window(world: &World) {
    let (store, mut history) = (world.medium.store(0), world.history().await);
    let (last, author) = (history.commits().last().unwrap().clone(), Author::Repair(1));
    world.medium.copy_parts(last.state.author, author);
    let [spikes, state] = [last.spikes, last.state].map(|parts| Parts { author, ..parts });
    let repair = Repair { spikes, state: Some(state), state_numerics: None, activity: last.activity };
    assert_ne!(store.append(&mut history, Record::Repair(repair)).await.unwrap(), Appended::Lost);
    store.collect(&history).await.unwrap();
}

#[test]
fn a_run_goes_on_if_a_repair_replaces_the_state_that_a_machine_is_loading() {
    for (machines, loader) in [(1, 0), (3, 0), (3, 1)] {
        scenario(CLUSTER, async |world| {
            let loader = running(world, &settings(machines)).await.remove(loader);
            handicap(world, &loader, Handicap::CannotReadState);
            loader.lose_a_rank(SECOND);
            sleep(4 * SECOND).await;
            repair_last_window(world).await;
            world.medium.disk().weather.handicaps.clear();
            assert!(world.pass(world.committed()).await < 8 * SECOND);
        });
    }
}

#[test]
fn the_parts_of_an_epoch_that_was_lost_make_room_for_the_next_even_if_deleting_fails_at_first() {
    for cannot_delete_s in [0, 30] {
        scenario(CLUSTER, async |world| {
            let machines = running(world, &settings(2)).await;
            world.medium.disk().weather.stuck_uploads.insert(machines[1].process.id);
            sleep(10 * SECOND).await;
            machines.iter().for_each(|machine| machine.end(Fate::Killed));
            sleep(SECOND).await;
            let parts = world.medium.disk().state_parts();
            world.medium.disk().weather.most_state_parts = Some(parts);

            let (committed, next) = (world.committed(), world.launch(&settings(1)));
            if cannot_delete_s > 0 {
                handicap(world, &next, Handicap::CannotDeleteState);
                sleep(cannot_delete_s * SECOND).await;
                assert_eq!(world.committed(), committed);
                world.medium.disk().weather.handicaps.clear();
            }
            assert!(world.within(20 * SECOND, || world.committed() > committed).await, "it waits for room");
        });
    }
}

fn fill_the_disk(world: &World) {
    let disk = &mut *world.medium.disk();
    disk.weather.most_bytes = Some(disk.bytes());
}

#[test]
fn they_do_so_even_on_a_disk_with_no_room_for_the_record_of_the_next() {
    for survivors in [0, 1] {
        scenario(CLUSTER, async |world| {
            world.medium.disk().is_directory = true;
            world.ballast_bytes.set(128 << 10);
            let settings = Settings { until: 200, ..settings(2) };
            let machines = running(world, &settings).await;
            world.medium.disk().weather.stuck_uploads.insert(machines[1].process.id);
            sleep(10 * SECOND).await;
            fill_the_disk(world);
            sleep(2 * SECOND).await;
            machines[survivors..].iter().for_each(|machine| machine.end(Fate::Killed));
            if survivors == 0 {
                world.launch(&Settings { machines: 1, ..settings });
            }
            assert!(world.within(60 * SECOND, || world.alive().is_empty()).await, "it waits for room");
            assert_eq!(world.committed(), 200);
            assert!(!world.medium.disk().visible.keys().any(|key| key.starts_with("probes/")));
        });
    }
}

#[test]
fn a_run_without_a_reserve_deletes_unfinished_writes_to_make_room() {
    scenario(CLUSTER, async |world| {
        running(world, &settings(1)).await[0].end(Fate::Killed);
        sleep(SECOND).await;
        let part = world.medium.disk().visible.keys().find(|key| key.starts_with("state/")).cloned().unwrap();
        let unfinished = format!("{}-0000001999-0.part~0123", part.rsplitn(3, '-').last().unwrap());
        world.medium.disk().visible.insert(unfinished, vec![0; 1 << 20].into());
        fill_the_disk(world);
        let committed = world.committed();
        world.launch(&settings(1));
        assert!(world.within(20 * SECOND, || world.committed() > committed).await, "it waits for room");
    });
}

/// Each round has other calls fail, and other deletions undone.
#[test]
fn a_power_cut_just_after_a_removal_leaves_a_place_in_which_a_run_can_begin() {
    scenario(CLUSTER, async |world| {
        let machine = running(world, &settings(1)).await.remove(0);
        world.pass(world.committed() + 50).await;
        machine.end(Fate::Killed);
        sleep(SECOND).await;
        for seed in 0..100 {
            let medium = Medium::holding(seed, world.medium.disk().visible.clone());
            medium.disk().weather.flakiness = 0.02;
            while remove(&medium.store(0)).await.is_err() {}
            medium.disk().weather.flakiness = 0.0;
            medium.cut_power();
            assert_eq!(medium.store(0).summary().await, Ok(None), "in round {seed}");
        }
    });
}
