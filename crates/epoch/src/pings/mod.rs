//! Measuring the delays between machines before a run's first plan, with datagrams on the sockets for hints.
//!
//! ```text
//! leader ── Request, every round ──► each machine ── Ping, every 4 ms ──► four peers
//!        ◄── Report of all so far ──              ◄── Pong ─────────────
//! ```
//!
//! A machine has the same load however many there are, and the leader has a few datagrams a second for each. Nobody waits
//! for anybody: the leader ends the measurement by its own clock, and a machine stops pinging when the requests stop. A
//! datagram that is lost, late or repeated can only make the plan worse. See `journal/planning-by-the-tail.md`.

mod measurement;
mod pinger;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use ranvier_plan::{DelayHistogram, Delays};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

pub(crate) use self::measurement::{Measurement, Stakes};
use self::pinger::{LEASE, Pinger};
use crate::{HintKey, HintSocket, Process};

/// No datagram is longer than this, so that none is split on its way.
pub const MOST_DATAGRAM_BYTES: usize = 1200;

/// What was measured, by the ids of the machines. It is empty for a quiet network.
pub(crate) type MeasuredDelays = BTreeMap<u64, Delays>;

/// A machine, and its socket for hints.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Peer {
    pub id: u64,
    pub address: SocketAddr,
}

impl Peer {
    /// `None` if the `process` has no such socket.
    pub fn of(process: &Process) -> Option<Self> {
        Some(Self { id: process.id, address: process.hint_address? })
    }
}

#[derive(Debug, Serialize, Deserialize)]
struct Datagram {
    from: Peer,
    to: u64,
    /// The id of the leader whose measurement it belongs to. No leader makes more than one.
    leader: u64,
    message: Message,
}

#[derive(Debug, Serialize, Deserialize)]
enum Message {
    /// Ping these machines for a little longer, and report.
    Request(Vec<Peer>),
    /// With its number among the pings to this machine.
    Ping(u32),
    /// With that number, and the time at which the ping arrived by its receiver's clock.
    Pong { number: u32, clock_us: u64 },
    /// The delays so far, for each machine of the request.
    Report(Vec<DelayHistogram>),
    /// The measurement is over, so the pings need not go on beside the run's first steps.
    Stop,
}

/// One machine's part in measurements, as their leader or not.
pub(crate) struct Pings {
    /// `None` if it has no socket.
    me: Option<Peer>,
    clock_origin: Instant,
    pinger: Option<Pinger>,
    /// The measurement that this machine leads.
    pub measurement: Option<Measurement>,
    /// What that has found, until it is taken.
    pub result: Option<MeasuredDelays>,
}

impl Pings {
    pub fn new(me: Option<Peer>) -> Self {
        Self { me, clock_origin: Instant::now(), pinger: None, measurement: None, result: None }
    }

    /// When [`send_due`](Self::send_due) next has something to do.
    pub fn next_due(&self) -> Option<Instant> {
        let next_ping = self.pinger.as_ref().and_then(Pinger::next_due);
        next_ping.into_iter().chain(self.measurement.as_ref().map(Measurement::next_due)).min()
    }

    /// Sends the pings and the requests that are due, and ends the measurement if it has lasted long enough.
    pub fn send_due(&mut self, socket: &impl HintSocket, key: &HintKey) {
        let (now, own_id) = (Instant::now(), self.me.map_or(0, |me| me.id));
        let sender = Sender { me: self.me, socket, key };
        if let Some(pinger) = &mut self.pinger {
            for (to, number) in pinger.due_pings(now) {
                sender.send(to, pinger.leader, Message::Ping(number));
            }
        }
        if let Some(measurement) = self.measurement.take_if(|it| it.is_over(now)) {
            self.result = Some(measurement.result());
            measurement.machines.into_iter().for_each(|to| sender.send(to, own_id, Message::Stop));
        }
        for (to, peers) in self.measurement.iter_mut().flat_map(|it| it.due_requests(now)) {
            sender.send(to, own_id, Message::Request(peers));
        }
    }

    /// Takes in a datagram, and ignores it unless it is for this machine and signed with the `key`.
    pub fn receive(&mut self, bytes: &[u8], socket: &impl HintSocket, key: &HintKey) {
        let (now, sender) = (Instant::now(), Sender { me: self.me, socket, key });
        let datagram = signing_key(key).verify(bytes).and_then(|body| postcard::from_bytes(body).ok());
        let is_for_me = |datagram: &Datagram| self.me.is_some_and(|me| me.id == datagram.to);
        let Some(Datagram { from, to, leader, message }) = datagram.filter(is_for_me) else { return };
        match message {
            Message::Request(peers) => {
                self.pinger.take_if(|pinger| pinger.leader != leader);
                let pinger = self.pinger.get_or_insert_with(|| Pinger::new(leader, peers, now));
                pinger.renew(now);
                socket.keep_cores_busy(LEASE);
                sender.send(from, leader, Message::Report(pinger.histograms(now)));
            }
            Message::Ping(number) => {
                let clock_us = (now - self.clock_origin).as_micros() as u64;
                sender.send(from, leader, Message::Pong { number, clock_us });
            }
            Message::Pong { number, clock_us } => {
                if let Some(pinger) = self.pinger.as_mut().filter(|pinger| pinger.leader == leader) {
                    pinger.note_pong(from.id, number, clock_us, now);
                }
            }
            Message::Stop => {
                if self.pinger.take_if(|pinger| pinger.leader == leader).is_some() {
                    socket.keep_cores_busy(Duration::ZERO);
                }
            }
            Message::Report(histograms) => {
                if let Some(measurement) = self.measurement.as_mut().filter(|_| leader == to) {
                    measurement.note_report(from.id, histograms);
                }
            }
        }
    }
}

struct Sender<'a, S> {
    me: Option<Peer>,
    socket: &'a S,
    key: &'a HintKey,
}

impl<S: HintSocket> Sender<'_, S> {
    fn send(&self, to: Peer, leader: u64, message: Message) {
        let Some(from) = self.me else { return };
        let body = postcard::to_stdvec(&Datagram { from, to: to.id, leader, message });
        let datagram = signing_key(self.key).sign(body.expect("a datagram has nothing that postcard lacks"));
        self.socket.send_once(to.address, &datagram);
    }
}

/// These datagrams have a key of their own, so that none can pass for a hint.
fn signing_key(key: &HintKey) -> HintKey {
    key.derived("ranvier pings, wire version 1")
}
