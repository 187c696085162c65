//! Which machines live, judged by their hints and by their heartbeats in the store. There is no I/O here.
//!
//! The leader watches everyone, and the others watch the leader. Where hints have been getting through, a short
//! silence on the direct link is enough. But the link may be what failed. So a machine that loses a link says so at
//! once in its heartbeat, and the other end, on reading that, goes back to the slow heartbeats and their timeout.
//! Heartbeats that go on changing meanwhile count as signs of life too.
//!
//! The watcher may be what failed, too. So a silence counts only as far as the watcher has looked for such a heartbeat, and one
//! that is [behind](OwnLoad) gives everyone more time.

mod access;
mod clock;
mod link;
mod own_load;
mod peer;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::time::Instant;

pub(crate) use self::access::StoreAccess;
use self::clock::ObserverClock;
use self::link::HintLink;
pub(crate) use self::own_load::OwnLoad;
use self::peer::{HeartbeatReading, Knock, WatchedMachine};
use crate::heartbeat::Heartbeat;
use crate::intervals::{Intervals, PATIENCE_WHILE_BEHIND, SHORTEST_POLL};
use crate::{Hint, Process, Timeouts};

/// Timeouts double at most this often. By default both then reach 64 s.
const MOST_DIRECT_DOUBLINGS: u32 = 5;
const MOST_STORE_DOUBLINGS: u32 = 3;
/// If more epochs than this are lost to machines that were only late, all machines get more time. Among hundreds, it
/// would take too long until each has had its own turn.
const FALSE_ALARMS_BY_CHANCE: u32 = 2;

/// A silence on a link counts up to this fraction of the timeout past the last read of the machine's heartbeat.
const LOOK_DIVISOR: u32 = 4;

/// After this share of its timeout, a silent machine's host is asked whether the process is still there.
const SHARE_BEFORE_KNOCK: f64 = 0.375;

/// How a machine's silence compares with its timeout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Liveness {
    Alive,
    /// Silent for half of its timeout.
    Suspect,
    /// Silent for all of it, or for half while its host says that its ranks are not there.
    Silent,
    /// It has taken down its heartbeat, or its process is known to have ended.
    Gone,
}

impl Liveness {
    /// Whether to give the machine up. If a connection to one of its ranks has broken, the epoch is over anyway, and
    /// a mistake only makes the machine sit out a window.
    pub fn is_lost(self, has_broken_connection: bool) -> bool {
        self >= if has_broken_connection { Self::Suspect } else { Self::Silent }
    }
}

#[derive(Debug)]
pub(crate) struct FailureDetector {
    me: u64,
    intervals: Intervals,
    /// Advances only while this machine's own reads and writes succeed, so a store that is slow, away or full
    /// makes nobody seem silent.
    store_clock: ObserverClock,
    /// Advances only while this machine runs, so its own pause makes nobody seem silent.
    direct_clock: ObserverClock,
    peers: BTreeMap<u64, WatchedMachine>,
    /// Whether a machine that ended an epoch has spoken again, since the last epoch was given up.
    has_had_false_alarm: bool,
    /// How often that has been so since the last commit.
    false_alarms: u32,
    pub own_load: OwnLoad,
}

impl FailureDetector {
    pub fn new(me: u64, intervals: Intervals) -> Self {
        let (store_clock, direct_clock, peers, own_load) = Default::default();
        Self {
            me,
            intervals,
            store_clock,
            direct_clock,
            peers,
            has_had_false_alarm: false,
            false_alarms: 0,
            own_load,
        }
    }

    /// To be called at least once a hint interval, and before anything is judged.
    pub fn tick(&mut self, now: Instant, intervals: Intervals) {
        self.intervals = intervals;
        self.direct_clock.allow(2 * intervals.hint);
        self.direct_clock.advance(now);
    }

    /// This machine's own heartbeat was written, so those of others can be expected too.
    pub fn note_own_heartbeat(&mut self) {
        self.store_clock.allow(3 * self.intervals.heartbeat / 2);
    }

    /// How long the store has worked for this machine.
    pub fn store_time(&self) -> Duration {
        self.store_clock.now()
    }

