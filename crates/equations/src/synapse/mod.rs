//! Synapse models. A synapse changes at events, and its differential equations are solved exactly between them. What cannot be
//! done in that way is done by [`passes`] over all synapses, on a clock.
//!
//! Each kind of event becomes one program, which first brings the variables from the last event to this one. A model has those
//! programs in two forms: one for synapses that hold all their variables, and a [`SharedForm`] in which neurons hold some.

mod between;
mod clocked;
mod events;
mod holders;
mod lowering;
mod of_target;
mod passes;

use serde::{Deserialize, Serialize};

pub use self::clocked::SummedVariable;
pub use self::events::{DriftingWeight, EventRoutines, SharedForm, SharedVariables};
use self::holders::Dependencies;
use self::lowering::{Holder, Lowering};
pub use self::of_target::TargetStatements;
pub use self::passes::{Sweep, SynapsePass, SynapsePasses};
use crate::compiled::Requirement;
use crate::definition::{Definition, Parameter, SolverMethod, Usage};
use crate::dimensions::KnownUnits;
use crate::error::{DefinitionPart, Result, TextLocation};
use crate::graph::Graph;
use crate::machine::{Routine, Slot};
use crate::syntax::{self, Equation, EquationKind, Expression, ExpressionKind, Statement};
use crate::system::{self, Scope, nearest_steps};
use crate::units::Dimension;

/// A name that ends with this is a variable or a parameter of the synapse's target.
pub const OF_TARGET: &str = "_post";
/// The same for its source.
pub const OF_SOURCE: &str = "_pre";
/// Names that mean something in a neuron, or in Brian's synapses, with what to do without them.
const UNAVAILABLE: [(&[&str], &str); 3] = [
    (&["i", "j", "N", "N_outgoing"], "use a parameter, which may be drawn for each synapse"),
    (&["lastupdate"], "declare \"last : ms\", and end the statements with \"last = t\""),
    (&["I_stim", "not_refractory"], "use a variable of the target, as in V_m_post"),
];

/// The texts of a synapse model. An empty one is left out.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SynapseDefinition {
    /// Differential equations, named expressions and further variables. One variable is the weight `w`.
    pub equations: String,
    /// How the `(clock-driven)` ones are solved. By default that is done exactly where it can be, and else by Euler's method.
    pub method: Option<SolverMethod>,
    /// Statements that all synapses run in every step, after those equations.
    pub update: String,
    /// Statements that they all run at longer intervals. The caller knows when.
    pub periodic: Vec<String>,
    /// The statements for a spike of the source...
    pub on_pre: String,
    /// ...for an event of the target...
    pub on_post: String,
    /// ...and for a spike of the modulator.
    pub on_modulator: String,
    /// Statements that are run for each target after each of its steps. They set variables that all its synapses read.
    pub post_update: String,
    /// The condition under which a step of the target is an event. Without it, the target's spikes are its events.
    pub post_event: String,
    /// Statements that give variables of the target the time by which the synapse sees them later still.
    pub post_delays: String,
    /// A variable of the source, with its [suffix](OF_SOURCE). An [ordered receptor](Definition::ordered_receptors) takes the spikes
    /// that were fired in one step by the values that it had then, and only equal ones by their sources.
    pub ordered_by: String,
    /// Statements that set the variables at time 0.
    pub initial: String,
    /// Conditions that the parameters must meet, one on each line.
    pub requires: String,
    /// The least and the greatest weight.
    pub bounds: [String; 2],
    /// Whether a synapse takes its target's events only at its other events, and not before its weight is read or set.
    // Gives the weights that NEST reports, and its results after weights or parameters are set. It is off because a
    // weight that is read then lacks the latest events. Turn it on to copy a model of NEST (journal/synapse-equations.md).
    pub is_lazy: bool,
}

