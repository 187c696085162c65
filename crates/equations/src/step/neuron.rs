//! The parts of a step that follow the differential equations.

use crate::codegen::SlotUpdates;
use crate::graph::{Graph, Id, Substitution};
use crate::machine::Slot;
use crate::system::{Refractory, Statements, System};

/// A refractory period of so many steps outlasts any run.
const MOST_REFRACTORY_STEPS: f64 = 1e15;

/// A `refractory.step` with this fraction says how many steps are left.
const COUNTS_STEPS_LEFT: f64 = 0.25;

/// The `refractory.step` that stands for a `refractory.steps_left`. Numerics 7 saved the latter where a parameter of 0 kept
/// a period from changing.
pub fn refractory_step_of(steps_left: f64) -> f64 {
    if steps_left > 0.0 { steps_left + COUNTS_STEPS_LEFT } else { 0.0 }
}

/// A neuron part of the way through a program, with its state as expressions of that at the program's beginning.
pub struct SymbolicNeuron<'a> {
    pub graph: &'a mut Graph,
    system: &'a System<'a>,
    pub values: Vec<Id>,
    /// Those at the beginning of the step.
    pub previous: Vec<Id>,
    /// How many more steps it is refractory for. Under [`Refractory::ForChanging`] it is the number of the coming step,
    /// counted from the last spike, and negative if it is not refractory in that.
    refractory_steps: Id,
    pub time: Id,
}

impl<'a> SymbolicNeuron<'a> {
    pub fn new(graph: &'a mut Graph, system: &'a System) -> Self {
        let (values, previous) =
            system.variables.iter().map(|variable| (variable.value, variable.previous)).unzip();
        let refractory_steps = match system.refractory {
            Some(_) => graph.slot(Slot::State(system.variables.len())),
            None => graph.constant(0.0),
        };
        Self { time: graph.slot(Slot::Time), graph, system, values, previous, refractory_steps }
    }

    pub fn not_refractory(&mut self) -> Id {
        match self.system.refractory {
            Some(Refractory::ForChanging(_)) => self.graph.less_or_equal(self.refractory_steps, 0.0),
            _ => self.graph.equal(self.refractory_steps, 0.0),
        }
    }

    /// What some expressions of the system come to at this point.
    pub fn evaluate(&mut self, expressions: &[Id]) -> Vec<Id> {
        let time = (self.graph.slot(Slot::Time), self.time);
        let mut now = Substitution::from([time, (self.system.not_refractory, self.not_refractory())]);
        for (at, variable) in self.system.variables.iter().enumerate() {
            now.extend([(variable.value, self.values[at]), (variable.previous, self.previous[at])]);
        }
        self.graph.substitute_all(expressions, &now)
    }

