//! Messages on a byte stream: each follows its length, its kind and two checksums.
//!
//! TCP's own checksum has 16 bits, and misses some damage. A header has a checksum of its own, since a reader that
//! believed a wrong length would wait for ever. It also covers the message's number in the stream, which is not sent.

use std::io::{self, ErrorKind, Read, Write};

use bytes::{Buf, BytesMut};

use crate::MAX_FRAME_BYTES;
use crate::transport::damaged;

/// An empty buffer larger than this was grown by a burst, and is given back.
const KEPT_BYTES: usize = 1 << 18;

/// What a message is for. Only frames leave the transport.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MessageKind {
    Frame,
    Ping,
    Pong,
    /// Says where the sender's shared memory is.
    Offer,
    /// Ends the receiver's sleep, since there is a frame in its shared memory.
    WakeUp,
}

impl MessageKind {
    /// In the order of their numbers on the wire.
    const ALL: [Self; 5] = [Self::Frame, Self::Ping, Self::Pong, Self::Offer, Self::WakeUp];
}

/// What comes before a message's body.
struct Header {
    kind: MessageKind,
    length: usize,
    body_checksum: u32,
}

/// The length and the kind, the checksum of the body, and that of the header.
type HeaderBytes = [[u8; 4]; 3];

impl Header {
    fn encode(&self, number: u32) -> HeaderBytes {
        let announced = (self.length as u32 | (self.kind as u32) << 24).to_le_bytes();
        let body_checksum = self.body_checksum.to_le_bytes();
        [announced, body_checksum, Self::checksum(number, announced, body_checksum)]
    }

    fn decode([announced, body_checksum, checksum]: HeaderBytes, number: u32) -> io::Result<Self> {
        if checksum != Self::checksum(number, announced, body_checksum) {
            return Err(damaged());
        }
        let [low, middle, high, kind] = announced;
        let length = u32::from_le_bytes([low, middle, high, 0]) as usize;
        match MessageKind::ALL.get(usize::from(kind)).filter(|_| length <= MAX_FRAME_BYTES) {
            Some(&kind) => Ok(Self { kind, length, body_checksum: u32::from_le_bytes(body_checksum) }),
            None => {
                let message = format!("it announced a message of kind {kind} and {length} bytes");
                Err(io::Error::new(ErrorKind::InvalidData, message))
            }
        }
    }

    fn checksum(number: u32, announced: [u8; 4], body_checksum: [u8; 4]) -> [u8; 4] {
        crc32fast::hash([number.to_le_bytes(), announced, body_checksum].as_flattened()).to_le_bytes()
    }
}

/// The messages that have not yet fitted into the socket's own buffer.
#[derive(Default)]
pub struct SendBuffer {
    bytes: BytesMut,
    grown: bool,
    /// How many messages the stream has had. It wraps.
    messages: u32,
    /// How many of the bytes must go before the last pong has gone.
    through_pong: usize,
}

impl SendBuffer {
    pub fn push(&mut self, kind: MessageKind, body: &[u8]) {
        assert!(body.len() <= MAX_FRAME_BYTES, "a frame of {} bytes is too long", body.len());
        let header = Header { kind, length: body.len(), body_checksum: crc32fast::hash(body) };
        self.bytes.extend_from_slice(header.encode(self.messages).as_flattened());
        self.messages = self.messages.wrapping_add(1);
        self.bytes.extend_from_slice(body);
        self.grown |= self.bytes.len() > KEPT_BYTES;
    }

