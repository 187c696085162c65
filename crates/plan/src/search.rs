//! Tries layouts and schemes, and keeps the pair with the best forecast.

use crate::forecast::Forecaster;
use crate::placement::Layout;
use crate::placement::cutting::{Bin, Cutter};
use crate::placement::grouping::{self, Grouping};
use crate::placement::packing::{Packer, Unit};
use crate::routes::Scheme;
use crate::{ExchangeMode, Options, Pattern, Placement};

/// On more ranks than this, direct exchange could give one too many peers.
const MOST_DIRECT_RANKS: usize = 40;
/// With more ranks x populations than this, interleaving leaves only crumbs.
const MOST_INTERLEAVED_PIECES: usize = 1 << 16;
/// On a quick network one more machine can do little harm, so leaving any idle has to win by this factor.
const IDLE_MACHINE_HANDICAP: f64 = 1.25;
/// Among plans with the same bottleneck, the one whose other ranks have more time to spare catches up sooner after
/// a burst. Their mean work counts this much.
const LOAD_HANDICAP: f64 = 0.15;
/// Among plans that wait for the same thing, the one with fewer messages is better. Their mean time counts this much.
const MESSAGE_HANDICAP: f64 = 0.05;
/// A machine's first rank carries its traffic with other machines. On a slow network, this share of it is left for neurons.
const HEAD_SHARE: f64 = 0.75;
/// A machine below this speed may hold the others up more than it helps them.
const DOUBTFUL_SPEED: f64 = 0.75;
/// A machine that shares its cores is given only this share of what it could do. Its ranks lose their cores for
/// milliseconds at a time, and hold up all the others unless they can catch up at once.
const CONTENDED_LOAD: f64 = 0.6;

pub(crate) struct Search<'a> {
    pub forecaster: &'a Forecaster<'a>,
    pub options: &'a Options,
}

