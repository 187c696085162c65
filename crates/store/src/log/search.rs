//! Finding old records without reading all that came before them. The committed step and the epoch's number only
//! grow along the log, so it can be searched like a sorted list.

use std::collections::VecDeque;
use std::ops::Range;

use futures::future::try_join_all;
use ranvier_model::{Digest, Step};

use super::access::{broken_rule, damaged};
use super::summary::check_recomputed;
use super::{Commit, EpochRecord, LogSummary, Record};
use crate::backend::CALLS_IN_FLIGHT;
use crate::{Result, RunId, Store};

/// Each round of a search reads this many records side by side, since a round trip costs more than a few records do.
const SEARCH_FAN_OUT: u64 = 8;

/// A place in the sequence of commits.
#[derive(Clone, Copy, Debug)]
pub(crate) struct CommitCursor {
    /// The next commit is the first that ends after this step.
    after: Step,
    /// No record before this one holds that commit. `None` until the log has been searched.
    record: Option<u64>,
    /// How many records to read at once. It starts from a guess, and grows.
    reach: u64,
    /// The digest of all spikes through `after`, once a commit has been read.
    digest: Option<Digest>,
}

impl CommitCursor {
    /// At the first of the windows that overlap the steps after `span.start` and up to `span.end`.
    pub fn new(log: &LogSummary, span: Range<Step>) -> Self {
        let windows =
            span.len() as u64 / log.last_commit().map_or(1, |last| (last.end() - last.start).into());
        Self {
            after: span.start,
            record: None,
            reach: windows.clamp(1, CALLS_IN_FLIGHT as u64),
            digest: None,
        }
    }
}

/// Gives the commits of some windows a few at a time.
pub struct CommitReader<'a> {
    store: &'a Store,
    log: &'a LogSummary,
    cursor: CommitCursor,
    end: Step,
}

impl CommitReader<'_> {
    /// The next ones, in order. `None` at the end.
    pub async fn next_batch(&mut self) -> Result<Option<Vec<Commit>>> {
        if self.cursor.after >= self.end.min(self.log.committed()) || self.log.last_commit().is_none() {
            return Ok(None);
        }
        let mut commits = self.store.next_commits(self.log, &mut self.cursor).await?;
        commits.retain(|commit| commit.start < self.end);
        Ok(Some(commits))
    }
}

/// Gives the windows of a log one at a time, and holds only a few. Unlike a [`CommitReader`] it borrows nothing.
pub struct WindowReader {
    cursor: CommitCursor,
    ahead: VecDeque<Commit>,
}

impl WindowReader {
    /// At the window of `log` that has the step after `step`.
    pub fn new(log: &LogSummary, step: Step) -> Self {
        Self { cursor: CommitCursor::new(log, step..step), ahead: VecDeque::new() }
    }

    /// The next window, with any repairs applied. `None` at the end of `log`.
    pub async fn next(&mut self, store: &Store, log: &LogSummary) -> Result<Option<Commit>> {
        if self.ahead.is_empty() {
            self.ahead = store.next_commits(log, &mut self.cursor).await?.into();
        }
        Ok(self.ahead.pop_front())
    }
}

impl Store {
    /// The windows of `log` that have a step after `span.start` and up to `span.end`, with any repairs applied.
    pub async fn commits(&self, log: &LogSummary, span: Range<Step>) -> Result<Vec<Commit>> {
        let (mut reader, mut commits) = (self.read_commits(log, span), Vec::new());
        while let Some(batch) = reader.next_batch().await? {
            commits.extend(batch);
        }
        Ok(commits)
    }

    /// The same for a span whose commits may not all fit in memory.
    pub fn read_commits<'a>(&'a self, log: &'a LogSummary, span: Range<Step>) -> CommitReader<'a> {
        CommitReader { store: self, log, end: span.end, cursor: CommitCursor::new(log, span) }
    }

    /// The epoch of `log` that has this number.
    pub async fn epoch(&self, log: &LogSummary, number: u64) -> Result<Option<EpochRecord>> {
        let Some(latest) = log.epoch.as_ref().filter(|latest| (1..=latest.content.number).contains(&number))
        else {
            return Ok(None);
        };
        if number == latest.content.number {
            return Ok(log.epoch().cloned());
        }
        let reading = async {
            let record = self.search(log, latest.record, |_, epoch| epoch >= number).await?;
            match self.record_of(log, record).await? {
                Record::Epoch(epoch) if epoch.number == number => Ok(Some(epoch)),
                _ => Err(damaged(log.run(), record, format!("should begin epoch {number}"))),
            }
        };
        self.unless_replaced(log, reading.await).await
    }

