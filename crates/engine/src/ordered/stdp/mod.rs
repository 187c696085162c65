//! Spike-timing-dependent plasticity, as NEST defines it, and synapses that follow [`equations`].
//!
//! A synapse changes only when its source fires. By default the whole delay `d` is dendritic, so the synapse sees a spike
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

mod agenda;
mod archive;
mod arrivals;
mod assigning;
mod batch;
mod catching_up;
mod checking;
mod decay;
mod draws;
mod equations;
mod event_values;
mod forgetting;
mod helping;
mod in_order;
mod intervals;
mod old_groups;
mod pairing;
mod pass_groups;
mod passes;
mod presynaptic;
mod program;
mod projection;
mod recent_values;
mod recording;
mod row_groups;
mod rows;
mod saving;
mod series;
mod shared;
mod sharing;
mod spike_probe;
mod synapses;
mod target_variables;
mod task;
mod traces;
mod variables;

use std::ops::Range;
use std::sync::Arc;

use ranvier_equations::StepDecay;
use ranvier_model::{
    ChosenPair, ModelError, Network, NeuronId, NeuronStates, Sample, Seeds, Spike, StateColumn, Step,
    Synapse, WeightAssignment,
};
use ranvier_wiring::Listing;

pub use self::agenda::Agenda;
pub use self::archive::SWEEP_INTERVAL_MS;
use self::archive::{Archives, sweep_steps};
use self::batch::Targets;
pub use self::catching_up::{FEW_EVENTS, SWEEPS_A_CATCH_UP};
use self::decay::{TraceDecay, TracedSpike};
use self::equations::Event;
pub use self::equations::Numbering;
pub use self::event_values::EventValues;
use self::forgetting::{SYNAPSES_A_SPIKE, USUALLY_AWAITED};
pub use self::forgetting::{awaited_ms, lifetime_ms, pairing_steps};
use self::helping::LendableTargets;
pub use self::helping::OpenTasks;
pub use self::old_groups::with_present_groups;
use self::pass_groups::PassGroup;
pub use self::presynaptic::{SourceTraces, Synapses};
pub use self::projection::StdpScratch;
use self::projection::{MOST_STEPS_AHEAD, PlasticProjection, Rule};
pub use self::saving::{SPIKE_BYTES, SavedSynapses};
use self::saving::{column_prefix, queue_prefix};
pub use self::target_variables::{ReadVariable, TargetVariables};
use super::pending::PendingEvents;
use super::{OrderedInput, OrderedScratch, RecentSpikes, StepPass};
use crate::coupling::ValueHistories;
use crate::fault::first_fault;
use crate::neurons::SummedInput;
use crate::sums::Sums;
use crate::thread_pool::Threads;
use crate::{FaultKind, StateError};

/// Plastic synapses onto one block that need the same of their targets. All have built-in rules, or all follow equations.
pub struct StdpInput {
    neurons: Range<NeuronId>,
    #[expect(clippy::vec_box, reason = "each is moved out for its spikes, and back")]
    projections: Vec<Box<PlasticProjection>>,
    targets: LendableTargets,
    /// The archives are swept at the multiples of this.
    sweep_steps: Step,
    /// See [`pairing_steps`].
    pairing_steps: Option<Step>,
    /// One for each receptor.
    pending: Vec<PendingEvents>,
    /// What the names of its own columns begin with.
    prefix: String,
    /// The last step, if it has synapses that follow equations and have yet to catch up with that.
    behind: Option<Step>,
    passes: Vec<PassGroup>,
    step_pass: Option<StepPass>,
}

struct TargetHistory {
    archives: Archives,
    /// Of the postsynaptic traces.
    decay: TraceDecay,
    variables: TargetVariables,
}

