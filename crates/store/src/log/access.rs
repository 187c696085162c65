//! Reading and appending. A record enters a [`LogFold`] only once it is durable.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::future::{try_join, try_join_all, try_join3};
use serde::{Deserialize, Serialize};
use serde_json::Number;

use super::links::{Links, OF_ANOTHER_BRANCH, link};
use super::{FORMAT_VERSION, History, LogFold, Outline, Record, RunHeader};
use crate::backend::CALLS_IN_FLIGHT;
use crate::error::unless_damaged;
use crate::layout::{FIRST_RECORD, LOG, parse_record_name, record_copy_key, record_key, record_name};
use crate::seal::{checksum_of, seal, seal_with_rest, unseal};
use crate::{Creation, LogViolation, Result, RunId, Store, StoreError};

/// What follows the last record that has been read.
#[derive(PartialEq)]
pub(super) enum Next {
    Nothing,
    /// It has just been appended, or put back.
    Record,
    Copy(Bytes),
    CopyWithoutSpikes,
}

/// The result of an attempt to append. In both cases the caller's [`LogFold`] now includes the record with that number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum Appended {
    /// Our record is in the log.
    Won,
    /// Another writer's record took that number. Look at the log again before the next attempt.
    Lost,
}

#[derive(Serialize, Deserialize)]
struct LogEntry<R> {
    format: Number,
    number: u64,
    /// A random id. It tells our own record from an equal one of another writer, if the answer to a write was lost.
    writer: String,
    #[serde(default, skip_serializing_if = "Links::is_empty")]
    follows: Links,
    record: R,
}

/// The fields of a [`LogEntry`] that come before its `record`, with an outline of that.
#[derive(Serialize)]
struct OutlinedHead<'a> {
    format: u32,
    number: u64,
    writer: String,
    follows: Links,
    outline: &'a Outline,
}

/// A record as it was read.
pub(super) struct Entry {
    pub record: Record,
    pub follows: Links,
    pub crc32: u32,
}

impl Store {
    /// Reads the whole log. `None` if no run has been created. [`Store::summary`] is much cheaper.
    pub async fn history(&self) -> Result<Option<History>> {
        self.fold_log(History::new).await
    }

    /// Applies all records to a fold that is `new` for the run's header. `None` if no run has been created.
    pub(super) async fn fold_log<F: LogFold>(&self, new: impl FnOnce(RunHeader) -> F) -> Result<Option<F>> {
        let Some(header) = self.header().await? else { return Ok(None) };
        let mut fold = new(header);
        let listed = self.listed_records(fold.summary().run(), 1).await?;
        self.read_through(&mut fold, listed).await?;
        // The listing is too short if a deletion was under way.
        self.confirm_opened(&mut fold).await?;
        Ok(Some(fold))
    }

    /// Reads the whole log of a run that must exist.
    pub async fn existing_history(&self) -> Result<History> {
        self.history().await?.ok_or_else(|| self.no_run())
    }

    /// Applies any new records to `log`, and returns whether there were any. This is cheap enough to poll. It
    /// fails if the run is gone, or if a copy that lacks its last record has taken its place.
    pub async fn refresh(&self, log: &mut impl LogFold) -> Result<bool> {
        // The machines of a launch poll often, and their leader looks for its last record whenever it appends.
        let (run, bookmark) =
            (log.summary().run(), if self.is_of_a_launch { (0, 0) } else { log.summary().bookmark() });
        self.advance_landmark(log.summary());
        let ((), has_grown) =
            try_join(self.confirm_bookmark(run, bookmark), self.read_new_records(log)).await?;
        self.advance_landmark(log.summary());
        Ok(has_grown)
    }

