//! The invariant of a synapse: no variable is NaN, and `w` is finite.
//!
//! It is checked before and after each event, after each assignment, and before a state is committed. A value that has become
//! invalid between two events stays so until the next, which sees it before any statement can replace it. So neither the windows
//! nor the reads decide whether a run fails. A variable that a neuron holds is checked at the events of that neuron, and the fault
//! names the first synapse that the event reaches.

use std::ops::Range;

use ranvier_equations::Register;
use ranvier_model::{NeuronId, Step, SynapseVariable};

use super::EquationRule;
use crate::FaultKind;
use crate::ordered::stdp::batch::Targets;
use crate::ordered::stdp::presynaptic::PresynapticSpike;
use crate::ordered::stdp::program::BoundProgram;
use crate::ordered::stdp::shared::{InvalidEvent, SourceVariables};
use crate::ordered::stdp::synapses::{InvalidValue, PlasticSynapses, WEIGHT};

impl BoundProgram {
    /// Those of so many `lanes` of its `registers` in which it has found or left a variable without a valid value.
    #[inline(always)]
    pub(in crate::ordered::stdp) fn invalid_lanes(&self, registers: &[Register], lanes: usize) -> Vec<usize> {
        match self.validity.map(|register| &registers[register].0[..lanes]).filter(|it| self.has_nan(it)) {
            Some(validity) => (0..lanes).filter(|&lane| validity[lane].is_nan()).collect(),
            None => Vec::new(),
        }
    }
}

impl EquationRule {
    fn is_valid(&self, number: usize, value: f64) -> bool {
        value.is_finite() || !value.is_nan() && number != WEIGHT && number != self.numbers.w
    }

    /// The number and the value of the variable to blame for an invalid event, which a `program` has worked out in a `lane` of its
    /// `registers`. The event is in the step `at`, and `stored` gives the synapse's values from before it.
    #[cold]
    pub(in crate::ordered::stdp) fn culprit(
        &self,
        program: &BoundProgram,
        (registers, lane): (&[Register], usize),
        at: f64,
        stored: impl Fn(usize) -> f64,
    ) -> (usize, f64) {
        let first_invalid = |program: &BoundProgram, registers: &[Register], lane: usize| {
            self.variables().find_map(|(number, _)| {
                let value = registers[program.changed.iter().find(|it| it.1 == number)?.0].0[lane];
                (!self.is_valid(number, value)).then_some((number, value))
            })
        };
        let (idle, mut before) = (self.idle_since_last_event(), Vec::new());
        idle.try_with(at, 1, &mut before, |number, values| values.fill(stored(number)));
        // Only an infinite slope, between two events of one step, can leave no trace in either.
        first_invalid(idle, &before, 0)
            .or(first_invalid(program, registers, lane))
            .unwrap_or((self.numbers.w, f64::NAN))
    }
}

impl PlasticSynapses {
    /// The step of the fault for an invalid event at a `clock`.
    pub(super) fn step_of_fault(&self, rule: &EquationRule, clock: Step, targets: &Targets) -> Step {
        self.step_showing(clock).max(if rule.is_lazy { targets.coming - 1 } else { 0 })
    }

    /// Checks the variables of the sources of some `spikes`, as their `notes` have them.
    #[inline]
    pub(super) fn check_sources(&mut self, rule: &EquationRule, spikes: &[PresynapticSpike], notes: &[f64]) {
        let numbers = &rule.numbers.source;
        if !rule.is_shared || !rule.programs.plain_idle.has_nan(notes) {
            return;
        }
        for (spike, notes) in spikes.iter().zip(notes.chunks(SourceVariables::NOTES * numbers.len())) {
            let first = numbers.clone().cycle().zip(&notes[numbers.len()..]).find(|it| it.1.is_nan());
            if let Some(((number, &value), synapse)) = first.zip(self.table.row(spike.source).next()) {
                self.note_invalid(
                    rule,
                    InvalidValue { synapse, number, value, step: spike.step + self.lookahead },
                );
            }
        }
    }

    /// Checks the variables that the synapses onto some `places` have begun with, or have been loaded with. If they have no clocks,
    /// `clock_of` stands in for those of a place.
    pub(in crate::ordered::stdp) fn check_stored(
        &mut self,
        rule: &EquationRule,
        places: Range<usize>,
        clock_of: impl Fn(usize) -> Step,
    ) {
        let (table, numbers) = (&self.table, rule.variables().map(|it| it.0).chain([WEIGHT]));
        let numbers = Vec::from_iter(numbers.filter(|&it| it < rule.values()));
        let is_finite = |synapse: usize| {
            numbers.iter().fold(true, |all, &it| all & table.records.value(synapse, it).is_finite())
        };
        if places.len() == table.neurons.len() && (0..table.records.len()).all(is_finite) {
            return;
        }
        let all = table.rows_onto(places).flat_map(|(_, synapses)| synapses).filter_map(|synapse| {
            let mut values = numbers.iter().map(|&it| (it, table.records.value(synapse, it)));
            let (number, value) = values.find(|&(number, value)| !rule.is_valid(number, value))?;
            let clock = match rule.has_clock() {
                true => table.records.value(synapse, rule.numbers.clock).ceil() as Step,
                false => clock_of(table.place(synapse)),
            };
            Some(InvalidValue {
                synapse,
                number,
                value,
                step: if clock == 0 { 1 } else { self.step_showing(clock) },
            })
        });
        Vec::from_iter(all).into_iter().for_each(|it| self.note_invalid(rule, it));
    }

