//! Fehlberg's embedded Runge-Kutta pair of orders 4 and 5, which chooses the length of its own substeps.
//!
//! The rules for that length are those that the manual of the GNU Scientific Library gives for its standard control,
//! since NEST uses it. With any other, spikes of the adaptive exponential models drift off NEST's within seconds.

use super::Odes;
use super::runge_kutta::{Tableau, advanced};
use crate::graph::{Graph, Id};
use crate::machine::Slot;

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

/// One try at a substep.
pub struct Attempt {
    /// Whether its error was small enough. If not, only `next_length` counts.
    pub is_accepted: Id,
    pub values: Vec<Id>,
    /// How much of the step is done after it.
    pub elapsed: Id,
    pub next_length: Id,
}

/// Tries a substep of the `wanted` length, or of what is left of the step after the time that has `elapsed`.
pub fn attempt(graph: &mut Graph, odes: &Odes, tolerances: [Id; 2], elapsed: Id, wanted: Id) -> Attempt {
    let left = graph.subtract(odes.dt_ms, elapsed);
    let (is_last, length) = (graph.less(left, wanted), graph.min(wanted, left));
    let reached = graph.add(elapsed, length);
    let reached = graph.select(is_last, odes.dt_ms, reached);

    let step_begins = graph.slot(Slot::Time);
    let [begins, ends] = [elapsed, reached].map(|offset| graph.add(step_begins, offset));
    let slopes = FEHLBERG.slopes(graph, odes, begins, length);
    let values = advanced(graph, &odes.values(), length, FEHLBERG.weights, &slopes);
    let final_slopes = odes.slopes(graph, ends, &values);
    let error = relative_error(graph, length, &slopes, &final_slopes, tolerances);

    // An error that is NaN counts as too large, since a shorter substep may stay clear of what caused it.
    let is_small_enough = graph.less_or_equal(error, 1.1);
    let proposed = proposed_length(graph, length, error, is_small_enough);
    // A substep that is too short to move the clock would never end, so then this one has to do.
    let after_proposed = graph.add(reached, proposed);
    let is_shortest = graph.equal(after_proposed, reached);
    let retry_length = graph.select(is_shortest, length, proposed);
    Attempt {
        is_accepted: graph.max(is_small_enough, is_shortest),
        values,
        elapsed: reached,
        next_length: graph.select(is_small_enough, proposed, retry_length),
    }
}

/// The largest error of any variable, as a multiple of what is allowed.
fn relative_error(
    graph: &mut Graph,
    length: Id,
    slopes: &[Vec<Id>],
    final_slopes: &[Id],
    [tolerance, slope_tolerance]: [Id; 2],
) -> Id {
    let per_slope = graph.multiply(length, slope_tolerance);
    let mut largest = None;
    for (at, &final_slope) in final_slopes.iter().enumerate() {
        let difference = graph.dot(slopes.iter().map(|slopes| slopes[at]).zip(ERROR_WEIGHTS));
        let (size, steepness) = (graph.abs(difference), graph.abs(final_slope));
        let allowed = graph.multiply_add(steepness, per_slope, tolerance);
        let error = graph.divide(size, allowed);
        largest = Some(largest.map_or(error, |largest| graph.max(largest, error)));
    }
    graph.multiply(largest.expect("there is an equation to solve"), length)
}

/// Shorter by `0.9 error^(-1/5)`, but at most five times, after too large an error. Longer by `0.9 error^(-1/6)`, but
/// at most five times, after an error below a half.
fn proposed_length(graph: &mut Graph, length: Id, error: Id, is_small_enough: Id) -> Id {
    let (log, exponent) = (graph.log(error), graph.select(is_small_enough, -1.0 / 6.0, -1.0 / 5.0));
    let scaled = graph.multiply(log, exponent);
    let power = graph.exp(scaled);
    let factor = graph.multiply(power, 0.9);

    let is_above_least = graph.less(0.2, factor);
    let shorter = graph.select(is_above_least, factor, 0.2);
    let (is_small, capped) = (graph.less(error, 0.5), graph.min(factor, 5.0));
    let longer = graph.select(is_small, capped, 1.0);
    let factor = graph.select(is_small_enough, longer, shorter);
    graph.multiply(length, factor)
}
