//! How long a step will take: the busiest machine's work, and the wait for the machines in lock step with it.

use std::ops::Range;

use disjoint::DisjointSet;
use ranvier_model::Step;

use crate::cost::{LockStep, Workload, foreign_values, receiving_s};
use crate::graph::{Edge, Lookaheads, PopulationGraph};
use crate::machine::{hosts, rank_ranges};
use crate::placement::{Group, Layout, Line, Segment};
use crate::{Costs, Machine, Rank};

/// What each further thread adds to a rank's step, since its spikes must be fetched from another core's cache.
const THREAD_IN_STEP_S: f64 = 0.25e-6;
/// With so many threads taking turns on a core, each finds the cache cold, and its work takes twice as long.
const COLD_TURNS: f64 = 30.0;

/// Some machines, and the groups that they share. The short delays inside those groups keep them in lock step.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Bin {
    pub machines: Vec<usize>,
    pub groups: Vec<usize>,
}

/// Machines in lock step: those of a bin, or all that work, which the delays between groups tie more loosely.
#[derive(Clone, Debug)]
pub(crate) struct Coupling {
    pub machines: Vec<usize>,
    pub lock_step: LockStep,
    /// The longest that one of them takes to receive a step's values of coupled neurons.
    pub values_s: f64,
}

/// The conditions under which plans are compared.
pub(crate) struct Forecaster<'a> {
    pub graph: &'a PopulationGraph<'a>,
    pub groups: &'a [Group],
    pub machines: &'a [Machine],
    pub costs: &'a Costs,
    pub workload: Workload,
    pub lines: Vec<Line>,
    pub lookaheads: Lookaheads,
    /// The machine of each rank, and the ranks of each machine.
    pub hosts: Vec<usize>,
    pub ranks: Vec<Range<Rank>>,
    /// How many times the engine's estimate each machine would take at the usual speed, for its threads' waiting for
    /// each other and their taking turns.
    slowdowns: Vec<f64>,
    /// The group of each population, and the edges that carry values into each group.
    group_of: Vec<usize>,
    value_edges: Vec<Vec<&'a Edge>>,
}

impl<'a> Forecaster<'a> {
    pub fn new(
        graph: &'a PopulationGraph<'a>,
        groups: &'a [Group],
        machines: &'a [Machine],
        costs: &'a Costs,
    ) -> Self {
        let lines = groups.iter().map(|group| Line::new(graph.network, group)).collect();
        let lookaheads = graph.lookaheads(groups.iter().map(|group| &group.populations));
        let lookahead = lookaheads.inside.iter().copied().fold(lookaheads.between, Step::min);
        let slowdown = |machine: &Machine| {
            // One core's work varies more than a whole machine's does.
            let cores = LockStep { machines: machine.cores_used() as usize, lookahead };
            (1.0 + 2.0 * cores.jitter() / machine.turns().sqrt())
                * (1.0 + ((machine.turns() - 1.0) / COLD_TURNS).min(1.0))
        };
        let (hosts, ranks, slowdowns) =
            (hosts(machines), rank_ranges(machines), machines.iter().map(slowdown).collect());
        let group_of = graph.group_of(groups.iter().map(|group| &group.populations));
        let mut value_edges = vec![Vec::new(); groups.len()];
        graph.value_edges().for_each(|edge| value_edges[group_of[edge.target]].push(edge));
        Self {
            graph,
            groups,
            machines,
            costs,
            workload: Workload::new(graph, costs, machines),
            lines,
            lookaheads,
            hosts,
            ranks,
            slowdowns,
            group_of,
            value_edges,
        }
    }

    /// How many seconds of the workload a machine gets through in a second.
    pub fn power(&self, machine: usize) -> f64 {
        self.machines[machine].power() / self.slowdowns[machine] / self.costs.work_factor
    }

    /// The workload of a `span` of a group's line, for a rank that has none of its neighbours.
    pub fn work_s(&self, group: usize, span: &Range<u32>) -> f64 {
        self.lines[group].pieces(span.clone()).map(|piece| self.workload.work_s(&piece)).sum()
    }

    /// What each further rank adds to the work of a `group`: about what a single neuron would cost it.
    pub fn overhead_s(&self, group: usize) -> f64 {
        let middle = self.lines[group].whole().end / 2;
        self.work_s(group, &(middle..middle + 1))
    }

