//! One channel for each pair of ranks that a projection joins.

use std::collections::BTreeMap;

use ranvier_model::Step;

use super::cadence::Cadence;
use super::{Inbound, Outbound, Routes};
use crate::placement::Ownership;
use crate::wiring::{Edge, Wiring};
use crate::{PopulationSet, Rank};

pub(crate) struct Direct<'a> {
    wiring: &'a Wiring<'a>,
    ownership: &'a Ownership<'a>,
    cadence: Cadence,
}

impl<'a> Direct<'a> {
    pub fn new(wiring: &'a Wiring<'a>, ownership: &'a Ownership<'a>, overlap: bool) -> Self {
        let sole_owners: Vec<Option<Rank>> = (0..wiring.populations())
            .map(|population| {
                let mut owners = ownership.owners(population);
                owners.next().filter(|_| owners.next().is_none())
            })
            .collect();
        let crosses = |edge: &&Edge| {
            sole_owners[edge.source].is_none() || sole_owners[edge.source] != sole_owners[edge.target]
        };
        let lookaheads = wiring.edges.iter().filter(crosses).map(|edge| edge.lookahead);
        Self { wiring, ownership, cadence: Cadence::new(lookaheads, overlap) }
    }

    pub fn period(&self, lookahead: Step) -> Step {
        self.cadence.period(lookahead)
    }

    pub fn routes(&self, rank: Rank) -> Routes {
        let own = self.ownership.populations(rank);
        let needs = self.wiring.tightest_into(|target| own.contains(target));
        let inbound = self.by_peer(rank, needs.iter().map(|edge| (edge.source, edge)));
        let inbound = inbound.map(|(from, (take, lookahead))| Inbound {
            from,
            channel: 0,
            carries: take.clone(),
            take,
            lookahead: Some(lookahead),
        });

        let supplies: Vec<Edge> =
            own.iter().flat_map(|own| self.wiring.tightest_out_of(|source| source == own)).collect();
        let outbound = self.by_peer(rank, supplies.iter().map(|edge| (edge.target, edge)));
        let outbound = outbound.map(|(to, (populations, lookahead))| Outbound {
            to,
            channel: 0,
            period: self.period(lookahead),
            populations,
            own: true,
            merges: Vec::new(),
        });
        Routes { inbound: inbound.collect(), outbound: outbound.collect() }
    }

    /// The sources and least lookahead of `edges`, for each other rank that owns some of an edge's far end.
    fn by_peer<'e>(
        &self,
        rank: Rank,
        edges: impl Iterator<Item = (usize, &'e Edge)>,
    ) -> impl Iterator<Item = (Rank, (PopulationSet, Step))> {
        let mut peers = BTreeMap::new();
        for (far_end, edge) in edges {
            for peer in self.ownership.owners(far_end).filter(|&peer| peer != rank) {
                let (sources, lookahead) = peers.entry(peer).or_insert((PopulationSet::default(), Step::MAX));
                sources.insert(edge.source);
                *lookahead = edge.lookahead.min(*lookahead);
            }
        }
        peers.into_iter()
    }
}
