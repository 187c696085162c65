//! The leader's side of the agreement on windows.

use std::time::Duration;

use ranvier_model::Step;
use tokio::time::Instant;

use super::{Position, Schedule, WINDOW_TIME, WindowLength, multiple_after, speedometer, steps_in};

/// A window lasts at least this many times as long as the ranks stand still to save it.
const TIME_OVER_STALL: u32 = 25;

/// A stall that came from a passing fault of the store must not make the next window last for hours.
const MOST_GROWTH: u32 = 4;

/// Ranks that keep together by themselves may go on for so many of the store's cycles without a word from the leader,
/// and for at least [`LEAST_WIDE_LEAD`].
const WIDE_LEAD_CYCLES: u32 = 4;
const LEAST_WIDE_LEAD: Duration = Duration::from_secs(8);

/// All that the schedule depends on, beside the past.
pub(crate) struct Situation {
    pub now: Instant,
    pub committed: Step,
    /// Of all working ranks. `None` until they have all begun.
    pub position: Option<Position>,
    /// How long news takes between the leader and the ranks of other machines, if it waits for a regular heartbeat.
    pub delay: Duration,
    /// The last window of the epoch before is still on its way to the store.
    pub is_saving: bool,
    /// A machine wants to leave, and waits for a commit.
    pub is_hurried: bool,
}

/// Keeps the [`Schedule`] of one epoch.
#[derive(Debug)]
pub(crate) struct WindowScheduler {
    length: WindowLength,
    until: Step,
    schedule: Schedule,
    requests: u32,
    /// When the last request was made or, before the first, when the ranks had begun.
    window_began: Option<Instant>,
    /// When all ranks were seen to have reached the end that is now being saved.
    saving_began: Option<Instant>,
    /// How long it took from there to the last commit.
    saving_time: Duration,
    /// How long it took from the last request to its commit.
    cycle_time: Duration,
    /// What the stall of the last window calls for.
    least_time: Duration,
    hold: Hold,
    /// The steps of the narrow lead. A wide one is not passed on, since under the next plan a rank may run ahead.
    lead_steps: Step,
    /// The ranks began without a limit, because they all depend on each other.
    is_in_lockstep: bool,
    /// A rank without neurons always runs to the limit, even if a late proposal makes it seem not to.
    pub has_idle_rank: bool,
}

/// Whether the ranks are to stand still at a window's end, for a change of plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Hold {
    No,
    /// At the step `earliest`, or as soon after it as they can.
    Wanted {
        earliest: Step,
        for_handover: bool,
    },
    /// The open request is for that.
    Requested {
        earliest: Step,
        for_handover: bool,
    },
    /// With the limit that held before.
    At {
        end: Step,
        limit: Step,
    },
}

impl WindowScheduler {
    /// What the `earlier` epoch has measured of the store still holds.
    pub fn new(length: WindowLength, until: Step, first: Schedule, earlier: Option<&Self>) -> Self {
        Self {
            length,
            until,
            is_in_lockstep: first.limit >= until,
            has_idle_rank: false,
            schedule: first,
            requests: 0,
            window_began: None,
            saving_began: None,
            saving_time: earlier.map_or(Duration::ZERO, |earlier| earlier.saving_time),
            cycle_time: earlier.map_or(Duration::ZERO, |earlier| earlier.cycle_time),
            least_time: earlier.map_or(Duration::ZERO, |earlier| earlier.least_time),
            hold: Hold::No,
            lead_steps: earlier.map_or(length.first_lead_steps, |earlier| earlier.lead_steps),
        }
    }

    pub fn schedule(&self) -> &Schedule {
        &self.schedule
    }

    /// How far the ranks of the next epoch may go before anything is known of their speed.
    pub fn lead_steps(&self) -> Step {
        self.lead_steps
    }

    /// Has the ranks end a window at the step `earliest`, or as soon after it as they can, and stand still there.
    pub fn hold(&mut self, earliest: Step, for_handover: bool) {
        if self.hold == Hold::No {
            self.hold = Hold::Wanted { earliest, for_handover };
        }
    }

    /// The step at which they will stand still, once it is agreed.
    pub fn held_at(&self) -> Option<Step> {
        if let Hold::At { end, .. } = self.hold { Some(end) } else { None }
    }

    /// Lets them go on after all.
    pub fn release(&mut self) {
        if let Hold::At { end, limit } = self.hold {
            self.schedule.limit = limit.max(end);
        }
        (self.hold, self.schedule.awaits_handover) = (Hold::No, false);
    }

