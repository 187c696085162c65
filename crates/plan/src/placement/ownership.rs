//! A layout, indexed for the questions that routes ask.

use std::collections::BTreeMap;

use ranvier_model::{Network, PopulationRange};

use super::{Layout, Line};
use crate::graph::Edge;
use crate::{PopulationSet, Rank};

pub(crate) struct Ownership {
    pieces: BTreeMap<Rank, Vec<PopulationRange>>,
    /// By population.
    owners: Vec<Vec<Rank>>,
    /// The layout's groups, but those that lie wholly in the same rank are one here, which saves channels.
    groups: Vec<Vec<usize>>,
    members: Vec<Vec<Rank>>,
}

impl Ownership {
    pub fn new(network: &Network, layout: &Layout) -> Self {
        let lines: Vec<_> = layout.groups.iter().map(|group| Line::new(network, group)).collect();
        let (mut pieces, mut owners) =
            (BTreeMap::<_, Vec<_>>::new(), vec![Vec::new(); network.populations.len()]);
        for segment in layout.segments() {
            for piece in lines[segment.group].pieces(segment.span) {
                owners[piece.0].push(segment.rank);
                pieces.entry(segment.rank).or_default().push(piece);
            }
        }
        let ascending = |mut ranks: Vec<Rank>| {
            ranks.sort_unstable();
            ranks.dedup();
            ranks
        };
        let owners: Vec<_> = owners.into_iter().map(ascending).collect();

        let (mut groups, mut members, mut fused) = (Vec::<Vec<usize>>::new(), Vec::new(), BTreeMap::new());
        for group in &layout.groups {
            let ranks = ascending(group.populations.iter().flat_map(|&it| owners[it].clone()).collect());
            let index = if let [only] = ranks[..] {
                *fused.entry(only).or_insert(groups.len())
            } else {
                groups.len()
            };
            if index == groups.len() {
                groups.push(Vec::new());
                members.push(ranks);
            }
            groups[index].extend(&group.populations);
        }
        Self { pieces, owners, groups, members }
    }

    /// The populations of each group.
    pub fn groups(&self) -> &[Vec<usize>] {
        &self.groups
    }

    /// The ranks that own some of `group`, ascending.
    pub fn members(&self, group: usize) -> &[Rank] {
        &self.members[group]
    }

    /// The ranks that own any neurons, ascending.
    pub fn working_ranks(&self) -> Vec<Rank> {
        self.pieces.keys().copied().collect()
    }

    /// What `rank` owns, in the order of the lines.
    pub fn pieces(&self, rank: Rank) -> impl Iterator<Item = PopulationRange> {
        self.pieces.get(&rank).into_iter().flatten().cloned()
    }

    pub fn populations(&self, rank: Rank) -> PopulationSet {
        self.pieces(rank).map(|(population, _)| population).collect()
    }

    /// Whether the two populations of an `edge` are not both wholly in one rank.
    pub fn is_crossed_by(&self, edge: &Edge) -> bool {
        self.owners[edge.source].len() != 1 || self.owners[edge.source] != self.owners[edge.target]
    }

    /// The ranks that own some of `population`, ascending.
    pub fn owners(&self, population: usize) -> impl Iterator<Item = Rank> {
        self.owners[population].iter().copied()
    }
}
