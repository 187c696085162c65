//! The channels for the values that synapses read from their sources.
//!
//! They run directly from the owner of the sources to the owner of the synapses, however spikes travel. Forwarding would give
//! a rank the values of whole populations in each step, of which it may read only a few.

use std::collections::BTreeMap;
use std::ops::Range;
use std::slice;

use ranvier_model::{Network, NeuronId, Projection, Rule, Step, Symmetry, Territory};

use super::cadence::Cadence;
use crate::Rank;
use crate::graph::{Edge, PopulationGraph};
use crate::placement::Ownership;

/// A channel that carries values, as one of its ends sees it. The receiver says which neurons it wants when the epoch begins.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ValueRoute {
    /// The other end.
    pub peer: Rank,
    /// The sender's neurons that the receiver may want. They ascend.
    pub neurons: Vec<Range<NeuronId>>,
    /// The receiver may run this many steps past the stamp of the last values that it has.
    pub lookahead: Step,
    /// The first batch goes as soon as it can, and later ones at the multiples of this.
    pub period: Step,
}

pub(crate) struct ValueRouter<'a> {
    graph: &'a PopulationGraph<'a>,
    ownership: &'a Ownership,
    cadence: Cadence,
}

impl<'a> ValueRouter<'a> {
    pub fn new(graph: &'a PopulationGraph<'a>, ownership: &'a Ownership, overlap: bool) -> Self {
        let crossing = graph.value_edges().filter(|edge| ownership.is_crossed_by(edge));
        Self { graph, ownership, cadence: Cadence::new(crossing.map(|edge| edge.lookahead), overlap) }
    }

    /// The channels into a `rank`, ascending by sender.
    pub fn inbound(&self, rank: Rank) -> Vec<ValueRoute> {
        let peers = self.peers(rank, |edge| (edge.target, edge.source));
        peers.into_iter().filter_map(|(peer, edges)| self.route(peer, [peer, rank], &edges)).collect()
    }

    /// The channels out of a `rank`, ascending by receiver.
    pub fn outbound(&self, rank: Rank) -> Vec<ValueRoute> {
        let peers = self.peers(rank, |edge| (edge.source, edge.target));
        peers.into_iter().filter_map(|(peer, edges)| self.route(peer, [rank, peer], &edges)).collect()
    }

    /// The other ranks at the far ends of the edges whose near ends a `rank` has, each with those edges.
    fn peers(&self, rank: Rank, ends: fn(&Edge) -> (usize, usize)) -> BTreeMap<Rank, Vec<&'a Edge>> {
        let (own, mut peers) = (self.ownership.populations(rank), BTreeMap::<_, Vec<_>>::new());
        for edge in self.graph.value_edges() {
            let (near, far) = ends(edge);
            if own.contains(near) {
                for peer in self.ownership.owners(far).filter(|&peer| peer != rank) {
                    peers.entry(peer).or_default().push(edge);
                }
            }
        }
        peers
    }

    /// `None` if the rules of these `edges` cannot join the two ranks.
    fn route(&self, peer: Rank, [from, to]: [Rank; 2], edges: &[&Edge]) -> Option<ValueRoute> {
        let network = self.graph.network;
        let owned = |rank, population| {
            self.ownership.pieces(rank).filter(move |piece| piece.0 == population).map(|piece| piece.1)
        };
        let (mut neurons, mut lookahead) = (Vec::new(), Step::MAX);
        for edge in edges {
            let (projection, targets) =
                (&network.projections[edge.projection], Vec::from_iter(owned(to, edge.target)));
            for sources in owned(from, edge.source).filter(|it| may_join(network, projection, it, &targets)) {
                neurons.push(sources);
                lookahead = lookahead.min(edge.lookahead);
            }
        }
        neurons.sort_unstable_by_key(|range| range.start);
        neurons.dedup();
        let period = self.cadence.period(lookahead);
        (!neurons.is_empty()).then_some(ValueRoute { peer, neurons, lookahead, period })
    }
}

/// Whether a `projection` can have a synapse from some of its `sources` to some of its `targets`.
fn may_join(
    network: &Network,
    projection: &Projection,
    sources: &Range<NeuronId>,
    targets: &[Range<NeuronId>],
) -> bool {
    let sources = slice::from_ref(sources);
    let mirrored = network.opposite(projection).filter(|_| projection.symmetry != Symmetry::None);
    may_draw(network, projection, sources, targets)
        || mirrored.is_some_and(|index| may_draw(network, &network.projections[index], targets, sources))
}

/// The same for the synapses that its rule gives, without their mirror images.
fn may_draw(
    network: &Network,
    projection: &Projection,
    sources: &[Range<NeuronId>],
    targets: &[Range<NeuronId>],
) -> bool {
    match projection.rule {
        Rule::Spatial(_) => {
            let [sender, receiver] = [sources, targets].map(|it| Territory::new(network, it.iter().cloned()));
            receiver.subscription_to(network, &sender, [projection].into_iter()).is_some()
        }
        Rule::OneToOne if projection.parts.is_none() => {
            let indices = |population: usize, neurons: &[Range<NeuronId>]| {
                let first = network.populations[population].neurons.start;
                Vec::from_iter(neurons.iter().map(|it| it.start - first..it.end - first))
            };
            let targets = indices(projection.target, targets);
            let overlaps =
                |own: &Range<u32>| targets.iter().any(|it| it.start < own.end && own.start < it.end);
            indices(projection.source, sources).iter().any(overlaps)
        }
        Rule::FixedTotalNumber(0) => false,
        _ => true,
    }
}
