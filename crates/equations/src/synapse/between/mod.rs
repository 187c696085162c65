//! The exact solution of a synapse's differential equations, over any time from one event to the next.
//!
//! The equations are solved one after the other. Each is `dx/dt = a x + f`, where `f` is made of sums and products of
//! variables that have been solved already. A variable's *course* is its value as a function of the time, and is a sum of terms.
//!
//! There are two forms of such terms. The [`expanded`] form is quick to evaluate, but its terms can cancel in a chain of
//! equations. The [`divided`] form keeps its digits for any time constants, and takes longer. So a variable has the expanded
//! form only if a [`comparison`] finds that the two agree.

mod comparison;
mod divided;
mod expanded;

use std::collections::HashMap;

use crate::error::Result;
use crate::graph::{Graph, GraphNode, Id};
use crate::machine::{Operation, Slot};
use crate::system::StateVariable;

const INSTEAD: &str =
    "give it the flag (clock-driven), or let on_pre and on_post make the change, which is far quicker";

/// A factor times a function of the time.
trait Term: Clone {
    /// A course may have so many.
    const MOST: usize;

    /// `factor * exp(rate * time)`.
    fn exponential(factor: Id, rate: Id) -> Self;

    fn factor(&self) -> Id;

    fn with_factor(self, factor: Id) -> Self;

    /// The terms of its product with an `other`. `None` if they are too many.
    fn times(&self, graph: &mut Graph, other: &Self) -> Option<Vec<Self>>;
}

/// The course of each variable that has been solved. It is `None` if the variable has no course of this form.
type Courses<T> = HashMap<Id, Option<Vec<T>>>;

/// The time from a synapse's last event to the present one.
#[derive(Clone, Copy)]
pub struct Elapsed {
    pub ms: Id,
    /// It is a multiple of this.
    pub dt_ms: f64,
}

/// The variables of a synapse after some time.
pub struct Solution {
    pub values: Vec<Id>,
    /// The course of each that has an equation, by its value at the beginning.
    courses: Courses<divided::Convolution>,
}

impl Solution {
    /// A bound on the size that a `variable` with an equation has had at any time in the last `elapsed_ms`, but for exponential
    /// growth. It never falls as time passes.
    pub fn reach(&self, graph: &mut Graph, variable: &StateVariable, elapsed_ms: Id) -> Id {
        let mut sizes = Vec::new();
        for term in self.courses[&variable.value].iter().flatten() {
            // A convolution is at most the peak of one exponential times the integrals of the others.
            let mut size = graph.abs(term.factor());
            for &rate in &term.rates[1..] {
                let decay = graph.min(rate, 0.0);
                let decay = graph.abs(decay);
                let lifetime_ms = graph.divide(1.0, decay);
                let integral = graph.min(lifetime_ms, elapsed_ms);
                size = graph.multiply(size, integral);
            }
            sizes.push(size);
        }
        graph.sum(sizes)
    }
}

/// The `variables` after some time has `elapsed`. Of some slots it is known that each `is_of_target`.
pub fn solve(
    graph: &mut Graph,
    variables: &[StateVariable],
    elapsed: Elapsed,
    is_of_target: impl Fn(Slot) -> bool,
) -> Result<Solution> {
    let mut values = Vec::from_iter(variables.iter().map(|it| it.value));
    let mut unsolved =
        Vec::from_iter((0..variables.len()).filter_map(|nth| Some((nth, variables[nth].derivative?))));
    let (mut expanded_courses, mut divided_courses) = (Courses::new(), Courses::new());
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
            return refuse("reads a variable of the target or the source");
        } else if graph.reads(slope, |slot| matches!(slot, Slot::Time | Slot::StepStart)) {
            return refuse("depends on t");
        } else if graph.reads(slope, |slot| matches!(slot, Slot::Uniform(_))) {
            return refuse("has noise");
        }
        let is_steady =
            |graph: &Graph, id| graph.reachable([id]).iter().all(|it| !divided_courses.contains_key(it));
        let Some((rate, drive)) = graph.linear(slope, *value).filter(|it| is_steady(graph, it.0)) else {
            return refuse("is not linear in it, with a constant factor");
        };
        let Some(divided) = course_of(graph, drive, &divided_courses) else {
            return refuse(
                "is not made of sums and products of the other variables, or multiplies too many of them",
            );
        };
        let divided = divided::integrate(*value, rate, divided);
        let (quick, expanded) = course_of(graph, drive, &expanded_courses)
            .and_then(|drive| expanded::integrate(graph, *value, rate, &drive, elapsed.ms))
            .unzip();
        values[nth] = match quick {
            // Outside a chain both forms are the same formula.
            Some(quick) if !divided.iter().any(divided::Convolution::is_chain) => quick,
            _ => {
                let careful = divided::value_after(graph, &divided, elapsed.ms);
                quick
                    .filter(|&quick| comparison::agree(graph, variables, [quick, careful], &divided, elapsed))
                    .unwrap_or(careful)
            }
        };
        expanded_courses.insert(*value, expanded.flatten());
        divided_courses.insert(*value, Some(divided));
    }
    Ok(Solution { values, courses: divided_courses })
}

