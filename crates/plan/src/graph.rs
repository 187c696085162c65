//! The network as a graph of populations.

use std::sync::OnceLock;

use ranvier_engine::CostModel;
use ranvier_model::{Network, Step};

use crate::PopulationSet;

/// The spikes or the values that a projection carries. One that carries both has two edges.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Edge {
    /// Its index.
    pub projection: usize,
    pub source: usize,
    pub target: usize,
    pub lookahead: Step,
    pub synapses: f64,
    /// Whether it depends on distance.
    pub is_spatial: bool,
    pub carries_values: bool,
}

/// Edges that share a channel.
pub(crate) struct Bundle {
    pub sources: PopulationSet,
    /// The least; `Step::MAX` if there is no edge.
    pub lookahead: Step,
}

impl Default for Bundle {
    fn default() -> Self {
        Self { sources: PopulationSet::default(), lookahead: Step::MAX }
    }
}

impl Bundle {
    pub fn add(&mut self, edge: &Edge) {
        self.sources.insert(edge.source);
        self.lookahead = self.lookahead.min(edge.lookahead);
    }
}

/// The least lookaheads of the projections inside each group, and of those between groups. `Step::MAX` means none.
pub(crate) struct Lookaheads {
    pub inside: Vec<Step>,
    pub between: Step,
}

/// All that a plan needs to know of the projections.
pub(crate) struct PopulationGraph<'a> {
    pub network: &'a Network,
    pub edges: Vec<Edge>,
    /// Takes a while to make for a large model, and most machines never plan.
    cost_model: OnceLock<CostModel>,
}

impl<'a> PopulationGraph<'a> {
    pub fn new(network: &'a Network) -> Self {
        let edges = network.projections.iter().enumerate().flat_map(|(index, projection)| {
            let edge = |carries_values, lookahead| Edge {
                projection: index,
                is_spatial: projection.rule.spatial().is_some(),
                carries_values,
                source: projection.source,
                target: projection.target,
                lookahead,
                synapses: network.expected_synapses(projection),
            };
            let of_spikes =
                network.carries_spikes(projection).then(|| edge(false, network.lookahead_steps(projection)));
            let of_values = (network.carries_values(projection))
                .then(|| edge(true, network.value_lookahead_steps(projection)));
            of_spikes.into_iter().chain(of_values)
        });
        Self { network, edges: edges.collect(), cost_model: OnceLock::new() }
    }

    pub fn spike_edges(&self) -> impl Iterator<Item = &Edge> {
        self.edges.iter().filter(|edge| !edge.carries_values)
    }

    pub fn value_edges(&self) -> impl Iterator<Item = &Edge> {
        self.edges.iter().filter(|edge| edge.carries_values)
    }

    pub fn cost_model(&self) -> &CostModel {
        self.cost_model.get_or_init(|| CostModel::new(self.network))
    }

    /// For each population, the synaptic events that reach one of its neurons in a step.
    pub fn events_each(&self, rates_hz: &[f64]) -> Vec<f64> {
        let mut events = vec![0.0; self.populations()];
        for Edge { source, target, synapses, .. } in self.spike_edges() {
            events[*target] +=
                rates_hz[*source] * self.network.dt_ms / 1e3 * synapses / f64::from(self.size(*target));
        }
        events
    }

    /// Whether any rule depends on distance.
    pub fn has_space(&self) -> bool {
        self.edges.iter().any(|edge| edge.is_spatial)
    }

    pub fn populations(&self) -> usize {
        self.network.populations.len()
    }

    pub fn size(&self, population: usize) -> u32 {
        self.network.populations[population].neurons.len() as u32
    }

    /// The index of each population's group.
    pub fn group_of<'g>(&self, groups: impl IntoIterator<Item = &'g Vec<usize>>) -> Vec<usize> {
        let mut group_of = vec![0; self.populations()];
        for (index, populations) in groups.into_iter().enumerate() {
            populations.iter().for_each(|&population| group_of[population] = index);
        }
        group_of
    }

    pub fn lookaheads<'g>(&self, groups: impl ExactSizeIterator<Item = &'g Vec<usize>>) -> Lookaheads {
        let mut least = Lookaheads { inside: vec![Step::MAX; groups.len()], between: Step::MAX };
        let group_of = self.group_of(groups);
        for edge in &self.edges {
            let (source, target) = (group_of[edge.source], group_of[edge.target]);
            let least = if source == target { &mut least.inside[source] } else { &mut least.between };
            *least = edge.lookahead.min(*least);
        }
        least
    }

    /// For each population whose spikes reach one of `targets`, its edge there with the least lookahead.
    pub fn tightest_into(&self, targets: &PopulationSet) -> Vec<Edge> {
        let mut tightest: Vec<Option<Edge>> = vec![None; self.populations()];
        for edge in self.spike_edges().filter(|edge| targets.contains(edge.target)) {
            if tightest[edge.source].is_none_or(|best| edge.lookahead < best.lookahead) {
                tightest[edge.source] = Some(*edge);
            }
        }
        tightest.into_iter().flatten().collect()
    }
}
