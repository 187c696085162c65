//! The network as a graph of populations.

use ranvier_model::{Network, Step};

/// A projection that has synapses.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Edge {
    pub source: usize,
    pub target: usize,
    pub lookahead: Step,
    pub synapses: f64,
}

/// All that a plan needs to know of the projections.
pub(crate) struct Wiring<'a> {
    pub network: &'a Network,
    pub edges: Vec<Edge>,
}

impl<'a> Wiring<'a> {
    pub fn new(network: &'a Network) -> Self {
        let edges = network.projections.iter().map(|projection| Edge {
            source: projection.source,
            target: projection.target,
            lookahead: network.lookahead_steps(projection),
            synapses: network.expected_synapses(projection),
        });
        Self { network, edges: edges.filter(|edge| edge.synapses > 0.0).collect() }
    }

    pub fn populations(&self) -> usize {
        self.network.populations.len()
    }

    pub fn size(&self, population: usize) -> u32 {
        self.network.populations[population].neurons.len() as u32
    }

    /// For each population that feeds one of `targets`, its edge there with the least lookahead.
    pub fn tightest_into(&self, targets: impl Fn(usize) -> bool) -> Vec<Edge> {
        self.tightest(|edge| targets(edge.target).then_some(edge.source))
    }

    /// For each population that one of `sources` feeds, the edge to it with the least lookahead.
    pub fn tightest_out_of(&self, sources: impl Fn(usize) -> bool) -> Vec<Edge> {
        self.tightest(|edge| sources(edge.source).then_some(edge.target))
    }

    fn tightest(&self, far_end: impl Fn(&Edge) -> Option<usize>) -> Vec<Edge> {
        let mut tightest: Vec<Option<Edge>> = vec![None; self.populations()];
        for edge in &self.edges {
            if let Some(end) = far_end(edge)
                && tightest[end].is_none_or(|best| edge.lookahead < best.lookahead)
            {
                tightest[end] = Some(*edge);
            }
        }
        tightest.into_iter().flatten().collect()
    }
}
