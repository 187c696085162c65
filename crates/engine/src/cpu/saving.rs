//! Copying the blocks' state out and in, on all threads.

use std::collections::BTreeMap;
use std::ops::Range;
use std::slice;

use ranvier_model::{NeuronId, NeuronStates};

use super::block::Block;
use super::{CpuEngine, holding};
use crate::StateError;
use crate::ordered::{Synapses, with_present_groups};

/// Copying so much state takes longer than waking a thread.
const BYTES_FOR_A_THREAD: usize = 2 << 20;

impl CpuEngine {
    /// The own states of some `neurons` in order, and then the supplements with the traces of the sources of the `supplemented`.
    pub(super) fn copy_state(
        &mut self,
        neurons: &[Range<NeuronId>],
        supplemented: &[Range<NeuronId>],
    ) -> Vec<NeuronStates> {
        let (threads, shared) = (self.threads_for(self.measure_state(neurons)), self.scheduler.read());
        let tasks = neurons
            .iter()
            .flat_map(|wanted| holding(&shared.blocks, wanted).iter().map(move |block| (block, wanted)));
        let tasks = Vec::from_iter(tasks);
        // A piece of a streamed state may be a single block. Threads share a block only if no other task needs its lock.
        let each =
            self.builder.pool.threads(if neurons.len() == 1 { threads / tasks.len().max(1) } else { 1 });
        let (values, now) = (&self.builder.values, self.step);
        let mut saved = self.builder.pool.map(threads, tasks.clone(), |(block, wanted)| {
            let mut states = block.state().save(wanted, each)?;
            states.columns.extend(values.save(block.population, &states.neurons, now));
            Some(states)
        });
        let count: usize = saved.iter().flatten().map(|states| states.neurons.len()).sum();
        self.has_room_for_copy |= count == shared.blocks.iter().map(|block| block.ids.len()).sum::<usize>();
        if !self.has_room_for_copy {
            for (block, _) in tasks {
                block.state().ordered.iter_mut().for_each(|input| input.free_saved());
            }
        }
        let (network, traces) = (&*self.network, &*self.builder.traces);
        saved.extend(self.builder.pool.map(
            threads,
            by_population(&shared.blocks, supplemented),
            |(blocks, wanted)| {
                with_traced_synapses(blocks, &wanted, |synapses| {
                    traces.save(network, wanted.clone(), synapses)
                })
            },
        ));
        saved.into_iter().flatten().collect()
    }

    pub(super) fn copy_state_from(
        &mut self,
        first: NeuronId,
        most_bytes: usize,
    ) -> (Vec<NeuronStates>, Option<NeuronId>) {
        let shared = self.scheduler.read();
        let end = end_within(&shared.blocks, first, most_bytes, |block, wanted| self.bytes_of(block, wanted));
        let neurons = first..end.unwrap_or(NeuronId::MAX);
        let all = by_population(&shared.blocks, slice::from_ref(&(0..NeuronId::MAX))).into_iter();
        let finished = all.map(|(_, it)| it).filter(|it| neurons.contains(&(it.end - 1)));
        let finished = Vec::from_iter(finished);
        drop(shared);
        (self.copy_state(slice::from_ref(&neurons), &finished), end)
    }

    pub(super) fn measure_state(&self, neurons: &[Range<NeuronId>]) -> usize {
        let shared = self.scheduler.read();
        let bytes = |(blocks, wanted): (&[Block], Range<NeuronId>)| {
            blocks.iter().map(|block| self.bytes_of(block, &wanted)).sum::<usize>()
                + with_traced_synapses(blocks, &wanted, |synapses| self.builder.traces.saved_bytes(synapses))
        };
        by_population(&shared.blocks, neurons).into_iter().map(bytes).sum()
    }

    /// About how large the own state of the `wanted` neurons of a `block` is.
    fn bytes_of(&self, block: &Block, wanted: &Range<NeuronId>) -> usize {
        let neurons = block.ids.start.max(wanted.start)..block.ids.end.min(wanted.end);
        block.state().state_bytes(wanted)
            + neurons.len() * self.builder.values.saved_bytes_each(block.population)
    }

