//! The run's epochs on a wall-clock time line: who computed, why that changed, and what it cost.

use std::collections::{BTreeSet, VecDeque};

use ranvier_epoch::{Epoch, Member, Timing};
use ranvier_model::{Step, TimeGrid};
use serde::Serialize;

const MOST_ROWS: usize = 200;
const MOST_POINTS: usize = 2000;

/// The time line shows no more of a wait for the next epoch: a run may be extended weeks later.
const LONGEST_IDLE_MS: u64 = 120_000;

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
enum EpochCause {
    Launch,
    Extension,
    Recovery,
    Replanning,
}

impl EpochCause {
    /// That of an `epoch` which follows the `last` one with members.
    fn of(epoch: &Epoch, last: Option<&Epoch>) -> Self {
        let members = BTreeSet::from_iter(epoch.members.iter().map(|it| (it.process.id, it.restarts)));
        let stays = |old: &Member| members.contains(&(old.process.id, old.restarts));
        match last {
            None => Self::Launch,
            Some(last) if epoch.start >= last.until => Self::Extension,
            // An epoch in between means that the leader was lost.
            Some(last) if last.number + 1 == epoch.number && last.workers().all(stays) => Self::Replanning,
            Some(_) => Self::Recovery,
        }
    }
}

#[derive(Serialize)]
pub struct Epochs {
    count: usize,
    recoveries: usize,
    /// A row for each epoch, or for the latest ones if there are too many.
    rows: VecDeque<EpochRow>,
    /// Seconds on the time line, and the time that was then committed.
    progress: ThinnedPoints,
    #[serde(flatten)]
    line: TimeLine,
    #[serde(skip)]
    last_commit_ms: Option<u64>,
    #[serde(skip)]
    grid: TimeGrid,
}

#[derive(Serialize)]
struct EpochRow {
    number: u64,
    cause: EpochCause,
    reason: String,
    unix_ms: u64,
    from_ms: f64,
    to_ms: f64,
    /// The number of machines that computed. The ranks and threads are theirs.
    machines: usize,
    standing_by: usize,
    ranks: usize,
    threads: u64,
    build_s: Option<f64>,
    /// From the last commit before the epoch to its first.
    gap_s: Option<f64>,
    /// On the time line: from the last record before the epoch until its ranks were built.
    idle_s: [f64; 2],
}

impl Epochs {
    pub fn new(grid: TimeGrid) -> Self {
        let (rows, progress, line) = Default::default();
        Self { count: 0, recoveries: 0, rows, progress, line, last_commit_ms: None, grid }
    }

    /// Adds an `epoch` with members, which follows the `last` such one.
    pub fn note_epoch(&mut self, epoch: &Epoch, last: Option<&Epoch>) {
        let (cause, idle_from_s) = (EpochCause::of(epoch, last), self.line.seconds());
        let (began_s, from_ms) =
            (self.line.advance(epoch.metadata.unix_ms, LONGEST_IDLE_MS), self.grid.ms(epoch.start));
        let capacities = epoch.workers().map(|member| &member.capacity);
        if self.rows.len() == MOST_ROWS {
            self.rows.pop_front();
        }
        self.rows.push_back(EpochRow {
            number: epoch.number,
            cause,
            reason: epoch.metadata.reason.clone(),
            unix_ms: epoch.metadata.unix_ms,
            from_ms,
            to_ms: from_ms,
            machines: epoch.workers().count(),
            standing_by: epoch.members.len() - epoch.workers().count(),
            ranks: epoch.working_ranks().count(),
            threads: capacities.map(|it| u64::from(it.ranks) * u64::from(it.threads)).sum(),
            build_s: None,
            gap_s: None,
            idle_s: [idle_from_s, began_s],
        });
        self.count += 1;
        self.recoveries += usize::from(cause == EpochCause::Recovery);
        self.progress.push((began_s, from_ms));
    }

    /// Adds a window of the latest epoch, with its last step.
    pub fn note_commit(&mut self, end: Step, timing: &Timing) {
        let last_commit_ms = self.last_commit_ms.replace(timing.unix_ms);
        if let Some(row) = self.rows.back_mut() {
            row.to_ms = self.grid.ms(end);
            if row.build_s.is_none() {
                row.build_s = Some(timing.build_s());
                row.gap_s = last_commit_ms.map(|last_ms| timing.unix_ms.saturating_sub(last_ms) as f64 / 1e3);
                row.idle_s[1] += timing.build_s();
            }
        }
        self.progress.push((self.line.advance(timing.unix_ms, u64::MAX), self.grid.ms(end)));
    }
}

/// At most [`MOST_POINTS`] of a series, evenly spaced. Each is the last of a stretch of the series, so the very last is there.
#[derive(Default, Serialize)]
#[serde(transparent)]
struct ThinnedPoints {
    points: Vec<(f64, f64)>,
    /// How many the series has.
    #[serde(skip)]
    count: usize,
    /// A stretch has two to the power of this many.
    #[serde(skip)]
    halvings: u32,
}

impl ThinnedPoints {
    fn push(&mut self, point: (f64, f64)) {
        if self.count == MOST_POINTS << self.halvings {
            self.points = self.points.iter().copied().skip(1).step_by(2).collect();
            self.halvings += 1;
        }
        self.points.truncate(self.count >> self.halvings);
        self.points.push(point);
        self.count += 1;
    }
}

/// Time since the first epoch. It never runs backwards, though two leaders' clocks may disagree.
#[derive(Default, Serialize)]
struct TimeLine {
    #[serde(skip)]
    last_unix_ms: Option<u64>,
    #[serde(skip)]
    elapsed_ms: u64,
    /// Whether waits were left out.
    shortened: bool,
}

impl TimeLine {
    fn advance(&mut self, unix_ms: u64, most_ms: u64) -> f64 {
        let passed_ms = self.last_unix_ms.replace(unix_ms).map_or(0, |last| unix_ms.saturating_sub(last));
        self.shortened |= passed_ms > most_ms;
        self.elapsed_ms += passed_ms.min(most_ms);
        self.seconds()
    }

    fn seconds(&self) -> f64 {
        self.elapsed_ms as f64 / 1e3
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_series_is_thinned_evenly_and_keeps_its_last_point() {
        let mut thinned = ThinnedPoints::default();
        (1..=9001).for_each(|nth| thinned.push((f64::from(nth), 0.0)));
        let expected = (8..=9000).step_by(8).chain([9001]).map(f64::from);
        assert!(thinned.points.iter().map(|point| point.0).eq(expected));
    }
}
