//! The transport that needs nothing installed, and outlives the loss of a machine.
//!
//! It runs on the caller's thread and only while it is called. Whether a peer can be reached is for the two
//! kernels to find out, so a rank that builds or computes for minutes is never taken for lost.

mod call;
mod framing;
mod handshake;
mod link;
mod listener;
mod lobby;
mod round_trips;
mod slot;

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use bytes::Bytes;
use mio::Events;
use ranvier_plan::Rank;

use self::handshake::Credentials;
use self::link::{Context, Link};
pub use self::listener::{Listener, Waker};
use self::lobby::Lobby;
use self::slot::Slot;
use crate::{LinkError, Transport};

/// Peers are read between handfuls of new connections, so that a flood of those starves nobody.
const ACCEPTS_AT_ONCE: usize = 16;
/// Bounds the descriptors that a rank spends on quiet peers.
const PROBES_AT_ONCE: usize = 64;
/// The links are looked over at least this often.
const TICK: Duration = Duration::from_millis(100);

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

/// One rank's connections for one epoch. Dropping it closes them, which its peers see as a lost link.
pub struct Tcp<'a> {
    listener: &'a mut Listener,
    credentials: Credentials,
    timeout: Duration,
    spin: Duration,
    /// Ascending by peer.
    links: Vec<Link>,
    lobby: Lobby,
    /// Whether connections may be waiting to be accepted.
    backlog: bool,
    next_tick: Instant,
    events: Events,
    scratch: Box<[u8]>,
    unreported: VecDeque<LinkError>,
}

impl<'a> Tcp<'a> {
    /// Begins to link rank `me` with `peers`, each of which must list it in turn. Frames can be sent at once:
    /// they wait for the handshake, which goes on inside [`receive`](Transport::receive).
    ///
    /// A peer is lost when its port refuses, its connection ends, or its host is out of reach for `timeout`.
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
        let context = Context { credentials: &credentials, registry: listener.poll.registry(), timeout, now };
        let mut peers = peers.to_vec();
        peers.sort_unstable_by_key(|peer| peer.rank);
        Self {
            links: peers.iter().zip(0..).map(|(peer, index)| Link::new(peer, index, &context)).collect(),
            listener,
            credentials,
            timeout,
            spin,
            lobby: Lobby::default(),
            backlog: true,
            next_tick: now,
            events: Events::with_capacity(256),
            scratch: vec![0; 1 << 16].into(),
            unreported: VecDeque::new(),
        }
    }

    /// Makes the calls that are due.
    fn tick(&mut self, now: Instant) {
        let registry = self.listener.poll.registry();
        let context = Context { credentials: &self.credentials, registry, timeout: self.timeout, now };
        let mut probes = self.links.iter().filter(|link| link.is_probing()).count();
        self.next_tick = now + TICK;
        for link in &mut self.links {
            if link.next_call().is_some_and(|due| due <= now) && (!link.probes() || probes < PROBES_AT_ONCE) {
                probes += usize::from(link.probes());
                let outcome = link.dial(&context);
                self.unreported.extend(settle(link, outcome).err());
            }
        }
    }

    fn accept(&mut self) {
        let awaited = self.links.iter().filter(|link| link.is_awaited()).count();
        for _ in 0..ACCEPTS_AT_ONCE {
            match self.listener.socket.accept() {
                // Only a probe or a stranger calls now. Hanging up answers both.
                Ok(_) if awaited == 0 => {}
                // If this fails it hangs up too, and a true peer calls again.
                Ok((stream, from)) => {
                    _ = self.lobby.admit(stream, from.ip(), awaited, self.listener.poll.registry());
                }
                Err(error) => {
                    if error.kind() != ErrorKind::WouldBlock {
                        // Most likely out of descriptors. The next tick tries again.
                        self.lobby.evict();
                    }
                    self.backlog = false;
                    return;
                }
            }
        }
    }

    /// Serves the sockets that are ready, and says whether another thread asked for attention.
    fn serve(&mut self, now: Instant, each: &mut dyn FnMut(Rank, &[u8])) -> bool {
        let registry = self.listener.poll.registry();
        let context = Context { credentials: &self.credentials, registry, timeout: self.timeout, now };
        let mut woken = false;
        for event in &self.events {
            let (index, outcome) = match event.token().into() {
                Slot::Stream(index) => {
                    (index, self.links[index].stream_ready(event, &mut self.scratch, each, &context))
                }
                Slot::Call(index) => {
                    let outcome = self.links[index].call_ready(&context);
                    self.next_tick =
                        self.next_tick.min(self.links[index].next_call().unwrap_or(self.next_tick));
                    (index, outcome)
                }
                Slot::Visitor(arrival) => {
                    let Some((peer, welcome, stream)) = self.lobby.listen(arrival, &self.credentials) else {
                        continue;
                    };
                    let Some(index) = self.index_of(peer).filter(|&index| self.links[index].is_awaited())
                    else {
                        continue;
                    };
                    let outcome = self.links[index].answer(stream, &welcome, &context);
                    if !self.links.iter().any(Link::is_awaited) {
                        self.lobby.clear();
                    }
                    (index, outcome)
                }
                Slot::Listener => {
                    self.backlog = true;
                    continue;
                }
                Slot::Waker => {
                    woken = true;
                    continue;
                }
            };
            self.unreported.extend(settle(&mut self.links[index], outcome).err());
        }
        woken
    }

    fn index_of(&self, peer: Rank) -> Option<usize> {
        self.links.binary_search_by_key(&peer, |link| link.peer).ok()
    }
}

impl Transport for Tcp<'_> {
    fn send(&mut self, to: Rank, frame: Bytes) -> Result<(), LinkError> {
        let unknown = || LinkError { peer: to, cause: io::Error::new(ErrorKind::NotFound, "it is no peer") };
        let index = self.index_of(to).ok_or_else(unknown)?;
        let outcome = self.links[index].send(&frame);
        settle(&mut self.links[index], outcome)
    }

    fn receive(&mut self, wait: Duration, each: &mut dyn FnMut(Rank, &[u8])) -> Result<(), LinkError> {
        let began = Instant::now();
        let mut now = began;
        loop {
            if now >= self.next_tick {
                self.tick(now);
                self.backlog = true;
            }
            if self.backlog {
                self.accept();
            }
            let busy = self.backlog || !self.unreported.is_empty() || now - began < self.spin;
            let sleep = if busy { Duration::ZERO } else { wait.saturating_sub(now - began) };
            if let Err(error) =
                self.listener.poll.poll(&mut self.events, Some(sleep.min(self.next_tick - now)))
            {
                assert_eq!(error.kind(), ErrorKind::Interrupted, "the poller is broken: {error}");
            }
            now = Instant::now();
            let mut heard = false;
            let woken = self.serve(now, &mut |peer, frame| {
                heard = true;
                each(peer, frame);
            });
            if let Some(error) = self.unreported.pop_front() {
                return Err(error);
            }
            if heard || woken || now - began >= wait {
                return Ok(());
            }
        }
    }

    fn take_round_trips(&mut self) -> Vec<(Rank, Duration)> {
        let now = Instant::now();
        self.links.iter_mut().filter_map(|link| Some((link.peer, link.take_round_trip(now)?))).collect()
    }
}

/// Closes a link that has failed.
fn settle(link: &mut Link, outcome: io::Result<()>) -> Result<(), LinkError> {
    outcome.map_err(|cause| {
        link.close();
        LinkError { peer: link.peer, cause }
    })
}
