//! Making plans. That can take minutes, so it is done apart from the protocol, which has to show all the while that
//! its machine lives.

use std::sync::Arc;

use futures::StreamExt;
use futures::channel::mpsc::{UnboundedReceiver, UnboundedSender, unbounded};
use futures::future::LocalBoxFuture;
use ranvier_model::{Network, Step};
use ranvier_plan::{Balancer, Machine, Measured, Plan, ProposedPlan};

use crate::{HandoverMemory, Listeners, LocalRanks, Settings, Survey};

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
}

pub(crate) enum Answer {
    /// Or why those machines cannot hold the model.
    Plan(Result<Plan, String>),
    Proposal(Option<ProposedPlan>),
    Room(bool),
}

/// The driver's end of it.
pub(crate) struct Planning<'a> {
    network: &'a Arc<Network>,
    settings: &'a Settings,
    /// It starts with the first question, since most machines never plan.
    running: Option<Running>,
}

struct Running {
    questions: UnboundedSender<Question>,
    answers: UnboundedReceiver<Answer>,
    work: LocalBoxFuture<'static, ()>,
}

impl<'a> Planning<'a> {
    pub fn new(network: &'a Arc<Network>, settings: &'a Settings) -> Self {
        Self { network, settings, running: None }
    }

    pub fn ask(&mut self, question: Question, ranks: &impl LocalRanks) {
        let (network, &Settings { plan: options, carrier, until, .. }) = (self.network, self.settings);
        let start = || {
            let ((questions, mut asked), (answered, answers)) = (unbounded(), unbounded());
            let (network, survey) = (network.clone(), ranks.survey());
            let memory = self.settings.handover_memory.clone();
            let work = ranks.aside(Box::pin(async move {
                let mut balancer = Balancer::new(&network, options, carrier).until(until);
                while let Some(question) = asked.next().await {
                    _ = answered.unbounded_send(answer(&mut balancer, &*survey, memory.as_deref(), question));
                }
            }));
            Running { questions, answers, work }
        };
        _ = self.running.get_or_insert_with(start).questions.unbounded_send(question);
    }

    /// Waits for an answer. Dropping the future loses nothing.
    pub async fn next(&mut self) -> Answer {
        let Some(Running { answers, work, .. }) = &mut self.running else {
            return std::future::pending().await;
        };
        let answer = tokio::select! {
            biased;
            () = work => None,
            answer = answers.next() => answer,
        };
        answer.expect("planning does not panic")
    }
}

fn answer(
    balancer: &mut Balancer,
    survey: &dyn Survey,
    memory: Option<&dyn HandoverMemory>,
    question: Question,
) -> Answer {
    match question {
        Question::Plan { members, listeners, last, loss } => {
            if let Some((Loss { members, behind, left }, last)) = loss.zip(last.as_ref())
                && let Some(plan) = balancer.plan_after_loss(&members, last, behind, left, survey)
            {
                return Answer::Plan(Ok(plan));
            }
            let latency_s = survey.latency(&listeners).map(|latency| latency.as_secs_f64());
            let plan_after = |last| {
                let plan = balancer.plan_for(&members, last, latency_s, survey);
                survey.check(&plan).map(|()| plan)
            };
            // Rates that were measured in a burst may ask for more memory than the run was ever held to.
            let afresh = |lack| if last.is_some() { plan_after(None) } else { Err(lack) };
            Answer::Plan(plan_after(last.as_ref()).or_else(afresh))
        }
        Question::Proposal { plan, window, until } => {
            Answer::Proposal(balancer.observe(&plan, &window, until, survey))
        }
        Question::Room { old, new, places } => {
            Answer::Room(memory.is_none_or(|memory| memory.has_room(&old, &new, &places)))
        }
    }
}