/// A synapse model for one projection, with the parameters that all its synapses share built in.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CompiledSynapse {
    /// The names of its variables.
    pub variables: Vec<String>,
    /// Which of them is `w`.
    pub weight: usize,
    /// Those of `w`. They are `None` where the model gives none.
    pub bounds: [Option<f64>; 2],
    /// What each [`Slot::OfTarget`] holds.
    pub target_variables: Vec<TargetVariable>,
    /// For each of those, whether `on_pre` mentions it. The target must then keep its values of the last steps.
    pub is_read_by_on_pre: Vec<bool>,
    /// What each [`Slot::OfSource`] holds.
    pub source_variables: Vec<ReadOfSource>,
    /// Which of those is its [`SynapseDefinition::ordered_by`].
    pub ordered_by: Option<usize>,
    /// Whether nothing happens at any event, so that its passes are all that it does.
    pub ignores_spikes: bool,
    /// The variable of the target that `on_pre` adds to, if it names one.
    pub added_to: Option<String>,
    /// Whether a spike of the source passes any weight on.
    pub passes_on: bool,
    /// The variables of the target that get sums over its synapses.
    pub summed: Vec<SummedVariable>,
    /// What the parameters must meet.
    pub requirements: Vec<Requirement>,
    /// The names that decide what a saved state means: all but those that only statements and requirements mention, and the
    /// neurons' parameters that only passes read.
    pub fixed_names: Vec<String>,
    /// For synapses that hold all their variables.
    pub events: EventRoutines,
    /// `None` if no variable is the same in all synapses of a neuron, and each synapse needs its clock.
    pub shared: Option<SharedForm>,
    /// Gives a step's values of the [`Slot::OfTarget`]s that the model itself keeps, from those of the step before.
    pub post_update: Option<Routine>,
    /// Its [`Slot::Result`] is 1 if the target has an event.
    pub post_event: Option<Routine>,
    /// What those two say.
    pub target_statements: TargetStatements,
    /// Whether the derivative of another variable reads `w`.
    pub is_weight_followed: bool,
}

impl CompiledSynapse {
    /// Its shared form, if synapses have that from time 0 on.
    pub fn shared_at_start(&self) -> Option<&SharedForm> {
        self.shared.as_ref().filter(|it| it.begins_alike && it.stays_alike)
    }

    /// Whether it draws random numbers as time passes.
    pub fn has_noise(&self) -> bool {
        let passes = self.events.passes.step.iter().chain(&self.events.passes.periodic);
        let routines = passes.flat_map(|it| &it.sweeps).map(|it| &it.of_synapse).chain([&self.events.on_pre]);
        routines.flat_map(|it| &it.slots).any(|slot| matches!(slot, Slot::Uniform(_)))
    }

    /// What a spike of the source has to load, compute and store beyond a built-in rule, in about half the work of that,
    /// if the target fires as often.
    pub fn relative_cost(&self) -> f64 {
        /// Nothing tells how often a condition on a target will hold.
        const EVENTS_A_SPIKE: f64 = 4.0;
        /// That of moving one value of a synapse, of looking up one in the target's last steps, and of one addition.
        const COSTS: [f64; 3] = [0.8, 0.5, 0.01];
        let form = self.shared_at_start();
        let shared = form.map_or(0, |it| it.source.variables.len() + it.target.variables.len());
        let has_clock = form.is_none_or(|it| it.has_clock);
        // The weight's price is the built-in rule's, unless it drifts and so is there twice.
        let values = self.variables.len() - shared + usize::from(has_clock)
            - usize::from(self.events.drifting.is_none());
        let looked_up = self.is_read_by_on_pre.iter().filter(|&&it| it).count();
        let (routines, events) = (
            form.map_or(&self.events, |it| &it.events),
            if self.post_event.is_some() { EVENTS_A_SPIKE } else { 1.0 },
        );
        let additions = |routine: &Routine| routine.only_program().cost();
        let additions =
            additions(&routines.on_pre) + events * routines.on_post.as_ref().map_or(0.0, additions);
        COSTS[0] * values as f64 + COSTS[1] * looked_up as f64 + COSTS[2] * additions
    }
}

