//! A leader that cannot keep up asks for a successor, and goes on leading until one has taken over.
//!
//! That is an ordinary change of leader, in which all members keep their work, the former leader too. If all machines are as
//! overloaded as this one, each change only costs time. So a follower that is behind itself does not take over. Nor does one that
//! has just caught up, since its leader is probably about to. And each leader waits longer than the last before it asks.

use std::time::Duration;

use super::knowledge::Knowledge;
use crate::{Epoch, Process};

/// The first leader asks once it has been behind for so many direct timeouts.
const TIMEOUTS_BEHIND: u32 = 2;

/// Each later one waits so many times as long as the last, up to the second number of times.
const GROWTH: u32 = 8;
const MOST_GROWTHS: u32 = 3;

/// Until the next commit, the timeouts of a leader that has stepped down are doubled so often.
const DOUBLINGS: u32 = 2;

/// Ends the reason of the epoch in which a successor takes over.
const CANNOT_KEEP_UP: &str = "the leader, cannot keep up";

#[derive(Default)]
pub(super) struct SteppingDown {
    /// How many leaders this machine has seen step down.
    predecessors: u32,
    /// Whether it was one of them.
    has_stepped_down: bool,
}

impl SteppingDown {
    /// Notes an `epoch` that has just begun. The one before was led by the `predecessor`.
    pub fn enter(&mut self, known: &mut Knowledge, epoch: &Epoch, predecessor: Option<u64>) {
        if predecessor != Some(epoch.metadata.leader.id) && epoch.metadata.reason.contains(CANNOT_KEEP_UP) {
            self.predecessors += 1;
            self.has_stepped_down |= predecessor == Some(known.id());
            // It is slow to answer its successor, and need not lose its work for that.
            predecessor
                .into_iter()
                .for_each(|id| known.detector.extend_timeouts(id, DOUBLINGS, Duration::ZERO));
        }
    }

    /// Whether a leader has stepped down already, or this one has been behind for twice as long as the first waits before it asks.
    pub fn has_been_tried(&self, known: &Knowledge) -> bool {
        self.predecessors > 0 || has_been_behind(known, 2 * TIMEOUTS_BEHIND)
    }

    /// Says in this machine's heartbeat whether it is behind, and wants a successor. It does not ask under MPI, or
    /// during a stop, which is nearly over anyway.
    pub fn publish(&self, known: &mut Knowledge) {
        let timeouts = TIMEOUTS_BEHIND * GROWTH.pow(self.predecessors.min(MOST_GROWTHS));
        let leads_many = known.leads() && known.is_large_run();
        let is_behind = leads_many && known.detector.is_behind();
        let cannot_keep_up = leads_many
            && has_been_behind(known, timeouts)
            && known.settings.outlives_a_loss()
            && !known.view().is_stopping();
        let heartbeat = &mut known.heartbeat;
        known.news.is_unwritten |=
            (heartbeat.is_behind, heartbeat.cannot_keep_up) != (is_behind, cannot_keep_up);
        (heartbeat.is_behind, heartbeat.cannot_keep_up) = (is_behind, cannot_keep_up);
    }

    /// The reason for an epoch in which this machine relieves the `leader`, if that is called for.
    pub fn reason_to_relieve(&self, known: &Knowledge, leader: &Process) -> Option<String> {
        let asks = known
            .detector
            .heartbeat(leader.id)
            .is_some_and(|it| it.cannot_keep_up && it.epoch == known.log.latest_epoch);
        let is_fit = known.view().takes_part(known.id())
            && !(self.has_stepped_down || known.heartbeat.leaving || known.heartbeat.cannot_use_store)
            && known
                .detector
                .own_load
                .has_kept_up_for(TIMEOUTS_BEHIND * known.intervals().usual_direct_timeout());
        (asks && is_fit).then(|| format!("{leader}, {CANNOT_KEEP_UP}"))
    }
}

/// Whether this machine has been behind for so many direct `timeouts`. It goes by the usual intervals, since a leader that keeps up
/// only because the run has slowed down for it still wants a successor.
fn has_been_behind(known: &Knowledge, timeouts: u32) -> bool {
    known.detector.own_load.time_behind(1) >= Some(timeouts * known.intervals().usual_direct_timeout())
}
