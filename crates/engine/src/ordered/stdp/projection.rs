//! One plastic projection onto one block: its synapses with their rule, and which spikes they take when.

use std::sync::Arc;

use ranvier_model::{ModelError, Projection, Receptor, Spike, StdpRule, Step};
use ranvier_wiring::Listing;

use super::assigning::WeightAssignments;
use super::batch::{PassOn, RowScratch, Targets};
use super::equations::{EquationBatch, EquationRule, Event};
use super::passes::{ProjectionPasses, SweepScratch};
use super::presynaptic::{PresynapticSpike, SourceTraces};
use super::recording::WeightProbe;
use super::spike_probe::SpikeProbe;
use super::synapses::{PlasticSynapses, stdp_of};
use super::traces::{TraceBatch, TraceRule};
use crate::ordered::RecentSpikes;
use crate::ordered::pending::PendingEvents;

/// Spikes are taken through their synapses at most so many steps before the quickest delivers them.
pub const MOST_STEPS_AHEAD: Step = 32;

/// A thread's working space.
#[derive(Default)]
pub struct StdpScratch {
    pub common: RowScratch,
    /// What each kind of rule adds to a batch.
    pub traces: TraceBatch,
    pub equations: EquationBatch,
    pub sweeps: SweepScratch,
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
    /// If not, the engine may have no history of those spikes.
    pub takes_spikes: bool,
    /// The slots of the payloads that its `on_pre` reads.
    carried_slots: Vec<u32>,
    pub receptor: Receptor,
    pub rule: Rule,
    pub synapses: PlasticSynapses,
    /// How many of them a source has on average.
    pub mean_row: f64,
    pub assignments: WeightAssignments,
    pub probes: Vec<WeightProbe>,
    pub spike_probe: Option<Box<SpikeProbe>>,
    /// For so many of the coming steps, the spikes have been taken through the synapses already.
    pub steps_done: Step,
    /// The engine's tables of sources, and the last step whose spikes have been taken. That is the greatest of all steps from a load
    /// until the next step, when the tables are as far as the synapses.
    pub sources: Arc<SourceTraces>,
    pub taken_through: Step,
    /// The length of its [intervals](super::intervals), if it has any.
    pub deliver_steps: Option<Step>,
    pub passes: Option<Box<ProjectionPasses>>,
}

/// Where all that a plastic `projection` passes on goes.
pub fn receptor_of(projection: &Projection) -> Receptor {
    match projection.stdp().expect("the projection is plastic").passed_bounds() {
        (least, greatest) if least < 0.0 && greatest > 0.0 => projection.receptor,
        (least, _) => Receptor::Index(projection.receptor.index(least < 0.0)),
    }
}

impl Rule {
    pub fn traces(&self) -> Option<&TraceRule> {
        if let Self::Traces(rule) = self { Some(rule) } else { None }
    }

    pub fn equations(&self) -> Option<&EquationRule> {
        if let Self::Equations(rule) = self { Some(rule) } else { None }
    }

    pub fn set_caught_up(&mut self, clock: Step) {
        if let Self::Equations(rule) = self {
            rule.caught_up = clock;
        }
    }
}

impl PlasticProjection {
    pub fn new(listing: &Listing) -> Result<Self, ModelError> {
        let (network, stdp) = (listing.network, stdp_of(listing));
        let projection = &network.projections[listing.index];
        let (rule, mut synapses) = match &stdp.rule {
            StdpRule::Traces(rule) => {
                let synapses = PlasticSynapses::new(listing, 1)?;
                (Rule::Traces(TraceRule::new(rule, stdp.is_learning, &synapses, network.dt_ms)), synapses)
            }
            StdpRule::Equations(equations) => {
                let (rule, synapses) = EquationRule::with_synapses(listing, equations)?;
                (Rule::Equations(rule.into()), synapses)
            }
        };
        if projection.has_frequent_passes(network.dt_ms) {
            // The pass of a built-in rule draws nothing, and its synapses do not catch up.
            synapses.table.order_by_target(rule.equations().is_some());
        }
        let records = || network.weight_records().filter(|&(index, ..)| index == listing.index);
        let probes = records().filter(|it| !it.1.is_at_spikes).filter_map(|(_, record, number)| {
            WeightProbe::new(network, projection, record, number, &synapses.table)
        });
        Ok(Self {
            index: listing.index,
            source: projection.source,
            takes_spikes: !projection.ignores_spikes(),
            carried_slots: projection.carried_slots.clone(),
            receptor: receptor_of(projection),
            assignments: WeightAssignments::new(network, projection, stdp),
            probes: probes.collect(),
            spike_probe: records()
                .find(|it| it.1.is_at_spikes)
                .map(|(_, record, number)| SpikeProbe::new(network, projection, record, number).into()),
            mean_row: synapses.len() as f64 / network.populations[projection.source].neurons.len() as f64,
            steps_done: 0,
            sources: Arc::default(),
            taken_through: Step::MAX,
            deliver_steps: stdp.deliver_steps,
            passes: ProjectionPasses::new(listing),
            rule,
            synapses,
        })
    }

    /// Whether it has a model only to bring an ordered receptor its weights. It then has no use for its targets' spikes.
    pub fn only_carries_weights(&self) -> bool {
        self.synapses.in_order.is_some() && self.rule.equations().is_some_and(EquationRule::ignores_targets)
    }

