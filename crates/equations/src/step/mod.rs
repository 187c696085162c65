//! One step of a neuron, in NEST's order: solve the equations, add the input, run the update, test the threshold.

mod additions;
mod decay;
mod neuron;
mod shared;

use serde::{Deserialize, Serialize};

pub use self::additions::take_out as take_out_additions;
pub use self::decay::StepDecay;
use self::neuron::SymbolicNeuron;
pub use self::neuron::refractory_step_of;
use crate::codegen::SlotUpdates;
use crate::definition::{Definition, Parameter, SolverMethod, Usage};
use crate::error::{Result, TextLocation};
use crate::graph::{Graph, Id, Substitution};
use crate::machine::{Program, Routine, Slot};
use crate::solvers::{self, Attempt, Odes};
use crate::system::{Refractory, Statements, System};

/// A neuron that needs more tries than this in one step is given up.
pub const MOST_SUBSTEPS: u32 = 10_000;

/// How many programs a [`StepRoutine`] has.
pub const PROGRAMS: usize = 4;

/// How a neuron takes a step: [`begin`](Self::begin), then [`substep`](Self::substep) while it is
/// [`Slot::Unfinished`], then [`arrival`](Self::arrival) while it has [`Slot::SpikesWaiting`], then [`end`](Self::end).
/// Further repeats do nothing to a neuron that needs none.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StepRoutine(pub Routine);

impl StepRoutine {
    /// The program that comes first. With the adaptive method it is all the solving that most neurons need.
    pub fn begin(&self) -> &Program {
        &self.0.programs[0]
    }

    /// The program to repeat, and the register of [`Slot::Unfinished`]. Only the adaptive method has one.
    pub fn substep(&self) -> Option<(&Program, usize)> {
        self.repeated(1, Slot::Unfinished)
    }

    /// The program that takes input, and the register of [`Slot::SpikesWaiting`]. Only a model that takes spikes one by
    /// one has one.
    pub fn arrival(&self) -> Option<(&Program, usize)> {
        self.repeated(2, Slot::SpikesWaiting)
    }

    /// The program that comes last. It leaves a [`Slot::Result`] for [`StepOutcome::of`], which is 0 if nothing happened.
    pub fn end(&self) -> &Program {
        &self.0.programs[3]
    }

    #[inline]
    fn repeated(&self, nth: usize, condition: Slot) -> Option<(&Program, usize)> {
        let program = Some(&self.0.programs[nth]).filter(|program| !program.instructions.is_empty())?;
        Some((program, self.0.register_of(condition)?))
    }
}

/// What came of a neuron's step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StepOutcome {
    /// Nothing special.
    Silent,
    /// It fired once.
    Fired,
    /// It fired more than once.
    FiredAgain,
    /// A variable is infinite or NaN, or the threshold or the refractory period is NaN.
    NotFinite,
    /// [`MOST_SUBSTEPS`] did not bring it to the end of the step.
    TooStiff,
}

impl StepOutcome {
    /// Reads the result of [`StepRoutine::end`].
    pub fn of(result: f64) -> Self {
        match result {
            0.0 => Self::Silent,
            1.0 => Self::Fired,
            2.0.. => Self::FiredAgain,
            ..0.0 => Self::TooStiff,
            _ => Self::NotFinite,
        }
    }
}

