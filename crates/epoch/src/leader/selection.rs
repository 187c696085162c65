//! Whom the next epoch should have.

use super::quarantine::Eligibility;
use super::view::LeaderView;
use crate::detector::Liveness;
use crate::heartbeat::{Heartbeat, MachineRole};

/// The machines in sight, sorted by what can be done with them.
#[derive(Debug, Default)]
pub(super) struct MemberSelection<'a> {
    /// Those to go on with, if they can hold the model.
    pub chosen: Vec<&'a Heartbeat>,
    /// Those to add if they cannot, the best first.
    pub reserve: Vec<&'a Heartbeat>,
    /// Those that may yet turn out ready, or dead.
    pub undecided: Vec<&'a Heartbeat>,
    /// Those that are alive but kept out.
    pub quarantined: Vec<&'a Heartbeat>,
}

impl<'a> MemberSelection<'a> {
    /// A heartbeat may be a leftover, so a machine counts as alive only once it has seen epoch `since`. Of those that want to
    /// leave, it takes only the ones that are `detained`.
    pub fn of(
        view: &LeaderView<'a>,
        since: u64,
        detained: &[u64],
        eligibility: impl Fn(u64) -> Eligibility,
    ) -> Self {
        let mut selection = Self::default();
        let mut last_resorts = Vec::new();
        let others = view.detector.heartbeats().filter(|heartbeat| {
            heartbeat.id() != view.me.id()
                && !heartbeat.is_of_another_release()
                && heartbeat.controller == view.me.controller
                && heartbeat.mpi_job == view.me.mpi_job
                && heartbeat.role != MachineRole::Standalone
                && view.me.role != MachineRole::Standalone
        });
        for heartbeat in others.chain([view.me]) {
            let liveness = view.liveness(heartbeat.id());
            let leaves = heartbeat.leaving && !detained.contains(&heartbeat.id());
            if leaves || heartbeat.until <= view.committed || liveness >= Liveness::Silent {
                continue;
            }
            let ready =
                heartbeat.listeners.is_some() && heartbeat.epoch >= since && liveness == Liveness::Alive;
            match (eligibility(heartbeat.id()), ready, heartbeat.role) {
                (Eligibility::Quarantined, ..) | (Eligibility::LastResort { .. }, false, _) => {
                    selection.quarantined.push(heartbeat)
                }
                (Eligibility::LastResort { since, suspicion }, true, _) => {
                    last_resorts.push(((since, suspicion), heartbeat))
                }
                (Eligibility::Eligible, false, _) => selection.undecided.push(heartbeat),
                (Eligibility::Eligible, true, MachineRole::Spare) => selection.reserve.push(heartbeat),
                (Eligibility::Eligible, true, _) => selection.chosen.push(heartbeat),
            }
        }
        selection.reserve.sort_by_key(|spare| !view.is_member(spare.id()));
        // A machine that has held the others up stays a member, and a spare may work in its place.
        let was_relieved = |it: &&&Heartbeat| {
            view.epoch.and_then(|epoch| epoch.planned_machine(it.id())).unwrap_or(&it.capacity).probation_s
                > 0.0
        };
        let relieved = selection.chosen.iter().chain(&selection.reserve).filter(was_relieved).count();
        selection.add_from_reserve(view.settings.machines + relieved);
        // They take turns, so that one which is still cut off does not keep out one which no longer is.
        last_resorts.sort_by_key(|&(turn, _)| turn);
        selection.reserve.extend(last_resorts.into_iter().map(|(_, heartbeat)| heartbeat));
        selection.add_from_reserve(view.settings.min_machines.max(1));
        selection
    }

    /// Draws on the reserve until `wanted` are chosen, and tells whether there were enough.
    pub fn add_from_reserve(&mut self, wanted: usize) -> bool {
        let called = wanted.saturating_sub(self.chosen.len()).min(self.reserve.len());
        self.chosen.extend(self.reserve.drain(..called));
        // Neighbours in a cluster tend to have neighbouring names, and a machine keeps its place across epochs.
        self.chosen.sort_by_key(|&heartbeat| (&heartbeat.process.host, heartbeat.id()));
        self.chosen.len() >= wanted
    }

    /// Chooses the machines with these `ids` and no others, and tells whether it did. Their silence is no obstacle, since
    /// the epoch will show whether it lasts. Only what they say themselves is.
    pub fn hold_to(&mut self, view: &LeaderView<'a>, ids: &[u64], detained: &[u64]) -> bool {
        let is_willing = |heartbeat: &&Heartbeat| {
            let stays = !heartbeat.leaving || detained.contains(&heartbeat.id());
            stays && heartbeat.listeners.is_some() && heartbeat.until > view.committed
        };
        let Some(held) = ids.iter().map(|&id| view.heartbeat(id).filter(is_willing)).collect() else {
            return false;
        };
        self.reserve.splice(..0, std::mem::replace(&mut self.chosen, held));
        self.reserve.retain(|heartbeat| !ids.contains(&heartbeat.id()));
        self.undecided.clear();
        true
    }

    pub fn regulars(&self) -> usize {
        self.chosen.iter().filter(|heartbeat| heartbeat.role != MachineRole::Spare).count()
    }
}
