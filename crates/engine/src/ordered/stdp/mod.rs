//! Spike-timing-dependent plasticity, as NEST defines it.
//!
//! A synapse changes only when its source fires. The whole delay `d` counts as dendritic, so the synapse sees a spike
//! of its target `d` steps late. For a presynaptic spike at `t` that follows one at `l`:
//!
//! ```text
//! source   ──l──────────────────────t──►     1. each p, in order, finds what is left of the trace from l
//! target   ─────p+d────────p+d─────────►     2. t finds what is left of the target's trace
//!                                            3. the new weight is passed on
//! ```
//!
//! At the step `s`, the weights have seen all presynaptic spikes through `s` less the projection's lookahead, and no
//! later one. That is the cut at a window's end: the spikes in flight that a restart brings again are all later.

mod archive;
mod assigning;
mod decay;
mod forgetting;
mod recording;
mod row;
mod saving;

use std::ops::Range;

use fearless_simd::{Level, Simd};
use ranvier_model::{
    ModelError, NeuronId, NeuronStates, Projection, Sample, Spike, StateColumn, Stdp, Step, Synapse, Value,
    View, WeightAssignment,
};
use ranvier_plasticity::Kernels;
use ranvier_simd::dispatch;
use ranvier_wiring::{Listing, SynapseTable};

use self::archive::Archive;
use self::assigning::WeightAssignments;
use self::decay::{Decay, TraceDecay, TracedSpike};
pub use self::forgetting::{SWEEP_INTERVAL_MS, awaited_ms};
use self::forgetting::{SYNAPSES_A_SPIKE, USUALLY_AWAITED};
use self::recording::WeightProbe;
use self::row::RowScratch;
pub use self::saving::{SPIKE_BYTES, saved_synapses, weights_column};
use super::columns::ColumnNames;
use super::pending::PendingEvents;
use super::{OrderedInput, RecentSpikes};
use crate::sums::Sums;
use crate::{FaultKind, StateError};

/// The synapses of one projection onto one block.
pub struct StdpInput {
    level: Level,
    names: ColumnNames,
    /// The projection's number in the model file, and the index of its sources' population.
    number: usize,
    source: usize,
    lookahead: Step,
    longest_delay: Step,
    receptor: usize,
    counts_a_weight: f64,
    /// `None` while learning is off.
    rule: Option<Box<dyn Kernels>>,
    /// The magnitude that no weight may pass, if the rule does not see to that.
    limit: Option<f64>,
    pre_decay: TraceDecay,
    post_decay: TraceDecay,
    table: SynapseTable,
    /// The weight of each synapse of the table.
    weights: Vec<f64>,
    assignments: WeightAssignments,
    /// The last spike of each row's source.
    last_spikes: Vec<TracedSpike>,
    /// The spikes of each target.
    archives: Vec<Archive>,
    /// The archives are swept at the multiples of this.
    sweep_steps: Step,
    pending: PendingEvents,
    probes: Vec<WeightProbe>,
    fault: Option<(Step, NeuronId, FaultKind)>,
    /// The rows whose sources have fired, in the step at hand.
    fired_rows: Vec<usize>,
    scratch: RowScratch,
}

impl StdpInput {
    /// The memory for the state of a synapse, of a row, and of a target, with the spikes that a sweep usually leaves.
    pub const BYTES: [f64; 3] = [
        size_of::<f64>() as f64 + size_of::<TracedSpike>() as f64 / SYNAPSES_A_SPIKE as f64,
        size_of::<TracedSpike>() as f64,
        (size_of::<Archive>() + (USUALLY_AWAITED + Archive::GROWTH) * size_of::<TracedSpike>()) as f64,
    ];

    /// The memory for each further spike, with the room that an archive grows by and what waits there for a sweep.
    pub const FURTHER_SPIKE_BYTES: f64 = size_of::<TracedSpike>() as f64 * 1.5;

