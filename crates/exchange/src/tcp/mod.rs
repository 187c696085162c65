//! The transport that needs nothing installed, and outlives the loss of a machine.
//!
//! It runs on the caller's thread and only while it is called. Whether a peer can be reached is for the two
//! kernels to find out, so a rank that builds or computes for minutes is never taken for lost.
//! All that goes over a connection is encrypted and authenticated. Between the ranks of one machine,
//! most frames bypass the connection through shared memory.

mod dial;
mod doorkeeper;
mod framing;
mod handshake;
mod link;
mod listener;
mod pending;
mod pollable;
mod retransmission;
mod round_trips;
mod socket_state;

use std::cell::Cell;
use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use bytes::Bytes;
use mio::Events;
use ranvier_plan::Rank;

use self::dial::tune;
pub use self::doorkeeper::Doorkeeper;
pub use self::handshake::Challenge;
use self::handshake::{Credentials, put_off};
pub use self::link::Peer;
use self::link::{LinkContext, ReadBuffers, TcpLink};
pub use self::listener::{Listener, Waker};
use self::pending::PendingHandshakes;
use self::pollable::Pollable;
use crate::shared_memory::{Flushed, Rings, SharedSegment, Sleep};
use crate::spinner::Spinner;
use crate::{LinkError, Transport};

/// Peers are read between handfuls of new connections, so that a flood of those starves nobody.
const ACCEPTS_AT_ONCE: usize = 16;
/// Bounds the descriptors that a rank spends on quiet peers.
const PROBES_AT_ONCE: usize = 64;
/// The links are looked over at least this often.
const TICK: Duration = Duration::from_millis(100);
/// While all frames come through shared memory, the sockets are only looked at this often, for a peer's death.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// One rank's connections for one epoch. Dropping it closes them, which its peers see as a lost link.
pub struct Tcp<'a> {
    listener: &'a mut Listener,
    credentials: Credentials,
    timeout: Duration,
    spinner: Spinner,
    /// Ascending by peer.
    links: Vec<TcpLink>,
    /// The indices of those that have rings in `segment`.
    shared_links: Vec<usize>,
    segment: Option<SharedSegment>,
    /// Whether the last look at the rings found a link whose socket has to be watched.
    needs_sockets: bool,
    /// The indices of the links that are being sent to.
    written: Vec<usize>,
    pending: PendingHandshakes,
    /// Whether connections may be waiting to be accepted.
    backlog: bool,
    next_tick: Instant,
    /// When to look next for streams whose packets do not get through.
    next_inspection: Instant,
    next_poll: Instant,
    events: Events,
    scratch: ReadBuffers,
    unreported: VecDeque<LinkError>,
}

impl<'a> Tcp<'a> {
    /// Begins to link rank `me` with `peers`, each of which must list it in turn. Frames can be sent at once:
    /// they wait for the handshake, which goes on inside [`receive`](Transport::receive).
    ///
    /// A peer is lost when its port refuses, its connection ends, or for `timeout` its host is out of reach or its
    /// packets do not get through.
    /// A wait looks for frames for `spin` before it sleeps, which pays if no other process wants this core.
    pub fn connect(
        listener: &'a mut Listener,
        me: Rank,
        epoch: u64,
        secret: [u8; 32],
        peers: &[Peer],
        timeout: Duration,
        spin: Duration,
    ) -> Self {
        let credentials = Credentials::new(me, epoch, &secret);
        let now = Instant::now();
        let context =
            LinkContext { credentials: &credentials, registry: listener.poll.registry(), timeout, now };
        let mut peers = peers.to_vec();
        peers.sort_unstable_by_key(|peer| peer.rank);
        let local = peers.iter().filter(|peer| peer.is_local).count();
        let segment =
            listener.shares_memory.then(|| SharedSegment::if_possible(local, peers.len())).flatten();
        segment.iter().for_each(|segment| listener.waker.watch(&segment.sleep_flag));
        let (mut links, mut shared_links) = (Vec::new(), Vec::new());
        for (index, peer) in peers.iter().enumerate() {
            let segment = segment.as_ref().filter(|_| peer.is_local);
            let rings = segment.and_then(|segment| Rings::new(segment, shared_links.len()));
            shared_links.extend(rings.is_some().then_some(index));
            links.push(TcpLink::new(peer, index, rings, &context));
        }
        Self {
            links,
            shared_links,
            segment,
            needs_sockets: true,
            written: Vec::new(),
            listener,
            credentials,
            timeout,
            spinner: Spinner::new(spin),
            pending: PendingHandshakes::default(),
            backlog: true,
            next_tick: now,
            next_inspection: now,
            next_poll: now,
            events: Events::with_capacity(256),
            scratch: ReadBuffers::default(),
            unreported: VecDeque::new(),
        }
    }