    /// Does nothing while the last pong still waits here, so a peer that pings and never reads takes no memory.
    pub fn push_pong(&mut self) {
        if self.through_pong == 0 {
            self.push(MessageKind::Pong, &[]);
            self.through_pong = self.bytes.len();
        }
    }

    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// Writes until the kernel is full.
    pub fn flush(&mut self, stream: &mut impl Write) -> io::Result<()> {
        while !self.bytes.is_empty() {
            match stream.write(&self.bytes) {
                Ok(count) => {
                    self.bytes.advance(count);
                    self.through_pong = self.through_pong.saturating_sub(count);
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(error),
            }
        }
        if self.grown {
            (self.bytes, self.grown) = (BytesMut::new(), false);
        }
        Ok(())
    }
}

/// The reading end of a stream.
#[derive(Default)]
pub struct ReceiveBuffer {
    /// The start of a message whose end is still on its way.
    partial: Vec<u8>,
    /// How many messages the stream has had. It wraps.
    messages: u32,
}

impl ReceiveBuffer {
    /// Reads all that has arrived. Messages that arrive whole are handed over straight from `scratch`.
    ///
    /// A short read shows that nothing is left, which saves a system call. Only the end of the stream can hide
    /// behind one, so the caller says whether the stream is `closing`.
    pub fn drain(
        &mut self,
        stream: &mut impl Read,
        closing: bool,
        scratch: &mut [u8],
        each: &mut impl FnMut(MessageKind, &[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        loop {
            let count = match stream.read(scratch) {
                Ok(0) => return Err(io::Error::new(ErrorKind::UnexpectedEof, "it closed the connection")),
                Ok(count) => count,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(error),
            };
            if self.partial.is_empty() {
                self.partial.extend_from_slice(split_messages(&scratch[..count], &mut self.messages, each)?);
            } else {
                self.partial.extend_from_slice(&scratch[..count]);
                let used =
                    self.partial.len() - split_messages(&self.partial, &mut self.messages, each)?.len();
                self.partial.drain(..used);
                if self.partial.is_empty() {
                    self.partial.shrink_to(KEPT_BYTES);
                }
            }
            if count < scratch.len() && !closing {
                return Ok(());
            }
        }
    }
}

/// Hands over the whole messages at the start of `bytes`, counts them in `messages`, and returns the rest.
fn split_messages<'a>(
    mut bytes: &'a [u8],
    messages: &mut u32,
    each: &mut impl FnMut(MessageKind, &[u8]) -> io::Result<()>,
) -> io::Result<&'a [u8]> {
    while let Some(&header) = bytes.as_chunks().0.first_chunk() {
        let Header { kind, length, body_checksum } = Header::decode(header, *messages)?;
        let Some((body, rest)) = bytes[size_of::<HeaderBytes>()..].split_at_checked(length) else { break };
        if crc32fast::hash(body) != body_checksum {
            return Err(damaged());
        }
        *messages = messages.wrapping_add(1);
        each(kind, body)?;
        bytes = rest;
    }
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixStream;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    /// The frames in `stream`, read `chunk` bytes at a time, and how it ended.
    fn read(mut stream: &[u8], chunk: usize) -> (Vec<Vec<u8>>, ErrorKind) {
        let mut frames = Vec::new();
        let mut each = |_, frame: &[u8]| {
            frames.push(frame.to_vec());
            Ok(())
        };
        let end = ReceiveBuffer::default().drain(&mut stream, true, &mut vec![0; chunk], &mut each);
        (frames, end.unwrap_err().kind())
    }

    fn stream_of(kind: MessageKind, bodies: &[impl AsRef<[u8]>]) -> Vec<u8> {
        let (mut unsent, mut stream) = (SendBuffer::default(), Vec::new());
        for body in bodies {
            unsent.push(kind, body.as_ref());
            unsent.flush(&mut stream).unwrap();
        }
        stream
    }

    #[test]
    fn a_flipped_bit_is_found_without_waiting_for_more_bytes() {
        let frames = [vec![1; 40], vec![], vec![2; 3]];
        let sound = stream_of(MessageKind::Frame, &frames);
        for bit in 0..8 * sound.len() {
            let mut stream = sound.clone();
            stream[bit / 8] ^= 1 << (bit % 8);
            let before = [52, 64].into_iter().filter(|&end| end <= bit / 8).count();
            assert_eq!(read(&stream, 7), (frames[..before].to_vec(), ErrorKind::InvalidData));
        }
    }

