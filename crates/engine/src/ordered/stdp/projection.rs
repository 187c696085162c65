//! The plastic synapses of one projection onto one block.

use std::collections::HashMap;
use std::sync::Arc;

use fearless_simd::Level;
use ranvier_model::{ModelError, NeuronId, Receptor, Stdp, StdpRule, Step, Value};
use ranvier_wiring::{Listing, SynapseTable};

use super::assigning::WeightAssignments;
use super::batch::{PassOn, StdpScratch, Targets};
use super::decay::TracedSpike;
use super::equations::{EquationRule, Event};
use super::presynaptic::PresynapticSpike;
use super::recording::WeightProbe;
use super::traces::TraceRule;
use crate::FaultKind;
use crate::ordered::RecentSpikes;

/// Spikes are taken through their synapses at most so many steps before the quickest delivers them.
pub const MOST_STEPS_AHEAD: Step = 32;

#[derive(Clone)]
pub enum Rule {
    Traces(Arc<TraceRule>),
    Equations(Arc<EquationRule>),
}

pub struct PlasticProjection {
    pub level: Level,
    /// Its index in the network, its number in the model file, and the index of its sources' population.
    pub index: usize,
    pub number: usize,
    pub source: usize,
    /// The synapses have seen a spike of their source once their targets have taken so many more steps.
    pub lookahead: Step,
    pub longest_delay: Step,
    /// The steps from the end of a delay to the sums of the target.
    pub input_lag: Step,
    pub axonal_steps: Step,
    /// Whether no part of the delay is dendritic. A spike of the source then comes before one of the target in the same step.
    pub sees_target_at_once: bool,
    /// A spike of the source finds its target's spikes through its own step, less the synapse's delay, plus so many steps.
    pub post_advance: Step,
    pub receptor: Receptor,
    pub counts_a_weight: f64,
    pub passed_bounds: (f64, f64),
    pub rule: Rule,
    pub table: SynapseTable,
    /// The weight of each synapse of the table.
    pub weights: Vec<f64>,
    /// Its further values, if it follows equations.
    pub values: Vec<Vec<f64>>,
    /// While a weight that drifts does not learn: its number among the values, and what is saved in its place. A later run
    /// that learns would else drift from each synapse's last event on, and not from its own start.
    pub as_if_learning: Option<(usize, Vec<f64>)>,
    pub assignments: WeightAssignments,
    pub probes: Vec<WeightProbe>,
    /// For so many of the coming steps, the spikes have been taken through the synapses already.
    pub steps_done: Step,
    pub fault: Option<(Step, NeuronId, FaultKind)>,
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
        let (network, (table, weights)) = (listing.network, initial_synapses(listing)?);
        let (projection, stdp) = (&network.projections[listing.index], stdp_of(listing));
        let records = network.weight_records().filter(|&(index, ..)| index == listing.index);
        let sees_target_at_once = stdp.axonal_steps == table.least_delay;
        let (rule, values) = match &stdp.rule {
            StdpRule::Traces(rule) => (
                Rule::Traces(
                    TraceRule::new(rule, stdp.is_learning, sees_target_at_once, network.dt_ms).into(),
                ),
                Vec::new(),
            ),
            StdpRule::Equations(equations) => {
                let (rule, values) = EquationRule::new(listing, equations, &table, &weights);
                (Rule::Equations(rule.into()), values)
            }
        };
        Ok(Self {
            level: listing.level,
            index: listing.index,
            number: projection.number,
            source: projection.source,
            lookahead: network.steps_to_sums(projection),
            longest_delay: *network.delay_steps(projection).end(),
            input_lag: network.populations[projection.target].input_lag_steps(),
            axonal_steps: stdp.axonal_steps,
            sees_target_at_once,
            post_advance: 2 * stdp.axonal_steps - Step::from(sees_target_at_once),
            receptor: match stdp.passed_bounds() {
                (least, greatest) if least < 0.0 && greatest > 0.0 => projection.receptor,
                (least, _) => Receptor::Index(projection.receptor.index(least < 0.0)),
            },
            counts_a_weight: listing.scale.quantum().recip(),
            passed_bounds: stdp.passed_bounds(),
            as_if_learning: rule
                .equations()
                .filter(|it| it.drifts() && !it.is_learning)
                .map(|it| (it.weight, weights.clone())),
            rule,
            values,
            assignments: WeightAssignments::new(network, projection, stdp),
            probes: records
                .filter_map(|(_, record, variable)| {
                    WeightProbe::new(network, projection, record, variable, &table)
                })
                .collect(),
            table,
            weights,
            steps_done: 0,
            fault: None,
        })
    }

    /// The last step whose spikes can go through the synapses before the block takes the `coming` one.
    pub fn last_to_learn(&self, coming: Step, sources: &RecentSpikes) -> Step {
        // A presynaptic spike needs the targets' spikes until a delay before it.
        let ahead = (self.lookahead + self.table.least_delay - self.post_advance - 1).min(MOST_STEPS_AHEAD);
        // Whoever reads or sets the weights after a step must find just that step's spikes done.
        let looked_at =
            self.probes.iter().map(|probe| probe.next(coming)).fold(self.assignments.next(coming), Step::min);
        let known = sources.history(self.source).complete().saturating_add(self.lookahead);
        let last = coming.saturating_add(ahead).min(known).min(sources.until).min(looked_at).max(coming);
        self.rule.equations().map_or(last, |rule| rule.last_unmodulated(sources, [coming, last]))
    }

    /// Puts the spikes into the `scratch` that the synapses take before the steps from the `first` through the `last`.
    pub fn find_spikes(&self, sources: &RecentSpikes, [first, last]: [Step; 2], scratch: &mut StdpScratch) {
        let [after, through] = [first - 1, last].map(|step| step.saturating_sub(self.lookahead));
        let (history, spikes) = (sources.history(self.source), &mut scratch.spikes);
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

    /// Takes the spikes in the `scratch` through their synapses, in order.
    pub fn transmit(&mut self, targets: &Targets, scratch: &mut StdpScratch, pass_on: &mut PassOn) {
        scratch.rows.find(self.level, &self.table, &scratch.spikes);
        match self.rule.clone() {
            Rule::Traces(rule) => self.take_spikes(&rule, targets, scratch, pass_on),
            Rule::Equations(rule) => self.take_event(&rule, (Event::Pre, 0), targets, scratch, pass_on),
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
        self.find_spikes(sources, [targets.coming; 2], scratch);
        let mut rows = Vec::from_iter(
            scratch.spikes.iter().map(|it| self.table.row(it.source)).filter(|row| !row.is_empty()),
        );
        rows.sort_unstable_by_key(|row| row.start);
        rows.dedup();
        let synapses = || rows.iter().cloned().flatten();
        let copy =
            |column: &Vec<f64>| Vec::from_iter(synapses().filter_map(|synapse| column.get(synapse).copied()));
        let (before, fault) =
            (Vec::from_iter(self.values.iter().chain([&self.weights]).map(copy)), self.fault.clone());
        if let Some(spikes @ 1..) =
            self.rule.equations().map(|rule| rule.modulations(sources, targets.coming))
        {
            self.visit(Event::Modulator(spikes), targets.coming, Some(&rows), targets, scratch);
        }
        self.transmit(targets, scratch, pass_on);
        for (column, before) in self.values.iter_mut().chain([&mut self.weights]).zip(before) {
            synapses().zip(before).for_each(|(synapse, value)| column[synapse] = value);
        }
        self.fault = fault;
    }
}

pub fn stdp_of<'a>(listing: &Listing<'a>) -> &'a Stdp {
    listing.network.projections[listing.index].stdp().expect("the projection is plastic")
}

/// The synapses of a `listing` with their weights at time 0.
pub fn initial_synapses(listing: &Listing) -> Result<(SynapseTable, Vec<f64>), ModelError> {
    let ((table, mut weights), (min, max)) = (SynapseTable::new(listing)?, stdp_of(listing).weight_bounds());
    match listing.network.projections[listing.index].weight {
        Value::Constant(weight) => weights.fill(weight),
        // Drawn ones have been rounded to the quantum of the sums, which may have taken one past its bound.
        _ => weights.iter_mut().for_each(|weight| *weight = weight.clamp(min, max)),
    }
    Ok((table, weights))
}
