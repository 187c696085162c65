//! The leader's decisions. Nothing here touches the store or a clock, and no decision can spoil a result: each
//! becomes a log record, which counts only if nobody else has written one since the leader last looked.

mod bench;
mod staffing;
mod verdict;

use std::time::Duration;

use ranvier_model::Step;
use ranvier_plan::{Plan, Rank};

use self::bench::{Bench, Standing};
use self::staffing::Staffing;
use self::verdict::{Inquiry, Verdict};
use crate::Settings;
use crate::notice::{Notice, Role, Saved};
use crate::pace::Pace;
use crate::term::{Member, Term, names};
use crate::watch::Watch;

/// How long a new run waits for all of its machines: batch systems and people start them unevenly.
const FIRST_GATHERING: Duration = Duration::from_secs(60);

/// All that a decision depends on.
pub(crate) struct View<'a> {
    pub settings: &'a Settings,
    pub pace: Pace,
    /// The leader's own notice, which it need not read.
    pub me: &'a Notice,
    pub watch: &'a Watch,
    pub committed: Step,
    /// The last epoch that had members.
    pub term: Option<&'a Term>,
    pub since_launch: Duration,
}

impl<'a> View<'a> {
    fn notice(&self, id: u64) -> Option<&'a Notice> {
        if id == self.me.id() { Some(self.me) } else { self.watch.notice(id) }
    }

    fn silence(&self, id: u64) -> Duration {
        if id == self.me.id() { Duration::ZERO } else { self.watch.silence(id) }
    }

    fn is_member(&self, id: u64) -> bool {
        self.term.is_some_and(|term| term.place_of(id).is_some())
    }
}

