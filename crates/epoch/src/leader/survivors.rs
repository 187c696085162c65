//! What is left of a failed epoch for the next to go on with.

use ranvier_model::Step;

use super::view::LeaderView;
use crate::epoch::Epoch;
use crate::heartbeat::{Heartbeat, MachineRole};
use crate::{MOST_STEPS_AHEAD, Recovery, Schedule};

/// The place in the `last` epoch of a machine that still has the ranks which it had there. One that was about to get its
/// first neurons has none, or it would have to replay all of those by itself.
pub(crate) fn surviving_place(last: &Epoch, machine: &Heartbeat) -> Option<usize> {
    let place = last.place_of(machine.id()).filter(|_| !machine.awaits_first_neurons);
    place.filter(|&place| last.members[place].restarts == machine.restarts)
}

/// `None` if none of these `members` has any work to keep or to repeat. `schedule` is the last that this leader has made. The result has
/// no copies yet, since those depend on the plan.
pub(super) fn recovery(
    view: &LeaderView,
    members: &[&Heartbeat],
    schedule: Option<&Schedule>,
) -> Option<Recovery> {
    let last = view.epoch.filter(|last| view.committed < last.until)?;
    // No window can end within the output that is carried.
    let carried = last.carried.as_ref().map_or(0, |carried| carried.end);
    if carried > view.committed && members.iter().any(|it| it.until <= carried) {
        return None;
    }
    let has_worked =
        |it: &&&Heartbeat| surviving_place(last, it).is_some_and(|at| !last.members[at].stands_by);
    let survivors = || members.iter().filter(has_worked);
    let goes_on = view.me.role != MachineRole::Standalone && view.settings.outlives_a_loss();
    // Those who have just given all their neurons away still owe a stop those steps.
    let with_givers = last.while_handing_over(view.committed);
    let owes_steps = carried > view.committed && members.iter().any(|it| with_givers.involves(it.id()));
    if !goes_on || !owes_steps && survivors().next().is_none() {
        return None;
    }

    let paused = || survivors().filter_map(|it| it.paused.as_ref()).filter(|it| it.epoch == last.number);
    let running =
        survivors().filter(|it| it.epoch == last.number).filter_map(|it| it.reached(view.committed));
    let told = running.chain(paused().map(|it| it.step)).filter(|&step| step > view.committed);
    // Ranks that roll back forget how far they had come since they last said so.
    let untold = if view.can_keep_work { 0 } else { MOST_STEPS_AHEAD };
    let reached =
        told.map(|step| step.saturating_add(untold)).chain([last.reached()]).fold(view.committed, Step::max);
    let mut ends = match schedule.filter(|schedule| schedule.epoch == last.number) {
        Some(schedule) => schedule.ends.clone(),
        None => paused().flat_map(|it| it.ends.iter().copied()).collect(),
    };
    // The survivors may have begun to save at the end of a shorter launch that has been lost since.
    ends.extend((reached >= last.until).then_some(last.until));
    ends.retain(|&end| end > view.committed);
    ends.sort_unstable();
    ends.dedup();
    // An end that a paged epoch has only inherited may be that of a fixed window, and far ahead.
    let is_last_of_paging = |end: &&Step| last.is_paged() && !last.first_schedule().ends.contains(end);
    let reached = ends.last().filter(is_last_of_paging).map_or(reached, |&end| end.max(reached));
    Some(Recovery { follows: last.number, reached, ends, copies: Vec::new() })
}
