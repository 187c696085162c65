//! The assignments to the synapses of a table. It knows nothing of how they learn.

use std::ops::Range;

use ranvier_model::{
    AssignedWeights, MiscountedWeights, Network, NeuronId, Projection, Stdp, Step, SynapseVariable, View,
    WeightAssignment,
};
use ranvier_wiring::SynapseTable;

use super::equations::drawn_items;
use super::synapses::WEIGHT;

/// They follow from the model, and so are no state. What is saved at their time is still without them.
pub struct WeightAssignments {
    /// Ordered by step.
    pub all: Vec<WeightAssignment>,
    first_source: NeuronId,
    first_target: NeuronId,
    bounds: (f64, f64),
    /// If each synapse has a `Wmax` of its own, the number of that among its values.
    own_bound: Option<usize>,
}

impl WeightAssignments {
    pub fn new(network: &Network, projection: &Projection, stdp: &Stdp) -> Self {
        let [first_source, first_target] =
            [projection.source, projection.target].map(|at| network.populations[at].neurons.start);
        let bounds = stdp.clipping_bounds();
        let bounded = projection.synapse_equations().filter(|it| it.is_built_in && bounds.1.is_finite());
        let own_bound = bounded.and_then(|it| drawn_items(it).position(|item| it.params[item].0 == "Wmax"));
        Self {
            all: projection.assignments.clone(),
            first_source,
            first_target,
            bounds,
            own_bound: own_bound.map(|nth| WEIGHT + 1 + nth),
        }
    }

    /// Takes one more, and forgets those that are earlier.
    pub fn add(&mut self, new: &WeightAssignment) {
        self.all.retain(|it| it.step >= new.step);
        self.all.insert(self.all.partition_point(|it| it.step == new.step), new.clone());
    }

    /// The numbers of the synapses that an `assignment` is for, in order.
    pub fn numbers(&self, table: &SynapseTable, assignment: &WeightAssignment) -> Vec<usize> {
        let chosen = self.chosen(table, &assignment.sources, &assignment.targets);
        let mut numbers = Vec::from_iter(chosen.map(|(_, number)| number));
        // Growing by doubling can leave room for as many again, beside the values that the caller copies next.
        numbers.shrink_to_fit();
        numbers
    }

    /// Makes it to some `synapses`, each a number and a value. They must be all that it has onto these `places`, in order. An error
    /// has the neuron that it does not fit.
    pub fn apply<'a>(
        &self,
        assignment: &WeightAssignment,
        (table, places): (&SynapseTable, &Range<usize>),
        synapses: impl Iterator<Item = (usize, &'a mut f64)>,
    ) -> Result<(), (NeuronId, MiscountedWeights)> {
        let first = table.neurons.start - self.first_target;
        let indices = first + places.start as u32..first + places.end as u32;
        let own_bound = self.own_bound.filter(|_| matches!(assignment.weights, AssignedWeights::Scaled(_)));
        let outcome = assignment.apply(&indices, |visit| {
            for (synapse, value) in synapses {
                // A weight may have been set beyond its own bound, as in NEST. It then grows no further.
                let most = own_bound.map(|it| table.records.value(synapse, it).abs().max(value.abs()));
                visit(first + table.place(synapse) as u32, value);
                if assignment.variable == SynapseVariable::Weight {
                    *value = value.clamp(self.bounds.0, self.bounds.1);
                    most.into_iter().for_each(|most| *value = value.clamp(-most, most));
                }
            }
        });
        outcome.map_err(|counts| (self.first_target + counts.target, counts))
    }

    /// The first step from `now` on after which one comes.
    pub fn next(&self, now: Step) -> Step {
        self.all.get(self.all.partition_point(|it| it.step < now)).map_or(Step::MAX, |it| it.step)
    }

    /// Those that come after the step `now`.
    pub fn due(&self, now: Step) -> &[WeightAssignment] {
        let [first, end] = [now, now + 1].map(|step| self.all.partition_point(|it| it.step < step));
        &self.all[first..end]
    }

    /// The source and the number of each synapse from some `sources` onto some `targets`, in order.
    pub fn chosen(
        &self,
        table: &SynapseTable,
        sources: &View,
        targets: &View,
    ) -> impl Iterator<Item = (NeuronId, usize)> {
        let places = self.places(table, targets);
        let rows = (!places.is_empty()).then(|| table.rows_onto(places)).into_iter().flatten();
        rows.filter(|&(source, _)| self.has_source(sources, source))
            .flat_map(|(source, synapses)| synapses.map(move |synapse| (source, synapse)))
            .filter(move |&(_, synapse)| self.has_target(targets, table, synapse))
    }

    /// The places in a `table` from the first to the last of some `targets`.
    pub fn places(&self, table: &SynapseTable, targets: &View) -> Range<usize> {
        let span = targets.span();
        table.places_of(&(self.first_target + span.start..self.first_target + span.end))
    }

    /// Whether a `source` is among some `sources`.
    #[inline]
    pub fn has_source(&self, sources: &View, source: NeuronId) -> bool {
        sources.position(source - self.first_source).is_some()
    }

    /// Whether a `synapse` ends on one of some `targets`.
    #[inline]
    pub fn has_target(&self, targets: &View, table: &SynapseTable, synapse: usize) -> bool {
        targets.position(table.neurons.start - self.first_target + table.place(synapse) as u32).is_some()
    }
}
