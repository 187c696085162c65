//! Cutting neurons into blocks, so that the threads can get equal shares of the estimated work.

use std::collections::BTreeMap;
use std::ops::Range;

use ranvier_model::PopulationRange;
use ranvier_wiring::MOST_NEURONS;

use super::balance::{self, sum_ns};
use super::{BlockLayout, EngineLayout, FINEST_GRAIN, Target};
use crate::delivery::InputSpec;

/// Cuts fall on multiples of one of these within a population. Coarser ones give less
/// even shares, but cut through fewer tiles, each of which both neighbours have to draw.
const GRAINS: [u32; 4] = [MOST_NEURONS, 2048, 512, FINEST_GRAIN];
/// Shares of so many whole blocks are even enough.
const MANY_BLOCKS: usize = 8;

/// Threads can share only a part of a block's ordered input, and to split the block later means building it again. So such blocks are
/// cut small enough at the start that none takes longer than a thread's share if its population becomes this many times as busy...
const HOT_SPOT: f64 = 4.0;
/// ...unless their thinner rows make them this many times as dear.
const DEAREST_ORDERED_PARTS: f64 = 1.3;

/// A plastic row is read from memory and written back, at a price for each row. So where rows are thin, a block may have several
/// segments. With more neurons than this, its own state would no longer stay in a core's cache.
const LARGEST_PLASTIC_BLOCK: u32 = 2 * MOST_NEURONS;

/// The most neurons in a block of a population with these `inputs`. Only tiles can be drawn for a block of several segments.
pub fn largest_block(inputs: &[InputSpec]) -> u32 {
    let learns = inputs.iter().any(|spec| spec.is_plastic);
    let can_be_large =
        inputs.iter().all(|spec| spec.tiling().is_some() && spec.is_ordered == spec.is_plastic);
    if learns && can_be_large { LARGEST_PLASTIC_BLOCK } else { MOST_NEURONS }
}

impl EngineLayout {
    /// Makes its blocks cover just these `pieces`, which are in order.
    pub(super) fn cut(&mut self, pieces: Vec<PopulationRange>) {
        let blocks = std::mem::take(&mut self.blocks);
        let has_state = |block: &BlockLayout| self.inputs_onto(block).any(|(spec, ..)| spec.is_ordered);
        let (mut kept, uncovered) = keep(blocks, pieces, has_state);
        kept.iter_mut().for_each(|block| block.step_ns = self.estimate_ns(block.population, &block.neurons));
        let whole = self.shares(&uncovered, f64::INFINITY, MOST_NEURONS);
        let (uncovered_ns, total_ns) = (sum_ns(&whole), sum_ns(&whole) + sum_ns(&kept));
        let threads = self.threads_for(total_ns);
        let share_ns = total_ns / threads as f64;
        let mut work_shares = BTreeMap::<usize, f64>::new();
        for block in whole.iter().chain(&kept) {
            *work_shares.entry(block.population).or_default() += block.step_ns / total_ns;
        }
        // A hot spot that covers much of the work lengthens all shares, so its blocks may be large.
        let longest_ns =
            |population| share_ns * (1.0 + (HOT_SPOT - 1.0) * work_shares[&population]) / HOT_SPOT;
        let count = (uncovered_ns / share_ns).round().max(1.0);
        let needs_cuts = count > 1.0 && whole.len() < MANY_BLOCKS * count as usize;
        let candidates = GRAINS.into_iter().take(if needs_cuts { GRAINS.len() } else { 1 }).map(|grain| {
            // A cut makes both sides dearer, so the least time that will do for a share has to be searched for.
            let (mut shares, mut too_little_ns, mut enough_ns) =
                (whole.clone(), uncovered_ns / count, uncovered_ns);
            while enough_ns > 1.02 * too_little_ns {
                let most_ns = (too_little_ns * enough_ns).sqrt().min(1.15 * too_little_ns);
                match self.shares(&uncovered, most_ns, grain) {
                    tried if tried.iter().all(|block| block.thread < count as usize) => {
                        (shares, enough_ns) = (tried, most_ns)
                    }
                    _ => too_little_ns = most_ns,
                }
            }
            let mut blocks = Vec::from_iter(
                shares
                    .iter()
                    .flat_map(|it| self.parts(it, self.ordered_parts(it, longest_ns(it.population)))),
            );
            blocks.extend(kept.iter().cloned());
            blocks.sort_by_key(|block| block.neurons.start);
            blocks.iter_mut().for_each(|block| block.thread = block.thread.min(threads - 1));
            // Threads help each other, so a step takes between the mean share's time and the longest one's.
            (balance::share_out(&mut blocks, threads) + sum_ns(&blocks) / threads as f64, blocks)
        });
        self.blocks = candidates.min_by(|a, b| a.0.total_cmp(&b.0)).expect("there are grains").1;
    }

