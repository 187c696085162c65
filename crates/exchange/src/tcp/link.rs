//! All that concerns one peer: reaching it, talking to it, and deciding that it is lost.
//!
//! The higher rank calls the lower. The stream that results has no limit on unacknowledged bytes, because Linux
//! would also hold it against a peer that is too busy to read. Instead, either end *probes* a peer that has
//! gone quiet, with a call that says nothing and only shows whether the peer's port can be reached. And the kernel
//! is asked whether it keeps sending the same packet in vain, since a probe passes where a stream may not.

use std::io::{self, ErrorKind, Write};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use mio::net::TcpStream;
use mio::{Interest, Registry};
use ranvier_crypto::{Answer, Encryptor, Session};
use ranvier_plan::Rank;

use super::dial::{Dial, Handshake, tune};
use super::framing::{MessageKind, ReceiveBuffer, Scratch, SendBuffer};
use super::handshake::Credentials;
use super::round_trips::RoundTripTimer;
use super::{Pollable, retransmission, socket_state};
use crate::shared_memory::{Flushed, LARGEST_RING_BYTES, Rings, Sleep};

/// A peer that is not ready is called again after this long, doubled each time up to the longest.
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);

/// A peer that is not ready says so. It breaks a handshake off only now and then, when it is crowded or leaves an epoch.
/// So many hang-ups in a row, over more than a timeout, come from something on the way.
const MOST_HANG_UPS: u32 = 16;

/// A rank to link with.
#[derive(Clone, Copy, Debug)]
pub struct Peer {
    /// Its rank in this epoch.
    pub rank: Rank,
    /// Where it listens.
    pub address: SocketAddr,
    /// Whether it is on the same machine.
    pub is_local: bool,
}

/// What all links of an epoch share.
pub struct LinkContext<'a> {
    pub credentials: &'a Credentials,
    pub registry: &'a Registry,
    pub timeout: Duration,
    pub now: Instant,
}

/// Where messages are read to.
pub struct ReadBuffers {
    socket: Scratch,
    ring: Box<[u8]>,
}

impl Default for ReadBuffers {
    fn default() -> Self {
        Self { socket: Scratch::new(1 << 16), ring: vec![0; LARGEST_RING_BYTES].into() }
    }
}

pub struct TcpLink {
    pub peer: Rank,
    address: SocketAddr,
    /// Its place among the links.
    index: usize,
    state: LinkState,
    unsent: SendBuffer,
    /// Only a link within a machine has them.
    rings: Option<Rings>,
    /// Only a link to another machine is timed.
    round_trips: Option<RoundTripTimer>,
    call: Option<Dial>,
    next_call: Instant,
    pause: Duration,
    /// When the first of the calls began that have not reached the peer's host.
    calling_since: Option<Instant>,
    /// How many handshakes in a row have been broken off, and when the first was.
    hang_ups: Option<(u32, Instant)>,
}

enum LinkState {
    Calling,
    Awaiting,
    Open(TcpStream, Encryptor, ReceiveBuffer),
    Lost,
}

impl TcpLink {
    pub fn new(peer: &Peer, index: usize, rings: Option<Rings>, context: &LinkContext) -> Self {
        let &Peer { rank: peer, address, is_local } = peer;
        let calls = peer < context.credentials.me;
        Self {
            peer,
            address,
            index,
            state: if calls { LinkState::Calling } else { LinkState::Awaiting },
            unsent: SendBuffer::default(),
            rings,
            round_trips: (!is_local).then(RoundTripTimer::default),
            call: None,
            next_call: if calls { context.now } else { next_probe(context) },
            pause: FIRST_PAUSE,
            calling_since: None,
            hang_ups: None,
        }
    }

    pub fn is_awaited(&self) -> bool {
        matches!(self.state, LinkState::Awaiting)
    }

    /// Whether its calls are only probes.
    pub fn probes(&self) -> bool {
        !matches!(self.state, LinkState::Calling)
    }

    pub fn is_probing(&self) -> bool {
        self.probes() && self.call.is_some()
    }

    /// When it wants to [`dial`](Self::dial).
    pub fn next_call(&self) -> Option<Instant> {
        (self.call.is_none() && !matches!(self.state, LinkState::Lost)).then_some(self.next_call)
    }

    pub fn dial(&mut self, context: &LinkContext) -> io::Result<()> {
        self.calling_since.get_or_insert(context.now);
        match Dial::start(self.address, context.timeout, context.registry, Pollable::Dial(self.index).into())
        {
            Ok(call) => self.call = Some(call),
            Err(error) => self.call_failed(error, false, context)?,
        }
        Ok(())
    }