    pub fn new(listing: &Listing, stdp: &Stdp) -> Result<Self, ModelError> {
        let (network, (table, weights)) = (listing.network, initial_synapses(listing, stdp)?);
        let (projection, rule) = (&network.projections[listing.index], stdp.rule());
        let decay = |fast_ms, slow_ms| TraceDecay {
            fast: Decay::new(fast_ms, network.dt_ms),
            slow: Decay::new(slow_ms, network.dt_ms),
        };
        let (tau_plus_ms, longest_delay) =
            (stdp.params.get(rule.tau_plus), *network.delay_steps(projection).end());
        let records = network.weight_records().filter(|&(index, ..)| index == listing.index);
        Ok(Self {
            level: listing.level,
            names: ColumnNames(listing.index),
            number: projection.number,
            source: projection.source,
            lookahead: network.steps_to_sums(projection),
            longest_delay,
            receptor: projection.receptor.index(stdp.w_max() < 0.0),
            counts_a_weight: listing.scale.quantum().recip(),
            rule: stdp.is_learning.then(|| (rule.kernels)(&stdp.params)),
            limit: (!rule.is_bounded).then_some(stdp.w_max().abs()),
            pre_decay: decay(tau_plus_ms, stdp.params.find("tau_plus_triplet").unwrap_or(tau_plus_ms)),
            post_decay: decay(stdp.tau_minus_ms, stdp.tau_minus_triplet_ms),
            last_spikes: vec![initial_traces(stdp); table.sources.len()],
            assignments: WeightAssignments::new(network, projection, stdp),
            archives: vec![Archive::new([]); table.neurons.len()],
            sweep_steps: network.round_to_steps(SWEEP_INTERVAL_MS).max(1),
            pending: PendingEvents::new(longest_delay - table.least_delay),
            probes: records
                .map(|(_, record, variable)| WeightProbe::new(network, projection, record, variable, &table))
                .collect(),
            table,
            weights,
            fault: None,
            fired_rows: Vec::new(),
            scratch: RowScratch::default(),
        })
    }

    /// Takes the spikes that are due in `step` through their synapses, and adds what arrives in it to the `sums`.
    fn deliver(&mut self, step: Step, sources: &RecentSpikes, sums: &mut Sums) {
        let (fired, mut rows) = (step.saturating_sub(self.lookahead), std::mem::take(&mut self.fired_rows));
        rows.extend(sources.rows(self.source, fired, &self.table));
        if rows.is_empty() && self.table.extra_delays.is_empty() {
            self.fired_rows = rows;
            return;
        }
        let events: usize = rows.iter().map(|&row| self.table.row(row).len()).sum();
        let receptor = sums.of(self.receptor);
        dispatch!(self.level, simd => {
            self.look_at_targets(simd, fired, events);
            for (nth, &row) in rows.iter().enumerate() {
                rows.get(nth + 1).into_iter().for_each(|&next| self.prefetch(next));
                self.transmit(simd, row, fired, step, receptor);
            }
            self.pending.take_due(|place, weight| add(receptor, place, weight * self.counts_a_weight));
        });
        sums.events += events as u64;
        rows.clear();
        self.fired_rows = rows;
    }

    /// Takes a spike that was `fired` at that step through the synapses of a `row`, in this `step` of the block.
    #[inline(always)]
    fn transmit<S: Simd>(&mut self, simd: S, row: usize, fired: Step, step: Step, sums: &mut [i64]) {
        let (synapses, spike) = (self.table.row(row), self.pre_decay.next(&self.last_spikes[row], fired));
        self.learn(simd, row, &spike);
        self.last_spikes[row] = spike;
        self.check_limit(row, step);

        let events = self.table.places[synapses.clone()].iter().zip(&self.weights[synapses.clone()]);
        match self.table.extra_delays.get(synapses) {
            None => events.for_each(|(&place, &weight)| add(sums, place, weight * self.counts_a_weight)),
            Some(delays) => events
                .zip(delays)
                .for_each(|((&place, &weight), &later)| self.pending.push(later, place, weight)),
        }
    }

    /// A weight beyond the limit ends the run. Until the threads next meet it is held there, so that no sum overflows.
    #[inline(always)]
    fn check_limit(&mut self, row: usize, step: Step) {
        let (Some(limit), synapses) = (self.limit, self.table.row(row)) else { return };
        if self.weights[synapses.clone()].iter().fold(true, |all, weight| all & (weight.abs() <= limit)) {
            return;
        }
        for synapse in synapses {
            if self.weights[synapse].is_nan() || self.weights[synapse].abs() > limit {
                let weight = std::mem::replace(&mut self.weights[synapse], limit);
                let (projection, presynaptic) = (self.number, self.table.sources[row]);
                let target = self.table.neurons.start + NeuronId::from(self.table.places[synapse]);
                self.fault.get_or_insert((
                    step,
                    target,
                    FaultKind::RunawayWeight { projection, presynaptic, weight, limit },
                ));
            }
        }
    }

    /// For so many steps after the `last` spike of a source, a spike of a target finds something left of its trace.
    #[inline(always)]
    fn pairing_steps(&self, last: &TracedSpike) -> Step {
        if last.trace > 0.0 { self.pre_decay.fast.lifetime - 1 } else { 0 }
    }

    /// How many spikes it keeps of the targets at some `places`.
    fn archived(&self, places: Range<usize>) -> usize {
        self.archives[places].iter().map(|archive| archive.spikes.len() - 1).sum()
    }
}

