//! The two methods for equations that are linear: together, or each in its own variable.

use std::collections::BTreeSet;

use super::{Ode, Odes};
use crate::error::Result;
use crate::graph::{Graph, Id, Substitution, Varies};
use crate::machine::{Arithmetic, LaneArithmetic, Slot};

const MOST_EQUATIONS: usize = 128;
/// If statements change the coefficients, each step has to work out a matrix exponential, whose cost grows as the cube.
const MOST_WITH_CHANGING_COEFFICIENTS: usize = 8;

/// Solves `dx/dt = A x + b`, where `A` and `b` do not change within a step.
///
/// Then `x` changes by `P (A x + b)`, where `P` is the integral of `exp(A s)` over the step. That needs no eigenvalues,
/// so equal time constants are no special case.
pub fn exact(graph: &mut Graph, odes: &Odes) -> Result<Vec<Id>> {
    let free = coefficients(graph, odes)?;
    let zero = graph.constant(0.0);
    let size = odes.equations.len();
    let while_held =
        |(at, &entry): (usize, &Id)| if odes.equations[at / size].is_held { zero } else { entry };
    let held = Vec::from_iter(free.iter().enumerate().map(while_held));
    let [free, held] = [free, held].map(|matrix| integral_of_exponential(graph, matrix, odes.dt_ms));

    let slopes: Vec<_> = odes.equations.iter().map(|ode| ode.slope).collect();
    let slopes_while_held: Vec<_> =
        odes.equations.iter().map(|ode| if ode.is_held { zero } else { ode.slope }).collect();
    let new_value = |(at, ode): (usize, &Ode)| {
        let [free, held] = [(&free, &slopes), (&held, &slopes_while_held)].map(|(matrix, slopes)| {
            let terms = slopes.iter().zip(&matrix[at * size..]);
            terms.fold(ode.value, |sum, (&slope, &span)| graph.multiply_add(slope, span, sum))
        });
        graph.select(odes.not_refractory, free, held)
    };
    Ok(odes.equations.iter().enumerate().map(new_value).collect())
}

/// Whether [`exact`] can solve the equations with a matrix that is worked out once.
pub fn have_fixed_coefficients(graph: &mut Graph, odes: &Odes) -> bool {
    coefficients(graph, odes)
        .is_ok_and(|matrix| matrix.iter().all(|&entry| graph.varies(entry) < Varies::InTime))
}

/// Solves each equation as if the other variables, and any functions of its own, did not change during the step.
///
/// Holding the factor of noise at the beginning of the step would give it Itô's meaning. So an equation in which that
/// matters is solved again, with all that held in the middle of the step.
pub fn exponential_euler(graph: &mut Graph, odes: &Odes) -> Result<Vec<Id>> {
    let rate_of = |ode: &Ode| match graph.slope_with_fixed_functions(ode.slope, ode.value) {
        Some(rate) => Ok(rate),
        None => ode.origin.refuse(
            "exponential_euler needs each equation to be linear in its own variable",
            "choose the method rkf45, euler or rk4",
        ),
    };
    let rates = odes.equations.iter().map(rate_of).collect::<Result<Vec<_>>>()?;
    let solve = |graph: &mut Graph, ode: &Ode, rate: Id, slope: Id| {
        let exponent = graph.multiply(rate, odes.dt_ms);
        let share = graph.exprel(exponent);
        let (span, slope) = (graph.multiply(share, odes.dt_ms), odes.unless_held(graph, ode, slope));
        graph.multiply_add(slope, span, ode.value)
    };
    let equations = || odes.equations.iter().zip(rates.iter().copied());
    let mut values = Vec::from_iter(equations().map(|(ode, rate)| solve(graph, ode, rate, ode.slope)));

    let noisy = Vec::from_iter(odes.equations.iter().filter(|ode| graph.reads(ode.slope, is_noise)));
    let needs_middle = Vec::from_iter(odes.equations.iter().map(|ode| has_noisy_factor(graph, ode, &noisy)));
    if needs_middle.contains(&true) {
        let middle = |(start, &end): (Id, &Id)| (start, graph.dot([(start, 0.5), (end, 0.5)]));
        let middles: Substitution = odes.values().into_iter().zip(&values).map(middle).collect();
        for (at, (ode, rate)) in equations().enumerate().filter(|&(at, _)| needs_middle[at]) {
            let [rate, slope] = [rate, ode.slope].map(|id| graph.substitute(id, &middles));
            let back = graph.subtract(ode.value, middles[&ode.value]);
            let slope_at_start = graph.multiply_add(rate, back, slope);
            values[at] = solve(graph, ode, rate, slope_at_start);
        }
    }
    Ok(values)
}

fn is_noise(slot: Slot) -> bool {
    matches!(slot, Slot::Uniform(_) | Slot::SharedUniform(_))
}

