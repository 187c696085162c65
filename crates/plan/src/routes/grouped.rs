//! Exchange by groups, in three stages that feed only forwards.
//!
//! 1. A group's ranks all-gather their own spikes, often.
//! 2. One of them, which now has them all, ships them to a gateway of each group that they feed, less often.
//! 3. The gateways' imports are all-gathered over the receiving group's tree.

use std::collections::BTreeMap;

use ranvier_model::Step;

use super::cadence::Cadence;
use super::tree::{Hop, Tree};
use super::{ChannelId, Inbound, Outbound, Routes};
use crate::graph::{Edge, PopulationGraph};
use crate::placement::Ownership;
use crate::{Pattern, PopulationSet, Rank};

/// A group that more groups feed gets more gateways, and one that feeds more gets more senders.
const LINKS_PER_GATEWAY: usize = 12;

pub(crate) struct Grouped {
    groups: Vec<GroupRoutes>,
    links: Vec<GroupLink>,
    group_of: Vec<usize>,
}

struct GroupRoutes {
    tree: Tree,
    /// Its own populations that feed anything.
    inner: Gather,
    /// Others' populations that feed it.
    imports: Gather,
}

/// One all-gather over a group's tree.
struct Gather {
    populations: PopulationSet,
    /// How many of the tree's first members add spikes.
    contributors: usize,
    /// The least of the projections into the group that it serves; `Step::MAX` if there are none.
    lookahead: Step,
    period: Step,
}

/// The way from one group to another. It needs no channel if the sender is the gateway.
struct GroupLink {
    source: usize,
    target: usize,
    sender: Rank,
    gateway: Rank,
    populations: PopulationSet,
}

/// What a rank can pass on.
#[derive(Clone, Default)]
struct Supply {
    own: bool,
    inbound: Vec<usize>,
}

impl Grouped {
    pub fn new(
        graph: &PopulationGraph,
        ownership: &Ownership,
        hosts: &[usize],
        pattern: Pattern,
        overlap: bool,
    ) -> Self {
        let mut plan =
            Self { groups: Vec::new(), links: Vec::new(), group_of: graph.group_of(ownership.groups()) };
        for index in 0..ownership.groups().len() {
            let tree = Tree::new(ownership.members(index), hosts, pattern);
            plan.groups.push(GroupRoutes {
                inner: Gather::new(tree.members.len()),
                imports: Gather::new(0),
                tree,
            });
        }

        let mut feeds = vec![BTreeMap::<usize, PopulationSet>::new(); plan.groups.len()];
        for edge in graph.spike_edges() {
            let (source, target) = (plan.group_of[edge.source], plan.group_of[edge.target]);
            plan.groups[source].inner.populations.insert(edge.source);
            let group = &mut plan.groups[target];
            let gather = if source == target { &mut group.inner } else { &mut group.imports };
            gather.populations.insert(edge.source);
            gather.lookahead = gather.lookahead.min(edge.lookahead);
            if source != target {
                feeds[target].entry(source).or_default().insert(edge.source);
            }
        }
        plan.lay_links(ownership, feeds);
        plan.set_periods(overlap);
        plan
    }

    fn lay_links(&mut self, ownership: &Ownership, feeds: Vec<BTreeMap<usize, PopulationSet>>) {
        let mut shipped = vec![0; self.groups.len()];
        for (target, feeds) in feeds.into_iter().enumerate().filter(|(_, feeds)| !feeds.is_empty()) {
            let members = &self.groups[target].tree.members;
            let is_at_hand = |source| ownership.members(source).binary_search(&members[0]).is_ok();
            let distant = feeds.keys().filter(|&&source| !is_at_hand(source)).count();
            let gateways = &members[..distant.div_ceil(LINKS_PER_GATEWAY).clamp(1, members.len())];
            let mut turn = 0;
            for (source, populations) in feeds {
                // A gateway that passes on its own spikes must be the one way in for every group that it is part of,
                // or some would come twice. So only the first gateway does that.
                let (mut sender, mut gateway) = (gateways[0], gateways[0]);
                if !is_at_hand(source) {
                    // The heads take turns, from the last, since the first is the gateway. They have all of the
                    // group's spikes soonest, and they forward already.
                    let Tree { members, heads, .. } = &self.groups[source].tree;
                    sender = match shipped[source] / LINKS_PER_GATEWAY {
                        round if round < *heads => members[heads - 1 - shipped[source] % heads],
                        round => members[round % members.len()],
                    };
                    gateway =
                        Some(gateways[turn % gateways.len()]).filter(|&it| it != sender).unwrap_or(gateway);
                    shipped[source] += 1;
                    turn += 1;
                }
                self.links.push(GroupLink { source, target, sender, gateway, populations });
            }
            self.groups[target].imports.contributors = gateways.len();
        }
    }

    fn set_periods(&mut self, overlap: bool) {
        let spread = self.groups.iter().filter(|group| group.tree.members.len() > 1);
        let inner = spread.map(|group| group.inner.lookahead);
        let imports = self.groups.iter().map(|group| group.imports.lookahead);
        let cadence = Cadence::new(inner.chain(imports), overlap);
        for GroupRoutes { inner, imports, .. } in &mut self.groups {
            inner.period = cadence.period(inner.lookahead);
            imports.period = cadence.period(imports.lookahead);
        }
        // Imports merge into one channel, so each must keep up with the tightest of them, from its origin on.
        for link in &self.links {
            let period = self.groups[link.target].imports.period;
            let origin = &mut self.groups[link.source].inner;
            origin.period = origin.period.min(period);
        }
    }

