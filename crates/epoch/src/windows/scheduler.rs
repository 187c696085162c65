//! The leader's side of the agreement on windows.

use std::time::Duration;

use ranvier_model::Step;
use ranvier_store::KeepSchedule;
use tokio::time::Instant;

use super::{Position, Schedule, WINDOW_TIME, WindowLength, multiple_after};
use crate::OPEN_END;

/// A stall that came from a passing fault of the store must not make the next window last for hours.
const MOST_GROWTH: u32 = 4;

/// Ranks may have to stand still while a request is open, so they get this many times as long before the next.
const PATIENCE_OVER_ANSWER: u32 = 4;

/// The last window before a job is killed ends this many times as long before that as a save is expected to take.
const LEAD_OVER_SAVING: u32 = 3;

/// All that the schedule depends on, beside the past.
pub(crate) struct Situation {
    pub now: Instant,
    pub committed: Step,
    /// Of all working ranks. `None` until they have all begun.
    pub position: Option<Position>,
    /// How long news takes between the leader and the ranks of other machines, if it waits for a regular heartbeat.
    pub delay: Duration,
    /// The calls of some machine on the store are failing.
    pub has_store_trouble: bool,
    /// The uncommitted steps have passed the rate limit, and their commit will stop the run.
    pub has_run_away: bool,
}

/// Keeps the [`Schedule`] of one epoch.
#[derive(Debug)]
pub(crate) struct WindowScheduler {
    length: WindowLength,
    keep: KeepSchedule,
    until: Step,
    schedule: Schedule,
    requests: u32,
    /// When a window's end was last asked for or, before the first, when the ranks had begun.
    window_began: Option<Instant>,
    /// The furthest step that all ranks have had. Their position is behind it while lost neurons catch up.
    reached: Step,
    /// When the last request of any kind was made.
    requested: Option<Instant>,
    last_commit: Option<Instant>,
    /// When the last request was closed.
    agreed: Option<Instant>,
    /// When all ranks were seen to have reached the end that is now being saved.
    saving_began: Option<Instant>,
    /// How long it took from there to the commit.
    saving_time: UsualTime,
    /// How long it took from a request to its commit.
    cycle_time: UsualTime,
    /// The store has failed or the epoch has changed since the last commit, so the next says nothing of the store's speed.
    was_disturbed: bool,
    /// What the stall of the last window calls for.
    least_time: Duration,
    /// No window by the clock is longer, whatever a save costs. It doubles with each commit.
    most_time: Duration,
    /// No window by the clock is longer, the last one included, unless the store is too slow for that.
    longest: Duration,
    /// See [`Settings::killed_at`](crate::Settings::killed_at).
    killed_at: Option<Instant>,
    /// How long the ranks stood still to save the last window.
    stall: Duration,
    hold: Hold,
    /// Whether the ranks are held to hand neurons over, and not only until their window is committed.
    is_for_handover: bool,
}

/// The shorter of the last two times that something took. One long time may have been a pause of some machine, and says
/// nothing of the next.
#[derive(Clone, Copy, Debug, Default)]
struct UsualTime([Duration; 2]);

impl UsualTime {
    fn add(&mut self, time: Duration) {
        self.0 = [time, self.0[0]];
    }

    fn latest(self) -> Duration {
        self.0[0]
    }

    fn get(self) -> Duration {
        self.0[0].min(self.0[1])
    }
}

/// Whether the ranks are to stand still, for a change of plan or for a stop. A window ends there, except for a handover.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Hold {
    No,
    /// At the step `earliest`, or as soon after it as they can.
    Wanted {
        earliest: Step,
    },
    /// The open request is for that.
    Requested {
        earliest: Step,
    },
    /// At the schedule's limit.
    At {
        earliest: Step,
    },
}

