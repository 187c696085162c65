//! The sending end of a channel for values.

use std::collections::VecDeque;

use bytes::{Bytes, BytesMut};
use ranvier_model::{NeuronId, Step};
use ranvier_plan::{Rank, ValueRoute, has_neuron};

use super::Variable;
use super::frame::{self, Position, VALUE_CHANNEL};
use crate::outlet::multiple_after;
use crate::shared_memory::LARGEST_RING_BYTES;
use crate::wire::Violation;

/// A frame of this size goes without waiting for the end of its period. Two fit into a ring of shared memory, and the buffers of
/// a socket need not grow for one.
const FULL_FRAME_BYTES: usize = LARGEST_RING_BYTES / 2 - 64;

pub struct ValueOutlet {
    pub route: ValueRoute,
    /// What has come of the receiver's subscription, until that is whole.
    message: Vec<u8>,
    /// `None` until then.
    wanted: Option<Vec<WantedValues>>,
    /// The step at which the epoch begins. The values up to it are those in flight.
    start: Step,
    /// It has sent a lot of those, and does not know yet that they have arrived.
    awaits_receipt: bool,
    /// The first step whose values have not been read.
    next_step: Step,
    /// The open frame goes once it has the values of this step.
    due: Step,
    /// Closed frames are split off this, and their memory comes back to it once they are sent.
    open: BytesMut,
}

/// What the receiver wants of one variable.
struct WantedValues {
    variable: usize,
    neurons: Vec<NeuronId>,
    first_step: Step,
}

impl ValueOutlet {
    pub fn new(route: ValueRoute, start: Step) -> Self {
        let (message, wanted, open) = Default::default();
        Self { route, message, wanted, start, awaits_receipt: false, next_step: 0, due: start, open }
    }

    pub fn handle_receipt(&mut self) -> Result<(), Violation> {
        std::mem::take(&mut self.awaits_receipt).then_some(()).ok_or(Violation::OutOfSequence(VALUE_CHANNEL))
    }

    /// Takes in a `piece` of the subscription.
    pub fn handle(&mut self, piece: &[u8], is_last: bool, variables: &[Variable]) -> Result<(), Violation> {
        if self.is_subscribed() {
            return Err(Violation::OutOfSequence(VALUE_CHANNEL));
        }
        if !is_last {
            self.message.extend_from_slice(piece);
            return Ok(());
        }
        let subscription = frame::read_subscription(&[&self.message, piece].concat());
        let mut wanted = Vec::new();
        for (variable, neurons) in subscription.ok_or(Violation::Malformed)? {
            let Variable { neurons: population, first_step } =
                variables.get(variable).ok_or(Violation::ForeignValues)?;
            if !neurons.iter().all(|&it| population.contains(&it) && has_neuron(&self.route.neurons, it)) {
                return Err(Violation::ForeignValues);
            }
            wanted.push(WantedValues { variable, neurons, first_step: *first_step });
        }
        self.next_step = wanted.iter().map(|it| it.first_step).min().unwrap_or(0);
        (self.message, self.wanted) = (Vec::new(), Some(wanted));
        Ok(())
    }

    fn is_subscribed(&self) -> bool {
        self.wanted.is_some()
    }

    /// Whether the receiver has turned out to read none of this rank's neurons.
    pub fn is_unwanted(&self) -> bool {
        self.wanted.as_ref().is_some_and(Vec::is_empty)
    }

    pub fn has_published(&self, step: Step) -> bool {
        self.is_subscribed() && step < self.next_step
    }

    /// Has the wanted values `through` a step `read` into `scratch`, and closes any frame that is full or due. Gives their size.
    /// Of the values in flight it reads only the steps that fit into `lot_bytes`, and at least one.
    pub fn publish(
        &mut self,
        mut through: Step,
        lot_bytes: usize,
        read: &mut impl FnMut(usize, Step, &[NeuronId], &mut Vec<f64>),
        scratch: &mut Vec<f64>,
        frames: &mut VecDeque<(Rank, Bytes)>,
    ) -> usize {
        let is_ready = self.next_step <= through && !self.awaits_receipt;
        let Some(wanted) = self.wanted.as_ref().filter(|_| is_ready) else { return 0 };
        let step_bytes = size_of::<f64>() * wanted.iter().map(|it| it.neurons.len()).sum::<usize>();
        let last_of_lot = self.next_step.saturating_add((lot_bytes / step_bytes.max(1)).max(1) as Step - 1);
        if last_of_lot < through.min(self.start) {
            (through, self.awaits_receipt) = (last_of_lot, true);
        }
        let most_bytes = step_bytes * (through + 1 - self.next_step) as usize;
        // The rest is for the heads of the frames.
        self.open.reserve(most_bytes + most_bytes / 1024 + 32);
        let mut bytes = 0;
        while let Some(wanted) = self.wanted.as_ref().filter(|_| self.next_step <= through) {
            let step = self.next_step;
            scratch.clear();
            for it in wanted.iter().filter(|it| it.first_step <= step) {
                read(it.variable, step, &it.neurons, scratch);
            }
            self.write(step, scratch, frames);
            bytes += size_of_val(&scratch[..]);
            self.next_step += 1;
        }
        if self.awaits_receipt {
            self.close(frames);
            frames.push_back((self.route.peer, frame::end_of_lot()));
        } else if self.has_published(self.due) {
            self.close(frames);
            self.due = multiple_after(through, self.route.period);
        }
        bytes
    }

    fn write(&mut self, step: Step, values: &[f64], frames: &mut VecDeque<(Rank, Bytes)>) {
        let mut offset = 0;
        while offset < values.len() {
            if self.open.is_empty() {
                frame::begin_values(&mut self.open, Position { step, offset: offset as u32 });
            }
            let room = (FULL_FRAME_BYTES - self.open.len()) / size_of::<f64>();
            let fitting = &values[offset..values.len().min(offset + room)];
            frame::append_values(&mut self.open, fitting);
            offset += fitting.len();
            if fitting.len() == room {
                self.close(frames);
            }
        }
    }

    fn close(&mut self, frames: &mut VecDeque<(Rank, Bytes)>) {
        if !self.open.is_empty() {
            frames.push_back((self.route.peer, self.open.split().freeze()));
        }
    }
}
