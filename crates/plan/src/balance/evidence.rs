//! The last windows of a plan, and what they agree on.
//!
//! Rates are counted, and so can be trusted. Times are noisy, so a speed or a latency stays as the plan assumes
//! unless several windows in a row speak against it. Then it moves only as far as the most cautious of them says.
//! A machine whose cores another program takes needs fewer windows, because the kernel counts that time exactly.

use std::collections::VecDeque;

use ranvier_model::Step;

use super::conditions::Conditions;
use crate::Plan;

/// The windows that are remembered.
pub(super) const MEMORY: usize = 32;
/// One window can be a burst or a pause.
const LEAST_PATIENCE: usize = 2;
/// A plan that lasts this many times its patience halves it.
const LONG_LIFE: usize = 16;
/// A speed is believed once it has been off by one of these factors for so many times the patience. The smaller the
/// change, the longer that takes, because virtual machines have spells of some seconds in which they are slower.
/// Less than the last is within the error of the cost model for the populations that a machine happens to have.
const CHANGES_OF_SPEED: &[(f64, usize)] = &[(1.8, 1), (1.6, 3), (1.3, 8)];
/// The same for a plan that rests on no measurement yet, where even a little is better than nothing.
const FIRST_CHANGES_OF_SPEED: &[(f64, usize)] = &[(1.6, 1), (1.1, 3)];
/// The least change that counts if the kernel says that another program has the machine's cores.
const CHANGE_BY_CONTENTION: f64 = 1.3;
/// A latency that is off by this factor is believed as soon as the patience allows.
const CHANGE_OF_LATENCY: f64 = 2.0;

pub(super) struct Evidence {
    /// What it was all measured on.
    pub plan: Plan,
    /// The newest first.
    pub windows: VecDeque<Window>,
    /// How many windows the plan has lasted.
    pub age: usize,
}

pub(super) struct Window {
    pub conditions: Conditions,
    pub steps: Step,
}

impl Evidence {
    pub fn new(plan: Plan) -> Self {
        Self { plan, windows: VecDeque::new(), age: 0 }
    }

    pub fn add(&mut self, window: Window) {
        self.windows.push_front(window);
        self.windows.truncate(MEMORY);
        self.age += 1;
    }

    /// How many windows in a row must speak against the plan by now.
    pub fn patience(&self) -> usize {
        let (mut patience, mut age) = (self.plan.patience.max(LEAST_PATIENCE), self.age);
        while patience > LEAST_PATIENCE && age > LONG_LIFE * patience {
            (patience, age) = (patience / 2, age - LONG_LIFE * patience);
        }
        patience
    }

    /// The conditions to plan for, if it takes `count` windows to change one's mind.
    pub fn consensus(&self, count: usize) -> Conditions {
        let recent = || self.windows.iter().take(count).map(|window| &window.conditions);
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

        let changes = if self.plan.patience == 0 { FIRST_CHANGES_OF_SPEED } else { CHANGES_OF_SPEED };
        for (index, machine) in agreed.machines.iter_mut().enumerate() {
            let believed = changes.iter().find_map(|&(factor, patiences)| {
                let count = (patiences * self.patience()).min(MEMORY);
                self.agreed_change(machine.speed, count, factor, |it| it.machines[index].speed)
            });
            machine.speed = self.contended_speed(index).or(believed).unwrap_or(machine.speed);
            machine.is_contended =
                machine.speed < 1.0 && recent().any(|window| window.machines[index].is_contended);
            let extra_latencies_s = recent().map(|window| window.machines[index].extra_latency_s);
            machine.extra_latency_s = extra_latencies_s.fold(f64::INFINITY, f64::min);
        }
        agreed
    }

    /// Whether some machine has lost more of its cores to another program than the plan allows for.
    pub fn shows_contention(&self) -> bool {
        (0..self.plan.machines().len()).any(|machine| self.contended_speed(machine).is_some())
    }

    /// The speed of such a machine. It takes half as many windows as any other change.
    fn contended_speed(&self, machine: usize) -> Option<f64> {
        let (count, assumed) = (self.patience() / 2, self.plan.machines()[machine].speed);
        let is_contended =
            self.windows.iter().take(count).all(|window| window.conditions.machines[machine].is_contended);
        let speed = self.agreed_change(assumed, count, CHANGE_BY_CONTENTION, |it| it.machines[machine].speed);
        speed.filter(|&speed| is_contended && speed < assumed)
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
        let values = || self.windows.iter().take(count).map(|window| of(&window.conditions));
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