    /// Dials the peers that are due, to connect to them or to probe them, and gives up streams that are stuck.
    fn tick(&mut self, now: Instant) {
        let registry = self.listener.poll.registry();
        let context = LinkContext { credentials: &self.credentials, registry, timeout: self.timeout, now };
        let mut probes = self.links.iter().filter(|link| link.is_probing()).count();
        self.next_tick = now + TICK;
        if now >= self.next_inspection {
            self.next_inspection = now + self.timeout / 8;
            for link in &mut self.links {
                let outcome = link.inspect(self.timeout);
                self.unreported.extend(close_on_error(link, outcome).err());
            }
        }
        for link in &mut self.links {
            if link.next_call().is_some_and(|due| due <= now) && (!link.probes() || probes < PROBES_AT_ONCE) {
                probes += usize::from(link.probes());
                let outcome = link.dial(&context);
                self.unreported.extend(close_on_error(link, outcome).err());
            }
        }
    }

    fn accept(&mut self) {
        let awaited = self.links.iter().filter(|link| link.is_awaited()).count();
        for _ in 0..ACCEPTS_AT_ONCE {
            match self.listener.socket.accept() {
                // All peers are connected, so this is a probe or a process of no concern. Or it is a peer in its next epoch.
                Ok((stream, _)) if awaited == 0 => put_off(stream),
                // If this fails the connection is closed too, and a real peer dials again.
                Ok((stream, from)) => {
                    _ = tune(&stream, self.timeout, Some(self.timeout)).and_then(|()| {
                        let registry = self.listener.poll.registry();
                        self.pending.admit(stream, from.ip(), awaited, &self.credentials, registry)
                    });
                }
                Err(error) => {
                    if error.kind() != ErrorKind::WouldBlock {
                        // Most likely out of descriptors. The next tick tries again.
                        self.pending.evict();
                    }
                    self.backlog = false;
                    return;
                }
            }
        }
    }

    /// Hands over the frames in shared memory.
    fn read_rings(&mut self, now: Instant, each: &mut dyn FnMut(Rank, &[u8])) {
        let registry = self.listener.poll.registry();
        let context = LinkContext { credentials: &self.credentials, registry, timeout: self.timeout, now };
        self.needs_sockets = self.segment.is_none() || self.shared_links.len() < self.links.len();
        // Counting has no branch, so the cache lines that peers have written are all fetched at once.
        if self.shared_links.iter().filter(|&&index| !self.links[index].is_idle()).count() == 0 {
            return;
        }
        for &index in &self.shared_links {
            let link = &mut self.links[index];
            if link.is_idle() {
                continue;
            }
            match link.read_ring(&mut self.scratch, each, &context) {
                Ok(needs_socket) => self.needs_sockets |= needs_socket,
                Err(cause) => self.unreported.extend(close_on_error(link, Err(cause)).err()),
            }
        }
    }

    /// Sleeps for at most so long, unless there `is_news` once the peers know that they have to wake this rank.
    fn sleep(
        &mut self,
        now: Instant,
        longest: Duration,
        each: &mut dyn FnMut(Rank, &[u8]),
        is_news: impl Fn(&Self) -> bool,
    ) {
        let sleep = if self.needs_sockets { Sleep::InPoller } else { Sleep::OnFutex };
        self.segment.iter().for_each(|segment| segment.sleep_flag.raise(sleep));
        self.read_rings(now, each);
        if !is_news(self) {
            self.spinner.run_out(now);
            match (sleep, &self.segment) {
                (Sleep::OnFutex, Some(_)) if self.needs_sockets => {}
                (Sleep::OnFutex, Some(segment)) => segment.sleep_flag.sleep(longest.min(POLL_INTERVAL)),
                _ => self.poll(longest),
            }
        }
        self.segment.iter().for_each(|segment| segment.sleep_flag.lower());
    }

    /// Finds the sockets that are ready.
    fn poll(&mut self, sleep: Duration) {
        if let Err(error) = self.listener.poll.poll(&mut self.events, Some(sleep)) {
            assert_eq!(error.kind(), ErrorKind::Interrupted, "the poller is broken: {error}");
        }
    }

