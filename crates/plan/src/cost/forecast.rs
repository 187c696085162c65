//! How long a step of a plan will take: the busiest rank or machine, or the slowest round trip, and
//! then the wait for whoever happens to be late.

use ranvier_model::Step;

use super::{Costs, JITTER, RELAYED_JITTER, SPIKE_IN_MESSAGE_S, Workload};
use crate::machine::{Machine, hosts};
use crate::placement::{Layout, Ownership, Piece};
use crate::plan::Scheme;
use crate::routes::direct::Direct;
use crate::routes::grouped::{Gather, Grouped};
use crate::routes::tree::Tree;
use crate::wiring::Wiring;
use crate::{PopulationSet, Rank};

/// Direct routes can have ranks x ranks channels, so on more ranks than this only a sample is looked at.
const DIRECT_SAMPLE: usize = 48;

/// For one step.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Forecast {
    pub time_s: f64,
    /// By all ranks. Channels that happen to share a frame are counted apart.
    pub messages: f64,
    /// The busiest rank's computing time over the mean of those that own anything.
    pub imbalance: f64,
}

/// The conditions under which plans are compared.
pub(crate) struct Forecaster<'a> {
    pub wiring: &'a Wiring<'a>,
    pub machines: &'a [Machine],
    pub costs: &'a Costs,
    pub workload: Workload,
    pub hosts: Vec<usize>,
}

/// What exchange adds to a step.
struct Traffic {
    messages: f64,
    /// Each rank's time on a usual core.
    handling_s: Vec<f64>,
    /// The least time that waiting allows.
    round_trip_s: f64,
    /// How late the last of those that keep pace with each other is, in deviations of a step's work.
    lateness: f64,
}

impl<'a> Forecaster<'a> {
    pub fn new(wiring: &'a Wiring<'a>, machines: &'a [Machine], costs: &'a Costs) -> Self {
        let workload = Workload::new(wiring, &costs.rates_hz, &costs.corrections);
        Self { wiring, machines, costs, workload, hosts: hosts(machines) }
    }

    /// `planned_hz` are the rates by which ranks share their work among their threads.
    pub fn forecast(&self, layout: &Layout, scheme: Scheme, planned_hz: &[f64]) -> Forecast {
        let ownership = Ownership::new(self.wiring.network, layout);
        let computing_s = self.computing_s(&ownership, planned_hz);
        let working = computing_s.iter().filter(|&&time_s| time_s > 0.0).count();
        let busiest_s = greatest(computing_s.iter().copied());
        let traffic = match scheme.trees {
            Some(shape) => {
                let grouped = Grouped::new(self.wiring, &ownership, &self.hosts, shape, scheme.overlap);
                self.grouped_traffic(&grouped, busiest_s)
            }
            None => self.direct_traffic(&Direct::new(self.wiring, &ownership, scheme.overlap), busiest_s),
        };

        // Where ranks share cores, one that handles many messages takes the time from the others.
        let mut handling_s = &traffic.handling_s[..];
        let mut ranks_s = &computing_s[..];
        let machine_times_s = self.machines.iter().filter_map(|machine| {
            let ranks = machine.ranks as usize;
            let (computing_s, handling_s) = (ranks_s.split_off(..ranks)?, handling_s.split_off(..ranks)?);
            let shared_s = handling_s.iter().sum::<f64>() / ranks.max(1) as f64 * (machine.turns() - 1.0);
            Some(greatest(
                computing_s.iter().zip(handling_s).map(|(a, b)| a + (b + shared_s) / machine.speed),
            ))
        });
        // Ranks that take turns on a core fill each other's gaps.
        let jitter_s =
            JITTER * traffic.lateness * busiest_s / greatest(self.machines.iter().map(Machine::turns)).sqrt();
        Forecast {
            time_s: greatest(machine_times_s).max(traffic.round_trip_s) + jitter_s,
            messages: traffic.messages,
            imbalance: if working > 0 {
                busiest_s * working as f64 / computing_s.iter().sum::<f64>()
            } else {
                1.0
            },
        }
    }

