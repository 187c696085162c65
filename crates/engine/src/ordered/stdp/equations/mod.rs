//! Synapses that follow equations.
//!
//! Each has its own variables, and a *clock*: the step in which its last event reached it. They go through the same
//! batches as those of the built-in rules, and find their targets' events by the same search.
//!
//! To *catch up* is to take the events of the target that have arrived. A synapse takes the same events in the same order
//! whenever it does that, so it changes no later bit. It is done before a weight is read or saved, and lets targets forget.

mod events;
mod switching;
mod validity;

use std::cmp::Ordering;

use ranvier_equations::{CompiledSynapse, Slot};
use ranvier_model::{End, ModelError, NeuronId, Step, SynapseEquations};
use ranvier_wiring::Listing;

pub use self::events::{EquationBatch, Event};
use super::program::BoundProgram;
use super::synapses::{PlasticSynapses, WEIGHT, stdp_of};
use crate::ordered::RecentSpikes;
use crate::ordered::drawn::draw_parameter;

/// The programs of a synapse model.
///
/// A synapse's values are numbered: its weight as that is read, its variables, its clock, and then the parameters that are
/// drawn for it. `w` is among the variables only if it drifts, since the weight otherwise serves for it.
pub struct EquationRule {
    /// The number and the name of each variable of the model.
    pub variables: Vec<(usize, String)>,
    /// Those of `w` and of the clock.
    pub w: usize,
    pub clock: usize,
    /// The number and the name of each value that is saved, beside the weight.
    pub saved: Vec<(usize, String)>,
    pub is_lazy: bool,
    /// Whether the derivative of another variable reads `w`.
    pub is_weight_followed: bool,
    initialize: BoundProgram,
    on_pre: BoundProgram,
    on_post: Option<BoundProgram>,
    on_modulator: Option<BoundProgram>,
    idle: BoundProgram,
    pub drifting: Option<DriftingWeight>,
    modulators: Vec<Modulator>,
}

/// What synapses have more if `w` has a derivative.
pub struct DriftingWeight {
    /// The programs of [`ranvier_equations::DriftingWeight`].
    show: BoundProgram,
    idle_before_switch: BoundProgram,
    is_learning: bool,
    /// Whether they have learnt since their last events. It differs only while a [switch](switching) waits for the next step.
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

/// The items of the parameters that are drawn for each synapse.
pub fn drawn_items(equations: &SynapseEquations) -> impl Iterator<Item = usize> {
    (0..equations.params.len())
        .filter(|&item| matches!(equations.params[item].1, ranvier_model::Value::Drawn(_)))
}

/// How many numbers a synapse has in a checkpoint. A weight that drifts is there as it is read, and as its last event left it.
pub fn saved_values(compiled: &CompiledSynapse) -> usize {
    compiled.variables.len() + 1 + usize::from(compiled.drifting.is_some())
}

impl EquationRule {
    /// The rule of a `listing`, and its synapses with their weights and parameters.
    pub fn with_synapses(
        listing: &Listing,
        equations: &SynapseEquations,
    ) -> Result<(Self, PlasticSynapses), ModelError> {
        let (network, compiled) = (listing.network, &equations.compiled);
        let (projection, drawn) =
            (&network.projections[listing.index], Vec::from_iter(drawn_items(equations)));
        let (drifts, clock) = (compiled.drifting.is_some(), saved_values(compiled) - 1);
        let of_state = |nth: usize| match nth.cmp(&compiled.weight) {
            Ordering::Equal if !drifts => WEIGHT,
            Ordering::Greater if !drifts => nth,
            _ => nth + 1,
        };
        let number_of = |slot| match slot {
            Slot::State(nth) => Some(of_state(nth)),
            Slot::Parameter(item) => drawn.iter().position(|&it| it == item).map(|nth| clock + 1 + nth),
            _ => None,
        };
        let names = compiled.variables.iter().map(|name| format!("variables.{name}")).chain(["clock".into()]);
        let (saved, is_learning) = ((0..).map(of_state).zip(names), stdp_of(listing).is_learning);
        let bind = |routine| BoundProgram::new(listing.level, routine, number_of);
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
        let rule = Self {
            variables: (0..).map(of_state).zip(compiled.variables.iter().cloned()).collect(),
            w: of_state(compiled.weight),
            clock,
            saved: saved.filter(|&(number, _)| number != WEIGHT).collect(),
            is_lazy: equations.definition.is_lazy,
            is_weight_followed: compiled.is_weight_followed,
            initialize: bind(&compiled.initialize),
            on_pre: bind(&compiled.on_pre),
            on_post: compiled.on_post.as_ref().map(bind),
            on_modulator: compiled.on_modulator.as_ref().map(bind),
            idle: bind(&compiled.idle),
            drifting: compiled.drifting.as_ref().map(|it| DriftingWeight {
                show: bind(&it.show),
                idle_before_switch: bind(&it.idle_before_switch),
                is_learning,
                was_learning: is_learning,
                was_learning_of_old: (network.past.frozen_in_old_parent.as_ref())
                    .map_or(is_learning, |frozen| !frozen.contains(&projection.number)),
            }),
            modulators: modulators.collect(),
        };
        let mut synapses = PlasticSynapses::new(listing, clock + 1 + drawn.len())?;
        let table = &mut synapses.table;
        for synapse in (0..table.records.len()).take_while(|_| drifts) {
            table.records.set_value(synapse, rule.w, table.records.value(synapse, WEIGHT));
        }
        for (number, &item) in (clock + 1..).zip(&drawn) {
            let (name, value) = &equations.params[item];
            let values = draw_parameter(listing, table, item as u32, name, value).into_iter().enumerate();
            values.for_each(|(synapse, value)| table.records.set_value(synapse, number, value));
        }
        Ok((rule, synapses))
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
