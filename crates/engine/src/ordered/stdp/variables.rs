//! Reading, setting and recording the variables of a projection's synapses, between two steps.

use std::ops::Range;

use ranvier_model::{ChosenPair, Step, Synapse, SynapseVariable};

use super::batch::Targets;
use super::equations::Event;
use super::program::in_lanes;
use super::projection::{PlasticProjection, StdpScratch};
use super::row_groups::{Row, as_rows, in_groups, with_values};
use super::synapses::{InvalidValue, WEIGHT};
use super::target_variables::TargetVariables;
use crate::FaultKind;

impl PlasticProjection {
    /// A `variable` of the synapses of some `rows`, after the block's step `now`. They must have caught up with that.
    ///
    /// A lazy synapse may have events yet to take, so its variable is as its last one left it.
    pub fn values(
        &self,
        variable: SynapseVariable,
        now: Step,
        rows: impl Iterator<Item = Row>,
        targets: &TargetVariables,
    ) -> Vec<f64> {
        let (records, at) = (&self.synapses.table.records, self.synapses.clock_after(now));
        let (SynapseVariable::Other(nth), Some(rule)) = (variable, self.rule.equations()) else {
            let mut weights = Vec::new();
            rows.for_each(|row| weights.extend(row.1.map(|synapse| records.value(synapse, WEIGHT))));
            return weights;
        };
        let (wanted, idle, mut values) =
            (rule.numbers.of_variables[nth], rule.idle_since_last_event(), Vec::new());
        if wanted >= rule.values() {
            for rows in in_groups(rows) {
                let at = Some(at).filter(|_| !rule.is_lazy);
                values.append(&mut self.shared_values(&rows, wanted..wanted + 1, at, targets));
            }
        } else if let Some(&(result, _)) = idle.changed.iter().find(|it| it.1 == wanted && !rule.is_lazy) {
            let mut registers = Vec::new();
            for synapses in in_lanes(rows.flat_map(|it| it.1).map(|it| it as u32)) {
                idle.try_at(at.into(), records, &synapses, &mut registers);
                values.extend(&registers[result].0[..synapses.len()]);
            }
        } else {
            values.extend(rows.flat_map(|it| it.1).map(|synapse| records.value(synapse, wanted)));
        }
        // CPUs differ in the bits that they give a NaN.
        values.iter_mut().filter(|it| it.is_nan()).for_each(|it| *it = f64::NAN);
        values
    }

    /// Makes the assignments that come after the step `now`.
    pub(super) fn make_assignments(&mut self, now: Step, targets: &Targets, scratch: &mut StdpScratch) {
        for nth in 0..self.assignments.due(now).len() {
            let (assignment, rule) = (&self.assignments.due(now)[nth], self.rule.equations());
            let number = match (assignment.variable, rule) {
                (SynapseVariable::Other(nth), Some(rule)) => rule.numbers.of_variables[nth],
                _ => rule.map_or(WEIGHT, |rule| rule.numbers.w),
            };
            let numbers = self.assignments.numbers(&self.synapses.table, assignment);
            match rule.filter(|it| !it.is_lazy && !numbers.is_empty()) {
                None => {}
                Some(rule) if !rule.has_clock() && rule.caught_up == self.synapses.clock_after(now) => {}
                Some(rule) if !rule.has_clock() => self.visit(Event::Read, now, None, targets, scratch),
                // A value that changes between events, or that another follows, holds from now on. So the clocks have to
                // be set. That is an event, at which a weight is clipped, and the other synapses must not have it.
                Some(rule) => {
                    let event = if number == WEIGHT && !rule.is_weight_followed() {
                        Event::Read
                    } else {
                        Event::Idle
                    };
                    let chosen = self.assignments.chosen(
                        &self.synapses.table,
                        &assignment.sources,
                        &assignment.targets,
                    );
                    self.visit(event, now, Some(&as_rows(chosen)), targets, scratch);
                }
            }
            let Self { synapses, assignments, rule, .. } = self;
            let assignment = &assignments.due(now)[nth];
            let mut values =
                Vec::from_iter(numbers.iter().map(|&synapse| synapses.table.records.value(synapse, number)));
            let (all, chosen) = (0..synapses.table.neurons.len(), numbers.iter().copied().zip(&mut values));
            if let Err((neuron, counts)) = assignments.apply(assignment, (&synapses.table, &all), chosen) {
                synapses.note_fault((
                    now + 1,
                    neuron,
                    FaultKind::MiscountedWeights { projection: synapses.number, counts },
                ));
            }
            for (synapse, value) in numbers.into_iter().zip(values) {
                synapses.table.records.set_value(synapse, number, value);
                synapses
                    .check_value(rule.equations(), InvalidValue { synapse, number, value, step: now + 1 });
            }
        }
    }

