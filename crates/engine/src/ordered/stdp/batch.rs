//! What presynaptic spikes do to the weights of their rows.
//!
//! The rows of several spikes are laid end to end in a batch of columns, which goes through short loops:
//!
//! ```text
//! fetch ─► look at the targets ─► postsynaptic spikes, in rounds ─► the presynaptic spike ─► store, and pass on
//! ```
//!
//! Each synapse has some number of postsynaptic spikes to catch up with, mostly 0, 1 or 2. A loop for each would be
//! mispredicted, and could not use vectors. So they go in rounds: the first spike of all synapses that have one, then
//! the second, and so on. Each synapse still sees its own spikes in order.

use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::u32x16;
use ranvier_model::{NeuronId, Step};
use ranvier_plasticity::{self as plasticity, Kernels, Pairings};
use ranvier_simd::{self as simd, Aligned, LANES, dispatch, hints};

use super::archive::{Archives, LatestSpikes};
use super::decay::{Decay, TracedSpike};
use super::presynaptic::PresynapticSpike;
use super::projection::PlasticProjection;
use crate::FaultKind;
use crate::delivery::Weights;

/// The most synapses in a batch.
const BATCH: usize = 512;
/// The memory of a synapse is asked for so many synapses before it is read.
const FETCHED_AHEAD: usize = 128;

/// Kernels write whole vectors, so a column has one to spare.
type Column<T> = Aligned<[T; BATCH + LANES]>;

/// A thread's working space.
pub struct StdpScratch {
    pub spikes: Vec<PresynapticSpike>,
    batch: Batch,
}

struct Batch {
    len: usize,
    /// Of each synapse: its number, its spike's place among all, and that spike's step.
    synapses: Column<u32>,
    spikes: Column<u32>,
    fired: Column<Step>,
    /// The step of the source's spike before that, and the last in which a postsynaptic one still pairs with it.
    previous: Column<Step>,
    paired_through: Column<Step>,
    places: Column<u32>,
    delays: Column<Step>,
    weights: Column<f64>,
    /// The trace that the postsynaptic spikes find what is left of, and the one that the presynaptic spike finds.
    pre_traces: Column<f64>,
    post_traces: Column<f64>,
    /// The source's slow trace, if the rule has one.
    slow_traces: Column<f64>,
    /// The synapses that have yet to see spikes among their target's latest, and those that must first see older ones.
    waiting: Column<Backlog>,
    far_behind: Vec<OldBacklog>,
    /// What a rule's kernel works on in a round.
    round: [Column<f64>; 3],
    lines: Column<i64>,
}

/// A synapse of the batch, with the index of the next spike that it has to see in [`LatestSpikes`], and how many are left.
#[derive(Clone, Copy, Default)]
#[repr(C)]
struct Backlog {
    synapse: u16,
    next: u8,
    left: u8,
}

/// A synapse of the batch, with the indices of the spikes that it has to see in its target's whole archive.
struct OldBacklog {
    synapse: usize,
    spikes: Range<usize>,
}

/// Takes the [lines](Weights::line) of some events, each with how many steps after the coming one it is due.
pub type PassOn<'a> = dyn FnMut(&[i64], &mut [Step]) + 'a;

impl Default for StdpScratch {
    fn default() -> Self {
        fn column<T: Copy + Default>() -> Column<T> {
            Aligned([T::default(); _])
        }
        let batch = Batch {
            len: 0,
            synapses: column(),
            spikes: column(),
            fired: column(),
            previous: column(),
            paired_through: column(),
            places: column(),
            delays: column(),
            weights: column(),
            pre_traces: column(),
            post_traces: column(),
            slow_traces: column(),
            waiting: column(),
            far_behind: Vec::new(),
            round: [column(), column(), column()],
            lines: column(),
        };
        Self { spikes: Vec::new(), batch }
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
        let StdpScratch { spikes, batch } = scratch;
        spikes.iter().for_each(|spike| self.table.prefetch_row(spike.source));
        dispatch!(self.level, simd => {
            let mut first_step = Step::MAX;
            for (nth, spike) in spikes.iter().enumerate() {
                let mut row = self.table.row(spike.source);
                if row.is_empty() {
                    continue;
                }
                // A synapse must not be in a batch twice.
                let mut is_due = spike.previous.step >= first_step;
                while !row.is_empty() {
                    if std::mem::take(&mut is_due) || batch.len == BATCH {
                        self.work_off(batch, spikes, targets, pass_on);
                    }
                    if batch.len == 0 {
                        first_step = spike.step;
                    }
                    row.start = self.append(simd, batch, nth, spike, &row);
                }
            }
        });
        self.work_off(batch, spikes, targets, pass_on);
    }

