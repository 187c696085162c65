//! Decides, at each commit, whether a new plan is worth a rebuild.
//!
//! All that must outlive a leader is in the plan, and so in the log: the rates, the machines' speeds and links, and
//! how much evidence the next change needs. The balancer itself holds only the last few windows.

mod conditions;
mod evidence;

use std::cell::OnceCell;

use ranvier_engine::CostModel;
use ranvier_model::{Network, Step};

use self::conditions::Conditions;
pub use self::conditions::Measured;
use self::evidence::{Evidence, MEMORY, Window};
use crate::wiring::Wiring;
use crate::{Carrier, Costs, Fits, Machine, Options, Plan};

/// A new plan must save this share of the time, in every window that counts as evidence for it.
const LEAST_GAIN: f64 = 0.12;
/// The same for giving a machine that was unloaded or dropped its full share again.
const LEAST_GAIN_OF_RETURN: f64 = 0.03;
/// Conditions are expected to last this many times as long again as they have lasted.
const PERSISTENCE: f64 = 6.0;
/// A plan that is replaced within this many times its patience was a mistake, and the patience doubles.
const SHORT_LIFE: usize = 4;
/// Nothing is measured of an idle machine, so it is given another chance after this many times the patience.
const PROBATION: usize = 50;
/// Links that make a run this many times slower are acted on after one window. A pause rarely moves the median
/// of a window's pings, and waiting for a second window would take long.
const CRIPPLING: f64 = 3.0;

/// Makes a run's plans: for new members, and from what windows took.
pub struct Balancer<'a> {
    planner: Planner<'a>,
    evidence: Option<Evidence>,
}

/// What stays the same throughout a run.
struct Planner<'a> {
    wiring: Wiring<'a>,
    /// Takes a while to make for a large model, and most machines never lead.
    model: OnceCell<CostModel>,
    options: Options,
    carrier: Carrier,
}

impl<'a> Balancer<'a> {
    /// Its plans keep to `options`.
    pub fn new(network: &'a Network, options: Options, carrier: Carrier) -> Self {
        let planner = Planner { wiring: Wiring::new(network), model: OnceCell::new(), options, carrier };
        Self { planner, evidence: None }
    }

    /// A plan for `machines`, which goes on from what the `last` one had learnt. Each machine comes with its place
    /// in that plan, if it had one. `latency_s` is what a probe of the network found.
    pub fn plan_for(
        &self,
        machines: &[(Machine, Option<usize>)],
        last: Option<&Plan>,
        latency_s: Option<f64>,
        fits: Fits,
    ) -> Plan {
        let known = last.map(|last| match self.evidence.as_ref().filter(|evidence| evidence.plan == *last) {
            Some(evidence) => evidence.consensus(evidence.patience()),
            None => Conditions::assumed_by(last),
        });
        let as_known = |&(machine, place): &(Machine, Option<usize>)| match known.as_ref().zip(place) {
            Some((known, place)) => {
                let Machine { speed, extra_latency_s, is_contended, .. } = known.machines[place];
                Machine { speed, extra_latency_s, is_contended, ..machine }
            }
            None => machine,
        };
        let is_same_launch = machines.iter().any(|(_, place)| place.is_some());
        let machines = machines.iter().map(as_known).collect();
        let mut costs =
            known.map_or_else(|| Costs::estimate(self.planner.wiring.network), |known| known.costs);
        if !is_same_launch {
            // Other machines inherit the rates, which belong to the model, and nothing else.
            costs = Costs::at_rates(costs.rates_hz).over(self.planner.carrier);
        }
        costs.latency_s = costs.latency_s.max(latency_s.unwrap_or(0.0));
        let mut plan = self.planner.search(&Conditions { machines, costs }, fits);
        plan.patience = last.filter(|_| is_same_launch).map_or(0, |last| last.patience);
        plan
    }

    /// Takes note of a window that ran under `plan`, and gives a better plan if the gain repays a rebuild.
    pub fn observe(
        &mut self,
        plan: &Plan,
        measured: &Measured,
        steps_left: Step,
        fits: Fits,
    ) -> Option<Plan> {
        let Self { planner, evidence } = self;
        let is_whole = measured.busy_s.len() == plan.ranks() as usize
            && measured.queued_s.len() == measured.busy_s.len()
            && measured.spikes.len() == planner.wiring.populations()
            && measured
                .round_trips_s
                .iter()
                .flat_map(|(ends, _)| ends)
                .all(|&end| end < plan.machines().len());
        if !is_whole || measured.steps == 0 {
            return None;
        }
        evidence.take_if(|evidence| evidence.plan != *plan);
        let evidence = evidence.get_or_insert_with(|| Evidence::new(plan.clone()));
        evidence.add(Window {
            conditions: Conditions::of(&planner.wiring, planner.model(), plan, measured),
            steps: measured.steps,
        });

        let (patience, steps_left) = (evidence.patience(), f64::from(steps_left));
        let needed = if planner.has_crippling_links(evidence) {
            1
        } else if evidence.shows_contention() {
            patience / 2
        } else {
            patience
        };
        let (mut better, is_doubtful) =
            match planner.improvement(evidence, needed, steps_left, measured.rebuild_s, fits) {
                Some(better) => (better, plan.patience > 0 && evidence.age <= SHORT_LIFE * patience),
                None => (planner.second_chance(evidence, steps_left, measured.rebuild_s, fits)?, true),
            };
        better.patience = if is_doubtful { (2 * patience.max(plan.patience)).min(MEMORY) } else { patience };
        Some(better)
    }
}

