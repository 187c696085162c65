//! The two plans that follow a loss: one in which the lost neurons catch up, and perhaps another for the rest of the run.

use ranvier_model::Step;

use super::{Balancer, LEAST_GAIN, cautious};
use crate::forecast::Forecaster;
use crate::lasting::{LEAST_SAVING_S, Outlook};
use crate::phases::Phase;
use crate::{Machine, Memory, Plan};

impl Balancer<'_> {
    /// A plan for the `members` in which each keeps all its neurons of the `last` one, unless none fits. Those that have lost
    /// their owner are `behind` the others by so many steps, and so many more are `left` after that.
    pub fn plan_after_loss(
        &self,
        members: &[(Machine, Option<usize>)],
        last: &Plan,
        behind: Step,
        left: Step,
        memory: &dyn Memory,
    ) -> Option<Plan> {
        let last = self.learnt(last);
        let (machines, held) = last.carried_over(members);
        let outlook = self.outlook_after_loss(&last, left);
        let forecaster = outlook.forecaster(&self.graph, &last.layout.groups, &machines, &held);
        let mut forecaster = forecaster.after(&last.forecaster(&self.graph), &last.layout);
        forecaster.is_loading_free = behind.saturating_add(left) == self.rest.end;
        forecaster.is_final = !self.may_replan;
        let plan = forecaster.plan_after_loss(behind.into(), &self.options, memory)?;
        Some(plan.leaving(last.vacancies_among(members)))
    }

    /// A plan to change to once the heirs of the `present` one have caught up, if the steps that are `left` then repay that.
    ///
    /// First it tries to move only the inherited neurons, which an idle machine can take. If the run would still be slower than
    /// before the loss, it lets all neurons move.
    pub fn plan_after_recovery(&self, present: &Plan, left: Step, memory: &dyn Memory) -> Option<Plan> {
        let Plan { machines, layout, costs, .. } = present;
        let outlook = self.outlook_after_loss(present, left);
        let (former_machines, former) = present.before_losses()?;
        let former_s =
            outlook.forecaster(&self.graph, &layout.groups, &former_machines, &[]).stepping_s(&former);
        let own = present.without_last_inheritance();
        let earlier = Forecaster::new(&self.graph, &layout.groups, &former_machines, costs);
        let forecaster =
            outlook.forecaster(&self.graph, &layout.groups, machines, &own).after(&earlier, &former);
        let slowdown_s = |plan: &Plan| forecaster.stepping_s(&plan.layout) - former_s;
        if slowdown_s(present) < LEAST_SAVING_S && !forecaster.is_too_tied(layout) {
            return None;
        }
        let trusted = forecaster.trusted();
        let dealings = forecaster.dealings(&|it| trusted[it], &self.options);
        let mut next = forecaster.worth_a_move(layout, dealings, &self.options, memory);
        let best = next.as_ref().unwrap_or(present);
        if slowdown_s(best) > (2.0 * LEAST_GAIN * former_s).max(LEAST_SAVING_S) {
            let held = Vec::from_iter(best.layout.segments());
            let fresh = self.among_trusted(machines, &held, memory, |machines, held| {
                self.search(&layout.groups, machines, costs, (held, 0.0), memory)
            });
            next = forecaster.worth_a_move(
                layout,
                vec![best.layout.clone(), fresh.layout],
                &self.options,
                memory,
            );
        }
        next.iter_mut().for_each(|plan| plan.costs.clone_from(costs));
        next
    }

    /// The costs in the last steps of the run, of which so many are `left`.
    fn outlook_after_loss(&self, last: &Plan, left: Step) -> Outlook {
        let left = left.min(self.rest.end);
        let phases = if self.must_last(&last.machines) {
            self.phases.outlook(self.rest.end - left..self.rest.end, None)
        } else {
            vec![Phase { steps: left.into(), rates_hz: last.rates_hz().to_vec() }]
        };
        Outlook::new(&cautious(&last.costs), phases)
    }
}
