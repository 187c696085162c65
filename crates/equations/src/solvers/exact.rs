//! The two methods for equations that are linear: together, or each in its own variable.

use super::{Ode, Odes};
use crate::error::Result;
use crate::graph::{Graph, Id, Varies};
use crate::machine::Slot;

const MOST_EQUATIONS: usize = 40;
/// The step is halved so many times, and a series of this order solves what is left. That gives all digits for time
/// constants down to a ten-thousandth of the step.
const HALVINGS: i32 = 20;
const ORDER: u32 = 6;

type Matrix = Vec<Vec<Id>>;

/// Solves `dx/dt = A x + b`, where `A` is constant and `b` does not change within a step.
///
/// Then `x` changes by `P (A x + b)`, where `P` is the integral of `exp(A s)` over the step. That needs no eigenvalues,
/// so equal time constants are no special case.
pub fn exact(graph: &mut Graph, odes: &Odes) -> Result<Vec<Id>> {
    let free = coefficients(graph, odes)?;
    let zero = graph.constant(0.0);
    let row_while_held =
        |(row, ode): (&Vec<Id>, &Ode)| if ode.is_held { vec![zero; row.len()] } else { row.clone() };
    let held: Matrix = free.iter().zip(&odes.equations).map(row_while_held).collect();
    let [free, held] = [free, held].map(|matrix| integral_of_exponential(graph, &matrix, odes.dt_ms));

    let slopes: Vec<_> = odes.equations.iter().map(|ode| ode.slope).collect();
    let slopes_while_held: Vec<_> =
        odes.equations.iter().map(|ode| if ode.is_held { zero } else { ode.slope }).collect();
    let new_value = |(at, ode): (usize, &Ode)| {
        let [free, held] = [(&free, &slopes), (&held, &slopes_while_held)].map(|(matrix, slopes)| {
            let terms = slopes.iter().zip(&matrix[at]);
            terms.fold(ode.value, |sum, (&slope, &span)| graph.multiply_add(slope, span, sum))
        });
        graph.select(odes.not_refractory, free, held)
    };
    Ok(odes.equations.iter().enumerate().map(new_value).collect())
}

/// Solves each equation as if the other variables did not change during the step.
pub fn exponential_euler(graph: &mut Graph, odes: &Odes) -> Result<Vec<Id>> {
    let new_value = |ode: &Ode| {
        let Some((rate, _)) = graph.linear(ode.slope, ode.value) else {
            let fix = "choose the method rkf45, euler or rk4";
            return ode
                .origin
                .refuse("exponential_euler needs each equation to be linear in its own variable", fix);
        };
        let exponent = graph.multiply(rate, odes.dt_ms);
        let share = graph.exprel(exponent);
        let (span, slope) = (graph.multiply(share, odes.dt_ms), odes.unless_held(graph, ode, ode.slope));
        Ok(graph.multiply_add(slope, span, ode.value))
    };
    odes.equations.iter().map(new_value).collect()
}

fn coefficients(graph: &mut Graph, odes: &Odes) -> Result<Matrix> {
    let row = |(nth, ode): (usize, &Ode)| {
        let refuse = |problem: &str| ode.origin.refuse(problem, "choose another method, such as rkf45");
        if nth == MOST_EQUATIONS {
            return refuse(&format!("the exact method solves at most {MOST_EQUATIONS} equations"));
        }
        if graph.reads(ode.slope, |slot| slot == Slot::Time) {
            return refuse("the exact method cannot solve an equation that depends on t");
        }
        let coefficient = |value| {
            let (coefficient, _) = graph.linear(ode.slope, value)?;
            (graph.varies(coefficient) < Varies::InTime).then_some(coefficient)
        };
        let row: Option<Vec<Id>> = odes.values().into_iter().map(coefficient).collect();
        row.map_or_else(
            || refuse("the exact method needs equations that are linear, with constant factors"),
            Ok,
        )
    };
    odes.equations.iter().enumerate().map(row).collect()
}

/// The integral of `exp(A s)` for `s` from 0 to `dt_ms`, by scaling and squaring.
fn integral_of_exponential(graph: &mut Graph, a: &Matrix, dt_ms: f64) -> Matrix {
    let h = dt_ms / f64::from(1 << HALVINGS);
    let places = || 0..a.len();
    let diagonal: Matrix = places()
        .map(|row| places().map(|column| graph.constant(if row == column { h } else { 0.0 })).collect())
        .collect();
    // h (1 + A h / 2 (1 + A h / 3 (...)))
    let mut integral = diagonal.clone();
    for order in (2..=ORDER).rev() {
        let product = multiply(graph, a, &integral);
        integral = scale_and_add(graph, &product, h / f64::from(order), &diagonal);
    }
    // `excess` is exp(A h) - 1, which keeps the digits that exp(A h) would lose beside its ones.
    let mut excess = multiply(graph, a, &integral);
    for _ in 0..HALVINGS {
        [integral, excess] = [&integral, &excess].map(|half| {
            let product = multiply(graph, &excess, half);
            scale_and_add(graph, half, 2.0, &product)
        });
    }
    integral
}

fn multiply(graph: &mut Graph, a: &Matrix, b: &Matrix) -> Matrix {
    let mut entry =
        |row: &[Id], column: usize| graph.dot(row.iter().copied().zip(b.iter().map(|row| row[column])));
    a.iter().map(|row| (0..b.len()).map(|column| entry(row, column)).collect()).collect()
}

/// `a * factor + b`
fn scale_and_add(graph: &mut Graph, a: &Matrix, factor: f64, b: &Matrix) -> Matrix {
    let row = |(a, b): (&Vec<Id>, &Vec<Id>)| {
        a.iter().zip(b).map(|(&a, &b)| graph.multiply_add(a, factor, b)).collect()
    };
    a.iter().zip(b).map(row).collect()
}
