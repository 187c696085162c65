//! What the compiler gives back.

use serde::{Deserialize, Serialize};

use crate::codegen::{self, SlotUpdates};
use crate::definition::{Definition, Usage};
use crate::error::Result;
use crate::graph::{Graph, Substitution};
use crate::machine::{Program, Routine, Slot};
use crate::step::{self, StepDecay, StepRoutine, SymbolicStep};
use crate::system::{self, System};

/// A neuron model for one population: with its step, and with the parameters that all its neurons share built in.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Compiled {
    /// The names of the model's variables, which come first in a neuron's state.
    pub variables: Vec<String>,
    /// The names of the rest of the state. Each has a dot in it, so that no variable can have the same.
    pub hidden: Vec<String>,
    /// How many numbers that state has in all.
    pub state_len: usize,
    /// Whether any variable has a derivative.
    pub has_differential_equations: bool,
    /// For each variable, its decay if that is all that changes it in a step without a spike.
    pub decays: Vec<Option<StepDecay>>,
    /// How many [`Slot::Derived`] there are.
    pub derived_len: usize,
    /// The names of the receptors.
    pub receptors: Vec<String>,
    /// For each, its place in [`Definition::receptors`], where the items of a list share one.
    pub receptor_texts: Vec<usize>,
    /// The numbers of those that take their spikes one by one. All spikes at such a receptor need the same weight, its
    /// [`Slot::SpikeWeight`], so that the sum of the weights tells how many there are.
    pub per_spike_receptors: Vec<usize>,
    /// Those among them that are [ordered](Definition::ordered_receptors). Their sums count the spikes, whose weights may differ.
    pub ordered_receptors: Vec<usize>,
    /// All that some of those do, in order. The caller has to do it ahead of the `step`, which ignores their input.
    pub additions: Vec<Addition>,
    /// The variables, and then the subexpressions that follow from the state and the parameters.
    pub recordables: Vec<Recordable>,
    /// What the parameters must meet.
    pub requirements: Vec<Requirement>,
    /// Works out each [`Slot::Derived`] from a neuron's parameters.
    pub derive: Routine,
    /// Sets each [`Slot::State`] for time 0.
    pub initialize: Routine,
    /// Takes a step.
    pub step: StepRoutine,
    /// Runs the receptors' statements at the beginning of a step, for spikes with a delay of 0. No neuron fires in it.
    pub early_input: StepRoutine,
}

/// What each spike at an ordered receptor adds to a variable.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Addition {
    /// The number of that receptor.
    pub receptor: usize,
    /// The place of that variable in the state.
    pub variable: usize,
    /// Gives the amount from the same slots as a [`Recordable`], with the time at which the step begins. The receptor changes none of them.
    pub factor: Routine,
    /// Whether that is multiplied by the spike's weight.
    pub is_weighted: bool,
    /// Another variable. Where that is 0, nothing is added. The factor then often is the same for all neurons.
    pub switch: Option<usize>,
}

/// A quantity that can be recorded.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recordable {
    /// As in the equations. The items of a list `g` are `g_1`, `g_2` and so on.
    pub name: String,
    /// Empty for a pure number.
    pub unit: String,
    /// Gives it from [`Slot::State`], [`Slot::Derived`], [`Slot::Time`] and [`Slot::StepStart`].
    pub routine: Routine,
}

/// A condition on the parameters.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Requirement {
    /// As it was written.
    pub text: String,
    /// The names that it mentions.
    pub names: Vec<String>,
    /// Gives 1 from the [`Slot::Parameter`]s of a neuron that meets it.
    pub routine: Routine,
}

impl Requirement {
    /// The items that it reads, among those of the parameters that differ between neurons.
    pub fn parameters(&self) -> impl Iterator<Item = usize> {
        self.routine
            .slots
            .iter()
            .filter_map(|slot| if let Slot::Parameter(item) = *slot { Some(item) } else { None })
    }
}

