//! Holding records to one history.
//!
//! A copy of a store has the identity of its run, but may be older or have gone another way, and a mirror can mix the
//! two. So each record names the checksums of some before it: of the last multiple of 1, of 2, of 4 and so on.
//!
//! ```text
//! 14 names 13, 12 and 8        8 names 7, 6 and 4        6 names 5 and 4
//! ```
//!
//! So a few records vouch for any old one: from a log that ends with 14, that is 8 and 6 for record 5. Their numbers
//! are known beforehand, so they are read beside it.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::{try_join, try_join_all};

use super::access::{Entry, damaged};
use super::{LogSummary, Record};
use crate::layout::record_key;
use crate::seal::{HEAD, checksum_of};
use crate::{Result, RunId, Store};

/// A record by its number and its checksum. Two logs that share one also share all before it.
pub type Bookmark = (u64, u32);

/// The checksums that a record names, by the numbers of their records. The header is named by the run's identity.
pub(super) type Links = BTreeMap<u64, u32>;

/// The last record that names this one.
fn voucher_of(number: u64) -> u64 {
    number.saturating_add(1 << number.trailing_zeros())
}

/// Turns the `links` of a record into those of the next.
pub(super) fn link(links: &mut Links, (number, crc32): Bookmark) {
    links.retain(|&earlier, _| voucher_of(earlier) > number);
    links.insert(number, crc32);
}

/// These `numbers`, and the records that vouch for them in a log of so many `records`.
pub(super) fn with_vouchers(numbers: impl IntoIterator<Item = u64>, records: u64) -> BTreeSet<u64> {
    let chain =
        |number| std::iter::successors(Some(number), |&it| Some(voucher_of(it)).filter(|&it| it < records));
    numbers.into_iter().flat_map(chain).collect()
}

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

pub(super) const OF_ANOTHER_BRANCH: &str =
    "is not the one that later records follow, as in a mirror of a run that has gone two ways";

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
        let (is_current, head) = try_join(self.is_still_current(run), head).await?;
        let is_same = head.is_some_and(|head| checksum_of(&head) == Some(crc32));
        if !(is_current && is_same) {
            self.confirm(run).await?;
        }
        // A record that is damaged, or missing while a later one is there, is reported as that.
        let is_there = async || Result::<_>::Ok(self.listed_records(run, number).await? > number);
        if is_same || is_there().await? && self.existing_entry(run, number).await?.crc32 == crc32 {
            return Ok(());
        }
        Err(self.gone())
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
