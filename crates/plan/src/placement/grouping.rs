//! Finds the sets of populations that belong together. It reads the wiring, and never a name.

use std::collections::BTreeMap;

use ranvier_model::Step;

use crate::wiring::Wiring;

/// Every population in exactly one group.
pub(crate) type Grouping = Vec<Vec<usize>>;

/// How many of the widest gaps between lookaheads are tried as the border between near and far.
const GAPS_TRIED: usize = 3;
/// Modularity alone would merge neighbouring areas, ever more as the network grows. So a merge must also
/// take in this share of all the smaller group's ties.
const LEAST_SHARE: f64 = 0.15;

/// A few different groupings, for the forecast to choose from. The first is a single group.
pub(crate) fn candidates(wiring: &Wiring) -> Vec<Grouping> {
    let dense = by_density(wiring);
    let mut groupings = vec![vec![dense.concat()]];
    let by_gaps = far_lookaheads(wiring).into_iter().map(|far| by_lookahead(wiring, far));
    for grouping in by_gaps.chain([dense]) {
        if grouping.len() > 1 && !groupings.contains(&grouping) {
            groupings.push(grouping);
        }
    }
    groupings
}

/// The lookaheads that exceed the next shorter one by the greatest factors, and one beyond them all, which
/// parts only what is not connected.
fn far_lookaheads(wiring: &Wiring) -> Vec<Step> {
    let mut lookaheads: Vec<Step> = wiring.edges.iter().map(|edge| edge.lookahead).collect();
    lookaheads.sort_unstable();
    lookaheads.dedup();
    let mut gaps: Vec<_> =
        lookaheads.windows(2).map(|pair| (f64::from(pair[1]) / f64::from(pair[0]), pair[1])).collect();
    gaps.sort_by(|a, b| b.0.total_cmp(&a.0));
    gaps.iter().take(GAPS_TRIED).map(|&(_, far)| far).chain([Step::MAX]).collect()
}

/// The finest grouping in which every projection between groups has a lookahead of `far` or more.
fn by_lookahead(wiring: &Wiring, far: Step) -> Grouping {
    let mut sets = DisjointSets::new(wiring.populations());
    for edge in wiring.edges.iter().filter(|edge| edge.lookahead < far) {
        sets.join(edge.source, edge.target);
    }
    sets.into_grouping()
}

/// Greedy modularity (Newman 2004), for networks whose delays do not tell near from far. Two groups merge if
/// they share more synapses for each step of lookahead than their totals would by chance.
fn by_density(wiring: &Wiring) -> Grouping {
    let mut ties = vec![BTreeMap::<usize, f64>::new(); wiring.populations()];
    for edge in &wiring.edges {
        for (from, to) in [(edge.source, edge.target), (edge.target, edge.source)] {
            *ties[from].entry(to).or_default() += edge.synapses / f64::from(edge.lookahead);
        }
    }
    let mut totals: Vec<f64> = ties.iter().map(|ties| ties.values().sum()).collect();
    let grand_total: f64 = totals.iter().sum();

    let mut sets = DisjointSets::new(wiring.populations());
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
    sets.into_grouping()
}

/// Union-find in which a set is known by its least member.
struct DisjointSets(Vec<usize>);

impl DisjointSets {
    fn new(count: usize) -> Self {
        Self((0..count).collect())
    }

    fn find(&mut self, mut member: usize) -> usize {
        while self.0[member] != member {
            self.0[member] = self.0[self.0[member]];
            member = self.0[member];
        }
        member
    }

    fn join(&mut self, a: usize, b: usize) {
        let (a, b) = (self.find(a), self.find(b));
        self.0[a.max(b)] = a.min(b);
    }

    fn into_grouping(mut self) -> Grouping {
        let mut groups = vec![Vec::new(); self.0.len()];
        (0..self.0.len()).for_each(|member| groups[self.find(member)].push(member));
        groups.retain(|group| !group.is_empty());
        groups
    }
}