    /// Where the longest beginning of a `span` ends that takes at most `room_s`.
    pub fn end_within(&self, group: usize, span: &Range<u32>, mut room_s: f64) -> u32 {
        let (line, mut end) = (&self.lines[group], span.start);
        if line.is_interleaved {
            let mut latest = span.end;
            while end < latest {
                let middle = end + (latest - end).div_ceil(2);
                if self.work_s(group, &(span.start..middle)) <= room_s {
                    end = middle;
                } else {
                    latest = middle - 1;
                }
            }
            return end;
        }
        for piece in line.pieces(span.clone()) {
            let work_s = self.workload.work_s(&piece);
            if work_s > room_s {
                return end + self.workload.neurons_within(&piece, room_s);
            }
            (end, room_s) = (end + piece.1.len() as u32, room_s - work_s);
        }
        end
    }

    /// How long each rank computes in a step, not counting the time in which its cores run other ranks.
    pub fn ranks_s(&self, layout: &Layout) -> Vec<f64> {
        self.segments_s(layout.segments())
    }

    /// The same for any `segments`.
    pub fn segments_s(&self, segments: impl Iterator<Item = Segment>) -> Vec<f64> {
        let mut work_s = vec![0.0; self.hosts.len()];
        for Segment { group, span, rank } in segments {
            work_s[rank as usize] += self.work_s(group, &span);
        }
        let rank_s = |(rank, work_s): (Rank, f64)| {
            let threads = self.machines[self.hosts[rank as usize]].threads;
            let meeting_s =
                if work_s > 0.0 { THREAD_IN_STEP_S * f64::from(threads.saturating_sub(1)) } else { 0.0 };
            self.time_s(rank, work_s) + meeting_s
        };
        (0..).zip(work_s).map(rank_s).collect()
    }

    /// How long a `rank` takes for so much of the workload.
    pub fn time_s(&self, rank: Rank, work_s: f64) -> f64 {
        let host = self.hosts[rank as usize];
        work_s * f64::from(self.machines[host].ranks) / self.power(host) / self.machines[host].turns()
    }

    /// How long each machine computes: its busiest rank's time, and that of those which take turns with it.
    pub fn machines_s(&self, ranks_s: &[f64]) -> Vec<f64> {
        let machine_s = |(machine, ranks): (&Machine, &Range<Rank>)| {
            let own_s = &ranks_s[ranks.start as usize..ranks.end as usize];
            let mean_s = own_s.iter().sum::<f64>() / own_s.len().max(1) as f64;
            greatest(own_s.iter().copied()) + mean_s * (machine.turns() - 1.0)
        };
        self.machines.iter().zip(&self.ranks).map(machine_s).collect()
    }

    pub fn step_s(&self, layout: &Layout) -> f64 {
        self.step_of_bins_s(&self.bins(layout.segments()), &self.machines_s(&self.ranks_s(layout)))
    }

    /// A step of these `bins`, if each machine computes for so long.
    pub fn step_of_bins_s(&self, bins: &[Bin], machines_s: &[f64]) -> f64 {
        let couplings = self.couplings(bins);
        // With all machines in one bin, a measurement on that many machines also corrects the time for computing.
        let tried = self.costs.waits.estimate(couplings[0].lock_step).filter(|_| bins.len() == 1);
        let scale = tried.map_or(1.0, |it| it.work_factor / self.costs.work_factor);
        greatest(couplings.iter().map(|coupling| {
            let work_s = scale * coupling.busiest_s(machines_s);
            work_s + self.wait_s(coupling.lock_step, work_s) + self.poor_link_s(coupling) + coupling.values_s
        }))
    }

    pub fn wait_s(&self, lock_step: LockStep, work_s: f64) -> f64 {
        self.costs.waits.wait_s(lock_step, self.costs.latency_s, work_s)
    }

    /// What the poorest link of a coupling adds to a step.
    pub fn poor_link_s(&self, Coupling { machines, lock_step, .. }: &Coupling) -> f64 {
        let extra_s = greatest(machines.iter().map(|&machine| self.machines[machine].extra_latency_s));
        if machines.len() > 1 { extra_s / f64::from(lock_step.lookahead) } else { 0.0 }
    }

