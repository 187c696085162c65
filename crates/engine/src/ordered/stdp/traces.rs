//! The built-in rules, whose synapses have only a weight, and read the traces of their sources and targets.
//!
//! ```text
//! read ─► find the pairings ─► the rule at each, round by round ─► the rule at the presynaptic spike ─► write, and pass on
//! ```

use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{f64x2, u32x8, u32x16};
use ranvier_model::Step;
use ranvier_plasticity::{self as plasticity, Kernels, SLOTS, Traces};
use ranvier_simd::{self as simd, LANES, dispatch, unrolled};

use super::archive::SHIFT;
use super::batch::{Batch, PassOn, RowScratch, Targets};
use super::decay::{TraceDecay, TracedSpike};
use super::pairing::{Pairings, Search, place_and_slot};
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
    /// Of each synapse: the trace of its source after the spike before this one.
    pre_traces: Column<f64>,
    /// The source's slow trace, if the rule has one.
    slow_traces: Column<f64>,
    round: Round,
}

/// The synapses of one round of pairings, packed together.
struct Round {
    weights: Column<f64>,
    pre_traces: Column<f64>,
    /// The slow trace of each one's target.
    slow_traces: Column<f64>,
}

impl Default for TraceBatch {
    fn default() -> Self {
        let round = Round { weights: column(), pre_traces: column(), slow_traces: column() };
        Self { pre_traces: column(), slow_traces: column(), round }
    }
}

impl Round {
    /// Copies the `weights` and the `pre_traces` of the synapses with some `keys`, eight at a time.
    #[inline(always)]
    fn pack<S: Simd>(&mut self, simd: S, keys: &[[u32; 8]], weights: &Column<f64>, pre_traces: &Column<f64>) {
        let columns = self.weights.as_chunks_mut().0.iter_mut().zip(self.pre_traces.as_chunks_mut().0);
        for (keys, (own_weights, own_traces)) in keys.iter().zip(columns) {
            let slots = unrolled!(for nth in [0, 1, 2, 3, 4, 5, 6, 7] place_and_slot(keys[nth]).1);
            let [a, b, c, d] = unrolled!(for pair in [0, 2, 4, 6] {
                let [first, second] = [slots[pair], slots[pair + 1]];
                [
                    f64x2::load_array(simd, [weights[first], weights[second]]),
                    f64x2::load_array(simd, [pre_traces[first], pre_traces[second]]),
                ]
            });
            [*own_weights, *own_traces] = unrolled!(for nth in [0, 1] a[nth].combine(b[nth]).combine(c[nth].combine(d[nth])).to_array());
        }
        pad(&mut self.weights, 8 * keys.len());
    }

    /// Copies their `weights` back.
    #[inline(never)]
    fn unpack(&self, keys: &[u32], weights: &mut Column<f64>) {
        keys.iter().zip(&*self.weights).for_each(|(&key, &weight)| weights[place_and_slot(key).1] = weight);
    }
}

/// Puts zeros after the first `len` of some `weights`, as far as a kernel reads. What was left there would shrink or grow from batch to batch.
#[inline(always)]
fn pad(weights: &mut Column<f64>, len: usize) {
    weights[len..][..plasticity::LANES].fill(0.0);
}

