//! Who has been heard from, on a clock that stands still while the observer cannot tell.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use crate::heartbeat::Heartbeat;
use crate::intervals::Intervals;

/// The latest heartbeat of each machine in sight.
///
/// Silence means something only if the observer would have heard. So the failure detector's clock advances only when a
/// look at the store succeeds and the observer's own heartbeats get through, and then by a bounded amount: a store
/// that is slow, away or full, or a pause of the observer itself, makes nobody seem silent.
#[derive(Debug, Default)]
pub(crate) struct FailureDetector {
    now: Duration,
    last_look: Option<Instant>,
    /// How far the clock may still advance on the strength of the observer's last heartbeat.
    credit: Duration,
    peers: BTreeMap<u64, Peer>,
}

#[derive(Debug)]
struct Peer {
    /// `None` once the machine is known to have left or died.
    heartbeat: Option<Heartbeat>,
    heard: Duration,
}

impl FailureDetector {
    pub fn now(&self) -> Duration {
        self.now
    }

    /// The observer's own heartbeat was written.
    pub fn vouch(&mut self, intervals: Intervals) {
        self.credit = 3 * intervals.beat / 2;
    }

    /// A look at the store has succeeded. Call before noting what it saw.
    pub fn advance(&mut self, now: Instant) {
        let passed = self.last_look.replace(now).map_or(Duration::ZERO, |last| (now - last).min(self.credit));
        self.credit -= passed;
        self.now += passed;
    }

    /// Notes a machine's heartbeat, or that it has none.
    pub fn note(&mut self, id: u64, heartbeat: Option<Heartbeat>) {
        let known = self.peers.get(&id).and_then(|peer| peer.heartbeat.as_ref());
        // A write that its author gave up on can still land, after newer ones.
        if known.zip(heartbeat.as_ref()).is_none_or(|(known, seen)| seen.beat > known.beat) {
            self.peers.insert(id, Peer { heartbeat, heard: self.now });
        }
    }

    /// Forgets machines that were not looked at, since their silence was not observed.
    pub fn retain(&mut self, keep: impl Fn(u64) -> bool) {
        self.peers.retain(|&id, _| keep(id));
    }

    pub fn heartbeat(&self, id: u64) -> Option<&Heartbeat> {
        self.peers.get(&id)?.heartbeat.as_ref()
    }

    pub fn heartbeats(&self) -> impl Iterator<Item = &Heartbeat> {
        self.peers.values().filter_map(|peer| peer.heartbeat.as_ref())
    }

    pub fn silent_for(&self, long: Duration) -> impl Iterator<Item = u64> {
        self.peers.keys().copied().filter(move |&id| self.silence(id) >= long)
    }

    /// Zero for a machine not yet looked at, and endless for one that has left.
    pub fn silence(&self, id: u64) -> Duration {
        match self.peers.get(&id) {
            None => Duration::ZERO,
            Some(Peer { heartbeat: None, .. }) => Duration::MAX,
            Some(Peer { heard, .. }) => self.now - *heard,
        }
    }
}