impl Definition {
    /// Compiles the model for one population, or reports the first thing that is wrong with it.
    pub fn compile(&self, usage: Usage) -> Result<Compiled> {
        let graph = &mut Graph::default();
        let mut system = System::new(graph, self, usage)?;
        let additions = step::take_out_additions(graph, &mut system);
        let SymbolicStep { programs: step, hidden, decays } = step::programs(graph, &system, self, usage)?;

        // These depend on something that is gone when the step is over.
        let is_fleeting =
            |slot| matches!(slot, Slot::Current | Slot::Uniform(_) | Slot::SharedUniform(_) | Slot::Local(_));
        let named: Vec<_> =
            system.named.iter().filter(|(.., value)| !graph.reads(*value, is_fleeting)).collect();
        let early_input = step::early_input(graph, &system, system.variables.len() + hidden.len());
        let mut programs = [step, early_input].concat();
        programs.extend(named.iter().map(|&&(.., value)| vec![(Slot::Result, value)]));
        programs.extend(additions.iter().map(|it| vec![(Slot::Result, it.factor)]));
        let derived = codegen::hoist(graph, &mut programs);
        let initial = initial_state(graph, &system, usage, &hidden);

        let (step, others) = programs.split_at(step::PROGRAMS);
        let (early_input, observations) = others.split_at(step::PROGRAMS);
        let additions =
            additions.iter().zip(observations[named.len()..].chunks(1)).map(|(it, program)| Addition {
                receptor: it.receptor,
                variable: it.variable,
                factor: codegen::routine(graph, program),
                is_weighted: it.is_weighted,
                switch: it.switch,
            });
        let recordables = named.iter().zip(observations.chunks(1)).map(|((name, unit, _), program)| {
            Recordable { name: name.clone(), unit: unit.clone(), routine: codegen::routine(graph, program) }
        });
        let requirements = system.requirements.iter().map(|(text, names, holds)| Requirement {
            text: text.clone(),
            names: names.clone(),
            routine: codegen::routine(graph, &[vec![(Slot::Result, *holds)]]),
        });
        let names = system.variables.iter().map(|it| &*it.name).chain(hidden.iter().map(|&(name, _)| name));
        let (hidden, variables) = names.map(str::to_owned).partition(|name| name.contains('.'));
        Ok(Compiled {
            variables,
            hidden,
            state_len: initial.len(),
            has_differential_equations: system.variables.iter().any(|variable| variable.derivative.is_some()),
            decays,
            derived_len: derived.len(),
            receptors: system.receptors.iter().map(|receptor| receptor.name.clone()).collect(),
            receptor_texts: system.receptors.iter().map(|receptor| receptor.text).collect(),
            per_spike_receptors: (0..system.receptors.len())
                .filter(|&nth| system.receptors[nth].is_per_spike)
                .collect(),
            ordered_receptors: (0..system.receptors.len())
                .filter(|&nth| system.receptors[nth].is_ordered)
                .collect(),
            additions: additions.collect(),
            recordables: recordables.collect(),
            requirements: requirements.collect(),
            derive: codegen::derivation(graph, derived, usage.dt_ms),
            initialize: codegen::routine(graph, &[initial]),
            step: StepRoutine(codegen::routine(graph, step)),
            early_input: StepRoutine(codegen::routine(graph, early_input)),
        })
    }
}

impl Compiled {
    /// Whether its steps draw random numbers.
    pub fn has_noise(&self) -> bool {
        self.step
            .0
            .slots
            .iter()
            .any(|slot| matches!(slot, Slot::Uniform(_) | Slot::SpikeUniform(_) | Slot::SharedUniform(_)))
    }

    /// About the memory that its programs take.
    pub fn bytes(&self) -> usize {
        let observations = self.recordables.iter().map(|recordable| &recordable.routine);
        let routines = [&self.derive, &self.initialize, &self.step.0, &self.early_input.0]
            .into_iter()
            .chain(observations);
        routines.flat_map(|routine| &routine.programs).map(Program::bytes).sum()
    }

    /// Whether a current from outside the network has any effect on it.
    pub fn takes_current(&self) -> bool {
        self.step.0.register_of(Slot::Current).is_some()
    }
}

/// A variable begins at the neuron's value for it. If there is none it begins at 0, and the definition may set it.
fn initial_state(
    graph: &mut Graph,
    system: &System,
    usage: Usage,
    hidden: &[step::HiddenVariable],
) -> SlotUpdates {
    let (mut values, mut is_given) = (Vec::new(), Vec::new());
    for (nth, variable) in system.variables.iter().enumerate() {
        let has_value = usage.initialised.contains(&&*variable.name);
        let given = if has_value { graph.slot(Slot::Initial(nth)) } else { graph.constant(Usage::NOT_GIVEN) };
        is_given.push(graph.is_finite(given));
        let value = graph.select(is_given[nth], given, 0.0);
        values.push(system::converted(graph, value.into(), variable.kind).id);
    }
    for &(variable, value) in &system.initial {
        let now: Substitution =
            system.variables.iter().map(|variable| variable.value).zip(values.clone()).collect();
        let stated = graph.substitute(value, &now);
        values[variable] = graph.select(is_given[variable], values[variable], stated);
    }
    values.extend(hidden.iter().map(|&(_, value)| graph.constant(value)));
    values.into_iter().enumerate().map(|(nth, value)| (Slot::State(nth), value)).collect()
}
