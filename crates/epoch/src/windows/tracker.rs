//! A rank's side of the agreement on windows.

use std::time::Duration;

use ranvier_model::Step;
use ranvier_store::{KeepSchedule, RankOutput};
use tokio::time::Instant;

use super::speedometer::Speedometer;
use super::{Position, Proposal, Schedule, WINDOWS_AHEAD, multiple_after, steps_in};
use crate::{InstructionQueue, OPEN_END, Steer};

/// A proposal lies this many times as far ahead as the rank expects to get before the answer comes.
const PROPOSAL_MARGIN: u32 = 2;

/// What is assumed until an answer has come: about four calls on a shared store.
const FIRST_ANSWER_TIME: Duration = Duration::from_millis(100);

/// Follows the leader's [`Schedule`] for one rank in one epoch.
///
/// Over and over: give it the commands that have come, send what [`poll_position`](Self::poll_position) gives, and
/// then either finish the window if it [`ends_at`](Self::ends_at) the rank's step, or advance up to the
/// [`stop`](Self::stop).
#[derive(Clone, Debug)]
pub struct WindowTracker {
    until: Step,
    fixed_steps: Option<Step>,
    keep: KeepSchedule,
    committed: Step,
    /// Where the window in progress began.
    start: Step,
    /// The uncommitted ends at which the rank has begun to save neurons, in this epoch or in one whose work it has kept.
    ended: Vec<Step>,
    /// The step that the neurons of such an epoch have reached. No other window can end before it.
    reached: Step,
    /// The log carries all output through this step.
    carried: Step,
    /// Where it has last handed over its output for a handover.
    paused_at: Option<Step>,
    schedule: Schedule,
    /// The latest, and when it was made.
    proposal: Option<(Proposal, Instant)>,
    /// How long the last two proposals waited for their answers. One slow answer says little about the next.
    answer_times: [Duration; 2],
    speedometer: Speedometer,
    told: Option<Position>,
    has_come_to_dead_end: bool,
    /// See [`Position::is_short_of_room`].
    pub is_short_of_room: bool,
    /// See [`Position::has_spilled`].
    pub has_spilled: bool,
    /// What the controller permits and asks for, if the run is open-ended.
    pub instructions: Option<InstructionQueue>,
}

impl WindowTracker {
    /// For a rank that takes the steps after `start` and through `until`. It has learnt from the tracker of an
    /// `earlier` epoch how soon the leader answers.
    pub fn new(
        (start, until): (Step, Step),
        fixed_steps: Option<Step>,
        committed: Step,
        schedule: Schedule,
        earlier: Option<&Self>,
    ) -> Self {
        Self {
            until,
            fixed_steps,
            keep: KeepSchedule::default(),
            committed,
            start: committed,
            ended: Vec::new(),
            reached: start,
            carried: start,
            paused_at: None,
            schedule,
            proposal: None,
            answer_times: earlier.map_or([Duration::MAX; 2], |earlier| earlier.answer_times),
            speedometer: Speedometer::new(start),
            told: None,
            has_come_to_dead_end: false,
            is_short_of_room: false,
            has_spilled: false,
            instructions: (until == OPEN_END).then(|| InstructionQueue::new(start)),
        }
    }

    /// The same for a rank that also ends a window at each of these steps.
    pub fn keeping(self, keep: KeepSchedule) -> Self {
        Self { keep, ..self }
    }

    /// The same in an epoch that carries all output through `step`.
    pub fn carrying(self, step: Step) -> Self {
        Self { carried: step, reached: self.reached.max(step), ..self }
    }

    /// The output through this step is in the log already. A rank that takes such steps again drops theirs, and so has to
    /// stop here for a moment.
    pub fn carried(&self) -> Step {
        self.carried
    }

    /// What is to be saved of a rank's next `output`: all of it with the controller's inputs, or no event at all if the log
    /// [carries](Self::carried) those steps. All output passes through here, whatever made the rank give it.
    pub fn to_save(&mut self, mut output: RankOutput) -> RankOutput {
        if let Some(queue) = &mut self.instructions {
            (output.inputs, output.input_steps) = queue.take_inputs(output.step);
        }
        if output.step > self.carried {
            return output;
        }
        let RankOutput { step, states, in_flight, .. } = output;
        RankOutput { step, states, in_flight, ..RankOutput::default() }
    }

    /// The step at which neurons are to be handed over, once that is agreed.
    pub fn handover_at(&self) -> Option<Step> {
        self.schedule.awaits_handover.then_some(self.schedule.limit)
    }

    /// Says once that a rank which has taken `step` has to hand over its output so far, since a handover follows.
    pub fn pauses_at(&mut self, step: Step) -> bool {
        let is_there = self.handover_at() == Some(step);
        is_there && step > self.start && !self.ends_at(step) && self.paused_at.replace(step) != Some(step)
    }

