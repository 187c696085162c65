//! Noticing that records of the log are lost: its start, some in the middle, its end, or all of it.
//!
//! A hole in the log shows as a gap in its numbers. A lost end does not, but the parts reveal it: an epoch writes parts
//! only once its record is durable, and a state is deleted only once a later commit is durable. A launch that took the
//! remaining records for the whole log would overwrite committed spikes, or collect them as garbage.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use futures::future::{try_join, try_join_all};
use serde::Deserialize;

use super::access::damaged;
use super::{Commit, LogSummary, Record, Repair};
use crate::backend::CALLS_IN_FLIGHT;
use crate::layout::{
    LOG, SPIKES, STATE, bare, fork_mark_key, owner_of, parse_part_name, parse_record_name, record_key,
    record_name, removal_mark_key, witnessed_run,
};
use crate::seal::unseal;
use crate::{Author, BackendError, Parts, Result, RunId, Store, StoreError};

/// With more epochs than this, the folders in `spikes` are not listed, but only those of the next few are tried.
const MOST_EPOCHS_LISTED: u64 = 64;
const EPOCHS_TRIED: u64 = 8;

/// A log of up to this many records is read whole in a few rounds of calls. A longer one is only listed.
const MOST_RECORDS_READ: u64 = 4 * CALLS_IN_FLIGHT as u64;