    pub fn call_ready(&mut self, context: &LinkContext) -> io::Result<()> {
        let probes = self.probes();
        let Some(mut call) = self.call.take() else { return Ok(()) };
        match if probes { call.hear_answer() } else { call.shake_hands(self.peer, context.credentials) } {
            Ok(Handshake::Open) => self.call = Some(call),
            Ok(_) if probes => self.shows_life(context),
            Ok(Handshake::Done(session)) => self.open(call.stream, session, context)?,
            Ok(Handshake::PutOff) => {
                (self.calling_since, self.hang_ups) = (None, None);
                self.call_again(context);
            }
            Err(error) => self.call_failed(error, call.has_challenge(), context)?,
        }
        Ok(())
    }

    /// The peer has called and proved itself.
    pub fn answer(&mut self, mut stream: TcpStream, answer: Answer, context: &LinkContext) -> io::Result<()> {
        let (welcome, session) = answer.accept()?;
        stream.write_all(&welcome)?;
        self.open(stream, session, context)
    }

    /// [`wake_if_asleep`](Self::wake_if_asleep) must follow.
    pub fn send(&mut self, frame: &[u8]) -> io::Result<()> {
        if matches!(self.state, LinkState::Lost)
            || self.rings.as_mut().is_some_and(|rings| rings.try_send(frame))
        {
            return Ok(());
        }
        self.unsent.push(MessageKind::Frame, frame);
        self.ping_if_due();
        self.flush()
    }

    pub fn unsent_bytes(&self) -> usize {
        self.unsent.len()
    }

    pub fn wake_if_asleep(&mut self, flushed: &Flushed) -> io::Result<()> {
        if self.rings.as_ref().and_then(|rings| rings.wake_peer(flushed)) != Some(Sleep::InPoller) {
            return Ok(());
        }
        self.unsent.push(MessageKind::WakeUp, &[]);
        self.flush()
    }

    /// Whether [`read_ring`](Self::read_ring) would find no frame, and no work for the socket.
    #[inline]
    pub fn is_idle(&self) -> bool {
        self.rings.as_ref().is_some_and(|rings| rings.reader.is_idle())
            & matches!(self.state, LinkState::Open(..))
            & self.unsent.is_empty()
    }

    /// Hands over the frames in shared memory, and says whether there is or may be work on the socket.
    pub fn read_ring(
        &mut self,
        scratch: &mut ReadBuffers,
        each: &mut dyn FnMut(Rank, &[u8]),
        context: &LinkContext,
    ) -> io::Result<bool> {
        let (LinkState::Open(..), Some(rings)) = (&self.state, &mut self.rings) else {
            return Ok(!matches!(self.state, LinkState::Lost));
        };
        let mut has_frames = false;
        let expects_socket = rings.reader.drain(&mut scratch.ring, &mut |frame| {
            has_frames = true;
            each(self.peer, frame);
        })?;
        if has_frames {
            self.shows_life(context);
        }
        Ok(expects_socket || !self.unsent.is_empty())
    }

    pub fn stream_ready(
        &mut self,
        event: &mio::event::Event,
        scratch: &mut ReadBuffers,
        each: &mut dyn FnMut(Rank, &[u8]),
        context: &LinkContext,
    ) -> io::Result<()> {
        let closing = event.is_read_closed() || event.is_error();
        if matches!(self.state, LinkState::Open(..)) && (event.is_readable() || closing) {
            let outcome = self.read_stream(closing, scratch, each);
            // Even if the peer is gone: its last frames may be there.
            self.read_ring(scratch, each, context)?;
            outcome?;
            self.shows_life(context);
        }
        self.flush()
    }

    /// Fails if a stream to another machine has got no packet through for `timeout`. Otherwise it sends any trailer that is due.
    pub fn inspect(&mut self, timeout: Duration) -> io::Result<()> {
        match &self.state {
            LinkState::Open(stream, ..)
                if self.round_trips.is_some() && socket_state::is_stuck(stream, timeout) =>
            {
                Err(io::Error::new(
                    ErrorKind::TimedOut,
                    "its connection loses all packets, or all large ones",
                ))
            }
            LinkState::Open(..) => {
                self.unsent.push_trailer();
                self.flush()
            }
            _ => Ok(()),
        }
    }

    pub fn take_round_trip(&mut self, now: Instant) -> Option<Duration> {
        self.round_trips.as_mut()?.take_quartile(now)
    }

