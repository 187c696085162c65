//! Measuring whether the quick form of a variable's solution has the digits of the careful one.
//!
//! The verdict only chooses between two formulas for the same function, and never refuses a model. Programs give the same bits on
//! every CPU, so the verdict is the same too.

use std::collections::BTreeSet;

use fearless_simd::Level;

use super::Elapsed;
use crate::codegen;
use crate::graph::{Graph, Id};
use crate::machine::{Register, Slot};
use crate::system::StateVariable;

/// The two forms may differ by this share of the largest value that the variable has had so far...
const TOLERANCE: f64 = 1e-10;
/// ...or that it reaches within so much time. The end of a chain begins at 0, and has no size of its own at first.
const RISE_MS: f64 = 100.0;
/// They are compared after 1, 2, 4 and so on steps, through the longest time that a run can have.
const TIMES: usize = 33;

/// Whether the `quick` and the `careful` value of a variable agree after any time. The `factors` are those of its terms.
///
/// Each term is tested without those that begin with other `variables`, which could hide its error. What else differs by synapse
/// gets an arbitrary value. That is enough, since the quick form divides only by gaps between rates that all synapses share.
pub fn agree(
    graph: &Graph,
    variables: &[StateVariable],
    [quick, careful]: [Id; 2],
    factors: impl Iterator<Item = Id>,
    elapsed: Elapsed,
) -> bool {
    let results = [Slot::Local(0), Slot::Local(1)];
    let routine = codegen::routine(graph, &[results.into_iter().zip([quick, careful]).collect()]);
    let others_than = |factor: Id| {
        let (own, changing) = (graph.reachable([factor]), variables.iter().map(|it| it.derivative.is_some()));
        Vec::from_iter(
            variables.iter().zip(changing).map(|(it, changes)| changes && !own.contains(&it.value)),
        )
    };
    let steps = || (0..TIMES).map(|doublings| (1u64 << doublings) as f64);
    let risen = steps().take_while(|steps| steps * elapsed.dt_ms < RISE_MS).count();
    BTreeSet::from_iter(factors.map(others_than)).into_iter().all(|is_zero| {
        let mut registers = vec![Register::default(); routine.registers];
        for (Register(lanes), &slot) in registers.iter_mut().zip(&routine.slots) {
            match slot {
                Slot::EventStep => lanes.iter_mut().zip(steps()).for_each(|(lane, steps)| *lane = steps),
                // The slot after those of the variables is the clock.
                Slot::State(nth) if is_zero.get(nth) != Some(&false) => lanes.fill(0.0),
                Slot::State(nth) => lanes.fill((nth as f64 + 2.0).sqrt().recip()),
                Slot::Parameter(item) => lanes.fill((item as f64 + 101.0).sqrt()),
                _ => {}
            }
        }
        routine.only_program().run(Level::baseline(), &mut registers, TIMES);
        let [quick, careful] =
            results.map(|slot| &registers[routine.register_of(slot).expect("it is a result")].0[..TIMES]);
        // A variable that grows exponentially is compared until it overflows.
        let careful = &careful[..careful.iter().take_while(|it| it.is_finite()).count()];
        let largest = |last: usize| careful.iter().take(last + 1).fold(0.0, |most, it| it.abs().max(most));
        let is_close = |nth: usize| (quick[nth] - careful[nth]).abs() <= TOLERANCE * largest(nth.max(risen));
        !careful.is_empty() && (0..careful.len()).all(is_close)
    })
}
