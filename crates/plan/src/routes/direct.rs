//! One channel for each pair of ranks that a projection joins.
//!
//! Under rules that depend on distance, most pairs are not joined. A channel then carries only the neurons near its
//! receiver, and sends as rarely as their delays allow.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::ops::Range;

use ranvier_model::{NeuronId, Projection, Step, Territory};

use super::cadence::Cadence;
use super::{Inbound, Outbound, Routes};
use crate::Rank;
use crate::graph::{Bundle, Edge, PopulationGraph};
use crate::placement::Ownership;

pub(crate) struct Direct<'a> {
    graph: &'a PopulationGraph<'a>,
    ownership: &'a Ownership,
    cadence: Cadence,
    /// Of each working rank, if any rule depends on distance.
    territories: Option<BTreeMap<Rank, OnceCell<Territory>>>,
}

/// What both ends know of a channel.
struct DirectChannel {
    bundle: Bundle,
    neurons: Option<Vec<Range<NeuronId>>>,
    slack: Step,
}

impl<'a> Direct<'a> {
    pub fn new(graph: &'a PopulationGraph<'a>, ownership: &'a Ownership, overlap: bool) -> Self {
        let crossing = graph.spike_edges().filter(|edge| ownership.is_crossed_by(edge));
        let lookaheads = crossing.map(|edge| edge.lookahead);
        let unknown = || ownership.working_ranks().into_iter().map(|rank| (rank, OnceCell::new())).collect();
        let territories = graph.has_space().then(unknown);
        Self { graph, ownership, cadence: Cadence::new(lookaheads, overlap), territories }
    }

    pub fn routes(&self, rank: Rank) -> Routes {
        let own = self.ownership.populations(rank);
        let (mut needs, mut supplies) = (BTreeMap::<usize, Bundle>::new(), BTreeMap::<usize, Bundle>::new());
        for edge in self.graph.spike_edges() {
            if own.contains(edge.target) {
                needs.entry(edge.source).or_default().add(edge);
            }
            if own.contains(edge.source) {
                supplies.entry(edge.target).or_default().add(edge);
            }
        }
        let of_own = |end: fn(&Edge) -> usize| -> Vec<&Projection> {
            let edges = self.graph.spike_edges().filter(|edge| own.contains(end(edge)));
            edges.map(|edge| &self.graph.network.projections[edge.projection]).collect()
        };
        let (incoming, outgoing) = (of_own(|edge| edge.target), of_own(|edge| edge.source));
        let inbound = self.by_peer(rank, &needs).filter_map(|(from, bundle)| {
            let DirectChannel { bundle: Bundle { sources, lookahead }, neurons, slack } =
                self.link(from, rank, bundle, &incoming)?;
            Some(Inbound {
                from,
                channel: 0,
                carries: sources.clone(),
                take: sources,
                lookahead: Some(lookahead),
                neurons,
                slack,
            })
        });
        let outbound = self.by_peer(rank, &supplies).filter_map(|(to, bundle)| {
            let DirectChannel { bundle, neurons, .. } = self.link(rank, to, bundle, &outgoing)?;
            let period = self.cadence.period(bundle.lookahead);
            Some(Outbound {
                to,
                channel: 0,
                period,
                populations: bundle.sources,
                neurons,
                own: true,
                merges: Vec::new(),
            })
        });
        Routes { inbound: inbound.collect(), outbound: outbound.collect(), ..Routes::default() }
    }

    /// How many messages a rank sends in the time between two on the tightest link.
    pub fn messages_a_tick(&self, rank: Rank) -> f64 {
        let tick = self.cadence.period(0);
        self.routes(rank).outbound.iter().map(|channel| f64::from(tick) / f64::from(channel.period)).sum()
    }

    /// Narrows the `bundle` between two ranks' populations down to what their neurons need, if anything.
    fn link(
        &self,
        from: Rank,
        to: Rank,
        bundle: Bundle,
        projections: &[&Projection],
    ) -> Option<DirectChannel> {
        let Some(territories) = &self.territories else {
            return Some(DirectChannel { bundle, neurons: None, slack: 0 });
        };
        let network = self.graph.network;
        let [sender, receiver] = [from, to].map(|rank| {
            territories[&rank]
                .get_or_init(|| Territory::new(network, self.ownership.pieces(rank).map(|piece| piece.1)))
        });
        let subscription = receiver.subscription_to(network, sender, projections.iter().copied())?;
        let sources =
            subscription.neurons.iter().map(|neurons| network.population_of(neurons.start)).collect();
        let bundle = Bundle { sources, lookahead: subscription.lookahead };
        Some(DirectChannel { bundle, neurons: Some(subscription.neurons), slack: subscription.slack })
    }

    /// Regroups bundles from the population at their far end to the other ranks that own some of it.
    fn by_peer(&self, rank: Rank, bundles: &BTreeMap<usize, Bundle>) -> impl Iterator<Item = (Rank, Bundle)> {
        let mut peers = BTreeMap::<Rank, Bundle>::new();
        for (&far_end, bundle) in bundles {
            for peer in self.ownership.owners(far_end).filter(|&peer| peer != rank) {
                let all = peers.entry(peer).or_default();
                all.sources.union_with(&bundle.sources);
                all.lookahead = all.lookahead.min(bundle.lookahead);
            }
        }
        peers.into_iter()
    }
}
