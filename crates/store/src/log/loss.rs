//! Noticing that records of the log are lost: its start, some in the middle, its end, or all of it.
//!
//! A hole in the log shows as a gap in its numbers. A lost end does not, but the copies reveal it, or else
//! [the parts](super::later_parts).

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{try_join, try_join_all};

use super::access::{Entry, Next, decode};
use super::{Bookmark, LogSummary, Record};
use crate::backend::CALLS_IN_FLIGHT;
use crate::layout::{
    INPUTS, LOG, SPIKES, STATE, TEMP_MARK, author_of, list_key, owner_of, parse_record_name, record_copy_key,
    record_key, record_name,
};
use crate::{Author, Result, RunId, Runs, Store, StoreError};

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

    /// The key of the record after the last of `log`, if only its copy is there.
    pub(crate) async fn lost_last_record(&self, log: &LogSummary) -> Result<Option<String>> {
        let key = record_key(log.run(), log.records());
        Ok((self.copy_can_follow(log.run(), log.bookmark()).await? && !self.exists(&key).await?)
            .then_some(key))
    }

    /// Whether the log has a sound record that names the one at this bookmark as the one before it.
    pub(crate) async fn is_followed(&self, run: RunId, (number, crc32): Bookmark) -> Result<bool> {
        let next = self.get_sealed(&record_key(run, number + 1)).await?;
        let next = next.and_then(|bytes| decode(run, number + 1, &bytes).ok());
        Ok(next.is_some_and(|it| it.follows.get(&number) == Some(&crc32)))
    }

    /// The copy of a record that follows the one at this bookmark.
    pub(super) async fn next_copy(&self, run: RunId, (number, crc32): Bookmark) -> Result<Option<Entry>> {
        let copy = self.backend.get_text(&record_copy_key(run, number + 1)).await?;
        let entry = copy.and_then(|bytes| decode(run, number + 1, &bytes).ok());
        Ok(entry.filter(|entry| entry.follows.get(&number).is_none_or(|&it| it == crc32)))
    }

    /// Whether there is such a copy, and all that it names and that cannot be computed.
    pub(crate) async fn copy_can_follow(&self, run: RunId, bookmark: Bookmark) -> Result<bool> {
        let Some(entry) = self.next_copy(run, bookmark).await? else { return Ok(false) };
        let sources = match &entry.record {
            Record::Commit(commit) => {
                commit.inputs.iter().flat_map(|it| it.files(INPUTS)).map(|it| it.0).collect()
            }
            Record::Change(change) => change.lists.iter().map(|list| list_key(run, list)).collect(),
            _ => Vec::new(),
        };
        let are_there = try_join_all(sources.iter().map(|key| self.exists(key))).await?;
        Ok(!are_there.contains(&false))
    }

    /// What the copies tell of the record after the last of `log`. If only its copy is there, the log has lost its end, or is that of
    /// a backup whose run went on while it was copied.
    pub(super) async fn next_by_copies(&self, log: &LogSummary) -> Result<Next> {
        let (run, number) = (log.run(), log.records());
        if !self.copies_at_once() || !self.copy_can_follow(run, log.bookmark()).await? {
            return Ok(Next::Nothing);
        }
        if self.exists(&record_key(run, number)).await? {
            return Ok(Next::Record);
        }
        let Some(copy) = self.get_sealed(&record_copy_key(run, number)).await? else {
            return Ok(Next::Nothing);
        };
        let Record::Commit(commit) = decode(run, number, &copy)?.record else { return Ok(Next::Copy(copy)) };
        let keys = Vec::from_iter(commit.spikes.files(SPIKES).map(|(key, _)| key));
        let lacks_spikes = try_join_all(keys.iter().map(|key| self.exists(key))).await?.contains(&false);
        Ok(if lacks_spikes { Next::CopyWithoutSpikes } else { Next::Copy(copy) })
    }

    /// A number after `known` that has no copy yet. It takes no listing.
    pub(super) async fn beyond_copies(&self, run: RunId, known: u64) -> Result<u64> {
        let mut distance = 1;
        while self.exists(&record_copy_key(run, known + distance)).await? {
            distance *= 2;
        }
        Ok(known + distance)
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
}
