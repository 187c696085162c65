//! Finds a quick layout that is close to the present one.

mod bisection;
mod crowding;
mod cutting;
mod filling;
mod packing;
mod rooms;

use std::collections::BTreeSet;

pub(crate) use self::bisection::shortest;
use self::crowding::Crowding;
pub(crate) use self::cutting::Cutter;
use self::filling::Filler;
use self::packing::Packer;
use crate::Placement;
use crate::forecast::{Bin, Forecaster, greatest};
use crate::placement::{Layout, Segment, overlaps};

/// A machine that works already, or a packing that may move fewer neurons, is looked at unless it is worse by this factor.
const HEAD_START: f64 = 1.35;
/// Scores within the price of this share of the neurons are equal, as far as a forecast can tell. Then the layout that moves
/// the fewest wins.
const TIE: f64 = 0.045;
/// Near its best a packing gains little from each further move, so one with a step this many times as long is tried too.
const LOOSER: f64 = 1.117;
/// Of two layouts with the same bottleneck, the one whose other machines have more time to spare catches up sooner after
/// a burst. So their mean time counts this much.
const PRICE_OF_LOAD: f64 = 0.1;
/// It counts more in a run's first plan, since any of its machines may turn out to be slow.
const FIRST_PRICE_OF_LOAD: f64 = 0.5;
/// The ranks of a machine need not be even if they take less than this share of the slowest machine's time.
const UNHURRIED: f64 = 0.97;
/// How many ways of packing are cut into ranks for a closer look.
const SHORTLIST: usize = 4;

/// How reluctant a search is to move neurons.
#[derive(Clone, Copy)]
pub(crate) struct Moving {
    /// A layout that moves all neurons must be quicker by this share than one that moves none, and others in proportion.
    price: f64,
    /// This share of the neurons may move for nothing.
    free_share: f64,
}

impl Moving {
    /// For conditions that so many `windows` have measured. A change is first met with few moves, and what else would pay
    /// follows once it has lasted.
    pub fn after(windows: usize) -> Self {
        Self { price: (5.0 / windows as f64).clamp(0.25, 1.15), free_share: 0.0 }
    }

    /// For new members, of whose power the newcomers have this `share`.
    pub fn for_newcomers(share: f64) -> Self {
        Self { free_share: 1.25 * share, ..Self::after(0) }
    }

    fn counted(self, moving_share: f64) -> f64 {
        (moving_share - self.free_share).max(0.0)
    }
}

pub(crate) struct Search<'a> {
    pub forecaster: &'a Forecaster<'a>,
    pub placement: Placement,
    /// What the ranks own now, in order. The neurons of a lost machine are in no segment.
    pub held: &'a [Segment],
    pub moving: Moving,
    /// The machines that are to get no neurons, ascending.
    pub left_out: &'a [usize],
}