/// A variable of the target that a synapse reads.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TargetVariable {
    /// Without its suffix. The target has it, unless the model's `post_update` sets it.
    pub name: String,
    /// The synapse sees it so many steps later than it sees the target's spikes.
    pub delay_steps: u32,
}

/// A variable of the source that a synapse reads. The two kinds of read have their own ways to travel.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReadOfSource {
    /// Without its suffix.
    pub name: String,
    /// Whether `on_pre` or `ordered_by` mentions it. Its value then comes with each spike.
    pub is_read_by_on_pre: bool,
    /// Whether any pass does. Its value then comes in every step.
    pub is_read_by_passes: bool,
}

impl SynapseDefinition {
    /// The same texts as those of a neuron, whose receptors are the events. That is how their dimensions are checked.
    pub fn as_neuron(&self) -> Definition {
        let events = self.events().into_iter().chain(self.pass_statements());
        let events = events.map(|(name, text)| (name.to_owned(), text.to_owned()));
        let bounds = self.bounds.iter().filter(|it| !it.is_empty()).map(|bound| format!("w = {bound}\n"));
        Definition {
            equations: self.equations.clone(),
            receptors: events
                .chain([
                    ("weights".to_owned(), bounds.collect()),
                    ("post_update".to_owned(), self.post_update.clone()),
                ])
                .collect(),
            threshold: self.post_event.clone(),
            initial: self.initial.clone(),
            requires: self.requires.clone(),
            ..Definition::default()
        }
    }

    /// What the weights that it passes on measure, where the texts tell.
    pub fn passed_dimension(&self, known: KnownUnits) -> Option<Dimension> {
        let statements = syntax::statements(TextLocation::field("on_pre", &self.on_pre)).ok()?;
        let mut neuron = self.as_neuron();
        if statements.iter().all(|it| it.target.name != "weight" && addition_to_target(it).is_none()) {
            neuron.receptors[0].1 += "\nweight = w";
        }
        neuron.dimensions(known)?.weights[0]
    }

    /// A model with a summed variable acts through that, and passes on only what its statements say.
    fn passes_on(&self) -> Result<bool> {
        let equations = syntax::equations(TextLocation::field("equations", &self.equations))?;
        let is_own = |name| equations.iter().any(|it| it.name.name == name && !it.flags.summed);
        let statements = syntax::statements(TextLocation::field("on_pre", &self.on_pre))?;
        let mut statements = statements.iter().filter(|it| !is_own(it.target.name));
        Ok(equations.iter().all(|it| !it.flags.summed)
            || statements.any(|it| it.target.name == "weight" || addition_to_target(it).is_some()))
    }

    /// What it reads of its target and does not define itself, in order, with their [suffix](OF_TARGET).
    pub fn names_of_target(&self) -> Result<Vec<&str>> {
        self.foreign_names(OF_TARGET)
    }

    /// The same for its source.
    pub fn names_of_source(&self) -> Result<Vec<&str>> {
        self.foreign_names(OF_SOURCE)
    }

    fn foreign_names(&self, suffix: &str) -> Result<Vec<&str>> {
        let equations = syntax::equations(TextLocation::field("equations", &self.equations))?;
        let is_foreign =
            |name: &&str| name.ends_with(suffix) && equations.iter().all(|it| it.name.name != *name);
        let mut names = Vec::from_iter(
            self.names()?.into_iter().map(|it| it.1).chain(self.updated_names()?).filter(is_foreign),
        );
        names.sort_unstable();
        names.dedup();
        Ok(names)
    }

    /// Those of its [names of the target](Self::names_of_target) that its `post_update` sets.
    pub fn updated_names(&self) -> Result<Vec<&str>> {
        let statements = syntax::statements(TextLocation::field("post_update", &self.post_update))?;
        Ok(statements.iter().map(|it| it.target.name).collect())
    }

