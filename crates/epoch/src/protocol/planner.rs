//! The leader's use of plans: new ones for new members, better ones from measured costs.

use std::collections::BTreeMap;
use std::ops::AddAssign;

use ranvier_model::Network;
use ranvier_plan::{Balancer, Measured, Plan, ProposedPlan};
use ranvier_store::Commit;
use tokio::time::Instant;

use crate::epoch::Epoch;
use crate::heartbeat::Heartbeat;
use crate::{LocalRanks, Settings, Timing};

/// The balancer holds up commits while it thinks, so it gets no more than one part in this many of the time.
const REST: u32 = 20;

pub(super) struct Planner<'a> {
    balancer: Balancer<'a>,
    first_plan: Option<&'a Plan>,
    /// Sets of machines found too small. A waiting leader asks at every poll, and planning is not free.
    refused: BTreeMap<Vec<u64>, String>,
    /// What the last change of epoch cost.
    move_s: f64,
    rests_until: Instant,
    /// The windows since the balancer last looked, as one.
    unweighed: Option<Measured>,
}

impl<'a> Planner<'a> {
    pub fn new(network: &'a Network, settings: &'a Settings) -> Self {
        Self {
            balancer: Balancer::new(network, settings.plan, settings.carrier),
            first_plan: settings.first_plan.as_ref(),
            refused: BTreeMap::new(),
            move_s: 0.0,
            rests_until: Instant::now(),
            unweighed: None,
        }
    }

    /// A plan for `members`, with all that the plan of the `last` epoch knew.
    pub fn plan_for(
        &mut self,
        members: &[&Heartbeat],
        last: Option<&Epoch>,
        local_ranks: &impl LocalRanks,
    ) -> Result<Plan, String> {
        let ids: Vec<_> = members.iter().map(|heartbeat| heartbeat.id()).collect();
        if let Some(lack) = self.refused.get(&ids) {
            return Err(lack.clone());
        }
        let listeners: Vec<_> = members.iter().filter_map(|heartbeat| heartbeat.listeners.as_ref()).collect();
        let latency_s = local_ranks.latency(&listeners).map(|latency| latency.as_secs_f64());
        let place = |heartbeat: &Heartbeat| last.and_then(|last| last.place_of(heartbeat.id()));
        let known: Vec<_> = members.iter().map(|heartbeat| (heartbeat.capacity, place(heartbeat))).collect();
        let last_plan = last.and_then(|last| last.metadata.plan.as_ref());
        let machines: Vec<_> = members.iter().map(|heartbeat| heartbeat.capacity).collect();
        if let Some(plan) = self.first_plan.filter(|plan| last_plan.is_none() && plan.machines() == machines)
        {
            return Ok(plan.clone());
        }
        let fits = |plan: &Plan| local_ranks.fits(plan, &machines).is_ok();
        let refined = last_plan.map(|last| self.balancer.plan_for(&known, Some(last), latency_s, &fits));
        if let Some(plan) = refined.filter(fits) {
            return Ok(plan);
        }
        // Sparing a slow machine may give the others more than their memory holds. A run's first plan spares nobody.
        let newcomers: Vec<_> = machines.iter().map(|&machine| (machine, None)).collect();
        let plan = self.balancer.plan_for(&newcomers, None, latency_s, &fits);
        let fit = local_ranks.fits(&plan, &machines);
        fit.map(|()| plan).inspect_err(|lack| _ = self.refused.insert(ids, lack.clone()))
    }

    /// Takes in a window, and proposes a plan if one would repay the move and fits in memory.
    pub fn observe(
        &mut self,
        epoch: &Epoch,
        commit: &Commit,
        timing: &Timing,
        local_ranks: &impl LocalRanks,
    ) -> Option<ProposedPlan> {
        if commit.start == epoch.start {
            // All wait for the rank that is ready last.
            self.move_s = timing.build_s();
            self.unweighed = None;
        }
        // Neurons that have moved need their synapses stored again, and all wait for that.
        let storing_s = timing.storing_us.iter().max().map_or(0.0, |&us| us as f64 / 1e6);
        self.move_s += storing_s;
        let plan = epoch.metadata.plan.as_ref()?;
        let links =
            timing.round_trips_us.iter().map(|&(rank, peer, time_us)| ([rank, peer], time_us as f64 / 1e6));
        let (busy_s, wall_s) = busy_and_wall_s(timing, plan.ranks() as usize);
        let mut synaptic_events = timing.synaptic_events_by_rank.clone();
        synaptic_events.resize(busy_s.len(), 0);
        let mut measured = Measured {
            steps: commit.start..commit.end(),
            spikes: commit.activity.counts.clone(),
            busy_s,
            synaptic_events,
            wall_s: (wall_s - storing_s).max(0.0),
            round_trips_s: links.collect(),
            move_s: self.move_s,
        };
        if let Some(earlier) = self.unweighed.take() {
            measured.steps.start = earlier.steps.start;
            measured.wall_s += earlier.wall_s;
            add(&mut measured.spikes, &earlier.spikes);
            add(&mut measured.busy_s, &earlier.busy_s);
            add(&mut measured.synaptic_events, &earlier.synaptic_events);
        }
        let began = Instant::now();
        if began < self.rests_until {
            self.unweighed = Some(measured);
            return None;
        }
        let fits = |plan: &Plan| local_ranks.fits(plan, &epoch.machines()).is_ok();
        let proposal = self.balancer.observe(plan, &measured, epoch.until, &fits);
        self.rests_until = began + REST * began.elapsed();
        proposal
    }
}

/// [`Measured::busy_s`] for so many `ranks`, and the time that the ranks took, with their waiting for each other.
fn busy_and_wall_s(timing: &Timing, ranks: usize) -> (Vec<f64>, f64) {
    let total_s =
        |phases: &[&Vec<u64>], rank| phases.iter().filter_map(|it| it.get(rank)).sum::<u64>() as f64 / 1e6;
    let Timing { update_us, deliver_us, exchange_us, storing_us, queued_us, wait_us, .. } = timing;
    let busy_s = (0..ranks).map(|rank| {
        total_s(&[update_us, deliver_us, exchange_us, queued_us], rank) - total_s(&[storing_us], rank)
    });
    // The shortest, since a rank that was built early, or was not held up by the store, waited for those that were not.
    let working = (0..ranks).filter(|&rank| total_s(&[update_us, deliver_us], rank) > 0.0);
    let walls_s = working.map(|rank| total_s(&[update_us, deliver_us, exchange_us, wait_us], rank));
    // But no window is over before its busiest rank is done.
    let computing_s = (0..ranks).map(|rank| total_s(&[update_us, deliver_us, exchange_us], rank));
    (busy_s.collect(), computing_s.fold(walls_s.reduce(f64::min).unwrap_or(0.0), f64::max))
}

fn add<T: AddAssign + Copy>(sums: &mut [T], more: &[T]) {
    sums.iter_mut().zip(more).for_each(|(sum, &more)| *sum += more);
}