impl Search<'_> {
    /// The quickest layout that `fits` the memory, or else, as an error, one on all machines that does not.
    /// While a layout leaves machines idle and does not fit, only layouts on more machines are looked at.
    pub fn by_speed(&self, fits: &dyn Fn(&Layout) -> bool) -> Result<Layout, Layout> {
        let Forecaster { machines, groups, .. } = self.forecaster;
        if groups.is_empty() {
            return Ok(Layout::new(Vec::new(), Vec::new()));
        }
        let usable = machines.len() - self.left_out.len();
        let mut least_machines = if self.placement == Placement::Auto { 1 } else { usable };
        loop {
            let (layout, machines_in_bins) = self.best_on(least_machines);
            // With one machine there is nothing else to try.
            if machines.len() == 1 || fits(&layout) {
                return Ok(layout);
            } else if machines_in_bins == usable {
                return Err(layout);
            }
            least_machines = machines_in_bins + 1;
        }
    }

    /// A layout that `fits` where none by speed does: no machine gets more than it `holds`. If it is quicker to do
    /// without the `overfull` machines of the layout by speed, they get nothing.
    pub fn by_memory(
        &self,
        overfull: &[usize],
        fits: &dyn Fn(&Layout) -> bool,
        holds: &dyn Fn(Layout, usize) -> bool,
    ) -> Option<Layout> {
        let filler = Filler::new(self.forecaster, holds);
        let filling = |employs_all| filler.quickest(employs_all).filter(fits);
        let layout = filling(true).or_else(|| filling(false))?;
        let may_leave_out = self.placement == Placement::Auto && !overfull.is_empty();
        let without = may_leave_out.then(|| Search { left_out: overfull, ..*self }.by_speed(fits).ok());
        let layouts = without.flatten().into_iter().chain([layout]);
        layouts.min_by(|a, b| self.score_of(a).total_cmp(&self.score_of(b)))
    }

    fn best_on(&self, least_machines: usize) -> (Layout, usize) {
        let forecaster = self.forecaster;
        let present = self.holds_all().then(|| Layout::new(forecaster.groups.to_vec(), self.held.to_vec()));
        let is_allowed = self.held.iter().all(|it| self.may_work(forecaster.hosts[it.rank as usize]));
        let present = present
            .filter(|_| is_allowed)
            .map(|layout| (layout.working_machine_count(forecaster.machines), layout));
        let packer = || Packer::new(forecaster, self.held);
        let others = self.shortlist(&packer(), least_machines).into_iter().flat_map(|bins| {
            let machines = machine_count(&bins);
            self.layouts(&bins).into_iter().map(move |layout| (machines, layout))
        });
        let crowded = Crowding::least_overhead_s(forecaster).into_iter().flat_map(|overhead_s| {
            self.shortlist(&packer().with_surplus_at(overhead_s), least_machines).into_iter().map(|bins| {
                let segments = Crowding::new(forecaster, self.held).segments(&bins);
                (machine_count(&bins), Layout::new(forecaster.groups.to_vec(), segments))
            })
        });
        let present = present.filter(|&(machines, _)| machines >= least_machines);
        let layouts = present.into_iter().chain(others).chain(crowded);
        let scored = layouts.map(|(machines, layout)| (self.score_of(&layout), layout, machines));
        let scored = Vec::from_iter(scored);
        let best = scored.iter().map(|it| it.0).fold(f64::INFINITY, f64::min);
        let neurons = f64::from(forecaster.graph.network.neuron_count());
        let tied = scored.into_iter().filter(|it| it.0 <= (1.0 + TIE * self.moving.price) * best);
        let (_, (_, layout, machines)) = tied
            .map(|it| (self.moving.counted(1.0 - self.staying(&it.1) as f64 / neurons), it))
            .min_by(|a, b| a.0.total_cmp(&b.0).then(a.1.0.total_cmp(&b.1.0)))
            .expect("all machines can share one bin");
        (layout, machines)
    }

    /// The best ways of packing, if the machines of each bin were perfectly even.
    fn shortlist(&self, packer: &Packer, least_machines: usize) -> Vec<Vec<Bin>> {
        let forecaster = self.forecaster;
        let score = |bins: &[Bin]| {
            let mut machines_s = vec![0.0; forecaster.machines.len()];
            for bin in bins {
                let computing_s = packer.computing_s(bin);
                bin.machines.iter().for_each(|&machine| machines_s[machine] = computing_s);
            }
            self.score(bins, &machines_s, bins.iter().map(|bin| packer.staying_in(bin)).sum())
        };

        let present = forecaster.bins(self.held.iter().cloned());
        let best_first = self.best_first(&present);
        let is_allowed = |bins: &Vec<Bin>| {
            machine_count(bins) >= least_machines
                && bins.iter().flat_map(|bin| &bin.machines).all(|&machine| self.may_work(machine))
        };
        let mended = packer.mended(present.clone(), &best_first).into_iter().filter(is_allowed);
        let mut scored = Vec::from_iter(mended.map(|bins| (score(&bins), bins)));
        for count in self
            .machine_counts(machine_count(&present), best_first.len())
            .into_iter()
            .rev()
            .filter(|&count| count >= least_machines)
        {
            let machines = &best_first[..count];
            let all_in_one =
                Bin { machines: machines.to_vec(), groups: (0..forecaster.groups.len()).collect() };
            let best_s = scored.iter().map(|&(score, _)| score).fold(f64::INFINITY, f64::min);
            if packer.computing_s(&all_in_one) > 2.0 * best_s {
                continue;
            }
            let mut packings = vec![vec![all_in_one]];
            let longest_s = HEAD_START * score(&packings[0]).min(best_s);
            // The price of splitting a group grows with the machines in all splits, which only a packing tells.
            let mut width = 0;
            while forecaster.groups.len() > 1
                && let Some((shortest_s, bins)) = packer.tightest(machines, width, longest_s)
            {
                let found_width = Bin::machines_that_share(&bins);
                packings.push(bins);
                packings.extend(packer.pack(machines, width, shortest_s * LOOSER));
                if width > 0 || found_width <= 2 {
                    break;
                }
                width = found_width;
            }
            for mut bins in packings {
                if machine_count(&bins) < least_machines {
                    packer.employ_all(&mut bins, machines);
                }
                Bin::sort(&mut bins);
                if scored.iter().all(|(_, other)| *other != bins) {
                    scored.push((score(&bins), bins));
                }
            }
        }
        scored.sort_by(|a, b| a.0.total_cmp(&b.0));
        scored.into_iter().take(SHORTLIST).map(|(_, bins)| bins).collect()
    }

    /// The machines that may work, those with good links first and then by their power. One that works already has a head start.
    fn best_first(&self, present: &[Bin]) -> Vec<usize> {
        let machines = self.forecaster.machines;
        let mut merits: Vec<f64> = machines.iter().map(|machine| machine.power()).collect();
        present.iter().flat_map(|bin| &bin.machines).for_each(|&machine| merits[machine] *= HEAD_START);
        let mut order = Vec::from_iter((0..machines.len()).filter(|&machine| self.may_work(machine)));
        order.sort_by(|&a, &b| {
            machines[a]
                .extra_latency_s
                .total_cmp(&machines[b].extra_latency_s)
                .then(merits[b].total_cmp(&merits[a]))
        });
        order
    }

    /// How many machines to try: all, those with good links, as many as now, and 1, 2, 3, 4, 6, 8, 12 and so on. That
    /// series does not depend on how many there are, so more machines never give a worse plan from it.
    fn machine_counts(&self, present: usize, all: usize) -> BTreeSet<usize> {
        let machines = self.forecaster.machines;
        let well_linked = machines.iter().filter(|machine| machine.extra_latency_s == 0.0).count();
        let series = (0..=all.ilog2()).flat_map(|bits| [1 << bits, 3 << bits]);
        // `present + 1` is the case in which a spare takes the place of a lost machine.
        let counts = series.chain([all, well_linked, present, present + 1]);
        counts.filter(|count| (1..=all).contains(count)).collect()
    }

    /// The ways of cutting `bins` into ranks.
    fn layouts(&self, bins: &[Bin]) -> Vec<Layout> {
        let &Forecaster { graph, groups, machines, costs, ref workload, .. } = self.forecaster;
        let layout = |cut: &dyn Fn(&Bin) -> Vec<Segment>| {
            Layout::new(groups.to_vec(), bins.iter().flat_map(cut).collect())
        };
        let cutter = Cutter(self.forecaster);
        let mut layouts = vec![layout(&|bin| cutter.cut_afresh(bin, self.held))];
        if !self.held.is_empty() {
            let packer = Packer::new(self.forecaster, &[]);
            let slowest_s = greatest(bins.iter().map(|bin| packer.computing_s(bin)));
            let enough_s = |bin: &Bin| if bin.machines.len() == 1 { UNHURRIED * slowest_s } else { 0.0 };
            layouts.insert(0, layout(&|bin| cutter.refine(bin, self.held, enough_s(bin))));
        }
        // Ranks that take turns on the cores need not be even. A busy group then costs less on fewer of them,
        // since each has to look up all its spikes.
        if machines.iter().any(|machine| machine.ranks > machine.cores) {
            let mut by_neurons = Forecaster::new(graph, groups, machines, costs);
            by_neurons.workload = workload.uniform();
            layouts.push(layout(&|bin| Cutter(&by_neurons).cut_afresh(bin, self.held)));
        }
        layouts
    }

    fn score_of(&self, layout: &Layout) -> f64 {
        let forecaster = self.forecaster;
        let machines_s = forecaster.machines_s(&forecaster.ranks_s(layout));
        self.score(&forecaster.bins(layout.segments()), &machines_s, self.staying(layout))
    }

    fn score(&self, bins: &[Bin], machines_s: &[f64], staying_neurons: u64) -> f64 {
        let mean_s = machines_s.iter().sum::<f64>() / machine_count(bins) as f64;
        let price = if self.held.is_empty() { FIRST_PRICE_OF_LOAD } else { PRICE_OF_LOAD };
        let step_s = self.forecaster.step_of_bins_s(bins, machines_s) + price * mean_s;
        let staying_share = staying_neurons as f64 / f64::from(self.forecaster.graph.network.neuron_count());
        step_s * (1.0 + self.moving.price * self.moving.counted(1.0 - staying_share))
    }

    fn may_work(&self, machine: usize) -> bool {
        self.left_out.binary_search(&machine).is_err()
    }

    fn holds_all(&self) -> bool {
        let neurons: usize = self.held.iter().map(|segment| segment.span.len()).sum();
        neurons == self.forecaster.graph.network.neuron_count() as usize
    }

    /// How many neurons keep their rank.
    fn staying(&self, layout: &Layout) -> u64 {
        let new: Vec<_> = layout.segments().collect();
        let place = |Segment { group, span, .. }: &Segment| {
            let origin = (*group as u64) << 32;
            origin + u64::from(span.start)..origin + u64::from(span.end)
        };
        let common = overlaps(self.held.iter().map(place), new.iter().map(place)).into_iter();
        common
            .filter(|&(_, [old, now])| self.held[old].rank == new[now].rank)
            .map(|(span, _)| span.end - span.start)
            .sum()
    }
}

fn machine_count(bins: &[Bin]) -> usize {
    bins.iter().map(|bin| bin.machines.len()).sum()
}