    pub(super) fn take_state(&mut self, states: &[NeuronStates]) -> Result<(), StateError> {
        let (shared, mut by_block) = (self.scheduler.read(), BTreeMap::new());
        let (supplements, own): (Vec<_>, Vec<_>) = states.iter().partition(|it| it.is_supplement());
        for piece in own {
            for block in holding(&shared.blocks, &piece.neurons) {
                by_block
                    .entry(block.ids.start)
                    .or_insert((block, Vec::new()))
                    .1
                    .extend(piece.slice(&block.ids));
            }
        }
        // Synapses lie by source and are saved by target, so each piece costs a search in all rows of its block.
        let (network, values, pool, now) =
            (&*self.network, &self.builder.values, &self.builder.pool, self.step);
        let load = |(block, mut pieces): (&Block, Vec<NeuronStates>)| {
            pieces.sort_by_key(|piece| piece.neurons.start);
            let mut runs = pieces.chunk_by(NeuronStates::is_followed_by);
            runs.try_for_each(|run| {
                let states = with_present_groups(network, block.population, NeuronStates::join(run), now)?;
                let in_flight = values.save(block.population, &(block.ids.start..block.ids.start), now);
                block.state().load(&states, in_flight, pool.threads(1))?;
                values.load(block.population, &states, now)
            })
        };
        let threads = self.threads_for(states.iter().map(NeuronStates::bytes).sum());
        self.builder
            .pool
            .map(threads, by_block.into_values().collect(), load)
            .into_iter()
            .collect::<Result<(), _>>()?;
        supplements.into_iter().try_for_each(|supplement| self.builder.traces.load(supplement))
    }

    pub(super) fn threads_for(&self, bytes: usize) -> usize {
        self.measured.threads().min(bytes / BYTES_FOR_A_THREAD)
    }
}

/// Where the neurons from the `first` on end whose state fits into `room`, unless all do. A part of a block costs a search
/// in each of its rows, so a block is cut only if it alone is too large.
fn end_within(
    blocks: &[Block],
    first: NeuronId,
    mut room: usize,
    bytes_of: impl Fn(&Block, &Range<NeuronId>) -> usize,
) -> Option<NeuronId> {
    for (nth, block) in holding(blocks, &(first..NeuronId::MAX)).iter().enumerate() {
        let mut wanted = block.ids.start.max(first)..block.ids.end;
        let mut bytes = bytes_of(block, &wanted);
        if bytes > room && nth > 0 {
            return Some(wanted.start);
        }
        while bytes > room && wanted.len() > 1 {
            let count = (wanted.len() as f64 * room as f64 / bytes as f64) as usize;
            wanted.end = wanted.start + count.clamp(1, wanted.len() - 1) as NeuronId;
            bytes = bytes_of(block, &wanted);
        }
        if wanted.end < block.ids.end {
            return Some(wanted.end);
        }
        room = room.saturating_sub(bytes);
    }
    None
}

/// Those of some `neurons` that the `blocks` have, in ranges of one population, each with its blocks.
fn by_population<'a>(
    blocks: &'a [Block],
    neurons: &[Range<NeuronId>],
) -> Vec<(&'a [Block], Range<NeuronId>)> {
    let ranges = neurons.iter().flat_map(|wanted| {
        let runs =
            holding(blocks, wanted).chunk_by(|a, b| a.population == b.population && a.ids.end == b.ids.start);
        runs.map(|run| (run, run[0].ids.start.max(wanted.start)..run[run.len() - 1].ids.end.min(wanted.end)))
    });
    ranges.collect()
}

fn with_traced_synapses<T>(
    blocks: &[Block],
    wanted: &Range<NeuronId>,
    show: impl FnOnce(&[Synapses]) -> T,
) -> T {
    let states = Vec::from_iter(blocks.iter().map(Block::state));
    let inputs = states.iter().flat_map(|state| &state.ordered);
    show(&Vec::from_iter(inputs.flat_map(|input| input.traced_synapses(wanted))))
}
