//! Synapses that follow equations.
//!
//! Each has its own variables, and a *clock*: the step in which its last event reached it. They go through the same
//! batches as those of the built-in rules, and find their targets' events by the same search.
//!
//! To *catch up* is to take the events of the target that have arrived. A synapse takes the same events in the same order
//! whenever it does that, so it changes no later bit. It is done before a weight is read or saved, and lets targets forget.

mod events;
mod reading;

use ranvier_equations::{CompiledSynapse, Slot};
use ranvier_model::{End, NeuronId, Step, SynapseEquations};
use ranvier_simd::hints;
use ranvier_wiring::Listing;

pub use self::events::{EquationBatch, Event};
use super::program::BoundProgram;
use super::synapses::PlasticSynapses;
use crate::ordered::RecentSpikes;
use crate::ordered::drawn::draw_parameter;

/// The programs of a synapse model.
///
/// A synapse's values are numbered: its variables, its clock, and then the parameters that are drawn for it.
pub struct EquationRule {
    /// The names under which the variables and the clock are saved.
    pub names: Vec<String>,
    pub weight: usize,
    pub is_lazy: bool,
    initialize: BoundProgram,
    on_pre: BoundProgram,
    on_post: Option<BoundProgram>,
    on_modulator: Option<BoundProgram>,
    idle: BoundProgram,
    /// Those of a [weight that drifts](ranvier_equations::DriftingWeight), in the order of its fields.
    drifting: Option<[BoundProgram; 2]>,
    modulators: Vec<Modulator>,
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
    /// It gives the `synapses` a column for each of their values. That of `w` is empty unless it drifts, since their weights serve for it.
    pub fn new(listing: &Listing, equations: &SynapseEquations, synapses: &mut PlasticSynapses) -> Self {
        let PlasticSynapses { table, weights, values, .. } = synapses;
        let (network, compiled) = (listing.network, &equations.compiled);
        let (projection, drawn) =
            (&network.projections[listing.index], Vec::from_iter(drawn_items(equations)));
        let number_of = |slot| match slot {
            Slot::State(nth) => Some(nth),
            Slot::Parameter(item) => {
                drawn.iter().position(|&it| it == item).map(|nth| compiled.variables.len() + 1 + nth)
            }
            _ => None,
        };
        let bind = |routine| BoundProgram::new(listing.level, routine, number_of);
        let same_number =
            network.projections[listing.index..].iter().take_while(|it| it.number == projection.number);
        let modulators =
            same_number.filter(|it| it.is_modulator() && it.target == projection.target).map(|it| {
                Modulator {
                    population: it.source,
                    first_neuron: network.populations[it.source].neurons.start,
                    neurons: network.ends(it).sources,
                    lookahead: network.steps_to_sums(it),
                }
            });
        let rule = Self {
            names: compiled
                .variables
                .iter()
                .map(|name| format!("variables.{name}"))
                .chain(["clock".into()])
                .collect(),
            weight: compiled.weight,
            is_lazy: equations.definition.is_lazy,
            initialize: bind(&compiled.initialize),
            on_pre: bind(&compiled.on_pre),
            on_post: compiled.on_post.as_ref().map(bind),
            on_modulator: compiled.on_modulator.as_ref().map(bind),
            idle: bind(&compiled.idle),
            drifting: compiled.drifting.as_ref().map(|it| [&it.show, &it.as_if_learning].map(bind)),
            modulators: modulators.collect(),
        };
        let own = (0..rule.names.len()).map(|number| {
            let mut column = hints::with_huge_pages(if rule.is_weights(number) { 0 } else { weights.len() });
            match number {
                _ if rule.is_weights(number) => {}
                _ if number == rule.weight => column.extend_from_slice(weights),
                _ => column.resize(weights.len(), 0.0),
            }
            column
        });
        let drawn = drawn.iter().map(|&item| {
            let (name, value) = &equations.params[item];
            draw_parameter(listing, table, item as u32, name, value)
        });
        *values = own.chain(drawn).collect();
        rule
    }

    /// Whether `w` changes between events.
    pub fn drifts(&self) -> bool {
        self.drifting.is_some()
    }

    /// Whether the value with this `number` is kept in the projection's weights.
    pub fn is_weights(&self, number: usize) -> bool {
        number == self.weight && !self.drifts()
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
