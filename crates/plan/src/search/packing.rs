//! Packs groups into bins of machines.
//!
//! Cutting by load alone lays nearly every group across two machines, and then all machines wait for the network at
//! every round. Here a group lies whole on one machine if that is quick enough, and else on as few as will do. It stays
//! where it is if it can, and a dearer group pushes cheaper ones out.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::ops::Add;

use ordered_float::OrderedFloat;
use ranvier_model::Step;

use super::bisection::shortest;
use super::rooms::{Room, Rooms};
use crate::cost::LockStep;
use crate::forecast::{Bin, Forecaster};
use crate::placement::Segment;

/// The search for the shortest step ends when it is known to within this factor.
const PRECISION: f64 = 1.01;
/// Mending shifts at most so many groups, each of which must shorten the slowest bin's step by the second factor.
const MOST_SHIFTS: usize = 16;
const LEAST_RELIEF: f64 = 1.05;

pub(super) struct Packer<'a> {
    forecaster: &'a Forecaster<'a>,
    groups: Vec<Totals>,
    /// For each group, the machines that have some of it now and how much work that is, the most first.
    homes: Vec<Vec<(usize, f64)>>,
    /// If set, each rank beyond those that can run at once adds this to the work, whatever groups its bin has.
    surplus_rank_s: Option<f64>,
}

/// All that the time of a bin depends on. The totals of its machines and of its groups add up.
#[derive(Clone, Copy)]
struct Totals {
    machines: usize,
    ranks: usize,
    power: f64,
    extra_latency_s: f64,
    work_s: f64,
    /// What each further rank adds to the work.
    overhead_s: f64,
    /// What the ranks add that are not counted in `ranks`.
    surplus_s: f64,
    lookahead: Step,
}

/// A bin that is being filled.
struct OpenBin {
    bin: Bin,
    totals: Totals,
    /// The work of the groups that are on its machines now, and have not yet had their turn.
    reserved_s: f64,
}

impl<'a> Packer<'a> {
    /// `held` is what the ranks own now.
    pub fn new(forecaster: &'a Forecaster<'a>, held: &[Segment]) -> Self {
        let group = |group: usize| Totals {
            work_s: forecaster.work_s(group, &forecaster.lines[group].whole()),
            overhead_s: forecaster.overhead_s(group),
            lookahead: forecaster.lookaheads.inside[group],
            ..Totals::NONE
        };
        let groups: Vec<_> = (0..forecaster.groups.len()).map(group).collect();

        let mut homes = vec![Vec::<(usize, f64)>::new(); groups.len()];
        for Segment { group, span, rank } in held {
            let (host, work_s) = (forecaster.hosts[*rank as usize], forecaster.work_s(*group, span));
            match homes[*group].iter_mut().rfind(|(machine, _)| *machine == host) {
                Some((_, so_far_s)) => *so_far_s += work_s,
                None => homes[*group].push((host, work_s)),
            }
        }
        homes.iter_mut().for_each(|homes| homes.sort_by(|a, b| b.1.total_cmp(&a.1)));
        Self { forecaster, groups, homes, surplus_rank_s: None }
    }

    /// The same if each [surplus rank](super::crowding) is going to get a group to which it adds `overhead_s`.
    pub fn with_surplus_at(self, overhead_s: f64) -> Self {
        Self { surplus_rank_s: Some(overhead_s), ..self }
    }

    /// How long the machines of `bin` compute, if they share its work evenly.
    pub fn computing_s(&self, bin: &Bin) -> f64 {
        self.totals(bin).computing_s()
    }

    /// About how many neurons stay where they are then. A machine keeps those that it has, up to its share of the work.
    pub fn staying_in(&self, bin: &Bin) -> u64 {
        let mut held = BTreeMap::from_iter(bin.machines.iter().map(|&machine| (machine, (0.0, 0.0))));
        for &group in &bin.groups {
            let neurons_each_s =
                self.forecaster.lines[group].whole().len() as f64 / self.groups[group].work_s;
            for &(machine, work_s) in &self.homes[group] {
                held.entry(machine)
                    .and_modify(|sum| *sum = (sum.0 + work_s, sum.1 + work_s * neurons_each_s));
            }
        }
        let step_s = self.computing_s(bin);
        let kept = held.into_iter().map(|(machine, (work_s, neurons))| {
            neurons * (step_s * self.forecaster.power(machine) / work_s).min(1.0)
        });
        kept.sum::<f64>().ceil() as u64
    }

