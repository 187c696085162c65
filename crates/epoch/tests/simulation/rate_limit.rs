//! Whether a run passes its rate limit, where windows also follow the clock. A mock neuron fires at about 2,000 Hz.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use ranvier_epoch::{Error, Experiment, Settings, Verdicts, WindowLength};
use ranvier_model::{Model, Step};
use serde_json::json;
use tokio::time::sleep;

use crate::machines::{Fate, Machine};
use crate::neurons::experiment;
use crate::recovery::{CLUSTER, SECOND, settings};
use crate::seeded::seeds;
use crate::world::{Physics, World, simulate, simulate_with};

/// Ranks take 100 to 300 steps a second. The run ends within an interval.
const QUICK: Physics = Physics { until: 2300, tick: Duration::from_millis(10), build: SECOND, ..CLUSTER };

const INTERVAL: Step = 1000;

/// The step at which the run is stopped, if it is.
fn stop_with(limit_hz: f64, machines: usize, time: Option<Duration>) -> Option<Step> {
    let aftermath = simulate(1, QUICK, None, async |world| {
        let window = WindowLength { steps: Some(INTERVAL), time };
        let settings =
            Settings { window, until: QUICK.until, max_rate_hz: Some(limit_hz), ..settings(machines) };
        let machines = Vec::from_iter((0..machines).map(|_| world.launch(&settings)));
        world.settle().await;
        verdict(&machines).map(|_| world.committed())
    });
    assert_eq!(aftermath.breaches, []);
    aftermath.value.unwrap()
}

/// The error with which all these `machines` have failed, unless they have all finished.
fn verdict(machines: &[Rc<Machine>]) -> Option<String> {
    let verdicts = Vec::from_iter(machines.iter().map(|machine| {
        match machine.result.borrow().as_ref().expect("it has exited") {
            Ok(_) => None,
            Err(error @ Error::Runaway { .. }) => Some(error.to_string()),
            Err(error) => panic!("{error}"),
        }
    }));
    assert!(verdicts.iter().all(|it| *it == verdicts[0]), "{verdicts:?}");
    verdicts[0].clone()
}

#[test]
fn the_highest_limit_that_stops_a_run_does_not_depend_on_the_clock() {
    let (mut stops_hz, mut passes_hz) = (1000.0, 4000.0);
    while passes_hz - stops_hz > 0.1 {
        let limit_hz = f64::midpoint(stops_hz, passes_hz);
        match stop_with(limit_hz, 1, None) {
            Some(_) => stops_hz = limit_hz,
            None => passes_hz = limit_hz,
        }
    }
    for (machines, time) in [(1, SECOND / 10), (1, SECOND), (1, 2 * SECOND), (3, SECOND / 2), (3, SECOND)] {
        assert!(stop_with(stops_hz, machines, Some(time)).is_some(), "{machines} machines, {time:?}");
        assert_eq!(stop_with(passes_hz, machines, Some(time)), None, "{machines} machines, {time:?}");
    }
}

#[test]
fn a_run_is_stopped_as_soon_as_its_interval_has_too_many_spikes() {
    for machines in [1, 3] {
        let step = stop_with(200.0, machines, Some(SECOND / 2)).unwrap();
        assert!(step < INTERVAL / 2, "{step}");
    }
}

/// The steps of 500 ms in the [`coarse_experiment`].
const STRETCH: Step = 100;

/// The usual mock neurons with steps of 5 ms, so that they fire at about 40 Hz. The limit only makes the ranks count.
fn coarse_experiment(rng: &mut Rng) -> Experiment {
    let usual = experiment(rng);
    let mut tree: serde_json::Value = serde_json::from_str(&usual.model.to_json()).unwrap();
    (tree["dt"], tree["rate_limit"]) = (json!(5.0), json!(1000.0));
    for projection in tree["projections"].as_array_mut().unwrap() {
        projection["delay"] = json!((50.0 * projection["delay"].as_f64().unwrap()).round());
    }
    for population in tree["populations"].as_array_mut().unwrap() {
        population["params"] = json!({"t_ref": 0.0});
    }
    let model = Model::from_tree(tree).unwrap();
    Experiment { network: Arc::new(model.check().unwrap()), model, ..usual }
}

/// How a run of the [`coarse_experiment`] has ended.
#[derive(Debug)]
struct Ended {
    verdict: Option<String>,
    committed: Step,
    commits: usize,
}

/// `meanwhile` may lose machines and launch others.
fn run_coarse(seed: u64, settings: &Settings, meanwhile: impl AsyncFnOnce(&Rc<World>)) -> Ended {
    let aftermath = simulate_with(coarse_experiment, seed, QUICK, None, async |world| {
        (0..settings.machines).for_each(|_| _ = world.launch(settings));
        meanwhile(world).await;
        world.settle().await;
        let mut machines = world.machines.borrow().clone();
        // One that is launched after the verdict goes by its model's own limit.
        machines.truncate(settings.machines);
        machines.retain(|machine| machine.result.borrow().is_some());
        let commits = world.history().await.commits().len();
        Ended { verdict: verdict(&machines), committed: world.committed(), commits }
    });
    assert!(aftermath.breaches.is_empty(), "seed {seed}: {}\n{:#?}", aftermath.trace, aftermath.breaches);
    aftermath.value.unwrap()
}

