//! Making plans. That can take minutes, so it is done apart from the protocol, which has to show all the while that
//! its machine lives.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use futures::StreamExt;
use futures::channel::mpsc::{UnboundedReceiver, UnboundedSender, unbounded};
use futures::future::LocalBoxFuture;
use ranvier_model::{Network, Step};
use ranvier_plan::{Balancer, Costs, Machine, Measured, Options, Placement, Plan, ProposedPlan, Unlimited};

use crate::{Event, HandoverMemory, Listeners, LocalRanks, Settings, Survey};

const FAILURE: &str = "planning failed, so the run may be slower than it could be; please report this bug";

/// Each gets one [`Answer`], of the same name.
pub(crate) enum Question {
    /// Each of the `members` comes with its place in the `last` plan, if it had one.
    Plan {
        members: Vec<(Machine, Option<usize>)>,
        listeners: Vec<Listeners>,
        last: Option<Plan>,
        loss: Option<Loss>,
    },
    /// Whether another plan would pay, after this `window` of a run that ends at `until`.
    Proposal { plan: Plan, window: Measured, until: Step },
    /// Whether another plan would pay once the heirs of a recovery have caught up, for the steps that are then `left`.
    AfterRecovery { plan: Plan, left: Step },
    /// Whether the machines have room for a handover. `places` has the place of each `old` machine in the `new` plan.
    Room { old: Plan, new: Plan, places: Vec<Option<usize>> },
}

/// What a plan has to know in which survivors keep their neurons.
pub(crate) struct Loss {
    /// As in the question, but only a machine that still has its neurons has a place.
    pub members: Vec<(Machine, Option<usize>)>,
    /// How many steps the lost neurons have to catch up, and how many of the run are left after that.
    pub behind: Step,
    pub left: Step,
    /// The machines cannot hold the model, and are to [page](Plan::is_paged) it.
    pub is_paged: bool,
}

pub(crate) enum Answer {
    /// Or why those machines cannot hold the model.
    Plan(Result<Plan, String>),
    Proposal(Option<ProposedPlan>),
    AfterRecovery(Option<ProposedPlan>),
    Room(bool),
}

/// The driver's end of it.
pub(crate) struct Planning<'a> {
    network: &'a Arc<Network>,
    settings: &'a Settings,
    /// It starts when it is first needed, since most machines never plan.
    running: Option<Running>,
}

struct Running {
    questions: UnboundedSender<Question>,
    answers: UnboundedReceiver<(Answer, Option<Event>)>,
    work: LocalBoxFuture<'static, ()>,
}

impl<'a> Planning<'a> {
    pub fn new(network: &'a Arc<Network>, settings: &'a Settings) -> Self {
        Self { network, settings, running: None }
    }

    pub fn ask(&mut self, question: Question, ranks: &impl LocalRanks) {
        _ = self.running(ranks, None).questions.unbounded_send(question);
    }

    /// Begins with what a run's first plan needs to know of the model, while its machines are still awaited. They are
    /// taken to be like this `machine`.
    pub fn prepare(&mut self, machine: Machine, ranks: &impl LocalRanks) {
        self.running(ranks, Some(machine));
    }

    fn running(&mut self, ranks: &impl LocalRanks, expected: Option<Machine>) -> &Running {
        let (network, &Settings { plan: options, carrier, until, replan, machines, .. }) =
            (self.network, self.settings);
        let start = || {
            let ((questions, mut asked), (answered, answers)) = (unbounded(), unbounded());
            let (network, survey) = (network.clone(), ranks.survey());
            let memory = self.settings.handover_memory.clone();
            let work = ranks.aside(Box::pin(async move {
                let new_balancer =
                    || Balancer::new(&network, options, carrier).until(until).replanning(replan);
                let mut balancer = new_balancer();
                if let Some(machine) = expected {
                    // The first question would meet the same panic, and report it.
                    _ = catch_unwind(AssertUnwindSafe(|| balancer.prepare(&vec![machine; machines])));
                }
                while let Some(question) = asked.next().await {
                    let (survey, memory) = (&*survey, memory.as_deref());
                    let mut attempts =
                        Attempts { network: &network, options, survey, memory, has_failed: false };
                    let answer = attempts.answer(&mut balancer, question);
                    if attempts.has_failed {
                        balancer = new_balancer();
                    }
                    let warning = attempts.has_failed.then(|| Event::Warning(FAILURE.into()));
                    _ = answered.unbounded_send((answer, warning));
                }
            }));
            Running { questions, answers, work }
        };
        self.running.get_or_insert_with(start)
    }

