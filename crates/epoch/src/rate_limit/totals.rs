//! What is known of a run's spikes by population, from its start through any step.

use std::collections::BTreeMap;
use std::iter::{successors, zip};
use std::ops::Range;

use ranvier_model::{Network, Step};
use ranvier_store::{Commit, StretchCounts};

use crate::windows::multiple_after;

/// The totals at some steps. Those at any other step lie between those of its neighbours.
#[derive(Clone, Default)]
pub(super) struct Totals(BTreeMap<Step, Vec<u64>>);

/// The spikes of some `steps` by population.
pub(super) struct Tally {
    pub steps: Range<Step>,
    pub counts: Vec<u64>,
}

impl Totals {
    /// Takes in the totals at both ends of a `commit`, and at each multiple of 500 ms for which it has counts.
    pub fn add_commit(&mut self, network: &Network, commit: &Commit) {
        let (mut totals, stretch) = (commit.totals.counts.clone(), network.rate_limit_steps());
        self.insert(
            commit.start,
            Vec::from_iter(zip(&totals, &commit.activity.counts).map(|(all, own)| all - own)),
        );
        self.insert(commit.end(), totals.clone());
        let Some(first) = commit.stretches.first_whole_stretch(commit.activity.spikes()) else { return };
        let ends =
            successors(Some(multiple_after(commit.end() - 1, stretch)), |end| end.checked_sub(stretch));
        for end in ends.take_while(|&end| end >= first && end - stretch > commit.start) {
            apply(&mut totals, &commit.stretches, end, u64::saturating_sub);
            self.insert(end - stretch, totals.clone());
        }
    }

    /// Takes in the `counts` of some `steps` that follow all known ones.
    pub fn add_uncommitted(&mut self, network: &Network, steps: Range<Step>, counts: &StretchCounts) {
        let (mut totals, stretch) = (self.at_or_before(network, steps.start).1, network.rate_limit_steps());
        self.insert(steps.start, totals.clone());
        for end in stretch_ends(steps.clone(), stretch) {
            apply(&mut totals, counts, multiple_after(end - 1, stretch), u64::saturating_add);
            self.insert(end, totals.clone());
        }
    }

    pub fn insert(&mut self, step: Step, totals: Vec<u64>) {
        self.0.insert(step, totals);
    }

    pub fn has(&self, step: Step) -> bool {
        self.0.contains_key(&step)
    }

    /// Keeps only what bounds the totals from this `step` on.
    pub fn forget_before(&mut self, step: Step) {
        if let Some((&first, _)) = self.0.range(..=step).next_back() {
            self.0 = self.0.split_off(&first);
        }
    }

    /// The shortest known span that has all of these `steps`. It must not be asked for any after the last known one.
    pub fn around(&self, network: &Network, steps: Range<Step>) -> Tally {
        let (start, before) = self.at_or_before(network, steps.start);
        let (&end, after) = self.0.range(steps.end..).next().expect("only known steps are judged");
        Tally::between(start..end, &before, after)
    }

    /// The longest known span within these `steps`.
    pub fn within(&self, steps: Range<Step>) -> Option<Tally> {
        let mut known = self.0.range(steps.start..=steps.end);
        let ((&start, before), (&end, after)) = known.next().zip(known.next_back())?;
        Some(Tally::between(start..end, before, after))
    }

    fn at_or_before(&self, network: &Network, step: Step) -> (Step, Vec<u64>) {
        let known = self.0.range(..=step).next_back().map(|(&step, totals)| (step, totals.clone()));
        known.unwrap_or_else(|| (0, vec![0; network.populations.len()]))
    }
}

impl Tally {
    fn between(steps: Range<Step>, before: &[u64], after: &[u64]) -> Self {
        Self {
            steps,
            counts: zip(after, before).map(|(after, before)| after.saturating_sub(*before)).collect(),
        }
    }
}

/// Adds the counts of the stretch with this `end` to some `totals`, or takes them away.
fn apply(totals: &mut [u64], counts: &StretchCounts, end: Step, operation: fn(u64, u64) -> u64) {
    for (&population, &count) in counts.counts.get(&end).into_iter().flatten() {
        totals.get_mut(population).into_iter().for_each(|total| *total = operation(*total, count));
    }
}

/// The multiples of `stretch` within some `steps`, and then their end.
pub(super) fn stretch_ends(steps: Range<Step>, stretch: Step) -> impl Iterator<Item = Step> {
    let next = move |&step: &Step| (step < steps.end).then(|| multiple_after(step, stretch).min(steps.end));
    successors(next(&steps.start), next)
}
