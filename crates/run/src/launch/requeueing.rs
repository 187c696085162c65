//! Slurm starts a requeued job's script again with the same words. If `--overwrite` is among them, it has done its work.

use ranvier_epoch::{Epoch, Experiment};
use ranvier_model::Step;
use ranvier_store::{BatchJob, LatestModel, LaunchRecord, LogSummary, Provenance, RunId, Store};

use super::job::{requeued_job, this_job};
use super::job_note::JobNote;
use super::visit::Visit;
use crate::{Error, ModelSource};

/// Whether a launch that was told to overwrite goes on with the run in `store` instead, since that has come there after
/// an earlier start of its job, and is just the beginning of a run of `experiment` to the step `until`.
/// A script may well put several runs into one store, each in the place of the last.
///
/// Later stages are not kept, since whatever uses the store next would take them for the first.
pub async fn resumes(store: &Store, experiment: &Experiment, until: Step) -> Result<bool, Error> {
    let Some(now) = requeued_job() else { return Ok(false) };
    let Some(run) = store.run_id().await? else { return Ok(false) };
    let earlier = Visit::last(now, store)
        .filter(|it| it.restarts != now.restarts && it.replaces.iter().all(|old| old.0 != run));
    if earlier.is_none() && creation_by(now, &store.provenance(run).await?.launches).is_none() {
        return Ok(false);
    }
    let Some(log) = store.summary().await? else { return Ok(false) };
    let is_later_step =
        !is_first_visit(now, Visit::last(now, store).as_ref()) || has_ended(&log) && log.committed() < until;
    if is_later_step && has_parent_gone_on(experiment, &log).await? {
        return Ok(false);
    }
    match experiment.recognise(store, &log, until).await {
        Ok(_) => Ok(log.committed() <= until && log.change().is_none()),
        Err(ranvier_epoch::Error::Different(_)) => Ok(false),
        Err(error) => Err(error.into()),
    }
}

/// Whether the run in `store` is still the one that this job was last about to replace there, and so not what it has made.
pub(super) async fn was_about_to_replace(now: BatchJob, store: &Store) -> Result<bool, Error> {
    let run = store.run_id().await?;
    Ok(Visit::last(now, store).is_some_and(|it| it.replaces.iter().any(|old| Some(old.0) == run)))
}

/// Whether the run has come to the end that was asked of it.
fn has_ended(log: &LogSummary) -> bool {
    let epoch = log.epoch().and_then(|epoch| Epoch::of(epoch).ok());
    epoch.is_some_and(|epoch| epoch.run_until() <= log.committed())
}

/// Whether a new fork would begin from a later state than the one with this `log` did.
async fn has_parent_gone_on(experiment: &Experiment, log: &LogSummary) -> Result<bool, Error> {
    let Some(parent) = experiment.parent.as_ref().filter(|it| it.pin.step.is_none()) else {
        return Ok(false);
    };
    Ok(parent.remaining_log().await?.is_some_and(|its_log| its_log.committed() > log.header().start()))
}

