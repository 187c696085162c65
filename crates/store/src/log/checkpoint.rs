//! Checkpoints of the log, so that its [`LogSummary`] takes a few reads however long it is.
//!
//! A checkpoint copies nothing from the log. It only gives the numbers of the records that still matter, which are then
//! read from the log itself and checked against each other. It also has a checksum of the last record that it covers,
//! which ties it to this log and no other. What it says of a prefix stays true for ever, so anybody may write one at
//! any time, even a former leader. Readers skip a checkpoint that fails these checks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use super::access::{Entry, decode};
use super::chain::check_links;
use super::links::{link, with_vouchers};
use super::summary::{Numbered, RepairEntry};
use super::{LogFold, LogSummary, Record, RunHeader};
use crate::layout::{LOG_CHECKPOINTS, checkpoint_key, parse_record_name, record_key, target_of};
use crate::old::{RUN_LOG_FORMAT, is_old_record};
use crate::seal::{checksum_of, seal, unseal};
use crate::{Result, RunId, Store, StoreError};

/// A leader writes a checkpoint after this many records, which is few enough to read in one round of calls.
pub const LOG_CHECKPOINT_INTERVAL: u64 = 16;

/// Older ones stay for a while, for a reader that has just listed them, and in case the newest is damaged.
const CHECKPOINTS_KEPT: usize = 3;

/// How often a reader lists the checkpoints, if a live run keeps deleting them before they are read.
const MOST_LISTINGS: usize = 3;

#[derive(Serialize, Deserialize)]
struct LogCheckpoint {
    format: u32,
    /// How many records it covers.
    records: u64,
    /// The CRC-32 of all bytes of the last of them.
    last_record_crc32: u32,
    /// The number of the record that holds the latest epoch. The next three are such numbers too.
    epoch: Option<u64>,
    epoch_with_members: Option<u64>,
    commit: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    change: Option<u64>,
    repairs: Arc<Vec<RepairEntry>>,
}

/// The result of reading a checkpoint that a listing showed.
pub(crate) enum Restored {
    Summary(Box<LogSummary>),
    /// The text says why, and completes a sentence that begins with the checkpoint's key.
    Unusable(String),
    Deleted,
    /// It is of an earlier format. Only reading all of such a log shows that it is one history.
    Old,
}

impl Store {
    /// Reads the log from its newest checkpoint on. `None` if no run has been created.
    pub async fn summary(&self) -> Result<Option<LogSummary>> {
        let mut log = None;
        self.read_summary(&mut log).await?;
        Ok(log)
    }

    /// The same [without a listing](Store::read_summary_listing_if), for what each machine of a launch looks up before it opens the store.
    pub async fn unlisted_summary(&self) -> Result<Option<LogSummary>> {
        let mut log = None;
        self.read_summary_listing_if(&mut log, |_| false).await?;
        Ok(log)
    }

    /// Like [`Store::summary`], but a call that fails or is dropped leaves what it has read in `progress`, and the next
    /// call goes on from there. That matters for a long log that has no checkpoint.
    pub async fn read_summary(&self, progress: &mut Option<LogSummary>) -> Result<()> {
        self.read_summary_listing_if(progress, |_| true).await
    }

    /// The same, but the log is listed only if it `needs_listing`. In a directory a listing passes over all records. Without one, a
    /// gap of several records passes for the end, so the caller must [make it](Store::read_listed_records) before it appends.
    pub async fn read_summary_listing_if(
        &self,
        progress: &mut Option<LogSummary>,
        needs_listing: impl FnOnce(&LogSummary) -> bool,
    ) -> Result<()> {
        if progress.is_none()
            && let Some(header) = self.header().await?.map(Arc::new)
        {
            *progress =
                Some(self.newest_checkpoint(&header).await?.unwrap_or_else(|| LogSummary::new(header)));
        }
        let Some(log) = progress else { return Ok(()) };
        self.read_new_records(log).await?;
        if needs_listing(log) {
            self.read_listed_records(log).await?;
        }
        // The log seems shorter than it was if a deletion is under way.
        self.confirm_opened(log).await
    }

    /// Applies all further records that a listing shows to `log`. It fails if there is a gap before them.
    pub async fn read_listed_records(&self, log: &mut impl LogFold) -> Result<()> {
        let listed = self.listed_records(log.summary().run(), log.summary().records()).await?;
        self.read_through(log, listed).await
    }

    /// Like [`Store::summary`], but it is an error if there is no run.
    pub async fn existing_summary(&self) -> Result<LogSummary> {
        self.summary().await?.ok_or_else(|| self.no_run())
    }

