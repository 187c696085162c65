//! Windows in which the release of format 4 has committed some output twice.
//!
//! Neurons that were replayed could hand over steps that the log [carried](super::CarriedOutput) already. The window's counts and
//! digests include the repeats, so its parts agree with them. But a commit lists the carried parts first, and any later part with
//! an event in the carried steps gives the repeat away.

use super::{Commit, History};
use crate::Author;

impl History {
    /// The windows that have some recorded spikes or samples twice. Spikes that were only counted leave no such trace.
    pub fn windows_with_repeats(&self) -> impl Iterator<Item = &Commit> {
        self.commits().iter().filter(|commit| self.has_repeats(commit))
    }

    fn has_repeats(&self, commit: &Commit) -> bool {
        // A window that was computed again has come out as it was committed.
        if !matches!(commit.spikes.author, Author::Epoch(_)) {
            return false;
        }
        let epochs = self.epochs()[..commit.epoch as usize].iter().rev().filter(|it| !it.members.is_empty());
        // A later handover may have carried the repeats too, so each handover of the window counts.
        let mut all_carried =
            epochs.map_while(|epoch| epoch.carried.as_ref().filter(|_| epoch.start == commit.start));
        all_carried.any(|carried| {
            let mut later = commit.spikes.shares.iter().flatten().skip(carried.spikes.len());
            later.any(|part| part.first_step <= carried.end)
        })
    }
}
