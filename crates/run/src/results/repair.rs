//! Repairing a store. Results are a function of what its log says, so lost parts can be computed again.

use std::iter;

use ranvier_model::Step;
use ranvier_store::{Commit, LOG_CHECKPOINT_INTERVAL, PartContent, Store, Verification};

use super::replay::Replay;
use crate::Error;
use ranvier_request::ModelSource;

/// Replaces the damaged windows of `verification`, on all cores of this process, and its damaged connection lists
/// from the files that they came from. The checkpoints of the log are made anew in any case.
///
/// Old states are not kept, so it simulates from the run's start to the last damaged window, and tells
/// `on_window` the end of each on the way. The store accepts a window only if it has the committed digest.
pub async fn repair(
    store: &Store,
    verification: &Verification,
    mut on_window: impl FnMut(Step),
) -> Result<(), Error> {
    let Verification { history, damage, .. } = verification;
    let header = history.header();
    store.replace_log_checkpoints(history).await?;
    let has = |content| damage.iter().any(|damage| damage.content == content);
    if has(PartContent::List) {
        for change in iter::once(None).chain(history.changes().iter().map(Some)) {
            let (network, _downloads) = ModelSource::of_run(store, header, change)?.network().await?;
            store.repair_lists(header.id, &network).await?;
        }
    }
    if let Some(lost) = damage.iter().find(|damage| damage.content == PartContent::Inputs) {
        return Err(Error::Refused(format!(
            "{lost}, and what a script gave a run cannot be computed again; restore that file from a backup, or run the script into a new store"
        )));
    }
    let damage: Vec<_> = damage.iter().filter(|damage| damage.content.is_computed()).collect();
    let Some(last_damaged) = damage.iter().map(|damage| damage.end).max() else { return Ok(()) };
    if has(PartContent::FirstState) {
        let fix = "run again into a new store, with --from";
        return Err(Error::Refused(format!("the state that this run was started from is damaged; {fix}")));
    }
    let (mut latest, mut replay) = (history.clone(), Replay::open(store, history).await?);
    for end in history.commits().iter().map(Commit::end).take_while(|&end| end <= last_damaged) {
        if damage.iter().any(|damage| damage.end == end) {
            let mut failure = None;
            let pieces = replay.window_through(end).await?;
            let pieces = pieces.map_while(|piece| piece.map_err(|error| failure = Some(error)).ok());
            let repaired = store.repair(&mut latest, end, pieces).await;
            failure.map_or(Ok(()), Err)?;
            repaired?;
        } else {
            replay.skip_to(end).await?;
        }
        on_window(end);
    }
    if latest.records() >= LOG_CHECKPOINT_INTERVAL {
        store.checkpoint_log(&latest).await?;
    }
    Ok(())
}
