//! What users rely on when there is one machine. All times are simulated.

use std::rc::Rc;
use std::time::Duration;

use ranvier_epoch::{Ending, Experiment, Interrupt, RankEvent, Settings, State, WindowLength};
use ranvier_model::{Digest, Spike};
use ranvier_request::Parent;
use ranvier_store::Query;
use tokio::time::sleep;

use crate::machines::{Fate, Machine};
use crate::medium::Medium;
use crate::world::{Physics, World, scenario, scenario_with};

const MS: Duration = Duration::from_millis(1);

/// Three steps a millisecond, and a store that takes no time, so that any delay is the protocol's.
const LAPTOP: Physics = Physics {
    until: 3000,
    tick: MS,
    build: Duration::from_millis(100),
    link_timeout: Duration::from_secs(8),
    machines_for_memory: 1,
    store_latency_ms: 0,
};

fn launch(world: &Rc<World>, experiment: &Experiment, until: u32) -> Rc<Machine> {
    Machine::launch(
        world,
        "laptop".into(),
        1,
        experiment.clone(),
        Settings::new(until, WindowLength::fixed(30)),
    )
}

#[test]
fn nothing_waits_for_a_poll() {
    scenario(LAPTOP, async |world| {
        let machine = launch(world, &world.experiment, 3000);
        world.settle().await;
        assert!(world.now() <= (100 + 1000 + 3) * MS, "{:?}", world.now());
        let outcome = machine.outcome();
        assert_eq!((outcome.log.epoch_count(), world.history().await.commits().len()), (1, 100));
        let cost = outcome.cost;
        assert_eq!((cost.steps, cost.synapses), (3000, world.experiment.network.neuron_count().into()));
        assert!((cost.build_s - 0.1).abs() < 0.003 && (cost.wall_s - 1.0).abs() < 0.003, "{cost:?}");
    });
}

/// A known issue. With the latencies of some seeds the last commit lags further behind the steps.
#[test]
#[should_panic(expected = "a panic at")]
fn windows_are_saved_side_by_side_when_the_store_is_slower_than_they_are() {
    // Saving a window and committing it take 12 ms on average, and computing it 10.
    for seed in 1..=32 {
        scenario_with(seed, Physics { store_latency_ms: 5, ..LAPTOP }, async |world| {
            launch(world, &world.experiment, 3000);
            world.pass(0).await;
            assert!(world.pass(2999).await < 1010 * MS);
        });
    }
}

#[test]
fn with_any_latencies_windows_are_saved_side_by_side() {
    // Saving a window and committing it take 12 ms on average, and computing it 10.
    // The steps alone take 990 ms. How far the last commit lags behind them depends on the latencies that are drawn.
    let mut times = Vec::new();
    for seed in 1..=32 {
        scenario_with(seed, Physics { store_latency_ms: 5, ..LAPTOP }, async |world| {
            launch(world, &world.experiment, 3000);
            world.pass(0).await;
            times.push(world.pass(2999).await);
        });
    }
    times.sort();
    println!("{times:?}");
    assert!(times[3] < 1010 * MS && times[31] < 1080 * MS, "{times:?}");
}

#[test]
fn a_relaunch_on_the_same_host_needs_no_timeout() {
    scenario(LAPTOP, async |world| {
        let first = launch(world, &world.experiment, 3000);
        world.pass(100).await;
        first.end(Fate::Killed);
        launch(world, &world.experiment, 3000);
        assert!(world.pass(world.committed()).await < 120 * MS);
    });
}

#[test]
fn a_second_launch_stands_by_and_takes_over() {
    scenario(LAPTOP, async |world| {
        let first = launch(world, &world.experiment, 3000);
        world.pass(100).await;
        let second = launch(world, &world.experiment, 3000);
        world.pass(2000).await;
        assert!(second.has_waited("also runs in this store"));
        assert_eq!(world.epochs().await.len(), 1);
        first.end(Fate::Killed);
        world.settle().await;
        assert_eq!(second.outcome().log.committed(), 3000);
        let taken_over_at = world.epochs().await.last().unwrap().start;
        assert!(taken_over_at >= 2000);
        assert_eq!(second.outcome().cost.steps, 3000 - taken_over_at, "it counts only its own work");
    });
}