/// Somewhat fewer than the 1,000 names that S3 lists in one call.
const RECORDS_A_LISTING: usize = 900;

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
        let names = self.backend.list_in_pieces(LOG, &borders.collect::<Vec<_>>()).await?;
        let listed: HashSet<u64> =
            names.iter().filter(|name| run.owns(name)).filter_map(|name| parse_record_name(name)).collect();
        let unlisted: Vec<_> = (1..log.records()).filter(|number| !listed.contains(number)).collect();
        for numbers in unlisted.chunks(CALLS_IN_FLIGHT) {
            self.existing_records(run, numbers).await?;
        }
        Ok(())
    }

    async fn existing_records(&self, run: RunId, numbers: &[u64]) -> Result<Vec<Record>> {
        try_join_all(numbers.iter().map(|&number| self.existing_record(run, number))).await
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
                     backup, or delete the folders of that epoch and later ones from `{SPIKES}` and `{STATE}` to \
                     compute their windows again"
                );
                Err(StoreError::LostLog { run: log.run(), location: self.to_string(), why })
            }
            _ => Ok(()),
        }
    }

    /// A live run also has new epochs and deletes old state, but then its log has grown since we read it.
    async fn has_grown_since(&self, log: &LogSummary) -> Result<bool> {
        let listed = self.listed_records(log.run(), log.records()).await?;
        self.confirm(log.run()).await?;
        Ok(listed > log.records())
    }

    /// The run of which this place still holds records or results, though it has lost its header.
    pub async fn headless_run(&self) -> Result<Option<RunId>> {
        if self.run_id().await?.is_some() {
            return Ok(None);
        }
        match self.check_no_header_is_lost().await.and(self.check_holds_no_results().await) {
            Err(StoreError::LostLog { run, .. }) => Ok(Some(run)),
            checked => checked.map(|()| None),
        }
    }

    /// For a place without a header.
    pub(crate) async fn check_no_header_is_lost(&self) -> Result<()> {
        let names = self.backend.list(LOG).await?;
        let mut records = BTreeMap::<_, BTreeSet<u64>>::new();
        for name in &names {
            let number = parse_record_name(name).filter(|&number| number > 0);
            records.entry(owner_of(name)).or_default().extend(number);
        }
        let old_run = RunId::default();
        for (run, numbers) in records.iter().filter(|(_, numbers)| !numbers.is_empty()) {
            self.check_run_was_removed(run.ok_or_else(|| damaged(old_run, 0, "is missing"))?, numbers)
                .await?;
        }
        self.check_runs_were_removed(|| self.runs_with_more_than_leftovers()).await?;
        self.lost_log(old_run).await?.map_or(Ok(()), Err)
    }

    /// For a place without a header, in which a new run would delete what it finds. The parts of one window may have been
    /// written after the removal of their run, but they may as well be the rest of a move, and only the user knows which.
    /// A fork's first state counts too, unless it has the mark of a launch that was still copying it.
    pub async fn check_holds_no_results(&self) -> Result<()> {
        self.check_runs_were_removed(|| async {
            let (spikes, state) = try_join(self.parts_in(SPIKES), self.parts_in(STATE)).await?;
            let parts = spikes.into_iter().chain(state);
            let kinds: BTreeSet<_> = parts.map(|(run, by, _)| (run, matches!(by, Author::Fork(_)))).collect();
            let mut runs = BTreeSet::new();
            for (run, is_copy) in kinds {
                if !is_copy || self.backend.get(&fork_mark_key(run)).await?.is_none() {
                    runs.insert(run);
                }
            }
            Ok(runs)
        })
        .await
    }

    /// Fails if a run that `find` gives has neither a header nor the mark of a removal. That proves nothing on a medium
    /// where no landmark keeps the machines of a removed run from writing on.
    async fn check_runs_were_removed<F>(&self, find: impl Fn() -> F) -> Result<()>
    where
        F: Future<Output = Result<BTreeSet<RunId>>>,
    {
        if self.backend.with_landmark().is_none() {
            return Ok(());
        }
        for run in find().await? {
            if !self.is_present_or_being_removed(run).await? && find().await?.contains(&run) {
                let why = format!(
                    "has lost its log, but still holds results in `{SPIKES}` or `{STATE}`; restore what is missing, or \
                     delete the rest with `ranvier remove`"
                );
                return Err(StoreError::LostLog { run, location: self.to_string(), why });
            }
        }
        Ok(())
    }

    /// The runs with spikes of several windows, or with a fork's first state beside a later part. A launch that was
    /// paused leaves only that state, which it copies before there is a header, and a machine only the parts of a window.
    async fn runs_with_more_than_leftovers(&self) -> Result<BTreeSet<RunId>> {
        let (spikes, state) = try_join(self.parts_in(SPIKES), self.parts_in(STATE)).await?;
        // Parts whose names differ only in their step are of different windows.
        let mut seen = HashSet::new();
        let repeated = spikes.iter().filter(|(run, _, name)| {
            bare(name).split_once('-').is_some_and(|(_, rest)| !seen.insert((*run, rest.to_owned())))
        });
        let mut runs: BTreeSet<_> = repeated.map(|(run, ..)| *run).collect();
        let (mut forked, mut computed) = (BTreeSet::new(), BTreeSet::new());
        for (run, author, _) in spikes.into_iter().chain(state) {
            if matches!(author, Author::Fork(_)) { &mut forked } else { &mut computed }.insert(run);
        }
        runs.extend(forked.intersection(&computed));
        Ok(runs)
    }

    /// The run, the author and the name of each part below `folder` that has an identity.
    async fn parts_in(&self, folder: &str) -> Result<Vec<(RunId, Author, String)>> {
        let mut parts = Vec::new();
        for author in self.backend.list(folder).await? {
            let Ok(parsed) = author.parse::<Author>() else { continue };
            let names = self.backend.list(&format!("{folder}/{author}")).await?.into_iter();
            let names = names.filter(|name| parse_part_name(name).is_some());
            parts.extend(names.filter_map(|name| Some((owner_of(&name)?, parsed, name))));
        }
        Ok(parts)
    }

    /// The run may have been created since no header was found. A removal writes its mark before it takes the header, and
    /// deletes it after the records and parts, so these are looked for in that order.
    async fn is_present_or_being_removed(&self, run: RunId) -> Result<bool> {
        Ok(self.headers().await?.has(run)
            || self.backend.get_range(&removal_mark_key(run), 0..1).await?.is_some())
    }

    /// For a run whose records with these `numbers` have been listed, though no header was found before.
    async fn check_run_was_removed(&self, run: RunId, numbers: &BTreeSet<u64>) -> Result<()> {
        if self.is_present_or_being_removed(run).await? {
            return Ok(());
        }
        for &number in numbers.iter().rev() {
            if !self.may_be_late(run, number).await? {
                let why = format!(
                    "has lost the start of its log, but still holds `{}`; restore what is missing from a backup, or \
                     delete the rest with `ranvier remove`",
                    record_key(run, number)
                );
                return Err(StoreError::LostLog { run, location: self.to_string(), why });
            }
        }
        Ok(())
    }

    /// Whether a record can have been written after the removal of its run. Each process may have added one, but not a
    /// second, and none that names a [witness](witnessed_run) which is still there.
    async fn may_be_late(&self, run: RunId, number: u64) -> Result<bool> {
        let (before, writer) = try_join(self.writer_of(run, number - 1), self.writer_of(run, number)).await?;
        if number > 1 && writer.is_some() && writer == before {
            return Ok(false);
        }
        let state = match self.record(run, number).await {
            Ok(Some(
                Record::Commit(Commit { state, .. }) | Record::Repair(Repair { state: Some(state), .. }),
            )) => state,
            Ok(_) | Err(StoreError::DamagedLog { .. }) => return Ok(true),
            Err(error) => return Err(error),
        };
        let present = self.keys_beside(&state).await?;
        Ok(!state.files(STATE).any(|(key, _)| witnessed_run(&key).is_some() && present.contains(&key)))
    }

    /// `None` if the record is missing or damaged.
    async fn writer_of(&self, run: RunId, number: u64) -> Result<Option<String>> {
        #[derive(Deserialize)]
        struct AnyRecord {
            writer: String,
        }
        let bytes = self.get_sealed(&record_key(run, number)).await?;
        Ok(bytes.and_then(|bytes| unseal(&bytes).ok()).map(|AnyRecord { writer }| writer))
    }

    /// For a run of which only the copy of the header was found.
    pub(super) async fn check_log_is_not_lost(&self, run: RunId) -> Result<()> {
        match self.lost_log(run).await? {
            Some(error) => Err(self.unless_gone(run, error).await),
            None => Ok(()),
        }
    }

    /// The error to give if the run has parts of an epoch, but no record of any.
    async fn lost_log(&self, run: RunId) -> Result<Option<StoreError>> {
        let Some(folder) = self.folder_of_epoch_after(run, 0).await? else { return Ok(None) };
        // The log is listed last, since the run may have begun just now.
        Ok((self.listed_records(run, 1).await? == 1).then(|| StoreError::LostLog {
            run,
            location: self.to_string(),
            why: format!(
                "has lost its log, but still holds results in `{folder}`; restore `log` from a backup, or use \
                 another store"
            ),
        }))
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

    /// The keys of all state that has the same author as this.
    async fn keys_beside(&self, state: &Parts) -> Result<HashSet<String>> {
        Ok(self.keys_where(&format!("{STATE}/{}", state.author), |_| true).await?.into_iter().collect())
    }
}
