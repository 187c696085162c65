//! The bytes of a frame. A frame holds batches, a batch holds groups, and a group holds gaps between neurons.

use std::ops::Range;

use ranvier_model::{NeuronId, Payload, Spike, Step};
use ranvier_plan::ChannelId;

use crate::PaceReport;

/// A frame that begins with this in place of a channel holds a report of the pace, and nothing else.
const PACE_CHANNEL: ChannelId = ChannelId::MAX;

/// Bounds a group's bytes, so that a frame can be cut between groups.
pub const MAX_GROUP_SPIKES: usize = 1 << 14;

/// A number takes at most this many bytes.
pub const MAX_NUMBER_BYTES: usize = 5;

/// The most spikes in a group of a population whose spikes have so many `slots`. It is then no longer than any other.
pub fn most_group_spikes(slots: usize) -> usize {
    MAX_GROUP_SPIKES * MAX_NUMBER_BYTES / (MAX_NUMBER_BYTES + slots * size_of::<f64>())
}

/// Why a frame was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    /// It cannot be parsed.
    #[error("it is cut short, or holds a number that is too large")]
    Malformed,
    /// The routes have no such channel from this sender.
    #[error("channel {0} does not come from there")]
    UnknownChannel(ChannelId),
    /// A batch was lost, repeated or reordered.
    #[error("a batch on channel {0} is out of sequence")]
    OutOfSequence(ChannelId),
    /// A batch takes back, or merely repeats, what an earlier one promised.
    #[error("it is complete through step {0}, which is no progress")]
    NoProgress(Step),
    /// Spikes lie outside the steps that their batch covers.
    #[error("it holds spikes of step {0}, which its batch does not cover")]
    UncoveredStep(Step),
    /// Spikes belong to a population that the channel does not carry.
    #[error("it holds spikes of population {0}, which its channel does not carry")]
    ForeignPopulation(u32),
    /// A neuron lies past the end of its population.
    #[error("it names a neuron past the end of population {0}")]
    UnknownNeuron(u32),
    /// A subscription asks for values that the routes do not let this rank send there.
    #[error("it asks for values that this rank does not have")]
    ForeignValues,
    /// A report of the pace comes from no neighbour, takes back a step, or has a lead that no rank can have.
    #[error("it holds a report of the pace that cannot be true")]
    FalseReport,
}

/// Opens a batch, or a further piece of one.
#[derive(Clone, Copy, Debug)]
pub struct BatchHeader {
    pub channel: ChannelId,
    /// Counts the channel's pieces, and wraps.
    pub sequence: u8,
    pub through: Step,
}

/// Spikes of one population in one step.
#[derive(Clone, Copy, Debug)]
pub struct SpikeGroup {
    pub step: Step,
    pub population: u32,
    pub spikes: u32,
}

/// What can follow a header or a group.
#[derive(Clone, Copy, Debug)]
pub enum Item {
    /// The batch is whole: its promise now holds.
    Complete,
    /// The batch goes on in a later frame.
    Continued,
    /// Its gaps come next, and then its payloads.
    SpikeGroup(SpikeGroup),
}

impl BatchHeader {
    #[inline]
    pub fn write(&self, out: &mut Vec<u8>) {
        write_number(out, self.channel);
        out.push(self.sequence);
        write_number(out, self.through);
    }
}

impl Item {
    #[inline]
    pub fn write(&self, header: &BatchHeader, out: &mut Vec<u8>) {
        match self {
            Self::Complete => write_number(out, 0),
            Self::Continued => write_number(out, 1),
            Self::SpikeGroup(group) => {
                write_number(out, group.spikes + 1);
                write_number(out, group.population);
                write_number(out, header.through - group.step);
            }
        }
    }
}

impl PaceReport {
    pub(crate) fn write(&self, out: &mut Vec<u8>) {
        [PACE_CHANNEL, self.step, self.lead].into_iter().for_each(|number| write_number(out, number));
    }

