//! The built-in rules, whose synapses have only a weight, and read the traces of their sources and targets.
//!
//! ```text
//! read ─► find the pairings ─► their traces ─► the rule at each ─► the rule at the presynaptic spike ─► write, and pass on
//! ```

use fearless_simd::prelude::*;
use fearless_simd::u32x16;
use ranvier_model::Step;
use ranvier_plasticity::{Kernels, Traces, gather};
use ranvier_simd::{self as simd, LANES, dispatch};

use super::archive::SHIFT;
use super::batch::{Batch, PassOn, RowScratch, Targets};
use super::decay::{Decay, TraceDecay, TracedSpike};
use super::pairing::{Pairings, SPARE_KEY, Search, place_and_slot};
use super::presynaptic::{PresynapticSpike, time_constants_ms};
use super::rows::{BATCH, Column, RowPart, column};
use super::synapses::{PlasticSynapses, WEIGHT};
use crate::FaultKind;

pub struct TraceRule {
    /// `None` while learning is off.
    kernels: Option<Box<dyn Kernels>>,
    /// If not, a weight that passes its bound is a fault.
    is_bounded: bool,
    /// Of the presynaptic traces.
    pub decay: TraceDecay,
    pub has_slow_traces: bool,
    /// The two traces that each synapse has of its source at time 0.
    initial_traces: [f64; 2],
    axonal_steps: Step,
    /// Undoes the decay of one step, where a synapse finds its target's spikes a step after they have arrived.
    undecayed: f64,
}

pub struct TraceBatch {
    /// Of each synapse: the trace of its source after the spike before this one, and its target's trace as this one finds it.
    pre_traces: Column<f64>,
    post_traces: Column<f64>,
    /// The source's slow trace, if the rule has one.
    slow_traces: Column<f64>,
    /// What the spike of each pairing finds of the presynaptic trace, and its own slow trace.
    paired_traces: Vec<f64>,
    paired_slow_traces: Vec<f64>,
}

impl Default for TraceBatch {
    fn default() -> Self {
        let [paired_traces, paired_slow_traces] = [(); 2].map(|()| vec![0.0; Pairings::MOST]);
        Self {
            pre_traces: column(),
            post_traces: column(),
            slow_traces: column(),
            paired_traces,
            paired_slow_traces,
        }
    }
}

impl TraceRule {
    pub fn new(
        rule: &ranvier_model::TraceRule,
        is_learning: bool,
        &PlasticSynapses { sees_target_at_once, axonal_steps, .. }: &PlasticSynapses,
        dt_ms: f64,
    ) -> Self {
        let decay = TraceDecay::new(time_constants_ms(rule), dt_ms);
        Self {
            kernels: is_learning.then(|| (rule.kind().kernels)(&rule.params)),
            is_bounded: rule.kind().is_bounded,
            has_slow_traces: decay.slow.is_some(),
            initial_traces: [rule.params.get("Kplus"), rule.params.find("Kplus_triplet").unwrap_or(0.0)],
            axonal_steps,
            undecayed: if sees_target_at_once { decay.fast.after(1).recip() } else { 1.0 },
            decay,
        }
    }

    /// A source's spike, whose traces began at 0, with what is left of the projection's initial ones when it reaches the
    /// synapse. Before the first spike, the step is 0 and the fast trace that of time 0.
    #[inline(always)]
    pub fn with_initial_traces(&self, spike: TracedSpike) -> TracedSpike {
        match self.initial_traces {
            [0.0, 0.0] => spike,
            [trace, slow] => TracedSpike {
                step: spike.step,
                trace: spike.trace + trace * self.decay.fast.after(self.arrival(spike.step)),
                slow: spike.slow
                    + slow * self.decay.slow.map_or(0.0, |decay| decay.after(spike.step + self.axonal_steps)),
            },
        }
    }

    /// When a source's spike in a `step` reaches the synapse. The step 0 stands for none.
    #[inline(always)]
    fn arrival(&self, step: Step) -> Step {
        if step == 0 { 0 } else { step + self.axonal_steps }
    }

    /// For so many steps after the `last` spike of a source, a spike of a target finds something left of its trace.
    #[inline(always)]
    pub fn pairing_steps(&self, last: &TracedSpike) -> Step {
        if last.trace > 0.0 { self.decay.fast.lifetime - 1 } else { 0 }
    }
}

