//! Ending an epoch without losing a step, because a machine that it needs has been asked to stop, or its leader is to keep other states.
//!
//! The ranks agree on a last window and stand still at its end. Once that is committed, the leader dismisses the
//! machines that want to leave. So whoever is stopped a moment later has nothing left to save.

use std::time::Duration;

use ranvier_model::Step;
use tokio::time::Instant;

use super::view::LeaderView;
use crate::detector::Liveness;
use crate::epoch::{Epoch, Member, names};
use crate::heartbeat::Heartbeat;
use crate::windows::WindowScheduler;
use crate::{OPEN_END, Schedule};

/// A window of a fixed length gets this fraction of the grace period to reach its end. The rest is for saving it.
pub(super) const PATIENCE_DIVISOR: u32 = 5;

/// An epoch's way to its last commit. There is no way back.
#[derive(Debug)]
pub(super) struct Closing {
    /// For the next epoch.
    reason: String,
    /// When the last window is to end wherever the ranks are. `None` once that has been asked for.
    cut_short_at: Option<Instant>,
    /// From when on steps count as progress. A rank that has become slow can be minutes behind, and any other is done by then.
    steps_count_from: Instant,
    /// The sum of the steps that the workers had last reached.
    steps: u64,
    /// When ranks were last seen at work on those or on a recovery, counted from the leader's launch.
    last_at_work: Duration,
}

impl Closing {
    /// Asks the ranks for a last window, if the `epoch` cannot go on without those who are leaving, or have left.
    /// So it does if the epoch has an earlier leader's states to keep, since this one's come into force only at a commit.
    pub fn begin(view: &LeaderView, epoch: &Epoch, scheduler: &mut WindowScheduler) -> Option<Self> {
        let is_present = |id| view.liveness(id) < Liveness::Silent;
        let is_leaving = |id| is_present(id) && view.heartbeat(id).is_some_and(|it| it.leaving);
        let staying = epoch.ids().filter(|&id| is_present(id) && !is_leaving(id)).count();
        let is_needed = |member: &&Member| !member.stands_by || staying < view.settings.min_machines;
        let epoch = epoch.while_handing_over(view.committed);
        let needed = || epoch.members.iter().filter(is_needed);
        let others = needed().map(|member| &member.process).filter(|process| process.id != view.me.id());
        let leaving = names(others.chain([&view.me.process]).filter(|process| is_leaving(process.id)));
        let gone = names(needed().filter(|member| has_left_idle(view, member)).map(|member| &member.process));
        let keeps_other_states = !view.settings.keep.is_empty() && view.settings.keep != epoch.keep;
        let reason = match (leaving.is_empty(), gone.is_empty()) {
            (false, _) => format!("{leaving} left"),
            (true, false) => format!("{gone} left or died"),
            (true, true) if epoch.is_paged() => "the machines cannot hold the model".into(),
            (true, true) if keeps_other_states => "the new leader was launched to keep other states".into(),
            (true, true) => return None,
        };
        let is_urgent = epoch.is_paged() || keeps_other_states;
        let cut_short_at = (!is_urgent).then(|| view.now + view.settings.grace / PATIENCE_DIVISOR);
        match cut_short_at {
            Some(_) => scheduler.close(owed(&epoch), view.now),
            None => scheduler.cut_short(owed(&epoch), view.now),
        }
        let steps_count_from = view.now + view.settings.grace / 2;
        Some(Self { reason, cut_short_at, steps_count_from, steps: 0, last_at_work: Duration::ZERO })
    }

