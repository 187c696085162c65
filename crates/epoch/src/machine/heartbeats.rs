//! Writing this machine's heartbeat to the store, and reading those of the machines that it watches.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::Instant;

use super::calls::CallKind;
use super::{Done, Machine};
use crate::detector::Liveness;
use crate::heartbeat::{Heartbeat, Role, list_machines, name_of};
use crate::intervals::SHORTEST_POLL;
use crate::{EpochMetadata, HintSocket, LocalRanks};

const MOST_READS_AT_ONCE: usize = 64;

/// However short the windows, all machines together write at most a thousand heartbeats a second to tell of them.
const NEWS_INTERVAL_A_WORKER: Duration = Duration::from_millis(1);

/// A leader that is lost twice in a row without a commit is bad luck. More suggest that leaders are slow and not
/// dead, so each further one is given twice as long.
const TAKEOVERS_BY_CHANCE: u32 = 2;

/// How far changes to this machine's heartbeat have got on their way to others.
#[derive(Debug, Default)]
pub(super) struct HeartbeatNews {
    /// It has changed in a way that should not wait for the next regular write.
    pub is_unwritten: bool,
    /// A peer may be about to give this machine up, so the write should not even wait for a poll.
    is_urgent: bool,
    /// The number of the first heartbeat that has the latest such change.
    first_with_it: u64,
    /// The same for the latest change that is known to be in the store. Hints tell of this one.
    pub written: u64,
}

impl HeartbeatNews {
    pub fn unwritten() -> Self {
        Self { is_unwritten: true, ..Self::default() }
    }
}