    /// Writes a checkpoint of `log`, and deletes old ones. A log of an earlier format gets none, since it is always read whole.
    pub async fn checkpoint_log(&self, log: &LogSummary) -> Result<()> {
        let (run, records) = (log.run(), log.records);
        let last_key = record_key(run, records - 1);
        let last_record = self.backend.get_text(&last_key).await?.unwrap_or_default();
        if records > 1 && checksum_of(&last_record) != Some(log.bookmark().1) {
            return Err(self.unless_gone(run, self.vanished(&last_key)).await);
        }
        if is_old_record(&last_record) {
            return Ok(());
        }
        let checkpoint = LogCheckpoint {
            format: log.header().format(),
            records,
            last_record_crc32: crc32fast::hash(&last_record),
            epoch: log.epoch.as_ref().map(|it| it.record),
            epoch_with_members: log.epoch_with_members.as_ref().map(|it| it.record),
            commit: log.commit.as_ref().map(|it| it.record),
            change: log.change_record(),
            repairs: log.repairs.clone(),
        };
        if let Err(error) = self.backend.put(&checkpoint_key(run, records), vec![seal(&checkpoint)]).await {
            // Whoever writes a newer checkpoint deletes the unfinished writes of older ones, which nobody needs then.
            let is_overtaken =
                self.list_checkpoints(run).await?.first().is_some_and(|&newest| newest > records);
            return if is_overtaken { Ok(()) } else { Err(error.into()) };
        }

        let names = self.names_of(run, LOG_CHECKPOINTS).await?;
        let ours_and_older = newest_first(&names).into_iter().filter(|&covered| covered <= records);
        let kept: Vec<_> =
            ours_and_older.take(CHECKPOINTS_KEPT).map(|records| checkpoint_key(run, records)).collect();
        let is_older = |name: &&String| parse_record_name(target_of(name)).is_some_and(|it| it < records);
        let older = names.iter().filter(is_older).map(|name| format!("{LOG_CHECKPOINTS}/{name}"));
        self.delete_all(older.filter(|key| !kept.contains(key)).collect()).await.map(drop)
    }

    /// Replaces all checkpoints by one of `log`, or by none if it is short.
    pub async fn replace_log_checkpoints(&self, log: &LogSummary) -> Result<()> {
        let run = log.run();
        let mut outdated = Vec::new();
        for records in newest_first(&self.names_of(run, LOG_CHECKPOINTS).await?) {
            // The release that wrote such a one still has a use for it.
            if !matches!(self.read_checkpoint(&log.header, records).await?, Restored::Old) {
                outdated.push(checkpoint_key(run, records));
            }
        }
        self.delete_all(outdated).await?;
        if log.records >= LOG_CHECKPOINT_INTERVAL {
            self.checkpoint_log(log).await?;
        }
        Ok(())
    }

    /// How many records each checkpoint covers, the newest first.
    pub(crate) async fn list_checkpoints(&self, run: RunId) -> Result<Vec<u64>> {
        match self.names_of(run, LOG_CHECKPOINTS).await.map_err(StoreError::from) {
            Ok(names) => Ok(newest_first(&names)),
            Err(error) if error.is_transient() => Err(error),
            Err(_) => Ok(Vec::new()),
        }
    }

    async fn newest_checkpoint(&self, header: &Arc<RunHeader>) -> Result<Option<LogSummary>> {
        for _ in 0..MOST_LISTINGS {
            let mut are_replaced = false;
            for records in self.list_checkpoints(header.id).await? {
                match self.read_checkpoint(header, records).await? {
                    Restored::Summary(log) => return Ok(Some(*log)),
                    Restored::Unusable(_) | Restored::Old => {}
                    Restored::Deleted => are_replaced = true,
                }
            }
            if !are_replaced {
                break;
            }
        }
        Ok(None)
    }

    /// Reads one checkpoint. Only a transient failure of the backend is an error here. If the log itself is damaged,
    /// that is reported when the log is read.
    pub(crate) async fn read_checkpoint(&self, header: &Arc<RunHeader>, records: u64) -> Result<Restored> {
        match self.try_checkpoint(header, records).await {
            Err(error) if !error.is_transient() => Ok(Restored::Unusable(format!("cannot be used: {error}"))),
            outcome => outcome,
        }
    }

