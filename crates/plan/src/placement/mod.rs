//! Which rank owns which neurons.

pub(crate) mod cutting;
pub(crate) mod grouping;
pub(crate) mod packing;

use std::ops::Range;

use ranvier_model::{Network, NeuronId};
use serde::{Deserialize, Serialize};

use crate::cost::{ALIGNMENT, WORTH_ALIGNING};
use crate::{Machine, PopulationSet, Rank};

/// All neurons on a line, group after group, and the line cut into ranks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Layout {
    /// The populations of each group, in their order on the line.
    pub groups: Vec<Vec<usize>>,
    /// Rank `r` has `cuts[r]..cuts[r + 1]` of the line.
    pub cuts: Vec<u32>,
    /// If set there is one group, and every population is cut in the proportions of the line.
    pub interleaved: bool,
}

/// Consecutive neurons of one population.
pub(crate) type Piece = (usize, Range<NeuronId>);

/// A layout, indexed for questions in both directions.
pub(crate) struct Ownership<'a> {
    network: &'a Network,
    layout: &'a Layout,
    order: Vec<usize>,
    /// Where each population lies on the line.
    spans: Vec<Range<u32>>,
    group_ranks: Vec<Range<Rank>>,
}

impl<'a> Ownership<'a> {
    pub fn new(network: &'a Network, layout: &'a Layout) -> Self {
        let order = layout.groups.concat();
        let mut spans = vec![0..0; order.len()];
        let mut end = 0;
        for &population in &order {
            spans[population] = end..end + network.populations[population].neurons.len() as u32;
            end = spans[population].end;
        }
        let group_span = |group: &Vec<usize>| spans[group[0]].start..spans[group[group.len() - 1]].end;
        let group_ranks = layout.groups.iter().map(|group| layout.ranks_over(&group_span(group))).collect();
        Self { network, layout, order, spans, group_ranks }
    }

    pub fn groups(&self) -> &[Vec<usize>] {
        &self.layout.groups
    }

    /// For each group, the ranks from its first owner to its last.
    pub fn group_ranks(&self) -> &[Range<Rank>] {
        &self.group_ranks
    }

    /// What `rank` owns, in the order of the line.
    pub fn pieces(&self, rank: Rank) -> impl Iterator<Item = Piece> {
        let nearby = if self.layout.interleaved {
            &self.order[..]
        } else {
            let share = self.layout.share(rank);
            let first = self.order.partition_point(|&population| self.spans[population].end <= share.start);
            let last = self.order.partition_point(|&population| self.spans[population].start < share.end);
            &self.order[first..last]
        };
        let pieces = nearby.iter().map(move |&population| (population, self.piece(rank, population)));
        pieces.filter(|(_, neurons)| !neurons.is_empty())
    }

    /// The same, with neurons counted from the start of their population.
    pub fn offsets(&self, rank: Rank) -> impl Iterator<Item = (usize, Range<u32>)> {
        self.pieces(rank).map(|(population, neurons)| {
            let first = self.network.populations[population].neurons.start;
            (population, neurons.start - first..neurons.end - first)
        })
    }

    pub fn populations(&self, rank: Rank) -> PopulationSet {
        self.pieces(rank).map(|(population, _)| population).collect()
    }

    /// The ranks that own some of `population`, ascending.
    pub fn owners(&self, population: usize) -> impl Iterator<Item = Rank> {
        let ranks = if self.layout.interleaved {
            self.group_ranks[0].clone()
        } else {
            self.layout.ranks_over(&self.spans[population])
        };
        ranks.filter(move |&rank| !self.piece(rank, population).is_empty())
    }

    /// The ranks that own some of `group`, ascending.
    pub fn members(&self, group: usize) -> Vec<Rank> {
        self.group_ranks[group].clone().filter(|&rank| self.pieces(rank).next().is_some()).collect()
    }

    /// The rank that is in both groups. There is at most one, as groups do not overlap on the line.
    pub fn shared_rank(&self, a: usize, b: usize) -> Option<Rank> {
        let (earlier, later) = (&self.group_ranks[a.min(b)], &self.group_ranks[a.max(b)]);
        earlier.contains(&later.start).then_some(later.start)
    }

    fn piece(&self, rank: Rank, population: usize) -> Range<NeuronId> {
        let (neurons, span) = (&self.network.populations[population].neurons, &self.spans[population]);
        let size = span.end - span.start;
        let offset = |cut: u32| {
            if !self.layout.interleaved {
                return cut.clamp(span.start, span.end) - span.start;
            }
            let exact = (u64::from(size) * u64::from(cut) / u64::from(self.network.neuron_count())) as u32;
            let is_large = size / self.layout.ranks() >= WORTH_ALIGNING;
            if is_large && exact < size { exact - exact % ALIGNMENT } else { exact }
        };
        let share = self.layout.share(rank);
        neurons.start + offset(share.start)..neurons.start + offset(share.end)
    }
}

impl Layout {
    pub fn ranks(&self) -> u32 {
        self.cuts.len() as u32 - 1
    }

    pub fn share(&self, rank: Rank) -> Range<u32> {
        self.cuts[rank as usize]..self.cuts[rank as usize + 1]
    }

    /// For each machine, whether it has any of the line.
    pub fn working_machines(&self, machines: &[Machine]) -> Vec<bool> {
        let mut end = 0;
        let is_working = machines.iter().map(|machine| {
            let first = end;
            end += machine.ranks as usize;
            self.cuts[end] > self.cuts[first]
        });
        is_working.collect()
    }

    pub fn working_machine_count(&self, machines: &[Machine]) -> usize {
        self.working_machines(machines).into_iter().filter(|&works| works).count()
    }

    fn ranks_over(&self, span: &Range<u32>) -> Range<Rank> {
        let first = self.cuts.partition_point(|&cut| cut <= span.start) - 1;
        first as Rank..self.cuts.partition_point(|&cut| cut < span.end) as Rank
    }

    /// Makes one group of the groups that lie wholly in the same rank, which saves channels.
    pub fn fuse_groups_within_ranks(mut self, network: &Network) -> Self {
        let group_ranks = Ownership::new(network, &self).group_ranks;
        let mut groups: Vec<_> = self.groups.into_iter().zip(group_ranks).collect();
        groups.dedup_by(|(next, next_ranks), (group, ranks)| {
            let fuse = ranks.len() == 1 && ranks == next_ranks;
            if fuse {
                group.append(next);
            }
            fuse
        });
        self.groups = groups.into_iter().map(|(group, _)| group).collect();
        self
    }
}
