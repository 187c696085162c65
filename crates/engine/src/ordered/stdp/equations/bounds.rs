//! Finding the weights that events have taken out of their bounds, or made NaN.

use std::ops::Range;

use ranvier_equations::Register;
use ranvier_model::{NeuronId, Step};
use ranvier_simd::dispatch;

use super::EquationRule;
use crate::FaultKind;
use crate::ordered::stdp::batch::Targets;
use crate::ordered::stdp::program::BoundProgram;
use crate::ordered::stdp::synapses::PlasticSynapses;

impl PlasticSynapses {
    /// Notes a fault if a `program` has left a stray weight in its `registers`. For each lane, the `events` have the number
    /// of its synapse, and the step of that synapse's clock from which the weight shows.
    #[inline(always)]
    pub(super) fn check_events(
        &mut self,
        (rule, program): (&EquationRule, &BoundProgram),
        registers: &[Register],
        events: impl ExactSizeIterator<Item = (u32, Step)>,
        targets: &Targets,
    ) {
        let Some(&(register, _)) = program.changed.iter().find(|it| it.1 == rule.w) else { return };
        let ((least, greatest), weights) = (rule.weight_bounds, &registers[register].0[..events.len()]);
        let is_within = move |weight: f64| (weight >= least) & (weight <= greatest);
        if dispatch!(self.level, _ => weights.iter().fold(true, |all, &weight| all & is_within(weight))) {
            return;
        }
        for ((synapse, clock), &weight) in events.zip(weights).filter(|(_, weight)| !is_within(**weight)) {
            let earliest = if rule.is_lazy { targets.coming - 1 } else { 0 };
            self.note_stray_weight(rule, (synapse as usize, weight), clock, earliest);
        }
    }

    /// Notes a fault for a stray weight among the loaded synapses onto some `places`. The engine that handed them over
    /// may have taken that event only then.
    pub(in crate::ordered::stdp) fn check_loaded(&mut self, rule: &EquationRule, places: Range<usize>) {
        let (records, (least, greatest)) = (&self.table.records, rule.weight_bounds);
        // What is saved of a weight that drifts need not be one that it has had.
        let rows = self.table.rows_onto(places).filter(|_| rule.drifting.is_none());
        let weights = rows.flat_map(|(_, synapses)| synapses).map(|it| (it, records.value(it, rule.w)));
        for stray in Vec::from_iter(weights.filter(|(_, weight)| !(least..=greatest).contains(weight))) {
            let clock = self.table.records.value(stray.0, rule.clock).ceil() as Step;
            self.note_stray_weight(rule, stray, clock, 0);
        }
    }

    /// The fault is in the step that shows the event at the synapse's `clock`, or else in the `earliest`.
    fn note_stray_weight(
        &mut self,
        rule: &EquationRule,
        (synapse, weight): (usize, f64),
        clock: Step,
        earliest: Step,
    ) {
        let step = (clock + self.lookahead).saturating_sub(self.axonal_steps).max(earliest);
        let target = self.table.neurons.start + self.table.place(synapse) as NeuronId;
        if self.fault.as_ref().is_none_or(|first| (step, target) <= (first.0, first.1)) {
            let row = self.table.rows().find(|(_, synapses)| synapses.contains(&synapse));
            let (projection, presynaptic) = (self.number, row.expect("each synapse is in a row").0);
            let (least, greatest) = rule.weight_bounds;
            self.note_fault((
                step,
                target,
                FaultKind::StrayWeight { projection, presynaptic, weight, least, greatest },
            ));
        }
    }
}
