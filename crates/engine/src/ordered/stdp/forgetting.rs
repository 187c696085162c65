//! Keeps the archives of the targets short, however long a source is silent.
//!
//! A spike of a target is *awaited* by each synapse that will pair it with its source's last spike, once that source
//! fires again. An old spike that none awaits is dropped. If too many are awaited, the synapses learn from the oldest
//! at once, just as they would later. So the weights that they pass on stay the same.
//!
//! That is done at fixed steps, and from a target's own spikes and synapses alone, so no cut into blocks changes a bit.

use std::ops::Range;

use ranvier_model::{Network, Step};
use ranvier_plasticity::{LANES, Pairings};
use ranvier_simd::dispatch;

use super::StdpInput;

/// The time from one sweep over the archives to the next.
pub const SWEEP_INTERVAL_MS: f64 = 500.0;
/// A target keeps so many awaited spikes...
pub const MOST_AWAITED: usize = 64;
/// ...and one more for so many of its synapses, since the more sources it has, the longer one of them is silent.
pub const SYNAPSES_A_SPIKE: usize = 64;
/// Beyond that, all targets of a network share so many. So a small one never has to learn early.
const SHARED_SPIKES: usize = 1 << 18;
/// An archive with no more spikes than this is not worth a look at its synapses.
const FEW_SPIKES: usize = MOST_AWAITED / 2;

/// The share of each target of a projection in the [`SHARED_SPIKES`].
pub fn shared_spikes_each(network: &Network) -> usize {
    let plastic = network.projections.iter().filter(|projection| projection.stdp().is_some());
    let targets: usize = plastic.map(|it| network.populations[it.target].neurons.len()).sum();
    SHARED_SPIKES / targets.max(1)
}

/// What a sweep has found of one target. All numbers are indices into its archive.
#[derive(Clone, Default)]
struct OldSpikes {
    /// For each spike that may be dropped, where the longest run of awaited spikes ends that begins with it.
    awaited_until: Vec<u32>,
    /// The synapses learn at once from the spikes before this one.
    first_kept: usize,
}

impl OldSpikes {
    fn awaited(&self) -> Vec<usize> {
        let mut end = 0;
        let is_awaited = |&at: &usize| {
            end = self.awaited_until[at].max(end);
            at < end as usize
        };
        (0..self.awaited_until.len()).filter(is_awaited).collect()
    }
}

impl StdpInput {
    /// Sweeps the archives after this `step`.
    pub(super) fn forget(&mut self, step: Step) {
        if self.archives.iter().all(|archive| archive.spikes.len() <= FEW_SPIKES) {
            return;
        }
        // A presynaptic spike that is still to come may be earlier than the spikes after this step.
        let recent = step.saturating_sub(self.lookahead + self.longest_delay + 1);
        let old = self.archives.iter().map(|archive| {
            let count = if archive.spikes.len() > FEW_SPIKES { archive.last_through(recent) } else { 0 };
            OldSpikes { awaited_until: vec![0; count], first_kept: 0 }
        });
        let mut old: Vec<_> = old.collect();
        let has_old: Vec<_> = old.iter().map(|old| !old.awaited_until.is_empty()).collect();
        for row in 0..self.last_spikes.len() {
            self.visit_awaited(row, &has_old, |_, place, spikes| {
                if let Some(end) = old[place].awaited_until.get_mut(spikes.start) {
                    *end = (spikes.end as u32).max(*end);
                }
            });
        }
        for (place, old) in old.iter_mut().enumerate() {
            let most = self.most_awaited + self.table.count_onto(&(place..place + 1)) / SYNAPSES_A_SPIKE;
            old.first_kept = old.awaited().into_iter().nth_back(most).map_or(0, |last| last + 1);
        }
        self.learn_early(&old);
        for (archive, old) in self.archives.iter_mut().zip(old).filter(|it| !it.1.awaited_until.is_empty()) {
            let kept = old.awaited().into_iter().filter(|&at| at >= old.first_kept);
            archive.keep(kept.chain(old.awaited_until.len()..archive.spikes.len()));
        }
    }

    /// Calls `visit` for each synapse of a `row` onto the `chosen` places: with its number, its place, and the spikes
    /// that it awaits.
    fn visit_awaited(&self, row: usize, chosen: &[bool], mut visit: impl FnMut(usize, usize, Range<usize>)) {
        let last = self.last_spikes[row];
        let faded = last.step.saturating_add(self.pairing_steps(&last));
        dispatch!(self.level, simd => for synapse in self.table.row(row) {
            let place = usize::from(self.table.places[synapse]);
            if chosen[place] {
                let (archive, delay) = (&self.archives[place], self.table.delay_steps(synapse));
                let start = archive.first_after(simd, last.step.saturating_sub(delay));
                visit(synapse, place, start..archive.first_after(simd, faded.saturating_sub(delay)));
            }
        });
    }

    /// Changes the weights for the awaited spikes that are not kept.
    fn learn_early(&mut self, old: &[OldSpikes]) {
        let is_crowded: Vec<_> = old.iter().map(|old| old.first_kept > 0).collect();
        let Some(rule) = self.rule.as_ref().filter(|_| is_crowded.contains(&true)) else { return };
        let mut backlogs = Vec::new();
        for (row, last) in self.last_spikes.iter().enumerate() {
            self.visit_awaited(row, &is_crowded, |synapse, place, spikes| {
                let spikes = spikes.start..spikes.end.min(old[place].first_kept);
                backlogs.extend((!spikes.is_empty()).then_some((synapse, place, spikes)));
            });
            while !backlogs.is_empty() {
                for lanes in backlogs.chunks_mut(LANES) {
                    let [mut weights, mut traces, mut own_slow] = [[0.0; LANES]; 3];
                    for (lane, (synapse, place, spikes)) in lanes.iter_mut().enumerate() {
                        let post = &self.archives[*place].spikes[spikes.start];
                        let interval = post.step + self.table.delay_steps(*synapse) - last.step;
                        weights[lane] = self.weights[*synapse];
                        traces[lane] = last.trace * self.pre_decay.fast.after(interval);
                        own_slow[lane] = post.slow - 1.0;
                        spikes.start += 1;
                    }
                    let pairings = Pairings { weights: &mut weights, traces: &traces, own_slow: &own_slow };
                    rule.after_post(self.level, pairings);
                    lanes.iter().zip(weights).for_each(|((synapse, ..), new)| self.weights[*synapse] = new);
                }
                backlogs.retain(|(.., spikes)| !spikes.is_empty());
            }
        }
    }
}
