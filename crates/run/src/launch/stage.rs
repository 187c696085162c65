//! Which time of a run a requeued script means when it forks from that run, or takes its model.
//!
//! An earlier start may have taken the run further than this one has asked for yet. A launch that overwrites would then put a
//! run of that later state in the place of the right one.

use ranvier_epoch::Outcome;
use ranvier_model::Step;
use ranvier_store::{LogSummary, RunId, Store, StoreError};
use serde::{Deserialize, Serialize};

use super::job::requeued_job;
use super::job_note::JobNote;
use super::requeueing::creation_by;
use crate::{Error, host, is_same_place};

/// The last launch into a store that a requeued job has seen to its end.
#[derive(Serialize, Deserialize)]
struct Stage {
    restarts: u32,
    run: RunId,
    /// The end that it asked for.
    until: Step,
    /// The end that the run had then. Once that is another, a later launch has been there.
    committed: Step,
}

impl JobNote for Stage {
    const SUFFIX: &str = "-stage.json";

    fn restarts(&self) -> u32 {
        self.restarts
    }

    /// Another launch reads it, which may spell the store in another way.
    fn place(store: &Store) -> String {
        format!("{:?}", host::real_place(&store.to_string()))
    }
}

/// Notes that a launch to the step `until` has finished with this `outcome`, if this job is requeued and has computed some
/// of that run, which is older than this start.
pub async fn note_stage(store: &Store, outcome: &Outcome, until: Step) -> Result<(), Error> {
    let Some(now) = requeued_job() else { return Ok(()) };
    let (run, committed) = (outcome.log.run(), outcome.log.committed());
    let jobs = Vec::from_iter(store.provenance(run).await?.launches.into_iter().map(|launch| launch.job));
    if jobs.first() != Some(&Some(now)) && jobs.iter().flatten().any(|job| job.id == now.id) {
        Stage { restarts: now.restarts, run, until, committed }.write(now, store)?;
    }
    Ok(())
}

/// The end of the run in `store`, if this start of a requeued job has asked for just that.
pub async fn time_meant(store: &Store) -> Result<Option<f64>, Error> {
    let reached = step_meant(store).await?.filter(|(log, step)| log.committed() == *step);
    Ok(reached.map(|(log, step)| log.header().time_grid().ms(step)))
}

/// What a launch takes from another run.
#[derive(Clone, Copy)]
pub enum Taken {
    /// Its latest model.
    Model,
    /// The state at its end.
    State,
}

/// The end that this start of a requeued job has asked of the run in `origin`, if what is `taken` from it was another then.
/// A run that was merely extended still has the same model.
pub(super) async fn outgrown_stage(origin: &Store, taken: Taken) -> Result<Option<Step>, Error> {
    let outgrown = step_meant(origin).await?.filter(|(log, step)| match taken {
        Taken::Model => log.change().is_some_and(|change| change.step >= *step),
        Taken::State => log.committed() > *step,
    });
    Ok(outgrown.map(|(_, step)| step))
}

/// Fails if the run in `store`, which is about to be replaced by one made from the run in `origin`, is of an earlier start of
/// this job, and this start has asked for a stage that the `origin` has outgrown. The script may mean either time.
pub async fn refuse_if_time_is_in_doubt(origin: &Store, taken: Taken, store: &Store) -> Result<(), Error> {
    let Some(now) = requeued_job().filter(|_| !is_same_place(origin, store)) else { return Ok(()) };
    if outgrown_stage(origin, taken).await?.is_some()
        && let Some(run) = store.run_id().await?
        && creation_by(now, &store.provenance(run).await?.launches).is_some()
    {
        return Err(Error::Refused(format!(
            "the run in {store} stays, since this job made it before it was requeued, and has since taken {origin} \
             further; submit the remaining steps as a new job"
        )));
    }
    Ok(())
}

async fn step_meant(store: &Store) -> Result<Option<(LogSummary, Step)>, StoreError> {
    let stage =
        requeued_job().and_then(|now| Stage::last(now, store).filter(|it| it.restarts == now.restarts));
    let Some(stage) = stage else { return Ok(None) };
    let log =
        readable_log(store).await?.filter(|log| (log.run(), log.committed()) == (stage.run, stage.committed));
    Ok(log.map(|log| (log, stage.until)))
}

/// A damaged log is for the launch itself to report.
pub(super) async fn readable_log(store: &Store) -> Result<Option<LogSummary>, StoreError> {
    match store.summary().await {
        Err(error) if error.is_transient() => Err(error),
        log => Ok(log.ok().flatten()),
    }
}
