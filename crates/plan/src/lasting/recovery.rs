//! What a loss costs, and which way of dealing out the lost neurons costs least.
//!
//! Many heirs replay side by side, and so catch up soonest. But each adds a machine to all later waits. So the heirs may hand
//! their neurons on once they have caught up, if the rest of the run repays that move:
//!
//! ```text
//!               the loss      caught up     gathered
//!  survivors  ─────┤ ..............├─────────┤ ...├──────────►
//!  idle 1          ├─ replay ──────┼─────────┤ ───┼──────────►   takes all of the lost share
//!  idle 2 to k     ├─ replay ──────┼─────────┤ ──┘                stand by again
//! ```
//!
//! On a network with late messages that holds only for heirs that leave the machines about as tied as they were. Wherever a
//! forecast was left to weigh further ties, it took them for cheap.
//!
//! See `journal/what-a-loss-costs.md`.

use std::iter::zip;

use super::{MOST_UNEVENNESS, RunForecaster, gaps};
use crate::cost::{Burden, moving_s, sending_s};
use crate::forecast::{Forecaster, greatest};
use crate::placement::{Layout, Segment};
use crate::{Machine, Memory, Options, Plan};

/// A handover stops the run for about so long, beside what it builds and sends.
const HANDOVER_S: f64 = 1.0;
/// Where messages are late enough to be measured, so are the six calls on the store that it makes in a row. It then takes this many
/// times as long.
const SLOW_HANDOVER: f64 = 2.0;
/// An engine that gains or loses neurons indexes all its synapses again, which takes this share of the time to build them.
const REINDEXING: f64 = 0.15;
/// Heirs hand their neurons on only if that promises to save so many times what the move costs.
const REPAYMENT: f64 = 1.5;

/// Two machines are tied if a chain of shared groups joins them, so that they wait for each other every few steps. After a loss there
/// may be this many times as many such pairs as before...
const MOST_TIES: f64 = 1.2;
/// ...and these, which let three heirs share a lost machine's neurons where none were tied.
const FURTHER_TIES: f64 = 3.0;
/// With more, the steps are taken to last this many times as long as their forecast. So only the last few are taken that way.
const TIED_SLOWDOWN: f64 = 3.0;

/// No move can pay that saves less.
pub(crate) const LEAST_SAVING_S: f64 = REPAYMENT * HANDOVER_S;

/// One way of dealing out the lost neurons.
struct Dealing {
    layout: Layout,
    /// It is the same for all that are even enough.
    unevenness: f64,
    is_too_tied: bool,
    /// From the step at which the survivors stand to the last commit.
    rest_s: f64,
}

/// How long these `machines` stand still to agree on a move, however little it carries.
pub fn least_handover_s(machines: &[Machine]) -> f64 {
    HANDOVER_S * if machines.iter().any(|it| it.delays.is_some()) { SLOW_HANDOVER } else { 1.0 }
}

