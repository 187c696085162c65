//! Finds the sets of populations that belong together. It reads the projections, and never a name.

use std::collections::{BTreeMap, BTreeSet};

use disjoint::DisjointSet;
use ranvier_model::Step;

use super::Group;
use crate::Placement;
use crate::graph::{Lookaheads, PopulationGraph};

/// Every population in exactly one group.
type Grouping = Vec<Vec<usize>>;

/// A group is set apart by its delays if those to other groups are this many times as long as its own.
const LEAST_GAP: f64 = 1.5;
/// Modularity alone would merge neighbouring areas, ever more as the network grows. So a merge must also
/// take in this share of all the smaller group's ties.
const LEAST_SHARE: f64 = 0.15;

/// With this lookahead one batch travels while the next is computed, so a link between machines costs little.
const RELAXED_LOOKAHEAD: Step = 4;

/// The groups of a network: those that its delays set apart, or else those that are joined only sparsely.
pub(crate) fn groups(graph: &PopulationGraph, placement: Placement) -> Vec<Group> {
    let group = |populations| Group { populations, is_interleaved: placement == Placement::Interleaved };
    let dense = by_density(graph);
    // Even in a single group, populations that are closely tied lie side by side.
    let single = Vec::from_iter((!dense.is_empty()).then(|| dense.concat()));
    let is_most = |group: &Vec<usize>| 2 * neurons(graph, group) > u64::from(graph.network.neuron_count());
    let grouping = if placement == Placement::Interleaved {
        single
    } else {
        let (apart, sparse) = (set_apart(graph), is_sparse(graph, &dense).then_some(dense));
        match apart {
            // Delays may set a few cells apart from a network without telling its areas from each other.
            Some(apart) if apart.iter().any(is_most) => sparse.unwrap_or(apart),
            apart => apart.or(sparse).unwrap_or(single),
        }
    };
    let grouping =
        if placement == Placement::Interleaved { grouping } else { with_coupled_sets(graph, grouping) };
    if placement == Placement::Auto && graph.has_space() {
        return with_sheets(graph, grouping);
    }
    grouping.into_iter().map(group).collect()
}

/// Puts populations that read each other's variables without delay into one group, since they exchange those in every step. They
/// have it to themselves if their other ties are slow. Then they stay on one machine even if their area needs several.
fn with_coupled_sets(graph: &PopulationGraph, grouping: Grouping) -> Grouping {
    let instant = Vec::from_iter(graph.value_edges().filter(|edge| edge.lookahead == 1));
    if instant.is_empty() {
        return grouping;
    }
    let (mut sets, mut is_coupled) =
        (DisjointSet::with_len(graph.populations()), vec![false; graph.populations()]);
    for edge in instant {
        sets.join(edge.source, edge.target);
        (is_coupled[edge.source], is_coupled[edge.target]) = (true, true);
    }
    let group_of = graph.group_of(&grouping);
    let mut is_tight = vec![false; grouping.len()];
    for edge in graph.edges.iter().filter(|edge| edge.lookahead < RELAXED_LOOKAHEAD) {
        let is_inside_set = is_coupled[edge.source] && sets.is_joined(edge.source, edge.target);
        if group_of[edge.source] == group_of[edge.target] && !is_inside_set {
            is_tight[group_of[edge.source]] = true;
        }
    }
    for (group, is_tight) in grouping.iter().zip(is_tight) {
        let staying = Vec::from_iter(group.iter().filter(|&&population| is_tight || !is_coupled[population]));
        staying.windows(2).for_each(|pair| _ = sets.join(*pair[0], *pair[1]));
    }
    // The populations keep their order, in which those with close ties lie side by side.
    let mut joined = BTreeMap::<usize, Vec<usize>>::new();
    for population in grouping.into_iter().flatten() {
        joined.entry(sets.root_of(population)).or_default().push(population);
    }
    joined.into_values().collect()
}