    /// Serves the sockets that were found ready.
    fn serve(&mut self, now: Instant, each: &mut dyn FnMut(Rank, &[u8])) {
        let registry = self.listener.poll.registry();
        let context = LinkContext { credentials: &self.credentials, registry, timeout: self.timeout, now };
        for event in &self.events {
            let (index, outcome) = match event.token().into() {
                Pollable::Stream(index) => {
                    (index, self.links[index].stream_ready(event, &mut self.scratch, each, &context))
                }
                Pollable::Dial(index) => {
                    let outcome = self.links[index].call_ready(&context);
                    self.next_tick =
                        self.next_tick.min(self.links[index].next_call().unwrap_or(self.next_tick));
                    (index, outcome)
                }
                Pollable::Pending(arrival) => {
                    let Some((peer, answer, stream)) = self.pending.listen(arrival, &self.credentials) else {
                        continue;
                    };
                    let Some(index) = self.index_of(peer).filter(|&index| self.links[index].is_awaited())
                    else {
                        continue;
                    };
                    let outcome = self.links[index].answer(stream, answer, &context);
                    if !self.links.iter().any(TcpLink::is_awaited) {
                        self.pending.clear();
                    }
                    (index, outcome)
                }
                Pollable::Listener => {
                    self.backlog = true;
                    continue;
                }
                Pollable::Waker => continue,
            };
            self.unreported.extend(close_on_error(&mut self.links[index], outcome).err());
        }
        self.events.clear();
    }

    fn index_of(&self, peer: Rank) -> Option<usize> {
        self.links.binary_search_by_key(&peer, |link| link.peer).ok()
    }
}

impl Transport for Tcp<'_> {
    fn send(&mut self, to: Rank, frame: Bytes) -> Result<(), LinkError> {
        self.send_all(&[(to, frame)])
    }

    /// Fills all rings before it looks who sleeps. Looking has to wait until the writes have reached the other
    /// cores, and this way they all travel at once.
    fn send_all(&mut self, frames: &[(Rank, Bytes)]) -> Result<(), LinkError> {
        let outcome = frames.iter().try_for_each(|(to, frame)| {
            let index = self.index_of(*to).ok_or_else(|| LinkError::no_peer(*to))?;
            self.written.push(index);
            let outcome = self.links[index].send(frame);
            close_on_error(&mut self.links[index], outcome)
        });
        let flushed = Flushed::wait();
        for index in self.written.drain(..) {
            let outcome = self.links[index].wake_if_asleep(&flushed);
            self.unreported.extend(close_on_error(&mut self.links[index], outcome).err());
        }
        outcome
    }

    fn receive(&mut self, wait: Duration, each: &mut dyn FnMut(Rank, &[u8])) -> Result<(), LinkError> {
        let has_frames = Cell::new(false);
        let each = &mut |peer, frame: &[u8]| {
            has_frames.set(true);
            each(peer, frame);
        };
        let began = Instant::now();
        let mut now = began;
        let is_news =
            |tcp: &Self| has_frames.get() || !tcp.unreported.is_empty() || tcp.listener.waker.is_woken();
        loop {
            if now >= self.next_tick {
                self.tick(now);
                self.backlog = true;
            }
            if self.backlog {
                self.accept();
            }
            let waited = now - began;
            let may_sleep = (self.spinner.limit..wait).contains(&waited) && !self.backlog;
            if may_sleep {
                self.sleep(now, (wait - waited).min(self.next_tick - now), each, is_news);
                now = Instant::now();
            }
            self.read_rings(now, each);
            if self.events.is_empty() && (self.needs_sockets || now >= self.next_poll) {
                self.next_poll = now + POLL_INTERVAL;
                self.poll(Duration::ZERO);
            }
            if !self.events.is_empty() {
                self.serve(now, each);
                self.read_rings(now, each);
            }
            if let Some(error) = self.unreported.pop_front() {
                return Err(error);
            }
            if self.listener.waker.take() || has_frames.get() || now - began >= wait {
                return Ok(());
            }
            self.spinner.pause(now);
            now = Instant::now();
        }
    }

    fn unsent_bytes(&self) -> usize {
        self.links.iter().map(TcpLink::unsent_bytes).sum()
    }

    fn take_round_trips(&mut self) -> Vec<(Rank, Duration)> {
        let now = Instant::now();
        self.links.iter_mut().filter_map(|link| Some((link.peer, link.take_round_trip(now)?))).collect()
    }
}

/// Closes a link that has failed.
fn close_on_error(link: &mut TcpLink, outcome: io::Result<()>) -> Result<(), LinkError> {
    outcome.map_err(|cause| {
        link.close();
        LinkError { peer: link.peer, cause }
    })
}
