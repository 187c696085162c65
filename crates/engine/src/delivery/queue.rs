//! The buffered inputs of a block that have the same weights and receptor, with their delay buffer.
//!
//! An event's entry does not say which distribution its weight is from, so each distribution has a buffer.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use fearless_simd::prelude::*;
use ranvier_model::{Receptor, Step};
use ranvier_simd::{self as simd, dispatch};
use ranvier_wiring::{Detail, SynapseBatch};

use super::delay_buffer::DelayBuffer;
use super::input::BufferedInput;
use super::spike_ring::Spikes;
use super::weights::{WeightScratch, Weights};
use super::{BlockShape, DeliveryScratch, SpikeHistory};
use crate::lock::lock;
use crate::sums::Sums;

pub struct InputQueue {
    inputs: Vec<BufferedInput>,
    weights: Arc<Weights>,
    receptor: Receptor,
    state: Mutex<QueueState>,
}

/// A queue while its inputs are being found.
pub struct QueueParts {
    weights: Arc<Weights>,
    receptor: Receptor,
    pub inputs: Vec<BufferedInput>,
    /// The most steps ahead that an event can be due.
    pub reach: Step,
    /// How many are expected in a step.
    pub events: f64,
}

struct QueueState {
    buffer: DelayBuffer,
    /// What was added up of the buckets that were overfull, by bucket.
    overflow: BTreeMap<usize, Sums>,
    /// For each input, the last step whose spikes have been put in the buffer.
    buffered_through: Vec<Step>,
    /// The last step for which the buffer has all of its events.
    horizon: Step,
}

impl QueueParts {
    /// The one of `queues` with these weights and this receptor, which is added if there is none.
    pub fn among<'a>(queues: &'a mut Vec<Self>, weights: &Arc<Weights>, receptor: Receptor) -> &'a mut Self {
        let found = queues.iter().position(|it| Arc::ptr_eq(&it.weights, weights) && it.receptor == receptor);
        let at = found.unwrap_or_else(|| {
            queues.push(Self {
                weights: Arc::clone(weights),
                receptor,
                inputs: Vec::new(),
                reach: 0,
                events: 0.0,
            });
            queues.len() - 1
        });
        &mut queues[at]
    }
}

impl InputQueue {
    pub(super) fn new(
        block: &BlockShape,
        QueueParts { weights, receptor, inputs, reach, events }: QueueParts,
    ) -> Self {
        let buffer = DelayBuffer::new(block.neurons, reach, events);
        let buffered_through = inputs.iter().map(|input| block.start.saturating_sub(input.reach)).collect();
        let state = QueueState { buffer, overflow: BTreeMap::new(), buffered_through, horizon: 0 };
        Self { inputs, weights, receptor, state: Mutex::new(state) }
    }

    /// Adds to the `sums` of `step` what the known spikes bring.
    pub(super) fn add(
        &self,
        block: &BlockShape,
        histories: &[SpikeHistory],
        step: Step,
        sums: &mut Sums,
        scratch: &mut DeliveryScratch,
    ) {
        self.work(&mut lock(&self.state), block, histories, step, Some(sums), scratch);
    }

    /// The same unless another thread is at the queue. Without `sums`, it only buffers what `step` needs.
    pub(super) fn prepare(
        &self,
        block: &BlockShape,
        histories: &[SpikeHistory],
        step: Step,
        sums: Option<&mut Sums>,
        scratch: &mut DeliveryScratch,
    ) {
        if let Ok(mut state) = self.state.try_lock() {
            self.work(&mut state, block, histories, step, sums, scratch);
        }
    }

