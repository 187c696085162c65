//! The sections of a part.
//!
//! Spikes and samples are both points on a grid of steps by neurons. Read row by row, the grid is a line,
//! and the gaps between the points on it are all that is stored: no step or neuron is ever spelled out.

use std::{marker::PhantomData, mem, ops::Range};

use bytes::{Buf, Bytes};
use ranvier_model::{Digest, ExactSum, NeuronId, NeuronStates, Sample, Spike, Step};
use serde::{Deserialize, Serialize};

use super::narrowing::{MOST_WIDENING, narrow, widen};
use super::rice::{self, Gaps};
use super::states;
use crate::buffer::filled;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SectionKind {
    /// In a state part, these are the in-flight spikes.
    Spikes,
    /// Of `V_m`, the recorded variable with the number 0.
    Samples,
    States,
    /// Before format 4: of the recorded variable with this number, which is not 0.
    SamplesOf(u32),
    /// A controller's, which are in parts of their own.
    Inputs,
    /// Of any other variable than `V_m`, by the CRC-32 of its name. So its kind stays if a run begins to record others.
    SamplesNamed(u32),
    /// Partial sums of the signals whose name has this CRC-32.
    Signal {
        name: u32,
        bin_steps: Step,
    },
}

impl SectionKind {
    pub fn samples_of(name: &str) -> Self {
        if name == "V_m" { Self::Samples } else { Self::SamplesNamed(crc32fast::hash(name.as_bytes())) }
    }

    pub fn of_signal(name: &str, bin_steps: Step) -> Self {
        Self::Signal { name: crc32fast::hash(name.as_bytes()), bin_steps }
    }

    /// A sample's share of [`Activity::kept_digest`](crate::Activity::kept_digest), in a section of this kind.
    pub fn digest(self, sample: &Sample) -> Digest {
        let place = u64::from(sample.step) << 32 | u64::from(sample.neuron);
        match self {
            Self::SamplesOf(variable) | Self::SamplesNamed(variable) => {
                Digest::of(&[place, sample.value.to_bits(), variable.into()])
            }
            // It is linear in the value, and knows only the bin. So it does not depend on how a sum was divided.
            Self::Signal { name, bin_steps } => {
                let bin = [sample.step.div_ceil(bin_steps.max(1)), sample.neuron, name, bin_steps];
                Digest::of(&bin.map(u64::from)).times(ExactSum::of(sample.value).quanta)
            }
            _ => Digest::of(&[place, sample.value.to_bits()]),
        }
    }
}

/// A section's entry in the index.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SectionHeader {
    pub kind: SectionKind,
    pub first_neuron: NeuronId,
    pub neuron_count: u32,
    /// The grid's first row. 0 for states.
    pub first_step: Step,
    /// The number of spikes or samples. For states, the length of the body before it was narrowed, or 0 if it was not.
    pub events: u64,
    pub bytes: u64,
    #[serde(with = "postcard::fixint::le")]
    pub crc32: u32,
}

impl SectionHeader {
    pub fn neurons(&self) -> Range<NeuronId> {
        self.first_neuron..self.first_neuron.saturating_add(self.neuron_count)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Section {
    pub header: SectionHeader,
    pub body: Bytes,
}

/// A spike or a sample: something that happens to a neuron at a step.
pub trait RecordedEvent: Copy + Send + Sync + 'static {
    #[doc(hidden)]
    const KIND: SectionKind;
    /// How many bytes it carries besides its place.
    #[doc(hidden)]
    const VALUE_BYTES: usize;
    /// Its step and neuron, by which events are ordered.
    fn place(&self) -> (Step, NeuronId);
    #[doc(hidden)]
    fn put_value(&self, out: &mut Vec<u8>);
    #[doc(hidden)]
    fn take(step: Step, neuron: NeuronId, values: &mut &[u8]) -> Self;
}

impl RecordedEvent for Spike {
    const KIND: SectionKind = SectionKind::Spikes;
    const VALUE_BYTES: usize = 0;

