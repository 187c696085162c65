//! Decides, at each commit, whether to change the plan.
//!
//! 1. The plan's costs are calibrated to the recent windows, and the search finds the best layout for those: the challenger.
//! 2. The next window tests it. A challenger that was fitted to noise, or to a burst that is over, loses that test.
//! 3. What challengers would have saved is summed up, as in a CUSUM chart. Once that pays for a move, the plan changes.
//! 4. Slow spells of machines pass this test too, so each move multiplies the saving that the next one has to wait for.
//! 5. The clock has the last word: a move after which steps take longer is undone, whatever the forecast says.
//!
//! A change of rates that the model announces is not waited for. How many machines to use needs no rule of its own, since
//! the forecast knows each number that has been tried by its measured wait.
//!
//! Before all that comes the rule for [`laggards`], the machines that hold the others up. Where neurons are dear to move, the
//! plan has been made to last, and only that rule changes it.

mod backoff;
mod calibration;
mod charges;
mod evidence;
mod history;
mod laggards;
mod losses;
mod probation;
mod profile;
mod regression;

use std::cell::OnceCell;
use std::ops::Range;

use ranvier_model::{Network, Step};

use self::backoff::{Cause, MoveBackoff};
use self::history::PlanHistory;
use self::laggards::Grounds;
pub use self::profile::Measured;
use self::profile::StepProfile;
use crate::cost::Burdens;
use crate::forecast::Forecaster;
use crate::graph::PopulationGraph;
use crate::lasting::Outlook;
use crate::phases::{Phase, Phases};
use crate::placement::{Group, Layout, Segment, grouping};
use crate::search::Moving;
use crate::{Carrier, Costs, Delays, Machine, Memory, Options, Plan, Unlimited};

/// A gain of less than this share of the time is within the error of the forecast.
const LEAST_GAIN: f64 = 0.03;
/// A plan must promise to save the cost of so many moves: one there and one back, even if only half of the promise comes true.
const REPAYMENT: f64 = 4.0;
/// Machines that stand by get a new chance at such intervals, since nothing measures them, unless moves are dear.
const RETRY_S: f64 = 200.0;
/// An announced change is planned for when it is at most this many windows ahead, so that no rank has passed it.
const WINDOWS_OF_NOTICE: Step = 3;

/// A lasting plan is dear to correct if a machine turns out slow or an area hot. So until it is measured, it is made for
/// this many times the work.
const CAUTION: f64 = 1.25;
/// No plan is made for more steps than this, even if the run has no end.
const LONGEST_OUTLOOK: Step = 10_000_000;

/// A plan to change to.
#[derive(Clone, Debug, PartialEq)]
pub struct ProposedPlan {
    /// For the same machines as the present one, and after them for any of the [spares](Measured::spares).
    pub plan: Plan,
    /// The step at which it would best take over: the end of the measured window, which means as soon as can be, or
    /// a later one, after which the model's stimuli change. That is proposed again at each commit until then.
    pub at: Step,
    /// The places of the machines that give up all their neurons because they have held the others up.
    pub laggards: Vec<usize>,
    /// Whether it is the [plan after a recovery](Balancer::plan_after_recovery).
    pub follows_recovery: bool,
}

impl ProposedPlan {
    /// One that is not made for any laggards.
    pub fn new(plan: Plan, at: Step) -> Self {
        Self { plan, at, laggards: Vec::new(), follows_recovery: false }
    }
}

/// Makes a run's plans: for new members, and from what windows took.
pub struct Balancer<'a> {
    graph: PopulationGraph<'a>,
    options: Options,
    carrier: Carrier,
    phases: Phases<'a>,
    /// See [`Costs::estimate`].
    estimate: OnceCell<Costs>,
    /// The steps that the run has yet to take, as far as is known.
    rest: Range<Step>,
    may_replan: bool,
    history: Option<PlanHistory>,
    backoff: MoveBackoff,
    /// The time of all windows so far.
    now_s: f64,
}

