//! Collecting what launches have written for runs that never began.

use super::Runs;
use crate::layout::{FORK_MARK, HEADERS, LISTS, LOG_COPIES, PROBES, PROVENANCE, author_of};
use crate::{Author, Result, Store};

impl Store {
    /// Deletes what launches have written for runs that never began. A launch that was only slow finds its identity spent, and
    /// takes another. Gives the number of objects.
    pub async fn collect_runs(&self) -> Result<usize> {
        let mut objects = self.originals_by_run().await?;
        objects.retain(|_, keys| !keys.iter().any(|key| key.starts_with(PROVENANCE)));
        let give_up = |runs: &mut Runs| {
            for (&run, keys) in &objects {
                if !runs.knows(run) && runs.headless != Some(run) && are_of_an_unbegun_run(keys) {
                    runs.drafts.insert(run);
                    runs.deleted.insert(run);
                }
            }
            Ok(())
        };
        let runs = self.change_runs(give_up).await?;
        objects.retain(|run, _| runs.drafts.contains(run) && runs.deleted.contains(run));
        for (&run, keys) in objects.iter_mut().filter(|(_, keys)| !are_of_an_unbegun_run(keys)) {
            keys.extend(self.keys_where(LOG_COPIES, |name| run.owns(name)).await?);
        }
        self.guarded_by_tip(runs.tip).delete_all(objects.into_values().flatten().collect()).await
    }
}

/// Whether these are what a launch writes before it begins its run. A parent's state may also be all that a broken move has
/// left of a fork, unless it has the mark of its launch or a header.
fn are_of_an_unbegun_run(keys: &[String]) -> bool {
    let is_marked = keys.iter().any(|key| key.starts_with(HEADERS) || key.ends_with(FORK_MARK));
    keys.iter().all(|key| {
        [LISTS, HEADERS, PROBES].iter().any(|folder| key.starts_with(folder))
            || is_marked && matches!(author_of(key), Some(Author::Fork(_)))
    })
}