    /// A `variable` of all synapses onto some `places`, as the assignments that come after the step `now` will leave it. They are
    /// those of the `rows`.
    pub(super) fn assigned_values(
        &self,
        variable: SynapseVariable,
        now: Step,
        (places, rows): (&Range<usize>, &[Row]),
        targets: &TargetVariables,
    ) -> Vec<f64> {
        let (table, assignments) = (&self.synapses.table, &self.assignments);
        let mut values = self.values(variable, now, rows.iter().cloned(), targets);
        let due = assignments.due(now).iter().filter(|it| it.variable == variable);
        for assignment in due {
            let own = assignments.places(table, &assignment.targets);
            if own.end <= places.start || places.end <= own.start {
                continue;
            }
            let chosen = with_values(rows, &mut values)
                .filter(|(source, _)| assignments.has_source(&assignment.sources, *source))
                .flat_map(|(_, synapses)| synapses)
                .filter(|(synapse, _)| assignments.has_target(&assignment.targets, table, *synapse));
            // The next step reports one that does not fit.
            _ = assignments.apply(assignment, (table, places), chosen);
        }
        values
    }

    /// The `chosen` synapses after the step `now`, and after the assignments of that time if they `are_assigned`. They must have
    /// caught up.
    pub(super) fn list(
        &self,
        chosen: &ChosenPair,
        now: Step,
        are_assigned: bool,
        targets: &TargetVariables,
    ) -> Vec<Synapse> {
        let (table, assignments) = (&self.synapses.table, &self.assignments);
        if are_assigned && assignments.due(now).iter().any(|it| it.variable == chosen.variable) {
            // An assignment may count all of a target's synapses, whatever sources are asked for.
            let (places, mut list) = (assignments.places(table, &chosen.targets), Vec::new());
            let rows = Vec::from_iter(table.rows_onto(places.clone()));
            let mut values = self.assigned_values(chosen.variable, now, (&places, &rows), targets);
            for (source, synapses) in
                with_values(&rows, &mut values).filter(|it| assignments.has_source(&chosen.sources, it.0))
            {
                let own = synapses.filter(|it| assignments.has_target(&chosen.targets, table, it.0));
                list.extend(own.map(|(number, value)| table.synapse(source, number, *value)));
            }
            return list;
        }
        let synapses = Vec::from_iter(assignments.chosen(table, &chosen.sources, &chosen.targets));
        let values =
            self.values(chosen.variable, now, as_rows(synapses.iter().copied()).into_iter(), targets);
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
            let catches_up = self.catches_up_to_show(probe.variable);
            let has_all = probe.len == self.synapses.len();
            if catches_up && has_all {
                self.visit(Event::Read, step, None, targets, scratch);
            }
            let mut sample = probe.begin_sample();
            for rows in &probe.groups {
                let values = match has_all {
                    true => self.values(probe.variable, step, rows.iter().cloned(), targets.variables),
                    false => self.present_values(probe.variable, step, rows, targets, scratch),
                };
                probe.add(&mut sample, &self.synapses.table, rows, &values);
            }
            probe.end_sample(step, sample);
        }
        self.probes = probes;
    }

    /// Takes the samples of the synapses that have taken a spike in this `step`.
    pub(super) fn sample_at_spikes(&mut self, step: Step, targets: &Targets, scratch: &mut StdpScratch) {
        let Some(mut probe) = self.spike_probe.take() else { return };
        let rows = probe.take_rows(&self.synapses.table);
        if !rows.is_empty() {
            let values = self.present_values(probe.variable, step, &rows, targets, scratch);
            probe.keep(step, &self.synapses.table, &rows, &values);
        }
        self.spike_probe = Some(probe);
    }

    /// Whether its synapses have to catch up before this `variable` is read.
    fn catches_up_to_show(&self, variable: SynapseVariable) -> bool {
        // What the neurons hold for synapses without a clock does not depend on how far those have caught up.
        let is_held_by_neurons = matches!((variable, self.rule.equations()), (SynapseVariable::Other(nth), Some(rule))
            if !rule.has_clock() && rule.numbers.of_variables[nth] >= rule.values());
        self.is_up_to_date_when_read() && !is_held_by_neurons
    }

    /// As [`Self::values`], for `rows` that may have yet to catch up.
    fn present_values(
        &mut self,
        variable: SynapseVariable,
        now: Step,
        rows: &[Row],
        targets: &Targets,
        scratch: &mut StdpScratch,
    ) -> Vec<f64> {
        let catches_up = self.catches_up_to_show(variable);
        let has_clock = self.rule.equations().is_some_and(|rule| rule.has_clock());
        let mut read = |this: &mut Self| {
            if catches_up {
                this.visit(Event::Read, now, Some(rows), targets, scratch);
            }
            this.values(variable, now, rows.iter().cloned(), targets.variables)
        };
        if catches_up && !has_clock { self.undoing(rows, read) } else { read(self) }
    }
}
