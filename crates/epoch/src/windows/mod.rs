//! Where windows end. All of that policy is here, and none of it does I/O.
//!
//! By default windows follow the clock. Ranks do not know in advance where a window ends, so they agree on it when
//! its time has come:
//!
//! ```text
//!  leader                                   each rank
//!    | a second has passed, and the last       |
//!    | window is committed: a request  ------> | proposes a step a little ahead, and will not pass it
//!    |                                 <------ |
//!    | the latest proposal is the end  ------> | goes on, and saves its state when it gets there
//! ```
//!
//! No rank can have passed that end, and none has to wait for it unless the answer is slower than last time. Only one
//! such window is saved at a time, so a slow store makes windows longer without anybody knowing its speed. The end is
//! never far from the slowest rank, since the ranks keep pace among themselves. If the steps become so much dearer that
//! it is still long in coming, the leader asks again, and an earlier end takes its place.
//!
//! The leader's [`Schedule`] and the machines' [`Position`]s travel in their heartbeats. They are advice: if machines
//! did disagree on an end, their shares would not make a commit.

mod scheduler;
mod speedometer;
mod tracker;

use std::ops::Range;
use std::time::Duration;

use ranvier_model::Step;
use serde::{Deserialize, Serialize};

pub(crate) use self::scheduler::{Situation, WindowScheduler};
pub use self::tracker::WindowTracker;

/// A failure loses the window in progress. A second is little beside the time that it takes to notice a failure.
const WINDOW_TIME: Duration = Duration::from_secs(1);

/// A window lasts at least this many times as long as saving it holds the ranks up.
const TIME_OVER_STALL: u32 = 25;

/// Gigabytes on their way to a store can halve the speed of the ranks, by the cores and the links that they take. So such a
/// state is on its way for at most one part in this many of the time.
const TIME_OVER_SAVING: u32 = 5;

/// A window lasts at most so long for each GB of a machine's state, unless saving it takes longer. That bounds the work at risk.
const LONGEST_S_PER_GB: f64 = 100.0;

/// With a fixed length, a rank may finish this many windows that are not committed. Short ones pass in less time
/// than a store takes to answer.
pub const WINDOWS_AHEAD: Step = 16;

/// What ends a window, apart from the end of the run and a stop.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WindowLength {
    /// Every multiple of so many steps.
    pub steps: Option<Step>,
    /// The clock, after this time or as soon afterwards as the store allows.
    pub time: Option<Duration>,
}

impl WindowLength {
    /// Windows by the clock, which also end at the multiples of any `steps`.
    pub fn by_clock(steps: Option<Step>) -> Self {
        Self { steps, time: Some(WINDOW_TIME) }
    }

    /// The same for a run that is expected to lose so much time with each save. It is needed before the first is measured.
    pub fn with_saves_that_cost(self, cost: Duration) -> Self {
        self.lasting(cost.saturating_mul(TIME_OVER_STALL))
    }

    /// The same for one whose state is expected to take so long to reach the store.
    pub fn with_saves_that_take(self, saving: Duration) -> Self {
        self.lasting(saving.saturating_mul(TIME_OVER_SAVING))
    }

    /// The same for an epoch with these `steps`, which it may have from another launch. Without any, it needs the clock.
    pub(crate) fn with_steps(self, steps: Option<Step>) -> Self {
        let has_lost_steps = self.steps.is_some() && steps.is_none();
        Self { steps, time: self.time.or(has_lost_steps.then_some(WINDOW_TIME)) }
    }

    fn lasting(self, least: Duration) -> Self {
        Self { time: self.time.map(|time| time.max(least)), ..self }
    }

    /// How long a save is taken to last. It is zero unless the state is large.
    pub(crate) fn time_of_a_save(self) -> Duration {
        self.time.unwrap_or_default().saturating_sub(WINDOW_TIME) / TIME_OVER_SAVING
    }

    /// Windows of so many steps, whatever the clock says.
    pub fn fixed(steps: Step) -> Self {
        Self { steps: Some(steps), time: None }
    }

    /// How long the clock lets a window last in a run whose state takes so long for `saving`, with a `stall` of the ranks, and of
    /// which a machine has at most so many `bytes`. The range ends with the longest that the last window may be.
    pub fn expected_times(&self, saving: Duration, stall: Duration, bytes: f64) -> Option<Range<Duration>> {
        let (time, longest) = (self.time?, longest_window(bytes).max(saving).saturating_add(stall));
        let usual = self.repaying(stall, saving).min(longest).max(time).max(saving);
        let last = usual + usual.saturating_sub(WINDOW_TIME);
        Some(usual..last.min(longest).max(usual + saving))
    }