    fn computing_s(&self, ownership: &Ownership, planned_hz: &[f64]) -> Vec<f64> {
        let stale = (planned_hz != self.costs.rates_hz)
            .then(|| Workload::new(self.wiring, planned_hz, &self.costs.corrections));
        let times_s = (0..).zip(&self.hosts).map(|(rank, &host)| {
            let machine = &self.machines[host];
            let cost_s = match &stale {
                Some(planned) if machine.threads > 1 => {
                    let mut pieces: Vec<Piece> = ownership.pieces(rank).collect();
                    pieces.sort_unstable_by_key(|&(population, _)| population);
                    self.busiest_thread_s(&pieces, planned, machine.threads) * f64::from(machine.threads)
                }
                _ => ownership.pieces(rank).map(|piece| piece_s(&self.workload, &piece)).sum(),
            };
            cost_s / machine.rank_power()
        });
        times_s.collect()
    }

    /// The true cost of the dearest share, if `pieces` are cut into shares of equal `planned` cost.
    fn busiest_thread_s(&self, pieces: &[Piece], planned: &Workload, threads: u32) -> f64 {
        let share_s = pieces.iter().map(|piece| piece_s(planned, piece)).sum::<f64>() / f64::from(threads);
        let mut threads_s = vec![0.0; threads as usize];
        let mut start = 0.0;
        for piece in pieces {
            let end = start + piece_s(planned, piece) / share_s;
            for (thread, time_s) in
                threads_s.iter_mut().enumerate().take(end as usize + 1).skip(start as usize)
            {
                let overlap = end.min(thread as f64 + 1.0) - start.max(thread as f64);
                *time_s += piece_s(&self.workload, piece) * overlap / (end - start);
            }
            start = end;
        }
        greatest(threads_s.into_iter())
    }

    fn direct_traffic(&self, direct: &Direct, computing_s: f64) -> Traffic {
        let ranks = self.hosts.len();
        let mut traffic = Traffic::none(ranks);
        let stride = if ranks <= DIRECT_SAMPLE { 1 } else { ranks / 8 };
        let samples = ranks.div_ceil(stride) as f64;
        let tightest = self.wiring.edges.iter().map(|edge| edge.lookahead).min().unwrap_or(Step::MAX);
        for rank in (0..ranks).step_by(stride) {
            let routes = direct.routes(rank as Rank);
            let sent: f64 = routes.outbound.iter().map(|channel| 1.0 / f64::from(channel.period)).sum();
            traffic.messages += sent * ranks as f64 / samples;
            traffic.handling_s[rank..(rank + stride).min(ranks)].fill(sent * self.costs.message_s);
            for channel in &routes.inbound {
                let lookahead = channel.lookahead.unwrap_or(Step::MAX);
                let hop_s = self.hop_s(channel.from, rank as Rank);
                let step_s = computing_s + traffic.handling_s[rank];
                traffic.wait_for(hop_s, step_s, direct.period(lookahead), lookahead);
            }
            let others = routes.inbound.iter().filter_map(|channel| Some((channel.lookahead?, channel.from)));
            let mut nearest_first: Vec<_> = others.chain([(tightest, rank as Rank)]).collect();
            nearest_first.sort_unstable();
            let mut threads = 0;
            for (lookahead, rank) in nearest_first {
                threads += self.threads(&[rank]);
                traffic.keep_pace(threads, lookahead);
            }
        }
        traffic
    }

    fn grouped_traffic(&self, grouped: &Grouped, computing_s: f64) -> Traffic {
        let mut traffic = Traffic::none(self.hosts.len());
        let mut paths_s = Vec::new();
        for group in &grouped.groups {
            let [inner_s, imports_s] = [&group.inner, &group.imports]
                .map(|gather| self.all_gather(&group.tree, gather, &mut traffic));
            if group.tree.members.len() > 1 {
                traffic.wait_for(inner_s, computing_s, group.inner.period, group.inner.lookahead);
            }
            traffic.keep_pace(self.threads(&group.tree.members), group.inner.lookahead);
            paths_s.push((inner_s, imports_s));
        }
        for link in &grouped.links {
            let imports = &grouped.groups[link.target].imports;
            let mut path_s = paths_s[link.source].0 + paths_s[link.target].1;
            if link.sender != link.gateway {
                let message_s = self.message_s(&link.populations, imports.period);
                traffic.send(link.sender, link.gateway, message_s, imports.period);
                path_s += self.hop_s(link.sender, link.gateway) + message_s;
            }
            traffic.wait_for(path_s, computing_s, imports.period, imports.lookahead);
            let ends = [link.source, link.target].map(|end| self.threads(&grouped.groups[end].tree.members));
            traffic.keep_pace(ends[0] + ends[1], imports.lookahead);
        }
        if grouped.groups.iter().any(|group| group.tree.members.len() > 2) {
            traffic.lateness *= RELAYED_JITTER;
        }
        traffic
    }