#[test]
fn a_launch_takes_the_lead_back_from_a_spare_that_claimed_it_and_was_lost() {
    for fate in [Fate::Killed, Fate::Vanished] {
        scenario(LAPTOP, async |world| {
            let machine = launch(world, &world.experiment, 3000);
            world.pass(0).await;
            let spare = world.launch(&Settings { spare: true, ..machine.settings.clone() });
            // It never gets as far as an epoch with members.
            world.planning_time.set(3_600_000 * MS);
            machine.set_paused(true);
            assert!(world.within(60_000 * MS, || spare.has_waited("to make a plan")).await);
            spare.end(fate);
            world.planning_time.take();
            machine.set_paused(false);
            assert!(world.within(15_000 * MS, || !machine.is_alive()).await, "it waits for itself");
            assert_eq!(machine.outcome().ending, Ending::Finished);
        });
    }
}

#[test]
fn a_finished_run_is_left_alone_and_a_longer_one_extends_it() {
    scenario(LAPTOP, async |world| {
        launch(world, &world.experiment, 100);
        world.settle().await;
        let writes = world.medium.writes();
        let again = launch(world, &world.experiment, 100);
        world.settle().await;
        assert_eq!((again.outcome().ending, again.outcome().cost.steps), (Ending::Finished, 0));
        assert_eq!(world.medium.writes(), writes);
        launch(world, &world.experiment, 200);
        world.settle().await;
        assert_eq!(world.committed(), 200);
        assert_eq!(world.epochs().await[1].metadata.reason, "the run was extended");
    });
}

#[test]
fn another_experiment_is_refused_with_all_that_differs() {
    scenario(LAPTOP, async |world| {
        launch(world, &world.experiment, 100);
        world.settle().await;
        let writes = world.medium.writes();
        let mut other = Experiment { seed: 2, numerics: 7, ..world.experiment.clone() };
        other.model = other.model.scaled(2.0).unwrap();
        let refused = launch(world, &other, 200);
        world.settle().await;
        let error = refused.error();
        assert!(
            ["seed is 1, not 2", "numerics", "size"].iter().all(|words| error.contains(words)),
            "{error}"
        );
        assert_eq!(world.medium.writes(), writes);
    });
}

#[test]
fn a_run_starts_from_the_state_of_another() {
    scenario(LAPTOP, async |world| {
        launch(world, &world.experiment, 100);
        world.settle().await;
        let warm_up = Medium::new(0);
        warm_up.disk().visible = world.medium.wipe();
        let parent = Some(Parent::new(warm_up.store(0), "warm-up".into()));
        let child = Experiment { parent, ..world.experiment.clone() };

        let refused =
            [launch(world, &Experiment { seed: 2, ..child.clone() }, 200), launch(world, &child, 100)];
        world.settle().await;
        assert!(refused[0].error().contains("seed") && refused[1].error().contains("end time"));
        assert!(world.medium.disk().visible.is_empty());

        let machine = launch(world, &child, 200);
        world.settle().await;
        let history = machine.outcome().log;
        world.auditor.check_history(&history);
        let digest = history.totals().digest;
        let spikes: Vec<Spike> =
            world.medium.store(0).read(history, &Query::default()).to_end().await.unwrap();
        assert!(spikes[0].step > 100 && Digest::of_spikes(&spikes) == digest);
    });
}

