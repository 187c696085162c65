//! The exact solution of a synapse's differential equations, over any time from one event to the next.
//!
//! The equations are solved one after the other. Each is `dx/dt = a x + f`, where `f` is made of sums and products of
//! variables that have been solved already. Those are sums of exponentials of the time, so `f` is one too.

use std::collections::HashMap;

use crate::error::Result;
use crate::graph::{Graph, GraphNode, Id};
use crate::machine::{Operation, Slot};
use crate::system::StateVariable;

/// A difference of two exponentials is kept apart only if their rates differ by this share, or it would lose its digits.
const LEAST_GAP: f64 = 1e-4;
const MOST_TERMS: usize = 64;
const INSTEAD: &str =
    "let on_pre and on_post make the change, with a post_event if the target's state decides when";

/// The sum of `factor * exp(rate * time)` over these pairs of a factor and a rate.
type Exponentials = Vec<(Id, Id)>;

/// The `variables` after `elapsed_ms`. Of some slots it is known that each `is_of_target`.
pub fn solve(
    graph: &mut Graph,
    variables: &[StateVariable],
    elapsed_ms: Id,
    is_of_target: impl Fn(Slot) -> bool,
) -> Result<Vec<Id>> {
    let mut values = Vec::from_iter(variables.iter().map(|it| it.value));
    let mut unsolved =
        Vec::from_iter((0..variables.len()).filter_map(|nth| Some((nth, variables[nth].derivative?))));
    // A course is `None` if it has no such form that can be trusted.
    let mut courses = HashMap::<Id, Option<Exponentials>>::new();
    while let Some(&(first, _)) = unsolved.first() {
        let is_next = |&(nth, slope): &(usize, Id)| {
            !graph.reads(slope, |slot| {
                unsolved.iter().any(|other| other.0 != nth && slot == Slot::State(other.0))
            })
        };
        let Some(next) = unsolved.iter().position(is_next) else {
            let problem =
                "equations that depend on each other in a circle cannot be solved from event to event";
            return variables[first]
                .origin
                .refuse(problem, "let each depend only on itself and on earlier ones");
        };
        let (nth, slope) = unsolved.remove(next);
        let StateVariable { origin, value, name, .. } = &variables[nth];
        let refuse = |why: &str| {
            origin.refuse(
                format!("{name} would have to be integrated at every step, since its equation {why}"),
                INSTEAD,
            )
        };
        if graph.reads(slope, &is_of_target) {
            return refuse("reads a variable of the target");
        } else if graph.reads(slope, |slot| matches!(slot, Slot::Time | Slot::StepStart)) {
            return refuse("depends on t");
        } else if graph.reads(slope, |slot| matches!(slot, Slot::Uniform(_))) {
            return refuse("has noise");
        }
        let is_steady = |graph: &Graph, id| graph.reachable([id]).iter().all(|it| !courses.contains_key(it));
        let Some((rate, drive)) = graph.linear(slope, *value).filter(|it| is_steady(graph, it.0)) else {
            return refuse("is not linear in it, with a constant factor");
        };
        if graph.reachable([drive]).iter().any(|it| courses.get(it).is_some_and(Option::is_none)) {
            let problem = format!(
                "{name} follows a variable that follows another, with time constants that are drawn or equal"
            );
            return origin.refuse(problem, "give those two one time constant each, at least 0.01% apart");
        }
        let Some(drive) = exponentials(graph, drive, &courses) else {
            return refuse("is not made of sums and products of the other variables");
        };
        let course;
        (values[nth], course) = integrate(graph, *value, rate, &drive, elapsed_ms);
        courses.insert(*value, course);
    }
    Ok(values)
}

/// Solves `dx/dt = rate * x + drive` from a `start`. Gives `x` after `elapsed_ms`, and its course.
fn integrate(
    graph: &mut Graph,
    start: Id,
    rate: Id,
    drive: &Exponentials,
    elapsed_ms: Id,
) -> (Id, Option<Exponentials>) {
    let growth = |graph: &mut Graph, rate| {
        let exponent = graph.multiply(elapsed_ms, rate);
        graph.exp(exponent)
    };
    let own_growth = growth(graph, rate);
    let (mut end, mut course) = (graph.multiply(start, own_growth), Some(vec![(start, rate)]));
    for &(factor, other) in drive {
        // This is (exp(other t) - exp(rate t)) / (other - rate), in a form that neither overflows nor cancels.
        let (gap, greater) = (graph.subtract(other, rate), graph.max(other, rate));
        let (size, envelope) = (graph.abs(gap), growth(graph, greater));
        let closing = graph.negate(size);
        let exponent = graph.multiply(elapsed_ms, closing);
        let (share, span) = match graph.value(closing).filter(|it| it.is_normal()) {
            Some(closing) => (graph.expm1(exponent), graph.constant(closing.recip())),
            None => (graph.exprel(exponent), elapsed_ms),
        };
        let integral =
            [share, span, envelope].into_iter().fold(factor, |product, it| graph.multiply(product, it));
        end = graph.add(end, integral);

        let are_apart = graph
            .value(size)
            .zip(graph.value(rate))
            .is_some_and(|(size, rate)| size > LEAST_GAP * rate.abs());
        course = course.filter(|_| are_apart).map(|mut course| {
            let part = graph.divide_roughly(factor, gap);
            course[0].0 = graph.subtract(course[0].0, part);
            course.push((part, other));
            course
        });
    }
    (end, course)
}

/// The course of `root`, given the `courses` of the variables that change. `None` if that is no sum of exponentials.
fn exponentials(
    graph: &mut Graph,
    root: Id,
    courses: &HashMap<Id, Option<Exponentials>>,
) -> Option<Exponentials> {
    let zero = graph.constant(0.0);
    let mut known = HashMap::<Id, Exponentials>::from_iter(
        courses.iter().filter_map(|(&id, it)| Some((id, it.clone()?))),
    );
    for id in graph.reachable([root]) {
        let GraphNode::Apply(operation, operands) = graph.node(id).clone() else { continue };
        let changes = Vec::from_iter(operands.iter().map(|it| known.contains_key(it)));
        let of = |nth: usize| known.get(&operands[nth]).cloned().unwrap_or(vec![(operands[nth], zero)]);
        let mut negated =
            |nth| Vec::from_iter(of(nth).into_iter().map(|(factor, rate)| (graph.negate(factor), rate)));
        let terms = match (operation, &changes[..]) {
            _ if !changes.contains(&true) => continue,
            (Operation::Negate, _) => negated(0),
            (Operation::Add, _) => [of(0), of(1)].concat(),
            (Operation::Subtract, _) => [of(0), negated(1)].concat(),
            (Operation::Multiply, _) => {
                let pairs = of(0).into_iter().flat_map(|a| of(1).into_iter().map(move |b| (a, b)));
                pairs.map(|(a, b)| (graph.multiply(a.0, b.0), graph.add(a.1, b.1))).collect()
            }
            (Operation::Divide, [_, false]) => of(0)
                .into_iter()
                .map(|(factor, rate)| (graph.divide_roughly(factor, operands[1]), rate))
                .collect(),
            _ => return None,
        };
        known.insert(id, Some(terms).filter(|terms| terms.len() <= MOST_TERMS)?);
    }
    let terms = known.remove(&root).unwrap_or(vec![(root, zero)]);
    Some(terms.into_iter().filter(|&(factor, _)| graph.value(factor) != Some(0.0)).collect())
}