    /// Appends as much of the `row` of the `nth` spike as fits. Gives the first synapse that is left.
    #[inline(always)]
    fn append<S: Simd>(
        &self,
        simd: S,
        batch: &mut Batch,
        nth: usize,
        spike: &PresynapticSpike,
        row: &Range<usize>,
    ) -> usize {
        let (previous, len) = (self.with_initial_traces(spike.previous), row.len().min(BATCH - batch.len));
        // Later spikes of a target find nothing left of the trace. They may have been forgotten, so they must not count.
        let paired_through = spike.step.min(previous.step.saturating_add(self.pairing_steps(&previous)));
        for done in (0..len).step_by(LANES) {
            let at = batch.len + done;
            simd::store(simd::lane_numbers(simd) + (row.start + done) as u32, &mut batch.synapses[..], at);
            simd::store(u32x16::splat(simd, nth as u32), &mut batch.spikes[..], at);
            simd::store(u32x16::splat(simd, spike.step), &mut batch.fired[..], at);
            simd::store(u32x16::splat(simd, previous.step), &mut batch.previous[..], at);
            simd::store(u32x16::splat(simd, paired_through), &mut batch.paired_through[..], at);
            batch.pre_traces[at..at + LANES].fill(previous.trace);
        }
        if self.has_slow_traces {
            batch.slow_traces[batch.len..][..len].fill(self.decay.next(&previous, spike.step).slow - 1.0);
        }
        batch.len += len;
        row.start + len
    }

    #[inline(never)]
    fn work_off(
        &mut self,
        batch: &mut Batch,
        spikes: &[PresynapticSpike],
        targets: &Targets,
        pass_on: &mut PassOn,
    ) {
        let (len, padded) = (batch.len, batch.len.next_multiple_of(plasticity::LANES));
        if len == 0 {
            return;
        }
        match self.table.words() {
            (words, true) => self.fetch(batch, targets, words.as_chunks::<1>().0),
            (words, false) => self.fetch(batch, targets, words.as_chunks::<2>().0),
        }
        if let Some(rule) = &self.rule {
            let waiting = self.look_at_targets(batch, targets);
            self.see_old_spikes(&**rule, batch, targets.archives);
            self.see_latest_spikes(&**rule, batch, targets.archives, waiting);
            // What is left in the spare lanes would grow from batch to batch.
            batch.weights[len..padded].fill(0.0);
            let (traces, own_slow) = (&batch.post_traces[..], &batch.slow_traces[..]);
            rule.after_pre(self.level, Pairings { weights: &mut batch.weights[..padded], traces, own_slow });
        }
        self.check_limit(batch, spikes);
        if self.rule.is_some() {
            let weights = &mut self.weights[..];
            for (&synapse, &weight) in batch.synapses[..len].iter().zip(&*batch.weights) {
                weights[synapse as usize] = weight;
            }
        }

        // An event is due after its delay, and after the lag of the targets' input.
        let (lag, counts_a_weight) = (self.lookahead - self.table.least_delay, self.counts_a_weight);
        dispatch!(self.level, _ => {
            for ((line, &weight), &place) in batch.lines[..padded].iter_mut().zip(&*batch.weights).zip(&*batch.places) {
                // No weight has 2⁵¹ quanta, so adding this rounds it and leaves the count in the low bits.
                const ROUNDER: f64 = (3u64 << 51) as f64;
                let count = ((weight * counts_a_weight + ROUNDER).to_bits() as i64).wrapping_sub(ROUNDER.to_bits() as i64);
                *line = Weights::line(place, count);
            }
            for (due, &delay) in batch.fired[..padded].iter_mut().zip(&*batch.delays) {
                *due = due.wrapping_add(delay + lag).wrapping_sub(targets.coming);
            }
        });
        pass_on(&batch.lines[..len], &mut batch.fired[..len]);
        batch.len = 0;
    }

