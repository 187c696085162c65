//! What the failure detector knows of one machine.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::time::Instant;

use super::link::HintLink;
use crate::heartbeat::Heartbeat;

/// A hint that this many others have overtaken can no longer be told from a replay.
const HINTS_REMEMBERED: usize = 128;

#[derive(Debug)]
pub(super) struct WatchedMachine {
    /// Always from the store, so that nobody can redirect hints by replaying one.
    pub hint_address: Option<SocketAddr>,
    /// A listing of the heartbeats or the log has named it.
    pub is_in_store: bool,
    pub link: HintLink,
    /// The highest numbers among its hints so far.
    hint_numbers: BTreeSet<u64>,
    pub reading: Option<HeartbeatReading>,
    /// A hint has told of a heartbeat that is newer than the one that was read.
    pub has_news: bool,
    /// When the last sign of life of either kind came.
    pub heard: Option<Instant>,
    /// The latest moment at which those signs show it alive.
    pub lived: Option<Instant>,
    /// When the latest read of its heartbeat began.
    pub read_began: Option<Instant>,
    /// The same on the direct clock.
    pub last_look: Duration,
    /// The same for the latest read that has had an answer.
    pub last_answered_look: Duration,
    /// The same for the first read since that one, if there has been any.
    pub first_unanswered_look: Option<Duration>,
    /// Its silence has ended an epoch, and it has not been heard since.
    pub has_ended_epoch: bool,
    /// How often its timeouts are doubled.
    pub doublings: u32,
    /// Added to its direct timeout, so that followers do not all give up their leader at the same moment.
    pub allowance: Duration,
    /// Of its present silence.
    pub knock: Knock,
}

/// A connection to one of a silent machine's ranks. Those die with their machine, so a host that refuses it tells what a
/// broken link would. A machine that computes alone has no links, and nor has one that only leads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Knock {
    NotMade,
    Made,
    Refused,
}

/// The last read of a peer's heartbeat.
#[derive(Debug)]
pub(super) struct HeartbeatReading {
    /// `None` if the machine is gone.
    pub heartbeat: Option<Heartbeat>,
    /// When a read first found this heartbeat, on the store clock.
    pub first: Duration,
    /// When a read last did.
    pub last: Duration,
    /// When that read began. Any newer heartbeat has reached the store since.
    pub last_began: Instant,
}

impl WatchedMachine {
    pub fn new(link: HintLink) -> Self {
        Self {
            hint_address: None,
            is_in_store: false,
            link,
            hint_numbers: BTreeSet::new(),
            reading: None,
            has_news: false,
            heard: None,
            lived: None,
            read_began: None,
            last_look: Duration::ZERO,
            last_answered_look: Duration::ZERO,
            first_unanswered_look: None,
            has_ended_epoch: false,
            doublings: 0,
            allowance: Duration::ZERO,
            knock: Knock::NotMade,
        }
    }

    /// Notes a hint's number, and tells whether this is the first time that it arrives.
    pub fn is_new_hint(&mut self, number: u64) -> bool {
        let is_new = self.hint_numbers.insert(number);
        is_new
            && (self.hint_numbers.len() <= HINTS_REMEMBERED || self.hint_numbers.pop_first() != Some(number))
    }

    pub fn heartbeat(&self) -> Option<&Heartbeat> {
        self.reading.as_ref()?.heartbeat.as_ref()
    }

    /// Where its first rank listens, unless that is on loopback for a machine that runs alone.
    pub fn rank_address(&self) -> Option<SocketAddr> {
        let listeners = self.heartbeat()?.listeners.as_ref().filter(|_| self.hint_address.is_some())?;
        Some(SocketAddr::new(listeners.ip, *listeners.ports.first()?))
    }

    pub fn store_silence(&self) -> Duration {
        self.reading.as_ref().map_or(Duration::ZERO, |reading| reading.last - reading.first)
    }
}