    /// A window was committed, for which the ranks stood still for at most `stall`.
    pub fn committed(&mut self, end: Step, stall: Duration, now: Instant) {
        if let Some(requested) = self.window_began.filter(|_| self.schedule.ends == [end]) {
            self.cycle_time = now - requested;
        }
        self.schedule.ends.retain(|&agreed| agreed > end);
        if let Some(began) = self.saving_began.take() {
            self.saving_time = now - began;
        }
        let last_time = self.least_time.max(self.length.time.unwrap_or_default());
        self.least_time = (TIME_OVER_STALL * stall).min(MOST_GROWTH * last_time.max(self.saving_time));
    }

    /// Brings the schedule up to date.
    pub fn update(&mut self, situation: &Situation) {
        let Some(position) = situation.position else { return };
        let window_began = *self.window_began.get_or_insert(situation.now);
        if situation.is_saving || self.schedule.ends.first().is_some_and(|&end| position.step >= end) {
            self.saving_began.get_or_insert(situation.now);
        }
        if self.held_at().is_some() {
            return;
        }
        self.extend_limit(situation, position);
        match (self.schedule.request, position.proposal) {
            (Some(request), Some(proposal)) if proposal.request == request => {
                self.fit_limit_to_spread(situation, position, proposal.step);
                self.agree(proposal.step, situation)
            }
            (Some(_), _) => {}
            (None, _) => match self.hold {
                Hold::Wanted { earliest, for_handover }
                    if position.step_after(WINDOW_TIME + situation.delay) >= earliest =>
                {
                    self.hold = Hold::Requested { earliest, for_handover };
                    self.request(situation.now);
                }
                _ if self.is_due(situation, position, window_began) => self.request(situation.now),
                _ => {}
            },
        }
    }

    fn request(&mut self, now: Instant) {
        self.requests += 1;
        (self.schedule.request, self.window_began) = (Some(self.requests), Some(now));
    }

    fn is_due(&self, situation: &Situation, position: Position, window_began: Instant) -> bool {
        let is_store_free = self.schedule.ends.is_empty() && !situation.is_saving;
        let Some(time) = self.length.time.filter(|_| is_store_free) else { return false };
        // A window that would still be on its way to the store when the run ends only delays the last commit.
        let is_nearly_over = position.step_after(self.cycle_time.max(self.saving_time)) >= self.until;
        situation.is_hurried || (situation.now - window_began >= time.max(self.least_time) && !is_nearly_over)
    }

    fn agree(&mut self, proposed: Step, situation: &Situation) {
        let proposed =
            if let Hold::Requested { earliest, .. } = self.hold { proposed.max(earliest) } else { proposed };
        let end = match self.length {
            WindowLength { steps: Some(steps), time: None, .. } => multiple_after(proposed - 1, steps),
            _ => proposed,
        }
        .min(self.until);
        // Ranks that have slowed down may propose less than is agreed already. No window would end there.
        let end = self.schedule.ends.last().map_or(end, |&agreed| end.max(agreed));
        self.schedule.request = None;
        self.schedule.limit = self.schedule.limit.max(end);
        if end > situation.committed && self.schedule.ends.last() < Some(&end) {
            self.schedule.ends.push(end);
        }
        if let Hold::Requested { for_handover, .. } = self.hold {
            self.hold = Hold::At { end, limit: self.schedule.limit };
            (self.schedule.limit, self.schedule.awaits_handover) = (end, for_handover);
        }
    }

    /// Keeps the limit so far ahead of the slowest rank that its next extension comes in time, even through a store
    /// that is busy with a window. It is not put further, since a window cannot end before the fastest rank's step.
    fn extend_limit(&mut self, situation: &Situation, position: Position) {
        let Some(lead) = self.narrow_lead(situation) else { return };
        if position.step_after(2 * lead / 3) >= self.schedule.limit {
            self.set_limit(position, lead, self.schedule.limit);
            self.lead_steps = steps_in(lead, position.steps_per_s).max(1);
        }
    }

    /// The proposals show whether any rank runs ahead. If none does, a limit can only hold them up when the store is
    /// slow to bring its extension, so it is put far away. This is also the one moment at which it can be brought
    /// back, because no rank is beyond the step that was `proposed`.
    fn fit_limit_to_spread(&mut self, situation: &Situation, position: Position, proposed: Step) {
        let Some(narrow) = self.narrow_lead(situation).filter(|_| !self.is_in_lockstep) else { return };
        // A rank that waits at the limit is at least two thirds of the lead ahead, even just after an extension.
        let are_together =
            !self.has_idle_rank && proposed < self.schedule.limit.min(position.step_after(narrow / 2));
        let wide = LEAST_WIDE_LEAD.max(WIDE_LEAD_CYCLES * self.cycle_time);
        self.set_limit(position, if are_together { wide.max(narrow) } else { narrow }, proposed);
        self.lead_steps = steps_in(narrow, position.steps_per_s).max(1);
    }

