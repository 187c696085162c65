//! A store that is nearly full, on both sides of the size from which heartbeats enclose the output. All times are simulated.

use ranvier_epoch::{Event, Interrupt, Settings, WindowLength};
use tokio::time::sleep;

use crate::lopsided::handicap;
use crate::medium::Handicap;
use crate::recovery::{CLUSTER, SECOND, next_epoch, running, settings, sizes};
use crate::world::scenario;

#[test]
fn a_store_without_room_for_the_shares_in_heartbeats_evicts_nobody() {
    for count in [15, 16] {
        scenario(CLUSTER, async |world| {
            let machines = running(world, &settings(count)).await;
            world.medium.disk().weather.free_bytes = Some(3000);
            sleep(100 * SECOND).await;
            assert!(machines[0].has_waited("the store"));
            world.medium.disk().weather.free_bytes = None;
            world.settle().await;
            assert_eq!(sizes(world).await, [count]);
        });
    }
}

#[test]
fn a_machine_whose_own_quota_has_no_room_for_the_shares_in_its_heartbeat_is_left_out() {
    scenario(CLUSTER, async |world| {
        // The next window takes 50 s. The quota has room for its state, and for a heartbeat without its output.
        let machines = running(world, &Settings { window: WindowLength::fixed(1000), ..settings(16) }).await;
        // The model is so small that some machines have no neurons, and so no output.
        let state = world.history().await.commits()[0].state.clone();
        let victim = machines[1..].iter().find(|it| !state.shares[it.index].is_empty()).unwrap();
        handicap(world, victim, Handicap::QuotaWithHeartbeats(1750));
        assert!(next_epoch(world).await < 90 * SECOND);
        world.pass(world.committed()).await;
        let next = world.epochs().await.remove(1);
        assert_eq!(next.members.len(), 15);
        assert!(next.members.iter().all(|it| it.process != victim.process));
    });
}

#[test]
fn no_leader_is_blamed_for_a_store_that_takes_nobody_s_spikes() {
    for count in [15, 16] {
        scenario(CLUSTER, async |world| {
            let machines = running(world, &settings(count)).await;
            world.medium.disk().weather.is_full_for_spikes = true;
            sleep(100 * SECOND).await;
            assert!(machines[0].has_waited("the store"));
            world.medium.disk().weather.is_full_for_spikes = false;
            world.settle().await;
            assert_eq!(sizes(world).await, [count]);
        });
    }
}

#[test]
fn a_leader_forgets_the_failure_of_a_gathered_part_that_it_needs_no_more() {
    scenario(CLUSTER, async |world| {
        let machines = running(world, &Settings { until: 1000, ..settings(16) }).await;
        world.medium.disk().weather.is_full_for_spikes = true;
        assert!(world.within(10 * SECOND, || machines[0].has_waited("no space")).await);
        machines[1].interrupt(Interrupt::Abort);
        sleep(5 * SECOND).await;
        world.medium.disk().weather.is_full_for_spikes = false;
        world.pass(world.committed()).await;
        sleep(3 * SECOND).await;
        assert_eq!(sizes(world).await.last(), Some(&15));
        let events = machines[0].events.borrow();
        assert!(matches!(
            events.iter().rfind(|it| matches!(it, Event::Waiting(_) | Event::Resumed)),
            Some(Event::Resumed)
        ));
    });
}
