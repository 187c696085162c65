//! How long a step of a plan will take: the busiest rank's work, and the wait for spikes that it cannot hide.

use std::collections::BTreeSet;

use ranvier_engine::CostModel;
use ranvier_model::Step;

use crate::cost::{self, SPIKE_IN_MESSAGE_S, Workload};
use crate::machine::hosts;
use crate::placement::{Layout, Ownership};
use crate::routes::Scheme;
use crate::routes::direct::Direct;
use crate::routes::grouped::{Gather, Grouped};
use crate::routes::tree::Tree;
use crate::wiring::Wiring;
use crate::{Costs, Machine, PopulationSet, Rank};

/// Direct routes can have ranks x ranks channels, so on more ranks than this only a sample is looked at.
const DIRECT_SAMPLE: usize = 48;
/// How many threads can work at once on what was cut as the share of one.
const THREADS_ON_A_SHARE: f64 = 2.0;

/// For one step.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Forecast {
    pub time_s: f64,
    /// By all ranks. Channels that happen to share a frame are counted apart.
    pub messages: f64,
    /// The mean computing time of the ranks that own anything...
    pub mean_computing_s: f64,
    /// ...and that of the busiest over it.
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

/// The messages of a step, and who must wait for them.
struct Traffic {
    messages: f64,
    /// Each rank's time for sending and receiving, on a usual core.
    handling_s: Vec<f64>,
    couplings: Vec<Coupling>,
    /// For each machine, how many are in lock step with it, itself included.
    lock_step: Vec<usize>,
}

/// Some ranks, which can run only so far past spikes that take so long to reach them.
struct Coupling {
    ranks: Vec<Rank>,
    path_s: f64,
    period: Step,
    lookahead: Step,
}

impl<'a> Forecaster<'a> {
    pub fn new(wiring: &'a Wiring<'a>, model: &CostModel, machines: &'a [Machine], costs: &'a Costs) -> Self {
        let workload = Workload::new(wiring.network, model, costs, machines);
        Self { wiring, machines, costs, workload, hosts: hosts(machines) }
    }

    /// `planned` is the workload by which ranks have cut their work for their threads.
    pub fn forecast(&self, layout: &Layout, scheme: Scheme, planned: &Workload) -> Forecast {
        let ownership = Ownership::new(self.wiring.network, layout);
        let ranks = 0..layout.ranks();
        let computing_s: Vec<f64> = ranks.map(|rank| self.computing_s(&ownership, rank, planned)).collect();
        let mut traffic = Traffic::none(self.hosts.len(), self.lock_step(&ownership));
        match scheme.pattern {
            Some(pattern) => self.grouped_traffic(
                &Grouped::new(self.wiring, &ownership, &self.hosts, pattern, scheme.overlap),
                &mut traffic,
            ),
            None => self.direct_traffic(&Direct::new(self.wiring, &ownership, scheme.overlap), &mut traffic),
        }
        let busy_s = self.busy_s(&computing_s, &traffic.handling_s);
        let coupled_s = traffic.couplings.iter().map(|coupling| self.coupled_step_s(coupling, &busy_s));

        let working = computing_s.iter().filter(|&&time_s| time_s > 0.0).count();
        let mean_s = computing_s.iter().sum::<f64>() / working.max(1) as f64;
        Forecast {
            time_s: greatest(coupled_s.chain(busy_s.iter().copied())),
            messages: traffic.messages,
            mean_computing_s: mean_s,
            imbalance: if working > 0 { greatest(computing_s.into_iter()) / mean_s } else { 1.0 },
        }
    }

    /// What `rank` would take if its threads shared the work evenly, on a usual core each.
    pub fn even_computing_s(&self, ownership: &Ownership, rank: Rank) -> f64 {
        let costs_s =
            ownership.offsets(rank).map(|(population, neurons)| self.workload.cost_s(population, &neurons));
        costs_s.sum::<f64>() / f64::from(self.machine(rank).threads.max(1))
    }

    fn computing_s(&self, ownership: &Ownership, rank: Rank, planned: &Workload) -> f64 {
        let (machine, even_s) = (self.machine(rank), self.even_computing_s(ownership, rank));
        let threads = f64::from(machine.threads.max(1));
        // A population that has become busier than was planned lies on too few threads.
        let costs_s = || {
            ownership
                .offsets(rank)
                .map(|(at, neurons)| [planned, &self.workload].map(|it| it.cost_s(at, &neurons)))
        };
        let share_s = costs_s().map(|[planned_s, _]| planned_s).sum::<f64>() / threads;
        let on_its_threads_s =
            |[planned_s, true_s]: [f64; 2]| true_s / (planned_s / share_s).max(1.0) / THREADS_ON_A_SHARE;
        even_s.max(greatest(costs_s().map(on_its_threads_s))) * threads / machine.rank_power()
    }