impl WindowScheduler {
    /// What the `earlier` epoch has measured of the store still holds.
    pub fn new(length: WindowLength, until: Step, first: Schedule, earlier: Option<&Self>) -> Self {
        Self {
            length,
            keep: KeepSchedule::default(),
            until,
            schedule: first,
            requests: 0,
            window_began: None,
            reached: earlier.map_or(0, |earlier| earlier.reached),
            requested: None,
            last_commit: None,
            agreed: None,
            saving_began: None,
            saving_time: earlier.map(|earlier| earlier.saving_time).unwrap_or_default(),
            cycle_time: earlier.map(|earlier| earlier.cycle_time).unwrap_or_default(),
            least_time: earlier.map_or(Duration::ZERO, |earlier| earlier.least_time),
            most_time: earlier.map_or(Duration::MAX, |earlier| earlier.most_time),
            longest: Duration::MAX,
            killed_at: None,
            stall: earlier.map_or(Duration::ZERO, |earlier| earlier.stall),
            was_disturbed: false,
            hold: Hold::No,
            is_for_handover: false,
        }
    }

    /// The same for ranks that also end windows at these steps. Those saves stand in for the ones by the clock.
    pub fn keeping(self, keep: KeepSchedule) -> Self {
        Self { keep, ..self }
    }

    /// The same for windows that last no longer than this, whatever a save costs.
    pub fn at_most(self, longest: Duration) -> Self {
        Self { longest, ..self }
    }

    /// The same for a job that will be killed at this time.
    pub fn saving_before(self, killed_at: Option<Instant>) -> Self {
        Self { killed_at, ..self }
    }

    /// The ranks have kept a window that they `began` in an earlier epoch, so it is due no later than it was there.
    pub fn continue_window(&mut self, began: Instant) {
        (self.window_began, self.was_disturbed) = (Some(began), true);
    }

    /// Has a large state saved as soon as it can be, and then ever more rarely. So a launch that lives long enough for one save
    /// keeps about half of its work, whenever it is killed.
    pub fn begin_with_short_windows(&mut self) {
        if !self.length.time_of_a_save().is_zero() {
            self.most_time = WINDOW_TIME;
        }
    }

    pub fn schedule(&self) -> &Schedule {
        &self.schedule
    }

    /// Has the ranks stand still at the step `earliest`, or as soon after it as they can.
    pub fn hold(&mut self, earliest: Step, for_handover: bool) {
        if self.hold == Hold::No {
            (self.hold, self.is_for_handover) = (Hold::Wanted { earliest }, for_handover);
        }
    }

    /// See [`Schedule::is_hurried`].
    pub fn hurry(&mut self) {
        self.schedule.is_hurried = true;
    }

    /// Has the ranks end a window as soon as they can, but not before the step `earliest`, and stand still there for good.
    /// This replaces any other hold.
    pub fn close(&mut self, earliest: Step, now: Instant) {
        (self.schedule.is_last, self.schedule.awaits_handover) = (true, false);
        (self.hold, self.is_for_handover) = (Hold::Requested { earliest }, false);
        self.request(now);
    }

    /// The same, but the window need not reach its fixed length.
    pub fn cut_short(&mut self, earliest: Step, now: Instant) {
        self.length.steps = None;
        self.close(earliest, now);
    }

    /// See [`Schedule::dead_end`].
    pub fn note_dead_end(&mut self, step: Option<Step>) {
        self.schedule.dead_end = self.schedule.dead_end.into_iter().chain(step).min();
    }

    /// The step at which they will stand still, once it is agreed.
    pub fn held_at(&self) -> Option<Step> {
        matches!(self.hold, Hold::At { .. }).then_some(self.schedule.limit)
    }

    /// Lets them go on after all.
    pub fn release(&mut self) {
        (self.hold, self.schedule.limit, self.schedule.awaits_handover) = (Hold::No, self.until, false);
        self.schedule.is_hurried = false;
    }

    /// A window was committed, for which the ranks stood still for at most `stall`.
    pub fn committed(&mut self, end: Step, stall: Duration, now: Instant) {
        (self.last_commit, self.most_time) = (Some(now), self.most_time.saturating_mul(2));
        self.stall = stall;
        let is_telling = !std::mem::take(&mut self.was_disturbed);
        if let Some(requested) = self.window_began.filter(|_| is_telling && self.schedule.ends == [end]) {
            self.cycle_time.add(now - requested);
        }
        self.schedule.ends.retain(|&agreed| agreed > end);
        if self.keep.contains(end) && self.schedule.ends.is_empty() && self.schedule.request.is_none() {
            self.window_began = Some(now);
        }
        if let Some(began) = self.saving_began.take().filter(|_| is_telling) {
            self.saving_time.add(now - began);
        }
        let last_time = self.least_time.max(self.length.time.unwrap_or_default());
        let wanted = self.length.repaying(stall, self.cycle_time.latest());
        self.least_time = wanted.min(MOST_GROWTH * last_time.max(self.saving_time.get()));
    }

