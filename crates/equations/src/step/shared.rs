//! `(shared)` variables under the adaptive method.
//!
//! Each neuron chooses its own substeps, so each would get these variables with another error, and they would drift
//! apart. So a neuron also solves copies of them, with substeps that only they decide, and ends the step with those.

use super::{MOST_SUBSTEPS, SubstepLocals};
use crate::codegen::SlotUpdates;
use crate::graph::{Graph, Id, Substitution};
use crate::machine::Slot;
use crate::solvers::{self, Odes};
use crate::system::{System, Tolerance};

/// Adds the copies to the programs that `begin` a step and that take a `substep`. Some equation must be shared.
pub fn solve_apart(
    graph: &mut Graph,
    system: &System,
    odes: &Odes,
    own: &SubstepLocals,
    [begin, substep]: [&mut SlotUpdates; 2],
) {
    let equations = odes.equations.iter().filter(|ode| system.variables[ode.variable].is_shared);
    let shared = Odes { equations: equations.copied().collect(), ..*odes };
    let local = |nth| Slot::Local(own.first_unused + nth);
    let (elapsed_slot, length_slot) = (local(0), local(1));
    let copies = Vec::from_iter(shared.equations.iter().zip((2..).map(local)));
    begin.extend([(elapsed_slot, graph.constant(0.0)), (length_slot, graph.constant(system.dt_ms))]);
    begin.extend(copies.iter().map(|&(ode, copy)| (copy, ode.value)));

    // The substep is now repeated until both solvers are done, and the neuron's own must rest once it is.
    let [own_elapsed, is_unfinished] = [own.elapsed, Slot::Unfinished].map(|slot| graph.slot(slot));
    let [elapsed, length] = [elapsed_slot, length_slot].map(|slot| graph.slot(slot));
    let [own_goes_on, goes_on] = [own_elapsed, elapsed].map(|elapsed| {
        let has_time = graph.less(elapsed, system.dt_ms);
        graph.multiply(has_time, is_unfinished)
    });
    let resting = Substitution::from([(is_unfinished, own_goes_on)]);
    substep.iter_mut().for_each(|(_, value)| *value = graph.substitute(*value, &resting));

    let tolerance = common_tolerance(graph, system.tolerance);
    let tried = solvers::attempt(graph, &shared, tolerance, elapsed, length);
    let on_copies: Substitution = copies.iter().map(|&(ode, copy)| (ode.value, graph.slot(copy))).collect();
    let [is_accepted, next_length] =
        [tried.is_accepted, tried.next_length].map(|id| graph.substitute(id, &on_copies));
    let moves = graph.select(is_accepted, goes_on, 0.0);
    let new_elapsed = graph.select(moves, tried.elapsed, elapsed);
    substep.extend([(elapsed_slot, new_elapsed), (length_slot, graph.select(goes_on, next_length, length))]);

    let (own_reached, tries) = (*update_of(substep, own.elapsed), *update_of(substep, own.tries));
    let slower = graph.min(own_reached, new_elapsed);
    let (has_time, has_tries) =
        (graph.less(slower, system.dt_ms), graph.less(tries, f64::from(MOST_SUBSTEPS)));
    *update_of(substep, Slot::Unfinished) = graph.multiply(has_time, has_tries);
    // A neuron is given up if its step is not done when the tries run out.
    *update_of(substep, own.elapsed) = graph.select(has_tries, own_reached, slower);
    for (&(ode, copy), value) in copies.iter().zip(graph.substitute_all(&tried.values, &on_copies)) {
        let value = graph.select(moves, value, on_copies[&ode.value]);
        substep.push((copy, value));
        let variable = update_of(substep, Slot::State(ode.variable));
        *variable = graph.select(has_time, *variable, value);
    }
}

/// The model's `tolerance`, with the default in the place of what may differ between neurons.
fn common_tolerance(graph: &mut Graph, Tolerance { absolute, per_change }: Tolerance) -> Tolerance {
    let per_change = graph.constant(graph.value(per_change).unwrap_or(0.0));
    Tolerance { absolute: absolute.filter(|&id| graph.value(id).is_some()), per_change }
}

fn update_of(updates: &mut SlotUpdates, wanted: Slot) -> &mut Id {
    &mut updates.iter_mut().find(|(slot, _)| *slot == wanted).expect("a substep sets this").1
}
