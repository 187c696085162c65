//! Chooses which machines work, and how many, once their delays have been measured.
//!
//! The machines are ranked by how late they are. A plan is made for all of them, and then for ever fewer of the best, until
//! the forecast run gets longer again or the memory runs out. See `journal/planning-by-the-tail.md`.

use std::collections::BTreeSet;

use super::{Outlook, RunForecaster};
use crate::forecast::Forecaster;
use crate::phases::Phase;
use crate::placement::{Layout, Segment, Subset};
use crate::search::Moving;
use crate::{Delays, Machine, Memory, Options, Placement, Plan};

/// If some machines stand by, the others must hold their neurons in this share of their memory. The rest is for the copy
/// that lets them go on during a save, and for their part of a lost machine's neurons.
const MEMORY_SHARE: f64 = 0.75;
/// The search ends after so many numbers of machines in a row that are no better than an earlier one.
const MOST_SETBACKS: usize = 2;
/// Once a run has begun, another number of machines must promise this much, since their delays were measured a while ago.
const DOUBT: f64 = 0.1;
/// Machines that stand by are called back only if the others compute for this share of the measured time. A play knows only
/// the delays from before the run, and on real machines it promised gains that the waiting then ate.
const BUSY_SHARE: f64 = 0.7;
/// The best layouts for each number of machines are played this many times as long as the others.
const CLOSER_LOOK: f64 = 4.0;

impl RunForecaster<'_> {
    /// The plan with the shortest run on any number of the least late machines. `usual` stands for those that were not measured.
    pub(super) fn best_plan_on_least_late(
        &self,
        usual: Delays,
        options: &Options,
        memory: &dyn Memory,
    ) -> Plan {
        let (all, ranking) = (self.mean.machines, self.ranking(usual));
        let judge = RunForecaster { effort: CLOSER_LOOK, ..self.on(all, self.held) };
        let plan_on = |count: usize| {
            self.layout_on(&ranking[..count], memory, |subset, memory| {
                subset.best_plan_on_all(options, memory)
            })
        };
        let (mut best, mut on_all_s, mut setbacks) = (None::<(f64, Layout)>, None, 0);
        let mut last_working = usize::MAX;
        for count in counts(self.most_machines()) {
            // A plan may leave machines idle by itself, and would then be made again.
            if count >= last_working {
                continue;
            }
            if best.as_ref().is_some_and(|best| self.computing_s(&ranking[..count]) >= best.0) {
                break;
            }
            let Some(layout) = plan_on(count) else { break };
            let run_s = judge.run_s(&layout);
            on_all_s.get_or_insert(run_s);
            last_working = layout.working_machine_count(all);
            if best.as_ref().is_none_or(|best| run_s <= best.0) {
                (best, setbacks) = (Some((run_s, layout)), 0);
            } else if setbacks + 1 == MOST_SETBACKS {
                break;
            } else {
                setbacks += 1;
            }
        }
        let plan = best.map(|(run_s, layout)| {
            let mut plan = Plan::of(&self.mean, layout, options);
            plan.gain_over_all = on_all_s.filter(|_| self.held.is_empty()).map(|it| it / run_s);
            plan
        });
        plan.filter(|plan| memory.fits(plan)).unwrap_or_else(|| self.best_plan_on_all(options, memory))
    }

    /// The layout that a `search` finds for the machines at these `places` alone, if it fits.
    fn layout_on(
        &self,
        places: &[usize],
        memory: &dyn Memory,
        search: impl Fn(&RunForecaster, &dyn Memory) -> Plan,
    ) -> Option<Layout> {
        let subset = Subset::new(self.mean.machines, places);
        let (held, room) = (subset.narrowed(self.held), WithRoomToSpare(memory));
        let memory = if places.len() < self.mean.machines.len() { &room } else { memory };
        let plan = search(&self.on(&subset.machines, &held), memory);
        memory.fits(&plan).then(|| subset.widened(&plan.layout))
    }

    /// How many machines may work. If those that hold all neurons now compute for less than [`BUSY_SHARE`] of a step, it is no
    /// more than they are.
    fn most_machines(&self) -> usize {
        let all = self.mean.machines;
        if self.held.is_empty() || !self.orphans().is_empty() {
            return all.len();
        }
        let present = self.layout(self.held.to_vec());
        let working = present.working_machine_count(all);
        let computing_s =
            self.mean.machines_s(&self.mean.ranks_s(&present)).iter().sum::<f64>() / working as f64;
        if computing_s < BUSY_SHARE * self.mean.step_s(&present) { working } else { all.len() }
    }

    /// The places of all machines: first those that have neurons now, and then by their lateness for their power.
    fn ranking(&self, usual: Delays) -> Vec<usize> {
        let machines = self.mean.machines;
        let mut is_idle = vec![true; machines.len()];
        self.held.iter().for_each(|it| is_idle[self.mean.hosts[it.rank as usize]] = false);
        let cost = |it: &Machine| (it.delays.unwrap_or(usual).lateness_s() + it.extra_latency_s) / it.power();
        let (costs, mut places) =
            (Vec::from_iter(machines.iter().map(cost)), Vec::from_iter(0..machines.len()));
        places.sort_by(|&a, &b| is_idle[a].cmp(&is_idle[b]).then(costs[a].total_cmp(&costs[b])));
        places
    }

    /// How long the machines at these `places` would take for all steps, if they shared the work evenly and never waited.
    fn computing_s(&self, places: &[usize]) -> f64 {
        let works_s = self.phases.iter().flat_map(|(steps, phase)| {
            phase
                .lines
                .iter()
                .enumerate()
                .map(move |(group, line)| steps * phase.work_s(group, &line.whole()))
        });
        works_s.sum::<f64>() / places.iter().map(|&place| self.mean.power(place)).sum::<f64>()
    }
}

