//! The invariant of a synapse: no variable is NaN, and `w` is finite.
//!
//! It is checked before and after each event, after each assignment, and before a state is committed. A value that has become
//! invalid between two events stays so until the next, which sees it before any statement can replace it. So neither the windows
//! nor the reads decide whether a run fails.

use std::ops::Range;

use ranvier_equations::Register;
use ranvier_model::{NeuronId, Step, SynapseVariable};

use super::EquationRule;
use crate::FaultKind;
use crate::ordered::stdp::program::{BoundProgram, Lanes};
use crate::ordered::stdp::synapses::{InvalidValue, PlasticSynapses, WEIGHT};

fn is_valid(name: &str, value: f64) -> bool {
    value.is_finite() || !value.is_nan() && name != SynapseVariable::WEIGHT
}

impl EquationRule {
    /// The number, the name and the value of the first invalid variable in a `lane` of the `registers` of a `program`.
    fn first_invalid(
        &self,
        program: &BoundProgram,
        registers: &[Register],
        lane: usize,
    ) -> Option<((usize, &str), f64)> {
        self.variables.iter().find_map(|(number, name)| {
            let value = registers[program.changed.iter().find(|it| it.1 == *number)?.0].0[lane];
            (!is_valid(name, value)).then_some(((*number, &**name), value))
        })
    }
}

impl PlasticSynapses {
    /// Checks the event that a `program` has worked out in its `registers`, before that is written to the `synapses`. `clock_of`
    /// gives for a lane the step of its synapse's clock from which the event shows. The targets are about to take the `coming` step.
    #[inline(always)]
    pub(super) fn check_event(
        &mut self,
        (rule, program): (&EquationRule, &BoundProgram),
        registers: &[Register],
        synapses: &Lanes,
        coming: Step,
        clock_of: impl Fn(usize) -> Step,
    ) {
        if program.validity.is_some_and(|register| program.has_nan(&registers[register].0[..synapses.len])) {
            let earliest = if rule.is_lazy { coming - 1 } else { 0 };
            let steps =
                Vec::from_iter((0..synapses.len).map(|lane| self.step_showing(clock_of(lane)).max(earliest)));
            self.note_invalid_lanes((rule, program), registers, synapses, &steps);
        }
    }

    /// Notes a fault for each lane whose event is not valid, in the step that the `steps` have for that lane.
    #[cold]
    fn note_invalid_lanes(
        &mut self,
        (rule, program): (&EquationRule, &BoundProgram),
        registers: &[Register],
        synapses: &Lanes,
        steps: &[Step],
    ) {
        let [validity, at] =
            [program.validity, program.event_step].map(|it| &registers[it.expect("it is a checked event")].0);
        let (idle, mut before) = (rule.idle_since_last_event(), Vec::new());
        for lane in (0..synapses.len).filter(|&lane| validity[lane].is_nan()) {
            let synapse = synapses.synapse(lane);
            idle.try_at(
                at[lane],
                &self.table.records,
                &Lanes::new([synapse as u32].into_iter()),
                &mut before,
            );
            let found = rule.first_invalid(idle, &before, 0).or(rule.first_invalid(program, registers, lane));
            // Only an infinite slope, between two events of one step, can leave no trace in either.
            let (variable, value) = found.unwrap_or(((rule.w, SynapseVariable::WEIGHT), f64::NAN));
            self.check_value(steps[lane], synapse, variable, value);
        }
    }

    /// Checks what has become of the variables since the last events, by the time that the targets have taken the step `now`.
    /// Those of a lazy synapse are read as its last event has left them.
    pub(in crate::ordered::stdp) fn check_drift(&mut self, rule: &EquationRule, now: Step) {
        let (idle, at, mut registers) = (rule.idle_since_last_event(), self.clock_after(now), Vec::new());
        for synapses in Lanes::all(0..self.len()).take_while(|_| idle.validity.is_some() && !rule.is_lazy) {
            idle.try_at(at.into(), &self.table.records, &synapses, &mut registers);
            self.check_event((rule, idle), &registers, &synapses, now + 1, |_| at);
        }
    }

    /// Checks the variables that the synapses onto some `places` have begun with, or have been loaded with.
    pub(in crate::ordered::stdp) fn check_stored(&mut self, rule: &EquationRule, places: Range<usize>) {
        let records = &self.table.records;
        let all = self.table.rows_onto(places).flat_map(|(_, synapses)| synapses).filter_map(|synapse| {
            let own = rule.variables.iter().map(|(number, name)| (*number, &**name));
            let mut values =
                own.chain([(WEIGHT, SynapseVariable::WEIGHT)]).map(|it| (it, records.value(synapse, it.0)));
            Some((synapse, values.find(|&((_, name), value)| !is_valid(name, value))?))
        });
        for (synapse, (variable, value)) in Vec::from_iter(all) {
            let clock = self.table.records.value(synapse, rule.clock).ceil() as Step;
            self.check_value(if clock == 0 { 1 } else { self.step_showing(clock) }, synapse, variable, value);
        }
    }

    /// Notes a fault in a `step` unless a `synapse` may have this `value` in the variable with this `number` and `name`.
    #[inline]
    pub(in crate::ordered::stdp) fn check_value(
        &mut self,
        step: Step,
        synapse: usize,
        (number, name): (usize, &str),
        value: f64,
    ) {
        if is_valid(name, value) {
            return;
        }
        let target = self.table.neurons.start + self.table.place(synapse) as NeuronId;
        if self.fault.as_ref().is_none_or(|first| (step, target) <= (first.0, first.1)) {
            let row = self.table.rows().find(|(_, synapses)| synapses.contains(&synapse));
            let (projection, presynaptic) = (self.number, row.expect("each synapse is in a row").0);
            self.note_fault((
                step,
                target,
                FaultKind::InvalidSynapse { projection, presynaptic, variable: name.into(), value },
            ));
            let own = InvalidValue { synapse, number, value, step };
            // Rows are in the order of their sources, so this is the order of the faults.
            let order = |it: &InvalidValue| (it.step, self.table.place(it.synapse), it.synapse);
            self.invalid = self.invalid.into_iter().chain([own]).min_by_key(order);
        }
    }

    /// Notes a fault in a `step`, if the neuron at a `place` is a target. What has this `name` in `post_update` or `post_event` is NaN.
    pub(in crate::ordered::stdp) fn note_invalid_target(&mut self, step: Step, place: usize, name: &str) {
        if self.table.count_onto(&(place..place + 1)) > 0 {
            let kind = FaultKind::InvalidTargetValue { projection: self.number, name: name.into() };
            self.note_fault((step, self.table.neurons.start + place as NeuronId, kind));
        }
    }

    /// Puts the first invalid value back, which a later event may have replaced. Call it before the synapses are saved: when
    /// neurons move, nobody looks at the faults of the events that their synapses take only then. Whoever loads them finds this one.
    pub(in crate::ordered::stdp) fn restore_invalid_value(&mut self, rule: &EquationRule) {
        let Some(InvalidValue { synapse, number, value, step }) = self.invalid else { return };
        self.table.records.set_value(synapse, if number == rule.w { WEIGHT } else { number }, value);
        let clock = self.clock_after(step);
        self.table.records.set_value(synapse, rule.clock, clock.into());
    }

    /// The step of the targets after which an event at this `clock` shows.
    fn step_showing(&self, clock: Step) -> Step {
        (clock + self.lookahead).saturating_sub(self.axonal_steps).max(1)
    }
}