    /// Whether this machine fails to keep up with the present intervals.
    pub fn is_behind(&self) -> bool {
        self.own_load.time_behind(self.intervals.slowdown).is_some()
    }

    /// How long ago this machine last stood still for two hint intervals, if it ever has.
    pub fn since_own_pause(&self) -> Option<Duration> {
        self.direct_clock.since_stop()
    }

    /// How long all such pauses have lasted.
    pub fn own_pauses(&self) -> Duration {
        self.direct_clock.stopped_for
    }

    // Who is watched

    /// For a machine that the store names.
    pub fn watch(&mut self, id: u64) {
        self.watch_sender(id);
        self.peers.entry(id).and_modify(|peer| peer.is_in_store = true);
    }

    /// For one that only a hint does, which may be false.
    pub fn watch_sender(&mut self, id: u64) {
        if id != self.me {
            let link = HintLink::new(self.direct_clock.now());
            self.peers.entry(id).or_insert(WatchedMachine::new(link));
        }
    }

    /// The same for a machine that the log names. If `expects_hints`, its silence counts from now.
    pub fn watch_process(&mut self, process: &Process, expects_hints: bool) {
        self.watch(process.id);
        let Some(peer) = self.peers.get_mut(&process.id) else { return };
        peer.hint_address = process.hint_address;
        if expects_hints && peer.hint_address.is_some() {
            peer.link.expect(self.direct_clock.now());
        }
    }

    /// Doubles one machine's timeouts at least `doublings` times, and adds `allowance` to the direct one.
    pub fn extend_timeouts(&mut self, id: u64, doublings: u32, allowance: Duration) {
        if let Some(peer) = self.peers.get_mut(&id) {
            (peer.doublings, peer.allowance) = (peer.doublings.max(doublings), allowance);
        }
    }

    /// The run moves, so the timeouts are long enough as they are.
    pub fn note_commit(&mut self) {
        self.peers.values_mut().for_each(|peer| (peer.doublings, peer.has_ended_epoch) = (0, false));
        (self.false_alarms, self.has_had_false_alarm) = (0, false);
    }

    /// The leader has given up an epoch. The machines that are silent now may have been the cause.
    pub fn note_failed_epoch(&mut self) {
        let silent: Vec<_> = self.watched().filter(|&id| self.liveness(id) > Liveness::Alive).collect();
        for id in silent {
            self.peers.entry(id).and_modify(|peer| peer.has_ended_epoch = true);
        }
        self.false_alarms += u32::from(std::mem::take(&mut self.has_had_false_alarm));
    }

    /// Returns whom it no longer watches.
    pub fn forget(&mut self, mut is_forgotten: impl FnMut(u64, Liveness) -> bool) -> Vec<u64> {
        let ids: Vec<_> = self.watched().filter(|&id| is_forgotten(id, self.liveness(id))).collect();
        ids.iter().for_each(|id| _ = self.peers.remove(id));
        ids
    }

    pub fn watched_count(&self) -> usize {
        self.peers.len()
    }

    fn watched(&self) -> impl Iterator<Item = u64> {
        self.peers.keys().copied()
    }

    // What is heard

    /// Says whether the hint calls for anything to be done.
    pub fn note_hint(&mut self, hint: &Hint, at: Instant) -> bool {
        let (now, down_after) = (self.direct_clock.now(), self.down_after_for(hint.from));
        let state = |link: &HintLink| (link.has_received(now, down_after), link.is_up(now, down_after));
        self.update(hint.from, |peer| {
            // A hint can be replayed long after its sender has died.
            if !peer.is_new_hint(hint.number) {
                return false;
            }
            let before = state(&peer.link);
            peer.link.receive(hint.hears_you, now);
            (peer.heard, peer.lived) = (Some(at), Some(at));
            peer.has_news |= hint.heartbeat > peer.heartbeat().map_or(0, |known| known.number);
            peer.has_news || state(&peer.link) != before
        })
    }