    /// Brings the schedule up to date.
    pub fn update(&mut self, situation: &Situation) {
        self.was_disturbed |= situation.has_store_trouble;
        let Some(position) = situation.position else { return };
        self.reached =
            if self.window_began.is_some() { self.reached.max(position.step) } else { position.step };
        let window_began = *self.window_began.get_or_insert(situation.now);
        if self.schedule.ends.first().is_some_and(|&end| position.step >= end) {
            self.saving_began.get_or_insert(situation.now);
        }
        let is_overdue = self.is_overdue(situation, position);
        match (self.schedule.request, position.proposal) {
            (Some(request), Some(proposal)) if proposal.request == request => {
                self.agree(proposal.step, situation)
            }
            (Some(_), _) => {}
            (None, _) => match self.hold {
                Hold::Wanted { earliest }
                    if position.step_after(WINDOW_TIME + situation.delay) >= earliest
                        && (!self.is_for_handover || !self.is_saving(situation, position)) =>
                {
                    self.hold = Hold::Requested { earliest };
                    self.request(situation.now);
                }
                Hold::At { earliest } if is_overdue => {
                    self.hold = Hold::Requested { earliest };
                    self.request(situation.now);
                }
                Hold::At { .. } => {}
                _ if is_overdue || self.is_due(situation, position, window_began) => {
                    self.request(situation.now)
                }
                _ => {}
            },
        }
    }

    fn request(&mut self, now: Instant) {
        self.requests += 1;
        (self.schedule.request, self.requested) = (Some(self.requests), Some(now));
        if !self.asks_for_handover() {
            self.window_began = Some(now);
        }
    }

    fn asks_for_handover(&self) -> bool {
        self.is_for_handover && matches!(self.hold, Hold::Requested { .. })
    }

    /// A handover comes after the commit of every window that has ended, and the ranks need not stand still for those. But they
    /// may be ahead of fixed ends for ever, so those do not count just after a commit.
    fn is_saving(&self, &Situation { now, committed, .. }: &Situation, position: Position) -> bool {
        let fixed = self.length.steps.map(|steps| multiple_after(committed, steps));
        let has_passed_end =
            fixed.into_iter().chain(self.keep.after(committed)).any(|end| end <= position.step);
        self.schedule.ends.first().is_some_and(|&end| !self.schedule.is_hurried || end <= position.furthest)
            || has_passed_end && self.last_commit.is_none_or(|at| now - at > WINDOW_TIME)
    }

    fn is_due(&self, situation: &Situation, position: Position, window_began: Instant) -> bool {
        let is_store_free = self.schedule.ends.is_empty();
        let ends_early = position.has_spilled && !self.is_saving(situation, position);
        let time = self.length.time.or(ends_early.then_some(WINDOW_TIME));
        let Some(time) = time.filter(|_| is_store_free) else { return false };
        if situation.has_run_away || self.is_last_chance(situation, position, window_began) {
            return true;
        }
        // However slow the store is, the ranks compute for as long as they stand still for it.
        let longest = self.longest.max(self.saving_time.get()).saturating_add(self.stall).max(time);
        // Just after a commit, the ranks' word on their room is out of date.
        let is_pressing = position.is_short_of_room
            && self.last_commit.is_none_or(|at| situation.now - at > WINDOW_TIME + 2 * situation.delay);
        let time = if is_pressing {
            time.min(WINDOW_TIME)
        } else {
            time.max(self.least_time).min(self.most_time).min(longest)
        };
        // A window that would still be on its way to the store when the run ends only delays the last commit. And if saves
        // are dear, the last window has to repay one like any other, as far as the longest window allows. The same goes for a
        // window before a kept state.
        let age = situation.now - window_began;
        let may_wait = longest.saturating_sub(age).max(self.length.time_of_a_save());
        let repaying = time.saturating_sub(WINDOW_TIME).min(may_wait);
        let least_rest = self.cycle_time.get().max(self.saving_time.get()).max(repaying);
        // A moment's stall must not bring on a dear save, so the mean speed of the window counts too.
        let steps_per_s = f64::from(self.reached.saturating_sub(situation.committed)) / age.as_secs_f64();
        let usual = Position { step: self.reached, steps_per_s, ..position };
        let expected = position.step_after(least_rest).max(usual.step_after(repaying));
        let next_save = self.keep.after(situation.committed).map_or(self.until, |kept| kept.min(self.until));
        let is_nearly_over = self.until != OPEN_END && expected >= next_save;
        let is_idle = self.until == OPEN_END && position.step <= situation.committed;
        age >= time && !is_nearly_over && !is_idle
    }

