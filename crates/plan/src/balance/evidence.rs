//! The last windows of a plan, and what they agree on.
//!
//! Rates are counted, and so can be trusted. Times are noisy, so a speed or a latency stays as the plan assumes
//! unless several windows in a row speak against it. Then it moves only as far as the most cautious of them says.

use std::collections::VecDeque;

use ranvier_model::Step;

use super::conditions::Conditions;
use crate::Plan;

/// The windows that are remembered.
pub(super) const MEMORY: usize = 32;
/// A speed that is off by this factor is believed soon.
const LARGE_CHANGE_OF_SPEED: f64 = 1.6;
/// So is one that is off by this factor, if it stays so for [`SMALL_CHANGE_WAIT`] times as long. Less is within the
/// error of the engine's cost model for the populations that a machine happens to have...
const SMALL_CHANGE_OF_SPEED: f64 = 1.3;
/// ...but is still better than nothing for a plan that rests on no measurement yet.
const FIRST_CHANGE_OF_SPEED: f64 = 1.1;
const SMALL_CHANGE_WAIT: usize = 3;
/// The same for the latency.
const CHANGE_OF_LATENCY: f64 = 2.0;

pub(super) struct Evidence {
    /// What it was all measured on.
    pub plan: Plan,
    /// The newest first, each with its length.
    pub windows: VecDeque<(Conditions, Step)>,
    /// How many windows the plan has lasted.
    pub age: usize,
}

impl Evidence {
    pub fn new(plan: Plan) -> Self {
        Self { plan, windows: VecDeque::new(), age: 0 }
    }

    pub fn add(&mut self, conditions: Conditions, steps: Step) {
        self.windows.push_front((conditions, steps));
        self.windows.truncate(MEMORY);
        self.age += 1;
    }

    /// The conditions to plan for, if it takes `count` windows to change one's mind.
    pub fn consensus(&self, count: usize) -> Conditions {
        let recent = || self.windows.iter().take(count).map(|(conditions, _)| conditions);
        let mean = |of: &dyn Fn(&Conditions) -> f64| recent().map(of).sum::<f64>() / recent().count() as f64;
        let mut agreed = Conditions::assumed_by(&self.plan);
        if self.windows.is_empty() {
            return agreed;
        }
        for (population, rate_hz) in agreed.costs.rates_hz.iter_mut().enumerate() {
            *rate_hz = mean(&|window| window.costs.rates_hz[population]);
        }
        agreed.costs.work_factor = mean(&|window| window.costs.work_factor);
        let latency_s =
            self.agreed_change(agreed.costs.latency_s, count, CHANGE_OF_LATENCY, |it| it.costs.latency_s);
        agreed.costs.latency_s = latency_s.unwrap_or(agreed.costs.latency_s);

        let small_change =
            if self.plan.patience == 0 { FIRST_CHANGE_OF_SPEED } else { SMALL_CHANGE_OF_SPEED };
        for (index, machine) in agreed.machines.iter_mut().enumerate() {
            let change = |count, factor| {
                self.agreed_change(machine.speed, count, factor, |it| it.machines[index].speed)
            };
            let speed = change(count, LARGE_CHANGE_OF_SPEED)
                .or_else(|| change((SMALL_CHANGE_WAIT * count).min(MEMORY), small_change));
            machine.speed = speed.unwrap_or(machine.speed);
            let extra_latencies_s = recent().map(|window| window.machines[index].extra_latency_s);
            machine.extra_latency_s = extra_latencies_s.fold(f64::INFINITY, f64::min);
        }
        agreed
    }

    /// If in each of the last `count` windows a value was `factor` times above what is `assumed`, or in each as far
    /// below: the nearest of them.
    fn agreed_change(
        &self,
        assumed: f64,
        count: usize,
        factor: f64,
        of: impl Fn(&Conditions) -> f64,
    ) -> Option<f64> {
        let values = || self.windows.iter().take(count).map(|(conditions, _)| of(conditions));
        let (least, greatest) = (values().fold(f64::INFINITY, f64::min), values().fold(0.0, f64::max));
        if self.windows.len() < count {
            None
        } else if least > assumed * factor {
            Some(least)
        } else {
            (greatest < assumed / factor).then_some(greatest)
        }
    }
}
