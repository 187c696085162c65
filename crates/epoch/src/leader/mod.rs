//! The leader's decisions. Nothing here touches the store or a clock, and no decision can spoil a result: each
//! becomes a log record, which counts only if nobody else has written one since the leader last looked.

mod change;
mod closing;
mod diagnosis;
mod losses;
mod lost_messages;
mod next_epoch;
mod paging;
mod quarantine;
mod runaway;
mod selection;
mod survivors;
mod view;

use std::task::{Poll, ready};
use std::time::Duration;

use ranvier_model::Step;
use ranvier_plan::{Plan, ProposedPlan, Rank};
use tokio::time::Instant;

use self::change::{ChangeProgress, PlannedChange};
use self::closing::Closing;
use self::diagnosis::{Diagnosis, FailureDiagnosis};
use self::losses::Losses;
pub(crate) use self::lost_messages::check_for_lost_messages;
use self::quarantine::{Eligibility, Quarantine};
use self::runaway::RunawayWatch;
use self::selection::MemberSelection;
pub(crate) use self::survivors::surviving_place;
pub(crate) use self::view::LeaderView;
use crate::detector::Liveness;
use crate::epoch::{Epoch, Member, names};
use crate::heartbeat::{Heartbeat, MachineRole, Saved};
use crate::planning::Question;
use crate::windows::{Situation, WindowScheduler, longest_window};
use crate::{Recovery, Schedule, Verdicts};

/// Commits can be minutes apart, so the leader also looks this often for machines that want to join.
const LOOK_EVERY: Duration = Duration::from_secs(2);

/// What the leader does next.
#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "a decision is acted on at once, and never stored")]
pub(crate) enum Decision<'a> {
    /// Every working member has saved the next window. Each part comes after the first of its ranks.
    Commit(Vec<(Rank, Saved)>),
    NewEpoch {
        members: Vec<&'a Heartbeat>,
        plan: Plan,
        reason: String,
        succession: Succession<'a>,
    },
    /// Nothing, and if that holds the run up, why.
    Wait(Option<String>),
    /// Nothing, until the plan for the next epoch is made.
    AwaitPlan,
    /// The machines at hand cannot hold the model.
    TooSmall(String),
}

/// What a new epoch keeps of the work since the last commit.
#[derive(Debug)]
pub(crate) enum Succession<'a> {
    /// Nothing.
    Rollback,
    /// Nothing, but a stop owes the steps through this one, which the survivors had taken.
    Repetition(Step),
    /// The survivors' part.
    Recovery(Recovery),
    /// All of it. The ranks stand at this `step`, and the machines with these ids have saved their output `so_far`.
    Handover { step: Step, so_far: Vec<(u64, &'a Saved)> },
}

/// Gives a plan for some machines, or says why they cannot hold the model, once that has been worked out. If it is
/// told what survivors have kept, they keep their neurons if that can be done.
pub(crate) type PlanFor<'p> = dyn FnMut(&[&Heartbeat], Option<Kept>) -> Poll<Result<Plan, String>> + 'p;

/// The work of the survivors of a loss.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Kept {
    /// The step that they have reached.
    pub reached: Step,
    /// They cannot hold the model, and are to [page](Plan::is_paged) it until that work is saved.
    pub is_paged: bool,
}

/// What a leader remembers. Any machine can take over without it.
#[derive(Debug, Default)]
pub(crate) struct Leader {
    /// The first epoch of this leadership.
    since: u64,
    quarantine: Quarantine,
    diagnosis: FailureDiagnosis,
    /// Why a new epoch is needed, and since when, counting only the time in which the store worked.
    vacancy: Option<(String, Duration)>,
    /// The machines that have caused that vacancy.
    losses: Losses,
    /// The epoch is over for a reason that would hold again if anybody kept any work.
    must_roll_back: bool,
    /// The epoch is over, and may have left work that a recovery can save. Nobody who wants to leave may do so before that.
    has_work_to_save: bool,
    /// A stop has got all of that epoch's work that it is going to get.
    is_closed: bool,
    /// The machines for which the plan that ends the vacancy is being made.
    planned_for: Option<Vec<u64>>,
    /// Set by a commit, after which it looks for a better epoch. Holds the balancer's proposal, if it made one.
    opportunity: Option<Option<ProposedPlan>>,
    /// When it last did that in this epoch, or else when the ranks had passed all earlier work.
    looked: Option<Instant>,
    /// A better epoch, which begins once the ranks stand still.
    change: Option<PlannedChange>,
    /// Set once the epoch is to end for a stop.
    closing: Option<Closing>,
    /// Of the latest epoch that it has led.
    scheduler: Option<WindowScheduler>,
    runaway: RunawayWatch,
}