/// The name and the initial value of a part of the state that is none of the model's own variables.
pub type HiddenVariable = (&'static str, f64);

/// A step, before it becomes instructions.
pub struct SymbolicStep {
    /// Those of a [`StepRoutine`].
    pub programs: [SlotUpdates; PROGRAMS],
    /// The parts of the state that follow the model's variables.
    pub hidden: Vec<HiddenVariable>,
    /// See [`Compiled::decays`](crate::Compiled::decays).
    pub decays: Vec<Option<StepDecay>>,
}

pub fn programs(
    graph: &mut Graph,
    system: &System,
    definition: &Definition,
    usage: Usage,
) -> Result<SymbolicStep> {
    let odes = Odes::of(graph, system);
    let method = if needs_no_substeps(definition, usage) { SolverMethod::Exact } else { definition.method };
    let is_adaptive = method == SolverMethod::Rkf45 && !odes.equations.is_empty();
    if definition.reset_within_step && !is_adaptive {
        let fix = "remove this, or solve differential equations with the method rkf45";
        return TextLocation::field("reset_within_step", "").refuse("there are no substeps to reset in", fix);
    }
    let takes_sums = system.receptors.iter().all(|receptor| !receptor.is_per_spike || receptor.acts_ahead);
    if definition.input_within_step && !(definition.reset_within_step && takes_sums) {
        let problem = "this needs reset_within_step, and receptors that take the sum of their weights";
        return TextLocation::field("input_within_step", "").refuse(problem, "remove it");
    }
    let mut hidden = Vec::from_iter(system.refractory.map(|refractory| match refractory {
        Refractory::ForChanging(_) => ("refractory.step", 0.0),
        _ => ("refractory.steps_left", 0.0),
    }));
    let [mut begin, mut substep, mut arrival] = [const { Vec::new() }; 3];
    let locals = SubstepLocals::after(system);

    let mut neuron = if is_adaptive {
        let length_slot = Slot::State(system.variables.len() + hidden.len());
        hidden.push(("solver.substep_ms", system.dt_ms));
        begin = locals.at_start(graph);
        let [elapsed, wanted] = [locals.elapsed, length_slot].map(|slot| graph.slot(slot));
        let tried = solvers::attempt(graph, &odes, system.tolerance, elapsed, wanted);
        substep = adaptive_substep(graph, system, &odes, &locals, (tried, length_slot), definition);
        if odes.equations.iter().any(|ode| system.variables[ode.variable].is_shared) {
            shared::solve_apart(graph, system, &odes, &locals, [&mut begin, &mut substep]);
        } else {
            let mut at_start =
                Substitution::from_iter(begin.iter().map(|&(slot, value)| (graph.slot(slot), value)));
            at_start.extend(system.variables.iter().map(|variable| (variable.previous, variable.value)));
            let tried = solvers::attempt_whole_step(graph, system, &odes, wanted);
            let (slots, values): (Vec<_>, Vec<_>) =
                adaptive_substep(graph, system, &odes, &locals, (tried, length_slot), definition)
                    .into_iter()
                    .unzip();
            begin = slots.into_iter().zip(graph.substitute_all(&values, &at_start)).collect();
        }
        SymbolicNeuron::new(graph, system)
    } else if takes_sums {
        // Nothing is repeated, so the whole step is one program.
        solved(graph, system, &odes, method)?
    } else {
        let mut neuron = solved(graph, system, &odes, method)?.at_end_of_step();
        // Few neurons get two spikes at a receptor in one step. All others can then take the silent step.
        let is_ordered = system.receptors.iter().any(|receptor| receptor.is_ordered);
        let left = if is_ordered { neuron.take_some_input(false, true) } else { Vec::new() };
        begin = neuron.assignments();
        begin.extend((0..).map(Slot::Weight).zip(left));
        SymbolicNeuron::new(graph, system)
    }
    .at_end_of_step();

    if takes_sums && !definition.input_within_step {
        neuron.take_sums();
    }
    let [_, after_step] = update_in_parts(neuron.graph, system, definition);
    neuron.run(&after_step);
    let is_whole_step = takes_sums && !is_adaptive;
    let decay_of = |(nth, &new)| StepDecay::of(neuron.graph, system, nth, new).filter(|_| is_whole_step);
    let decays = neuron.values.iter().enumerate().map(decay_of).collect();
    let counted = definition.reset_within_step.then(|| neuron.graph.slot(locals.spikes));
    let mut result = neuron.finish_step(counted);
    if is_adaptive {
        let elapsed = neuron.graph.slot(locals.elapsed);
        let was_given_up = neuron.graph.less(elapsed, system.dt_ms);
        result = neuron.graph.select(was_given_up, -1.0, result);
    }
    let end = neuron.with_result(result);

    if !takes_sums {
        arrival = arrivals_one_by_one(graph, system, false, &mut begin);
    }
    Ok(SymbolicStep {
        programs: with_previous_values(graph, system, [begin, substep, arrival, end]),
        hidden,
        decays,
    })
}

/// The programs of [`Compiled::early_input`](crate::Compiled::early_input), for a state of `state_len` numbers.
pub fn early_input(graph: &mut Graph, system: &System, state_len: usize) -> [SlotUpdates; PROGRAMS] {
    let (mut begin, mut arrival) = (Vec::new(), Vec::new());
    let mut neuron = SymbolicNeuron::new(graph, system);
    if system.receptors.iter().any(|receptor| receptor.is_per_spike) {
        arrival = arrivals_one_by_one(neuron.graph, system, true, &mut begin);
    } else {
        neuron.previous = neuron.values.clone();
        neuron.take_early_sums();
    }
    let mut end = neuron.assignments();
    end.extend((end.len()..state_len).map(|nth| (Slot::State(nth), graph.slot(Slot::State(nth)))));
    // If the input leaves a variable without a valid value, the step that follows finds that.
    end.push((Slot::Result, graph.constant(0.0)));
    with_previous_values(graph, system, [begin, Vec::new(), arrival, end])
}

/// The program that takes one spike, at the beginning of the step if it `is_early` and else at its end. It has the program that
/// `begin`s say whether any are waiting.
fn arrivals_one_by_one(
    graph: &mut Graph,
    system: &System,
    is_early: bool,
    begin: &mut SlotUpdates,
) -> SlotUpdates {
    let weights = Vec::from_iter((0..system.receptors.len()).map(Slot::Weight));
    let after_begin = |&slot: &Slot| begin.iter().find(|it| it.0 == slot).map_or(graph.slot(slot), |it| it.1);
    let all = Vec::from_iter(weights.iter().map(after_begin));
    begin.push((Slot::SpikesWaiting, any_nonzero(graph, &all)));
    let neuron = SymbolicNeuron::new(graph, system);
    let mut neuron = if is_early { neuron } else { neuron.at_end_of_step() };
    let left = neuron.take_some_input(is_early, false);
    let mut arrival = neuron.assignments();
    arrival.push((Slot::SpikesWaiting, any_nonzero(graph, &left)));
    arrival.extend(weights.into_iter().zip(left));
    arrival
}

/// Has the first of some `programs` remember the values of the variables whose previous ones the others read.
fn with_previous_values(
    graph: &Graph,
    system: &System,
    mut programs: [SlotUpdates; PROGRAMS],
) -> [SlotUpdates; PROGRAMS] {
    let read = graph.reachable(programs[1..].iter().flatten().map(|&(_, value)| value));
    let remembered =
        system.variables.iter().enumerate().filter(|(_, variable)| read.contains(&variable.previous));
    programs[0].extend(remembered.map(|(nth, variable)| (Slot::Local(1 + nth), variable.value)));
    programs
}

/// Whether the adaptive method is asked for, without a tolerance or a use for its substeps, where the exact one will do.
///
/// That must hold for any values of the parameters, since the method decides what a neuron's state consists of.
fn needs_no_substeps(definition: &Definition, usage: Usage) -> bool {
    let unknown = |it: &Parameter| Parameter { name: it.name.clone(), items: vec![None; it.items.len()] };
    let (graph, parameters) = (&mut Graph::default(), Vec::from_iter(usage.parameters.iter().map(unknown)));
    definition.method == SolverMethod::Rkf45
        && definition.tolerance.is_empty()
        && !definition.reset_within_step
        && System::new(graph, definition, Usage { parameters: &parameters, ..usage }).is_ok_and(|system| {
            let odes = Odes::of(graph, &system);
            solvers::have_fixed_coefficients(graph, &odes)
        })
}

/// The statements of the update that are run after the first substep, and those after the step. Each neuron has substeps of
/// its own, so shared variables wait for the end of the step if that moment matters to them.
fn update_in_parts(graph: &mut Graph, system: &System, definition: &Definition) -> [Statements; 2] {
    if !definition.input_within_step {
        return [Vec::new(), system.update.clone()];
    }
    let (shared, own): (Statements, _) =
        system.update.iter().partition(|it| system.variables[it.0].is_shared);
    let moves = |nth: usize| system.variables[nth].derivative.is_some();
    let slopes = system.variables.iter().filter(|it| it.is_shared).filter_map(|it| it.derivative);
    let matters = |&(variable, value): &(usize, Id)| {
        moves(variable)
            || graph.reads(value, |slot| slot == Slot::Time || matches!(slot, Slot::State(nth) if moves(nth)))
            || slopes.clone().any(|slope| graph.reads(slope, |slot| slot == Slot::State(variable)))
    };
    if shared.iter().any(matters) {
        return [own, shared];
    }
    [system.update.clone(), Vec::new()]
}

fn any_nonzero(graph: &mut Graph, values: &[Id]) -> Id {
    values.iter().fold(graph.constant(0.0), |any, &value| graph.select(value, 1.0, any))
}

/// A neuron whose differential equations have taken the whole step at once.
fn solved<'a>(
    graph: &'a mut Graph,
    system: &'a System,
    odes: &Odes,
    method: SolverMethod,
) -> Result<SymbolicNeuron<'a>> {
    let values = solvers::whole_step(graph, odes, method)?;
    let mut neuron = SymbolicNeuron::new(graph, system);
    neuron.previous = neuron.values.clone();
    for (ode, value) in odes.equations.iter().zip(neuron.evaluate(&values)) {
        neuron.values[ode.variable] = value;
    }
    Ok(neuron)
}

