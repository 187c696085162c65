//! An authenticated and encrypted connection between a controller and a machine, for tokio.
//!
//! The controller sends a random challenge. The machine's hello and the controller's welcome are a Noise handshake that is bound
//! to it, and in which each proves that it owns its key pair.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use nix::sys::socket::{setsockopt, sockopt};
use ranvier_crypto::{
    Answer, Call, Decryptor, Encryptor, KeyPair, KeyPairHello, PublicKey, RECORD_BYTES, Session, Welcome,
    random_bytes,
};
use ranvier_exchange::tcp::Challenge;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

/// A connection ends when the other host has not answered three probes, which are so many seconds apart.
pub(super) const KEEPALIVE_S: u32 = 10;

/// The most that is read from the socket at once.
const READ_BYTES: usize = 1 << 16;

/// A connection whose handshake is done.
pub struct EncryptedStream {
    pub(super) reader: DecryptingReader,
    pub(super) writer: EncryptingWriter,
    pub(super) peer: SocketAddr,
}

impl EncryptedStream {
    /// The machine's side of the handshake.
    pub(super) async fn call(
        mut stream: TcpStream,
        own: &KeyPair,
        controller: &PublicKey,
    ) -> io::Result<Self> {
        tune(&stream)?;
        let (mut challenge, mut welcome) = (Challenge::default(), [0; size_of::<Welcome>()]);
        stream.read_exact(&mut challenge).await?;
        let (call, hello) = Call::with_key_pair(own, controller, &context(&challenge))?;
        stream.write_all(&hello).await?;
        let session = stream.read_exact(&mut welcome).await.ok().and_then(|_| call.finish(&welcome));
        let why = "it refuses this machine, as it does those of another simulation or release";
        Self::new(stream, session.ok_or_else(|| io::Error::new(ErrorKind::InvalidData, why))?)
    }

    /// The controller's side. It has the last word, so it drops no machine as a stranger that takes itself for admitted.
    pub(crate) async fn answer<F: Future<Output = bool>>(
        mut stream: TcpStream,
        own: &KeyPair,
        admits: impl FnOnce(PublicKey) -> F,
    ) -> io::Result<Self> {
        tune(&stream)?;
        let (challenge, mut hello) = (random_bytes()?, [0; size_of::<KeyPairHello>()]);
        stream.write_all(&challenge).await?;
        stream.read_exact(&mut hello).await?;
        let (answer, machine) =
            Answer::with_key_pair(own, &context(&challenge), &hello).ok_or(ErrorKind::InvalidData)?;
        if !admits(machine).await {
            return Err(ErrorKind::PermissionDenied.into());
        }
        let (welcome, session) = answer.accept()?;
        stream.write_all(&welcome).await?;
        Self::new(stream, session)
    }

    fn new(stream: TcpStream, Session { encryptor, decryptor }: Session) -> io::Result<Self> {
        let (peer, (reader, writer)) = (stream.peer_addr()?, stream.into_split());
        Ok(Self {
            reader: DecryptingReader { socket: reader, decryptor, plain: Vec::new(), taken: 0 },
            writer: EncryptingWriter { socket: writer, encryptor, record: Vec::new(), written: 0 },
            peer,
        })
    }
}

/// It names the release, since messages are not meant to be understood by another.
fn context(challenge: &Challenge) -> Vec<u8> {
    [concat!("ranvier controller ", env!("CARGO_PKG_VERSION")).as_bytes(), challenge].concat()
}

fn tune(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    setsockopt(stream, sockopt::KeepAlive, &true)?;
    setsockopt(stream, sockopt::TcpKeepIdle, &KEEPALIVE_S)?;
    setsockopt(stream, sockopt::TcpKeepInterval, &KEEPALIVE_S)?;
    Ok(setsockopt(stream, sockopt::TcpKeepCount, &3)?)
}

/// Gives only bytes whose record has been checked. It must not be read after an error.
pub(super) struct DecryptingReader {
    socket: OwnedReadHalf,
    decryptor: Decryptor,
    /// What has been decrypted, and how much of that has been read.
    plain: Vec<u8>,
    taken: usize,
}

impl AsyncRead for DecryptingReader {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Self { socket, decryptor, plain, taken } = self.get_mut();
        while *taken == plain.len() {
            let mut room = [std::mem::MaybeUninit::uninit(); READ_BYTES];
            let mut arrived = ReadBuf::uninit(&mut room);
            ready!(Pin::new(&mut *socket).poll_read(cx, &mut arrived))?;
            if arrived.filled().is_empty() {
                return Poll::Ready(Ok(()));
            }
            plain.clear();
            *taken = 0;
            decryptor.decrypt(arrived.filled(), plain)?;
        }
        let count = out.remaining().min(plain.len() - *taken);
        out.put_slice(&plain[*taken..][..count]);
        *taken += count;
        Poll::Ready(Ok(()))
    }
}

/// The last record is sent only when this is flushed.
pub(super) struct EncryptingWriter {
    socket: OwnedWriteHalf,
    encryptor: Encryptor,
    /// The record that is being written, and how much of it has been.
    record: Vec<u8>,
    written: usize,
}

impl AsyncWrite for EncryptingWriter {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, plain: &[u8]) -> Poll<io::Result<usize>> {
        ready!(self.as_mut().poll_flush(cx))?;
        let (Self { encryptor, record, written, .. }, count) =
            (self.get_mut(), plain.len().min(RECORD_BYTES));
        record.clear();
        *written = 0;
        encryptor.encrypt(&plain[..count], record);
        Poll::Ready(Ok(count))
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        let Self { socket, record, written, .. } = self.get_mut();
        while *written < record.len() {
            *written += ready!(Pin::new(&mut *socket).poll_write(cx, &record[*written..]))?;
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.as_mut().poll_flush(cx))?;
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
