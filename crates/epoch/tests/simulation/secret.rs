//! A run in a directory, whose secret `chmod` opens. All times are simulated.

use ranvier_epoch::{Error, Settings};
use ranvier_store::Access::{self, Changed, ForWriters, OpenToReaders};
use tokio::time::sleep;

use crate::machines::Machine;
use crate::medium::Rights;
use crate::recovery::{CLUSTER, SECOND, running, settings};
use crate::world::{Physics, World, scenario, simulate};

const LONG: Physics = Physics { until: 100_000, ..CLUSTER };

fn lasting() -> Settings {
    Settings { until: LONG.until, ..settings(1) }
}

fn set_rights(world: &World, of_first: Access, of_successors: Access, are_kept: bool) {
    let disk = &mut *world.medium.disk();
    (disk.is_directory, disk.rights) = (true, Some(Rights { of_first, of_successors, are_kept }));
}

/// Whether it leaves in time, to join again with a new secret.
async fn renews_within(world: &World, machine: &Machine, limit_s: u32) -> bool {
    world.within(limit_s * SECOND, || !machine.is_alive()).await
        && matches!(machine.result.take(), Some(Err(Error::SecretRenewed)))
}

#[test]
fn nothing_is_committed_while_a_loop_opens_each_new_secret() {
    for of_first in [OpenToReaders, Changed] {
        scenario(LONG, async |world| {
            set_rights(world, ForWriters, ForWriters, true);
            let machine = running(world, &lasting()).await.remove(0);
            set_rights(world, of_first, OpenToReaders, true);
            sleep(SECOND / 4).await;
            let committed = world.committed();
            sleep(100 * SECOND).await;
            assert_eq!(world.committed(), committed);
            assert!(machine.has_waited("end the `chmod`"));
            set_rights(world, of_first, ForWriters, true);
            assert!(renews_within(world, &machine, 3).await);
        });
    }
}

#[test]
fn a_file_system_without_rights_is_used_and_tried_again_twice_a_minute() {
    scenario(LONG, async |world| {
        set_rights(world, OpenToReaders, OpenToReaders, false);
        let machine = running(world, &lasting()).await.remove(0);
        sleep(100 * SECOND).await;
        assert!(world.pass(world.committed()).await < 3 * SECOND);
        set_rights(world, OpenToReaders, ForWriters, true);
        assert!(renews_within(world, &machine, 35).await);
    });
}

#[test]
fn a_secret_that_was_opened_and_closed_during_a_join_is_renewed_before_any_commit() {
    scenario(LONG, async |world| {
        set_rights(world, Changed, ForWriters, true);
        assert!(renews_within(world, &world.launch(&lasting()), 3).await);
        assert_eq!(world.committed(), 0);
    });
}

#[test]
fn a_run_goes_on_where_every_secret_seems_changed_at_once_or_by_the_next_join() {
    for (of_successors, doubtful_joins) in [(Changed, 0), (ForWriters, 3)] {
        scenario(LONG, async |world| {
            set_rights(world, Changed, of_successors, true);
            world.doubtful_joins.set(doubtful_joins);
            let machine = running(world, &lasting()).await.remove(0);
            sleep(100 * SECOND).await;
            assert!(machine.is_alive() && world.pass(world.committed()).await < 3 * SECOND);
        });
    }
}

#[test]
fn a_machine_that_has_another_secret_than_a_store_on_s3_joins_again() {
    scenario(LONG, async |world| {
        let machine = running(world, &lasting()).await.remove(0);
        for (_, secret) in world.medium.disk().visible.iter_mut().filter(|(key, _)| key.ends_with("secret")) {
            *secret = vec![7; 32].into();
        }
        assert!(renews_within(world, &machine, 18).await);
    });
}

/// A known issue. Nothing tells it from the case above.
#[test]
#[should_panic(expected = "it commits")]
fn but_not_if_that_is_a_loop_which_opens_each_and_closes_it_again_unseen() {
    let aftermath = simulate(1, LONG, None, async |world| {
        set_rights(world, Changed, Changed, true);
        world.launch(&lasting());
        world.within(20 * SECOND, || world.committed() > 0).await
    });
    assert_eq!(aftermath.breaches, []);
    assert_eq!(aftermath.value, Some(false), "it commits");
}
