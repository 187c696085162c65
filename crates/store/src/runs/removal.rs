//! Deleting runs.
//!
//! A record of the run log first says that they are garbage, so a deletion that ends halfway leaves nothing else.

use futures::{StreamExt, TryStreamExt, stream};

use super::Runs;
use super::log::Tip;
use super::objects::{Objects, PART_FOLDERS, final_name, is_probe};
use crate::backend::CALLS_IN_FLIGHT;
use crate::layout::{HEADERS, LISTS, PROBES, RUN_LOG, header_key, owner_of};
use crate::{Author, Result, RunId, Store, StoreError, old};

impl Store {
    /// Deletes the retired runs, and all that no run needs. Gives how many runs those were.
    pub async fn remove_retired_runs(&self) -> Result<usize> {
        let runs = self.runs().await?;
        self.remove(&runs, runs.current).await?;
        self.remove_empty_folders().await?;
        Ok(runs.retired.len())
    }

    /// Deletes all runs, provided that the `current` one is still that. Whoever still writes or reads one gets
    /// [`StoreError::RunGone`]. Tells whether there was anything to delete.
    pub async fn remove_runs(&self, current: Option<RunId>) -> Result<bool> {
        let runs = self.runs().await?;
        if runs.current != current {
            return Err(self.gone());
        }
        let had_any = self.remove(&runs, None).await?;
        // No run begins among foreign files unless a run log shows that the place has been a store.
        let (records, runs) = (self.run_log_keys().await?, self.runs().await?);
        if (had_any || !records.is_empty())
            && runs.all().next().is_none()
            && self.first_foreign_name().await?.is_none()
        {
            // Otherwise a power cut could bring back some of a run, after the record of its deletion has gone.
            let folders = self.folders_of_runs().await?;
            let syncs: Vec<_> =
                folders.iter().map(|(it, _)| self.backend.file_system().make_deletions_durable(it)).collect();
            stream::iter(syncs).buffered(CALLS_IN_FLIGHT).try_collect::<()>().await?;
            self.delete_run_log(records).await?;
        }
        let is_left_over = |name: &str| owner_of(name).is_none() && is_probe(final_name(name));
        if self.delete_all(self.keys_where(PROBES, is_left_over).await?).await? > 0 || had_any {
            self.remove_empty_folders().await?;
        }
        Ok(had_any)
    }

    /// Deletes the record of which run is current, and no run.
    pub async fn remove_run_log(&self) -> Result<()> {
        self.delete_run_log(self.run_log_keys().await?).await
    }

    /// The first record goes first, which ends the run log in one step. A power cut must not bring it back alone.
    async fn delete_run_log(&self, keys: Vec<String>) -> Result<()> {
        let (first, later): (Vec<_>, _) = keys.into_iter().partition(|key| *key == Tip::default().next_key());
        self.delete_all(first).await?;
        self.backend.file_system().make_deletions_durable(RUN_LOG).await?;
        self.delete_all(later).await?;
        self.backend.file_system().remove_empty_folder(RUN_LOG).await;
        Ok(())
    }

    /// Deletes what deleted runs have left, and what launches have copied for runs that never began. A launch
    /// that was only slow finds its identity spent, and takes another. Gives the number of objects.
    pub async fn collect_runs(&self) -> Result<usize> {
        let objects = self.objects_by_run().await?;
        let unbegun = objects.iter().filter(|(_, keys)| keys.iter().all(|key| comes_before_its_run(key)));
        let give_up = |runs: &mut Runs| {
            let unknown: Vec<_> =
                unbegun.clone().map(|(&run, _)| run).filter(|&run| !runs.has(run)).collect();
            runs.deleted.extend(unknown);
            Ok(())
        };
        let runs = self.change_runs(give_up).await?;
        self.sweep(objects, &runs).await
    }

    /// Fails if the place holds objects of a run that has been deleted.
    pub(crate) async fn check_no_removal_is_unfinished(&self) -> Result<()> {
        let (objects, runs) = (self.objects_by_run().await?, self.runs().await?);
        match objects.keys().any(|run| runs.deleted.contains(run)) {
            true => Err(StoreError::HalfRemoved(self.to_string())),
            false => Ok(()),
        }
    }

    /// Deletes all but the `spared` run, provided that the current one is still as it was `seen`.
    async fn remove(&self, seen: &Runs, spared: Option<RunId>) -> Result<bool> {
        let mut objects = self.objects_by_run().await?;
        objects.retain(|&run, _| Some(run) != spared);
        let doomed =
            Vec::from_iter(objects.keys().copied().chain(seen.all().filter(|&it| Some(it) != spared)));
        let Some(&any) = doomed.first() else { return Ok(false) };
        // A run that cannot be deleted must not be declared so. S3 tells only by trying, also a name that is not there.
        self.backend
            .file_system()
            .check_removal(&Vec::from_iter(objects.values().flatten().cloned()))
            .await?;
        self.backend.delete(&format!("{}.none", header_key(any))).await?;
        let delete = |runs: &mut Runs| {
            if runs.current.is_some() && runs.current != seen.current {
                return match doomed.iter().all(|run| runs.deleted.contains(run)) {
                    true => Ok(()),
                    false => Err(self.gone()),
                };
            }
            runs.current = runs.current.filter(|run| !doomed.contains(run));
            runs.retired.retain(|run| !doomed.contains(&run.id));
            runs.deleted.extend(&doomed);
            Ok(())
        };
        match self.change_runs(delete).await {
            // Only the deletion itself can make room for its record.
            Err(full) if full.is_full() => {
                self.sweep(objects, &Runs { deleted: doomed.iter().copied().collect(), ..Runs::default() })
                    .await?;
                self.change_runs(delete).await.err().filter(|error| !error.is_full()).map_or(Ok(()), Err)?;
            }
            outcome => {
                outcome?;
                // A machine that was taken for dead may have added records and parts since they were listed.
                let objects = self.objects_by_run().await?;
                self.sweep(objects, &self.runs().await?).await?;
            }
        }
        Ok(true)
    }

    /// Deletes those of the `objects` that are garbage by these `runs`.
    async fn sweep(&self, objects: Objects, runs: &Runs) -> Result<usize> {
        let garbage =
            objects.into_iter().filter(|(run, _)| runs.deleted.contains(run)).flat_map(|(_, keys)| keys);
        let (last, first): (Vec<_>, _) = garbage.partition(|key| old::shows_its_run(key));
        Ok(self.delete_all(first).await? + self.delete_all(last).await?)
    }

    async fn remove_empty_folders(&self) -> Result<()> {
        let folders = self.folders_of_runs().await?;
        for folder in
            folders.iter().map(|(it, _)| it.as_str()).filter(|it| !it.is_empty()).chain(PART_FOLDERS)
        {
            self.backend.file_system().remove_empty_folder(folder).await;
        }
        Ok(())
    }
}

fn author_of(key: &str) -> Option<Author> {
    key.rsplit('/').nth(1)?.parse().ok()
}

/// Whether a launch writes such an object before it begins its run.
fn comes_before_its_run(key: &str) -> bool {
    [LISTS, HEADERS, PROBES].iter().any(|folder| key.starts_with(folder))
        || matches!(author_of(key), Some(Author::Fork(_)))
}
