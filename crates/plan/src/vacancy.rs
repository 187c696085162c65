//! A machine that comes after a loss takes the lost one's place.
//!
//! A recovery deals the lost neurons out in slivers, and each sliver costs its rank the spikes of more sources. Giving them
//! back restores the plan from before the loss and moves nothing else, so no number of losses and returns wears a plan down.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::lasting::gaps;
use crate::machine::{hosts, rank_ranges};
use crate::placement::{Layout, Segment};
use crate::{Machine, Plan, Rank};

/// What a lost machine had.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Vacancy {
    machine: Machine,
    /// Each with its group, and the place of its rank in the machine.
    spans: Vec<(usize, Range<u32>, Rank)>,
}

impl Vacancy {
    /// The `held` segments after a machine with this `first_rank` has taken all that the lost one had.
    fn filled_by(&self, first_rank: Rank, held: &[Segment]) -> Vec<Segment> {
        let segment = |(group, span, place)| Segment { group, span, rank: first_rank + place };
        let taken = Vec::from_iter(self.spans.iter().cloned().map(segment));
        let rest = held.iter().flat_map(|had| {
            let gaps = gaps(&had.span, taken.iter().filter(|it| it.group == had.group));
            gaps.into_iter().map(|span| Segment { span, ..*had })
        });
        rest.chain(taken.iter().cloned()).collect()
    }
}

impl Plan {
    /// Its machines with the lost ones after them, and the layout from before those were lost. `None` if it has no vacancy.
    pub(crate) fn before_losses(&self) -> Option<(Vec<Machine>, Layout)> {
        let (mut machines, mut held) = (self.machines.clone(), Vec::from_iter(self.layout.segments()));
        for vacancy in self.vacancies.iter().rev() {
            held = vacancy.filled_by(machines.iter().map(|it| it.ranks).sum(), &held);
            machines.push(vacancy.machine);
        }
        (!self.vacancies.is_empty()).then(|| (machines, Layout::new(self.layout.groups.clone(), held)))
    }

    /// Its segments in order, without what the machine had that was lost last.
    pub(crate) fn without_last_inheritance(&self) -> Vec<Segment> {
        let held = Vec::from_iter(self.layout.segments());
        let mut held = self.vacancies.last().map(|last| last.filled_by(self.ranks(), &held)).unwrap_or(held);
        held.retain(|it| it.rank < self.ranks());
        held
    }

    pub(crate) fn leaving(mut self, vacancies: Vec<Vacancy>) -> Self {
        self.vacancies = vacancies;
        self
    }

    /// Its vacancies, and one for each working machine that has no place among the `members`.
    pub(crate) fn vacancies_among(&self, members: &[(Machine, Option<usize>)]) -> Vec<Vacancy> {
        let places = self.places_among(members);
        let lost = (0..places.len()).filter(|&old| places[old].is_none());
        let new = lost.map(|lost| {
            let ranks = self.ranks_of(lost);
            let segments = self.layout.segments().filter(|it| ranks.contains(&it.rank));
            let spans = segments.map(|it| (it.group, it.span, it.rank - ranks.start)).collect();
            Vacancy { machine: self.machines[lost], spans }
        });
        let mut all =
            Vec::from_iter(self.vacancies.iter().cloned().chain(new.filter(|it| !it.spans.is_empty())));
        // A machine that only loses its ranks leaves one that nobody fills.
        all.split_off(all.len().saturating_sub(self.machines.len()))
    }

    /// The layout in which each of the `members` without a place fills the latest vacancy of a machine like it, and the
    /// vacancies that are left. `None` if one finds none or is on probation, if that would only relieve another member, or if neurons lack an owner.
    pub(crate) fn with_vacancies_filled(
        &self,
        members: &[(Machine, Option<usize>)],
    ) -> Option<(Layout, Vec<Vacancy>)> {
        let ((machines, mut held), mut left) = (self.carried_over(members), self.vacancies.clone());
        let (ranks, hosts, mut are_to_work) =
            (rank_ranges(&machines), hosts(&machines), vec![false; machines.len()]);
        held.iter().for_each(|it| are_to_work[hosts[it.rank as usize]] = true);
        let size = |it: &Machine| (it.ranks, it.cores_used());
        for newcomer in (0..members.len()).filter(|&nth| members[nth].1.is_none()) {
            if machines[newcomer].is_on_probation() {
                return None;
            }
            let vacancy =
                left.remove(left.iter().rposition(|it| size(&it.machine) == size(&machines[newcomer]))?);
            held = vacancy.filled_by(ranks[newcomer].start, &held);
            are_to_work[newcomer] = true;
        }
        let length = |it: Segment| it.span.len();
        let is_whole = held.iter().cloned().map(length).sum::<usize>()
            == self.layout.segments().map(length).sum::<usize>();
        let layout = (is_whole && left.len() < self.vacancies.len())
            .then(|| Layout::new(self.layout.groups.clone(), held))?;
        (layout.working_machines(&machines) == are_to_work).then_some((layout, left))
    }
}
