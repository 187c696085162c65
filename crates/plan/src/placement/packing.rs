//! Keeps each group's short delays inside one machine, and gives a group that is too busy for that a few of its own.
//!
//! Cutting by load alone lays nearly every group across two machines. All machines then wait for the network
//! at every round, where here only those of the busy groups do.

use ranvier_model::Step;

use super::cutting::Bin;
use super::grouping::Grouping;
use crate::Costs;
use crate::cost::{self, Workload};
use crate::wiring::Wiring;

/// Halvings in the search for the shortest step.
const BISECTIONS: u32 = 16;

/// Near its best, a group gains little from each further machine, and the estimate here is rough. So the forecast is
/// also shown the packings that may take this many times as long as the best, with fewer machines in lock step.
const ALLOWANCES: [f64; 4] = [1.0, 1.05, 1.12, 1.25];

/// What a group can be given as a whole: a machine, or a rank.
#[derive(Clone, Copy)]
pub(crate) struct Unit {
    pub ranks: usize,
    /// Of all those ranks.
    pub threads: u32,
    /// How many usual cores it is worth, or 0 if it is to be left idle.
    pub power: f64,
}

pub(crate) struct Packer<'a> {
    /// The dearest first.
    groups: Vec<Group<'a>>,
    units: &'a [Unit],
    costs: &'a Costs,
}

struct Group<'a> {
    populations: &'a Vec<usize>,
    /// Of one step on one usual core, with the time that threads wait for each other.
    work_s: f64,
    /// The least among its own projections.
    lookahead: Step,
}

/// For each group, how many units it has to itself. Those with none share the units that are left.
type Allotment = Vec<usize>;

impl<'a> Packer<'a> {
    pub fn new(
        wiring: &Wiring,
        workload: &Workload,
        grouping: &'a Grouping,
        units: &'a [Unit],
        costs: &'a Costs,
    ) -> Self {
        let threads = units.iter().map(|unit| unit.threads).max().unwrap_or(1);
        let group = |(populations, lookahead): (&'a Vec<usize>, Step)| {
            let mean_s: f64 = populations.iter().map(|&population| workload.whole_s(population)).sum();
            Group { populations, work_s: mean_s * (1.0 + cost::jitter(threads, lookahead)), lookahead }
        };
        let mut groups: Vec<_> = grouping.iter().zip(wiring.inner_lookaheads(grouping)).map(group).collect();
        groups.sort_by(|a, b| b.work_s.total_cmp(&a.work_s));
        Self { groups, units, costs }
    }

    /// A few good packings. With `insist` no unit is left idle, even if that would be faster.
    pub fn packings(&self, insist: bool) -> Vec<Vec<Bin>> {
        let unsplit = vec![0; self.groups.len()];
        let (mut too_little_s, mut enough_s) = (0.0, self.share(&unsplit).1);
        for _ in 0..BISECTIONS {
            let middle_s = f64::midpoint(too_little_s, enough_s);
            *(if self.allot(middle_s).is_some() { &mut enough_s } else { &mut too_little_s }) = middle_s;
        }
        let mut allotments =
            ALLOWANCES.map(|factor| self.allot(factor * enough_s).unwrap_or(unsplit.clone())).to_vec();
        if insist || !self.costs.has_slow_network() {
            allotments.iter_mut().for_each(|allotment| self.hand_out_the_rest(allotment));
        }
        allotments.dedup();
        allotments.iter().map(|allotment| self.bins(allotment)).collect()
    }

    /// The packing in which every group lies whole in one unit.
    pub fn without_splitting(&self) -> Vec<Bin> {
        self.bins(&vec![0; self.groups.len()])
    }