    #[inline(always)]
    fn work(
        &self,
        state: &mut QueueState,
        block: &BlockShape,
        histories: &[SpikeHistory],
        step: Step,
        sums: Option<&mut Sums>,
        scratch: &mut DeliveryScratch,
    ) {
        if state.horizon < step {
            self.fill(block, histories, step, state, scratch);
        }
        let Some(sums) = sums else { return };
        let bucket = state.buffer.bucket_of(step);
        self.add_up(block, &mut state.buffer, bucket, sums, &mut scratch.weights);
        if !state.overflow.is_empty()
            && let Some(mut overflow) = state.overflow.remove(&bucket)
        {
            sums.take_from(&mut overflow);
            scratch.sums.give_back(overflow);
        }
    }

    fn add_up(
        &self,
        block: &BlockShape,
        buffer: &mut DelayBuffer,
        bucket: usize,
        sums: &mut Sums,
        weights: &mut WeightScratch,
    ) {
        buffer.drain(bucket, |entries| self.weights.add(block.level, entries, self.receptor, sums, weights));
    }

    /// Buffers the spikes of the inputs that `step` cannot do without. The others wait until it is their turn,
    /// so that each input is handled as seldom as its delays allow, with as many spikes as possible.
    #[inline(never)]
    fn fill(
        &self,
        block: &BlockShape,
        histories: &[SpikeHistory],
        step: Step,
        state: &mut QueueState,
        scratch: &mut DeliveryScratch,
    ) {
        let QueueState { buffer, overflow, buffered_through, horizon } = state;
        let DeliveryScratch { wiring, spatial, weights, scaling: scaled, sums } = scratch;
        let mut add_up_overfull = |buffer: &mut DelayBuffer, weights: &mut WeightScratch| {
            while let Some(bucket) = buffer.overfull.pop() {
                let early_sums = overflow.entry(bucket).or_insert_with(|| block.sums(sums));
                self.add_up(block, buffer, bucket, early_sums, weights);
            }
        };
        for (input, &after) in self.inputs.iter().zip(&*buffered_through) {
            if let Some((_, spikes)) = input.due(histories, after, step).filter(|it| it.1.len() > 0) {
                spikes.prefetch();
                input.memory.prefetch();
            }
        }
        *horizon = Step::MAX;
        for (input, after) in self.inputs.iter().zip(buffered_through) {
            let (through, mut spikes) = input.due(histories, *after, step).unwrap_or((*after, Spikes::NONE));
            let mut is_first = true;
            let has_past = *after + input.lookahead < block.start;
            if let Some(scaling) = &input.scaling {
                let (history, scaled) = (&histories[input.history], scaled.get_or_insert_default());
                while scaling.next_rows(history, &mut spikes, &input.sources, &mut wiring.rows, scaled) {
                    wiring.rows.steps[..wiring.rows.len].iter_mut().for_each(|step| *step += input.lag);
                    input.rows.events(true, wiring, spatial, &mut |batch| {
                        scaling.scale(block.level, batch, block.start + 1, scaled, |entries, steps| {
                            buffer.push_each(entries, steps);
                            add_up_overfull(buffer, weights);
                        })
                    });
                }
            }
            while spikes.len() > 0 && input.next_rows(&mut spikes, &mut wiring.rows) {
                match input.stored() {
                    Some(rows) if rows.has_runs() && !has_past => rows.write_runs(&mut wiring.rows, buffer),
                    _ => input.rows.events(true, wiring, spatial, &mut |batch| {
                        if has_past {
                            drop_past(block, batch);
                        }
                        if std::mem::take(&mut is_first) {
                            buffer.prefetch_ends(&batch.steps[..batch.len]);
                        }
                        buffer.push_each(&batch.entries[..batch.len], &batch.steps[..]);
                        add_up_overfull(buffer, weights);
                    }),
                }
                add_up_overfull(buffer, weights);
            }
            (*after, *horizon) = (through, (through + input.lookahead).min(*horizon));
        }
    }
}

/// Drops the events that had arrived before the buffer was made.
fn drop_past(block: &BlockShape, batch: &mut SynapseBatch) {
    dispatch!(block.level, simd => {
        batch.retain(simd, Detail::Events, #[inline(always)] |batch, at| simd::load(simd, &batch.steps[..], at).simd_gt(block.start));
    });
}
