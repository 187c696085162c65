//! The ends that launches have asked of a run. A fork that names no time begins at the only one.
//!
//! An epoch has the end of the launch that it belongs to. A launch that finds its end committed begins no epoch, and leaves
//! a mark beside the log instead. Another mark says so if the latest launch has asked for an end that the run has passed.

use std::collections::BTreeSet;

use ranvier_model::Step;

use crate::layout::{PROVENANCE, bare};
use crate::seal::{seal, unseal};
use crate::{LogSummary, Record, Result, RunId, Store};

/// Begins the name of a mark, which ends with the step.
pub(crate) const MARK: &str = "end-";
/// Follows that in the name of the inputs that a script has given at that end.
pub(crate) const OF_INPUTS: &str = "-before-inputs";
/// The name of the mark of the latest launch.
const LATEST: &str = "end-latest";

impl Store {
    /// Notes that a launch for this `end` has finished, and has left this `log`.
    pub async fn note_latest_end(&self, log: &LogSummary, end: Step) -> Result<()> {
        let furthest = log.epoch().map_or(0, |epoch| epoch.until).max(log.committed());
        let (key, passed) = (latest_key(log.run()), (end < furthest).then_some(end));
        if passed == self.latest_passed_end(log).await? || self.has_old_format(log.run()).await? {
            return Ok(());
        }
        Ok(self.backend.overwrite(&key, seal(&(passed, log.records()))).await?)
    }

    /// The end that the latest launch has asked for, if the run had passed that or set out to. Any later record voids
    /// the mark.
    pub async fn latest_passed_end(&self, log: &LogSummary) -> Result<Option<Step>> {
        let mark = self.get_sealed(&latest_key(log.run())).await?;
        let mark: Option<(Option<Step>, u64)> = mark.and_then(|bytes| unseal(&bytes).ok());
        Ok(mark.and_then(|(end, records)| end.filter(|_| records == log.records())))
    }

    /// Notes that a launch has asked for an end that the run had reached already.
    pub async fn note_asked_end(&self, run: RunId, end: Step) -> Result<()> {
        Ok(self.backend.put(&mark_key(run, end), vec!["\n".into()]).await?)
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
        let names = self.names_of(log.run(), PROVENANCE).await?;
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
    name == LATEST || step.is_some_and(|step| step.parse::<Step>().is_ok())
}