    fn bins(&self, allotment: &Allotment) -> Vec<Bin> {
        let (mut bins, mut units) = (Vec::new(), self.units.iter());
        for (group, &count) in self.groups.iter().zip(allotment).filter(|&(_, &count)| count > 0) {
            let (mut ranks, mut taken) = (0, 0);
            while taken < count
                && let Some(unit) = units.next()
            {
                (ranks, taken) = (ranks + unit.ranks, taken + usize::from(unit.power > 0.0));
            }
            bins.push(Bin { groups: vec![group.populations.clone()], ranks });
        }
        let mut shared = self.share(allotment).0.into_iter();
        bins.extend(units.map(|unit| {
            let groups = if unit.power > 0.0 { shared.next() } else { None };
            Bin { groups: groups.unwrap_or_default(), ranks: unit.ranks }
        }));
        bins
    }

    /// The fewest units for each group with which a step takes at most `limit_s`, if that can be done.
    fn allot(&self, limit_s: f64) -> Option<Allotment> {
        let strongest = self.powers().fold(0.0, f64::max);
        let (mut allotment, mut free) = (vec![0; self.groups.len()], self.powers());
        for (group, count) in self.groups.iter().zip(&mut allotment) {
            let mut power = 0.0;
            while group.work_s / strongest > limit_s
                && (*count < 2 || self.step_s(group, *count, power) > limit_s)
            {
                (*count, power) = (*count + 1, power + free.next()?);
            }
        }
        (self.share(&allotment).1 <= limit_s).then_some(allotment)
    }

    /// Puts each group that has no units of its own, the dearest first, where it would be done soonest.
    /// Gives the groups of each unit that was left for them, and the longest step among those units.
    fn share(&self, allotment: &Allotment) -> (Vec<Grouping>, f64) {
        let powers: Vec<f64> = self.powers().skip(allotment.iter().sum()).collect();
        let (mut contents, mut loads_s) = (vec![Grouping::new(); powers.len()], vec![0.0; powers.len()]);
        let mut longest_s = 0.0_f64;
        for (group, _) in self.groups.iter().zip(allotment).filter(|&(_, &count)| count == 0) {
            let finishes_s =
                powers.iter().zip(&loads_s).map(|(power, load_s)| (load_s + group.work_s) / power);
            let Some((unit, finish_s)) = finishes_s.enumerate().min_by(|a, b| a.1.total_cmp(&b.1)) else {
                return (contents, f64::INFINITY);
            };
            loads_s[unit] += group.work_s;
            contents[unit].push(group.populations.clone());
            longest_s = longest_s.max(finish_s);
        }
        (contents, longest_s)
    }

    /// If there are more units than the groups need, gives each to the slowest group that it makes faster, or
    /// else where it does the least harm.
    fn hand_out_the_rest(&self, allotment: &mut Allotment) {
        let available = self.powers().count();
        let mean_power = self.powers().sum::<f64>() / available as f64;
        let needed: usize = allotment.iter().map(|&count| count.max(1)).sum();
        for _ in needed..available {
            let times_s = self.groups.iter().zip(&*allotment).map(|(group, &count)| {
                [count.max(1), count.max(1) + 1]
                    .map(|count| self.step_s(group, count, mean_power * count as f64))
            });
            let helped = times_s.clone().enumerate().filter(|(_, [now_s, then_s])| then_s < now_s);
            let slowest = helped.max_by(|a, b| a.1[0].total_cmp(&b.1[0]));
            let harmless = || times_s.enumerate().min_by(|a, b| a.1[1].total_cmp(&b.1[1]));
            let Some((group, _)) = slowest.or_else(harmless) else { return };
            allotment[group] = allotment[group].max(1) + 1;
        }
    }

    /// A step of `group` on so many machines, which are worth `power` together.
    fn step_s(&self, group: &Group, machines: usize, power: f64) -> f64 {
        let round_s = if machines > 1 { self.costs.round_s(machines - 1, machines) } else { 0.0 };
        group.work_s / power + round_s / f64::from(group.lookahead)
    }

    /// Of the units that may work.
    fn powers(&self) -> impl Iterator<Item = f64> + use<'_> {
        self.units.iter().map(|unit| unit.power).filter(|&power| power > 0.0)
    }
}