    /// Each rank's time for computing and messages. Ranks that take turns on a core also wait for each other's.
    fn busy_s(&self, computing_s: &[f64], handling_s: &[f64]) -> Vec<f64> {
        let (mut busy_s, mut ranks) =
            (Vec::with_capacity(computing_s.len()), computing_s.iter().zip(handling_s));
        for machine in self.machines {
            let own_s = |(computing_s, handling_s): (&f64, &f64)| {
                computing_s * cost::slowdown_by_ranks(machine) / machine.turns() + handling_s / machine.speed
            };
            let own_s: Vec<f64> = ranks.by_ref().take(machine.ranks as usize).map(own_s).collect();
            let others_s = own_s.iter().sum::<f64>() / own_s.len().max(1) as f64 * (machine.turns() - 1.0);
            busy_s.extend(own_s.iter().map(|own_s| own_s + others_s));
        }
        busy_s
    }

    /// For each machine, how many are in lock step with it. A rank that has parts of two groups chains them together.
    fn lock_step(&self, ownership: &Ownership) -> Vec<usize> {
        let mut lock_step = vec![1; self.machines.len()];
        for chain in ownership.group_ranks().chunk_by(|before, next| next.start < before.end) {
            let ranks = chain[0].start..chain[chain.len() - 1].end;
            let working = ranks.filter(|&rank| ownership.pieces(rank).next().is_some());
            let hosts: BTreeSet<usize> = working.map(|rank| self.hosts[rank as usize]).collect();
            hosts.iter().for_each(|&host| lock_step[host] = lock_step[host].max(hosts.len()));
        }
        lock_step
    }

    fn coupled_step_s(
        &self,
        Coupling { ranks, path_s, period, lookahead }: &Coupling,
        busy_s: &[f64],
    ) -> f64 {
        let machines = || ranks.iter().map(|&rank| self.machine(rank));
        let jitter = cost::jitter(machines().map(|machine| machine.threads).sum(), *lookahead);
        // Ranks that take turns on a core fill each other's gaps.
        let jitter = jitter / greatest(machines().map(Machine::turns)).sqrt();
        let meeting_s = greatest(machines().map(|machine| cost::meeting_s(machine.threads, *lookahead)));
        let working_s =
            greatest(ranks.iter().map(|&rank| busy_s[rank as usize])) * (1.0 + jitter) + meeting_s;
        // If two batches fit into the lookahead, one travels while the next is computed.
        let under_way = f64::from((lookahead / period).max(1)) * f64::from(*period);
        working_s.max((path_s + f64::from(*period) * working_s) / under_way)
    }

    fn direct_traffic(&self, direct: &Direct, traffic: &mut Traffic) {
        let ranks = self.hosts.len();
        let stride = if ranks <= DIRECT_SAMPLE { 1 } else { ranks / 8 };
        let samples = ranks.div_ceil(stride) as f64;
        for first in (0..ranks).step_by(stride) {
            let (rank, routes) = (first as Rank, direct.routes(first as Rank));
            let mut handling_s = 0.0;
            for channel in &routes.outbound {
                traffic.messages += ranks as f64 / samples / f64::from(channel.period);
                handling_s += self.message_s(rank, channel.to) / f64::from(channel.period);
            }
            let mut heard = PopulationSet::default();
            routes.inbound.iter().for_each(|channel| heard.insert_all(&channel.carries));
            handling_s += self.decoding_s(&heard);
            traffic.handling_s[first..(first + stride).min(ranks)].fill(handling_s);

            let senders =
                routes.inbound.iter().filter_map(|channel| Some((channel.lookahead?, channel.from)));
            let own = direct.inner_lookahead(rank).map(|lookahead| (lookahead, rank));
            let mut nearest_first: Vec<(Step, Rank)> = senders.chain(own).collect();
            nearest_first.sort_unstable();
            let mut ranks = vec![rank];
            for alike in nearest_first.chunk_by(|a, b| a.0 == b.0) {
                ranks.extend(alike.iter().map(|&(_, from)| from).filter(|&from| from != rank));
                let (lookahead, period) = (alike[0].0, direct.period(alike[0].0));
                let machines =
                    traffic.lock_step[self.hosts[first]].max(self.count_machines(ranks.iter().copied()));
                let path_s = self.hearing_s(rank, &ranks[1..], machines);
                traffic.couplings.push(Coupling { ranks: ranks.clone(), path_s, period, lookahead });
            }
        }
    }

