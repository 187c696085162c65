//! One plastic projection onto one block: its synapses with their rule, and which spikes they take when.

use std::collections::HashMap;

use ranvier_model::{ModelError, Receptor, StdpRule, Step};
use ranvier_wiring::Listing;

use super::agenda::Agenda;
use super::assigning::WeightAssignments;
use super::batch::{PassOn, RowScratch, Targets};
use super::decay::TracedSpike;
use super::equations::{EquationBatch, EquationRule, Event};
use super::presynaptic::PresynapticSpike;
use super::recording::WeightProbe;
use super::synapses::{PlasticSynapses, stdp_of};
use super::traces::{TraceBatch, TraceRule};
use crate::ordered::RecentSpikes;

/// Spikes are taken through their synapses at most so many steps before the quickest delivers them.
pub const MOST_STEPS_AHEAD: Step = 32;

/// A thread's working space.
#[derive(Default)]
pub struct StdpScratch {
    pub common: RowScratch,
    /// The projections that have spikes to take in a step.
    pub agenda: Agenda,
    /// What each kind of rule adds to a batch.
    pub traces: TraceBatch,
    pub equations: EquationBatch,
    /// The places of the targets that have an event in a step.
    pub places: Vec<usize>,
}

pub enum Rule {
    Traces(TraceRule),
    Equations(Box<EquationRule>),
}

pub struct PlasticProjection {
    /// Its index in the network, and that of its sources' population.
    pub index: usize,
    pub source: usize,
    pub receptor: Receptor,
    pub rule: Rule,
    pub synapses: PlasticSynapses,
    pub assignments: WeightAssignments,
    pub probes: Vec<WeightProbe>,
    /// For so many of the coming steps, the spikes have been taken through the synapses already.
    pub steps_done: Step,
    /// The length of its [intervals](super::intervals), if it has any.
    pub deliver_steps: Option<Step>,
}

impl Rule {
    pub fn traces(&self) -> Option<&TraceRule> {
        if let Self::Traces(rule) = self { Some(rule) } else { None }
    }

    pub fn equations(&self) -> Option<&EquationRule> {
        if let Self::Equations(rule) = self { Some(rule) } else { None }
    }
}

impl PlasticProjection {
    pub fn new(listing: &Listing) -> Result<Self, ModelError> {
        let (network, stdp) = (listing.network, stdp_of(listing));
        let projection = &network.projections[listing.index];
        let (rule, synapses) = match &stdp.rule {
            StdpRule::Traces(rule) => {
                let synapses = PlasticSynapses::new(listing, 1)?;
                (Rule::Traces(TraceRule::new(rule, stdp.is_learning, &synapses, network.dt_ms)), synapses)
            }
            StdpRule::Equations(equations) => {
                let (rule, synapses) = EquationRule::with_synapses(listing, equations)?;
                (Rule::Equations(rule.into()), synapses)
            }
        };
        let records = network.weight_records().filter(|&(index, ..)| index == listing.index);
        let probes = records.filter_map(|(_, record, number)| {
            WeightProbe::new(network, projection, record, number, &synapses.table)
        });
        Ok(Self {
            index: listing.index,
            source: projection.source,
            receptor: match stdp.passed_bounds() {
                (least, greatest) if least < 0.0 && greatest > 0.0 => projection.receptor,
                (least, _) => Receptor::Index(projection.receptor.index(least < 0.0)),
            },
            assignments: WeightAssignments::new(network, projection, stdp),
            probes: probes.collect(),
            steps_done: 0,
            deliver_steps: stdp.deliver_steps,
            rule,
            synapses,
        })
    }