impl Plan {
    /// As [`Plan::search`], for neurons that are cheap to move. That judges by a formula, which knows nothing of measured delays
    /// and would call the late machines back. So if there are any, it is given only the machines that work now, or a few more
    /// or fewer, and its layouts are played through.
    pub(crate) fn refine(
        forecaster: &Forecaster,
        held: &[Segment],
        moving: Moving,
        options: &Options,
        memory: &dyn Memory,
    ) -> Self {
        let &Forecaster { graph, groups, machines, costs, .. } = forecaster;
        let on_all = || Self::search(forecaster, held, moving, options, memory);
        let Some(usual) = Delays::usual(machines).filter(|_| options.placement == Placement::Auto) else {
            return on_all();
        };
        let outlook = Outlook::new(costs, vec![Phase { steps: 1.0, rates_hz: costs.rates_hz.clone() }]);
        let judge =
            RunForecaster { effort: CLOSER_LOOK, ..outlook.forecaster(graph, groups, machines, held) };
        let ranking = judge.ranking(usual);
        let now = BTreeSet::from_iter(held.iter().map(|it| forecaster.hosts[it.rank as usize])).len();
        let most = judge.most_machines();
        let counts = [now - now / 4, now, now + 1, now + now / 3, 2 * now];
        let counts = BTreeSet::from_iter(counts.map(|count| count.clamp(1, most)));
        let layouts = counts.into_iter().filter_map(|count| {
            judge.layout_on(&ranking[..count], memory, |subset, memory| {
                Self::search(&subset.mean, subset.held, moving, options, memory)
            })
        });
        let score = |layout: Layout| {
            let has_others = layout.working_machine_count(machines) != now;
            (judge.stepping_s(&layout) * if has_others { 1.0 + DOUBT } else { 1.0 }, layout)
        };
        let best = layouts.map(score).min_by(|a, b| a.0.total_cmp(&b.0));
        best.map(|(_, layout)| Self::of(forecaster, layout, options)).unwrap_or_else(on_all)
    }
}

/// The numbers of machines to try: `all`, seven eighths and three quarters of them, and then each a quarter less than the last.
fn counts(all: usize) -> impl Iterator<Item = usize> {
    let part = move |count| if count + all / 8 >= all { all / 8 } else { count / 4 };
    std::iter::successors(Some(all), move |&count| (count > 1).then(|| count - part(count).max(1)))
}

/// A memory that plans fit only if they need no more than [`MEMORY_SHARE`] of it.
struct WithRoomToSpare<'a>(&'a dyn Memory);

impl WithRoomToSpare<'_> {
    fn on_smaller_machines(plan: &Plan) -> Plan {
        let mut plan = plan.clone();
        plan.machines
            .iter_mut()
            .for_each(|it| it.memory_bytes = (it.memory_bytes as f64 * MEMORY_SHARE) as u64);
        plan
    }
}

impl Memory for WithRoomToSpare<'_> {
    fn holds(&self, plan: &Plan, machine: usize) -> bool {
        self.0.holds(&Self::on_smaller_machines(plan), machine)
    }

    fn overfull(&self, plan: &Plan) -> Vec<usize> {
        self.0.overfull(&Self::on_smaller_machines(plan))
    }

    fn check(&self, plan: &Plan) -> Result<(), String> {
        self.0.check(&Self::on_smaller_machines(plan))
    }
}
