//! The leader's decisions. Nothing here touches the store or a clock, and no decision can spoil a result: each
//! becomes a log record, which counts only if nobody else has written one since the leader last looked.

mod diagnosis;
mod quarantine;
mod selection;

use std::ops::Range;
use std::time::Duration;

use ranvier_model::Step;
use ranvier_plan::{Plan, Rank};
use tokio::time::Instant;

use self::diagnosis::{Diagnosis, FailureDiagnosis};
use self::quarantine::{Eligibility, Quarantine};
use self::selection::MemberSelection;
use crate::Settings;
use crate::detector::{FailureDetector, Liveness};
use crate::epoch::{Epoch, Member, names};
use crate::heartbeat::{Heartbeat, Role, Saved};
use crate::intervals::Intervals;

/// How long a new run waits for all of its machines: batch systems and people start them unevenly.
const FIRST_GATHERING: Duration = Duration::from_secs(60);

/// All that a decision depends on.
pub(crate) struct View<'a> {
    pub settings: &'a Settings,
    pub intervals: Intervals,
    /// The leader's own heartbeat, which it need not read.
    pub me: &'a Heartbeat,
    pub detector: &'a FailureDetector,
    pub committed: Step,
    /// The last epoch that had members.
    pub epoch: Option<&'a Epoch>,
    pub launched: Instant,
    pub now: Instant,
}

impl<'a> View<'a> {
    fn heartbeat(&self, id: u64) -> Option<&'a Heartbeat> {
        if id == self.me.id() { Some(self.me) } else { self.detector.heartbeat(id) }
    }

    fn liveness(&self, id: u64) -> Liveness {
        self.detector.liveness(id)
    }

    fn since_launch(&self) -> Duration {
        self.now - self.launched
    }

    fn is_member(&self, id: u64) -> bool {
        self.epoch.is_some_and(|epoch| epoch.place_of(id).is_some())
    }
}

