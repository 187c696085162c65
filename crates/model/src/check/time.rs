//! Times in ms, put on the grid.

use std::ops::Range;

use crate::error::{ModelError, Result};
use crate::node::Node;
use crate::{MAX_DELAY_STEPS, Network, Step, TimeGrid};

impl Network {
    /// The longest run. It leaves room to add delays to any step.
    pub const LAST_STEP: Step = Step::MAX - 4 * MAX_DELAY_STEPS;

    /// A length of time that has to be a whole number of steps, perhaps 0. Errors call it `what`.
    pub fn whole_steps(&self, what: &str, ms: f64) -> Result<Step> {
        let (dt, steps) = (self.dt_ms, ms / self.dt_ms);
        if !(0.0..=f64::from(Self::LAST_STEP)).contains(&steps) {
            let fix = format!("give from 0 to {} ms", self.time_ms(Self::LAST_STEP));
            return Err(ModelError::invalid(format!("{what} of {ms} ms is out of range"), fix));
        }
        TimeGrid::new(dt).whole_steps(ms).ok_or_else(|| {
            let [below, above] = [steps.floor(), steps.ceil()].map(|steps| self.time_ms(steps as Step));
            let problem = format!("{what} of {ms} ms is not a whole number of steps of {dt} ms");
            ModelError::invalid(problem, format!("give {below} or {above}"))
        })
    }

    /// The time at which `step` ends on this network's [`TimeGrid`].
    pub fn time_ms(&self, step: Step) -> f64 {
        TimeGrid::new(self.dt_ms).ms(step)
    }

    /// The first step that begins at `ms` or later.
    fn step_from(&self, ms: f64) -> Step {
        self.ceil_to_steps(ms).saturating_add(1)
    }
}

fn time_ms(node: Node) -> Result<f64> {
    node.number_that(|ms| ms >= 0.0, "a time in ms of 0 or more")
}

/// The steps that begin between a table's `start` and `stop`.
pub(super) fn span(table: Node, network: &Network) -> Result<Range<Step>> {
    let start = table.optional("start", time_ms)?.unwrap_or(0.0);
    let stop = table.optional("stop", time_ms)?.unwrap_or(f64::INFINITY);
    if stop < start {
        return table.refuse(format!("stop ({stop} ms) is before start ({start} ms)"), "swap them");
    }
    let steps = network.step_from(start)..network.step_from(stop);
    if steps.is_empty() && stop - start > 1e-6 * network.dt_ms && steps.start < Step::MAX && !table.was_run {
        let problem = format!("no step begins from {start} to {stop} ms, so this would never act");
        return table.refuse(problem, format!("make it last a step of {} ms, or shorten dt", network.dt_ms));
    }
    Ok(steps)
}

/// The time between samples or draws.
pub(super) fn interval_steps(interval: Node, network: &Network) -> Result<Step> {
    let ms = interval.number()?;
    let steps = match network.whole_steps("an interval", ms) {
        Err(_) if ms < network.dt_ms => 0,
        steps => steps.map_err(|error| interval.blame(error))?,
    };
    match steps {
        0 => interval.expected(&format!("at least one step, {} ms", network.dt_ms)),
        steps => Ok(steps),
    }
}

/// The first step that begins at each of some rising `times`, or later.
pub(super) fn rising_steps(times: Node, network: &Network) -> Result<Vec<Step>> {
    let mut previous = f64::NEG_INFINITY;
    times.each(|node| {
        let ms = time_ms(node)?;
        if ms <= previous {
            return node
                .refuse(format!("{ms} ms is not after {previous} ms"), "give the times in rising order");
        }
        previous = ms;
        Ok(network.step_from(ms))
    })
}

/// One neuron's spike times, in any order.
pub(crate) fn spike_steps(times: Node, network: &Network) -> Result<Vec<Step>> {
    if !times.json.is_array() {
        return times.expected("a list of times for each neuron, as in [[1.0, 2.5], [4.0]]");
    }
    let mut steps = times.each(|node| match network.ceil_to_steps(node.number()?) {
        0 => node.refuse(
            format!("no step ends at {} ms", node.json),
            format!("give a time above 0: the earliest spike is at {} ms", network.dt_ms),
        ),
        step if step > Network::LAST_STEP => {
            node.expected(&format!("a time of at most {} ms", network.time_ms(Network::LAST_STEP)))
        }
        step => Ok(step),
    })?;
    steps.sort_unstable();
    Ok(steps)
}
