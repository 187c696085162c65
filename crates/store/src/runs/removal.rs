//! Deleting runs.
//!
//! A record of the run log first says that they are garbage, so a deletion that ends halfway leaves nothing else. Then their
//! headers go, and a second record says so. A header that is there after that has been put back, and its run is no garbage.
//! Only [`Store::remove`] deletes anything of a run that has begun.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};

use super::Runs;
use super::evidence::{Premise, Usage};
use super::log::Tip;
use super::objects::{Objects, PART_FOLDERS, final_name, is_probe};
use crate::backend::CALLS_IN_FLIGHT;
use crate::layout::{
    FIRST_RECORD, FORK_MARK, HEADERS, LISTS, LOG, LOG_COPIES, PROBES, PROVENANCE, RUN_LOG, TEMP_MARK,
    author_of, header_key, is_header, owner_of, record_copy_key,
};
use crate::{Author, Result, RunId, Store, StoreError, old};

/// Which runs of a store are to be deleted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    /// All that any run has made there, whether the logs explain it or not.
    All,
    /// The retired runs, and what earlier removals have left.
    Retired,
}

/// The runs that a removal means. It is carried out only while the store has no others, and the same current one.
#[derive(Clone, Debug)]
pub struct Removal {
    /// The runs that it deletes.
    pub runs: Vec<RunId>,
    /// Those of them that a machine could still take further. The machines of the others end when they next look at the store.
    pub continuable: Vec<RunId>,
    /// What was asked for.
    pub scope: Scope,
    /// `None` if the run log cannot be read.
    seen: Option<Runs>,
    usages: Vec<(RunId, Usage)>,
}

impl Removal {
    /// The same removal, which deletes nothing if one of its runs is used from now on. So what is checked after this still holds
    /// when the first file goes, however long the process is paused.
    pub async fn unless_used(mut self, store: &Store) -> Result<Self> {
        for &run in &self.runs {
            self.usages.push((run, store.usage(run).await?));
        }
        Ok(self)
    }

    /// The store's current run, if one is known to be that.
    pub fn current(&self) -> Option<RunId> {
        self.seen.as_ref()?.current
    }
}

impl Store {
    /// Finds out which runs a removal would delete, and changes nothing. It fails unless that is certain.
    pub async fn plan_removal(&self, scope: Scope) -> Result<Removal> {
        self.removal_of(scope, false).await
    }

    /// The same for a user who vouches for the current run, which counts if the store has no room to record that.
    pub async fn plan_forced_removal(&self, scope: Scope) -> Result<Removal> {
        self.removal_of(scope, true).await
    }

    async fn removal_of(&self, scope: Scope, is_forced: bool) -> Result<Removal> {
        let seen = match self.runs().await {
            Err(StoreError::DamagedRunLog { .. }) if scope == Scope::All => {
                let runs = Vec::from_iter(self.objects_by_run().await?.into_keys());
                return Ok(Removal {
                    continuable: runs.clone(),
                    runs,
                    scope,
                    seen: None,
                    usages: Vec::new(),
                });
            }
            seen => seen?,
        };
        if scope == Scope::Retired {
            match self.check_current_is_known(&seen).await {
                Err(StoreError::Unconfirmed { .. })
                    if is_forced && self.try_a_write().await?.is_err_and(|it| it.is_full()) => {}
                outcome => outcome?,
            }
        }
        let runs = Vec::from_iter(seen.all().filter(|&run| scope == Scope::All || Some(run) != seen.current));
        let mut continuable = Vec::new();
        for &run in &runs {
            if Some(run) == seen.current || seen.is_in_doubt || self.has_old_format(run).await? {
                continuable.push(run);
            }
        }
        Ok(Removal { runs, continuable, scope, seen: Some(seen), usages: Vec::new() })
    }

    /// Carries out a removal. Whoever still writes or reads one of its runs gets [`StoreError::RunGone`]. Tells whether there was
    /// anything to delete.
    pub async fn remove(&self, removal: &Removal) -> Result<bool> {
        let seen = match &removal.seen {
            Some(seen) => seen.clone(),
            None => self.runs_after_damaged_run_log(removal).await?,
        };
        let had_any = self.delete_runs(&seen, removal).await?;
        let mut left_over = Vec::new();
        if removal.scope == Scope::All {
            self.delete_unused_run_log(had_any).await?;
            let is_left_over = |name: &str| owner_of(name).is_none() && is_probe(final_name(name));
            left_over = self.keys_where(PROBES, is_left_over).await?;
        }
        if self.delete_all(left_over).await? > 0 || had_any {
            self.remove_empty_folders().await?;
        }
        Ok(had_any)
    }

