//! The checks of the [invariant](super::equations) of a synapse that come with no event of its own.

use ranvier_model::Step;

use super::StdpInput;
use super::program::in_lanes;
use super::projection::PlasticProjection;
use super::row_groups::in_groups;
use super::synapses::InvalidValue;
use super::target_variables::TargetVariables;

impl StdpInput {
    /// Notes a fault for each invalid event of a target that has reached a synapse by the `step` that the targets have just taken.
    pub(super) fn check_targets(&mut self, step: Step) {
        // Borrowing the targets mutably takes an atomic operation, which would wait for all their stores.
        if self.targets.variables.shared.iter().all(|it| it.invalid.is_empty()) {
            return;
        }
        for (nth, shared) in
            self.targets.variables.shared.iter_mut().enumerate().filter(|it| !it.1.invalid.is_empty())
        {
            let mut reach = 0;
            for PlasticProjection { rule, synapses, .. } in self.projections.iter_mut().map(Box::as_mut) {
                let Some(rule) = rule.equations().filter(|it| it.used_of_targets() == Some(nth)) else {
                    continue;
                };
                shared.invalid.iter().for_each(|&event| synapses.check_arrival(rule, event, step));
                reach = synapses.reach().max(reach);
            }
            shared.invalid.retain(|event| event.step + reach >= step);
        }
    }
}

impl PlasticProjection {
    /// Checks what has become of the variables since the last events, by the time that the targets have taken the step `now`.
    /// Those of a lazy synapse are read as its last event has left them.
    pub(super) fn check_drift(&mut self, now: Step, targets: &mut TargetVariables) {
        let Some(rule) = self.rule.equations().filter(|it| !it.is_lazy) else { return };
        let (synapses, mut invalid) = (&self.synapses, Vec::new());
        let (idle, at, mut registers) = (rule.idle_since_last_event(), synapses.clock_after(now), Vec::new());
        let (records, step) = (&synapses.table.records, synapses.step_showing(at));
        for lanes in in_lanes(0..synapses.len() as u32).take_while(|_| idle.validity.is_some()) {
            idle.try_at(at.into(), records, &lanes, &mut registers);
            for lane in idle.invalid_lanes(&registers, lanes.len()) {
                let synapse = lanes[lane] as usize;
                let (number, value) =
                    rule.culprit(idle, (&registers, lane), at.into(), |it| records.value(synapse, it));
                invalid.push(InvalidValue { synapse, number, value, step });
            }
        }
        if rule.is_shared && !rule.numbers.source.is_empty() {
            let numbers = &rule.numbers.source;
            for rows in
                in_groups(synapses.table.rows().map(|(source, row)| (source, row.start..row.start + 1)))
            {
                for (row, values) in rows
                    .iter()
                    .zip(self.shared_values(&rows, numbers.clone(), Some(at), targets).chunks(numbers.len()))
                {
                    let first = numbers.clone().zip(values).find(|it| it.1.is_nan());
                    invalid.extend(first.map(|(number, &value)| InvalidValue {
                        synapse: row.1.start,
                        number,
                        value,
                        step,
                    }));
                }
            }
        }
        invalid.into_iter().for_each(|it| self.synapses.note_invalid(rule, it));
        if rule.is_shared && !rule.numbers.target.is_empty() {
            for (place, nth) in targets.shared[rule.of_targets].invalid_at(now) {
                let (number, table) = (rule.numbers.target.start + nth, &self.synapses.table);
                let first = self
                    .synapses
                    .could_be_first(step, place)
                    .then(|| table.rows_onto(place..place + 1).next());
                if let Some((_, row)) = first.flatten() {
                    self.synapses.note_invalid(
                        rule,
                        InvalidValue { synapse: row.start, number, value: f64::NAN, step },
                    );
                }
            }
        }
    }
}