    fn grouped_traffic(&self, grouped: &Grouped, traffic: &mut Traffic) {
        let mut gathered_s = Vec::new();
        for group in &grouped.groups {
            let Gather { period, lookahead, .. } = group.inner;
            let machines = traffic.lock_step[self.hosts[group.tree.members[0] as usize]];
            let path_s = self.all_gather_s(&group.tree, &group.inner, machines, traffic);
            traffic.couplings.push(Coupling { ranks: group.tree.members.clone(), path_s, period, lookahead });
            gathered_s.push(path_s);
        }
        for links in grouped.links.chunk_by(|a, b| a.target == b.target) {
            let group = &grouped.groups[links[0].target];
            let Gather { period, lookahead, .. } = group.imports;
            let crossing = || links.iter().filter(|link| link.sender != link.gateway);
            for link in crossing() {
                let message_s = self.message_s(link.sender, link.gateway);
                traffic.send(link.sender, link.gateway, message_s, period);
            }
            let senders: Vec<Rank> = crossing().map(|link| link.sender).collect();
            // Where two batches fit into the lookahead, the slack absorbs a slow message and each hop takes the usual
            // time. Otherwise the senders are in lock step with the group.
            let (crossing_s, machines) = if lookahead >= 2 * period {
                (greatest(crossing().map(|link| self.hearing_s(link.gateway, &[link.sender], 1))), 1)
            } else {
                let machines = self.count_machines(senders.iter().chain(&group.tree.members).copied());
                (self.hearing_s(links[0].gateway, &senders, machines), machines)
            };
            let path_s = greatest(links.iter().map(|link| gathered_s[link.source]))
                + crossing_s
                + self.all_gather_s(&group.tree, &group.imports, machines, traffic);
            let ranks = [&group.tree.members[..], &senders].concat();
            traffic.couplings.push(Coupling { ranks, path_s, period, lookahead });
        }
    }

    /// Counts the messages of an all-gather, and gives the time of its longest path with so many `machines` in lock step.
    fn all_gather_s(&self, tree: &Tree, gather: &Gather, machines: usize, traffic: &mut Traffic) -> f64 {
        if gather.populations.is_empty() {
            return 0.0;
        }
        let rank = |member: usize| tree.members[member];
        let decoding_s = self.decoding_s(&gather.populations);
        tree.members.iter().for_each(|&member| traffic.handling_s[member as usize] += decoding_s);
        let mut send = |from: usize, to: usize| {
            traffic.send(rank(from), rank(to), self.message_s(rank(from), rank(to)), gather.period);
        };

        let mut children = vec![Vec::new(); tree.members.len()];
        // The time from each member down to the last of those below it, which is also the time up.
        let mut below_s = vec![0.0_f64; tree.members.len()];
        for (child, parent) in tree.branches().rev() {
            if child < gather.contributors {
                send(child, parent);
            }
            send(parent, child);
            children[parent].push(rank(child));
            below_s[parent] =
                below_s[parent].max(below_s[child] + self.hearing_s(rank(child), &children[child], machines));
        }
        let down_s = greatest(
            (0..tree.roots).map(|root| below_s[root] + self.hearing_s(rank(root), &children[root], machines)),
        );
        let up_s = if gather.contributors > tree.roots { down_s } else { 0.0 };

        for from in 0..tree.roots.min(gather.contributors) {
            (0..tree.roots).filter(|&to| to != from).for_each(|to| send(from, to));
        }
        up_s + self.hearing_s(rank(0), &tree.members[1..tree.roots], machines) + down_s
    }

    /// How long `rank` waits until it has heard from all of `others`, if they send at the same moment.
    fn hearing_s(&self, rank: Rank, others: &[Rank], machines: usize) -> f64 {
        let remote = || others.iter().filter(|&&other| !self.are_together(rank, other));
        if remote().next().is_none() {
            return others.first().map_or(0.0, |&other| self.message_s(rank, other));
        }
        let poorest_link_s = greatest(remote().chain([&rank]).map(|&it| self.machine(it).extra_latency_s));
        self.costs.round_s(remote().count(), machines) + poorest_link_s
    }

    /// The processor time of an empty message, at both ends together.
    fn message_s(&self, from: Rank, to: Rank) -> f64 {
        if self.are_together(from, to) {
            cost::local_message_s(self.machine(from).turns() > 1.0)
        } else {
            self.costs.message_s
        }
    }

    /// The time to decode what `populations` fire in a step.
    fn decoding_s(&self, populations: &PopulationSet) -> f64 {
        let spikes_hz =
            populations.iter().map(|at| self.costs.rates_hz[at] * f64::from(self.wiring.size(at)));
        spikes_hz.sum::<f64>() * self.wiring.network.dt_ms / 1000.0 * SPIKE_IN_MESSAGE_S
    }

    fn count_machines(&self, ranks: impl Iterator<Item = Rank>) -> usize {
        ranks.map(|rank| self.hosts[rank as usize]).collect::<BTreeSet<_>>().len()
    }

    fn are_together(&self, a: Rank, b: Rank) -> bool {
        self.hosts[a as usize] == self.hosts[b as usize]
    }

    fn machine(&self, rank: Rank) -> &Machine {
        &self.machines[self.hosts[rank as usize]]
    }
}

impl Traffic {
    fn none(ranks: usize, lock_step: Vec<usize>) -> Self {
        Self { messages: 0.0, handling_s: vec![0.0; ranks], couplings: Vec::new(), lock_step }
    }

    fn send(&mut self, from: Rank, to: Rank, message_s: f64, period: Step) {
        self.messages += 1.0 / f64::from(period);
        for end in [from, to] {
            self.handling_s[end as usize] += message_s / 2.0 / f64::from(period);
        }
    }
}

fn greatest(times_s: impl Iterator<Item = f64>) -> f64 {
    times_s.fold(0.0, f64::max)
}
