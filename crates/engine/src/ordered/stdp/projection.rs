//! The plastic synapses of one projection onto one block.

use fearless_simd::Level;
use ranvier_model::{ModelError, NeuronId, Stdp, Step, Value};
use ranvier_plasticity::Kernels;
use ranvier_wiring::{Listing, SynapseTable};

use super::assigning::WeightAssignments;
use super::decay::{TraceDecay, TracedSpike};
use super::presynaptic::time_constants_ms;
use super::recording::WeightProbe;
use crate::FaultKind;

/// Spikes are taken through their synapses at most so many steps before the quickest delivers them.
pub const MOST_STEPS_AHEAD: Step = 32;

pub struct PlasticProjection {
    pub level: Level,
    /// Its index in the network, its number in the model file, and the index of its sources' population.
    pub index: usize,
    pub number: usize,
    pub source: usize,
    pub lookahead: Step,
    pub longest_delay: Step,
    pub receptor: usize,
    pub counts_a_weight: f64,
    /// `None` while learning is off.
    pub rule: Option<Box<dyn Kernels>>,
    /// The magnitude that no weight may pass, if the rule does not see to that.
    pub limit: Option<f64>,
    /// Of the presynaptic traces.
    pub decay: TraceDecay,
    pub has_slow_traces: bool,
    /// The two traces of each source at time 0.
    initial_traces: [f64; 2],
    pub table: SynapseTable,
    /// The weight of each synapse of the table.
    pub weights: Vec<f64>,
    pub assignments: WeightAssignments,
    pub probes: Vec<WeightProbe>,
    /// For so many of the coming steps, the spikes have been taken through the synapses already.
    pub steps_done: Step,
    pub fault: Option<(Step, NeuronId, FaultKind)>,
}

impl PlasticProjection {
    pub fn new(listing: &Listing) -> Result<Self, ModelError> {
        let (network, (table, weights)) = (listing.network, initial_synapses(listing)?);
        let (projection, stdp) = (&network.projections[listing.index], stdp_of(listing));
        let records = network.weight_records().filter(|&(index, ..)| index == listing.index);
        Ok(Self {
            level: listing.level,
            index: listing.index,
            number: projection.number,
            source: projection.source,
            lookahead: network.steps_to_sums(projection),
            longest_delay: *network.delay_steps(projection).end(),
            receptor: projection.receptor.index(stdp.w_max() < 0.0),
            counts_a_weight: listing.scale.quantum().recip(),
            rule: stdp.is_learning.then(|| (stdp.rule().kernels)(&stdp.params)),
            limit: (!stdp.rule().is_bounded).then_some(stdp.w_max().abs()),
            decay: TraceDecay::new(time_constants_ms(stdp), network.dt_ms),
            has_slow_traces: time_constants_ms(stdp).1.is_some(),
            initial_traces: [stdp.params.get("Kplus"), stdp.params.find("Kplus_triplet").unwrap_or(0.0)],
            assignments: WeightAssignments::new(network, projection, stdp),
            probes: records
                .map(|(_, record, variable)| WeightProbe::new(network, projection, record, variable, &table))
                .collect(),
            table,
            weights,
            steps_done: 0,
            fault: None,
        })
    }

    /// The last step whose spikes can go through the synapses before the block takes the `coming` one. The sources'
    /// spikes are `known` through some step, and the threads meet at `until`.
    pub fn last_to_learn(&self, coming: Step, known: Step, until: Step) -> Step {
        // A presynaptic spike needs the targets' spikes until a delay before it.
        let ahead = (self.lookahead + self.table.least_delay - 1).min(MOST_STEPS_AHEAD);
        // Whoever reads or sets the weights after a step must find just that step's spikes done.
        let looked_at =
            self.probes.iter().map(|probe| probe.next(coming)).fold(self.assignments.next(coming), Step::min);
        coming
            .saturating_add(ahead)
            .min(known.saturating_add(self.lookahead))
            .min(until)
            .min(looked_at)
            .max(coming)
    }

    /// A source's spike, whose traces began at 0, with what is left of the projection's initial ones.
    #[inline(always)]
    pub fn with_initial_traces(&self, spike: TracedSpike) -> TracedSpike {
        match self.initial_traces {
            [0.0, 0.0] => spike,
            [trace, slow] => TracedSpike {
                step: spike.step,
                trace: spike.trace + trace * self.decay.fast.after(spike.step),
                slow: spike.slow + slow * self.decay.slow.map_or(0.0, |decay| decay.after(spike.step)),
            },
        }
    }

    /// For so many steps after the `last` spike of a source, a spike of a target finds something left of its trace.
    #[inline(always)]
    pub fn pairing_steps(&self, last: &TracedSpike) -> Step {
        if last.trace > 0.0 { self.decay.fast.lifetime - 1 } else { 0 }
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
