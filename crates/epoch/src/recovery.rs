//! An epoch from the last commit in which the survivors keep their work, and compute only the lost neurons again.
//!
//! To the log it is an ordinary epoch. Each machine decides for itself whether it can keep what it has. One that cannot
//! loads its neurons from the commit, as all do in a rollback, and the others notice only that it takes longer.

use std::ops::Range;

use ranvier_model::{Network, Step};
use ranvier_plan::{Rank, neurons_among};
use serde::{Deserialize, Serialize};

use crate::{Epoch, Member};

/// What the record of such an epoch adds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recovery {
    /// The number of the last epoch with members before it. Only those who worked in that one have anything to keep.
    pub follows: u64,
    /// About the step that they had reached.
    pub reached: Step,
    /// The ends of windows that they had agreed on. A save that is under way goes on.
    pub ends: Vec<Step>,
    /// Each rank that has a copy of a lost rank's spikes, with a rank that inherits some of those neurons.
    pub copies: Vec<(Rank, Rank)>,
}

/// Where a machine's ranks stood when a change of leader ended their epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Paused {
    pub epoch: u64,
    pub step: Step,
    /// Those of their last schedule.
    pub ends: Vec<Step>,
}

/// The rank that holds a copy of this one's spikes. `working` has the ranks of each machine. Neighbours in that order tend
/// to fail together, so it is half way round.
pub(crate) fn keeper_of(working: &[Range<Rank>], rank: Rank) -> Option<Rank> {
    let machine = working.partition_point(|ranks| ranks.end <= rank);
    let slot = rank.checked_sub(working.get(machine).filter(|_| working.len() > 1)?.start)?;
    let keepers = &working[(machine + working.len() / 2) % working.len()];
    Some(keepers.start + slot % keepers.len() as Rank)
}

/// [`Recovery::copies`] for the epoch that comes `next` after the `last`.
pub(crate) fn copies(network: &Network, last: &Epoch, next: &Epoch) -> Vec<(Rank, Rank)> {
    let (Some(old), Some(plan)) = (&last.metadata.plan, &next.metadata.plan) else { return Vec::new() };
    let places = Vec::from_iter(last.members.iter().map(|was| {
        let goes_on = |is: &Member| is.restarts == was.restarts && !is.stands_by;
        next.place_of(was.process.id).filter(|&place| goes_on(&next.members[place]))
    }));
    let working = Vec::from_iter(last.workers_with_ranks().map(|(_, ranks)| ranks));
    let renumbered = |rank: Rank| {
        let machine = old.machine_of(rank);
        Some(plan.ranks_of(places[machine]?).start + (rank - old.ranks_of(machine).start))
    };
    let mut inherited = plan.transfers(network, old, &places);
    inherited.retain(|transfer| transfer.from.is_none());
    let mut copies = Vec::new();
    for lost in last.working_ranks().filter(|&rank| renumbered(rank).is_none()) {
        let Some(keeper) = keeper_of(&working, lost).and_then(renumbered) else { continue };
        let neurons = old.owned(network, lost);
        let heirs = inherited.iter().filter(|it| !neurons_among(&it.neurons, &neurons).is_empty());
        copies.extend(heirs.map(|transfer| (keeper, transfer.to)));
    }
    copies.sort_unstable();
    copies.dedup();
    copies
}
