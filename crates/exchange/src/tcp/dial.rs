//! Connections that this rank makes, and the kernel's watch over a peer's host.

use std::io::{self, ErrorKind, Write};
use std::net::SocketAddr;
use std::time::Duration;

use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use ranvier_crypto::{Call, Session, Welcome};
use ranvier_plan::Rank;
use socket2::{SockRef, TcpKeepalive};

use super::handshake::{Challenge, Credentials, PartialMessage};

/// A connection to a peer's port that has not been answered yet.
///
/// It holds next to no data, so the kernel gives up on it only if the peer's host is out of reach. A peer that
/// is merely busy leaves it in its backlog, for as long as it likes.
pub struct Dial {
    pub stream: TcpStream,
    challenge: PartialMessage<{ size_of::<Challenge>() }>,
    has_challenge: bool,
    /// From the hello until the welcome is whole.
    call: Option<Call>,
    welcome: PartialMessage<{ size_of::<Welcome>() }>,
}

/// How far a handshake has come.
pub enum Handshake {
    Open,
    Done(Session),
    /// The peer lives, but is not ready for this rank, or was only probed.
    PutOff,
}

impl Dial {
    pub fn start(
        address: SocketAddr,
        timeout: Duration,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Self> {
        let mut stream = TcpStream::connect(address)?;
        tune(&stream, timeout, Some(timeout))?;
        registry.register(&mut stream, token, Interest::READABLE)?;
        let (challenge, welcome) = (PartialMessage::new(), PartialMessage::new());
        Ok(Self { stream, challenge, has_challenge: false, call: None, welcome })
    }

    /// For a probe, which is done once the peer has accepted the connection.
    pub fn hear_answer(&mut self) -> io::Result<Handshake> {
        Ok(self.challenge.read(&mut self.stream)?.map_or(Handshake::Open, |_| Handshake::PutOff))
    }

    /// Whether the handshake has got past its first message.
    pub fn has_challenge(&self) -> bool {
        self.has_challenge
    }

    /// Takes the handshake as far as it will go.
    pub fn shake_hands(&mut self, peer: Rank, credentials: &Credentials) -> io::Result<Handshake> {
        let Some(challenge) = self.challenge.read(&mut self.stream)? else { return Ok(Handshake::Open) };
        if credentials.is_put_off_by(&challenge) {
            return Ok(Handshake::PutOff);
        }
        if !self.has_challenge {
            let (call, hello) = credentials.call(peer, &challenge)?;
            (self.has_challenge, self.call) = (true, Some(call));
            self.stream.write_all(&hello)?;
        }
        let Some(welcome) = self.welcome.read(&mut self.stream)? else { return Ok(Handshake::Open) };
        self.call.take().and_then(|call| call.finish(&welcome)).map(Handshake::Done).ok_or_else(|| {
            io::Error::new(ErrorKind::InvalidData, "the process on its port does not belong to this run")
        })
    }
}

/// Has the kernel give up when the peer's host does not answer for `idle_limit` while there is nothing to send,
/// or when bytes stay unacknowledged for `sending_limit`.
pub fn tune(stream: &TcpStream, idle_limit: Duration, sending_limit: Option<Duration>) -> io::Result<()> {
    // Keepalive counts in whole seconds.
    let limit_s = idle_limit.as_secs().clamp(1, 30_000) as u32;
    let interval_s = limit_s.div_ceil(16);
    let keepalive = TcpKeepalive::new()
        .with_time(Duration::from_secs(limit_s.div_ceil(4).into()))
        .with_interval(Duration::from_secs(interval_s.into()))
        .with_retries(limit_s.div_ceil(interval_s));
    let socket = SockRef::from(stream);
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_keepalive(&keepalive)?;
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(sending_limit)?;
    Ok(())
}
