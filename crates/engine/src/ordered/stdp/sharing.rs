//! What each synapse sees of the variables that its neurons hold, and the way from the shared [form](super::equations) of a
//! projection to the full one.

use std::ops::Range;

use ranvier_equations::LANES;
use ranvier_model::{Step, SynapseVariable};

use super::batch::Targets;
use super::equations::Event;
use super::projection::{PlasticProjection, Rule, StdpScratch};
use super::row_groups::{Row, all_rows, in_groups};
use super::shared::{SharedByTargets, SourceVariables};
use super::target_variables::TargetVariables;

impl PlasticProjection {
    /// Goes over to the full form if the step after `now` needs that. Says whether it has.
    pub(super) fn unshare_if_due(&mut self, now: Step, targets: &Targets, scratch: &mut StdpScratch) -> bool {
        let Some(rule) = self.rule.equations().filter(|it| it.is_shared) else { return false };
        let is_shared = |variable| matches!(variable, SynapseVariable::Other(nth) if rule.numbers.of_variables[nth] > rule.numbers.clock);
        if rule.shared_form().is_some_and(|it| it.stays_alike)
            && !self.assignments.due(now).iter().any(|it| is_shared(it.variable))
        {
            return false;
        }
        if self.is_up_to_date_when_read() {
            // Which events a synapse has taken by now depends on when it was read. After this, it has taken all.
            self.visit(Event::Read, now, None, targets, scratch);
        }
        let Rule::Equations(rule) = &self.rule else { unreachable!("it has a form") };
        let numbers = rule.numbers.clock..rule.numbers.target.end;
        // One that has caught up and has no clock can take the present for its last event.
        let at = Some(self.synapses.clock_after(now)).filter(|_| !rule.is_lazy && !rule.has_clock());
        self.synapses.table.records.resize_values(numbers.end);
        for rows in in_groups(all_rows(&self.synapses.table)) {
            let values = self.shared_values(&rows, numbers.clone(), at, targets.variables);
            for (synapse, values) in rows.into_iter().flat_map(|it| it.1).zip(values.chunks(numbers.len())) {
                numbers
                    .clone()
                    .zip(values)
                    .for_each(|(number, &it)| self.synapses.table.records.set_value(synapse, number, it));
            }
        }
        let Rule::Equations(rule) = &mut self.rule else { unreachable!("it has a form") };
        rule.set_form(false, &mut self.synapses);
        true
    }

    /// What the synapses of some `rows` would hold in the full form: for each its values with some `numbers`. Those may be
    /// its clock, the variables of its source and those of its target. The clock is the step `at`, or else that of the synapse's last event.
    pub(super) fn shared_values(
        &self,
        rows: &[Row],
        numbers: Range<usize>,
        at: Option<Step>,
        targets: &TargetVariables,
    ) -> Vec<f64> {
        let (synapses, rule) = (&self.synapses, self.rule.equations().expect("it has a form"));
        let (shared, len) = (&targets.shared[rule.of_targets], rule.numbers.source.len());
        let mut rules = rule.shared_rules(synapses.level);
        let [of_sources, of_targets] = rules.as_mut().expect("they have been made");
        let (mut spikes, mut notes, mut all) = (Vec::new(), Vec::new(), Vec::new());
        // An event that a synapse sees at once comes after its source's spike of that step, and so half a step later.
        let late = if synapses.sees_target_at_once { 0.5 } else { 0.0 };
        let [needs_source, needs_target] = [&rule.numbers.source, &rule.numbers.target]
            .map(|it| it.start < numbers.end && numbers.start < it.end);
        if needs_source || at.is_none() {
            self.last_spikes(rows, &mut spikes, &mut notes);
        }
        let mut lanes = Vec::with_capacity(rows.iter().map(|row| row.1.len()).sum());
        rows.iter().enumerate().for_each(|(nth, row)| lanes.extend(row.1.clone().map(|it| (nth, it))));
        all.resize(lanes.len() * numbers.len(), 0.0);
        for (lanes, all) in lanes.chunks(LANES).zip(all.chunks_mut(LANES * numbers.len())) {
            for (lane, &(row, synapse)) in lanes.iter().enumerate() {
                let of_source: f64 =
                    spikes.get(row).map_or(0.0, |it| f64::from(it.previous_arrival(synapses.axonal_steps)));
                let mut clock = at
                    // The pass before a step may have shown it the events that come half a step later.
                    .map(|at| f64::from(at).max(f64::from(rule.caught_up) - late))
                    .or_else(|| {
                        rule.has_clock().then(|| synapses.table.records.value(synapse, rule.numbers.clock))
                    });
                if needs_target || clock.is_none() {
                    let delay = f64::from(synapses.table.delay_steps(synapse) - synapses.axonal_steps);
                    let seen = clock.unwrap_or(of_source.max(rule.caught_up.into()));
                    let note = shared.last_through(synapses.table.place(synapse), seen - delay - late);
                    let arrival = note[SharedByTargets::STEP] + delay;
                    of_targets.clocks.0[lane] = arrival.max(0.0);
                    of_targets.steps.0[lane] = *clock.get_or_insert(of_source.max(arrival + late));
                    of_targets
                        .values
                        .iter_mut()
                        .enumerate()
                        .for_each(|(nth, values)| values.0[lane] = note[shared.left(nth)]);
                }
                (of_sources.clocks.0[lane], of_sources.steps.0[lane]) =
                    (of_source, clock.expect("it has been found"));
                let left = notes.get(row * SourceVariables::NOTES * len..).unwrap_or_default();
                of_sources.values.iter_mut().zip(left).for_each(|(values, &left)| values.0[lane] = left);
            }
            if needs_source {
                of_sources.advance(lanes.len());
            }
            if needs_target {
                of_targets.advance(lanes.len());
            }
            let columns = [&of_sources.steps].into_iter().chain(&of_sources.values).chain(&of_targets.values);
            for (nth, column) in
                columns.skip(numbers.start - rule.numbers.clock).take(numbers.len()).enumerate()
            {
                all.chunks_exact_mut(numbers.len()).zip(&column.0).for_each(|(own, &value)| own[nth] = value);
            }
        }
        all
    }
}
