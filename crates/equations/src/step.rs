//! One step of a neuron, in NEST's order: solve the equations, add the input, run the update, test the threshold.

use serde::{Deserialize, Serialize};

use crate::codegen::Assignments;
use crate::definition::{Definition, Method};
use crate::error::{Origin, Result};
use crate::graph::{Graph, Id, Substitution};
use crate::machine::{Program, Routine, Slot};
use crate::solvers::{self, Odes};
use crate::system::{Refractory, Statements, System};

/// A neuron that needs more tries than this in one step is given up.
pub const MOST_SUBSTEPS: u32 = 10_000;

/// How a neuron takes a step: [`begin`](Self::begin), then [`substep`](Self::substep) until it is no longer
/// [`Slot::Unfinished`], then [`end`](Self::end). Further substeps do nothing to a neuron that has finished.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StepRoutine(pub Routine);

impl StepRoutine {
    /// The program that comes first.
    pub fn begin(&self) -> &Program {
        &self.0.programs[0]
    }

    /// The program to repeat, and the register of [`Slot::Unfinished`]. Only the adaptive method has one.
    pub fn substep(&self) -> Option<(&Program, usize)> {
        Some((&self.0.programs[1], self.0.register_of(Slot::Unfinished)?))
    }

    /// The program that comes last. It leaves a [`Slot::Result`] for [`Outcome::of`], which is 0 if nothing happened.
    pub fn end(&self) -> &Program {
        &self.0.programs[2]
    }
}

/// What came of a neuron's step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// Nothing special.
    Silent,
    /// It fired once.
    Fired,
    /// It fired more than once.
    FiredAgain,
    /// A variable is infinite or NaN.
    NotFinite,
    /// [`MOST_SUBSTEPS`] did not bring it to the end of the step.
    TooStiff,
}

impl Outcome {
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

/// The three programs of a [`StepRoutine`], and the initial values of the state that follows the model's variables.
pub fn programs(
    graph: &mut Graph,
    system: &System,
    definition: &Definition,
) -> Result<([Assignments; 3], Vec<f64>)> {
    let odes = Odes::of(system);
    let is_adaptive = definition.method == Method::Rkf45 && !odes.equations.is_empty();
    if definition.reset_within_step && !is_adaptive {
        let fix = "remove this, or solve differential equations with the method rkf45";
        return Origin::field("reset_within_step", "").refuse("there are no substeps to reset in", fix);
    }
    let mut hidden = Vec::from_iter(system.refractory.map(|_| 0.0));
    if is_adaptive {
        let substep_length = Slot::State(system.variables.len() + hidden.len());
        hidden.push(system.dt_ms);
        return Ok((adaptive(graph, system, &odes, substep_length, definition.reset_within_step), hidden));
    }

    let solved = match definition.method {
        Method::Exact => solvers::exact(graph, &odes)?,
        Method::ExponentialEuler => solvers::exponential_euler(graph, &odes)?,
        Method::Rk4 => solvers::RK4.step(graph, &odes),
        Method::Euler | Method::Rkf45 => solvers::EULER.step(graph, &odes),
    };
    let mut neuron = Neuron::new(graph, system);
    neuron.previous = neuron.values.clone();
    for (ode, value) in odes.equations.iter().zip(neuron.evaluate(&solved)) {
        neuron.values[ode.variable] = value;
    }
    let spikes = neuron.finish_step(None);
    Ok(([Vec::new(), Vec::new(), neuron.with_result(spikes)], hidden))
}

fn adaptive(
    graph: &mut Graph,
    system: &System,
    odes: &Odes,
    length_slot: Slot,
    resets: bool,
) -> [Assignments; 3] {
    // These come after the locals that stand for `not_refractory` and the previous values.
    let locals = [1, 2, 3].map(|nth| Slot::Local(system.variables.len() + nth));
    let [elapsed_slot, tries_slot, spikes_slot] = locals;
    let [elapsed, tries, spikes] = locals.map(|slot| graph.slot(slot));
    let [length, is_unfinished] = [length_slot, Slot::Unfinished].map(|slot| graph.slot(slot));

    let tried = solvers::attempt(graph, odes, [system.tolerance, system.slope_tolerance], elapsed, length);
    let solvers::Attempt { is_accepted, elapsed: reached, next_length, values } = tried;
    let mut neuron = Neuron::new(graph, system);
    let tried = neuron.evaluate(&[&[is_accepted, reached, next_length], &values[..]].concat());
    let moves = neuron.graph.multiply(is_unfinished, tried[0]);
    for (ode, &value) in odes.equations.iter().zip(&tried[3..]) {
        neuron.values[ode.variable] = neuron.graph.select(moves, value, ode.value);
    }
    let new_elapsed = neuron.graph.select(moves, tried[1], elapsed);
    let mut new_spikes = spikes;
    if resets {
        neuron.time = neuron.graph.add(neuron.time, new_elapsed);
        let may_fire = neuron.not_refractory();
        let may_fire = neuron.graph.multiply(moves, may_fire);
        let fires = neuron.fire(may_fire, true);
        new_spikes = neuron.graph.add(spikes, fires);
    }
    let mut substep = neuron.assignments();
    let new_tries = graph.add(tries, 1.0);
    let (has_time, has_tries) =
        (graph.less(new_elapsed, system.dt_ms), graph.less(new_tries, f64::from(MOST_SUBSTEPS)));
    substep.extend([
        (length_slot, graph.select(is_unfinished, tried[2], length)),
        (elapsed_slot, new_elapsed),
        (tries_slot, new_tries),
        (spikes_slot, new_spikes),
        (Slot::Unfinished, graph.multiply(has_time, has_tries)),
    ]);

    let mut neuron = Neuron::new(graph, system);
    let spikes = neuron.finish_step(resets.then_some(spikes));
    let was_given_up = neuron.graph.less(elapsed, system.dt_ms);
    let result = neuron.graph.select(was_given_up, -1.0, spikes);
    let end = neuron.with_result(result);

    let mut begin = Vec::from(locals.map(|slot| (slot, graph.constant(0.0))));
    begin.push((Slot::Unfinished, graph.constant(1.0)));
    let read = graph.reachable(substep.iter().chain(&end).map(|&(_, value)| value));
    let remembered =
        system.variables.iter().enumerate().filter(|(_, variable)| read.contains(&variable.previous));
    begin.extend(remembered.map(|(nth, variable)| (Slot::Local(1 + nth), variable.value)));
    [begin, substep, end]
}

/// A neuron part of the way through a program, with its state as expressions of that at the program's beginning.
struct Neuron<'a> {
    graph: &'a mut Graph,
    system: &'a System<'a>,
    values: Vec<Id>,
    /// Those at the beginning of the step.
    previous: Vec<Id>,
    /// How many more steps it is refractory for.
    refractory_steps: Id,
    time: Id,
}

