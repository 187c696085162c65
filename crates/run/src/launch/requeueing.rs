//! Slurm starts a requeued job's script again with the same words. If `--overwrite` is among them, it has done its work.

use ranvier_epoch::Experiment;
use ranvier_model::Step;
use ranvier_store::{BatchJob, LatestModel, LaunchRecord, RunId, Store};

use super::visit::Visit;
use crate::host::number_in;
use crate::{Error, ModelSource};

/// The job that this process is a part of.
pub fn this_job() -> Option<BatchJob> {
    Some(BatchJob { id: number_in("SLURM_JOB_ID")?, restarts: number_in("SLURM_RESTART_COUNT").unwrap_or(0) })
}

/// Whether a launch that was told to overwrite goes on with the run in `store` instead, since that has come there after
/// an earlier start of its job, and is just the beginning of a run of `experiment` to the step `until`.
///
/// For a caller that `reads_to_duration` it may also have later stages, if those are known to follow this very launch. A
/// script may well put several runs with one first stage into one store, each in the place of the last.
pub async fn resumes(
    store: &Store,
    experiment: &Experiment,
    until: Step,
    reads_to_duration: bool,
) -> Result<bool, Error> {
    let Some(now) = requeued_job() else { return Ok(false) };
    let Some(run) = store.run_id().await? else { return Ok(false) };
    let earlier =
        Visit::last(now, store).filter(|it| it.restarts != now.restarts && !it.replaces.contains(&run));
    if earlier.is_none() && creation_by(now, &store.provenance(run).await?.launches).is_none() {
        return Ok(false);
    }
    let Some(log) = store.summary().await? else { return Ok(false) };
    let reached_ms = experiment.network.time_ms(log.committed());
    let has_own_stages =
        earlier.is_some_and(|it| it.number == 0 && it.state_read_ms.is_none_or(|ms| ms >= reached_ms));
    match experiment.recognise(store, &log, until).await {
        Ok(_) => {
            Ok(reads_to_duration && has_own_stages || log.committed() <= until && log.change().is_none())
        }
        Err(ranvier_epoch::Error::Different(_)) => Ok(false),
        Err(error) => Err(error.into()),
    }
}

/// Notes that this job has come to overwrite in a `place`, which is a store or the folder of a sweep, and is about to
/// remove these `runs`. It fails if others have made one of them, or taken it further, since an earlier start was there.
///
/// The new run's `model` is given if it was taken from there.
pub async fn note_overwriting(
    place: &Store,
    runs: &[(Store, RunId)],
    model: Option<&LatestModel>,
) -> Result<(), Error> {
    let Some(now) = this_job() else { return Ok(()) };
    let last = Visit::last(now, place);
    let number = last.as_ref().map_or(0, |it| it.next_number(now));
    let mut of_others = None;
    // Once this start has overwritten here, it is like any first start.
    for (store, run) in runs.iter().filter(|_| now.restarts > 0 && number == 0) {
        let launches = store.provenance(*run).await?.launches;
        if last.as_ref().is_some_and(|it| it.replaces.contains(run))
            || !has_work_of_others(now, store, &launches).await
        {
            continue;
        }
        if last.is_some() || creation_by(now, &launches).is_some() {
            return Err(Error::Refused(format!(
                "the run in {store} was made or taken further while this job waited to be started again, so it stays; \
                 use another store, or submit the job anew to replace it"
            )));
        }
        of_others = Some(store);
    }
    let replaces = runs.iter().map(|(_, run)| *run).collect();
    let mut models = last.map(|it| it.models).unwrap_or_default();
    models.extend(model.map(|model| (number, model.clone())));
    let noted =
        Visit { restarts: now.restarts, number, replaces, state_read_ms: None, models }.write(now, place);
    // An earlier start would have failed here too, so nothing shows whether there was one.
    match noted.err().zip(of_others) {
        Some((error, store)) => Err(Error::Refused(format!(
            "the run in {store} stays, since it may have been made while this job waited to be started again, and the \
             job can keep no notes: {error}; set XDG_STATE_HOME to a folder that all nodes can write, and submit it anew"
        ))),
        None => Ok(()),
    }
}

/// The same for one `store`, whose run this job `replaces` or else resumes.
pub async fn note_overwriting_of(
    store: &Store,
    replaces: bool,
    model: Option<&LatestModel>,
) -> Result<(), Error> {
    let run = if replaces && this_job().is_some() { store.run_id().await? } else { None };
    note_overwriting(store, run.map(|run| (store.clone(), run)).as_slice(), model).await
}

/// Notes that this job's script uses the state that `store` has at `time_ms`. Once the run has gone further, a next start
/// has to begin it afresh to get that state again.
pub fn note_state_read(store: &Store, time_ms: f64) {
    if let Some(now) = this_job()
        && let Some(last) =
            Visit::last(now, store).filter(|it| it.state_read_ms.is_none_or(|ms| time_ms < ms))
    {
        // Without the note, that start is refused the state.
        _ = Visit { state_read_ms: Some(time_ms), ..last }.write(now, store);
    }
}

/// The model that this same launch took from `store` in an earlier start of its job. What is there now is its own result,
/// or that of a later command, and must not be scaled or changed once more.
pub fn model_taken_before(store: &Store) -> Result<Option<ModelSource>, Error> {
    let Some(now) = requeued_job() else { return Ok(None) };
    let model = Visit::last(now, store).and_then(|mut last| last.models.remove(&last.next_number(now)));
    model.map(|model| ModelSource::of_latest(store, model)).transpose()
}

/// Whether an earlier start of this job created the run in `store` with this very `command`, which this start is giving for
/// the first time. That is all there is to go by if the job's notes are lost.
pub async fn has_begun_with(store: &Store, command: &str) -> Result<bool, Error> {
    let is_first = |&job: &BatchJob| Visit::last(job, store).is_none_or(|it| it.next_number(job) == 0);
    let Some(now) = requeued_job().filter(is_first) else { return Ok(false) };
    let Some(run) = store.run_id().await? else { return Ok(false) };
    Ok(creation_by(now, &store.provenance(run).await?.launches).is_some_and(|it| it.command == command))
}

fn requeued_job() -> Option<BatchJob> {
    this_job().filter(|job| job.restarts > 0)
}

/// The first of a run's `launches`, if that was in an earlier start of this `job`.
fn creation_by(job: BatchJob, launches: &[LaunchRecord]) -> Option<&LaunchRecord> {
    launches.first().filter(|it| it.job.is_some_and(|then| then.id == job.id && then.restarts < job.restarts))
}

/// A launch is recorded only as its first epoch begins, so a job may have been cut off before that.
async fn has_work_of_others(job: BatchJob, store: &Store, launches: &[LaunchRecord]) -> bool {
    match launches {
        [] => !store.summary().await.is_ok_and(|log| log.is_none_or(|log| log.last_commit().is_none())),
        _ => launches.iter().any(|launch| launch.job.is_none_or(|it| it.id != job.id)),
    }
}