impl<'a> Balancer<'a> {
    /// Its plans keep to `options`.
    pub fn new(network: &'a Network, options: Options, carrier: Carrier) -> Self {
        Self {
            graph: PopulationGraph::new(network),
            options,
            carrier,
            phases: Phases::new(network),
            estimate: OnceCell::new(),
            rest: 0..LONGEST_OUTLOOK,
            may_replan: true,
            history: None,
            backoff: MoveBackoff::default(),
            now_s: 0.0,
        }
    }

    /// The same for a run that ends with the step `until`.
    pub fn until(self, until: Step) -> Self {
        Self { rest: 0..until.min(LONGEST_OUTLOOK), ..self }
    }

    /// Unless the run `may_replan`, it keeps each plan until a machine comes or goes. So no plan counts on a later move.
    pub fn replanning(self, may_replan: bool) -> Self {
        Self { may_replan, ..self }
    }

    /// Works out the rates that a first plan for `machines` like these will ask for.
    pub fn prepare(&self, machines: &[Machine]) {
        self.estimate();
        if self.must_last(machines) {
            self.phases.outlook(self.rest.clone(), None);
        }
    }

    fn estimate(&self) -> &Costs {
        self.estimate.get_or_init(|| Costs::estimate(self.graph.network))
    }

    /// The plan with which a run begins. If none is found that fits the `memory`, it is one that does not.
    pub fn first_plan(&self, machines: &[Machine], costs: &Costs, memory: &dyn Memory) -> Plan {
        self.search(
            &grouping::groups(&self.graph, self.options.placement),
            machines,
            costs,
            (&[], 0.0),
            memory,
        )
    }

    /// A plan for the `members`, in which they keep their neurons of the `last` one as far as pays, and which knows what
    /// that had learnt. Each comes with its place in that plan, if it had one. `latency_s` is what a probe of the network found.
    pub fn plan_for(
        &self,
        members: &[(Machine, Option<usize>)],
        last: Option<&Plan>,
        latency_s: Option<f64>,
        memory: &dyn Memory,
    ) -> Plan {
        let groups = grouping::groups(&self.graph, self.options.placement);
        let latency_s = latency_s.unwrap_or(0.0).max(self.carrier.usual_latency_s());
        let (machines, held, costs) = match last {
            Some(last) if members.iter().any(|(_, place)| place.is_some()) => {
                let last = self.learnt(last);
                let (machines, mut held) = last.carried_over(members);
                if last.layout.groups != groups {
                    held.clear();
                } else if let Some((layout, vacancies)) = last.with_vacancies_filled(members) {
                    let forecaster = Forecaster::new(&self.graph, &groups, &machines, &last.costs);
                    let plan = Plan::of(&forecaster, layout, &self.options).leaving(vacancies);
                    if memory.fits(&plan) {
                        return plan;
                    }
                }
                // A run that was on one machine alone knows nothing of the network.
                let latency_s = if last.machines.len() == 1 { latency_s } else { last.costs.latency_s };
                (machines, held, Costs { latency_s, ..last.costs })
            }
            _ => {
                // Another launch inherits the rates, which belong to the model, and nothing else.
                let inherited = last.map(|last| Costs::at_rates(last.rates_hz().to_vec()));
                let costs = inherited.unwrap_or_else(|| self.estimate().clone());
                (
                    members.iter().map(|&(machine, _)| machine).collect(),
                    Vec::new(),
                    Costs { latency_s, ..costs },
                )
            }
        };
        let new_power: f64 =
            members.iter().filter(|(_, place)| place.is_none()).map(|(it, _)| it.power()).sum();
        let new_share = new_power / machines.iter().map(Machine::power).sum::<f64>();
        self.among_trusted(&machines, &held, memory, |machines, held| {
            self.search(&groups, machines, &costs, (held, new_share), memory)
        })
    }