    pub(super) async fn read_new_records(&self, log: &mut impl LogFold) -> Result<bool> {
        let run = log.summary().run();
        let before = log.summary().records();
        // Reading two records ahead tells a missing record from the end of the log.
        let mut reach = 2;
        loop {
            let numbers = log.summary().records()..log.summary().records() + reach;
            let found = try_join_all(numbers.clone().map(|number| self.entry(run, number))).await?;
            let Some(last) = found.iter().rposition(Option::is_some) else { break };
            // Whoever wrote a record had made all before it durable.
            self.sync_record(run, &record_key(run, numbers.start + last as u64)).await?;
            for (number, record) in numbers.zip(found).take(last + 1) {
                // The reads may have raced with the writer, so a missing record is read once more.
                let record = match record {
                    Some(record) => record,
                    None => self.existing_entry(run, number).await?,
                };
                self.apply_read(log, record).await?;
            }
            reach = match reach - (last as u64 + 1) {
                0 => reach * 4,
                1 => reach + 1,
                // The end has been seen. Waiting for a round with nothing new would never end beside a quick writer.
                _ => break,
            }
            .min(CALLS_IN_FLIGHT as u64);
        }
        Ok(log.summary().records() > before)
    }

    /// Tries to append a record with the next number of the log.
    ///
    /// After an error the record may be in the log, or get there later. To find out, call this again with the same
    /// record.
    pub async fn append(&self, log: &mut impl LogFold, record: Record) -> Result<Appended> {
        self.append_with_outline(log, record, None).await
    }

    /// The same, and a commit may be given an `outline` for those who [skim](Store::skim) the log.
    pub async fn append_with_outline(
        &self,
        log: &mut impl LogFold,
        record: Record,
        outline: Option<&Outline>,
    ) -> Result<Appended> {
        log.check(&record)?;
        self.advance_landmark(log.summary());
        let (run, number) = (log.summary().run(), log.summary().records());
        let (key, before) = (record_key(run, number), log.summary().bookmark());
        let ours = self.encode(
            log.summary().header().format(),
            number,
            log.summary().links.clone(),
            &record,
            outline,
        );
        let other = match self.create_or_read(&key, ours.clone()).await {
            Ok(other) => other.filter(|other| *other != ours),
            Err(error) if error.is_transient() => return Err(self.unless_gone(run, error).await),
            Err(error) => return self.unless_replaced(log.summary(), Err(error)).await,
        };
        if let Err(error) = self.confirm_bookmark(run, before).await {
            // Our record would be left over in an empty place, or make an older copy of the run unreadable.
            let is_after_gap = async || self.exists(&record_key(run, before.0)).await == Ok(false);
            if other.is_none() && !error.is_transient() && (error == self.gone() || is_after_gap().await) {
                _ = self.with_landmark().backend.delete(&key).await;
                return Err(self.gone());
            }
            return Err(error);
        }
        if other.is_none() {
            self.keep_copy(key, record_copy_key(run, number), ours.clone()).await;
        }
        let appended = if other.is_none() { Appended::Won } else { Appended::Lost };
        apply_to(log, decode(run, number, &other.unwrap_or(ours))?)?;
        self.advance_landmark(log.summary());
        Ok(appended)
    }

    /// Gives what was there, if the key was taken.
    async fn create_or_read(&self, key: &str, bytes: Bytes) -> Result<Option<Bytes>> {
        match self.backend.create(key, bytes).await? {
            Creation::Created => Ok(None),
            Creation::Exists => self.read_back(key).await.map(Some),
        }
    }

    /// Reads the header of the run that this handle means. `None` if there is none.
    pub async fn header(&self) -> Result<Option<RunHeader>> {
        if let Some(expected) = self.expected {
            return Ok(Some(try_join(self.confirm(expected.id), self.header_of(expected.id)).await?.1));
        }
        let runs = self.glance_at_runs().await?;
        self.check_no_restore_is_lost(&runs).await?;
        let header = async {
            match runs.current {
                None => self.check_holds_no_run(&runs).await.map(|()| None),
                Some(run) if Some(run) == self.replaced => Ok(None),
                Some(run) => self.header_of(run).await.map(Some),
            }
        };
        Ok(try_join(self.believe(&runs), header).await?.1)
    }