    /// Compiles the model for one projection. The `neuron_variables` are those of its names [of the target](Self::names_of_target),
    /// and then [of the source](Self::names_of_source), that are not among the parameters.
    /// Unless it `is_learning`, nothing changes `w`. It `has_one_delay` if all its synapses do.
    pub fn compile(
        &self,
        usage: Usage,
        neuron_variables: &[&str],
        is_learning: bool,
        has_one_delay: bool,
    ) -> Result<CompiledSynapse> {
        let (target_variables, source_variables) =
            neuron_variables.split_at(neuron_variables.partition_point(|it| it.ends_with(OF_TARGET)));
        // A scope knows those variables as parameters that differ, after all others.
        let first_item: usize = usage.parameters.iter().map(|it| it.items.len()).sum();
        let of_neurons =
            neuron_variables.iter().map(|&name| Parameter { name: name.into(), items: vec![None] });
        let parameters = &Vec::from_iter(usage.parameters.iter().cloned().chain(of_neurons));
        let (graph, origin) = (&mut Graph::default(), TextLocation::field("equations", &self.equations));
        let (declared, equations) = system::without_parameters(syntax::equations(origin)?, parameters);
        self.check_names(&equations, parameters)?;
        let mut scope = Scope::new(graph, Usage { parameters, ..usage }, origin, &declared, &equations)?;
        scope.target_sums = Some(Vec::new());
        let (variables, _) = system::variables(&mut scope, origin, &equations)?;
        let Some(weight) = variables.iter().position(|it| it.name == "w") else {
            return origin
                .refuse("a synapse needs the variable w for its weight", "declare it, as in \"w : nS\"");
        };
        if self.is_lazy && variables[weight].derivative.is_some() {
            return TextLocation::field("lazy", "")
                .refuse("a weight with a derivative is always read as it is now", "remove this");
        }
        let bounds = self.bounds(&mut scope)?;
        let (holders, dt_ms) = (vec![Holder::Synapse; variables.len()], usage.dt_ms);
        let mut model = Lowering {
            scope,
            variables,
            holders,
            has_clock: true,
            weight,
            bounds,
            is_learning,
            initialised: usage.initialised,
            first_item,
            first_of_source: first_item + target_variables.len(),
            dt_ms,
            passes: Default::default(),
        };
        let summed = self.lower_passes(&mut model, &equations)?;
        let mut added_to = None;
        let events = self.event_routines(&mut model, &mut added_to)?;
        let fixed =
            ["equations", "weights", "post_update", "post_event", "post_delays"].map(DefinitionPart::Field);
        let of_passes = holders::neuron_names_of_passes(self, &equations, model.passes.step.is_some())?;
        let names = self.names()?.into_iter().filter(|(place, name)| {
            fixed.contains(&place.part)
                && !of_passes.contains(name)
                && !(place.part == DefinitionPart::Field("post_update") && name.ends_with(OF_TARGET))
        });
        let fixed_names = Vec::from_iter(names.map(|(_, name)| name.to_owned()));
        let variables = Vec::from_iter(model.variables.iter().map(|it| it.name.clone()));
        let dependencies = Dependencies::new(
            self,
            &equations,
            &variables,
            usage,
            &fixed_names,
            model.passes.step.is_some(),
        )?;
        let read_of_source = |name: &&str| ReadOfSource {
            name: name.strip_suffix(OF_SOURCE).unwrap_or(name).to_owned(),
            is_read_by_on_pre: dependencies.read_by_on_pre.contains(name) || *name == self.ordered_by,
            is_read_by_passes: dependencies.in_passes.contains(name),
        };
        let is_empty =
            |(name, text)| syntax::statements(TextLocation::field(name, text)).is_ok_and(|it| it.is_empty());
        let ordered_by = source_variables.iter().position(|&name| name == self.ordered_by);
        if ordered_by.is_none() && !self.ordered_by.is_empty() {
            return TextLocation::field("ordered_by", &self.ordered_by)
                .refuse("this is no variable of the source", format!("name one, as in rank{OF_SOURCE}"));
        }
        Ok(CompiledSynapse {
            ordered_by,
            source_variables: source_variables.iter().map(read_of_source).collect(),
            ignores_spikes: !self.passes_on()? && self.events().into_iter().all(is_empty),
            variables,
            weight,
            bounds,
            target_variables: self.target_variables(&mut model, target_variables)?,
            is_read_by_on_pre: target_variables
                .iter()
                .map(|it| dependencies.read_by_on_pre.contains(it))
                .collect(),
            added_to,
            passes_on: self.passes_on()?,
            summed,
            requirements: self.requirements(&mut model)?,
            post_update: model
                .update_of_target(TextLocation::field("post_update", &self.post_update), target_variables)?,
            post_event: self.post_event(&mut model)?,
            target_statements: self.target_statements(&equations, usage, &fixed_names)?,
            fixed_names,
            events,
            is_weight_followed: model.is_weight_followed(),
            shared: self.shared_form(&mut model, &dependencies, neuron_variables, has_one_delay)?,
        })
    }

