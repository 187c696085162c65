//! The exact solution of a synapse's differential equations, over any time from one event to the next.
//!
//! The equations are solved one after the other. Each is `dx/dt = a x + f`, where `f` is made of sums and products of
//! variables that have been solved already. Those are sums of exponentials and powers of the time, so `f` is one too.

use std::collections::HashMap;

use crate::error::Result;
use crate::graph::{Graph, GraphNode, Id};
use crate::machine::{Operation, Slot};
use crate::system::StateVariable;

/// A difference of two exponentials is kept apart only if their rates differ by this share, or it would lose its digits.
const LEAST_GAP: f64 = 1e-4;
/// In a chain that repeats a time constant, terms that cancel may be so many times their sum.
const MOST_CANCELLATION: f64 = 1e6;
/// A course is to have its digits after so short a time.
const SHORT_TIME_MS: f64 = 100.0;
/// The series of an exponential has all digits of a double with so many terms, up to an argument of 1.
const SERIES_TERMS: u32 = 19;
const MOST_TERMS: usize = 64;
const INSTEAD: &str =
    "let on_pre and on_post make the change, with a post_event if the target's state decides when";

/// `factor * time**power * exp(rate * time)`.
#[derive(Clone, Copy)]
struct Term {
    factor: Id,
    power: u32,
    rate: Id,
    /// About how many times larger it is than the sum that it is part of.
    cancellation: f64,
}

/// A sum of terms.
type Exponentials = Vec<Term>;

impl Term {
    fn exponential(factor: Id, rate: Id) -> Self {
        Self { factor, power: 0, rate, cancellation: 1.0 }
    }

    fn after(self, graph: &mut Graph, elapsed_ms: Id) -> Id {
        let growth = growth(graph, self.rate, elapsed_ms);
        let scaled = graph.multiply(self.factor, growth);
        (0..self.power).fold(scaled, |product, _| graph.multiply(product, elapsed_ms))
    }
}

fn growth(graph: &mut Graph, rate: Id, elapsed_ms: Id) -> Id {
    let exponent = graph.multiply(elapsed_ms, rate);
    graph.exp(exponent)
}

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
        let refuse_chain = || {
            let problem = format!(
                "{name} follows a variable that follows another, with time constants that are drawn or nearly equal"
            );
            origin.refuse(problem, "give them the same time constant, or fixed ones that are further apart")
        };
        if graph.reachable([drive]).iter().any(|it| courses.get(it).is_some_and(Option::is_none)) {
            return refuse_chain();
        }
        let Some(drive) = exponentials(graph, drive, &courses) else {
            return refuse("is not made of sums and products of the other variables");
        };
        let Some((end, course)) = integrate(graph, *value, rate, &drive, elapsed_ms) else {
            return refuse_chain();
        };
        values[nth] = end;
        courses.insert(*value, course);
    }
    Ok(values)
}

/// Solves `dx/dt = rate * x + drive` from a `start`. Gives `x` after `elapsed_ms`, and its course. `None` if even the former
/// would lose its digits.
fn integrate(
    graph: &mut Graph,
    start: Id,
    rate: Id,
    drive: &Exponentials,
    elapsed_ms: Id,
) -> Option<(Id, Option<Exponentials>)> {
    let own = Term::exponential(start, rate);
    let (mut end, mut course) = (own.after(graph, elapsed_ms), Some(vec![own]));
    for &term in drive {
        if term.power > 0 {
            let (mut terms, at_start) = response(graph, rate, term)?;
            terms.extend(at_start.map(|it| Term::exponential(graph.negate(it), rate)));
            let values = Vec::from_iter(terms.iter().map(|it| it.after(graph, elapsed_ms)));
            let late = graph.sum(values);
            let integral = at_start.map_or(late, |_| unless_early(graph, rate, term, elapsed_ms, late));
            end = graph.add(end, integral);
        } else {
            let integral = response_after(graph, rate, term, elapsed_ms);
            end = graph.add(end, integral);
        }
        course = course.zip(response(graph, rate, term)).map(|(mut course, (terms, at_start))| {
            at_start.into_iter().for_each(|it| course[0].factor = graph.subtract(course[0].factor, it));
            course[0].cancellation = course[0].cancellation.max(terms[0].cancellation);
            [course, terms].concat()
        });
    }
    Some((end, course))
}