/// Whether [`solve`] takes these `variables`.
pub fn can_solve(
    graph: &Graph,
    variables: &[StateVariable],
    dt_ms: f64,
    is_of_target: impl Fn(Slot) -> bool,
) -> bool {
    let graph = &mut graph.clone();
    let steps = graph.slot(Slot::EventStep);
    let elapsed = Elapsed { ms: graph.multiply(steps, dt_ms), dt_ms };
    solve(graph, variables, elapsed, is_of_target).is_ok()
}

/// The course of `root`, given the `courses` of the variables that change. `None` if that is no sum of such terms.
fn course_of<T: Term>(graph: &mut Graph, root: Id, courses: &Courses<T>) -> Option<Vec<T>> {
    let (zero, mut known) = (graph.constant(0.0), HashMap::<Id, Vec<T>>::new());
    for id in graph.reachable([root]) {
        if let Some(course) = courses.get(&id) {
            known.insert(id, course.clone()?);
        }
        let GraphNode::Apply(operation, operands) = graph.node(id).clone() else { continue };
        let changes = Vec::from_iter(operands.iter().map(|it| known.contains_key(it)));
        let of = |nth: usize| {
            known.get(&operands[nth]).cloned().unwrap_or(vec![T::exponential(operands[nth], zero)])
        };
        let mut scaled = |nth, scale: &dyn Fn(&mut Graph, Id) -> Id| {
            Vec::from_iter(of(nth).into_iter().map(|it| {
                let factor = scale(graph, it.factor());
                it.with_factor(factor)
            }))
        };
        let terms = match (operation, &changes[..]) {
            _ if !changes.contains(&true) => continue,
            (Operation::Negate, _) => scaled(0, &Graph::negate),
            (Operation::Add, _) => [of(0), of(1)].concat(),
            (Operation::Subtract, _) => [of(0), scaled(1, &Graph::negate)].concat(),
            (Operation::Divide, [_, false]) => scaled(0, &|graph, it| graph.divide_roughly(it, operands[1])),
            (Operation::Multiply, _) => {
                let (mut terms, others) = (Vec::new(), of(1));
                for (a, b) in of(0).iter().flat_map(|a| others.iter().map(move |b| (a, b))) {
                    terms.extend(a.times(graph, b).filter(|_| terms.len() <= T::MOST)?);
                }
                terms
            }
            _ => return None,
        };
        known.insert(id, Some(terms).filter(|terms| terms.len() <= T::MOST)?);
    }
    let terms = known.remove(&root).unwrap_or(vec![T::exponential(root, zero)]);
    Some(terms.into_iter().filter(|it| graph.value(it.factor()) != Some(0.0)).collect())
}

fn growth(graph: &mut Graph, rate: Id, elapsed_ms: Id) -> Id {
    let exponent = graph.multiply(elapsed_ms, rate);
    graph.exp(exponent)
}

/// What a drive of `factor * exp(other * time)` has added to an `x` with `dx/dt = rate * x + drive` after `elapsed_ms`, whatever the rates.
fn response_after(graph: &mut Graph, factor: Id, [rate, other]: [Id; 2], elapsed_ms: Id) -> Id {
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
