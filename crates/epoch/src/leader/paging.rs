//! When machines that cannot hold the model save it for a stop all the same, by [paging](Plan::is_paged).

use std::task::{Poll, ready};

use ranvier_plan::Plan;

use super::view::LeaderView;
use super::{Kept, Leader, PlanFor};
use crate::epoch::Epoch;
use crate::heartbeat::Heartbeat;

impl Leader {
    /// Those of the `sound` machines that are to save their work for a stop, and their plan, paged if need be. `None` if they
    /// have no work, or cannot save it.
    pub(super) fn plan_for_a_stop<'a>(
        &self,
        view: &LeaderView<'a>,
        mut sound: Vec<&'a Heartbeat>,
        may_page: bool,
        plan_for: &mut PlanFor,
    ) -> Poll<Option<(Vec<&'a Heartbeat>, Plan)>> {
        let reached = self.recovery(view, &sound).map_or(0, |it| it.reached);
        if reached <= view.committed {
            return Poll::Ready(None);
        } else if let Ok(plan) = ready!(plan_for(&sound, Some(Kept { reached, is_paged: false }))) {
            return Poll::Ready(Some((sound, plan)));
        } else if !may_page {
            return Poll::Ready(None);
        }
        // Neurons are dealt out by the machines' speeds, so a small newcomer would page the most.
        let has_worked = |it: &&&Heartbeat| {
            view.epoch.into_iter().flat_map(Epoch::workers).any(|was| was.process.id == it.id())
        };
        let least_bytes = sound.iter().filter(has_worked).map(|it| it.capacity.memory_bytes).min();
        sound.retain(|it| Some(it.capacity.memory_bytes) >= least_bytes);
        plan_for(&sound, Some(Kept { reached, is_paged: true })).map(|plan| Some((sound, plan.ok()?)))
    }
}
