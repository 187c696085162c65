//! Messages on a stream of bytes, each after its length.
//!
//! Heartbeats use the same stream, and are sent by the same thread. A message with gigabytes of state takes seconds to
//! encode, to send and to decode, and must make nobody seem dead meanwhile. So any byte that arrives is a sign of life,
//! a large message is coded on another thread, and empty frames go out while it is being encoded.
//!
//! Saved state is not encoded at all. Its large chunks are taken out of the message and sent after it, in the same
//! frame, and the receiver puts slices of that frame in their places:
//!
//! ```text
//! | length of the frame | length of each chunk, or 0 if it was left in | the message | the chunks |
//! ```

use std::any::Any;
use std::collections::VecDeque;
use std::io::IoSlice;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{io, mem};

use bytes::{Buf, Bytes, BytesMut};
use nix::sys::socket::{setsockopt, sockopt};
use ranvier_store::PooledBuffer;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::unix::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::heartbeat::HEARTBEAT_INTERVAL;
use crate::host::in_background;

/// A message of this size takes about a millisecond to encode or decode.
const LARGE_MESSAGE_BYTES: usize = 1 << 20;

/// A frame begins with the length of its message, as a big-endian `u64`.
const HEADER_BYTES: usize = 8;
const EMPTY_FRAME: Bytes = Bytes::from_static(&[0; HEADER_BYTES]);

/// A smaller chunk is cheaper to copy than to send apart.
const DETACHED_CHUNK_BYTES: usize = 1 << 10;

/// The most chunks that are offered to the kernel in one call.
const CHUNKS_A_WRITE: usize = 256;

/// A message that can go on a stream.
pub trait StreamMessage: Send + 'static {
    /// Its chunks of bytes that may be sent apart from it. They come in the same order whatever they hold.
    fn chunks(&mut self) -> Vec<&mut Bytes> {
        Vec::new()
    }
}

/// Set whenever a [`MessageReader`] gets any bytes.
#[derive(Clone, Default)]
pub struct SignOfLife(Arc<AtomicBool>);

impl SignOfLife {
    /// Whether there has been one since the last call.
    pub fn take(&self) -> bool {
        self.0.swap(false, Ordering::Relaxed)
    }
}

/// Both directions of a `socket` between a process and its parent.
pub fn message_streams(
    socket: UnixStream,
) -> io::Result<(MessageReader<OwnedReadHalf>, MessageWriter<OwnedWriteHalf>)> {
    socket.set_nonblocking(true)?;
    // With room for a whole piece, the two sides need not wake each other twenty times for it.
    setsockopt(&socket, sockopt::SndBuf, &(4 << 20))?;
    let (reader, writer) = tokio::net::UnixStream::from_std(socket)?.into_split();
    Ok((MessageReader::new(reader), MessageWriter::new(writer)))
}

/// The receiving end of a stream of messages.
pub struct MessageReader<R> {
    reader: R,
    received: BytesMut,
    /// Set while the rest of a large frame is awaited.
    large_frame: Option<LargeFrame>,
    decoding: Option<oneshot::Receiver<Option<Box<dyn Any + Send>>>>,
    pub sign_of_life: SignOfLife,
}

struct LargeFrame {
    buffer: PooledBuffer,
    filled: usize,
}

impl<R: AsyncRead + Unpin> MessageReader<R> {
    pub fn new(reader: R) -> Self {
        Self {
            reader,
            received: BytesMut::new(),
            large_frame: None,
            decoding: None,
            sign_of_life: SignOfLife::default(),
        }
    }

    /// The next message, or `None` once the other end is gone. Dropping the future loses nothing.
    pub async fn receive<T: DeserializeOwned + StreamMessage>(&mut self) -> Option<T> {
        while self.decoding.is_none() {
            let frame = self.next_frame().await?;
            if frame.is_empty() {
                continue;
            }
            let (lengths, rest) = postcard::take_from_bytes::<Vec<usize>>(&frame).ok()?;
            let rest = frame.slice_ref(rest);
            if lengths.iter().copied().try_fold(rest.len(), usize::checked_sub)? < LARGE_MESSAGE_BYTES {
                return decode(lengths, &rest);
            }
            self.decoding = Some(in_background(move || Some(Box::new(decode::<T>(lengths, &rest)?) as _)));
        }
        let decoded = self.decoding.as_mut()?.await;
        self.decoding = None;
        Some(*decoded.ok()??.downcast().ok()?)
    }

