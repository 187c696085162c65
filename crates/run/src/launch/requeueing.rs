//! Slurm starts a requeued job's script again with the same words. If `--overwrite` is among them, it has done its work.

use ranvier_epoch::Experiment;
use ranvier_model::Step;
use ranvier_store::{BatchJob, LaunchRecord, Store};

use crate::Error;
use crate::host::number_in;

/// The job that this process is a part of.
pub fn this_job() -> Option<BatchJob> {
    Some(BatchJob { id: number_in("SLURM_JOB_ID")?, restarts: number_in("SLURM_RESTART_COUNT").unwrap_or(0) })
}

/// Whether an earlier start of this job created the run in `store`, and it is just the beginning of a run of `experiment`
/// to the step `until`. A script may well put several runs into one store, each in the place of the last.
pub async fn has_begun_before(store: &Store, experiment: &Experiment, until: Step) -> Result<bool, Error> {
    if earlier_creation(store).await?.is_none() {
        return Ok(false);
    }
    let Some(log) = store.summary().await? else { return Ok(false) };
    match experiment.recognise(store, &log, until).await {
        Ok(_) => Ok(log.committed() <= until && log.change().is_none()),
        Err(ranvier_epoch::Error::Different(_)) => Ok(false),
        Err(error) => Err(error.into()),
    }
}

/// Whether an earlier start of this job created the run in `store` with this very `command`.
pub async fn has_begun_with(store: &Store, command: &str) -> Result<bool, Error> {
    Ok(earlier_creation(store).await?.is_some_and(|launch| launch.command == command))
}

/// The launch that created the run in `store`, if that was in an earlier start of this job.
async fn earlier_creation(store: &Store) -> Result<Option<LaunchRecord>, Error> {
    let Some(now) = this_job().filter(|job| job.restarts > 0) else { return Ok(None) };
    let Some(run) = store.run_id().await? else { return Ok(None) };
    let first = store.provenance(run).await?.launches.into_iter().next();
    Ok(first
        .filter(|launch| launch.job.is_some_and(|then| then.id == now.id && then.restarts < now.restarts)))
}
