//! What one window says about the rates, the machines' speeds and their links.

use std::ops::RangeInclusive;

use ranvier_engine::CostModel;
use ranvier_model::Step;
use serde::{Deserialize, Serialize};

use crate::forecast::Forecaster;
use crate::wiring::Wiring;
use crate::{Costs, Machine, Plan, Rank};

/// A ping between busy machines also waits behind spikes and for two threads to wake. It takes about this many times
/// the latency that a probe finds one way between idle ones, which is what the cost model is fitted to.
const ROUND_TRIP_OVER_LATENCY: f64 = 3.3;
/// A link is poor if its round trip is this many times the usual one.
const POOR_LINK: f64 = 4.0;
/// Quicker round trips than this are mostly the time that threads take to wake, which varies a lot.
const QUICK_ROUND_TRIP_S: f64 = 200e-6;
/// A machine shares its cores with another program if its ranks spend this much more of their time in the queue for a
/// core than those of the median machine do. On calm machines the shares differ by under 0.1.
const CONTENDED_SHARE: f64 = 0.2;
/// No measurement, however wild, may take a factor out of this range.
const FACTORS: RangeInclusive<f64> = 1e-3..=1e3;

/// What one committed window took.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Measured {
    /// Its length.
    pub steps: Step,
    /// By population.
    pub spikes: Vec<u64>,
    /// By rank: computing, and waiting for a core that another program had taken. Not messages, or waiting for peers.
    pub busy_s: Vec<f64>,
    /// By rank: the part of that time in which it waited for a core.
    pub queued_s: Vec<f64>,
    /// Pairs of machines that exchanged spikes, by their places in the plan, each with its median round trip.
    pub round_trips_s: Vec<([usize; 2], f64)>,
    /// What a new plan would cost, in building and in lost work.
    pub rebuild_s: f64,
}

/// All that decides how fast a plan runs.
#[derive(Clone, Debug)]
pub(super) struct Conditions {
    pub machines: Vec<Machine>,
    pub costs: Costs,
}

impl Conditions {
    pub fn assumed_by(plan: &Plan) -> Self {
        Self { machines: plan.machines().to_vec(), costs: plan.costs().clone() }
    }

    /// What a window that ran under `plan` shows, noise included. What it cannot show stays as `plan` assumes.
    pub fn of(wiring: &Wiring, model: &CostModel, plan: &Plan, measured: &Measured) -> Self {
        let mut conditions = Self::assumed_by(plan);
        let duration_s = f64::from(measured.steps) * wiring.network.dt_ms / 1000.0;
        for (population, rate_hz) in conditions.costs.rates_hz.iter_mut().enumerate() {
            *rate_hz = measured.spikes[population] as f64 / f64::from(wiring.size(population)) / duration_s;
        }
        conditions.fit_speeds(wiring, model, plan, measured);
        conditions.find_contention(plan, measured);
        conditions.fit_links(measured.round_trips_s.clone());
        conditions
    }

    pub fn forecaster<'a>(&'a self, wiring: &'a Wiring, model: &CostModel) -> Forecaster<'a> {
        Forecaster::new(wiring, model, &self.machines, &self.costs)
    }

    /// The error that most machines share is the cost model's. Only what sets a machine apart is its speed.
    fn fit_speeds(&mut self, wiring: &Wiring, model: &CostModel, plan: &Plan, measured: &Measured) {
        let (forecaster, ownership) = (self.forecaster(wiring, model), plan.ownership(wiring.network));
        let slowdown = |machine: usize| {
            let total_s = |of: &dyn Fn(Rank) -> f64| plan.ranks_of(machine).map(of).sum::<f64>();
            let expected_s = total_s(&|rank| forecaster.even_computing_s(&ownership, rank));
            let taken_s = total_s(&|rank| measured.busy_s[rank as usize]) / f64::from(measured.steps);
            Some((machine, taken_s / expected_s)).filter(|(_, slowdown)| slowdown.is_normal())
        };
        let slowdowns: Vec<(usize, f64)> = (0..self.machines.len()).filter_map(slowdown).collect();
        let Some(usual) = lower_median(slowdowns.iter().map(|&(_, slowdown)| slowdown)) else { return };
        self.costs.work_factor = bounded(self.costs.work_factor * usual);
        for (machine, slowdown) in slowdowns {
            self.machines[machine].speed = bounded(usual / slowdown);
        }
    }

    fn find_contention(&mut self, plan: &Plan, measured: &Measured) {
        let queued_share = |machine: usize| {
            let total_s =
                |times_s: &[f64]| plan.ranks_of(machine).map(|rank| times_s[rank as usize]).sum::<f64>();
            Some((machine, total_s(&measured.queued_s) / total_s(&measured.busy_s)))
                .filter(|(_, share)| share.is_finite())
        };
        let shares: Vec<(usize, f64)> = (0..self.machines.len()).filter_map(queued_share).collect();
        let Some(usual) = lower_median(shares.iter().map(|&(_, share)| share)) else { return };
        for (machine, share) in shares {
            self.machines[machine].is_contended = share > usual + CONTENDED_SHARE;
        }
    }

    /// A poor link has two ends. The machine that is an end of the most is blamed for them, and so on for the rest.
    fn fit_links(&mut self, mut links: Vec<([usize; 2], f64)>) {
        let Some(usual_s) = usual_round_trip_s(&links) else { return };
        self.costs.latency_s = usual_s / ROUND_TRIP_OVER_LATENCY;
        links.iter().flat_map(|(ends, _)| *ends).for_each(|end| self.machines[end].extra_latency_s = 0.0);
        links.retain(|&(_, round_trip_s)| round_trip_s > POOR_LINK * usual_s.max(QUICK_ROUND_TRIP_S));
        while let Some(culprit) = most_frequent_end(&links) {
            let its_links = links.extract_if(.., |(ends, _)| ends.contains(&culprit));
            let round_trip_s =
                lower_median(its_links.map(|(_, round_trip_s)| round_trip_s)).unwrap_or(usual_s);
            self.machines[culprit].extra_latency_s = round_trip_s - usual_s;
        }
    }
}

/// The lower third, because among three machines one with a poor link spoils two thirds of the links.
fn usual_round_trip_s(links: &[([usize; 2], f64)]) -> Option<f64> {
    quantile(links.iter().map(|&(_, round_trip_s)| round_trip_s), 3)
}

fn most_frequent_end(links: &[([usize; 2], f64)]) -> Option<usize> {
    let mut ends: Vec<usize> = links.iter().flat_map(|(ends, _)| *ends).collect();
    ends.sort_unstable();
    ends.chunk_by(|a, b| a == b).max_by_key(|alike| alike.len()).map(|alike| alike[0])
}

fn lower_median(values: impl Iterator<Item = f64>) -> Option<f64> {
    quantile(values, 2)
}

/// The value that ends the first of so many equal `parts`.
fn quantile(values: impl Iterator<Item = f64>, parts: usize) -> Option<f64> {
    let mut values: Vec<f64> = values.collect();
    values.sort_unstable_by(f64::total_cmp);
    values.get(values.len().saturating_sub(1) / parts).copied()
}

fn bounded(factor: f64) -> f64 {
    factor.clamp(*FACTORS.start(), *FACTORS.end())
}