    /// Into how many parts a block is cut for the sake of its ordered inputs, so that each takes about `longest_ns`.
    fn ordered_parts(&self, block: &BlockLayout, longest_ns: f64) -> u32 {
        let has_ordered = self.inputs_onto(block).any(|(spec, ..)| spec.is_ordered && !spec.is_list());
        let most = if has_ordered { (block.step_ns / longest_ns).round() as u32 } else { 1 };
        let is_cheap =
            |&count: &u32| sum_ns(&self.parts(block, count)) <= DEAREST_ORDERED_PARTS * block.step_ns;
        (2..=most).rev().find(is_cheap).unwrap_or(1)
    }

    /// Gives one thread after the other as much of some `pieces` as it can do in `most_ns`, and at least one `grain`.
    fn shares(&self, pieces: &[PopulationRange], most_ns: f64, grain: u32) -> Vec<BlockLayout> {
        let (mut blocks, mut thread, mut used_ns) = (Vec::new(), 0, 0.0);
        for &(population, Range { mut start, end }) in pieces {
            let Target { first_neuron, inputs, largest_block, .. } = &self.targets[&population];
            while start < end {
                let ns_until = |end| self.estimate_ns(population, &(start..end));
                let multiple_after = |of: u32| start.saturating_add(of - (start - first_neuron) % of);
                let furthest = end.min(start.saturating_add(*largest_block));
                let (cut, is_full) = if used_ns + ns_until(furthest) <= most_ns {
                    // A share of several blocks is cut where the widest tiles end.
                    (
                        Some(if furthest == end {
                            end
                        } else {
                            furthest - (furthest - first_neuron) % MOST_NEURONS
                        }),
                        false,
                    )
                } else {
                    let cuts = Vec::from_iter(
                        (multiple_after(grain)..furthest).step_by(grain as usize).chain([furthest]),
                    );
                    let fitting = cuts.partition_point(|&cut| used_ns + ns_until(cut) <= most_ns);
                    (cuts[..fitting.max(usize::from(used_ns == 0.0))].last().copied(), true)
                };
                if let Some(cut) = cut {
                    let is_stored = inputs.iter().map(|spec| spec.is_ordered || spec.is_list()).collect();
                    let step_ns = ns_until(cut);
                    blocks.push(BlockLayout { population, neurons: start..cut, is_stored, thread, step_ns });
                    (start, used_ns) = (cut, used_ns + step_ns);
                }
                if is_full {
                    (thread, used_ns) = (thread + 1, 0.0);
                }
            }
        }
        blocks
    }
}

/// The `blocks` that lie inside the `pieces`, and the parts of those that they leave uncovered.
///
/// Neurons often come a few at a time. So that this does not end in many small blocks, a block is given up if the
/// uncovered neurons beside it are at least half as many as its own. But never if its synapses have a state, since those take
/// long to build and to load.
fn keep(
    blocks: Vec<BlockLayout>,
    mut pieces: Vec<PopulationRange>,
    has_state: impl Fn(&BlockLayout) -> bool,
) -> (Vec<BlockLayout>, Vec<PopulationRange>) {
    pieces.dedup_by(|later, earlier| {
        let touch = later.0 == earlier.0 && later.1.start == earlier.1.end;
        earlier.1.end = if touch { later.1.end } else { earlier.1.end };
        touch
    });
    let (mut kept, mut uncovered, mut blocks) = (Vec::new(), Vec::new(), blocks.into_iter().peekable());
    for (population, neurons) in pieces {
        while blocks.next_if(|block| block.neurons.start < neurons.start).is_some() {}
        let inside =
            Vec::from_iter(std::iter::from_fn(|| blocks.next_if(|block| block.neurons.end <= neurons.end)));
        let (mut next, mut last_end) = (neurons.start, neurons.start);
        for (at, block) in inside.iter().enumerate() {
            let following = inside.get(at + 1).map_or(neurons.end, |block| block.neurons.start);
            let beside = (block.neurons.start - last_end).max(following - block.neurons.end);
            last_end = block.neurons.end;
            if block.neurons.len() > 2 * beside as usize
                || block.neurons.len() > MOST_NEURONS as usize / 2
                || has_state(block)
            {
                uncovered.push((population, next..block.neurons.start));
                next = block.neurons.end;
                kept.push(block.clone());
            }
        }
        uncovered.push((population, next..neurons.end));
    }
    uncovered.retain(|(_, neurons)| !neurons.is_empty());
    (kept, uncovered)
}
