//! What the report needs of the whole log. It is summed up in one pass over the records, of which none is kept.

use std::cmp::Reverse;

use ranvier_epoch::{Epoch, Timing};
use ranvier_model::Step;
use ranvier_store::{Commit, LogSummary, Record, Store, StoreError};

use crate::epochs::Epochs;
use crate::ranks::RankTotals;
use crate::waits::WaitTotals;

const MOST_EPOCHS_IN_DETAIL: usize = 6;

/// The course of a run.
pub struct Course {
    /// The steps at which the model was changed.
    pub changes: Vec<Step>,
    /// As the last commit has counted them.
    pub synapses: Option<u64>,
    /// What the committed windows took.
    pub wall_s: f64,
    pub synaptic_events: u64,
    pub peak_rss_bytes: u64,
    pub is_one_process: bool,
    pub epochs: Epochs,
    /// The few that have simulated the most steps, the longest first.
    longest: Vec<EpochTotals>,
    /// The epoch with members whose commits are being read.
    present: Option<EpochTotals>,
    /// The one after it. Before format 4 an epoch's last commit could follow the record of the next.
    next: Option<Epoch>,
}

/// An epoch that had members, with the sums over its windows.
pub struct EpochTotals {
    pub epoch: Epoch,
    pub ranks: RankTotals,
    pub waits: WaitTotals,
    steps: Step,
}

impl Course {
    pub async fn of(store: &Store, log: &LogSummary) -> Result<Self, StoreError> {
        let mut course = Self {
            changes: Vec::new(),
            synapses: None,
            wall_s: 0.0,
            synaptic_events: 0,
            peak_rss_bytes: 0,
            is_one_process: true,
            epochs: Epochs::new(log.header().time_grid()),
            longest: Vec::new(),
            present: None,
            next: None,
        };
        let mut outcome = Ok(());
        let visit = |record: &Record| match record {
            Record::Epoch(record) if outcome.is_ok() => {
                outcome = Epoch::of(record).map(|it| course.note_epoch(it))
            }
            Record::Commit(commit) => course.note_commit(commit),
            Record::Change(change) => course.changes.push(change.step),
            Record::Header(_) | Record::Epoch(_) | Record::Repair(_) => {}
        };
        store.visit_records(log, visit).await?;
        course.begin_next();
        course.end_present();
        outcome.map(|()| course)
    }

    /// Describes the few epochs that have simulated the most steps, in their order. `describe` is also told whether an epoch
    /// is the longest of all.
    pub fn describe_longest<T>(&self, describe: impl Fn(&EpochTotals, bool) -> T) -> Vec<T> {
        let mut longest = Vec::from_iter(self.longest.iter().enumerate());
        longest.sort_by_key(|(_, totals)| totals.epoch.number);
        longest.into_iter().map(|(place, totals)| describe(totals, place == 0)).collect()
    }

    fn note_epoch(&mut self, epoch: Epoch) {
        self.is_one_process &= epoch.ranks() <= 1;
        if !epoch.members.is_empty() {
            self.begin_next();
            self.next = Some(epoch);
        }
    }

    fn note_commit(&mut self, commit: &Commit) {
        if self.next.as_ref().is_some_and(|next| next.number == commit.computing_epoch()) {
            self.begin_next();
        }
        let timing = Timing::of(commit);
        self.synapses = Some(timing.synapses);
        self.wall_s += timing.wall_s();
        self.synaptic_events += timing.synaptic_events;
        self.peak_rss_bytes = self.peak_rss_bytes.max(timing.peak_rss_bytes);
        self.epochs.note_commit(commit.end(), &timing);
        if let Some(present) = &mut self.present {
            present.ranks.add(&timing);
            present.waits.add(&timing);
            present.steps = commit.end() - present.epoch.start;
        }
    }

    fn begin_next(&mut self) {
        let Some(epoch) = self.next.take() else { return };
        self.epochs.note_epoch(&epoch, self.present.as_ref().map(|it| &it.epoch));
        self.end_present();
        self.present = Some(EpochTotals {
            ranks: RankTotals::new(&epoch),
            waits: WaitTotals::new(&epoch),
            steps: 0,
            epoch,
        });
    }

    fn end_present(&mut self) {
        self.longest.extend(self.present.take().filter(|it| it.steps > 0));
        self.longest.sort_by_key(|it| Reverse(it.steps));
        self.longest.truncate(MOST_EPOCHS_IN_DETAIL);
    }
}
