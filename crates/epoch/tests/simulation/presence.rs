//! What an outsider, such as `status` or `remove`, learns of the machines. All times are simulated.

use std::slice::from_ref;
use std::time::Duration;

use ranvier_epoch::{
    Ending, Error, Interrupt, Presence, Process, ProcessState, Settings, Silence, State, Timing,
    live_machine, machines_present, status, watched_status,
};
use tokio::time::sleep;

use crate::machines::Fate;
use crate::recovery::{CLUSTER, SECOND, running, settings};
use crate::world::{Physics, World, scenario};

const DAY: Duration = Duration::from_secs(24 * 3600);

fn elsewhere(_: &Process) -> ProcessState {
    ProcessState::Unknown
}

async fn present(world: &World) -> Vec<Process> {
    let found = machines_present(&world.medium.store(0), world.run(), 0, elsewhere).await.unwrap();
    let process = |machine| match machine {
        Presence::Heard { process, .. } | Presence::Missing(process) => process,
        Presence::Garbled => panic!("a heartbeat is garbled"),
    };
    found.into_iter().map(process).collect()
}

#[test]
fn a_machine_is_live_for_as_long_as_its_heartbeat_changes_whatever_its_clock_says() {
    scenario(CLUSTER, async |world| {
        let (machine, store) = (running(world, &settings(1)).await.remove(0), world.medium.store(0));
        assert_eq!(
            live_machine(&store, world.run(), elsewhere).await.unwrap(),
            Some(machine.process.clone())
        );
        machine.slept.set(DAY);
        sleep(2 * SECOND).await;
        machine.end(Fate::Vanished);
        sleep(SECOND).await;
        let before = world.now();
        assert_eq!(live_machine(&store, world.run(), elsewhere).await.unwrap(), None);
        assert!((8 * SECOND..10 * SECOND).contains(&(world.now() - before)));
    });
}

#[test]
fn the_first_machine_of_a_large_run_is_live_between_its_rare_heartbeats() {
    scenario(CLUSTER, async |world| {
        // Its heartbeats are 16 s apart.
        let machine = world.launch(&Settings { min_machines: 2000, ..settings(2000) });
        sleep(40 * SECOND).await;
        for _ in 0..20 {
            sleep(SECOND).await;
            assert_ne!(world.status().await.state, State::Stopped);
        }
        for _ in 0..2 {
            assert!(live_machine(&world.medium.store(0), world.run(), elsewhere).await.unwrap().is_some());
        }
        machine.end(Fate::Vanished);
    });
}

#[test]
fn heartbeats_and_commits_have_the_right_date_after_a_host_has_slept() {
    scenario(CLUSTER, async |world| {
        running(world, &settings(1)).await[0].slept.set(DAY);
        sleep(5 * SECOND).await;
        let now_ms = (world.now() + DAY).as_millis() as u64;
        let seen = status(&world.medium.store(0), now_ms, elsewhere).await.unwrap();
        assert_eq!(seen.state, State::Running);
        assert!(Timing::of(seen.log.last_commit().unwrap()).unix_ms > now_ms - 5000);
    });
}

#[test]
fn a_machine_that_is_silent_for_long_stays_present_until_it_signs_off() {
    scenario(Physics { until: 20_000, ..CLUSTER }, async |world| {
        let machines = running(world, &Settings { until: 20_000, ..settings(2) }).await;
        machines[1].set_paused(true);
        sleep(60 * SECOND).await;
        machines[0].interrupt(Interrupt::Stop);
        sleep(10 * SECOND).await;
        assert_eq!(world.status().await.state, State::Stopped);
        assert_eq!(present(world).await, [machines[1].process.clone()]);

        machines[1].set_paused(false);
        machines[1].interrupt(Interrupt::Abort);
        world.settle().await;
        assert_eq!(present(world).await, []);
    });
}

fn lose_heartbeats(world: &World) {
    world.medium.disk().visible.retain(|key, _| !key.starts_with("notices/"));
}

#[test]
fn a_machine_whose_heartbeat_is_lost_stays_present_until_it_signs_off() {
    scenario(CLUSTER, async |world| {
        let (machine, store) = (running(world, &settings(1)).await.remove(0), world.medium.store(0));
        let clock = || world.now().as_millis() as u64;
        machine.set_paused(true);
        sleep(SECOND).await;
        lose_heartbeats(world);
        assert_eq!(present(world).await, from_ref(&machine.process));
        assert_eq!(live_machine(&store, world.run(), elsewhere).await.unwrap(), None);
        assert_eq!(
            watched_status(&store, clock, elsewhere).await.unwrap().unheard,
            from_ref(&machine.process)
        );

        machine.set_paused(false);
        machine.interrupt(Interrupt::Stop);
        world.settle().await;
        let began = world.now();
        let seen = watched_status(&store, clock, elsewhere).await.unwrap();
        assert_eq!((seen.state, seen.unheard, present(world).await), (State::Stopped, vec![], vec![]));
        assert!(world.now() - began < SECOND);
    });
}

#[test]
fn a_run_whose_heartbeats_are_lost_again_and_again_is_live() {
    scenario(Physics { until: 20_000, ..CLUSTER }, async |world| {
        let _machines = running(world, &Settings { until: 20_000, ..settings(1) }).await;
        let (store, clock) = (world.medium.store(0), || world.now().as_millis() as u64);
        let losing = async {
            loop {
                lose_heartbeats(world);
                sleep(Duration::from_millis(1)).await;
            }
        };
        let looking = async {
            for _ in 0..5 {
                assert!(live_machine(&store, world.run(), elsewhere).await.unwrap().is_some());
                assert_ne!(watched_status(&store, clock, elsewhere).await.unwrap().state, State::Stopped);
            }
        };
        tokio::select! { biased; () = losing => {}, () = looking => {} }
    });
}