    #[inline]
    fn place(&self) -> (Step, NeuronId) {
        (self.step, self.neuron)
    }

    fn put_value(&self, _: &mut Vec<u8>) {}

    #[inline]
    fn take(step: Step, neuron: NeuronId, _: &mut &[u8]) -> Self {
        Self { step, neuron }
    }
}

impl RecordedEvent for Sample {
    const KIND: SectionKind = SectionKind::Samples;
    const VALUE_BYTES: usize = size_of::<f64>();

    #[inline]
    fn place(&self) -> (Step, NeuronId) {
        (self.step, self.neuron)
    }

    fn put_value(&self, out: &mut Vec<u8>) {
        out.extend(self.value.to_le_bytes());
    }

    #[inline]
    fn take(step: Step, neuron: NeuronId, values: &mut &[u8]) -> Self {
        Self { step, neuron, value: values.get_f64_le() }
    }
}

impl Section {
    pub(crate) fn new(
        kind: SectionKind,
        neurons: Range<NeuronId>,
        first_step: Step,
        events: usize,
        body: Bytes,
    ) -> Self {
        let header = SectionHeader {
            kind,
            first_neuron: neurons.start,
            neuron_count: neurons.end - neurons.start,
            first_step,
            events: events as u64,
            bytes: body.len() as u64,
            crc32: crc32fast::hash(&body),
        };
        Self { header, body }
    }

    /// The memory that it takes, with its header.
    pub fn memory_bytes(&self) -> u64 {
        self.header.bytes + size_of::<Self>() as u64
    }

    /// One for each of the `pieces`. Their bodies share a buffer.
    pub fn of_states(pieces: &[NeuronStates]) -> Vec<Self> {
        let mut plain = Vec::new();
        let (lengths, mut bodies) = filled(pieces.iter().map(states::most_bytes).sum(), |mut free| {
            Vec::from_iter(pieces.iter().map(|piece| {
                plain = states::encode(piece, mem::take(&mut plain));
                let narrowed = narrow(&plain, &mut free[..plain.len()]);
                let body = free.split_off_mut(..narrowed.unwrap_or(plain.len())).expect("it has room");
                if narrowed.is_none() {
                    body.copy_from_slice(&plain);
                }
                (body.len(), narrowed.map_or(0, |_| plain.len()))
            }))
        });
        let section = |(piece, (len, widened_len)): (&NeuronStates, _)| {
            Self::new(SectionKind::States, piece.neurons.clone(), 0, widened_len, bodies.split_to(len))
        };
        pieces.iter().zip(lengths).map(section).collect()
    }

    /// Sorts the events, which is quick if they are in order. `None` if there are none.
    pub fn of_events<E: RecordedEvent>(events: &mut [E]) -> Option<Self> {
        events.sort_by_key(E::place);
        Self::of_runs(&[events])
    }

    /// The same for events that are in order, and lie in several `runs`.
    pub fn of_runs<E: RecordedEvent>(runs: &[&[E]]) -> Option<Self> {
        let (events, count) = (runs.iter().copied().flatten(), runs.iter().map(|run| run.len()).sum());
        let widen =
            |(least, most): (u32, u32), event: &E| (least.min(event.place().1), most.max(event.place().1));
        let (first_step, (least, most)) =
            (events.clone().next()?.place().0, events.clone().fold((u32::MAX, 0), widen));
        let position = |event: &E| {
            let (step, neuron) = event.place();
            u64::from(step - first_step) * u64::from(most - least + 1) + u64::from(neuron - least)
        };
        let mut body = Vec::with_capacity(count * (E::VALUE_BYTES + 2));
        events.clone().for_each(|event| event.put_value(&mut body));
        let mean_gap = position(events.clone().next_back()?) / count as u64;
        let mut last = 0;
        let gaps = events.map(position).map(|next| next - std::mem::replace(&mut last, next));
        rice::encode(gaps, mean_gap, &mut body);
        Some(Self::new(E::KIND, least..most + 1, first_step, count, body.into()))
    }

