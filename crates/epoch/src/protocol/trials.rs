//! When a machine puts the store to a trial, and what it concludes. [`StoreAccess`](crate::detector::StoreAccess) says why.

use std::time::Duration;

use super::knowledge::Knowledge;
use crate::heartbeat::Heartbeat;

/// If leader after leader is found unable to write, they are more likely slow. So each one after this many is given
/// twice as long as the last, up to the second number of times.
const LEADERS_BY_CHANCE: u64 = 2;
const MOST_DOUBLINGS: u64 = 3;

/// Enough for the parts that two machines are loading.
const MOST_PARTS_ON_TRIAL: usize = 64;

impl Knowledge<'_> {
    /// Says in the heartbeat whether this machine `cannot_use_store`, and notes which of the others say so.
    pub fn note_access(&mut self, cannot_use_store: bool) {
        self.news.is_unwritten |=
            std::mem::replace(&mut self.heartbeat.cannot_use_store, cannot_use_store) != cannot_use_store;
        let complaining = self.detector.heartbeats().filter(|heartbeat| heartbeat.cannot_use_store);
        self.access.note_complaints(complaining.map(|heartbeat| heartbeat.id()).collect());
        if cannot_use_store {
            self.access.note_own_trouble();
        }
    }

    /// Whether there is cause for a trial, given whether some of this machine's own calls are `in_trouble`.
    pub fn needs_trial(&self, in_trouble: bool) -> bool {
        !self.is_standalone() && (in_trouble || self.access.needs_trials())
    }

    /// The parts that the next trial must read: those that an earlier one has, here or on a machine that complains, and
    /// those that this machine `fails_to_load`. So a part that nobody can read fails the trials of all.
    pub fn choose_parts_for_trial(&mut self, fails_to_load: Vec<usize>) -> Vec<usize> {
        let is_open = |it: &&Heartbeat| it.cannot_use_store && !self.access.is_at_fault(it.id());
        let of_others = self.detector.heartbeats().filter(is_open).flat_map(|it| it.parts_on_trial.clone());
        let parts = &mut self.heartbeat.parts_on_trial;
        for place in of_others.chain(fails_to_load) {
            if parts.len() < MOST_PARTS_ON_TRIAL && !parts.contains(&place) {
                parts.push(place);
            }
        }
        parts.clone()
    }

    pub fn handle_passed_trial(&mut self, time_taken: Duration) {
        self.heartbeat.parts_on_trial.clear();
        let timeout = self.intervals().timeouts.store;
        // A trial fails after a whole timeout. So on a store that is slow for all, some fail while others just pass.
        if time_taken > timeout / 2 {
            return self.access.note_own_trouble();
        }
        let claims = self.log.latest_epoch - self.log.epoch.as_ref().map_or(0, |epoch| epoch.number);
        let leaders = claims + u64::from(self.log.takeovers_since_commit);
        let doublings = leaders.saturating_sub(LEADERS_BY_CHANCE).min(MOST_DOUBLINGS);
        // That is as long as a machine gets whose hints arrive and whose heartbeats do not.
        self.access.note_passed_trial(self.detector.store_time(), 2 * timeout * (1 << doublings));
    }
}
