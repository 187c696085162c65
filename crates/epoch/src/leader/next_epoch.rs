//! Finding the members and the plan of an epoch, when the last one is over or there has been none.

use std::collections::BTreeSet;
use std::task::Poll;
use std::time::Duration;

use super::closing::PATIENCE_DIVISOR;
use super::quarantine::Eligibility;
use super::selection::MemberSelection;
use super::view::LeaderView;
use super::{Decision, Kept, Leader, PlanFor, Succession, plan_with_reserve};
use crate::detector::Liveness;
use crate::epoch::names;
use crate::heartbeat::MachineRole;
use crate::{Recovery, Settings};

/// How long a new run waits for all of its machines: batch systems and people start them unevenly.
const FIRST_GATHERING: Duration = Duration::from_secs(60);

impl Leader {
    pub(super) fn next_epoch<'a>(&mut self, view: &LeaderView<'a>, plan_for: &mut PlanFor) -> Decision<'a> {
        let Some((reason, since)) =
            self.vacancy.clone().filter(|_| !view.me.leaving || self.has_work_to_save)
        else {
            return Decision::Wait(None);
        };
        let Settings { machines, lost_machines, min_machines, .. } = *view.settings;
        let machines = machines.saturating_sub(lost_machines);
        let last =
            view.epoch.filter(|_| self.has_work_to_save).map(|it| it.while_handing_over(view.committed));
        let detained = Vec::from_iter(last.iter().flat_map(|last| last.ids()));
        let kept = self.recovery(view, &view.possible_heirs()).map_or(0, |it| it.reached);
        let eligibility = |id| match self.eligibility(view, id, None) {
            // An epoch ends with its shortest launch, so this one would cost the survivors their work.
            Eligibility::Eligible if view.heartbeat(id).is_some_and(|it| it.until < kept) => {
                Eligibility::LastResort { since: Duration::ZERO, suspicion: (0, 0) }
            }
            other => other,
        };
        let last_resorts = Vec::from_iter(
            view.present().map(|it| it.id()).filter(|&id| eligibility(id) != Eligibility::Eligible),
        );
        let mut selection = MemberSelection::of(view, self.since, &detained, eligibility);
        let has_undecided = !selection.undecided.is_empty();
        // Among many machines, some are always a little late. Following each such change, no plan would ever be in time.
        self.planned_for.take_if(|ids| !selection.hold_to(view, ids, &detained));
        let present = selection.chosen.len();

        let before = view.epoch.map_or(0, |epoch| epoch.ids().count());
        let may_wait = view.detector.store_time() - since < view.intervals.timeouts.store / 2;
        // A machine that was lost long ago leaves its heartbeat behind, and must not hold up every later takeover.
        let is_expected = |id| id == view.me.id() || view.is_member(id) || view.detector.has_shown_life(id);
        let mut undecided = selection.undecided.iter().map(|heartbeat| heartbeat.id());
        let is_open = undecided.any(|id| is_expected(id) && view.liveness(id) == Liveness::Alive);
        if may_wait && is_open && selection.regulars() < machines.max(before) {
            return Decision::Wait(None);
        }
        if self.losses.may_grow(view, &selection.chosen) {
            return Decision::Wait(None);
        }
        // Whoever relaunches one machine of a run that goes on is not starting the others.
        let has_survivor = selection.chosen.iter().any(|heartbeat| view.is_member(heartbeat.id()));
        let gathering = match view.epoch {
            None if present < machines => FIRST_GATHERING.max(view.intervals.timeouts.store),
            Some(epoch) if has_survivor || epoch.involves(view.me.id()) => Duration::ZERO,
            _ => view.settings.timeouts.store,
        };
        let came_and_died = view.detector.heartbeats().filter(|it| {
            let is_silent = view.liveness(it.id()) >= Liveness::Silent;
            it.role == MachineRole::Regular && view.detector.has_shown_life(it.id()) && is_silent
        });
        if view.me.role != MachineRole::Standalone
            && view.since_launch() < gathering
            && selection.regulars() + came_and_died.count() < machines
        {
            let started = selection.regulars();
            return Decision::Wait(Some(format!("for machines to start: {started} of {machines} are here")));
        }
        let missing = missing(view, &selection);
        // An epoch that only saves the work for a stop may have fewer.
        let only_saves = selection.chosen.iter().chain([&view.me]).any(|heartbeat| heartbeat.leaving);
        // A stop waits for one that may only have paused, but not for one in quarantine, whose fault may never end.
        let is_first_to_wait = view.epoch.is_some_and(|last| self.since <= last.number + 1);
        let is_recent = is_first_to_wait && view.detector.store_time() - since < view.settings.grace;
        let may_wake = is_recent && detained.iter().any(|&id| view.liveness(id) == Liveness::Silent);
        let may_get_more = may_wake || has_undecided;
        self.has_work_to_save &= present > 0 || may_get_more;
        if present == 0 || present < min_machines && !only_saves {
            return Decision::Wait(Some(format!(
                "for machines: {present} here, {min_machines} needed{missing}"
            )));
        }
        let kept =
            self.recovery(view, &selection.chosen).map(|it| Kept { reached: it.reached, is_paged: false });
        let for_plan = kept.filter(|_| view.can_keep_work);
        let mut plan = plan_with_reserve(&mut selection, plan_for, for_plan);
        let all = [&selection.chosen[..], &selection.reserve].concat();
        // The side that a partition left at work may be too small, and the other large enough by itself.
        let side = self
            .quarantine
            .other_side(&selection.chosen, &selection.reserve)
            .filter(|side| side.len() >= min_machines);
        if let Some(side) = side.filter(|_| matches!(plan, Poll::Ready(Ok(_))))
            && let alone @ (Poll::Pending | Poll::Ready(Ok(_))) = plan_for(&side, for_plan)
        {
            (plan, selection.chosen) = (alone, side);
        }
        let others = self.quarantine.without_cuts(&selection.chosen, all);
        if let Some(others) = others.filter(|_| matches!(plan, Poll::Ready(Ok(_))))
            && let theirs @ (Poll::Pending | Poll::Ready(Ok(_))) = plan_for(&others, for_plan)
        {
            (plan, selection.chosen) = (theirs, others);
        }
        // Paging can be slow, so a machine that may only have paused gets a moment to come back.
        let has_waited =
            !may_get_more || view.detector.store_time() - since >= view.settings.grace / PATIENCE_DIVISOR;
        let sound =
            Vec::from_iter(selection.chosen.iter().copied().filter(|it| !last_resorts.contains(&it.id())));
        let lacks_room =
            matches!(plan, Poll::Ready(Err(_))) || plan.is_ready() && sound.len() < selection.chosen.len();
        if lacks_room && only_saves && self.has_work_to_save {
            let would_lose_work =
                selection.chosen.iter().any(|it| kept.is_some_and(|kept| it.until < kept.reached));
            match self.plan_for_a_stop(view, sound, has_waited || would_lose_work, plan_for) {
                Poll::Ready(Some((savers, theirs))) => {
                    (selection.chosen, plan) = (savers, Poll::Ready(Ok(theirs)))
                }
                Poll::Ready(None) => {}
                Poll::Pending => plan = Poll::Pending,
            }
        }
        self.planned_for = plan.is_pending().then(|| selection.chosen.iter().map(|it| it.id()).collect());
        let Poll::Ready(plan) = plan else { return Decision::AwaitPlan };
        match plan {
            Ok(plan) => {
                let succession = match self.recovery(view, &selection.chosen) {
                    Some(recovery) if view.can_keep_work => Succession::Recovery(recovery),
                    Some(Recovery { reached, .. }) => Succession::Repetition(reached),
                    None => Succession::Rollback,
                };
                let reason = self.losses.complete(reason, view, &selection.chosen);
                Decision::NewEpoch { members: selection.chosen, plan, reason, succession }
            }
            Err(lack) if view.me.role == MachineRole::Standalone => Decision::TooSmall(lack),
            Err(lack) => {
                // No step can be committed without the lost neurons, and a stop has found no machine for those.
                self.has_work_to_save &= may_get_more || !only_saves;
                Decision::Wait(Some(format!("for machines with more memory: {lack}{missing}")))
            }
        }
    }
}

/// Names those whose return would help, as the end of a sentence.
fn missing(view: &LeaderView, selection: &MemberSelection) -> String {
    let known = BTreeSet::from_iter(selection.chosen.iter().chain(&selection.quarantined).map(|it| it.id()));
    let former = view.epoch.iter().flat_map(|epoch| &epoch.members).map(|member| &member.process);
    let lost = names(former.filter(|process| !known.contains(&process.id)));
    let quarantined = names(selection.quarantined.iter().map(|heartbeat| &heartbeat.process));
    let clauses = [("missing", lost), ("to be tried again", quarantined)];
    clauses.iter().filter(|(_, who)| !who.is_empty()).map(|(what, who)| format!("; {what}: {who}")).collect()
}
