//! What a definition means: its variables, and each of its texts as expressions in the graph.

pub mod functions;
mod receptors;
mod rounding;
mod sampled;
mod scope;

pub use self::functions::TypedNode;
pub use self::functions::converted;
pub use self::receptors::ReceptorCode;
pub use self::rounding::nearest_steps;
use self::scope::item_name;
pub use self::scope::{Scope, Statements, TargetSum};
use crate::definition::{Definition, Parameter, Usage};
use crate::error::{Result, TextLocation};
use crate::graph::{Graph, GraphNode, Id, Substitution};
use crate::machine::Slot;
use crate::syntax::{self, Equation, EquationKind, NumberKind};

pub struct System<'a> {
    pub dt_ms: f64,
    /// The `n`th is [`Slot::State`] `n`.
    pub variables: Vec<StateVariable<'a>>,
    /// The variables and then the subexpressions, each with its name and unit.
    pub named: Vec<(String, String, Id)>,
    /// Stands for `not_refractory`, until the step puts in what that is.
    pub not_refractory: Id,
    pub tolerance: Tolerance,
    /// The `n`th gets [`Slot::Weight`] `n`.
    pub receptors: Vec<ReceptorCode>,
    pub update: Statements,
    pub threshold: Id,
    pub reset: Statements,
    pub refractory: Option<Refractory>,
    pub fires_while_refractory: bool,
    pub initial: Statements,
    /// Each with its text, and the parameters that it mentions.
    pub requirements: Vec<(String, Vec<String>, Id)>,
}

pub struct StateVariable<'a> {
    pub name: String,
    pub origin: TextLocation<'a>,
    pub value: Id,
    /// Stands for its value at the beginning of the step.
    pub previous: Id,
    pub derivative: Option<Id>,
    /// Whether only the reset changes it while the neuron is refractory.
    pub is_held: bool,
    /// Whether it has to be the same for all neurons.
    pub is_shared: bool,
    /// Whether it belongs to a synapse, and its equation may be integrated step by step.
    pub is_clock_driven: bool,
    pub kind: NumberKind,
}

/// The error that a substep may have in each variable.
#[derive(Clone, Copy)]
pub struct Tolerance {
    /// `None` if it follows each variable's size.
    pub absolute: Option<Id>,
    /// What is added for each unit by which the variable changes.
    pub per_change: Id,
}

#[derive(Clone, Copy)]
pub enum Refractory {
    /// For so many ms, which are worked out at the spike.
    For(Id),
    /// As long as fewer ms have passed since the spike than this gives, which may be another number in each step.
    ForChanging(Id),
    /// As long as this condition holds.
    While(Id),
}

impl<'a> System<'a> {
    pub fn new(graph: &mut Graph, definition: &'a Definition, usage: Usage<'a>) -> Result<Self> {
        let origin = TextLocation::field("equations", &definition.equations);
        let (parameters, equations) = without_parameters(syntax::equations(origin)?, usage.parameters);
        if let Some(equation) = equations.iter().find(|it| it.flags.of_synapse) {
            return origin
                .at(equation.line)
                .refuse("this flag is for the equations of a synapse", "remove it");
        }
        let mut scope = Scope::new(graph, usage, origin, &parameters, &equations)?;
        let (variables, named) = variables(&mut scope, origin, &equations)?;

        let mut statements = |name, text| {
            let origin = TextLocation::field(name, text);
            scope.statements(origin, &syntax::statements(origin)?, None)
        };
        let (update, reset) =
            (statements("update", &definition.update)?, statements("reset", &definition.reset)?);
        let mut system = Self {
            dt_ms: usage.dt_ms,
            fires_while_refractory: definition.fires_while_refractory,
            update,
            reset,
            not_refractory: scope.not_refractory,
            tolerance: tolerance(&mut scope, definition)?,
            receptors: receptors::lower(&mut scope, definition)?,
            threshold: threshold(&mut scope, definition)?,
            refractory: refractory(&mut scope, &definition.refractory)?,
            initial: initial(&mut scope, &definition.initial, &variables)?,
            requirements: requirements(&mut scope, &definition.requires)?,
            variables,
            named,
        };
        if let Some(Refractory::For(ms)) = system.refractory
            && (graph.reads(ms, |slot| system.changes_between_spikes(slot))
                || system.period_could_change(definition, usage))
        {
            let origin = TextLocation::field("refractory", &definition.refractory);
            system.refractory = Some(Refractory::ForChanging(system.with_kept_draws(graph, origin, ms)));
        }
        Ok(system)
    }