    /// Waits for an answer, which may come with a warning. Dropping the future loses nothing.
    pub async fn next(&mut self) -> (Answer, Option<Event>) {
        let Some(Running { answers, work, .. }) = &mut self.running else {
            return std::future::pending().await;
        };
        let answer = tokio::select! {
            biased;
            () = work => None,
            answer = answers.next() => answer,
        };
        answer.expect("each question is answered")
    }
}

/// The work on one question. No result depends on a plan, so a panic of the planner only calls for a plainer answer.
struct Attempts<'a> {
    network: &'a Network,
    options: Options,
    survey: &'a dyn Survey,
    memory: Option<&'a dyn HandoverMemory>,
    has_failed: bool,
}

impl Attempts<'_> {
    fn answer(&mut self, balancer: &mut Balancer, question: Question) -> Answer {
        let Self { survey, memory, .. } = *self;
        match question {
            Question::Plan { last, loss: Some(Loss { members, behind, left, is_paged: true }), .. } => {
                let deal = || balancer.plan_after_loss(&members, &last?, behind, left, &Unlimited);
                let plan = self.attempt(deal).flatten().map(|plan| plan.with_paging(true));
                Answer::Plan(plan.ok_or_else(|| "no machine can take over the lost neurons".into()))
            }
            Question::Plan { members, listeners, last, loss } => {
                if let Some((Loss { members, behind, left, .. }, last)) = loss.zip(last.as_ref())
                    && !last.is_paged
                    && let Some(plan) = self
                        .attempt(|| balancer.plan_after_loss(&members, last, behind, left, survey))
                        .flatten()
                {
                    return Answer::Plan(Ok(plan));
                }
                let last = last.map(|last| last.with_paging(false));
                Answer::Plan(self.plan_for(balancer, &members, &listeners, last.as_ref()))
            }
            Question::Proposal { plan, window, until } => {
                Answer::Proposal(self.attempt(|| balancer.observe(&plan, &window, until, survey)).flatten())
            }
            Question::AfterRecovery { plan, left } => {
                let next = self.attempt(|| balancer.plan_after_recovery(&plan, left, survey));
                Answer::AfterRecovery(
                    next.flatten()
                        .map(|plan| ProposedPlan { follows_recovery: true, ..ProposedPlan::new(plan, 0) }),
                )
            }
            Question::Room { old, new, places } => {
                let has_room = || memory.is_none_or(|memory| memory.has_room(&old, &new, &places));
                Answer::Room(self.attempt(has_room).unwrap_or(false))
            }
        }
    }

    fn plan_for(
        &mut self,
        balancer: &Balancer,
        members: &[(Machine, Option<usize>)],
        listeners: &[Listeners],
        last: Option<&Plan>,
    ) -> Result<Plan, String> {
        let Self { network, options, survey, .. } = *self;
        let latency_s = survey.latency(listeners).map(|latency| latency.as_secs_f64());
        let checked = |plan: Plan| survey.check(&plan).map(|()| plan);
        let mut plan_after =
            |last| self.attempt(|| checked(balancer.plan_for(members, last, latency_s, survey)));
        let mut plan = plan_after(last);
        // Rates that were measured in a burst may ask for more memory than the run was ever held to.
        if last.is_some() && !matches!(plan, Some(Ok(_))) {
            plan = plan_after(None);
        }
        let plainest = || {
            let machines = Vec::from_iter(members.iter().map(|&(machine, _)| machine));
            let options = Options { placement: Placement::Interleaved, ..options };
            checked(Plan::fitting(network, &machines, &Costs::estimate(network), &options, survey))
        };
        plan.or_else(|| self.attempt(plainest))
            .unwrap_or_else(|| Err("no plan could be made for these".into()))
    }

    /// `None` if the `work` panics.
    fn attempt<T>(&mut self, work: impl FnOnce() -> T) -> Option<T> {
        let result = catch_unwind(AssertUnwindSafe(work)).ok();
        self.has_failed |= result.is_none();
        result
    }
}
