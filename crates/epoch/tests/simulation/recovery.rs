//! What users rely on when there are several machines, with the default timeout. All times are simulated.

use std::rc::Rc;
use std::time::Duration;

use ranvier_epoch::{Ending, Interrupt, Settings, State, Timeouts, WindowLength};
use ranvier_plan::Pattern;
use tokio::time::sleep;

use crate::machines::{Fate, Machine};
use crate::medium::LOG_CHECKPOINTS;
use crate::medium::Weather;
use crate::world::{Physics, World, scenario};

pub const SECOND: Duration = Duration::from_secs(1);

/// A window of 20 steps takes a second or two.
pub const CLUSTER: Physics = Physics {
    until: 2000,
    tick: Duration::from_millis(50),
    build: Duration::from_secs(2),
    link_timeout: Duration::from_secs(8),
    machines_for_memory: 1,
    store_latency_ms: 20,
};

pub fn settings(machines: usize) -> Settings {
    let plan =
        ranvier_plan::Options { placement: ranvier_plan::Placement::Interleaved, ..Default::default() };
    Settings { machines, replan: false, plan, ..Settings::new(CLUSTER.until, WindowLength::fixed(20)) }
}

/// Starts a run and sees it commit. The leader is first.
pub async fn running(world: &Rc<World>, settings: &Settings) -> Vec<Rc<Machine>> {
    let mut machines: Vec<_> = (0..settings.machines).map(|_| world.launch(settings)).collect();
    world.pass(0).await;
    let leader = world.epochs().await[0].metadata.leader.id;
    machines.sort_by_key(|machine| machine.process.id != leader);
    machines
}

pub async fn sizes(world: &World) -> Vec<usize> {
    world.epochs().await.iter().map(|epoch| epoch.members.len()).collect()
}

/// The time to a commit that was not already on its way.
pub async fn recovery(world: &World) -> Duration {
    let began = world.now();
    next_epoch(world).await;
    world.pass(world.committed()).await;
    world.now() - began
}

#[test]
fn a_commit_follows_the_loss_of_any_machines_within_30_s_though_building_takes_12() {
    for (machines, lost) in [(8, 1..2), (8, 0..1), (8, 0..4), (128, 1..2), (128, 0..1)] {
        scenario(Physics { build: 12 * SECOND, ..CLUSTER }, async |world| {
            running(world, &settings(machines)).await[lost.clone()]
                .iter()
                .for_each(|it| it.end(Fate::Vanished));
            let took = recovery(world).await;
            println!("{machines} machines, of which {lost:?} are lost, 0 being the leader: {took:.1?}");
            assert!(took < 30 * SECOND);
            assert_eq!(sizes(world).await, [machines, machines - lost.len()]);
        });
    }
}

#[test]
fn machines_that_stand_by_are_lost_for_nothing_and_replace_those_that_work() {
    let until = 100_000;
    scenario(Physics { until, ..CLUSTER }, async |world| {
        // The model is far too small to gain from a second machine.
        let machines = running(world, &Settings { until, plan: Default::default(), ..settings(4) }).await;
        let first = world.epochs().await.remove(0);
        let is_worker = |machine: &&Rc<Machine>| first.workers().any(|it| it.process == machine.process);
        assert_eq!((first.members.len(), first.workers().count()), (4, 1));

        machines[1..].iter().find(|it| !is_worker(it)).unwrap().end(Fate::Vanished);
        let began = world.now();
        while world.now() - began < 40 * SECOND {
            let before = world.now();
            world.pass(world.committed()).await;
            assert!(world.now() - before < 4 * SECOND, "somebody waited for it");
        }
        assert_eq!(sizes(world).await, [4]);

        machines.iter().find(is_worker).unwrap().end(Fate::Vanished);
        assert!(recovery(world).await < 30 * SECOND);
        assert_eq!(sizes(world).await, [4, 2]);
    });
}

#[test]
fn status_neither_gives_ranks_to_a_machine_that_stands_by_nor_waits_for_it() {
    scenario(CLUSTER, async |world| {
        let machines = running(world, &Settings { plan: Default::default(), ..settings(3) }).await;
        let first = world.epochs().await.remove(0);
        let stands_by = |machine: &&Rc<Machine>| first.workers().all(|it| it.process != machine.process);
        machines[1..].iter().find(stands_by).unwrap().end(Fate::Vanished);
        sleep(20 * SECOND).await;

        let status = world.status().await;
        assert_eq!((status.state, status.waited_for), (State::Running, None));
        let with_ranks = status.machines.iter().filter(|machine| !machine.ranks.is_empty());
        assert!(with_ranks.map(|machine| &machine.process).eq(first.workers().map(|it| &it.process)));
    });
}