    /// Whether its refractory period would change between spikes with other parameters. It is then counted in the same way,
    /// so that a run can go from one to the other. That would give other bits to one that draws, or begins within a step.
    fn period_could_change(&self, definition: &Definition, usage: Usage) -> bool {
        let unknown = |it: &Parameter| Parameter { name: it.name.clone(), items: vec![None; it.items.len()] };
        let parameters = Vec::from_iter(usage.parameters.iter().map(unknown));
        !definition.reset_within_step
            && usage.parameters.iter().all(|it| it.name != definition.refractory.trim())
            && usage.parameters.iter().flat_map(|it| &it.items).any(Option::is_some)
            && System::new(&mut Graph::default(), definition, Usage { parameters: &parameters, ..usage })
                .is_ok_and(|any| {
                    matches!(any.refractory, Some(Refractory::ForChanging(_)))
                        && any.variables.len() == self.variables.len()
                })
    }

    /// A `period` whose random numbers are those of the last spike. Each becomes a hidden variable, which the reset draws.
    fn with_kept_draws(&mut self, graph: &mut Graph, origin: TextLocation<'a>, period: Id) -> Id {
        let mut kept = Substitution::new();
        for draw in graph.reachable([period]) {
            let GraphNode::Slot(Slot::Uniform(stream) | Slot::SharedUniform(stream)) = *graph.node(draw)
            else {
                continue;
            };
            let nth = self.variables.len();
            let [value, previous] = [Slot::State(nth), Slot::Local(1 + nth)].map(|slot| graph.slot(slot));
            self.variables.push(StateVariable {
                name: format!("refractory.draw_{}", stream.number),
                origin,
                value,
                previous,
                derivative: None,
                is_held: false,
                is_shared: false,
                is_clock_driven: false,
                kind: NumberKind::Real,
            });
            self.initial.push((nth, graph.constant(0.5)));
            self.reset.push((nth, draw));
            kept.insert(draw, value);
        }
        graph.substitute(period, &kept)
    }

    /// Random numbers do not count, since they are drawn once for each spike.
    fn changes_between_spikes(&self, slot: Slot) -> bool {
        let mut statements = self
            .receptors
            .iter()
            .flat_map(|it| it.statements.iter().chain(&it.early_statements))
            .chain(&self.update);
        match slot {
            Slot::State(nth) => {
                self.variables[nth].derivative.is_some() || statements.any(|&(written, _)| written == nth)
            }
            _ => matches!(slot, Slot::Time | Slot::StepStart | Slot::Current | Slot::Local(1..)),
        }
    }
}

/// Parts the lines that only give one of the `parameters` its unit from the other `equations`.
pub fn without_parameters<'a>(
    equations: Vec<Equation<'a>>,
    parameters: &[Parameter],
) -> (Vec<Equation<'a>>, Vec<Equation<'a>>) {
    equations.into_iter().partition(|equation| {
        let is_named = |declared: &str| declared.split('[').next() == Some(equation.name.name);
        matches!(equation.kind, EquationKind::Variable) && parameters.iter().any(|it| is_named(&it.name))
    })
}

type Named = Vec<(String, String, Id)>;

pub fn variables<'a>(
    scope: &mut Scope<'a, '_>,
    origin: TextLocation<'a>,
    equations: &[Equation<'a>],
) -> Result<(Vec<StateVariable<'a>>, Named)> {
    let (mut variables, mut named, mut subexpressions) = (Vec::new(), Vec::new(), Vec::new());
    for equation in equations {
        let origin = origin.at(equation.line);
        for binding in scope.bindings(origin, equation.name.index)? {
            let name = item_name(equation.name.name, binding);
            let value = scope.name(origin, equation.name, binding)?.id;
            let derivative = match &equation.kind {
                EquationKind::Differential(slope) => {
                    Some(scope.lower_for(equation, origin, slope, binding)?.id)
                }
                EquationKind::Variable => None,
                EquationKind::Subexpression(_) => {
                    subexpressions.push((name, equation.unit.label.clone(), value));
                    continue;
                }
            };
            named.push((name.clone(), equation.unit.label.clone(), value));
            let (previous, is_held) = (scope.previous(variables.len()), equation.flags.unless_refractory);
            variables.push(StateVariable {
                name,
                origin,
                value,
                previous,
                derivative,
                is_held,
                is_shared: equation.flags.shared,
                is_clock_driven: equation.flags.clock_driven,
                kind: equation.unit.kind,
            });
        }
    }
    Ok((variables, [named, subexpressions].concat()))
}