    async fn try_checkpoint(&self, header: &Arc<RunHeader>, records: u64) -> Result<Restored> {
        let run = header.id;
        let unusable = |why: &str| Ok(Restored::Unusable(why.into()));
        let Some(bytes) = self.backend.get_text(&checkpoint_key(run, records)).await? else {
            return Ok(Restored::Deleted);
        };
        let checkpoint = match unseal::<LogCheckpoint>(&bytes) {
            Ok(checkpoint) if (1..RUN_LOG_FORMAT).contains(&checkpoint.format) => return Ok(Restored::Old),
            Ok(checkpoint) if (checkpoint.format, checkpoint.records) == (header.format(), records) => {
                checkpoint
            }
            Ok(_) => return unusable("has another format, or the wrong name"),
            Err(why) => return unusable(&why),
        };
        let last = records - 1;
        let named = [checkpoint.epoch, checkpoint.epoch_with_members, checkpoint.commit, checkpoint.change];
        if named.iter().flatten().any(|&number| number > last) {
            return unusable("contradicts the log");
        }
        let numbers = with_vouchers(named.into_iter().flatten().chain([last]).filter(|&it| it > 0), records);
        let read = |&number: &u64| async move { self.backend.get_text(&record_key(run, number)).await };
        let mut found = BTreeMap::new();
        for (&number, bytes) in numbers.iter().zip(try_join_all(numbers.iter().map(read)).await?) {
            let is_ours =
                |bytes: &[u8]| number != last || crc32fast::hash(bytes) == checkpoint.last_record_crc32;
            let Some(bytes) = bytes.filter(|bytes| is_ours(bytes)) else {
                return unusable("was made of records that this log does not have");
            };
            if is_old_record(&bytes) {
                return unusable("is of a later format than its log");
            }
            found.insert(number, decode(run, number, &bytes)?);
        }
        let Some(mut log) = checkpoint.assemble(header.clone(), &found).filter(is_consistent) else {
            return unusable("contradicts the log");
        };
        if let Some(entry) = found.get(&last) {
            log.links.clone_from(&entry.follows);
            link(&mut log.links, (last, entry.crc32));
        }
        check_links(run, &found, &log.links)?;
        if let Some(mut last) = log.commit.take() {
            self.apply_repairs(&log, std::slice::from_mut(Arc::make_mut(&mut last.content))).await?;
            log.commit = Some(last);
        }
        Ok(Restored::Summary(Box::new(log)))
    }
}

impl LogCheckpoint {
    /// `None` if a record is not of the kind that the checkpoint says.
    fn assemble(&self, header: Arc<RunHeader>, found: &BTreeMap<u64, Entry>) -> Option<LogSummary> {
        let epoch_in = |record| match &found.get(&record)?.record {
            Record::Epoch(epoch) => Some(Numbered { record, content: Arc::new(epoch.clone()) }),
            _ => None,
        };
        let mut log = LogSummary::new(header);
        (log.records, log.repairs) = (self.records, self.repairs.clone());
        if let Some(record) = self.epoch {
            log.epoch = Some(epoch_in(record)?);
        }
        if let Some(record) = self.epoch_with_members {
            log.epoch_with_members = Some(epoch_in(record)?);
        }
        if let Some(record) = self.commit {
            let Record::Commit(commit) = &found.get(&record)?.record else { return None };
            log.totals = commit.totals.clone();
            log.commit = Some(Numbered { record, content: Arc::new(commit.clone()) });
        }
        if let Some(record) = self.change {
            let Record::Change(change) = &found.get(&record)?.record else { return None };
            log.change = Some(Numbered { record, content: Arc::new(change.clone()) });
        }
        Some(log)
    }
}

/// Whether the checkpoint's epoch and commit are really the last ones in the records that it covers. Only repairs may
/// follow the later of the two, and the later one confirms the earlier: a commit names the latest epoch, and an epoch
/// starts at the end of the last commit. The latest change of the model either comes after both, or is the one that the
/// epoch names.
fn is_consistent(log: &LogSummary) -> bool {
    let epoch_record = log.epoch.as_ref().map_or(0, |epoch| epoch.record);
    let commit_record = log.commit.as_ref().map_or(0, |commit| commit.record);
    let later = epoch_record.max(commit_record);
    let committing_epoch = log.last_commit().map_or(0, |commit| commit.epoch);
    let agree = if commit_record > epoch_record {
        committing_epoch == log.epoch_count()
    } else {
        log.epoch().is_none_or(|epoch| epoch.start == log.committed())
    };
    let change_record = log.change_record().unwrap_or(0);
    let change_agrees = if change_record > later {
        log.change().is_some_and(|change| change.step == log.committed())
    } else {
        let commit = log.last_commit().filter(|_| commit_record > change_record);
        log.epoch().and_then(|epoch| epoch.change) == log.change_record()
            && log.fits_change(log.epoch().and_then(|epoch| epoch.change_fingerprint))
            && log.fits_change(commit.and_then(|commit| commit.change_fingerprint))
    };
    let later = later.max(change_record);
    let has_members = log.epoch().is_some_and(|epoch| !epoch.members.is_empty());
    let members_agree = match log.epoch_with_members() {
        Some(epoch) if has_members => epoch.number == log.epoch_count(),
        Some(epoch) => {
            !epoch.members.is_empty() && (committing_epoch..log.epoch_count()).contains(&epoch.number)
        }
        None => !has_members && committing_epoch == 0,
    };
    agree
        && change_agrees
        && members_agree
        && later < log.records
        && (later + 1..log.records).all(|record| log.is_repair(record))
}

fn newest_first(names: &[String]) -> Vec<u64> {
    let covered = names.iter().filter_map(|name| parse_record_name(name)).filter(|&records| records > 0);
    covered.collect::<BTreeSet<_>>().into_iter().rev().collect()
}
