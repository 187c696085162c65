//! States that stay after the next commit, so that forks and replays can begin there.
//!
//! An epoch has the [`KeepSchedule`] that its leader was launched with. Each commit has the [`KeptStates`] so far, as it has
//! the totals, so the last commit is all that a collector or a fork has to read.

use std::iter::successors;
use std::ops::Range;

use ranvier_model::Step;
use serde::{Deserialize, Serialize};

use super::{Commit, LogSummary, Parts};
use crate::{Result, Store};

/// The steps at which a run is to keep its state. A window ends at each.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeepSchedule {
    /// All multiples of this.
    pub every: Option<Step>,
    /// And these, which ascend.
    pub at: Vec<Step>,
}

impl KeepSchedule {
    /// Whether it has no steps.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// The first of its steps after `step`.
    pub fn after(&self, step: Step) -> Option<Step> {
        let multiple = self.every.and_then(|every| step.checked_add(1)?.checked_next_multiple_of(every));
        let chosen = self.at.get(self.at.partition_point(|&at| at <= step)).copied();
        multiple.into_iter().chain(chosen).min()
    }

    /// Whether `step` is one of its steps.
    pub fn contains(&self, step: Step) -> bool {
        self.after(step.saturating_sub(1)) == Some(step)
    }

    /// Its steps in `(start, end]`.
    pub fn within(&self, Range { start, end }: Range<Step>) -> impl Iterator<Item = Step> {
        successors(self.after(start), |&step| self.after(step)).take_while(move |&step| step <= end)
    }
}

/// The states that a run has kept.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptStates {
    /// In order. States at an interval take one entry, so records do not grow with the run.
    steps: Vec<EvenSteps>,
    /// What they took when they were committed.
    pub bytes: u64,
}

/// The steps `first`, `first + interval` and so on through `last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct EvenSteps {
    first: Step,
    last: Step,
    interval: Step,
}

static NONE_KEPT: KeptStates = KeptStates { steps: Vec::new(), bytes: 0 };

impl KeptStates {
    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.steps.is_empty()
    }

    /// Their steps, in order.
    pub fn steps(&self) -> impl Iterator<Item = Step> {
        self.steps.iter().flat_map(|it| (it.first..=it.last).step_by(it.interval.max(1) as usize))
    }

    /// The last of them at or before `step`.
    pub fn latest_through(&self, step: Step) -> Option<Step> {
        let &EvenSteps { first, last, interval } = self.steps.iter().rfind(|it| it.first <= step)?;
        Some(last.min(step - (step - first) % interval.max(1)))
    }

    /// Whether the state at `step` is among them.
    pub fn contains(&self, step: Step) -> bool {
        self.latest_through(step) == Some(step)
    }

    fn push(&mut self, step: Step, bytes: u64) {
        self.bytes = self.bytes.saturating_add(bytes);
        match self.steps.last_mut() {
            Some(it) if it.first == it.last || step - it.last == it.interval => {
                (it.interval, it.last) = (step - it.last, step)
            }
            _ => self.steps.push(EvenSteps { first: step, last: step, interval: 1 }),
        }
    }
}

impl LogSummary {
    /// The states of its windows that stay. The one that a fork began with is not among them.
    pub fn kept_states(&self) -> &KeptStates {
        self.last_commit().map_or(&NONE_KEPT, |commit| &commit.kept_states)
    }

    /// Whether the next commit keeps its state, if it ends at this step.
    pub fn will_keep(&self, end: Step) -> bool {
        end > self.committed() && self.epoch().is_some_and(|epoch| epoch.keep.contains(end))
    }

    /// What the next commit has to say, if it has this `state`.
    pub(super) fn kept_states_with(&self, state: &Parts) -> KeptStates {
        let mut kept = self.kept_states().clone();
        if self.will_keep(state.end) {
            kept.push(state.end, state.bytes());
        }
        kept
    }
}

impl Store {
    /// The last step at or before `step` from which the run can be computed again: that of a kept state, or else its start.
    /// The state of the last commit does not count, since a run that goes on deletes it.
    pub async fn nearest_state(&self, log: &LogSummary, step: Step) -> Result<Step> {
        match log.kept_states().latest_through(step) {
            Some(kept) if self.is_whole(log).await? => Ok(kept),
            _ => Ok(log.header().start()),
        }
    }

    /// The commit that ends at `step`, if the store has its state: because that is kept, or is the last.
    pub async fn commit_with_state(&self, log: &LogSummary, step: Step) -> Result<Option<Commit>> {
        if step != log.committed() && !log.kept_states().contains(step) {
            return Ok(None);
        }
        Ok(self.commits(log, step.saturating_sub(1)..step).await?.pop())
    }

    /// False if the run is retired, and may have been trimmed to its log.
    pub async fn is_whole(&self, log: &LogSummary) -> Result<bool> {
        Ok(self.runs().await?.retired.iter().all(|run| run.id != log.run() || run.is_whole()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_schedule_comes_back_from_its_kept_states_and_an_interval_takes_one_entry() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..500 {
            let (every, one_in) =
                (rng.bool().then(|| rng.u32(1..40)), rng.choice([2, 30, u32::MAX]).unwrap());
            let schedule = KeepSchedule { every, at: (1..200).filter(|_| rng.u32(..one_in) == 0).collect() };
            let is_asked =
                |step: &Step| schedule.at.contains(step) || every.is_some_and(|it| step.is_multiple_of(it));
            let (expected, mut kept) = (Vec::from_iter((21..=150).filter(is_asked)), KeptStates::default());
            schedule.within(20..150).for_each(|step| kept.push(step, 3));
            assert_eq!(
                (Vec::from_iter(kept.steps()), kept.bytes),
                (expected.clone(), 3 * expected.len() as u64)
            );
            assert!(!schedule.at.is_empty() || kept.steps.len() <= 1);
            for step in 0..170 {
                assert_eq!(kept.latest_through(step), expected.iter().copied().rfind(|&it| it <= step));
                assert_eq!(schedule.contains(step), step > 0 && is_asked(&step));
            }
        }
    }
}
