//! Launches in a run's store that cannot work with its machines. All times are simulated.

use ranvier_epoch::{Event, Settings, Standing, WindowLength};
use ranvier_plan::Carrier;
use ranvier_store::KeepSchedule;
use tokio::time::sleep;

use crate::lopsided::handicap;
use crate::machines::Fate;
use crate::medium::Handicap;
use crate::recovery::{CLUSTER, SECOND, next_epoch, running, settings, sizes};
use crate::stops::Stop;
use crate::stops_with_losses::{ENDLESS, at_work, in_one_window, leader, shorter_leader_and_survivor};
use crate::world::scenario;

#[test]
fn a_machine_joins_beside_a_launch_whose_end_has_been_passed() {
    scenario(ENDLESS, async |world| {
        at_work(world, &in_one_window(2)).await;
        world.launch(&Settings { until: 100, ..in_one_window(2) });
        sleep(SECOND).await;
        world.launch(&in_one_window(2));
        sleep(15 * SECOND).await;
        assert_eq!(sizes(world).await, [2, 3]);
    });
}

#[test]
fn so_it_does_if_that_launch_leads() {
    scenario(ENDLESS, async |world| {
        let [spare, _] = shorter_leader_and_survivor(world).await;
        next_epoch(world).await;
        world.launch(&in_one_window(2));
        world.settle().await;
        assert_eq!(spare.outcome().log.committed(), ENDLESS.until);
        assert_eq!(sizes(world).await, [2, 1, 2]);
    });
}

#[test]
fn a_new_leader_with_other_windows_costs_a_stop_no_step() {
    let by_clock = WindowLength { steps: None, time: Some(3600 * SECOND) };
    let (long, short) = (WindowLength::fixed(ENDLESS.until), WindowLength::fixed(70));
    for (old, new, spare) in
        [(long, short, false), (long, short, true), (long, by_clock, false), (by_clock, short, true)]
    {
        scenario(ENDLESS, async |world| {
            at_work(world, &Settings { window: old, ..in_one_window(2) }).await;
            // Unless it is a spare, it gets neurons by a handover.
            let newcomer = world.launch(&Settings { window: new, spare, ..in_one_window(2) });
            sleep(15 * SECOND).await;
            assert_eq!(world.epochs().await.len(), if spare { 1 } else { 2 });
            let survivor = world.machine(leader(world).await.index ^ 1);
            survivor.set_paused(true);
            leader(world).await.end(Fate::Killed);
            while leader(world).await.index != newcomer.index {
                sleep(SECOND / 50).await;
            }
            survivor.set_paused(false);
            let stop = Stop::of(world, &survivor);
            assert!(world.within(100 * SECOND, || !survivor.is_alive()).await);
            assert!(stop.committed == 0 && survivor.outcome().log.committed() >= stop.step);
            world.settle().await;
            assert_eq!(world.epochs().await.pop().unwrap().window, new.steps);
        });
    }
}

#[test]
fn a_new_leader_keeps_the_states_that_only_its_launch_asks_for() {
    for (spare, is_stopped) in [(false, false), (true, false), (false, true), (true, true)] {
        scenario(ENDLESS, async |world| {
            at_work(world, &in_one_window(2)).await;
            let keep = KeepSchedule { every: Some(250), at: Vec::new() };
            let newcomer = world.launch(&Settings { keep: keep.clone(), spare, ..in_one_window(2) });
            sleep(15 * SECOND).await;
            let survivor = world.machine(leader(world).await.index ^ 1);
            survivor.set_paused(true);
            leader(world).await.end(Fate::Killed);
            while leader(world).await.index != newcomer.index {
                sleep(SECOND / 50).await;
            }
            survivor.set_paused(false);
            let reached = world.auditor.furthest.get();
            assert!(world.committed() == 0 && (250..ENDLESS.until / 2).contains(&reached));
            if is_stopped {
                let stop = Stop::of(world, &survivor);
                assert!(world.within(100 * SECOND, || !survivor.is_alive()).await);
                assert!(survivor.outcome().log.committed() >= stop.step);
            }
            world.settle().await;
            let history = world.history().await;
            assert!(keep.within(reached + 50..ENDLESS.until).all(|it| history.kept_states().contains(it)));
        });
    }
}

fn mpi_job(number: u32) -> Settings {
    Settings { carrier: Carrier::Mpi, mpi_job: Some(number), min_machines: 2, ..settings(2) }
}

#[test]
fn an_mpi_job_takes_in_no_other_launch_and_joins_none() {
    let tcp = || Settings { min_machines: 2, ..settings(2) };
    for (first, second) in [(mpi_job(1), mpi_job(2)), (mpi_job(1), tcp()), (tcp(), mpi_job(1))] {
        scenario(CLUSTER, async |world| {
            let machines = running(world, &first).await;
            let others = [(); 2].map(|()| world.launch(&second));
            sleep(15 * SECOND).await;
            assert!(others[0].has_waited("also runs in this store"));
            machines.iter().for_each(|machine| machine.end(Fate::Killed));
            world.settle().await;
            assert_eq!((sizes(world).await, world.committed()), (vec![2, 2], CLUSTER.until));
        });
    }
}

/// That is what ends the job.
#[test]
fn an_mpi_job_misses_a_node_that_cannot_write_its_parts() {
    for victim in [0, 1] {
        scenario(CLUSTER, async |world| {
            let machines = running(world, &mpi_job(1)).await;
            handicap(world, &machines[victim], Handicap::CannotWriteParts);
            sleep(60 * SECOND).await;
            let events = machines[victim ^ 1].events.take();
            assert!(
                events.iter().any(|event| event.lack_of_machines().is_some_and(|it| it.contains("1 here")))
            );
            sleep(60 * SECOND).await;
            // Only the regular reports go on, and none of them sees the run come nearer to its end.
            let events = machines[victim ^ 1].events.take();
            let is_regular = |it: &Event| {
                matches!(it, Event::Progress { .. } | Event::Standing(Standing { has_progressed: false, .. }))
            };
            assert!(events.iter().all(is_regular), "{events:?}");
        });
    }
}

#[test]
fn but_not_a_node_of_the_job_that_it_waits_for() {
    scenario(CLUSTER, async |world| {
        let machines = running(world, &mpi_job(1)).await;
        let others = [(); 2].map(|()| world.launch(&mpi_job(2)));
        machines[1].set_paused(true);
        sleep(30 * SECOND).await;
        assert!(machines[0].has_waited("for machines:") && !others[0].has_waited("for machines"));
    });
}

#[test]
fn a_spare_reports_no_stall_during_a_long_window_although_a_worker_would() {
    scenario(ENDLESS, async |world| {
        at_work(world, &in_one_window(2)).await;
        let spare = world.launch(&Settings { spare: true, ..in_one_window(2) });
        sleep(20 * SECOND).await;
        for (machine, is_spare) in [(spare, true), (world.machine(0), false), (world.machine(1), false)] {
            let last = machine.events.take().into_iter().rfind(|event| matches!(event, Event::Standing(_)));
            assert!(matches!(last, Some(Event::Standing(it)) if it.may_stand_still == is_spare));
        }
    });
}
