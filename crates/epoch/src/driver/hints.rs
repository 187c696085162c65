//! Sending and receiving hints, and the pings that share their socket.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use ranvier_store::{RunId, Store};
use tokio::time::{Instant, timeout_at};

use crate::pings::{Peer, Pings};
use crate::protocol::Knowledge;
use crate::{Hint, HintKey, HintSocket, MOST_DATAGRAM_BYTES, Process};

/// A flood of datagrams must not keep a machine from its other work.
const MOST_DATAGRAMS_AT_ONCE: usize = 4096;

/// How often the run's secret is read again, from a directory and from S3, where each read is a request.
const BETWEEN_READS: Duration = Duration::from_secs(2);
const BETWEEN_REMOTE_READS: Duration = Duration::from_secs(16);

/// Keeps the `key` that of the secret in the store. Another user's launch or a repair may replace that.
pub(super) async fn follow_secret(store: &Store, run: RunId, key: &Cell<HintKey>) -> ! {
    loop {
        tokio::time::sleep(if store.is_directory() { BETWEEN_READS } else { BETWEEN_REMOTE_READS }).await;
        if let Ok(Some(secret)) = store.stored_secret(run).await {
            key.set(HintKey::new(&secret));
        }
    }
}

pub(super) struct Hints<'a, S> {
    socket: &'a S,
    key: &'a Cell<HintKey>,
    /// When all peers are next sent a hint, even if it has not changed.
    pub next_round: Instant,
    /// What each peer has been sent since the last such round began.
    sent: BTreeMap<u64, Hint>,
    /// The length of the log according to the last hint that claimed more than this machine had seen, or 0.
    pub announced_records: u64,
    pub pings: Pings,
}

impl<'a, S: HintSocket> Hints<'a, S> {
    pub fn new(socket: &'a S, key: &'a Cell<HintKey>, me: &Process) -> Self {
        let pings = Pings::new(Peer::of(me));
        Self { socket, key, next_round: Instant::now(), sent: BTreeMap::new(), announced_records: 0, pings }
    }

    /// Sends the hints that have changed, or all of them if it is time to.
    pub fn send(&mut self, known: &Knowledge) {
        // A run that has just sped up again must not wait for a round at the old pace.
        self.next_round = self.next_round.min(Instant::now() + known.intervals().hint);
        self.socket.set_slowdown(known.intervals().slowdown);
        if Instant::now() >= self.next_round {
            self.next_round = Instant::now() + known.intervals().hint;
            self.sent.clear();
        }
        let (from, heartbeat) = (known.id(), known.news.written);
        let log_records = if known.leads() { known.log.records } else { 0 };
        for (to, address, hears_you) in known.detector.hint_receivers() {
            let hint = Hint { from, to, number: 0, log_records, heartbeat, hears_you };
            if self.sent.insert(to, hint) != Some(hint) {
                self.socket.send(address, hint, &self.key.get());
            }
        }
    }

    /// Advances the failure detector's clock, and takes in the hints that have arrived. Says whether any calls for
    /// something to be done.
    pub fn receive(&mut self, known: &mut Knowledge) -> bool {
        known.detector.tick(Instant::now(), known.intervals());
        self.pings.send_due(self.socket, &self.key.get());
        let (mut buffer, mut has_news) = ([0; MOST_DATAGRAM_BYTES], self.pings.result.is_some());
        for _ in 0..MOST_DATAGRAMS_AT_ONCE {
            let Some(length) = self.socket.try_receive(&mut buffer) else { return has_news };
            let hint = Hint::decode(&buffer[..length], &self.key.get());
            if hint.is_none() {
                self.pings.receive(&buffer[..length], self.socket, &self.key.get());
            }
            let Some(hint) = hint.filter(|hint| hint.to == known.id()) else { continue };
            // This counts from any sender, since that is how a new leader makes itself known.
            if hint.log_records > known.log.records {
                (self.announced_records, has_news) = (hint.log_records, true);
            }
            if known.leads() {
                known.detector.watch_sender(hint.from);
            }
            has_news |= known.detector.note_hint(&hint, Instant::now());
        }
        true
    }

    /// Waits for a hint that calls for something to be done. Most only show that their senders live, and a leader
    /// gets thousands of those a second. Dropping the future loses nothing.
    pub async fn news(&mut self, known: &mut Knowledge<'_>) {
        loop {
            match self.pings.next_due() {
                Some(due) => _ = timeout_at(due, self.socket.readable()).await,
                None => self.socket.readable().await,
            }
            if self.receive(known) {
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn hints_are_signed_with_the_secret_that_the_store_has_now() {
        let (folder, run) = (tempfile::tempdir().unwrap(), RunId::new(7));
        let store = Store::open(folder.path().to_str().unwrap()).unwrap();
        let key = Cell::new(HintKey::new(&store.secret(run, [1; 32]).await.unwrap()));
        let hint = Hint { from: 1, to: 2, number: 3, log_records: 4, heartbeat: 5, hears_you: true };
        // A damaged secret is passed over.
        for (stored, expected) in [(&[2; 32][..], 2), (&[3; 5], 2)] {
            std::fs::write(folder.path().join(format!("{run}-secret")), stored).unwrap();
            _ = tokio::time::timeout(2 * BETWEEN_READS, follow_secret(&store, run, &key)).await;
            assert_eq!(hint.encode(&key.get()), hint.encode(&HintKey::new(&[expected; 32])));
        }
    }
}
