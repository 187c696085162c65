//! The bytes of the frames that carry subscriptions and values.

use bytes::{BufMut, Bytes, BytesMut};
use ranvier_model::{NeuronId, Step};
use ranvier_plan::ChannelId;

use crate::MAX_FRAME_BYTES;
use crate::wire::Violation;

/// A frame that begins with this in place of a channel holds values or some of a subscription, and nothing else.
pub const VALUE_CHANNEL: ChannelId = ChannelId::MAX - 2;
/// That number as frames have it.
const MARK: [u8; 5] = [0xfd, 0xff, 0xff, 0xff, 0x0f];

/// The byte after the mark says what follows.
const MORE_OF_SUBSCRIPTION: u8 = 0;
const END_OF_SUBSCRIPTION: u8 = 1;
const VALUES: u8 = 2;
const END_OF_LOT: u8 = 3;
const RECEIPT: u8 = 4;

/// The indices of some source variables, each with the neurons whose values are wanted. Both ascend.
pub type Subscription = Vec<(usize, Vec<NeuronId>)>;

/// A place in a channel's stream of values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Position {
    pub step: Step,
    /// How many values of that step come before it.
    pub offset: u32,
}

pub enum ValueFrame<'a> {
    Subscription {
        piece: &'a [u8],
        is_last: bool,
    },
    /// Little-endian doubles, all of them finite.
    Values {
        position: Position,
        values: &'a [[u8; 8]],
    },
    /// The sender has more of the values in flight, and holds them back until it has a receipt for those so far.
    EndOfLot,
    Receipt,
}

impl<'a> ValueFrame<'a> {
    /// `None` if the `frame` is of another kind.
    #[inline]
    pub fn read(frame: &'a [u8]) -> Result<Option<Self>, Violation> {
        let Some(rest) = frame.strip_prefix(&MARK) else { return Ok(None) };
        match rest.split_first() {
            Some((&MORE_OF_SUBSCRIPTION, piece)) => Ok(Some(Self::Subscription { piece, is_last: false })),
            Some((&END_OF_SUBSCRIPTION, piece)) => Ok(Some(Self::Subscription { piece, is_last: true })),
            Some((&VALUES, body)) => Self::read_values(body).map(Some).ok_or(Violation::Malformed),
            Some((&END_OF_LOT, [])) => Ok(Some(Self::EndOfLot)),
            Some((&RECEIPT, [])) => Ok(Some(Self::Receipt)),
            _ => Err(Violation::Malformed),
        }
    }

    fn read_values(body: &'a [u8]) -> Option<Self> {
        let (step, body) = body.split_first_chunk()?;
        let (offset, body) = body.split_first_chunk()?;
        let position = Position { step: Step::from_le_bytes(*step), offset: u32::from_le_bytes(*offset) };
        let (values, rest) = body.as_chunks();
        // Without an early exit, this loop is vectorised.
        let are_finite = values.iter().fold(true, |all, &bytes| all & f64::from_le_bytes(bytes).is_finite());
        (rest.is_empty() && are_finite).then_some(Self::Values { position, values })
    }
}

/// Begins a `frame` of values, whose first will be the one at `position`.
pub fn begin_values(frame: &mut BytesMut, position: Position) {
    frame.put_slice(&MARK);
    frame.put_u8(VALUES);
    frame.put_u32_le(position.step);
    frame.put_u32_le(position.offset);
}

pub fn append_values(frame: &mut BytesMut, values: &[f64]) {
    const { assert!(cfg!(target_endian = "little")) };
    frame.put_slice(bytemuck::cast_slice(values));
}

pub fn end_of_lot() -> Bytes {
    [&MARK[..], &[END_OF_LOT]].concat().into()
}

pub fn receipt() -> Bytes {
    [&MARK[..], &[RECEIPT]].concat().into()
}

/// The frames that carry a `subscription`. Each neuron is written as the number that are skipped before it, which mostly takes a byte.
pub fn of_subscription(mut subscription: Subscription) -> impl Iterator<Item = Bytes> {
    for (_, neurons) in &mut subscription {
        let mut next = 0;
        for neuron in neurons {
            (*neuron, next) = (*neuron - next, *neuron + 1);
        }
    }
    let message = postcard::to_stdvec(&subscription).expect("a subscription is plain data");
    let room = MAX_FRAME_BYTES - MARK.len() - 1;
    (0..message.len()).step_by(room).map(move |start| {
        let end = message.len().min(start + room);
        let kind = if end == message.len() { END_OF_SUBSCRIPTION } else { MORE_OF_SUBSCRIPTION };
        [&MARK[..], &[kind], &message[start..end]].concat().into()
    })
}

/// The subscription whose frames have brought this `message`.
pub fn read_subscription(message: &[u8]) -> Option<Subscription> {
    let mut subscription: Subscription = postcard::from_bytes(message).ok()?;
    for (_, neurons) in &mut subscription {
        let mut next: NeuronId = 0;
        for neuron in neurons {
            *neuron = next.checked_add(*neuron)?;
            next = neuron.checked_add(1)?;
        }
    }
    Some(subscription)
}
