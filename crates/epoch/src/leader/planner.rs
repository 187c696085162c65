//! The leader's use of plans: new ones for new members, better ones from measured costs.

use std::collections::BTreeMap;

use ranvier_model::Network;
use ranvier_plan::{Balancer, Machine, Measured, Options, Plan};
use ranvier_store::Commit;

use crate::Timing;
use crate::notice::Notice;
use crate::term::Term;

pub(crate) struct Planner<'a> {
    network: &'a Network,
    options: &'a Options,
    balancer: Balancer,
    /// Sets of machines found too small. A waiting leader asks at every poll, and planning is not free.
    refused: BTreeMap<Vec<u64>, String>,
    /// What the last rebuild cost.
    build_s: f64,
}

impl<'a> Planner<'a> {
    pub fn new(network: &'a Network, options: &'a Options) -> Self {
        Self { network, options, balancer: Balancer::new(), refused: BTreeMap::new(), build_s: 0.0 }
    }

    pub fn plan_for(
        &mut self,
        members: &[&Notice],
        fits: impl Fn(&Plan, &[Machine]) -> Result<(), String>,
    ) -> Result<Plan, String> {
        let ids: Vec<_> = members.iter().map(|notice| notice.id()).collect();
        if let Some(lack) = self.refused.get(&ids) {
            return Err(lack.clone());
        }
        let machines: Vec<_> = members.iter().map(|notice| notice.capacity).collect();
        let plan = self.balancer.plan_for(self.network, &machines, self.options);
        fits(&plan, &machines).map(|()| plan).inspect_err(|lack| _ = self.refused.insert(ids, lack.clone()))
    }

    /// Takes in a window, and proposes a plan if one would repay the rebuild.
    pub fn observe(&mut self, term: &Term, commit: &Commit, timing: &Timing) -> Option<Plan> {
        if !timing.build_us.is_empty() {
            self.build_s = timing.build_s();
        }
        let measured = Measured {
            steps: commit.end() - commit.start,
            wall_s: timing.wall_s(),
            spikes: commit.activity.counts.clone(),
            busy_s: timing.busy_s(),
            build_s: self.build_s,
        };
        let (plan, steps_left) = (term.charter.plan.as_ref()?, term.until.saturating_sub(commit.end()));
        self.balancer.observe(self.network, plan, &term.machines(), self.options, &measured, steps_left)
    }
}
