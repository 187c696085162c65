//! Evening out the threads' shares by the measured times of the blocks.
//!
//! A share is always a run of consecutive blocks. Neighbours mostly feed each other over short delays, and on one
//! thread they never wait for each other. Giving a block to another thread costs only the refilling of a cache.
//! Splitting one means storing its synapses again, so that is for a block that takes longer than a whole share, as in a hot spot.

use super::{BlockLayout, EngineLayout, FINEST_GRAIN, PRICES};
use crate::delivery::InputKind;

/// Measured times vary, so blocks move only if that shortens a step by this share.
const LEAST_GAIN: f64 = 0.12;
/// Blocks are split once one takes this many times the mean share, and then all that take more than the second.
const TOO_LONG: [f64; 2] = [1.25, 1.1];
/// A split has to shorten a step to this share of its time.
const MOST_AFTER_SPLIT: f64 = 0.92;
/// Even with small blocks, a step takes this many times the mean share.
const LEAST_STEP: f64 = 1.05;
/// A core is up to this many times as slow as others, as when its other hyperthread is busy.
const SLOWEST_CORE: f64 = 1.5;

/// Blocks that would take the place of a layout's.
pub struct Split {
    pub blocks: Vec<BlockLayout>,
    /// What each step would gain.
    pub gain_ns: f64,
    /// How long all threads would stand still for it.
    pub stall_ns: f64,
}

impl EngineLayout {
    /// Shares the blocks out among so many `threads`, if that is clearly better than what they have.
    pub fn rebalance(&mut self, threads: usize) {
        share_out(&mut self.blocks, threads);
    }

    /// The blocks with those cut that the threads wait for, if that would clearly help. Stealing evens out the rest.
    pub fn split(&self, threads: usize) -> Option<Split> {
        let (mean_ns, [longest_ns, long_ns]) =
            (mean_ns(&self.blocks, threads), TOO_LONG.map(|it| it * mean_ns(&self.blocks, threads)));
        if step_ns(&self.blocks, threads) < longest_ns {
            return None;
        }
        let (old, mut blocks, mut storing_ns) = (self.on_equal_cores(), Vec::new(), Vec::new());
        for block in &old {
            // A list would have to be read again.
            let may_split = block.step_ns > long_ns && !self.inputs(block).iter().any(|spec| spec.is_list());
            let parts =
                self.parts(block, if may_split { (block.step_ns / mean_ns).ceil() as u32 } else { 1 });
            storing_ns.extend(parts.iter().filter(|_| parts.len() > 1).map(|part| self.storing_ns(part)));
            blocks.extend(parts);
        }
        let (before_ns, after_ns) = (step_ns(&old, threads), step_ns(&blocks, threads));
        (before_ns >= longest_ns && after_ns < MOST_AFTER_SPLIT * before_ns).then(|| Split {
            blocks,
            gain_ns: before_ns - after_ns,
            stall_ns: self.storing_factor * storing_ns.iter().sum::<f64>()
                / storing_ns.len().min(threads) as f64,
        })
    }

    /// The blocks, without those differences between the times within a population that their cores can explain.
    fn on_equal_cores(&self) -> Vec<BlockLayout> {
        let mut all = self.blocks.clone();
        for blocks in all.chunk_by_mut(|a, b| a.population == b.population) {
            let estimates_ns =
                Vec::from_iter(blocks.iter().map(|it| self.estimate_ns(it.population, &it.neurons)));
            let factor = sum_ns(blocks) / estimates_ns.iter().sum::<f64>();
            for (block, estimate_ns) in blocks.iter_mut().zip(estimates_ns) {
                block.step_ns = (factor * estimate_ns).max(block.step_ns / SLOWEST_CORE);
            }
        }
        all
    }

    /// About `count` equal parts of a block. Their times follow from its own, in proportion to the estimates.
    pub fn parts(&self, block: &BlockLayout, count: u32) -> Vec<BlockLayout> {
        let (all, first_neuron) = (&block.neurons, self.targets[&block.population].first_neuron);
        if count <= 1 {
            return vec![block.clone()];
        }
        let len = (all.len() as u32).div_ceil(count).max(FINEST_GRAIN);
        // Round numbers cut through fewer tiles.
        let grain = (len / 8).next_power_of_two().max(FINEST_GRAIN);
        let cuts = all.clone().step_by(len as usize).skip(1).map(|cut| cut - (cut - first_neuron) % grain);
        let edges: Vec<_> = [all.start].into_iter().chain(cuts).chain([all.end]).collect();
        let scale = block.step_ns / self.estimate_ns(block.population, all);
        let part = |neurons| BlockLayout {
            step_ns: scale * self.estimate_ns(block.population, &neurons),
            neurons,
            ..block.clone()
        };
        edges.windows(2).filter(|ends| ends[0] < ends[1]).map(|ends| part(ends[0]..ends[1])).collect()
    }

    pub(super) fn storing_ns(&self, block: &BlockLayout) -> f64 {
        // The synapses of a new patch are all drawn once, if only to count them.
        let stored = self
            .inputs_onto(block)
            .filter(|&(spec, _, is_stored)| is_stored || matches!(spec.kind, InputKind::Patches(_)));
        stored.map(|(spec, targets, _)| PRICES.storing_ns(spec, &targets)).sum()
    }
}

/// Gives the `blocks`, which are in order, to so many `threads`, and says how long the longest share is then.
pub fn share_out(blocks: &mut [BlockLayout], threads: usize) -> f64 {
    // Each block's thread, if one after the other takes what it can do in a given time.
    let owners = |most_ns: f64| {
        blocks.iter().scan((0, 0.0), move |(thread, share_ns), block| {
            if *share_ns > 0.0 && *share_ns + block.step_ns > most_ns {
                (*thread, *share_ns) = (*thread + 1, 0.0);
            }
            *share_ns += block.step_ns;
            Some(*thread)
        })
    };
    let mut enough_ns = blocks.iter().map(|block| block.step_ns).fold(mean_ns(blocks, threads), f64::max);
    while owners(enough_ns).last() >= Some(threads) {
        enough_ns *= 1.02;
    }
    if blocks.is_sorted_by_key(|block| block.thread) && blocks.iter().all(|block| block.thread < threads) {
        let old_ns = blocks.chunk_by(|a, b| a.thread == b.thread).map(sum_ns).fold(0.0, f64::max);
        if enough_ns >= old_ns * (1.0 - LEAST_GAIN) {
            return old_ns;
        }
    }
    let owners: Vec<usize> = owners(enough_ns).collect();
    blocks.iter_mut().zip(owners).for_each(|(block, owner)| block.thread = owner);
    enough_ns
}

/// What a step of these `blocks` takes on so many `threads`.
fn step_ns(blocks: &[BlockLayout], threads: usize) -> f64 {
    blocks.iter().map(|block| block.step_ns).fold(LEAST_STEP * mean_ns(blocks, threads), f64::max)
}

fn mean_ns(blocks: &[BlockLayout], threads: usize) -> f64 {
    sum_ns(blocks) / threads as f64
}

pub fn sum_ns(blocks: &[BlockLayout]) -> f64 {
    blocks.iter().map(|block| block.step_ns).sum()
}