    /// Notes what a read of a machine's heartbeat found.
    pub fn note_heartbeat(&mut self, id: u64, found: Option<Heartbeat>, at: Instant) {
        self.store_clock.advance(at);
        let (me, now) = (self.me, self.store_clock.now());
        let (direct_now, down_after) = (self.direct_clock.now(), self.down_after_for(id));
        self.update(id, |peer| {
            // A write that its author gave up on can still land, after newer ones.
            let is_new =
                peer.heartbeat().zip(found.as_ref()).is_none_or(|(old, new)| new.number > old.number);
            if let Some(heartbeat) = &found {
                peer.hint_address = heartbeat.process.hint_address;
                // A machine's last heartbeat may be read long after its death, so this read's time proves nothing.
                let written_after = peer.reading.as_ref().filter(|_| is_new).map(|it| it.last_began);
                peer.lived = peer.lived.max(written_after);
                peer.heard = written_after.and(Some(at)).or(peer.heard);
                peer.link.note_heartbeat(is_new, direct_now, down_after);
                if heartbeat.links_down.contains(&me) && peer.link.is_down(direct_now, down_after) {
                    peer.link.give_up();
                }
            }
            (peer.last_answered_look, peer.first_unanswered_look) = (peer.last_look, None);
            let last_began = peer.read_began.unwrap_or(at);
            match &mut peer.reading {
                Some(reading) if !is_new => (reading.last, reading.last_began) = (now, last_began),
                reading => {
                    *reading = Some(HeartbeatReading { heartbeat: found, first: now, last: now, last_began })
                }
            }
        });
    }

    /// The machines to knock at now, each where one of its ranks listens. Each silence gets one knock.
    pub fn take_due_knocks(&mut self) -> Vec<(u64, SocketAddr)> {
        let is_due = |peer: &WatchedMachine| {
            peer.knock == Knock::NotMade && self.share_of_timeout(peer) >= SHARE_BEFORE_KNOCK
        };
        let due = self.peers.iter().filter(|(_, peer)| is_due(peer));
        let knocks = Vec::from_iter(due.filter_map(|(&id, peer)| Some((id, peer.rank_address()?))));
        for (id, _) in &knocks {
            self.peers.entry(*id).and_modify(|peer| peer.knock = Knock::Made);
        }
        knocks
    }

    /// The host of this machine has refused a knock. That says nothing if the machine has been heard since.
    pub fn note_refusal(&mut self, id: u64) {
        if let Some(peer) = self.peers.get_mut(&id).filter(|peer| peer.knock == Knock::Made) {
            peer.knock = Knock::Refused;
        }
    }

    /// A machine whose silence ended an epoch, and that then speaks, was slow and not dead. If the run cannot commit
    /// without it, the same timeout would only give it up again, so until the next commit it gets twice as long.
    fn update<T: Default>(&mut self, id: u64, change: impl FnOnce(&mut WatchedMachine) -> T) -> T {
        let result = self.peers.get_mut(&id).map(change).unwrap_or_default();
        if self.peers.get(&id).is_some_and(|peer| self.share_of_timeout(peer) < SHARE_BEFORE_KNOCK) {
            self.peers.entry(id).and_modify(|peer| peer.knock = Knock::NotMade);
        }
        if self.liveness(id) == Liveness::Alive {
            let returned = |peer: &mut WatchedMachine| {
                self.has_had_false_alarm |= peer.has_ended_epoch;
                peer.doublings += u32::from(std::mem::take(&mut peer.has_ended_epoch))
            };
            self.peers.entry(id).and_modify(returned);
        }
        result
    }

    // What is concluded from that

    /// A machine that is not watched, like this one, counts as alive.
    pub fn liveness(&self, id: u64) -> Liveness {
        let Some(peer) = self.peers.get(&id) else { return Liveness::Alive };
        match self.share_of_timeout(peer) {
            _ if peer.reading.is_some() && peer.heartbeat().is_none() => Liveness::Gone,
            1.0.. => Liveness::Silent,
            0.5.. if peer.knock == Knock::Refused => Liveness::Silent,
            0.5.. => Liveness::Suspect,
            _ => Liveness::Alive,
        }
    }

    /// The factor by which a `peer` gets more time than the intervals say.
    fn patience_with(&self, peer: &WatchedMachine) -> u32 {
        let is_behind = self.is_behind() || peer.heartbeat().is_some_and(|it| it.is_behind);
        if is_behind { PATIENCE_WHILE_BEHIND / self.intervals.stretch_of_timeout() } else { 1 }
    }