    /// Counts the messages of an all-gather, and returns the time of its longest path.
    fn all_gather(&self, tree: &Tree, gather: &Gather, traffic: &mut Traffic) -> f64 {
        if gather.populations.is_empty() {
            return 0.0;
        }
        let message_s = self.message_s(&gather.populations, gather.period);
        let mut send = |from: usize, to: usize| {
            traffic.send(tree.members[from], tree.members[to], message_s, gather.period);
            self.hop_s(tree.members[from], tree.members[to])
        };

        // A parent handles its children's messages one after another.
        let (mut farthest_s, mut serving_s) = (vec![0.0; tree.members.len()], vec![0.0; tree.members.len()]);
        for (child, parent) in tree.branches().rev() {
            let up_s = if child < gather.contributors { send(child, parent) + message_s / 2.0 } else { 0.0 };
            let branch_s = up_s + send(parent, child) + farthest_s[child] + serving_s[child];
            farthest_s[parent] = branch_s.max(farthest_s[parent]);
            serving_s[parent] += if child < gather.contributors { message_s } else { message_s / 2.0 };
        }
        let across_s = (0..tree.roots).map(|root| {
            let rounds =
                tree.rounds(root).into_iter().filter(|round| round.speaks(root, gather.contributors));
            let round_s = rounds.map(|round| {
                let hops_s = round.partners.iter().map(|&partner| send(root, partner));
                greatest(hops_s) + message_s * round.partners.len() as f64
            });
            round_s.sum::<f64>()
        });
        greatest(across_s) + greatest((0..tree.roots).map(|root| farthest_s[root] + serving_s[root]))
    }

    /// Messages up a tree are nearly empty and those down it nearly full: on average half.
    fn message_s(&self, populations: &PopulationSet, period: Step) -> f64 {
        let spikes: f64 = populations.iter().map(|population| self.workload.spikes[population]).sum();
        self.costs.message_s + spikes * f64::from(period) * SPIKE_IN_MESSAGE_S / 2.0
    }

    fn threads(&self, ranks: &[Rank]) -> u32 {
        ranks.iter().map(|&rank| self.machines[self.hosts[rank as usize]].threads).sum()
    }

    /// Inside a machine, noticing a message takes about as long as handling one end of it.
    fn hop_s(&self, from: Rank, to: Rank) -> f64 {
        let is_local = self.hosts[from as usize] == self.hosts[to as usize];
        if is_local { self.costs.message_s / 2.0 } else { self.costs.latency_s }
    }
}

impl Traffic {
    fn none(ranks: usize) -> Self {
        Self { messages: 0.0, handling_s: vec![0.0; ranks], round_trip_s: 0.0, lateness: 0.0 }
    }

    /// The greatest of n normal deviates is about √(2 ln n), and over a lookahead a thread's steps average out.
    fn keep_pace(&mut self, threads: u32, lookahead: Step) {
        let lateness = (2.0 * f64::from(threads.max(1)).ln() / f64::from(lookahead)).sqrt();
        self.lateness = self.lateness.max(lateness);
    }

    fn send(&mut self, from: Rank, to: Rank, message_s: f64, period: Step) {
        self.messages += 1.0 / f64::from(period);
        for end in [from, to] {
            self.handling_s[end as usize] += message_s / 2.0 / f64::from(period);
        }
    }

    /// A batch is computed and then travels, while the other batches that fit in the lookahead are under way.
    fn wait_for(&mut self, path_s: f64, step_s: f64, period: Step, lookahead: Step) {
        let under_way = f64::from((lookahead / period).max(1) * period);
        self.round_trip_s = self.round_trip_s.max((path_s + f64::from(period) * step_s) / under_way);
    }
}

fn piece_s(workload: &Workload, (population, neurons): &Piece) -> f64 {
    workload.cost_s(*population, neurons.len() as u32)
}

fn greatest(times_s: impl Iterator<Item = f64>) -> f64 {
    times_s.fold(0.0, f64::max)
}