    /// The report in a `frame`, unless that holds batches.
    #[inline]
    pub(crate) fn read(frame: &[u8]) -> Result<Option<Self>, Violation> {
        let mut reader = FrameReader(frame);
        if reader.number() != Ok(PACE_CHANNEL) {
            return Ok(None);
        }
        let report = Self { step: reader.number()?, lead: reader.number()? };
        if reader.0.is_empty() { Ok(Some(report)) } else { Err(Violation::Malformed) }
    }
}

/// Writes how many neurons are skipped before each of the ascending `spikes`, starting from `first`.
pub fn write_gaps(out: &mut Vec<u8>, first: NeuronId, spikes: &[Spike]) {
    let mut next = first;
    for spike in spikes {
        write_number(out, spike.neuron - next);
        next = spike.neuron + 1;
    }
}

/// Writes what some `spikes` carry in their `slots`. The `payloads` must be in the order of their spikes and slots.
pub fn write_payloads(out: &mut Vec<u8>, spikes: &[Spike], slots: usize, payloads: &[Payload]) {
    for &spike in spikes {
        for slot in 0..slots as u32 {
            let found = payloads.binary_search_by_key(&(spike, slot), |it| (it.spike, it.slot));
            out.extend(payloads[found.expect("a spike comes with its payloads")].factor.to_le_bytes());
        }
    }
}

/// LEB128. This runs for every spike, and the libraries for it take at least a third longer: see `journal/forwarding-bytes.md`.
#[inline]
fn write_number(out: &mut Vec<u8>, mut number: u32) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

/// The unread rest of a frame.
pub struct FrameReader<'a>(pub &'a [u8]);

impl FrameReader<'_> {
    #[inline]
    pub fn header(&mut self) -> Result<BatchHeader, Violation> {
        Ok(BatchHeader { channel: self.number()?, sequence: self.byte()?, through: self.number()? })
    }

    #[inline]
    pub fn item(&mut self, header: &BatchHeader) -> Result<Item, Violation> {
        Ok(match self.number()? {
            0 => Item::Complete,
            1 => Item::Continued,
            tag => Item::SpikeGroup(SpikeGroup {
                spikes: tag - 1,
                population: self.number()?,
                step: header.through.checked_sub(self.number()?).ok_or(Violation::Malformed)?,
            }),
        })
    }

    /// Appends a group's spikes, which must lie among its population's `neurons`.
    #[inline]
    pub fn gaps(
        &mut self,
        group: &SpikeGroup,
        neurons: &Range<NeuronId>,
        out: &mut Vec<Spike>,
    ) -> Result<(), Violation> {
        let mut next = neurons.start;
        for _ in 0..group.spikes {
            let neuron = next.saturating_add(self.number()?);
            if neuron >= neurons.end {
                return Err(Violation::UnknownNeuron(group.population));
            }
            out.push(Spike { step: group.step, neuron });
            next = neuron + 1;
        }
        Ok(())
    }

    /// Appends the payloads of a group's `spikes`, each of which has so many `slots`.
    pub fn payloads(
        &mut self,
        spikes: &[Spike],
        slots: usize,
        out: &mut Vec<Payload>,
    ) -> Result<(), Violation> {
        for &spike in spikes {
            for slot in 0..slots as u32 {
                let bytes;
                (bytes, self.0) = self.0.split_first_chunk().ok_or(Violation::Malformed)?;
                let factor = f64::from_le_bytes(*bytes);
                if !factor.is_finite() {
                    return Err(Violation::Malformed);
                }
                out.push(Payload { spike, slot, factor });
            }
        }
        Ok(())
    }

    fn byte(&mut self) -> Result<u8, Violation> {
        self.0.split_off_first().copied().ok_or(Violation::Malformed)
    }

    #[inline]
    fn number(&mut self) -> Result<u32, Violation> {
        let mut number = 0u64;
        for place in 0..MAX_NUMBER_BYTES {
            let byte = self.byte()?;
            number |= u64::from(byte & 0x7f) << (7 * place);
            if byte < 0x80 {
                return number.try_into().map_err(|_| Violation::Malformed);
            }
        }
        Err(Violation::Malformed)
    }
}
