//! Comparing and rounding times as if they were exact.
//!
//! In binary, seven steps of 0.1 ms are a hair later than 0.7 ms, and 43 of them a hair fewer than 43 when divided by
//! `dt`. So a number that is worked out from `t` carries a *margin*, which bounds what rounding has done to it. Within
//! that margin it counts as equal to another. Without one, all of these are the plain operations.

use super::TypedNode;
use crate::graph::{Graph, Id};
use crate::machine::Slot;

/// Some hundred roundings. Even in the last step that a run can have, that is a 4,000th of a step.
const RELATIVE_MARGIN: f64 = 1.0 / (1_u64 << 44) as f64;

/// An early time may be added to a later one, and is then rounded like that.
const LEAST_MARGIN_MS: f64 = 1e-10;

/// However much a time is magnified, whole numbers and their halves stay apart.
const WIDEST_MARGIN: f64 = 1.0 / 16.0;

/// The whole number of steps that is nearest to a time. Halves go up, also where the division falls a hair short of one.
#[inline]
pub fn nearest_steps(ms: f64, dt_ms: f64) -> f64 {
    (ms / dt_ms + 0.5 + 1e-9).floor()
}

/// What `t` stands for.
pub fn time(graph: &mut Graph) -> TypedNode {
    let time = graph.slot(Slot::Time);
    TypedNode { margin: Some(graph.multiply_add(time, RELATIVE_MARGIN, LEAST_MARGIN_MS)), ..time.into() }
}

/// The margin of the `result` of a function, if that is still a time or a multiple of one.
pub fn margin_of(graph: &mut Graph, function: &str, arguments: &[TypedNode], result: Id) -> Option<Id> {
    let scaled = match (function, arguments) {
        ("+" | "-" | "abs", _) => return joint(graph, arguments),
        ("min" | "max" | "clip", _) => of_chosen(graph, arguments, result)?,
        ("%", [a, _]) => return a.margin,
        ("*", [a, b] | [b, a]) if b.margin.is_none() => graph.multiply(a.margin?, b.id),
        ("/", [a, b]) if b.margin.is_none() => graph.divide(a.margin?, b.id),
        _ => return None,
    };
    Some(narrowed(graph, scaled))
}

/// The margin of the first of two `values` if a `test` holds, and else of the second. One that is no time has only its own
/// rounding.
pub fn margin_of_either(graph: &mut Graph, test: Id, values: [TypedNode; 2]) -> Option<Id> {
    values[0].margin.or(values[1].margin)?;
    let [a, b] =
        values.map(|value| value.margin.unwrap_or_else(|| graph.multiply(value.id, RELATIVE_MARGIN)));
    let margin = graph.select(test, a, b);
    Some(narrowed(graph, margin))
}

fn narrowed(graph: &mut Graph, margin: Id) -> Id {
    // Unlike `min`, this also replaces a NaN, as of a margin of 0 that is divided by 0.
    let size = graph.abs(margin);
    let is_narrow = graph.less(size, WIDEST_MARGIN);
    graph.select(is_narrow, size, WIDEST_MARGIN)
}

/// The margin of the one among the `candidates` that is the `result`. A bound has only its own rounding.
fn of_chosen(graph: &mut Graph, candidates: &[TypedNode], result: Id) -> Option<Id> {
    let mut margin = None;
    for (candidate, own) in candidates.iter().filter_map(|it| Some((it.id, it.margin?))) {
        let otherwise = margin.unwrap_or_else(|| graph.multiply(result, RELATIVE_MARGIN));
        let is_chosen = graph.equal(candidate, result);
        margin = Some(graph.select(is_chosen, own, otherwise));
    }
    margin
}

fn joint(graph: &mut Graph, values: &[TypedNode]) -> Option<Id> {
    values.iter().filter_map(|value| value.margin).reduce(|a, b| graph.add(a, b))
}

fn raised(graph: &mut Graph, value: Id, margin: Option<Id>) -> Id {
    margin.map_or(value, |margin| graph.add(value, margin))
}

fn lowered(graph: &mut Graph, value: Id, margin: Option<Id>) -> Id {
    margin.map_or(value, |margin| graph.subtract(value, margin))
}

pub fn less(graph: &mut Graph, a: TypedNode, b: TypedNode) -> Id {
    let margin = joint(graph, &[a, b]);
    let a = raised(graph, a.id, margin);
    graph.less(a, b.id)
}

pub fn less_or_equal(graph: &mut Graph, a: TypedNode, b: TypedNode) -> Id {
    let margin = joint(graph, &[a, b]);
    let a = lowered(graph, a.id, margin);
    graph.less_or_equal(a, b.id)
}

pub fn equal(graph: &mut Graph, a: TypedNode, b: TypedNode) -> Id {
    if a.margin.or(b.margin).is_none() {
        return graph.equal(a.id, b.id);
    }
    let (up_to, from) = (less_or_equal(graph, a, b), less_or_equal(graph, b, a));
    graph.min(up_to, from)
}

pub fn floor(graph: &mut Graph, x: TypedNode) -> Id {
    let x = raised(graph, x.id, x.margin);
    graph.floor(x)
}

pub fn ceil(graph: &mut Graph, x: TypedNode) -> Id {
    let x = lowered(graph, x.id, x.margin);
    graph.ceil(x)
}

/// Without the digits after the point.
pub fn truncate(graph: &mut Graph, x: TypedNode) -> Id {
    let (is_negative, up, down) = (graph.less(x.id, 0.0), ceil(graph, x), floor(graph, x));
    graph.if_else(is_negative, up, down)
}

pub fn remainder(graph: &mut Graph, a: TypedNode, b: TypedNode) -> Id {
    let remainder = graph.remainder(a.id, b.id);
    let Some(margin) = a.margin else { return remainder };
    let lacking = graph.subtract(b.id, remainder);
    let (since, until) = (graph.abs(remainder), graph.abs(lacking));
    let distance = graph.min(since, until);
    let is_multiple = graph.less_or_equal(distance, margin);
    graph.if_else(is_multiple, 0.0, remainder)
}
