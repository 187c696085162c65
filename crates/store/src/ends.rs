//! The ends that launches have asked of a run. A fork that names no time begins at the only one.
//!
//! An epoch has the end of the launch that it belongs to. A launch that finds its end committed begins no epoch, and leaves
//! a mark beside the log instead.

use std::collections::BTreeSet;

use ranvier_model::Step;

use crate::layout::{PROVENANCE, bare};
use crate::{History, LogSummary, Result, RunId, Store};

/// Begins the name of a mark, which ends with the step.
const MARK: &str = "end-";
/// Follows that in the name of another mark.
const UNSTORED: &str = "-before-inputs";

impl Store {
    /// Notes that a launch has asked for an end that the run had reached already.
    pub async fn note_asked_end(&self, run: RunId, end: Step) -> Result<()> {
        Ok(self.backend.put(&mark_key(run, end), vec!["\n".into()]).await?)
    }

    /// Notes that a script has given the run weights or spikes at this `end`, and taken no step that would store them.
    pub async fn note_unstored_inputs(&self, run: RunId, end: Step) -> Result<()> {
        Ok(self.backend.put(&(mark_key(run, end) + UNSTORED), vec!["\n".into()]).await?)
    }

    /// Whether that has been noted.
    pub async fn has_unstored_inputs(&self, run: RunId, end: Step) -> Result<bool> {
        Ok(self.backend.get_range(&(mark_key(run, end) + UNSTORED), 0..1).await?.is_some())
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
        Ok(self.backend.get_range(&mark_key(log.run(), end), 0..1).await?.is_some())
    }

    /// All ends that launches have asked for. An epoch without an end counts as far as it has come. This reads the whole log.
    pub async fn asked_ends(&self, log: &LogSummary) -> Result<BTreeSet<Step>> {
        let mut history = History::new(log.header().clone());
        self.read_through(&mut history, log.records()).await?;
        let mut ends = BTreeSet::from_iter(history.epochs().iter().map(|epoch| epoch.until));
        if ends.remove(&Step::MAX) {
            ends.insert(log.committed());
        }
        let names = self.names_of(log.run(), PROVENANCE).await?;
        ends.extend(names.iter().filter_map(|name| bare(name).strip_prefix(MARK)?.parse::<Step>().ok()));
        Ok(ends)
    }
}

fn mark_key(run: RunId, end: Step) -> String {
    run.key(PROVENANCE, &format!("{MARK}{end}"))
}
