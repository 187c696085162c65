//! Which synapses are worth storing, at the rates that their sources have shown.

use std::ops::Range;

use ranvier_model::{Degree, Network, Step};

use super::{BlockLayout, EngineLayout, PRICES, memory};
use crate::delivery::{InputKind, InputSpec};

/// The rest of the memory is left for bursts and for windows on their way to the store.
const SHARE_OF_MEMORY: f64 = 0.7;
/// A block numbers the words of a projection's stored synapses in 32 bits.
const MOST_STORED_SYNAPSES: f64 = (1u64 << 30) as f64;

impl EngineLayout {
    /// Stores the inputs that repay it within so many `steps`: the best first, while they fit in memory and take
    /// less than `most_ns` to store. Gives the time that they take.
    ///
    /// An engine that `is_waiting` for others keeps the rows that are drawn in the step in which they arrive, for it
    /// can work on those meanwhile. A stored row has all delays together, and has to wait for its spike.
    pub fn store_best(&mut self, network: &Network, steps: Step, most_ns: f64, is_waiting: bool) -> f64 {
        self.store_best_of(network, steps, most_ns, |spec| !(is_waiting && spec.bands(false).singles > 1))
    }

    /// A spatial rule without a fixed degree has to be drawn once in any case, to count its synapses. So it is stored then,
    /// if it repays that at the estimated rates.
    pub(super) fn store_patches(&mut self, network: &Network) {
        let is_counted = |spec: &InputSpec| matches!(&spec.kind, InputKind::Patches(near) if matches!(near.degree, Degree::Free));
        self.store_best_of(network, self.config.steps_left, f64::INFINITY, is_counted);
    }

    fn store_best_of(
        &mut self,
        network: &Network,
        steps: Step,
        most_ns: f64,
        is_wanted: impl Fn(&InputSpec) -> bool,
    ) -> f64 {
        let mut candidates = Vec::new();
        for (at, block) in self.blocks.iter().enumerate() {
            let (others, mut block_saved_ns) = (candidates.len(), 0.0);
            for (input, spec) in
                self.inputs(block).iter().enumerate().filter(|(input, _)| !block.is_stored[*input])
            {
                let targets = spec.targets_in(&block.neurons);
                if !is_wanted(spec) || !can_store(spec, targets.len()) {
                    continue;
                }
                let [mut gain_ns, mut storing_ns, mut bytes] = [0.0; 3];
                for targets in spec.targets_by_row(&block.neurons) {
                    let spikes = spec.spikes(&self.spikes_each, targets.len());
                    // Where storing is dearer than its estimate, so is each wait for the memory that it fills.
                    let margin_ns = spikes * PRICES.miss_ns * (self.storing_factor - 1.0).min(1.0);
                    let stored_ns = PRICES.stored_ns(spec, spikes, targets.len()) + margin_ns;
                    gain_ns += PRICES.drawn_ns(spec, spikes, &targets) - stored_ns;
                    storing_ns += self.storing_factor * PRICES.storing_ns(spec, &targets);
                    bytes += memory::stored_bytes(network, spec, targets.len());
                }
                let saved_ns = gain_ns * f64::from(steps) - storing_ns;
                if saved_ns > 0.0 {
                    candidates.push((saved_ns / bytes, bytes, storing_ns, at, input));
                    block_saved_ns += saved_ns;
                }
            }
            if block_saved_ns < self.refilling_ns(block) {
                candidates.truncate(others);
            }
        }
        if candidates.is_empty() {
            return 0.0;
        }
        candidates.sort_by(|a, b| b.0.total_cmp(&a.0));
        let (mut room, mut spent_ns) = (self.spare_bytes(network), 0.0);
        for (_, bytes, storing_ns, at, input) in candidates {
            let block = &self.blocks[at];
            let spec = &self.inputs(block)[input];
            let building = memory::building_bytes(spec, spec.targets_in(&block.neurons).len(), true);
            if bytes + self.config.threads as f64 * building <= room && spent_ns < most_ns {
                self.blocks[at].is_stored[input] = true;
                (room, spent_ns) = (room - bytes, spent_ns + storing_ns);
            }
        }
        spent_ns
    }

    /// A block that stores anything gets new delay buffers, and has to put all events in flight in them again.
    fn refilling_ns(&self, block: &BlockLayout) -> f64 {
        let buffered =
            self.inputs_onto(block).filter(|(spec, _, is_stored)| spec.bands(*is_stored).rest().is_some());
        let refilling_ns = |(spec, targets, _): (&InputSpec, Range<u32>, bool)| {
            let spikes = spec.spikes(&self.spikes_each, targets.len());
            f64::from(spec.reach) * PRICES.drawn_ns(spec, spikes, &targets)
        };
        buffered.map(refilling_ns).sum()
    }

    pub(super) fn store_all(&mut self) {
        for block in &mut self.blocks {
            for (spec, is_stored) in self.targets[&block.population].inputs.iter().zip(&mut block.is_stored) {
                *is_stored |= can_store(spec, spec.targets_in(&block.neurons).len());
            }
        }
    }

    /// Whether there is room for the state of the blocks that other `blocks` would replace, while those are built.
    pub fn has_room_to_split(&self, network: &Network, blocks: &[BlockLayout]) -> bool {
        let stays = |block: &BlockLayout| {
            let at = blocks.binary_search_by_key(&block.neurons.start, |other| other.neurons.start);
            at.is_ok_and(|at| blocks[at].neurons == block.neurons)
        };
        let inputs =
            self.blocks.iter().filter(|block| !stays(block)).flat_map(|block| self.inputs_onto(block));
        let ordered = inputs.filter(|(spec, ..)| spec.is_ordered);
        let bytes = ordered.map(|(spec, targets, _)| memory::stored_bytes(network, spec, targets.len()));
        bytes.sum::<f64>() < self.spare_bytes(network)
    }

    /// The memory that is left for more stored synapses.
    fn spare_bytes(&self, network: &Network) -> f64 {
        self.config.memory_bytes as f64 * SHARE_OF_MEMORY - self.bytes(network)
    }
}

fn can_store(spec: &InputSpec, targets: usize) -> bool {
    targets > 0 && spec.synapses(targets) < MOST_STORED_SYNAPSES
}