impl Planner<'_> {
    /// A plan that would have been clearly faster in each of at least the last `needed` windows, and repays a rebuild.
    fn improvement(
        &self,
        evidence: &Evidence,
        needed: usize,
        steps_left: f64,
        rebuild_s: f64,
        fits: Fits,
    ) -> Option<Plan> {
        if evidence.windows.len() < needed {
            return None;
        }
        let mut conditions = evidence.consensus(needed);
        let candidate = self.search(&conditions, fits);
        let (mut windows, mut steps, mut saved_s) = (0, 0.0, 0.0);
        for window in &evidence.windows {
            conditions.costs.rates_hz.clone_from(&window.conditions.costs.rates_hz);
            let [now_s, then_s] = self.steps_s(&conditions, [&evidence.plan, &candidate]);
            if now_s - then_s <= LEAST_GAIN * now_s {
                break;
            }
            let length = f64::from(window.steps);
            (windows, steps, saved_s) = (windows + 1, steps + length, saved_s + length * (now_s - then_s));
        }
        let steps_to_come = if windows == MEMORY { steps_left } else { steps_left.min(PERSISTENCE * steps) };
        (windows >= needed && saved_s / steps * steps_to_come > rebuild_s).then_some(candidate)
    }

    /// Now and then, a plan that trusts again the machines and the network that an earlier one gave up on.
    fn second_chance(
        &self,
        evidence: &Evidence,
        steps_left: f64,
        rebuild_s: f64,
        fits: Fits,
    ) -> Option<Plan> {
        let plan = &evidence.plan;
        if plan.patience == 0 || !evidence.age.is_multiple_of(PROBATION * plan.patience) {
            return None;
        }
        let (mut hoped, is_working) = (evidence.consensus(plan.patience), plan.working_machines());
        for (machine, _) in hoped.machines.iter_mut().zip(&is_working).filter(|(_, is_working)| !**is_working)
        {
            *machine = Machine {
                speed: machine.speed.max(1.0),
                extra_latency_s: 0.0,
                is_contended: false,
                ..*machine
            };
        }
        if plan.working_machine_count() == 1 {
            hoped.costs = hoped.costs.over(self.carrier);
        }
        let has_recovered = |(now, then): (&Machine, &Machine)| {
            now.speed > then.speed || now.extra_latency_s < then.extra_latency_s
        };
        if !hoped.machines.iter().zip(plan.machines()).any(has_recovered)
            && hoped.costs.latency_s >= plan.costs().latency_s
        {
            return None;
        }
        let candidate = self.search(&hoped, fits);
        let [now_s, then_s] = self.steps_s(&hoped, [plan, &candidate]);
        let saved_s = now_s - then_s;
        (saved_s > LEAST_GAIN_OF_RETURN * now_s && saved_s * steps_left > rebuild_s).then_some(candidate)
    }

    /// Whether the links of the last window alone would make the plan many times slower than it was meant to be.
    fn has_crippling_links(&self, Evidence { plan, windows, .. }: &Evidence) -> bool {
        let assumed = Conditions::assumed_by(plan);
        let mut linked = assumed.clone();
        for (machine, measured) in linked.machines.iter_mut().zip(&windows[0].conditions.machines) {
            machine.extra_latency_s = measured.extra_latency_s;
        }
        linked.machines != assumed.machines
            && self.steps_s(&linked, [plan])[0] > CRIPPLING * self.steps_s(&assumed, [plan])[0]
    }

    fn model(&self) -> &CostModel {
        self.model.get_or_init(|| CostModel::new(self.wiring.network))
    }

    fn search(&self, conditions: &Conditions, fits: Fits) -> Plan {
        Plan::search(&conditions.forecaster(&self.wiring, self.model()), &self.options, fits)
    }

    /// The time that a step of each plan would take under `conditions`.
    fn steps_s<const N: usize>(&self, conditions: &Conditions, plans: [&Plan; N]) -> [f64; N] {
        let forecaster = conditions.forecaster(&self.wiring, self.model());
        plans.map(|plan| {
            let planned = Conditions::assumed_by(plan);
            plan.forecast(&forecaster, &planned.forecaster(&self.wiring, self.model()).workload).time_s
        })
    }
}