    /// The shortest step up to `longest_s` for which the groups can be packed onto `machines`, and those bins.
    pub fn tightest(
        &self,
        machines: &[usize],
        least_width: usize,
        longest_s: f64,
    ) -> Option<(f64, Vec<Bin>)> {
        let power: f64 = machines.iter().map(|&machine| self.forecaster.power(machine)).sum();
        let even_s = self.groups.iter().map(|group| group.work_s).sum::<f64>() / power;
        shortest(even_s, longest_s, PRECISION, |limit_s| self.pack(machines, least_width, limit_s))
    }

    /// Bins on some of `machines` whose steps take at most `limit_s`, if it finds any. A bin of several is taken to wait
    /// as long as at least `least_width` machines do.
    pub fn pack(&self, machines: &[usize], least_width: usize, limit_s: f64) -> Option<Vec<Bin>> {
        let step_s = |totals: Totals| self.step_s(totals, least_width, machines.len());
        let spare_s = |totals: Totals| (limit_s - step_s(totals)) * totals.power;
        // A bin is known by one of its machines.
        let (mut bin_of, mut bins) = (vec![None; self.forecaster.machines.len()], Vec::new());
        for &machine in machines {
            bin_of[machine] = Some(bins.len());
            let bin = Bin { machines: vec![machine], groups: Vec::new() };
            bins.push(OpenBin { totals: self.totals(&bin), bin, reserved_s: 0.0 });
        }
        for &(machine, work_s) in self.homes.iter().flatten() {
            bin_of[machine].into_iter().for_each(|bin: usize| bins[bin].reserved_s += work_s);
        }

        let mut rooms = Rooms::default();
        let room = |bin: &OpenBin| {
            let spare_s = spare_s(bin.totals);
            Room { spare_s, unreserved_s: spare_s - bin.reserved_s, is_shared: bin.totals.machines > 1 }
        };
        bins.iter().enumerate().for_each(|(index, bin)| rooms.set(index, Some(room(bin))));

        // The bits of positive numbers are in the order of the numbers.
        let mut queue: BinaryHeap<_> = self
            .groups
            .iter()
            .enumerate()
            .map(|(group, it)| (it.work_s.to_bits(), Reverse(group), true))
            .collect();
        while let Some((_, Reverse(group), is_first_turn)) = queue.pop() {
            let fits = |totals: Totals| {
                let totals = totals + self.groups[group];
                totals.computing_s() <= limit_s && step_s(totals) <= limit_s
            };
            let mut homes = Vec::new();
            for &(machine, work_s) in &self.homes[group] {
                let Some(bin) = bin_of[machine] else { continue };
                if is_first_turn {
                    bins[bin].reserved_s -= work_s;
                    rooms.set(bin, Some(room(&bins[bin])));
                }
                // A dearer group may have taken its place there.
                if spare_s(bins[bin].totals) >= work_s.min(limit_s * self.forecaster.power(machine)) / 2.0
                    && !homes.contains(&bin)
                {
                    homes.push(bin);
                }
            }

            let mut chosen = take_until(homes.iter().copied(), &bins, fits);
            if chosen.is_none() && is_first_turn {
                // Pushing out a group that is nearly as dear would only pass the problem on.
                queue.push(((self.groups[group].work_s / 2.0).to_bits(), Reverse(group), false));
                continue;
            }
            if chosen.is_none() && homes.len() <= 1 {
                chosen = rooms.best_that(|bin| fits(bins[bin].totals)).map(|bin| vec![bin]);
            }
            if chosen.is_none() {
                let others = rooms.roomiest_first().filter(|bin| !homes.contains(bin));
                chosen = take_until(homes.iter().copied().chain(others), &bins, fits);
            }

            let chosen = chosen?;
            let mut merged = OpenBin {
                bin: Bin { machines: Vec::new(), groups: vec![group] },
                totals: self.groups[group],
                reserved_s: 0.0,
            };
            for &bin in &chosen {
                merged.absorb(&mut bins[bin]);
                rooms.set(bin, None);
            }
            rooms.set(chosen[0], Some(room(&merged)));
            merged.bin.machines.iter().for_each(|&machine| bin_of[machine] = Some(chosen[0]));
            bins[chosen[0]] = merged;
        }
        Some(bins.into_iter().map(|open| open.bin).filter(|bin| !bin.groups.is_empty()).collect())
    }