/// Whether the noise of an equation is multiplied by a function of the `noisy` equations' variables. One that is linear
/// in its own variable does not count, since that is not held.
fn has_noisy_factor(graph: &mut Graph, ode: &Ode, noisy: &[&Ode]) -> bool {
    // The largest parts of the slope that have noise and no variable in them.
    let (mut noises, mut open, mut seen) = (Vec::new(), vec![ode.slope], BTreeSet::new());
    while let Some(id) = open.pop() {
        if seen.insert(id) && graph.reads(id, is_noise) {
            match graph.reads(id, |slot| matches!(slot, Slot::State(_))) {
                true => open.extend(graph.operands(id)),
                false => noises.push(id),
            }
        }
    }
    noises.into_iter().any(|noise| {
        let factor = graph.linear(ode.slope, noise).map_or(ode.slope, |(factor, _)| factor);
        noisy.iter().any(|other| match other.variable == ode.variable {
            true => graph.linear(factor, ode.value).is_none(),
            false => graph.reads(factor, |slot| slot == Slot::State(other.variable)),
        })
    })
}

/// `A`, row by row.
fn coefficients(graph: &mut Graph, odes: &Odes) -> Result<Vec<Id>> {
    let changes_within_step = |slot| match slot {
        Slot::State(variable) => odes.equations.iter().any(|ode| ode.variable == variable),
        _ => is_noise(slot),
    };
    let mut matrix = Vec::new();
    for (nth, ode) in odes.equations.iter().enumerate() {
        let refuse = |problem: &str| ode.origin.refuse(problem, "choose another method, such as rkf45");
        if nth == MOST_EQUATIONS {
            return refuse(&format!("the exact method solves at most {MOST_EQUATIONS} equations"));
        }
        if graph.reads(ode.slope, |slot| slot == Slot::Time) {
            return refuse("the exact method cannot solve an equation that depends on t");
        }
        for value in odes.values() {
            let linear = graph.linear(ode.slope, value);
            let Some((factor, _)) = linear.filter(|&(factor, _)| !graph.reads(factor, changes_within_step))
            else {
                return refuse("the exact method needs equations that are linear, with constant factors");
            };
            if graph.varies(factor) == Varies::InTime
                && odes.equations.len() > MOST_WITH_CHANGING_COEFFICIENTS
            {
                let most = MOST_WITH_CHANGING_COEFFICIENTS;
                return refuse(&format!(
                    "with more than {most} equations, the exact method needs parameters as factors"
                ));
            }
            matrix.push(factor);
        }
    }
    Ok(matrix)
}

/// The integral of `exp(A s)` over a step.
///
/// Written out as expressions, that would take millions of nodes for 40 equations. So the entries that are constants
/// are worked out here as plain numbers, and the others are left to one instruction that runs once for each neuron.
fn integral_of_exponential(graph: &mut Graph, a: Vec<Id>, dt_ms: f64) -> Vec<Id> {
    if a.iter().any(|&entry| graph.varies(entry) == Varies::InTime) {
        return graph.integral_of_exponential(&a, dt_ms);
    }
    let values = Vec::from_iter(a.iter().map(|&entry| graph.value(entry)));
    let constants = LaneArithmetic
        .integral_of_exponential(&Vec::from_iter(values.iter().map(|it| [it.unwrap_or(0.0)])), dt_ms);
    let known = graph.matrices.iter().position(|known| *known == a);
    let first = known.unwrap_or(graph.matrices.len()) * a.len();
    if known.is_none() && values.contains(&None) {
        graph.matrices.push(a);
    }
    let entries = differs_by_neuron(&values).into_iter().zip(constants).enumerate();
    let entry = |(at, (differs, [constant])): (usize, (bool, [f64; 1]))| match differs {
        true => graph.slot(Slot::MatrixEntry(first + at)),
        false => graph.constant(constant),
    };
    entries.map(entry).collect()
}

/// For each entry of the exponential of `a`, whether it depends on one of the entries that are `None`. It does if
/// its column's variable acts on its row's by a chain of coefficients that has such an entry in it.
fn differs_by_neuron(a: &[Option<f64>]) -> Vec<bool> {
    let size = a.len().isqrt();
    let chained = |first: &[bool], second: &[bool]| {
        let is_chained =
            |at: usize| (0..size).any(|via| first[at - at % size + via] && second[via * size + at % size]);
        Vec::from_iter((0..a.len()).map(is_chained))
    };
    let mut acts =
        Vec::from_iter(a.iter().enumerate().map(|(at, entry)| *entry != Some(0.0) || at / size == at % size));
    for _ in 0..size.next_power_of_two().ilog2() {
        acts = chained(&acts, &acts);
    }
    chained(&chained(&acts, &Vec::from_iter(a.iter().map(Option::is_none))), &acts)
}
