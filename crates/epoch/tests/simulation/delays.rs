//! Measuring the machines' delays before the first plan. All times are simulated.

use std::rc::Rc;
use std::time::Duration;

use ranvier_epoch::{Ending, Event, Settings};
use ranvier_plan::Delays;
use tokio::time::sleep;

use crate::datagrams::HintFaults;
use crate::machines::{Fate, Machine};
use crate::recovery::{CLUSTER, SECOND, settings};
use crate::world::{World, scenario};

const MS: Duration = Duration::from_millis(1);

/// Launches a machine for each of these usual delays of its datagrams.
fn launch(world: &Rc<World>, lateness_ms: &[u32]) -> Vec<Rc<Machine>> {
    let settings = Settings { plan: Default::default(), ..settings(lateness_ms.len()) };
    *world.lateness.borrow_mut() = lateness_ms.iter().map(|&ms| ms * MS).collect();
    lateness_ms.iter().map(|_| world.launch(&settings)).collect()
}

/// By the machines' hosts, which are in the order of their launches.
async fn first_delays(world: &World) -> Vec<Option<Delays>> {
    world.pass(0).await;
    world.epochs().await[0].metadata.plan.as_ref().unwrap().machines().iter().map(|it| it.delays).collect()
}

fn pings_sent(machine: &Machine) -> u64 {
    machine.datagrams.sent_once.get()
}

#[test]
fn late_machines_are_found_and_stand_by_and_the_run_says_so() {
    scenario(CLUSTER, async |world| {
        let machines = launch(world, &[30, 2, 2, 30, 2, 2, 2, 2]);
        let lateness_s = Vec::from_iter(first_delays(world).await.iter().map(|it| it.unwrap().lateness_s()));
        let is_late = Vec::from_iter(lateness_s.iter().map(|it| *it > 2.0 * lateness_s[1]));
        assert_eq!(is_late, [true, false, false, true, false, false, false, false], "{lateness_s:?}");
        let members = &world.epochs().await[0].members;
        assert!(members[0].stands_by && members[3].stands_by);
        let tells =
            |event: &Event| matches!(event, Event::Notice(text) if text.contains("of 8 machines work"));
        assert!(machines.iter().all(|it| it.events.borrow().iter().filter(|it| tells(it)).count() == 1));
    });
}

#[test]
fn a_quiet_network_is_hardly_measured_and_a_short_run_not_at_all() {
    scenario(CLUSTER, async |world| {
        let machines = launch(world, &[0; 6]);
        assert_eq!(first_delays(world).await, [None; 6]);
        sleep(10 * SECOND).await;
        assert!(machines.iter().all(|it| (1..200).contains(&pings_sent(it))), "{}", pings_sent(&machines[0]));
    });
    scenario(CLUSTER, async |world| {
        *world.lateness.borrow_mut() = vec![5 * MS; 3];
        let machines = [(); 3].map(|()| world.launch(&Settings { until: 500, ..settings(3) }));
        assert_eq!(first_delays(world).await, [None; 3]);
        assert!(machines.iter().all(|it| pings_sent(it) == 0));
    });
}

#[test]
fn a_follower_sends_no_more_among_many_machines_than_among_few() {
    let most_sent = |count: usize| {
        let most = std::cell::Cell::new(0);
        scenario(CLUSTER, async |world| {
            let machines = launch(world, &vec![2; count]);
            assert!(first_delays(world).await.iter().all(Option::is_some));
            let leader = world.epochs().await[0].metadata.leader.id;
            most.set(
                machines.iter().filter(|it| it.process.id != leader).map(|it| pings_sent(it)).max().unwrap(),
            );
        });
        most.get()
    };
    let (few, many) = (most_sent(6), most_sent(100));
    assert!(many < few + few / 4, "{many} against {few}");
}

#[test]
fn without_datagrams_the_run_begins_unmeasured() {
    scenario(CLUSTER, async |world| {
        world.hint_faults.set(HintFaults { lost: 1.0, ..HintFaults::default() });
        launch(world, &[5; 4]);
        assert_eq!(first_delays(world).await, [None; 4]);
    });
}

#[test]
fn any_machine_may_die_or_pause_during_the_measurement() {
    for (victim, pauses) in (0..4).flat_map(|victim| [(victim, false), (victim, true)]) {
        scenario(CLUSTER, async |world| {
            let machines = launch(world, &[3; 4]);
            while pings_sent(&machines[victim]) < 20 {
                sleep(MS).await;
            }
            assert!(world.epochs().await.is_empty(), "the measurement is still going on");
            if pauses {
                machines[victim].set_paused(true);
                sleep(SECOND).await;
                machines[victim].set_paused(false);
            } else {
                machines[victim].end(Fate::Vanished);
            }
            assert!(world.pass(0).await < 20 * SECOND);
            world.settle().await;
            let survivors = machines.iter().filter(|it| pauses || it.index != victim);
            assert!(survivors.into_iter().all(|it| it.outcome().ending == Ending::Finished));
        });
    }
}

#[test]
fn the_plan_after_a_loss_has_the_delays_without_a_second_measurement() {
    scenario(CLUSTER, async |world| {
        let machines = launch(world, &[2, 9, 2, 2]);
        let before = first_delays(world).await;
        let sent = Vec::from_iter(machines.iter().map(|it| pings_sent(it)));
        let lost = world.epochs().await[0].members.iter().position(|it| !it.stands_by).unwrap();
        machines[lost].end(Fate::Vanished);
        world.settle().await;
        let plan = world.epochs().await.pop().unwrap().metadata.plan.unwrap();
        let after = Vec::from_iter(plan.machines().iter().map(|it| it.delays));
        assert_eq!(after, [&before[..lost], &before[lost + 1..]].concat());
        assert_eq!(Vec::from_iter(machines.iter().map(|it| pings_sent(it))), sent);
    });
}
