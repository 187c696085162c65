//! Measuring whether the quick form of a variable's solution has the digits of the careful one.
//!
//! The verdict only chooses between two formulas for the same function, and never refuses a model. Programs give the same bits on
//! every CPU, so the verdict is the same too.

use std::collections::BTreeSet;

use fearless_simd::Level;

use super::divided::Convolution;
use super::{Elapsed, Term};
use crate::codegen;
use crate::graph::{Graph, GraphNode, Id, Substitution};
use crate::machine::{Operation, Register, Routine, Slot};
use crate::system::StateVariable;

/// The two forms may differ by this share of the largest value that the variable has had so far...
const TOLERANCE: f64 = 1e-10;
/// ...or that it reaches within so much time. The end of a chain begins at 0, and has no size of its own at first.
const RISE_MS: f64 = 100.0;
/// They are compared after 1, 2, 4 and so on steps, through the longest time that a run can have.
const TIMES: usize = 33;
/// The slots of the quick and of the careful value.
const RESULTS: [Slot; 2] = [Slot::Local(0), Slot::Local(1)];
/// A value is made so much smaller, so that its terms hide nothing. It could not be 0, since it may be a divisor.
const FAINT: f64 = 1e-30;

/// Whether the `quick` and the `careful` value of a variable agree after any time. The careful one is the sum of a `course`.
///
/// Each term is tested without those that begin with other `variables`, which could hide its error. What else differs by synapse
/// gets an arbitrary value. That is enough, since the quick form divides only by gaps between rates that all synapses share.
/// Such a value could hide an error too, so the term is tested again with those faint that only the other factors have.
pub fn agree(
    graph: &Graph,
    variables: &[StateVariable],
    forms: [Id; 2],
    course: &[Convolution],
    elapsed: Elapsed,
) -> bool {
    let factors = Vec::from_iter(course.iter().map(Term::factor));
    let rates = Vec::from_iter(course.iter().flat_map(|it| &it.rates).copied());
    let (mut graph, gates) = with_open_gates(graph, &factors);
    let [forms, factors, rates] = [&forms[..], &factors, &rates].map(|it| graph.substitute_all(it, &gates));
    let routine = codegen::routine(&graph, &[RESULTS.into_iter().zip(forms).collect()]);
    // For each register of the routine, whether some roots read its slot.
    let read_by = |roots: &[Id]| {
        let nodes =
            Vec::from_iter(graph.reachable(roots.iter().copied()).into_iter().map(|id| graph.node(id)));
        Vec::from_iter(routine.slots.iter().map(|&slot| nodes.contains(&&GraphNode::Slot(slot))))
    };
    let (in_rates, in_terms) =
        (read_by(&rates), BTreeSet::from_iter(factors.iter().map(|&it| read_by(&[it]))));
    let is_steady = |nth: usize| variables.get(nth).is_some_and(|it| it.derivative.is_none());
    let agrees = |in_term: &[bool], faintness: f64| {
        let values = routine.slots.iter().enumerate().map(|(register, &slot)| {
            let scale = if in_term[register] || in_rates[register] { 1.0 } else { faintness };
            match slot {
                // The slot after those of the variables is the clock, which no term has.
                Slot::State(nth) if in_term[register] || is_steady(nth) => scale / (nth as f64 + 2.0).sqrt(),
                Slot::Parameter(item) => scale * (item as f64 + 101.0).sqrt(),
                Slot::OfTarget(gate) => scale / (gate as f64 + 1009.0).sqrt(),
                _ => 0.0,
            }
        });
        agree_from(&routine, values, elapsed.dt_ms)
    };
    in_terms.iter().all(|in_term| agrees(in_term, 1.0) && agrees(in_term, FAINT))
}

/// Whether the two results of a `routine` agree after any time, if its slots have these `values`.
fn agree_from(routine: &Routine, values: impl Iterator<Item = f64>, dt_ms: f64) -> bool {
    let steps = || (0..TIMES).map(|doublings| (1u64 << doublings) as f64);
    let risen = steps().take_while(|steps| steps * dt_ms < RISE_MS).count();
    let mut registers = vec![Register::default(); routine.registers];
    for ((Register(lanes), &slot), value) in registers.iter_mut().zip(&routine.slots).zip(values) {
        match slot {
            Slot::EventStep => lanes.iter_mut().zip(steps()).for_each(|(lane, steps)| *lane = steps),
            _ => lanes.fill(value),
        }
    }
    routine.only_program().run(Level::baseline(), &mut registers, TIMES);
    let [quick, careful] =
        RESULTS.map(|slot| &registers[routine.register_of(slot).expect("it is a result")].0[..TIMES]);
    // A variable that grows exponentially is compared until it overflows.
    let careful = &careful[..careful.iter().take_while(|it| it.is_finite()).count()];
    let largest = |last: usize| careful.iter().take(last + 1).fold(0.0, |most, it| it.abs().max(most));
    let is_close = |nth: usize| (quick[nth] - careful[nth]).abs() <= TOLERANCE * largest(nth.max(risen));
    !careful.is_empty() && (0..careful.len()).all(is_close)
}

/// A copy of the `graph`, with a slot that can stand for each function within the `factors`.
///
/// A gate such as `int(g > 1)` or `clip(g - 1, 0, 1)` may be 0 for the arbitrary values. Both forms would then be 0 and agree,
/// however many digits the quick one loses while the gate is open. No equation reads a target, so those slots are free.
fn with_open_gates(graph: &Graph, factors: &[Id]) -> (Graph, Substitution) {
    use Operation::{Add, Divide, Multiply, Negate, Subtract};
    let mut opened = graph.clone();
    let gates = graph.reachable(factors.iter().copied()).into_iter().filter(|&id| {
        matches!(graph.node(id), GraphNode::Apply(it, _) if !matches!(it, Add | Divide | Multiply | Negate | Subtract))
    });
    let slots = gates.enumerate().map(|(nth, gate)| (gate, opened.slot(Slot::OfTarget(nth)))).collect();
    (opened, slots)
}
