//! Plans that have to last through changes of the rates, because their neurons are dear to move.
//!
//! Such a plan is judged by the whole rest of the run: building, the steps of each phase, the last save, and recovery.

mod dealing;
mod layers;
mod partitioning;
mod pools;
mod recovery;
mod selection;
mod ties;
mod times;

use std::iter::zip;
use std::ops::Range;

use rayon::ThreadPoolBuilder;
use rayon::prelude::*;

pub(crate) use self::recovery::LEAST_SAVING_S;
pub use self::recovery::least_handover_s;
use self::ties::Ties;
pub use self::times::RunTimes;
use crate::cost::{Burden, Burdens, moving_s, sending_s, transfer_s};
use crate::forecast::{Forecaster, greatest};
use crate::graph::PopulationGraph;
use crate::phases::Phase;
use crate::placement::{Group, Layout, Segment, of_group};
use crate::search::Moving;
use crate::{Costs, Delays, Machine, Memory, Options, Placement, Plan};

/// A machine with more than this many times its share of the state holds up every save, load and recovery, by more than any
/// forecast of a store can tell. In a run that has begun the bound is the second, or a lost machine's neurons would have to
/// tie all others together. So it is if delays have been measured, since ties then cost more than uneven saves do.
const MOST_UNEVENNESS: [f64; 2] = [1.3, 1.8];

/// A machine that is lost or slow costs the first share of the steps over the width of its pool, but at most the second.
const LOST_MACHINE: [f64; 2] = [0.25, 0.05];
/// By about this share the work of a pool differs from what the theory of rates says. The worst of them sets the pace.
const WRONG_RATES: f64 = 0.065;

/// With measured delays all layouts are played for this share of the usual steps, and then the best few in full.
const HASTY_LOOK: f64 = 0.25;
const SHORTLIST: usize = 8;
/// Layouts on fewer machines than this are played too quickly for threads to pay.
const PARALLEL_MACHINES: usize = 8;

/// The costs in each phase of the rest of a run.
pub(crate) struct Outlook {
    /// Each with its steps.
    phases: Vec<(f64, Costs)>,
    /// At each population's mean rate, and at its highest.
    mean: Costs,
    peak: Costs,
}

/// The conditions under which lasting plans are compared.
pub(crate) struct RunForecaster<'a> {
    outlook: &'a Outlook,
    phases: Vec<(f64, Forecaster<'a>)>,
    mean: Forecaster<'a>,
    peak: Forecaster<'a>,
    burdens: Burdens,
    is_dear: bool,
    /// Whether a rank need not wait for the state of its new neurons, as when they begin at step 0.
    pub is_loading_free: bool,
    /// Whether the heirs of lost neurons have to keep them for the rest of the run.
    pub is_final: bool,
    /// After a loss, how many pairs of machines may be tied together for the rest of the run.
    most_ties: Option<f64>,
    /// The share of its time that a machine loses in stalls, if that has been fitted to a run.
    stalls: Option<f64>,
    /// How many times the usual number of steps are played through.
    effort: f64,
    /// What the ranks own now, in order.
    held: &'a [Segment],
}

impl Outlook {
    /// All but the rates is as in the `known` costs.
    pub fn new(known: &Costs, phases: Vec<Phase>) -> Self {
        let steps: f64 = phases.iter().map(|phase| phase.steps.max(1.0)).sum();
        let at = |rates_hz| Costs { rates_hz, ..known.clone() };
        let each = |of: &dyn Fn(usize) -> f64| at((0..known.rates_hz.len()).map(of).collect());
        Self {
            mean: each(&|nth| phases.iter().map(|it| it.rates_hz[nth] * it.steps.max(1.0) / steps).sum()),
            peak: each(&|nth| greatest(phases.iter().map(|it| it.rates_hz[nth]))),
            phases: phases.into_iter().map(|it| (it.steps, at(it.rates_hz))).collect(),
        }
    }