impl OrderedInput for StdpInput {
    fn projection(&self) -> usize {
        self.names.0
    }

    fn add(&mut self, step: Step, sources: &RecentSpikes, sums: &mut Sums) {
        if let Err((neuron, counts)) = self.assignments.apply(step - 1, &self.table, &mut self.weights) {
            let kind = FaultKind::MiscountedWeights { projection: self.number, counts };
            self.fault.get_or_insert((step, neuron, kind));
        }
        self.deliver(step, sources, sums);
    }

    fn preview(&mut self, step: Step, sources: &RecentSpikes, sums: &mut Sums) {
        let rows = sources.rows(self.source, step.saturating_sub(self.lookahead), &self.table);
        let held = |row: usize| (row, self.last_spikes[row], self.weights[self.table.row(row)].to_vec());
        let (before, due, fault) =
            (Vec::from_iter(rows.map(held)), self.pending.only_due(), self.fault.clone());
        let pending = std::mem::replace(&mut self.pending, due);
        self.deliver(step, sources, sums);
        (self.pending, self.fault) = (pending, fault);
        for (row, last_spike, weights) in before {
            self.last_spikes[row] = last_spike;
            self.weights[self.table.row(row)].copy_from_slice(&weights);
        }
    }

    fn clear(&mut self, projection: &Projection) {
        self.last_spikes.fill(initial_traces(projection.stdp().expect("it is the same projection")));
        self.assignments.all.clone_from(&projection.assignments);
        self.pending.clear();
        self.fault = None;
    }

    fn assign(&mut self, assignment: &WeightAssignment) {
        self.assignments.add(assignment);
    }

    fn list(&self, sources: &View, targets: &View, now: Step) -> Vec<Synapse> {
        self.assignments.list(now, &self.table, &self.weights, sources, targets)
    }

    fn follow(&mut self, step: Step, fired: &[Spike]) {
        for spike in fired {
            let archive = &mut self.archives[(spike.neuron - self.table.neurons.start) as usize];
            archive.push(self.post_decay.next(archive.last(), step));
        }
        if step.is_multiple_of(self.sweep_steps) {
            self.forget(step);
        }
        self.probes.iter_mut().for_each(|probe| probe.sample(step, &self.table, &self.weights));
    }

    fn free_saved(&mut self) {
        self.table.free_saved();
    }

    fn save(&mut self, neurons: &Range<NeuronId>) -> Vec<StateColumn> {
        self.columns(self.table.places_of(neurons))
    }

    fn state_bytes(&self, neurons: &Range<NeuronId>) -> usize {
        self.column_bytes(self.table.places_of(neurons))
    }

    fn load(&mut self, states: &NeuronStates) -> Result<(), StateError> {
        states.slice(&self.table.neurons).map_or(Ok(()), |own| self.load_columns(&own))
    }

    fn synapses(&self) -> u64 {
        self.weights.len() as u64
    }

    fn take_samples(&mut self, samples: &mut [Vec<Sample>]) {
        let filled = self.probes.iter_mut().filter(|probe| !probe.samples.is_empty());
        filled.for_each(|probe| samples[probe.variable].append(&mut probe.samples));
    }

    fn fault(&self) -> Option<(Step, NeuronId, FaultKind)> {
        self.fault.clone()
    }
}

/// What stands for the last spike of a source that has not fired yet.
fn initial_traces(stdp: &Stdp) -> TracedSpike {
    TracedSpike {
        step: 0,
        trace: stdp.params.get("Kplus"),
        slow: stdp.params.find("Kplus_triplet").unwrap_or(0.0),
    }
}

/// The synapses of a `listing` with their weights at time 0.
fn initial_synapses(listing: &Listing, stdp: &Stdp) -> Result<(SynapseTable, Vec<f64>), ModelError> {
    let ((table, mut weights), (min, max)) = (SynapseTable::new(listing)?, stdp.weight_bounds());
    match listing.network.projections[listing.index].weight {
        Value::Constant(weight) => weights.fill(weight),
        // Drawn ones have been rounded to the quantum of the sums, which may have taken one past its bound.
        _ => weights.iter_mut().for_each(|weight| *weight = weight.clamp(min, max)),
    }
    Ok((table, weights))
}

/// Adds a weight, in quanta, to the sum at a `place`.
#[inline(always)]
fn add(sums: &mut [i64], place: u16, quanta: f64) {
    // No weight has 2⁵¹ quanta, so adding this rounds it and leaves the count in the low bits.
    const ROUNDER: f64 = (3u64 << 51) as f64;
    sums[usize::from(place)] += (quanta + ROUNDER).to_bits() as i64 - ROUNDER.to_bits() as i64;
}