impl PlasticSynapses {
    /// Takes some `spikes` through their `rows`, in order.
    pub(super) fn take_spikes(
        &mut self,
        rule: &TraceRule,
        targets: &Targets,
        (RowScratch { spikes, rows, batch }, own): (&mut RowScratch, &mut TraceBatch),
        pass_on: &mut PassOn,
    ) {
        for parts in rows.batches() {
            self.read_spikes(rule, batch, own, parts, spikes);
            self.read_synapses(batch, own, targets);
            self.unpack_words(batch);
            self.learn(rule, batch, own, targets);
            if !rule.is_bounded {
                let (projection, limit) = (self.number, self.passed_bounds.1);
                self.check_weights(batch, spikes, |presynaptic, weight| FaultKind::RunawayWeight {
                    projection,
                    presynaptic,
                    weight,
                    limit,
                });
            }
            if rule.kernels.is_some() {
                self.table.records.scatter(WEIGHT, batch.slots.numbers(), &batch.weights[..]);
            }
            self.pass_on(batch, targets.coming, pass_on);
        }
    }

    /// Gives the slots of a `batch` to some `parts` of rows, each with what it needs of its spike.
    fn read_spikes(
        &self,
        rule: &TraceRule,
        batch: &mut Batch,
        own: &mut TraceBatch,
        parts: &[RowPart],
        spikes: &[PresynapticSpike],
    ) {
        dispatch!(self.level, simd => {
            let (Batch { slots, fired, search, .. }, pre_traces) = (&mut *batch, &mut own.pre_traces);
            slots.assign(simd, &self.table.records, parts, #[inline(always)] |at, spike| {
                let (step, previous) = (spikes[spike].step, rule.with_initial_traces(spikes[spike].previous));
                // Later spikes of a target find nothing left of the trace. They may have been forgotten, so they must not count.
                let (since, until) = (rule.arrival(previous.step), rule.arrival(step));
                let span = (until - since).min(rule.pairing_steps(&previous));
                let seen = if span > 0 { since } else { until };
                simd::store(u32x16::splat(simd, step), &mut fired[..], at);
                simd::store(u32x16::splat(simd, seen + SHIFT + self.post_advance - self.axonal_steps), &mut search.seen[..], at);
                simd::store(u32x16::splat(simd, span), &mut search.spans[..], at);
                pre_traces[at..at + LANES].fill(previous.trace * rule.undecayed);
            });
        });
        if rule.has_slow_traces {
            for (part, slots) in batch.slots.by_part() {
                let spike = &spikes[part.spike as usize];
                let traces = rule.decay.next(&rule.with_initial_traces(spike.previous), spike.step);
                own.slow_traces[slots].fill(traces.slow - 1.0);
            }
        }
    }

    /// Reads each synapse of a `batch`, and its target's newest spike.
    #[inline(never)]
    fn read_synapses(&self, batch: &mut Batch, own: &mut TraceBatch, targets: &Targets) {
        let (Batch { slots, words, weights, search, .. }, records) = (batch, &self.table.records);
        let (steps, read) = (targets.archives.steps(0), records.words_with(WEIGHT));
        let traces = &targets.archives.traces(0)[..steps.len()];
        for vector in 0..slots.len.min(BATCH).div_ceil(LANES) {
            for slot in vector * LANES..(vector + 1) * LANES {
                let (word, weight) = read(slots.number(slot));
                let place = word as usize >> 16;
                (weights[slot], words[slot]) = (weight, word);
                (search.newest[slot], own.post_traces[slot]) = (steps[place], traces[place]);
            }
        }
    }

    fn learn(&self, rule: &TraceRule, batch: &mut Batch, own: &mut TraceBatch, targets: &Targets) {
        let Some(kernels) = &rule.kernels else { return };
        let (len, archives) = (batch.slots.len, targets.archives);
        batch.search.run(self.level, len, archives, &mut batch.pairings);
        self.find_post_traces(batch, own, targets);

        let Batch { weights, search, pairings, old_pairings, .. } = batch;
        let TraceBatch { pre_traces, paired_traces, .. } = own;
        let mut pair = |pairings: &Pairings, own_slow: &[f64]| {
            self.find_pre_traces(rule.decay.fast, pairings, pre_traces, paired_traces);
            // What is left in the spare slots would grow from batch to batch.
            weights[SPARE_KEY as usize] = 0.0;
            let traces = Traces { other: paired_traces, own_slow };
            kernels.after_post(self.level, weights, &pairings.keys[..pairings.len], traces);
        };
        let slow_traces = &mut own.paired_slow_traces;
        while search.next_old_round(archives, old_pairings, |at, _, spike| slow_traces[at] = spike.slow - 1.0)
        {
            pair(old_pairings, slow_traces);
        }
        for (depth, round) in pairings.rounds().enumerate().filter(|_| rule.has_slow_traces) {
            let of_targets = archives.slow_traces(depth);
            round.for_each(|at| slow_traces[at] = of_targets[place_and_slot(pairings.keys[at]).0] - 1.0);
        }
        pair(pairings, slow_traces);

        weights[len..len + LANES].fill(0.0);
        let traces = Traces { other: &own.post_traces[..], own_slow: &own.slow_traces[..] };
        kernels.after_pre(self.level, &mut weights[..len.next_multiple_of(LANES)], traces);
    }

    /// Works out what each presynaptic spike finds of its target's trace.
    fn find_post_traces(
        &self,
        batch: &mut Batch,
        TraceBatch { post_traces, .. }: &mut TraceBatch,
        targets: &Targets,
    ) {
        dispatch!(self.level, simd => {
            let (Batch { slots, places, delays, fired, search, .. }, archives) = (&mut *batch, targets.archives);
            let (Search { keys: too_new, spans: lags, newest, .. }, len) = (search, slots.len.min(BATCH));
            let (mut count, shift) = (0, SHIFT + 2 * self.axonal_steps);
            for at in (0..len.div_ceil(LANES)).map(|vector| vector * LANES) {
                let now = simd::load(simd, &fired[..], at) + shift - simd::load(simd, &delays[..], at);
                let newest = simd::load(simd, &newest[..], at);
                simd::store(now - newest, &mut lags[..], at);
                // A spike that reaches the synapse at the same moment has not yet left its trace.
                count += simd::store_kept(simd::lane_numbers(simd) + at as u32, newest.simd_ge(now), &mut too_new[..], count);
            }
            // Nearly all of those find the spike before. Without a branch on that, their misses overlap.
            let mut left = 0;
            for nth in 0..too_new[..count].partition_point(|&slot| (slot as usize) < len) {
                let slot = too_new[nth] as usize;
                let (now, place) = (fired[slot] + shift - delays[slot], places[slot] as usize);
                let step = archives.steps(1)[place];
                (lags[slot], post_traces[slot]) = (now.wrapping_sub(step), archives.traces(1)[place]);
                too_new[left] = slot as u32;
                left += usize::from(step >= now);
            }
            for slot in too_new[..left].iter().map(|&slot| slot as usize) {
                let now = fired[slot] + shift - delays[slot];
                let (step, trace) = archives.last_before(places[slot] as usize, now);
                (lags[slot], post_traces[slot]) = (now - step, trace);
            }
            let decay = *targets.decay;
            let vectors = post_traces.as_chunks_mut::<LANES>().0.iter_mut().zip(lags.as_chunks::<LANES>().0);
            for (traces, lags) in vectors.take(len.div_ceil(LANES)) {
                for (traces, lags) in traces.as_chunks_mut().0.iter_mut().zip(lags.as_chunks().0) {
                    *traces = (decay.after_each(simd, lags) * fearless_simd::f64x8::load_array(simd, *traces)).to_array();
                }
            }
        });
    }

    /// Works out what the spike of each of some `pairings` finds of the `traces` in the slots.
    fn find_pre_traces(&self, decay: Decay, pairings: &Pairings, traces: &Column<f64>, found: &mut [f64]) {
        dispatch!(self.level, simd => {
            let (decay, traces) = (decay, &**traces);
            let pairs = pairings.keys[..pairings.len].as_chunks().0.iter().zip(pairings.lags.as_chunks().0);
            for ((keys, lags), found) in pairs.zip(found.as_chunks_mut().0) {
                *found = (decay.after_each(simd, lags) * gather(simd, traces, keys)).to_array();
            }
        });
    }
}