impl Leader {
    /// A leader that has yet to find its members, and to hear from those of the last epoch what work they have. The
    /// `reason` may tell of a leader that it has `replaced`.
    pub fn new(since: u64, reason: String, replaced: Option<u64>, view: &LeaderView) -> Self {
        let vacancy = Some((reason, view.detector.store_time()));
        let losses = Losses { named: replaced.into_iter().collect(), ..Losses::default() };
        Self { since, vacancy, losses, has_work_to_save: view.epoch.is_some(), ..Self::default() }
    }

    /// No work has been committed or dropped since `uncommitted_since`.
    pub fn epoch_began(&mut self, view: &LeaderView, epoch: &Epoch, uncommitted_since: Instant) {
        let settings = view.settings;
        self.runaway = RunawayWatch::default();
        (self.diagnosis, self.vacancy, self.losses) = Default::default();
        (self.opportunity, self.change, self.closing, self.looked) = (None, None, None, None);
        (self.planned_for, self.must_roll_back, self.is_closed) = (None, false, false);
        let earlier = self.scheduler.as_ref();
        let mut scheduler = WindowScheduler::new(
            settings.window.with_steps(epoch.window),
            epoch.until,
            epoch.first_schedule(),
            earlier,
        )
        .keeping(epoch.keep.clone())
        .saving_before(settings.killed_at);
        if let Some((plan, each)) = epoch.metadata.plan.as_ref().zip(settings.state_bytes_each.as_ref()) {
            scheduler = scheduler.at_most(longest_window(plan.largest_share(view.network, each)));
        }
        if epoch.metadata.recovery.is_some() || epoch.handover.is_some() {
            scheduler.continue_window(uncommitted_since);
        }
        self.scheduler = Some(scheduler);
    }

    /// See [`WindowScheduler::begin_with_short_windows`].
    pub fn begin_with_short_windows(&mut self) {
        self.scheduler.iter_mut().for_each(WindowScheduler::begin_with_short_windows);
    }

    /// The ranks stood still for at most `stall` to save the window.
    pub fn committed(&mut self, end: Step, stall: Duration, now: Instant) {
        self.scheduler.iter_mut().for_each(|scheduler| scheduler.committed(end, stall, now));
        self.runaway = RunawayWatch::default();
    }

    /// The end of the first uncommitted stretch that is known to pass the rate limit.
    pub fn runaway_end(&self) -> Option<Step> {
        self.runaway.stretch_end
    }

    /// The running epoch has committed a window, or the balancer has made a `proposal` from one.
    pub fn look_for_better_epoch(&mut self, proposal: Option<ProposedPlan>) {
        let proposal = proposal.or(self.opportunity.take().flatten());
        self.opportunity = self.change.is_none().then_some(proposal);
    }

    /// What a planned change of the running epoch waits to be told.
    pub fn question(&self, view: &LeaderView) -> Option<Question> {
        let is_asked = self.vacancy.is_none() && view.settings.handover_memory.is_some();
        self.change.as_ref().filter(|_| is_asked)?.question(view.epoch?)
    }

    /// The answer to that. No other change is planned meanwhile.
    pub fn note_room(&mut self, has_room: bool) {
        self.change.iter_mut().for_each(|change| _ = change.has_room.get_or_insert(has_room));
    }

    /// What the ranks should be told of windows now.
    pub fn schedule(&mut self, view: &LeaderView) -> Option<&Schedule> {
        let epoch = view.epoch.filter(|_| self.vacancy.is_none())?;
        let is_alone = epoch.workers().all(|member| member.process.id == view.me.id());
        let scheduler = self.scheduler.as_mut()?;
        if let Some(closing) = &mut self.closing {
            closing.update(view, epoch, scheduler);
        } else if !self.change.as_ref().is_some_and(PlannedChange::is_offered) {
            // A handover that may be in the log has to go ahead. The epoch that it begins is closed instead.
            self.closing = Closing::begin(view, epoch, scheduler);
            self.change.take_if(|_| self.closing.is_some());
        }
        scheduler.note_dead_end(view.first_dead_end().map(|it| it.step));
        let has_trouble = |id| view.heartbeat(id).is_some_and(|it| it.store_trouble.is_some());
        scheduler.update(&Situation {
            now: view.now,
            committed: view.committed,
            position: view.position(epoch),
            delay: if is_alone { Duration::ZERO } else { view.intervals.linked_heartbeat() },
            has_store_trouble: epoch.workers().map(|it| it.process.id).chain([view.me.id()]).any(has_trouble),
            has_run_away: self.runaway.stretch_end.is_some()
                && view.settings.verdicts == Verdicts::AtAnyCommit,
        });
        Some(scheduler.schedule())
    }

