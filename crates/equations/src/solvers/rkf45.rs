//! Fehlberg's embedded Runge-Kutta pair of orders 4 and 5, which chooses the length of its own substeps.
//!
//! The rules for that length are those that the manual of the GNU Scientific Library gives for its standard control,
//! since NEST uses it. With any other, spikes of the adaptive exponential models drift off NEST's within seconds.

use super::Odes;
use super::runge_kutta::{Tableau, advanced};
use super::synaptic::SynapticVariables;
use crate::graph::{Graph, Id};
use crate::machine::Slot;
use crate::system::{System, Tolerance};

const FEHLBERG: Tableau = Tableau {
    stages: &[
        &[],
        &[1.0 / 4.0],
        &[3.0 / 32.0, 9.0 / 32.0],
        &[1932.0 / 2197.0, -7200.0 / 2197.0, 7296.0 / 2197.0],
        &[439.0 / 216.0, -8.0, 3680.0 / 513.0, -845.0 / 4104.0],
        &[-8.0 / 27.0, 2.0, -3544.0 / 2565.0, 1859.0 / 4104.0, -11.0 / 40.0],
    ],
    weights: &[16.0 / 135.0, 0.0, 6656.0 / 12825.0, 28561.0 / 56430.0, -9.0 / 50.0, 2.0 / 55.0],
};
/// The weights of the difference between the results of the two orders.
const ERROR_WEIGHTS: [f64; 6] =
    [1.0 / 360.0, 0.0, -128.0 / 4275.0, -2197.0 / 75240.0, 1.0 / 50.0, 2.0 / 55.0];

/// Unless a model sets a tolerance, a substep may be wrong by this share of each variable's size.
const RELATIVE_TOLERANCE: f64 = 1e-6;
/// Bounds in the default tolerance. The first is added to it, and the second limits the part that follows the slope.
const NEGLIGIBLE_ERROR: f64 = 1e-18;
const NOTABLE_ERROR: f64 = 1e-3;

/// One try at a substep.
pub struct Attempt {
    /// Whether its error was small enough. If not, only `next_length` counts.
    pub is_accepted: Id,
    /// Whether no shorter substep can help, since the `values` are infinite or NaN after next to no time.
    pub is_hopeless: Id,
    pub values: Vec<Id>,
    /// How much of the step is done after it.
    pub elapsed: Id,
    pub next_length: Id,
}

/// Tries a substep of the `wanted` length, or of what is left of the step after the time that has `elapsed`.
pub fn attempt(graph: &mut Graph, odes: &Odes, tolerance: Tolerance, elapsed: Id, wanted: Id) -> Attempt {
    let left = graph.subtract(odes.dt_ms, elapsed);
    let (is_last, length) = (graph.less(left, wanted), graph.min(wanted, left));
    let reached = graph.add(elapsed, length);
    let reached = graph.select(is_last, odes.dt_ms, reached);

    let step_begins = graph.slot(Slot::Time);
    let [begins, ends] = [elapsed, reached].map(|offset| graph.add(step_begins, offset));
    let slopes = FEHLBERG.slopes(graph, odes, begins, length, &SynapticVariables::default());
    let values = advanced(graph, &odes.values(), length, FEHLBERG.weights, &slopes);
    let final_slopes = odes.slopes(graph, ends, &values);
    let errors = differences(graph, &slopes).into_iter().enumerate().map(|(at, difference)| {
        let size = graph.abs(difference);
        let allowed = allowed_error(graph, tolerance, odes.dt_ms, length, values[at], final_slopes[at]);
        graph.divide_roughly(size, allowed)
    });
    let errors: Vec<_> = errors.collect();
    // The largest error of any variable, as a multiple of what is allowed.
    let largest = errors.into_iter().reduce(|a, b| graph.max(a, b)).expect("there is an equation to solve");
    let error = graph.multiply(largest, length);

    // An error that is NaN counts as too large, since a shorter substep may stay clear of what caused it.
    let is_accepted = graph.less_or_equal(error, 1.1);
    let next_length = proposed_length(graph, length, error, is_accepted);
    // A substep that is too short to move the clock still moves the variables: the last millivolts of a sharp
    // exponential spike take less than 1e-17 ms. So only one that has no result at all is given up there.
    let clock = graph.add(odes.dt_ms, length);
    let (is_instant, total) = (graph.equal(clock, odes.dt_ms), graph.sum(values.iter().copied()));
    let has_result = graph.is_finite(total);
    let is_hopeless = graph.select(has_result, 0.0, is_instant);
    Attempt { is_accepted, is_hopeless, values, elapsed: reached, next_length }
}