/// What the leader does next.
#[derive(Debug)]
pub(crate) enum Decision<'a> {
    /// Every working member has saved the next window. Each part comes after the first of its ranks.
    Commit(Vec<(Rank, &'a Saved)>),
    Regroup {
        members: Vec<&'a Notice>,
        plan: Plan,
        reason: String,
    },
    /// Nothing, and if that holds the run up, why.
    Wait(Option<String>),
    /// The machines at hand cannot hold the model.
    TooSmall(String),
}

/// Gives a plan for some machines, or says why they cannot hold the model.
pub(crate) type PlanFor<'p> = dyn FnMut(&[&Notice]) -> Result<Plan, String> + 'p;

/// What a leader remembers. Any machine can take over without it.
#[derive(Debug, Default)]
pub(crate) struct Leader {
    /// The first epoch of this leadership.
    since: u64,
    bench: Bench,
    inquiry: Inquiry,
    /// Why a new epoch is needed, and since when on the watch's clock.
    vacancy: Option<(String, Duration)>,
    /// The machines whose loss caused it.
    lost: Vec<u64>,
    /// When the epoch in force began, on the same clock.
    began: Duration,
    /// Set by a commit, when a new epoch would lose the least. Holds the balancer's proposal, if it made one.
    opportunity: Option<Option<Plan>>,
}

impl Leader {
    /// A leader that has yet to find its members.
    pub fn new(since: u64, predecessor: Option<u64>, reason: String, now: Duration) -> Self {
        Self { since, vacancy: Some((reason, now)), lost: Vec::from_iter(predecessor), ..Self::default() }
    }

    pub fn epoch_began(&mut self, now: Duration) {
        (self.inquiry, self.vacancy, self.began, self.opportunity) = (Inquiry::default(), None, now, None);
        self.lost.clear();
    }

    pub fn committed(&mut self, proposal: Option<Plan>) {
        self.opportunity = Some(proposal);
    }

    pub fn decide<'a>(&mut self, view: &View<'a>, plan_for: &mut PlanFor) -> Decision<'a> {
        let now = view.watch.now();
        if let Some(term) = view.term.filter(|_| self.vacancy.is_none()) {
            if view.committed >= term.until {
                self.vacancy = Some(("the machines launched for a shorter run have finished".into(), now));
                return self.regroup(view, plan_for);
            }
            if let Some(better) =
                self.opportunity.take().and_then(|plan| self.improve(view, term, plan, plan_for))
            {
                return better;
            }
            let saved = |place: usize| {
                let notice = view.notice(term.members[place].process.id)?;
                let saved = notice.saved(term.number, term.window_end(view.committed))?;
                Some((term.ranks_of(place).start, saved))
            };
            if let Some(all) = term.working_places().map(saved).collect() {
                return Decision::Commit(all);
            }
            match self.inquiry.judge(view, term, &mut self.bench) {
                Verdict::Sound => return Decision::Wait(None),
                Verdict::Doubtful(why) => return Decision::Wait(Some(why)),
                Verdict::Over(why, lost) => (self.vacancy, self.lost) = (Some((why, now)), lost),
            }
        }
        self.regroup(view, plan_for)
    }

    /// Whether the epoch is beyond saving.
    pub fn is_regrouping(&self) -> bool {
        self.vacancy.is_some()
    }

    /// Ends a sound epoch to let machines join, or to follow the balancer.
    fn improve<'a>(
        &mut self,
        view: &View<'a>,
        term: &Term,
        proposal: Option<Plan>,
        plan_for: &mut PlanFor,
    ) -> Option<Decision<'a>> {
        if view.watch.now() - self.began > 8 * view.pace.timeout {
            term.ids().for_each(|id| self.bench.pardon(id));
        }
        let staying = |member: &Member| {
            view.notice(member.process.id).filter(|notice| !notice.leaving && notice.listeners.is_some())
        };
        if view.me.leaving || term.workers().any(|member| staying(member).is_none()) {
            return None;
        }
        let standing = |id| if view.is_member(id) { Standing::Welcome } else { self.standing(view, id) };
        let mut staffing = Staffing::of(view, self.since, standing);
        let is_settled = !staffing.undecided.iter().any(|notice| view.is_member(notice.id()));
        let joining: Vec<_> = staffing.chosen.iter().filter(|notice| !view.is_member(notice.id())).collect();
        if !joining.is_empty() && is_settled {
            let reason = format!("{} joined", names(joining.iter().map(|notice| &notice.process)));
            if let Ok(plan) = plan_with_reserve(&mut staffing, plan_for) {
                return Some(Decision::Regroup { members: staffing.chosen, plan, reason });
            }
        }
        let (plan, reason) = (proposal?, "the measured costs called for a new plan".into());
        let is_alive = |notice: &&Notice| view.silence(notice.id()) < view.pace.timeout;
        match term.members.iter().map(|member| staying(member).filter(is_alive)).collect() {
            Some(members) => Some(Decision::Regroup { members, plan, reason }),
            // The proposal counts on a machine that stood by and has gone since.
            None if is_settled && staffing.chosen.len() >= view.settings.min_machines => {
                let plan = plan_with_reserve(&mut staffing, plan_for).ok()?;
                Some(Decision::Regroup { members: staffing.chosen, plan, reason })
            }
            None => None,
        }
    }

    fn regroup<'a>(&self, view: &View<'a>, plan_for: &mut PlanFor) -> Decision<'a> {
        let Some((reason, since)) = self.vacancy.clone().filter(|_| !view.me.leaving) else {
            return Decision::Wait(None);
        };
        let Settings { machines, min_machines, .. } = *view.settings;
        let mut staffing = Staffing::of(view, self.since, |id| self.standing(view, id));
        let present = staffing.chosen.len();

        let before = view.term.map_or(0, |term| term.ids().count());
        let patient = view.watch.now() - since < view.pace.timeout / 2;
        let is_given_up = |id| self.lost.contains(&id) && view.silence(id) >= view.pace.conclusive(true);
        let is_open = staffing.undecided.iter().any(|notice| !is_given_up(notice.id()));
        if patient && is_open && staffing.regulars() < machines.max(before) {
            return Decision::Wait(None);
        }
        let gathering = match view.term {
            None if present < machines => FIRST_GATHERING.max(view.pace.timeout),
            Some(term) if term.involves(view.me.id()) => Duration::ZERO,
            _ => view.pace.timeout,
        };
        if view.me.role != Role::Solitary && view.since_launch < gathering && staffing.regulars() < machines {
            return Decision::Wait(Some(format!("for machines to start: {present} of {machines} are here")));
        }
        let missing = missing(view, &staffing);
        if present < min_machines.max(1) {
            return Decision::Wait(Some(format!(
                "for machines: {present} here, {min_machines} needed{missing}"
            )));
        }
        match plan_with_reserve(&mut staffing, plan_for) {
            Ok(plan) => Decision::Regroup { members: staffing.chosen, plan, reason },
            Err(lack) if view.me.role == Role::Solitary => Decision::TooSmall(lack),
            Err(lack) => Decision::Wait(Some(format!("for machines with more memory: {lack}{missing}"))),
        }
    }

    fn standing(&self, view: &View, id: u64) -> Standing {
        match view.me.role {
            Role::Solitary => Standing::Welcome,
            _ => self.bench.standing(id, view.watch.now(), view.committed, view.pace.timeout),
        }
    }
}

fn plan_with_reserve(staffing: &mut Staffing, plan_for: &mut PlanFor) -> Result<Plan, String> {
    loop {
        let plan = plan_for(&staffing.chosen);
        if plan.is_ok() || !staffing.call_up(staffing.chosen.len() + 1) {
            return plan;
        }
    }
}

/// Names those whose return would help, as the end of a sentence.
fn missing(view: &View, staffing: &Staffing) -> String {
    let known = |id| staffing.chosen.iter().chain(&staffing.benched).any(|notice| notice.id() == id);
    let former = view.term.iter().flat_map(|term| &term.members).map(|member| &member.process);
    let lost = names(former.filter(|process| !known(process.id)));
    let benched = names(staffing.benched.iter().map(|notice| &notice.process));
    let clauses = [("missing", lost), ("to be tried again", benched)];
    clauses.iter().filter(|(_, who)| !who.is_empty()).map(|(what, who)| format!("; {what}: {who}")).collect()
}
