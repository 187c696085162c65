//! What blocks have fired, on its way to the engine's caller. The caller takes it while the blocks go on.

use std::ops::Range;
use std::sync::MutexGuard;

use ranvier_model::{Network, NeuronId, Payload, Spike, Step};

use crate::fault::first_fault;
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
/// The spikes come out in order, since the blocks are in the order of their neurons.
pub fn collect<'a>(
    network: &Network,
    blocks: impl Iterator<Item = MutexGuard<'a, BlockOutput>>,
    steps: Range<Step>,
    fired: &mut Vec<Spike>,
    payloads: &mut Vec<Payload>,
) -> Result<(), NeuronFault> {
    let (mut taken, mut places, mut faults) = (Vec::new(), Vec::new(), Vec::new());
    for mut block in blocks {
        // They are in another core's cache, from which one copy of all is the quickest way.
        let first = taken.len();
        taken.extend_from_slice(&block.spikes);
        let due = taken[first..].partition_point(|spike| spike.step <= steps.end);
        block.spikes.drain(..due);
        // No spike has the step 0, so this ends those of the block.
        taken.push(Spike { step: 0, neuron: 0 });
        places.extend((due > 0).then_some(first));
        let due = block.payloads.partition_point(|payload| payload.spike.step <= steps.end);
        payloads.extend(block.payloads.drain(..due));
        faults.extend(block.fault.clone().filter(|fault| fault.0 <= steps.end));
    }
    if let Some(first) = first_fault(faults) {
        return Err(NeuronFault::new(network, first));
    }
    for step in steps.start + 1..=steps.end {
        for place in &mut places {
            let before = fired.len();
            fired.extend(taken[*place..].iter().take_while(|spike| spike.step == step));
            *place += fired.len() - before;
        }
    }
    Ok(())
}