    /// The silence after which the link to this `peer` counts as down.
    fn down_after(&self, peer: &WatchedMachine) -> Duration {
        self.patience_with(peer) * self.intervals.link_down()
    }

    fn down_after_for(&self, id: u64) -> Duration {
        self.peers.get(&id).map_or(Duration::ZERO, |peer| self.down_after(peer))
    }

    fn timeouts_of(&self, peer: &WatchedMachine) -> Timeouts {
        let doublings = peer.doublings.max(self.false_alarms.saturating_sub(FALSE_ALARMS_BY_CHANCE));
        let (Timeouts { direct, store }, factor) =
            (self.intervals.timeouts, |most: u32| 1 << doublings.min(most));
        // A refusal does not depend on how soon anybody is heard.
        let patience = if peer.knock == Knock::Refused { 1 } else { self.patience_with(peer) };
        Timeouts {
            direct: (factor(MOST_DIRECT_DOUBLINGS) / self.intervals.stretch_of_timeout()).max(patience)
                * direct,
            store: factor(MOST_STORE_DOUBLINGS) * store,
        }
    }

    /// How much longer than usual it may take to give up a machine that has fallen silent, since its timeout has doubled.
    pub fn added_patience(&self) -> Duration {
        let (plain, now) = (self.intervals.timeouts, self.direct_clock.now());
        let added = |peer: &WatchedMachine| {
            let doubled = self.timeouts_of(peer);
            let (silence, plain, doubled) = match peer.link.silence(now) {
                Some(silence) if silence >= plain.direct => (silence, plain.direct, doubled.direct),
                Some(_) => (peer.store_silence(), 2 * plain.store, 2 * doubled.store),
                None => (peer.store_silence(), plain.store, doubled.store),
            };
            (plain..doubled).contains(&silence).then(|| doubled - plain)
        };
        self.peers
            .values()
            .filter(|peer| peer.heartbeat().is_some())
            .filter_map(added)
            .max()
            .unwrap_or_default()
    }

    /// How much of its timeout it has been silent for.
    fn share_of_timeout(&self, peer: &WatchedMachine) -> f64 {
        let timeouts = self.timeouts_of(peer);
        let in_store = peer.store_silence().div_duration_f64(timeouts.store);
        match peer.link.silence(self.direct_clock.now()) {
            // A store can stall for some machines only. One whose hints still come is given time for that to pass,
            // but not for ever, since it cannot save its windows.
            Some(silence) => {
                let unseen = self.time_without_a_look(peer).saturating_sub(timeouts.direct / LOOK_DIVISOR);
                let direct =
                    silence.saturating_sub(peer.allowance + unseen).div_duration_f64(timeouts.direct);
                direct.max(in_store / 2.0)
            }
            None => in_store,
        }
    }

    /// For how long a sign of life may have been in the store without this machine's knowledge. A shared file system can block the
    /// read of a lost machine's file for a minute. So a read that hangs counts too, unless this machine may be the cause.
    fn time_without_a_look(&self, peer: &WatchedMachine) -> Duration {
        let now = self.direct_clock.now();
        let hangs =
            peer.first_unanswered_look.is_some_and(|at| now - at >= self.intervals.timeouts.direct / 2);
        if hangs && !self.is_behind() { Duration::ZERO } else { now - peer.last_answered_look }
    }

    /// Whether a hint has come from it or its heartbeat has changed. If not, that heartbeat may be a leftover.
    pub fn has_shown_life(&self, id: u64) -> bool {
        self.peers.get(&id).is_some_and(|peer| peer.heard.is_some())
    }

    pub fn was_heard_since(&self, id: u64, since: Instant) -> bool {
        self.peers.get(&id).is_some_and(|peer| peer.heard >= Some(since))
    }

    pub fn has_lived_since(&self, id: u64, since: Instant) -> bool {
        self.peers.get(&id).is_some_and(|peer| peer.lived >= Some(since))
    }

    pub fn heartbeat(&self, id: u64) -> Option<&Heartbeat> {
        self.peers.get(&id)?.heartbeat()
    }

