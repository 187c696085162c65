//! A fork that replaces another run. It takes all that it needs of its parent before that run is removed.

use ranvier_model::Step;
use ranvier_store::{RunHeader, RunId, StateCopy, Store, StoreError};

use super::forking::Chase;
use crate::{Error, Experiment, Parent};

/// The copies of a parent's state and of the lists, which lie beside the run that is still in their store.
pub struct PreparedFork {
    header: RunHeader,
    copy: StateCopy,
    warnings: Vec<String>,
}

impl Experiment {
    /// Copies all that a run to the step `until` needs into `store`. That run takes its identity from a `random` number.
    pub async fn prepare_fork(
        &self,
        store: &Store,
        parent: &Parent,
        random: u64,
        until: Step,
    ) -> Result<PreparedFork, Error> {
        let (mut chase, mut number) = (Chase::default(), random);
        let (run, lineage, copy) = loop {
            let (run, lineage) = (RunId::new(number), self.parent_log(parent, until).await?);
            let mut copy = StateCopy::new(run, &parent.store, &lineage);
            match store.copy_remaining_parts(&mut copy).await {
                Ok(()) => break (run, lineage, copy),
                Err(error) => {
                    _ = store.abandon_copy(&copy).await;
                    let StoreError::Superseded(_) = error else { return Err(error.into()) };
                    chase.lose_to(parent)?;
                    number = number.wrapping_add(1 << 32);
                }
            }
        };
        let mut header = self.header(run);
        store.name_parent(&mut header, &copy).await?;
        let missed = self.missed_event(&parent.store, &lineage).await.unwrap_or_default();
        store.keep_lists(run, &self.network).await?;
        let warnings = self.unused_initial_values(&lineage).into_iter().chain(missed).collect();
        Ok(PreparedFork { header, copy, warnings })
    }
}

impl PreparedFork {
    /// The identity that the run will have.
    pub fn run(&self) -> RunId {
        self.header.id
    }

    /// Creates the run, once the place is free, and gives warnings for the user. A launch then finds it there.
    pub async fn create(self, store: &Store, experiment: &Experiment) -> Result<Vec<String>, Error> {
        let run = store.create_fork(self.header, &self.copy, || ()).await?.run();
        // Leftovers only take room, so the run begins even if they cannot be deleted.
        _ = store.remove_leftovers(run, Some(&experiment.network)).await;
        Ok(self.warnings)
    }
}