    /// Whether the time has come to end this window, if it is to be committed before the job is killed.
    fn is_last_chance(&self, situation: &Situation, position: Position, window_began: Instant) -> bool {
        let saving = self.length.time_of_a_save().max(self.cycle_time.latest()).max(WINDOW_TIME);
        let Some(due) = self.killed_at.and_then(|at| at.checked_sub(LEAD_OVER_SAVING * saving)) else {
            return false;
        };
        window_began < due && due <= situation.now && position.step > situation.committed
    }

    /// Whether the agreed end should have come by now, and is still as far away. It was proposed at a speed that no
    /// longer holds. Or it is that of a fixed window, which a hold has asked for in this epoch or an earlier one, and the
    /// ranks have no room for the spikes until then.
    fn is_overdue(&self, situation: &Situation, position: Position) -> bool {
        let end = self.held_at().or(self.schedule.ends.last().copied());
        let time = self.length.time.or(position.has_spilled.then_some(WINDOW_TIME));
        let Some((time, end)) = time.zip(end) else { return false };
        let Some((requested, agreed)) = self.requested.zip(self.agreed) else {
            return position.has_spilled && position.step_after(time + situation.delay) < end;
        };
        let patience =
            time + situation.delay + PATIENCE_OVER_ANSWER * agreed.saturating_duration_since(requested);
        situation.now - agreed >= patience && position.step_after(patience) < end
    }

