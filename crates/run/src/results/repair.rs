//! Repairing a store. Results are a function of what its log says, so lost parts can be computed again.

use std::collections::BTreeSet;
use std::iter;

use ranvier_model::Step;
use ranvier_store::{
    Damage, LOG_CHECKPOINT_INTERVAL, LogSummary, ModelHistory, PartContent, StateRepair, Store, Verification,
    WindowReader,
};

use super::at_work;
use super::replay::Replay;
use crate::Error;
use ranvier_request::{ModelSource, NUMERICS_VERSION, other_numerics};

/// Replaces the damaged windows of `verification`, on all cores of this process, and its damaged connection lists
/// from the files that they came from. The checkpoints of the log are made anew in any case.
///
/// It simulates up to each damaged window from the nearest sound state that is kept, or else from the run's start, and tells
/// `on_window` the end of each window on the way. The store accepts a window only if it has the committed digest.
/// No digest covers a state, so a state that other numerics have computed is never replaced.
pub async fn repair(
    store: &Store,
    verification: &Verification,
    on_window: impl FnMut(Step),
) -> Result<(), Error> {
    let Verification { log, damage, .. } = verification;
    let header = log.header();
    store.replace_log_checkpoints(log).await?;
    store.repair_secret(header.id).await?;
    if damage.is_empty() {
        return Ok(());
    }
    let history = &store.model_history(log).await?;
    let has = |content| damage.iter().any(|damage| damage.content == content);
    if has(PartContent::List) {
        for change in iter::once(None).chain(history.changes().iter().map(Some)) {
            let network = ModelSource::of_run(store, header, change)?.model.check_for_reading()?;
            store.repair_lists(header.id, &network).await?;
        }
        if let Some(network) = store.last_network(log).await? {
            store.repair_lists(header.id, &network).await?;
        }
    }
    if let Some(lost) = damage.iter().find(|damage| damage.content == PartContent::Inputs) {
        return Err(Error::Refused(format!(
            "{lost}, and what a script gave a run cannot be computed again; restore that file from a backup, or run the script into a new store"
        )));
    }
    let damage: Vec<_> = damage.iter().filter(|damage| damage.content.is_computed()).collect();
    if damage.is_empty() {
        return Ok(());
    }
    let windows = damage.iter().filter(|damage| damage.content != PartContent::FirstState);
    let mut ends = BTreeSet::from_iter(windows.map(|damage| damage.end));
    let rewriting = Rewriting { store, history, damage: &verification.damage, was_trimmed: false };
    if !has(PartContent::FirstState) {
        return rewriting.rewrite(&ends, on_window).await;
    }
    // What comes after a sound kept state does not need the first.
    let is_damaged = |step| damage.iter().any(|it| it.end == step && it.content != PartContent::Spikes);
    if let Some(sound) = history.kept_states().steps().find(|&step| !is_damaged(step)) {
        rewriting.rewrite(&ends.split_off(&(sound + 1)), on_window).await?;
    }
    let fix = "restore it from a backup, or run again into a new store, with --from";
    Err(Error::Refused(format!("the state that this run was started from is damaged; {fix}")))
}

/// Gives windows of a run new parts.
pub(super) struct Rewriting<'a> {
    pub store: &'a Store,
    pub history: &'a ModelHistory,
    pub damage: &'a [Damage],
    /// Whether an earlier release has deleted the run's results on purpose, so that no state is stored for good.
    pub was_trimmed: bool,
}

impl Rewriting<'_> {
    /// Computes the windows with these `ends` again. It is an error if a damaged state among them has to stay so.
    pub async fn rewrite(&self, ends: &BTreeSet<Step>, on_window: impl FnMut(Step)) -> Result<(), Error> {
        let history = self.history;
        let stays_damaged = |end| self.has_damaged_state(end) && self.of_state(end) == StateRepair::Untouched;
        let wanted = ends.iter().copied().filter(|&end| !stays_damaged(end) || self.has_damaged_spikes(end));
        at_work(self.store, history.run(), self.compute_windows(&wanted.collect(), on_window)).await?;
        match ends.iter().find(|&&end| stays_damaged(end)).zip(other_numerics(history.header())) {
            Some((&end, other)) => Err(Error::Refused(format!(
                "the state at {} ms is damaged, and {other}. No digest could confirm a state that this release computes, so \
                 restore it from a backup, or repair it with a release of the run's numerics",
                history.header().time_grid().ms(end)
            ))),
            None => Ok(()),
        }
    }

    fn has_damaged_state(&self, end: Step) -> bool {
        let is_state = |content| matches!(content, PartContent::LastState | PartContent::KeptState);
        self.damage.iter().any(|it| it.end == end && is_state(it.content))
    }

    fn has_damaged_spikes(&self, end: Step) -> bool {
        self.damage.iter().any(|it| it.end == end && it.content == PartContent::Spikes)
    }

    fn of_state(&self, end: Step) -> StateRepair {
        let is_ours = self.history.numerics_of_state(end) == NUMERICS_VERSION;
        match (is_ours, self.was_trimmed, self.has_damaged_state(end)) {
            (true, ..) | (false, true, true) => StateRepair::Computed(NUMERICS_VERSION),
            (false, true, false) => StateRepair::Copied,
            (false, false, _) => StateRepair::Untouched,
        }
    }

    /// The step from which the window after `step` is computed: that of a sound kept state, or else the run's start.
    async fn start_before(&self, step: Step) -> Result<Step, Error> {
        let history = self.history;
        let mut start = self.store.nearest_state(history, step).await?;
        while start > history.header().start() && self.has_damaged_state(start) {
            start = self.store.nearest_state(history, start - 1).await?;
        }
        Ok(start)
    }

    async fn compute_windows(
        &self,
        ends: &BTreeSet<Step>,
        mut on_window: impl FnMut(Step),
    ) -> Result<(), Error> {
        let (store, history) = (self.store, self.history);
        let (mut latest, mut earlier) = (LogSummary::clone(history), None::<Replay>);
        let mut windows = WindowReader::new(history, ends.first().map_or(0, |end| end.saturating_sub(1)));
        let mut passed = 0;
        while ends.last().is_some_and(|&last| passed < last)
            && let Some(window) = windows.next(store, history).await?
        {
            passed = window.end();
            if !ends.contains(&passed) {
                continue;
            }
            let start = self.start_before(window.start).await?;
            let mut replay = match earlier.take().filter(|replay| replay.step() >= start) {
                Some(replay) => replay,
                None => Replay::open(store, history, start).await?,
            };
            while replay.step() < window.start {
                on_window(replay.skip_window().await?);
            }
            let mut failure = None;
            let pieces = replay.window_through(window.end()).await?;
            let pieces = pieces.map_while(|piece| piece.map_err(|error| failure = Some(error)).ok());
            let repaired = store.repair_with(&mut latest, &window, pieces, self.of_state(window.end())).await;
            failure.map_or(Ok(()), Err)?;
            repaired?;
            on_window(window.end());
            earlier = Some(replay);
        }
        if latest.records() >= LOG_CHECKPOINT_INTERVAL {
            store.checkpoint_log(&latest).await?;
        }
        Ok(())
    }
}
