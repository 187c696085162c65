//! Messages on an encrypted byte stream: each follows its length and its kind.

use std::io::{self, ErrorKind, Read, Write};

use bytes::{Buf, BytesMut};
use ranvier_crypto::{Decryptor, Encryptor, RECORD_BYTES};

use crate::MAX_FRAME_BYTES;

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
    /// Ends the receiver's sleep, since there is a frame in its shared memory. It also serves as a trailer.
    WakeUp,
}

impl MessageKind {
    /// In the order of their numbers on the wire.
    const ALL: [Self; 5] = [Self::Frame, Self::Ping, Self::Pong, Self::Offer, Self::WakeUp];
}

/// The messages that have not yet fitted into the socket's own buffer.
#[derive(Default)]
pub struct SendBuffer {
    /// Messages wait here unencrypted, since there are no keys before the handshake.
    plain: BytesMut,
    /// The record that is being written, and how much of it has been.
    record: Vec<u8>,
    written: usize,
    grown: bool,
    /// Whether a message has been pushed since the last trailer.
    needs_trailer: bool,
    /// How many of the plain bytes must go before the last pong has gone.
    through_pong: usize,
}

impl SendBuffer {
    pub fn push(&mut self, kind: MessageKind, body: &[u8]) {
        assert!(body.len() <= MAX_FRAME_BYTES, "a frame of {} bytes is too long", body.len());
        self.plain.extend_from_slice(&(body.len() as u32 | (kind as u32) << 24).to_le_bytes());
        self.plain.extend_from_slice(body);
        self.grown |= self.plain.len() > KEPT_BYTES;
        self.needs_trailer = true;
    }

    /// Follows the latest messages with an empty one. A record that is taken out of the stream shows only when the next
    /// arrives, so both ends could otherwise wait for ever.
    pub fn push_trailer(&mut self) {
        if self.needs_trailer && self.is_empty() {
            self.push(MessageKind::WakeUp, &[]);
            self.needs_trailer = false;
        }
    }

    /// Does nothing while the last pong still waits here, so a peer that pings and never reads takes no memory.
    pub fn push_pong(&mut self) {
        if self.through_pong == 0 {
            self.push(MessageKind::Pong, &[]);
            self.through_pong = self.plain.len();
        }
    }

    pub fn len(&self) -> usize {
        self.plain.len() + self.record.len() - self.written
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Encrypts and writes until the kernel is full.
    pub fn flush(&mut self, encryptor: &mut Encryptor, stream: &mut impl Write) -> io::Result<()> {
        while !self.is_empty() {
            if self.written == self.record.len() {
                let count = self.plain.len().min(RECORD_BYTES);
                self.record.clear();
                encryptor.encrypt(&self.plain[..count], &mut self.record);
                self.plain.advance(count);
                (self.written, self.through_pong) = (0, self.through_pong.saturating_sub(count));
            }
            match stream.write(&self.record[self.written..]) {
                Ok(count) => self.written += count,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(error),
            }
        }
        if self.grown {
            *self = Self { needs_trailer: self.needs_trailer, ..Self::default() };
        }
        Ok(())
    }
}

/// Where all streams of a rank are read to and decrypted.
pub struct Scratch {
    encrypted: Box<[u8]>,
    plain: Vec<u8>,
}

impl Scratch {
    /// For reads of at most so many `bytes`.
    pub fn new(bytes: usize) -> Self {
        Self { encrypted: vec![0; bytes].into(), plain: Vec::new() }
    }
}

/// The reading end of a stream.
pub struct ReceiveBuffer {
    decryptor: Decryptor,
    /// The start of a message whose end is still on its way.
    partial: Vec<u8>,
}

impl ReceiveBuffer {
    pub fn new(decryptor: Decryptor) -> Self {
        Self { decryptor, partial: Vec::new() }
    }

