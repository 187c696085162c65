//! What is left of a failed epoch for the next to go on with.

use ranvier_model::Step;
use ranvier_plan::Carrier;

use super::view::LeaderView;
use crate::epoch::Epoch;
use crate::heartbeat::Heartbeat;
use crate::{Recovery, Schedule};

/// The place in the `last` epoch of a machine that still has the ranks which it had there.
pub(crate) fn surviving_place(last: &Epoch, machine: &Heartbeat) -> Option<usize> {
    last.place_of(machine.id()).filter(|&place| last.members[place].restarts == machine.restarts)
}

/// `None` if none of these `members` can keep any work. `schedule` is the last that this leader has made. The result has
/// no copies yet, since those depend on the plan.
pub(super) fn recovery(
    view: &LeaderView,
    members: &[&Heartbeat],
    schedule: Option<&Schedule>,
) -> Option<Recovery> {
    // Until a handover is committed, its last window is owed by the neurons' earlier owners.
    let last = view.epoch.filter(|last| (last.start..last.until).contains(&view.committed))?;
    let has_worked =
        |it: &&&Heartbeat| surviving_place(last, it).is_some_and(|at| !last.members[at].stands_by);
    let survivors = || members.iter().filter(has_worked);
    let has_kept_spikes = last.workers().count() > 1 && view.settings.carrier != Carrier::Mpi;
    survivors().next().filter(|_| has_kept_spikes)?;

    let paused = || survivors().filter_map(|it| it.paused.as_ref()).filter(|it| it.epoch == last.number);
    let running = survivors().filter(|it| it.epoch == last.number).filter_map(|it| it.furthest_step());
    let earlier = last.metadata.recovery.as_ref().map(|earlier| earlier.reached);
    let reached = running.chain(paused().map(|it| it.step)).chain(earlier).fold(view.committed, Step::max);
    let mut ends = match schedule.filter(|schedule| schedule.epoch == last.number) {
        Some(schedule) => schedule.ends.clone(),
        None => paused().flat_map(|it| it.ends.iter().copied()).collect(),
    };
    ends.retain(|&end| end > view.committed);
    ends.sort_unstable();
    ends.dedup();
    Some(Recovery { follows: last.number, reached, ends, copies: Vec::new() })
}