/// Makes one interleaved group of all that rules of distance join. The same fraction of each of its populations is
/// about the same patch of the sheet, so a rank gets a compact one through all the layers.
fn with_sheets(graph: &PopulationGraph, grouping: Grouping) -> Vec<Group> {
    let (group_of, mut sets) = (graph.group_of(&grouping), DisjointSet::with_len(grouping.len()));
    let mut is_sheet = vec![false; grouping.len()];
    for edge in graph.edges.iter().filter(|edge| edge.is_spatial) {
        sets.join(group_of[edge.source], group_of[edge.target]);
        is_sheet[group_of[edge.target]] = true;
    }
    let group = |members: Vec<usize>| Group {
        is_interleaved: members.iter().any(|&member| is_sheet[member]),
        populations: members.iter().flat_map(|&member| grouping[member].clone()).collect(),
    };
    sets.sets().into_iter().map(group).collect()
}

fn neurons(graph: &PopulationGraph, populations: &[usize]) -> u64 {
    populations.iter().map(|&population| u64::from(graph.size(population))).sum()
}

/// The finest grouping into several groups whose delays to each other are clearly longer than those inside them.
fn set_apart(graph: &PopulationGraph) -> Option<Grouping> {
    let lookaheads: BTreeSet<Step> = graph.edges.iter().map(|edge| edge.lookahead).collect();
    let groupings = lookaheads.into_iter().chain([Step::MAX]).map(|far| by_lookahead(graph, far));
    groupings.take_while(|grouping| grouping.len() > 1).find(|grouping| {
        let Lookaheads { inside, between } = graph.lookaheads(grouping.iter());
        let loosest = inside.into_iter().filter(|&lookahead| lookahead < Step::MAX).max();
        loosest.is_none_or(|loosest| f64::from(between) >= LEAST_GAP * f64::from(loosest))
    })
}

/// Whether the average group hears from less than half of the other groups' neurons.
fn is_sparse(graph: &PopulationGraph, grouping: &Grouping) -> bool {
    let group_of = graph.group_of(grouping);
    let between = graph.edges.iter().filter(|edge| group_of[edge.source] != group_of[edge.target]);
    let feeds: BTreeSet<_> = between.map(|edge| (group_of[edge.source], group_of[edge.target])).collect();
    let sizes: Vec<u64> = grouping.iter().map(|group| neurons(graph, group)).collect();
    let heard: u64 = feeds.into_iter().map(|(source, _)| sizes[source]).sum();
    2 * heard < (grouping.len() as u64).saturating_sub(1) * u64::from(graph.network.neuron_count())
}

/// The finest grouping in which every projection between groups has a lookahead of `far` or more.
fn by_lookahead(graph: &PopulationGraph, far: Step) -> Grouping {
    let mut sets = DisjointSet::with_len(graph.populations());
    for edge in graph.edges.iter().filter(|edge| edge.lookahead < far) {
        sets.join(edge.source, edge.target);
    }
    sets.sets()
}

/// Greedy modularity (Newman 2004), for networks whose delays do not tell near from far. Two groups merge if
/// they share more synapses for each step of lookahead than their totals would by chance.
fn by_density(graph: &PopulationGraph) -> Grouping {
    let mut ties = vec![BTreeMap::<usize, f64>::new(); graph.populations()];
    for edge in &graph.edges {
        for (from, to) in [(edge.source, edge.target), (edge.target, edge.source)] {
            *ties[from].entry(to).or_default() += edge.synapses / f64::from(edge.lookahead);
        }
    }
    let mut totals: Vec<f64> = ties.iter().map(|ties| ties.values().sum()).collect();
    let grand_total: f64 = totals.iter().sum();

    let mut sets = DisjointSet::with_len(graph.populations());
    let mut merged = true;
    while std::mem::take(&mut merged) {
        for group in 0..ties.len() {
            let is_close =
                |other: usize, tie| other != group && tie >= LEAST_SHARE * totals[group].min(totals[other]);
            let others = ties[group].iter().filter(|&(&other, &tie)| is_close(other, tie));
            let gains =
                others.map(|(&other, tie)| (other, tie - totals[group] * totals[other] / grand_total));
            let best = gains.filter(|&(_, gain)| gain > 0.0).max_by(|a, b| a.1.total_cmp(&b.1));
            let Some((into, _)) = best else { continue };
            for (other, tie) in std::mem::take(&mut ties[group]).into_iter().filter(|tie| tie.0 != group) {
                ties[other].remove(&group);
                *ties[other].entry(into).or_default() += tie;
                *ties[into].entry(other).or_default() += tie;
            }
            totals[into] += totals[group];
            sets.join(group, into);
            merged = true;
        }
    }
    sets.sets()
}
