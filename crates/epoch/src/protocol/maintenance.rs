//! What a leader does beside the run, so that the store stays small and quick to open: it collects garbage, and
//! writes checkpoints of the log. Neither holds up a commit, and no result depends on either.

use ranvier_store::{EndedEpochs, EpochRecord, LogSummary};

use super::knowledge::Knowledge;

/// A change of leader takes two epochs: one that names it, and one with members.
const EPOCHS_A_TAKEOVER: u64 = 2;

/// What is left to do.
pub(crate) struct Maintenance {
    /// Whether a commit has made an earlier state needless since the last collection, or an epoch the parts of another.
    pub has_garbage: bool,
    /// The epochs that may have left uncommitted parts: from shortly before the launch on, oldest first.
    pub ended: Vec<EndedEpochs>,
    /// How many of them have been collected for the last time.
    pub collected: usize,
    /// How many records this machine's last checkpoint covers.
    pub checkpointed: u64,
    /// The room to keep for a record, in case the store becomes full.
    pub reserve_bytes: Option<u64>,
}

impl Maintenance {
    /// An epoch's garbage is last collected after a later epoch's first commit, and a launch cannot know if it was.
    pub(super) fn new(log: &LogSummary) -> Self {
        let committing = log.last_commit().map_or(1, |commit| commit.epoch);
        let first = committing.min(log.epoch_count().saturating_sub(EPOCHS_A_TAKEOVER));
        let ended = log.epoch().map(|latest| EndedEpochs::before(latest, first)).into_iter().collect();
        Self { has_garbage: false, ended, collected: 0, checkpointed: 0, reserve_bytes: None }
    }

    pub(super) fn epoch_began(&mut self, epoch: &EpochRecord) {
        self.ended.push(EndedEpochs::before(epoch, epoch.number - 1));
    }

    /// Gives the ended epochs to look at, and what `collected` will be after that. Until the next epoch has committed, a
    /// slow machine may well add to their parts.
    pub fn begin_collection(&mut self, log: &LogSummary) -> (Vec<EndedEpochs>, usize) {
        self.has_garbage = false;
        let has_committed =
            log.last_commit().is_some_and(|commit| commit.epoch == log.epoch_count()) && !log.may_inherit();
        (self.ended[self.collected..].to_vec(), if has_committed { self.ended.len() } else { self.collected })
    }

    /// A new leader writes one at once, unless the log is short.
    pub fn is_checkpoint_due(&self, known: &Knowledge) -> bool {
        known.leads()
            && known.log.summary.records() >= self.checkpointed + known.settings.log_checkpoint_interval
    }
}
