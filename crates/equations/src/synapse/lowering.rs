//! From a synapse's statements to routines.

use std::collections::BTreeSet;

use super::between::{self, Elapsed};
use super::{OF_TARGET, addition_to_target};
use crate::codegen::{self, SlotUpdates};
use crate::error::{DefinitionPart, Result, TextLocation};
use crate::graph::{GraphNode, Id, Substitution};
use crate::machine::{Operation, Routine, Slot};
use crate::syntax::{self, ExpressionKind};
use crate::system::{Scope, StateVariable};

/// Where a variable is kept.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Holder {
    Synapse,
    Source,
    Target,
}

/// What one pass makes of the variables that it finds.
#[derive(Clone)]
pub struct PassEffect<'a> {
    pub origin: TextLocation<'a>,
    /// The new value of each variable.
    pub values: Vec<Id>,
    /// The [`Slot::Sum`]s that the targets read afterwards.
    pub summed: Vec<Id>,
}

/// The effects of all passes of a model.
#[derive(Clone, Default)]
pub struct PassEffects<'a> {
    pub step: Option<PassEffect<'a>>,
    pub periodic: Vec<PassEffect<'a>>,
}

pub struct Lowering<'a, 'b> {
    pub scope: Scope<'a, 'b>,
    pub variables: Vec<StateVariable<'a>>,
    /// Where each of them is kept, and whether a synapse has a clock.
    pub holders: Vec<Holder>,
    pub has_clock: bool,
    /// Which of them is `w`, and its bounds.
    pub weight: usize,
    pub bounds: [Option<f64>; 2],
    pub is_learning: bool,
    /// The variables of which each synapse is given its own value at time 0. The statements for that time leave those alone.
    pub initialised: &'a [&'a str],
    /// From this item on, the scope's parameters are the variables of the target.
    pub first_item: usize,
    /// From this one on, they are those of the source.
    pub first_of_source: usize,
    pub dt_ms: f64,
    /// What it does on a clock.
    pub passes: PassEffects<'a>,
}

