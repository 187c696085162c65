//! What the overwriting launches of a job have taken from other runs.
//!
//! A fork begins at its parent's present end, and a store gives its latest model. So the same words give another run after
//! a requeue if a later step has gone on with that store, and what the first made may be beyond making again.

use std::collections::{BTreeMap, BTreeSet};

use ranvier_epoch::Parent;
use ranvier_model::Step;
use ranvier_store::{BatchJob, Store};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::job::this_job;
use super::job_note::JobNote;
use super::requeueing::was_about_to_replace;
use super::stage::{Taken, outgrown_stage, readable_log, time_meant};
use crate::{Error, ModelSource, host, is_same_place};

/// A run from which a launch takes its model or its first state.
pub struct Origin {
    store: Store,
    taken: Taken,
    /// It is the same for a run that has been made again.
    fingerprint: String,
}

impl Origin {
    /// `None` if the model is that of a file.
    pub fn of_model(source: &ModelSource) -> Option<Self> {
        let (store, seeds) = source.run_store().zip(source.seeds)?;
        let fingerprint = digest(json!([source.model, seeds.seed, seeds.trial]));
        Some(Self { store, taken: Taken::Model, fingerprint })
    }

    /// `None` if the parent has been deleted.
    pub async fn of_parent(parent: &Parent) -> Result<Option<Self>, Error> {
        let Some(log) = parent.remaining_log().await? else { return Ok(None) };
        let step = parent.pin.step.unwrap_or(Step::MAX).min(log.committed());
        let fingerprint = format!("{} {step}", parent.store.fingerprint(&log, step).await?);
        Ok(Some(Self { store: parent.store.clone(), taken: Taken::State, fingerprint }))
    }

    fn kind(&self) -> &'static str {
        match self.taken {
            Taken::Model => "model",
            Taken::State => "state",
        }
    }

    /// Whether this `start` of a job has itself asked for the run as it is now.
    async fn is_meant_by(&self, start: BatchJob) -> Result<bool, Error> {
        let Some(run) = self.store.run_id().await? else { return Ok(false) };
        let launches = self.store.provenance(run).await?.launches;
        Ok(launches.iter().any(|it| it.job == Some(start)) || time_meant(&self.store).await?.is_some())
    }
}

/// What a job has taken for the runs in one place.
#[derive(Default, Serialize, Deserialize)]
struct Takings {
    restarts: u32,
    /// By the digest of a launch's wording and of the origin's place and kind.
    by_launch: BTreeMap<String, Taking>,
}

#[derive(Serialize, Deserialize)]
struct Taking {
    /// How often the job had been requeued when it last gave that launch.
    restarts: u32,
    fingerprint: String,
    /// Each end that the origin had when that launch began a run. A loop gives it many times.
    #[serde(default)]
    stages: BTreeSet<Step>,
}

impl JobNote for Takings {
    const SUFFIX: &str = "-origins.json";

    fn restarts(&self) -> u32 {
        self.restarts
    }
}

/// What an overwriting launch is about to do in its place.
#[derive(Clone, Copy)]
pub enum Intent<'a> {
    /// It goes on with a run that has taken what it needs before.
    Resume,
    /// It deletes nothing.
    Create,
    /// It deletes the run in this store, and perhaps others.
    Replace(&'a Store),
}

/// Notes what a launch with this `wording` takes from its `origins` for a `place`, which is a store or the folder of a sweep.
///
/// It fails if the launch would replace a run, and took something else before the job was requeued. A script that begins
/// again at its top means what it took then, and a loop that skips its finished rounds means what is there now.
///
/// It also fails, even in an empty place, if the script is back at a stage that this launch took before, and which is gone.
pub async fn note_origins(
    place: &Store,
    wording: &str,
    mut origins: Vec<Origin>,
    intent: Intent<'_>,
) -> Result<(), Error> {
    origins.retain(|it| !is_same_place(&it.store, place));
    let Some(now) = this_job().filter(|_| !origins.is_empty()) else { return Ok(()) };
    let mut by_launch = Takings::last(now, place).unwrap_or_default().by_launch;
    for origin in origins {
        let its_place = format!("{:?}", host::real_place(&origin.store.to_string()));
        let key = digest(json!([wording, its_place, origin.kind()]));
        let then = by_launch.remove(&key);
        let mut stages = then.as_ref().map(|it| it.stages.clone()).unwrap_or_default();
        let fingerprint = match (then, intent) {
            (Some(then), Intent::Resume) => then.fingerprint,
            (Some(then), Intent::Replace(store))
                if then.restarts < now.restarts
                    && then.fingerprint != origin.fingerprint
                    && !origin.is_meant_by(now).await?
                    && !was_about_to_replace(now, store).await? =>
            {
                return Err(Error::Refused(format!(
                    "the run in {store} stays, since {} no longer has the {} that this step took from it before its job \
                     was requeued; submit the remaining steps as a new job",
                    origin.store,
                    origin.kind()
                )));
            }
            _ => origin.fingerprint.clone(),
        };
        if !matches!(intent, Intent::Resume) {
            if outgrown_stage(&origin.store, origin.taken).await?.is_some_and(|it| stages.contains(&it)) {
                return Err(Error::Refused(format!(
                    "{} no longer has the {} that this step took from it before its job was requeued, so {place} would \
                     get a later one; submit the remaining steps as a new job",
                    origin.store,
                    origin.kind()
                )));
            }
            stages.extend(readable_log(&origin.store).await?.map(|log| log.committed()));
        }
        by_launch.insert(key, Taking { restarts: now.restarts, fingerprint, stages });
    }
    // A job that can keep no notes still runs, as far as `note_overwriting` lets it.
    _ = Takings { restarts: now.restarts, by_launch }.write(now, place);
    Ok(())
}

fn digest(value: Value) -> String {
    blake3::hash(value.to_string().as_bytes()).to_hex()[..32].to_owned()
}
