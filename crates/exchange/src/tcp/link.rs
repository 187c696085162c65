//! All that concerns one peer: reaching it, talking to it, and deciding that it is lost.
//!
//! The higher rank calls the lower. The stream that results has no limit on unacknowledged bytes, because Linux
//! would also hold it against a peer that is too busy to read. Instead, either end *probes* a peer that has
//! gone quiet, with a call that says nothing and only shows whether the peer's port can be reached.

use std::io::{self, ErrorKind, Write};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use mio::net::TcpStream;
use mio::{Interest, Registry};
use ranvier_plan::Rank;

use super::call::{Call, tune};
use super::framing::{Inbox, Kind, Outbox};
use super::handshake::{Credentials, Proof};
use super::round_trips::RoundTrips;
use super::{Peer, Slot};

/// A peer in another epoch hangs up. It is called again after this long, doubled each time up to the longest.
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);

/// What all links of an epoch share.
pub struct Context<'a> {
    pub credentials: &'a Credentials,
    pub registry: &'a Registry,
    pub timeout: Duration,
    pub now: Instant,
}

pub struct Link {
    pub peer: Rank,
    address: SocketAddr,
    /// Its place among the links.
    index: usize,
    state: State,
    outbox: Outbox,
    /// Only a link to another machine is timed.
    round_trips: Option<RoundTrips>,
    call: Option<Call>,
    next_call: Instant,
    pause: Duration,
    /// When the first of the calls began that have not reached the peer's host.
    calling_since: Option<Instant>,
}

enum State {
    Calling,
    Awaiting,
    Open(TcpStream, Inbox),
    Lost,
}

impl Link {
    pub fn new(peer: &Peer, index: usize, context: &Context) -> Self {
        let &Peer { rank: peer, address, is_local } = peer;
        let calls = peer < context.credentials.me;
        Self {
            peer,
            address,
            index,
            state: if calls { State::Calling } else { State::Awaiting },
            outbox: Outbox::default(),
            round_trips: (!is_local).then(RoundTrips::default),
            call: None,
            next_call: if calls { context.now } else { next_probe(context) },
            pause: FIRST_PAUSE,
            calling_since: None,
        }
    }

    pub fn is_awaited(&self) -> bool {
        matches!(self.state, State::Awaiting)
    }

    /// Whether its calls are only probes.
    pub fn probes(&self) -> bool {
        !matches!(self.state, State::Calling)
    }

    pub fn is_probing(&self) -> bool {
        self.probes() && self.call.is_some()
    }

    /// When it wants to [`dial`](Self::dial).
    pub fn next_call(&self) -> Option<Instant> {
        (self.call.is_none() && !matches!(self.state, State::Lost)).then_some(self.next_call)
    }

    pub fn dial(&mut self, context: &Context) -> io::Result<()> {
        self.calling_since.get_or_insert(context.now);
        match Call::dial(self.address, context.timeout, context.registry, Slot::Call(self.index).into()) {
            Ok(call) => self.call = Some(call),
            Err(error) => self.call_failed(error, context)?,
        }
        Ok(())
    }

    pub fn call_ready(&mut self, context: &Context) -> io::Result<()> {
        let probes = self.probes();
        let Some(mut call) = self.call.take() else { return Ok(()) };
        match if probes { call.is_answered() } else { call.shake_hands(self.peer, context.credentials) } {
            Ok(false) => self.call = Some(call),
            Ok(true) if probes => self.shows_life(context),
            Ok(true) => self.open(call.stream, context)?,
            Err(error) => self.call_failed(error, context)?,
        }
        Ok(())
    }

    /// The peer has called and proved itself.
    pub fn answer(&mut self, mut stream: TcpStream, welcome: &Proof, context: &Context) -> io::Result<()> {
        stream.write_all(welcome)?;
        self.open(stream, context)
    }

    pub fn send(&mut self, frame: &[u8]) -> io::Result<()> {
        if !matches!(self.state, State::Lost) {
            self.outbox.push(Kind::Frame, frame);
            self.ping_if_due();
        }
        self.flush()
    }

    pub fn stream_ready(
        &mut self,
        event: &mio::event::Event,
        scratch: &mut [u8],
        each: &mut dyn FnMut(Rank, &[u8]),
        context: &Context,
    ) -> io::Result<()> {
        let State::Open(stream, inbox) = &mut self.state else { return Ok(()) };
        let closing = event.is_read_closed() || event.is_error();
        if event.is_readable() || closing {
            let mut has_frames = false;
            inbox.drain(stream, closing, scratch, &mut |kind, body| match kind {
                Kind::Frame => {
                    has_frames = true;
                    each(self.peer, body);
                }
                Kind::Ping => self.outbox.push_pong(),
                Kind::Pong => {
                    self.round_trips.iter_mut().for_each(|trips| trips.receive_pong(Instant::now()))
                }
            })?;
            if has_frames {
                self.ping_if_due();
            }
            self.shows_life(context);
        }
        self.flush()
    }

    pub fn take_round_trip(&mut self, now: Instant) -> Option<Duration> {
        self.round_trips.as_mut()?.take_median(now)
    }

    pub fn close(&mut self) {
        self.round_trips = None;
        (self.state, self.call, self.outbox) = (State::Lost, None, Outbox::default());
    }

    fn open(&mut self, mut stream: TcpStream, context: &Context) -> io::Result<()> {
        tune(&stream, context.timeout, None)?;
        let interest = Interest::READABLE | Interest::WRITABLE;
        // Registering anew also reports the frames that came on the heels of the handshake.
        context.registry.reregister(&mut stream, Slot::Stream(self.index).into(), interest)?;
        self.state = State::Open(stream, Inbox::default());
        self.shows_life(context);
        self.flush()
    }

    /// Not before the link is open, or the time that the peer takes to build would count as a round trip.
    fn ping_if_due(&mut self) {
        let is_open = matches!(self.state, State::Open(..));
        if is_open && self.round_trips.as_mut().is_some_and(|trips| trips.start_ping(Instant::now())) {
            self.outbox.push(Kind::Ping, &[]);
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        match &mut self.state {
            State::Open(stream, _) => self.outbox.flush(stream),
            _ => Ok(()),
        }
    }

    fn shows_life(&mut self, context: &Context) {
        (self.call, self.calling_since) = (None, None);
        self.next_call = next_probe(context);
    }

    fn call_failed(&mut self, error: io::Error, context: &Context) -> io::Result<()> {
        use ErrorKind::*;
        match error.kind() {
            // A rank listens before its address is known, and for as long as it lives.
            ConnectionRefused | InvalidData | TimedOut => return Err(error),
            // It hung up: it is in another epoch, or its lobby was full, or it awaits nobody.
            UnexpectedEof | ConnectionReset | ConnectionAborted | BrokenPipe => {
                self.shows_life(context);
                if self.probes() {
                    return Ok(());
                }
            }
            // No route, say, which is known at once but may pass.
            _ if self.calling_since.is_some_and(|since| context.now - since >= context.timeout) => {
                return Err(error);
            }
            _ => {}
        }
        self.next_call = context.now + self.pause;
        self.pause = (self.pause * 2).min(LONGEST_PAUSE);
        Ok(())
    }
}

/// When a peer that was heard just now will count as quiet.
fn next_probe(context: &Context) -> Instant {
    context.now + context.timeout / 4
}