#[test]
fn status_does_not_call_the_run_a_spare_when_a_machine_that_stood_by_takes_the_lead() {
    scenario(CLUSTER, async |world| {
        running(world, &Settings { plan: Default::default(), ..settings(3) }).await[0]
            .interrupt(Interrupt::Abort);
        for _ in 0..300 {
            let state = world.status().await.state;
            assert!(!matches!(&state, State::Waiting(why) if why.contains("spare")), "{state:?}");
            sleep(SECOND / 100).await;
        }
    });
}

#[test]
fn a_job_that_is_stopped_commits_the_window_in_progress_though_most_machines_stand_by() {
    for min_machines in [1, 8] {
        scenario(CLUSTER, async |world| {
            let machines =
                running(world, &Settings { min_machines, plan: Default::default(), ..settings(8) }).await;
            let first = world.epochs().await.remove(0);
            assert!(first.workers().all(|worker| worker.process != first.metadata.leader));

            let before = world.committed();
            machines.iter().for_each(|machine| machine.interrupt(Interrupt::Stop));
            world.settle().await;
            assert!(machines.iter().all(|machine| machine.outcome().ending == Ending::Stopped));
            assert!(world.committed() > before);
        });
    }
}

#[test]
fn a_machine_that_stands_by_may_lose_its_ranks_again_and_again_while_the_run_commits() {
    scenario(CLUSTER, async |world| {
        let machines = running(world, &Settings { plan: Default::default(), ..settings(3) }).await;
        let first = world.epochs().await.remove(0);
        let idle = machines.iter().find(|it| first.workers().all(|worker| worker.process != it.process));
        for _ in 0..10 {
            idle.unwrap().lose_a_rank(SECOND / 10);
            sleep(3 * SECOND).await;
        }
        world.settle().await;
        assert_eq!(idle.unwrap().outcome().ending, Ending::Finished);
    });
}

#[test]
fn no_machine_stands_by_if_the_model_needs_its_memory() {
    scenario(Physics { machines_for_memory: 3, ..CLUSTER }, async |world| {
        running(world, &Settings { plan: Default::default(), ..settings(3) }).await;
        assert_eq!(world.epochs().await[0].workers().count(), 3);
    });
}

#[test]
fn a_machine_that_has_turned_out_slow_keeps_its_share_if_the_others_have_no_memory_for_it() {
    scenario(CLUSTER, async |world| {
        let settings = Settings { plan: Default::default(), replan: true, ..settings(2) };
        world.most_neurons_a_machine.set(3 * world.experiment.network.neuron_count() as usize / 4);
        let machines = running(world, &settings).await;
        machines[0].neuron_step_s.set(0.02);
        world.pass(400).await;
        machines[1].lose_a_rank(SECOND);
        assert!(recovery(world).await < 30 * SECOND);
    });
}

#[test]
fn beside_their_parts_128_machines_write_130_objects_a_second_or_one_each_for_a_window() {
    for (window, until) in [(20, 200), (30, 300), (60, 360), (200, 600)] {
        scenario(CLUSTER, async |world| {
            running(world, &Settings { window: WindowLength::fixed(window), ..settings(128) }).await;
            let (began, before, first) = (world.now(), world.medium.disk().small_writes, world.committed());
            world.pass(until).await;
            let writes = (world.medium.disk().small_writes - before) as f64;
            let (seconds, windows) =
                ((world.now() - began).as_secs_f64(), (world.committed() - first) / window);
            assert!(
                writes < 130.0 * seconds.max(windows.into()),
                "{writes} in {seconds} s and {windows} windows"
            );
        });
    }
}