    async fn next_frame(&mut self) -> Option<Bytes> {
        if self.large_frame.is_none() {
            self.fill(HEADER_BYTES).await?;
            let length = usize::try_from((&self.received[..]).get_u64()).ok()?;
            if length < LARGE_MESSAGE_BYTES {
                self.fill(HEADER_BYTES + length).await?;
                self.received.advance(HEADER_BYTES);
                return Some(self.received.split_to(length).freeze());
            }
            self.received.advance(HEADER_BYTES);
            let (mut buffer, filled) = (PooledBuffer::new(length), self.received.len().min(length));
            self.received.copy_to_slice(&mut buffer[..filled]);
            self.large_frame = Some(LargeFrame { buffer, filled });
        }
        let LargeFrame { buffer, filled } = self.large_frame.as_mut()?;
        while *filled < buffer.len() {
            *filled += self.reader.read(&mut buffer[*filled..]).await.ok().filter(|&read| read > 0)?;
            self.sign_of_life.0.store(true, Ordering::Relaxed);
        }
        Some(Bytes::from_owner(self.large_frame.take()?.buffer))
    }

    async fn fill(&mut self, bytes: usize) -> Option<()> {
        while self.received.len() < bytes {
            self.received.reserve((bytes - self.received.len()).max(1024));
            self.reader.read_buf(&mut self.received).await.ok().filter(|&read| read > 0)?;
            self.sign_of_life.0.store(true, Ordering::Relaxed);
        }
        Some(())
    }
}

fn decode<T: DeserializeOwned + StreamMessage>(lengths: Vec<usize>, frame: &Bytes) -> Option<T> {
    let (mut message, rest) = postcard::take_from_bytes::<T>(frame).ok()?;
    let mut rest = frame.slice_ref(rest);
    for (chunk, length) in message.chunks().into_iter().zip(lengths).filter(|&(_, length)| length > 0) {
        *chunk = (length <= rest.len()).then(|| rest.split_to(length))?;
    }
    Some(message)
}

/// The sending end of a stream of messages.
pub struct MessageWriter<W> {
    writer: W,
    unsent: Bytes,
    encoding: Option<oneshot::Receiver<io::Result<Bytes>>>,
    /// The message's large chunks, which are sent after it without being copied.
    detached: VecDeque<Bytes>,
}

impl<W: AsyncWrite + Unpin> MessageWriter<W> {
    pub fn new(writer: W) -> Self {
        Self { writer, unsent: Bytes::new(), encoding: None, detached: VecDeque::new() }
    }

    pub async fn send(&mut self, message: impl Serialize + StreamMessage) -> io::Result<()> {
        self.put(message)?;
        self.flush().await
    }

    /// Only queues the message. The writer must be [empty](Self::is_empty).
    pub fn put(&mut self, mut message: impl Serialize + StreamMessage) -> io::Result<()> {
        assert!(self.is_empty(), "the last message is still being sent");
        let detach = |chunk: &mut Bytes| {
            if chunk.len() < DETACHED_CHUNK_BYTES { Bytes::new() } else { mem::take(chunk) }
        };
        self.detached = message.chunks().into_iter().map(detach).collect();
        let lengths = Vec::from_iter(self.detached.iter().map(Bytes::len));
        self.detached.retain(|chunk| !chunk.is_empty());
        let (detached_bytes, message) = (lengths.iter().sum::<usize>(), (lengths, message));
        let size = postcard::ser_flavors::Size::default();
        let length: usize = postcard::serialize_with_flavor(&message, size).map_err(io::Error::other)?;
        let encode = move || {
            let mut frame = Vec::with_capacity(HEADER_BYTES + length);
            frame.extend(((length + detached_bytes) as u64).to_be_bytes());
            postcard::to_io(&message, frame).map(Bytes::from).map_err(io::Error::other)
        };
        if length < LARGE_MESSAGE_BYTES {
            self.unsent = encode()?;
        } else {
            self.encoding = Some(in_background(encode));
        }
        Ok(())
    }

