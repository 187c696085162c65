//! Synapses that follow equations. They go through the same batches as those of the built-in rules, and find their targets'
//! events by the same search.
//!
//! A projection has one of two [forms]. In the *shared* form, its neurons hold the variables that cannot differ between
//! their synapses, and a common rule leaves a synapse nothing but its weight. In the *full* form each synapse holds all
//! variables. A synapse that has a variable with a derivative also has a *clock*: the step in which its last event reached it.
//!
//! To *catch up* is to take the events of the target that have arrived. A synapse takes the same events in the same order
//! whenever it does that, so it changes no later bit. It is done before a weight is read or saved, and lets targets forget.

mod columns;
mod drawing;
mod events;
mod forms;
mod initial;
mod inputs;
mod programs;
mod switching;
mod validity;

use std::sync::Mutex;

use ranvier_equations::{CompiledSynapse, EventRoutines, Slot};
use ranvier_model::{End, ModelError, NeuronId, Step, SynapseEquations};
use ranvier_wiring::Listing;

pub use self::columns::{ColumnProgram, ProgramScratch, SpacedColumn};
pub use self::events::{EquationBatch, Event};
use self::programs::Programs;
pub use self::programs::{Numbering, drawn_items};
use super::draws::PassKeys;
use super::shared::SharedRule;
use super::synapses::{PlasticSynapses, WEIGHT, stdp_of};
use crate::ordered::RecentSpikes;

/// A synapse model as one projection onto one block runs it.
pub struct EquationRule {
    compiled: CompiledSynapse,
    pub numbers: Numbering,
    /// Those of its present form.
    pub programs: Programs,
    pub is_shared: bool,
    /// Which of its input's [`SharedByTargets`](super::shared::SharedByTargets) it reads in the shared form.
    pub of_targets: usize,
    /// The programs for its sources' and its targets' variables, once anything has read those.
    shared_rules: Mutex<Option<[SharedRule; 2]>>,
    /// The clock with which all synapses have last caught up. One without a clock of its own has seen its target's events through
    /// this step or its source's last spike, whichever is later.
    pub caught_up: Step,
    pub is_lazy: bool,
    /// `None` unless `w` has a derivative.
    pub learning: Option<LearningSetting>,
    modulators: Vec<Modulator>,
    /// For the random numbers of `on_pre`.
    pub keys: PassKeys,
}

/// Whether a weight with a derivative follows it.
pub struct LearningSetting {
    is_learning: bool,
    /// Whether it has since the synapses' last events. It differs only while a [switch](switching) waits for the next step.
    was_learning: bool,
    /// The same for a loaded state that does not say, since numerics 8 or earlier has saved it.
    was_learning_of_old: bool,
}

/// Neurons of one population whose spikes reach all synapses.
struct Modulator {
    population: usize,
    first_neuron: NeuronId,
    neurons: End,
    /// The synapses take one of their spikes before the step that is so much later.
    lookahead: Step,
}

impl EquationRule {
    /// The rule of a `listing`, and its synapses with their weights and parameters.
    pub fn with_synapses(
        listing: &Listing,
        equations: &SynapseEquations,
    ) -> Result<(Self, PlasticSynapses), ModelError> {
        let (network, compiled) = (listing.network, &equations.compiled);
        let (projection, is_learning) = (&network.projections[listing.index], stdp_of(listing).is_learning);
        let same_number =
            network.projections[listing.index..].iter().take_while(|it| it.number == projection.number);
        let feed = network.modulator_of(projection);
        let modulators =
            same_number.filter(|it| it.synapse == feed && it.target == projection.target).map(|it| {
                Modulator {
                    population: it.source,
                    first_neuron: network.populations[it.source].neurons.start,
                    neurons: network.ends(it).sources,
                    lookahead: network.steps_to_sums(it) + it.foresight(),
                }
            });
        let (numbers, is_shared) = (Numbering::new(equations), compiled.shared_at_start().is_some());
        let rule = Self {
            programs: Programs::new(listing.level, compiled, &numbers, is_shared),
            compiled: compiled.clone(),
            numbers,
            is_shared,
            of_targets: 0,
            shared_rules: Mutex::default(),
            caught_up: 0,
            is_lazy: equations.definition.is_lazy,
            learning: compiled.events.drifting.as_ref().map(|_| LearningSetting {
                is_learning,
                was_learning: is_learning,
                was_learning_of_old: (network.past.frozen_in_old_parent.as_ref())
                    .map_or(is_learning, |frozen| !frozen.contains(&projection.number)),
            }),
            modulators: modulators.collect(),
            keys: PassKeys::new(listing),
        };
        let mut synapses = PlasticSynapses::new(listing, rule.values())?;
        rule.fill_records(listing, equations, &mut synapses.table)?;
        Ok((rule, synapses))
    }

    /// How many values a synapse's record has.
    pub fn values(&self) -> usize {
        self.numbers.values(self.is_shared)
    }

    pub fn has_clock(&self) -> bool {
        self.numbers.clock < self.values()
    }

    /// The number and the name of each variable of the model.
    pub fn variables(&self) -> impl Iterator<Item = (usize, &str)> {
        self.numbers.of_variables.iter().copied().zip(self.compiled.variables.iter().map(String::as_str))
    }

    /// The number of each value of a record that is saved beside the weight, with the name of its column.
    pub fn saved(&self) -> impl Iterator<Item = (usize, String)> {
        let variables = self.variables().map(|(number, name)| (number, format!("variables.{name}")));
        let all = variables.chain([(self.numbers.clock, "clock".to_owned())]);
        all.filter(|&(number, _)| number != WEIGHT && number < self.values())
    }

    /// Whether nothing that its targets do concerns it.
    pub fn ignores_targets(&self) -> bool {
        self.compiled.events.on_post.is_none()
            && self.compiled.target_variables.is_empty()
            && self.numbers.target.is_empty()
    }

    /// Whether a synapse holds nothing but `w`, and a spike does nothing but pass that on in the order of the sources.
    pub fn only_passes_its_weight(&self) -> bool {
        let CompiledSynapse { shared, variables, source_variables, .. } = &self.compiled;
        let is_idle = |it: &EventRoutines| {
            it.on_pre.only_gives(Slot::State(0)) && it.passes.step.is_none() && it.passes.periodic.is_empty()
        };
        self.is_shared
            && (self.values(), variables.len(), source_variables.len()) == (1, 1, 0)
            && self.ignores_targets()
            && shared.as_ref().is_some_and(|it| is_idle(&it.events))
    }

    /// Whether the derivative of another variable reads `w`.
    pub fn is_weight_followed(&self) -> bool {
        self.compiled.is_weight_followed
    }

    /// How many spikes of the modulator the synapses take before a `step`.
    pub fn modulations(&self, sources: &RecentSpikes, step: Step) -> usize {
        let count = |it: &Modulator| {
            let fired = (step > it.lookahead).then(|| sources.of(it.population, step - it.lookahead));
            fired
                .into_iter()
                .flatten()
                .filter(|spike| it.neurons.view.position(spike.neuron - it.first_neuron).is_some())
                .count()
        };
        self.modulators.iter().map(count).sum()
    }

    /// The last of some `steps` through which no spike of the modulator can come, but for those of the first.
    pub fn last_unmodulated(&self, sources: &RecentSpikes, [first, last]: [Step; 2]) -> Step {
        let known = self
            .modulators
            .iter()
            .map(|it| sources.history(it.population).complete().saturating_add(it.lookahead));
        let last = known.fold(last, Step::min).max(first);
        (first..last).find(|&step| self.modulations(sources, step + 1) > 0).unwrap_or(last)
    }
}
