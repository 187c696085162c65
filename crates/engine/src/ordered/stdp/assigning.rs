//! Setting and listing the weights of a table between two steps. It knows nothing of how they learn.

use std::borrow::Cow;

use ranvier_model::{
    MiscountedWeights, Network, NeuronId, Projection, Stdp, Step, Synapse, View, WeightAssignment,
};
use ranvier_wiring::SynapseTable;

/// They follow from the model, and so are no state. What is saved at their time is still without them.
pub struct WeightAssignments {
    /// Ordered by step.
    pub all: Vec<WeightAssignment>,
    first_source: NeuronId,
    first_target: NeuronId,
    bounds: (f64, f64),
}

impl WeightAssignments {
    pub fn new(network: &Network, projection: &Projection, stdp: &Stdp) -> Self {
        let [first_source, first_target] =
            [projection.source, projection.target].map(|at| network.populations[at].neurons.start);
        Self { all: projection.assignments.clone(), first_source, first_target, bounds: stdp.weight_bounds() }
    }

    /// Takes one more, and forgets those that are earlier.
    pub fn add(&mut self, new: &WeightAssignment) {
        self.all.retain(|it| it.step >= new.step);
        self.all.insert(self.all.partition_point(|it| it.step == new.step), new.clone());
    }

    /// Makes those that come after the step `now`. An error has the neuron that one of them does not fit.
    #[inline]
    pub fn apply(
        &self,
        now: Step,
        table: &SynapseTable,
        weights: &mut [f64],
    ) -> Result<(), (NeuronId, MiscountedWeights)> {
        for assignment in self.due(now) {
            let indices = table.neurons.start - self.first_target..table.neurons.end - self.first_target;
            let outcome = assignment.apply(&indices, |visit| {
                for (_, synapse) in self.chosen(table, &assignment.sources, &assignment.targets) {
                    let weight = &mut weights[synapse];
                    visit(indices.start + table.place(synapse) as u32, weight);
                    *weight = weight.clamp(self.bounds.0, self.bounds.1);
                }
            });
            outcome.map_err(|counts| (self.first_target + counts.target, counts))?;
        }
        Ok(())
    }

    /// The synapses from some `sources` onto some `targets`, as those that come after the step `now` will leave them.
    pub fn list(
        &self,
        now: Step,
        table: &SynapseTable,
        weights: &[f64],
        sources: &View,
        targets: &View,
    ) -> Vec<Synapse> {
        let mut weights = Cow::Borrowed(weights);
        if !self.due(now).is_empty() {
            // The next step reports one that does not fit.
            _ = self.apply(now, table, weights.to_mut());
        }
        let synapses = self.chosen(table, sources, targets).map(|(source, synapse)| Synapse {
            source,
            target: table.neurons.start + table.place(synapse) as NeuronId,
            weight: weights[synapse],
            delay_steps: table.delay_steps(synapse),
        });
        synapses.collect()
    }

    /// The first step from `now` on after which one comes.
    pub fn next(&self, now: Step) -> Step {
        self.all.get(self.all.partition_point(|it| it.step < now)).map_or(Step::MAX, |it| it.step)
    }

    fn due(&self, now: Step) -> &[WeightAssignment] {
        let [first, end] = [now, now + 1].map(|step| self.all.partition_point(|it| it.step < step));
        &self.all[first..end]
    }

    /// The source and the number of each synapse from some `sources` onto some `targets`, in order.
    fn chosen(
        &self,
        table: &SynapseTable,
        sources: &View,
        targets: &View,
    ) -> impl Iterator<Item = (NeuronId, usize)> {
        let (span, first) = (targets.span(), table.neurons.start - self.first_target);
        let places = table.places_of(&(self.first_target + span.start..self.first_target + span.end));
        let rows = (!places.is_empty()).then(|| table.rows_onto(places)).into_iter().flatten();
        rows.filter(|&(source, _)| sources.position(source - self.first_source).is_some())
            .flat_map(|(source, synapses)| synapses.map(move |synapse| (source, synapse)))
            .filter(move |&(_, synapse)| targets.position(first + table.place(synapse) as u32).is_some())
    }
}
