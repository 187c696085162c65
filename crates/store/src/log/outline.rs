//! Following a large run's log without reading its commits whole.
//!
//! A commit lists the parts and the times of every machine. If every machine read all of that, the reading would grow with the
//! square of their number. So the record of such a commit begins with an [`Outline`], and a follower reads only that:
//!
//! ```text
//! {"crc32":"…","body":{"format":7,"number":7,"writer":"…","follows":{…},"outline":{…},"rest":{…},"record":{"commit":{…}}}}
//!  └─────────────────────────────── the head, which a follower reads ───────────────────────────┘└─────── the rest ──────┘
//! ```
//!
//! The head has the length and the checksum of the rest. Checksums can be joined, so the head can be held to the checksum of the
//! whole record. A follower reads the last commit whole only when it needs the state: before an epoch, and when it leaves.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use ranvier_model::Step;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::access::{damaged, decode};
use super::links::{Bookmark, Links, OF_ANOTHER_BRANCH, link};
use super::summary::Numbered;
use super::{Activity, Commit, KeptStates, LogFold, LogSummary, Parts, Record};
use crate::backend::CALLS_IN_FLIGHT;
use crate::layout::{record_copy_key, record_key};
use crate::seal::{Rest, checksum_of, unchecked_body};
use crate::twins::Twins;
use crate::{LogViolation, Result, RunId, Store, StretchCounts};

/// A head without counts is shorter than this, even in a log of billions of records.
const HEAD_BYTES: u64 = 2 << 10;

/// About what the counts of a population take: in the window, in the run, and in a stretch or two.
const BYTES_A_POPULATION: u64 = 48;

/// Where the head of a record ends.
const START_OF_REST: &[u8] = br#","record":"#;

/// What a machine has to know of a commit while it neither leads nor loads. Its size does not depend on the machines.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outline {
    /// The commit without its parts and kept states. Its `timing` is a summary, and its counts by population may be empty.
    pub commit: Commit,
    /// How many shares the commit has.
    pub shares: usize,
    /// The number of spikes from the run's start through this window.
    pub total_spikes: u64,
}

impl Outline {
    /// The outline of a `commit`, with this summary of its `timing`.
    pub fn of(commit: &Commit, timing: Value, has_counts: bool) -> Self {
        let emptied = |parts: &Parts| Parts { shares: Vec::new(), ..*parts };
        let brief = |activity: &Activity| Activity {
            counts: if has_counts { activity.counts.clone() } else { Vec::new() },
            ..*activity
        };
        Self {
            shares: commit.spikes.shares.len(),
            total_spikes: commit.totals.spikes(),
            commit: Commit {
                spikes: emptied(&commit.spikes),
                state: emptied(&commit.state),
                kept_states: KeptStates::default(),
                inputs: None,
                activity: brief(&commit.activity),
                totals: brief(&commit.totals),
                stretches: if has_counts { commit.stretches.clone() } else { StretchCounts::default() },
                timing,
                ..*commit
            },
        }
    }
}

/// The fields of a record that come before its content.
#[derive(Deserialize)]
struct Head {
    number: u64,
    follows: Links,
    outline: Outline,
    rest: Rest,
    #[serde(skip)]
    crc32: u32,
}

impl Head {
    /// `None` unless these first `bytes` of a record hold an outline, and are sound.
    fn parse(bytes: &[u8]) -> Option<Self> {
        let body = unchecked_body(bytes)?;
        let head = &body[..start_of_rest(body)?];
        let parsed: Self = serde_json::from_slice(&[head, b"}"].concat()).ok()?;
        let crc32 = checksum_of(bytes).filter(|&claimed| claimed == parsed.rest.checksum_after(head))?;
        Some(Self { crc32, ..parsed })
    }
}

fn start_of_rest(bytes: &[u8]) -> Option<usize> {
    bytes.windows(START_OF_REST.len()).position(|it| it == START_OF_REST)
}

/// A record, or as much of it as was read.
#[derive(Clone, Debug)]
pub enum FollowedRecord {
    /// All of it.
    Whole(Record),
    /// The outline of a commit.
    Outlined(Outline),
}

/// A log as a machine of its run follows it.
#[derive(Debug)]
pub struct FollowedLog {
    /// The log up to the last record that was read whole. That is a true prefix, so no caller can take an outline for a commit.
    pub summary: LogSummary,
    /// The records that its owner has yet to take, oldest first.
    pub unseen: Vec<FollowedRecord>,
    /// Set while commits follow the `summary` of which only the outlines have been read.
    skimmed: Option<Position>,
}

/// The end of a log.
#[derive(Clone, Debug)]
struct Position {
    records: u64,
    committed: Step,
    /// What the next record has to name.
    links: Links,
}

impl FollowedLog {
    /// Follows the log from the end of this `summary` on.
    pub fn new(summary: LogSummary) -> Self {
        Self { summary, unseen: Vec::new(), skimmed: None }
    }

    /// How many records have been read, whole or not.
    pub fn records(&self) -> u64 {
        self.skimmed.as_ref().map_or(self.summary.records, |it| it.records)
    }

    /// The step through which those records commit the run.
    pub fn committed(&self) -> Step {
        self.skimmed.as_ref().map_or(self.summary.committed(), |it| it.committed)
    }

