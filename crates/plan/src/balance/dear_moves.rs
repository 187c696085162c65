//! When to change a plan whose neurons are dear to move.

use std::iter::zip;
use std::ops::Range;

use ranvier_model::Step;

use super::backoff::Cause;
use super::history::PlanHistory;
use super::stragglers::{STRAGGLING, known_stragglers};
use super::{Balancer, Measured, ProposedPlan, REPAYMENT};
use crate::forecast::Forecaster;
use crate::lasting::Outlook;
use crate::placement::Layout;
use crate::search::STRAGGLER_SPEED;
use crate::{Costs, Machine, Memory, Placement, Plan};

/// A challenger must have saved this many times what it must where moves are cheap.
const PATIENCE: f64 = 2.5;
/// This share of the steps' time is within the error of their forecast.
const DOUBT: f64 = 0.15;
/// What a straggler costs is not measured, so doing without it must promise this many times the cost of the move.
const HOPE: f64 = 10.0;

impl Balancer<'_> {
    /// Finds any plan to change to.
    ///
    /// A spell of slowness must not pay for such a move, so one challenger stands for as
    /// long as it is ahead, and has to save much. Announced changes need no move, since the plan was made for them.
    pub(super) fn propose_lasting(
        &self,
        history: &mut PlanHistory,
        window: &Measured,
        memory: &dyn Memory,
    ) -> Option<ProposedPlan> {
        // One forecast may rest on a single bad window.
        let relieved = self.without_stragglers(history, memory);
        let is_confirmed = std::mem::replace(&mut history.watch.would_have_paid, relieved.is_some());
        if let Some(plan) = relieved.filter(|_| is_confirmed) {
            return Some(ProposedPlan { plan, at: window.steps.end });
        }
        let is_due =
            history.has_lost(PATIENCE * self.backoff.threshold_s(Cause::Times, self.now_s, window.move_s));
        if history.windows() < 2 || history.has_lost(f64::MIN_POSITIVE) && !is_due {
            return None;
        }
        if is_due && !history.watch.has_bottleneck() {
            return None;
        }
        let best =
            self.repaying_by_the_end(&history.learnt(&self.graph), &history.steps(), window.move_s, memory);
        history.challenger = best.as_ref().map(|plan| plan.layout.clone());
        if best.is_none() {
            history.forget_lead();
        }
        let plan = best.filter(|_| is_due)?;
        history.proposed = Some(Cause::Times);
        Some(ProposedPlan { plan, at: window.steps.end })
    }

    /// A first plan in which those of the `machines` stand by that are known to straggle, if there are any and it fits.
    pub(super) fn sparing_stragglers(
        &self,
        machines: &[Machine],
        costs: &Costs,
        memory: &dyn Memory,
    ) -> Option<Plan> {
        let stragglers = known_stragglers(machines);
        if stragglers.is_empty() || self.options.placement != Placement::Auto || !self.must_last(machines) {
            return None;
        }
        let others = Vec::from_iter((0..machines.len()).filter(|place| !stragglers.contains(place)));
        let plan =
            self.first_plan(&Vec::from_iter(others.iter().map(|&place| machines[place])), costs, memory);
        let members =
            machines.iter().zip(0..).map(|(&machine, place)| (machine, others.binary_search(&place).ok()));
        let (mut machines, held) = plan.carried_over(&Vec::from_iter(members));
        stragglers.into_iter().for_each(|place| machines[place].speed = STRAGGLING[0]);
        let forecaster = Forecaster::new(&self.graph, &plan.layout.groups, &machines, &plan.costs);
        Some(Plan::of(&forecaster, Layout::new(plan.layout.groups.clone(), held), &self.options))
            .filter(|it| memory.fits(it))
    }

    /// A plan in which the stragglers stand by and nothing else moves, if there are any and that pays.
    fn without_stragglers(&self, history: &PlanHistory, memory: &dyn Memory) -> Option<Plan> {
        let stragglers = history.watch.stragglers(&history.plan);
        if stragglers.is_empty() || self.options.placement != Placement::Auto {
            return None;
        }
        let present = history.learnt(&self.graph);
        let phases = self.phases.outlook(self.rest.clone(), Some((&history.steps(), present.rates_hz())));
        let (outlook, groups) = (Outlook::new(&present.costs, phases), &present.layout.groups);
        let mut machines = present.machines.clone();
        stragglers.iter().for_each(|it| machines[it.machine].speed = it.speed);
        let (leaving, held): (Vec<_>, Vec<_>) = present
            .layout
            .segments()
            .partition(|it| stragglers.iter().any(|slow| slow.machine == present.machine_of(it.rank)));
        // The forecast knows no stalls of single machines, so it is asked only what the heirs' further work costs.
        let equals = Vec::from_iter(machines.iter().map(|&it| Machine { speed: 1.0, ..it }));
        let mut forecaster = outlook.forecaster(&self.graph, groups, &equals, &held).fitted_to(&present);
        // The senders are the limit, however many heirs there are.
        forecaster.is_loading_free = true;
        let mut plan = forecaster.dealt_among(
            &|it| machines[it].speed >= STRAGGLER_SPEED,
            0.0,
            &self.options,
            memory,
        )?;
        plan.machines = machines;
        let harm: f64 = stragglers.iter().map(|it| it.harm).sum();
        let saving_s = forecaster.stepping_s(&present.layout) / (1.0 - harm.min(0.5))
            - forecaster.stepping_s(&plan.layout);
        let pays = saving_s > HOPE * forecaster.emptying_s(&leaving, &plan.layout);
        pays.then_some(plan)
    }

    /// The best plan for the rest of the run, if that repays the move. The `present` one has been measured in these `steps`.
    fn repaying_by_the_end(
        &self,
        present: &Plan,
        steps: &Range<Step>,
        move_s: f64,
        memory: &dyn Memory,
    ) -> Option<Plan> {
        let phases = self.phases.outlook(self.rest.clone(), Some((steps, present.rates_hz())));
        let (outlook, held) =
            (Outlook::new(&present.costs, phases), Vec::from_iter(present.layout.segments()));
        let forecaster = outlook
            .forecaster(&self.graph, &present.layout.groups, &present.machines, &held)
            .fitted_to(present);
        let plan = forecaster.best_plan(&self.options, memory);
        let doubt_s = DOUBT * forecaster.stepping_s(&present.layout);
        let saving_s = forecaster.run_s(&present.layout) - doubt_s - forecaster.run_s(&plan.layout);
        let cost_s = (REPAYMENT * move_s).max(forecaster.taking_up_s(&forecaster.new_in(&plan.layout)));
        // Nothing has measured a machine that stands by for being slow.
        let recalls = zip(zip(present.working_machines(), plan.working_machines()), &present.machines)
            .any(|((works, would_work), machine)| would_work && !works && machine.speed < STRAGGLER_SPEED);
        (saving_s > cost_s && !recalls && memory.fits(&plan)).then_some(plan)
    }
}
