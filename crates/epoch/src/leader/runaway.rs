//! Stops a runaway soon, although a window may span many stretches of the [rate limit](crate::rate_limit).
//!
//! The workers' heartbeats have the counts of their windows so far. If those pass the limit, the window ends at once, and its
//! commit fails the run. A script must fail with the commit that ends the stretch, whatever the clock does. So its run goes back
//! to the last commit, and ends a window just there.

use std::time::Duration;

use ranvier_model::Step;
use ranvier_plan::Rank;
use ranvier_store::StretchCounts;
use tokio::time::Instant;

use super::view::LeaderView;
use crate::Verdicts;
use crate::epoch::Epoch;
use crate::heartbeat::Saved;

/// The counts of all machines are added up this often.
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// What the leader has found in the uncommitted steps of one epoch.
#[derive(Debug, Default)]
pub(super) struct RunawayWatch {
    /// The end of the first stretch that is known to have too many spikes.
    pub stretch_end: Option<Step>,
    looked: Option<Instant>,
}

impl RunawayWatch {
    /// Judges the workers' counts so far, if that is due. They can only be too low.
    pub fn look(&mut self, view: &LeaderView, epoch: &Epoch) {
        if self.looked.is_some_and(|at| view.now - at < LOOK_EVERY) {
            return;
        }
        self.looked = Some(view.now);
        let heartbeats = epoch.workers().filter_map(|member| view.heartbeat(member.process.id));
        let windows = heartbeats.filter(|it| it.epoch == epoch.number).flat_map(|it| &it.unsaved_counts);
        let uncommitted = windows.filter(|(start, _)| *start >= view.committed).map(|(_, counts)| counts);
        self.stretch_end = first_excess(view, epoch, uncommitted);
    }

    /// Whether these `shares` of a whole window go beyond the step at which a script has to fail.
    pub fn is_passed_by(&mut self, view: &LeaderView, epoch: &Epoch, shares: &[(Rank, Saved)]) -> bool {
        if view.settings.verdicts != Verdicts::AtStretchEnds {
            return false;
        }
        let counts = shares.iter().map(|(_, saved)| &saved.share.stretches);
        let passed = first_excess(view, epoch, counts).filter(|&end| end < shares[0].1.share.end);
        self.stretch_end = passed.or(self.stretch_end);
        passed.is_some()
    }

    /// Whether a script has to fail at a step that is neither among the agreed `ends` of windows nor the end of the `epoch`.
    pub fn needs_another_end(&self, view: &LeaderView, epoch: &Epoch, ends: &[Step]) -> bool {
        view.settings.verdicts == Verdicts::AtStretchEnds
            && self.stretch_end.is_some_and(|end| end < epoch.until && !ends.contains(&end))
    }
}

/// The end of the first stretch that has too many spikes, with these `counts` of uncommitted steps.
fn first_excess<'a>(
    view: &LeaderView,
    epoch: &Epoch,
    counts: impl Iterator<Item = &'a StretchCounts>,
) -> Option<Step> {
    let limit = view.rate_limit.filter(|_| epoch.window.is_none())?;
    let carried = epoch.carried.as_ref().filter(|carried| carried.end > view.committed);
    let mut all = carried.map(|carried| carried.stretches.clone()).unwrap_or_default();
    counts.for_each(|more| all += more);
    limit.first_excess(view.network, view.committed, &all)
}
