//! Cutting neurons into blocks, so that the threads can get equal shares of the estimated work.

use std::ops::Range;

use ranvier_model::{NeuronId, PopulationRange};
use ranvier_wiring::MOST_NEURONS;

use super::{BlockLayout, EngineLayout, FINEST_GRAIN, balance};

/// Cuts fall on multiples of one of these within a population. Coarser ones give less
/// even shares, but cut through fewer tiles, each of which both neighbours have to draw.
const GRAINS: [u32; 4] = [MOST_NEURONS, 2048, 512, FINEST_GRAIN];

/// Threads cannot share a block's ordered input, and to split it later means building it again. So a thread's share is
/// cut into so many blocks, which a hot spot can spread over others...
const ORDERED_BLOCKS_A_SHARE: f64 = 4.0;
/// ...unless that leaves a source fewer synapses than this on one of them.
const LEAST_ORDERED_ROW: f64 = 16.0;

impl EngineLayout {
    /// Makes its blocks cover just these `pieces`, which are in order.
    pub(super) fn cut(&mut self, pieces: Vec<PopulationRange>) {
        let blocks = std::mem::take(&mut self.blocks);
        let has_state = |block: &BlockLayout| self.inputs_onto(block).any(|(spec, ..)| spec.is_ordered);
        let (mut kept, uncovered) = keep(blocks, pieces, has_state);
        kept.iter_mut().for_each(|block| block.step_ns = self.estimate_ns(block.population, &block.neurons));
        let piece_ns = |(population, neurons): &PopulationRange| {
            let blocks = self.blocks_of(*population, neurons.clone());
            blocks.map(|block| block.step_ns).sum::<f64>()
        };
        let uncovered: Vec<(&PopulationRange, f64)> =
            uncovered.iter().map(|piece| (piece, piece_ns(piece))).collect();
        let total_ns =
            kept.iter().map(|block| block.step_ns).chain(uncovered.iter().map(|piece| piece.1)).sum();
        let threads = self.threads_for(total_ns);
        let candidates = GRAINS.into_iter().map(|grain| {
            let share_ns = total_ns / threads as f64;
            let shares = self.shares(&uncovered, share_ns, grain);
            let mut blocks =
                Vec::from_iter(shares.iter().flat_map(|it| self.parts(it, self.ordered_parts(it, share_ns))));
            blocks.extend(kept.iter().cloned());
            blocks.sort_by_key(|block| block.neurons.start);
            blocks.iter_mut().for_each(|block| block.thread = block.thread.min(threads - 1));
            (balance::share_out(&mut blocks, threads), blocks)
        });
        self.blocks = candidates.min_by(|a, b| a.0.total_cmp(&b.0)).expect("there are grains").1;
    }

    /// Into how many parts a block is cut for the sake of its ordered inputs.
    fn ordered_parts(&self, block: &BlockLayout, share_ns: f64) -> u32 {
        let ordered = self.inputs_onto(block).filter(|(spec, ..)| spec.is_ordered && !spec.is_list());
        let (synapses, sources) = ordered.fold((0.0, 0.0), |(synapses, sources), (spec, targets, _)| {
            (synapses + spec.synapses(targets.len()), sources + spec.sources_near(targets.len()))
        });
        let for_threads = (ORDERED_BLOCKS_A_SHARE * block.step_ns / share_ns).round();
        for_threads.min(synapses / f64::max(sources, 1.0) / LEAST_ORDERED_ROW) as u32
    }

    /// Gives one thread after the other about `share_ns` of some pieces, each of which comes with its time.
    fn shares(&self, pieces: &[(&PopulationRange, f64)], share_ns: f64, grain: u32) -> Vec<BlockLayout> {
        let (mut blocks, mut before_ns) = (Vec::new(), 0.0);
        for &(&(population, ref neurons), piece_ns) in pieces {
            let (first_neuron, mut next) = (self.targets[&population].first_neuron, neurons.start);
            let in_a_share = share_ns / piece_ns * neurons.len() as f64;
            for thread in (before_ns / share_ns) as usize.. {
                let taken = ((thread + 1) as f64 - before_ns / share_ns) * in_a_share;
                let grains = ((f64::from(neurons.start - first_neuron) + taken) / f64::from(grain)).round();
                let end =
                    first_neuron.saturating_add((grains * f64::from(grain)) as u32).clamp(next, neurons.end);
                // A sliver would cost more as a block of its own than it could even out.
                let is_sliver = |len: u32| f64::from(len) < in_a_share / 16.0;
                let end = if is_sliver(neurons.end - end) {
                    neurons.end
                } else if is_sliver(end - next) {
                    next
                } else {
                    end
                };
                blocks.extend(
                    self.blocks_of(population, next..end).map(|block| BlockLayout { thread, ..block }),
                );
                next = end;
                if next == neurons.end {
                    break;
                }
            }
            before_ns += piece_ns;
        }
        blocks
    }

    /// One block if that can hold `neurons`. Else it cuts them where the widest tiles end.
    fn blocks_of(
        &self,
        population: usize,
        mut neurons: Range<NeuronId>,
    ) -> impl Iterator<Item = BlockLayout> {
        let (target, is_one) = (&self.targets[&population], neurons.len() <= MOST_NEURONS as usize);
        std::iter::from_fn(move || {
            let room =
                MOST_NEURONS - if is_one { 0 } else { (neurons.start - target.first_neuron) % MOST_NEURONS };
            let end = neurons.end.min(neurons.start.saturating_add(room));
            let neurons =
                Some(std::mem::replace(&mut neurons.start, end)..end).filter(|it| !it.is_empty())?;
            let is_stored = target.inputs.iter().map(|spec| spec.is_ordered || spec.is_list()).collect();
            Some(BlockLayout {
                step_ns: self.estimate_ns(population, &neurons),
                population,
                neurons,
                is_stored,
                thread: 0,
            })
        })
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