#[test]
fn a_longer_launch_is_present_without_a_heartbeat_and_a_finished_one_is_not() {
    scenario(CLUSTER, async |world| {
        let both = Settings { min_machines: 2, ..settings(2) };
        let (_shorter, longer) =
            (world.launch(&Settings { until: 600, ..both.clone() }), world.launch(&both));
        sleep(60 * SECOND).await;
        longer.set_paused(true);
        sleep(SECOND).await;
        lose_heartbeats(world);
        assert_eq!(present(world).await, from_ref(&longer.process));
        longer.end(Fate::Vanished);
    });
}

#[test]
fn a_run_that_waits_for_a_full_store_is_live_to_an_observer_on_its_host() {
    scenario(CLUSTER, async |world| {
        let (machine, store) = (running(world, &settings(1)).await.remove(0), world.medium.store(0));
        world.medium.disk().weather.is_full = true;
        sleep(60 * SECOND).await;
        let here = |_: &Process| ProcessState::Running;
        let state = status(&store, world.now().as_millis() as u64, here).await.unwrap().state;
        assert!(matches!(&state, State::Waiting(why) if why.starts_with("for the store")), "{state:?}");
        assert_eq!(live_machine(&store, world.run(), here).await.unwrap(), Some(machine.process.clone()));
    });
}

#[test]
fn so_it_is_to_one_on_another_host_until_it_has_died() {
    scenario(CLUSTER, async |world| {
        let (machine, store) = (running(world, &settings(1)).await.remove(0), world.medium.store(0));
        world.medium.disk().weather.is_full = true;
        sleep(60 * SECOND).await;
        let clock = || world.now().as_millis() as u64;
        let state = watched_status(&store, clock, elsewhere).await.unwrap().state;
        assert!(matches!(&state, State::Waiting(why) if why.starts_with("for the store")), "{state:?}");
        assert_eq!(
            live_machine(&store, world.run(), elsewhere).await.unwrap(),
            Some(machine.process.clone())
        );

        machine.end(Fate::Vanished);
        sleep(SECOND).await;
        assert_eq!(watched_status(&store, clock, elsewhere).await.unwrap().state, State::Stopped);
        assert_eq!(live_machine(&store, world.run(), elsewhere).await.unwrap(), None);
    });
}

#[test]
fn silences_are_watched_together_and_a_sign_of_life_is_not_missed_meanwhile() {
    scenario(CLUSTER, async |world| {
        let (machine, store) = (running(world, &settings(1)).await.remove(0), world.medium.store(0));
        let silence = async || {
            let seen = status(&store, (world.now() + DAY).as_millis() as u64, elsewhere).await.unwrap();
            Silence::of(&store, &seen, elsewhere).await.unwrap().unwrap()
        };
        let broken = silence().await;
        sleep(5 * SECOND).await;
        machine.end(Fate::Vanished);
        sleep(SECOND).await;
        let (first, second) = (silence().await, silence().await);
        assert!(
            !broken.lasts(&store, elsewhere).await.unwrap() && first.lasts(&store, elsewhere).await.unwrap()
        );
        let began = world.now();
        assert!(second.lasts(&store, elsewhere).await.unwrap() && world.now() - began < SECOND);
    });
}

#[test]
fn a_run_is_running_to_an_observer_whose_clock_is_ahead() {
    scenario(CLUSTER, async |world| {
        let (_machines, store) = (running(world, &settings(2)).await, world.medium.store(0));
        for ahead in [5 * SECOND, DAY] {
            let clock = || (world.now() + ahead).as_millis() as u64;
            assert_eq!(watched_status(&store, clock, elsewhere).await.unwrap().state, State::Running);
        }
    });
}

#[test]
fn a_launch_that_is_stopped_before_it_could_read_the_log_tells_no_totals() {
    scenario(CLUSTER, async |world| {
        running(world, &settings(1)).await[0].end(Fate::Vanished);
        world.medium.disk().weather.is_away = true;
        let machine = world.launch(&settings(1));
        sleep(SECOND).await;
        machine.interrupt(Interrupt::Stop);
        world.settle().await;
        assert!(matches!(*machine.result.borrow(), Some(Err(Error::Interrupted(Ending::Stopped)))));
    });
}

#[test]
fn a_run_is_not_finished_while_its_longer_launch_is_down() {
    for (next_until, state) in
        [(None, State::Stopped), (Some(600), State::Stopped), (Some(500), State::Finished)]
    {
        scenario(CLUSTER, async |world| {
            let (shorter, longer) =
                (world.launch(&Settings { until: 600, ..settings(2) }), world.launch(&settings(2)));
            world.pass(0).await;
            longer.end(Fate::Vanished);
            if let Some(until) = next_until {
                shorter.end(Fate::Vanished);
                world.launch(&Settings { until, ..settings(2) });
            }
            world.settle().await;
            sleep(60 * SECOND).await;
            assert_eq!(world.committed(), next_until.unwrap_or(600));
            assert_eq!(world.status().await.state, state);
        });
    }
}
