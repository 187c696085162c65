//! Deleting runs that the user has picked out one by one. Nothing else deletes any part of a run that has begun.
//!
//! A record of the run log first says that they are garbage, so a deletion that ends halfway leaves nothing else. Then their
//! headers go, and a second record says so. A header that is there after that has been put back, and its run is no garbage.
//! The run log itself is never deleted, so none of its names is ever used again.
//!
//! A store that is too full for a record still takes deletions. There the missing header stands for the record: a deletion takes
//! the header and then reads the run log, and a [restore](Store::restore) writes its record and then looks for the header. So at
//! least one of them learns of the other, and undoes its step.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, stream};

use super::Runs;
use super::log::Tip;
use super::objects::{Objects, PART_FOLDERS, final_name, is_probe};
use crate::backend::CALLS_IN_FLIGHT;
use crate::layout::{
    FIRST_RECORD, HEADERS, LOG, PROBES, RUN_LOG, TEMP_MARK, header_key, is_header, owner_of, record_copy_key,
};
use crate::{BackendError, Result, RunId, Store, StoreError, old};

/// How the user has picked out the runs that are to be deleted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Consent {
    /// They were in a list that the user has confirmed. None is deleted without a record.
    Listed,
    /// The user has given their identities. If the store is too full for a record, they are deleted without one.
    Named,
    /// The same, and the user knows that one of them may be the current run.
    NamedAsCurrent,
}

/// The objects that the medium has refused to delete, each with its reason.
type Refusals = Vec<(String, BackendError)>;

impl Runs {
    /// Calls the `doomed` runs deleted, and tells whether it could. It cannot if one of them has begun, or has been retired,
    /// restored or put back, since the runs were `seen`.
    fn delete(&mut self, doomed: &BTreeSet<RunId>, seen: &Self) -> bool {
        let place = |runs: &Self, run| runs.retired.iter().find(|it| it.id == run).map(|it| it.since);
        let has_moved =
            |&run: &RunId| self.has(run) && (!seen.has(run) || place(self, run) != place(seen, run));
        if doomed.iter().any(has_moved) {
            return false;
        }
        self.deleting.extend(doomed.difference(&self.deleted));
        self.deleted.extend(doomed);
        self.current.take_if(|run| doomed.contains(run));
        self.retired.retain(|run| !doomed.contains(&run.id));
        self.premise.take_if(|it| doomed.contains(&it.run));
        // A store that was too full for this record has lost the header of its current run first.
        self.is_in_doubt &= !self.headless.is_some_and(|run| doomed.contains(&run));
        true
    }
}

impl Store {
    /// Deletes the `doomed` runs, which the user has picked from those that were `seen`. Whoever still writes or reads one gets
    /// [`StoreError::RunGone`]. If the medium refuses to delete some objects, this deletes the others and names those.
    pub async fn delete_runs(&self, seen: &Runs, doomed: &BTreeSet<RunId>, consent: Consent) -> Result<()> {
        if let Some(run) =
            seen.current.filter(|run| doomed.contains(run) && consent != Consent::NamedAsCurrent)
        {
            return Err(StoreError::NotRetired { location: self.to_string(), run });
        }
        // A full store cannot record which run is current, so there the names have to do.
        if let Err(doubt) = self.check_current_is_known(seen)
            && !seen.headless.is_some_and(|run| consent == Consent::NamedAsCurrent && doomed.contains(&run))
            && (consent == Consent::Listed || !self.is_full().await?)
        {
            return Err(doubt);
        }
        let record = |runs: &mut Runs| match runs.delete(doomed, seen) {
            true => Ok(()),
            false => Err(StoreError::UsedMeanwhile(self.to_string())),
        };
        let refusals = match self.change_runs(record).await {
            Ok(runs) => self.tied_to_tip(runs.tip).await?.sweep(doomed, None).await?,
            // Only the deletion itself can make room for its record.
            Err(error) if consent != Consent::Listed && (error.is_full() || seen.is_in_doubt) => {
                let taken = self.take_headers(doomed, async || record(&mut self.runs().await?)).await?;
                let refusals = self.sweep(doomed, Some(&taken)).await?;
                if !seen.is_in_doubt || seen.headless.is_some_and(|run| doomed.contains(&run)) {
                    unless_full(self.change_runs(record).await)?;
                }
                refusals
            }
            Err(error) => return Err(error),
        };
        if let Some((_, why)) = refusals.first() {
            let (why, keys) = (why.to_string(), refusals.into_iter().map(|(key, _)| key).collect());
            return Err(StoreError::Undeleted { location: self.to_string(), keys, why });
        }
        self.record_headers_are_gone(doomed).await?;
        self.tidy_folders().await
    }