    /// By all ranks together. Channels that happen to share a frame are counted apart.
    pub fn messages_per_step(&self) -> f64 {
        let gathers =
            self.groups.iter().flat_map(|group| [&group.inner, &group.imports].map(|it| (&group.tree, it)));
        let gathering = gathers.filter(|(_, gather)| !gather.populations.is_empty()).map(|(tree, gather)| {
            let hops = (0..tree.members.len()).flat_map(|member| tree.hops(member, gather.contributors));
            hops.filter(|hop| matches!(hop, Hop::Send(_))).count() as f64 / f64::from(gather.period)
        });
        let crossing = self.links.iter().filter(|link| link.sender != link.gateway);
        gathering.chain(crossing.map(|link| 1.0 / f64::from(self.groups[link.target].imports.period))).sum()
    }

    pub fn routes(&self, graph: &PopulationGraph, ownership: &Ownership, rank: Rank) -> Routes {
        let own = ownership.populations(rank);
        let own_groups: BTreeMap<usize, &GroupRoutes> =
            own.iter().map(|population| self.group_of[population]).map(|at| (at, &self.groups[at])).collect();

        // A source in one of the rank's groups comes by that group's inner gather. Any other comes with the
        // imports of the group in which it is needed soonest.
        let mut needs = vec![[Vec::new(), Vec::new()]; self.groups.len()];
        for edge in graph.tightest_into(&own) {
            match self.group_of[edge.source] {
                source if own_groups.contains_key(&source) => needs[source][0].push(edge),
                _ => needs[self.group_of[edge.target]][1].push(edge),
            }
        }

        let mut routes = Routes::default();
        let mut gathered = BTreeMap::new();
        for (&index, group) in &own_groups {
            let stage =
                Stage { channel: 2 * index as ChannelId, gather: &group.inner, needs: &needs[index][0] };
            let own = Supply { own: true, inbound: Vec::new() };
            gathered.insert(index, stage.all_gather(&mut routes, &group.tree, rank, own));
        }

        let mut imported = vec![Supply::default(); self.groups.len()];
        for (channel, link) in (2 * self.groups.len() as ChannelId..).zip(&self.links) {
            let import = &mut imported[link.target];
            match (link.sender == rank, link.gateway == rank) {
                (true, true) => {
                    import.own = true;
                    import.inbound.extend(&gathered[&link.source].inbound);
                }
                (true, false) => routes.outbound.push(Outbound {
                    neurons: None,
                    to: link.gateway,
                    channel,
                    period: self.groups[link.target].imports.period,
                    populations: link.populations.clone(),
                    own: true,
                    merges: gathered[&link.source].inbound.clone(),
                }),
                (false, true) => {
                    let needs =
                        needs[link.target][1].iter().filter(|edge| link.populations.contains(edge.source));
                    import.inbound.push(listen(&mut routes, link.sender, channel, &link.populations, needs));
                }
                (false, false) => {}
            }
        }

        for (&index, group) in &own_groups {
            let channel = 2 * index as ChannelId + 1;
            let stage = Stage { channel, gather: &group.imports, needs: &needs[index][1] };
            stage.all_gather(&mut routes, &group.tree, rank, imported[index].clone());
        }
        routes
    }
}

impl Gather {
    fn new(contributors: usize) -> Self {
        Self { populations: PopulationSet::default(), contributors, lookahead: Step::MAX, period: 1 }
    }
}

/// An all-gather as one rank sees it.
struct Stage<'a> {
    channel: ChannelId,
    gather: &'a Gather,
    needs: &'a [Edge],
}

impl Stage<'_> {
    /// Adds the rank's channels, given what it contributes, and returns what it has afterwards.
    fn all_gather(&self, routes: &mut Routes, tree: &Tree, rank: Rank, mut supply: Supply) -> Supply {
        if self.gather.populations.is_empty() {
            return supply;
        }
        let member = tree.position(rank).expect("a rank is a member of its populations' groups");
        for hop in tree.hops(member, self.gather.contributors) {
            match hop {
                Hop::Receive(from) => supply.inbound.push(listen(
                    routes,
                    from,
                    self.channel,
                    &self.gather.populations,
                    self.needs.iter(),
                )),
                Hop::Send(to) => {
                    let is_news = |&index: &usize| {
                        let Inbound { from, channel, .. } = routes.inbound[index];
                        (from, channel) != (to, self.channel)
                    };
                    let merges = supply.inbound.iter().copied().filter(is_news).collect();
                    routes.outbound.push(Outbound {
                        neurons: None,
                        to,
                        channel: self.channel,
                        period: self.gather.period,
                        populations: self.gather.populations.clone(),
                        own: supply.own,
                        merges,
                    });
                }
            }
        }
        supply
    }
}

/// Adds an inbound channel, and returns its index.
fn listen<'a>(
    routes: &mut Routes,
    from: Rank,
    channel: ChannelId,
    carries: &PopulationSet,
    needs: impl Iterator<Item = &'a Edge> + Clone,
) -> usize {
    let lookahead = needs.clone().map(|edge| edge.lookahead).min();
    let take = needs.map(|edge| edge.source).collect();
    routes.inbound.push(Inbound {
        from,
        channel,
        carries: carries.clone(),
        take,
        lookahead,
        neurons: None,
        slack: 0,
    });
    routes.inbound.len() - 1
}
