//! Reading, setting and recording the variables of a projection's synapses, between two steps.

use ranvier_model::{ChosenPair, Step, Synapse, SynapseVariable};

use super::batch::Targets;
use super::equations::Event;
use super::program::Lanes;
use super::projection::{PlasticProjection, StdpScratch};
use super::synapses::WEIGHT;
use crate::FaultKind;

impl PlasticProjection {
    /// A `variable` of the synapses with some `numbers`, after the block's step `now`. They must have caught up with that.
    ///
    /// A lazy synapse may have events yet to take, so its variable is as its last one left it.
    pub fn values(
        &self,
        variable: SynapseVariable,
        now: Step,
        numbers: impl Iterator<Item = usize>,
    ) -> Vec<f64> {
        let records = &self.synapses.table.records;
        let (SynapseVariable::Other(nth), Some(rule)) = (variable, self.rule.equations()) else {
            return numbers.map(|synapse| records.value(synapse, WEIGHT)).collect();
        };
        // CPUs differ in the bits that they give a NaN.
        let shown = |value: f64| if value.is_nan() { f64::NAN } else { value };
        let (wanted, idle) = (rule.variables[nth].0, rule.idle_since_last_event());
        let Some(&(result, _)) = idle.changed.iter().find(|it| it.1 == wanted && !rule.is_lazy) else {
            return numbers.map(|synapse| shown(records.value(synapse, wanted))).collect();
        };
        let (mut values, mut registers) = (Vec::new(), Vec::new());
        for synapses in Lanes::all(numbers) {
            idle.try_at(self.synapses.clock_after(now).into(), records, &synapses, &mut registers);
            values.extend(registers[result].0[..synapses.len].iter().copied().map(shown));
        }
        values
    }

    /// Makes the assignments that come after the step `now`.
    pub(super) fn make_assignments(&mut self, now: Step, targets: &Targets, scratch: &mut StdpScratch) {
        for nth in 0..self.assignments.due(now).len() {
            let (number, name) = match (self.assignments.due(now)[nth].variable, self.rule.equations()) {
                (SynapseVariable::Other(nth), Some(rule)) => rule.variables[nth].clone(),
                (_, rule) => (rule.map_or(WEIGHT, |rule| rule.w), SynapseVariable::WEIGHT.to_owned()),
            };
            let numbers = self.assignments.numbers(&self.synapses.table, &self.assignments.due(now)[nth]);
            if self.is_up_to_date_when_read() && !numbers.is_empty() {
                // A value that changes between events, or that another follows, holds from now on. So the clocks have to
                // be set. That is an event, at which a weight is clipped, and the other synapses must not have it.
                let is_followed = self.rule.equations().is_some_and(|rule| rule.is_weight_followed);
                let event = if number == WEIGHT && !is_followed { Event::Read } else { Event::Idle };
                let runs = numbers.chunk_by(|a, b| a + 1 == *b).map(|run| run[0]..run[0] + run.len());
                self.visit(event, now, Some(&Vec::from_iter(runs)), targets, scratch);
            }
            let Self { synapses, assignments, .. } = self;
            let assignment = &assignments.due(now)[nth];
            let mut values =
                Vec::from_iter(numbers.iter().map(|&synapse| synapses.table.records.value(synapse, number)));
            if let Err((neuron, counts)) =
                assignments.apply(assignment, &synapses.table, &numbers, &mut values)
            {
                synapses.note_fault((
                    now + 1,
                    neuron,
                    FaultKind::MiscountedWeights { projection: synapses.number, counts },
                ));
            }
            for (synapse, value) in numbers.into_iter().zip(values) {
                synapses.table.records.set_value(synapse, number, value);
                synapses.check_value(now + 1, synapse, (number, &name), value);
            }
        }
    }

    /// A `variable` of all synapses, as the assignments that come after the step `now` will leave it.
    pub(super) fn assigned_values(&self, variable: SynapseVariable, now: Step) -> Vec<f64> {
        let (table, assignments) = (&self.synapses.table, &self.assignments);
        let mut all = self.values(variable, now, 0..self.synapses.len());
        for assignment in assignments.due(now).iter().filter(|it| it.variable == variable) {
            let numbers = assignments.numbers(table, assignment);
            let mut values = Vec::from_iter(numbers.iter().map(|&synapse| all[synapse]));
            // The next step reports one that does not fit.
            _ = assignments.apply(assignment, table, &numbers, &mut values);
            numbers.into_iter().zip(values).for_each(|(synapse, value)| all[synapse] = value);
        }
        all
    }

    /// The `chosen` synapses after the step `now`, and after the assignments of that time if they `are_assigned`. They must have
    /// caught up.
    pub(super) fn list(&self, chosen: &ChosenPair, now: Step, are_assigned: bool) -> Vec<Synapse> {
        let (table, assignments) = (&self.synapses.table, &self.assignments);
        let synapses = Vec::from_iter(assignments.chosen(table, &chosen.sources, &chosen.targets));
        let numbers = synapses.iter().map(|&(_, synapse)| synapse);
        let values = if !are_assigned || assignments.due(now).iter().all(|it| it.variable != chosen.variable)
        {
            self.values(chosen.variable, now, numbers)
        } else {
            let all = self.assigned_values(chosen.variable, now);
            numbers.map(|synapse| all[synapse]).collect()
        };
        synapses
            .iter()
            .zip(values)
            .map(|(&(source, number), value)| table.synapse(source, number, value))
            .collect()
    }

    /// Takes the samples that are due after this `step`.
    pub(super) fn sample(&mut self, step: Step, targets: &Targets, scratch: &mut StdpScratch) {
        if step == 0 || self.probes.iter().all(|probe| probe.next(step) > step) {
            return;
        }
        let mut probes = std::mem::take(&mut self.probes);
        for probe in probes.iter_mut().filter(|probe| probe.next(step) == step) {
            if self.is_up_to_date_when_read() {
                probe
                    .groups
                    .iter()
                    .for_each(|runs| self.visit(Event::Read, step, Some(runs), targets, scratch));
            }
            probe.sample(step, &self.synapses.table, |variable, runs| {
                self.values(variable, step, runs.iter().cloned().flatten())
            });
        }
        self.probes = probes;
    }
}