    /// Notes a fault for a value that a synapse has been given, unless it is valid.
    #[inline]
    pub(in crate::ordered::stdp) fn check_value(&mut self, rule: Option<&EquationRule>, given: InvalidValue) {
        match rule {
            Some(rule) if !rule.is_valid(given.number, given.value) => self.note_invalid(rule, given),
            None if !given.value.is_finite() => self.note_named(SynapseVariable::WEIGHT, given),
            _ => {}
        }
    }

    /// Notes a fault if an invalid `event` of a target has reached any of its synapses by the targets' step `now`.
    pub(in crate::ordered::stdp) fn check_arrival(
        &mut self,
        rule: &EquationRule,
        event: InvalidEvent,
        now: Step,
    ) {
        let step_for = |delay: Step| self.step_showing(event.step + self.way_from_target(delay));
        let (earliest, places) = (step_for(self.table.least_delay), event.place..event.place + 1);
        if earliest > now
            || !self.could_be_first(earliest, event.place)
            || !self.table.has_any_onto(event.place)
        {
            return;
        }
        let synapses = self.table.rows_onto(places).flat_map(|(_, synapses)| synapses);
        let first = synapses.map(|synapse| (step_for(self.table.delay_steps(synapse)), synapse)).min();
        if let Some((step, synapse)) = first.filter(|it| it.0 <= now) {
            let number = rule.numbers.target.start + event.variable;
            self.note_invalid(rule, InvalidValue { synapse, number, value: f64::NAN, step });
        }
    }

    pub(in crate::ordered::stdp) fn note_invalid(&mut self, rule: &EquationRule, invalid: InvalidValue) {
        let name =
            rule.variables().find(|it| it.0 == invalid.number).map_or(SynapseVariable::WEIGHT, |it| it.1);
        self.note_named(name, invalid);
    }

    pub(in crate::ordered::stdp) fn could_be_first(&self, step: Step, place: usize) -> bool {
        let target = self.table.neurons.start + place as NeuronId;
        self.fault.as_ref().is_none_or(|first| (step, target) <= (first.0, first.1))
    }

    fn note_named(&mut self, name: &str, invalid @ InvalidValue { synapse, value, step, .. }: InvalidValue) {
        let place = self.table.place(synapse);
        if self.could_be_first(step, place) {
            let row = self.table.rows().find(|(_, synapses)| synapses.contains(&synapse));
            let (projection, presynaptic) = (self.number, row.expect("each synapse is in a row").0);
            let kind = FaultKind::InvalidSynapse { projection, presynaptic, variable: name.into(), value };
            self.note_fault((step, self.table.neurons.start + place as NeuronId, kind));
            // Rows are in the order of their sources, so this is the order of the faults.
            let order = |it: &InvalidValue| (it.step, self.table.place(it.synapse), it.synapse);
            self.invalid = self.invalid.into_iter().chain([invalid]).min_by_key(order);
        }
    }

    /// Notes a fault in a `step`, if the neuron at a `place` is a target. What has this `name` in `post_update` or `post_event` is NaN.
    pub(in crate::ordered::stdp) fn note_invalid_target(&mut self, step: Step, place: usize, name: &str) {
        if self.table.has_any_onto(place) {
            let kind = FaultKind::InvalidTargetValue { projection: self.number, name: name.into() };
            self.note_fault((step, self.table.neurons.start + place as NeuronId, kind));
        }
    }

    /// Puts the first invalid value back, which a later event may have replaced. Call it before the synapses are saved: when
    /// neurons move, nobody looks at the faults of the events that their synapses take only then. Whoever loads them finds this one.
    ///
    /// It gives the place of that synapse's target, and the clock of the event.
    pub(in crate::ordered::stdp) fn restore_invalid_value(
        &mut self,
        rule: &EquationRule,
    ) -> Option<(usize, Step)> {
        let InvalidValue { synapse, number, value, step } =
            self.invalid.filter(|it| it.number < rule.values())?;
        self.table.records.set_value(synapse, if number == rule.numbers.w { WEIGHT } else { number }, value);
        let clock = self.clock_after(step);
        if rule.has_clock() {
            self.table.records.set_value(synapse, rule.numbers.clock, clock.into());
        }
        Some((self.table.place(synapse), clock))
    }

    /// The step of the targets after which an event at this `clock` shows.
    pub(in crate::ordered::stdp) fn step_showing(&self, clock: Step) -> Step {
        (clock + self.lookahead).saturating_sub(self.axonal_steps).max(1)
    }
}
