//! From a synapse's statements to routines.

use super::{OF_TARGET, addition_to_target, between};
use crate::codegen::{self, SlotUpdates};
use crate::error::{DefinitionPart, Result, TextLocation};
use crate::graph::{GraphNode, Id, Substitution};
use crate::machine::{Routine, Slot};
use crate::syntax::{self, ExpressionKind};
use crate::system::{Scope, StateVariable};

pub struct Lowering<'a, 'b> {
    pub scope: Scope<'a, 'b>,
    pub variables: Vec<StateVariable<'a>>,
    /// Which of them is `w`, and its bounds.
    pub weight: usize,
    pub bounds: [Option<f64>; 2],
    pub is_learning: bool,
    /// From this item on, the scope's parameters are the variables of the target.
    pub first_item: usize,
    pub dt_ms: f64,
}

impl<'a> Lowering<'a, '_> {
    /// The variables just before an event, and what they would be with learning and without bounds.
    pub fn advanced(&mut self) -> Result<[Vec<Id>; 2]> {
        let (graph, first_item) = (&mut *self.scope.graph, self.first_item);
        let [now, last] = [Slot::EventStep, Slot::State(self.variables.len())].map(|slot| {
            let step = graph.slot(slot);
            graph.floor(step)
        });
        let steps = graph.subtract(now, last);
        let elapsed_ms = graph.multiply(steps, self.dt_ms);
        let is_of_target = |slot| matches!(slot, Slot::Parameter(item) if item >= first_item);
        let free = between::solve(graph, &self.variables, elapsed_ms, is_of_target)?;
        let mut values = free.clone();
        if !self.is_learning
            && let Some(slope) = self.variables[self.weight].derivative.take()
        {
            let mut others = self.variables.iter().filter_map(|it| it.derivative);
            if others.any(|other| graph.reads(other, |slot| slot == Slot::State(self.weight))) {
                graph.would_relax = true;
                values = between::solve(graph, &self.variables, elapsed_ms, is_of_target)?;
            }
            self.variables[self.weight].derivative = Some(slope);
        }
        values[self.weight] = if self.is_learning && self.variables[self.weight].derivative.is_some() {
            self.bounded(free[self.weight])
        } else {
            self.variables[self.weight].value
        };
        Ok([values, free])
    }

    /// The weight from which one with this `slope` would have drifted to `w`, if from `w` it comes to `drifted`.
    pub fn before_drift(&mut self, slope: Id, drifted: Id) -> Id {
        /// If less is left of a weight, the one that it came from would be out of range.
        const LEAST_LEFT: f64 = 1e-280;
        let (graph, w) = (&mut *self.scope.graph, self.variables[self.weight].value);
        if !graph.reachable([slope]).contains(&w) {
            let gain = graph.subtract(drifted, w);
            return graph.subtract(w, gain);
        }
        graph.would_relax = true;
        let (left, added) = graph.linear(drifted, w).expect("a solution is linear in its start");
        let (own, left) = (graph.subtract(w, added), graph.max(left, LEAST_LEFT));
        graph.divide_roughly(own, left)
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
                        error.fix += &format!(" (the target's is {name}{OF_TARGET})");
                    }
                    error
                });
                for (variable, value) in lowered? {
                    let value = self.given(&values, value);
                    values[variable] = match origin.part {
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
                return here.refuse(problem, "keep one such statement, in on_pre");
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

    /// Gives the variables these `values`, and sets the clock.
    pub fn updates(&mut self, values: &[Id]) -> SlotUpdates {
        let now = self.scope.graph.slot(Slot::EventStep);
        (0..).map(Slot::State).zip(values.iter().copied().chain([now])).collect()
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
                Slot::Local(_) => {
                    let fix = "remove previous() and (constant over dt)";
                    return origin.refuse("a synapse changes at events, and takes no steps", fix);
                }
                _ => {
                    let fix = "draw a parameter for each synapse, or use bernoulli_synapse";
                    return origin.refuse("a synapse cannot draw random numbers", fix);
                }
            }
        }
        let values = graph.substitute_all(&values, &substitution);
        // An event has a slot for each variable, since a synapse's values are quicker to move together than to pick out.
        let is_event = slots.contains(&Slot::State(self.variables.len()));
        let changes = slots
            .into_iter()
            .zip(values)
            .filter(|&(slot, value)| is_event || *graph.node(value) != GraphNode::Slot(slot));
        Ok(codegen::routine(graph, &[changes.collect()]))
    }

    /// What a `value` is if the variables have these `values`.
    fn given(&mut self, values: &[Id], value: Id) -> Id {
        let now = self.variables.iter().map(|it| it.value).zip(values.iter().copied()).collect();
        self.scope.graph.substitute(value, &now)
    }

    fn bounded(&mut self, weight: Id) -> Id {
        let raised = self.bounds[0].map_or(weight, |least| self.scope.graph.max(weight, least));
        self.bounds[1].map_or(raised, |greatest| self.scope.graph.min(raised, greatest))
    }
}