    /// Runs statements that leave a held variable alone while the neuron is refractory.
    pub fn run(&mut self, statements: &Statements) {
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

    /// Moves the clock to the end of the step, which is when input arrives.
    pub fn at_end_of_step(mut self) -> Self {
        self.time = self.graph.add(self.time, self.system.dt_ms);
        self
    }

    /// Takes all of a step's input, where each receptor can take the sum of its weights.
    pub fn take_sums(&mut self) {
        for (nth, receptor) in self.system.receptors.iter().enumerate() {
            let (before, sum) = (self.values.clone(), self.graph.slot(Slot::Weight(nth)));
            self.run(&receptor.statements);
            // A sum of 0 does nothing, unless its factor is infinite or NaN.
            let is_harmless = |&(_, value): &(usize, Id)| {
                let factor = self.graph.linear(value, sum).and_then(|(factor, _)| self.graph.value(factor));
                factor.is_some_and(f64::is_finite)
            };
            if !receptor.statements.iter().all(is_harmless) {
                self.undo_unless(sum, before);
            }
        }
    }

    /// The same for early input. A sum of 0 does not even change the sign of a variable that is 0, so it is as good as no input at all.
    pub fn take_early_sums(&mut self) {
        for (nth, receptor) in self.system.receptors.iter().enumerate() {
            let (before, sum) = (self.values.clone(), self.graph.slot(Slot::Weight(nth)));
            self.run(&receptor.early_statements);
            self.undo_unless(sum, before);
        }
    }

    /// Takes one spike at a receptor that needs them one by one, and the whole sum at another. A receptor waits until
    /// those before it are done. Gives what is left of each [`Slot::Weight`].
    ///
    /// The engine draws the numbers of a spike, and looks up its weight, only between such rounds. So a receptor that needs those
    /// waits too, if this `is_ahead` of them.
    pub fn take_some_input(&mut self, is_early: bool, is_ahead: bool) -> Vec<Id> {
        let (mut left, mut is_its_turn) = (Vec::new(), self.graph.constant(1.0));
        for (nth, receptor) in self.system.receptors.iter().enumerate() {
            let sum = self.graph.slot(Slot::Weight(nth));
            let (mut statements, mut rest) =
                (receptor.statements_for(is_early).clone(), self.graph.constant(0.0));
            if receptor.is_per_spike {
                let weight = self.graph.slot(Slot::SpikeWeight(nth));
                let one_spike = Substitution::from([(sum, weight)]);
                statements
                    .iter_mut()
                    .for_each(|(_, value)| *value = self.graph.substitute(*value, &one_spike));
                rest = if receptor.is_ordered {
                    self.graph.subtract(sum, 1.0)
                } else {
                    // The sum was made in fixed point, so it is only close to a multiple of the weight.
                    let spikes = self.graph.divide(sum, weight);
                    let spikes = self.graph.round(spikes);
                    let others = self.graph.subtract(spikes, 1.0);
                    let others = self.graph.max(others, 0.0);
                    self.graph.multiply(others, weight)
                };
            }
            let is_of_spike = |slot| matches!(slot, Slot::SpikeWeight(_) | Slot::SpikeUniform(_));
            let waits = is_ahead && statements.iter().any(|it| self.graph.reads(it.1, is_of_spike));
            let acts = if waits { self.graph.constant(0.0) } else { self.graph.multiply(is_its_turn, sum) };
            let before = self.values.clone();
            self.run(&statements);
            self.undo_unless(acts, before);
            let rest = self.graph.select(acts, rest, sum);
            is_its_turn = self.graph.select(rest, 0.0, is_its_turn);
            left.push(rest);
        }
        left
    }

    pub fn undo_unless(&mut self, condition: Id, before: Vec<Id>) {
        for (value, before) in self.values.iter_mut().zip(before) {
            *value = self.graph.select(condition, *value, before);
        }
    }

    /// All that follows the update. Gives the number of spikes, which the substeps may have `counted`.
    pub fn finish_step(&mut self, counted: Option<Id>) -> Id {
        let may_fire = self.may_fire();
        if let Some(Refractory::For(_)) = self.system.refractory {
            let fewer = self.graph.subtract(self.refractory_steps, 1.0);
            self.refractory_steps = self.graph.max(fewer, 0.0);
        }
        // The input comes after the substeps, and may pass the threshold by itself.
        let counted = counted.unwrap_or_else(|| self.graph.constant(0.0));
        let may_fire = self.graph.select(counted, 0.0, may_fire);
        let fires = self.fire(may_fire, false);
        match self.system.refractory {
            Some(Refractory::While(condition)) => {
                let stays = self.evaluate(&[condition])[0];
                self.refractory_steps = self.graph.select(self.refractory_steps, stays, 0.0);
            }
            Some(Refractory::ForChanging(ms)) => self.count_step(ms),
            _ => {}
        }
        self.graph.add(counted, fires)
    }

    /// Compares the steps since the last spike, if there was one, with the period as it is now.
    fn count_step(&mut self, period_ms: Id) {
        let (count, period) = (self.graph.abs(self.refractory_steps), self.steps_of(period_ms, false));
        let whole = self.graph.floor(count);
        let (fraction, not_left) = (self.graph.subtract(count, whole), self.graph.subtract(period, whole));
        let (counts_left, not_left) =
            (self.graph.equal(fraction, COUNTS_STEPS_LEFT), self.graph.add(not_left, 1.0));
        let not_left = self.graph.max(not_left, 0.0);
        let done = self.graph.if_else(counts_left, not_left, whole);
        let coming = self.graph.add(done, 1.0);
        let (stays, over) = (self.graph.less_or_equal(coming, period), self.graph.negate(coming));
        let count = self.graph.if_else(stays, coming, over);
        self.refractory_steps = self.graph.select(self.refractory_steps, count, 0.0);
    }

    pub fn may_fire(&mut self) -> Id {
        if self.system.fires_while_refractory { self.graph.constant(1.0) } else { self.not_refractory() }
    }

    /// Tests the threshold if the neuron `may_fire`, and resets it if it does. Gives whether it does, or NaN if the
    /// threshold is NaN.
    pub fn fire(&mut self, may_fire: Id, is_within_step: bool) -> Id {
        let is_above = self.evaluate(&[self.system.threshold])[0];
        // Without a reset a neuron stays above its threshold for a while. With one, that simpler condition is just as rare.
        let is_above = if self.system.reset.is_empty() { is_above } else { self.graph.seldom(is_above) };
        let fires = self.graph.select(may_fire, is_above, 0.0);
        let fires = self.graph.seldom(fires);

        let before = self.values.clone();
        for &(variable, value) in &self.system.reset {
            self.values[variable] = self.evaluate(&[value])[0];
        }
        let steps = match self.system.refractory {
            Some(Refractory::For(ms)) => self.steps_of(ms, is_within_step),
            // Less than a step is done, but 0 would mean that it has never fired.
            Some(Refractory::ForChanging(ms)) => {
                let has_period = self.steps_of(ms, false);
                self.graph.select(has_period, 0.5, -0.5)
            }
            Some(Refractory::While(_)) => self.graph.constant(1.0),
            None => self.refractory_steps,
        };
        self.refractory_steps = self.graph.select(fires, steps, self.refractory_steps);
        self.undo_unless(fires, before);
        fires
    }

    /// A refractory period in whole steps, rounded up. One that begins within a step also covers the rest of that.
    fn steps_of(&mut self, ms: Id, is_within_step: bool) -> Id {
        let ms = self.evaluate(&[ms])[0];
        // A time that is on the grid may be a hair above it after the division.
        let steps = self.graph.multiply_add(ms, 1.0 / self.system.dt_ms, -1e-6);
        let steps = self.graph.min(steps, MOST_REFRACTORY_STEPS);
        let steps = self.graph.ceil(steps);
        let (has_any, all) = (self.graph.less(0.0, steps), self.graph.add(steps, f64::from(is_within_step)));
        self.graph.if_else(has_any, all, 0.0)
    }

    pub fn assignments(&self) -> SlotUpdates {
        let state = self.values.iter().copied().chain(self.system.refractory.map(|_| self.refractory_steps));
        state.enumerate().map(|(nth, value)| (Slot::State(nth), value)).collect()
    }

    /// The assignments with a `result`, which becomes NaN if any part of the state is infinite or NaN.
    pub fn with_result(self, result: Id) -> SlotUpdates {
        let total = self.graph.sum(self.values.iter().copied().chain([self.refractory_steps]));
        let zero_or_nan = self.graph.subtract(total, total);
        let result = self.graph.add(result, zero_or_nan);
        [self.assignments(), vec![(Slot::Result, result)]].concat()
    }
}