    fn events(&self) -> [(&'static str, &str); 3] {
        [("on_pre", &self.on_pre), ("on_post", &self.on_post), ("on_modulator", &self.on_modulator)]
    }

    /// The statements of its passes, each with the name of its field.
    fn pass_statements(&self) -> impl Iterator<Item = (&'static str, &str)> {
        [("update", &*self.update)].into_iter().chain(self.periodic.iter().map(|it| ("periodic", &**it)))
    }

    /// Each name that its expressions mention, with its place.
    fn names(&self) -> Result<Vec<(TextLocation<'_>, &str)>> {
        let origin = TextLocation::field("equations", &self.equations);
        let mut expressions = Vec::new();
        for equation in syntax::equations(origin)? {
            if let EquationKind::Differential(value) | EquationKind::Subexpression(value) = equation.kind {
                expressions.push((origin, value));
            }
        }
        for (name, text) in self.events().into_iter().chain(self.pass_statements()).chain([
            ("initial", &*self.initial),
            ("post_update", &self.post_update),
            ("post_delays", &self.post_delays),
        ]) {
            let origin = TextLocation::field(name, text);
            for mut statement in syntax::statements(origin)? {
                // What is added to is not read.
                if addition_to_target(&statement).is_some()
                    && let ExpressionKind::Call(_, terms) = &mut statement.value.form
                {
                    terms.remove(0);
                }
                expressions.push((origin, statement.value));
            }
        }
        let [least, greatest] = self.bounds.each_ref().map(|bound| ("weights", bound));
        for (name, text) in
            [("post_event", &self.post_event), ("ordered_by", &self.ordered_by), least, greatest]
        {
            let origin = TextLocation::field(name, text);
            expressions.extend(syntax::expression(origin)?.map(|it| (origin, it)));
        }
        let names = expressions
            .iter()
            .flat_map(|(origin, it)| it.names().into_iter().map(|name| (origin.at(it.line), name.name)));
        Ok(names.collect())
    }

    fn check_names(&self, equations: &[Equation], parameters: &[Parameter]) -> Result<()> {
        if let Some(shared) = equations.iter().find(|it| it.flags.shared) {
            return TextLocation::field("equations", &self.equations).at(shared.line).refuse(
                "synapses cannot share a variable",
                "remove the flag; what only on_modulator changes is then the same in all of them",
            );
        }
        let is_own = |name| {
            equations.iter().any(|it| it.name.name == name) || parameters.iter().any(|it| it.name == name)
        };
        for (origin, name) in self.names()?.into_iter().filter(|it| !is_own(it.1)) {
            if let Some((_, fix)) = UNAVAILABLE.iter().find(|(names, _)| names.contains(&name)) {
                return origin.refuse(format!("a synapse has no {name}"), *fix);
            }
        }
        Ok(())
    }

    fn bounds<'a>(&'a self, scope: &mut Scope<'a, '_>) -> Result<[Option<f64>; 2]> {
        let mut bounds = [None; 2];
        for (bound, text) in bounds.iter_mut().zip(&self.bounds) {
            let origin = TextLocation::field("weights", text);
            *bound = syntax::expression(origin)?.map(|it| constant(scope, origin, &it)).transpose()?;
        }
        match bounds {
            [Some(min), Some(max)] if min >= max => TextLocation::field("weights", "")
                .refuse(format!("the weights would lie between {min} and {max}"), "give a min below the max"),
            _ => Ok(bounds),
        }
    }

