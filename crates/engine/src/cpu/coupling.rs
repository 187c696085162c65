//! Connecting the blocks to the variables that synapses read from their sources in every step.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use ranvier_model::{Network, NeuronId, Step};

use super::block::Block;
use super::builder::{Builder, Keep};
use super::{CpuEngine, holding};
use crate::coupling::ValueHistories;

impl Builder {
    /// Gives the `blocks`, which are all at the step `now`, the histories that they write and read.
    pub(super) fn connect_values(&mut self, network: &Network, blocks: &mut [Block], now: Step, keep: Keep) {
        if network.projections.iter().all(|it| it.source_variables.is_empty()) {
            return;
        }
        let sources_of =
            |block: &Block| Vec::from_iter(block.state().ordered.iter().flat_map(|it| it.value_sources()));
        let sources = Vec::from_iter(blocks.iter().map(sources_of));
        // Blocks that are only cut anew have the same neurons and the same sources, whose values stay where they are.
        if keep < Keep::EventsInFlight {
            let mut read = BTreeMap::<usize, Vec<NeuronId>>::new();
            sources.iter().flatten().for_each(|(index, own)| read.entry(*index).or_default().extend(own));
            let earlier = std::mem::take(&mut self.values);
            let earlier = if keep > Keep::Synapses { earlier } else { ValueHistories::default() };
            let own = Vec::from_iter(blocks.iter().map(|block| block.ids.clone()));
            self.values = ValueHistories::new(network, &own, read, now, &earlier);
        }

        let mut progress = BTreeMap::new();
        for blocks in blocks.chunk_by_mut(|a, b| a.population == b.population) {
            let Some(history) = self.values.of(blocks[0].population) else { continue };
            let writers = history.writers(&Vec::from_iter(blocks.iter().map(|block| block.ids.clone())), now);
            progress.insert(blocks[0].population, Arc::clone(&writers[0].progress));
            blocks.iter_mut().zip(writers).for_each(|(block, writer)| block.value_writer = Some(writer));
        }
        for (block, sources) in blocks.iter_mut().zip(sources) {
            let projections =
                sources.iter().filter(|it| !it.1.is_empty()).map(|it| &network.projections[it.0]);
            let lookaheads = projections.filter_map(|it| {
                Some((Arc::clone(progress.get(&it.source)?), network.value_lookahead_steps(it)))
            });
            block.value_lookaheads = lookaheads.collect();
            block.state().ordered.iter_mut().for_each(|input| input.read_values_from(&self.values));
        }
    }
}

impl CpuEngine {
    /// Writes the present values of the blocks that have some of these `neurons`, after anything but a step has changed them.
    pub(super) fn show_values(&mut self, neurons: &Range<NeuronId>) {
        for block in holding(&self.scheduler.read().blocks, neurons) {
            let Some(writer) = &block.value_writer else { continue };
            let state = &mut *block.state();
            if state.neurons.check_loaded().is_ok() {
                state.invalid_value =
                    writer.write(self.step, &state.neurons, &mut self.own_worker.scratch.neurons);
            }
        }
    }
}