    /// Reads the synapses from memory. Their `words` are a place each, and perhaps an extra delay.
    #[inline(never)]
    fn fetch<const N: usize>(&self, batch: &mut Batch, targets: &Targets, words: &[[u16; N]]) {
        let (weights, least_delay, len) =
            (&self.weights[..words.len()], self.table.least_delay, batch.len.min(BATCH));
        let prefetch = |synapse: u32| {
            hints::prefetch(weights, synapse as usize);
            hints::prefetch(words, synapse as usize);
        };
        batch.synapses[..len.min(FETCHED_AHEAD)].iter().step_by(2).for_each(|&synapse| prefetch(synapse));
        for at in 0..len {
            if at % 2 == 0 {
                prefetch(batch.synapses[(at + FETCHED_AHEAD).min(len - 1)]);
            }
            let synapse = batch.synapses[at] as usize;
            let (place, extra_delay) = (words[synapse][0], if N > 1 { words[synapse][N - 1] } else { 0 });
            hints::prefetch(&targets.archives.latest, place.into());
            batch.weights[at] = weights[synapse];
            (batch.places[at], batch.delays[at]) = (place.into(), least_delay + Step::from(extra_delay));
        }
    }

    /// Finds each synapse's postsynaptic trace, and the spikes that it has to catch up with. Says how many are `waiting`.
    #[inline(always)]
    fn look_at_targets(&self, batch: &mut Batch, &Targets { archives, decay, .. }: &Targets) -> usize {
        // Only the whole archive has the slow traces.
        let usable = if self.has_slow_traces { 0 } else { LatestSpikes::STEPS as u32 };
        let (latest, len, mut waiting) = (&archives.latest[..], batch.len.min(BATCH), 0);
        dispatch!(self.level, simd => {
            // A synapse sees a spike of its target a delay late. So in the target's time its own spikes come a delay early.
            let [mut now, mut since, mut through] = [[0; BATCH]; 3];
            for at in 0..len.next_multiple_of(LANES).min(BATCH) {
                now[at] = batch.fired[at].saturating_sub(batch.delays[at]);
                since[at] = batch.previous[at].saturating_sub(batch.delays[at]);
                through[at] = batch.paired_through[at].saturating_sub(batch.delays[at]);
            }
            for at in 0..len {
                let place = batch.places[at] as usize;
                let target = &latest[place];
                // A spike that reaches the synapse at the same moment has not yet left its trace.
                let newer = target.later_than(simd, now[at].saturating_sub(1)) as usize;
                let (step, trace) = match newer < LatestSpikes::TRACES {
                    true => (target.steps[newer], target.traces[newer]),
                    false => last_before(archives, place, now[at]),
                };
                batch.post_traces[at] = trace * decay.after(now[at] - step);

                let (mut unseen, too_late) = (target.later_than(simd, since[at]), target.later_than(simd, through[at]));
                if unseen >= usable && unseen > 0 {
                    note_old_spikes(&mut batch.far_behind, archives, at, place, since[at]..through[at], usable);
                    unseen = usable;
                }
                let (next, left) = (unseen.wrapping_sub(1) as u8, unseen.wrapping_sub(too_late) as u8);
                batch.waiting[waiting] = Backlog { synapse: at as u16, next, left };
                waiting += usize::from(unseen > too_late);
            }
        });
        waiting
    }

    /// What a postsynaptic spike of this `step` finds of the presynaptic trace at a synapse of the batch.
    #[inline(always)]
    fn pre_trace(&self, batch: &Batch, synapse: usize, step: Step) -> f64 {
        batch.pre_traces[synapse]
            * self.decay.fast.after(step + batch.delays[synapse] - batch.previous[synapse])
    }

