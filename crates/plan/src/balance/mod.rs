//! Decides, at each commit, whether a new plan is worth a rebuild.

mod conditions;

use std::collections::VecDeque;

use ranvier_model::{Network, Step};
use serde::{Deserialize, Serialize};

use self::conditions::Conditions;
use crate::wiring::Wiring;
use crate::{Costs, Machine, Options, Plan};

/// A new plan must save this share of the time, in every window that counts as evidence for it.
const LEAST_GAIN: f64 = 0.06;
/// One window can be a burst or a pause.
const LEAST_PATIENCE: usize = 2;
/// The windows that are remembered, and so the most that patience can ask for.
const MEMORY: usize = 32;
/// Conditions are expected to last this many times as long again as they have lasted.
const PERSISTENCE: f64 = 6.0;
/// A plan that is replaced within this many times the patience was a mistake.
const SHORT_LIFE: usize = 3;

/// What one committed window took.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Measured {
    /// Its length.
    pub steps: Step,
    /// From its first step to its last, waiting for peers included.
    pub wall_s: f64,
    /// By population.
    pub spikes: Vec<u64>,
    /// By rank: updating and delivering, as the mean over its threads, without waiting or messages.
    pub busy_s: Vec<f64>,
    /// What it took to start on this plan, and so what a new one would cost.
    pub build_s: f64,
}

/// Learns rates, the machines' speeds, the latency and the errors of the cost model from what windows took.
#[derive(Debug, Default)]
pub struct Balancer {
    /// What `conditions` and `windows` were measured on.
    plan: Option<Plan>,
    conditions: Option<Conditions>,
    /// Under this plan, the newest first, each with its length.
    windows: VecDeque<(Conditions, Step)>,
    /// How many windows this plan has lasted.
    age: usize,
    /// Whether this balancer asked for it.
    has_replanned: bool,
    /// How many times patience has been doubled.
    mistakes: u32,
}

impl Balancer {
    /// It knows nothing yet, and starts from the assumptions of the first plan that it sees.
    pub fn new() -> Self {
        Self::default()
    }

    /// Takes note of a window that ran under `plan`, and returns a better plan if the gain repays a rebuild.
    pub fn observe(
        &mut self,
        network: &Network,
        plan: &Plan,
        machines: &[Machine],
        options: &Options,
        measured: &Measured,
        steps_left: Step,
    ) -> Option<Plan> {
        let is_whole = measured.busy_s.len() == plan.ranks() as usize
            && measured.spikes.len() == network.populations.len();
        if !is_whole || measured.steps == 0 || !are_alike(machines, plan.machines()) {
            return None;
        }
        let wiring = Wiring::new(network);
        self.learn(&wiring, plan, measured);

        let patience = self.patience();
        if self.windows.len() < patience {
            return None;
        }
        let recent = Conditions::mean(self.windows.iter().take(patience).map(|(conditions, _)| conditions));
        let candidate = Plan::search(&recent.forecaster(&wiring), options);

        let (mut evidence, mut steps, mut saving_s) = (0, 0.0, 0.0);
        for (conditions, length) in &self.windows {
            let latency_s = recent.costs.latency_s;
            let [now_s, then_s] = [plan, &candidate].map(|plan| conditions.step_s(&wiring, plan, latency_s));
            if then_s >= (1.0 - LEAST_GAIN) * now_s {
                break;
            }
            evidence += 1;
            steps += f64::from(*length);
            saving_s += (now_s - then_s) * f64::from(*length);
        }
        // The window that is being computed when the plan changes is lost.
        let rebuild_s = measured.build_s + measured.wall_s;
        let lasting = if evidence == MEMORY { f64::INFINITY } else { PERSISTENCE };
        if evidence < patience || saving_s * lasting.min(f64::from(steps_left) / steps) <= rebuild_s {
            return None;
        }
        if std::mem::replace(&mut self.has_replanned, true) && self.age <= SHORT_LIFE * patience {
            self.mistakes += u32::from(patience < MEMORY);
        }
        Some(candidate)
    }

    /// A plan for new members, with what has been learnt. Speeds carry over only if the machines look the same.
    pub fn plan_for(&self, network: &Network, machines: &[Machine], options: &Options) -> Plan {
        match &self.conditions {
            Some(known) if are_alike(machines, &known.machines) => {
                Plan::new(network, &known.machines, &known.costs, options)
            }
            Some(known) => Plan::new(network, machines, &known.costs, options),
            None => Plan::new(network, machines, &Costs::estimate(network), options),
        }
    }

    fn learn(&mut self, wiring: &Wiring, plan: &Plan, measured: &Measured) {
        if self.plan.as_ref() != Some(plan) {
            self.plan = Some(plan.clone());
            self.conditions = None;
            self.windows.clear();
            self.age = 0;
        }
        let conditions = self.conditions.get_or_insert_with(|| Conditions::assumed_by(plan));
        conditions.fit(wiring, plan, measured, self.age == 0);
        self.windows.push_front((conditions.clone(), measured.steps));
        self.windows.truncate(MEMORY);
        self.age += 1;
        if self.age > 2 * SHORT_LIFE * self.patience() {
            self.mistakes = self.mistakes.saturating_sub(1);
        }
    }

    /// How many windows in a row must speak for a new plan.
    fn patience(&self) -> usize {
        LEAST_PATIENCE << self.mistakes
    }
}

/// Whether they are the same but for their speeds and free memory.
fn are_alike(these: &[Machine], those: &[Machine]) -> bool {
    let build = |machine: &Machine| (machine.ranks, machine.threads, machine.cores);
    these.iter().map(build).eq(those.iter().map(build))
}