    /// Reads the header of a `run`, which need not be current.
    pub async fn header_of(&self, run: RunId) -> Result<RunHeader> {
        let entry = match self.entry(run, 0).await {
            Ok(Some(entry)) => entry,
            Err(error) if error.is_transient() => return Err(error),
            // Format 3 has its header twice.
            _ if self.old_run().await? == Some(run) => {
                decode(run, 0, &self.get_sealed(FIRST_RECORD).await?.unwrap_or_default())?
            }
            lack => {
                return Err(self.unless_gone(run, lack.err().unwrap_or(damaged(run, 0, "is missing"))).await);
            }
        };
        match entry.record {
            Record::Header(header) if run.is_old() || header.id == run => Ok(RunHeader { id: run, ..header }),
            _ => Err(damaged(run, 0, "is not the header of its run")),
        }
    }

    /// Makes sure that the `log` which has just been read is all that the run has, and is the [expected](Store::expecting) one.
    /// Copies stand in for its last records, and a launch puts them back. A launch also looks for later parts by itself.
    pub(super) async fn confirm_opened(&self, log: &mut impl LogFold) -> Result<()> {
        let (run, bookmark) = (log.summary().run(), self.expected.map_or((0, 0), |it| it.bookmark));
        let mut limit = None;
        loop {
            let summary = log.summary();
            let is_final = !self.is_of_a_launch && summary.is_finished();
            let later = async { Ok(is_final && self.has_later_state(summary).await?) };
            let number = summary.records();
            let ((), next, later) =
                try_join3(self.confirm_bookmark(run, bookmark), self.next_by_copies(summary), later).await?;
            // Another process may be putting records back. The limit keeps this from following a live run for ever.
            if next == Next::Record && limit.is_none() {
                limit = Some(self.beyond_copies(run, number).await?);
            }
            let copy = match next {
                Next::Copy(copy) => copy,
                Next::Record if Some(number) < limit => {
                    self.read_through(log, number + 1).await?;
                    continue;
                }
                _ => {
                    log.summary_mut().goes_on_in_copies = next == Next::CopyWithoutSpikes;
                    log.summary_mut().lacks_a_launch |= later;
                    break;
                }
            };
            if self.is_of_a_launch {
                let guarded =
                    self.guarded_by(&record_copy_key(run, number), checksum_of(&copy).unwrap_or_default());
                guarded.backend.create(&record_key(run, number), copy).await?;
                self.read_through(log, number + 1).await?;
            } else {
                self.apply_read(log, decode(run, number, &copy)?).await?;
            }
        }
        if log.summary().records() == 1 {
            self.check_no_epoch_is_lost(log.summary()).await?;
        }
        Ok(())
    }

    /// For a reader, the copy of a record that lies beyond the end of the log.
    pub(super) async fn copy_beyond_end(&self, run: RunId, number: u64) -> Result<Option<Entry>> {
        if self.is_of_a_launch {
            return Ok(None);
        }
        Ok(self.get_sealed(&record_copy_key(run, number)).await?.and_then(|it| decode(run, number, &it).ok()))
    }

    pub(crate) async fn sync_record(&self, run: RunId, key: &str) -> Result<()> {
        match self.backend.make_durable(key).await {
            Ok(()) => Ok(()),
            Err(error) => Err(self.unless_gone(run, error.into()).await),
        }
    }

    /// A lower bound on the number of records, from the highest name in a listing. The first `known` are not listed
    /// again.
    pub(crate) async fn listed_records(&self, run: RunId, known: u64) -> Result<u64> {
        let names = self.list_log_from(run, known).await?;
        let highest = names.iter().filter_map(|name| parse_record_name(name)).max();
        Ok(highest.map_or(known, |number| number.saturating_add(1)))
    }

    /// The run's names in the log's folder, without those of the records before `first`.
    pub(crate) async fn list_log_from(&self, run: RunId, first: u64) -> Result<Vec<String>> {
        let after = first.checked_sub(1).map(record_name).unwrap_or_default();
        let mut names = self.backend.list_after(LOG, &run.name(&after)).await?;
        names.retain(|name| run.owns(name));
        Ok(names)
    }

