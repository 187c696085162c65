//! What one presynaptic spike does to the weights of its row.
//!
//! Each synapse has some number of postsynaptic spikes to catch up with, mostly 0, 1 or 2. A loop for each would be
//! mispredicted, and could not use vectors. So they go in rounds: the first spike of all synapses that have one, then
//! the second, and so on. Each synapse still sees its own spikes in order.

use fearless_simd::Simd;
use ranvier_model::Step;
use ranvier_plasticity::{LANES, Pairings};
use ranvier_simd::hints;

use super::StdpInput;
use super::archive::Seen;
use super::decay::TracedSpike;

#[derive(Default)]
pub struct RowScratch {
    backlogs: Vec<Backlog>,
    /// The columns that a rule's kernels work on. They have an item for each backlog in a round of postsynaptic spikes,
    /// and then one for each synapse of the row.
    weights: Vec<f64>,
    traces: Vec<f64>,
    own_slow: Vec<f64>,
    /// The postsynaptic trace that each synapse of the row finds.
    post_traces: Vec<f64>,
    /// What the spikes of this step find of each target, if [`StdpInput::look_at_targets`] has worked that out. Otherwise empty.
    seen: Vec<Seen>,
}

/// A synapse that has yet to see the spikes from `next` up to `end` in its target's archive.
#[derive(Clone, Copy, Default)]
struct Backlog {
    /// Counted from the start of the row.
    synapse: u32,
    next: u32,
    end: u32,
    place: u16,
    delay: u16,
}

impl RowScratch {
    fn make_room(&mut self, len: usize) {
        if self.backlogs.len() < len {
            self.backlogs.resize(len, Backlog::default());
            for column in [&mut self.weights, &mut self.traces, &mut self.own_slow, &mut self.post_traces] {
                column.resize(len, 0.0);
            }
        }
    }
}

impl StdpInput {
    /// Prefetches the start of a row, which is far from any other in memory. The processor fetches the rest by itself.
    #[inline(always)]
    pub(super) fn prefetch(&self, row: usize) {
        let synapses = self.table.row(row);
        hints::prefetch(&self.last_spikes, row);
        synapses.step_by(32).take(8).for_each(|synapse| hints::prefetch(&self.table.places, synapse));
    }

    /// Prepares for the spikes that were `fired` in one step, and that reach so many synapses (`events`) here. With one
    /// delay they all find the same of a given target. So if the events outnumber the targets, it is quicker to search
    /// each target's archive once than to do so for each event.
    #[inline(always)]
    pub(super) fn look_at_targets<S: Simd>(&mut self, simd: S, fired: Step, events: usize) {
        self.scratch.seen.clear();
        if self.rule.is_some() && self.table.extra_delays.is_empty() && events > self.archives.len() {
            let now = fired.saturating_sub(self.table.least_delay);
            for archive in &self.archives {
                self.scratch.seen.push(archive.seen_at(simd, now, &self.post_decay.fast));
            }
        }
    }

    /// Changes the weights of a `row` for the next `spike` of its source.
    #[inline(always)]
    pub(super) fn learn<S: Simd>(&mut self, simd: S, row: usize, spike: &TracedSpike) {
        let Some(rule) = &self.rule else { return };
        let (synapses, last) = (self.table.row(row), self.last_spikes[row]);
        // Later spikes of a target find nothing left of the trace. They may have been forgotten, so they must not count.
        let lifetime = self.pairing_steps(&last);
        let (len, padded) = (synapses.len(), synapses.len().next_multiple_of(LANES));
        self.scratch.make_room(padded);
        let RowScratch { backlogs, weights, traces, own_slow, post_traces, seen } = &mut self.scratch;
        // The compiler can keep slices in registers, but would read a vector's address again after each write.
        let (backlogs, seen) = (&mut backlogs[..], &seen[..]);
        let [weights, traces, own_slow] = [weights, traces, own_slow].map(|column| &mut column[..padded]);
        let row_weights = &mut self.weights[synapses.clone()];
        let extra_delays = self.table.extra_delays.get(synapses.clone()).unwrap_or(&[]);

        let has_faded = spike.step - last.step > lifetime;
        let (archives, least_delay, mut waiting) = (&self.archives[..], self.table.least_delay, 0);
        for (synapse, (&place, post_trace)) in
            self.table.places[synapses].iter().zip(&mut *post_traces).enumerate()
        {
            hints::prefetch(row_weights, synapse);
            let delay = least_delay + extra_delays.get(synapse).map_or(0, |&extra| extra.into());
            let archive = &archives[usize::from(place)];
            let Seen { mut end, trace } = match seen.get(usize::from(place)) {
                Some(&known) => known,
                None => archive.seen_at(simd, spike.step.saturating_sub(delay), &self.post_decay.fast),
            };
            if has_faded {
                end = archive.first_after(simd, (last.step + lifetime).saturating_sub(delay)) as u32;
            }
            let next = archive.first_after(simd, last.step.saturating_sub(delay)) as u32;
            backlogs[waiting] = Backlog { synapse: synapse as u32, next, end, place, delay: delay as u16 };
            waiting += usize::from(next < end);
            *post_trace = trace;
        }

        while waiting > 0 {
            for (at, backlog) in backlogs[..waiting].iter().enumerate() {
                let post = &archives[usize::from(backlog.place)].spikes[backlog.next as usize];
                let left = self.pre_decay.fast.after(post.step + Step::from(backlog.delay) - last.step);
                (weights[at], traces[at], own_slow[at]) =
                    (row_weights[backlog.synapse as usize], last.trace * left, post.slow - 1.0);
            }
            let weights = &mut weights[..waiting.next_multiple_of(LANES)];
            // What is left in the spare lanes would grow from round to round.
            weights[waiting..].fill(0.0);
            rule.after_post(self.level, Pairings { weights, traces, own_slow });
            for at in 0..std::mem::take(&mut waiting) {
                let backlog = Backlog { next: backlogs[at].next + 1, ..backlogs[at] };
                row_weights[backlog.synapse as usize] = weights[at];
                backlogs[waiting] = backlog;
                waiting += usize::from(backlog.next < backlog.end);
            }
        }

        weights[..len].copy_from_slice(row_weights);
        own_slow.fill(spike.slow - 1.0);
        rule.after_pre(self.level, Pairings { weights, traces: post_traces, own_slow });
        row_weights.copy_from_slice(&weights[..len]);
    }
}
