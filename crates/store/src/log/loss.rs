//! Noticing that records of the log are lost: its start, some in the middle, its end, or all of it.
//!
//! A hole in the log shows as a gap in its numbers. A lost end does not, but the parts reveal it: an epoch writes parts
//! only once its record is durable, and a state is deleted only once a later commit is durable. A launch that took the
//! remaining records for the whole log would overwrite committed spikes, or collect them as garbage.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{try_join, try_join_all};

use super::access::{Entry, decode};
use super::{Bookmark, LogSummary, Record};
use crate::backend::CALLS_IN_FLIGHT;
use crate::layout::{
    INPUTS, LOG, SPIKES, STATE, TEMP_MARK, author_of, list_key, owner_of, parse_part_name, parse_record_name,
    record_copy_key, record_key, record_name,
};
use crate::{Author, BackendError, Parts, Result, RunId, Runs, Store, StoreError};

/// With more epochs than this, the folders in `spikes` are not listed, but only those of the next few are tried.
const MOST_EPOCHS_LISTED: u64 = 64;
const EPOCHS_TRIED: u64 = 8;

/// A log of up to this many records is read whole in a few rounds of calls. A longer one is only listed.
const MOST_RECORDS_READ: u64 = 4 * CALLS_IN_FLIGHT as u64;

/// Somewhat fewer than the 1,000 names that S3 lists in one call.
const RECORDS_A_LISTING: usize = 900;

const TIME_TO_TAKE_BACK: Duration = Duration::from_secs(3);

impl Store {
    /// Checks the old records that a log checkpoint lets a launch skip, since readers need them all. Call it before
    /// adding anything to a run. The records of a short log are read and held to the rules, and those of a long one only have to
    /// exist.
    pub async fn check_old_records(&self, log: &LogSummary) -> Result<()> {
        let run = log.run();
        if log.records() <= MOST_RECORDS_READ {
            let mut whole = LogSummary::new(log.header().clone());
            for numbers in Vec::from_iter(1..log.records()).chunks(CALLS_IN_FLIGHT) {
                for record in self.existing_records(run, numbers).await? {
                    self.apply_read(&mut whole, record).await?;
                }
            }
            return Ok(());
        }
        let borders = (0..log.records())
            .step_by(RECORDS_A_LISTING)
            .skip(1)
            .map(|number| run.name(&record_name(number)));
        let records = log.records();
        let is_old_record = move |name: &str| {
            parse_record_name(name)
                .is_some_and(|it| (1..records).contains(&it) && name == run.name(&record_name(it)))
        };
        if self.backend.count(LOG, &Vec::from_iter(borders), Arc::new(is_old_record)).await? as u64
            == records - 1
        {
            return Ok(());
        }
        let names = self.backend.list(LOG).await?;
        let listed: HashSet<u64> =
            names.iter().filter(|name| run.owns(name)).filter_map(|name| parse_record_name(name)).collect();
        let unlisted: Vec<_> = (1..log.records()).filter(|number| !listed.contains(number)).collect();
        for numbers in unlisted.chunks(CALLS_IN_FLIGHT) {
            self.existing_records(run, numbers).await?;
        }
        Ok(())
    }

    async fn existing_records(&self, run: RunId, numbers: &[u64]) -> Result<Vec<Entry>> {
        try_join_all(numbers.iter().map(|&number| self.existing_entry(run, number))).await
    }

    /// Checks, before anything is added to a run, that its parts show no sign of records that the log has lost.
    /// The run may be live.
    pub async fn check_log_is_complete(&self, log: &LogSummary) -> Result<()> {
        let ((), missing) = try_join(self.check_no_epoch_is_lost(log), self.missing_state(log)).await?;
        match missing {
            Some(key) if !self.has_grown_since(log).await? => {
                let why = "is missing (if the log has lost its last records, restore those instead)";
                Err(StoreError::DamagedPart { key, why: why.into() })
            }
            _ => Ok(()),
        }
    }

    /// Checks that no parts belong to an epoch that `log` lacks. No repair can mend that. The run may be live.
    pub(crate) async fn check_no_epoch_is_lost(&self, log: &LogSummary) -> Result<()> {
        match self.folder_of_epoch_after(log.run(), log.epoch_count()).await? {
            Some(folder) if !self.has_grown_since(log).await? => {
                let why = format!(
                    "has lost the end of its log, for `{folder}` belongs to no epoch in it; restore `log` from a \
                     backup unless `ranvier verify --repair` mends it, or delete the files `{}-*` in the folders of that \
                     epoch and later ones, in `{SPIKES}` and `{STATE}`, to compute their windows again",
                    log.run()
                );
                Err(StoreError::LostLog { run: log.run(), location: self.to_string(), why })
            }
            _ => Ok(()),
        }
    }

