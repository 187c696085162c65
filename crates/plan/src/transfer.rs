//! Who gives which neurons to whom when one plan follows another.

use std::collections::BTreeMap;
use std::ops::Range;

use ranvier_model::{Network, NeuronId};

use crate::machine::rank_ranges;
use crate::placement::{Segment, overlaps};
use crate::{Machine, Plan, Rank};

/// Neurons that change their owner. Ranks are numbered as in the new plan.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transfer {
    /// `None` if their owner is gone, so that they must come from the store.
    pub from: Option<Rank>,
    /// Their new owner.
    pub to: Rank,
    /// Ascending, none empty, and each range inside one population.
    pub neurons: Vec<Range<NeuronId>>,
}

impl Plan {
    /// All that must travel to get from the `old` plan to this one, with one entry for each pair of ranks.
    /// `places` has, for each machine of the old plan, its index in this one.
    pub fn transfers(&self, network: &Network, old: &Plan, places: &[Option<usize>]) -> Vec<Transfer> {
        let renumbered = renumber(old.machines(), self.machines(), places);
        let [before, after] = [old, self].map(|plan| plan.pieces(network));
        let widened = |(neurons, _): &(Range<NeuronId>, Rank)| neurons.start.into()..neurons.end.into();
        let mut moving = BTreeMap::<_, Vec<_>>::new();
        for (neurons, [was, is]) in overlaps(before.iter().map(widened), after.iter().map(widened)) {
            let (from, to) = (renumbered[before[was].1 as usize], after[is].1);
            if from != Some(to) {
                moving
                    .entry((from, to))
                    .or_default()
                    .push(neurons.start as NeuronId..neurons.end as NeuronId);
            }
        }
        moving.into_iter().map(|((from, to), neurons)| Transfer { from, to, neurons }).collect()
    }

    /// The `members` with what this plan knows of their speeds and links, and the segments that their ranks hold in it.
    /// Each member comes with its place in this plan, if it has one.
    pub(crate) fn carried_over(&self, members: &[(Machine, Option<usize>)]) -> (Vec<Machine>, Vec<Segment>) {
        let known = |&(machine, place): &(Machine, Option<usize>)| {
            let Machine { speed, extra_latency_s, delays, probation_s, quiet_s, .. } =
                place.map_or(machine, |place| self.machines[place]);
            Machine { speed, extra_latency_s, delays, probation_s, quiet_s, ..machine }
        };
        let machines = Vec::from_iter(members.iter().map(known));
        let ranks = renumber(&self.machines, &machines, &self.places_among(members));
        let held =
            self.layout.segments().filter_map(|it| Some(Segment { rank: ranks[it.rank as usize]?, ..it }));
        (machines, held.collect())
    }

    /// For each of its machines, the index of the one among the `members` that has its place.
    pub(crate) fn places_among(&self, members: &[(Machine, Option<usize>)]) -> Vec<Option<usize>> {
        let mut places = vec![None; self.machines.len()];
        for (new, &(_, old)) in members.iter().enumerate().rev() {
            old.into_iter().for_each(|old| places[old] = Some(new));
        }
        places
    }
}

/// The new number of each rank of the `old` machines, which have these `places` among the `new` ones.
fn renumber(old: &[Machine], new: &[Machine], places: &[Option<usize>]) -> Vec<Option<Rank>> {
    let new_ranks = rank_ranges(new);
    let ranks = old.iter().zip(places).flat_map(|(machine, place)| {
        let mut new_ranks = place.map_or(0..0, |place| new_ranks[place].clone());
        (0..machine.ranks).map(move |_| new_ranks.next())
    });
    ranks.collect()
}