    #[test]
    fn a_message_that_is_left_out_or_repeated_is_found() {
        let frames = [vec![1; KEPT_BYTES], vec![2; KEPT_BYTES], vec![3; KEPT_BYTES]];
        let stream = stream_of(MessageKind::Frame, &frames);
        assert!(read(&stream, 1000) == (frames.to_vec(), ErrorKind::UnexpectedEof));
        let messages: Vec<_> = stream.chunks(stream.len() / 3).collect();
        for wrong in [messages[0], messages[2]] {
            assert!(
                read(&[messages[0], wrong].concat(), 1000) == (frames[..1].to_vec(), ErrorKind::InvalidData)
            );
        }
    }

    #[test]
    fn a_stream_with_nothing_more_to_read_is_not_broken() {
        let (mut near, mut far) = UnixStream::pair().unwrap();
        near.set_nonblocking(true).unwrap();
        far.write_all(&stream_of(MessageKind::Frame, &["full"])).unwrap();
        // The frame fills the scratch space exactly, so that it takes a second read to find the stream empty.
        let mut frames = 0;
        ReceiveBuffer::default()
            .drain(&mut near, false, &mut [0; 16], &mut |_, _| {
                frames += 1;
                Ok(())
            })
            .unwrap();
        assert_eq!(frames, 1);
    }

    #[test]
    fn a_broken_stream_is_not_taken_for_a_busy_one() {
        let (mut near, far) = UnixStream::pair().unwrap();
        near.write_all(b"never read, so that closing resets the stream").unwrap();
        drop(far);
        let reading = ReceiveBuffer::default().drain(&mut near, true, &mut [0; 8], &mut |_, _| Ok(()));
        assert_eq!(reading.unwrap_err().kind(), ErrorKind::ConnectionReset);
        let mut unsent = SendBuffer::default();
        unsent.push(MessageKind::Frame, b"frame");
        assert_eq!(unsent.flush(&mut near).unwrap_err().kind(), ErrorKind::BrokenPipe);
    }

    #[test]
    fn a_flood_of_pings_gets_one_pong_until_that_has_gone() {
        let (mut unsent, mut stream) = (SendBuffer::default(), Vec::new());
        for _ in 0..2 {
            (0..1000).for_each(|_| unsent.push_pong());
            unsent.flush(&mut stream).unwrap();
        }
        assert_eq!(stream, stream_of(MessageKind::Pong, &[[], []]));
    }

    proptest! {
        #[test]
        fn frames_survive_any_cut_until_one_is_oversized(
            frames in vec(vec(any::<u8>(), 0..200), 0..20),
            chunk in 1..500usize,
            oversized in prop_oneof![MAX_FRAME_BYTES as u32 + 1..1 << 24, (MessageKind::ALL.len() as u32) << 24..],
        ) {
            let (mut unsent, mut stream) = (SendBuffer::default(), Vec::new());
            frames.iter().for_each(|frame| unsent.push(MessageKind::Frame, frame));
            unsent.flush(&mut stream).unwrap();
            prop_assert_eq!(read(&stream, chunk), (frames.clone(), ErrorKind::UnexpectedEof));
            let (announced, number) = (oversized.to_le_bytes(), frames.len() as u32);
            stream.extend([announced, [0; 4], Header::checksum(number, announced, [0; 4])].as_flattened());
            prop_assert_eq!(read(&stream, chunk), (frames, ErrorKind::InvalidData));
        }

        #[test]
        fn garbage_reads_the_same_however_it_is_cut(
            garbage in vec(prop_oneof![4 => Just(0u8), 1 => 0..32u8], 0..400),
            chunk in 1..50usize,
        ) {
            prop_assert_eq!(read(&garbage, chunk), read(&garbage, 400));
        }
    }
}
