//! What a leader does beside the run, so that the store stays small and quick to open: it collects garbage, and
//! writes checkpoints of the log. Neither holds up a commit, and no result depends on either.

use std::time::Duration;

use futures::future::{join, try_join_all};
use ranvier_store::{EndedEpochs, EpochRecord, LogSummary, Store, StoreError};

use super::calls::CallKind;
use super::{Done, Machine};
use crate::heartbeat::name_of;
use crate::{HintSocket, LocalRanks};

/// A change of leader takes two epochs: one that names it, and one with members.
const EPOCHS_A_TAKEOVER: u64 = 2;

/// What is left to do.
pub(super) struct Maintenance {
    has_old_state: bool,
    /// The epochs that may have left uncommitted parts: from shortly before the launch on, oldest first.
    ended: Vec<EndedEpochs>,
    /// How many of them have been collected.
    collected: usize,
    /// How many records this machine's last checkpoint covers.
    checkpointed: u64,
}

impl Maintenance {
    /// An epoch's garbage is collected after a later epoch's first commit, and a launch cannot know if it was.
    pub fn new(log: &LogSummary) -> Self {
        let committing = log.last_commit().map_or(1, |commit| commit.epoch);
        let first = committing.min(log.epoch_count().saturating_sub(EPOCHS_A_TAKEOVER));
        let ended = log.epoch().map(|latest| EndedEpochs::before(latest, first)).into_iter().collect();
        Self { has_old_state: false, ended, collected: 0, checkpointed: 0 }
    }

    pub fn epoch_began(&mut self, epoch: &EpochRecord) {
        self.ended.push(EndedEpochs::before(epoch, epoch.number - 1));
    }

    pub fn committed(&mut self) {
        self.has_old_state = true;
    }

    pub fn checkpointed(&mut self, records: u64) {
        self.checkpointed = records;
    }

    /// The last round, when the leader leaves. A machine that was paused may have written parts long after its
    /// epoch, so all ended epochs are looked at again.
    pub async fn finish(&self, store: &Store, log: &LogSummary, checkpoint_interval: u64) {
        let checkpoint = async {
            if self.is_checkpoint_due(log, checkpoint_interval) {
                _ = store.checkpoint_log(log).await;
            }
        };
        _ = join(checkpoint, store.collect_recent(log, &self.ended)).await;
    }

    fn is_checkpoint_due(&self, log: &LogSummary, interval: u64) -> bool {
        log.records() >= self.checkpointed + interval
    }
}

impl<C: LocalRanks, S: HintSocket> Machine<'_, C, S> {
    pub(super) fn collect(&mut self) {
        let intervals = self.intervals();
        if self.leader.is_none()
            || !self.maintenance.has_old_state
            || !self.calls.is_due(CallKind::Collect, 5 * intervals.poll)
        {
            return;
        }
        let Maintenance { has_old_state, ended, collected, .. } = &mut self.maintenance;
        let (store, log, newly_ended) = (self.store, self.log_view.log.clone(), ended[*collected..].to_vec());
        (*has_old_state, *collected) = (false, ended.len());
        let long_gone: Vec<_> =
            self.detector.silent_in_store(4 * intervals.timeouts.store).map(name_of).collect();
        let collect = async move {
            if newly_ended.is_empty() {
                store.collect_state(&log).await?
            } else {
                store.collect_recent(&log, &newly_ended).await?
            };
            try_join_all(long_gone.iter().map(|name| store.remove_heartbeat(name))).await
        };
        self.calls.start(CallKind::Collect, async move {
            let lasting = collect.await.err().filter(|error| !error.is_transient());
            Ok(Done::Collected(lasting.map(|error| format!("old state is not being deleted: {error}"))))
        });
    }

    /// A new leader writes one at once, unless the log is short. That is how a store of an early release gets one.
    pub(super) fn checkpoint_log(&mut self) {
        if self.leader.is_none()
            || !self.maintenance.is_checkpoint_due(&self.log_view.log, self.settings.log_checkpoint_interval)
            || !self.calls.is_due(CallKind::Checkpoint, Duration::ZERO)
        {
            return;
        }
        let (store, log) = (self.store, self.log_view.log.clone());
        self.calls.start(CallKind::Checkpoint, async move {
            let warn = |error: StoreError| {
                format!("the log gets no checkpoint, so it will be slow to open: {error}")
            };
            match store.checkpoint_log(&log).await {
                Err(error) if error.is_transient() => Err(error),
                outcome => {
                    Ok(Done::Checkpointed { records: log.records(), warning: outcome.err().map(warn) })
                }
            }
        });
    }
}
