//! Courses as sums of exponentials and powers of the time.
//!
//! Their factors are divided by the gaps between rates. While less time has passed than such a gap needs to tell, the terms are
//! far larger than their sum, and so it lacks digits.

use super::{Term, growth, response_after};
use crate::graph::{Graph, Id};

/// The series of an exponential has all digits of a double with so many terms, up to an argument of 1.
const SERIES_TERMS: u32 = 19;

/// `factor * time**power * exp(rate * time)`.
#[derive(Clone, Copy)]
pub struct Exponential {
    factor: Id,
    power: u32,
    rate: Id,
}

impl Term for Exponential {
    const MOST: usize = 64;

    fn exponential(factor: Id, rate: Id) -> Self {
        Self { factor, power: 0, rate }
    }

    fn factor(&self) -> Id {
        self.factor
    }

    fn with_factor(self, factor: Id) -> Self {
        Self { factor, ..self }
    }

    fn times(&self, graph: &mut Graph, other: &Self) -> Option<Vec<Self>> {
        let (factor, rate) = (graph.multiply(self.factor, other.factor), graph.add(self.rate, other.rate));
        Some(vec![Self { factor, power: self.power + other.power, rate }])
    }
}

impl Exponential {
    fn after(self, graph: &mut Graph, elapsed_ms: Id) -> Id {
        let growth = growth(graph, self.rate, elapsed_ms);
        let scaled = graph.multiply(self.factor, growth);
        (0..self.power).fold(scaled, |product, _| graph.multiply(product, elapsed_ms))
    }
}

/// Solves `dx/dt = rate * x + drive` from a `start`. Gives `x` after `elapsed_ms`, and its course. Either is `None` if it would
/// have to be divided by a gap between rates that differs by synapse, and so may be 0.
pub fn integrate(
    graph: &mut Graph,
    start: Id,
    rate: Id,
    drive: &[Exponential],
    elapsed_ms: Id,
) -> Option<(Id, Option<Vec<Exponential>>)> {
    let own = Exponential::exponential(start, rate);
    let (mut end, mut course) = (own.after(graph, elapsed_ms), Some(vec![own]));
    for &term in drive {
        let integral = if term.power > 0 {
            let (mut terms, at_start) = response(graph, rate, term)?;
            terms.extend(at_start.map(|it| Exponential::exponential(graph.negate(it), rate)));
            let values = Vec::from_iter(terms.iter().map(|it| it.after(graph, elapsed_ms)));
            let late = graph.sum(values);
            at_start.map_or(late, |_| unless_early(graph, rate, term, elapsed_ms, late))
        } else {
            response_after(graph, term.factor, [rate, term.rate], elapsed_ms)
        };
        end = graph.add(end, integral);
        course = course.zip(response(graph, rate, term)).map(|(mut course, (terms, at_start))| {
            at_start.into_iter().for_each(|it| course[0].factor = graph.subtract(course[0].factor, it));
            [course, terms].concat()
        });
    }
    Some((end, course))
}

/// A solution of `dx/dt = rate * x + term`, and its value at the time 0 unless that is 0. `None` if the gap between the rates
/// differs by synapse.
fn response(graph: &mut Graph, rate: Id, term: Exponential) -> Option<(Vec<Exponential>, Option<Id>)> {
    let gap = graph.subtract(term.rate, rate);
    let sizes = graph.value(gap).map(f64::abs).zip(graph.value(rate).map(f64::abs));
    if term.rate == rate || sizes.is_some_and(|(gap, rate)| gap <= 4.0 * f64::EPSILON * rate) {
        let power = term.power + 1;
        let factor = graph.multiply(term.factor, f64::from(power).recip());
        return Some((vec![Exponential { factor, power, rate }], None));
    }
    sizes?;
    let (mut terms, mut factor) = (Vec::new(), term.factor);
    for power in (0..=term.power).rev() {
        let part = graph.divide_roughly(factor, gap);
        terms.push(Exponential { factor: part, power, ..term });
        factor = graph.multiply(part, -f64::from(power));
    }
    let at_start = terms.last().map(|it| it.factor);
    Some((terms, at_start))
}

/// What a term with a power has added to such an `x` after `elapsed_ms`. That is `late`, once the gap between the rates has
/// had time to tell. Until then the parts of `late` cancel, and a series takes its place.
fn unless_early(graph: &mut Graph, rate: Id, term: Exponential, elapsed_ms: Id, late: Id) -> Id {
    let gap = graph.subtract(term.rate, rate);
    let (opening, mut series) = (graph.multiply(gap, elapsed_ms), graph.constant(0.0));
    for nth in (0..SERIES_TERMS).rev() {
        let factorial: f64 = (1..=nth).map(f64::from).product();
        let higher = graph.multiply(series, opening);
        series = graph.add(higher, (factorial * f64::from(term.power + nth + 1)).recip());
    }
    let leading = Exponential { power: term.power + 1, rate, ..term }.after(graph, elapsed_ms);
    let (early, size) = (graph.multiply(leading, series), graph.abs(opening));
    let is_early = graph.less(size, 1.0);
    graph.select(is_early, early, late)
}
