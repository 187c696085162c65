//! Setting and listing the variables of synapses between two steps.

use ranvier_model::{
    ChosenPair, MiscountedWeights, Network, NeuronId, Projection, Stdp, Step, Synapse, SynapseVariable, View,
    WeightAssignment,
};
use ranvier_wiring::SynapseTable;

use super::batch::Targets;
use super::equations::Event;
use super::projection::{PlasticProjection, StdpScratch};
use crate::FaultKind;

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

    /// Makes an `assignment` to the `values` of its variable. An error has the neuron that it does not fit.
    fn apply(
        &self,
        assignment: &WeightAssignment,
        table: &SynapseTable,
        values: &mut [f64],
    ) -> Result<(), (NeuronId, MiscountedWeights)> {
        let indices = table.neurons.start - self.first_target..table.neurons.end - self.first_target;
        let outcome = assignment.apply(&indices, |visit| {
            for (_, synapse) in self.chosen(table, &assignment.sources, &assignment.targets) {
                let value = &mut values[synapse];
                visit(indices.start + table.place(synapse) as u32, value);
                if assignment.variable == SynapseVariable::Weight {
                    *value = value.clamp(self.bounds.0, self.bounds.1);
                }
            }
        });
        outcome.map_err(|counts| (self.first_target + counts.target, counts))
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

impl PlasticProjection {
    /// Makes the assignments that come after the step `now`.
    pub(super) fn make_assignments(&mut self, now: Step, targets: &Targets, scratch: &mut StdpScratch) {
        for nth in 0..self.assignments.due(now).len() {
            // The number of the value that it sets, unless that is kept in the weights.
            let number = match self.assignments.due(now)[nth].variable {
                SynapseVariable::Weight => self.rule.equations().filter(|it| it.drifts()).map(|it| it.weight),
                SynapseVariable::Other(number) => Some(number),
            };
            if self.is_up_to_date_when_read() {
                // A value that may change between events holds from now on, so the clocks have to be set.
                self.visit(
                    if number.is_some() { Event::Idle } else { Event::Read },
                    now,
                    None,
                    targets,
                    scratch,
                );
            }
            let Self { synapses, assignments, .. } = self;
            let values = number.map_or(&mut synapses.weights, |number| &mut synapses.values[number]);
            if let Err((neuron, counts)) =
                assignments.apply(&assignments.due(now)[nth], &synapses.table, values)
            {
                let kind = FaultKind::MiscountedWeights { projection: synapses.number, counts };
                synapses.fault.get_or_insert((now + 1, neuron, kind));
            }
        }
    }

    /// The `chosen` synapses, as the assignments that come after the step `now` will leave them. They must have caught up.
    pub(super) fn list(&self, chosen: &ChosenPair, now: Step) -> Vec<Synapse> {
        let (table, assignments) = (&self.synapses.table, &self.assignments);
        let synapses = Vec::from_iter(assignments.chosen(table, &chosen.sources, &chosen.targets));
        let due = Vec::from_iter(assignments.due(now).iter().filter(|it| it.variable == chosen.variable));
        let numbers = synapses.iter().map(|&(_, synapse)| synapse);
        let values = if due.is_empty() {
            self.values(chosen.variable, now, numbers)
        } else {
            let mut all = self.values(chosen.variable, now, 0..self.synapses.weights.len());
            // The next step reports one that does not fit.
            due.iter().for_each(|assignment| _ = assignments.apply(assignment, table, &mut all));
            numbers.map(|synapse| all[synapse]).collect()
        };
        synapses
            .iter()
            .zip(values)
            .map(|(&(source, number), value)| table.synapse(source, number, value))
            .collect()
    }
}