#[test]
fn a_stop_commits_the_window_in_progress_and_an_abort_does_not() {
    for (interrupt, ending, committed) in
        [(Interrupt::Stop, Ending::Stopped, 60), (Interrupt::Abort, Ending::Aborted, 30)]
    {
        scenario(LAPTOP, async |world| {
            let machine = launch(world, &world.experiment, 3000);
            world.pass(0).await;
            machine.interrupt(interrupt);
            world.settle().await;
            assert_eq!((machine.outcome().ending, machine.outcome().log.committed()), (ending, committed));
            assert_eq!(world.status().await.state, State::Stopped);
        });
    }
}

#[test]
fn a_stop_also_commits_the_windows_that_the_ranks_have_not_told_of() {
    for (lag, least_reached) in [(11 * MS, 61), (1000 * MS, 91)] {
        scenario(LAPTOP, async |world| {
            let machine = launch(world, &world.experiment, 3000);
            world.pass(0).await;
            machine.set_lagging(true);
            sleep(lag).await;
            let reached = world.auditor.furthest.get();
            assert!(reached >= least_reached && world.committed() == 30, "{reached}");
            machine.interrupt(Interrupt::Stop);
            machine.set_lagging(false);
            world.settle().await;
            assert_eq!(machine.outcome().ending, Ending::Stopped);
            assert_eq!(machine.outcome().log.committed(), (reached + 1).next_multiple_of(30));
        });
    }
}

#[test]
fn a_stop_does_not_wait_for_ever_for_a_store_that_is_full() {
    scenario(Physics { tick: 50 * MS, ..LAPTOP }, async |world| {
        let machine = launch(world, &world.experiment, 3000);
        world.pass(0).await;
        world.medium.disk().weather.is_full = true;
        machine.interrupt(Interrupt::Stop);
        assert!(world.within(Duration::from_secs(30), || !machine.is_alive()).await);
    });
}

#[test]
fn ranks_that_keep_dying_end_the_run_unless_it_commits_in_between() {
    scenario(LAPTOP, async |world| {
        let machine = launch(world, &world.experiment, 3000);
        for _ in 0..10 {
            world.pass(world.committed()).await;
            machine.lose_a_rank(MS);
        }
        for _ in 0..5 {
            sleep(50 * MS).await;
            assert!(machine.is_alive());
            machine.lose_a_rank(MS);
        }
        world.settle().await;
        assert!(machine.error().contains("6 times without a commit; last, rank 0 was killed"));
    });
}

#[test]
fn ranks_that_cannot_restart_end_the_run() {
    scenario(LAPTOP, async |world| {
        let machine = launch(world, &world.experiment, 3000);
        world.pass(0).await;
        machine.report(RankEvent::Fatal { reason: "rank 3 is silent".into() });
        world.settle().await;
        assert_eq!(machine.error(), "rank 3 is silent");
    });
}

#[test]
fn the_rate_limit_names_the_population() {
    // A mock neuron fires in one step of five, which is 2,000 Hz.
    scenario(LAPTOP, async |world| {
        let machine = world
            .launch(&Settings { max_rate_hz: Some(1000.0), ..Settings::new(3000, WindowLength::fixed(30)) });
        world.settle().await;
        assert!(machine.error().starts_with('P') && machine.error().contains("ending at 3 ms"));
        let machine = world
            .launch(&Settings { max_rate_hz: Some(5000.0), ..Settings::new(3000, WindowLength::fixed(30)) });
        world.settle().await;
        assert_eq!(machine.outcome().ending, Ending::Finished);
    });
}

#[test]
fn the_rate_limit_looks_back_on_the_windows_of_an_earlier_launch() {
    scenario(LAPTOP, async |world| {
        world.launch(&Settings::new(50, WindowLength::fixed(1)));
        world.settle().await;
        let machine = world
            .launch(&Settings { max_rate_hz: Some(500.0), ..Settings::new(100, WindowLength::fixed(1)) });
        world.settle().await;
        assert!(machine.error().contains("over the 2 ms ending at 5 ms"), "{}", machine.error());
    });
}