    /// No deletion can be recorded in a damaged run log, so that goes first.
    async fn runs_after_damaged_run_log(&self, removal: &Removal) -> Result<Runs> {
        let now = self.plan_removal(Scope::All).await?;
        if now.seen.is_some() || now.runs != removal.runs {
            return Err(self.gone());
        }
        self.check_may_delete(&self.objects_by_run().await?).await?;
        self.remove_run_log().await?;
        let runs = self.runs().await?;
        if runs.all().all(|run| removal.runs.contains(&run)) { Ok(runs) } else { Err(self.gone()) }
    }

    /// No run begins among foreign files unless a run log shows that the place has been a store, so there it stays.
    async fn delete_unused_run_log(&self, had_runs: bool) -> Result<()> {
        let tip = self.recorded_runs().await?.tip;
        let tied = self.tied_to_tip(tip).await?;
        let (mut records, runs) = (self.run_log_keys().await?, self.runs().await?);
        if (had_runs || !records.is_empty())
            && runs.all().next().is_none()
            && self.first_foreign_name().await?.is_none()
        {
            // Otherwise a power cut could bring back some of a run, after the record of its deletion has gone.
            let folders = self.folders_of_runs().await?;
            let syncs: Vec<_> =
                folders.iter().map(|(it, _)| self.backend.file_system().make_deletions_durable(it)).collect();
            stream::iter(syncs).buffered(CALLS_IN_FLIGHT).try_collect::<()>().await?;
            let last = Vec::from_iter(records.extract_if(.., |key| *key == tip.last_key()));
            let deletion = async {
                tied.delete_run_log(records).await?;
                tied.delete_run_log(last).await
            };
            self.is_overtaken(deletion.await, tip).await?;
        } else if had_runs && records.is_empty() {
            // The store was too full for a record. An empty, unfinished one takes no block.
            let key = format!("{}{TEMP_MARK}{:016x}", Tip::default().next_key(), self.writer);
            _ = self.backend.overwrite(&key, Bytes::new()).await;
        }
        Ok(())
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

    /// Fails if the place holds objects of a run that has been deleted.
    pub(crate) async fn check_no_removal_is_unfinished(&self) -> Result<()> {
        let (objects, runs) = (self.objects_by_run().await?, self.runs().await?);
        match objects.keys().any(|run| runs.deleted.contains(run)) {
            true => Err(StoreError::HalfRemoved(self.to_string())),
            false => Ok(()),
        }
    }

    /// Deletes the runs of this `removal`, provided that they are still as they were `seen`.
    async fn delete_runs(&self, seen: &Runs, removal: &Removal) -> Result<bool> {
        let scope = removal.scope;
        let is_meant =
            |run: &RunId| scope == Scope::All || seen.kept_of(*run).is_some() || seen.deleted.contains(run);
        let mut objects = self.objects_by_run().await?;
        objects.retain(|run, _| is_meant(run));
        let doomed = BTreeSet::from_iter(objects.keys().copied().chain(seen.all().filter(is_meant)));
        if doomed.is_empty() {
            return Ok(false);
        }
        self.check_may_delete(&objects).await?;
        self.check_is_unused(&removal.usages).await?;
        let premise = self.new_premise(seen, &removal.usages).await?;
        if let Some(premise) = &premise {
            objects.entry(premise.run).or_default().extend(premise.ticket_key());
        }
        let outcome = self.record_and_sweep(seen, removal, &premise, doomed, objects).await;
        // After a passing error, the deletion of a header may still be on its way.
        if let Some(key) = premise.and_then(|it| it.ticket_key())
            && let Err(error) = &outcome
            && !error.is_transient()
            && self.has_all_headers(&removal.runs).await == Ok(true)
            && self.backend.delete(&key).await.is_ok()
        {
            _ = self.change_runs(|_| Ok(())).await;
        }
        outcome
    }

    async fn has_all_headers(&self, runs: &[RunId]) -> Result<bool> {
        for &run in runs {
            if !self.exists(&header_key(run)).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    async fn record_and_sweep(
        &self,
        seen: &Runs,
        removal: &Removal,
        premise: &Option<Premise>,
        doomed: BTreeSet<RunId>,
        objects: Objects,
    ) -> Result<bool> {
        let delete = |runs: &mut Runs| {
            if runs.current.is_some() && runs.current != seen.current || runs.all().any(|run| !seen.has(run))
            {
                return if doomed.iter().all(|run| runs.deleted.contains(run)) {
                    Ok(())
                } else {
                    Err(self.gone())
                };
            }
            if runs.all().any(|run| doomed.contains(&run)) {
                runs.premise.clone_from(premise);
            }
            runs.deleting.extend(doomed.difference(&runs.deleted));
            runs.deleted.extend(&doomed);
            runs.current = runs.current.filter(|run| !doomed.contains(run));
            runs.retired.retain(|run| !doomed.contains(&run.id));
            runs.is_in_doubt &= removal.scope != Scope::All;
            Ok(())
        };
        match self.change_runs(delete).await {
            // Only the deletion itself can make room for its record.
            Err(full) if full.is_full() => {
                delete(&mut self.runs().await?)?;
                self.check_is_unused(&removal.usages).await?;
                self.sweep(objects).await?;
                unless_full(self.change_runs(delete).await)?;
            }
            outcome => {
                let tip = outcome?.tip;
                let tied = self.tied_to_tip(tip).await?;
                // Whoever uses a run from now on learns that it is gone.
                let checked = self.check_is_unused(&removal.usages).and_then(|()| tied.rehearse(&objects));
                if let Err(error) = checked.await {
                    self.change_runs(|runs| {
                        runs.take_back(seen);
                        Ok(())
                    })
                    .await?;
                    return Err(error);
                }
                // A machine that was taken for dead may have added records and parts since they were listed.
                let (mut objects, runs) = (self.objects_by_run().await?, self.runs().await?);
                objects.retain(|run, _| doomed.contains(run) && runs.deleted.contains(run));
                let swept = tied.sweep(objects).await;
                if runs.all().any(|run| doomed.contains(&run)) || self.is_overtaken(swept, tip).await? {
                    // Another removal may have finished the work.
                    let is_any_left = self.objects_by_run().await?.keys().any(|run| doomed.contains(run));
                    return if is_any_left { Err(StoreError::PutBack(self.to_string())) } else { Ok(true) };
                }
            }
        }
        self.record_headers_are_gone(doomed).await?;
        Ok(true)
    }

    /// Whether the `outcome` of some deletions is a failure because the record at the `tip` has gone. Any other is passed on.
    async fn is_overtaken(&self, outcome: Result<()>, tip: Tip) -> Result<bool> {
        match outcome {
            Err(error)
                if !error.is_transient()
                    && tip != Tip::default()
                    && !self.exists(&tip.last_key()).await? =>
            {
                Ok(true)
            }
            outcome => outcome.map(|()| false),
        }
    }

    /// A run that cannot be deleted must not be declared so. S3 tells only by trying, also a name that is not there.
    async fn check_may_delete(&self, objects: &Objects) -> Result<()> {
        self.backend
            .file_system()
            .check_removal(&Vec::from_iter(objects.values().flatten().cloned()))
            .await?;
        let Some(&any) = objects.keys().next() else { return Ok(()) };
        Ok(self.backend.delete(&format!("{}.none", header_key(any))).await?)
    }

    /// Finds the protection that shows only by trying. No header is tried, since one that comes back stops other removals,
    /// and no ticket, which must not be missed.
    async fn rehearse(&self, objects: &Objects) -> Result<()> {
        let keys =
            Vec::from_iter(objects.values().flatten().filter(|key| {
                !key.starts_with(HEADERS) && !key.starts_with(PROBES) && !old::shows_its_run(key)
            }));
        for key in keys {
            self.backend.file_system().rehearse_deletion(key).await?;
        }
        Ok(())
    }

    /// Deletes these `objects`, and stops if one of their runs is put back meanwhile.
    async fn sweep(&self, objects: Objects) -> Result<()> {
        // In the formats 1 and 2 only the header shows whose the other objects are, so there it goes last.
        let named = BTreeSet::from_iter(objects.keys().copied().filter(|run| !run.is_old()));
        let (mut headers, mut rest) = (Vec::new(), Vec::new());
        for (run, mut keys) in objects {
            let its_headers = [header_key(run), record_copy_key(run, 0), FIRST_RECORD.into()];
            let is_its_header = |key: &mut String| !run.is_old() && its_headers.contains(key);
            headers.extend(keys.extract_if(.., is_its_header));
            rest.append(&mut keys);
        }
        self.delete_all(headers.extract_if(.., |key| key.starts_with(LOG_COPIES)).collect()).await?;
        self.delete_all(headers).await?;
        self.record_headers_are_gone(named.clone()).await?;
        rest.sort_unstable();
        let (last, first): (Vec<_>, Vec<_>) = rest.into_iter().partition(|key| old::shows_its_run(key));
        for keys in first.chunks(CALLS_IN_FLIGHT).chain(last.chunks(CALLS_IN_FLIGHT)) {
            let is_back =
                |name: &String| is_header(name) && owner_of(name).is_some_and(|run| named.contains(&run));
            if self.backend.list(HEADERS).await?.iter().any(is_back) {
                return Err(StoreError::PutBack(self.to_string()));
            }
            self.delete_all(keys.to_vec()).await?;
        }
        Ok(())
    }

    async fn record_headers_are_gone(&self, gone: BTreeSet<RunId>) -> Result<()> {
        for folder in [HEADERS, LOG] {
            self.backend.file_system().make_deletions_durable(folder).await?;
        }
        let record = |runs: &mut Runs| {
            runs.deleting.retain(|run| !gone.contains(run));
            runs.premise.take_if(|it| gone.contains(&it.run));
            Ok(())
        };
        unless_full(self.change_runs(record).await)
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

fn unless_full(outcome: Result<Runs>) -> Result<()> {
    outcome.err().filter(|error| !error.is_full()).map_or(Ok(()), Err)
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
