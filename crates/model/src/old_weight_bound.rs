//! The bound that numerics 8 and earlier put on the weights of a list. It decided the scale of their sums, so their runs are
//! computed again with it.
//!
//! The list itself was not read. Each target was followed by itself, and so was each group of sources that had been treated
//! alike. Numerics 7 had one group.

use std::sync::Arc;

use crate::list::Recent;
use crate::weight_range::magnitude;
use crate::{AssignedWeights, Ends, Extremes, Network, Projection, WeightAssignment, hull};

/// There was room for the extremes of so many pairs of a group and a target...
const MOST_EXTREMES: usize = 1 << 20;
/// ...within these numbers of groups. Beyond that, the most similar groups were joined.
const GROUPS: (usize, usize) = (8, 256);

impl Projection {
    /// What stood for [`Self::heaviest_assigned`] in a run that [has old lists](crate::RunPast::has_old_lists).
    pub fn heaviest_in_old_run(&self, network: &Network) -> Option<f64> {
        static KNOWN: Recent<(Projection, Ends, usize, usize), f64> = Recent::new();
        // Only a script of today has ranges. Its network is read, and takes no step.
        if !self.is_set_list() || self.acting_assignments().any(WeightAssignment::is_range) {
            return self.heaviest_possible();
        }
        let (ends, targets) = (network.ends(self), network.populations[self.target].neurons.len());
        let most_groups = match network.past.has_one_source_group {
            true => 1,
            false => (MOST_EXTREMES / targets).clamp(GROUPS.0, GROUPS.1),
        };
        let sources = ends.sources.view.indices().collect();
        let key = (self.clone(), ends, targets, most_groups);
        let heaviest = KNOWN.find(|known| *known == key).unwrap_or_else(|| {
            let mut ever = self.initial_extremes();
            let mut groups = vec![SourceGroup::new(sources, vec![ever; targets])];
            for assignment in self.acting_assignments() {
                groups = follow(groups, assignment, &mut ever);
                join_similar(&mut groups, most_groups);
            }
            KNOWN.add(key, magnitude(ever));
            magnitude(ever)
        });
        self.bound_on(heaviest)
    }
}

/// Some sources, with the extremes of their weights onto each target.
struct SourceGroup {
    sources: Vec<u32>,
    by_target: Arc<[Extremes]>,
    /// The sum of the magnitudes of those.
    total: f64,
}

impl SourceGroup {
    fn new(sources: Vec<u32>, by_target: Vec<Extremes>) -> Self {
        Self { sources, total: by_target.iter().copied().map(magnitude).sum(), by_target: by_target.into() }
    }

    fn joined(self, other: Self) -> Self {
        let by_target = self.by_target.iter().zip(&*other.by_target).map(|(&own, &other)| hull(own, other));
        Self::new([self.sources, other.sources].concat(), by_target.collect())
    }
}

/// The `groups` after an `assignment`. It widens the extremes that any weight has `ever` had.
fn follow(groups: Vec<SourceGroup>, assignment: &WeightAssignment, ever: &mut Extremes) -> Vec<SourceGroup> {
    let mut parts = Vec::new();
    for SourceGroup { sources, by_target, total } in groups {
        let (chosen, others): (Vec<_>, Vec<_>) =
            sources.into_iter().partition(|&source| assignment.sources.position(source).is_some());
        if !chosen.is_empty() {
            let mut by_target = by_target.to_vec();
            for (position, target) in (0..).zip(assignment.targets.indices()) {
                let extremes = &mut by_target[target as usize];
                *extremes = assigned(&assignment.weights, position, *extremes);
                *ever = hull(*ever, *extremes);
            }
            parts.push(SourceGroup::new(chosen, by_target));
        }
        if !others.is_empty() {
            parts.push(SourceGroup { sources: others, by_target, total });
        }
    }
    parts
}

/// Joins the `groups` that are equal, and as many similar ones as leave the `most`.
fn join_similar(groups: &mut Vec<SourceGroup>, most: usize) {
    groups.sort_by(|a, b| a.total.total_cmp(&b.total));
    groups.dedup_by(|later, earlier| {
        let are_equal = later.by_target == earlier.by_target;
        if are_equal {
            earlier.sources.append(&mut later.sources);
        }
        are_equal
    });
    while groups.len() > most {
        let ratio = |at: &usize| groups[*at].total / groups[at - 1].total.max(f64::MIN_POSITIVE);
        let at = (1..groups.len()).min_by(|a, b| ratio(a).total_cmp(&ratio(b))).expect("there are several");
        let joined = groups.remove(at).joined(groups.remove(at - 1));
        groups.insert(at - 1, joined);
    }
}

/// What becomes of the `old` extremes of the target with this `position` in an assignment.
fn assigned(weights: &AssignedWeights, position: u32, old: Extremes) -> Extremes {
    match weights {
        AssignedWeights::Same(weight) => (*weight, *weight),
        AssignedWeights::Scaled(factors) => {
            let factor = factors.of(position).quantile(0.5);
            (old.0 * factor, old.1 * factor)
        }
        AssignedWeights::Each(lists) => {
            lists[position as usize].iter().map(|&it| (it, it)).reduce(hull).unwrap_or(old)
        }
        // No old run has these two.
        AssignedWeights::Single(all) => {
            all.iter().filter(|it| it.target == position).map(|it| (it.weight, it.weight)).fold(old, hull)
        }
        AssignedWeights::Within(_) => old,
    }
}
