//! The MPI messages into which frames are cut. A fabric's own checks miss some damage, so each has a checksum.

use std::borrow::Cow;
use std::io;

use bytes::BufMut;

/// MPI libraries send a message of this size eagerly, so that taking one never waits for its sender.
pub const PIECE_BYTES: usize = 4000;
/// What is left of that beside the epoch, the number, the kind and the checksum.
pub const BODY_BYTES: usize = PIECE_BYTES - (8 + 4 + 1 + 4);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PieceKind {
    /// More of its frame follows.
    More,
    /// It ends a frame.
    Last,
    /// It is empty, and answers the first frame of an epoch. See [`Joiner`].
    Echo,
}

impl PieceKind {
    /// In the order of their numbers on the wire.
    const ALL: [Self; 3] = [Self::More, Self::Last, Self::Echo];
}

#[derive(Debug, PartialEq, Eq)]
pub struct Piece<'a> {
    pub epoch: u64,
    /// Counts the pieces to one peer in one epoch, and wraps.
    pub number: u32,
    pub kind: PieceKind,
    pub body: Cow<'a, [u8]>,
}

impl<'a> Piece<'a> {
    /// Replaces what `message` held.
    pub fn encode(&self, message: &mut Vec<u8>) {
        message.clear();
        message.put_u64_le(self.epoch);
        message.put_u32_le(self.number);
        message.put_u8(self.kind as u8);
        message.put_slice(&self.body);
        message.put_u32_le(crc32fast::hash(message));
    }

    /// `None` if the message is damaged.
    pub fn decode(message: &'a [u8]) -> Option<Self> {
        let (checked, &checksum) = message.split_last_chunk()?;
        let (&epoch, rest) = checked.split_first_chunk()?;
        let (&number, rest) = rest.split_first_chunk()?;
        let (&kind, body) = rest.split_first()?;
        (crc32fast::hash(checked) == u32::from_le_bytes(checksum)).then_some(Self {
            epoch: u64::from_le_bytes(epoch),
            number: u32::from_le_bytes(number),
            kind: *PieceKind::ALL.get(usize::from(kind))?,
            body: body.into(),
        })
    }

    pub fn into_owned(self) -> Piece<'static> {
        Piece { body: self.body.into_owned().into(), ..self }
    }
}

/// Puts together the frames that one peer sends in one epoch.
///
/// A damaged message does not say which epoch it was of. It may have been of one that its receiver had yet to begin,
/// and which would wait for it for ever. The number of the next piece shows that gap, and there always is a next
/// one: a rank answers its peer's first frame with an [echo](PieceKind::Echo).
#[derive(Default)]
pub struct Joiner {
    next_number: u32,
    partial: Vec<u8>,
}

impl Joiner {
    /// Gives the frame that this piece completes, if it does.
    pub fn add<'a>(&mut self, piece: Piece<'a>) -> io::Result<Option<Cow<'a, [u8]>>> {
        if piece.number != self.next_number {
            return Err(damaged());
        }
        self.next_number = self.next_number.wrapping_add(1);
        match piece.kind {
            PieceKind::Echo => Ok(None),
            PieceKind::Last if self.partial.is_empty() => Ok(Some(piece.body)),
            kind => {
                self.partial.extend_from_slice(&piece.body);
                Ok((kind == PieceKind::Last).then(|| std::mem::take(&mut self.partial).into()))
            }
        }
    }
}

/// The cause of a link's loss when a checksum fails.
pub fn damaged() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "a message was damaged on its way")
}

#[cfg(test)]
mod tests {
    use super::PieceKind::*;
    use super::*;

    fn piece(number: u32, kind: PieceKind, body: &[u8]) -> Piece<'_> {
        Piece { epoch: 7, number, kind, body: body.into() }
    }

    #[test]
    fn a_message_with_a_flipped_bit_or_without_its_end_is_no_piece() {
        let mut message = Vec::new();
        piece(3, More, &[5; BODY_BYTES]).encode(&mut message);
        assert_eq!(message.len(), PIECE_BYTES);
        assert_eq!(Piece::decode(&message), Some(piece(3, More, &[5; BODY_BYTES])));
        for bit in 0..8 * message.len() {
            message[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(Piece::decode(&message), None);
            message[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(Piece::decode(&message[..bit / 8]), None);
        }
    }

    #[test]
    fn an_echo_is_no_part_of_a_frame_but_shows_a_gap() {
        let mut joiner = Joiner::default();
        assert_eq!(joiner.add(piece(0, More, b"fra")).unwrap(), None);
        assert_eq!(joiner.add(piece(1, Echo, b"")).unwrap(), None);
        assert_eq!(joiner.add(piece(2, Last, b"me")).unwrap().as_deref(), Some(&b"frame"[..]));
        assert!(joiner.add(piece(4, Echo, b"")).is_err());
    }
}