impl<'a> Neuron<'a> {
    fn new(graph: &'a mut Graph, system: &'a System) -> Self {
        let (values, previous) =
            system.variables.iter().map(|variable| (variable.value, variable.previous)).unzip();
        let refractory_steps = match system.refractory {
            Some(_) => graph.slot(Slot::State(system.variables.len())),
            None => graph.constant(0.0),
        };
        Self { time: graph.slot(Slot::Time), graph, system, values, previous, refractory_steps }
    }

    fn not_refractory(&mut self) -> Id {
        self.graph.equal(self.refractory_steps, 0.0)
    }

    /// What some expressions of the system come to at this point.
    fn evaluate(&mut self, expressions: &[Id]) -> Vec<Id> {
        let time = (self.graph.slot(Slot::Time), self.time);
        let mut now = Substitution::from([time, (self.system.not_refractory, self.not_refractory())]);
        for (at, variable) in self.system.variables.iter().enumerate() {
            now.extend([(variable.value, self.values[at]), (variable.previous, self.previous[at])]);
        }
        self.graph.substitute_all(expressions, &now)
    }

    /// Runs statements that leave a held variable alone while the neuron is refractory.
    fn run(&mut self, statements: &Statements) {
        for &(variable, value) in statements {
            let (old, new) = (self.values[variable], self.evaluate(&[value])[0]);
            let may_change = self.not_refractory();
            self.values[variable] = if self.system.variables[variable].is_held {
                self.graph.select(may_change, new, old)
            } else {
                new
            };
        }
    }

    /// All that follows the differential equations. Gives the number of spikes, which the substeps may have `counted`.
    fn finish_step(&mut self, counted: Option<Id>) -> Id {
        self.time = self.graph.add(self.time, self.system.dt_ms);
        self.system.receptors.iter().for_each(|(_, statements)| self.run(statements));
        self.run(&self.system.update);

        let may_fire = self.not_refractory();
        if let Some(Refractory::For(_)) = self.system.refractory {
            let fewer = self.graph.subtract(self.refractory_steps, 1.0);
            self.refractory_steps = self.graph.max(fewer, 0.0);
        }
        let spikes = counted.unwrap_or_else(|| self.fire(may_fire, false));
        if let Some(Refractory::While(condition)) = self.system.refractory {
            let stays = self.evaluate(&[condition])[0];
            self.refractory_steps = self.graph.multiply(self.refractory_steps, stays);
        }
        spikes
    }

    /// Tests the threshold if the neuron `may_fire`, and resets it if it does. Gives whether it does.
    fn fire(&mut self, may_fire: Id, is_within_step: bool) -> Id {
        let is_above = self.evaluate(&[self.system.threshold])[0];
        let fires = self.graph.multiply(may_fire, is_above);

        let before = self.values.clone();
        for &(variable, value) in &self.system.reset {
            self.values[variable] = self.evaluate(&[value])[0];
        }
        let steps = match self.system.refractory {
            Some(Refractory::For(ms)) => self.steps_of(ms, is_within_step),
            Some(Refractory::While(_)) => self.graph.constant(1.0),
            None => self.refractory_steps,
        };
        self.refractory_steps = self.graph.select(fires, steps, self.refractory_steps);
        for (value, before) in self.values.iter_mut().zip(before) {
            *value = self.graph.select(fires, *value, before);
        }
        fires
    }

    /// A refractory period in whole steps, rounded up. One that begins within a step also covers the rest of that.
    fn steps_of(&mut self, ms: Id, is_within_step: bool) -> Id {
        let ms = self.evaluate(&[ms])[0];
        // A time that is on the grid may be a hair above it after the division.
        let steps = self.graph.multiply_add(ms, 1.0 / self.system.dt_ms, -1e-6);
        let steps = self.graph.ceil(steps);
        let (has_any, all) = (self.graph.less(0.0, steps), self.graph.add(steps, f64::from(is_within_step)));
        self.graph.select(has_any, all, 0.0)
    }

    fn assignments(&self) -> Assignments {
        let state = self.values.iter().copied().chain(self.system.refractory.map(|_| self.refractory_steps));
        state.enumerate().map(|(nth, value)| (Slot::State(nth), value)).collect()
    }

    /// The assignments with a `result`, which becomes NaN if any variable is infinite or NaN.
    fn with_result(self, result: Id) -> Assignments {
        let total = self.graph.sum(self.values.iter().copied());
        let zero_or_nan = self.graph.subtract(total, total);
        let result = self.graph.add(result, zero_or_nan);
        [self.assignments(), vec![(Slot::Result, result)]].concat()
    }
}
