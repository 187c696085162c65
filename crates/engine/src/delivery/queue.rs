//! The buffered inputs of a block that have the same weights and destination, with their delay buffer.
//!
//! An event's entry does not say which distribution its weight is from, so each distribution has a buffer.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use bytemuck::Pod;
use ranvier_model::Step;

use super::delay_buffer::DelayBuffer;
use super::input::{Events, Input, Rows, ZeroDelays};
use super::weights::{WeightScratch, Weights};
use super::{BlockShape, DeliveryScratch, SpikeHistory};
use crate::lock::lock;
use crate::sums::{Destination, Sums};

pub struct InputQueue {
    inputs: Vec<Input>,
    weights: Arc<Weights>,
    destination: Destination,
    state: Mutex<QueueState>,
}

/// A queue while its inputs are being found.
pub struct QueueParts {
    weights: Arc<Weights>,
    destination: Destination,
    pub inputs: Vec<Input>,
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
    /// The one of `queues` with these weights and this destination, which is added if there is none.
    pub fn among<'a>(
        queues: &'a mut Vec<Self>,
        weights: &Arc<Weights>,
        destination: Destination,
    ) -> &'a mut Self {
        let found =
            queues.iter().position(|it| Arc::ptr_eq(&it.weights, weights) && it.destination == destination);
        let at = found.unwrap_or_else(|| {
            queues.push(Self {
                weights: Arc::clone(weights),
                destination,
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
        QueueParts { weights, destination, inputs, reach, events }: QueueParts,
    ) -> Self {
        let buffer = DelayBuffer::new(block.neurons, reach, events);
        let buffered_through = inputs.iter().map(|input| block.start.saturating_sub(input.reach)).collect();
        let state = QueueState { buffer, overflow: BTreeMap::new(), buffered_through, horizon: 0 };
        Self { inputs, weights, destination, state: Mutex::new(state) }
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
        buffer
            .drain(bucket, |entries| self.weights.add(block.level, entries, self.destination, sums, weights));
    }

    /// Buffers the spikes of the inputs that `step` cannot do without. The others wait until it is their turn.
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
        let DeliveryScratch { rows, weights, sums, .. } = scratch;
        let mut add_up_overfull = |buffer: &mut DelayBuffer| {
            while let Some(bucket) = buffer.overfull.pop() {
                let early_sums = overflow.entry(bucket).or_insert_with(|| block.sums(sums));
                self.add_up(block, buffer, bucket, early_sums, weights);
            }
        };
        Input::prefetch(self.inputs.iter().zip(buffered_through.iter().copied()), histories, step);
        *horizon = Step::MAX;
        let mut cold_ends = buffer.buckets();
        for (input, after) in self.inputs.iter().zip(buffered_through) {
            let (has_past, (through, mut spikes)) =
                (*after + input.lookahead < block.start, input.due(histories, *after, step));
            let (first, past) = (*after + 1, has_past.then_some(block.start));
            (*after, *horizon) = (through, (through + input.lookahead).min(*horizon));
            let mut buffer_events = |spikes, past, buffer: &mut DelayBuffer, rows: &mut _| {
                input.events(block.level, histories, spikes, step, rows, &mut |events| {
                    match events {
                        Events::Entries(batch) => {
                            push(buffer, &batch.entries[..batch.len], &batch.steps[..], &mut cold_ends, past)
                        }
                        Events::Lines(lines, steps) => push(buffer, lines, steps, &mut cold_ends, past),
                    }
                    add_up_overfull(buffer);
                })
            };
            match &input.rows {
                _ if spikes.len() == 0 => {}
                // An event's step shows that its delay is 0 only if all spikes are from one step.
                _ if input.zero_delays == ZeroDelays::Skipped => {
                    for fired in first..=through {
                        let undelayed = input.lag.map(|lag| fired + lag);
                        buffer_events(
                            histories[input.history].between(fired - 1, fired),
                            past.max(undelayed),
                            buffer,
                            rows,
                        );
                    }
                }
                Rows::Stored(stored) if stored.has_runs() && !has_past && input.scaling.is_none() => {
                    while input.next_rows(
                        &histories[input.history],
                        &mut spikes,
                        &mut rows.tiles.rows,
                        &mut rows.scaling,
                    ) {
                        stored.write_runs(&mut rows.tiles.rows, buffer);
                        add_up_overfull(buffer);
                    }
                }
                _ => buffer_events(spikes, past, buffer, rows),
            }
        }
    }
}

/// Buffers some events of an input, but for those through the step `past`, which had arrived before the buffer was made.
///
/// The ends of the buckets have left the cache since the last time. Few events ask for their own. Once they are many
/// beside the `cold_ends`, it asks for all.
fn push<T: Pod>(
    buffer: &mut DelayBuffer,
    events: &[T],
    steps: &[Step],
    cold_ends: &mut usize,
    past: Option<Step>,
) {
    if 2 * events.len() < *cold_ends {
        buffer.prefetch_ends(steps[..events.len()].iter().copied());
        *cold_ends -= 2 * events.len();
    } else if std::mem::take(cold_ends) > 0 {
        buffer.prefetch_ends(0..buffer.buckets() as Step);
    }
    let Some(past) = past else { return buffer.push_each(events, steps) };
    let coming = events.iter().copied().zip(steps.iter().copied()).filter(|&(_, step)| step > past);
    let mut kept = (Vec::with_capacity(events.len()), Vec::with_capacity(events.len()));
    kept.extend(coming);
    buffer.push_each(&kept.0, &kept.1);
}