    /// Machines that have just joined have the `new_share` of the power.
    fn search(
        &self,
        groups: &[Group],
        machines: &[Machine],
        costs: &Costs,
        (held, new_share): (&[Segment], f64),
        memory: &dyn Memory,
    ) -> Plan {
        let (must_last, is_measured) = (self.must_last(machines), Delays::usual(machines).is_some());
        if !(must_last || is_measured && held.is_empty()) {
            return Plan::refine(
                &Forecaster::new(&self.graph, groups, machines, costs),
                held,
                Moving::for_newcomers(new_share),
                &self.options,
                memory,
            );
        }
        let phases = if must_last {
            self.phases.outlook(self.rest.clone(), None)
        } else {
            vec![Phase { steps: self.rest.len() as f64, rates_hz: costs.rates_hz.clone() }]
        };
        // Measured delays are as likely to be underrated as the work is.
        let outlook = Outlook::new(&if is_measured { costs.clone() } else { cautious(costs) }, phases);
        let mut plan =
            outlook.forecaster(&self.graph, groups, machines, held).best_plan(&self.options, memory);
        plan.costs.work_factor = costs.work_factor;
        plan
    }

    fn must_last(&self, machines: &[Machine]) -> bool {
        let has_choice = machines.iter().map(|machine| machine.ranks).sum::<u32>() > 1;
        has_choice && Burdens::new(&self.graph).are_dear(&self.graph, machines)
    }

    /// A `plan`, with all that the windows under it have shown.
    fn learnt(&self, plan: &Plan) -> Plan {
        let history = self.history.as_ref().filter(|it| it.plan == *plan);
        history.map_or_else(|| plan.clone(), |it| it.learnt(&self.graph))
    }

    /// Takes note of a `window` that ran under `plan`, in a run that ends at step `until`. A proposal fits the `memory`.
    pub fn observe(
        &mut self,
        plan: &Plan,
        window: &Measured,
        until: Step,
        memory: &dyn Memory,
    ) -> Option<ProposedPlan> {
        let profile = StepProfile::new(self.graph.network, plan, window)?;
        let mut history = self.history.take_if(|it| it.plan == *plan).unwrap_or_else(|| {
            let earlier = self.history.take();
            self.backoff.record(earlier.as_ref().and_then(|it| it.proposed), self.now_s);
            PlanHistory::new(plan, &profile, earlier)
        });
        if self.now_s % RETRY_S + window.wall_s >= RETRY_S && !self.must_last(&plan.machines) {
            history.prior.forget_idle_machines(self.carrier);
        }
        let has_probation_ended = probation::serve(&mut history.prior, window);
        self.now_s += window.wall_s;
        self.rest = window.steps.end..until.min(window.steps.end.saturating_add(LONGEST_OUTLOOK));
        let saved_s = history.challenger.as_ref().map_or(0.0, |challenger| {
            let present = history.calibrated(&self.graph, &profile);
            self.saving_s(&present, challenger, &window.steps)
        });
        let rates_hz = profile.rates_hz.clone();
        let present = history.push(&self.graph, profile, saved_s);
        self.charge(&mut history, &present, window, &rates_hz);
        let first_cause = history.proposed;
        let other = match self.must_last(&plan.machines) {
            true if has_probation_ended => self.propose_return(&history, &present, window, memory),
            true => None,
            false => self.propose(&mut history, &present, window, until, memory),
        };
        let is_paid_for = history.proposed.is_some() && other.is_some() && history.cause() == Cause::Times;
        let relief = [Grounds::Cost { is_paid_for }, Grounds::Duration]
            .into_iter()
            .find_map(|grounds| self.propose_relief(&mut history, &present, window, grounds, memory));
        if relief.is_some() {
            history.proposed = first_cause.or(Some(Cause::Laggard));
        }
        let mut proposal = relief.or(other);
        proposal.iter_mut().for_each(|it| probation::begin_for_pauses(&mut it.plan, plan, window));
        history.proposals.extend(proposal.iter().map(|it| it.plan.layout.clone()));
        history.proposals.truncate(2 * WINDOWS_OF_NOTICE as usize);
        self.history = Some(history);
        proposal
    }