    /// Dropping the future loses nothing.
    pub async fn flush(&mut self) -> io::Result<()> {
        loop {
            self.writer.write_all_buf(&mut self.unsent).await?;
            self.writer.flush().await?;
            self.unsent = Bytes::new();
            let Some(encoding) = &mut self.encoding else { return self.flush_detached().await };
            match timeout(HEARTBEAT_INTERVAL / 2, encoding).await {
                Ok(encoded) => {
                    self.encoding = None;
                    self.unsent = encoded.map_err(io::Error::other)??;
                }
                Err(_) => self.unsent = EMPTY_FRAME,
            }
        }
    }

    async fn flush_detached(&mut self) -> io::Result<()> {
        while !self.detached.is_empty() {
            let chunks = self.detached.iter().take(CHUNKS_A_WRITE).map(|chunk| IoSlice::new(chunk));
            let chunks = Vec::from_iter(chunks);
            let mut written = self.writer.write_vectored(&chunks).await?;
            while let Some(chunk) = self.detached.pop_front_if(|chunk| chunk.len() <= written) {
                written -= chunk.len();
            }
            self.detached.front_mut().into_iter().for_each(|chunk| chunk.advance(written));
        }
        self.writer.flush().await
    }

    /// Sends a frame that the receiver skips. The writer must be [empty](Self::is_empty).
    pub async fn send_empty_frame(&mut self) -> io::Result<()> {
        self.unsent = EMPTY_FRAME;
        self.flush().await
    }

    pub fn is_empty(&self) -> bool {
        self.unsent.is_empty() && self.encoding.is_none() && self.detached.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::sync::mpsc;
    use std::time::Duration;

    use super::*;

    /// A large message whose size is known at once, but whose encoding waits for leave.
    struct SlowToEncode {
        is_measured: Cell<bool>,
        leave: mpsc::Receiver<()>,
    }

    impl Serialize for SlowToEncode {
        fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
            if self.is_measured.replace(true) {
                self.leave.recv_timeout(Duration::from_secs(60)).expect("signs of life were seen meanwhile");
            }
            serializer.serialize_bytes(&vec![7; 2 * LARGE_MESSAGE_BYTES])
        }
    }

    impl StreamMessage for SlowToEncode {}
    impl StreamMessage for Bytes {}
    impl StreamMessage for u32 {}

    impl StreamMessage for Vec<Bytes> {
        fn chunks(&mut self) -> Vec<&mut Bytes> {
            self.iter_mut().collect()
        }
    }

    #[tokio::test]
    async fn chunks_of_any_size_come_back_in_their_places() {
        let sizes = [0, DETACHED_CHUNK_BYTES, 3, 2 * LARGE_MESSAGE_BYTES, DETACHED_CHUNK_BYTES - 1];
        let chunks = Vec::from_iter((0..).zip(sizes).map(|(byte, size)| Bytes::from(vec![byte; size])));
        let (near, far) = tokio::io::duplex(1 << 16);
        let (mut writer, mut reader) = (MessageWriter::new(near), MessageReader::new(far));
        for message in [&chunks[..], &chunks[..3], &[]] {
            let (sent, received) =
                tokio::join!(writer.send(message.to_vec()), reader.receive::<Vec<Bytes>>());
            assert!(sent.is_ok() && received.unwrap() == message);
        }
    }

    #[test]
    fn a_sender_shows_life_while_it_encodes_a_large_message() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(async {
            let ((near, far), (give_leave, leave)) = (tokio::io::duplex(1 << 16), mpsc::channel());
            let (mut writer, mut reader) = (MessageWriter::new(near), MessageReader::new(far));
            let sign_of_life = reader.sign_of_life.clone();
            let sending = async {
                writer.send(SlowToEncode { is_measured: Cell::new(false), leave }).await.unwrap();
                writer.send(42_u32).await.unwrap();
            };
            let receiving = async { (reader.receive::<Bytes>().await, reader.receive::<u32>().await) };
            let watching = async {
                for _ in 0..3 {
                    while !sign_of_life.take() {
                        tokio::time::sleep(HEARTBEAT_INTERVAL / 10).await;
                    }
                }
                give_leave.send(()).unwrap();
            };
            let ((), received, ()) = tokio::join!(sending, receiving, watching);
            assert_eq!(received, (Some(vec![7; 2 * LARGE_MESSAGE_BYTES].into()), Some(42)));
        });
    }
}