    /// Two small changes of the present `bins`, which may draw on those of the `machines` that are idle. In the first, each
    /// group that has lost all its machines goes where it is done soonest. In the second, whole groups then leave the slowest
    /// bin for as long as that helps.
    pub fn mended(&self, mut bins: Vec<Bin>, machines: &[usize]) -> BTreeSet<Vec<Bin>> {
        if bins.is_empty() {
            return BTreeSet::new();
        }
        let [employed, placed] = [|bin: &Bin| bin.machines.clone(), |bin: &Bin| bin.groups.clone()]
            .map(|part| BTreeSet::from_iter(bins.iter().flat_map(part)));
        let idle = machines.iter().filter(|machine| !employed.contains(machine));
        bins.extend(idle.map(|&machine| Bin { machines: vec![machine], groups: Vec::new() }));
        let mut totals = Vec::from_iter(bins.iter().map(|bin| self.totals(bin)));
        let step_s = |totals| self.step_s(totals, 0, machines.len());
        let by_time = |a: &(f64, usize), b: &(f64, usize)| a.0.total_cmp(&b.0);
        let taker = |totals: &[Totals], more: Totals| {
            totals.iter().map(|&it| step_s(it + more)).zip(0..).min_by(by_time).expect("there is a bin")
        };
        let tidied = |bins: &[Bin]| {
            let mut bins = Vec::from_iter(bins.iter().filter(|bin| !bin.groups.is_empty()).cloned());
            Bin::sort(&mut bins);
            bins
        };

        let mut orphans = Vec::from_iter((0..self.groups.len()).filter(|it| !placed.contains(it)));
        orphans.sort_by(|&a, &b| self.groups[b].work_s.total_cmp(&self.groups[a].work_s));
        for group in orphans {
            let (_, to) = taker(&totals, self.groups[group]);
            bins[to].groups.push(group);
            totals[to] = totals[to] + self.groups[group];
        }
        let first = tidied(&bins);
        for _ in 0..MOST_SHIFTS {
            let (slowest_s, from) =
                totals.iter().map(|&it| step_s(it)).zip(0..).max_by(by_time).expect("there is a bin");
            let after_s = bins[from].groups.iter().map(|&group| {
                let rest = Totals { work_s: totals[from].work_s - self.groups[group].work_s, ..totals[from] };
                taker(&totals, self.groups[group]).0.max(step_s(rest))
            });
            let best =
                after_s.zip(0..).min_by(by_time).filter(|(time_s, _)| LEAST_RELIEF * time_s < slowest_s);
            let Some((_, nth)) = best else { break };
            let group = bins[from].groups.remove(nth);
            let (_, to) = taker(&totals, self.groups[group]);
            bins[to].groups.push(group);
            [from, to].into_iter().for_each(|bin| totals[bin] = self.totals(&bins[bin]));
        }
        [first, tidied(&bins)].into()
    }

    /// Gives each of `machines` that is in no bin to the bin that computes longest.
    pub fn employ_all(&self, bins: &mut [Bin], machines: &[usize]) {
        let mut totals: Vec<_> = bins.iter().map(|bin| self.totals(bin)).collect();
        let mut is_employed = vec![false; self.forecaster.machines.len()];
        bins.iter().flat_map(|bin| &bin.machines).for_each(|&machine| is_employed[machine] = true);
        let mut by_time =
            BinaryHeap::from_iter(totals.iter().map(|it| OrderedFloat(it.computing_s())).zip(0..));
        for &machine in machines.iter().filter(|&&machine| !is_employed[machine]) {
            let Some((_, slowest)): Option<(_, usize)> = by_time.pop() else { return };
            bins[slowest].machines.push(machine);
            totals[slowest] = totals[slowest] + self.machine(machine);
            by_time.push((OrderedFloat(totals[slowest].computing_s()), slowest));
        }
    }