#[test]
fn a_pause_within_the_timeout_ends_no_epoch_and_status_names_the_rank() {
    scenario(CLUSTER, async |world| {
        for paused in running(world, &Settings { timeouts: Timeouts::all(8 * SECOND), ..settings(3) }).await {
            paused.set_paused(true);
            sleep(5 * SECOND).await;
            let status = world.status().await;
            assert!(matches!(status.state, State::Waiting(why) if why.contains(&paused.process.host)));
            assert_eq!(status.waited_for.unwrap().1, paused.process);
            paused.set_paused(false);
            sleep(3 * SECOND).await;
            assert_eq!(world.status().await.state, State::Running);
        }
        world.settle().await;
        assert_eq!(sizes(world).await, [3]);
        assert_eq!(world.status().await.state, State::Finished);
    });
}

#[test]
fn a_leader_that_returns_from_a_long_pause_joins_as_a_follower() {
    scenario(CLUSTER, async |world| {
        let machines = running(world, &settings(3)).await;
        machines[0].set_paused(true);
        recovery(world).await;
        machines[0].set_paused(false);
        world.settle().await;
        assert_eq!(sizes(world).await, [3, 2, 3]);
        assert_ne!(world.epochs().await[2].metadata.leader, machines[0].process);
    });
}

#[test]
fn a_store_that_is_away_full_or_slow_is_named_and_evicts_nobody() {
    let troubles: [fn(&mut Weather); 6] = [
        |weather| weather.is_away = true,
        |weather| (weather.is_away, weather.hangs) = (true, u64::MAX),
        |weather| (weather.is_away, weather.hangs) = (true, 1),
        |weather| (weather.is_away, weather.hangs) = (true, 2),
        |weather| weather.is_full = true,
        |weather| weather.latency_ms = 12_000,
    ];
    for (trouble, lasting_s) in troubles.into_iter().flat_map(|it| [20, 33, 47, 61, 600].map(|s| (it, s))) {
        scenario(CLUSTER, async |world| {
            let machines = running(world, &settings(4)).await;
            let usual = world.medium.disk().weather.clone();
            trouble(&mut world.medium.disk().weather);
            sleep(lasting_s * SECOND).await;
            assert!(machines.iter().all(|machine| machine.has_waited("for the store")));
            world.medium.disk().weather = usual;
            assert!(world.pass(world.committed()).await < 30 * SECOND);
            sleep(30 * SECOND).await;
            assert_eq!(sizes(world).await, [4]);
        });
    }
}

#[test]
fn too_few_machines_wait_and_say_for_whom() {
    for (min_machines, machines_for_memory, words) in [(3, 1, "2 here, 3 needed"), (1, 3, "needs 3 GiB")] {
        scenario(Physics { machines_for_memory, ..CLUSTER }, async |world| {
            let settings = Settings { min_machines, ..settings(3) };
            let machines = running(world, &settings).await;
            machines[1].end(Fate::Vanished);
            sleep(100 * SECOND).await;
            let State::Waiting(why) = world.status().await.state else { panic!("it does not wait") };
            assert!(why.contains(words) && why.contains(&machines[1].process.host), "{why}");
            assert!(machines[2].has_waited(words));
            world.launch(&settings);
            world.settle().await;
            assert_eq!(sizes(world).await, [3, 3]);
        });
    }
}

#[test]
fn a_new_run_waits_a_minute_for_its_machines_and_a_latecomer_joins() {
    scenario(CLUSTER, async |world| {
        world.launch(&settings(2));
        assert!((60..70).contains(&world.pass(0).await.as_secs()));
        world.launch(&settings(2));
        world.settle().await;
        assert_eq!(sizes(world).await, [1, 2]);
    });
}

#[test]
fn a_spare_is_not_counted_among_the_machines_that_have_started() {
    scenario(CLUSTER, async |world| {
        let spare = world.launch(&Settings { spare: true, ..settings(1) });
        world.settle().await;
        assert!(spare.has_waited("0 of 1 are here"));
    });
}

#[test]
fn a_plan_is_dropped_if_a_late_commit_finishes_one_of_its_machines() {
    scenario(CLUSTER, async |world| {
        let machines = running(world, &settings(2)).await;
        world.medium.disk().weather.commit_late_ms = Some(10_000);
        world.planning_time.set(12 * SECOND);
        assert!(world.within(60 * SECOND, || machines[1].finished.get() == 40).await);
        let short = world.launch(&Settings { until: 30, ..settings(2) });
        sleep(3 * SECOND).await;
        machines[1].interrupt(Interrupt::Abort);
        sleep(6 * SECOND).await;
        // It does not get to see its last commit, and so does not sign off.
        short.end(Fate::Vanished);
        world.medium.disk().weather.commit_late_ms = None;
        world.settle().await;
        assert_eq!(machines[0].outcome().ending, Ending::Finished);
    });
}

