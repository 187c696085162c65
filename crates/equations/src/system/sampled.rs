//! Functions of time that are given by their samples, like Brian's `TimedArray`.

use crate::definition::SampledFunction;
use crate::error::{Result, TextLocation};
use crate::graph::{Graph, Id, Substitution};
use crate::machine::Slot;

/// `function(time)` or `function(time, column)`, where the function's samples begin at `first` among the graph's.
pub fn call(
    graph: &mut Graph,
    origin: TextLocation,
    function: &SampledFunction,
    first: usize,
    dt_ms: f64,
    arguments: &[Id],
) -> Result<Id> {
    let SampledFunction { name, interval_ms, columns, values } = function;
    let (time, column) = match (arguments, columns) {
        (&[time], None) => (time, graph.constant(0.0)),
        (&[time, column], Some(_)) => (time, graph.floor(column)),
        (_, None) => {
            return origin.refuse(format!("{name} has one value at a time"), format!("write {name}(t)"));
        }
        _ => {
            return origin
                .refuse(format!("{name} has several values at a time"), format!("write {name}(t, i)"));
        }
    };
    // Like any other input, it holds for a whole step. A jump in the middle of one would spoil each solver's order.
    let at_start = Substitution::from([(graph.slot(Slot::Time), graph.slot(Slot::StepStart))]);
    let time = graph.substitute(time, &at_start);

    let width = columns.unwrap_or(1);
    // A time that is on the grid of the samples may be a hair below it after the division. However long a sample is,
    // that hair is a small part of a step.
    let hair = f64::min(1e-6, 1e-3 * dt_ms / interval_ms);
    let row = graph.multiply_add(time, 1.0 / interval_ms, hair);
    let row = graph.floor(row);
    let row = graph.clip(row, 0.0, (values.len() / width - 1) as f64);
    let nearest_column = graph.clip(column, 0.0, (width - 1) as f64);
    let is_a_column = graph.equal(column, nearest_column);
    let offset = graph.add(column, first as f64);
    let offset = graph.select(is_a_column, offset, f64::NAN);
    let place = graph.multiply_add(row, width as f64, offset);
    Ok(graph.sample(place))
}