    fn links(&self) -> &Links {
        self.skimmed.as_ref().map_or(&self.summary.links, |it| &it.links)
    }

    fn bookmark(&self) -> Bookmark {
        self.links().last_key_value().map_or((0, 0), |(&number, &crc32)| (number, crc32))
    }

    /// Whether this is the head of the next commit. If it is not, reading the record whole tells what is wrong.
    fn is_next(&self, Head { number, follows, outline: Outline { commit, .. }, .. }: &Head) -> bool {
        (*number, follows, commit.epoch, commit.start)
            == (self.records(), self.links(), self.summary.epoch_count(), self.committed())
    }

    fn apply_head(&mut self, Head { number, follows: mut links, outline, crc32, .. }: Head) {
        link(&mut links, (number, crc32));
        self.skimmed = Some(Position { records: number + 1, committed: outline.commit.end(), links });
        self.unseen.push(FollowedRecord::Outlined(outline));
    }
}

/// Whoever reads or appends whole records must [catch up](Store::catch_up) first.
impl LogFold for FollowedLog {
    fn summary(&self) -> &LogSummary {
        assert!(self.skimmed.is_none(), "the summary lacks the last commits");
        &self.summary
    }

    fn summary_mut(&mut self) -> &mut LogSummary {
        &mut self.summary
    }

    fn apply(&mut self, record: Record) -> Result<(), LogViolation> {
        self.summary.apply(record.clone())?;
        self.unseen.push(FollowedRecord::Whole(record));
        Ok(())
    }
}

impl Store {
    /// Like [`Store::refresh`], but it reads only the outlines of commits that have them. If it `needs_counts` by population, an
    /// outline without those does not do.
    pub async fn skim(&self, log: &mut FollowedLog, needs_counts: bool) -> Result<()> {
        let run = log.summary.run();
        let advance_landmark =
            |log: &FollowedLog| self.backend.landmark().inspect(|it| it.advance(run, log.bookmark()));
        advance_landmark(log);
        try_join(self.confirm(run), self.skim_new_records(log, needs_counts)).await?;
        advance_landmark(log);
        Ok(())
    }

    async fn skim_new_records(&self, log: &mut FollowedLog, needs_counts: bool) -> Result<()> {
        let (run, populations) = (log.summary.run(), log.summary.header().populations.len() as u64);
        let head_bytes = HEAD_BYTES + if needs_counts { populations * BYTES_A_POPULATION } else { 0 };
        let read_head = |number| self.read_head(run, number, head_bytes);
        // Reading two records ahead tells a missing record from the end of the log, at the latest in the next call.
        let mut reach = 2;
        loop {
            let first = log.records();
            let heads = try_join_all((first..first + reach as u64).map(read_head)).await?;
            let Some(last) = heads.iter().rposition(Option::is_some) else { return Ok(()) };
            // Whoever wrote a record had made all before it durable.
            self.sync_record(run, &record_key(run, first + last as u64)).await?;
            for bytes in &heads[..=last] {
                let has_enough = |head: &Head| !needs_counts || !head.outline.commit.totals.counts.is_empty();
                match bytes.as_deref().and_then(Head::parse).filter(|it| log.is_next(it) && has_enough(it)) {
                    Some(head) => log.apply_head(head),
                    None => {
                        self.catch_up(log).await?;
                        return self.read_new_records(log).await.map(drop);
                    }
                }
            }
            if last + 1 < reach {
                return Ok(());
            }
            reach = (4 * reach).min(CALLS_IN_FLIGHT);
        }
    }

    /// Reads the first `length` bytes of a record, and more if its head is longer. A sound record has no zero byte.
    async fn read_head(&self, run: RunId, number: u64, mut length: u64) -> Result<Option<Bytes>> {
        loop {
            match self.backend.get_range(&record_key(run, number), 0..length).await? {
                Some(it) if it.len() as u64 == length && start_of_rest(&it).is_none() && !it.contains(&0) => {
                    length *= 4
                }
                found => return Ok(found),
            }
        }
    }

    /// Brings the summary of a `log` up to the last outline. A commit has the run's totals, so only the last one is read.
    pub async fn catch_up(&self, log: &mut FollowedLog) -> Result<()> {
        let Some(Position { records, links, .. }) = log.skimmed.clone() else { return Ok(()) };
        let (run, (number, crc32)) = (log.summary.run(), log.bookmark());
        // The record may have been damaged or lost since its head was read.
        let twins = Twins { keys: vec![record_key(run, number), record_copy_key(run, number)], needed: 1 };
        let commit = match self.best_of(&twins).await?.map(|(_, bytes)| decode(run, number, &bytes)) {
            Some(Ok(entry)) => match entry.record {
                Record::Commit(commit) if entry.crc32 == crc32 => Ok(commit),
                _ => Err(damaged(run, number, OF_ANOTHER_BRANCH)),
            },
            Some(Err(error)) => Err(error),
            None => Err(damaged(run, number, "is missing")),
        };
        let commit = match commit {
            Ok(commit) => commit,
            Err(error) => return self.confirm_bookmark(run, (number, crc32)).await.and(Err(error)),
        };
        let summary = &mut log.summary;
        (summary.records, summary.links, summary.totals) = (records, links, commit.totals.clone());
        summary.commit = Some(Numbered { record: number, content: Arc::new(commit) });
        log.skimmed = None;
        Ok(())
    }
}