#[test]
fn a_spare_takes_part_only_while_it_is_needed() {
    scenario(CLUSTER, async |world| {
        let machines = running(world, &settings(2)).await;
        let spare = world.launch(&Settings { spare: true, ..settings(2) });
        sleep(10 * SECOND).await;
        machines[1].end(Fate::Vanished);
        recovery(world).await;
        world.launch(&settings(2));
        world.settle().await;
        let epochs = world.epochs().await;
        let used =
            epochs.iter().map(|epoch| epoch.members.iter().any(|member| member.process == spare.process));
        assert_eq!(used.collect::<Vec<_>>(), [false, true, false]);
    });
}

#[test]
fn a_machine_that_stays_cut_off_is_tried_ever_more_rarely() {
    scenario(Physics { until: 20_000, ..CLUSTER }, async |world| {
        let machines =
            running(world, &Settings { until: 20_000, window: WindowLength::fixed(200), ..settings(4) })
                .await;
        let cuts = machines[1..].iter().map(|other| (machines[0].index, other.index));
        world.cuts.borrow_mut().extend(cuts);
        world.pass(19_000).await;
        let epochs = world.epochs().await;
        assert!(epochs.len() < 20, "{} epochs", epochs.len());
        let at_work = epochs.iter().rfind(|epoch| epoch.members.len() < 4).unwrap();
        assert_eq!(at_work.members.len(), 3);
    });
}

#[test]
fn a_machine_that_is_asked_to_stop_costs_the_others_no_timeout() {
    for leaver in [0, 1] {
        scenario(CLUSTER, async |world| {
            let (machines, before) = (running(world, &settings(3)).await, world.committed());
            machines[leaver].interrupt(Interrupt::Stop);
            assert!(recovery(world).await < 8 * SECOND);
            assert_eq!(machines[leaver].outcome().ending, Ending::Stopped);
            assert!(machines[leaver].outcome().log.committed() > before);
        });
    }
}

#[test]
fn each_machine_leaves_at_its_own_last_step() {
    scenario(CLUSTER, async |world| {
        let machines = [(50, 20), (333, 7), (400, 30)].map(|(until, window)| {
            world.launch(&Settings { until, window: WindowLength::fixed(window), ..settings(3) })
        });
        world.settle().await;
        assert_eq!(machines.map(|machine| machine.outcome().log.committed()), [50, 333, 400]);
        assert_eq!(sizes(world).await, [3, 2, 1]);
    });
}

#[test]
fn a_slow_machine_gets_less_work_once() {
    scenario(CLUSTER, async |world| {
        let machines = running(world, &Settings { replan: true, ..settings(2) }).await;
        world.pass(400).await;
        let before = sizes(world).await.len();
        machines[1].neuron_step_s.set(0.004);
        world.settle().await;
        let epochs = world.epochs().await;
        assert!((1..=2).contains(&(epochs.len() - before)), "{} epochs", epochs.len());
        let last = epochs.last().unwrap();
        let rank = last.members.iter().position(|member| member.process == machines[1].process).unwrap();
        let owned = last.metadata.plan.as_ref().unwrap().owned(&world.experiment.network, rank as u32);
        assert!(3 * owned.into_iter().flatten().count() < world.experiment.network.neuron_count() as usize);
    });
}

#[test]
fn only_what_the_log_names_and_a_trace_of_the_lost_machine_is_left_after_a_recovery() {
    scenario(CLUSTER, async |world| {
        let lost = running(world, &settings(3)).await.remove(0);
        lost.end(Fate::Vanished);
        world.settle().await;
        let history = world.history().await;
        let count = |folder| world.medium.disk().visible.keys().filter(|key| key.starts_with(folder)).count();
        let named = history.commits().iter().flat_map(|commit| commit.spikes.shares.iter().flatten()).count();
        assert_eq!([count("spikes/"), count("state/")], [named, 2]);
        let heartbeats = world.medium.store(0).heartbeat_names(world.run()).await.unwrap();
        assert_eq!((heartbeats, count("notices/")), (vec![format!("{:016x}.silent", lost.process.id)], 1));
    });
}

