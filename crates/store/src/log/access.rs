//! Reading and appending. A record enters a [`LogFold`] only once it is durable.

use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use serde::{Deserialize, Serialize};
use serde_json::Number;

use super::{FORMAT_VERSION, History, LogFold, Record, RunHeader};
use crate::backend::CALLS_IN_FLIGHT;
use crate::error::unless_damaged;
use crate::layout::{FIRST_RECORD, LOG, header_key, parse_record_name, record_key, record_name};
use crate::seal::{seal, unseal};
use crate::{Creation, LogViolation, Result, RunId, Store, StoreError};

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
    record: R,
}

impl Store {
    /// Creates a run, unless the store holds one already. The caller must check that the header in the returned history
    /// is the one that it wanted.
    pub async fn create_run(&self, header: RunHeader) -> Result<History> {
        self.create_run_noting(header, || ()).await
    }

    /// The same for a caller that tries again. Once `on_creation` has been called, a next try needs a new identity, since
    /// a removal of the first run may be under way.
    pub async fn create_run_noting(&self, header: RunHeader, on_creation: impl FnOnce()) -> Result<History> {
        let mut creation = Creation::Exists;
        if self.durable_header().await?.is_none() {
            creation =
                self.backend.create(FIRST_RECORD, self.encode(header.id, 0, &Record::Header(header))).await?;
        }
        if creation == Creation::Created {
            on_creation();
        }
        self.copy_header(&self.headers().await?).await?;
        self.history().await?.ok_or_else(|| match creation {
            Creation::Created => self.gone(),
            // S3 also refuses a creation while another is under way.
            Creation::Exists => self.vanished(FIRST_RECORD),
        })
    }

    /// Reads the whole log. `None` if no run has been created. [`Store::summary`] is much cheaper.
    pub async fn history(&self) -> Result<Option<History>> {
        let Some(header) = self.durable_header().await? else { return Ok(None) };
        let mut history = History::new(header);
        let listed = self.listed_records(history.run(), 1).await?;
        self.read_through(&mut history, listed).await?;
        // The listing is too short if a removal was under way.
        self.confirm(history.run()).await?;
        self.refuse_unexpected_copy().await?;
        Ok(Some(history))
    }

    /// Reads the whole log of a run that must exist.
    pub async fn existing_history(&self) -> Result<History> {
        self.history().await?.ok_or_else(|| StoreError::NoRun(self.to_string()))
    }

    /// Applies any new records to `log`, and returns whether there were any. This is cheap enough to poll. It
    /// fails if the run is gone.
    pub async fn refresh(&self, log: &mut impl LogFold) -> Result<bool> {
        Ok(try_join(self.confirm(log.summary().run()), self.read_new_records(log)).await?.1)
    }