    /// Fails if the place holds objects of a run that has been deleted.
    pub(crate) async fn check_no_removal_is_unfinished(&self) -> Result<()> {
        let (objects, runs) = (self.objects_by_run().await?, self.runs().await?);
        match objects.keys().any(|run| runs.deleted.contains(run)) {
            true => Err(StoreError::HalfRemoved(self.to_string())),
            false => Ok(()),
        }
    }

    /// Begins a deletion without a record, if the runs pass the `check` both before their headers go and after. Gives the keys of those
    /// that have gone. The copy of a header stays meanwhile, so a repair mends a run whose header is not put back.
    async fn take_headers(
        &self,
        doomed: &BTreeSet<RunId>,
        check: impl AsyncFn() -> Result<()>,
    ) -> Result<Vec<String>> {
        let runs = Vec::from_iter(doomed.iter().copied().filter(|run| !run.is_old()));
        let mut keys = Vec::from_iter(runs.iter().map(|&run| header_key(run)));
        let headers = try_join_all(keys.iter().map(|key| self.backend.get(key))).await?;
        check().await?;
        let refusals = self.try_to_delete(&keys).await?;
        let Err(error) = check().await else {
            keys.retain(|key| refusals.iter().all(|(refused, _)| refused != key));
            return Ok(keys);
        };
        for (run, header) in runs.into_iter().zip(headers) {
            // Another deletion may have been recorded meanwhile.
            if let Some(header) = header
                && self.runs().await?.has(run)
            {
                self.backend.create(&header_key(run), header).await?;
            }
        }
        Err(error)
    }

    /// Deletes the objects of the `doomed` runs, and stops if one of those is put back meanwhile. A deletion without a record has
    /// `taken` their headers. If one is there again, a repair has put it back.
    async fn sweep(&self, doomed: &BTreeSet<RunId>, taken: Option<&[String]>) -> Result<Refusals> {
        let (mut objects, is_recorded) = (self.objects_by_run().await?, taken.is_none());
        objects.values_mut().for_each(|keys| keys.retain(|key| !taken.unwrap_or_default().contains(key)));
        objects.retain(|run, _| doomed.contains(run));
        if is_recorded {
            self.check_none_counts(doomed).await?;
        }
        let (mut refusals, mut headless) = (Refusals::new(), BTreeSet::new());
        // In the formats 1 and 2 only the header shows whose the other objects are, so there it goes last.
        for (&run, keys) in objects.iter_mut().filter(|(run, _)| !run.is_old()) {
            let before = refusals.len();
            for header in [record_copy_key(run, 0), header_key(run), FIRST_RECORD.into()] {
                refusals.extend(
                    self.try_to_delete(&Vec::from_iter(keys.extract_if(.., |it| *it == header))).await?,
                );
            }
            headless.extend((refusals.len() == before).then_some(run));
        }
        if is_recorded {
            self.record_headers_are_gone(&headless).await?;
        }
        let (last, first) = in_order_of_deletion(objects);
        for keys in first.chunks(CALLS_IN_FLIGHT) {
            self.check_none_is_back(&headless).await?;
            refusals.extend(self.try_to_delete(keys).await?);
        }
        // The header goes after the first record, which alone would pass for another run.
        for key in last.chunks(1).rev() {
            if refusals.is_empty() {
                refusals = self.try_to_delete(key).await?;
            }
        }
        // A copy that has taken the place of the store lacks the landmark, so each deletion has been refused.
        if is_recorded && !refusals.is_empty() {
            self.check_none_counts(doomed).await?;
        }
        Ok(refusals)
    }

