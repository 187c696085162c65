//! Creating a run, or leaving that to another machine of the launch.

use std::time::Duration;

use futures::future::{OptionFuture, join, join4};
use ranvier_request::KeptState;
use ranvier_store::{RunHeader, RunId, Store, StoreError};
use tokio::time::timeout;

use super::Opening;
use crate::driver::forking::Forking;
use crate::intervals::Intervals;

/// From so many machines on, a launch leaves the creation of its run to one of them. Fewer all try it, which saves two writes.
pub(super) const MANY_CREATORS: usize = 8;

impl<S> Opening<'_, S> {
    /// Among many machines, the one that creates the run is the whole first wave: it has tested the store, and will claim the lead.
    pub(super) fn set_is_creator(&self, is_creator: bool) {
        if self.settings.machines >= MANY_CREATORS {
            self.wave.set(if is_creator { 0 } else { self.wave.get().max(1) });
        }
    }

    /// In a new store, one of many machines goes on to create the run. The others wait here until that has a leader, and get its
    /// header. They make no further listing, since those are what a store is slowest at, and the creator needs its own.
    /// A call that fails here is left for the opening to meet.
    pub(super) async fn follow_first_creator(&self) -> Option<RunHeader> {
        let Self { store, experiment, .. } = self;
        // Any other launch may yet be refused, and must then have written nothing.
        let begins_a_run = experiment.parent.is_none()
            && experiment.change_at.is_none()
            && !experiment.takes_any_past
            && !store.expects_a_run();
        if !begins_a_run || !self.may_leave_creation.get() {
            return None;
        }
        let is_creator = store.mark_as_first_creator().await.ok()??;
        self.may_leave_creation.set(false);
        if is_creator {
            return None;
        }
        self.set_is_creator(false);
        let run = self.await_creator(async || store.first_run().await).await?;
        let has_leader = async || Ok(store.has_had_a_leader(run).await?.then_some(()));
        join(store.header_of(run), self.await_creator(has_leader)).await.0.ok()
    }

    /// Polls until a `look` finds something. It gives up at an error, or after as long as a lost machine may be silent.
    async fn await_creator<T>(&self, look: impl AsyncFn() -> Result<Option<T>, StoreError>) -> Option<T> {
        let poll = Intervals::new(self.settings.timeouts, self.settings.machines).poll_of_a_launch();
        let polling = async {
            loop {
                match look().await {
                    Ok(None) => tokio::time::sleep(poll).await,
                    found => return found.ok().flatten(),
                }
            }
        };
        timeout(self.settings.timeouts.direct, polling).await.ok().flatten()
    }

    /// Whether another machine was creating the run. If so, it returns when that is done or has taken as long as a lost machine may
    /// be silent. A call that fails here is left for the creation to meet.
    pub(super) async fn has_waited_for_creator(&self) -> bool {
        if !self.may_leave_creation.take() || self.store.mark_as_creator().await.unwrap_or(true) {
            return false;
        }
        self.set_is_creator(false);
        self.await_creator(async || Ok((!self.store.has_creator().await?).then_some(()))).await;
        true
    }

    /// Creates the run, unless another launch begins one first. Gives the one that is current then.
    pub(super) async fn begin(
        &self,
        state: Option<KeptState>,
        replaces: Option<RunId>,
    ) -> Result<RunId, StoreError> {
        let store = &replaces.map_or_else(|| self.store.clone(), |run| self.store.replacing(run));
        if !self.is_tested.get() {
            store.probe().await?;
            self.is_tested.set(true);
        }
        let created = self.create_with_copies(store, state).await;
        // A write that has failed may have taken effect, without its copy. The test of the store makes up for that.
        if created.as_ref().is_err_and(StoreError::is_transient) {
            self.is_tested.set(false);
        }
        let run = match created {
            Ok(run) => run,
            // Whoever creates the run first deletes the copies that the others are making.
            Err(error) => store.run_id().await?.ok_or(error)?,
        };
        // Garbage only takes room, so the run begins even if it cannot be deleted.
        let collecting = store.collect_runs();
        let copying = store.owes_copies().then(|| store.write_copies());
        let is_awaited = self.settings.machines >= MANY_CREATORS;
        let unmarking = is_awaited.then(|| store.unmark_creator());
        // Otherwise all who have waited would race to create it.
        let secret = (is_awaited && run == self.new_run()).then(|| store.secret(run, self.host.secret));
        _ = join4(
            collecting,
            OptionFuture::from(copying),
            OptionFuture::from(unmarking),
            OptionFuture::from(secret),
        )
        .await;
        Ok(run)
    }

    /// Creates the run, once the `store` has its lists and any `state`.
    async fn create_with_copies(&self, store: &Store, state: Option<KeptState>) -> Result<RunId, StoreError> {
        let Self { patient_store, experiment, settings, .. } = self;
        let mut forking = self.forking.lock().await;
        if let Some(state) = &state
            && let Some(forking) = forking.as_mut().filter(|it| !it.serves(&state.copy(self.new_run())))
        {
            // The names of what was copied are not used again.
            self.take_another_identity();
            forking.abandon(store).await;
            forking.begin_again(state.copy(self.new_run()));
        }
        let header = experiment.header(self.new_run());
        patient_store.keep_lists(header.id, &experiment.network).await?;
        let Some(state) = state else {
            return store.deferring_copies().begin_run(header).await;
        };
        let is_alone = settings.machines == 1 && !settings.spare;
        let patience = if is_alone { Duration::ZERO } else { 2 * settings.timeouts.store };
        let forking = forking.get_or_insert_with(|| Forking::new(state.copy(header.id)));
        Ok(forking.finish(store, RunHeader { parent: state.origin, ..header }, patience).await?.run())
    }
}
