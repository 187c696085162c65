//! The ends that launches have asked of a run. A fork that names no time begins at the only one.
//!
//! An epoch has the end of the launch that it belongs to. A launch that finds its end committed begins no epoch, and leaves
//! a mark beside the log instead. Another mark says so if the latest launch has asked for an end that the run has passed.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::future::try_join_all;
use ranvier_model::Step;

use crate::layout::{PROVENANCE, bare};
use crate::seal::{seal, unseal};
use crate::twins::Twins;
use crate::{LogSummary, Record, Result, RunId, Store};

/// Begins the name of a mark, which ends with the step.
pub(crate) const MARK: &str = "end-";
/// Follows that in the name of the inputs that a script has given at that end.
pub(crate) const OF_INPUTS: &str = "-before-inputs";
/// The name of the mark of the latest launch.
pub(crate) const LATEST: &str = "end-latest";
/// The name of the mark that gives up the epochs beyond the end of the log.
pub(crate) const END_OF_LOG: &str = "end-of-log";

impl Store {
    /// Notes that a launch for this `end` has finished, and has left this `log`.
    pub async fn note_latest_end(&self, log: &LogSummary, end: Step) -> Result<()> {
        let furthest = log.epoch().map_or(0, |epoch| epoch.until).max(log.committed());
        let (key, passed) = (latest_key(log.run()), (end < furthest).then_some(end));
        if passed == self.latest_passed_end(log).await? || self.has_old_format(log.run()).await? {
            return Ok(());
        }
        self.put_with_copy(key, seal(&(passed, log.records()))).await
    }

    /// The end that the latest launch has asked for, if the run had passed that or set out to. Any later record voids
    /// the mark.
    pub async fn latest_passed_end(&self, log: &LogSummary) -> Result<Option<Step>> {
        let Twins { keys, .. } = Twins::beside(latest_key(log.run()));
        let marks = try_join_all(keys.iter().map(|key| self.get_sealed(key))).await?;
        let mark: Option<(Option<Step>, u64)> = marks.iter().flatten().find_map(|bytes| unseal(bytes).ok());
        Ok(mark.and_then(|(end, records)| end.filter(|_| records == log.records())))
    }

    /// Notes that a launch has asked for an end that the run had reached already.
    pub async fn note_asked_end(&self, run: RunId, end: Step) -> Result<()> {
        self.put_with_copy(mark_key(run, end), "\n".into()).await
    }

    async fn put_with_copy(&self, key: String, mark: Bytes) -> Result<()> {
        let Twins { keys, .. } = Twins::beside(key);
        Ok(try_join_all(keys.iter().map(|key| self.backend.put(key, vec![mark.clone()]))).await.map(drop)?)
    }

    /// Whether a launch has asked for this end, which the run has reached.
    pub async fn is_asked_end(&self, log: &LogSummary, end: Step) -> Result<bool> {
        let commit = self.commits(log, end.saturating_sub(1)..end).await?.pop().filter(|it| it.end() == end);
        if let Some(commit) = commit
            && self
                .epoch(log, commit.epoch)
                .await?
                .is_some_and(|epoch| [end, Step::MAX].contains(&epoch.until))
        {
            return Ok(true);
        }
        // A launch that was killed before its end has left only its epoch.
        Ok(self.exists(&mark_key(log.run(), end)).await? || self.asked_ends(log).await?.contains(&end))
    }

    /// All ends that launches have asked for. An epoch without an end counts as far as it has come. This reads the whole log.
    pub async fn asked_ends(&self, log: &LogSummary) -> Result<BTreeSet<Step>> {
        let mut ends = BTreeSet::new();
        let note = |record: &Record| {
            if let Record::Epoch(epoch) = record {
                ends.insert(epoch.until);
            }
        };
        self.visit_records(log, note).await?;
        if ends.remove(&Step::MAX) {
            ends.insert(log.committed());
        }
        let names = self.provenance_names(log.run()).await?;
        ends.extend(names.iter().filter_map(|name| bare(name).strip_prefix(MARK)?.parse::<Step>().ok()));
        Ok(ends)
    }
}

fn latest_key(run: RunId) -> String {
    run.key(PROVENANCE, LATEST)
}

fn mark_key(run: RunId, end: Step) -> String {
    run.key(PROVENANCE, &format!("{MARK}{end}"))
}

/// Whether this is the bare name of any of these marks.
pub(crate) fn is_mark(name: &str) -> bool {
    let step = name.strip_suffix(OF_INPUTS).unwrap_or(name).strip_prefix(MARK);
    [LATEST, END_OF_LOG].contains(&name) || step.is_some_and(|step| step.parse::<Step>().is_ok())
}

/// The end whose last inputs a file of this name holds.
pub(crate) fn end_of_last_inputs(name: &str) -> Option<Step> {
    bare(name).strip_suffix(OF_INPUTS)?.strip_prefix(MARK)?.parse().ok()
}