/// Those that a kernel gets.
fn padded(weights: &mut Column<f64>, len: usize) -> &mut [f64] {
    &mut weights[..len.next_multiple_of(plasticity::LANES)]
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
    pub fn arrival(&self, step: Step) -> Step {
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
        (RowScratch { spikes, rows, batch, .. }, own): (&mut RowScratch, &mut TraceBatch),
        pass_on: &mut PassOn,
    ) {
        for parts in rows.batches() {
            self.prefetch(parts);
            self.read_spikes(rule, batch, own, parts, spikes);
            self.read_words(&batch.slots, &mut batch.words, WEIGHT, &mut batch.weights);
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
                self.write_values(&batch.slots, WEIGHT, &batch.weights);
            }
            if self.passes_on {
                self.pass_on(batch, targets.coming, pass_on);
            }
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
        batch.slots.take(parts);
        dispatch!(self.level, simd => match self.moves_whole_parts(&batch.slots) {
            true => self.fill_slots::<_, u32x16<_>, false>(simd, rule, batch, own, spikes),
            false => self.fill_slots::<_, u32x8<_>, true>(simd, rule, batch, own, spikes),
        });
        if rule.has_slow_traces {
            for (part, slots) in batch.slots.by_part() {
                let spike = &spikes[part.spike as usize];
                let traces = rule.decay.next(&rule.with_initial_traces(spike.previous), spike.step);
                own.slow_traces[slots].fill(traces.slow - 1.0);
            }
        }
    }

    /// Writes what the slots of each part need of its spike, a vector `V` at a time, and their synapses' numbers if they are `NUMBERED`.
    #[inline(always)]
    fn fill_slots<S: Simd, V: SimdInt<S, Element = u32>, const NUMBERED: bool>(
        &self,
        simd: S,
        rule: &TraceRule,
        Batch { slots, fired, search, .. }: &mut Batch,
        own: &mut TraceBatch,
        spikes: &[PresynapticSpike],
    ) {
        let (shift, undecayed) = (self.shift_of_search(), rule.undecayed);
        let of_spike = |spike: usize| {
            let (step, previous) = (spikes[spike].step, rule.with_initial_traces(spikes[spike].previous));
            // Later spikes of a target find nothing left of the trace. They may have been forgotten, so they must not count.
            let (since, until) = (rule.arrival(previous.step), rule.arrival(step));
            let span = (until - since).min(rule.pairing_steps(&previous));
            (step, shift + if span > 0 { since } else { until }, span, previous.trace * undecayed)
        };
        slots.fill::<S, V, NUMBERED, _>(
            simd,
            of_spike,
            #[inline(always)]
            |at, (step, seen, span, trace)| {
                V::splat(simd, step).store_slice(&mut fired[at..at + V::LEN]);
                V::splat(simd, seen).store_slice(&mut search.seen[at..at + V::LEN]);
                V::splat(simd, span).store_slice(&mut search.spans[at..at + V::LEN]);
                own.pre_traces[at..at + V::LEN].fill(trace);
            },
        );
    }

    /// Changes the weights of a `batch`.
    fn learn(&self, rule: &TraceRule, batch: &mut Batch, own: &mut TraceBatch, targets: &Targets) {
        let Some(kernels) = &rule.kernels else { return };
        let (Batch { slots, words, weights, search, pairings, old_pairings, .. }, archives) =
            (&mut *batch, targets.archives);
        search.run(self.level, (words, slots.len), archives, pairings);

        let TraceBatch { pre_traces, slow_traces, round } = own;
        let mut pair = |round: &mut Round, pairings: &Pairings, pairs: Range<usize>| {
            let (keys, steps) = (&pairings.keys[pairs.start..], &pairings.lags[pairs.start..]);
            dispatch!(self.level, simd => round.pack(simd, keys[..pairs.len() + 7].as_chunks().0, weights, pre_traces));
            let traces = Traces {
                other: &round.pre_traces[..],
                steps,
                decay: rule.decay.fast,
                own_slow: &round.slow_traces[..],
            };
            kernels.after_post(self.level, padded(&mut round.weights, pairs.len()), traces);
            round.unpack(&keys[..pairs.len()], weights);
        };
        while search
            .next_old_round(archives, old_pairings, |at, _, spike| round.slow_traces[at] = spike.slow - 1.0)
        {
            old_pairings.rounds().for_each(|it| pair(round, old_pairings, it));
        }
        for (depth, pairs) in pairings.rounds().enumerate().rev().filter(|it| !it.1.is_empty()) {
            let keys = &pairings.keys[pairs.clone()];
            if rule.has_slow_traces {
                let of_targets = archives.slow_traces(depth);
                round
                    .slow_traces
                    .iter_mut()
                    .zip(keys)
                    .for_each(|(trace, &key)| *trace = of_targets[place_and_slot(key).0] - 1.0);
            }
            pair(round, pairings, pairs);
        }

        self.find_last_post_spikes(batch, targets);
        let Batch { slots, weights, search: Search { traces: other, spans: steps, .. }, .. } = batch;
        let traces = Traces {
            other: &other[..],
            steps: &steps[..],
            decay: *targets.decay,
            own_slow: &slow_traces[..],
        };
        kernels.after_pre(self.level, padded(weights, slots.len), traces);
    }

    /// Finds the last spike of each synapse's target that has reached it before its source's. It leaves the trace of that in the
    /// search's `traces`, and the steps since then in its `spans`, and [pads](pad) the weights.
    fn find_last_post_spikes(&self, batch: &mut Batch, targets: &Targets) {
        dispatch!(self.level, simd => {
            let (Batch { slots, words, fired, search, weights, .. }, archives) = (&mut *batch, targets.archives);
            pad(weights, slots.len);
            let (Search { seen: too_new, spans: lags, newest, traces, .. }, len) = (search, slots.len.min(BATCH));
            let (mut count, shift, steps) = (0, SHIFT + 2 * self.axonal_steps, bytemuck::cast_slice(&newest[..]));
            for at in (0..len.div_ceil(LANES)).map(|vector| vector * LANES) {
                let now = simd::load(simd, &fired[..], at) + shift - words.delays(simd::load(simd, &words.all[..], at));
                let newest = simd::load(simd, steps, 2 * at).unzip_low(simd::load(simd, steps, 2 * at + LANES));
                simd::store(now - newest, &mut lags[..], at);
                // A spike that reaches the synapse at the same moment has not yet left its trace.
                count += simd::store_kept(simd::lane_numbers(simd) + at as u32, newest.simd_ge(now), &mut too_new[..], count);
            }
            while count > 0 && too_new[count - 1] as usize >= len {
                count -= 1;
            }
            // Nearly all of those find the spike before. Without a branch on that, their misses overlap.
            let (mut left, traces_before) = (0, archives.older_traces(1));
            for nth in 0..count {
                let slot = too_new[nth] as usize % SLOTS;
                let (now, step) = (fired[slot] + shift - words.delay(slot), newest[slot][1]);
                (lags[slot], traces[slot]) = (now.wrapping_sub(step), traces_before[words.place(slot)]);
                too_new[left] = slot as u32;
                left += usize::from(step >= now);
            }
            for slot in too_new[..left].iter().map(|&slot| slot as usize) {
                let now = fired[slot] + shift - words.delay(slot);
                let (step, trace) = archives.last_before(words.place(slot), now);
                (lags[slot], traces[slot]) = (now - step, trace);
            }
        });
    }
}
