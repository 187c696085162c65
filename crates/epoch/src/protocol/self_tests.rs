//! When a machine tests its access to the store, and what it concludes. [`StoreAccess`](crate::detector::StoreAccess) says why.

use std::time::Duration;

use ranvier_store::SelfTest;

use super::fault_search::FailingTransfers;
use super::knowledge::Knowledge;
use crate::heartbeat::Heartbeat;

/// If leader after leader is found unable to write, they are more likely slow. So each one after this many is given
/// twice as long as the last, up to the second number of times.
const LEADERS_BY_CHANCE: u64 = 2;
const MOST_DOUBLINGS: u64 = 3;

/// What most machines suffer is more likely a fault of the store, and going on without them costs more. So they are given
/// this many times as long.
const PATIENCE_WITH_MOST: u32 = 4;

/// Enough for the parts that two machines are loading.
const MOST_PARTS_TESTED: usize = 64;

impl Knowledge<'_> {
    /// Says in the heartbeat whether this machine cannot use the store, and notes which of the others say so.
    pub fn note_access(&mut self, fails_self_test: bool, fails_log: bool) {
        let cannot_use_store = fails_log || fails_self_test && !self.is_trying_for_another;
        self.news.is_unwritten |=
            std::mem::replace(&mut self.heartbeat.cannot_use_store, cannot_use_store) != cannot_use_store;
        let complaining = self.detector.heartbeats().filter(|heartbeat| heartbeat.cannot_use_store);
        self.access.note_complaints(complaining.map(|heartbeat| heartbeat.id()).collect());
        if fails_self_test || fails_log {
            self.access.note_own_trouble();
        }
    }

    /// Whether there is cause for a self-test, given whether some of this machine's own calls are `in_trouble`.
    pub fn needs_self_test(&self, in_trouble: bool) -> bool {
        !self.is_standalone() && (in_trouble || self.access.needs_self_tests())
    }

    /// Notes which of this machine's transfers are `failing`. One that is left out has none, and goes on with the self-test that
    /// it has failed.
    pub fn note_transfers(&mut self, failing: FailingTransfers, is_member: bool) {
        self.fault_search.follow(failing);
        let is_judging = self.leads() && self.access.needs_self_tests();
        if is_member && !is_judging && !self.fault_search.is_under_way() {
            self.heartbeat.self_test.transfer = None;
        }
    }

    /// What the next self-test must do: all that an earlier one has, here or on a machine that complains, and what this
    /// machine's own calls fail at. So what nobody can do fails the self-tests of all.
    pub fn choose_self_test(&mut self) -> SelfTest {
        let leads = self.leads();
        let is_open = |it: &&Heartbeat| it.cannot_use_store && !self.access.is_at_fault(it.id());
        let of_others = || self.detector.heartbeats().filter(is_open).map(|it| &it.self_test);
        let (own, self_test) = (self.fault_search.next_self_test(), &mut self.heartbeat.self_test);
        for other in of_others().chain([&own]) {
            self_test.writes_parts |= other.writes_parts;
            for &place in &other.reads {
                if self_test.reads.len() < MOST_PARTS_TESTED && !self_test.reads.contains(&place) {
                    self_test.reads.push(place);
                }
            }
        }
        let (of_another, seeks_room) =
            of_others().find_map(|it| Some((it.transfer.clone()?, it.seeks_room))).unzip();
        let seeks_room = seeks_room == Some(true);
        // A leader that fails another's transfer must be found out. A follower does not pass it on, or many machines
        // could keep each other busy with it.
        let is_fit_to_judge = !self.fault_search.is_under_way()
            && (leads || self_test.transfer.is_none() && !self.heartbeat.cannot_use_store);
        let adopted =
            self.fault_search.adopt(of_another.as_ref().filter(|_| is_fit_to_judge && leads), seeks_room);
        self.is_trying_for_another = of_another.is_some() && is_fit_to_judge && !leads;
        if self.is_trying_for_another {
            return SelfTest { transfer: of_another, seeks_room, ..self_test.clone() };
        }
        if of_another.is_some() && !is_fit_to_judge {
            self.access.note_own_trouble();
        }
        if self_test.transfer.is_none() {
            self_test.seeks_room = own.seeks_room || adopted.is_some() && seeks_room;
            self_test.transfer = own.transfer.or(adopted);
        }
        self_test.clone()
    }

    /// A self-test that `seeks_room` is never too slow. It shows that there was room for as long as it has taken.
    pub fn handle_passed_self_test(&mut self, time: Duration, seeks_room: bool) {
        let (time_taken, with_room) =
            if seeks_room { (Duration::ZERO, time) } else { (time, Duration::ZERO) };
        self.heartbeat.self_test = SelfTest::default();
        let timeout = self.intervals().timeouts.store;
        let is_growing = self.fault_search.note_passed_self_test(time_taken, timeout);
        // A self-test fails after a whole timeout. So on a store that is slow for all, some fail while others just pass.
        if time_taken > timeout / 2 {
            return self.access.note_own_trouble();
        }
        let claims = self.log.latest_epoch - self.log.epoch.as_ref().map_or(0, |epoch| epoch.number);
        let leaders = claims + u64::from(self.log.takeovers_since_commit);
        let doublings = leaders.saturating_sub(LEADERS_BY_CHANCE).min(MOST_DOUBLINGS);
        // That is as long as a machine gets whose hints arrive and whose heartbeats do not.
        let patience = 2 * timeout * (1 << doublings);
        let factor = if self.view().do_most_complain() { PATIENCE_WITH_MOST } else { 1 };
        // A larger self-test may yet fail here too.
        let patience = if is_growing { Duration::MAX } else { factor * patience };
        self.access.note_passed_self_test(self.detector.store_time(), with_room, patience);
    }
}
