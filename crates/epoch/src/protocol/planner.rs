//! What the leader asks of [planning](crate::planning): plans for new members, and better ones from measured costs.

use std::collections::BTreeMap;
use std::iter::zip;
use std::ops::AddAssign;
use std::task::{Poll, ready};
use std::time::Duration;

use ranvier_model::Step;
use ranvier_plan::{Machine, Measured, Plan, least_handover_s};
use ranvier_store::Commit;
use tokio::time::Instant;

use super::delays::DelaysForPlans;
use crate::effort::{Efforts, measured_between};
use crate::epoch::Epoch;
use crate::heartbeat::Heartbeat;
use crate::leader::{Kept, LeaderView, surviving_place};
use crate::planning::{Answer, Loss, Question};
use crate::{Effort, Settings, Timing};

/// The balancer takes a core from the ranks while it thinks, so it gets no more than one part in this many of the time.
const REST: u32 = 20;
/// While a rank waits for one machine for this share of its time, the balancer may put off so much of its rest.
const HELD_UP: (f64, Duration) = (0.2, Duration::from_secs(20));
/// A move gives a rank about this share of its neurons anew.
const USUAL_MOVE: f64 = 0.2;
/// Between commits it looks at stretches of at least this length. The heartbeats that tell of them are a second apart.
const LEAST_STRETCH_S: f64 = 1.5;

pub(crate) struct Planner<'a> {
    first_plan: Option<&'a Plan>,
    pub delays: DelaysForPlans<'a>,
    /// For the driver to pass on.
    pub question: Option<Question>,
    /// There is one question at a time, so that none waits until it is out of date.
    open: Option<OpenQuestion>,
    /// By the ids of their machines, and for a recovery by whether it is paged: those that were made to follow the epoch with
    /// the number `plans_follow`.
    plans: BTreeMap<(Vec<u64>, Option<bool>), Result<Plan, String>>,
    plans_follow: Option<u64>,
    /// Sets of machines found too small. A waiting leader asks at every poll, and planning is not free.
    refused: BTreeMap<Vec<u64>, String>,
    /// What the last change of epoch cost.
    move_s: f64,
    rests_until: Instant,
    /// The windows since the balancer last looked, as one.
    unweighed: Option<Measured>,
    /// The epoch that has last been measured, and the step up to which.
    measured: (u64, Step),
    /// Where the next stretch of that epoch begins.
    efforts: Efforts,
    /// By the id of each member: its [pauses](Heartbeat::pauses) when the balancer last looked.
    pauses: BTreeMap<u64, Duration>,
    /// The latest recovery of which it has asked what should follow.
    followed_recovery: u64,
}

struct OpenQuestion {
    since: Instant,
    /// The number of the last epoch that had members then.
    epoch: Option<u64>,
    /// Of the machines for which a plan was asked.
    ids: Vec<u64>,
    /// Set for a recovery.
    is_paged: Option<bool>,
}

impl<'a> Planner<'a> {
    pub(super) fn new(settings: &'a Settings) -> Self {
        Self {
            first_plan: settings.first_plan.as_ref(),
            delays: DelaysForPlans::new(settings),
            question: None,
            open: None,
            plans: BTreeMap::new(),
            plans_follow: None,
            refused: BTreeMap::new(),
            move_s: 0.0,
            rests_until: Instant::now(),
            unweighed: None,
            measured: (0, 0),
            efforts: Efforts::new(),
            pauses: BTreeMap::new(),
            followed_recovery: 0,
        }
    }