/// What the leader does next.
#[derive(Debug)]
pub(crate) enum Decision<'a> {
    /// Every working member has saved the next window. Each part comes after the first of its ranks.
    Commit(Vec<(Rank, &'a Saved)>),
    NewEpoch {
        members: Vec<&'a Heartbeat>,
        plan: Plan,
        reason: String,
    },
    /// Nothing, and if that holds the run up, why.
    Wait(Option<String>),
    /// The machines at hand cannot hold the model.
    TooSmall(String),
}

/// Gives a plan for some machines, or says why they cannot hold the model.
pub(crate) type PlanFor<'p> = dyn FnMut(&[&Heartbeat]) -> Result<Plan, String> + 'p;

/// What a leader remembers. Any machine can take over without it.
#[derive(Debug, Default)]
pub(crate) struct Leader {
    /// The first epoch of this leadership.
    since: u64,
    quarantine: Quarantine,
    diagnosis: FailureDiagnosis,
    /// Why a new epoch is needed, and since when, counting only the time in which the store worked.
    vacancy: Option<(String, Duration)>,
    /// Set by a commit, when a new epoch would lose the least. Holds the balancer's proposal, if it made one.
    opportunity: Option<Option<Plan>>,
}

impl Leader {
    /// A leader that has yet to find its members.
    pub fn new(since: u64, reason: String, store_time: Duration) -> Self {
        Self { since, vacancy: Some((reason, store_time)), ..Self::default() }
    }

    pub fn epoch_began(&mut self) {
        (self.diagnosis, self.vacancy, self.opportunity) = (FailureDiagnosis::default(), None, None);
    }

    pub fn committed(&mut self, proposal: Option<Plan>) {
        self.opportunity = Some(proposal);
    }

    pub fn decide<'a>(&mut self, view: &View<'a>, plan_for: &mut PlanFor) -> Decision<'a> {
        let now = view.detector.store_time();
        if let Some(epoch) = view.epoch.filter(|_| self.vacancy.is_none()) {
            if view.committed >= epoch.until {
                self.vacancy = Some(("the machines launched for a shorter run have finished".into(), now));
                return self.next_epoch(view, plan_for);
            }
            if let Some(better) =
                self.opportunity.take().and_then(|plan| self.improve(view, epoch, plan, plan_for))
            {
                return better;
            }
            let saved = |(member, ranks): (&Member, Range<Rank>)| {
                let heartbeat = view.heartbeat(member.process.id)?;
                Some((ranks.start, heartbeat.saved(epoch.number, epoch.window_end(view.committed))?))
            };
            if let Some(all) = epoch.workers_with_ranks().map(saved).collect() {
                return Decision::Commit(all);
            }
            match self.diagnosis.judge(view, epoch, &mut self.quarantine) {
                Diagnosis::Sound => return Decision::Wait(None),
                Diagnosis::Doubtful(why) => return Decision::Wait(Some(why)),
                Diagnosis::Over(why) => self.vacancy = Some((why, now)),
            }
        }
        self.next_epoch(view, plan_for)
    }

    /// Whether the epoch is beyond saving.
    pub fn needs_new_epoch(&self) -> bool {
        self.vacancy.is_some()
    }

    /// Ends a sound epoch to let machines join, or to follow the balancer.
    fn improve<'a>(
        &mut self,
        view: &View<'a>,
        epoch: &Epoch,
        proposal: Option<Plan>,
        plan_for: &mut PlanFor,
    ) -> Option<Decision<'a>> {
        self.quarantine.note_members(epoch.ids(), view.since_launch(), view.intervals.timeouts);
        let staying = |member: &Member| {
            view.heartbeat(member.process.id)
                .filter(|heartbeat| !heartbeat.leaving && heartbeat.listeners.is_some())
        };
        if view.me.leaving || epoch.workers().any(|member| staying(member).is_none()) {
            return None;
        }
        let eligibility = |id| {
            if view.is_member(id) {
                Eligibility::Eligible
            } else {
                self.eligibility(view, id, Some(view.committed))
            }
        };
        let mut selection = MemberSelection::of(view, self.since, eligibility);
        let is_settled = !selection.undecided.iter().any(|heartbeat| view.is_member(heartbeat.id()));
        let joining: Vec<_> =
            selection.chosen.iter().filter(|heartbeat| !view.is_member(heartbeat.id())).collect();
        if !joining.is_empty() && is_settled {
            let reason = format!("{} joined", names(joining.iter().map(|heartbeat| &heartbeat.process)));
            if let Ok(plan) = plan_with_reserve(&mut selection, plan_for) {
                return Some(Decision::NewEpoch { members: selection.chosen, plan, reason });
            }
        }
        let (plan, reason) = (proposal?, "the measured costs called for a new plan".into());
        let is_alive = |heartbeat: &&Heartbeat| view.liveness(heartbeat.id()) < Liveness::Silent;
        match epoch.members.iter().map(|member| staying(member).filter(is_alive)).collect() {
            Some(members) => Some(Decision::NewEpoch { members, plan, reason }),
            // The proposal counts on a machine that stood by and has gone since.
            None if is_settled && selection.chosen.len() >= view.settings.min_machines => {
                let plan = plan_with_reserve(&mut selection, plan_for).ok()?;
                Some(Decision::NewEpoch { members: selection.chosen, plan, reason })
            }
            None => None,
        }
    }

    fn next_epoch<'a>(&self, view: &View<'a>, plan_for: &mut PlanFor) -> Decision<'a> {
        let Some((reason, since)) = self.vacancy.clone().filter(|_| !view.me.leaving) else {
            return Decision::Wait(None);
        };
        let Settings { machines, min_machines, .. } = *view.settings;
        let mut selection = MemberSelection::of(view, self.since, |id| self.eligibility(view, id, None));
        let present = selection.chosen.len();

        let before = view.epoch.map_or(0, |epoch| epoch.ids().count());
        let patient = view.detector.store_time() - since < view.intervals.timeouts.store / 2;
        // A machine that was lost long ago leaves its heartbeat behind, and must not hold up every later takeover.
        let is_expected = |id| id == view.me.id() || view.is_member(id) || view.detector.has_shown_life(id);
        let mut undecided = selection.undecided.iter().map(|heartbeat| heartbeat.id());
        let is_open = undecided.any(|id| is_expected(id) && view.liveness(id) == Liveness::Alive);
        if patient && is_open && selection.regulars() < machines.max(before) {
            return Decision::Wait(None);
        }
        let gathering = match view.epoch {
            None if present < machines => FIRST_GATHERING.max(view.intervals.timeouts.store),
            Some(epoch) if epoch.involves(view.me.id()) => Duration::ZERO,
            _ => view.settings.timeouts.store,
        };
        if view.me.role != Role::Standalone
            && view.since_launch() < gathering
            && selection.regulars() < machines
        {
            return Decision::Wait(Some(format!("for machines to start: {present} of {machines} are here")));
        }
        let missing = missing(view, &selection);
        if present < min_machines.max(1) {
            return Decision::Wait(Some(format!(
                "for machines: {present} here, {min_machines} needed{missing}"
            )));
        }
        match plan_with_reserve(&mut selection, plan_for) {
            Ok(plan) => Decision::NewEpoch { members: selection.chosen, plan, reason },
            Err(lack) if view.me.role == Role::Standalone => Decision::TooSmall(lack),
            Err(lack) => Decision::Wait(Some(format!("for machines with more memory: {lack}{missing}"))),
        }
    }

    fn eligibility(&self, view: &View, id: u64, just_committed: Option<Step>) -> Eligibility {
        match view.me.role {
            Role::Standalone => Eligibility::Eligible,
            _ => {
                self.quarantine.eligibility(id, view.since_launch(), just_committed, view.intervals.timeouts)
            }
        }
    }
}

fn plan_with_reserve(selection: &mut MemberSelection, plan_for: &mut PlanFor) -> Result<Plan, String> {
    loop {
        let plan = plan_for(&selection.chosen);
        if plan.is_ok() || !selection.add_from_reserve(selection.chosen.len() + 1) {
            return plan;
        }
    }
}

/// Names those whose return would help, as the end of a sentence.
fn missing(view: &View, selection: &MemberSelection) -> String {
    let known =
        |id| selection.chosen.iter().chain(&selection.quarantined).any(|heartbeat| heartbeat.id() == id);
    let former = view.epoch.iter().flat_map(|epoch| &epoch.members).map(|member| &member.process);
    let lost = names(former.filter(|process| !known(process.id)));
    let quarantined = names(selection.quarantined.iter().map(|heartbeat| &heartbeat.process));
    let clauses = [("missing", lost), ("to be tried again", quarantined)];
    clauses.iter().filter(|(_, who)| !who.is_empty()).map(|(what, who)| format!("; {what}: {who}")).collect()
}
