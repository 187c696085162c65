//! A fork that replaces another run. It takes all that it needs of its parent before that run is removed.

use ranvier_model::Step;
use ranvier_store::{RunHeader, RunId, StateCopy, Store};

use crate::{Error, Experiment, Parent};

/// The copies of a parent's state and of the lists, which lie beside the run that is still in their store.
pub struct PreparedFork {
    header: RunHeader,
    copy: StateCopy,
    warnings: Vec<String>,
}

impl Experiment {
    /// Copies all that a `run` to the step `until` needs into `store`.
    pub async fn prepare_fork(
        &self,
        store: &Store,
        parent: &Parent,
        run: RunId,
        until: Step,
    ) -> Result<PreparedFork, Error> {
        let lineage = self.parent_log(parent, until).await?;
        let (mut header, mut copy) = (self.header(run), StateCopy::new(run, &parent.store, &lineage));
        while !copy.is_whole() {
            store.copy_next_part(&mut copy).await?;
        }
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