/// Notes that this job has come to overwrite in a `place`, which is a store or the folder of a sweep, and is about to
/// remove these `runs`, which have come to these steps. It fails if others have made one of them, or taken it further,
/// since an earlier start was there.
///
/// The new run's `model` is given if it was taken from there, with the wording of its launch.
pub async fn note_overwriting(
    place: &Store,
    runs: &[(Store, RunId, Option<Step>)],
    model: Option<(String, LatestModel)>,
) -> Result<(), Error> {
    let Some(now) = this_job() else { return Ok(()) };
    let last = Visit::last(now, place);
    let is_first = is_first_visit(now, last.as_ref());
    let mut of_others = None;
    // Once this start has overwritten here, it is like any first start.
    for (store, run, step) in runs.iter().filter(|_| now.restarts > 0 && is_first) {
        if last.as_ref().is_some_and(|it| it.replaces.iter().any(|(old, then)| old == run && step <= then)) {
            continue;
        }
        let Provenance { launches, lacks_a_launch, .. } = confirmed_provenance(store, *run).await?;
        if lacks_a_launch && (last.is_some() || creation_by(now, &launches).is_some()) {
            return Err(Error::Refused(format!(
                "the run in {store} stays, since the record of one of its launches cannot be read, and it may have been \
                 taken further while this job waited to be started again; submit the job anew to replace it"
            )));
        }
        if !lacks_a_launch && !has_work_of_others(now, store, &launches).await {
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
    let replaces = runs.iter().map(|&(_, run, step)| (run, step)).collect();
    // Whatever this start goes on to take comes from its first run here, so earlier models are of no more use.
    let began_with_own_model =
        last.as_ref().is_none_or(|it| it.began_with_own_model) && (model.is_some() || !is_first);
    let earlier = last.filter(|_| !is_first);
    // Nor are they after a model from a file, unless the script may begin again with one of them.
    let mut models =
        earlier.filter(|_| model.is_some() || began_with_own_model).map(|it| it.models).unwrap_or_default();
    models.extend(model);
    let noted = Visit { restarts: now.restarts, replaces, models, began_with_own_model }.write(now, place);
    // An earlier start would have failed here too, so nothing shows whether there was one.
    match noted.err().zip(of_others) {
        Some((error, store)) => Err(Error::Refused(format!(
            "the run in {store} stays, since it may have been made while this job waited to be started again, and the \
             job can keep no notes: {error}; set XDG_STATE_HOME to a folder that all nodes can write, and submit it anew"
        ))),
        None => Ok(()),
    }
}

/// A name that is damaged in a listing hides its record without a trace, so the fuller of two readings counts.
async fn confirmed_provenance(store: &Store, run: RunId) -> Result<Provenance, Error> {
    let readings = [store.provenance(run).await?, store.provenance(run).await?];
    let fuller = readings.into_iter().max_by_key(|it| (it.launches.len(), it.lacks_a_launch));
    Ok(fuller.unwrap_or_default())
}

/// The same for one `store`, whose run this job `replaces` or else resumes.
pub async fn note_overwriting_of(
    store: &Store,
    replaces: bool,
    model: Option<(String, LatestModel)>,
) -> Result<(), Error> {
    let mut runs = Vec::new();
    if replaces
        && this_job().is_some()
        && let Some(run) = store.run_id().await?
    {
        let step = match store.summary().await {
            Err(error) if error.is_transient() => return Err(error.into()),
            log => log.ok().flatten().map(|log| log.committed()),
        };
        runs.push((store.clone(), run, step));
    }
    note_overwriting(store, &runs, model).await
}

/// The models that a launch with this `wording` may mean by the `store` that it overwrites, if an earlier start of its job
/// took any from there. What is there now may be its own result, which must not be scaled or changed once more.
///
/// A script may skip the steps that it has done, so a launch is known by its wording and not by its place in the script.
pub async fn models_meant(store: &Store, wording: &str) -> Result<Vec<ModelSource>, Error> {
    let Some(now) = requeued_job() else { return Ok(Vec::new()) };
    let Some(last) = Visit::last(now, store).filter(|it| it.restarts != now.restarts) else {
        return Ok(Vec::new());
    };
    if let Some(run) = store.run_id().await?
        && store.provenance(run).await?.launches.first().is_some_and(|it| it.job == Some(now))
    {
        return Ok(Vec::new());
    }
    if last.models.is_empty() {
        return refuse_if_cut_off(now, &last, store).await.map(|()| Vec::new());
    }
    let is_known = last.models.iter().any(|(then, _)| then == wording);
    let taken = last.models.into_iter().filter(|(then, _)| !is_known || then == wording);
    let mut models: Vec<_> = taken.map(|(_, model)| model).collect();
    // It is either the next step of the script, or an earlier one with other values.
    if !is_known {
        models.insert(0, store.model_for_new_runs().await?);
    }
    models.into_iter().map(|model| ModelSource::of_latest(store, model)).collect()
}

/// Puts a model back into a `store` that has no run, if an earlier start of this job took it from there in a launch with this
/// `wording`. A later step may have been cut off once it had emptied the store. Tells whether there was one.
pub async fn put_model_back(store: &Store, wording: &str) -> Result<bool, Error> {
    let last =
        requeued_job().and_then(|now| Visit::last(now, store).filter(|it| it.restarts != now.restarts));
    let taken = last.and_then(|it| it.models.into_iter().find(|(then, _)| then == wording));
    let Some((_, model)) = taken else { return Ok(false) };
    store.keep_only_model(&model).await?;
    Ok(true)
}

/// For a `job` whose `last` visit put a model from elsewhere into the `store`. If that step did not come to its end, a script
/// that now takes the store's model has gone back to an earlier step, and means a model that is gone.
async fn refuse_if_cut_off(job: BatchJob, last: &Visit, store: &Store) -> Result<(), Error> {
    let Some(log) = store.summary().await? else { return Ok(()) };
    let launches = store.provenance(log.run()).await?.launches;
    let has_yet_to_remove = last.replaces.iter().any(|old| old.0 == log.run());
    if has_yet_to_remove || !has_ended(&log) && !has_work_of_others(job, store, &launches).await {
        return Err(Error::Refused(format!(
            "this job was requeued in a later step in {store}, and the model that this launch means is no longer \
             there; give each step a store of its own, or submit the remaining steps as a new job"
        )));
    }
    Ok(())
}

/// Whether an earlier start of this job created the run in `store` with this very `command`, which this start is giving for
/// the first time. That is all there is to go by if the job's notes are lost.
pub async fn has_begun_with(store: &Store, command: &str) -> Result<bool, Error> {
    let is_first = |&job: &BatchJob| is_first_visit(job, Visit::last(job, store).as_ref());
    let Some(now) = requeued_job().filter(is_first) else { return Ok(false) };
    let Some(run) = store.run_id().await? else { return Ok(false) };
    Ok(creation_by(now, &store.provenance(run).await?.launches).is_some_and(|it| it.command == command))
}

/// Whether this start of the `job` has yet to overwrite in the place of its `last` visit.
fn is_first_visit(job: BatchJob, last: Option<&Visit>) -> bool {
    last.is_none_or(|it| it.restarts != job.restarts)
}

/// The first of a run's `launches`, if that was in an earlier start of this `job`.
pub(super) fn creation_by(job: BatchJob, launches: &[LaunchRecord]) -> Option<&LaunchRecord> {
    launches.first().filter(|it| it.job.is_some_and(|then| then.id == job.id && then.restarts < job.restarts))
}

/// A launch is recorded only as its first epoch begins, so a job may have been cut off before that.
async fn has_work_of_others(job: BatchJob, store: &Store, launches: &[LaunchRecord]) -> bool {
    match launches {
        [] => !store.summary().await.is_ok_and(|log| log.is_none_or(|log| log.last_commit().is_none())),
        _ => launches.iter().any(|launch| launch.job.is_none_or(|it| it.id != job.id)),
    }
}
