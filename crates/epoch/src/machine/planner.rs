//! The leader's use of plans: new ones for new members, better ones from measured costs.

use std::collections::BTreeMap;

use ranvier_model::Network;
use ranvier_plan::{Balancer, Carrier, Measured, Options, Plan};
use ranvier_store::Commit;
use tokio::time::Instant;

use crate::notice::Notice;
use crate::term::Term;
use crate::timing::mean_s;
use crate::{Crew, Timing};

/// The balancer holds up commits while it thinks, so it gets no more than one part in this many of the time.
const REST: u32 = 20;

pub(super) struct Planner<'a> {
    network: &'a Network,
    options: &'a Options,
    balancer: Balancer,
    /// Sets of machines found too small. A waiting leader asks at every poll, and planning is not free.
    refused: BTreeMap<Vec<u64>, String>,
    /// What the last change of epoch cost.
    rebuild_s: f64,
    rests_until: Instant,
    /// The windows since the balancer last looked, as one.
    unweighed: Option<Measured>,
}

impl<'a> Planner<'a> {
    pub fn new(network: &'a Network, options: &'a Options, carrier: Carrier) -> Self {
        Self {
            network,
            options,
            balancer: Balancer::over(carrier),
            refused: BTreeMap::new(),
            rebuild_s: 0.0,
            rests_until: Instant::now(),
            unweighed: None,
        }
    }

    pub fn plan_for(&mut self, members: &[&Notice], crew: &impl Crew) -> Result<Plan, String> {
        let ids: Vec<_> = members.iter().map(|notice| notice.id()).collect();
        if let Some(lack) = self.refused.get(&ids) {
            return Err(lack.clone());
        }
        let listeners: Vec<_> = members.iter().filter_map(|notice| notice.listeners.as_ref()).collect();
        if let Some(latency) = crew.latency(&listeners) {
            self.balancer.expect_latency(latency.as_secs_f64());
        }
        let machines: Vec<_> = members.iter().map(|notice| notice.capacity).collect();
        let plan = self.balancer.plan_for(self.network, &machines, self.options);
        crew.fits(&plan, &machines)
            .map(|()| plan)
            .inspect_err(|lack| _ = self.refused.insert(ids, lack.clone()))
    }

    /// Takes in a window, and proposes a plan if one would repay the rebuild.
    pub fn observe(&mut self, term: &Term, commit: &Commit, timing: &Timing) -> Option<Plan> {
        if commit.start == term.start {
            // A new epoch costs more than building: polls, loading, and the windows computed past the commit.
            let to_first_commit_s = timing.unix_ms.saturating_sub(term.charter.unix_ms) as f64 / 1e3;
            self.rebuild_s = timing.build_s().max(to_first_commit_s - timing.wall_s());
            self.unweighed = None;
        }
        let mut measured = Measured {
            steps: commit.end() - commit.start,
            // A slow store is no slow network.
            wall_s: timing.wall_s() - mean_s(&timing.commit_us),
            spikes: commit.activity.counts.clone(),
            busy_s: timing.busy_s(),
            build_s: self.rebuild_s,
        };
        if let Some(earlier) = self.unweighed.take() {
            measured.steps += earlier.steps;
            measured.wall_s += earlier.wall_s;
            measured.spikes.iter_mut().zip(earlier.spikes).for_each(|(sum, more)| *sum += more);
            measured.busy_s.iter_mut().zip(earlier.busy_s).for_each(|(sum, more)| *sum += more);
        }
        let began = Instant::now();
        if began < self.rests_until {
            self.unweighed = Some(measured);
            return None;
        }
        let (plan, steps_left) = (term.charter.plan.as_ref()?, term.until.saturating_sub(commit.end()));
        let proposal =
            self.balancer.observe(self.network, plan, &term.machines(), self.options, &measured, steps_left);
        self.rests_until = began + REST * began.elapsed();
        proposal
    }
}