    pub fn forecaster<'a>(
        &'a self,
        graph: &'a PopulationGraph<'a>,
        groups: &'a [Group],
        machines: &'a [Machine],
        held: &'a [Segment],
    ) -> RunForecaster<'a> {
        let at = |costs| Forecaster::new(graph, groups, machines, costs);
        let burdens = Burdens::new(graph);
        RunForecaster {
            outlook: self,
            phases: self.phases.iter().map(|(steps, costs)| (*steps, at(costs))).collect(),
            mean: at(&self.mean),
            peak: at(&self.peak),
            is_dear: burdens.are_dear(graph, machines),
            burdens,
            is_loading_free: false,
            is_final: false,
            most_ties: None,
            stalls: None,
            effort: 1.0,
            held,
        }
    }
}

impl RunForecaster<'_> {
    /// The plan with the shortest run. If none is found that fits the `memory`, it is one that does not.
    pub fn best_plan(&self, options: &Options, memory: &dyn Memory) -> Plan {
        match Delays::usual(self.mean.machines).filter(|_| options.placement == Placement::Auto) {
            Some(usual) => self.best_plan_on_least_late(usual, options, memory),
            None => self.best_plan_on_all(options, memory),
        }
    }

    /// The same conditions for other `machines`, whose ranks have `held` some segments.
    fn on<'b>(&'b self, machines: &'b [Machine], held: &'b [Segment]) -> RunForecaster<'b> {
        let Self { is_dear, is_loading_free, stalls, .. } = *self;
        let forecaster = self.outlook.forecaster(self.mean.graph, self.mean.groups, machines, held);
        RunForecaster { is_dear, is_loading_free, stalls, ..forecaster }
    }

    /// Whether the waiting is found by playing steps through. Other plans follow the rates, and learn their waits by trying.
    fn is_played(&self) -> bool {
        self.is_dear || self.is_measured()
    }

    fn is_measured(&self) -> bool {
        self.mean.machines.iter().any(|machine| machine.delays.is_some())
    }

    /// The best plan among those that are made for all of the machines. Some of those leave a few idle.
    fn best_plan_on_all(&self, options: &Options, memory: &dyn Memory) -> Plan {
        let search = |forecaster, placement| {
            Plan::search(
                forecaster,
                self.held,
                Moving::after(usize::MAX),
                &Options { placement, ..*options },
                memory,
            )
        };
        let plain = search(&self.mean, options.placement);
        let mut layouts = vec![plain.layout.clone(), search(&self.peak, options.placement).layout];
        // A machine that makes no step quicker still has less to build and to save for the others.
        if options.placement == Placement::Auto {
            layouts.extend([&self.mean, &self.peak].map(|at| search(at, Placement::Area).layout));
        }
        layouts.extend(self.layered());
        if self.orphans().is_empty() {
            let present = self.layout(self.held.to_vec());
            // Most would take too long to be worth a closer look.
            let most_s = self.stepping_s(&present) / 4.0;
            let is_near = |layout: &Layout| self.taking_up_s(&self.new_in(layout)) < most_s;
            if memory.fits(&Plan::of(&self.mean, present.clone(), options))
                && options.placement == Placement::Auto
            {
                layouts.retain(is_near);
            }
            layouts.insert(0, present);
        }
        let least = |layouts| self.least(layouts, |layout| self.run_s(layout), options, memory);
        let unpromising = self.split_off_unpromising(&mut layouts);
        let best = least(layouts).or_else(|| least(unpromising)).unwrap_or(plain);
        let partitioned = self.partitioned(&best.layout).map(|layout| Plan::of(&self.mean, layout, options));
        partitioned.filter(|plan| memory.fits(plan)).unwrap_or(best)
    }

    /// Plays each of the `layouts` briefly, and takes away all but the best few. That is done only with measured delays, which
    /// take longer to play, and for which layouts are made on several numbers of machines.
    fn split_off_unpromising(&self, layouts: &mut Vec<Layout>) -> Vec<Layout> {
        if self.is_measured() && layouts.len() > SHORTLIST {
            let hasty = RunForecaster { effort: HASTY_LOOK, ..self.on(self.mean.machines, self.held) };
            let mut ranked = self.ranked(std::mem::take(layouts), |layout| hasty.run_s(layout));
            layouts.extend(ranked.by_ref().take(SHORTLIST));
            return ranked.collect();
        }
        Vec::new()
    }

    /// The plan of that one of the `layouts` which fits, is even enough or else the most even, and has the least `score`.
    fn least(
        &self,
        layouts: Vec<Layout>,
        score: impl Fn(&Layout) -> f64 + Sync,
        options: &Options,
        memory: &dyn Memory,
    ) -> Option<Plan> {
        let mut plans = self.ranked(layouts, score).map(|layout| Plan::of(&self.mean, layout, options));
        plans.find(|plan| memory.fits(plan))
    }

    /// The `layouts` that are even enough by their `score`, and then the others by their unevenness.
    fn ranked(
        &self,
        mut layouts: Vec<Layout>,
        score: impl Fn(&Layout) -> f64 + Sync,
    ) -> impl Iterator<Item = Layout> {
        let bound = MOST_UNEVENNESS[usize::from(!self.held.is_empty() || self.is_measured())];
        layouts.dedup();
        let scores = self.map(&layouts, score);
        let mut scored = Vec::from_iter(
            zip(layouts, scores).map(|(it, score)| (self.unevenness(&it).max(bound), score, it)),
        );
        scored.sort_by(|a, b| a.0.total_cmp(&b.0).then(a.1.total_cmp(&b.1)));
        scored.into_iter().map(|(.., layout)| layout)
    }

    /// Applies a function to `each` of some `items`, on all cores if that pays and they are free.
    fn map<T: Sync, R: Send>(&self, items: &[T], each: impl Fn(&T) -> R + Sync) -> Vec<R> {
        // The ranks are idle for as long as some neurons have no owner. At other times the planner must not take their cores.
        let is_parallel =
            !self.orphans().is_empty() && self.is_played() && self.mean.machines.len() >= PARALLEL_MACHINES;
        match is_parallel.then(|| ThreadPoolBuilder::new().build()) {
            Some(Ok(pool)) => pool.install(|| items.par_iter().map(&each).collect()),
            _ => items.iter().map(each).collect(),
        }
    }

    /// The most state that a working machine has for its cores, over the mean. That of light neurons counts as even.
    fn unevenness(&self, layout: &Layout) -> f64 {
        if !self.is_dear {
            return 1.0;
        }
        let states = self.by_machine(&self.burdens_by_rank(&Vec::from_iter(layout.segments())));
        let working = zip(states, self.mean.machines)
            .map(|(it, machine)| (it.state_bytes, f64::from(machine.cores_used())));
        let working = Vec::from_iter(working.filter(|&(bytes, _)| bytes > 0.0));
        let (bytes, power) = working.iter().fold((0.0, 0.0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
        greatest(working.iter().map(|(bytes, power)| bytes / power)) * power / bytes
    }

    pub fn times(&self, layout: &Layout) -> RunTimes {
        let ranks = self.burdens_by_rank(&Vec::from_iter(layout.segments()));
        RunTimes {
            building_s: self.building_s(&ranks),
            stepping_s: self.stepping_s(layout),
            saving_s: transfer_s(&self.by_machine(&ranks), self.mean.costs.latency_s),
        }
    }

    /// All steps.
    pub fn stepping_s(&self, layout: &Layout) -> f64 {
        let is_played = self.is_played() && layout.working_machine_count(self.mean.machines) > 1;
        let ties = is_played.then(|| Ties::new(&self.mean, layout, self.effort));
        let step_s = |phase: &Forecaster, seed| match &ties {
            Some(ties) => ties.step_s(&phase.machines_s(&phase.ranks_s(layout)), self.stalls, seed),
            None => phase.step_s(layout),
        };
        zip(&self.phases, 0..).map(|((steps, phase), seed)| steps * step_s(phase, seed)).sum()
    }

    /// The same with as many stalls as explain a step that was measured under the `present` plan.
    pub fn fitted_to(self, present: &Plan) -> Self {
        let now = present.forecaster(self.mean.graph);
        let (ties, machines_s) =
            (Ties::new(&now, &present.layout, 1.0), now.machines_s(&now.ranks_s(&present.layout)));
        if present.working_machine_count() == 1 {
            return self;
        }
        Self { stalls: Some(ties.stalls_of(&machines_s, now.step_s(&present.layout))), ..self }
    }

    /// From now to the last commit.
    pub fn run_s(&self, layout: &Layout) -> f64 {
        let (times, all) = (self.times(layout), self.burdens_by_rank(&Vec::from_iter(layout.segments())));
        self.taking_up_s(&self.new_in(layout))
            + times.stepping_s * (1.0 + self.risk(layout))
            // Nobody knows yet whether the store or the largest machine will be the limit.
            + times.saving_s
            + sending_s(&self.by_machine(&all))
    }

    /// The share of the steps that surprises are expected to cost, because each pool has to bear its own.
    fn risk(&self, layout: &Layout) -> f64 {
        let pools = self.mean.bins(layout.segments()).len().max(1) as f64;
        let machines = self.mean.machines;
        let lost_machine = match self.is_measured() {
            false => (LOST_MACHINE[0] * pools / machines.len() as f64).min(LOST_MACHINE[1]),
            // A machine that stands by takes a lost one's place. Any other heirs are tied more closely than before.
            true if layout.working_machine_count(machines) < machines.len() => 0.0,
            true => LOST_MACHINE[1],
        };
        WRONG_RATES * pools.ln().sqrt() + lost_machine
    }

    /// How long it takes until the ranks have built these `new` segments and, in a run that has begun, loaded them.
    pub fn taking_up_s(&self, new: &[Segment]) -> f64 {
        let ranks = self.burdens_by_rank(new);
        self.building_s(&ranks)
            + if self.held.is_empty() || self.is_loading_free {
                0.0
            } else {
                moving_s(&self.by_machine(&ranks), self.mean.costs.latency_s)
            }
    }

    fn building_s(&self, ranks: &[Burden]) -> f64 {
        greatest(zip(ranks, &self.mean.hosts).map(|(burden, &host)| {
            let machine = &self.mean.machines[host];
            burden.building_s * self.mean.costs.work_factor * f64::from(machine.ranks) / machine.power()
        }))
    }

    fn burdens_by_rank(&self, segments: &[Segment]) -> Vec<Burden> {
        let mut ranks = vec![Burden::default(); self.mean.hosts.len()];
        for &Segment { group, ref span, rank } in segments {
            let pieces = self.mean.lines[group].pieces(span.clone());
            ranks[rank as usize] = ranks[rank as usize] + pieces.map(|piece| self.burdens.of(piece)).sum();
        }
        ranks
    }

    fn by_machine(&self, ranks: &[Burden]) -> Vec<Burden> {
        let of = |own: &Range<u32>| ranks[own.start as usize..own.end as usize].iter().copied().sum();
        self.mean.ranks.iter().map(of).collect()
    }

    /// What the ranks have in a `layout` and do not hold now.
    pub fn new_in(&self, layout: &Layout) -> Vec<Segment> {
        recovery::without(&Vec::from_iter(layout.segments()), self.held)
    }

    /// The spans that nobody holds, each with its group.
    fn orphans(&self) -> Vec<(usize, Range<u32>)> {
        let unheld = self.mean.lines.iter().enumerate().flat_map(|(group, line)| {
            let gaps = gaps(&line.whole(), of_group(self.held, group).iter());
            gaps.into_iter().map(move |span| (group, span))
        });
        unheld.collect()
    }

    fn layout(&self, segments: Vec<Segment>) -> Layout {
        Layout::new(self.mean.groups.to_vec(), segments)
    }
}

/// What some ascending `segments` leave of a `span`.
pub(crate) fn gaps<'a>(span: &Range<u32>, segments: impl Iterator<Item = &'a Segment>) -> Vec<Range<u32>> {
    let (mut gaps, mut start) = (Vec::new(), span.start);
    for taken in segments.map(|it| it.span.clone()).chain(Some(span.end..span.end)) {
        gaps.extend(Some(start..taken.start.min(span.end)).filter(|gap| !gap.is_empty()));
        start = start.max(taken.end);
    }
    gaps
}
