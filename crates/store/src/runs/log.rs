//! The records of the run log.
//!
//! Ranvier never deletes the run log, but a user may, and earlier releases did. Its numbers are then used again, and a late call
//! must not reach into the next run log. So the names of all later records begin with the checksum of the first, their
//! *origin*. Without that first record they count only if they name a run that is still there.
//!
//! A lost last record would leave no gap, and the one before it names another run. So each record has a copy.

use std::collections::BTreeMap;

use futures::future::{try_join, try_join_all};
use serde::{Deserialize, Serialize};

use super::Runs;
use crate::backend::CALLS_IN_FLIGHT;
use crate::layout::{RUN_LOG, header_key, record_key, record_name};
use crate::old::RUN_LOG_FORMAT;
use crate::seal::{checksum_of, corrected, seal, unseal};
use crate::twins::Twins;
use crate::{Creation, Result, RunId, Store, StoreError};

/// The end of a run log. The default is that of an empty one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Tip {
    /// The checksum of its first record.
    origin: u32,
    /// The number of its last record, counted from 1.
    pub(super) number: u64,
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

    fn copy_key(&self, number: u64) -> String {
        format!("{RUN_LOG}/{:08x}-{number:010}.copy", self.origin)
    }

    fn twins(&self, number: u64) -> Twins {
        // An earlier release wrote no copies, and its removals could take the first record of the next run log.
        Twins { needed: usize::from(number > 1), keys: vec![self.key(number), self.copy_key(number)] }
    }

    /// The key of the last record.
    pub(super) fn last_key(&self) -> String {
        self.key(self.number)
    }

    /// The key of the next record.
    pub(super) fn next_key(&self) -> String {
        self.key(self.number + 1)
    }
}

