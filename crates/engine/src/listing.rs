//! The synapses themselves, for those who want to look. They come from the code that wires an engine.

use std::ops::Range;

use fearless_simd::dispatch;
use ranvier_model::{Digest, Network, NeuronId, Rule, Synapse};

use crate::inbox::{Events, Quantum, Weights};
use crate::simd::{self, WIDE};
use crate::wiring::{Bundle, Listed, Tiling, WIDEST};
use crate::{BuildError, Instructions};

/// Emits every synapse that ends on `targets`, holding about a tile of them at a time.
pub fn synapses(
    network: &Network,
    seed: u64,
    targets: Range<NeuronId>,
    mut emit: impl FnMut(Synapse),
) -> Result<(), BuildError> {
    let (level, incoming) = (Instructions::Best.level(), crate::config::incoming(network));
    for (population, targets) in network.pieces(targets) {
        let (first, quantum) =
            (network.populations[population].neurons.start, Quantum::new(network, &incoming[population]));
        for &index in &incoming[population] {
            let (projection, tiling) = (&network.projections[index], Tiling::new(network, seed, index));
            if let Rule::List(list) = &projection.rule {
                for start in targets.clone().step_by(WIDEST as usize) {
                    let block = start..targets.end.min(start.saturating_add(WIDEST));
                    Listed::read(network, projection, list, &block, quantum)?.each(start, quantum, &mut emit);
                }
                continue;
            }
            let weights = Weights::new(&projection.weight, quantum);
            for tile in tiling
                .covering(&(targets.start - first..targets.end - first))
                .map(|tile| tiling.targets_of(tile))
            {
                let block = targets.start.max(first + tile.start)..targets.end.min(first + tile.end);
                let bundle = Bundle::new(level, network, seed, index, &block, true, 0);
                dispatch!(level, simd => bundle.each_row(simd, |source, events| {
                    for start in (0..events.len).step_by(WIDE) {
                        let mut counts = [0; WIDE];
                        weights.counts(simd::load_wide(simd, &events.entries[..], start), &mut counts);
                        for (at, count) in (start..events.len).zip(counts) {
                            let target = block.start + (events.entries[at] & Events::NOWHERE);
                            let weight = quantum.weight(count);
                            emit(Synapse { source, target, weight, delay_steps: events.steps[at] });
                        }
                    }
                }));
            }
        }
    }
    Ok(())
}

/// One synapse's part in the digest of a network's wiring.
pub fn synapse_digest(synapse: &Synapse) -> Digest {
    let pair = u64::from(synapse.source) << 32 | u64::from(synapse.target);
    Digest::of(&[pair, synapse.weight.to_bits(), synapse.delay_steps.into()])
}
