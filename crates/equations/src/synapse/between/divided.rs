//! Courses as sums of convolutions of exponentials, which keep their digits for any rates.
//!
//! The convolution of `exp(r t)` for some rates `r` is what comes out of a chain of leaks with those rates. It is positive, and
//! equals the divided difference of `exp(r t)` over the rates. No factor is divided by a gap between rates, so those may be
//! equal, close together, very slow, or drawn for each synapse.

use std::collections::HashMap;

use super::{Term, growth, response_after};
use crate::graph::{Graph, Id};

/// A series gives a convolution until the time, times the spread of its rates, is this large. From then on the two
/// convolutions whose difference it is are far enough apart.
const SERIES_RANGE: f64 = 4.0;
/// The series has all digits of a double with so many terms, within that range.
const SERIES_TERMS: usize = 33;

/// The `factor` times the convolution of the exponentials with these `rates`.
#[derive(Clone)]
pub struct Convolution {
    factor: Id,
    pub rates: Vec<Id>,
}

impl Convolution {
    /// Whether it is the response to a variable that itself responds to something.
    pub fn is_chain(&self) -> bool {
        self.rates.len() > 2
    }
}

impl Term for Convolution {
    const MOST: usize = 4096;

    fn exponential(factor: Id, rate: Id) -> Self {
        Self { factor, rates: vec![rate] }
    }

    fn factor(&self) -> Id {
        self.factor
    }

    fn with_factor(self, factor: Id) -> Self {
        Self { factor, ..self }
    }

    /// The product has a term for each order in which the two chains can be passed side by side, with the sums of their rates.
    fn times(&self, graph: &mut Graph, other: &Self) -> Option<Vec<Self>> {
        let factor = graph.multiply(self.factor, other.factor);
        let (mut terms, mut open) = (Vec::new(), vec![(Vec::new(), &self.rates[..], &other.rates[..])]);
        while let Some((mut rates, ours, theirs)) = open.pop() {
            let Some((&our_rate, &their_rate)) = ours.first().zip(theirs.first()) else { continue };
            rates.push(graph.add(our_rate, their_rate));
            if ours.len() > 1 || theirs.len() > 1 {
                open.extend([(rates.clone(), &ours[1..], theirs), (rates, ours, &theirs[1..])]);
            } else if terms.len() < Self::MOST {
                terms.push(Self { factor, rates });
            } else {
                return None;
            }
        }
        Some(terms)
    }
}

/// The course of an `x` with `dx/dt = rate * x + drive`, from a `start`.
pub fn integrate(start: Id, rate: Id, mut drive: Vec<Convolution>) -> Vec<Convolution> {
    drive.iter_mut().for_each(|term| term.rates.push(rate));
    drive.insert(0, Convolution::exponential(start, rate));
    drive
}

/// The value of a `course` after `elapsed_ms`.
pub fn value_after(graph: &mut Graph, course: &[Convolution], elapsed_ms: Id) -> Id {
    let mut known = HashMap::new();
    let terms = Vec::from_iter(course.iter().map(|term| {
        let rates = ascending(graph, term.rates.clone());
        (term.factor, convolution(graph, &rates, elapsed_ms, &mut known))
    }));
    graph.dot(terms)
}

/// Sorts some `rates` by a network of comparisons, since they may differ by synapse.
fn ascending(graph: &mut Graph, mut rates: Vec<Id>) -> Vec<Id> {
    for later in (1..rates.len()).flat_map(|new| (1..=new).rev()) {
        let (a, b) = (rates[later - 1], rates[later]);
        if a != b {
            (rates[later - 1], rates[later]) = (graph.min(a, b), graph.max(a, b));
        }
    }
    rates
}

/// The convolution for some ascending `rates`, after `elapsed_ms`. It adds those that it works out to the `known`.
fn convolution(graph: &mut Graph, rates: &[Id], elapsed_ms: Id, known: &mut HashMap<Vec<Id>, Id>) -> Id {
    let value = match *rates {
        _ if let Some(&value) = known.get(rates) => return value,
        [] => unreachable!("a term has a rate"),
        [rate] => growth(graph, rate, elapsed_ms),
        [least, greatest] => {
            let one = graph.constant(1.0);
            response_after(graph, one, [least, greatest], elapsed_ms)
        }
        [least, .., greatest] => {
            let [upper, lower] =
                [&rates[1..], &rates[..rates.len() - 1]].map(|it| convolution(graph, it, elapsed_ms, known));
            let (difference, spread) = (graph.subtract(upper, lower), graph.subtract(greatest, least));
            let (late, opening) = (graph.divide(difference, spread), graph.multiply(spread, elapsed_ms));
            let (early, size) = (series(graph, rates, [spread, opening], elapsed_ms), graph.abs(opening));
            let is_early = graph.less(size, SERIES_RANGE);
            graph.select(is_early, early, late)
        }
    };
    known.insert(rates.to_vec(), value);
    value
}

/// The same convolution by its Taylor series about the least rate, all of whose terms are positive. The `opening` is the time,
/// times the `spread` of the rates.
fn series(graph: &mut Graph, rates: &[Id], [spread, opening]: [Id; 2], elapsed_ms: Id) -> Id {
    // The sums of all products of so many of the rates, each of which is measured from the least, in units of the spread.
    let (unit, mut sums) = (graph.max(spread, f64::MIN_POSITIVE), [graph.constant(0.0); SERIES_TERMS]);
    sums[0] = graph.constant(1.0);
    for &rate in &rates[1..] {
        let gap = graph.subtract(rate, rates[0]);
        let share = graph.divide(gap, unit);
        (1..SERIES_TERMS).for_each(|nth| sums[nth] = graph.multiply_add(share, sums[nth - 1], sums[nth]));
    }
    let mut value = graph.constant(0.0);
    for (nth, &sum) in sums.iter().enumerate().rev() {
        let factorial: f64 = (1..nth + rates.len()).map(|it| it as f64).product();
        let coefficient = graph.multiply(sum, factorial.recip());
        value = graph.multiply_add(value, opening, coefficient);
    }
    let envelope = growth(graph, rates[0], elapsed_ms);
    let with_powers = rates[1..].iter().fold(value, |product, _| graph.multiply(product, elapsed_ms));
    graph.multiply(with_powers, envelope)
}