    /// A plan for `members`, with all that the plan of the `last` epoch knew. If it has yet to be made, ask again after
    /// the next answer. Survivors keep their neurons if they have `kept` the work of some steps, and such a plan fits.
    pub(super) fn plan_for(
        &mut self,
        members: &[&Heartbeat],
        last: Option<&Epoch>,
        committed: Step,
        kept: Option<Kept>,
    ) -> Poll<Result<Plan, String>> {
        let ids: Vec<_> = members.iter().map(|heartbeat| heartbeat.id()).collect();
        let is_paged = kept.map(|kept| kept.is_paged);
        if let Some(lack) = self.refused.get(&ids).filter(|_| is_paged != Some(true)) {
            return Poll::Ready(Err(lack.clone()));
        }
        let epoch = last.map(|last| last.number);
        let last_plan = last.and_then(|last| last.metadata.plan.as_ref());
        let is_for_them = |plan: &&Plan| plan.machines().iter().eq(members.iter().map(|it| &it.capacity));
        let first = self.first_plan.filter(|_| last_plan.is_none()).filter(is_for_them);
        let made = self.plans.get(&(ids.clone(), is_paged)).filter(|_| self.plans_follow == epoch);
        if let Some(plan) = first.cloned().map(Ok).or_else(|| made.cloned()) {
            return Poll::Ready(plan);
        }
        let capacities = ready!(self.delays.capacities(members, last, committed));
        if self.open.is_none() {
            let place = |heartbeat: &Heartbeat| last.and_then(|last| last.place_of(heartbeat.id()));
            self.open = Some(OpenQuestion { since: Instant::now(), epoch, ids, is_paged });
            self.question = Some(Question::Plan {
                members: zip(capacities, members).map(|(it, heartbeat)| (it, place(heartbeat))).collect(),
                listeners: members.iter().filter_map(|heartbeat| heartbeat.listeners.clone()).collect(),
                last: last_plan.cloned(),
                loss: kept.zip(last).map(|(kept, last)| Loss {
                    members: members.iter().map(|it| (it.capacity, surviving_place(last, it))).collect(),
                    behind: kept.reached - committed,
                    left: last.until.saturating_sub(kept.reached),
                    is_paged: kept.is_paged,
                }),
            });
        }
        Poll::Pending
    }

    /// How long an answer has been awaited.
    pub(super) fn waiting_time(&self) -> Duration {
        self.open.as_ref().map_or(Duration::ZERO, |open| open.since.elapsed())
    }

    /// Passes on a `question` about the `present` epoch, unless another is open.
    pub(super) fn ask(&mut self, present: Option<&Epoch>, question: impl FnOnce() -> Option<Question>) {
        if self.open.is_none()
            && let Some(question) = question()
        {
            let epoch = present.map(|present| present.number);
            self.open = Some(OpenQuestion { since: Instant::now(), epoch, ids: Vec::new(), is_paged: None });
            self.question = Some(question);
        }
    }

    /// Asks once in a recovery whether its heirs should hand their neurons on. That is worked out while they catch up.
    pub(super) fn follow_recovery(&mut self, epoch: &Epoch) {
        let (Some(plan), Some(recovery)) = (&epoch.metadata.plan, &epoch.metadata.recovery) else { return };
        let (reached, until) = (recovery.reached, epoch.until);
        if self.open.is_none() && self.followed_recovery < epoch.number && reached < until && !plan.is_paged {
            self.followed_recovery = epoch.number;
            self.ask(Some(epoch), || {
                Some(Question::AfterRecovery { plan: plan.clone(), left: until - reached })
            });
        }
    }

    /// Keeps a plan. Any other answer is given back, if it is about the `present` epoch.
    pub(super) fn handle_answer(&mut self, answer: Answer, present: Option<&Epoch>) -> Option<Answer> {
        let OpenQuestion { since, epoch, ids, is_paged } = self.open.take()?;
        match answer {
            Answer::Plan(Err(lack)) if is_paged != Some(true) => _ = self.refused.insert(ids, lack),
            Answer::Plan(plan) => {
                if std::mem::replace(&mut self.plans_follow, epoch) != epoch {
                    self.plans.clear();
                }
                self.plans.insert((ids, is_paged), plan);
            }
            Answer::Proposal(_) | Answer::AfterRecovery(_) | Answer::Room(_) => {
                if matches!(answer, Answer::Proposal(_)) {
                    self.rests_until = since.max(self.rests_until) + REST * since.elapsed();
                }
                return Some(answer).filter(|_| present.map(|present| present.number) == epoch);
            }
        }
        None
    }

