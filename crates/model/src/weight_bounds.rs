//! Bounds on the weights that assignments give to a list. They decide the scale of its targets' sums.
//!
//! The list itself is not read. Each target is followed by itself, since the greatest factors of several normalisations are
//! seldom those of one target. So is each group of sources that have been treated alike, or a factor that is taken back
//! would still count.

use std::sync::Arc;

use crate::{AssignedWeights, Network, Projection, Value, WeightAssignment};

/// The least and the greatest of some weights.
type Extremes = (f64, f64);

/// There is room for the extremes of so many pairs of a group and a target...
const MOST_EXTREMES: usize = 1 << 20;
/// ...within these numbers of groups. Beyond that, the most similar groups are joined.
const GROUPS: (usize, usize) = (8, 256);

impl Projection {
    /// The least and the greatest weight at time 0.
    pub(crate) fn initial_extremes(&self) -> Extremes {
        match self.weight {
            Value::Drawn(column) if self.rule.list().is_some_and(|list| list.has_weights) => {
                column.bounds.into()
            }
            other => other.extremes(),
        }
    }

    /// Its `weight`, or for a list with assignments one that spans all that its synapses ever have.
    pub fn weight_over_time(&self) -> Value {
        self.assigned_extremes.map_or(self.weight, |(least, greatest)| Value::uniform(least, greatest))
    }

    /// A bound on the magnitudes that assignments give to a list, if they pass its initial ones. It is a power of two, so
    /// that weights which grow bit by bit seldom change the scale of their targets' sums.
    pub fn heaviest_assigned(&self) -> Option<f64> {
        self.heaviest_among(self.assigned_extremes?)
    }

    pub(crate) fn heaviest_among(&self, extremes: Extremes) -> Option<f64> {
        let [initial, assigned] = [self.initial_extremes(), extremes].map(magnitude);
        (assigned > initial).then(|| libm::scalbn(1.0, libm::frexp(assigned).1))
    }

    /// The bounds of a list under its assignments, and a `new` one. `None` if it learns.
    pub(crate) fn bounds_with(
        &self,
        network: &Network,
        new: Option<&WeightAssignment>,
    ) -> Option<ListBounds> {
        if self.stdp().is_some() {
            return None;
        }
        let place = self.assignments.partition_point(|it| new.is_none_or(|new| it.step <= new.step));
        let (earlier, later) = self.assignments.split_at(place);
        let known = self.known_bounds.0.clone().filter(|known| known.followed == earlier.len());
        let mut bounds = known.unwrap_or_else(|| ListBounds::new(network, self));
        earlier[bounds.followed..]
            .iter()
            .chain(new)
            .chain(later)
            .for_each(|assignment| bounds.follow(assignment));
        Some(bounds)
    }
}

/// What a list's weights lie between after some assignments.
#[derive(Clone, Debug)]
pub(crate) struct ListBounds {
    /// What [`Projection::weight_over_time`] spans.
    pub ever: Extremes,
    followed: usize,
    groups: Vec<SourceGroup>,
    most_groups: usize,
}

impl ListBounds {
    fn new(network: &Network, list: &Projection) -> Self {
        let (ever, targets) = (list.initial_extremes(), network.populations[list.target].neurons.len());
        let sources = network.ends(list).sources.view.indices().collect();
        let groups =
            vec![SourceGroup { sources, by_target: vec![ever; targets].into(), total: 0.0 }.weighed()];
        Self { ever, followed: 0, groups, most_groups: (MOST_EXTREMES / targets).clamp(GROUPS.0, GROUPS.1) }
    }

    fn follow(&mut self, assignment: &WeightAssignment) {
        for SourceGroup { sources, by_target, total } in std::mem::take(&mut self.groups) {
            let (chosen, others): (Vec<_>, Vec<_>) =
                sources.into_iter().partition(|&source| assignment.sources.position(source).is_some());
            if !chosen.is_empty() {
                let mut by_target = by_target.to_vec();
                for (position, target) in (0..).zip(assignment.targets.indices()) {
                    let extremes = &mut by_target[target as usize];
                    *extremes = assigned(&assignment.weights, position, *extremes);
                    self.ever = hull(self.ever, *extremes);
                }
                self.groups
                    .push(SourceGroup { sources: chosen, by_target: by_target.into(), total }.weighed());
            }
            if !others.is_empty() {
                self.groups.push(SourceGroup { sources: others, by_target, total });
            }
        }
        join_similar(&mut self.groups, self.most_groups);
        self.followed += 1;
    }
}

/// Some sources, with the extremes of their weights onto each target.
#[derive(Clone, Debug)]
struct SourceGroup {
    sources: Vec<u32>,
    by_target: Arc<[Extremes]>,
    /// The sum of the magnitudes of those.
    total: f64,
}

impl SourceGroup {
    fn weighed(self) -> Self {
        Self { total: self.by_target.iter().copied().map(magnitude).sum(), ..self }
    }

    fn joined(mut self, other: Self) -> Self {
        self.sources.extend(other.sources);
        Arc::make_mut(&mut self.by_target)
            .iter_mut()
            .zip(&*other.by_target)
            .for_each(|(own, &other)| *own = hull(*own, other));
        self.weighed()
    }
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
    }
}

pub(crate) fn hull(a: Extremes, b: Extremes) -> Extremes {
    (a.0.min(b.0), a.1.max(b.1))
}

fn magnitude((least, most): Extremes) -> f64 {
    most.max(-least)
}