    /// Reads all that has arrived. Messages that arrive whole are handed over straight from `scratch`.
    ///
    /// A short read shows that nothing is left, which saves a system call. Only the end of the stream can hide
    /// behind one, so the caller says whether the stream is `closing`.
    pub fn drain(
        &mut self,
        stream: &mut impl Read,
        closing: bool,
        Scratch { encrypted, plain }: &mut Scratch,
        each: &mut impl FnMut(MessageKind, &[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        loop {
            let count = match stream.read(encrypted) {
                Ok(0) => return Err(io::Error::new(ErrorKind::UnexpectedEof, "it closed the connection")),
                Ok(count) => count,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(error),
            };
            if self.partial.is_empty() {
                plain.clear();
                let decrypted = self.decryptor.decrypt(&encrypted[..count], plain);
                self.partial.extend_from_slice(split_messages(plain, each)?);
                decrypted?;
            } else {
                let decrypted = self.decryptor.decrypt(&encrypted[..count], &mut self.partial);
                let used = self.partial.len() - split_messages(&self.partial, each)?.len();
                decrypted?;
                self.partial.drain(..used);
                if self.partial.is_empty() {
                    self.partial.shrink_to(KEPT_BYTES);
                }
            }
            if count < encrypted.len() && !closing {
                return Ok(());
            }
        }
    }
}

/// Hands over the whole messages at the start of `bytes`, and returns the rest.
fn split_messages<'a>(
    mut bytes: &'a [u8],
    each: &mut impl FnMut(MessageKind, &[u8]) -> io::Result<()>,
) -> io::Result<&'a [u8]> {
    while let Some((&[low, middle, high, kind], rest)) = bytes.split_first_chunk() {
        let length = u32::from_le_bytes([low, middle, high, 0]) as usize;
        let Some(&kind) = MessageKind::ALL.get(usize::from(kind)).filter(|_| length <= MAX_FRAME_BYTES)
        else {
            let message = format!("it announced a message of kind {kind} and {length} bytes");
            return Err(io::Error::new(ErrorKind::InvalidData, message));
        };
        let Some((body, rest)) = rest.split_at_checked(length) else { break };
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
    use ranvier_crypto::{Answer, Call};

    use super::*;

    /// What a record adds to its bytes, and a message to its body.
    const OVERHEAD: usize = 34 + 4;

    /// One direction of a connection.
    struct Pipe {
        unsent: SendBuffer,
        encryptor: Encryptor,
        incoming: ReceiveBuffer,
    }

    impl Pipe {
        fn new() -> Self {
            let (call, hello) = Call::with_shared_key(&[7; 32], b"", 0).unwrap();
            let (welcome, far) = Answer::with_shared_key(&[7; 32], b"", &hello).unwrap().0.accept().unwrap();
            let (encryptor, incoming) =
                (call.finish(&welcome).unwrap().encryptor, ReceiveBuffer::new(far.decryptor));
            Self { unsent: SendBuffer::default(), encryptor, incoming }
        }

        fn flushed(&mut self) -> Vec<u8> {
            let mut stream = Vec::new();
            self.unsent.flush(&mut self.encryptor, &mut stream).unwrap();
            stream
        }

        fn send(&mut self, frame: &[u8]) -> Vec<u8> {
            self.unsent.push(MessageKind::Frame, frame);
            self.flushed()
        }

        /// The frames of a `stream` that is read `chunk` bytes at a time, and how it ended.
        fn read(mut self, mut stream: &[u8], chunk: usize) -> (Vec<Vec<u8>>, ErrorKind) {
            let mut frames = Vec::new();
            let mut each = |_, frame: &[u8]| {
                frames.push(frame.to_vec());
                Ok(())
            };
            let end = self.incoming.drain(&mut stream, true, &mut Scratch::new(chunk), &mut each);
            (frames, end.unwrap_err().kind())
        }
    }

    #[test]
    fn a_flipped_bit_is_found_without_waiting_for_more_bytes() {
        let frames = [vec![1; 40], vec![], vec![2; 3]];
        for bit in 0..8 * (43 + 3 * OVERHEAD) {
            let mut pipe = Pipe::new();
            let mut stream = Vec::from_iter(frames.iter().flat_map(|frame| pipe.send(frame)));
            stream[bit / 8] ^= 1 << (bit % 8);
            let before = [40 + OVERHEAD, 40 + 2 * OVERHEAD].into_iter().filter(|&end| end <= bit / 8).count();
            assert_eq!(pipe.read(&stream, 7), (frames[..before].to_vec(), ErrorKind::InvalidData));
        }
    }

    #[test]
    fn a_message_that_is_left_out_or_repeated_is_found() {
        let frames = [vec![1; KEPT_BYTES], vec![2; KEPT_BYTES], vec![3; KEPT_BYTES]];
        for (order, arriving, end) in [
            ([0, 1, 2], 3, ErrorKind::UnexpectedEof),
            ([0, 0, 1], 1, ErrorKind::InvalidData),
            ([0, 2, 1], 1, ErrorKind::InvalidData),
        ] {
            let mut pipe = Pipe::new();
            let messages = frames.each_ref().map(|frame| pipe.send(frame));
            let stream = order.map(|at: usize| &messages[at][..]).concat();
            assert!(pipe.read(&stream, 1000) == (frames[..arriving].to_vec(), end));
        }
    }

    #[test]
    fn a_stream_with_nothing_more_to_read_is_not_broken() {
        let ((mut near, mut far), mut pipe) = (UnixStream::pair().unwrap(), Pipe::new());
        near.set_nonblocking(true).unwrap();
        far.write_all(&pipe.send(b"full")).unwrap();
        // The frame fills the scratch space exactly, so that it takes a second read to find the stream empty.
        let mut frames = 0;
        pipe.incoming
            .drain(&mut near, false, &mut Scratch::new(4 + OVERHEAD), &mut |_, _| {
                frames += 1;
                Ok(())
            })
            .unwrap();
        assert_eq!(frames, 1);
    }

    #[test]
    fn a_broken_stream_is_not_taken_for_a_busy_one() {
        let ((mut near, far), mut pipe) = (UnixStream::pair().unwrap(), Pipe::new());
        near.write_all(b"never read, so that closing resets the stream").unwrap();
        drop(far);
        let reading = pipe.incoming.drain(&mut near, true, &mut Scratch::new(8), &mut |_, _| Ok(()));
        assert_eq!(reading.unwrap_err().kind(), ErrorKind::ConnectionReset);
        pipe.unsent.push(MessageKind::Frame, b"frame");
        assert_eq!(
            pipe.unsent.flush(&mut pipe.encryptor, &mut near).unwrap_err().kind(),
            ErrorKind::BrokenPipe
        );
    }

    #[test]
    fn a_flood_of_pings_gets_one_pong_until_that_has_gone() {
        let (mut pipe, mut stream) = (Pipe::new(), Vec::new());
        for _ in 0..2 {
            (0..1000).for_each(|_| pipe.unsent.push_pong());
            stream.extend(pipe.flushed());
        }
        assert_eq!(pipe.read(&stream, 1000), (vec![vec![]; 2], ErrorKind::UnexpectedEof));
    }

    proptest! {
        #[test]
        fn frames_survive_any_cut_until_one_is_oversized(
            frames in vec(vec(any::<u8>(), 0..200), 0..20),
            chunk in 1..500usize,
            oversized in proptest::option::of(
                prop_oneof![MAX_FRAME_BYTES as u32 + 1..1 << 24, (MessageKind::ALL.len() as u32) << 24..]
            ),
        ) {
            let mut pipe = Pipe::new();
            frames.iter().for_each(|frame| pipe.unsent.push(MessageKind::Frame, frame));
            pipe.unsent.plain.extend(oversized.into_iter().flat_map(u32::to_le_bytes));
            let stream = pipe.flushed();
            let end = oversized.map_or(ErrorKind::UnexpectedEof, |_| ErrorKind::InvalidData);
            prop_assert_eq!(pipe.read(&stream, chunk), (frames, end));
        }

        #[test]
        fn garbage_reads_the_same_however_it_is_cut(
            garbage in vec(prop_oneof![4 => Just(0u8), 1 => 0..32u8], 0..400),
            chunk in 1..50usize,
        ) {
            let [in_pieces, whole] = [chunk, 400].map(|chunk| {
                let (mut pipe, mut stream) = (Pipe::new(), Vec::new());
                garbage.chunks(chunk).for_each(|piece| pipe.encryptor.encrypt(piece, &mut stream));
                pipe.read(&stream, chunk)
            });
            prop_assert_eq!(in_pieces, whole);
        }
    }
}
