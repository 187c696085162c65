//! An epoch from the last commit in which the survivors keep their work, and compute only the lost neurons again.
//!
//! To the log it is an ordinary epoch. Each machine decides for itself whether it can keep what it has. One that cannot
//! loads its neurons from the commit, as all do in a rollback, and the others notice only that it takes longer.

use std::collections::BTreeSet;
use std::ops::Range;

use ranvier_model::{Network, Step};
use ranvier_plan::{Carrier, Rank, Transfer, neurons_among};
use serde::{Deserialize, Serialize};

use crate::{Epoch, Member, Settings};

/// No rank is ever further ahead of the slowest than this.
pub const MOST_STEPS_AHEAD: Step = 512;

impl Settings {
    /// Whether a run can have such epochs. If not, ranks keep no spikes, and each failure takes all of them back to the last commit.
    ///
    /// Under MPI a lost rank ends the job. A coupled neuron does not follow from its last saved state and the spikes since. It would
    /// also take its sources' values of every step, which are too many to keep: see `journal/values-between-ranks.md`.
    pub fn keeps_work_after_a_loss(&self, network: &Network) -> bool {
        self.outlives_a_loss() && !network.is_coupled()
    }

    /// Whether the survivors of a loss go on. A stop then commits the steps that they had taken, even if they have to repeat them.
    pub fn outlives_a_loss(&self) -> bool {
        self.carrier != Carrier::Mpi
    }
}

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

/// [`Recovery::copies`] for the epoch that comes `next` after the `last`. If that one has taken over from an `earlier` one, its
/// neurons may not have arrived, and their owners and keepers of that time send what they have too.
pub(crate) fn copies(
    network: &Network,
    earlier: Option<&Epoch>,
    last: &Epoch,
    next: &Epoch,
) -> Vec<(Rank, Rank)> {
    let Some(plan) = &next.metadata.plan else { return Vec::new() };
    let mut wanted = Vec::from_iter(transfers(network, last, next).into_iter().map(|it| (it.to, it.neurons)));
    let moves = earlier.into_iter().flat_map(|earlier| transfers(network, earlier, last));
    let mut moved = Vec::from_iter(moves.flat_map(|it| it.neurons));
    moved.sort_unstable_by_key(|range| range.start);
    let on_their_way = next
        .working_ranks()
        .filter(|_| !moved.is_empty())
        .map(|rank| (rank, neurons_among(&plan.owned(network, rank), &moved)));
    wanted.extend(on_their_way.filter(|(_, neurons)| !neurons.is_empty()));

    let mut copies = BTreeSet::new();
    for (epoch, old) in
        earlier.into_iter().chain([last]).filter_map(|it| Some((it, it.metadata.plan.as_ref()?)))
    {
        let (places, working) =
            (places(epoch, next), Vec::from_iter(epoch.workers_with_ranks().map(|(_, ranks)| ranks)));
        let renumbered = |rank: Rank| {
            let machine = old.machine_of(rank);
            Some(plan.ranks_of(places[machine]?).start + (rank - old.ranks_of(machine).start))
        };
        for ward in epoch.working_ranks().filter(|&rank| earlier.is_some() || renumbered(rank).is_none()) {
            let senders = keeper_of(&working, ward).into_iter().chain([ward]).filter_map(renumbered);
            let neurons = old.owned(network, ward);
            let heirs = wanted.iter().filter(|(_, wanted)| !neurons_among(wanted, &neurons).is_empty());
            copies.extend(heirs.flat_map(|&(heir, _)| senders.clone().map(move |sender| (sender, heir))));
        }
    }
    copies.into_iter().collect()
}

/// For each member of an `old` epoch, its place in a `new` one, if it works there with the same ranks.
fn places(old: &Epoch, new: &Epoch) -> Vec<Option<usize>> {
    Vec::from_iter(old.members.iter().map(|was| {
        let goes_on = |is: &Member| is.restarts == was.restarts && !is.stands_by;
        new.place_of(was.process.id).filter(|&place| goes_on(&new.members[place]))
    }))
}

fn transfers(network: &Network, old: &Epoch, new: &Epoch) -> Vec<Transfer> {
    let plans = old.metadata.plan.as_ref().zip(new.metadata.plan.as_ref());
    plans.map(|(before, after)| after.transfers(network, before, &places(old, new))).unwrap_or_default()
}