    /// Says once that a rank which has taken `step` has come as far as another's [dead end](Schedule::dead_end).
    pub fn comes_to_dead_end(&mut self, step: Step) -> bool {
        self.schedule.dead_end.is_some_and(|it| it <= step)
            && !std::mem::replace(&mut self.has_come_to_dead_end, true)
    }

    /// The rank keeps neurons that have taken `step` under an `earlier` tracker.
    pub fn keep_work(&mut self, earlier: &Self, step: Step) {
        self.ended = earlier.ended.iter().copied().filter(|&end| end > self.start).collect();
        self.reached = self.reached.max(earlier.reached).max(step);
    }

    /// Whether a rank that has taken `step` is about to cut its windows otherwise than it has for the neurons that it kept.
    pub fn is_at_odds(&self, step: Step) -> bool {
        let has_ended = step > self.start && self.ended.contains(&step);
        let is_ending = self.ends_at(step);
        self.reached > self.until
            || if has_ended { step < self.scheduled_stop() } else { is_ending && step < self.reached }
    }

    /// Takes in the leader's latest word, for a rank that has taken `step`.
    pub fn follow(&mut self, schedule: Schedule, step: Step, now: Instant) {
        let is_new_request = schedule.request != self.schedule.request;
        if let Some((_, made)) = self.proposal.filter(|_| is_new_request && self.schedule.request.is_some()) {
            self.answer_times = [now.saturating_duration_since(made), self.answer_times[0]];
        }
        self.schedule = schedule;
        if let Some(request) = self.schedule.request.filter(|_| is_new_request) {
            let answer_time = self.answer_times.into_iter().min().filter(|&time| time < Duration::MAX);
            let margin = if self.schedule.is_last || self.schedule.is_hurried { 0 } else { PROPOSAL_MARGIN };
            let ahead =
                steps_in(margin * answer_time.unwrap_or(FIRST_ANSWER_TIME), self.speedometer.cautious(step));
            let step =
                step.saturating_add(ahead).min(self.limit()).max(step).max(self.start + 1).min(self.until);
            // A controller may never let it get any further.
            let instructed = self.instructions.as_ref().map(InstructionQueue::furthest);
            let step = step.min(instructed.unwrap_or(step)).max(self.reached);
            self.proposal = Some((Proposal { request, step, instructed }, now));
        }
    }

    /// Takes in the controller's word, if that is for this `epoch`.
    pub fn steer(&mut self, epoch: u64, steer: Steer) {
        if let Some(queue) = self.instructions.as_mut().filter(|_| epoch == self.schedule.epoch) {
            queue.push(steer);
        }
    }

    /// Whether a controller may still edit the network of a rank that has taken `step`, before the next.
    pub fn may_be_edited_at(&self, step: Step) -> bool {
        self.instructions.as_ref().is_some_and(|queue| queue.permitted() <= step)
    }

    /// All through `step` is committed.
    pub fn commit(&mut self, step: Step) {
        self.committed = self.committed.max(step);
        self.ended.retain(|&end| end > step);
    }

    /// The last step that is known to be committed.
    pub fn committed(&self) -> Step {
        self.committed
    }

    /// What to report to the leader about a rank that has taken `step`, if anything.
    pub fn poll_position(&mut self, step: Step, now: Instant) -> Option<Position> {
        let has_new_speed = self.speedometer.tick(step, step < self.stop(), now);
        let proposal = self.proposal.map(|(proposal, _)| proposal);
        let position = Position {
            step,
            furthest: step,
            steps_per_s: self.speedometer.latest(step),
            proposal,
            is_short_of_room: self.is_short_of_room,
            has_spilled: self.has_spilled,
        };
        let is_due = self.told.is_none_or(|told| {
            let has_reached_limit = step >= self.schedule.limit && told.step != step;
            // A rank may stand still too soon for a new speed, and has a window to commit all the same.
            let has_begun_window = told.step <= self.start && self.start < step;
            has_reached_limit
                || has_begun_window
                || told.proposal != proposal
                || (has_new_speed && told != position)
        });
        is_due.then(|| *self.told.insert(position))
    }

    /// The step that the rank may not pass for now.
    pub fn stop(&self) -> Step {
        self.ended.iter().copied().filter(|&end| end > self.start).fold(self.scheduled_stop(), Step::min)
    }

    fn scheduled_stop(&self) -> Step {
        let promised = self.proposal.filter(|_| self.schedule.request.is_some());
        let permitted = self.instructions.as_ref().map_or(Step::MAX, InstructionQueue::permitted);
        // A rank that has met a dead end answers no request any more, and has proposed no earlier step.
        (self.schedule.dead_end.or(promised.map(|(proposal, _)| proposal.step)))
            .map_or(permitted, |step| step.min(permitted))
            .min(self.limit())
            .min(self.next_end())
    }