    pub fn heartbeats(&self) -> impl Iterator<Item = &Heartbeat> {
        self.peers.values().filter_map(WatchedMachine::heartbeat)
    }

    /// Whether the heartbeat of every machine that the store names has been read. A shared file system can block the read
    /// of a lost machine's file for a minute, so those under suspicion are not waited for.
    pub fn has_read_everyone(&self) -> bool {
        self.peers.iter().all(|(&id, peer)| {
            !peer.is_in_store || peer.reading.is_some() || self.liveness(id) > Liveness::Alive
        })
    }

    /// The machines whose heartbeats have not changed for so long.
    pub fn silent_in_store(&self, long: Duration) -> impl Iterator<Item = u64> {
        self.peers.iter().filter(move |(_, peer)| peer.store_silence() >= long).map(|(&id, _)| id)
    }

    pub fn is_link_up(&self, id: u64) -> bool {
        self.peers
            .get(&id)
            .is_some_and(|peer| peer.link.is_up(self.direct_clock.now(), self.down_after(peer)))
    }

    /// Whether that machine is judged by its hints, and so by the short timeout.
    pub fn relies_on_link(&self, id: u64) -> bool {
        self.link_silence(id).is_some()
    }

    /// How long ago such a machine last showed life.
    pub fn link_silence(&self, id: u64) -> Option<Duration> {
        self.peers.get(&id)?.link.silence(self.direct_clock.now())
    }

    /// The machines that must be told, through the store, that this one lives.
    pub fn links_down(&self) -> Vec<u64> {
        let now = self.direct_clock.now();
        let is_down = |peer: &WatchedMachine| {
            peer.hint_address.is_some() && peer.link.is_down(now, self.down_after(peer))
        };
        self.peers.iter().filter(|(_, peer)| is_down(peer)).map(|(&id, _)| id).collect()
    }

    /// Whom to send hints to, where, and whether theirs are arriving.
    pub fn hint_receivers(&self) -> impl Iterator<Item = (u64, SocketAddr, bool)> {
        let now = self.direct_clock.now();
        self.peers.iter().filter_map(move |(&id, peer)| {
            Some((id, peer.hint_address?, peer.link.has_received(now, self.down_after(peer))))
        })
    }

    /// How soon after its last read each machine's heartbeat is to be read again: `news` after it if a hint has
    /// told of any, and `poll` after it if no hint can.
    pub fn read_intervals(&self, news: Duration, poll: Duration) -> Vec<(u64, Duration)> {
        let (now, Intervals { hint, heartbeat, timeouts, slowdown, .. }) =
            (self.direct_clock.now(), self.intervals);
        let interval = |peer: &WatchedMachine| {
            let silence = peer.link.silence(now).map(|silence| silence.saturating_sub(peer.allowance));
            let timeout = self.timeouts_of(peer).direct;
            // In a run that has slowed down, the link counts as down only well after the machine should be suspected.
            let first_look = match peer.knock {
                Knock::Refused => Duration::ZERO,
                _ => self.down_after(peer).min(timeout.mul_f64(SHARE_BEFORE_KNOCK)),
            };
            match silence {
                // Before it is given up, see whether it is only the link that failed.
                Some(silence) if (first_look..2 * timeout).contains(&silence) => {
                    let stretched = (hint / 2).mul_f64(timeout.div_duration_f64(timeouts.direct));
                    stretched.min(if peer.has_news { hint / 2 } else { heartbeat }).max(SHORTEST_POLL)
                }
                _ if peer.has_news => news,
                Some(_) => slowdown * heartbeat,
                None => poll,
            }
        };
        self.peers.iter().map(|(&id, peer)| (id, interval(peer))).collect()
    }

    /// A read of this machine's heartbeat has begun, and will find whatever its hints have told of so far.
    pub fn note_read(&mut self, id: u64, at: Instant) {
        if let Some(peer) = self.peers.get_mut(&id) {
            (peer.has_news, peer.read_began, peer.last_look) = (false, Some(at), self.direct_clock.now());
            peer.first_unanswered_look.get_or_insert(peer.last_look);
        }
    }
}
