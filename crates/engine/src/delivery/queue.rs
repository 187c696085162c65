//! The buffered inputs of a block that have the same weights and receptor, with their delay buffer.
//!
//! An event's entry does not say which distribution its weight is from, so each distribution has a buffer.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use fearless_simd::dispatch;
use fearless_simd::prelude::*;
use ranvier_model::{Receptor, Step};

use super::delay_buffer::DelayBuffer;
use super::input::BufferedInput;
use super::sorter::{MOST_BUCKETS, Sorter};
use super::{BlockShape, Scratch};
use crate::lock::lock;
use crate::simd;
use crate::sums::Sums;
use crate::wiring::{Counts, Entries, SynapseBatch, Weights};

/// With fewer events than this for each bucket, sorting them first costs more than it saves.
pub const EVENTS_WORTH_SORTING: f64 = 8.0;

pub struct InputQueue {
    inputs: Vec<BufferedInput>,
    weights: Arc<Weights>,
    receptor: Receptor,
    state: Mutex<State>,
}

struct State {
    buffer: DelayBuffer,
    /// What was added up of the buckets that were overfull, by their places.
    overflow: BTreeMap<usize, Sums>,
    /// For each input, the last step whose spikes have been put in the buffer.
    buffered_through: Vec<Step>,
    /// The last step for which the buffer has all of its events.
    horizon: Step,
}

impl InputQueue {
    pub fn new(
        inputs: Vec<BufferedInput>,
        weights: Arc<Weights>,
        receptor: Receptor,
        buffer: DelayBuffer,
    ) -> Self {
        let buffered_through = inputs.iter().map(|input| input.history.complete()).collect();
        let state = State { buffer, overflow: BTreeMap::new(), buffered_through, horizon: 0 };
        Self { inputs, weights, receptor, state: Mutex::new(state) }
    }

    /// Adds to the `sums` of `step` what the known spikes bring. If another thread is at the queue, it waits
    /// for that one if it `must`, and else does nothing.
    pub fn add(&self, block: &BlockShape, step: Step, must: bool, sums: &mut Sums, scratch: &mut Scratch) {
        let state = if must { Some(lock(&self.state)) } else { self.state.try_lock().ok() };
        let Some(mut state) = state else { return };
        if state.horizon < step {
            self.fill(block, step, &mut state, scratch);
        }
        let place = state.buffer.place_of(step);
        self.add_up(block, &mut state.buffer, place, sums, &mut scratch.counts);
        if let Some(mut overflow) = state.overflow.remove(&place) {
            sums.take_from(&mut overflow);
        }
    }

    /// Buffers the spikes of the inputs that `step` cannot do without. The others wait until it is their turn,
    /// so that each input is handled as seldom as its delays allow, with as many spikes as possible.
    fn fill(&self, block: &BlockShape, step: Step, state: &mut State, scratch: &mut Scratch) {
        let State { buffer, overflow, buffered_through, horizon } = state;
        let Scratch { wiring, counts, sorter, sums } = scratch;
        let events = |(input, &after): (&BufferedInput, &Step)| {
            input.due(after, step).map_or(0.0, |(_, spikes)| spikes.len() as f64 * input.mean_row)
        };
        let events: f64 = self.inputs.iter().zip(&*buffered_through).map(events).sum();
        let is_worth_sorting =
            buffer.len() <= MOST_BUCKETS && events >= EVENTS_WORTH_SORTING * buffer.len() as f64;
        let mut sorter = is_worth_sorting.then(|| sorter.get_or_insert_with(Sorter::default));

        let mut add_up_overfull = |buffer: &mut DelayBuffer| {
            while let Some(place) = buffer.overfull.pop() {
                self.add_up(
                    block,
                    buffer,
                    place,
                    overflow.entry(place).or_insert_with(|| block.sums(sums)),
                    counts,
                );
            }
        };
        for (input, after) in self.inputs.iter().zip(&mut *buffered_through) {
            let Some((through, spikes)) = input.due(*after, step) else { continue };
            // After a restart, the events that had arrived by then are part of the restored state.
            let has_past = *after + input.lookahead < block.start;
            input.events(spikes, wiring, &mut |batch| {
                if has_past {
                    drop_past(block, batch);
                }
                let (entries, steps) = (&batch.entries[..batch.len], &batch.steps[..batch.len]);
                dispatch!(block.level, simd => match &mut sorter {
                    Some(sorter) => sorter.add(simd, entries, steps, buffer),
                    None => buffer.push_each(simd, entries, steps),
                });
                add_up_overfull(buffer);
            });
            *after = through;
        }
        if let Some(sorter) = sorter {
            dispatch!(block.level, simd => sorter.finish(simd, buffer));
            add_up_overfull(buffer);
        }
        buffer.finish_writing();
        let horizons =
            self.inputs.iter().zip(&*buffered_through).map(|(input, after)| after + input.lookahead);
        *horizon = horizons.min().unwrap_or(Step::MAX);
    }

    fn add_up(
        &self,
        block: &BlockShape,
        buffer: &mut DelayBuffer,
        place: usize,
        sums: &mut Sums,
        counts: &mut Counts,
    ) {
        buffer.drain(place, |room, len, next| {
            self.weights.add(block.level, Entries { room, len, next }, self.receptor, sums, counts);
        });
    }
}

fn drop_past(block: &BlockShape, batch: &mut SynapseBatch) {
    dispatch!(block.level, simd => {
        batch.retain(simd, #[inline(always)] |batch, at| simd::load(simd, &batch.steps[..], at).simd_gt(block.start));
    });
}
