//! When machines that cannot hold the model save it for a stop all the same, in [turns](Plan::turns).

use std::task::{Poll, ready};

use ranvier_plan::Plan;

use super::selection::MemberSelection;
use super::view::LeaderView;
use super::{Kept, Leader, PlanFor, plan_with_reserve};
use crate::epoch::{Epoch, names};
use crate::heartbeat::Heartbeat;

impl Leader {
    /// Those of the `sound` machines that are to save their work for a stop, and their plan, in turns if need be. `None` if they
    /// have no work, or cannot save it.
    pub(super) fn plan_for_a_stop<'a>(
        &self,
        view: &LeaderView<'a>,
        mut sound: Vec<&'a Heartbeat>,
        may_take_turns: bool,
        plan_for: &mut PlanFor,
    ) -> Poll<Option<(Vec<&'a Heartbeat>, Plan)>> {
        let reached = self.recovery(view, &sound).map_or(0, |it| it.reached);
        if reached <= view.committed {
            return Poll::Ready(None);
        } else if let Ok(plan) = ready!(plan_for(&sound, Some(Kept { reached, in_turns: false }))) {
            return Poll::Ready(Some((sound, plan)));
        } else if !may_take_turns {
            return Poll::Ready(None);
        }
        // Neurons are dealt out by the machines' speeds, so a small newcomer would need many lots.
        let has_worked = |it: &&&Heartbeat| {
            view.epoch.into_iter().flat_map(Epoch::workers).any(|was| was.process.id == it.id())
        };
        let least_bytes = sound.iter().filter(has_worked).map(|it| it.capacity.memory_bytes).min();
        sound.retain(|it| Some(it.capacity.memory_bytes) >= least_bytes);
        plan_for(&sound, Some(Kept { reached, in_turns: true })).map(|plan| Some((sound, plan.ok()?)))
    }

    /// The reason for another epoch, if this one needs several lots and the machines that have come since can hold the model.
    /// To take all steps again is then far quicker.
    pub(super) fn end_of_turns(
        &self,
        view: &LeaderView,
        epoch: &Epoch,
        plan_for: &mut PlanFor,
    ) -> Option<String> {
        epoch.metadata.plan.as_ref()?.turns.filter(|&lots| lots > 1)?;
        // Only their last window shows exactly how far the ranks had come.
        self.scheduler.as_ref()?.held_at()?;
        let eligibility = |id| self.eligibility(view, id, None);
        let mut selection =
            MemberSelection::of(view, epoch.number, &Vec::from_iter(epoch.ids()), eligibility);
        for machines in [&mut selection.chosen, &mut selection.reserve] {
            machines.retain(|it| view.is_member(it.id()) || !self.quarantine.has_failed(it.id()));
        }
        let is_new = |it: &&&Heartbeat| !view.is_member(it.id());
        selection
            .chosen
            .iter()
            .chain(&selection.reserve)
            .find(is_new)
            .filter(|_| !selection.chosen.is_empty())?;
        let has_room = matches!(plan_with_reserve(&mut selection, plan_for, None), Poll::Ready(Ok(_)));
        has_room.then(|| {
            format!("{} joined", names(selection.chosen.iter().filter(is_new).map(|it| &it.process)))
        })
    }
}
