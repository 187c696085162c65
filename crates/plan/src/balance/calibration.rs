//! Fits the costs and speeds that a plan assumes to what it took.
//!
//! Afterwards the forecast of that plan is right, and the forecast of a similar plan nearly so.

use std::f64::consts::LN_2;
use std::iter::zip;
use std::ops::Range;

use ranvier_model::{Network, NeuronId};

use super::profile::{StepProfile, midmean, ratio};
use crate::cost::MeasuredWait;
use crate::graph::PopulationGraph;
use crate::{Carrier, Costs, MeasuredWaits, Plan};

/// A link is poor if its round trip is this many times the usual one.
const POOR_LINK: f64 = 4.0;
/// Quicker round trips than this are mostly the time that threads take to wake, which varies a lot.
const QUICK_ROUND_TRIP_S: f64 = 200e-6;
/// If a machine's work differs from the usual by this factor, only half of its error is put down to its speed.
const UNUSUAL_WORK: f64 = 1.5;

/// What may explain a machine that takes longer than the plan assumes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Unknown {
    /// The rates of its neurons have just changed. That its speed did so too would be a coincidence.
    Costs,
    /// Its neurons are new to it.
    CostsAndSpeeds,
    /// Its neurons have been measured, and have not changed since.
    Speeds,
}

/// A working machine beside its forecast. The figures are logarithms.
struct ForecastError {
    machine: usize,
    ranks: Range<usize>,
    /// Of the time taken over the time expected.
    error: f64,
    /// Of the time expected for a rank, and of that for one operation on a usual core.
    amount: f64,
    price: f64,
}

impl Plan {
    /// The same placement, with costs and speeds that explain the `profile`.
    pub(super) fn calibrated(
        mut self,
        graph: &PopulationGraph,
        profile: &StepProfile,
        unknown: Unknown,
    ) -> Self {
        self.costs.rates_hz.clone_from(&profile.rates_hz);
        self.fit_links(profile);
        self.fit_computing(graph, profile, unknown);
        self.fit_waiting(graph, profile);
        self
    }

    /// Assumes the best of the machines that stand by, and of a network that is not in use.
    pub(super) fn forget_idle_machines(&mut self, carrier: Carrier) {
        for (_, machine) in zip(self.working_machines(), &mut self.machines).filter(|(works, _)| !works) {
            (machine.speed, machine.extra_latency_s) = (machine.speed.max(1.0), 0.0);
        }
        if self.working_machine_count() == 1 && self.costs.latency_s > 2.0 * carrier.usual_latency_s() {
            (self.costs.latency_s, self.costs.waits) = (carrier.usual_latency_s(), MeasuredWaits::default());
        }
    }

    fn fit_links(&mut self, profile: &StepProfile) {
        let links =
            || zip(0.., profile.round_trips_s.iter().copied()).filter(|(_, time_s)| time_s.is_finite());
        let usual_s = midmean(links().map(|(_, round_trip_s)| round_trip_s));
        // Pings vary with the load, and the measured waits already hold that. Only another state of the network counts.
        if usual_s > 0.0 && ratio(usual_s / 2.0, self.costs.latency_s) > 2.0 {
            (self.costs.latency_s, self.costs.waits) = (usual_s / 2.0, MeasuredWaits::default());
        }
        for (machine, round_trip_s) in links() {
            let is_poor = round_trip_s > POOR_LINK * usual_s.max(QUICK_ROUND_TRIP_S);
            self.machines[machine].extra_latency_s = if is_poor { round_trip_s - usual_s } else { 0.0 };
        }
    }

