//! Whether a run passes its rate limit, where windows also follow the clock. The stand-in fires at about 2,000 Hz.

use std::time::Duration;

use ranvier_epoch::{Error, Settings, WindowLength};
use ranvier_model::Step;

use crate::recovery::{CLUSTER, SECOND, settings};
use crate::world::{Physics, simulate};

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
        let has_run_away = Vec::from_iter(machines.iter().map(|machine| {
            match machine.result.borrow().as_ref().expect("it has exited") {
                Ok(_) => false,
                Err(Error::Runaway { .. }) => true,
                Err(error) => panic!("{error}"),
            }
        }));
        assert!(has_run_away.iter().all(|&it| it == has_run_away[0]));
        has_run_away[0].then(|| world.committed())
    });
    assert_eq!(aftermath.breaches, []);
    aftermath.value.unwrap()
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
