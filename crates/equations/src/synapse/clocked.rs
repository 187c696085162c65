//! What a synapse model does on a clock, as expressions: its clock-driven equations, its summed variables, its `update` and its
//! periodic statements. [`passes`](super::passes) turns those into routines.

use serde::{Deserialize, Serialize};

use super::lowering::{Lowering, PassEffect};
use super::{OF_TARGET, SynapseDefinition, between};
use crate::definition::SolverMethod;
use crate::error::{Result, TextLocation};
use crate::graph::{GraphNode, Id, Substitution};
use crate::machine::Slot;
use crate::solvers::{self, Ode, Odes};
use crate::syntax::{self, Equation};
use crate::system::TargetSum;

/// A variable of the target that gets the sum of a term over its synapses, before each step.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SummedVariable {
    /// Without its [suffix](OF_TARGET).
    pub name: String,
    /// The unit in which the term is held. It is empty for a pure number.
    pub unit: String,
}

impl SummedVariable {
    /// The name of the injected current. A sum adds to that, and replaces any other variable.
    pub const CURRENT: &str = "I_stim";
}

impl SynapseDefinition {
    /// Takes the equations that have to be integrated step by step out of a `model`, and gives it the effects of its passes.
    pub(super) fn lower_passes<'a>(
        &'a self,
        model: &mut Lowering<'a, '_>,
        equations: &[Equation<'a>],
    ) -> Result<Vec<SummedVariable>> {
        let origin = TextLocation::field("equations", &self.equations);
        let (mut summed, mut sums) = (Vec::new(), Vec::new());
        for equation in equations.iter().filter(|it| it.flags.summed) {
            let (here, name) = (origin.at(equation.line), equation.name);
            let Some(own_name) = name.name.strip_suffix(OF_TARGET).filter(|_| name.index.is_none()) else {
                let fix =
                    format!("name a variable of the target, as in \"g{OF_TARGET} = w*s : nS (summed)\"");
                return here.refuse("only a variable of the target can be summed", fix);
            };
            if let Some((place, _)) = self.names()?.into_iter().find(|it| it.1 == name.name) {
                let problem = format!("{} is summed, so the synapses cannot read it", name.name);
                return place.refuse(problem, "write sum(...) with its term");
            }
            let term = model.scope.name(here, name, None)?.id;
            let sum = model.scope.sum_over_target(TargetSum { term, is_first: false });
            sums.push(model.scope.graph.slot(Slot::Sum(sum)));
            summed.push(SummedVariable { name: own_name.to_owned(), unit: equation.unit.label.clone() });
        }

        let update = TextLocation::field("update", &self.update);
        let has_other_work = !summed.is_empty() || !syntax::statements(update)?.is_empty();
        let odes = self.take_stepped_equations(model, has_other_work)?;
        let start = Vec::from_iter(model.variables.iter().map(|it| it.value));
        if has_other_work || !odes.is_empty() {
            let stepped = model.stepped(odes, self.method)?;
            let values = model.pass_statements(update, stepped)?;
            model.passes.step = Some(PassEffect { origin, values, summed: sums });
        }
        for text in &self.periodic {
            let origin = TextLocation::field("periodic", text);
            let values = model.pass_statements(origin, start.clone())?;
            model.passes.periodic.push(PassEffect { origin, values, summed: Vec::new() });
        }
        Ok(summed)
    }

    /// The `(clock-driven)` equations stay with the events if those can solve them exactly, unless the synapses take steps anyway.
    fn take_stepped_equations<'a>(
        &self,
        model: &mut Lowering<'a, '_>,
        takes_steps: bool,
    ) -> Result<Vec<Ode<'a>>> {
        if model.variables.iter().all(|it| !it.is_clock_driven) {
            return match self.method {
                Some(_) => TextLocation::field("method", "").refuse(
                    "no equation is (clock-driven), so all are solved exactly",
                    "remove this, or give that flag to the equations that it is for",
                ),
                None => Ok(Vec::new()),
            };
        }
        let (graph, first_item) = (&*model.scope.graph, model.first_item);
        let slopes = model.variables.iter().filter_map(|it| it.derivative);
        let needs_steps = |slot| matches!(slot, Slot::Sum(_) | Slot::Local(_));
        if !takes_steps
            && self.method.is_none()
            && !slopes.into_iter().any(|slope| graph.reads(slope, needs_steps))
            && between::can_solve(
                graph,
                &model.variables,
                model.dt_ms,
                |slot| matches!(slot, Slot::Parameter(item) if item >= first_item),
            )
        {
            return Ok(Vec::new());
        }
        let flagged = model.variables.iter_mut().enumerate().filter(|it| it.1.is_clock_driven);
        let odes = Vec::from_iter(flagged.filter_map(|(variable, it)| {
            Some(Ode {
                origin: it.origin,
                variable,
                value: it.value,
                slope: it.derivative.take()?,
                is_held: false,
            })
        }));
        let is_stepped = |slot| odes.iter().any(|it| slot == Slot::State(it.variable));
        match model.variables.iter().find(|it| it.derivative.is_some_and(|it| graph.reads(it, is_stepped))) {
            Some(it) => it.origin.refuse(
                format!(
                    "{} is solved from event to event, but reads a variable that changes in every step",
                    it.name
                ),
                "make it (clock-driven) too",
            ),
            None => Ok(odes),
        }
    }
}

