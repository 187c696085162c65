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
//! Spikes go through their rows several steps at a time. But wherever the weights can be seen, at the step `s`, they have
//! seen all presynaptic spikes through `s` less the projection's lookahead, and no later one. That is also the cut at a
//! window's end: the spikes in flight that a restart brings again are all later.

mod archive;
mod assigning;
mod batch;
mod decay;
mod forgetting;
mod pairing;
mod presynaptic;
mod projection;
mod recording;
mod rows;
mod saving;

use std::collections::BTreeMap;
use std::ops::Range;

use ranvier_model::{
    ModelError, Network, NeuronId, NeuronStates, Receptor, Sample, Spike, StateColumn, Step, Synapse, View,
    WeightAssignment,
};
use ranvier_wiring::Listing;

pub use self::archive::SWEEP_INTERVAL_MS;
use self::archive::{Archives, sweep_steps};
pub use self::batch::StdpScratch;
use self::batch::Targets;
use self::decay::{TraceDecay, TracedSpike};
pub use self::forgetting::awaited_ms;
use self::forgetting::{SYNAPSES_A_SPIKE, USUALLY_AWAITED};
pub use self::presynaptic::{SourceTraces, Synapses};
use self::projection::{MOST_STEPS_AHEAD, PlasticProjection, stdp_of};
pub use self::saving::{SPIKE_BYTES, saved_synapses, weights_column};
use super::pending::{self, PendingEvents};
use super::{OrderedInput, OrderedScratch, RecentSpikes};
use crate::sums::Sums;
use crate::{FaultKind, StateError};

/// All plastic synapses onto one block.
pub struct StdpInput {
    neurons: Range<NeuronId>,
    projections: Vec<PlasticProjection>,
    archives: Archives,
    /// Of the postsynaptic traces.
    decay: TraceDecay,
    /// The archives are swept at the multiples of this.
    sweep_steps: Step,
    /// By receptor.
    pending: BTreeMap<usize, PendingEvents>,
}

impl StdpInput {
    /// The memory for the state of a synapse, and for that of a target, with the spikes that a sweep usually leaves.
    pub const SYNAPSE_BYTES: f64 =
        size_of::<f64>() as f64 + size_of::<TracedSpike>() as f64 / SYNAPSES_A_SPIKE as f64;
    pub const TARGET_BYTES: f64 = (Archives::COLUMN_BYTES
        + size_of::<Vec<TracedSpike>>()
        + (USUALLY_AWAITED + Archives::GROWTH) * size_of::<TracedSpike>())
        as f64;

    /// The memory for each further spike, with the room that an archive grows by and what waits there for a sweep.
    pub const FURTHER_SPIKE_BYTES: f64 = size_of::<TracedSpike>() as f64 * 1.5;

    /// There must be at least one listing, and all must have the same targets.
    pub fn new(listings: &[Listing]) -> Result<Self, ModelError> {
        let (network, stdp) = (listings[0].network, stdp_of(&listings[0]));
        let projections = listings.iter().map(PlasticProjection::new).collect::<Result<Vec<_>, _>>()?;
        let mut receptors = BTreeMap::<usize, (usize, Step)>::new();
        for projection in &projections {
            let (synapses, steps) = receptors.entry(projection.receptor).or_default();
            *synapses += projection.weights.len();
            *steps = (projection.longest_delay - projection.table.least_delay + MOST_STEPS_AHEAD).max(*steps);
        }
        let pending = receptors.into_iter().map(|(receptor, (synapses, steps))| {
            let (prefix, quantum) = (format!("stdp.{receptor}."), listings[0].scale.quantum());
            (receptor, PendingEvents::new(&prefix, Receptor::Index(receptor), quantum, synapses, steps))
        });
        let neurons = projections[0].table.neurons.clone();
        Ok(Self {
            archives: Archives::new(neurons.len(), projections.iter().any(|it| it.has_slow_traces)),
            decay: TraceDecay::new((stdp.tau_minus_ms, Some(stdp.tau_minus_triplet_ms)), network.dt_ms),
            sweep_steps: sweep_steps(network),
            pending: pending.collect(),
            neurons,
            projections,
        })
    }

    fn projection(&self, index: usize) -> Option<&PlasticProjection> {
        self.projections.iter().find(|projection| projection.index == index)
    }
}

/// Puts the spikes into the `scratch` that the quickest synapses of a `projection` deliver in these `steps`.
fn find_spikes(
    projection: &PlasticProjection,
    sources: &RecentSpikes,
    steps: Range<Step>,
    scratch: &mut StdpScratch,
) {
    let [after, through] = [steps.start, steps.end].map(|step| step.saturating_sub(projection.lookahead + 1));
    scratch.spikes.clear();
    sources.traces.of(projection.index).spikes(
        sources.history(projection.source),
        after..through,
        &mut scratch.spikes,
    );
}

impl OrderedInput for StdpInput {
    fn projections(&self) -> Vec<usize> {
        self.projections.iter().map(|projection| projection.index).collect()
    }

