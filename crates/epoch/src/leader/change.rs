//! Changing the plan of a sound epoch, at a step that still lies ahead, so that no work is lost.

use ranvier_model::Step;
use ranvier_plan::Plan;

use super::Succession;
use super::view::LeaderView;
use crate::detector::Liveness;
use crate::epoch::Epoch;
use crate::heartbeat::Heartbeat;
use crate::planning::Question;
use crate::windows::WindowScheduler;

/// An epoch that is to follow the running one.
#[derive(Debug)]
pub(super) struct PlannedChange {
    members: Vec<u64>,
    pub plan: Plan,
    pub reason: String,
    /// The step before which it should not take over.
    earliest: Step,
    /// It relieves a machine that holds the others up, or ends a plan that was made only for a replay. So the ranks lose little by
    /// standing still for it.
    is_urgent: bool,
    /// Its record has been offered to the log with a handover. An append that seems to have failed may still take effect,
    /// so the ranks must never pass the step that it names.
    is_offered: bool,
    /// Whether the machines have the memory for a handover, once that has been worked out.
    pub has_room: Option<bool>,
}

pub(super) enum ChangeProgress<'a> {
    /// The ranks are on their way to that step, or are saving what comes before it.
    Wait,
    /// It can no longer be done, and the ranks go on as they were.
    GiveUp,
    /// It can no longer be done, and the ranks may not go on. Only an epoch from the last commit is safe.
    Abort,
    Begin {
        members: Vec<&'a Heartbeat>,
        succession: Succession<'a>,
    },
}

impl PlannedChange {
    pub fn new(members: &[&Heartbeat], plan: Plan, reason: String) -> Self {
        Self {
            members: members.iter().map(|heartbeat| heartbeat.id()).collect(),
            plan,
            reason,
            earliest: 0,
            is_urgent: false,
            is_offered: false,
            has_room: None,
        }
    }

    pub fn not_before(self, earliest: Step) -> Self {
        Self { earliest, ..self }
    }

    pub fn urgent(self, is_urgent: bool) -> Self {
        Self { is_urgent, ..self }
    }

    pub fn is_offered(&self) -> bool {
        self.is_offered
    }

    /// What planning has yet to answer before the ranks of the `running` epoch are held.
    pub fn question(&self, running: &Epoch) -> Option<Question> {
        let old = running.metadata.plan.as_ref().filter(|_| self.has_room.is_none())?;
        let places = running.ids().map(|id| self.members.iter().position(|&member| member == id)).collect();
        Some(Question::Room { old: old.clone(), new: self.plan.clone(), places })
    }

    /// Has the ranks of the `running` epoch stand still for it, once it is known whether they are to hand their neurons over.
    pub fn hold(&mut self, view: &LeaderView, running: &Epoch, scheduler: &mut WindowScheduler) {
        if view.settings.handover_memory.is_none() || running.metadata.plan.is_none() {
            self.has_room = Some(true);
        }
        // Without room for their state on its way between the ranks, the neurons go through the store.
        if let Some(is_handover) = self.has_room {
            scheduler.hold(self.earliest, is_handover);
            if self.is_urgent {
                scheduler.hurry();
            }
        }
    }

    /// Says when the epoch after the `running` one can begin.
    pub fn next<'a>(
        &mut self,
        view: &LeaderView<'a>,
        running: &Epoch,
        scheduler: &mut WindowScheduler,
    ) -> ChangeProgress<'a> {
        let Some(is_handover) = self.has_room else { return ChangeProgress::Wait };
        let Some(end) = scheduler.held_at() else { return ChangeProgress::Wait };

        // A machine that is asked to stop stays for its window, and giving up after the offer would lose that.
        let stays = |heartbeat: &Heartbeat| self.is_offered || !heartbeat.leaving;
        let is_ready = |heartbeat: &&Heartbeat| {
            let is_alive = view.liveness(heartbeat.id()) < Liveness::Silent;
            is_alive && stays(heartbeat) && heartbeat.listeners.is_some() && heartbeat.until > end
        };
        let members: Option<Vec<_>> =
            self.members.iter().map(|&id| view.heartbeat(id).filter(is_ready)).collect();
        let Some(members) = members.filter(|_| end < running.until && stays(view.me)) else {
            if self.is_offered {
                return ChangeProgress::Abort;
            }
            scheduler.release();
            return ChangeProgress::GiveUp;
        };
        if is_handover && let Some(so_far) = view.shares_so_far(running, end) {
            self.is_offered = true;
            ChangeProgress::Begin { members, succession: Succession::Handover { step: end, so_far } }
        } else if view.committed == end {
            ChangeProgress::Begin { members, succession: Succession::Rollback }
        } else {
            ChangeProgress::Wait
        }
    }
}
