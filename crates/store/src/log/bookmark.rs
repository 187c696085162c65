//! Telling the log that a reader has seen from that of a copy, which has the same identity, but may be older or have gone
//! another way.

use super::{Commit, LogSummary, Record};
use crate::{ExpectedRun, Result, RunId, Store, StoreError};

/// A record of a log, by its number and a checksum. Records hold random ids and timings, so two logs that share one also
/// share all before it.
pub type Bookmark = (u64, u32);

impl LogSummary {
    /// The last record that is no repair.
    pub fn bookmark(&self) -> Bookmark {
        let (epoch, commit, change) = (self.epoch.as_ref(), self.commit.as_ref(), self.change.as_ref());
        let numbers = [epoch.map(|it| it.record), commit.map(|it| it.record), self.change_record()];
        let last = numbers.into_iter().flatten().max().unwrap_or(0);
        let of_epoch = epoch.filter(|it| it.record == last).map(|it| checksum(&*it.content));
        let of_commit = commit.filter(|it| it.record == last).map(|it| checksum_of_commit(&it.content));
        let of_change = change.filter(|it| it.record == last).map(|it| checksum(&*it.content));
        (last, of_epoch.or(of_commit).or(of_change).unwrap_or(0))
    }

    /// A checksum of the epochs, the commit and the change that it holds.
    pub(super) fn checksum(&self) -> u32 {
        let epochs = [&self.epoch, &self.epoch_with_members].map(|it| it.as_ref().map(|it| &*it.content));
        checksum(&(epochs, self.last_commit().map(checksum_of_commit), self.change()))
    }
}

impl Store {
    /// Fails with [`StoreError::RunGone`] unless the run's log still has this record. So what
    /// has been read before this call is of that log.
    pub async fn confirm_bookmark(&self, run: RunId, (number, expected): Bookmark) -> Result<()> {
        if number == 0 {
            return Ok(());
        }
        let found = match self.record(run, number).await? {
            Some(Record::Epoch(epoch)) => Some(checksum(&epoch)),
            Some(Record::Commit(commit)) => Some(checksum_of_commit(&commit)),
            Some(Record::Change(change)) => Some(checksum(&change)),
            Some(Record::Header(_) | Record::Repair(_)) => None,
            // A gap is damage, and is reported as that.
            None if self.listed_records(run, number).await? > number => {
                self.existing_record(run, number).await?;
                None
            }
            None => None,
        };
        if found == Some(expected) { Ok(()) } else { Err(self.gone()) }
    }

    /// Fails if the log that has just been read is that of a copy of the run that is [expected](Store::expecting).
    pub(super) async fn refuse_unexpected_copy(&self) -> Result<()> {
        let Some(ExpectedRun { id, bookmark }) = self.expected else { return Ok(()) };
        match self.confirm_bookmark(id, bookmark).await {
            Err(StoreError::RunGone(place)) => Err(StoreError::OtherRun(place)),
            outcome => outcome,
        }
    }

    /// Like [`Store::refresh`], for a reader that may keep its `log` for long. It takes in no records of a copy.
    pub async fn follow(&self, log: &mut LogSummary) -> Result<bool> {
        let mut longer = log.clone();
        match self.refresh(&mut longer).await {
            Ok(false) => Ok(false),
            outcome => self.unless_replaced(log, outcome).await.inspect(|_| *log = longer),
        }
    }

    /// Passes on what has just been read, or what went wrong, if the store still has this `log`.
    pub(crate) async fn unless_replaced<T>(&self, log: &LogSummary, outcome: Result<T>) -> Result<T> {
        match outcome {
            Err(error) if error.is_transient() => Err(error),
            outcome => self.confirm_bookmark(log.run(), log.bookmark()).await.and(outcome),
        }
    }
}

/// Its parts are left out, since a summary has those of any repair.
fn checksum_of_commit(Commit { epoch, start, totals, timing, spikes, .. }: &Commit) -> u32 {
    checksum(&(epoch, start, spikes.end, totals, timing))
}

fn checksum(content: &impl serde::Serialize) -> u32 {
    crc32fast::hash(&serde_json::to_vec(content).expect("a record is JSON"))
}