    fn add(&mut self, step: Step, sources: &RecentSpikes, sums: &mut Sums, scratch: &mut OrderedScratch) {
        let (targets, scratch) =
            (Targets { archives: &self.archives, decay: &self.decay.fast, coming: step }, scratch.stdp());
        // Threads tend to need the same tables at the same moment. So they share them out, and do not queue for each in turn.
        for projection in self.projections.iter().filter(|it| it.steps_done == 0 && !it.weights.is_empty()) {
            let history = sources.history(projection.source);
            let last = projection.last_to_learn(step, history.complete(), sources.until);
            sources
                .traces
                .of(projection.index)
                .try_follow(history, last.saturating_sub(projection.lookahead));
        }
        for projection in &mut self.projections {
            if projection.steps_done > 0 {
                projection.steps_done -= 1;
                continue;
            }
            let PlasticProjection { assignments, table, weights, number, fault, .. } = projection;
            if let Err((neuron, counts)) = assignments.apply(step - 1, table, weights) {
                fault.get_or_insert((
                    step,
                    neuron,
                    FaultKind::MiscountedWeights { projection: *number, counts },
                ));
            }
            if projection.weights.is_empty() {
                continue;
            }
            let last =
                projection.last_to_learn(step, sources.history(projection.source).complete(), sources.until);
            projection.steps_done = last - step;
            find_spikes(projection, sources, step..last + 1, scratch);
            if !scratch.spikes.is_empty() {
                let pending = self.pending.get_mut(&projection.receptor).expect("each receptor has a queue");
                let has_one_delay = projection.longest_delay == projection.table.least_delay;
                projection.transmit(&targets, scratch, &mut |lines, later| match has_one_delay {
                    true => pending.push_sorted(lines, later),
                    false => pending.push(lines, later),
                });
            }
        }
        self.pending.values_mut().for_each(|pending| pending.deliver(sums));
    }

    fn preview(&mut self, step: Step, sources: &RecentSpikes, sums: &mut Sums, scratch: &mut OrderedScratch) {
        let (targets, scratch) =
            (Targets { archives: &self.archives, decay: &self.decay.fast, coming: step }, scratch.stdp());
        for projection in
            self.projections.iter_mut().filter(|it| it.steps_done == 0 && !it.weights.is_empty())
        {
            find_spikes(projection, sources, step..step + 1, scratch);
            let rows = scratch.spikes.iter().map(|spike| projection.table.row(spike.source));
            let before = Vec::from_iter(rows.map(|row| (row.clone(), projection.weights[row].to_vec())));
            let (fault, receptor) = (projection.fault.clone(), Receptor::Index(projection.receptor));
            projection.transmit(&targets, scratch, &mut |lines, later| {
                let due = lines.iter().zip(later).filter(|(_, later)| **later == 0).map(|(&line, _)| line);
                pending::add(receptor, &Vec::from_iter(due), sums);
            });
            before.into_iter().for_each(|(row, weights)| projection.weights[row].copy_from_slice(&weights));
            projection.fault = fault;
        }
        self.pending.values().for_each(|pending| pending.preview(sums));
    }

    fn clear(&mut self, network: &Network) {
        for projection in &mut self.projections {
            projection.assignments.all.clone_from(&network.projections[projection.index].assignments);
            (projection.steps_done, projection.fault) = (0, None);
        }
        self.pending.values_mut().for_each(PendingEvents::clear);
    }

    fn assign(&mut self, index: usize, assignment: &WeightAssignment) {
        let own = self.projections.iter_mut().filter(|projection| projection.index == index);
        own.for_each(|projection| projection.assignments.add(assignment));
    }

    fn list(&self, index: usize, sources: &View, targets: &View, now: Step) -> Vec<Synapse> {
        let list =
            |it: &PlasticProjection| it.assignments.list(now, &it.table, &it.weights, sources, targets);
        self.projection(index).map(list).unwrap_or_default()
    }

    fn follow(&mut self, step: Step, fired: &[Spike]) {
        for place in fired.iter().map(|spike| (spike.neuron - self.neurons.start) as usize) {
            let last = self.archives.all[place].last().expect("there is a sentinel");
            self.archives.push(place, self.decay.next(last, step));
        }
        for PlasticProjection { probes, table, weights, .. } in &mut self.projections {
            probes.iter_mut().for_each(|probe| probe.sample(step, table, weights));
        }
    }

    fn forget(&mut self, step: Step, traces: &SourceTraces) {
        self.sweep(step, traces);
    }

    fn traced_synapses(&self, neurons: &Range<NeuronId>) -> Vec<Synapses<'_>> {
        let projections = self.projections.iter().filter(|projection| !projection.weights.is_empty());
        projections.map(|it| (it.index, &it.table, it.table.places_of(neurons))).collect()
    }

    fn free_saved(&mut self) {
        self.projections.iter_mut().for_each(|projection| projection.table.free_saved());
    }

    fn save(&mut self, neurons: &Range<NeuronId>) -> Vec<StateColumn> {
        self.columns(self.projections[0].table.places_of(neurons))
    }

    fn state_bytes(&self, neurons: &Range<NeuronId>) -> usize {
        self.column_bytes(self.projections[0].table.places_of(neurons))
    }

    fn load(&mut self, states: &NeuronStates) -> Result<(), StateError> {
        states.slice(&self.neurons).map_or(Ok(()), |own| self.load_columns(&own))
    }

    fn synapses(&self) -> u64 {
        self.projections.iter().map(|projection| projection.weights.len() as u64).sum()
    }

    fn take_samples(&mut self, samples: &mut [Vec<Sample>]) {
        let probes = self.projections.iter_mut().flat_map(|projection| &mut projection.probes);
        let filled = probes.filter(|probe| !probe.samples.is_empty());
        filled.for_each(|probe| samples[probe.variable].append(&mut probe.samples));
    }

    fn fault(&self) -> Option<(Step, NeuronId, FaultKind)> {
        self.projections.iter().filter_map(|projection| projection.fault.clone()).min_by_key(|fault| fault.0)
    }
}
