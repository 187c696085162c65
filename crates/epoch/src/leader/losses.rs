//! Counting the machines that an epoch has lost, for the reason of the next.
//!
//! Machines that fail together are given up one after the other, and the first of them ends the epoch. So they can be counted only
//! once the members of the next epoch are chosen.

use std::collections::BTreeSet;

use tokio::time::Instant;

use super::closing::has_left_idle;
use super::view::LeaderView;
use crate::detector::Liveness;
use crate::heartbeat::{Heartbeat, MachineRole};

/// The ids of the machines that have ended an epoch.
#[derive(Debug, Default, PartialEq)]
pub(super) struct Losses {
    /// Those that the reason tells of. There are none if the epoch has ended for something else than a loss.
    pub named: BTreeSet<u64>,
    /// Those that were given up at the same moment.
    pub unnamed: BTreeSet<u64>,
    /// When that was.
    pub found: Option<Instant>,
}

impl Losses {
    /// Whether one of these `members` has been quiet since before the loss was found. It has probably failed with the others, and
    /// would end the next epoch a moment later. It soon either speaks or becomes a suspect.
    pub fn may_grow(&self, view: &LeaderView, members: &[&Heartbeat]) -> bool {
        let Some(found) = self.found else { return false };
        let least = view.now - found + 2 * view.intervals.hint;
        let is_quiet =
            |id| view.liveness(id) == Liveness::Alive && view.detector.link_silence(id) >= Some(least);
        view.now - found < view.intervals.timeouts.direct / 2 && members.iter().any(|it| is_quiet(it.id()))
    }

    /// Adds to the `reason` how many other machines were lost, if the next epoch has these `members`.
    pub fn complete(&self, reason: String, view: &LeaderView, members: &[&Heartbeat]) -> String {
        let Some(last) = view.epoch.filter(|_| !self.named.is_empty()) else { return reason };
        let staying = BTreeSet::from_iter(members.iter().map(|it| it.id()));
        let is_excused = |it: &Heartbeat| {
            it.leaving || it.role == MachineRole::Spare && view.liveness(it.id()) == Liveness::Alive
        };
        let absent = last.members.iter().filter(|it| !has_left_idle(view, it)).map(|it| it.process.id);
        let absent =
            absent.filter(|id| !staying.contains(id) && !view.heartbeat(*id).is_some_and(is_excused));
        match BTreeSet::from_iter(absent.chain(self.unnamed.iter().copied())).difference(&self.named).count()
        {
            0 => reason,
            1 => format!("{reason}, and 1 more was lost"),
            more => format!("{reason}, and {more} more were lost"),
        }
    }
}
