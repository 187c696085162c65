//! How far a run was asked to go, and what readers say if it has not come that far.
//!
//! A run that is live, stopped, or has lost the last records of its log is a right beginning of the whole run. Nothing in
//! the store tells those three apart, so readers do not try to: they say how much there is.

use ranvier_model::Step;
use ranvier_store::{EpochRecord, LogSummary, Record, Store, StoreError};

use crate::{Epoch, OPEN_END};

/// What readers and `status` say of a log that [lacks a launch](LogSummary::lacks_a_launch).
pub const LACKS_A_LAUNCH: &str = "a later launch has taken it further, whose records are lost or were not copied; `ranvier verify` says more";

/// The end that the last launch asked for, or the longest of those that have shared the run. `None` before the first epoch,
/// and for a run that a script steers until the script has closed it.
pub fn asked_end(log: &LogSummary) -> Option<Step> {
    match end_of(log.epoch_with_members()?) {
        OPEN_END => log.is_finished().then(|| log.committed()),
        end => Some(end),
    }
}

/// What a reader says of a run that ends short of what was asked for. `None` if the run is complete.
pub fn shortfall(log: &LogSummary) -> Option<String> {
    let ms = |step| log.header().time_grid().ms(step);
    let committed = ms(log.committed());
    match asked_end(log) {
        _ if log.lacks_a_launch() => Some(format!("this run has {committed} ms, but {LACKS_A_LAUNCH}")),
        Some(end) if end > log.committed() => {
            Some(format!("this run has {committed} of the {} ms that were asked for", ms(end)))
        }
        _ if log.is_finished() => None,
        _ => Some(format!("this run has {committed} ms, and its launch or script has not finished it")),
    }
}

/// The furthest end that an earlier launch asked for, if neither the run nor its latest launch comes that far. That launch
/// may have been given up, or may only be down.
pub async fn earlier_end(store: &Store, log: &LogSummary) -> Result<Option<Step>, StoreError> {
    let Some(latest) = log.epoch() else { return Ok(None) };
    let furthest = match Epoch::of(latest)?.metadata.furthest_until {
        Some(end) => end,
        None => {
            let mut furthest = 0;
            let note = |record: &Record| match record {
                Record::Epoch(epoch) if end_of(epoch) != OPEN_END => furthest = furthest.max(end_of(epoch)),
                _ => {}
            };
            match store.visit_records(log, note).await {
                // That is for `verify` to report. A user may need `status` to get away from such a run.
                Err(StoreError::DamagedLog { .. }) => {}
                outcome => outcome?,
            }
            furthest
        }
    };
    Ok(Some(furthest).filter(|&end| end > log.committed().max(asked_end(log).unwrap_or(0))))
}

/// What `status` and followers say of an [`earlier_end`].
pub fn earlier_end_text(ms: f64) -> String {
    format!("an earlier launch asked for {ms} ms")
}

fn end_of(epoch: &EpochRecord) -> Step {
    Epoch::of(epoch).map_or(epoch.until, |epoch| epoch.run_until())
}