    /// How long a `machine` takes to receive a step's values from other machines. It has a part of each of some ascending
    /// `groups`, and `sharers` says how many machines have one.
    pub fn values_s(&self, machine: usize, groups: &[usize], sharers: impl Fn(usize) -> usize) -> f64 {
        let ranks = f64::from(self.machines[machine].ranks);
        let machine_share = |group| 1.0 / sharers(group) as f64;
        let edges = groups.iter().flat_map(|&group| {
            self.value_edges[group].iter().map(move |&edge| (edge, machine_share(group) / ranks))
        });
        let own_share = |population: usize| match self.group_of[population] {
            group if groups.binary_search(&group).is_ok() => machine_share(group),
            _ => 0.0,
        };
        // Each rank is sent a copy of its own.
        receiving_s(ranks * foreign_values(self.graph.network, edges, own_share), self.costs.latency_s)
    }

    /// The same for a machine of a `bin`.
    fn values_of_bin_s(&self, bin: &Bin) -> f64 {
        let is_coupled = bin.groups.iter().any(|&group| !self.value_edges[group].is_empty());
        let Some(&machine) = bin.machines.first().filter(|_| is_coupled) else { return 0.0 };
        let mut groups = bin.groups.clone();
        groups.sort_unstable();
        self.values_s(machine, &groups, |_| bin.machines.len())
    }

    /// The bins of several machines, and last the whole run.
    pub fn couplings(&self, bins: &[Bin]) -> Vec<Coupling> {
        let inside = |bin: &Bin| {
            bin.groups.iter().map(|&group| self.lookaheads.inside[group]).fold(Step::MAX, Step::min)
        };
        let between = self.lookaheads.between;
        let values_s = greatest(bins.iter().map(|bin| self.values_of_bin_s(bin)));
        if let [only] = bins {
            let lock_step =
                LockStep { machines: only.machines.len().max(1), lookahead: inside(only).min(between) };
            return vec![Coupling { machines: only.machines.clone(), lock_step, values_s }];
        }
        // The slowest message in any of these bins holds up the whole run, so each is as wide as all of them together.
        let width = Bin::machines_that_share(bins);
        let shared = bins.iter().filter(|bin| bin.machines.len() > 1).map(|bin| Coupling {
            machines: bin.machines.clone(),
            lock_step: LockStep { machines: width, lookahead: inside(bin) },
            values_s: self.values_of_bin_s(bin),
        });
        let machines = Vec::from_iter(bins.iter().flat_map(|bin| bin.machines.clone()));
        let run =
            Coupling { lock_step: LockStep::between_groups(machines.len(), between), machines, values_s };
        shared.chain([run]).collect()
    }

    /// The bins that `segments` make: machines that have parts of the same group are in one.
    pub fn bins(&self, segments: impl Iterator<Item = Segment>) -> Vec<Bin> {
        // The machines are numbered first, and the groups after them.
        let machines = self.machines.len();
        let mut sets = DisjointSet::with_len(machines + self.groups.len());
        segments
            .for_each(|segment| _ = sets.join(self.hosts[segment.rank as usize], machines + segment.group));
        let bin = |set: Vec<usize>| {
            let (own_machines, groups) = set.split_at(set.partition_point(|&member| member < machines));
            Bin {
                machines: own_machines.to_vec(),
                groups: groups.iter().map(|group| group - machines).collect(),
            }
        };
        sets.sets().into_iter().filter(|set| set.len() > 1).map(bin).collect()
    }
}

impl Bin {
    /// Afterwards equal ways of packing compare equal.
    pub fn sort(bins: &mut [Self]) {
        for bin in &mut *bins {
            bin.machines.sort_unstable();
            bin.groups.sort_unstable();
        }
        bins.sort_unstable();
    }

    /// How many machines of these `bins` share theirs with another.
    pub fn machines_that_share(bins: &[Self]) -> usize {
        bins.iter().map(|bin| bin.machines.len()).filter(|&count| count > 1).sum()
    }
}

impl Coupling {
    pub fn busiest_s(&self, machines_s: &[f64]) -> f64 {
        greatest(self.machines.iter().map(|&machine| machines_s[machine]))
    }
}

pub(crate) fn greatest(times_s: impl Iterator<Item = f64>) -> f64 {
    times_s.fold(0.0, f64::max)
}