    #[inline(never)]
    fn see_old_spikes(&self, rule: &dyn Kernels, batch: &mut Batch, archives: &Archives) {
        while !batch.far_behind.is_empty() {
            for (at, OldBacklog { synapse, spikes }) in batch.far_behind.iter().enumerate() {
                let post = &archives.all[batch.places[*synapse] as usize][spikes.start];
                (batch.round[0][at], batch.round[2][at]) = (batch.weights[*synapse], post.slow - 1.0);
                batch.round[1][at] = self.pre_trace(batch, *synapse, post.step);
            }
            self.round(rule, &mut batch.round, batch.far_behind.len());
            let mut weights = batch.round[0].iter();
            batch.far_behind.retain_mut(|backlog| {
                batch.weights[backlog.synapse] = *weights.next().expect("each had a part in the round");
                backlog.spikes.start += 1;
                !backlog.spikes.is_empty()
            });
        }
    }

    #[inline(never)]
    fn see_latest_spikes(
        &self,
        rule: &dyn Kernels,
        batch: &mut Batch,
        archives: &Archives,
        mut waiting: usize,
    ) {
        let latest = &archives.latest[..];
        while waiting > 0 {
            let len = std::mem::take(&mut waiting).min(BATCH);
            for at in 0..len {
                let Backlog { synapse, next, .. } = batch.waiting[at];
                let synapse = usize::from(synapse) % BATCH;
                let step =
                    latest[batch.places[synapse] as usize].steps[usize::from(next) % LatestSpikes::STEPS];
                (batch.round[0][at], batch.round[1][at]) =
                    (batch.weights[synapse], self.pre_trace(batch, synapse, step));
            }
            self.round(rule, &mut batch.round, len);
            for at in 0..len {
                let Backlog { synapse, next, left } = batch.waiting[at];
                batch.weights[usize::from(synapse) % BATCH] = batch.round[0][at];
                batch.waiting[waiting % BATCH] =
                    Backlog { synapse, next: next.wrapping_sub(1), left: left - 1 };
                waiting += usize::from(left > 1);
            }
        }
    }

    /// Shows one postsynaptic spike to each of the first `len` synapses of a round.
    #[inline(always)]
    fn round(&self, rule: &dyn Kernels, [weights, traces, own_slow]: &mut [Column<f64>; 3], len: usize) {
        weights[len..len + plasticity::LANES].fill(0.0);
        let weights = &mut weights[..len.next_multiple_of(plasticity::LANES)];
        rule.after_post(self.level, Pairings { weights, traces: &traces[..], own_slow: &own_slow[..] });
    }

    /// A weight beyond the limit ends the run. Until the threads next meet it is held there, so that no sum overflows.
    fn check_limit(&mut self, batch: &mut Batch, spikes: &[PresynapticSpike]) {
        let (Some(limit), weights) = (self.limit, &mut batch.weights[..batch.len]) else { return };
        if dispatch!(self.level, _ => weights.iter().fold(true, |all, weight| all & (weight.abs() <= limit)))
        {
            return;
        }
        for (at, weight) in weights.iter_mut().enumerate().filter(|(_, it)| it.is_nan() || it.abs() > limit) {
            let (weight, spike) = (std::mem::replace(weight, limit), &spikes[batch.spikes[at] as usize]);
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

/// The step and the trace of a target's last spike before the step `now`.
#[cold]
fn last_before(archives: &Archives, place: usize, now: Step) -> (Step, f64) {
    let TracedSpike { step, trace, .. } =
        archives.all[place][archives.last_through(place, now.saturating_sub(1))];
    (step, trace)
}

/// Notes the spikes that a `synapse` has to see of its target, but for the `usable` latest: those after the start of
/// `steps` and through its end.
#[inline(never)]
fn note_old_spikes(
    far_behind: &mut Vec<OldBacklog>,
    archives: &Archives,
    synapse: usize,
    place: usize,
    steps: Range<Step>,
    usable: u32,
) {
    let old = &archives.all[place][..archives.all[place].len() - usable as usize];
    // Most are among the last few.
    let after = |step| match old.iter().rev().take(LatestSpikes::STEPS).position(|spike| spike.step <= step) {
        Some(later) => old.len() - later,
        None => old.partition_point(|spike| spike.step <= step),
    };
    let spikes = after(steps.start)..after(steps.end);
    far_behind.extend((!spikes.is_empty()).then_some(OldBacklog { synapse, spikes }));
}
