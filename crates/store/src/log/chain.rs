//! Reading records that are held to the log's last one by their [links](super::links).

use std::collections::BTreeMap;

use futures::future::{try_join, try_join_all};

use super::access::{Entry, damaged};
use super::links::{Bookmark, Links, OF_ANOTHER_BRANCH, voucher_of, with_vouchers};
use super::{LogSummary, Record};
use crate::layout::record_key;
use crate::seal::{HEAD, checksum_of};
use crate::{Result, RunId, Store};

/// Fails unless all `entries`, among which are their vouchers, are of the log whose next record has these `links`.
pub(super) fn check_links(run: RunId, entries: &BTreeMap<u64, Entry>, links: &Links) -> Result<()> {
    for (&number, entry) in entries.iter().rev() {
        let named = entries.get(&voucher_of(number)).map_or(links, |voucher| &voucher.follows);
        if named.get(&number).is_some_and(|&crc32| crc32 != entry.crc32) {
            return Err(damaged(run, number, OF_ANOTHER_BRANCH));
        }
    }
    Ok(())
}

impl LogSummary {
    /// The last record.
    pub fn bookmark(&self) -> Bookmark {
        self.links.last_key_value().map_or((0, 0), |(&number, &crc32)| (number, crc32))
    }
}

impl Store {
    /// Reads some of the records that `log` has applied, and makes sure that they are those.
    pub(super) async fn records_of(&self, log: &LogSummary, numbers: &[u64]) -> Result<Vec<Record>> {
        let (run, all) = (log.run(), with_vouchers(numbers.iter().copied(), log.records()));
        let found = try_join_all(all.iter().map(|&number| self.existing_entry(run, number))).await?;
        let mut entries = BTreeMap::from_iter(all.into_iter().zip(found));
        check_links(run, &entries, &log.links)?;
        Ok(numbers.iter().filter_map(|number| entries.remove(number)).map(|entry| entry.record).collect())
    }

    /// The same for one record.
    pub(super) async fn record_of(&self, log: &LogSummary, number: u64) -> Result<Record> {
        Ok(self.records_of(log, &[number]).await?.remove(0))
    }

    /// As [`Store::confirm`], and the run's log must still have this record. Otherwise a copy has taken its place.
    pub async fn confirm_bookmark(&self, run: RunId, (number, crc32): Bookmark) -> Result<()> {
        if number == 0 {
            return self.confirm(run).await;
        }
        let head = async { Ok(self.backend.get_range(&record_key(run, number), HEAD).await?) };
        let ((), head) = try_join(self.confirm(run), head).await?;
        if head.is_some_and(|head| checksum_of(&head) == Some(crc32)) {
            return Ok(());
        }
        // A record that is damaged, or missing while a later one is there, is reported as that.
        let found = match self.listed_records(run, number).await? > number {
            true => Some(self.existing_entry(run, number).await?),
            false => self.copy_beyond_end(run, number).await?,
        };
        if found.is_some_and(|it| it.crc32 == crc32) { Ok(()) } else { Err(self.gone()) }
    }

    /// Passes on the `outcome` of a read, unless it has failed because the store no longer has this `log`.
    pub(crate) async fn unless_replaced<T>(&self, log: &LogSummary, outcome: Result<T>) -> Result<T> {
        match outcome {
            Err(error) if !error.is_transient() => {
                self.confirm_bookmark(log.run(), log.bookmark()).await.and(Err(error))
            }
            outcome => outcome,
        }
    }
}