    /// Takes in a committed window.
    pub(super) fn observe(&mut self, epoch: &Epoch, commit: &Commit, timing: &Timing) {
        if commit.start <= epoch.start {
            // All wait for the rank that is ready last.
            self.move_s = timing.build_s();
        }
        // Neurons that have moved need their synapses stored again, and all wait for that.
        let storing_s = timing.storing_us.iter().max().map_or(0.0, |&us| us as f64 / 1e6);
        self.move_s += storing_s * if epoch.handover.is_some() { 1.0 } else { USUAL_MOVE };
        let Some(plan) = &epoch.metadata.plan else { return };
        // Such a window was computed under two plans, or has the wait for a lost machine.
        if commit.start < epoch.start
            || epoch.metadata.recovery.as_ref().is_some_and(|recovery| commit.start <= recovery.reached)
        {
            return;
        }
        if (epoch.number, commit.start) < self.measured {
            return;
        }
        self.efforts.retain(|_, effort| self.measured.0 == epoch.number && effort.step >= commit.end());
        let links =
            timing.round_trips_us.iter().map(|&(rank, peer, time_us)| ([rank, peer], time_us as f64 / 1e6));
        let (busy_s, wall_s) = busy_and_wall_s(timing, plan.ranks() as usize);
        let mut synaptic_events = timing.synaptic_events_by_rank.clone();
        synaptic_events.resize(busy_s.len(), 0);
        let mut held_up_s = BTreeMap::new();
        add_by_key(
            &mut held_up_s,
            timing.held_up_us.iter().map(|&(rank, machine, us)| ((rank, machine), us as f64 / 1e6)),
        );
        let measured = Measured {
            steps: commit.start..commit.end(),
            spikes: commit.activity.counts.clone(),
            held_up_s,
            busy_s,
            queued_s: timing.queued_us.iter().map(|&us| us as f64 / 1e6).collect(),
            synaptic_events,
            wall_s: (wall_s - storing_s).max(0.0),
            round_trips_s: links.collect(),
            move_s: self.move_s,
            ..Measured::default()
        };
        self.note(epoch, measured);
    }

    /// Does the same between commits, from what the heartbeats say. Those windows are then not looked at again.
    pub(super) fn observe_efforts(&mut self, view: &LeaderView) {
        let Some(epoch) = view.epoch else { return };
        let Some(plan) = &epoch.metadata.plan else { return };
        let of_machines = epoch.workers_with_ranks().map(|(member, ranks)| {
            let heartbeat = view.heartbeat(member.process.id).filter(|it| it.epoch == epoch.number)?;
            Some(&heartbeat.efforts).filter(|efforts| efforts.len() == ranks.len())
        });
        let Some(of_machines) = of_machines.collect::<Option<Vec<_>>>() else { return };
        let latest = || of_machines.iter().copied().flatten();
        if self.measured.0 != epoch.number {
            (self.measured, self.efforts, self.unweighed) =
                ((epoch.number, epoch.start), Efforts::new(), None);
        }
        let has_begun = self.efforts.len() == latest().count();
        let is_due = |(rank, effort): (_, &Effort)| match self.efforts.get(rank).filter(|_| has_begun) {
            Some(old) => effort.step > old.step && effort.wall_s >= old.wall_s + LEAST_STRETCH_S,
            None => effort.step >= self.measured.1,
        };
        if latest().all(is_due) {
            let after = latest().map(|(&rank, effort)| (rank, effort.clone())).collect();
            let before = std::mem::replace(&mut self.efforts, after);
            if has_begun && let Some(measured) = measured_between(&before, &self.efforts, plan) {
                self.note(epoch, measured);
            }
        }
    }

    fn note(&mut self, epoch: &Epoch, mut measured: Measured) {
        let (earlier_epoch, _) = std::mem::replace(&mut self.measured, (epoch.number, measured.steps.end));
        if let Some(earlier) = self.unweighed.take().filter(|_| earlier_epoch == epoch.number) {
            measured.steps.start = measured.steps.start.saturating_sub(earlier.steps.len() as Step);
            measured.wall_s += earlier.wall_s;
            add(&mut measured.spikes, &earlier.spikes);
            add(&mut measured.busy_s, &earlier.busy_s);
            add(&mut measured.queued_s, &earlier.queued_s);
            add_by_key(&mut measured.held_up_s, earlier.held_up_s.into_iter());
            add(&mut measured.synaptic_events, &earlier.synaptic_events);
        }
        self.unweighed = Some(measured);
    }

