//! Reading and appending. A record enters a [`LogFold`] only once it is durable.

use bytes::Bytes;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use super::{FORMAT_VERSION, History, LogFold, Record, RunHeader};
use crate::backend::CALLS_IN_FLIGHT;
use crate::layout::{LOG, parse_record_name, record_key, record_name};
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
    format: u32,
    number: u64,
    /// A random id. It tells our own record from an equal one of another writer, if the answer to a write was lost.
    writer: String,
    record: R,
}

impl Store {
    /// Creates a run, unless the store holds one already. The caller must check that the header in the returned history
    /// is the one that it wanted.
    pub async fn create_run(&self, header: RunHeader) -> Result<History> {
        if let Some(history) = self.history().await? {
            return Ok(history);
        }
        self.backend.create(&record_key(0), self.encode(0, &Record::Header(header))).await?;
        self.existing_history().await
    }

    /// Reads the whole log. `None` if no run has been created. [`Store::summary`] is much cheaper.
    pub async fn history(&self) -> Result<Option<History>> {
        let listed = self.records_unless_lost().await?;
        if listed == 0 {
            return Ok(None);
        }
        let mut history = History::new(self.durable_header().await?);
        self.read_through(&mut history, listed).await?;
        Ok(Some(history))
    }

    /// Reads the whole log of a run that must exist.
    pub async fn existing_history(&self) -> Result<History> {
        self.history().await?.ok_or_else(|| StoreError::NoRun(self.to_string()))
    }

    /// Applies any new records to `log`, and returns whether there were any. This is cheap enough to poll.
    pub async fn refresh(&self, log: &mut impl LogFold) -> Result<bool> {
        let before = log.summary().records();
        // Reading two records ahead tells a missing record from the end of the log.
        let mut reach = 2;
        loop {
            let numbers = log.summary().records()..log.summary().records() + reach;
            let found = try_join_all(numbers.clone().map(|number| self.record(number))).await?;
            let Some(last) = found.iter().rposition(Option::is_some) else { break };
            // Whoever wrote a record had made all before it durable.
            self.backend.make_durable(&record_key(numbers.start + last as u64)).await?;
            for (number, record) in numbers.zip(found).take(last + 1) {
                // The reads may have raced with the writer, so a missing record is read once more.
                let record = match record {
                    Some(record) => record,
                    None => self.existing_record(number).await?,
                };
                apply_to(log, record)?;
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
        let number = log.summary().records();
        let (key, ours) = (record_key(number), self.encode(number, &record));
        if self.backend.create(&key, ours.clone()).await? == Creation::Created {
            log.apply(record)?;
            return Ok(Appended::Won);
        }
        let found = self.read_back(&key).await?;
        apply_to(log, decode(number, &found)?)?;
        Ok(if found == ours { Appended::Won } else { Appended::Lost })
    }

    /// Reads the run header. `None` if there is no first record, which is also the case if the log is lost.
    pub async fn header(&self) -> Result<Option<RunHeader>> {
        match self.record(0).await? {
            Some(Record::Header(header)) => Ok(Some(header)),
            Some(_) => Err(damaged(0, "is not a run header")),
            None => Ok(None),
        }
    }

    /// The identity of the run that is in this place now, if there is one.
    pub async fn run_id(&self) -> Result<Option<RunId>> {
        Ok(self.header().await?.map(|header| header.id))
    }

    /// A lower bound on the number of records, from the highest name in a listing. The first `known` are not listed
    /// again.
    pub(crate) async fn listed_records(&self, known: u64) -> Result<u64> {
        let names = self.list_log_from(known).await?;
        let highest = names.iter().filter_map(|name| parse_record_name(name)).max();
        Ok(highest.map_or(known, |number| number.saturating_add(1)))
    }

    /// The names in the log's folder, without those of the records before `first`.
    pub(crate) async fn list_log_from(&self, first: u64) -> Result<Vec<String>> {
        let after = first.checked_sub(1).map(record_name).unwrap_or_default();
        Ok(self.backend.list_after(LOG, &after).await?)
    }

    /// Applies records to `log` until it has `records` of them. They must all exist.
    pub async fn read_through(&self, log: &mut impl LogFold, records: u64) -> Result<()> {
        while let next = log.summary().records()
            && next < records
        {
            let numbers = next..records.min(next + CALLS_IN_FLIGHT as u64);
            let found = try_join_all(numbers.clone().map(|number| self.existing_record(number))).await?;
            if numbers.end == records {
                self.backend.make_durable(&record_key(records - 1)).await?;
            }
            found.into_iter().try_for_each(|record| apply_to(log, record))?;
        }
        Ok(())
    }

    pub(crate) async fn durable_header(&self) -> Result<RunHeader> {
        let Record::Header(header) = self.existing_record(0).await? else {
            return Err(damaged(0, "is not a run header"));
        };
        self.backend.make_durable(&record_key(0)).await?;
        Ok(header)
    }

    /// Reads a record whose name, or whose successor, has been seen.
    pub(super) async fn existing_record(&self, number: u64) -> Result<Record> {
        if let Some(record) = self.record(number).await? {
            return Ok(record);
        }
        // A file server's crash may take back a last record that was seen before it was synced.
        if self.listed_records(number).await? <= number {
            return Err(self.vanished(&record_key(number)));
        }
        self.record(number).await?.ok_or_else(|| damaged(number, "is missing"))
    }

    async fn record(&self, number: u64) -> Result<Option<Record>> {
        self.backend.get(&record_key(number)).await?.map(|bytes| decode(number, &bytes)).transpose()
    }

    fn encode(&self, number: u64, record: &Record) -> Bytes {
        seal(&LogEntry { format: FORMAT_VERSION, number, writer: format!("{:016x}", self.writer), record })
    }
}

pub(super) fn decode(number: u64, bytes: &[u8]) -> Result<Record> {
    let entry: LogEntry<Record> = unseal(bytes).map_err(|why| damaged(number, why))?;
    if !(1..=FORMAT_VERSION).contains(&entry.format) {
        return Err(damaged(
            number,
            format!("has format {}, and this release reads 1 to {FORMAT_VERSION}", entry.format),
        ));
    }
    if entry.number != number {
        return Err(damaged(number, format!("holds record {}", entry.number)));
    }
    Ok(match entry.record {
        Record::Header(header) if header.id.is_old() => {
            Record::Header(RunHeader { id: RunId::of_old_run(&entry.writer), ..header })
        }
        record => record,
    })
}

pub(super) fn apply_to(log: &mut impl LogFold, record: Record) -> Result<()> {
    let number = log.summary().records();
    log.apply(record).map_err(|violation| broken_rule(number, &violation))
}

pub(super) fn broken_rule(number: u64, violation: &LogViolation) -> StoreError {
    damaged(number, format!("breaks a rule: {violation}"))
}

pub(super) fn damaged(number: u64, why: impl Into<String>) -> StoreError {
    StoreError::DamagedLog { key: record_key(number), why: why.into() }
}