    pub(super) async fn read_new_records(&self, log: &mut impl LogFold) -> Result<bool> {
        let run = log.summary().run();
        let before = log.summary().records();
        // Reading two records ahead tells a missing record from the end of the log.
        let mut reach = 2;
        loop {
            let numbers = log.summary().records()..log.summary().records() + reach;
            let found = try_join_all(numbers.clone().map(|number| self.record(run, number))).await?;
            let Some(last) = found.iter().rposition(Option::is_some) else { break };
            // Whoever wrote a record had made all before it durable.
            self.sync_record(run, &record_key(run, numbers.start + last as u64)).await?;
            for (number, record) in numbers.zip(found).take(last + 1) {
                // The reads may have raced with the writer, so a missing record is read once more.
                let record = match record {
                    Some(record) => record,
                    None => self.existing_record(run, number).await?,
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
        log.check(&record)?;
        let (run, number) = (log.summary().run(), log.summary().records());
        let (key, ours) = (record_key(run, number), self.encode(run, number, &record));
        let other = match self.create_or_read(&key, ours.clone()).await {
            Ok(other) => other,
            Err(error) => return Err(self.unless_gone(run, error).await),
        };
        // The record can do no harm to another run, but it counts only if ours is still there.
        let (headers, is_after_gap) = try_join(self.headers(), self.lacks_record(run, number - 1)).await?;
        if !headers.admit(run, number) {
            // In an empty place, a record without an identity would pass for the rest of a damaged log.
            if (headers.occupant.is_some() || run.is_old()) && !headers.has(run) {
                _ = self.backend.delete(&key).await;
            }
            return Err(self.gone());
        }
        // An older copy of the run has been put in its place, which a record beyond its end would make unreadable.
        if is_after_gap && other.as_ref().is_none_or(|other| *other == ours) {
            self.backend.delete(&key).await?;
            return Err(self.gone());
        }
        match other.filter(|other| *other != ours) {
            None => Ok(log.apply(record).map(|()| Appended::Won)?),
            Some(other) => apply_to(log, decode(run, number, &other)?).map(|()| Appended::Lost),
        }
    }

    pub(crate) async fn lacks_record(&self, run: RunId, number: u64) -> Result<bool> {
        Ok(number > 0 && self.backend.get_range(&record_key(run, number), 0..1).await?.is_none())
    }

    /// Gives what was there, if the key was taken.
    async fn create_or_read(&self, key: &str, bytes: Bytes) -> Result<Option<Bytes>> {
        match self.backend.create(key, bytes).await? {
            Creation::Created => Ok(None),
            Creation::Exists => self.read_back(key).await.map(Some),
        }
    }

    /// Reads the header of the run that is in this place now. `None` if there is none, which is also the case if a log of
    /// format 1 or 2 is lost.
    pub async fn header(&self) -> Result<Option<RunHeader>> {
        Ok(self.header_and_key().await?.map(|(header, _)| header))
    }

    /// The header, once it is durable. It is an error if the log is lost.
    pub(crate) async fn durable_header(&self) -> Result<Option<RunHeader>> {
        let Some((header, key)) = self.header_and_key().await? else {
            return self.check_no_header_is_lost().await.map(|()| None);
        };
        if self.expected.is_some_and(|run| run.id != header.id) {
            return Err(StoreError::OtherRun(self.to_string()));
        }
        if key != FIRST_RECORD {
            self.check_log_is_not_lost(header.id).await?;
        }
        self.sync_record(header.id, &key).await?;
        Ok(Some(header))
    }

    async fn header_and_key(&self) -> Result<Option<(RunHeader, String)>> {
        let headers = self.headers().await?;
        self.refuse_mixed_runs(&headers).await?;
        let (key, bytes) = match (headers.first_record, headers.occupant) {
            (None, None) => return Ok(None),
            // A damaged one has no run, and is the occupant's only if there is no copy.
            (Some(bytes), occupant) if headers.first == occupant => (FIRST_RECORD.into(), bytes),
            (_, occupant) => {
                let key = header_key(occupant.unwrap_or_default());
                let bytes = self.backend.get_text(&key).await?.ok_or_else(|| self.gone())?;
                (key, bytes)
            }
        };
        let why = match parse(0, &bytes) {
            Ok(Record::Header(header)) => return Ok(Some((header, key))),
            Ok(_) => "is not a run header".into(),
            Err(why) => why,
        };
        Err(StoreError::DamagedLog { key, why })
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
            let found = try_join_all(numbers.clone().map(|number| self.existing_record(run, number))).await?;
            if numbers.end == records {
                self.sync_record(run, &record_key(run, records - 1)).await?;
            }
            for record in found {
                self.apply_read(log, record).await?;
            }
        }
        Ok(())
    }

    /// Once a run is removed its numbers are free again, and what its machines still write need not fit together.
    pub(super) async fn apply_read(&self, log: &mut impl LogFold, record: Record) -> Result<()> {
        match apply_to(log, record) {
            Ok(()) => Ok(()),
            Err(error) => Err(self.unless_gone(log.summary().run(), error).await),
        }
    }

    /// Reads a record whose name, or whose successor, has been seen.
    pub(super) async fn existing_record(&self, run: RunId, number: u64) -> Result<Record> {
        if let Some(record) = self.record(run, number).await? {
            return Ok(record);
        }
        // A file server's crash may take back a last record that was seen before it was synced.
        let error = if self.listed_records(run, number).await? <= number {
            self.vanished(&record_key(run, number))
        } else if let Some(record) = self.record(run, number).await? {
            return Ok(record);
        } else {
            damaged(run, number, "is missing")
        };
        Err(self.unless_gone(run, error).await)
    }

    pub(super) async fn record(&self, run: RunId, number: u64) -> Result<Option<Record>> {
        let read = || async {
            let bytes = self.backend.get_text(&record_key(run, number)).await?;
            bytes.map(|bytes| decode(run, number, &bytes)).transpose()
        };
        unless_damaged(read().await, read).await
    }

    fn encode(&self, run: RunId, number: u64, record: &Record) -> Bytes {
        // Releases of format 2 remove any run whose first record has an integer here. They would delete only that record,
        // overlook live machines, and put their own run beside this one.
        let format = match number {
            0 if !run.is_old() => Number::from_f64(FORMAT_VERSION.into()).expect("it is finite"),
            _ => format_of(run).into(),
        };
        seal(&LogEntry { format, number, writer: format!("{:016x}", self.writer), record })
    }
}

/// The format of what is added to a run. An old run keeps its old names, and so stays readable by old releases.
pub(super) fn format_of(run: RunId) -> u32 {
    if run.is_old() { 2 } else { FORMAT_VERSION }
}

pub(crate) fn decode(run: RunId, number: u64, bytes: &[u8]) -> Result<Record> {
    parse(number, bytes).map_err(|why| damaged(run, number, why))
}

/// The error completes a sentence about the record.
fn parse(number: u64, bytes: &[u8]) -> Result<Record, String> {
    let entry: LogEntry<Record> = unseal(bytes)?;
    if !(1..=FORMAT_VERSION).any(|known| entry.format.as_f64() == Some(known.into())) {
        return Err(format!("has format {}, and this release reads 1 to {FORMAT_VERSION}", entry.format));
    }
    if entry.number != number {
        return Err(format!("holds record {}", entry.number));
    }
    Ok(match entry.record {
        Record::Header(header) if header.id.is_old() => {
            Record::Header(RunHeader { id: RunId::of_old_run(&entry.writer), ..header })
        }
        record => record,
    })
}

pub(super) fn apply_to(log: &mut impl LogFold, record: Record) -> Result<()> {
    let (run, number) = (log.summary().run(), log.summary().records());
    log.apply(record).map_err(|violation| broken_rule(run, number, &violation))
}

pub(super) fn broken_rule(run: RunId, number: u64, violation: &LogViolation) -> StoreError {
    damaged(run, number, format!("breaks a rule: {violation}"))
}

pub(super) fn damaged(run: RunId, number: u64, why: impl Into<String>) -> StoreError {
    StoreError::DamagedLog { key: record_key(run, number), why: why.into() }
}
