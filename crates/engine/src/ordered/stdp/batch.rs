//! What presynaptic spikes do to the weights of their rows.
//!
//! The rows of several spikes are laid end to end in a batch of columns, which goes through short loops of vectors:
//!
//! ```text
//! read ─► find the pairings ─► their traces ─► the rule at each ─► the rule at the presynaptic spike ─► write, and pass on
//! ```

use fearless_simd::prelude::*;
use fearless_simd::{u16x16, u32x16};
use ranvier_model::{NeuronId, Step};
use ranvier_plasticity::{Kernels, SLOTS, Traces, gather};
use ranvier_simd::{self as simd, LANES, dispatch};

use super::archive::{Archives, SHIFT};
use super::decay::Decay;
use super::pairing::{Pairings, SPARE_KEY, Search, gather_by_place, place_and_slot};
use super::presynaptic::PresynapticSpike;
use super::projection::PlasticProjection;
use super::rows::{BATCH, Column, RowPart, Rows, Slots, Upcoming, column};
use crate::FaultKind;
use crate::delivery::Weights;

/// The next batch's memory is asked for during about so many passes over this one.
const PREFETCHING_PASSES: usize = 4;

/// A thread's working space.
#[derive(Default)]
pub struct StdpScratch {
    pub spikes: Vec<PresynapticSpike>,
    rows: Rows,
    batch: Batch,
}

struct Batch {
    slots: Slots,
    /// Of each synapse: its [words](ranvier_wiring::SynapseTable::words), and the place and the delay that they stand for.
    words: Column<u32>,
    places: Column<u32>,
    delays: Column<Step>,
    /// The step in which its source has fired.
    fired: Column<Step>,
    weights: Column<f64>,
    /// The trace of its source after the spike before that one, and its target's trace as this one finds it.
    pre_traces: Column<f64>,
    post_traces: Column<f64>,
    /// The source's slow trace, if the rule has one.
    slow_traces: Column<f64>,
    search: Search,
    /// With the targets' recent spikes, and one round with older ones.
    pairings: Pairings,
    old_pairings: Pairings,
    /// What the spike of each pairing finds of the presynaptic trace, and its own slow trace.
    paired_traces: Vec<f64>,
    paired_slow_traces: Vec<f64>,
    lines: Column<i64>,
}

/// Takes the [lines](Weights::line) of some events, each with how many steps after the coming one it is due.
pub type PassOn<'a> = dyn FnMut(&[i64], &mut [Step]) + 'a;

impl Default for Batch {
    fn default() -> Self {
        Self {
            slots: Slots::default(),
            words: column(),
            places: column(),
            delays: column(),
            fired: column(),
            weights: column(),
            pre_traces: column(),
            post_traces: column(),
            slow_traces: column(),
            search: Search::default(),
            pairings: Pairings::with_room(Pairings::MOST),
            old_pairings: Pairings::with_room(SLOTS),
            paired_traces: vec![0.0; Pairings::MOST],
            paired_slow_traces: vec![0.0; Pairings::MOST],
            lines: column(),
        }
    }
}

/// What the synapses need of their targets.
pub struct Targets<'a> {
    pub archives: &'a Archives,
    pub decay: &'a Decay,
    /// The step that they are about to take.
    pub coming: Step,
}

impl PlasticProjection {
    /// Takes the spikes in the `scratch` through their synapses, in order.
    pub(super) fn transmit(&mut self, targets: &Targets, scratch: &mut StdpScratch, pass_on: &mut PassOn) {
        let StdpScratch { spikes, rows, batch } = scratch;
        rows.find(self.level, &self.table, spikes);
        Upcoming::new(rows.lines_of(0), &self.table, &self.weights, 1).fetch_rest();
        for (parts, next_lines) in rows.batches() {
            self.read(batch, parts, spikes);
            let calls = PREFETCHING_PASSES * batch.slots.len / LANES;
            let mut upcoming = Upcoming::new(next_lines, &self.table, &self.weights, calls);
            if let Some(rule) = &self.rule {
                self.learn(&**rule, batch, targets, &mut upcoming);
            }
            upcoming.fetch_rest();
            self.check_limit(batch, spikes);
            if self.rule.is_some() {
                batch.slots.write(&batch.weights[..], &mut self.weights);
            }
            self.make_events(batch, targets.coming);
            pass_on(&batch.lines[..batch.slots.len], &mut batch.fired[..batch.slots.len]);
        }
    }