#[test]
fn a_partition_that_lasts_leaves_a_good_part_of_the_machines_at_work() {
    for (machines, far, pattern) in [(8, 1), (8, 3), (8, 4), (16, 8)]
        .into_iter()
        .flat_map(|(all, far)| [Pattern::Hub, Pattern::Mesh].map(|pattern| (all, far, pattern)))
    {
        scenario(CLUSTER, async |world| {
            let mut settings = settings(machines);
            (settings.plan.exchange, settings.plan.pattern) = (ranvier_plan::ExchangeMode::Group, pattern);
            running(world, &settings).await;
            let cuts = (0..far).flat_map(|a| (far..machines).flat_map(move |b| [(a, b), (b, a)]));
            world.cuts.borrow_mut().extend(cuts);
            let (took, sizes) = (recovery(world).await, sizes(world).await);
            println!("{far} of {machines} cut off, {pattern}: {took:.0?}, machines by epoch {sizes:?}");
            assert!(took < 30 * SECOND && sizes.iter().all(|size| 4 * size > machines));
        });
    }
}

#[test]
fn a_killed_process_is_given_up_sooner_because_its_links_break() {
    for victim in [0, 1] {
        scenario(CLUSTER, async |world| {
            running(world, &settings(4)).await[victim].end(Fate::Killed);
            let took = recovery(world).await;
            println!("machine {victim} is killed, 0 being the leader: {took:.1?}");
            assert!(took < 8 * SECOND);
        });
    }
}

/// The time until an epoch with members has begun.
pub async fn next_epoch(world: &World) -> Duration {
    let (began, epochs) = (world.now(), sizes(world).await.len());
    while sizes(world).await.len() == epochs {
        assert!(world.now() - began < 600 * SECOND, "no new epoch");
        sleep(SECOND / 10).await;
    }
    world.now() - began
}

#[test]
fn so_is_one_that_has_no_links_because_it_computes_alone_or_only_leads() {
    let timeout = 8 * SECOND;
    for (fate, least, most) in [(Fate::Killed, 0.4, 0.7), (Fate::Vanished, 0.9, 1.2)] {
        for is_leader in [false, true] {
            scenario(CLUSTER, async |world| {
                let settings =
                    Settings { timeouts: Timeouts::all(timeout), plan: Default::default(), ..settings(8) };
                let machines = running(world, &settings).await;
                let workers =
                    Vec::from_iter(world.epochs().await[0].workers().map(|it| it.process.pid as usize));
                assert!(workers.len() == 1 && workers[0] != machines[0].index);
                world.machine(if is_leader { machines[0].index } else { workers[0] }).end(fate);
                let took = next_epoch(world).await;
                assert!((least..most).contains(&took.div_duration_f64(timeout)), "{took:?}");
            });
        }
    }
}

#[test]
fn an_earlier_loss_does_not_slow_the_relaunch_of_the_leader() {
    scenario(CLUSTER, async |world| {
        let machines = running(world, &settings(3)).await;
        machines[1].end(Fate::Vanished);
        recovery(world).await;
        machines[0].end(Fate::Killed);
        Machine::launch(world, machines[0].process.host.clone(), 1, world.experiment.clone(), settings(3));
        assert!(next_epoch(world).await < 2 * SECOND);
        assert_eq!(sizes(world).await, [3, 2, 2]);
    });
}

#[test]
fn machines_that_take_long_to_open_the_store_are_not_reported_as_stopped() {
    scenario(CLUSTER, async |world| {
        let machines = running(world, &settings(3)).await;
        world.pass(1500).await;
        machines.iter().for_each(|machine| machine.end(Fate::Vanished));
        world.medium.cut_power();
        sleep(20 * SECOND).await;
        assert_eq!(world.status().await.state, State::Stopped);

        // The store is slow after the power cut, and the whole log has to be read.
        world.medium.disk().visible.retain(|key, _| !key.starts_with(LOG_CHECKPOINTS));
        world.medium.disk().weather.latency_ms = 400;
        (0..3).for_each(|_| _ = world.launch(&settings(3)));
        sleep(3 * SECOND / 2).await;
        world.medium.disk().weather.latency_ms = 0;
        assert_eq!(world.status().await.state, State::Waiting("for its machines to find each other".into()));
        world.settle().await;
    });
}