impl TargetHistory {
    fn before(&self, coming: Step) -> Targets<'_> {
        Targets { archives: &self.archives, decay: &self.decay.fast, variables: &self.variables, coming }
    }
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
        let (network, first) = (listings[0].network, listings[0].index);
        let mut projections = listings
            .iter()
            .map(|it| PlasticProjection::new(it).map(Box::new))
            .collect::<Result<Vec<_>, _>>()?;
        let trace_rule = network.projections[first].trace_rule();
        let prefix = column_prefix(network, first);
        let mut pending = Vec::<PendingEvents>::new();
        let queue_of =
            |projection: &PlasticProjection| (projection.receptor, projection.synapses.are_undelayed());
        for projection in &projections {
            if !pending.iter().any(|it| projection.feeds(it)) {
                let (receptor, is_early) = queue_of(projection);
                let own = || projections.iter().filter(|it| queue_of(it) == (receptor, is_early));
                let steps = own()
                    .map(|it| {
                        it.synapses.longest_delay + it.synapses.input_lag - it.synapses.lookahead
                            + MOST_STEPS_AHEAD
                    })
                    .max()
                    .unwrap_or(0);
                let (synapses, quantum) =
                    (own().map(|it| it.synapses.len()).sum(), listings[0].scale.quantum());
                let name = prefix.clone() + &queue_prefix(network, &network.projections[projection.index]);
                let mut queue = PendingEvents::new(
                    &name,
                    receptor,
                    quantum,
                    [synapses, projections[0].synapses.table.neurons.len()],
                    steps,
                );
                queue.is_early = is_early;
                pending.push(queue);
            }
        }
        let neurons = projections[0].synapses.table.neurons.clone();
        let has_slow_traces =
            projections.iter().any(|it| it.rule.traces().is_some_and(|rule| rule.has_slow_traces));
        // Synapses that follow equations read no traces, so theirs are gone at once.
        let taus_ms = trace_rule
            .map_or((0.0, None), |it| (it.tau_minus_ms, has_slow_traces.then_some(it.tau_minus_triplet_ms)));
        let mut targets = TargetHistory {
            archives: Archives::new(neurons.len(), has_slow_traces),
            decay: TraceDecay::new(taus_ms, network.dt_ms),
            variables: TargetVariables::new(listings, neurons.len()),
        };
        for (projection, listing) in projections.iter_mut().zip(listings) {
            if let Rule::Equations(rule) = &mut projection.rule {
                rule.of_targets = targets.variables.share(listing, rule.needs_notes());
                projection.visit(Event::Start, 0, None, &targets.before(1), &mut Box::default());
            }
        }
        let sweep_steps = sweep_steps(network);
        let mut input = Self {
            neurons,
            passes: PassGroup::all(listings, &projections),
            step_pass: Self::order_of_step_pass(listings, &projections),
            projections,
            targets: targets.into(),
            sweep_steps,
            pairing_steps: pairing_steps(network, &network.projections[first]),
            pending,
            prefix,
            behind: None,
        };
        input.note_forms();
        input.take_first_sums();
        Ok(input)
    }

    /// Call when a projection may have changed its form. The targets hold variables only for those in the shared one.
    fn note_forms(&mut self) {
        for (nth, shared) in self.targets.variables.shared.iter_mut().enumerate() {
            let mut rules = self.projections.iter().filter_map(|it| it.rule.equations());
            shared.is_used = rules.any(|rule| rule.used_of_targets() == Some(nth));
        }
    }
}

impl OrderedInput for StdpInput {
    fn projections(&self) -> Vec<usize> {
        self.projections.iter().map(|projection| projection.index).collect()
    }