impl RunForecaster<'_> {
    /// The plan of that one of the `layouts` which fits and gives the shortest run, if the lost neurons have to catch up by so
    /// many `steps_behind`.
    pub(super) fn quickest_recovery(
        &self,
        layouts: Vec<Layout>,
        steps_behind: f64,
        options: &Options,
        memory: &dyn Memory,
    ) -> Option<Plan> {
        let dealings = self.judged(layouts);
        let (best, _) = self.least_fitting(&dealings, |it| it.rest_s, options, memory)?;
        let run_s = |it: &Dealing| {
            let new = self.new_in(&it.layout);
            let gathered_s = || REPAYMENT * self.handover_s(&it.layout, &best.layout) + best.rest_s;
            let rest_s =
                if self.is_final || it.is_too_tied { it.rest_s } else { it.rest_s.min(gathered_s()) };
            self.taking_up_s(&new) + self.catching_up_s(&new, steps_behind) + rest_s
        };
        self.least_fitting(&dealings, run_s, options, memory).map(|(_, plan)| plan)
    }

    /// The best of the `layouts` to go on with, if that repays a move from the `present` one.
    pub fn worth_a_move(
        &self,
        present: &Layout,
        layouts: Vec<Layout>,
        options: &Options,
        memory: &dyn Memory,
    ) -> Option<Plan> {
        let run_s = |it: &Dealing| REPAYMENT * self.handover_s(present, &it.layout) + it.rest_s;
        let dealings = self.judged(layouts);
        let (best, plan) = self.least_fitting(&dealings, run_s, options, memory)?;
        (run_s(best) < self.rest_s(present)).then_some(plan)
    }

    /// How long heirs take for so many `steps` of the segments that they have `inherited`. Those that hold other neurons then
    /// move these into the engine that has waited.
    pub(super) fn catching_up_s(&self, inherited: &[Segment], steps: f64) -> f64 {
        let step_s =
            greatest(self.mean.machines_s(&self.mean.segments_s(inherited.iter().cloned())).into_iter());
        let joining =
            zip(self.burdens_by_rank(inherited), self.burdens_by_rank(self.held)).map(|(new, held)| {
                let joins = new.state_bytes > 0.0 && held.state_bytes > 0.0;
                Burden {
                    building_s: if joins { REINDEXING * (new.building_s + held.building_s) } else { 0.0 },
                    ..new
                }
            });
        steps * step_s + self.building_s(&Vec::from_iter(joining))
    }

    /// How long the run stands still while it changes `from` one layout `to` another.
    pub fn handover_s(&self, from: &Layout, to: &Layout) -> f64 {
        let [from, to] = [from, to].map(|it| Vec::from_iter(it.segments()));
        let [coming, leaving, all] =
            [&without(&to, &from), &without(&from, &to), &to].map(|it| self.burdens_by_rank(it));
        let building = zip(zip(&coming, &leaving), all).map(|((coming, leaving), all)| {
            let changes = coming.state_bytes + leaving.state_bytes > 0.0;
            let staying_s = if changes { all.building_s - coming.building_s } else { 0.0 };
            Burden { building_s: coming.building_s + REINDEXING * staying_s, ..all }
        });
        let travelling_s = sending_s(&self.by_machine(&coming))
            .max(moving_s(&self.by_machine(&leaving), self.mean.costs.latency_s));
        least_handover_s(self.mean.machines) + travelling_s + self.building_s(&Vec::from_iter(building))
    }

    fn rest_s(&self, layout: &Layout) -> f64 {
        let tied_s =
            if self.is_too_tied(layout) { (TIED_SLOWDOWN - 1.0) * self.stepping_s(layout) } else { 0.0 };
        self.run_s(layout) - self.taking_up_s(&self.new_in(layout)) + tied_s
    }

    /// The same conditions after a loss, before which the machines of an `earlier` forecaster had this `layout`.
    pub fn after(self, earlier: &Forecaster, layout: &Layout) -> Self {
        let most_ties = MOST_TIES * ties(earlier, layout) + FURTHER_TIES;
        Self { most_ties: self.is_measured().then_some(most_ties), ..self }
    }

    pub fn is_too_tied(&self, layout: &Layout) -> bool {
        self.most_ties.is_some_and(|most| ties(&self.mean, layout) > most)
    }

    fn judged(&self, layouts: Vec<Layout>) -> Vec<Dealing> {
        // An heir with a sliver must not make the survivors' shares look large, so only what they hold sets the measure.
        let per_core = |segments: &[Segment]| {
            let machines = zip(self.by_machine(&self.burdens_by_rank(segments)), self.mean.machines);
            let bytes = machines.map(|(it, machine)| it.state_bytes / f64::from(machine.cores_used()));
            Vec::from_iter(bytes.filter(|&bytes| self.is_dear && bytes > 0.0))
        };
        let held = per_core(self.held);
        let usual = (!held.is_empty()).then(|| held.iter().sum::<f64>() / held.len() as f64);
        let firsts = layouts.iter().enumerate().filter(|&(nth, layout)| !layouts[..nth].contains(layout));
        self.map(&Vec::from_iter(firsts), |&(_, layout)| {
            let most = greatest(per_core(&Vec::from_iter(layout.segments())).into_iter());
            let unevenness = usual.map_or(0.0, |usual| most / usual).max(MOST_UNEVENNESS[1]);
            Dealing {
                unevenness,
                is_too_tied: self.is_too_tied(layout),
                rest_s: self.rest_s(layout),
                layout: layout.clone(),
            }
        })
    }

    /// That one of the `dealings` which fits, is even enough or else the most even, and has the least `score`.
    fn least_fitting<'d>(
        &self,
        dealings: &'d [Dealing],
        score: impl Fn(&Dealing) -> f64,
        options: &Options,
        memory: &dyn Memory,
    ) -> Option<(&'d Dealing, Plan)> {
        let mut scored = Vec::from_iter(dealings.iter().map(|it| (it, score(it))));
        scored.sort_by(|a, b| a.0.unevenness.total_cmp(&b.0.unevenness).then(a.1.total_cmp(&b.1)));
        let mut plans =
            scored.into_iter().map(|(it, _)| (it, Plan::of(&self.mean, it.layout.clone(), options)));
        plans.find(|(_, plan)| memory.fits(plan))
    }
}

/// How many pairs of machines a `layout` ties together.
fn ties(forecaster: &Forecaster, layout: &Layout) -> f64 {
    let widths = forecaster.bins(layout.segments()).into_iter().map(|bin| bin.machines.len());
    widths.map(|width| width * width.saturating_sub(1) / 2).sum::<usize>() as f64
}

/// What the ranks have of some `segments`, and not among the `others`, which are in order.
pub(super) fn without(segments: &[Segment], others: &[Segment]) -> Vec<Segment> {
    let rest = segments.iter().flat_map(|segment| {
        let first =
            others.partition_point(|it| (it.group, it.span.end) <= (segment.group, segment.span.start));
        let overlapping = others[first..]
            .iter()
            .take_while(|it| it.group == segment.group && it.span.start < segment.span.end);
        let own = overlapping.filter(|it| it.rank == segment.rank);
        gaps(&segment.span, own).into_iter().map(move |span| Segment { span, ..*segment })
    });
    rest.collect()
}