    fn target_variables<'a>(
        &'a self,
        model: &mut Lowering<'a, '_>,
        names: &[&str],
    ) -> Result<Vec<TargetVariable>> {
        let updated = self.updated_names()?;
        let own_name = |name: &str| name.strip_suffix(OF_TARGET).unwrap_or(name).to_owned();
        let mut variables =
            Vec::from_iter(names.iter().map(|it| TargetVariable { name: own_name(it), delay_steps: 0 }));
        let origin = TextLocation::field("post_delays", &self.post_delays);
        for Statement { line, target, value } in syntax::statements(origin)? {
            if updated.contains(&target.name) {
                let problem = format!("{} is set by post_update, and has no delay of its own", target.name);
                return origin.at(line).refuse(problem, "delay the target's variables that it follows");
            }
            let Some(nth) = names.iter().position(|&name| name == target.name) else {
                let fix = "name one that the statements read, as in \"V_m_post = 5*ms\"";
                return origin.at(line).unknown("variable of the target", target.name, names, fix);
            };
            let ms = constant(&mut model.scope, origin, &value)?;
            let steps = nearest_steps(ms, model.dt_ms);
            if !(0.0..=1e4).contains(&steps) {
                return origin
                    .at(line)
                    .refuse(format!("this is a delay of {steps} steps"), "give from 0 to 10,000");
            }
            variables[nth].delay_steps = steps as u32;
        }
        Ok(variables)
    }

    fn requirements<'a>(&'a self, model: &mut Lowering<'a, '_>) -> Result<Vec<Requirement>> {
        let (origin, all) = (
            TextLocation::field("requires", &self.requires),
            system::requirements(&mut model.scope, &self.requires)?,
        );
        let requirement = |(text, names, holds)| {
            Ok(Requirement { text, names, routine: model.routine(origin, vec![(Slot::Result, holds)])? })
        };
        all.into_iter().map(requirement).collect()
    }

    fn post_event<'a>(&'a self, model: &mut Lowering<'a, '_>) -> Result<Option<Routine>> {
        let (origin, first_item) = (TextLocation::field("post_event", &self.post_event), model.first_item);
        let Some(expression) = syntax::expression(origin)? else { return Ok(None) };
        let holds = model.scope.lower(origin, &expression, None)?;
        let is_of_target = |slot| matches!(slot, Slot::Parameter(item) if item >= first_item);
        if !holds.is_condition || model.scope.graph.reads(holds.id, |slot| !is_of_target(slot)) {
            let fix = "write it as in \"V_m_post > theta\", with parameters that are not drawn";
            return origin.at(expression.line).refuse("this is not a condition on the target alone", fix);
        }
        model.routine(origin, vec![(Slot::Result, holds.id)]).map(Some)
    }
}

/// The `x` of a statement like `g_post += x`.
fn addition_to_target<'a, 'b>(statement: &'b Statement<'a>) -> Option<&'b Expression<'a>> {
    let (name, ExpressionKind::Call("+" | "-", terms)) = (statement.target.name, &statement.value.form)
    else {
        return None;
    };
    let [Expression { form: ExpressionKind::Name(first), .. }, term] = &terms[..] else { return None };
    (name.ends_with(OF_TARGET) && first.name == name).then_some(term)
}

fn constant<'a>(
    scope: &mut Scope<'a, '_>,
    origin: TextLocation<'a>,
    expression: &Expression<'a>,
) -> Result<f64> {
    let value = scope.lower(origin, expression, None)?.id;
    scope.graph.value(value).filter(|it| it.is_finite()).map_or_else(
        || {
            origin.at(expression.line).refuse(
                "this is not one finite number for all synapses",
                "use only parameters that are not drawn",
            )
        },
        Ok,
    )
}