/// Tries the whole step. Most steps of most neurons end with that.
///
/// It takes half of the operations of an [`attempt`], and accepts only what that would: errors that are allowed whatever
/// the final slopes. The next length is then a step or more, and how much more makes no difference. If it does not accept,
/// it changes nothing.
pub fn attempt_whole_step(graph: &mut Graph, system: &System, odes: &Odes, wanted: Id) -> Attempt {
    let (time, length, zero) = (graph.slot(Slot::Time), graph.constant(odes.dt_ms), graph.constant(0.0));
    let synaptic = SynapticVariables::of(graph, system, odes);
    let slopes = FEHLBERG.slopes(graph, odes, time, length, &synaptic);
    let [values, differences] =
        [advanced(graph, &odes.values(), length, FEHLBERG.weights, &slopes), differences(graph, &slopes)]
            .map(|expressions| synaptic.collect_terms(graph, expressions));
    // After a short last substep NEST wants a short one next, and may never get back to whole steps. Only a model that has
    // its kind of tolerance needs to follow it in that.
    let is_wanted = system.tolerance.absolute.map(|_| graph.less_or_equal(length, wanted));
    let mut is_accepted = is_wanted.unwrap_or_else(|| graph.constant(1.0));
    for (&value, difference) in values.iter().zip(differences) {
        let allowed = allowed_error(graph, system.tolerance, odes.dt_ms, length, value, zero);
        let (size, most) = (graph.abs(difference), graph.multiply(allowed, 1.0 / odes.dt_ms));
        let is_small = graph.less(size, most);
        is_accepted = graph.select(is_small, is_accepted, 0.0);
    }
    Attempt { is_accepted, is_hopeless: zero, values, elapsed: length, next_length: wanted }
}

/// For each variable, the difference between the results of the two orders, over the substep's length.
fn differences(graph: &mut Graph, slopes: &[Vec<Id>]) -> Vec<Id> {
    let (zeros, one) = (vec![graph.constant(0.0); slopes[0].len()], graph.constant(1.0));
    advanced(graph, &zeros, one, &ERROR_WEIGHTS, slopes)
}

/// The error that a variable may have after a substep of this `length`, which gives it this `value` and `slope`.
fn allowed_error(
    graph: &mut Graph,
    tolerance: Tolerance,
    dt_ms: f64,
    length: Id,
    value: Id,
    slope: Id,
) -> Id {
    let steepness = graph.abs(slope);
    let basic = tolerance.absolute.unwrap_or_else(|| {
        // A variable that is just leaving 0 has no size yet, so what it would change by in a step counts too.
        let for_change = graph.multiply_add(steepness, RELATIVE_TOLERANCE * dt_ms, NEGLIGIBLE_ERROR);
        let (size, for_change) = (graph.abs(value), graph.min(for_change, NOTABLE_ERROR));
        graph.multiply_add(size, RELATIVE_TOLERANCE, for_change)
    });
    let per_slope = graph.multiply(length, tolerance.per_change);
    graph.multiply_add(steepness, per_slope, basic)
}

/// Shorter by `0.9 error^(-1/5)`, but at most five times, after too large an error. Longer by `0.9 error^(-1/6)`, but
/// at most five times, after an error below a half.
fn proposed_length(graph: &mut Graph, length: Id, error: Id, is_small_enough: Id) -> Id {
    let (log, exponent) = (graph.fused_log(error), graph.select(is_small_enough, -1.0 / 6.0, -1.0 / 5.0));
    let scaled = graph.multiply(log, exponent);
    let power = graph.fused_exp(scaled);
    let factor = graph.multiply(power, 0.9);

    let is_above_least = graph.less(0.2, factor);
    let shorter = graph.select(is_above_least, factor, 0.2);
    let (is_small, capped) = (graph.less(error, 0.5), graph.min(factor, 5.0));
    let longer = graph.select(is_small, capped, 1.0);
    let factor = graph.select(is_small_enough, longer, shorter);
    graph.multiply(length, factor)
}