    fn agree(&mut self, proposed: Step, situation: &Situation) {
        let proposed =
            if let Hold::Requested { earliest, .. } = self.hold { proposed.max(earliest) } else { proposed };
        let (is_for_hold, is_for_handover) =
            (matches!(self.hold, Hold::Requested { .. }), self.asks_for_handover());
        let has_spilled = situation.position.is_some_and(|position| position.has_spilled);
        let end = match self.length {
            WindowLength { steps: Some(steps), time: None, .. }
                if self.until != OPEN_END && is_for_hold && !is_for_handover && !has_spilled =>
            {
                multiple_after(proposed - 1, steps)
            }
            _ => proposed,
        }
        .min(self.until);
        let Schedule { ends, request, limit, awaits_handover, .. } = &mut self.schedule;
        (*request, self.agreed) = (None, Some(situation.now));
        // Ranks that have slowed down may propose less than is agreed already. None of them has got there.
        ends.retain(|&agreed| agreed <= end);
        let is_needed = ends.is_empty() || is_for_hold;
        if is_needed && !is_for_handover && end > situation.committed && ends.last() < Some(&end) {
            ends.push(end);
        }
        if let Hold::Requested { earliest } = self.hold {
            (self.hold, *limit, *awaits_handover) = (Hold::At { earliest }, end, is_for_handover);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::windows::Proposal;

    /// The ranks stand at `step`, and answer with `proposed` if they are asked. Gives the ends after that.
    fn ends_after(scheduler: &mut WindowScheduler, now: Instant, step: Step, proposed: Step) -> Vec<Step> {
        ends_if(false, scheduler, now, step, proposed)
    }

    fn ends_if(
        has_spilled: bool,
        scheduler: &mut WindowScheduler,
        now: Instant,
        step: Step,
        proposed: Step,
    ) -> Vec<Step> {
        for _ in 0..2 {
            let proposal = scheduler.schedule.request.map(|request| Proposal {
                request,
                step: proposed,
                instructed: None,
            });
            scheduler.update(&Situation {
                now,
                committed: 0,
                position: Some(Position {
                    step,
                    furthest: step,
                    steps_per_s: 10.0,
                    proposal,
                    is_short_of_room: false,
                    has_spilled,
                }),
                delay: Duration::ZERO,
                has_store_trouble: false,
                has_run_away: false,
            });
        }
        scheduler.schedule.ends.clone()
    }

    #[test]
    fn an_end_that_is_long_in_coming_gives_way_to_an_earlier_one_and_never_to_a_later() {
        for (is_held, for_handover) in [(false, false), (true, false), (true, true)] {
            let length = WindowLength { steps: None, time: Some(WINDOW_TIME) };
            let mut scheduler = WindowScheduler::new(length, OPEN_END - 1, Schedule::default(), None);
            let began = Instant::now();
            assert!(ends_after(&mut scheduler, began, 0, 1).is_empty());
            if is_held {
                scheduler.hold(0, for_handover);
            }
            for (windows, step, proposed, end) in
                [(1, 0, 900, 900), (2, 10, 50, 50), (3, 20, 50, 50), (4, 45, 47, 50)]
            {
                let ends = ends_after(&mut scheduler, began + windows * WINDOW_TIME, step, proposed);
                assert_eq!(ends, Vec::from_iter((!for_handover).then_some(end)));
                assert_eq!(scheduler.held_at(), is_held.then_some(end));
            }
        }
    }

    #[test]
    fn neither_a_stall_nor_a_replay_ends_a_long_window_shortly_before_the_run_ends() {
        let (began, time) = (Instant::now(), 100 * WINDOW_TIME);
        let length = WindowLength { steps: None, time: Some(time) };
        for (until, is_saved) in [(100_000, false), (200_000, true)] {
            let mut first = WindowScheduler::new(length, until, Schedule::default(), None);
            ends_after(&mut first, began, 0, 1);
            ends_after(&mut first, began + time - WINDOW_TIME, 80_000, 80_001);
            let mut recovery = WindowScheduler::new(length, until, Schedule::default(), Some(&first));
            recovery.continue_window(began);
            for (mut scheduler, step) in [(first, 80_000), (recovery, 1000)] {
                assert_eq!(
                    ends_after(&mut scheduler, began + time, step, 80_001).len(),
                    usize::from(is_saved)
                );
                assert_eq!(ends_after(&mut scheduler, began + 5 * time, 80_000, 80_001), [80_001]);
            }
        }
    }

    #[test]
    fn the_far_end_of_a_fixed_window_gives_way_once_spikes_are_spilled() {
        for is_inherited in [false, true] {
            let first =
                Schedule { ends: Vec::from_iter(is_inherited.then_some(9000)), ..Schedule::default() };
            let mut scheduler = WindowScheduler::new(WindowLength::fixed(9000), 90_000, first, None);
            if !is_inherited {
                scheduler.hold(0, false);
            }
            let began = Instant::now();
            assert_eq!(ends_after(&mut scheduler, began, 0, 1), [9000]);
            assert_eq!(ends_after(&mut scheduler, began + 5 * WINDOW_TIME, 50, 51), [9000]);
            assert_eq!(ends_if(true, &mut scheduler, began + 6 * WINDOW_TIME, 60, 61), [61]);
        }
    }

    /// How many seconds pass from each request to the next, if saving the window between them stalls the ranks so.
    fn window_times_s(stalls_ms: &[u64]) -> Vec<u64> {
        let length = WindowLength { steps: None, time: Some(WINDOW_TIME) };
        let mut scheduler = WindowScheduler::new(length, OPEN_END - 1, Schedule::default(), None);
        let situation = |now, step, proposal| Situation {
            now,
            committed: step,
            position: Some(Position {
                step,
                furthest: step,
                steps_per_s: 1.0,
                proposal,
                is_short_of_room: false,
                has_spilled: false,
            }),
            delay: Duration::ZERO,
            has_store_trouble: false,
            has_run_away: false,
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
            scheduler.update(&situation(
                now,
                step,
                Some(Proposal { request, step: step + 1, instructed: None }),
            ));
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