    /// Fills a `batch` with the synapses of some `parts` of rows.
    fn read(&self, batch: &mut Batch, parts: &[RowPart], spikes: &[PresynapticSpike]) {
        dispatch!(self.level, simd => {
            let Batch { slots, fired, search, pre_traces, .. } = &mut *batch;
            slots.assign(simd, parts, #[inline(always)] |at, spike| {
                let (step, previous) = (spikes[spike].step, self.with_initial_traces(spikes[spike].previous));
                // Later spikes of a target find nothing left of the trace. They may have been forgotten, so they must not count.
                let span = (step - previous.step).min(self.pairing_steps(&previous));
                let seen = if span > 0 { previous.step } else { step };
                simd::store(u32x16::splat(simd, step), &mut fired[..], at);
                simd::store(u32x16::splat(simd, seen + SHIFT), &mut search.seen[..], at);
                simd::store(u32x16::splat(simd, span), &mut search.spans[..], at);
                pre_traces[at..at + LANES].fill(previous.trace);
            });
        });
        if self.has_slow_traces {
            for (part, slots) in batch.slots.by_part() {
                let spike = &spikes[part.spike as usize];
                let traces = self.decay.next(&self.with_initial_traces(spike.previous), spike.step);
                batch.slow_traces[slots].fill(traces.slow - 1.0);
            }
        }
        let ((words, has_one_delay), room) =
            (self.table.words(), bytemuck::cast_slice_mut(&mut batch.words[..]));
        match has_one_delay {
            true => batch.slots.read(words, room),
            false => batch.slots.read(words.as_chunks::<2>().0, room.as_chunks_mut().0),
        }
        room[batch.slots.len << u32::from(!has_one_delay)..][..2 * LANES].fill(0);
        batch.slots.read(&self.weights, &mut batch.weights[..]);
        dispatch!(self.level, simd => {
            let (Batch { slots, words, places, delays, search, .. }, least_delay) = (&mut *batch, self.table.least_delay);
            for at in (0..slots.len.min(BATCH).div_ceil(LANES)).map(|vector| vector * LANES) {
                let both = if has_one_delay {
                    let halves = u16x16::from_slice(simd, &bytemuck::cast_slice(&words[..])[at..at + LANES]);
                    let (low, high) = simd.widen_u16x16(halves);
                    simd.combine_u32x8(low, high)
                } else {
                    simd::load(simd, &words[..], at)
                };
                let delay = (both >> 16) + least_delay;
                simd::store(both & 0xffff, &mut places[..], at);
                simd::store(delay, &mut delays[..], at);
                simd::store((both << 16) + simd::lane_numbers(simd) + at as u32, &mut search.keys[..], at);
                // A synapse sees a spike of its target a delay late. So in the target's time its own spikes come a delay early.
                simd::store(simd::load(simd, &search.seen[..], at) - delay, &mut search.seen[..], at);
            }
        });
    }

    fn learn(&self, rule: &dyn Kernels, batch: &mut Batch, targets: &Targets, upcoming: &mut Upcoming) {
        let (len, archives) = (batch.slots.len, targets.archives);
        let keys = &batch.search.keys[..len.next_multiple_of(LANES)];
        gather_by_place(archives.traces(0), keys, &mut batch.post_traces[..], upcoming);
        batch.search.run(self.level, len, archives, &mut batch.pairings, upcoming);
        self.find_post_traces(batch, targets, upcoming);

        let Batch { weights, pre_traces, search, pairings, old_pairings, paired_traces, .. } = batch;
        let mut pair = |pairings: &Pairings, own_slow: &[f64]| {
            self.find_pre_traces(pairings, pre_traces, paired_traces, upcoming);
            // What is left in the spare slots would grow from batch to batch.
            weights[SPARE_KEY as usize] = 0.0;
            let traces = Traces { other: paired_traces, own_slow };
            rule.after_post(self.level, weights, &pairings.keys[..pairings.len], traces);
        };
        let slow_traces = &mut batch.paired_slow_traces;
        while search.next_old_round(archives, old_pairings, |at, spike| slow_traces[at] = spike.slow - 1.0) {
            pair(old_pairings, slow_traces);
        }
        for (depth, round) in pairings.rounds().enumerate().filter(|_| self.has_slow_traces) {
            let of_targets = archives.slow_traces(depth);
            round.for_each(|at| slow_traces[at] = of_targets[place_and_slot(pairings.keys[at]).0] - 1.0);
        }
        pair(pairings, slow_traces);

        weights[len..len + LANES].fill(0.0);
        let traces = Traces { other: &batch.post_traces[..], own_slow: &batch.slow_traces[..] };
        rule.after_pre(self.level, &mut weights[..len.next_multiple_of(LANES)], traces);
    }

    /// Works out what each presynaptic spike finds of its target's trace.
    fn find_post_traces(&self, batch: &mut Batch, targets: &Targets, upcoming: &mut Upcoming) {
        dispatch!(self.level, simd => {
            let (Batch { slots, places, delays, fired, post_traces, search, .. }, archives) = (&mut *batch, targets.archives);
            let (Search { keys: too_new, spans: lags, newest, .. }, len) = (search, slots.len.min(BATCH));
            let mut count = 0;
            for at in (0..len.div_ceil(LANES)).map(|vector| vector * LANES) {
                let now = simd::load(simd, &fired[..], at) + SHIFT - simd::load(simd, &delays[..], at);
                let newest = simd::load(simd, &newest[..], at);
                simd::store(now - newest, &mut lags[..], at);
                // A spike that reaches the synapse at the same moment has not yet left its trace.
                count += simd::store_kept(simd::lane_numbers(simd) + at as u32, newest.simd_ge(now), &mut too_new[..], count);
            }
            for slot in too_new[..count].iter().map(|&slot| slot as usize).take_while(|&slot| slot < len) {
                let now = fired[slot] + SHIFT - delays[slot];
                let (step, trace) = archives.last_before(places[slot] as usize, now);
                (lags[slot], post_traces[slot]) = (now - step, trace);
            }
            let (decay, mut ahead) = (*targets.decay, *upcoming);
            let vectors = post_traces.as_chunks_mut::<LANES>().0.iter_mut().zip(lags.as_chunks::<LANES>().0);
            for (traces, lags) in vectors.take(len.div_ceil(LANES)) {
                ahead.fetch_some();
                for (traces, lags) in traces.as_chunks_mut().0.iter_mut().zip(lags.as_chunks().0) {
                    *traces = (decay.after_each(simd, lags) * fearless_simd::f64x8::load_array(simd, *traces)).to_array();
                }
            }
            *upcoming = ahead;
        });
    }

    /// Works out what the spike of each of some `pairings` finds of the `traces` in the slots.
    fn find_pre_traces(
        &self,
        pairings: &Pairings,
        traces: &Column<f64>,
        found: &mut [f64],
        upcoming: &mut Upcoming,
    ) {
        dispatch!(self.level, simd => {
            let (decay, mut ahead, traces) = (self.decay.fast, *upcoming, &**traces);
            let pairs = pairings.keys[..pairings.len].as_chunks().0.iter().zip(pairings.lags.as_chunks().0);
            for (nth, ((keys, lags), found)) in pairs.zip(found.as_chunks_mut().0).enumerate() {
                if nth % 2 == 0 {
                    ahead.fetch_some();
                }
                *found = (decay.after_each(simd, lags) * gather(simd, traces, keys)).to_array();
            }
            *upcoming = ahead;
        });
    }

    /// Gives each synapse its line, and in place of its spike's step how long after the `coming` one that is due.
    fn make_events(&self, batch: &mut Batch, coming: Step) {
        dispatch!(self.level, _ => {
            let Batch { slots, lines, weights, places, fired, delays, .. } = &mut *batch;
            let (padded, counts_a_weight) = (slots.len.next_multiple_of(LANES), self.counts_a_weight);
            for ((line, &weight), &place) in lines[..padded].iter_mut().zip(&**weights).zip(&**places) {
                // No weight has 2⁵¹ quanta, so adding this rounds it and leaves the count in the low bits.
                const ROUNDER: f64 = (3u64 << 51) as f64;
                let count = ((weight * counts_a_weight + ROUNDER).to_bits() as i64).wrapping_sub(ROUNDER.to_bits() as i64);
                *line = Weights::line(place, count);
            }
            // An event is due after its delay, and after the lag of the targets' input.
            let offset = (self.lookahead - self.table.least_delay).wrapping_sub(coming);
            for (due, &delay) in fired[..padded].iter_mut().zip(&**delays) {
                *due = due.wrapping_add(delay).wrapping_add(offset);
            }
        });
    }

    /// A weight beyond the limit ends the run. Until the threads next meet it is held there, so that no sum overflows.
    fn check_limit(&mut self, batch: &mut Batch, spikes: &[PresynapticSpike]) {
        let (Some(limit), weights) = (self.limit, &mut batch.weights[..batch.slots.len]) else { return };
        if dispatch!(self.level, _ => weights.iter().fold(true, |all, weight| all & (weight.abs() <= limit)))
        {
            return;
        }
        for (part, slots) in batch.slots.by_part() {
            for at in slots {
                if weights[at].abs() <= limit {
                    continue;
                }
                let (weight, spike) =
                    (std::mem::replace(&mut weights[at], limit), &spikes[part.spike as usize]);
                let kind = FaultKind::RunawayWeight {
                    projection: self.number,
                    presynaptic: spike.source,
                    weight,
                    limit,
                };
                let target: NeuronId = self.table.neurons.start + batch.places[at];
                self.fault.get_or_insert((spike.step + self.lookahead, target, kind));
            }
        }
    }
}