fn tolerance<'a>(scope: &mut Scope<'a, '_>, definition: &'a Definition) -> Result<Tolerance> {
    let mut lower = |name, text, is_valid: fn(f64) -> bool| {
        let origin = TextLocation::field(name, text);
        let Some(expression) = syntax::expression(origin)? else { return Ok(None) };
        let tolerance = scope.lower(origin, &expression, None)?.id;
        match scope.graph.value(tolerance) {
            Some(value) if !is_valid(value) => {
                origin.refuse(format!("no substep can meet a {name} of {value}"), "make it above 0")
            }
            // One that is negative for some neuron would let every error pass.
            _ => Ok(Some(scope.graph.abs(tolerance))),
        }
    };
    let absolute = lower("tolerance", &definition.tolerance, |value| value > 0.0)?;
    let per_change = lower("slope_tolerance", &definition.slope_tolerance, |value| value >= 0.0)?;
    Ok(Tolerance { absolute, per_change: per_change.unwrap_or(scope.graph.constant(0.0)) })
}

fn threshold<'a>(scope: &mut Scope<'a, '_>, definition: &'a Definition) -> Result<Id> {
    let origin = TextLocation::field("threshold", &definition.threshold);
    let Some(expression) = syntax::expression(origin)? else {
        if [&definition.reset, &definition.refractory].iter().any(|text| !text.trim().is_empty()) {
            return origin
                .refuse("a neuron without a threshold never fires", "add one, such as \"v > V_th\"");
        }
        return Ok(scope.graph.constant(0.0));
    };
    match scope.lower(origin, &expression, None)? {
        value if value.is_condition => Ok(value.id),
        _ => origin
            .at(expression.line)
            .refuse("this is a number, not a condition", "write it as in \"v > V_th\""),
    }
}

fn refractory<'a>(scope: &mut Scope<'a, '_>, text: &'a str) -> Result<Option<Refractory>> {
    let origin = TextLocation::field("refractory", text);
    let Some(expression) = syntax::expression(origin)? else { return Ok(None) };
    let value = scope.lower(origin, &expression, None)?;
    Ok(Some(if value.is_condition { Refractory::While(value.id) } else { Refractory::For(value.id) }))
}

fn initial<'a>(scope: &mut Scope<'a, '_>, text: &'a str, variables: &[StateVariable]) -> Result<Statements> {
    let origin = TextLocation::field("initial", text);
    let mut statements = scope.statements(origin, &syntax::statements(origin)?, None)?;
    let mut at_start = Substitution::from([(scope.not_refractory, scope.graph.constant(1.0))]);
    at_start.extend(
        [Slot::Time, Slot::StepStart, Slot::Current]
            .map(|slot| (scope.graph.slot(slot), scope.graph.constant(0.0))),
    );
    at_start.extend(variables.iter().map(|variable| (variable.previous, variable.value)));
    statements.iter_mut().for_each(|(_, value)| *value = scope.graph.substitute(*value, &at_start));
    Ok(statements)
}

pub fn requirements<'a>(scope: &mut Scope<'a, '_>, text: &'a str) -> Result<Vec<(String, Vec<String>, Id)>> {
    let mut requirements = Vec::new();
    let origin = TextLocation::field("requires", text);
    for expression in syntax::expressions(origin)? {
        let origin = origin.at(expression.line);
        for binding in scope.bindings(origin, expression.index())? {
            let value = scope.lower(origin, &expression, binding)?;
            if !value.is_condition || scope.graph.reads(value.id, |slot| !matches!(slot, Slot::Parameter(_)))
            {
                return origin
                    .refuse("this is not a condition on the parameters", "write it as in \"tau > 0\"");
            }
            let names = expression.names().iter().map(|name| name.name.to_owned()).collect();
            requirements.push((origin.quote().unwrap_or_default().to_owned(), names, value.id));
        }
    }
    Ok(requirements)
}