    fn narrow_lead(&self, situation: &Situation) -> Option<Duration> {
        let saving_so_far = self.saving_began.map_or(Duration::ZERO, |began| situation.now - began);
        let store_delay =
            if situation.delay.is_zero() { Duration::ZERO } else { self.saving_time.max(saving_so_far) };
        Some(self.length.time? + 2 * (speedometer::INTERVAL + situation.delay) + store_delay)
    }

    /// Puts the limit where the slowest rank will be after the `lead`, but not before the step `least`.
    fn set_limit(&mut self, position: Position, lead: Duration, least: Step) {
        let limit = position.step_after(lead).max(position.step.saturating_add(1));
        self.schedule.limit = limit.min(self.until).max(least);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::windows::Proposal;

    /// Agrees on an end with ranks that take 100 steps a second, and gives the limit after that.
    fn limit_after(scheduler: &mut WindowScheduler, slowest: Step, proposed: Step) -> Step {
        let mut position = Position { step: slowest, steps_per_s: 100.0, proposal: None };
        for _ in 0..2 {
            scheduler.update(&Situation {
                now: Instant::now(),
                committed: 0,
                position: Some(position),
                delay: Duration::ZERO,
                is_saving: false,
                is_hurried: true,
            });
            position.proposal =
                scheduler.schedule.request.map(|request| Proposal { request, step: proposed });
        }
        assert_eq!(scheduler.schedule.ends, [proposed]);
        scheduler.committed(proposed, Duration::ZERO, Instant::now());
        scheduler.schedule.limit
    }

    fn starting_with(limit: Step) -> WindowScheduler {
        let length = WindowLength { steps: None, time: Some(WINDOW_TIME), first_lead_steps: limit };
        WindowScheduler::new(length, 10_000, Schedule { limit, ..Schedule::default() }, None)
    }

    #[test]
    fn the_limit_is_far_while_the_ranks_keep_together_and_near_while_one_runs_ahead() {
        let mut scheduler = starting_with(200);
        assert_eq!(limit_after(&mut scheduler, 100, 120), 900);
        assert_eq!(limit_after(&mut scheduler, 200, 600), 600);
        assert!(limit_after(&mut scheduler, 600, 610) > 1000);
        // This rank stands at the limit, which hides how far it would go.
        let mut held_up = starting_with(200);
        assert!(limit_after(&mut held_up, 90, 200) < 300);
        // This one stood there until the request, which came with an extension.
        assert!(limit_after(&mut starting_with(200), 100, 200) < 300);
    }

    #[test]
    fn the_next_epoch_begins_with_the_narrow_lead() {
        let mut scheduler = starting_with(200);
        assert_eq!((limit_after(&mut scheduler, 100, 120), scheduler.lead_steps()), (900, 150));
    }

    #[test]
    fn the_limit_stays_near_if_a_rank_has_no_neurons() {
        let mut scheduler = WindowScheduler { has_idle_rank: true, ..starting_with(200) };
        assert_eq!(limit_after(&mut scheduler, 100, 120), 250);
    }

    #[test]
    fn ranks_in_lockstep_never_get_a_limit() {
        assert_eq!(limit_after(&mut starting_with(10_000), 100, 5000), 10_000);
    }

    /// How many seconds pass from each request to the next, if saving the window between them stalls the ranks so.
    fn window_times_s(stalls_ms: &[u64]) -> Vec<u64> {
        let length = WindowLength { steps: None, time: Some(WINDOW_TIME), first_lead_steps: 1 };
        let mut scheduler = WindowScheduler::new(length, Step::MAX, Schedule::default(), None);
        let situation = |now, step, proposal| Situation {
            now,
            committed: step,
            position: Some(Position { step, steps_per_s: 1.0, proposal }),
            delay: Duration::ZERO,
            is_saving: false,
            is_hurried: false,
        };
        let (mut now, mut times_s) = (Instant::now(), Vec::new());
        for (step, &stall_ms) in (0..).zip(stalls_ms.iter().chain(&[0])) {
            let began = now;
            let request = loop {
                scheduler.update(&situation(now, step, None));
                match scheduler.schedule().request {
                    Some(request) => break request,
                    None => now += Duration::from_secs(1),
                }
            };
            times_s.push((now - began).as_secs());
            scheduler.update(&situation(now, step, Some(Proposal { request, step: step + 1 })));
            scheduler.committed(step + 1, Duration::from_millis(stall_ms), now);
        }
        times_s.split_off(1)
    }

    #[test]
    fn windows_grow_until_saving_stalls_the_ranks_for_4_percent_but_at_most_fourfold_at_a_time() {
        assert_eq!(window_times_s(&[0, 40, 120, 120, 0]), [1, 1, 3, 3, 1]);
        assert_eq!(window_times_s(&[2000, 2000, 2000, 2000, 0]), [4, 16, 50, 50, 1]);
    }
}
