//! Whom the next epoch should have.

use super::View;
use super::bench::Standing;
use crate::notice::{Notice, Role};

/// The machines in sight, sorted by what can be done with them.
#[derive(Debug, Default)]
pub(super) struct Staffing<'a> {
    /// Those to go on with, if they can hold the model.
    pub chosen: Vec<&'a Notice>,
    /// Those to add if they cannot, the best first.
    pub reserve: Vec<&'a Notice>,
    /// Those that may yet turn out ready, or dead.
    pub undecided: Vec<&'a Notice>,
    /// Those that are alive but kept out.
    pub benched: Vec<&'a Notice>,
}

impl<'a> Staffing<'a> {
    /// A notice may be a leftover, so a machine counts as alive only once it has seen epoch `since`.
    pub fn of(view: &View<'a>, since: u64, standing: impl Fn(u64) -> Standing) -> Self {
        let mut staffing = Self::default();
        let mut last_resorts = Vec::new();
        let others = view.watch.notices().filter(|notice| {
            notice.id() != view.me.id() && notice.role != Role::Solitary && view.me.role != Role::Solitary
        });
        for notice in others.chain([view.me]) {
            let silence = view.silence(notice.id());
            if notice.leaving || notice.until <= view.committed || silence >= view.pace.timeout {
                continue;
            }
            let ready =
                notice.listeners.is_some() && notice.epoch >= since && silence < view.pace.timeout / 2;
            match (standing(notice.id()), ready, notice.role) {
                (Standing::Benched, ..) | (Standing::LastResort, false, _) => staffing.benched.push(notice),
                (Standing::LastResort, true, _) => last_resorts.push(notice),
                (Standing::Welcome, false, _) => staffing.undecided.push(notice),
                (Standing::Welcome, true, Role::Spare) => staffing.reserve.push(notice),
                (Standing::Welcome, true, _) => staffing.chosen.push(notice),
            }
        }
        staffing.reserve.sort_by_key(|spare| !view.is_member(spare.id()));
        staffing.call_up(view.settings.machines);
        staffing.reserve.extend(last_resorts);
        staffing.call_up(view.settings.min_machines.max(1));
        staffing
    }

    /// Draws on the reserve until `wanted` are chosen, and tells whether there were enough.
    pub fn call_up(&mut self, wanted: usize) -> bool {
        let called = wanted.saturating_sub(self.chosen.len()).min(self.reserve.len());
        self.chosen.extend(self.reserve.drain(..called));
        // Neighbours in a cluster tend to have neighbouring names, and a machine keeps its place across epochs.
        self.chosen.sort_by_key(|&notice| (&notice.process.host, notice.id()));
        self.chosen.len() >= wanted
    }

    pub fn regulars(&self) -> usize {
        self.chosen.iter().filter(|notice| notice.role != Role::Spare).count()
    }
}