    /// The same samples, as those of another recorded variable than the first.
    pub fn of_kind(mut self, kind: SectionKind) -> Self {
        self.header.kind = kind;
        self
    }

    /// `None` if it is malformed.
    pub fn into_states(self) -> Option<NeuronStates> {
        Self::states_of(&[self])?.pop()
    }

    /// The same for several `sections`, which are widened into one buffer. That takes less than twice their bytes.
    pub(crate) fn states_of(sections: &[Self]) -> Option<Vec<NeuronStates>> {
        let narrowed = || {
            sections.iter().filter(|it| it.header.events > 0).map(|it| (&it.body, it.header.events as usize))
        };
        let total = narrowed()
            .map(|(body, len)| (len <= MOST_WIDENING * body.len()).then_some(len))
            .sum::<Option<_>>()?;
        let (outcome, mut widened) = filled(total, |mut free| {
            narrowed().try_for_each(|(body, len)| widen(body, free.split_off_mut(..len)?))
        });
        outcome?;
        let decode = |Self { header, body }: &Self| {
            let plain = if header.events > 0 { &widened.split_to(header.events as usize) } else { body };
            let neurons = Some(header.neurons()).filter(|neurons| !neurons.is_empty())?;
            Some(NeuronStates { columns: states::decode(plain, neurons.len())?, neurons })
        };
        sections.iter().map(decode).collect()
    }

    pub fn into_events<E: RecordedEvent>(self) -> Events<E> {
        let value_bytes = (self.header.events as usize).saturating_mul(E::VALUE_BYTES);
        let mut body = self.body;
        let values = body.split_to(value_bytes.min(body.len()));
        Events {
            codes: body,
            bit: Gaps::FIRST_BIT,
            values,
            neurons: self.header.neurons(),
            step: self.header.first_step,
            column: 0,
            left: self.header.events,
            event: PhantomData,
        }
    }
}

/// A section's events in order, decoded as they are asked for. A malformed section ends too soon.
pub struct Events<E> {
    codes: Bytes,
    /// Where the next code begins.
    bit: usize,
    /// Those of the events that are left.
    values: Bytes,
    neurons: Range<NeuronId>,
    step: Step,
    column: u64,
    left: u64,
    event: PhantomData<E>,
}

impl<E> Events<E> {
    /// No event is of a lower neuron.
    pub fn first_neuron(&self) -> NeuronId {
        self.neurons.start
    }

    /// Whether all the events that the index promised have been given.
    pub fn is_complete(&self) -> bool {
        self.left == 0
    }
}

impl<E: RecordedEvent> Events<E> {
    /// Gives events to `take` until it refuses one, and returns that. It is several times as quick as an iterator, whose state
    /// passes through memory for each event.
    #[inline]
    pub fn give_while(&mut self, mut take: impl FnMut(E) -> bool) -> Option<E> {
        let (mut gaps, mut values) = (Gaps::new(&self.codes, self.bit)?, &self.values[..]);
        let (first, width) = (self.neurons.start, self.neurons.len() as u64);
        let (mut step, mut column, mut left) = (self.step, self.column, self.left);
        let refused = loop {
            let Some(position) = left.checked_sub(1).and_then(|_| column.checked_add(gaps.next()?)) else {
                break None;
            };
            column = position;
            if position >= width {
                let later =
                    position.checked_div(width).and_then(|steps| step.checked_add(steps.try_into().ok()?));
                let Some(later) = later else { break None };
                (step, column) = (later, position % width);
            }
            left -= 1;
            let event = E::take(step, first + column as u32, &mut values);
            if !take(event) {
                break Some(event);
            }
        };
        let (bit, taken_bytes) = (gaps.bit, self.values.len() - values.len());
        self.values.advance(taken_bytes);
        (self.bit, self.step, self.column, self.left) = (bit, step, column, left);
        refused
    }
}

impl<E: RecordedEvent> Iterator for Events<E> {
    type Item = E;

    #[inline]
    fn next(&mut self) -> Option<E> {
        self.give_while(|_| false)
    }
}