    /// Fails if one of the runs that have been recorded as `deleted` is current or retired again.
    async fn check_none_counts(&self, deleted: &BTreeSet<RunId>) -> Result<()> {
        match self.runs().await?.all().any(|run| deleted.contains(&run)) {
            true => Err(StoreError::PutBack(self.to_string())),
            false => Ok(()),
        }
    }

    /// Fails if one of the `headless` runs has a header again.
    async fn check_none_is_back(&self, headless: &BTreeSet<RunId>) -> Result<()> {
        let is_back =
            |name: &String| is_header(name) && owner_of(name).is_some_and(|it| headless.contains(&it));
        match self.backend.list(HEADERS).await?.iter().any(is_back) {
            true => Err(StoreError::PutBack(self.to_string())),
            false => Ok(()),
        }
    }

    /// Only an error that may pass ends this early.
    async fn try_to_delete(&self, keys: &[String]) -> Result<Refusals> {
        let deletions: Vec<_> = keys.iter().map(|key| self.backend.delete(key)).collect();
        let outcomes: Vec<_> = stream::iter(deletions).buffered(CALLS_IN_FLIGHT).collect().await;
        let mut refusals = Refusals::new();
        for (key, outcome) in keys.iter().zip(outcomes) {
            match outcome {
                Err(error @ BackendError::Permanent(_)) => refusals.push((key.clone(), error)),
                outcome => outcome?,
            }
        }
        Ok(refusals)
    }

    async fn record_headers_are_gone(&self, gone: &BTreeSet<RunId>) -> Result<()> {
        for folder in [HEADERS, LOG] {
            self.backend.file_system().make_deletions_durable(folder).await?;
        }
        let record = |runs: &mut Runs| {
            runs.deleting.retain(|run| !gone.contains(run));
            Ok(())
        };
        // A store in doubt takes no record, and has then had none of this deletion.
        let is_recorded = !self.runs().await?.deleting.is_disjoint(gone);
        if is_recorded { unless_full(self.change_runs(record).await) } else { Ok(()) }
    }

    /// Removes the folders that are empty. A store without any run also loses the probes that belong to none.
    async fn tidy_folders(&self) -> Result<()> {
        if self.runs().await?.all().next().is_none() {
            let is_left_over = |name: &str| owner_of(name).is_none() && is_probe(final_name(name));
            self.try_to_delete(&self.keys_where(PROBES, is_left_over).await?).await?;
        }
        // No run begins among foreign files unless a run log shows that the place has been a store. If that was too full for
        // its first record, an empty and unfinished one has to do, which takes no block.
        if self.backend.list(RUN_LOG).await?.is_empty() {
            let key = format!("{}{TEMP_MARK}{:016x}", Tip::default().next_key(), self.writer);
            _ = self.backend.overwrite(&key, Bytes::new()).await;
        }
        let folders = self.folders_of_runs().await?;
        for folder in
            folders.iter().map(|(it, _)| it.as_str()).filter(|it| !it.is_empty()).chain(PART_FOLDERS)
        {
            self.backend.file_system().remove_empty_folder(folder).await;
        }
        Ok(())
    }
}

/// The keys that show whose the objects of an old run are, and all the others.
fn in_order_of_deletion(objects: Objects) -> (Vec<String>, Vec<String>) {
    let mut keys = Vec::from_iter(objects.into_values().flatten());
    keys.sort_unstable();
    keys.into_iter().partition(|key| old::shows_its_run(key))
}

fn unless_full(outcome: Result<Runs>) -> Result<()> {
    outcome.err().filter(|error| !error.is_full()).map_or(Ok(()), Err)
}
