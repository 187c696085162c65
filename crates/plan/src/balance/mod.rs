//! Decides, at each commit, whether a new plan is worth a rebuild.

mod conditions;
mod gain;

use std::collections::VecDeque;

use ranvier_model::{Network, Step};
use serde::{Deserialize, Serialize};

use self::conditions::Conditions;
use self::gain::Gain;
use crate::wiring::Wiring;
use crate::{Carrier, Costs, Machine, Options, Plan};

/// A new plan must save this share of the time, in every window that counts as evidence for it.
const LEAST_GAIN: f64 = 0.06;
/// Or this share of all the windows that are remembered, together.
const LEAST_STEADY_GAIN: f64 = 0.04;
/// One window can be a burst or a pause.
const LEAST_PATIENCE: usize = 2;
/// The windows that are remembered, and so the most that patience can ask for.
const MEMORY: usize = 32;
/// Conditions are expected to last this many times as long again as they have lasted.
const PERSISTENCE: f64 = 6.0;
/// A plan that is overtaken by events within this many times the patience was a mistake.
const SHORT_LIFE: usize = 3;
/// A run that has fled a slow network cannot see it recover. It looks again after this many windows, and
/// then after twice as many each time.
const EXILE: usize = 100;

/// What one committed window took.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Measured {
    /// Its length.
    pub steps: Step,
    /// From its first step to its last, with waiting for peers but without waiting for commits.
    pub wall_s: f64,
    /// By population.
    pub spikes: Vec<u64>,
    /// By rank: updating and delivering, as the mean over its threads, without messages or waiting for a
    /// peer or a core.
    pub busy_s: Vec<f64>,
    /// What it took to start on this plan, and so what a new one would cost.
    pub build_s: f64,
}

/// Learns rates, the machines' speeds, the latency and the errors of the cost model from what windows took.
#[derive(Debug, Default)]
pub struct Balancer {
    carrier: Carrier,
    /// What a probe of the network found, or 0.
    probed_latency_s: f64,
    /// What `windows` were measured on.
    plan: Option<Plan>,
    /// Under this plan, the newest first, each with its length.
    windows: VecDeque<(Conditions, Step)>,
    /// How many windows this plan has lasted.
    age: usize,
    /// For how many windows nothing has spoken against it.
    calm: usize,
    /// The plan that this balancer last gave up, and how long a step then took.
    abandoned: Option<(Plan, f64)>,
    /// How many times patience has been doubled.
    mistakes: u32,
    /// How many times the network has been given another chance.
    returns: u32,
}

impl Balancer {
    /// It knows nothing yet, and starts from the assumptions of the first plan that it sees.
    pub fn new() -> Self {
        Self::default()
    }

    /// The same, for ranks that do not talk over TCP.
    pub fn over(carrier: Carrier) -> Self {
        Self { carrier, ..Self::default() }
    }

