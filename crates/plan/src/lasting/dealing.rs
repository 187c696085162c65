//! Deals the neurons of lost machines out to the others, and moves nothing else.

use std::collections::{BTreeSet, VecDeque};
use std::iter::zip;
use std::ops::Range;

use super::RunForecaster;
use crate::forecast::{Forecaster, greatest};
use crate::placement::{Layout, Segment};
use crate::{Delays, Machine, Memory, Options, Placement, Plan};

/// A machine that stands by counts as late if it is this many times as late as the median one that works...
const LATE: f64 = 1.3;
/// ...and this many times as late as any of those. That is not asked where neurons are dear to move, since a bad heir then stays.
const LATEST: f64 = 1.2;

/// Up to this number, heirs are also chosen for their few ties, and also get even shares.
const FEW_HEIRS: usize = 6;

impl RunForecaster<'_> {
    /// The quickest such plan that fits, if the lost neurons have to catch up by so many `steps_behind`.
    pub fn plan_after_loss(&self, steps_behind: f64, options: &Options, memory: &dyn Memory) -> Option<Plan> {
        let trusted = self.trusted();
        let is_trusted = |machine: usize| trusted[machine];
        let spares_some = options.placement == Placement::Auto && trusted.contains(&false);
        let among =
            |is_heir: &dyn Fn(usize) -> bool| self.dealt_among(is_heir, steps_behind, options, memory);
        let quickest = spares_some.then(|| among(&is_trusted)).flatten().or_else(|| among(&|_| true));
        quickest.or_else(|| self.dealt_among_largest(steps_behind, options, memory))
    }

    /// For each machine, whether it may inherit although the others have the memory. It may not if it is on probation, or stands by
    /// and is late. Such a machine is the last to catch up, and then holds up every round.
    pub fn trusted(&self) -> Vec<bool> {
        let (lateness_s, mut works) = (self.lateness_s(), vec![false; self.mean.machines.len()]);
        self.held.iter().for_each(|it| works[self.mean.hosts[it.rank as usize]] = true);
        let mut working_s = Vec::from_iter(zip(&lateness_s, &works).filter(|it| *it.1).map(|it| *it.0));
        working_s.sort_by(f64::total_cmp);
        let usual_s = working_s.get(working_s.len() / 2).map_or(f64::INFINITY, |median_s| LATE * median_s);
        let latest_s = working_s.last().filter(|_| !self.is_dear).map_or(0.0, |latest_s| LATEST * latest_s);
        let most_s = usual_s.max(latest_s);
        let machines = zip(self.mean.machines, zip(lateness_s, works));
        machines.map(|(it, (late_s, works))| !it.is_on_probation() && (works || late_s <= most_s)).collect()
    }

    /// How late each machine's messages are, by what was measured before the run and what has been learnt of its link.
    fn lateness_s(&self) -> Vec<f64> {
        let (machines, usual) = (self.mean.machines, Delays::usual(self.mean.machines));
        let measured_s =
            |it: &Machine| it.delays.or(usual).map_or(self.mean.costs.latency_s, |it| it.lateness_s());
        machines.iter().map(|it| measured_s(it) + it.extra_latency_s).collect()
    }

    /// Heirs are chosen by their load, so a small machine can spoil every choice. This tries the half of the machines with
    /// the most memory, then the quarter, and so on.
    fn dealt_among_largest(&self, steps_behind: f64, options: &Options, memory: &dyn Memory) -> Option<Plan> {
        let machines = self.mean.machines;
        let mut sizes = Vec::from_iter(machines.iter().map(|it| it.memory_bytes));
        sizes.sort_unstable();
        let bounds =
            (1..=sizes.len().checked_ilog2()?).map(|halvings| sizes[sizes.len() - (sizes.len() >> halvings)]);
        BTreeSet::from_iter(bounds.filter(|&bound| bound > sizes[0])).into_iter().find_map(|bound| {
            self.dealt_among(&|it| machines[it].memory_bytes >= bound, steps_behind, options, memory)
        })
    }

    /// The same for heirs that are among the machines for which it `is_heir`.
    pub fn dealt_among(
        &self,
        is_heir: &dyn Fn(usize) -> bool,
        steps_behind: f64,
        options: &Options,
        memory: &dyn Memory,
    ) -> Option<Plan> {
        self.quickest_recovery(self.dealings(is_heir, options), steps_behind, options, memory)
    }

    /// The layouts that are worth a forecast, for heirs that are among the machines for which it `is_heir`.
    pub fn dealings(&self, is_heir: &dyn Fn(usize) -> bool, options: &Options) -> Vec<Layout> {
        let (mean, orphans) = (&self.mean, self.orphans());
        let loads_s = self.loads_s();
        let is_quick = |&machine: &usize| is_heir(machine);
        let mut least_loaded = Vec::from_iter((0..mean.machines.len()).filter(is_quick));
        let lateness_s = self.lateness_s();
        least_loaded.sort_by(|&a, &b| {
            let by_power = mean.power(b).total_cmp(&mean.power(a));
            loads_s[a].total_cmp(&loads_s[b]).then(by_power).then(lateness_s[a].total_cmp(&lateness_s[b]))
        });
        let idle = least_loaded.iter().take_while(|&&machine| loads_s[machine] == 0.0).count();
        let counts = (0..=least_loaded.len().max(1).ilog2())
            .flat_map(|bits| [1 << bits, 3 << bits])
            .filter(|&count| count < least_loaded.len())
            .chain([idle, least_loaded.len()]);
        let mut choices = BTreeSet::from_iter(counts.map(|count| least_loaded[..count].to_vec()));
        // Those that have the rest of the same groups are in lock step with them already.
        let kin = self.held.iter().filter(|it| orphans.iter().any(|&(group, _)| group == it.group));
        let kin = BTreeSet::from_iter(kin.map(|it| mean.hosts[it.rank as usize]).filter(is_quick));
        let with_kin = |count| Vec::from_iter(&kin | &least_loaded.iter().copied().take(count).collect());
        choices.extend([0, 1, 2, 4].map(with_kin));
        // A machine that shares its groups with few others ties few to the lost neurons' kin.
        let mut widths = vec![0; loads_s.len()];
        for bin in mean.bins(self.held.iter().cloned()) {
            bin.machines.iter().for_each(|&machine| widths[machine] = bin.machines.len());
        }
        let mut least_tied = least_loaded.clone();
        least_tied.sort_by_key(|&machine| widths[machine]);
        choices.extend((1..=least_tied.len().min(FEW_HEIRS)).map(|count| least_tied[..count].to_vec()));
        // All who work share the lost neurons with no further machine to wait for, or with few.
        if idle > 0 {
            let with_workers =
                |count: usize| [&least_loaded[..count.min(idle)], &least_loaded[idle..]].concat();
            choices.extend([0, 1, 4].map(with_workers));
        }
        // A user who chooses the placement wants every machine to work.
        let employs_all = |heirs: &Vec<usize>| least_loaded[..idle].iter().all(|it| heirs.contains(it));
        choices.retain(|heirs| {
            !heirs.is_empty() && (options.placement == Placement::Auto || employs_all(heirs))
        });

        let layerings = self.layerings();
        let (no_loads_s, mut layouts) = (vec![0.0; loads_s.len()], Vec::new());
        for heirs in &choices {
            let mut dealings =
                Vec::from_iter(layerings.iter().map(|layers| self.deal_in_layers(layers, heirs, &loads_s)));
            // Even shares catch up soonest, though they leave the machines that work already with the most to do.
            let has_idle = heirs.iter().any(|&it| loads_s[it] == 0.0);
            if (has_idle || heirs.len() <= FEW_HEIRS) && heirs.iter().any(|&it| loads_s[it] > 0.0) {
                dealings.push(self.deal(orphans.iter().cloned().collect(), heirs, &no_loads_s));
            }
            if (2..=orphans.len()).contains(&heirs.len()) {
                // By their loads, a machine that stands by would get all of the spans, and replay them by itself.
                dealings.extend([&loads_s, &no_loads_s].map(|loads_s| self.deal_uncut(heirs, loads_s)));
            }
            layouts.extend(dealings.into_iter().map(|dealt| self.layout([self.held, &dealt].concat())));
        }
        layouts
    }

    /// Gives the `heirs` a part of each of the `layers` of groups.
    fn deal_in_layers(&self, layers: &[Vec<usize>], heirs: &[usize], loads_s: &[f64]) -> Vec<Segment> {
        let orphans = self.orphans();
        let spans = |groups: &Vec<usize>| {
            orphans.iter().filter(|(group, _)| groups.contains(group)).cloned().collect()
        };
        layers.iter().flat_map(|groups| self.deal(spans(groups), heirs, loads_s)).collect()
    }

    /// Gives each lost span to one of the `heirs` as a whole, so that the short delays inside it tie no further machines
    /// together. The largest goes first, to the heir that then has the least to do.
    fn deal_uncut(&self, heirs: &[usize], loads_s: &[f64]) -> Vec<Segment> {
        let mean = &self.mean;
        let mut spans = Vec::from_iter(self.orphans().into_iter().map(|it| (mean.work_s(it.0, &it.1), it)));
        spans.sort_by(|a, b| b.0.total_cmp(&a.0));
        let mut shares = Vec::from_iter(heirs.iter().map(|&heir| (heir, loads_s[heir], VecDeque::new())));
        for (work_s, span) in spans {
            let after_s = |&(heir, load_s, _): &(usize, f64, _)| load_s + work_s / mean.power(heir);
            if let Some(share) = shares.iter_mut().min_by(|a, b| after_s(a).total_cmp(&after_s(b))) {
                share.1 = after_s(share);
                share.2.push_back(span);
            }
        }
        shares.into_iter().flat_map(|(heir, _, spans)| self.deal(spans, &[heir], loads_s)).collect()
    }

    /// How long each machine computes what it holds, in the phase in which it comes nearest to the busiest. The times are
    /// scaled to those of the mean phase.
    fn loads_s(&self) -> Vec<f64> {
        let of = |phase: &Forecaster| phase.machines_s(&phase.segments_s(self.held.iter().cloned()));
        let (mut loads_s, scale_s) =
            (vec![0.0; self.mean.machines.len()], greatest(of(&self.mean).into_iter()));
        for times_s in self.phases.iter().map(|(_, phase)| of(phase)) {
            let busiest_s = greatest(times_s.iter().copied());
            zip(&mut loads_s, times_s)
                .for_each(|(load_s, time_s)| *load_s = (scale_s * time_s / busiest_s).max(*load_s));
        }
        loads_s
    }

    /// Gives each rank of the `heirs` a stretch of the `spans`, in proportion to the work that it has room for.
    fn deal(
        &self,
        mut spans: VecDeque<(usize, Range<u32>)>,
        heirs: &[usize],
        loads_s: &[f64],
    ) -> Vec<Segment> {
        let mean = &self.mean;
        let ranks = Vec::from_iter(heirs.iter().flat_map(|&heir| mean.ranks[heir].clone()));
        let orphans_s: f64 = self.orphans().iter().map(|(group, span)| mean.work_s(*group, span)).sum();
        let sum =
            |of: &dyn Fn(usize) -> f64| heirs.iter().map(|&heir| of(heir) * mean.power(heir)).sum::<f64>();
        let level_s = (orphans_s + sum(&|heir| loads_s[heir])) / sum(&|_| 1.0);
        let power = |&rank: &u32| {
            let host = mean.hosts[rank as usize];
            (level_s - loads_s[host]).max(0.1 * level_s) * mean.power(host) / mean.ranks[host].len() as f64
        };
        let (mut power_left, mut segments) = (ranks.iter().map(power).sum::<f64>(), Vec::new());
        for (ranks_left, &rank) in zip((0..ranks.len()).rev(), &ranks) {
            let left_s: f64 = spans.iter().map(|(group, span)| mean.work_s(*group, span)).sum();
            let mut room_s = if ranks_left == 0 { f64::INFINITY } else { left_s * power(&rank) / power_left };
            power_left -= power(&rank);
            while let Some((group, span)) = spans.pop_front() {
                // Each rank pays for looking up the spikes, which is no part of its share.
                let fixed_s = mean.work_s(group, &(span.start..span.start + 1));
                let end = mean.end_within(group, &span, room_s + fixed_s);
                segments.extend((end > span.start).then_some(Segment { group, span: span.start..end, rank }));
                room_s -= mean.work_s(group, &span);
                if end < span.end {
                    spans.push_front((group, end..span.end));
                    break;
                }
            }
        }
        segments
    }
}
