//! Giving a retired run all of its parts again, after an earlier release has trimmed it to its log.

use ranvier_model::Step;
use ranvier_request::other_numerics;
use ranvier_store::{Kept, ModelHistory, PartContent, RunId, Store, StoreError, Verification};

use super::repair::{Rewriting, repair};
use super::replay::confirm;
use crate::Error;
use crate::resources::DOES_NOT_FIT;

/// Computes what the retired `run` lacks, and tells `on_window` the step that has been reached, and the last.
///
/// A run of other numerics is first computed without writing, so it is left as it is if this release cannot reproduce it.
pub(super) async fn make_whole(
    store: &Store,
    run: RunId,
    mut on_window: impl FnMut(Step, Step),
) -> Result<(), Error> {
    store.mend_records().await?;
    let verification = store.verify().await?;
    let store = &store.tied_to(&verification.log).await?;
    let (is_sound, last) = (verification.damage.is_empty(), verification.log.committed());
    match fill_in(store, run, verification, |end| on_window(end, last)).await {
        // A mirror that deletes nothing still has the parts of a trimmed run.
        Err(Error::Refused(_) | Error::Store(StoreError::Refused(_))) if is_sound => {
            Ok(store.reopen(run).await.map(drop)?)
        }
        // The advice for a launch, such as to use more machines, does not apply.
        Err(Error::Refused(why)) if why.starts_with(DOES_NOT_FIT) => Err(Error::Refused(format!(
            "only the log of that run was kept, and {}. Give this command on a machine with that much memory, or give the \
             run's own command again, which `ranvier status --json` shows",
            why.split_once("; ").map_or(&*why, |(lack, _)| lack)
        ))),
        outcome => outcome,
    }
}

async fn fill_in(
    store: &Store,
    run: RunId,
    verification: Verification,
    mut on_window: impl FnMut(Step),
) -> Result<(), Error> {
    let history = &store.model_history(&verification.log).await?;
    // An earlier try may have reopened it already.
    if store.runs().await?.kept_of(run) != Some(Kept::Trimmed) && !store.reopen(run).await? {
        return match repair(store, &verification, on_window).await {
            // What only its own release can compute must not keep the rest from being read.
            Err(Error::Refused(_)) if other_numerics(history.header()).is_some() => Ok(()),
            repaired => repaired,
        };
    }
    let mut of_inputs = verification.clone();
    of_inputs.damage.retain(|it| !it.content.is_computed() || it.content == PartContent::FirstState);
    if !of_inputs.damage.is_empty() {
        repair(store, &of_inputs, drop).await?;
    }
    if other_numerics(history.header()).is_some() {
        match confirm(store, history, history.header().start()..history.committed(), &mut on_window).await {
            Err(Error::Refused(why)) if !why.starts_with(DOES_NOT_FIT) => {
                return Err(irreproducible(store, history, &why).await?);
            }
            confirmed => confirmed?,
        }
    }
    store.reopen(run).await?;
    store.replace_log_checkpoints(history).await?;
    store.repair_secret(run).await?;
    // No part of a trimmed run is relied on, since a paused launch may still delete it.
    let ends = verification.window_ends.iter().copied().collect();
    Rewriting { store, history, damage: &verification.damage, was_trimmed: true }
        .rewrite(&ends, on_window)
        .await?;
    Ok(store.collect(&store.existing_summary().await?).await.map(drop)?)
}

/// The refusal of a run that has not come out as its log says.
async fn irreproducible(store: &Store, history: &ModelHistory, why: &str) -> Result<Error, StoreError> {
    let run = history.run();
    let launches = store.provenance(run).await?.launches;
    let command = launches.first().map(|it| format!(", `{}` in {},", it.command, it.directory));
    Ok(Error::Refused(format!(
        "only the log of that run was kept, and it is left as it is: {why}. Give that release `ranvier restore {store} {run}`. \
         For this release's results, give the run's command{} with a new store",
        command.unwrap_or_default()
    )))
}