    /// Applies records to `log` until it has `records` of them. They must all exist.
    pub async fn read_through(&self, log: &mut impl LogFold, records: u64) -> Result<()> {
        let run = log.summary().run();
        while let next = log.summary().records()
            && next < records
        {
            let numbers = next..records.min(next + CALLS_IN_FLIGHT as u64);
            let found = try_join_all(numbers.clone().map(|number| self.existing_entry(run, number))).await?;
            if numbers.end == records {
                self.sync_record(run, &record_key(run, records - 1)).await?;
            }
            for record in found {
                self.apply_read(log, record).await?;
            }
        }
        Ok(())
    }

    /// A record that does not fit is no damage if the run has been removed, or a copy has taken its place.
    pub(super) async fn apply_read(&self, log: &mut impl LogFold, entry: Entry) -> Result<()> {
        let outcome = apply_to(log, entry);
        self.unless_replaced(log.summary(), outcome).await
    }

    /// Reads a record whose name, or whose successor, has been seen.
    pub(super) async fn existing_entry(&self, run: RunId, number: u64) -> Result<Entry> {
        if let Some(record) = self.entry(run, number).await? {
            return Ok(record);
        }
        // A file server's crash may take back a last record that was seen before it was synced.
        let error = if self.listed_records(run, number).await? <= number {
            if let Some(copy) = self.copy_beyond_end(run, number).await? {
                return Ok(copy);
            }
            self.vanished(&record_key(run, number))
        } else if let Some(record) = self.entry(run, number).await? {
            return Ok(record);
        } else {
            damaged(run, number, "is missing")
        };
        Err(self.unless_gone(run, error).await)
    }

    pub(super) async fn entry(&self, run: RunId, number: u64) -> Result<Option<Entry>> {
        let read = || async {
            let bytes = self.backend.get_text(&record_key(run, number)).await?;
            bytes.map(|bytes| decode(run, number, &bytes)).transpose()
        };
        unless_damaged(read().await, read).await
    }

    pub(crate) fn encode_header(&self, header: RunHeader) -> Bytes {
        self.encode(header.format(), 0, Links::new(), &Record::Header(header), None)
    }

    fn encode(
        &self,
        format: u32,
        number: u64,
        follows: Links,
        record: &Record,
        outline: Option<&Outline>,
    ) -> Bytes {
        let writer = format!("{:016x}", self.writer);
        match outline {
            Some(outline) => seal_with_rest(
                &OutlinedHead { format, number, writer, follows, outline },
                &BTreeMap::from([("record", record)]),
            ),
            None => seal(&LogEntry { format: format.into(), number, writer, follows, record }),
        }
    }
}

pub(super) fn decode(run: RunId, number: u64, bytes: &[u8]) -> Result<Entry> {
    parse(number, bytes).map_err(|why| damaged(run, number, why))
}

/// The error completes a sentence about the record.
fn parse(number: u64, bytes: &[u8]) -> Result<Entry, String> {
    let entry: LogEntry<Record> = unseal(bytes)?;
    if !(1..=FORMAT_VERSION).any(|known| entry.format.as_f64() == Some(known.into())) {
        return Err(format!("has format {}, and this release reads 1 to {FORMAT_VERSION}", entry.format));
    }
    if entry.number != number {
        return Err(format!("holds record {}", entry.number));
    }
    Ok(Entry { record: entry.record, follows: entry.follows, crc32: checksum_of(bytes).unwrap_or_default() })
}

pub(super) fn apply_to(log: &mut impl LogFold, Entry { record, follows, crc32 }: Entry) -> Result<()> {
    let (run, number, links) = (log.summary().run(), log.summary().records(), &log.summary().links);
    if let Some((&other, _)) = links.iter().rfind(|(it, ours)| follows.get(it).is_some_and(|it| it != *ours))
    {
        return Err(damaged(run, other, OF_ANOTHER_BRANCH));
    }
    log.apply(record).map_err(|violation| broken_rule(run, number, &violation))?;
    link(&mut log.summary_mut().links, (number, crc32));
    Ok(())
}

pub(super) fn broken_rule(run: RunId, number: u64, violation: &LogViolation) -> StoreError {
    damaged(run, number, format!("breaks a rule: {violation}"))
}

pub(super) fn damaged(run: RunId, number: u64, why: impl Into<String>) -> StoreError {
    StoreError::DamagedLog { key: record_key(run, number), why: why.into() }
}
