//! The ends that launches have asked of a run. A fork that names no time begins at the only one.
//!
//! An epoch has the end of the launch that it belongs to. A launch that finds its end committed begins no epoch, and leaves
//! a mark beside the log instead. Another mark says so if the latest launch has asked for an end that the run has passed.

use std::collections::BTreeSet;

use futures::future::try_join;
use ranvier_model::{RunInputs, Step};

use crate::layout::{INPUTS, PROVENANCE, bare};
use crate::mending::Twins;
use crate::seal::{seal, unseal};
use crate::{BackendError, History, LogSummary, Result, RunId, Store};

/// Begins the name of a mark, which ends with the step.
const MARK: &str = "end-";
/// Follows that in the name of the inputs that a script has given at that end.
const OF_INPUTS: &str = "-before-inputs";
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

    /// Keeps the weights and the spikes that a script has given the run at this `end`, without taking a step that would
    /// commit them. They replace those of an earlier script, unless they are only the first of those, and the script is
    /// not known to be `complete`.
    pub async fn keep_last_inputs(
        &self,
        run: RunId,
        end: Step,
        inputs: RunInputs,
        complete: bool,
    ) -> Result<()> {
        let inputs = inputs.inherited();
        let is_kept = self
            .last_inputs(run, end)
            .await
            .is_ok_and(|kept| kept.starts_with(&inputs) && (!complete || kept == inputs));
        if !is_kept && self.run_id().await? == Some(run) {
            for key in last_inputs_twins(run, end).keys {
                self.backend.put(&key, vec![seal(&inputs)]).await?;
            }
        }
        Ok(())
    }

    /// What has been kept so.
    pub async fn last_inputs(&self, run: RunId, end: Step) -> Result<RunInputs> {
        let kept = self.best_of(&last_inputs_twins(run, end)).await?;
        let Some((key, bytes)) = kept else { return Ok(RunInputs::default()) };
        unseal(&bytes).map_err(|why| {
            BackendError::Permanent(format!("{key} {why}; run the script again, which writes it anew")).into()
        })
    }

    /// The ends for which any have been kept so.
    pub async fn ends_with_inputs(&self, run: RunId) -> Result<BTreeSet<Step>> {
        let (names, copies) = try_join(self.names_of(run, PROVENANCE), self.names_of(run, INPUTS)).await?;
        let end_in = |name: &String| bare(name).strip_suffix(OF_INPUTS)?.strip_prefix(MARK)?.parse().ok();
        Ok(names.iter().chain(&copies).filter_map(end_in).collect())
    }

    /// The files of all those.
    pub(crate) async fn all_last_inputs_twins(&self, run: RunId) -> Result<Vec<Twins>> {
        Ok(self.ends_with_inputs(run).await?.into_iter().map(|end| last_inputs_twins(run, end)).collect())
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

fn latest_key(run: RunId) -> String {
    run.key(PROVENANCE, LATEST)
}

fn mark_key(run: RunId, end: Step) -> String {
    run.key(PROVENANCE, &format!("{MARK}{end}"))
}

/// The two files with the inputs at this `end`. No record names them, so only the second shows a loss of the first.
fn last_inputs_twins(run: RunId, end: Step) -> Twins {
    let name = format!("{MARK}{end}{OF_INPUTS}");
    Twins { keys: vec![run.key(PROVENANCE, &name), run.key(INPUTS, &name)], needed: 1 }
}

/// Whether this is the bare name of any of these marks.
pub(crate) fn is_mark(name: &str) -> bool {
    let step = name.strip_suffix(OF_INPUTS).unwrap_or(name).strip_prefix(MARK);
    name == LATEST || step.is_some_and(|step| step.parse::<Step>().is_ok())
}