/// A solution of `dx/dt = rate * x + term`, and its value at the time 0 unless that is 0. `None` if the rates are neither
/// the same nor far enough apart.
fn response(graph: &mut Graph, rate: Id, term: Term) -> Option<(Exponentials, Option<Id>)> {
    let gap = graph.subtract(term.rate, rate);
    let sizes = graph.value(gap).map(f64::abs).zip(graph.value(rate).map(f64::abs));
    if term.rate == rate || sizes.is_some_and(|(gap, rate)| gap <= 4.0 * f64::EPSILON * rate) {
        let power = term.power + 1;
        let factor = graph.multiply(term.factor, f64::from(power).recip());
        return (term.cancellation <= MOST_CANCELLATION)
            .then(|| (vec![Term { factor, power, rate, ..term }], None));
    }
    let (size, own) = sizes.filter(|(gap, rate)| *gap > LEAST_GAP * rate)?;
    let cancellation = (0..=term.power).fold(term.cancellation, |product, _| product * (own / size).max(1.0));
    if term.power > 0 && cancellation > MOST_CANCELLATION {
        return None;
    }
    // Such terms also cancel while far less time has passed than either rate needs.
    let slowness = if term.power > 0 { (SHORT_TIME_MS * own.max(size)).recip().max(1.0) } else { 1.0 };
    let cancellation = (0..=term.power).fold(cancellation, |product, _| product * slowness);
    let (mut terms, mut factor) = (Vec::new(), term.factor);
    for power in (0..=term.power).rev() {
        let part = graph.divide_roughly(factor, gap);
        terms.push(Term { factor: part, power, cancellation, ..term });
        factor = graph.multiply(part, -f64::from(power));
    }
    let at_start = terms.last().map(|it| it.factor);
    Some((terms, at_start))
}

/// What a term with a power has added to such an `x` after `elapsed_ms`. That is `late`, once the gap between the rates has
/// had time to tell. Until then the parts of `late` cancel, and a series takes its place.
fn unless_early(graph: &mut Graph, rate: Id, term: Term, elapsed_ms: Id, late: Id) -> Id {
    let gap = graph.subtract(term.rate, rate);
    let (opening, mut series) = (graph.multiply(gap, elapsed_ms), graph.constant(0.0));
    for nth in (0..SERIES_TERMS).rev() {
        let factorial: f64 = (1..=nth).map(f64::from).product();
        let higher = graph.multiply(series, opening);
        series = graph.add(higher, (factorial * f64::from(term.power + nth + 1)).recip());
    }
    let leading = Term { power: term.power + 1, rate, ..term }.after(graph, elapsed_ms);
    let (early, size) = (graph.multiply(leading, series), graph.abs(opening));
    let is_early = graph.less(size, 1.0);
    graph.select(is_early, early, late)
}

/// What a term without a power has added to such an `x` after `elapsed_ms`, whatever the rates.
fn response_after(graph: &mut Graph, rate: Id, Term { factor, rate: other, .. }: Term, elapsed_ms: Id) -> Id {
    // This is (exp(other t) - exp(rate t)) / (other - rate), in a form that neither overflows nor cancels.
    let (gap, greater) = (graph.subtract(other, rate), graph.max(other, rate));
    let (size, envelope) = (graph.abs(gap), growth(graph, greater, elapsed_ms));
    let closing = graph.negate(size);
    let exponent = graph.multiply(elapsed_ms, closing);
    let (share, span) = match graph.value(closing).filter(|it| it.is_normal()) {
        Some(closing) => (graph.expm1(exponent), graph.constant(closing.recip())),
        None => (graph.exprel(exponent), elapsed_ms),
    };
    [share, span, envelope].into_iter().fold(factor, |product, it| graph.multiply(product, it))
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
        let of = |nth: usize| {
            known.get(&operands[nth]).cloned().unwrap_or(vec![Term::exponential(operands[nth], zero)])
        };
        let mut negated = |nth| {
            Vec::from_iter(of(nth).into_iter().map(|it| Term { factor: graph.negate(it.factor), ..it }))
        };
        let terms = match (operation, &changes[..]) {
            _ if !changes.contains(&true) => continue,
            (Operation::Negate, _) => negated(0),
            (Operation::Add, _) => [of(0), of(1)].concat(),
            (Operation::Subtract, _) => [of(0), negated(1)].concat(),
            (Operation::Multiply, _) => {
                let pairs = of(0).into_iter().flat_map(|a| of(1).into_iter().map(move |b| (a, b)));
                pairs
                    .map(|(a, b)| Term {
                        factor: graph.multiply(a.factor, b.factor),
                        power: a.power + b.power,
                        rate: graph.add(a.rate, b.rate),
                        cancellation: a.cancellation * b.cancellation,
                    })
                    .collect()
            }
            (Operation::Divide, [_, false]) => of(0)
                .into_iter()
                .map(|it| Term { factor: graph.divide_roughly(it.factor, operands[1]), ..it })
                .collect(),
            _ => return None,
        };
        known.insert(id, Some(terms).filter(|terms| terms.len() <= MOST_TERMS)?);
    }
    let terms = known.remove(&root).unwrap_or(vec![Term::exponential(root, zero)]);
    Some(terms.into_iter().filter(|it| graph.value(it.factor) != Some(0.0)).collect())
}
