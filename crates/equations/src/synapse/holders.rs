//! Which variables of a synapse model are the same in all synapses of one source, or in all of one target.
//!
//! The answer decides what a saved state holds. So it follows from the texts and from what is fixed for a run, and never from
//! the value of a parameter that a later launch may change.

use std::collections::{BTreeMap, BTreeSet};

use super::lowering::{Holder, Lowering};
use super::{OF_SOURCE, OF_TARGET, SynapseDefinition};
use crate::definition::Usage;
use crate::error::{Result, TextLocation};
use crate::graph::Id;
use crate::machine::Slot;
use crate::syntax::{self, Equation, EquationKind, Expression, ExpressionKind};

type Names<'a> = BTreeSet<&'a str>;

/// What the texts of a model say about one of its variables.
#[derive(Default)]
struct Uses<'a> {
    /// Whether `on_pre`, `on_post` and `on_modulator` assign to it.
    is_assigned: [bool; 3],
    /// The names that those statements read, and those that its derivative reads.
    in_statements: Names<'a>,
    in_derivative: Names<'a>,
}

/// The dependencies among the variables of a model.
pub struct Dependencies<'a> {
    /// By the number of a variable.
    uses: Vec<Uses<'a>>,
    /// All that `on_pre` reads.
    pub read_by_on_pre: Names<'a>,
    /// All that a pass reads or sets.
    pub in_passes: Names<'a>,
    /// Those names that are parameters whose values may change in the course of a run.
    changeable: Names<'a>,
    /// Whether any variable is an item of a list. Its name is then not the one in the texts.
    has_lists: bool,
}

impl<'a> Dependencies<'a> {
    /// Those of a `definition` with these `equations` and `variables`. Parameters with the `fixed_names` cannot change.
    /// If it `takes_steps`, its clock-driven equations belong to a pass.
    pub fn new(
        definition: &'a SynapseDefinition,
        equations: &[Equation<'a>],
        variables: &[String],
        usage: Usage,
        fixed_names: &[String],
        takes_steps: bool,
    ) -> Result<Self> {
        let named = named_expressions(equations);
        let number_of = |name: &str| variables.iter().position(|it| it == name);
        let mut uses = Vec::from_iter(variables.iter().map(|_| Uses::default()));
        for equation in equations {
            if let (EquationKind::Differential(slope), Some(nth)) =
                (&equation.kind, number_of(equation.name.name))
            {
                add_names(slope, &named, &mut uses[nth].in_derivative);
            }
        }
        let mut read_by_on_pre = Names::new();
        for (event, (field, text)) in definition.events().into_iter().enumerate() {
            for statement in syntax::statements(TextLocation::field(field, text))? {
                if let Some(nth) = number_of(statement.target.name) {
                    uses[nth].is_assigned[event] = true;
                    add_names(&statement.value, &named, &mut uses[nth].in_statements);
                }
                if event == 0 {
                    let value = super::addition_to_target(&statement)
                        .filter(|_| number_of(statement.target.name).is_none());
                    add_names(value.unwrap_or(&statement.value), &named, &mut read_by_on_pre);
                }
            }
        }
        let in_passes = names_in_passes(definition, equations, takes_steps)?;
        let is_changeable = |name: &&str| {
            // An item of a list, such as `g[k]`, may be written `g_1`.
            let is_list_or_item = |declared: &str| match declared.split_once('[') {
                Some((list, _)) => {
                    name.strip_prefix(list).is_some_and(|it| it.is_empty() || it.starts_with('_'))
                }
                None => declared == *name,
            };
            usage.functions.iter().any(|it| it.name == *name)
                || usage.parameters.iter().any(|it| is_list_or_item(&it.name))
                    && fixed_names.iter().all(|it| it != name)
        };
        let changeable =
            uses.iter().flat_map(|it| it.in_statements.iter().copied()).filter(is_changeable).collect();
        let has_lists = equations.iter().any(|it| it.name.index.is_some());
        Ok(Self { uses, read_by_on_pre, in_passes, changeable, has_lists })
    }

    /// The holder of each variable of a `model`. The `of_target` are the names of the two neurons' own variables, and `after_post`
    /// gives the variables after the statements of `on_post`.
    pub fn holders(
        &self,
        model: &mut Lowering,
        of_target: &[&str],
        after_post: &[Id],
        timing: Timing,
    ) -> Vec<Holder> {
        let mut holders = Vec::from_iter((0..self.uses.len()).map(|nth| {
            let (uses, slope) = (&self.uses[nth], model.variables[nth].derivative);
            let is_drawn =
                slope.is_some_and(|it| model.scope.graph.reads(it, |it| matches!(it, Slot::Parameter(_))));
            let is_candidate = nth != model.weight
                && !is_drawn
                && ["rand", "randn"].iter().all(|it| !uses.in_statements.contains(it))
                && !self.has_lists
                && !self.in_passes.contains(&*model.variables[nth].name);
            match uses.is_assigned {
                [false, false, false] if slope.is_none() => Holder::Synapse,
                [_, false, false]
                    if is_candidate && of_target.iter().all(|it| !uses.in_statements.contains(it)) =>
                {
                    Holder::Source
                }
                [false, true, false] if is_candidate => {
                    // Synapses that take an event of their target at different times may take it with different parameters.
                    let is_taken_at_once = timing.has_one_delay && !timing.is_lazy;
                    let is_alike = self.ignores_delays(model, nth, after_post)
                        || timing.has_one_delay && (is_taken_at_once || !self.reads_changeable(nth));
                    if is_alike { Holder::Target } else { Holder::Synapse }
                }
                _ => Holder::Synapse,
            }
        }));
        let name = |nth: usize| &*model.variables[nth].name;
        // A neuron has nothing but its own variables. And equations that read each other are solved from one clock.
        let is_tied = |nth: usize, other: usize| {
            let (ours, theirs) = (&self.uses[nth], &self.uses[other]);
            ours.in_statements.contains(name(other))
                || ours.in_derivative.contains(name(other))
                || theirs.in_derivative.contains(name(nth))
        };
        let all = 0..holders.len();
        while let Some(nth) = all.clone().find(|&nth| {
            holders[nth] != Holder::Synapse
                && all.clone().any(|it| holders[it] != holders[nth] && is_tied(nth, it))
        }) {
            holders[nth] = Holder::Synapse;
        }
        holders
    }

    /// Whether the `nth` variable, if it begins at 0, has the same values whatever the delay by which it sees its target.
    pub fn ignores_delays(&self, model: &mut Lowering, nth: usize, after_post: &[Id]) -> bool {
        let graph = &mut *model.scope.graph;
        let zero = graph.constant(0.0);
        let zeros = model.variables.iter().map(|it| (it.value, zero)).collect();
        let slope_at_zero = model.variables[nth].derivative.map_or(zero, |it| graph.substitute(it, &zeros));
        !self.reads_changeable(nth)
            && graph.value(slope_at_zero) == Some(0.0)
            && !self.uses[nth].in_statements.contains("t")
            && !graph.reads(after_post[nth], |slot| matches!(slot, Slot::Time | Slot::StepStart))
    }

    fn reads_changeable(&self, nth: usize) -> bool {
        !self.uses[nth].in_statements.is_disjoint(&self.changeable)
    }
}

/// The parameters of the two neurons that the `equations` of a `definition` mention only for its passes. A pass has no past, so those
/// may change as any parameter of a neuron does. If it `takes_steps`, its clock-driven equations belong to a pass.
pub fn neuron_names_of_passes<'a>(
    definition: &'a SynapseDefinition,
    equations: &[Equation<'a>],
    takes_steps: bool,
) -> Result<Names<'a>> {
    let (named, mut lasting) = (named_expressions(equations), Names::new());
    let mut names = names_in_passes(definition, equations, takes_steps)?;
    for equation in equations.iter().filter(|it| !(it.flags.clock_driven && takes_steps)) {
        if let EquationKind::Differential(slope) = &equation.kind {
            add_names(slope, &named, &mut lasting);
        }
    }
    for text in [&definition.post_update, &definition.post_delays] {
        let statements = syntax::statements(TextLocation::field("post_update", text))?;
        statements.iter().for_each(|it| add_names(&it.value, &named, &mut lasting));
    }
    for text in definition.bounds.iter().chain([&definition.post_event]) {
        syntax::expression(TextLocation::field("weights", text))?
            .iter()
            .for_each(|it| add_names(it, &named, &mut lasting));
    }
    names
        .retain(|name| [OF_SOURCE, OF_TARGET].iter().any(|it| name.ends_with(it)) && !lasting.contains(name));
    Ok(names)
}