    fn add(&mut self, step: Step, sources: &RecentSpikes, sums: &mut Sums, scratch: &mut OrderedScratch) {
        let (targets, (scratch, agenda)) = (self.targets.before(step), scratch.with_agenda());
        // Threads tend to need the same tables at the same moment. So they share them out, and do not queue for each in turn.
        let is_due =
            |it: &PlasticProjection| it.steps_done == 0 && !it.synapses.is_empty() && it.takes_spikes;
        for projection in self.projections.iter().filter(|it| is_due(it)) {
            let through =
                projection.last_to_learn(step, sources).saturating_sub(projection.synapses.lookahead);
            sources.traces.of(projection.index).try_follow(sources.history(projection.source), through);
        }
        let mut has_new_forms = false;
        for (nth, projection) in self.projections.iter_mut().enumerate() {
            if projection.steps_done > 0 {
                projection.steps_done -= 1;
                continue;
            }
            if self.step_pass != Some(StepPass::BeforeSpikes) {
                has_new_forms |= projection.make_changes(step, &targets, scratch);
            }
            if projection.synapses.is_empty() || !projection.takes_spikes {
                continue;
            }
            if let spikes @ 1.. = projection.due_modulations(sources, step) {
                projection.visit(Event::Modulator(spikes), step, None, &targets, scratch);
            }
            let last = projection.last_to_learn(step, sources);
            projection.steps_done = last - step;
            agenda.add(nth, |spikes, notes| {
                projection.find_spikes(sources, [step, last], spikes, notes);
                projection.spike_probe.iter_mut().for_each(|probe| probe.note(spikes));
            });
        }
        self.work_through_agenda(step, sources.open_tasks, agenda, scratch);
        for projection in
            self.projections.iter_mut().filter(|it| it.deliver_steps.is_some() && !it.synapses.is_empty())
        {
            projection.end_interval(sources, &self.targets.before(step), scratch);
        }
        if has_new_forms {
            self.note_forms();
        }
        for pending in &mut self.pending {
            match pending.is_early && !pending.is_empty() {
                true => sums.add_early(|sums| pending.deliver(sums)),
                false => pending.deliver(sums),
            }
        }
        for synapses in self.projections.iter_mut().map(|it| &mut it.synapses) {
            match (synapses.are_undelayed(), &mut synapses.in_order) {
                (true, Some(queue)) if queue.has_due() => sums.add_early(|sums| queue.deliver(sums)),
                (_, Some(queue)) => queue.deliver(sums),
                (_, None) => {}
            }
        }
    }

    fn preview(&mut self, step: Step, sources: &RecentSpikes, sums: &mut Sums, scratch: &mut OrderedScratch) {
        for projection in
            self.projections.iter_mut().filter(|it| it.steps_done == 0 && !it.synapses.is_empty())
        {
            // With a latency, the spikes that it will take next are not known yet, and none of their events is due so soon.
            // Nor does a sample show early input, or that of an ordered receptor.
            if !projection.synapses.are_undelayed()
                && projection.synapses.in_order.is_none()
                && projection.synapses.lookahead
                    == projection.synapses.table.least_delay + projection.synapses.input_lag
            {
                let pending =
                    self.pending.iter().find(|it| projection.feeds(it)).expect("each receptor has a queue");
                projection.preview(
                    sources,
                    &self.targets.before(step),
                    scratch.stdp(),
                    &mut |lines, buckets| {
                        pending.add_due(lines.iter().copied().zip(buckets.iter().copied()), sums);
                    },
                );
            }
        }
        self.pending.iter().filter(|it| !it.is_early).for_each(|pending| pending.preview(sums));
    }

    fn step_pass(&self) -> Option<StepPass> {
        self.step_pass
    }

    fn take_step_pass(&mut self, step: Step, read: &ReadVariable, scratch: &mut OrderedScratch) {
        self.pass_before(step, read, scratch.stdp());
    }

    fn summed(&self, visit: &mut dyn FnMut(SummedInput)) {
        self.visit_summed(visit);
    }

    fn value_sources(&self) -> Vec<(usize, Vec<NeuronId>)> {
        self.sources_of_passes()
    }

    fn read_values_from(&mut self, values: &ValueHistories) {
        self.connect_passes(values);
    }

    fn seed(&mut self, seeds: Seeds) {
        self.seed_passes(seeds);
    }

    fn clear(&mut self, network: &Network) {
        for projection in &mut self.projections {
            projection.assignments.all.clone_from(&network.projections[projection.index].assignments);
            (projection.steps_done, projection.synapses.fault, projection.synapses.invalid) = (0, None, None);
            projection.rule.set_caught_up(0);
            projection.synapses.in_order.iter_mut().for_each(|queue| queue.clear());
        }
        self.pending.iter_mut().for_each(PendingEvents::clear);
        self.behind = None;
    }

    fn assign(&mut self, index: usize, assignment: &WeightAssignment) {
        let own = self.projections.iter_mut().filter(|projection| projection.index == index);
        own.for_each(|projection| projection.assignments.add(assignment));
    }

    fn list(&mut self, chosen: &ChosenPair, now: Step, are_assigned: bool) -> Vec<Synapse> {
        let Some(nth) = self.projections.iter().position(|it| it.index == chosen.projection) else {
            return Vec::new();
        };
        self.catch_up();
        self.projections[nth].list(chosen, now, are_assigned, &self.targets.variables)
    }

