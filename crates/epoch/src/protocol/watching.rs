//! Which machines the failure detector watches.

use std::collections::BTreeSet;
use std::time::Duration;

use super::knowledge::{Action, Knowledge};
use crate::Process;
use crate::detector::Liveness;

/// A leader that is lost twice in a row without a commit is bad luck. More suggest that leaders are slow and not
/// dead, so each further one is given twice as long.
const TAKEOVERS_BY_CHANCE: u32 = 2;

impl Knowledge<'_> {
    /// A follower watches only the leader, so the load on the store grows with the machines and not with their square.
    pub(super) fn watches_everyone(&self) -> bool {
        self.leads() || self.is_standalone()
    }

    /// Takes in the `ids` of all machines that have a heartbeat in the store.
    pub fn handle_listing(&mut self, ids: Vec<u64>) {
        if !self.watches_everyone() {
            return;
        }
        let in_log = self.log.members().map(|member| &member.process).chain(self.log.leader());
        let known: BTreeSet<_> = ids.into_iter().chain(in_log.map(|process| process.id)).collect();
        let forgotten =
            self.detector.forget(|id, liveness| liveness == Liveness::Gone && !known.contains(&id));
        self.actions.extend(forgotten.into_iter().map(Action::CancelRead));
        known.into_iter().for_each(|id| self.detector.watch(id));
        self.has_listed_machines = true;
    }

    /// Asks the hosts of silent machines whether those are still there.
    pub(super) fn knock_at_the_silent(&mut self) {
        let timeout = self.intervals().timeouts.direct / 2;
        let knocks = self.detector.take_due_knocks().into_iter();
        self.actions.extend(knocks.map(|(id, address)| Action::Knock(id, address, timeout)));
    }

    /// How many members come before this machine in the last epoch, without the one with the id `leader`.
    pub(super) fn members_ahead(&self, leader: u64) -> usize {
        let ahead = self.log.members().map(|member| member.process.id).take_while(|&id| id != self.id());
        ahead.filter(|&id| id != leader).count()
    }

    /// For an epoch that has just begun under this `leader`. The one before was led by the `predecessor`.
    pub(super) fn choose_whom_to_watch(&mut self, leader: &Process, predecessor: Option<u64>) {
        let is_takeover = predecessor != Some(leader.id);
        // If hints worked under the last leader, they should under this one. So machines that were lost together
        // with that leader are found as quickly as it was.
        let expects_hints = is_takeover && predecessor.is_some_and(|id| self.detector.relies_on_link(id));
        if is_takeover {
            // A new leader takes only machines whose heartbeats show that they have seen it take over.
            (self.news.is_unwritten, self.has_listed_machines) = (true, false);
            self.actions.push(Action::CancelListing);
        }
        if self.watches_everyone() {
            self.log.members().for_each(|member| self.detector.watch_process(&member.process, expects_hints));
            // A former follower no longer waits for its turn to suspect the old leader.
            predecessor.into_iter().for_each(|id| self.detector.extend_timeouts(id, 0, Duration::ZERO));
            self.detector.watch(leader.id);
        } else {
            let forgotten = self.detector.forget(|id, _| id != leader.id);
            self.actions.extend(forgotten.into_iter().map(Action::CancelRead));
            // Not all followers race to replace a silent leader: the first member does, then two more, then four.
            let turn = (1 + self.members_ahead(leader.id)).ilog2();
            let doublings = self.log.takeovers_since_commit.saturating_sub(TAKEOVERS_BY_CHANCE);
            self.detector.watch_process(leader, expects_hints);
            self.detector.extend_timeouts(leader.id, doublings, turn * self.intervals().hint);
        }
    }
}