fn named_expressions<'a, 'b>(equations: &'b [Equation<'a>]) -> BTreeMap<&'a str, &'b Expression<'a>> {
    BTreeMap::from_iter(equations.iter().filter_map(|it| match &it.kind {
        EquationKind::Subexpression(value) => Some((it.name.name, value)),
        _ => None,
    }))
}

/// All that a pass of a `definition` reads or sets.
fn names_in_passes<'a>(
    definition: &'a SynapseDefinition,
    equations: &[Equation<'a>],
    takes_steps: bool,
) -> Result<Names<'a>> {
    let (named, mut in_passes) = (named_expressions(equations), Names::new());
    for equation in equations {
        if let EquationKind::Differential(value) | EquationKind::Subexpression(value) = &equation.kind
            && (equation.flags.summed || equation.flags.clock_driven && takes_steps)
        {
            in_passes.insert(equation.name.name);
            add_names(value, &named, &mut in_passes);
        }
    }
    for (field, text) in definition.pass_statements() {
        for statement in syntax::statements(TextLocation::field(field, text))? {
            in_passes.insert(statement.target.name);
            add_names(&statement.value, &named, &mut in_passes);
        }
    }
    Ok(in_passes)
}

/// When the synapses of a projection take the events of their targets.
#[derive(Clone, Copy)]
pub struct Timing {
    pub has_one_delay: bool,
    pub is_lazy: bool,
}

/// Adds the names that an `expression` reads or calls, also by way of the `named` expressions.
fn add_names<'a>(
    expression: &Expression<'a>,
    named: &BTreeMap<&str, &Expression<'a>>,
    names: &mut Names<'a>,
) {
    match &expression.form {
        ExpressionKind::Number(_) => {}
        ExpressionKind::Name(name) => {
            if let (true, Some(value)) = (names.insert(name.name), named.get(name.name)) {
                add_names(value, named, names);
            }
        }
        ExpressionKind::Call(function, arguments) => {
            names.insert(function);
            arguments.iter().for_each(|it| add_names(it, named, names));
        }
    }
}