    pub fn close(&mut self) {
        (self.rings, self.round_trips) = (None, None);
        (self.state, self.call, self.unsent) = (LinkState::Lost, None, SendBuffer::default());
    }

    fn open(&mut self, mut stream: TcpStream, session: Session, context: &LinkContext) -> io::Result<()> {
        tune(&stream, context.timeout, None)?;
        let is_remote = self.round_trips.is_some();
        if is_remote {
            retransmission::shorten_timeout(&stream);
        }
        let interest = Interest::READABLE | Interest::WRITABLE;
        // Registering anew also reports the frames that came on the heels of the handshake.
        context.registry.reregister(&mut stream, Pollable::Stream(self.index).into(), interest)?;
        self.state = LinkState::Open(stream, session.encryptor, ReceiveBuffer::new(session.decryptor));
        if let Some(rings) = &self.rings {
            self.unsent.push(MessageKind::Offer, &rings.offer);
        }
        self.shows_life(context);
        self.flush()
    }

    fn read_stream(
        &mut self,
        closing: bool,
        scratch: &mut ReadBuffers,
        each: &mut dyn FnMut(Rank, &[u8]),
    ) -> io::Result<()> {
        let LinkState::Open(stream, _, incoming) = &mut self.state else { return Ok(()) };
        let mut has_frames = false;
        incoming.drain(stream, closing, &mut scratch.socket, &mut |kind, body| {
            has_frames |= kind == MessageKind::Frame;
            match (kind, &mut self.rings, &mut self.round_trips) {
                (MessageKind::Frame, Some(rings), _) => {
                    rings
                        .reader
                        .merge_fallback(body, &mut scratch.ring, &mut |frame| each(self.peer, frame))?;
                }
                (MessageKind::Frame, None, _) => each(self.peer, body),
                (MessageKind::Ping, ..) => self.unsent.push_pong(),
                (MessageKind::Pong, _, Some(round_trips)) => round_trips.receive_pong(Instant::now()),
                (MessageKind::Offer, Some(rings), _) => rings.accept(body),
                (MessageKind::Pong | MessageKind::Offer | MessageKind::WakeUp, ..) => {}
            }
            Ok(())
        })?;
        if has_frames {
            self.ping_if_due();
        }
        Ok(())
    }

    /// Not before the link is open, or the time that the peer takes to build would count as a round trip.
    fn ping_if_due(&mut self) {
        let is_open = matches!(self.state, LinkState::Open(..));
        if is_open && self.round_trips.as_mut().is_some_and(|trips| trips.start_ping(Instant::now())) {
            self.unsent.push(MessageKind::Ping, &[]);
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        match &mut self.state {
            LinkState::Open(stream, encryptor, _) => self.unsent.flush(encryptor, stream),
            _ => Ok(()),
        }
    }

    fn shows_life(&mut self, context: &LinkContext) {
        (self.call, self.calling_since) = (None, None);
        self.next_call = next_probe(context);
    }

    fn call_failed(
        &mut self,
        error: io::Error,
        has_challenge: bool,
        context: &LinkContext,
    ) -> io::Result<()> {
        use ErrorKind::*;
        match error.kind() {
            // A rank listens before its address is known, and for as long as it lives.
            ConnectionRefused | InvalidData | TimedOut => return Err(error),
            // It hung up: it has left its epoch, or it had too many pending handshakes.
            kind @ (UnexpectedEof | ConnectionReset | ConnectionAborted | BrokenPipe)
                if has_challenge || kind == UnexpectedEof =>
            {
                self.shows_life(context);
                if self.probes() {
                    return Ok(());
                }
                let (count, since) = self.hang_ups.unwrap_or((0, context.now));
                self.hang_ups = Some((count + 1, since));
                if count >= MOST_HANG_UPS && context.now - since > context.timeout {
                    return Err(io::Error::new(kind, "every handshake with it is broken off"));
                }
            }
            // No route, say, which is known at once but may pass. Or a reset before the challenge, which shows that the
            // peer's kernel could not get that through.
            _ if self.calling_since.is_some_and(|since| context.now - since >= context.timeout) => {
                return Err(error);
            }
            _ => {}
        }
        self.call_again(context);
        Ok(())
    }

    fn call_again(&mut self, context: &LinkContext) {
        self.next_call = context.now + self.pause;
        self.pause = (self.pause * 2).min(LONGEST_PAUSE);
    }
}

/// When a peer that was heard just now will count as quiet.
fn next_probe(context: &LinkContext) -> Instant {
    context.now + context.timeout / 4
}
