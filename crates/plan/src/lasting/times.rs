//! How long the parts of a run are expected to take, for people.

use std::iter::zip;
use std::ops::Range;

use ranvier_model::{Network, Step};

use super::Outlook;
use crate::cost::Burdens;
use crate::graph::PopulationGraph;
use crate::phases::Phases;
use crate::{Balancer, Carrier, Costs, Options, Plan, Unlimited};

/// It takes about so long until the others go on without a lost machine.
const DETECTION_S: f64 = 2.0;

/// Those of a run without faults.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct RunTimes {
    /// Building the synapses that are always stored.
    pub building_s: f64,
    /// All steps.
    pub stepping_s: f64,
    /// Saving all state once, or loading it, with an ordinary file system.
    pub saving_s: f64,
}

impl Plan {
    /// What to expect of a run of so many `steps` that begins with this plan, if computing takes `work_factor` times the
    /// engine's estimate.
    pub fn times(&self, network: &Network, steps: Step, work_factor: f64) -> RunTimes {
        let graph = PopulationGraph::new(network);
        let outlook = self.outlook(&graph, 0..steps, work_factor);
        outlook.forecaster(&graph, &self.layout.groups, &self.machines, &[]).times(&self.layout)
    }

    /// How much longer that run takes if its busiest machine is lost for good before the `rest` of its steps, when the last
    /// commit is so many steps `behind`. `None` if no machine would be left.
    pub fn loss_s(
        &self,
        network: &Network,
        rest: Range<Step>,
        behind: Step,
        work_factor: f64,
    ) -> Option<f64> {
        let (graph, groups) = (PopulationGraph::new(network), &self.layout.groups);
        let (has_commit, end, left) = (rest.start > behind, rest.end, rest.len() as Step);
        let [past, future] = [rest.start.saturating_sub(behind)..rest.start, rest]
            .map(|steps| self.outlook(&graph, steps, work_factor));
        let undisturbed = future.forecaster(&graph, groups, &self.machines, &[]);
        let machines_s = undisturbed.mean.machines_s(&undisturbed.mean.ranks_s(&self.layout));
        let (_, lost) =
            zip(machines_s, 0..).max_by(|a, b| a.0.total_cmp(&b.0)).filter(|_| self.machines.len() > 1)?;
        let survivors = zip(self.machines.iter().copied(), (0..).map(Some)).filter(|it| it.1 != Some(lost));
        let survivors = Vec::from_iter(survivors);
        let (machines, held) = self.carried_over(&survivors);

        let balancer = Balancer::new(network, Options::default(), Carrier::Tcp).until(end);
        let mut last = self.clone();
        last.costs.work_factor = work_factor;
        let dealt = balancer.plan_after_loss(&survivors, &last, behind, left, &Unlimited)?;
        let settled = balancer.plan_after_recovery(&dealt, left, &Unlimited);

        let [past, mut future] = [&past, &future].map(|it| it.forecaster(&graph, groups, &machines, &held));
        future.is_loading_free = !has_commit;
        let inherited = future.new_in(&dealt.layout);
        let moving_s = settled.as_ref().map_or(0.0, |it| future.handover_s(&dealt.layout, &it.layout));
        let layout = &settled.as_ref().unwrap_or(&dealt).layout;
        let slowdown_s = (future.stepping_s(layout) - undisturbed.stepping_s(&self.layout)).max(0.0);
        let catching_up_s = if network.is_coupled() {
            // All ranks load the last commit, and take its steps again.
            let again = past.times(&dealt.layout);
            again.stepping_s + if has_commit { again.saving_s } else { 0.0 }
        } else {
            past.catching_up_s(&inherited, behind.into())
        };
        Some(DETECTION_S + future.taking_up_s(&inherited) + catching_up_s + moving_s + slowdown_s)
    }

    fn outlook(&self, graph: &PopulationGraph, steps: Range<Step>, work_factor: f64) -> Outlook {
        let mut phases = Phases::new(graph.network).outlook(steps, None);
        if !Burdens::new(graph).are_dear(graph, &self.machines) {
            // Other plans will follow the rates, and share each phase's events as this one shares its own.
            let events = |rates_hz: &[f64]| {
                graph.spike_edges().map(|it| rates_hz[it.source] * it.synapses).sum::<f64>()
            };
            for phase in &mut phases {
                let growth = (events(&phase.rates_hz) + 1.0) / (events(self.rates_hz()) + 1.0);
                phase.rates_hz = self.rates_hz().iter().map(|rate_hz| growth * rate_hz).collect();
            }
        }
        Outlook::new(&Costs { work_factor, ..self.costs.clone() }, phases)
    }
}
