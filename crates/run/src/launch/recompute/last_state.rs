//! Computing the state of the last commit again, for a launch that finds it missing. A backup of a live run lacks it if the run
//! has committed during the copy.

use ranvier_epoch::Event;
use ranvier_store::{Store, StoreError};

use super::{LOOK_EVERY, aside};
use crate::results::at_work;
use crate::{Error, repair};

/// Passes on the `error` of a machine that has taken part, unless the last state is missing. Not every machine looks for that as it
/// opens the store, and the log may move on from its copies after the look.
pub(super) async fn after_opening(
    store: &Store,
    error: ranvier_epoch::Error,
) -> Result<ranvier_epoch::Error, Error> {
    match &error {
        ranvier_epoch::Error::Store(StoreError::LacksState(_)) => Ok(error),
        ranvier_epoch::Error::Store(StoreError::DamagedPart { .. })
            if let Ok(log) = store.existing_summary().await
                && let Ok(Some(key)) = store.missing_state(&log).await =>
        {
            Ok(StoreError::LacksState(key).into())
        }
        _ => Err(error.into()),
    }
}

/// Repairs the current run, which lacks its last state, or a record that has a copy. Tells whether that has
/// made its log longer. Another launch may be quicker.
///
/// The commits that have deleted that state may be lost, and not just left out of a copy. If a script has given inputs for them,
/// only the script goes on by itself, since it gives them again. Any other launch ends with its `refusal`.
pub(crate) async fn compute_last_state(
    store: &Store,
    refusal: Option<StoreError>,
    mut on_event: impl FnMut(Event),
) -> Result<bool, Error> {
    let patient = store.with_patience(|_| ());
    let log = patient.existing_summary().await?;
    if let Some(refusal) = refusal
        && patient.may_have_lost_inputs(&log).await?
    {
        return Err(refusal.into());
    }
    let (run, records) = (log.run(), log.records());
    let patient = patient.of_run(run);
    patient.mend_records().await?;
    let log = patient.existing_summary().await?;
    match patient.check_log_is_complete(&log).await {
        Ok(()) | Err(StoreError::LacksState(_)) => {}
        Err(error) => return Err(error.into()),
    }
    let (lacks_state, is_longer) = (patient.missing_state(&log).await?.is_some(), log.records() > records);
    if !lacks_state && !is_longer {
        return Ok(false);
    }
    let lack = if lacks_state { "its state at" } else { "some output before" };
    on_event(Event::Warning(format!(
        "{store} lacks {lack} {} ms, as a copy of a live run does, so this machine first computes that again",
        log.header().time_grid().ms(log.committed())
    )));
    let store = patient.tied_to(&log).await?;
    aside(async move || {
        let own = async { repair(&store, &store.verify().await?, drop).await };
        let of_another = async {
            while store.missing_state(&store.existing_summary().await?).await?.is_some() {
                tokio::time::sleep(LOOK_EVERY).await;
            }
            Ok(())
        };
        let work = async {
            tokio::select! {
                repaired = own => repaired,
                repaired = of_another, if lacks_state => repaired,
            }
        };
        // This takes down the mark of a repair that is dropped.
        at_work(&store, run, work).await
    })
    .await?;
    Ok(is_longer)
}