impl Search<'_> {
    /// A layout that leaves machines idle must be one that `fits` the memory of the others. If it does not, only
    /// layouts on more machines are looked at. On all of them there is nothing left to try, so `fits` is not asked.
    pub fn best(&self, fits: impl Fn(&Layout, Scheme) -> bool) -> (Layout, Scheme) {
        let (schemes, machines) = (self.schemes(), self.forecaster.machines);
        let scored = self.layouts().into_iter().map(|layout| (self.best_scheme(&layout, &schemes), layout));
        let mut scored: Vec<_> = scored.collect();
        scored.sort_by(|((a, _), _), ((b, _), _)| a.total_cmp(b));

        let most = scored.iter().map(|(_, layout)| layout.working_machine_count(machines)).max();
        let mut too_few = None;
        for ((_, scheme), layout) in scored {
            let working = Some(layout.working_machine_count(machines));
            if working == most || working > too_few && fits(&layout, scheme) {
                return (layout, scheme);
            }
            too_few = too_few.max(working);
        }
        unreachable!("one of the layouts has the most machines")
    }

    /// The best of `schemes` for this layout, after its score.
    fn best_scheme(&self, layout: &Layout, schemes: &[Scheme]) -> (f64, Scheme) {
        let Forecaster { costs, hosts, workload, machines, .. } = self.forecaster;
        let idles = layout.working_machines(machines).contains(&false);
        let handicap = if idles && !costs.has_slow_network() { IDLE_MACHINE_HANDICAP } else { 1.0 };
        let scored = schemes.iter().map(|&scheme| {
            let forecast = self.forecaster.forecast(layout, scheme, workload);
            let messages_s = forecast.messages * costs.message_s / hosts.len() as f64;
            (
                handicap
                    * (forecast.time_s
                        + LOAD_HANDICAP * forecast.mean_computing_s
                        + MESSAGE_HANDICAP * messages_s),
                scheme,
            )
        });
        scored.min_by(|a, b| a.0.total_cmp(&b.0)).expect("the options always allow a scheme")
    }

    fn schemes(&self) -> Vec<Scheme> {
        let Options { exchange, pattern, .. } = *self.options;
        let has_few_ranks = self.forecaster.hosts.len() <= MOST_DIRECT_RANKS;
        let may_be_direct = exchange == ExchangeMode::Direct
            || exchange == ExchangeMode::Auto && pattern == Pattern::Auto && has_few_ranks;
        // Among ranks that share memory and have a core each, a message costs less than forwarding one does.
        let needs_no_tree =
            may_be_direct && matches!(self.forecaster.machines, [only] if only.turns() == 1.0);
        let trees = [Pattern::Mesh, Pattern::Hub].into_iter();
        let trees =
            trees.filter(|&it| exchange.allows(ExchangeMode::Group) && pattern.allows(it) && !needs_no_tree);
        let patterns = may_be_direct.then_some(None).into_iter().chain(trees.map(Some));
        patterns.flat_map(|pattern| [false, true].map(|overlap| Scheme { pattern, overlap })).collect()
    }

    fn layouts(&self) -> Vec<Layout> {
        let Forecaster { wiring, machines, hosts, .. } = self.forecaster;
        if wiring.populations() == 0 {
            return vec![Layout { groups: Vec::new(), cuts: vec![0; hosts.len() + 1], interleaved: false }];
        }
        let groupings = grouping::candidates(wiring);
        let mut best_first: Vec<usize> = (0..machines.len()).collect();
        best_first.sort_by(|&a, &b| {
            let (a, b) = (&machines[a], &machines[b]);
            a.extra_latency_s.total_cmp(&b.extra_latency_s).then(b.power().total_cmp(&a.power()))
        });

        let mut layouts: Vec<Layout> = Vec::new();
        for count in self.machine_counts() {
            let mut loads = vec![0.0; machines.len()];
            for &machine in &best_first[..count] {
                loads[machine] = if machines[machine].is_contended { CONTENDED_LOAD } else { 1.0 };
            }
            for layout in self.layouts_on(&loads, &groupings) {
                let is_allowed = self.options.placement == Placement::Auto
                    || !layout.working_machines(machines).contains(&false);
                // The first is plain balance, which leaves a machine idle only if there are too few neurons.
                if layouts.is_empty() || is_allowed && !layouts.contains(&layout) {
                    layouts.push(layout);
                }
            }
        }
        layouts
    }

    /// How many machines to try: all, all but the doubtful ones, and then 1, 2, 3, 4, 6, 8, 12 and so on. That series
    /// does not depend on how many there are, so more machines never give a worse plan from it.
    fn machine_counts(&self) -> Vec<usize> {
        let machines = self.forecaster.machines;
        let mut counts = vec![machines.len()];
        if self.options.placement == Placement::Auto {
            let well_linked = || machines.iter().filter(|machine| machine.extra_latency_s == 0.0);
            counts.push(well_linked().count());
            counts.push(well_linked().filter(|machine| machine.speed >= DOUBTFUL_SPEED).count());
            counts.extend((0..=machines.len().ilog2()).flat_map(|bits| [1 << bits, 3 << bits]));
        }
        counts.retain(|count| (1..=machines.len()).contains(count));
        counts.sort_unstable_by(|a, b| b.cmp(a));
        counts.dedup();
        counts
    }

    /// `loads` gives, for each machine, the share of its power that neurons may take.
    fn layouts_on(&self, loads: &[f64], groupings: &[Grouping]) -> Vec<Layout> {
        let Forecaster { wiring, machines, hosts, workload, costs } = self.forecaster;
        let Options { placement, exchange, .. } = *self.options;
        let working_machines = loads.iter().filter(|&&load| load > 0.0).count();
        let heads_are_busy = working_machines > 1 && costs.has_slow_network();
        let power = |(rank, &host): (usize, &usize)| {
            let is_head = machines[host].ranks > 1 && (rank == 0 || hosts[rank - 1] != host);
            loads[host]
                * machines[host].rank_power()
                * if is_head && heads_are_busy { HEAD_SHARE } else { 1.0 }
        };
        let powers: Vec<f64> = hosts.iter().enumerate().map(power).collect();
        let cutter = Cutter { wiring, workload, powers: &powers };
        if !placement.allows(Placement::Area) {
            return vec![cutter.interleaved()];
        }

        let whole_ranks: Vec<Unit> = hosts
            .iter()
            .zip(&powers)
            .map(|(&host, &power)| Unit { ranks: 1, threads: machines[host].threads, power })
            .collect();
        let whole_machines = machines.iter().enumerate();
        let whole_machines: Vec<Unit> = whole_machines
            .map(|(host, it)| Unit {
                ranks: it.ranks as usize,
                threads: it.ranks * it.threads,
                power: loads[host] * it.power(),
            })
            .collect();
        let working_ranks = powers.iter().filter(|&&power| power > 0.0).count();

        let mut layouts = Vec::new();
        for grouping in groupings {
            layouts.push(cutter.cut(vec![Bin { groups: grouping.clone(), ranks: hosts.len() }]));
            // Ranks that take turns on the cores need not be even. A busy group then costs less on fewer of them,
            // since each has to look up all its spikes.
            if machines.iter().any(|machine| machine.turns() > 1.0) {
                layouts.push(cutter.by_neurons(grouping.clone()));
            }
            let pack = |units| Packer::new(wiring, workload, grouping, units, costs);
            if grouping.len() > 1 && working_machines > 1 {
                let packings = pack(&whole_machines).packings(placement == Placement::Area);
                layouts.extend(packings.into_iter().map(|bins| cutter.cut(bins)));
            }
            if grouping.len() >= working_ranks && working_ranks > working_machines {
                layouts.push(cutter.cut(pack(&whole_ranks).without_splitting()));
            }
        }
        if placement == Placement::Auto
            && working_ranks > 1
            && exchange != ExchangeMode::Direct
            && hosts.len() * wiring.populations() <= MOST_INTERLEAVED_PIECES
        {
            layouts.push(cutter.interleaved());
        }
        layouts
    }
}