fn limited(limit_hz: f64, verdicts: Verdicts, machines: usize, window: WindowLength) -> Settings {
    Settings { window, until: QUICK.until, max_rate_hz: Some(limit_hz), verdicts, ..settings(machines) }
}

/// Limits just below and just above the rate of a run's busiest stretch.
fn turning_limits_hz(seed: u64) -> [f64; 2] {
    let [mut stops_hz, mut passes_hz] = [30.0, 80.0];
    while passes_hz - stops_hz > 0.02 {
        let limit_hz = f64::midpoint(stops_hz, passes_hz);
        let settings = limited(limit_hz, Verdicts::AtAnyCommit, 1, WindowLength::fixed(STRETCH));
        match run_coarse(seed, &settings, async |_| ()).verdict {
            Some(_) => stops_hz = limit_hz,
            None => passes_hz = limit_hz,
        }
    }
    [stops_hz, passes_hz]
}

#[test]
fn windows_that_span_many_stretches_give_the_same_verdict_through_losses_and_joins() {
    for seed in seeds(0, 5) {
        let (mut rng, [stops_hz, passes_hz]) = (Rng::with_seed(seed), turning_limits_hz(seed));
        let cases = [stops_hz, passes_hz]
            .map(|hz| [Verdicts::AtAnyCommit, Verdicts::AtStretchEnds].map(|it| (hz, it)));
        for (limit_hz, verdicts) in cases.into_iter().flatten() {
            let expected =
                run_coarse(seed, &limited(limit_hz, verdicts, 1, WindowLength::fixed(STRETCH)), async |_| ());
            let time = Some([SECOND, 4 * SECOND, 3600 * SECOND][rng.usize(..3)]);
            let settings = limited(limit_hz, verdicts, rng.usize(1..=4), WindowLength { steps: None, time });
            let ended = run_coarse(seed, &settings, async |world| {
                let victim = world.machine(rng.usize(..settings.machines));
                for is_loss in [rng.bool(), rng.bool()].into_iter().filter(|_| settings.machines > 1) {
                    sleep(SECOND * rng.u32(1..40) / 10).await;
                    if is_loss && victim.is_alive() {
                        victim.end(Fate::Vanished);
                    } else if !is_loss && world.auditor.furthest.get() + 3 * STRETCH < expected.committed {
                        world.launch(&settings);
                    }
                }
            });
            let case = format!("seed {seed}, {limit_hz} Hz, {verdicts:?}: {ended:?} for {expected:?}");
            assert_eq!(ended.verdict.is_some(), limit_hz == stops_hz, "{case}");
            if verdicts == Verdicts::AtStretchEnds || limit_hz == passes_hz {
                assert_eq!(
                    (&ended.verdict, ended.committed),
                    (&expected.verdict, expected.committed),
                    "{case}"
                );
            }
        }
    }
}

#[test]
fn a_limit_forces_no_commit_and_still_stops_a_runaway_long_before_the_window_would_end() {
    let window = WindowLength { steps: None, time: Some(3600 * SECOND) };
    for (machines, verdicts) in
        [1, 3].into_iter().flat_map(|it| [(it, Verdicts::AtAnyCommit), (it, Verdicts::AtStretchEnds)])
    {
        let calm = run_coarse(1, &limited(80.0, verdicts, machines, window), async |_| ());
        assert_eq!((calm.verdict, calm.commits), (None, 1));
        let wild = run_coarse(1, &limited(20.0, verdicts, machines, window), async |_| ());
        assert!(wild.verdict.is_some() && wild.commits == 1, "{wild:?}");
        // Ranks take up to 300 steps in the second that a heartbeat may wait.
        assert!(
            wild.committed <= if verdicts == Verdicts::AtStretchEnds { STRETCH } else { 700 },
            "{wild:?}"
        );
    }
}

#[test]
fn the_followers_in_a_large_run_come_to_the_verdict_of_one_machine() {
    for (limit_hz, stops) in turning_limits_hz(1).into_iter().zip([true, false]) {
        for window in [WindowLength::fixed(STRETCH), WindowLength { steps: None, time: Some(5 * SECOND) }] {
            let settings =
                Settings { large_run_machines: 2, ..limited(limit_hz, Verdicts::AtAnyCommit, 4, window) };
            assert_eq!(run_coarse(1, &settings, async |_| ()).verdict.is_some(), stops, "{window:?}");
        }
    }
}
