//! What blocks have fired, on its way to the engine's caller. The caller takes it while the blocks go on.

use std::ops::Range;
use std::sync::MutexGuard;

use ranvier_model::{Network, NeuronId, Payload, Spike, Step};
use ranvier_simd::hints::Prefetcher;

use crate::{FaultKind, NeuronFault};

/// Of one block, in the order of the steps.
#[derive(Default)]
pub struct BlockOutput {
    pub spikes: Vec<Spike>,
    pub payloads: Vec<Payload>,
    /// Its first step that had no valid result.
    pub fault: Option<(Step, NeuronId, FaultKind)>,
}

/// Moves the spikes and payloads that the `blocks` have of the steps after `steps.start`, through `steps.end`.
/// A counting sort by step puts the spikes in order, since the blocks are in the order of their neurons.
pub fn collect(
    network: &Network,
    blocks: Vec<MutexGuard<BlockOutput>>,
    steps: Range<Step>,
    fired: &mut Vec<Spike>,
    payloads: &mut Vec<Payload>,
) -> Result<(), NeuronFault> {
    let faults = blocks.iter().filter_map(|block| block.fault.as_ref());
    if let Some(first) = faults.filter(|fault| fault.0 <= steps.end).min_by_key(|fault| fault.0) {
        return Err(NeuronFault::new(network, first.clone()));
    }
    let (mut places, nth) = (vec![0; steps.len()], |spike: &Spike| (spike.step - steps.start - 1) as usize);
    let is_due = |spike: &Spike| spike.step <= steps.end;
    for spikes in blocks.iter().map(|block| &block.spikes) {
        // They are in another core's cache. Asked for together, they come together.
        Prefetcher::new(spikes, &[0u8; 0]).fetch(usize::MAX);
        spikes.iter().take_while(|spike| is_due(spike)).for_each(|spike| places[nth(spike)] += 1);
    }
    let mut end = fired.len();
    for place in &mut places {
        end += std::mem::replace(place, end);
    }
    fired.resize(end, Spike { step: 0, neuron: 0 });
    for mut block in blocks {
        let due = block.spikes.partition_point(is_due);
        for spike in block.spikes.drain(..due) {
            fired[places[nth(&spike)]] = spike;
            places[nth(&spike)] += 1;
        }
        let due = block.payloads.partition_point(|payload| is_due(&payload.spike));
        payloads.extend(block.payloads.drain(..due));
    }
    Ok(())
}