    pub fn update(&mut self, view: &LeaderView, epoch: &Epoch, scheduler: &mut WindowScheduler) {
        let is_under_way =
            view.position(epoch).zip(scheduler.held_at()).is_some_and(|(at, end)| at.step < end);
        if is_under_way && self.cut_short_at.take_if(|at| view.now >= *at).is_some() {
            scheduler.cut_short(owed(epoch), view.now);
        }
        let steps = epoch
            .workers()
            .filter_map(|it| view.heartbeat(it.process.id)?.furthest_step())
            .map(u64::from)
            .sum();
        let has_stepped = std::mem::replace(&mut self.steps, steps) < steps;
        if is_recovering(view, epoch) || has_stepped && view.now >= self.steps_count_from {
            self.last_at_work = view.since_launch();
        }
    }

    /// Grows with each commit, with the parts that the workers and the leader write, with the steps that the workers replay,
    /// and with the time that they are at work.
    pub fn progress(&self, view: &LeaderView, epoch: &Epoch) -> u64 {
        let replayed = |it: &Heartbeat| {
            it.furthest_step()
                .filter(|_| it.epoch == epoch.number)
                .unwrap_or(0)
                .clamp(epoch.start, epoch.reached())
        };
        let heartbeats = epoch.workers().filter_map(|member| view.heartbeat(member.process.id));
        self.last_at_work.as_secs()
            + u64::from(view.committed)
            + view.me.parts_written
            + heartbeats.map(|it| it.parts_written + u64::from(replayed(it))).sum::<u64>()
    }

    /// Gives the reason for the next epoch, once this one has nothing more to commit.
    pub fn outcome(&self, view: &LeaderView, epoch: &Epoch, scheduler: &WindowScheduler) -> Option<String> {
        let is_building = |it: &Heartbeat| it.epoch == epoch.number && it.is_still_building;
        let has_no_window = view.committed >= epoch.reached()
            && epoch.workers().any(|it| view.heartbeat(it.process.id).is_some_and(is_building));
        (has_no_window
            || lacks_instructions(view, epoch, scheduler.schedule())
            || view.committed >= scheduler.held_at()?)
        .then(|| self.reason.clone())
    }
}

/// The steps of earlier epochs that the last window has to take in, even if no rank has had the memory to keep them. A script
/// may have taken its steps back.
fn owed(epoch: &Epoch) -> Step {
    if epoch.until == OPEN_END { 0 } else { epoch.reached().min(epoch.until) }
}

/// Whether some ranks can never get to the next window's end, since their script has died before it told them how.
fn lacks_instructions(view: &LeaderView, epoch: &Epoch, schedule: &Schedule) -> bool {
    let next_end = schedule.ends.first().filter(|_| schedule.request.is_none());
    let is_stuck = |it: &Heartbeat| {
        let instructed = it.position.and_then(|position| position.proposal?.instructed);
        it.is_still_building || instructed.zip(next_end).is_some_and(|(instructed, &end)| instructed < end)
    };
    let mut heartbeats = epoch.workers().filter_map(|member| view.heartbeat(member.process.id));
    epoch.until == OPEN_END
        && heartbeats.any(|it| it.has_lost_controller && it.epoch == epoch.number && is_stuck(it))
}

/// Whether any rank is at work on the recovery or the handover of uncommitted steps. Building, loading and moving neurons can take minutes
/// without a step or a part. A rank that hangs in that is restarted by its machine, but one may wait for a script for ever.
fn is_recovering(view: &LeaderView, epoch: &Epoch) -> bool {
    let is_at_work = |it: &Heartbeat| {
        it.epoch == epoch.number
            && it.standstill.time.is_zero()
            && it.store_trouble.is_none()
            && view.liveness(it.id()) == Liveness::Alive
    };
    view.committed < owed(epoch)
        && view.me.store_trouble.is_none()
        && epoch.workers().filter_map(|member| view.heartbeat(member.process.id)).any(is_at_work)
}

/// Whether a member that has no share in any window is gone. It may have been stopped before it had read of its epoch, and
/// so have left without asking.
pub(super) fn has_left_idle(view: &LeaderView, member: &Member) -> bool {
    member.stands_by && view.liveness(member.process.id) == Liveness::Gone
}