    /// The error that all machines share is put down to the engine's estimate, a machine's own error to its speed, and what
    /// is left to the neurons of each rank. But a machine says little about its speed if it has less than half the usual work,
    /// since overheads then count, or if its neurons are of another kind, as the price assumed for an operation shows.
    fn fit_computing(&mut self, graph: &PopulationGraph, profile: &StepProfile, unknown: Unknown) {
        let forecaster = self.forecaster(graph);
        let expected_s = forecaster.ranks_s(&self.layout);
        let comparisons = forecaster.ranks.iter().enumerate().map(|(machine, ranks)| {
            let ranks = ranks.start as usize..ranks.end as usize;
            let [taken_s, expected_s, operations] = [&profile.busy_s, &expected_s, &profile.operations]
                .map(|it| it[ranks.clone()].iter().sum::<f64>());
            let amount_s = expected_s / ranks.len() as f64;
            let price_s = amount_s * forecaster.power(machine) / operations;
            ForecastError {
                machine,
                ranks,
                error: (taken_s / expected_s).ln(),
                amount: amount_s.ln(),
                price: price_s.ln(),
            }
        });
        let comparisons = Vec::from_iter(comparisons.filter(|it| it.error.is_finite()));
        if comparisons.is_empty() {
            return;
        }
        let usual = |figure: fn(&ForecastError) -> f64| midmean(comparisons.iter().map(figure));
        let (shared_error, amount, price) =
            (usual(|it| it.error), usual(|it| it.amount), usual(|it| it.price));
        self.costs.work_factor *= shared_error.exp();
        let mut factors = vec![1.0; expected_s.len()];
        for own in comparisons {
            let oddness = (amount - own.amount - LN_2).max(0.0).hypot(own.price - price) / UNUSUAL_WORK.ln();
            let share = match unknown {
                Unknown::Costs => 0.0,
                Unknown::CostsAndSpeeds => 1.0 / (1.0 + oddness.powi(2)),
                Unknown::Speeds => 1.0,
            };
            let slowness = share * profile.beyond_noise(own.error - shared_error);
            self.machines[own.machine].speed /= slowness.exp();
            for rank in own.ranks {
                let error = (profile.busy_s[rank] / expected_s[rank]).ln();
                factors[rank] = profile.beyond_noise(error - shared_error - slowness).exp();
            }
        }
        self.correct(graph.network, &factors);
    }

    /// Multiplies the costs of each rank's neurons by its factor. The borders of earlier plans stay where the costs differ
    /// across them, so a hot patch inside a population is known more closely with each plan.
    fn correct(&mut self, network: &Network, factors: &[f64]) {
        let mut known = self.costs.stretches(network).into_iter().peekable();
        let mut corrections = Vec::new();
        for (mut neurons, rank) in self.pieces(network) {
            let mut parts: Vec<(Range<NeuronId>, f32)> = Vec::new();
            while let Some(&(end, factor)) = known.peek().filter(|_| !neurons.is_empty()) {
                known.next_if(|_| end <= neurons.end);
                let part = neurons.start..end.min(neurons.end);
                neurons.start = part.end;
                parts.push((part, factor));
            }
            parts.dedup_by(|(next, next_factor), (part, factor)| {
                let is_alike = ratio((*next_factor).into(), (*factor).into()) < 1.2;
                if is_alike {
                    part.end = next.end;
                    *factor += (*next_factor - *factor) * next.len() as f32 / part.len() as f32;
                }
                is_alike
            });
            corrections
                .extend(parts.into_iter().map(|(part, it)| (part.end, it * factors[rank as usize] as f32)));
        }
        self.costs.corrections = corrections;
    }

    /// What a step took beyond computing was the wait of one coupling: that which explains it with the least factor. The
    /// others waited no longer than the step leaves room for.
    fn fit_waiting(&mut self, graph: &PopulationGraph, profile: &StepProfile) {
        let (forecaster, mut waits) = (self.forecaster(graph), Vec::new());
        let Costs { latency_s, work_factor, .. } = self.costs;
        let machines_s = forecaster.machines_s(&profile.busy_s);
        for coupling in forecaster.couplings(&forecaster.bins(self.layout.segments())) {
            let (lock_step, work_s) = (coupling.lock_step, coupling.busiest_s(&machines_s));
            let room_s = (profile.step_s - work_s - forecaster.poor_link_s(&coupling)).max(0.0);
            let wait_factor = room_s / lock_step.exposure_s(latency_s, work_s).max(f64::MIN_POSITIVE);
            let is_overrated = forecaster.wait_s(lock_step, work_s) > room_s;
            waits.push((MeasuredWait { lock_step, wait_factor, work_factor }, is_overrated));
        }
        waits.sort_by(|a, b| b.0.wait_factor.total_cmp(&a.0.wait_factor));
        let least = waits.pop();
        for (wait, _) in waits.into_iter().filter(|&(_, is_overrated)| is_overrated).chain(least) {
            self.costs.waits.record(wait);
        }
    }
}
