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

pub(super) const OF_ANOTHER_BRANCH: &str =
    "is not the one that later records follow, as in a mirror of a run that has gone two ways";

/// A record by its number and its checksum. Two logs that share one also share all before it.
pub type Bookmark = (u64, u32);

/// The checksums that a record names, by the numbers of their records. The header is named by the run's identity.
pub(super) type Links = BTreeMap<u64, u32>;

/// The last record that names this one.
pub(super) fn voucher_of(number: u64) -> u64 {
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