    fn follow(
        &mut self,
        step: Step,
        fired: &[Spike],
        read: &ReadVariable,
        decays: &[Option<StepDecay>],
        scratch: &mut OrderedScratch,
    ) {
        let (TargetHistory { archives, decay, variables }, scratch) = (&mut *self.targets, scratch.stdp());
        scratch.places.clear();
        let fired = if self.projections.iter().all(|it| it.only_carries_weights()) { &[] } else { fired };
        scratch.places.extend(fired.iter().map(|spike| (spike.neuron - self.neurons.start) as usize));
        variables.follow(step, read, decays, &mut scratch.places, &mut |place, name| {
            self.projections.iter_mut().for_each(|it| it.synapses.note_invalid_target(step, place, name));
        });
        for &place in &scratch.places {
            archives.push(place, decay.next(archives.all[place].last().expect("there is a sentinel"), step));
        }
        for nth in 0..variables.shared.len() {
            for &place in if variables.shared[nth].is_used { &scratch.places[..] } else { &[] } {
                // Several events of one step carry the same.
                variables.take_event(nth, place, step, 0);
            }
        }
        self.check_targets(step);
        self.behind = self.projections[0].is_up_to_date_when_read().then_some(step);
        self.catch_up_to_forget(step);
        self.passes_after(step, read, scratch);
        for projection in &mut self.projections {
            if let (0, Some(rule)) =
                (step, projection.rule.equations().filter(|it| it.pass(Event::Start).is_some()))
            {
                projection.synapses.check_stored(rule, 0..self.neurons.len(), |_| 0);
            }
            projection.sample(step, &self.targets.before(step + 1), scratch);
            if projection.spike_probe.is_some() {
                projection.sample_at_spikes(step, &self.targets.before(step + 1), scratch);
            }
        }
    }

    fn forget(&mut self, step: Step, traces: &SourceTraces) {
        if let Rule::Traces(_) = self.projections[0].rule {
            self.sweep(step, traces);
        } else if let Some(pairing_steps) = self.pairing_steps {
            self.sweep_events(step, pairing_steps, traces);
        }
    }

    fn traced_synapses(&self, neurons: &Range<NeuronId>) -> Vec<Synapses<'_>> {
        let projections = self.projections.iter().filter(|it| !it.synapses.is_empty());
        projections.map(|it| (it.index, &it.synapses.table, it.synapses.table.places_of(neurons))).collect()
    }

    fn read_sources_from(&mut self, traces: &Arc<SourceTraces>) {
        self.projections.iter_mut().for_each(|projection| projection.sources = Arc::clone(traces));
    }

    fn free_saved(&mut self) {
        self.projections.iter_mut().for_each(|projection| projection.synapses.table.free_saved());
    }

    fn save(&mut self, neurons: &Range<NeuronId>, threads: Threads) -> Vec<StateColumn> {
        self.catch_up();
        self.columns(self.projections[0].synapses.table.places_of(neurons), threads)
    }

    fn state_bytes(&self, neurons: &Range<NeuronId>) -> usize {
        self.column_bytes(self.projections[0].synapses.table.places_of(neurons))
    }

    fn load(&mut self, states: &NeuronStates) -> Result<(), StateError> {
        states.slice(&self.neurons).map_or(Ok(()), |own| self.load_columns(&own))
    }

    fn synapses(&self) -> u64 {
        self.projections.iter().map(|projection| projection.synapses.len() as u64).sum()
    }

    fn take_samples(&mut self, samples: &mut [Vec<Sample>]) {
        for PlasticProjection { probes, spike_probe, .. } in self.projections.iter_mut().map(Box::as_mut) {
            let all = probes.iter_mut().map(|it| (it.number, &mut it.samples));
            let all = all.chain(spike_probe.iter_mut().map(|it| (it.number, &mut it.samples)));
            // After a restart the probes may be those of an earlier network, whose samples have all been taken.
            for (number, own) in all.filter(|it| !it.1.is_empty()) {
                samples[number].append(&mut std::mem::take(own));
            }
        }
    }

    fn settle(&mut self, now: Step) {
        self.catch_up();
        self.projections.iter_mut().for_each(|it| it.check_drift(now, &mut self.targets.variables));
    }

    fn fault(&self) -> Option<(Step, NeuronId, FaultKind)> {
        first_fault(self.projections.iter().filter_map(|projection| projection.synapses.fault.clone()))
    }
}