impl<'a> Lowering<'a, '_> {
    /// The variables after one step of some `equations`. Without a `method` it is the exact one if that can be, and else Euler's.
    fn stepped(&mut self, mut equations: Vec<Ode<'a>>, method: Option<SolverMethod>) -> Result<Vec<Id>> {
        equations.retain(|it| self.is_learning || it.variable != self.weight);
        let graph = &mut *self.scope.graph;
        // The exact method would have a matrix of drawn parameters worked out once for each synapse, and there is no room to keep it.
        // So the solvers are shown those parameters as numbers that change.
        let parameters = graph.reachable(equations.iter().map(|it| it.slope)).into_iter();
        let parameters = Vec::from_iter(parameters.filter_map(|id| match *graph.node(id) {
            GraphNode::Slot(Slot::Parameter(item)) => Some((id, item)),
            _ => None,
        }));
        let disguises: Substitution =
            parameters.into_iter().map(|(id, item)| (id, graph.slot(Slot::Derived(item)))).collect();
        equations.iter_mut().for_each(|it| it.slope = graph.substitute(it.slope, &disguises));
        let always = graph.constant(1.0);
        let odes = Odes::new(graph, equations, always, self.dt_ms);

        let reads_another = |ode: &Ode| {
            let mut others = odes.equations.iter().filter(|it| it.variable != ode.variable);
            others.any(|other| graph.reads(ode.slope, |slot| slot == Slot::State(other.variable)))
        };
        let are_coupled = odes.equations.iter().any(reads_another);
        let solved = match method {
            Some(SolverMethod::Rkf45) => {
                return TextLocation::field("method", "")
                    .refuse("a synapse takes no substeps", "choose rk4, exponential_euler or euler");
            }
            None | Some(SolverMethod::Exact) => match solvers::exact(graph, &odes) {
                // For equations that stand alone, this gives the same without a matrix exponential in each step.
                Ok(_) if !are_coupled && !solvers::have_fixed_coefficients(graph, &odes) => {
                    solvers::exponential_euler(graph, &odes)?
                }
                Err(_) if method.is_none() => solvers::whole_step(graph, &odes, SolverMethod::Euler)?,
                exact => exact.map_err(|mut error| {
                    error.fix = error.fix.replace("rkf45", "euler");
                    error
                })?,
            },
            Some(method) => solvers::whole_step(graph, &odes, method)?,
        };
        let solved = graph.substitute_all(&solved, &disguises.into_iter().map(|(id, it)| (it, id)).collect());
        let mut values = Vec::from_iter(self.variables.iter().map(|it| it.value));
        for (ode, value) in odes.equations.iter().zip(solved) {
            values[ode.variable] = if ode.variable == self.weight { self.bounded(value) } else { value };
        }
        Ok(values)
    }

    /// The variables after the statements of a pass at an `origin`, if they have these `values` before.
    fn pass_statements(&mut self, origin: TextLocation<'a>, mut values: Vec<Id>) -> Result<Vec<Id>> {
        for (variable, value) in self.scope.statements(origin, &syntax::statements(origin)?, None)? {
            let value = self.with_sums_of(&values, value);
            values[variable] = match variable == self.weight {
                false => value,
                true if self.is_learning => self.bounded(value),
                true => values[variable],
            };
        }
        Ok(values)
    }

    /// What a `value` is if the variables have these `values`, also in the terms of its sums.
    pub fn with_sums_of(&mut self, values: &[Id], value: Id) -> Id {
        let mut now: Substitution =
            self.variables.iter().map(|it| it.value).zip(values.iter().copied()).collect();
        for (id, _, sum) in self.sums_in([value]).into_iter().filter(|it| !it.2.is_first) {
            let term = self.with_sums_of(values, sum.term);
            let nth = self.scope.sum_over_target(TargetSum { term, ..sum });
            now.insert(id, self.scope.graph.slot(Slot::Sum(nth)));
        }
        self.scope.graph.substitute(value, &now)
    }

    /// The node, the number and the meaning of each sum that some `roots` read themselves, and not by way of another sum.
    pub fn sums_in(&self, roots: impl IntoIterator<Item = Id>) -> Vec<(Id, usize, TargetSum)> {
        let sums =
            self.scope.graph.reachable(roots).into_iter().filter_map(|id| match *self.scope.graph.node(id) {
                GraphNode::Slot(Slot::Sum(nth)) => Some((id, nth, self.scope.target_sum(nth))),
                _ => None,
            });
        sums.collect()
    }
}