    /// Finds the next challenger, and any plan to change to, where neurons are cheap to move.
    fn propose(
        &self,
        history: &mut PlanHistory,
        present: &Plan,
        window: &Measured,
        until: Step,
        memory: &dyn Memory,
    ) -> Option<ProposedPlan> {
        let moving = Moving::after(history.windows());
        history.challenger = Some(self.refined(present, moving, &Unlimited).layout);

        let (now, length, cause) = (window.steps.end, window.steps.len() as Step, history.cause());
        let repaying = |steps, moving| self.repaying(present, window, steps, moving, memory);
        let mut phases = self.phases.coming(now..until, length);
        let is_near = |phase: &Range<Step>| (phase.start - now) / length < WINDOWS_OF_NOTICE;
        let announced =
            phases.clone().take_while(is_near).find_map(|steps| repaying(steps, Moving::after(usize::MAX)));
        let proposal = if let Some(layout) = history.way_back() {
            let plan = Plan::of(&present.forecaster(&self.graph), layout.clone(), &self.options);
            memory.fits(&plan).then_some(ProposedPlan::new(plan, now))
        } else if history.has_lost(self.backoff.threshold_s(cause, self.now_s, window.move_s)) {
            // A plan for the present rates is of use only until they change again.
            let change = phases.next().filter(|_| cause == Cause::Rates).map(|phase| phase.start);
            repaying(now..change.or(announced.as_ref().map(|it| it.at)).unwrap_or(until), moving)
        } else {
            None
        };
        history.proposed = history.proposed.or(proposal.is_some().then_some(cause));
        proposal.or(announced)
    }

    /// The best plan for the rates that are expected in some `steps`, if they repay the move.
    fn repaying(
        &self,
        present: &Plan,
        window: &Measured,
        steps: Range<Step>,
        moving: Moving,
        memory: &dyn Memory,
    ) -> Option<ProposedPlan> {
        let mut present = present.clone();
        present.costs.rates_hz =
            self.phases.expected_rates_hz(steps.start, &window.steps, present.rates_hz());
        let pays = |plan: &Plan| self.saving_s(&present, &plan.layout, &steps) > REPAYMENT * window.move_s;
        // Asking the `memory` takes long, so that comes last.
        let mut plan = Some(self.refined(&present, moving, &Unlimited)).filter(pays)?;
        if !memory.fits(&plan) {
            plan = Some(self.refined(&present, moving, memory))
                .filter(|plan| pays(plan) && memory.fits(plan))?;
        }
        Some(ProposedPlan::new(plan, steps.start))
    }

    fn refined(&self, plan: &Plan, moving: Moving, memory: &dyn Memory) -> Plan {
        let held = Vec::from_iter(plan.layout.segments());
        self.among_trusted(&plan.machines, &held, memory, |machines, held| {
            let forecaster = Forecaster::new(&self.graph, &plan.layout.groups, machines, &plan.costs);
            Plan::refine(&forecaster, held, moving, &self.options, memory)
        })
    }

    /// How much sooner some `steps` are surely over with an `other` layout than with the `present` plan.
    fn saving_s(&self, present: &Plan, other: &Layout, steps: &Range<Step>) -> f64 {
        let forecaster = present.forecaster(&self.graph);
        let gain_s = (1.0 - LEAST_GAIN) * forecaster.step_s(&present.layout) - forecaster.step_s(other);
        gain_s * steps.len() as f64
    }
}

/// The `costs` that a lasting plan is made for.
fn cautious(costs: &Costs) -> Costs {
    let caution = if costs.corrections.is_empty() { CAUTION } else { 1.0 };
    Costs { work_factor: caution * costs.work_factor, ..costs.clone() }
}