    /// The earliest part with a script's inputs that the latest epoch has written for a window which `log` lacks.
    ///
    /// The script may have died before that window's commit, or the commit may be lost together with its copy. The store
    /// is the same in both cases.
    pub async fn inputs_beyond(&self, log: &LogSummary) -> Result<Option<String>> {
        let Some(epoch) = log.epoch_with_members() else { return Ok(None) };
        let is_later = |name: &str| {
            log.run().owns(name) && parse_part_name(name).is_some_and(|end| end > log.committed())
        };
        let keys = self.keys_where(&format!("{INPUTS}/{}", Author::Epoch(epoch.number)), is_later).await?;
        Ok(keys.into_iter().min())
    }

    /// The key of the record after the last of `log`, if only its copy is there.
    pub(crate) async fn lost_last_record(&self, log: &LogSummary) -> Result<Option<String>> {
        let key = record_key(log.run(), log.records());
        Ok((self.copy_can_follow(log.run(), log.bookmark()).await? && !self.exists(&key).await?)
            .then_some(key))
    }

    /// Whether there is a copy of a record that follows the one at this bookmark, and all that it names and that cannot be computed.
    pub(crate) async fn copy_can_follow(&self, run: RunId, (number, crc32): Bookmark) -> Result<bool> {
        let copy = self.backend.get_text(&record_copy_key(run, number + 1)).await?;
        let Some(entry) = copy.and_then(|bytes| decode(run, number + 1, &bytes).ok()) else {
            return Ok(false);
        };
        let sources = match &entry.record {
            Record::Commit(commit) => {
                commit.inputs.iter().flat_map(|it| it.files(INPUTS)).map(|it| it.0).collect()
            }
            Record::Change(change) => change.lists.iter().map(|list| list_key(run, list)).collect(),
            _ => Vec::new(),
        };
        let are_there = try_join_all(sources.iter().map(|key| self.exists(key))).await?;
        Ok(entry.follows.get(&number).is_none_or(|&it| it == crc32) && !are_there.contains(&false))
    }

    /// The record after the last of `log`, if only its copy is there, and the spikes that it names. The log has then lost its end,
    /// or is that of a backup whose run went on while it was copied.
    pub(super) async fn record_in_copy(&self, log: &LogSummary) -> Result<Option<Bytes>> {
        let (run, number) = (log.run(), log.records());
        if self.lost_last_record(log).await?.is_none() {
            return Ok(None);
        }
        let Some(copy) = self.get_sealed(&record_copy_key(run, number)).await? else { return Ok(None) };
        let Record::Commit(commit) = decode(run, number, &copy)?.record else { return Ok(Some(copy)) };
        let keys = Vec::from_iter(commit.spikes.files(SPIKES).map(|(key, _)| key));
        Ok((!try_join_all(keys.iter().map(|key| self.exists(key))).await?.contains(&false)).then_some(copy))
    }

    /// A live run also has new epochs and deletes old state, but then its log has grown since we read it.
    async fn has_grown_since(&self, log: &LogSummary) -> Result<bool> {
        let listed = self.listed_records(log.run(), log.records()).await?;
        self.confirm(log.run()).await?;
        Ok(listed > log.records())
    }

    /// For a store without a current run. Fails if it holds runs that were never retired, or records that have lost their header.
    pub(crate) async fn check_holds_no_run(&self, runs: &Runs) -> Result<()> {
        self.check_is_certain(runs)?;
        if let Some(run) = runs.headless.filter(|&run| Some(run) != self.replaced)
            && let Some(keys) = self.objects_by_run().await?.get(&run)
            && let Some(key) = keys.iter().find(|key| key.starts_with(SPIKES))
        {
            return Err(self.lost_header(run, key));
        }
        let (names, mut seen) = (self.backend.list(LOG).await?, HashSet::new());
        let records = names.iter().filter(|name| parse_record_name(name).is_some());
        let mut unknown = records.filter_map(|name| {
            Some((owner_of(name).filter(|&it| !runs.knows(it) && Some(it) != self.replaced)?, name))
        });
        // A paused leader may add one record to a run that has been removed, so it takes two. And since the runs were
        // read, that one may have begun, or its deletion may have ended.
        if let Some((run, name)) = unknown.find(|&(run, _)| !seen.insert(run))
            && !self.runs().await?.knows(run)
            && self.exists(&format!("{LOG}/{name}")).await?
        {
            return Err(self.lost_header(run, &format!("{LOG}/{name}")));
        }
        // A deletion takes the copy of a header first, so such a run has been put back.
        for name in &names {
            if let Some(run) = owner_of(name)
                && runs.has_lost_its_headers(run)
                && Some(run) != self.replaced
                && parse_record_name(name) == Some(2)
                && self.exists(&record_copy_key(run, 0)).await?
            {
                return Err(self.lost_header(run, &format!("{LOG}/{name}")));
            }
        }
        // Parts prove nothing on a medium where no landmark keeps the machines of a removed run from writing on.
        if self.replaced.is_some() || self.backend.with_landmark().is_none() {
            return Ok(());
        }
        // A part that has come late to S3 is taken back in a moment.
        let Some(found) = self.unexplained_part().await? else { return Ok(()) };
        tokio::time::sleep(if self.is_directory() { Duration::ZERO } else { TIME_TO_TAKE_BACK }).await;
        match self.unexplained_part().await? {
            Some((run, key)) if run == found.0 => Err(self.lost_header(run, &key)),
            _ => Ok(()),
        }
    }