    /// Whether what it passes on waits in this queue.
    pub fn feeds(&self, pending: &PendingEvents) -> bool {
        (pending.receptor, pending.is_early) == (self.receptor, self.synapses.are_undelayed())
    }

    /// Does what comes before all events of a `step`: a switch of learning, a new form, and assignments. Says whether it has a new form.
    #[inline]
    pub fn make_changes(&mut self, step: Step, targets: &Targets, scratch: &mut StdpScratch) -> bool {
        self.taken_through = (step - 1).saturating_sub(self.synapses.lookahead);
        if let Rule::Equations(rule) = &mut self.rule {
            self.synapses.switch_learning(rule, step - 1, 0..self.synapses.len());
            rule.end_switch();
        }
        let has_new_form = self.unshare_if_due(step - 1, targets, scratch);
        self.make_assignments(step - 1, targets, scratch);
        has_new_form
    }

    /// The last step whose spikes can go through the synapses before the block takes the `coming` one.
    pub fn last_to_learn(&self, coming: Step, sources: &RecentSpikes) -> Step {
        if self.deliver_steps.is_some() || self.spike_probe.is_some() {
            return coming;
        }
        // A presynaptic spike needs the targets' spikes until a delay before it.
        let ahead = (self.synapses.lookahead
            + self.synapses.way_from_target(self.synapses.table.least_delay))
        .strict_sub(self.synapses.axonal_steps + 1)
        .min(MOST_STEPS_AHEAD);
        // Whoever reads or sets the weights after a step must find just that step's spikes done.
        let looked_at =
            self.probes.iter().map(|probe| probe.next(coming)).fold(self.assignments.next(coming), Step::min);
        let looked_at = self.passes.as_ref().map_or(looked_at, |it| it.last_to_learn(coming).min(looked_at));
        let known = sources.history(self.source).complete().saturating_add(self.synapses.lookahead);
        let last = coming.saturating_add(ahead).min(known).min(sources.until).min(looked_at).max(coming);
        self.rule.equations().map_or(last, |rule| rule.last_unmodulated(sources, [coming, last]))
    }

    /// Finds the `spikes` that the synapses take before the steps from the `first` through the `last`, and their `notes`.
    /// After the notes of all come the variables that each spike carries.
    pub fn find_spikes(
        &mut self,
        sources: &RecentSpikes,
        [first, last]: [Step; 2],
        spikes: &mut Vec<PresynapticSpike>,
        notes: &mut Vec<f64>,
    ) {
        let [after, through] = [first - 1, last].map(|step| step.saturating_sub(self.synapses.lookahead));
        spikes.clear();
        notes.clear();
        sources.traces.of(self.index).spikes(sources.history(self.source), after..through, spikes, notes);
        if !self.carried_slots.is_empty() && !spikes.is_empty() {
            let payloads = sources.history(self.source).payloads.read();
            for spike in spikes.iter().map(|it| Spike { step: it.step, neuron: it.source }) {
                notes.extend(self.carried_slots.iter().map(|&slot| payloads.factor(spike, slot)));
            }
        }
        self.taken_through = through;
    }

    /// Takes the spikes in the `scratch` through their synapses, in order. Their rows must have been found.
    pub fn transmit(&mut self, targets: &Targets, scratch: &mut StdpScratch, pass_on: &mut PassOn) {
        self.probe_late_spikes(targets, scratch);
        let StdpScratch { common, traces, equations, .. } = scratch;
        match &self.rule {
            Rule::Traces(rule) => self.synapses.take_spikes(rule, targets, (common, traces), pass_on),
            Rule::Equations(rule) if self.synapses.in_order.is_some() && rule.only_passes_its_weight() => {
                self.synapses.pass_on_in_order(common, targets.coming)
            }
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
        let coming = targets.coming;
        self.find_spikes(sources, [coming; 2], &mut scratch.common.spikes, &mut scratch.common.notes);
        let rows = scratch.common.spikes.iter().map(|it| (it.source, self.synapses.table.row(it.source)));
        let mut rows = Vec::from_iter(rows.filter(|row| !row.1.is_empty()));
        rows.sort_unstable_by_key(|row| row.0);
        rows.dedup();
        let taken_through = (coming - 1).saturating_sub(self.synapses.lookahead);
        let noted = (
            self.synapses.fault.clone(),
            self.synapses.invalid,
            self.rule.equations().map(|it| it.caught_up),
        );
        self.undoing(&rows, |this| {
            if let Some(rule) = this.rule.equations() {
                this.synapses.switch_learning(rule, coming - 1, rows.iter().flat_map(|it| it.1.clone()));
            }
            if let spikes @ 1.. = this.due_modulations(sources, coming) {
                this.taken_through = taken_through;
                this.visit(Event::Modulator(spikes), coming, Some(&rows), targets, scratch);
                this.rule.set_caught_up(this.synapses.clock_after(coming));
                this.find_spikes(sources, [coming; 2], &mut scratch.common.spikes, &mut scratch.common.notes);
            }
            scratch.common.rows.find(&this.synapses.table, &scratch.common.spikes);
            this.transmit(targets, scratch, pass_on);
        });
        (self.synapses.fault, self.synapses.invalid, self.taken_through) = (noted.0, noted.1, taken_through);
        noted.2.into_iter().for_each(|clock| self.rule.set_caught_up(clock));
    }
}
