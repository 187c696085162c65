//! Evening out the threads' shares by the measured times of the blocks.
//!
//! A share is always a run of consecutive blocks. Neighbours mostly feed each other over short delays, and on one
//! thread they never wait for each other. Giving a block to another thread costs only the refilling of a cache.
//! Splitting one means storing its synapses again, so that is for a share that is far too long, as in a hot spot.

use super::{BlockLayout, EngineLayout, FINEST_GRAIN, PRICES};
use crate::delivery::InputKind;

/// Measured times vary, so blocks move only if that shortens a step by this share. A split has to gain twice that.
const LEAST_GAIN: f64 = 0.12;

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

    /// The blocks with those cut that keep the shares uneven, if that would clearly help.
    pub fn split(&self, threads: usize) -> Option<Split> {
        let (shares_ns, mean_ns) = (shares_ns(&self.blocks, threads), mean_ns(&self.blocks, threads));
        let longest_ns = shares_ns.iter().copied().fold(0.0, f64::max);
        let into_parts_of = |part_ns: f64| {
            let (mut blocks, mut storing_ns) = (Vec::new(), Vec::new());
            for block in &self.blocks {
                let is_overloaded = shares_ns[block.thread] * (1.0 - 2.0 * LEAST_GAIN) > mean_ns;
                // A list would have to be read again.
                let may_split = is_overloaded && !self.inputs(block).iter().any(|spec| spec.is_list());
                let parts =
                    self.parts(block, if may_split { (block.step_ns / part_ns).ceil() as u32 } else { 1 });
                storing_ns.extend(parts.iter().filter(|_| parts.len() > 1).map(|part| self.storing_ns(part)));
                blocks.extend(parts);
            }
            let stall_ns =
                self.storing_factor * storing_ns.iter().sum::<f64>() / storing_ns.len().min(threads) as f64;
            (!storing_ns.is_empty()).then(|| Split {
                gain_ns: longest_ns - share_out(&mut blocks, threads),
                blocks,
                stall_ns,
            })
        };
        // Whole shares have the longest rows, and halves are easier to fit in.
        let splits = [mean_ns, mean_ns / 2.0].into_iter().filter_map(into_parts_of);
        splits
            .max_by(|a, b| a.gain_ns.total_cmp(&b.gain_ns))
            .filter(|split| split.gain_ns > 2.0 * LEAST_GAIN * longest_ns)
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

    fn storing_ns(&self, block: &BlockLayout) -> f64 {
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
        let old_ns = shares_ns(blocks, threads).into_iter().fold(0.0, f64::max);
        if enough_ns >= old_ns * (1.0 - LEAST_GAIN) {
            return old_ns;
        }
    }
    let owners: Vec<usize> = owners(enough_ns).collect();
    blocks.iter_mut().zip(owners).for_each(|(block, owner)| block.thread = owner);
    enough_ns
}

fn shares_ns(blocks: &[BlockLayout], threads: usize) -> Vec<f64> {
    let mut shares_ns = vec![0.0; threads];
    blocks.iter().for_each(|block| shares_ns[block.thread] += block.step_ns);
    shares_ns
}

fn mean_ns(blocks: &[BlockLayout], threads: usize) -> f64 {
    blocks.iter().map(|block| block.step_ns).sum::<f64>() / threads as f64
}