    /// The other machines that want to leave and may. While the epoch goes on, the members among them are some that stand by.
    /// A machine outside the epoch waits for this only in a run where a loss costs the window.
    pub fn dismissed(&self, view: &LeaderView) -> Vec<u64> {
        let is_offered = self.change.as_ref().is_some_and(PlannedChange::is_offered);
        let (members_may, others_may) = match self.vacancy {
            Some(_) => (self.has_nothing_to_save(), true),
            None => (self.closing.is_none() && !is_offered, !is_offered),
        };
        let may_leave =
            |&id: &u64| if view.takes_part(id) { members_may } else { others_may && !view.can_keep_work };
        view.detector.heartbeats().filter(|it| it.leaving).map(Heartbeat::id).filter(may_leave).collect()
    }

    pub fn decide<'a>(&mut self, view: &LeaderView<'a>, plan_for: &mut PlanFor) -> Decision<'a> {
        if let Some(epoch) = view.epoch.filter(|_| self.vacancy.is_none()) {
            match self.continue_epoch(view, epoch, plan_for) {
                Ok(decision) => return decision,
                Err(why) => self.vacancy = Some((why, view.detector.store_time())),
            }
            self.is_closed = self.closed(view, epoch).is_some();
        }
        self.has_work_to_save = !self.is_closed && self.may_find_work(view);
        self.next_epoch(view, plan_for)
    }

    /// Whether those who are left of the last epoch have uncommitted steps, or have yet to tell this leader.
    fn may_find_work(&self, view: &LeaderView) -> bool {
        view.present().any(|it| it.epoch < self.since && view.is_member(it.id()))
            || self.recovery(view, &view.possible_heirs()).is_some_and(|it| it.reached > view.committed)
    }

    /// Ends the epoch, and has all begin again at the last commit.
    pub fn roll_back(&mut self, view: &LeaderView, reason: String) {
        (self.vacancy, self.must_roll_back) = (Some((reason, view.detector.store_time())), true);
    }

    /// Gives the reason if the epoch cannot go on.
    fn continue_epoch<'a>(
        &mut self,
        view: &LeaderView<'a>,
        epoch: &Epoch,
        plan_for: &mut PlanFor,
    ) -> Result<Decision<'a>, String> {
        if view.committed >= epoch.until {
            return Err("the machines launched for a shorter run have finished".into());
        }
        if let Some(reason) = self.closed(view, epoch) {
            return Err(reason);
        }
        if self.is_look_due(view, epoch) {
            self.look_for_better_epoch(None);
        }
        if let Some(proposal) = self.opportunity.take().filter(|_| self.closing.is_none()) {
            self.looked = Some(view.now);
            match self.improve(view, epoch, proposal.as_ref(), plan_for) {
                Poll::Ready(change) => self.change = change,
                Poll::Pending => self.opportunity = Some(proposal),
            }
        }
        self.runaway.look(view, epoch);
        let (shares, schedule) = (view.next_shares(), self.scheduler.as_ref().map(WindowScheduler::schedule));
        let has_run_away = match &shares {
            Some(shares) => self.runaway.is_passed_by(view, epoch, shares),
            None if self.closing.is_some() => false,
            None => schedule.is_some_and(|it| self.runaway.needs_another_end(view, epoch, &it.ends)),
        };
        if has_run_away {
            self.must_roll_back = true;
            return Err("the rate limit was passed, and the run has to end with that stretch".into());
        }
        // This comes before any commit, since with very short windows there is always one to make.
        if let Some((change, scheduler)) = self.change.as_mut().zip(self.scheduler.as_mut()) {
            change.hold(view, epoch, scheduler);
        }
        if let Some(shares) = shares {
            let end = shares[0].1.share.end;
            let is_agreed = shares.iter().all(|(_, saved)| saved.share.end == end);
            return if is_agreed {
                Ok(Decision::Commit(shares))
            } else {
                self.must_roll_back = true;
                Err("machines disagreed on a window's end".into())
            };
        }
        let finds_no_room =
            |member: &Member| view.heartbeat(member.process.id).is_some_and(|it| it.finds_no_room);
        // A rollback makes garbage of all uncommitted parts, and the next commit may need their room.
        if epoch.metadata.recovery.is_some()
            && view.committed < epoch.reached()
            && epoch.workers().any(finds_no_room)
        {
            self.must_roll_back = true;
            return Err("the store had no room for the work that was kept".into());
        }
        // All would wait for that machine, and might have dropped their own spikes by the next epoch.
        let cannot_keep = |member: &Member| {
            view.heartbeat(member.process.id).is_some_and(|it| it.epoch == epoch.number && it.must_roll_back)
        };
        self.must_roll_back |= epoch.workers().any(cannot_keep);
        let why = self.judge(view, epoch)?;
        if let Some((change, scheduler)) = self.change.as_mut().zip(self.scheduler.as_mut()) {
            match change.next(view, epoch, scheduler) {
                ChangeProgress::Wait => {}
                ChangeProgress::GiveUp => self.change = None,
                ChangeProgress::Abort => return Err("a machine dropped out of a handover".into()),
                ChangeProgress::Begin { members, succession } => {
                    let (plan, reason) = (change.plan.clone(), change.reason.clone());
                    return Ok(Decision::NewEpoch { members, plan, reason, succession });
                }
            }
        }
        Ok(Decision::Wait(why))
    }

    /// Gives the reason for the next epoch, if this one has made its last commit for a stop.
    fn closed(&self, view: &LeaderView, epoch: &Epoch) -> Option<String> {
        self.closing.as_ref()?.outcome(view, epoch, self.scheduler.as_ref()?)
    }

    /// How these `members` would go on from the failed epoch, if any of them can keep its work.
    fn recovery(&self, view: &LeaderView, members: &[&Heartbeat]) -> Option<Recovery> {
        let schedule = self.scheduler.as_ref().map(WindowScheduler::schedule);
        survivors::recovery(view, members, schedule).filter(|_| !self.must_roll_back)
    }

    /// Whether the epoch is over, and no later one has to save its work.
    pub fn has_nothing_to_save(&self) -> bool {
        self.vacancy.is_some() && !self.has_work_to_save
    }

    /// While a stop waits for its last commit: a number that grows whenever that has come nearer.
    pub fn closing_progress(&self, view: &LeaderView) -> Option<u64> {
        Some(self.closing.as_ref()?.progress(view, view.epoch?))
    }

    /// Says what holds the epoch up, if anything does, or else why it is over.
    fn judge(&mut self, view: &LeaderView, epoch: &Epoch) -> Result<Option<String>, String> {
        let epoch = epoch.while_handing_over(view.committed);
        match self.diagnosis.judge(view, &epoch, self.closing.is_some(), &mut self.quarantine) {
            Diagnosis::Sound => Ok(None),
            Diagnosis::Doubtful(why) => Ok(Some(why)),
            Diagnosis::Over(reason) => Err(reason),
            Diagnosis::Lost(reason, losses) => {
                self.losses = losses;
                Err(reason)
            }
        }
    }

    /// Whether to look for machines that want to join, although nothing has been committed. Moving a large state takes
    /// some part of the time of a save, so that is not worth while just before the end.
    fn is_look_due(&mut self, view: &LeaderView, epoch: &Epoch) -> bool {
        let Some(position) = view.position(epoch).filter(|at| at.step > epoch.reached()) else {
            return false;
        };
        view.now - *self.looked.get_or_insert(view.now) >= LOOK_EVERY
            && position.step_after(view.settings.window.time_of_a_save()) < epoch.until
    }

    /// Whether the epoch is beyond saving.
    pub fn needs_new_epoch(&self) -> bool {
        self.vacancy.is_some()
    }

    /// Looks for a better epoch than a sound one: to let machines join, or to follow the balancer.
    fn improve(
        &mut self,
        view: &LeaderView,
        epoch: &Epoch,
        proposal: Option<&ProposedPlan>,
        plan_for: &mut PlanFor,
    ) -> Poll<Option<PlannedChange>> {
        self.quarantine.note_members(epoch.ids(), view.since_launch(), view.intervals.timeouts);
        let staying = |member: &Member| {
            view.heartbeat(member.process.id)
                .filter(|heartbeat| !heartbeat.leaving && heartbeat.listeners.is_some())
        };
        if view.me.leaving || epoch.workers().any(|member| staying(member).is_none()) {
            return Poll::Ready(None);
        }
        let reached = view.position(epoch).map_or(0, |at| at.furthest);
        let eligibility = |id| {
            if view.is_member(id) {
                Eligibility::Eligible
            } else if view.heartbeat(id).is_some_and(|it| it.until <= reached) {
                // No handover to it is possible, and it must not keep others from theirs.
                Eligibility::Quarantined
            } else if self.quarantine.has_failed(id)
                && view.heartbeat(id).is_some_and(|it| it.epoch < epoch.number)
            {
                // Its signs of life may be late hints from before it was lost.
                Eligibility::Quarantined
            } else {
                self.eligibility(view, id, Some(view.committed))
            }
        };
        let mut selection = MemberSelection::of(view, self.since, &[], eligibility);
        let is_settled = !selection.undecided.iter().any(|heartbeat| view.is_member(heartbeat.id()));
        let joining: Vec<_> =
            selection.chosen.iter().filter(|heartbeat| !view.is_member(heartbeat.id())).collect();
        if !joining.is_empty() && is_settled {
            let reason = format!("{} joined", names(joining.iter().map(|heartbeat| &heartbeat.process)));
            if let Ok(plan) = ready!(plan_with_reserve(&mut selection, plan_for, None)) {
                return Poll::Ready(Some(PlannedChange::new(&selection.chosen, plan, reason)));
            }
        }
        let Some(ProposedPlan { plan, at, laggards, follows_recovery }) = proposal else {
            return Poll::Ready(None);
        };
        let reason = match names(laggards.iter().map(|&place| &epoch.members[place].process)).as_str() {
            "" if *follows_recovery => {
                "the heirs of the lost neurons have caught up, and another plan is quicker".into()
            }
            "" => "the measured costs called for a new plan".into(),
            laggards => format!("{laggards} held the others up"),
        };
        let is_alive = |heartbeat: &&Heartbeat| view.liveness(heartbeat.id()) < Liveness::Silent;
        let mut spares = self.spares(view).into_iter();
        let called = plan.machines()[epoch.members.len()..]
            .iter()
            .map(|it| spares.find(|spare| spare.capacity == *it));
        let members: Option<Vec<_>> =
            epoch.members.iter().map(|it| staying(it).filter(is_alive)).chain(called).collect();
        Poll::Ready(match members {
            Some(members) => Some(
                PlannedChange::new(&members, plan.clone(), reason)
                    .not_before(*at)
                    .urgent(!laggards.is_empty() || *follows_recovery),
            ),
            // The proposal counts on a machine that stood by and has gone since.
            None if is_settled && selection.chosen.len() >= view.settings.min_machines => {
                let plan = ready!(plan_with_reserve(&mut selection, plan_for, None));
                plan.ok().map(|plan| PlannedChange::new(&selection.chosen, plan, reason))
            }
            None => None,
        })
    }

    /// The spares outside the running epoch that could work for the rest of it.
    pub fn spares<'a>(&self, view: &LeaderView<'a>) -> Vec<&'a Heartbeat> {
        let eligibility = |id| self.eligibility(view, id, Some(view.committed));
        let mut spares = MemberSelection::of(view, self.since, &[], eligibility).reserve;
        spares.retain(|it| {
            let lasts = view.epoch.is_some_and(|epoch| it.until >= epoch.until);
            lasts && !view.is_member(it.id()) && eligibility(it.id()) == Eligibility::Eligible
        });
        spares
    }

    fn eligibility(&self, view: &LeaderView, id: u64, just_committed: Option<Step>) -> Eligibility {
        // Right after a commit, the store is known to work.
        let complains = || view.heartbeat(id).is_some_and(|heartbeat| heartbeat.cannot_use_store);
        match view.me.role {
            MachineRole::Standalone => Eligibility::Eligible,
            _ if view.is_shut_out(id) || just_committed.is_some() && complains() => Eligibility::Quarantined,
            _ => {
                let quiet = view.heartbeat(id).and_then(|it| it.since_pause).unwrap_or(Duration::MAX);
                self.quarantine.eligibility(
                    id,
                    view.since_launch(),
                    quiet,
                    just_committed,
                    view.intervals.timeouts,
                )
            }
        }
    }
}

fn plan_with_reserve(
    selection: &mut MemberSelection,
    plan_for: &mut PlanFor,
    kept: Option<Kept>,
) -> Poll<Result<Plan, String>> {
    loop {
        let plan = ready!(plan_for(&selection.chosen, kept));
        if plan.is_ok() || !selection.add_from_reserve(selection.chosen.len() + 1) {
            return Poll::Ready(plan);
        }
    }
}