    /// The last step whose spikes can go through the synapses before the block takes the `coming` one.
    pub fn last_to_learn(&self, coming: Step, sources: &RecentSpikes) -> Step {
        if self.deliver_steps.is_some() {
            return coming;
        }
        // A presynaptic spike needs the targets' spikes until a delay before it.
        let ahead =
            (self.synapses.lookahead + self.synapses.table.least_delay - self.synapses.post_advance - 1)
                .min(MOST_STEPS_AHEAD);
        // Whoever reads or sets the weights after a step must find just that step's spikes done.
        let looked_at =
            self.probes.iter().map(|probe| probe.next(coming)).fold(self.assignments.next(coming), Step::min);
        let known = sources.history(self.source).complete().saturating_add(self.synapses.lookahead);
        let last = coming.saturating_add(ahead).min(known).min(sources.until).min(looked_at).max(coming);
        self.rule.equations().map_or(last, |rule| rule.last_unmodulated(sources, [coming, last]))
    }

    /// Finds the `spikes` that the synapses take before the steps from the `first` through the `last`.
    pub fn find_spikes(
        &self,
        sources: &RecentSpikes,
        [first, last]: [Step; 2],
        spikes: &mut Vec<PresynapticSpike>,
    ) {
        let [after, through] = [first - 1, last].map(|step| step.saturating_sub(self.synapses.lookahead));
        let history = sources.history(self.source);
        spikes.clear();
        if self.rule.traces().is_some() {
            return sources.traces.of(self.index).spikes(history, after..through, spikes);
        }
        // These synapses know their own last events. A batch only has to know which sources come twice.
        let mut latest = HashMap::with_capacity(history.between(after, through).len());
        spikes.extend((after + 1..=through).flat_map(|step| history.spikes_of(step)).map(|spike| {
            let previous = TracedSpike {
                step: latest.insert(spike.neuron, spike.step).unwrap_or(0),
                ..TracedSpike::default()
            };
            PresynapticSpike { source: spike.neuron, step: spike.step, previous }
        }));
    }

    /// Takes the spikes in the `scratch` through their synapses, in order. Their rows must have been found.
    pub fn transmit(&mut self, targets: &Targets, scratch: &mut StdpScratch, pass_on: &mut PassOn) {
        self.probe_late_spikes(targets, scratch);
        let StdpScratch { common, traces, equations, .. } = scratch;
        match &self.rule {
            Rule::Traces(rule) => self.synapses.take_spikes(rule, targets, (common, traces), pass_on),
            Rule::Equations(rule) => {
                self.synapses.take_event(rule, (Event::Pre, 0), targets, (common, equations), pass_on)
            }
        }
    }

    /// Passes on what the synapses will before the step that the `targets` are about to take, and leaves them as they were.
    pub fn preview(
        &mut self,
        sources: &RecentSpikes,
        targets: &Targets,
        scratch: &mut StdpScratch,
        pass_on: &mut PassOn,
    ) {
        self.find_spikes(sources, [targets.coming; 2], &mut scratch.common.spikes);
        let mut rows = Vec::from_iter(
            scratch
                .common
                .spikes
                .iter()
                .map(|it| self.synapses.table.row(it.source))
                .filter(|row| !row.is_empty()),
        );
        rows.sort_unstable_by_key(|row| row.start);
        rows.dedup();
        let count = self.rule.equations().map_or(1, |rule| rule.clock + 1);
        let values =
            || rows.iter().cloned().flatten().flat_map(|synapse| (0..count).map(move |nth| (synapse, nth)));
        let before =
            Vec::from_iter(values().map(|(synapse, nth)| self.synapses.table.records.value(synapse, nth)));
        let noted = (self.synapses.fault.clone(), self.synapses.invalid);
        if let Some(rule) = self.rule.equations() {
            self.synapses.switch_learning(rule, targets.coming - 1, rows.iter().cloned().flatten());
        }
        if let spikes @ 1.. = self.due_modulations(sources, targets.coming) {
            self.visit(Event::Modulator(spikes), targets.coming, Some(&rows), targets, scratch);
        }
        scratch.common.rows.find(&self.synapses.table, &scratch.common.spikes);
        self.transmit(targets, scratch, pass_on);
        values()
            .zip(before)
            .for_each(|((synapse, nth), value)| self.synapses.table.records.set_value(synapse, nth, value));
        (self.synapses.fault, self.synapses.invalid) = noted;
    }
}