    /// Asks whether the windows since the last such question call for another plan, which may use the `spares`.
    pub(super) fn weigh(&mut self, view: &LeaderView, spares: impl FnOnce() -> Vec<Machine>) {
        let Some(epoch) = view.epoch.filter(|it| it.number == self.measured.0) else { return };
        let Some(plan) = &epoch.metadata.plan else { return };
        let is_due = |it: &mut Measured| {
            let is_held_up = it.held_up_s.values().any(|&wait_s| wait_s > HELD_UP.0 * it.wall_s);
            view.now + HELD_UP.1 * u32::from(is_held_up) >= self.rests_until && self.open.is_none()
        };
        let Some(measured) = self.unweighed.take_if(is_due) else { return };
        let (mut window, mut reached) = (Measured { spares: spares(), ..measured }, None::<Step>);
        let earlier_pauses = std::mem::take(&mut self.pauses);
        for (place, heartbeat) in
            epoch.ids().enumerate().filter_map(|(place, id)| Some((place, view.heartbeat(id)?)))
        {
            let earlier = *earlier_pauses.get(&heartbeat.id()).unwrap_or(&heartbeat.pauses);
            self.pauses.insert(heartbeat.id(), heartbeat.pauses);
            window.paused_s.insert(place, heartbeat.pauses.saturating_sub(earlier).as_secs_f64());
            window.last_pauses_s.extend(heartbeat.since_pause.map(|since| (place, since.as_secs_f64())));
            reached = reached.max(heartbeat.step.filter(|_| heartbeat.epoch == epoch.number));
        }
        // Machines agree on a move through the store, and stand still meanwhile.
        if plan.machines().len() + window.spares.len() > 1 {
            window.move_s = window.move_s.max(least_handover_s(plan.machines()));
        }
        // The steps that the ranks have taken since the window cannot repay a move.
        let until = epoch.until.saturating_sub(reached.unwrap_or(0).saturating_sub(window.steps.end));
        self.ask(Some(epoch), || Some(Question::Proposal { plan: plan.clone(), window, until }));
    }
}

/// [`Measured::busy_s`] for so many `ranks`, and the time that the ranks took, with their waiting for each other.
fn busy_and_wall_s(timing: &Timing, ranks: usize) -> (Vec<f64>, f64) {
    let total_s =
        |phases: &[&Vec<u64>], rank| phases.iter().filter_map(|it| it.get(rank)).sum::<u64>() as f64 / 1e6;
    let Timing { update_us, deliver_us, exchange_us, storing_us, queued_us, wait_us, .. } = timing;
    let busy_s = (0..ranks).map(|rank| {
        total_s(&[update_us, deliver_us, exchange_us, queued_us], rank) - total_s(&[storing_us], rank)
    });
    // The shortest, since a rank that was built early, or was not held up by the store, waited for those that were not.
    let working = (0..ranks).filter(|&rank| total_s(&[update_us, deliver_us], rank) > 0.0);
    let walls_s = working.map(|rank| total_s(&[update_us, deliver_us, exchange_us, wait_us], rank));
    // But no window is over before its busiest rank is done.
    let computing_s = (0..ranks).map(|rank| total_s(&[update_us, deliver_us, exchange_us], rank));
    (busy_s.collect(), computing_s.fold(walls_s.reduce(f64::min).unwrap_or(0.0), f64::max))
}

fn add<T: AddAssign + Copy>(sums: &mut [T], more: &[T]) {
    sums.iter_mut().zip(more).for_each(|(sum, &more)| *sum += more);
}

fn add_by_key<K: Ord>(sums: &mut BTreeMap<K, f64>, more: impl Iterator<Item = (K, f64)>) {
    more.for_each(|(key, more)| *sums.entry(key).or_default() += more);
}
