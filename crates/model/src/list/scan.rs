//! One pass over all rows of a list's file, and what this process remembers of its last such passes.

use std::collections::VecDeque;
use std::fs::Metadata;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, UNIX_EPOCH};

use rayon::prelude::*;

use super::batch::lightest;
use super::reader::ListFile;
use super::{ListSummary, threads_for, with_threads};
use crate::error::Result;
use crate::list_id::{ListContents, RowGroup};

/// A shorter list is read again each time, which takes a few ms.
const FEWEST_ROWS_REMEMBERED: u64 = 1 << 16;
/// The rows of targets whose numbers are so far apart are counted together, which bounds the memory of a pass.
const MOST_COUNTERS: i64 = 1 << 21;

static SCANS: Recent<Stamp, Scan> = Recent::new();

/// All that one pass tells of a file.
#[derive(Clone)]
pub(super) struct Scan {
    /// Its `file` is left empty, since the same file may have several names.
    pub summary: ListSummary,
    pub contents: Arc<ListContents>,
}

impl Scan {
    /// Gives what the last pass over this file gave, if the file system shows no change since. Otherwise it reads.
    pub fn recall_or_read(path: &Path) -> Result<Self> {
        let known = Stamp::of(path).and_then(|now| SCANS.find(|then| then.still_holds(&now)));
        known.map_or_else(|| Self::read(path), Ok)
    }

    /// Reads every row.
    pub fn read(path: &Path) -> Result<Self> {
        let before = Stamp::of(path);
        let is_settled = before.as_ref().is_some_and(Stamp::is_settled);
        let scan = Self::of_rows(path);
        if let Some(before) = before {
            SCANS.forget(|known| known.file() == before.file());
            if let Ok(scan) = &scan
                && is_settled
                && scan.summary.rows >= FEWEST_ROWS_REMEMBERED
                && Stamp::of(path).is_some_and(|after| before.still_holds(&after))
            {
                SCANS.add(before, scan.clone());
            }
        }
        scan
    }

    fn of_rows(path: &Path) -> Result<Self> {
        let list = ListFile::open(path)?;
        let count = list.groups();
        // A reader has one position in its file, so each thread needs its own.
        let share = count.div_ceil(threads_for(count)).max(1);
        let counters = (list.rows().clamp(1, MOST_COUNTERS) as usize).next_power_of_two();
        let indegrees = Vec::from_iter((0..counters).map(|_| AtomicU64::new(0)));
        let scan = |first| scan_groups(&ListFile::open(path)?, first..count.min(first + share), &indegrees);
        let parts: Vec<_> =
            with_threads(count, || (0..count).into_par_iter().step_by(share).map(scan).collect());
        let mut summary = ListSummary { layout: list.layout(), ..ListSummary::empty(&list) };
        let (mut groups, mut lightest, mut weight_sum) = (Vec::new(), f64::INFINITY, 0.0);
        for part in parts {
            for scanned in part? {
                summary.include(&scanned.summary);
                groups.push(scanned.group);
                lightest = lightest.min(scanned.lightest_weight);
                weight_sum += scanned.weight_sum;
            }
        }
        let greatest_indegree = indegrees.into_iter().map(AtomicU64::into_inner).max().unwrap_or(0);
        let lightest_weight = Some(lightest).filter(|it| it.is_finite());
        Ok(Self {
            summary,
            contents: Arc::new(ListContents { greatest_indegree, lightest_weight, weight_sum, groups }),
        })
    }
}

struct ScannedGroup {
    summary: ListSummary,
    group: RowGroup,
    lightest_weight: f64,
    weight_sum: f64,
}

/// Also adds the rows of each target to one of the `indegrees`.
fn scan_groups(list: &ListFile, groups: Range<usize>, indegrees: &[AtomicU64]) -> Result<Vec<ScannedGroup>> {
    let scan = |index| {
        let (mut summary, mut least, mut greatest) = (ListSummary::empty(list), u32::MAX, 0);
        let (mut lightest_weight, mut weight_sum) = (f64::INFINITY, 0.0);
        summary.digest = list.visit_group(index, |rows| {
            summary.include_rows(rows);
            lightest_weight = lightest_weight.min(lightest(&rows.weights));
            weight_sum += rows.weights.iter().sum::<f64>();
            for run in rows.targets.chunk_by(u32::eq) {
                (least, greatest) = (least.min(run[0]), greatest.max(run[0]));
                indegrees[run[0] as usize % indegrees.len()].fetch_add(run.len() as u64, Ordering::Relaxed);
            }
            Ok(())
        })?;
        let group = RowGroup { targets: least..=greatest, digest: summary.digest };
        Ok(ScannedGroup { summary, group, lightest_weight, weight_sum })
    };
    groups.map(scan).collect()
}

/// What the file system says of a file at one moment.
struct Stamp(Metadata);

impl Stamp {
    fn of(path: &Path) -> Option<Self> {
        path.metadata().ok().map(Self)
    }

    fn file(&self) -> (u64, u64) {
        (self.0.dev(), self.0.ino())
    }

    /// A program can put back the time of modification, but not that of the inode's last change. A new hard link moves
    /// the latter too, and stores share their copies in that way.
    fn still_holds(&self, now: &Self) -> bool {
        let contents = |it: &Self| (it.file(), it.0.len(), it.0.mtime(), it.0.mtime_nsec());
        let changed = |it: &Self| (it.0.ctime(), it.0.ctime_nsec());
        contents(self) == contents(now) && (changed(self) == changed(now) || self.0.nlink() < now.0.nlink())
    }

    /// The clock of a file system ticks, and a second write within one tick would leave no trace.
    fn is_settled(&self) -> bool {
        let tick = Duration::from_millis(if self.0.ctime_nsec() == 0 { 2000 } else { 20 });
        let changed = UNIX_EPOCH + Duration::new(self.0.ctime().max(0) as u64, self.0.ctime_nsec() as u32);
        changed.elapsed().is_ok_and(|age| age > tick)
    }
}

/// The latest few results of a slow function, shared by all threads.
pub(crate) struct Recent<K, V>(Mutex<VecDeque<(K, V)>>);

impl<K, V: Clone> Recent<K, V> {
    const MOST: usize = 256;

    pub const fn new() -> Self {
        Self(Mutex::new(VecDeque::new()))
    }

    pub fn find(&self, fits: impl Fn(&K) -> bool) -> Option<V> {
        self.with(|all| all.iter().find(|(key, _)| fits(key)).map(|(_, value)| value.clone()))
    }

    pub fn add(&self, key: K, value: V) {
        self.with(|all| {
            all.truncate(Self::MOST - 1);
            all.push_front((key, value));
        });
    }

    fn forget(&self, fits: impl Fn(&K) -> bool) {
        self.with(|all| all.retain(|(key, _)| !fits(key)));
    }

    fn with<T>(&self, work: impl FnOnce(&mut VecDeque<(K, V)>) -> T) -> T {
        work(&mut self.0.lock().unwrap_or_else(PoisonError::into_inner))
    }
}
