//! Repairing a store. Results are a function of what its log says, so lost parts can be computed again.

use std::collections::BTreeSet;
use std::iter;

use ranvier_model::Step;
use ranvier_store::{Commit, History, LOG_CHECKPOINT_INTERVAL, PartContent, Store, Verification};

use super::at_work;
use super::replay::Replay;
use crate::Error;
use ranvier_request::ModelSource;

/// Replaces the damaged windows of `verification`, on all cores of this process, and its damaged connection lists
/// from the files that they came from. The checkpoints of the log are made anew in any case.
///
/// It simulates up to each damaged window from the nearest sound state that is kept, or else from the run's start, and tells
/// `on_window` the end of each window on the way. The store accepts a window only if it has the committed digest.
pub async fn repair(
    store: &Store,
    verification: &Verification,
    on_window: impl FnMut(Step),
) -> Result<(), Error> {
    let Verification { history, damage, .. } = verification;
    let header = history.header();
    store.replace_log_checkpoints(history).await?;
    store.repair_secret(header.id).await?;
    let has = |content| damage.iter().any(|damage| damage.content == content);
    if has(PartContent::List) {
        for change in iter::once(None).chain(history.changes().iter().map(Some)) {
            let network = ModelSource::of_run(store, header, change)?.model.check_for_reading()?;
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
    if !has(PartContent::FirstState) {
        return rewrite(store, history, &ends, on_window).await;
    }
    // What comes after a sound kept state does not need the first.
    let is_damaged = |step| damage.iter().any(|it| it.end == step && it.content != PartContent::Spikes);
    if let Some(sound) = history.kept_states().steps().find(|&step| !is_damaged(step)) {
        rewrite(store, history, &ends.split_off(&(sound + 1)), on_window).await?;
    }
    let fix = "restore it from a backup, or run again into a new store, with --from";
    Err(Error::Refused(format!("the state that this run was started from is damaged; {fix}")))
}

/// Computes the windows with these `ends` again, and gives them new parts.
pub(super) async fn rewrite(
    store: &Store,
    history: &History,
    ends: &BTreeSet<Step>,
    on_window: impl FnMut(Step),
) -> Result<(), Error> {
    at_work(store, history.run(), compute_windows(store, history, ends, on_window)).await
}

async fn compute_windows(
    store: &Store,
    history: &History,
    ends: &BTreeSet<Step>,
    mut on_window: impl FnMut(Step),
) -> Result<(), Error> {
    let (mut latest, mut earlier) = (history.clone(), None::<Replay>);
    for (place, window) in history.commits().iter().enumerate().filter(|(_, it)| ends.contains(&it.end())) {
        // A damaged state is at the end of a damaged window, so the earlier replay has passed it.
        let start = store.nearest_state(history, window.start).await?;
        let mut replay = match earlier.take().filter(|replay| replay.step() >= start) {
            Some(replay) => replay,
            None => Replay::open(store, history, start).await?,
        };
        let first = history.commits().partition_point(|commit| commit.end() <= replay.step());
        for end in history.commits()[first..place].iter().map(Commit::end) {
            replay.skip_to(end).await?;
            on_window(end);
        }
        let mut failure = None;
        let pieces = replay.window_through(window.end()).await?;
        let pieces = pieces.map_while(|piece| piece.map_err(|error| failure = Some(error)).ok());
        let repaired = store.repair(&mut latest, window.end(), pieces).await;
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
