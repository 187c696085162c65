//! The records of the run log.
//!
//! A removal deletes the run log last, so that the place is empty, and its numbers are used again. A late call must not
//! reach into the next run log then. So the names of all later records begin with the checksum of the first, and without
//! that first record none of them counts.

use std::collections::BTreeSet;

use futures::future::{try_join, try_join_all};
use serde::{Deserialize, Serialize};

use super::Runs;
use crate::backend::CALLS_IN_FLIGHT;
use crate::layout::{RUN_LOG, parse_record_name, record_name};
use crate::seal::{checksum_of, seal, unseal};
use crate::{Creation, FORMAT_VERSION, Result, Store, StoreError};

/// The end of a run log. The default is that of an empty one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Tip {
    /// The checksum of its first record.
    origin: u32,
    /// The number of its last record, counted from 1.
    number: u64,
    /// The checksum of that one.
    crc32: u32,
}

impl Tip {
    fn key(&self, number: u64) -> String {
        match number {
            1 => format!("{RUN_LOG}/{}", record_name(1)),
            _ => format!("{RUN_LOG}/{:08x}-{}", self.origin, record_name(number)),
        }
    }

    /// The key of the next record.
    pub(super) fn next_key(&self) -> String {
        self.key(self.number + 1)
    }

    /// The numbers of this log's later records, among the `names` in its folder.
    fn numbers_in(&self, names: &[String]) -> BTreeSet<u64> {
        let prefix = format!("{:08x}-", self.origin);
        names.iter().filter_map(|name| parse_record_name(name.strip_prefix(&prefix)?)).collect()
    }
}

#[derive(Serialize, Deserialize)]
struct Entry {
    format: u32,
    number: u64,
    /// A random id, so that no two run logs begin alike.
    writer: String,
    /// The checksum of the record before it.
    follows: u32,
    runs: Runs,
}

impl Store {
    /// What the last record says. It may not be durable yet.
    pub(super) async fn recorded_runs(&self) -> Result<Runs> {
        let mut missed = None;
        loop {
            let listing = async { Ok(self.backend.list(RUN_LOG).await?) };
            let (first, names) = try_join(self.run_log_entry(Tip::default(), 1), listing).await?;
            let Some(first) = first else { return Ok(Runs::default()) };
            let (tip, number) = (first.runs.tip, first.runs.tip.numbers_in(&names).pop_last().unwrap_or(1));
            let last = if number == 1 { Some(first) } else { self.run_log_entry(tip, number).await? };
            match last {
                Some(Entry { runs, .. }) => return Ok(runs),
                None if missed.replace(number) == Some(number) => return Err(self.vanished(&tip.key(number))),
                // A removal has deleted the run log since it was listed.
                None => {}
            }
        }
    }

    /// Makes sure that the record of these `runs` outlives a power cut, and remembers them.
    pub(crate) async fn believe(&self, runs: &Runs) -> Result<()> {
        if runs.tip.number > 0 && runs.tip != self.seen().runs.tip {
            self.backend.make_durable(&runs.tip.key(runs.tip.number)).await?;
        }
        self.seen().runs.clone_from(runs);
        Ok(())
    }

    /// Tries to append these `runs` at their tip, and tells whether this call has done it.
    pub(super) async fn record_runs(&self, runs: Runs) -> Result<bool> {
        let (key, Tip { number, crc32, .. }) = (runs.tip.next_key(), runs.tip);
        let writer = format!("{:016x}", self.writer);
        let entry = Entry { format: FORMAT_VERSION, number: number + 1, writer, follows: crc32, runs };
        match self.backend.create(&key, seal(&entry)).await? {
            Creation::Created => Ok(true),
            Creation::Exists => self.read_back(&key).await.map(|_| false),
        }
    }

    /// Fails if the run log has gone two ways from a backup, and a mirror has the one's end after the other's.
    pub(super) async fn check_run_log_is_one(&self, tip: Tip) -> Result<()> {
        let entries = self.run_log_entries(tip).await?;
        let is_break =
            |it: &&[Entry]| it[0].number + 1 == it[1].number && it[0].runs.tip.crc32 != it[1].follows;
        let Some(pair) = entries.windows(2).find(is_break) else { return Ok(()) };
        let why = "does not follow the record before it, as when one store is copied over another";
        Err(self.damaged_run_log(tip.key(pair[1].number), why))
    }

    /// What each record through the `tip` says, in order.
    pub(super) async fn earlier_runs(&self, tip: Tip) -> Result<Vec<Runs>> {
        Ok(self.run_log_entries(tip).await?.into_iter().map(|entry| entry.runs).collect())
    }

    /// Those that are lost are left out.
    async fn run_log_entries(&self, tip: Tip) -> Result<Vec<Entry>> {
        let mut entries = Vec::new();
        for numbers in Vec::from_iter(1..=tip.number).chunks(CALLS_IN_FLIGHT) {
            let found = try_join_all(numbers.iter().map(|&number| self.run_log_entry(tip, number))).await?;
            entries.extend(found.into_iter().flatten());
        }
        Ok(entries)
    }

    /// The keys of the records of this run log and of earlier ones.
    pub(super) async fn run_log_keys(&self) -> Result<Vec<String>> {
        let is_record = |name: &str| {
            let name = crate::layout::target_of(name);
            parse_record_name(name.split_once('-').map_or(name, |(_, rest)| rest)).is_some()
        };
        self.keys_where(RUN_LOG, is_record).await
    }

    async fn run_log_entry(&self, log: Tip, number: u64) -> Result<Option<Entry>> {
        let key = log.key(number);
        let Some(bytes) = self.get_sealed(&key).await? else { return Ok(None) };
        let mut entry: Entry = unseal(&bytes).map_err(|why| self.damaged_run_log(key.clone(), &why))?;
        if (entry.format, entry.number) != (FORMAT_VERSION, number) {
            return Err(
                self.damaged_run_log(key, &format!("is record {} of format {}", entry.number, entry.format))
            );
        }
        let crc32 = checksum_of(&bytes).unwrap_or_default();
        entry.runs.tip = Tip { origin: if number == 1 { crc32 } else { log.origin }, number, crc32 };
        Ok(Some(entry))
    }

    fn damaged_run_log(&self, key: String, why: &str) -> StoreError {
        StoreError::DamagedRunLog { location: self.to_string(), key, why: why.into() }
    }
}