/// The origin and the number in the name of a later record, or of a copy.
fn parse_name(name: &str) -> Option<(u32, u64)> {
    let (origin, number) = name.strip_suffix(".json").or(name.strip_suffix(".copy"))?.split_once('-')?;
    if (origin.len(), number.len()) != (8, 10) {
        return None;
    }
    Some((u32::from_str_radix(origin, 16).ok()?, number.parse().ok().filter(|&it| it > 0)?))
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
            let (first_key, mut ends) = (Tip::default().next_key(), BTreeMap::new());
            let (first, names) = try_join(self.get_sealed(&first_key), self.backend.list(RUN_LOG)).await?;
            for (origin, number) in names.iter().filter_map(|name| parse_name(name)) {
                ends.insert(origin, ends.get(&origin).map_or(number, |&end| number.max(end)));
            }
            let Some(first) = first else {
                return Ok(self.runs_without_first_record(&ends, false).await?.unwrap_or_default());
            };
            let Some(first) = corrected(&first) else {
                let runs = self.runs_without_first_record(&ends, ends.len() == 1).await?;
                return runs.ok_or_else(|| self.damaged_run_log(first_key, "fails its checksum"));
            };
            let first = self.decode_run_log_entry(Tip::default(), 1, &first)?;
            let (tip, number) = (first.runs.tip, ends.get(&first.runs.tip.origin).copied().unwrap_or(1));
            let last = if number == 1 { Some(first) } else { self.run_log_entry(tip, number).await? };
            match last {
                Some(Entry { runs, .. }) => return Ok(runs),
                None if missed.replace(number) == Some(number) => return Err(self.vanished(&tip.key(number))),
                // The run log has been deleted since it was listed.
                None => {}
            }
        }
    }

    /// The run that the first record has made current, without a listing. Whoever uses it has to [confirm](Store::confirm) it.
    pub async fn first_run(&self) -> Result<Option<RunId>> {
        let first = self.get_sealed(&Tip::default().next_key()).await?.and_then(|it| corrected(&it));
        let Some(first) = first else { return Ok(None) };
        let runs = self.decode_run_log_entry(Tip::default(), 1, &first)?.runs;
        self.believe(&runs).await.map(|()| runs.current)
    }

    /// What the run log says that names a run which has begun here. `ends` has the last number for each origin.
    /// It need name none if it `is_certain` that it has not been deleted.
    async fn runs_without_first_record(
        &self,
        ends: &BTreeMap<u32, u64>,
        is_certain: bool,
    ) -> Result<Option<Runs>> {
        let mut found = None;
        for (&origin, &number) in ends {
            let tip = Tip { origin, ..Tip::default() };
            let Some(Entry { runs, .. }) = self.run_log_entry(tip, number).await? else { continue };
            if (is_certain || self.has_any_begun(&runs).await?) && found.replace(runs).is_some() {
                return Err(self.damaged_run_log(tip.key(1), "is lost, and the rest is of several stores"));
            }
        }
        Ok(found)
    }

    async fn has_any_begun(&self, runs: &Runs) -> Result<bool> {
        for run in Vec::from_iter(runs.all()) {
            if self.exists(&header_key(run)).await? && self.exists(&record_key(run, 1)).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Makes sure that the record of these `runs` outlives a power cut, and remembers them.
    pub(crate) async fn believe(&self, runs: &Runs) -> Result<()> {
        let is_new = runs.tip.number > 0 && runs.tip != self.seen().runs.tip;
        // The run log may have been deleted since it was read. A launch tries again by itself.
        if is_new
            && let Err(error) = self.backend.make_durable(&runs.tip.last_key()).await
            && (self.is_of_a_launch || self.exists(&runs.tip.last_key()).await?)
        {
            return Err(error.into());
        }
        self.seen().runs.clone_from(runs);
        Ok(())
    }

    /// Tries to append these `runs` at their tip, and tells whether this call has done it.
    pub(super) async fn record_runs(&self, runs: Runs) -> Result<bool> {
        let (key, Tip { origin, number, crc32 }) = (runs.tip.next_key(), runs.tip);
        let writer = format!("{:016x}", self.writer);
        let bytes = seal(&Entry { format: RUN_LOG_FORMAT, number: number + 1, writer, follows: crc32, runs });
        let is_created = self.backend.create(&key, bytes.clone()).await? == Creation::Created;
        if is_created || self.read_back(&key).await? == bytes {
            let origin = if number == 0 { checksum_of(&bytes).unwrap_or_default() } else { origin };
            self.keep_copy(key, Tip { origin, ..Tip::default() }.copy_key(number + 1), bytes).await;
        }
        Ok(is_created)
    }

    /// The same store, through which nothing is changed once the record at this `tip` has gone.
    pub(super) fn guarded_by_tip(&self, tip: Tip) -> Self {
        self.guarded_by(&tip.last_key(), tip.crc32)
    }

    /// The same, unless that record is lost already. The caller has to read the runs again afterwards.
    pub(super) async fn tied_to_tip(&self, tip: Tip) -> Result<Self> {
        let is_there = tip.number > 0 && self.exists(&tip.last_key()).await?;
        Ok(if is_there { self.guarded_by_tip(tip) } else { self.clone() })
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

    /// Those that are lost or damaged are left out.
    async fn run_log_entries(&self, tip: Tip) -> Result<Vec<Entry>> {
        let read = |&number| async move {
            match self.run_log_entry(tip, number).await {
                Err(StoreError::DamagedRunLog { .. }) => Ok(None),
                outcome => outcome,
            }
        };
        let mut entries = Vec::new();
        for numbers in Vec::from_iter(1..=tip.number).chunks(CALLS_IN_FLIGHT) {
            entries.extend(try_join_all(numbers.iter().map(read)).await?.into_iter().flatten());
        }
        Ok(entries)
    }

    /// Each record of the run log with its copy.
    pub(crate) async fn run_log_twins(&self) -> Result<Vec<Twins>> {
        let tip = self.recorded_runs().await?.tip;
        Ok((1..=tip.number).map(|number| tip.twins(number)).collect())
    }

    async fn run_log_entry(&self, log: Tip, number: u64) -> Result<Option<Entry>> {
        let bytes = self.best_of(&log.twins(number)).await?;
        bytes.map(|(_, bytes)| self.decode_run_log_entry(log, number, &bytes)).transpose()
    }

    fn decode_run_log_entry(&self, log: Tip, number: u64, bytes: &[u8]) -> Result<Entry> {
        let damaged = |why: String| self.damaged_run_log(log.key(number), &why);
        let mut entry: Entry = unseal(bytes).map_err(damaged)?;
        if (entry.format, entry.number) != (RUN_LOG_FORMAT, number) {
            return Err(damaged(format!("is record {} of format {}", entry.number, entry.format)));
        }
        let crc32 = checksum_of(bytes).unwrap_or_default();
        entry.runs.tip = Tip { origin: if number == 1 { crc32 } else { log.origin }, number, crc32 };
        Ok(entry)
    }

    fn damaged_run_log(&self, key: String, why: &str) -> StoreError {
        StoreError::DamagedRunLog { location: self.to_string(), key, why: why.into() }
    }
}