    /// Until a window has been measured, plans reckon with at least this latency between machines.
    pub fn expect_latency(&mut self, latency_s: f64) {
        self.probed_latency_s = latency_s;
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
        let mut recent = self.recent(patience);
        let is_return = self.age >= EXILE << self.returns && !recent.feels_latency(&wiring, plan);
        if is_return {
            recent.costs = recent.costs.over(self.carrier);
        }
        let candidate = Plan::search(&recent.forecaster(&wiring), options);

        let gains = self.gains(&wiring, plan, &candidate, recent.costs.latency_s);
        let gains: Vec<_> = gains.take_while(|gain| gain.exceeds(LEAST_GAIN)).collect();
        let evidence = gains.len();
        self.calm = if evidence == 0 { self.calm + 1 } else { 0 };
        if self.calm > 2 * SHORT_LIFE * patience {
            (self.calm, self.mistakes) = (0, self.mistakes.saturating_sub(1));
        }

        // The window that is being computed when the plan changes is lost.
        let rebuild_s = measured.build_s + measured.wall_s;
        let lasting = if evidence == MEMORY { f64::INFINITY } else { PERSISTENCE };
        let repays = |gain: Gain, lasting: f64| {
            gain.saved_s * lasting.min(f64::from(steps_left) / gain.steps) > rebuild_s
        };
        if evidence < patience || !repays(gains.into_iter().sum(), lasting) {
            // A small gain drowns in the noise of single windows, so now and then all are looked at together.
            let steady = self.age.is_multiple_of(MEMORY).then(|| self.recent(MEMORY))?;
            let candidate = Plan::search(&steady.forecaster(&wiring), options);
            let gain: Gain = self.gains(&wiring, plan, &candidate, steady.costs.latency_s).sum();
            return (gain.exceeds(LEAST_STEADY_GAIN) && repays(gain, PERSISTENCE)).then_some(candidate);
        }
        // Refining a plan is no mistake. Soon having no lead over the one before, on paper or on the clock, is.
        let step_s = |plan: &Plan| plan.forecast(&recent.forecaster(&wiring)).time_s;
        let taken_s = measured.wall_s / f64::from(measured.steps);
        if let Some((before, before_s)) = self.abandoned.replace((plan.clone(), taken_s))
            && are_alike(before.machines(), machines)
            && self.age <= SHORT_LIFE * patience
            && (step_s(plan) / step_s(&before)).max(taken_s / before_s) >= 1.0 - LEAST_GAIN
        {
            self.mistakes += u32::from(patience < MEMORY);
        }
        self.returns += u32::from(is_return);
        Some(candidate)
    }

    /// A plan for new members, with what has been learnt. Speeds carry over only if the machines look the same.
    pub fn plan_for(&self, network: &Network, machines: &[Machine], options: &Options) -> Plan {
        if self.windows.is_empty() {
            let mut costs = Costs::estimate(network).over(self.carrier);
            costs.latency_s = costs.latency_s.max(self.probed_latency_s);
            return Plan::new(network, machines, &costs, options);
        }
        let known = self.recent(self.patience());
        let mut machines = machines.to_vec();
        if are_alike(&machines, &known.machines) {
            machines.iter_mut().zip(&known.machines).for_each(|(machine, known)| machine.speed = known.speed);
        }
        Plan::new(network, &machines, &known.costs, options)
    }

    /// What `candidate` would have saved in each window, the newest first.
    fn gains(
        &self,
        wiring: &Wiring,
        plan: &Plan,
        candidate: &Plan,
        latency_s: f64,
    ) -> impl Iterator<Item = Gain> {
        self.windows.iter().map(move |(conditions, length)| {
            let steps = f64::from(*length);
            let [now_s, then_s] =
                [plan, candidate].map(|plan| steps * conditions.step_s(wiring, plan, latency_s));
            Gain { steps, taken_s: now_s, saved_s: now_s - then_s }
        })
    }

    /// The mean of the last `count` windows.
    fn recent(&self, count: usize) -> Conditions {
        let windows = || self.windows.iter().map(|(conditions, _)| conditions);
        let mut recent = Conditions::mean(windows().take(count));
        // Pauses and a slow store only ever add time, so of the latency the best window tells the truth.
        recent.costs.latency_s = windows().map(|it| it.costs.latency_s).fold(f64::INFINITY, f64::min);
        recent
    }

    fn learn(&mut self, wiring: &Wiring, plan: &Plan, measured: &Measured) {
        if self.plan.as_ref() != Some(plan) {
            self.plan = Some(plan.clone());
            self.windows.clear();
            self.age = 0;
        }
        let last = self.windows.front().map(|(conditions, _)| conditions.clone());
        let mut conditions = last.unwrap_or_else(|| Conditions::assumed_by(plan));
        conditions.fit(wiring, plan, measured);
        self.windows.push_front((conditions, measured.steps));
        self.windows.truncate(MEMORY);
        self.age += 1;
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