impl<'a> Lowering<'a, '_> {
    /// The variables just before an event, if the synapse `is_learning` since its last one or is not.
    pub fn advanced(&mut self, is_learning: bool) -> Result<Vec<Id>> {
        let (steps, first_item) = (self.elapsed_steps(), self.first_item);
        let elapsed = Elapsed { ms: self.scope.graph.multiply(steps, self.dt_ms), dt_ms: self.dt_ms };
        let is_of_target = |slot| matches!(slot, Slot::Parameter(item) if item >= first_item);
        let slope = self.variables[self.weight].derivative;
        self.variables[self.weight].derivative = slope.filter(|_| is_learning);
        let solved = between::solve(self.scope.graph, &self.variables, elapsed, is_of_target);
        self.variables[self.weight].derivative = slope;
        let solved = solved?;
        let mut values = solved.values.clone();
        if is_learning && slope.is_some() {
            values[self.weight] = self.bounded(values[self.weight]);
            if self.bounds.contains(&None) {
                // A weight that may have overflowed stays infinite. Or else only a commit at that very time would find it.
                let (graph, weight) = (&mut *self.scope.graph, values[self.weight]);
                let reach = solved.reach(graph, &self.variables[self.weight], elapsed.ms);
                let [is_safe, is_finite] = [reach, weight].map(|it| graph.is_finite(it));
                let overflowed = graph.select(is_finite, f64::INFINITY, weight);
                values[self.weight] = graph.select(is_safe, weight, overflowed);
            }
        }
        Ok(values)
    }

    /// The variables as an event of the `firing` side finds them, given the `advanced` ones that follow from the synapse's clock.
    /// A neuron has advanced its own variables to its event already. Those of the other neuron follow from the steps since its last one.
    pub fn found_by(&mut self, firing: Holder, advanced: &[Id]) -> Vec<Id> {
        let (own, count) = (self.elapsed_steps(), self.variables.len());
        let graph = &mut *self.scope.graph;
        let [of_source, of_target] = [1, 2].map(|nth| graph.slot(Slot::State(count + nth)));
        let found = (0..count).map(|nth| match self.holders[nth] {
            Holder::Synapse => advanced[nth],
            holder if holder == firing => self.variables[nth].value,
            holder => {
                let steps = if holder == Holder::Source { of_source } else { of_target };
                graph.substitute(advanced[nth], &[(own, steps)].into_iter().collect())
            }
        });
        found.collect()
    }

    /// Gives the variables of a `holder` their `values`.
    pub fn held_by(&self, holder: Holder, values: &[Id]) -> SlotUpdates {
        let held = (0..values.len()).filter(|&nth| self.holders[nth] == holder);
        held.map(|nth| (Slot::State(nth), values[nth])).collect()
    }

    /// The `advanced` variables as they are shown. An infinite slope gives no number in the very step of the last event, so
    /// they are then as that has left them. A variable that is not valid in one step thus stays so until the next event.
    pub fn shown(&mut self, advanced: &[Id]) -> Vec<Id> {
        let steps = self.elapsed_steps();
        let graph = &mut *self.scope.graph;
        let is_later = graph.less(0.0, steps);
        let shown = self.variables.iter().zip(advanced).map(|(variable, &value)| {
            let is_finite = graph.is_finite(value);
            let at_once = graph.select(is_finite, value, variable.value);
            graph.select(is_later, value, at_once)
        });
        shown.collect()
    }

    /// Whether the derivative of another variable reads `w`.
    pub fn is_weight_followed(&self) -> bool {
        let others = self.variables.iter().enumerate().filter(|&(nth, _)| nth != self.weight);
        let mut slopes = others.filter_map(|(_, it)| it.derivative);
        slopes.any(|slope| self.scope.graph.reads(slope, |slot| slot == Slot::State(self.weight)))
    }

    /// Whether the `nth` variable is [`initialised`](Self::initialised).
    pub fn is_initialised(&self, nth: usize) -> bool {
        self.initialised.contains(&&*self.variables[nth].name)
    }

    fn elapsed_steps(&mut self) -> Id {
        let graph = &mut *self.scope.graph;
        let [now, last] = [Slot::EventStep, Slot::State(self.variables.len())].map(|slot| {
            let step = graph.slot(slot);
            graph.floor(step)
        });
        graph.subtract(now, last)
    }

    /// The variables after the statements at an `origin`, if they have these `values` before, and what those pass on.
    /// It notes the variable of the target that they `add_to`.
    pub fn statements(
        &mut self,
        origin: TextLocation<'a>,
        mut values: Vec<Id>,
        add_to: &mut Option<String>,
    ) -> Result<(Vec<Id>, Option<Id>)> {
        let mut passed = None;
        for statement in syntax::statements(origin)? {
            let (here, name) = (origin.at(statement.line), statement.target.name);
            let is_foreign = name.ends_with(OF_TARGET) && self.variables.iter().all(|it| it.name != name);
            if name != "weight" && !is_foreign {
                let lowered = self.scope.statements(origin, std::slice::from_ref(&statement), None);
                let lowered = lowered.map_err(|mut error| {
                    if error.problem == format!("unknown variable {name:?}") {
                        error.fix += &format!(
                            " (no variable is temporary, and one of the target would be {name}{OF_TARGET})"
                        );
                    }
                    error
                });
                for (variable, value) in lowered? {
                    let value = self.given(&values, value);
                    values[variable] = match origin.part {
                        DefinitionPart::Field("initial") if self.is_initialised(variable) => continue,
                        _ if variable != self.weight => value,
                        DefinitionPart::Field("initial") => {
                            return here
                                .refuse("w begins with the weight of the projection", "give it there");
                        }
                        _ if self.is_learning => self.bounded(value),
                        _ => values[variable],
                    };
                }
                continue;
            }
            if origin.part != DefinitionPart::Field("on_pre") || passed.is_some() {
                let problem = "a synapse passes on one weight, and only when its source fires";
                let fix = "keep one such statement, in on_pre; a receptor can add it to several variables, as in \"g += weight; v += weight/2\"";
                return here.refuse(problem, fix);
            }
            let Some(term) =
                (if is_foreign { addition_to_target(&statement) } else { Some(&statement.value) })
            else {
                let problem = "the inputs of a neuron are summed, so a synapse can only add to its target";
                return here.refuse(problem, format!("write it as in \"{name} += w\""));
            };
            let mut value = self.scope.lower(origin, term, None)?.id;
            if is_foreign && matches!(statement.value.form, ExpressionKind::Call("-", _)) {
                value = self.scope.graph.negate(value);
            }
            (passed, *add_to) =
                (Some(self.given(&values, value)), name.strip_suffix(OF_TARGET).map(str::to_owned));
        }
        Ok((values, passed))
    }

    /// The routine for the statements at an `origin`, which set some of the variables of the target with these `names`.
    pub fn update_of_target(&mut self, origin: TextLocation<'a>, names: &[&str]) -> Result<Option<Routine>> {
        let first_item = self.first_item;
        let before = Vec::from_iter(
            (0..names.len()).map(|nth| self.scope.graph.slot(Slot::Parameter(first_item + nth))),
        );
        let mut values = before.clone();
        for statement in syntax::statements(origin)? {
            let (here, value) =
                (origin.at(statement.line), self.scope.lower(origin, &statement.value, None)?.id);
            let Some(nth) = names.iter().position(|&name| name == statement.target.name) else {
                return here.refuse(
                    "this is run for a target, and not for a synapse",
                    format!("set a new name that ends with {OF_TARGET}"),
                );
            };
            let is_known = |slot| {
                matches!(slot, Slot::Time | Slot::StepStart)
                    || matches!(slot, Slot::Parameter(item) if item >= first_item)
            };
            if self.scope.graph.reads(value, |slot| !is_known(slot)) {
                return here.refuse(
                    "this is not the same for all synapses of a target",
                    "use only its variables, and parameters that are not drawn",
                );
            }
            values[nth] = self
                .scope
                .graph
                .substitute(value, &before.iter().copied().zip(values.iter().copied()).collect());
        }
        (values != before)
            .then(|| self.routine(origin, (0..).map(Slot::OfTarget).zip(values).collect()))
            .transpose()
    }

    /// An event that finds the variables as they are `before`. It leaves those of the synapse as they are `after`, and sets the clock.
    pub fn event(&mut self, before: &[Id], after: &[Id]) -> SlotUpdates {
        let mut now = self.scope.graph.slot(Slot::EventStep);
        if self.passes.step.is_some() {
            // The pass before a step may have shown the synapse an event of its target that is half a step later.
            let clock = self.scope.graph.slot(Slot::State(after.len()));
            now = self.scope.graph.max(now, clock);
        }
        let validity = self.validity(before, after).map(|it| (Slot::Validity, it));
        let clock = self.has_clock.then_some((Slot::State(after.len()), now));
        self.held_by(Holder::Synapse, after).into_iter().chain(clock).chain(validity).collect()
    }

    /// A number that is NaN just if a variable of the synapse is NaN or `w` is infinite, `before` an event or `after` it. Stored values have
    /// been checked already, so it is `None` if the event only keeps those or sets constants.
    pub fn validity(&mut self, before: &[Id], after: &[Id]) -> Option<Id> {
        use Operation::{Abs, Add, Divide, Max, Min, Multiply, Negate, Subtract};
        let (graph, mut checked) = (&mut *self.scope.graph, BTreeSet::new());
        let can_be_infinite = self.bounds.contains(&None);
        for (nth, variable) in
            self.variables.iter().enumerate().filter(|it| self.holders[it.0] == Holder::Synapse)
        {
            for value in [before[nth], after[nth]].into_iter().filter(|&it| it != variable.value) {
                checked.insert(if nth == self.weight && can_be_infinite {
                    graph.subtract(value, value)
                } else {
                    value
                });
            }
        }
        checked.retain(|&id| graph.value(id).is_none_or(f64::is_nan));
        // These operations pass a NaN on, so their operands need no check of their own.
        let mut implied = BTreeSet::new();
        for id in graph.reachable(checked.iter().copied()).into_iter().rev() {
            if let GraphNode::Apply(Abs | Add | Divide | Max | Min | Multiply | Negate | Subtract, operands) =
                graph.node(id)
                && (checked.contains(&id) || implied.contains(&id))
            {
                implied.extend(operands);
            }
        }
        // Infinities of opposite signs would add up to NaN.
        let sizes = Vec::from_iter(checked.difference(&implied).map(|&id| graph.abs(id)));
        (!sizes.is_empty()).then(|| graph.sum(sizes))
    }

    /// The routine that makes some `updates`, which come from the text at an `origin`.
    pub fn routine(&mut self, origin: TextLocation, updates: SlotUpdates) -> Result<Routine> {
        let (graph, (slots, values)): (_, (Vec<_>, Vec<_>)) =
            (&mut *self.scope.graph, updates.into_iter().unzip());
        let DefinitionPart::Field(part) = origin.part else { unreachable!("a synapse has only fields") };
        let step = graph.slot(Slot::EventStep);
        let step = graph.floor(step);
        let time = graph.multiply(step, if part == "initial" { 0.0 } else { self.dt_ms });
        let mut substitution = Substitution::new();
        for id in graph.reachable(values.iter().copied()) {
            let GraphNode::Slot(slot) = *graph.node(id) else { continue };
            match slot {
                Slot::Time | Slot::StepStart => _ = substitution.insert(id, time),
                Slot::Parameter(item) if item < self.first_item => {}
                Slot::Parameter(item) if item >= self.first_of_source => {
                    if part != "on_pre" {
                        let fix = "read it in on_pre or in update, and keep it in a variable";
                        return origin.refuse(format!("{part} cannot read a variable of the source"), fix);
                    }
                    substitution.insert(id, graph.slot(Slot::OfSource(item - self.first_of_source)));
                }
                Slot::Parameter(item)
                    if matches!(part, "on_pre" | "on_post" | "post_update" | "post_event") =>
                {
                    substitution.insert(id, graph.slot(Slot::OfTarget(item - self.first_item)));
                }
                Slot::Parameter(_) => {
                    let fix = "read it in on_pre or on_post, and keep it in a variable";
                    return origin.refuse(format!("{part} cannot read a variable of the target"), fix);
                }
                Slot::State(_) | Slot::EventStep => {}
                Slot::Uniform(_) if part == "on_pre" => {}
                Slot::Sum(_) => {
                    let fix = "take it in periodic statements, and keep it in a variable";
                    return origin.refuse(format!("{part} cannot use a sum over the target's synapses"), fix);
                }
                Slot::Local(_) => {
                    let fix = "remove previous() and (constant over dt)";
                    return origin.refuse("a synapse changes at events, and takes no steps", fix);
                }
                _ => {
                    let fix =
                        "draw them in on_pre or in periodic statements, or draw a parameter for each synapse";
                    return origin.refuse(format!("{part} cannot draw random numbers"), fix);
                }
            }
        }
        let mut values = graph.substitute_all(&values, &substitution);
        // A trace that a neuron holds is rounded otherwise than in the full form, so these last bits need not be kept either.
        if self
            .variables
            .iter()
            .zip(&self.holders)
            .any(|(it, &holder)| holder != Holder::Synapse && it.derivative.is_some())
        {
            values = graph.with_fused_functions(&values);
            values = graph.with_fused_powers(&values);
        }
        let changes = slots
            .into_iter()
            .zip(values)
            .filter(|&(slot, value)| *graph.node(value) != GraphNode::Slot(slot));
        Ok(codegen::routine(graph, &[changes.collect()]))
    }

    /// What a `value` is if the variables have these `values`.
    fn given(&mut self, values: &[Id], value: Id) -> Id {
        let now = self.variables.iter().map(|it| it.value).zip(values.iter().copied()).collect();
        self.scope.graph.substitute(value, &now)
    }

    pub fn bounded(&mut self, weight: Id) -> Id {
        let raised = self.bounds[0].map_or(weight, |least| self.scope.graph.max(weight, least));
        self.bounds[1].map_or(raised, |greatest| self.scope.graph.min(raised, greatest))
    }
}