    /// A step of a bin, in a run on so many `machines`.
    fn step_s(&self, totals: Totals, least_width: usize, machines: usize) -> f64 {
        let computing_s = totals.computing_s();
        let wait_s = |lock_step @ LockStep { machines, lookahead }| {
            let poor_link_s = if machines > 1 { totals.extra_latency_s / f64::from(lookahead) } else { 0.0 };
            self.forecaster.wait_s(lock_step, computing_s) + poor_link_s
        };
        let inside = LockStep { machines: totals.machines.max(least_width), lookahead: totals.lookahead };
        let inside_s = if totals.machines > 1 { wait_s(inside) } else { 0.0 };
        computing_s
            + inside_s.max(wait_s(LockStep::between_groups(machines, self.forecaster.lookaheads.between)))
    }

    fn totals(&self, bin: &Bin) -> Totals {
        let machines = bin.machines.iter().map(|&machine| self.machine(machine));
        machines.chain(bin.groups.iter().map(|&group| self.groups[group])).fold(Totals::NONE, Add::add)
    }

    fn machine(&self, machine: usize) -> Totals {
        let (power, it) = (self.forecaster.power(machine), &self.forecaster.machines[machine]);
        let ranks = if self.surplus_rank_s.is_some() { it.ranks_at_once() } else { it.ranks };
        Totals {
            machines: 1,
            ranks: ranks as usize,
            surplus_s: self.surplus_rank_s.unwrap_or(0.0) * f64::from(it.ranks - ranks),
            power,
            extra_latency_s: it.extra_latency_s,
            ..Totals::NONE
        }
    }
}

/// The fewest bins from the front of `order` that are enough together.
fn take_until(
    order: impl Iterator<Item = usize>,
    bins: &[OpenBin],
    is_enough: impl Fn(Totals) -> bool,
) -> Option<Vec<usize>> {
    let (mut taken, mut totals) = (Vec::new(), Totals::NONE);
    for bin in order {
        taken.push(bin);
        totals = totals + bins[bin].totals;
        if is_enough(totals) {
            return Some(taken);
        }
    }
    None
}

impl OpenBin {
    /// Leaves the `other` empty.
    fn absorb(&mut self, other: &mut Self) {
        self.bin.machines.append(&mut other.bin.machines);
        self.bin.groups.append(&mut other.bin.groups);
        self.totals = self.totals + std::mem::replace(&mut other.totals, Totals::NONE);
        self.reserved_s += std::mem::take(&mut other.reserved_s);
    }
}

impl Totals {
    const NONE: Self = Self {
        machines: 0,
        ranks: 0,
        power: 0.0,
        extra_latency_s: 0.0,
        work_s: 0.0,
        overhead_s: 0.0,
        surplus_s: 0.0,
        lookahead: Step::MAX,
    };

    fn computing_s(&self) -> f64 {
        (self.work_s + self.surplus_s + self.overhead_s * self.ranks.saturating_sub(1) as f64) / self.power
    }
}

impl Add for Totals {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let work_s = self.work_s + other.work_s;
        Self {
            machines: self.machines + other.machines,
            ranks: self.ranks + other.ranks,
            power: self.power + other.power,
            extra_latency_s: self.extra_latency_s.max(other.extra_latency_s),
            work_s,
            // Ranks go to groups in proportion to their work.
            overhead_s: (self.overhead_s * self.work_s + other.overhead_s * other.work_s)
                / work_s.max(f64::MIN_POSITIVE),
            surplus_s: self.surplus_s + other.surplus_s,
            lookahead: self.lookahead.min(other.lookahead),
        }
    }
}