    /// How long a window has to be to repay a save that has stalled the ranks and has been `on_its_way` for so long.
    fn repaying(self, stall: Duration, on_its_way: Duration) -> Duration {
        // A small state costs nothing while it waits for a slow store.
        let on_its_way = if self.time_of_a_save().is_zero() { Duration::ZERO } else { on_its_way };
        stall.saturating_mul(TIME_OVER_STALL).max(on_its_way.saturating_mul(TIME_OVER_SAVING))
    }
}

/// What the leader tells the ranks. Each one says all that there is to say, so only the latest matters.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    /// The epoch that it is for.
    pub epoch: u64,
    /// The ends that were agreed on and are not yet committed, in order.
    pub ends: Vec<Step>,
    /// No rank may pass this step. It is the end of the run, unless they are to stand still at a window's end.
    pub limit: Step,
    /// The number of the request for proposals that is open, if one is.
    pub request: Option<u32>,
    /// The ranks will stand still at `limit` until the log names their next plan. No window ends there, but they hand over
    /// their output so far, for that record to carry.
    pub awaits_handover: bool,
    /// A machine wants to leave, so the epoch ends with the next agreed end. There is no use in proposing a step ahead.
    #[serde(default)]
    pub is_last: bool,
    /// The ranks are to stand still as soon as they can, since a machine holds them up anyway. Its late answers would put a
    /// step that is proposed ahead far away.
    #[serde(default)]
    pub is_hurried: bool,
    /// A rank cannot take this step. The others go just that far, and say whether they have met an earlier dead end.
    #[serde(default)]
    pub dead_end: Option<Step>,
}

/// Where some ranks stand.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Position {
    /// The last step that all of them have taken.
    pub step: Step,
    /// The last step that any of them has told of.
    #[serde(default)]
    pub furthest: Step,
    /// Of the slowest, without the time in which the schedule held it up.
    pub steps_per_s: f64,
    /// The latest proposal, if all of them have answered the same request.
    pub proposal: Option<Proposal>,
    /// Whether one of them needs a commit soon, to make room for the spikes that it keeps.
    #[serde(default)]
    pub is_short_of_room: bool,
    /// Whether one has had to move those to temporary files. Even a window of a fixed length then ends early.
    #[serde(default)]
    pub has_spilled: bool,
}

/// An offer to end the window at this step or a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    /// What it answers.
    pub request: u32,
    /// It will not be passed until the request is closed.
    pub step: Step,
    /// The last step that a controller's instructions so far lead to.
    #[serde(default)]
    pub instructed: Option<Step>,
}

impl Position {
    /// The position of all these ranks together. `None` while one of them has told of none.
    pub fn of_all(positions: impl IntoIterator<Item = Option<Self>>) -> Option<Self> {
        positions.into_iter().reduce(|a, b| Some(a?.with(b?)))?
    }

    fn with(self, other: Self) -> Self {
        let proposals = self.proposal.zip(other.proposal).filter(|(a, b)| a.request == b.request);
        Self {
            step: self.step.min(other.step),
            furthest: self.furthest.max(other.furthest),
            steps_per_s: self.steps_per_s.min(other.steps_per_s),
            proposal: proposals.map(|(a, b)| Proposal {
                step: a.step.max(b.step),
                instructed: a.instructed.min(b.instructed),
                ..a
            }),
            is_short_of_room: self.is_short_of_room || other.is_short_of_room,
            has_spilled: self.has_spilled || other.has_spilled,
        }
    }

    /// Whether the leader needs this sooner than a regular heartbeat would bring it, which takes `delay`. The
    /// `limit` is the schedule's, unless that is the end of the run.
    pub(crate) fn is_urgent(&self, earlier: Option<Self>, limit: Option<Step>, delay: Duration) -> bool {
        let Some(earlier) = earlier else { return true };
        let nears_limit =
            limit.is_some_and(|limit| self.step_after(delay) >= limit) && self.step != earlier.step;
        nears_limit || self.proposal != earlier.proposal
    }

    pub(crate) fn step_after(&self, time: Duration) -> Step {
        self.step.saturating_add(steps_in(time, self.steps_per_s))
    }
}

fn steps_in(time: Duration, steps_per_s: f64) -> Step {
    (time.as_secs_f64() * steps_per_s) as Step
}

/// The longest that a window may last if a machine has so many `bytes` of state, and the store keeps up.
pub(crate) fn longest_window(bytes: f64) -> Duration {
    Duration::try_from_secs_f64(LONGEST_S_PER_GB * bytes / 1e9).unwrap_or(Duration::MAX).max(WINDOW_TIME)
}

/// The first multiple of `steps` after `step`.
pub(crate) fn multiple_after(step: Step, steps: Step) -> Step {
    (step / steps + 1).saturating_mul(steps)
}