    /// Where the window in progress began.
    pub fn start(&self) -> Step {
        self.start
    }

    /// Whether `step` is the last of the window in progress.
    pub fn ends_at(&self, step: Step) -> bool {
        step > self.start && step == self.next_end()
    }

    /// Whether the ranks take no step after this one.
    pub fn is_last_step(&self, step: Step) -> bool {
        step == self.until
    }

    /// Whether several windows may be committed as one. Those of a fixed length may not, nor may any while an
    /// earlier one with a state to keep is uncommitted.
    pub fn may_be_joined(&self) -> bool {
        self.fixed_steps.is_none() && self.keep.within(self.committed..self.start).next().is_none()
    }

    /// The rank is about to hand over some of its state at this `end` of the window in progress.
    pub fn begin_saving(&mut self, end: Step) {
        if !self.ended.contains(&end) {
            self.ended.push(end);
        }
    }

    /// The window in progress has been handed over for saving, with this last step.
    pub fn finish_window(&mut self, end: Step) {
        self.start = end;
    }

    fn next_end(&self) -> Step {
        let agreed = self.schedule.ends.iter().copied().find(|&end| end > self.start);
        let fixed = self.fixed_steps.map(|steps| multiple_after(self.start, steps));
        let asked =
            self.instructions.as_ref().and_then(InstructionQueue::window_end).filter(|&end| end > self.start);
        agreed
            .into_iter()
            .chain(fixed)
            .chain(self.keep.after(self.start))
            .chain(asked)
            .fold(self.until, Step::min)
    }

    fn limit(&self) -> Step {
        let by_commits =
            self.fixed_steps.map(|steps| (self.committed / steps + WINDOWS_AHEAD).saturating_mul(steps));
        let by_kept_states = self.keep.within(self.committed..self.until).nth(WINDOWS_AHEAD as usize - 1);
        by_commits.into_iter().chain(by_kept_states).fold(self.schedule.limit, Step::min)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn schedule(limit: Step) -> Schedule {
        Schedule { limit, ..Schedule::default() }
    }

    /// Advances as far as allowed, and gives the ends of the windows on the way.
    fn run(tracker: &mut WindowTracker) -> Vec<Step> {
        let mut ends = Vec::new();
        while tracker.ends_at(tracker.stop()) {
            ends.push(tracker.stop());
            tracker.finish_window(tracker.stop());
        }
        ends
    }

    #[test]
    fn without_commits_a_rank_finishes_16_fixed_windows_and_each_commit_allows_one_more_up_to_the_end() {
        let mut tracker = WindowTracker::new((25, 197), Some(10), 25, schedule(197), None);
        assert_eq!(run(&mut tracker), Vec::from_iter((30..=180).step_by(10)));
        for (committed, ends) in [(25, &[][..]), (30, &[190]), (190, &[197]), (197, &[])] {
            tracker.commit(committed);
            assert_eq!(run(&mut tracker), ends);
        }
    }

    #[test]
    fn a_rank_keeps_to_its_proposal_until_the_answer_and_then_proposes_far_enough_not_to_wait() {
        let (mut tracker, began) =
            (WindowTracker::new((0, 9000), None, 0, schedule(5000), None), Instant::now());
        tracker.poll_position(0, began);
        tracker.poll_position(100, began + SECOND);
        tracker.follow(Schedule { request: Some(1), ..schedule(5000) }, 100, began + SECOND);
        let proposal = tracker.poll_position(100, began + SECOND).unwrap().proposal;
        assert_eq!(
            (proposal, tracker.stop()),
            (Some(Proposal { request: 1, step: 120, instructed: None }), 120)
        );
        assert!(!tracker.ends_at(120));

        tracker.follow(Schedule { ends: vec![130], ..schedule(5000) }, 100, began + 2 * SECOND);
        tracker.poll_position(100, began + 2 * SECOND);
        assert_eq!((run(&mut tracker), tracker.stop()), (vec![130], 5000));

        tracker.poll_position(200, began + 3 * SECOND);
        tracker.follow(Schedule { request: Some(2), ..schedule(5000) }, 200, began + 3 * SECOND);
        assert_eq!(tracker.stop(), 400);
    }

    #[test]
    fn a_rank_tells_at_once_that_it_has_reached_the_limit_and_how_fast() {
        let (mut tracker, began) =
            (WindowTracker::new((0, 9000), None, 0, schedule(50), None), Instant::now());
        assert!(tracker.poll_position(0, began).is_some());
        assert!(tracker.poll_position(1, began).is_some(), "it has begun a window");
        assert_eq!(tracker.poll_position(49, began + SECOND / 200), None);
        assert_eq!(tracker.poll_position(50, began + SECOND / 100).unwrap().steps_per_s, 5000.0);
        assert_eq!((tracker.poll_position(50, began + 100 * SECOND), tracker.stop()), (None, 50));
    }
}