    /// A computed part of a run that the run log does not know.
    async fn unexplained_part(&self) -> Result<Option<(RunId, String)>> {
        let (spikes, state) = try_join(self.backend.list(SPIKES), self.backend.list(STATE)).await?;
        if spikes.is_empty() && state.is_empty() {
            return Ok(None);
        }
        let (objects, runs) = (self.objects_by_run().await?, self.runs().await?);
        let is_computed = |key: &String| {
            !key.contains(TEMP_MARK) && matches!(author_of(key), Some(Author::Epoch(_) | Author::Repair(_)))
        };
        let mut unknown = objects.into_iter().filter(|(run, _)| !runs.knows(*run));
        Ok(unknown.find_map(|(run, keys)| Some((run, keys.into_iter().filter(is_computed).min()?))))
    }

    fn lost_header(&self, run: RunId, evidence: &str) -> StoreError {
        let why = format!(
            "has lost the header of a run, but still holds `{evidence}`; restore what is missing from a backup \
             unless `ranvier verify --repair` mends it, or delete the rest with `ranvier remove {self} --retired {run}`"
        );
        StoreError::LostLog { run, location: self.to_string(), why }
    }

    /// The folder of the earliest epoch, beyond the first `epochs`, that has written parts.
    async fn folder_of_epoch_after(&self, run: RunId, epochs: u64) -> Result<Option<String>> {
        let (spikes, state) = try_join(self.spikes_folders_to_ask(epochs), self.backend.list(STATE)).await?;
        let mut later = Vec::new();
        for (folder, names) in [(SPIKES, spikes), (STATE, state)] {
            later.extend(names.iter().filter_map(|name| match name.parse() {
                Ok(Author::Epoch(number)) if number > epochs => Some((number, format!("{folder}/{name}"))),
                _ => None,
            }));
        }
        later.sort_unstable();
        for (_, folder) in later {
            if self.names_of(run, &folder).await?.iter().any(|name| parse_part_name(name).is_some()) {
                return Ok(Some(folder));
            }
        }
        Ok(None)
    }

    /// The folders in `spikes` that may belong to later epochs. Each epoch leaves one for good, so listing them all
    /// would take longer and longer. Trying only the next few misses little: a lost epoch that has committed also has a
    /// folder of state, and those are always listed.
    async fn spikes_folders_to_ask(&self, epochs: u64) -> Result<Vec<String>, BackendError> {
        if epochs <= MOST_EPOCHS_LISTED {
            return self.backend.list(SPIKES).await;
        }
        Ok((epochs + 1..=epochs + EPOCHS_TRIED).map(|number| Author::Epoch(number).to_string()).collect())
    }

    /// The key of a part of the last commit's state that is not in the store.
    async fn missing_state(&self, log: &LogSummary) -> Result<Option<String>> {
        let Some(commit) = log.last_commit() else { return Ok(None) };
        let present = self.keys_beside(&commit.state).await?;
        Ok(commit.state.files(STATE).map(|(key, _)| key).find(|key| !present.contains(key)))
    }

    /// The keys of all state in the folders that this one lies in.
    async fn keys_beside(&self, state: &Parts) -> Result<HashSet<String>> {
        let folders = state.files(STATE).filter_map(|(key, _)| Some(key.rsplit_once('/')?.0.to_owned()));
        let mut keys = HashSet::new();
        for folder in BTreeSet::from_iter(folders) {
            keys.extend(self.keys_where(&folder, |_| true).await?);
        }
        Ok(keys)
    }
}
