//! Explains a window's timings by the machines' speeds, the populations' costs and the latency.

use std::ops::RangeInclusive;

use super::Measured;
use crate::cost::Workload;
use crate::cost::forecast::Forecaster;
use crate::machine::hosts;
use crate::wiring::Wiring;
use crate::{Costs, Machine, Plan};

const SWEEPS: u32 = 12;
/// One window cannot tell a slow machine from dear populations on it. This share of the blame goes to the
/// machine; if that was wrong, the next plan moves the populations and shows it.
const MACHINE_BLAME: f64 = 0.75;
/// No measurement, however wild, may take a factor out of this range.
const FACTORS: RangeInclusive<f64> = 1e-3..=1e3;
/// Forecasts are rough, so waiting up to this share of the working time is not blamed on the network.
const TOLERANCE: f64 = 0.25;
/// From a fast fabric to a slow cloud.
const LATENCIES_S: RangeInclusive<f64> = 2e-6..=5e-3;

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

    /// Of at least one window, the newest first.
    pub fn mean<'a>(windows: impl Iterator<Item = &'a Self>) -> Self {
        let mut windows = (1..).zip(windows);
        let mut mean = windows.next().expect("there is a window").1.clone();
        for (count, window) in windows {
            let include = |(mean, value): (&mut f64, &f64)| *mean += (value - *mean) / f64::from(count);
            mean.costs.rates_hz.iter_mut().zip(&window.costs.rates_hz).for_each(include);
            mean.costs.corrections.iter_mut().zip(&window.costs.corrections).for_each(include);
            let speeds = mean.machines.iter_mut().map(|machine| &mut machine.speed);
            speeds.zip(window.machines.iter().map(|machine| &machine.speed)).for_each(include);
        }
        mean
    }

    pub fn forecaster<'a>(&'a self, wiring: &'a Wiring) -> Forecaster<'a> {
        Forecaster::new(wiring, &self.machines, &self.costs)
    }

    /// The time that a step of `plan` would take at this latency.
    pub fn step_s(&self, wiring: &Wiring, plan: &Plan, latency_s: f64) -> f64 {
        let costs = Costs { latency_s, ..self.costs.clone() };
        plan.forecast(&Forecaster::new(wiring, &self.machines, &costs)).time_s
    }

    /// Whether a window under `plan` can say anything about the latency.
    pub fn feels_latency(&self, wiring: &Wiring, plan: &Plan) -> bool {
        let step_s = |&latency_s| self.step_s(wiring, plan, latency_s);
        self.machines.len() > 1 && step_s(LATENCIES_S.end()) > step_s(LATENCIES_S.start())
    }

    /// Changes as little as it takes to explain `measured`.
    pub fn fit(&mut self, wiring: &Wiring, plan: &Plan, measured: &Measured) {
        let duration_s = f64::from(measured.steps) * wiring.network.dt_ms / 1000.0;
        for (population, rate_hz) in self.costs.rates_hz.iter_mut().enumerate() {
            *rate_hz = measured.spikes[population] as f64 / f64::from(wiring.size(population)) / duration_s;
        }
        self.fit_computing(wiring, plan, measured);
        self.costs.latency_s = self.latency_behind(wiring, plan, measured);
    }

    fn fit_computing(&mut self, wiring: &Wiring, plan: &Plan, measured: &Measured) {
        let populations = wiring.populations();
        let modelled = Workload::new(wiring, &self.costs.rates_hz, &vec![1.0; populations]);
        let (ownership, hosts) = (plan.ownership(wiring.network), hosts(&self.machines));
        let ranks: Vec<_> = (0..)
            .zip(hosts.iter().zip(&measured.busy_s))
            .map(|(rank, (&host, busy_s))| {
                let pieces = ownership
                    .pieces(rank)
                    .map(|(at, neurons)| (at, modelled.cost_s(at, neurons.len() as u32)));
                (host, busy_s / f64::from(measured.steps), pieces.collect::<Vec<_>>())
            })
            .filter(|(_, busy_s, pieces)| busy_s.is_normal() && *busy_s > 0.0 && !pieces.is_empty())
            .collect();

        for _ in 0..SWEEPS {
            let mut overall = Mean::default();
            let mut by_machine = vec![Mean::default(); self.machines.len()];
            let mut by_population = vec![Mean::default(); populations];
            for (host, busy_s, pieces) in &ranks {
                let corrected_s = |&(at, cost_s): &(usize, f64)| cost_s * self.costs.corrections[at];
                let cost_s: f64 = pieces.iter().map(corrected_s).sum();
                let Machine { speed, threads, .. } = self.machines[*host];
                let error = (busy_s * speed * f64::from(threads.max(1)) / cost_s).ln();
                overall.add(error, 1.0);
                by_machine[*host].add(error, 1.0);
                pieces
                    .iter()
                    .for_each(|piece| by_population[piece.0].add(error, corrected_s(piece) / cost_s));
            }
            let Some(overall) = overall.value() else { return };
            let beyond_overall = |errors: &Mean| errors.value().map_or(0.0, |error| error - overall);
            for (machine, errors) in self.machines.iter_mut().zip(&by_machine) {
                rescale(&mut machine.speed, -MACHINE_BLAME * beyond_overall(errors));
            }
            for (correction, errors) in self.costs.corrections.iter_mut().zip(&by_population) {
                rescale(correction, overall + (1.0 - MACHINE_BLAME) * beyond_overall(errors));
            }
        }
    }

    /// The latency that the plan assumes, unless the window's wall time speaks against it.
    fn latency_behind(&self, wiring: &Wiring, plan: &Plan, measured: &Measured) -> f64 {
        let (mut low_s, mut high_s) = LATENCIES_S.into_inner();
        let assumed_s = plan.costs().latency_s;
        let time_s = |latency_s| self.step_s(wiring, plan, latency_s);
        if !self.feels_latency(wiring, plan) {
            return assumed_s;
        }
        let steps = f64::from(measured.steps);
        let working_s = measured.busy_s.iter().map(|busy_s| busy_s / steps).fold(time_s(low_s), f64::max);
        let longest_s = (measured.wall_s / steps).max(working_s);
        let step_s = time_s(assumed_s).clamp(longest_s - TOLERANCE * working_s, longest_s);
        if step_s == time_s(assumed_s) {
            return assumed_s;
        }
        while high_s > 1.05 * low_s {
            let middle_s = (low_s * high_s).sqrt();
            *(if time_s(middle_s) <= step_s { &mut low_s } else { &mut high_s }) = middle_s;
        }
        low_s
    }
}

fn rescale(factor: &mut f64, logarithm: f64) {
    *factor = (*factor * logarithm.exp()).clamp(*FACTORS.start(), *FACTORS.end());
}

#[derive(Clone, Default)]
struct Mean {
    sum: f64,
    weight: f64,
}

impl Mean {
    fn add(&mut self, value: f64, weight: f64) {
        self.sum += value * weight;
        self.weight += weight;
    }

    fn value(&self) -> Option<f64> {
        (self.weight > 0.0).then(|| self.sum / self.weight)
    }
}
