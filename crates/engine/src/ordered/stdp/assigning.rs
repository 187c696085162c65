//! Setting and listing the variables of synapses between two steps.

use ranvier_model::{
    ChosenPair, MiscountedWeights, Network, NeuronId, Projection, Stdp, Step, Synapse, SynapseVariable, View,
    WeightAssignment,
};
use ranvier_wiring::SynapseTable;

use super::batch::Targets;
use super::equations::Event;
use super::projection::{PlasticProjection, StdpScratch};
use super::synapses::{PlasticSynapses, WEIGHT};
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

    /// The numbers of the synapses that an `assignment` is for, in order.
    fn numbers(&self, table: &SynapseTable, assignment: &WeightAssignment) -> Vec<usize> {
        self.chosen(table, &assignment.sources, &assignment.targets).map(|(_, number)| number).collect()
    }

    /// Makes it to the `values` of those synapses. An error has the neuron that it does not fit.
    fn apply(
        &self,
        assignment: &WeightAssignment,
        table: &SynapseTable,
        numbers: &[usize],
        values: &mut [f64],
    ) -> Result<(), (NeuronId, MiscountedWeights)> {
        let indices = table.neurons.start - self.first_target..table.neurons.end - self.first_target;
        let outcome = assignment.apply(&indices, |visit| {
            for (&synapse, value) in numbers.iter().zip(values) {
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
            let number = match (self.assignments.due(now)[nth].variable, self.rule.equations()) {
                (_, None) => WEIGHT,
                (SynapseVariable::Weight, Some(rule)) => rule.w,
                (SynapseVariable::Other(nth), Some(rule)) => rule.variables[nth],
            };
            if self.is_up_to_date_when_read() {
                // A value that may change between events holds from now on, so the clocks have to be set.
                self.visit(
                    if number == WEIGHT { Event::Read } else { Event::Idle },
                    now,
                    None,
                    targets,
                    scratch,
                );
            }
            let Self {
                synapses: PlasticSynapses { table, fault, number: projection, .. }, assignments, ..
            } = self;
            let assignment = &assignments.due(now)[nth];
            let numbers = assignments.numbers(table, assignment);
            let mut values =
                Vec::from_iter(numbers.iter().map(|&synapse| table.records.value(synapse, number)));
            if let Err((neuron, counts)) = assignments.apply(assignment, table, &numbers, &mut values) {
                fault.get_or_insert((
                    now + 1,
                    neuron,
                    FaultKind::MiscountedWeights { projection: *projection, counts },
                ));
            }
            numbers
                .into_iter()
                .zip(values)
                .for_each(|(synapse, value)| table.records.set_value(synapse, number, value));
        }
    }

    /// The `chosen` synapses, as the assignments that come after the step `now` will leave them. They must have caught up.
    pub(super) fn list(&self, chosen: &ChosenPair, now: Step) -> Vec<Synapse> {
        let (table, assignments) = (&self.synapses.table, &self.assignments);
        let synapses = Vec::from_iter(assignments.chosen(table, &chosen.sources, &chosen.targets));
        let numbers = synapses.iter().map(|&(_, synapse)| synapse);
        let due = Vec::from_iter(assignments.due(now).iter().filter(|it| it.variable == chosen.variable));
        let values = if due.is_empty() {
            self.values(chosen.variable, now, numbers)
        } else {
            let mut all = self.values(chosen.variable, now, 0..self.synapses.len());
            for assignment in due {
                let numbers = assignments.numbers(table, assignment);
                let mut values = Vec::from_iter(numbers.iter().map(|&synapse| all[synapse]));
                // The next step reports one that does not fit.
                _ = assignments.apply(assignment, table, &numbers, &mut values);
                numbers.into_iter().zip(values).for_each(|(synapse, value)| all[synapse] = value);
            }
            numbers.map(|synapse| all[synapse]).collect()
        };
        synapses
            .iter()
            .zip(values)
            .map(|(&(source, number), value)| table.synapse(source, number, value))
            .collect()
    }
}