/// What one substep of the adaptive method leaves for the next.
struct SubstepLocals {
    /// How much of the step is done, in ms.
    elapsed: Slot,
    tries: Slot,
    spikes: Slot,
    /// The number of the first [`Slot::Local`] after these.
    first_unused: usize,
}

impl SubstepLocals {
    /// They come after the locals that stand for `not_refractory` and the previous values.
    fn after(system: &System) -> Self {
        let [elapsed, tries, spikes] = [1, 2, 3].map(|nth| Slot::Local(system.variables.len() + nth));
        Self { elapsed, tries, spikes, first_unused: system.variables.len() + 4 }
    }

    fn at_start(&self, graph: &mut Graph) -> SlotUpdates {
        let values = [(self.elapsed, 0.0), (self.tries, 0.0), (self.spikes, 0.0), (Slot::Unfinished, 1.0)];
        values.map(|(slot, value)| (slot, graph.constant(value))).into()
    }
}

/// One try at a substep, after which the neuron is reset if it has to and its `definition` says so.
fn adaptive_substep(
    graph: &mut Graph,
    system: &System,
    odes: &Odes,
    locals: &SubstepLocals,
    (tried, length_slot): (Attempt, Slot),
    definition: &Definition,
) -> SlotUpdates {
    let [elapsed, tries, spikes, length, is_unfinished] =
        [locals.elapsed, locals.tries, locals.spikes, length_slot, Slot::Unfinished]
            .map(|slot| graph.slot(slot));
    let mut neuron = SymbolicNeuron::new(graph, system);
    let [is_accepted, is_hopeless, reached, next_length] =
        [tried.is_accepted, tried.is_hopeless, tried.elapsed, tried.next_length]
            .map(|id| neuron.evaluate(&[id])[0]);
    let moves = neuron.graph.select(is_accepted, is_unfinished, 0.0);
    // A hopeless substep ends the run. Its values are kept, so that the error can say which variable is to blame.
    let takes_values = neuron.graph.select(is_hopeless, is_unfinished, moves);
    for (ode, value) in odes.equations.iter().zip(neuron.evaluate(&tried.values)) {
        neuron.values[ode.variable] = neuron.graph.select(takes_values, value, ode.value);
    }
    let new_elapsed = neuron.graph.select(moves, reached, elapsed);
    let mut new_spikes = spikes;
    if definition.reset_within_step {
        neuron.time = neuron.graph.add(neuron.time, new_elapsed);
        if definition.input_within_step {
            let (before, is_first) = (neuron.values.clone(), neuron.graph.select(elapsed, 0.0, moves));
            neuron.take_sums();
            let [within_step, _] = update_in_parts(neuron.graph, system, definition);
            neuron.run(&within_step);
            neuron.undo_unless(is_first, before);
        }
        let may_fire = neuron.may_fire();
        let may_fire = neuron.graph.multiply(moves, may_fire);
        let fires = neuron.fire(may_fire, true);
        new_spikes = neuron.graph.add(spikes, fires);
    }
    let mut substep = neuron.assignments();
    let one_more = graph.add(tries, 1.0);
    let new_tries = graph.select(is_hopeless, f64::from(MOST_SUBSTEPS), one_more);
    let (has_time, has_tries) =
        (graph.less(new_elapsed, system.dt_ms), graph.less(new_tries, f64::from(MOST_SUBSTEPS)));
    substep.extend([
        (length_slot, graph.select(is_unfinished, next_length, length)),
        (locals.elapsed, new_elapsed),
        (locals.tries, new_tries),
        (locals.spikes, new_spikes),
        (Slot::Unfinished, graph.multiply(has_time, has_tries)),
    ]);
    substep
}