    /// Some commits from the cursor on, and at least one if `log` has any. The cursor moves only on success.
    pub(crate) async fn next_commits(
        &self,
        log: &LogSummary,
        cursor: &mut CommitCursor,
    ) -> Result<Vec<Commit>> {
        let CommitCursor { after, reach, digest, .. } = *cursor;
        let Some(last) = log.commit.as_ref().filter(|last| last.content.end() > after) else {
            return Ok(Vec::new());
        };
        if last.content.start <= after {
            let digest = digest_after(log.run(), last.record, &last.content, digest);
            let digest = if digest.is_ok() { digest } else { self.unless_replaced(log, digest).await }?;
            *cursor =
                CommitCursor { after: last.content.end(), record: Some(last.record + 1), reach, digest };
            return Ok(vec![Commit::clone(&last.content)]);
        }
        let earlier = self.earlier_commits(log, last.record, *cursor).await;
        let commits;
        (commits, *cursor) = self.unless_replaced(log, earlier).await?;
        Ok(commits)
    }

    /// One or more commits from a cursor that is before the `last` record with a commit, and the cursor after them.
    async fn earlier_commits(
        &self,
        log: &LogSummary,
        last: u64,
        CommitCursor { mut after, record, mut reach, mut digest }: CommitCursor,
    ) -> Result<(Vec<Commit>, CommitCursor)> {
        let mut next = match record {
            Some(record) => record,
            None => self.search(log, last, |committed, _| committed > after.max(log.header.start())).await?,
        };
        let mut commits = Vec::new();
        while commits.is_empty() {
            if next > last {
                return Err(damaged(log.run(), last, format!("follows no window after step {after}")));
            }
            let batch = next..(next + reach).min(last + 1);
            (next, reach) = (batch.end, (4 * reach).min(CALLS_IN_FLIGHT as u64));
            let numbers = Vec::from_iter(batch.filter(|&number| !log.is_repair(number)));
            let found = self.records_of(log, &numbers).await?;
            for (number, record) in numbers.into_iter().zip(found) {
                let Record::Commit(commit) = record else { continue };
                if !(commit.start..commit.end()).contains(&after.max(log.header.start())) {
                    return Err(damaged(
                        log.run(),
                        number,
                        format!("does not hold the window after step {after}"),
                    ));
                }
                (after, digest) = (commit.end(), digest_after(log.run(), number, &commit, digest)?);
                commits.push(commit);
            }
        }
        self.apply_repairs(log, &mut commits).await?;
        Ok((commits, CommitCursor { after, record: Some(next), reach, digest }))
    }

    /// Reads the repairs of `log` that concern `commits`, which are in order, and applies them.
    pub(super) async fn apply_repairs(&self, log: &LogSummary, commits: &mut [Commit]) -> Result<()> {
        let (run, place_of) = (log.run(), |end| commits.binary_search_by_key(&end, Commit::end).ok());
        let wanted: Vec<_> =
            log.repairs.iter().filter_map(|it| Some((it.record, place_of(it.end)?))).collect();
        let found = self.records_of(log, &Vec::from_iter(wanted.iter().map(|&(number, _)| number))).await?;
        for ((number, place), record) in wanted.into_iter().zip(found) {
            let Record::Repair(repair) = record else { return Err(damaged(run, number, "is not a repair")) };
            check_recomputed(Some(&commits[place]), repair.spikes.end, &repair.activity)
                .map_err(|violation| broken_rule(run, number, &violation))?;
            commits[place].replace_parts(repair);
        }
        Ok(())
    }

    /// The first record after which `is_reached` holds for the committed step and the latest epoch's number.
    /// It must hold after the record `last`. Nothing vouches for what is read here, so the caller checks that record.
    async fn search(
        &self,
        log: &LogSummary,
        last: u64,
        is_reached: impl Fn(Step, u64) -> bool,
    ) -> Result<u64> {
        let mut left = 1..last;
        while !left.is_empty() {
            let stride = (left.end - left.start).div_ceil(SEARCH_FAN_OUT);
            let probes = (left.start + stride - 1..left.end).step_by(stride as usize);
            let found = try_join_all(probes.clone().map(|number| self.progress_after(log, number))).await?;
            for (number, (committed, epoch)) in probes.zip(found) {
                if is_reached(committed, epoch) {
                    left.end = number;
                    break;
                }
                left.start = number + 1;
            }
        }
        Ok(left.start)
    }

    /// The committed step and the latest epoch's number, as they were after this record.
    async fn progress_after(&self, log: &LogSummary, record: u64) -> Result<(Step, u64)> {
        // A repair or a change moves neither of the two, so use the nearest earlier epoch or commit.
        for number in (1..=record).rev().filter(|&number| !log.is_repair(number)) {
            match self.existing_entry(log.run(), number).await?.record {
                Record::Epoch(epoch) => return Ok((epoch.start, epoch.number)),
                Record::Commit(commit) => return Ok((commit.end(), commit.epoch)),
                Record::Header(_) | Record::Repair(_) | Record::Change(_) => {}
            }
        }
        Ok((log.header.start(), 0))
    }
}

/// Gives the digest through the `commit` in this record, which must follow one with the digest `before`, if that is known.
fn digest_after(run: RunId, record: u64, commit: &Commit, before: Option<Digest>) -> Result<Option<Digest>> {
    match before.is_none_or(|before| before + commit.activity.digest == commit.totals.digest) {
        true => Ok(Some(commit.totals.digest)),
        false => Err(damaged(run, record, "does not follow the window before it")),
    }
}
