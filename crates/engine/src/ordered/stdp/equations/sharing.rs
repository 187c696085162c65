//! The two forms of a projection, and the way from the shared form to the full one.
//!
//! A projection begins in the shared form if its model has one. It goes over to the full form, for good, when its synapses may come
//! to differ in a shared variable: at an assignment to one, or once a statement for one reads a drawn parameter. That happens
//! just before a step and on all blocks alike, so all pieces of a state have one form. A projection takes on the form of the state
//! that it loads. Those of numerics 8 and earlier have the full one.

use std::ops::Range;

use ranvier_equations::{LANES, SharedForm};
use ranvier_model::{NeuronId, Step, SynapseVariable};
use ranvier_wiring::SynapseTable;

use super::programs::Programs;
use super::{EquationRule, Event};
use crate::ordered::stdp::batch::Targets;
use crate::ordered::stdp::projection::{PlasticProjection, Rule, StdpScratch};
use crate::ordered::stdp::shared::{SharedByTargets, SharedRule, SourceVariables};
use crate::ordered::stdp::synapses::PlasticSynapses;
use crate::ordered::stdp::target_variables::TargetVariables;

/// A source, and the numbers of some of its synapses.
pub type Row = (NeuronId, Range<usize>);

/// A group of rows ends once it has so many synapses. What is worked out for it then stays in the cache.
const SYNAPSES_A_GROUP: usize = 4096;

/// Some `rows`, in such groups.
pub fn in_groups(mut rows: impl Iterator<Item = Row>) -> impl Iterator<Item = Vec<Row>> {
    std::iter::from_fn(move || {
        let (mut group, mut synapses) = (Vec::new(), 0);
        while let Some(row) = (synapses < SYNAPSES_A_GROUP).then(|| rows.next()).flatten() {
            synapses += row.1.len();
            group.push(row);
        }
        (!group.is_empty()).then_some(group)
    })
}

/// The rows of a `table`, which may be changed meanwhile.
pub fn all_rows(table: &SynapseTable) -> impl Iterator<Item = Row> + use<> {
    let rows = Vec::from_iter(table.rows().map(|(source, row)| (source, row.start as u32, row.end as u32)));
    rows.into_iter().map(|(source, start, end)| (source, start as usize..end as usize))
}

impl EquationRule {
    /// The shared form of its model, whether or not it has that now.
    pub fn shared_form(&self) -> Option<&SharedForm> {
        self.compiled.shared.as_ref()
    }

    /// Which of its input's [`SharedByTargets`] it needs to be kept up to date.
    pub fn used_of_targets(&self) -> Option<usize> {
        (self.is_shared && self.compiled.events.on_post.is_some()).then_some(self.of_targets)
    }

    /// Gives it and its `synapses` a form. The values that this adds to a record are 0.
    pub fn set_form(&mut self, is_shared: bool, synapses: &mut PlasticSynapses) {
        if std::mem::replace(&mut self.is_shared, is_shared) != is_shared {
            self.programs = Programs::new(synapses.level, &self.compiled, &self.numbers, is_shared);
            synapses.table.records.resize_values(self.values());
        }
    }

    /// The programs for the variables of the sources and of the targets.
    pub(in crate::ordered::stdp) fn shared_rules(&self, synapses: &PlasticSynapses) -> [SharedRule; 2] {
        let form = self.shared_form().expect("it has shared variables");
        [&form.source, &form.target].map(|it| SharedRule::new(synapses.level, &self.compiled, it))
    }
}

impl PlasticProjection {
    /// Goes over to the full form if the step after `now` needs that. Says whether it has.
    pub(in crate::ordered::stdp) fn unshare_if_due(
        &mut self,
        now: Step,
        targets: &Targets,
        scratch: &mut StdpScratch,
    ) -> bool {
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
        let (numbers, mut rules) =
            (rule.numbers.clock..rule.numbers.target.end, rule.shared_rules(&self.synapses));
        self.synapses.table.records.resize_values(numbers.end);
        for rows in in_groups(all_rows(&self.synapses.table)) {
            let values = self.shared_values(&mut rules, &rows, None, targets.variables);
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

    /// What the synapses of some `rows` would hold in the full form: for each its clock, and then the variables of its source and of
    /// its target. The clock is the step `at`, or else that of the synapse's last event.
    pub(in crate::ordered::stdp) fn shared_values(
        &self,
        [of_sources, of_targets]: &mut [SharedRule; 2],
        rows: &[Row],
        at: Option<Step>,
        targets: &TargetVariables,
    ) -> Vec<f64> {
        let (synapses, rule) = (&self.synapses, self.rule.equations().expect("it has a form"));
        let (shared, len) = (&targets.shared[rule.of_targets], rule.numbers.source.len());
        let (mut spikes, mut notes, mut all) = (Vec::new(), Vec::new(), Vec::new());
        self.last_spikes(rows, &mut spikes, &mut notes);
        // An event that a synapse sees at once comes after its source's spike of that step, and so half a step later.
        let late = if synapses.sees_target_at_once { 0.5 } else { 0.0 };
        let lanes = Vec::from_iter(
            rows.iter().enumerate().flat_map(|(nth, row)| row.1.clone().map(move |it| (nth, it))),
        );
        for lanes in lanes.chunks(LANES) {
            for (lane, &(row, synapse)) in lanes.iter().enumerate() {
                let of_source = f64::from(spikes[row].previous_arrival(synapses.axonal_steps));
                let delay = f64::from(synapses.table.delay_steps(synapse) - synapses.axonal_steps);
                let own = at
                    .map(f64::from)
                    .or(rule.has_clock().then(|| synapses.table.records.value(synapse, rule.numbers.clock)));
                let seen = own.unwrap_or(of_source.max(rule.caught_up.into()));
                let note = shared.last_through(synapses.table.place(synapse), seen - delay - late);
                let arrival = note[SharedByTargets::STEP] + delay;
                let clock = own.unwrap_or(of_source.max(arrival + late));
                (of_sources.clocks.0[lane], of_sources.steps.0[lane]) = (of_source, clock);
                (of_targets.clocks.0[lane], of_targets.steps.0[lane]) = (arrival.max(0.0), clock);
                let left = &notes[row * SourceVariables::NOTES * len..];
                of_sources.values.iter_mut().zip(left).for_each(|(values, &left)| values.0[lane] = left);
                of_targets
                    .values
                    .iter_mut()
                    .enumerate()
                    .for_each(|(nth, values)| values.0[lane] = note[shared.left(nth)]);
            }
            of_sources.advance(lanes.len());
            of_targets.advance(lanes.len());
            let columns =
                || [&of_sources.steps].into_iter().chain(&of_sources.values).chain(&of_targets.values);
            all.extend((0..lanes.len()).flat_map(|lane| columns().map(move |it| it.0[lane])));
        }
        all
    }
}
