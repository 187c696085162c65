//! Beginning a run from a large state. All times are simulated.

use std::rc::Rc;

use ranvier_epoch::{Error, Experiment, ProcessState, Settings, State, machines_present, watched_status};
use ranvier_model::Step;
use ranvier_request::Parent;
use ranvier_store::RunId;
use tokio::time::sleep;

use crate::machines::{Fate, Machine};
use crate::medium::Medium;
use crate::recovery::{CLUSTER, SECOND, settings};
use crate::world::{World, scenario};

/// Makes a parent in another store. Gives the experiment that starts from it, and the number of its state's parts.
async fn warm_up(world: &Rc<World>) -> (Experiment, usize) {
    (0..8).for_each(|_| _ = world.launch(&Settings { until: 20, part_bytes: 1, ..settings(8) }));
    world.settle().await;
    let parts = world.history().await.state().unwrap().shares.iter().flatten().count();
    assert!(parts >= 8);
    let elsewhere = Medium::new(0);
    elsewhere.disk().visible = world.medium.wipe();
    (fork_of(world, &elsewhere), parts)
}

fn fork_of(world: &World, parent: &Medium) -> Experiment {
    let parent = Some(Parent::new(parent.store(0), "warm-up".into()));
    Experiment { parent, ..world.experiment.clone() }
}

/// The parent is computed first. Then its store is played back, with another state every 2 s up to the step `last`. The
/// fork is to begin with the first of them.
async fn fork_of_a_live_run(world: &Rc<World>, settings: Settings, last: Step) -> Experiment {
    let mut moments = Vec::new();
    for until in (20..=last).step_by(20) {
        (0..settings.machines).for_each(|_| _ = world.launch(&Settings { until, ..settings.clone() }));
        world.settle().await;
        moments.push(world.medium.disk().visible.clone());
    }
    world.auditor.is_dismissed.set(true);
    world.medium.wipe();
    let elsewhere = Medium::new(0);
    let mut fork = fork_of(world, &elsewhere);
    fork.parent.as_mut().unwrap().at_ms = Some(fork.network.time_ms(20));
    world.spawn(async move {
        for moment in moments {
            elsewhere.disk().visible = moment;
            sleep(2 * SECOND).await;
        }
    });
    sleep(SECOND / 10).await;
    fork
}

fn launch(world: &Rc<World>, fork: &Experiment, machines: usize) -> Vec<Rc<Machine>> {
    let settings = Settings { until: 40, ..settings(machines) };
    (0..machines)
        .map(|it| Machine::launch(world, format!("fork{it}"), 1, fork.clone(), settings.clone()))
        .collect()
}

fn copied(world: &World) -> usize {
    world.medium.disk().visible.keys().filter(|key| key.starts_with("state/fork-")).count()
}

#[test]
fn a_fork_begins_although_the_store_never_lasts_for_its_whole_copy() {
    scenario(CLUSTER, async |world| {
        let (fork, parts) = warm_up(world).await;
        world.medium.disk().weather.part_time = SECOND;
        launch(world, &fork, 1);
        for _ in 0..2 * parts {
            sleep(3 * SECOND).await;
            world.medium.disk().weather.is_away = true;
            sleep(2 * SECOND).await;
            world.medium.disk().weather.is_away = false;
        }
        assert!(world.medium.log_records() > 0);
        world.settle().await;
        assert_eq!((world.history().await.committed(), copied(world)), (40, parts));
    });
}

#[test]
fn the_machines_of_a_fork_make_one_copy_between_them() {
    scenario(CLUSTER, async |world| {
        let (fork, parts) = warm_up(world).await;
        world.medium.disk().weather.part_time = SECOND / 4;
        launch(world, &fork, 4);
        let is_within_bounds = || {
            assert!(copied(world) <= parts + 2 * 3, "{} copies of {parts} parts", copied(world));
            world.alive().is_empty()
        };
        assert!(world.within(100 * SECOND, is_within_bounds).await);
        assert_eq!((world.history().await.committed(), copied(world)), (40, parts));
    });
}

#[test]
fn a_copy_that_was_given_up_is_not_waited_for_long() {
    scenario(CLUSTER, async |world| {
        let (fork, parts) = warm_up(world).await;
        world.medium.disk().weather.part_time = SECOND / 4;
        let first = launch(world, &fork, 1);
        assert!(world.within(100 * SECOND, || copied(world) > parts / 2).await);
        first[0].end(Fate::Vanished);
        launch(world, &fork, 2);
        world.settle().await;
        assert_eq!((world.history().await.committed(), copied(world)), (40, parts));
    });
}