impl<C: LocalRanks, S: HintSocket> Machine<'_, C, S> {
    /// Whether a hint from or to the leader can be counted on to say when there is news in the store.
    pub(super) fn is_linked_to_leader(&self) -> bool {
        self.log_view.metadata.as_ref().is_some_and(|metadata| self.detector.is_link_up(metadata.leader.id))
    }

    pub(super) fn write_heartbeat(&mut self) {
        let (intervals, links_down) = (self.intervals(), self.detector.links_down());
        if links_down != self.heartbeat.links_down {
            let is_new = |id: &u64| self.heartbeat.links_down.binary_search(id).is_err();
            self.news.is_urgent |=
                links_down.iter().any(|id| is_new(id) && self.detector.relies_on_link(*id));
            (self.heartbeat.links_down, self.news.is_unwritten) = (links_down, true);
        }
        let interval = if self.news.is_urgent {
            SHORTEST_POLL
        } else if self.news.is_unwritten && self.is_linked_to_leader() {
            let workers = self.log_view.epoch.iter().flat_map(|epoch| epoch.workers());
            (workers.count() as u32 * NEWS_INTERVAL_A_WORKER).max(SHORTEST_POLL)
        } else if self.news.is_unwritten {
            intervals.poll
        } else if self.heartbeat.cut_off_from().next().is_some() && !self.is_linked_to_leader() {
            // The leader blames nobody for a broken link until it has heard from both ends again.
            intervals.hint.clamp(intervals.poll, intervals.heartbeat)
        } else if self.is_linked_to_leader() {
            // Hints show that it lives, so in a large run half of the store's writes are left for news.
            intervals.heartbeat.max(2 * intervals.poll)
        } else {
            intervals.heartbeat
        };
        if !self.calls.is_due(CallKind::WriteHeartbeat, interval) {
            return;
        }
        self.heartbeat.number += 1;
        self.heartbeat.unix_ms = self.store.unix_ms().unwrap_or(self.host.unix_ms());
        if self.news.is_unwritten {
            self.news.first_with_it = self.heartbeat.number;
        }
        (self.news.is_unwritten, self.news.is_urgent) = (false, false);
        let (store, heartbeat) = (self.store, self.heartbeat.clone());
        self.calls.start(CallKind::WriteHeartbeat, async move {
            store.write_heartbeat(&name_of(heartbeat.id()), &heartbeat).await?;
            Ok(Done::HeartbeatWritten)
        });
    }

    pub(super) fn has_written_heartbeat(&self) -> bool {
        self.news.written > 0
    }

    pub(super) fn on_heartbeat_written(&mut self) {
        self.news.written = self.news.first_with_it;
        if self.calls.is_settled() {
            self.detector.note_own_heartbeat();
        }
    }

    /// A follower watches only the leader, so the load on the store grows with the machines and not with their square.
    fn watches_everyone(&self) -> bool {
        self.leader.is_some() || self.heartbeat.role == Role::Standalone
    }

    /// Each heartbeat is read by a call of its own, so that one which blocks holds up no other.
    pub(super) fn read_heartbeats(&mut self) {
        let (store, intervals, leads) = (self.store, self.intervals(), self.leader.is_some());
        let (news, poll) = match self.heartbeat.role {
            Role::Standalone if leads => (intervals.heartbeat, intervals.heartbeat),
            _ if leads => (SHORTEST_POLL, intervals.poll),
            _ => (intervals.poll, intervals.heartbeat.min(4 * intervals.poll)),
        };
        // Listing finds the machines whose hints do not arrive. That is urgent only while the run waits for more.
        let is_gathering = self.leader.as_ref().is_some_and(|leader| leader.needs_new_epoch());
        let between_listings = if is_gathering { poll } else { intervals.heartbeat };
        if self.watches_everyone() && self.calls.is_due(CallKind::ListHeartbeats, between_listings) {
            self.calls
                .start(CallKind::ListHeartbeats, async { list_machines(store).await.map(Done::Listed) });
        }
        let running = self.calls.count_running(|kind| matches!(kind, CallKind::ReadHeartbeat(_)));
        let mut reads = self.detector.read_intervals(news, poll);
        reads.retain(|&(id, interval)| self.calls.is_due(CallKind::ReadHeartbeat(id), interval));
        // The most overdue go first.
        reads.sort_by_key(|&(id, interval)| {
            self.calls.last_start(CallKind::ReadHeartbeat(id)).map(|at| at + interval)
        });
        for (id, _) in reads.into_iter().take(MOST_READS_AT_ONCE.saturating_sub(running)) {
            self.detector.note_read(id);
            self.calls.start(CallKind::ReadHeartbeat(id), async move {
                Ok(Done::HeartbeatRead(id, store.heartbeat(&name_of(id)).await?.map(Box::new)))
            });
        }
    }

    pub(super) fn on_heartbeat_read(&mut self, id: u64, found: Option<Heartbeat>) {
        let found = found.filter(|heartbeat| !self.local_ranks.has_outlived(&heartbeat.process));
        self.detector.note_heartbeat(id, found, Instant::now());
    }

    pub(super) fn on_listing(&mut self, ids: Vec<u64>) {
        if !self.watches_everyone() {
            return;
        }
        let members = self.log_view.epoch.iter().flat_map(|epoch| epoch.ids());
        let leader = self.log_view.metadata.iter().map(|metadata| metadata.leader.id);
        let known: BTreeSet<_> = ids.into_iter().chain(members).chain(leader).collect();
        self.forget(|id, liveness| liveness == Liveness::Gone && !known.contains(&id));
        known.into_iter().for_each(|id| self.detector.watch(id));
        self.has_listed_machines = true;
    }

    fn forget(&mut self, is_forgotten: impl FnMut(u64, Liveness) -> bool) {
        self.detector.forget(is_forgotten);
        let watched: BTreeSet<_> = self.detector.watched().collect();
        self.calls.cancel(|kind| matches!(kind, CallKind::ReadHeartbeat(id) if !watched.contains(&id)));
    }

    /// Chooses whom to watch in the `latest` epoch. `log_view.metadata` is still that of the one before.
    pub(super) fn watch_machines(&mut self, latest: &EpochMetadata) {
        let (me, leader) = (self.heartbeat.id(), latest.leader.id);
        let predecessor = self.log_view.metadata.as_ref().map(|metadata| metadata.leader.id);
        let is_takeover = predecessor != Some(leader);
        // If hints worked under the last leader, they should under this one. So machines that were lost together
        // with that leader are found as quickly as it was.
        let expects_hints = is_takeover && predecessor.is_some_and(|id| self.detector.relies_on_link(id));
        if is_takeover {
            self.has_listed_machines = false;
            self.calls.cancel(|kind| kind == CallKind::ListHeartbeats);
        }
        if !self.watches_everyone() {
            self.forget(|id, _| id != leader);
        }
        let members = self.log_view.epoch.iter().flat_map(|epoch| &epoch.members);
        if self.watches_everyone() {
            members.for_each(|member| self.detector.watch_process(&member.process, expects_hints));
            predecessor.into_iter().for_each(|id| self.detector.be_patient_with(id, 0, Duration::ZERO));
        } else {
            // Not all followers race to replace a silent leader: the first member does, then two more, then four.
            let ahead = members.map(|member| member.process.id).take_while(|&id| id != me);
            let turn = (1 + ahead.filter(|&id| id != leader).count()).ilog2();
            let doublings = self.log_view.takeovers_since_commit.saturating_sub(TAKEOVERS_BY_CHANCE);
            self.detector.watch_process(&latest.leader, expects_hints);
            self.detector.be_patient_with(leader, doublings, turn * self.intervals().hint);
        }
        if self.heartbeat.role == Role::Standalone {
            self.detector.watch(leader);
        }
    }
}