#[test]
fn a_fork_of_a_live_run_begins_beside_a_copy_that_was_given_up() {
    // The copy is of a state that the parent has left behind, or of another parent that had come further.
    let cases = [(10, 3 * SECOND), (5000, 25 * SECOND)];
    for ((dead_step, limit), last) in cases.into_iter().flat_map(|case| [(case, 20), (case, 600)]) {
        scenario(CLUSTER, async |world| {
            let fork = fork_of_a_live_run(world, settings(1), last).await;
            let dead_copy = format!("state/fork-1/00000000000000a1-{dead_step:010}-0.part");
            world.medium.disk().visible.insert(dead_copy, Default::default());
            let machines = ["fork0", "fork1"]
                .map(|host| Machine::launch(world, host.into(), 1, fork.clone(), settings(2)));
            // If the wait has outlasted the parent's state, the launch begins by computing that again.
            let computes_it_again = |machine: &Rc<Machine>| matches!(&*machine.result.borrow(), Some(Err(Error::NotKept { state, .. })) if state.step == 20);
            let has_begun = || {
                world.medium.log_records() > 0
                    || (dead_step, last) == (5000, 600) && machines.iter().all(computes_it_again)
            };
            assert!(world.within(limit, has_begun).await, "{dead_step}, {last}");
        });
    }
}

#[test]
fn a_fork_whose_parent_goes_on_during_the_copy_has_that_state_computed_again() {
    scenario(CLUSTER, async |world| {
        let fork = fork_of_a_live_run(world, Settings { part_bytes: 1, ..settings(3) }, 900).await;
        world.medium.disk().weather.part_time = 3 * SECOND;
        let machine = Machine::launch(world, "fork".into(), 1, fork, Settings { until: 1000, ..settings(1) });
        assert!(world.within(80 * SECOND, || world.alive().is_empty()).await);
        let result = machine.result.take().unwrap();
        assert!(matches!(&result, Err(Error::NotKept { state, .. }) if state.step == 20), "{result:?}");
        assert!(copied(world) <= 1, "{}", copied(world));
    });
}

#[test]
fn a_fork_is_live_from_the_moment_that_it_has_a_header() {
    for machines in [1, 4] {
        scenario(CLUSTER, async |world| {
            let (fork, _) = warm_up(world).await;
            world.medium.disk().weather.part_time = SECOND / 4;
            launch(world, &fork, machines);
            while world.medium.log_records() == 0 {
                sleep(SECOND / 1000).await;
            }
            // The one that has made the header is slow to go on, and the others have yet to see it.
            world.alive().iter().for_each(|machine| machine.set_paused(true));
            let (store, clock) = (world.medium.store(0), || world.now().as_millis() as u64);
            let run = store.run_id().await.unwrap().unwrap();
            let (seen, present, ()) = tokio::join!(
                watched_status(&store, clock, |_| ProcessState::Unknown),
                machines_present(&store, run, clock(), |_| ProcessState::Unknown),
                async {
                    sleep(SECOND).await;
                    world.alive().iter().for_each(|machine| machine.set_paused(false));
                }
            );
            let (state, present) = (seen.unwrap().state, present.unwrap());
            assert!(state != State::Stopped && !present.is_empty(), "{state:?}, with {present:?}");
        });
    }
}

#[test]
fn a_run_that_nobody_has_begun_is_soon_known_to_be_stopped() {
    scenario(CLUSTER, async |world| {
        let ((fork, _), store) = (warm_up(world).await, world.medium.store(0));
        let parent = &fork.parent.as_ref().unwrap().store;
        store
            .fork(fork.header(RunId::new(1)), parent, &parent.existing_summary().await.unwrap())
            .await
            .unwrap();
        let (began, clock) = (world.now(), || world.now().as_millis() as u64);
        let (seen, present) = tokio::join!(
            watched_status(&store, clock, |_| ProcessState::Unknown),
            machines_present(&store, world.run(), clock(), |_| ProcessState::Unknown),
        );
        assert_eq!((seen.unwrap().state, present.unwrap().len()), (State::Stopped, 0));
        assert!(world.now() - began < 5 * SECOND);
    });
}

#[test]
fn a_launch_does_not_make_a_removed_run_again_under_its_identity() {
    for delay in (0..100).step_by(4).map(|ms| SECOND / 1000 * ms) {
        scenario(CLUSTER, async |world| {
            let (fork, _) = warm_up(world).await;
            let (machine, store) = (launch(world, &fork, 1).remove(0), world.medium.store(0));
            while !world
                .medium
                .disk()
                .visible
                .keys()
                .any(|key| key.starts_with("run-log/") && !key.contains('~'))
            {
                sleep(SECOND / 1000).await;
            }
            sleep(delay).await;
            machine.set_paused(true);
            world.auditor.is_dismissed.set(true);
            let removed = store.run_id().await.unwrap();
            crate::replacement::remove_runs(&store, removed).await.unwrap();
            // So the launch meets a passing error before it can see that its run is gone.
            world.medium.disk().weather.is_away = true;
            machine.set_paused(false);
            sleep(2 * SECOND).await;
            world.medium.disk().weather.is_away = false;
            sleep(SECOND).await;
            machine.end(Fate::Killed);
            assert_ne!(store.run_id().await.unwrap(), removed, "{delay:?}");
        });
    }
}
