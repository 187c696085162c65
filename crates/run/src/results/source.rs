//! Where a command finds its model and the model's connection lists: in files, or in the store of a run.

use std::path::Path;

use ranvier_engine::{NUMERICS_VERSION, SAME_WIRING, has_long_tail};
use ranvier_model::{Digest, ErrorKind, Model, Network, Seeds, Step};
use ranvier_store::{Downloads, ExpectedRun, LatestModel, ModelChange, RunHeader, RunId, Store};
use serde::Deserialize;
use serde_json::Value;

use crate::{Error, is_same_place};

/// A model, and what else its origin tells.
pub struct ModelSource {
    /// The model. Its connection lists have the paths of their original files, which may be gone.
    pub model: Model,
    /// The seed and the trial of the run, if the model is that of a store.
    pub seeds: Option<Seeds>,
    /// If that run had other numerics than this release, a sentence that says so.
    pub other_numerics: Option<String>,
    /// The same, if those also drew other synapses.
    pub other_wiring: Option<String>,
    /// If that run's model was changed on the way, the time from which this one holds.
    pub changed_at_ms: Option<f64>,
    /// The store to take the lists from, unless all were read from their own files.
    pub lists_in: Option<Store>,
    /// The run that was in that store and the fingerprint of its changes, if this is its latest model.
    run: Option<(RunId, Digest)>,
    /// That latest model as it was read, before any overrides.
    latest: Option<LatestModel>,
}

/// A message for the user if the run has another numerics version, so that this release may give other spikes for
/// its model and seed.
pub fn other_numerics(RunHeader { numerics, version, .. }: &RunHeader) -> Option<String> {
    let effect = match SAME_WIRING.contains(numerics) {
        true => "draws the same network, but gives other spikes for the models that the changelog names",
        false => "draws another network from the same seed",
    };
    (*numerics != NUMERICS_VERSION).then(|| {
        format!(
            "the run was made by Ranvier {version} with numerics version {numerics}, and this release, with version \
             {NUMERICS_VERSION}, {effect}"
        )
    })
}

/// The same, but only if this release cannot tell which synapses the run had with this `model`.
pub fn other_wiring(header: &RunHeader, model: &Value) -> Option<String> {
    let message = other_numerics(header)?;
    if !SAME_WIRING.contains(&header.numerics) {
        return Some(message);
    }
    let network = Model::deserialize(model).ok()?.check_for_reading().ok()?;
    let has_other_weights =
        header.numerics == 5 && network.projections.iter().any(|it| has_long_tail(&it.weight));
    has_other_weights.then(|| {
        format!(
            "the run was made by Ranvier {}, whose wide lognormal weights ended sooner than those of this release",
            header.version
        )
    })
}

impl ModelSource {
    /// Reads a model file, or the latest model of the run in a store.
    ///
    /// If the file names a list that is gone, the first of `stores` that was made with that list stands in.
    pub async fn open(location: &Path, stores: &[&str]) -> Result<Self, Error> {
        if let Some(store) = location.to_str().filter(|text| text.contains("://") || location.is_dir()) {
            return Self::of_store(store).await;
        }
        let error = match Model::load(location) {
            Ok(model) => return Ok(Self::of_file(model, None)),
            Err(error) => error,
        };
        if error.kind == ErrorKind::File && location.is_file() {
            for store in stores {
                // Whatever is wrong with a store, the first thing to report is the list that cannot be read.
                if let Ok(earlier) = Self::of_store(store).await
                    && let Ok(model) = Model::load_again(location, &earlier.model)
                {
                    return Ok(Self::of_file(model, earlier.lists_in));
                }
            }
        }
        Err(error.into())
    }

    /// A model that is not that of a run.
    pub fn of_file(model: Model, lists_in: Option<Store>) -> Self {
        Self {
            model,
            seeds: None,
            other_numerics: None,
            other_wiring: None,
            changed_at_ms: None,
            lists_in,
            run: None,
            latest: None,
        }
    }

    /// As [`ModelSource::open`], for a launch that resumes the run in `out`. If `location` is that very store, the
    /// model keeps the variables that were set between its stages, and lacks the changes from `duration_ms` on.
    pub async fn open_to_resume(
        location: &Path,
        out: &str,
        stores: &[&str],
        duration_ms: f64,
    ) -> Result<Self, Error> {
        let (source, store) = (Self::open(location, stores).await?, Store::open(out)?);
        if !source.is_run_in(&store) {
            return Ok(source);
        }
        let mut latest = store.latest_model().await?;
        let grid = latest.header.time_grid();
        // A script of several stages is given again from its first.
        if latest.run().is_some() && latest.change.as_ref().is_some_and(|it| grid.ms(it.step) >= duration_ms)
        {
            let before = grid.last_step_by(duration_ms);
            let last_step = before + Step::from(grid.ms(before) < duration_ms);
            latest.change = store.change_in_force(&store.existing_summary().await?, last_step).await?;
        }
        Self::of_latest(&store, latest)
    }

    async fn of_store(location: &str) -> Result<Self, Error> {
        let store = Store::open(location)?;
        Self::of_latest(&store, store.model_for_new_runs().await?)
    }

    pub(crate) fn of_latest(store: &Store, latest: LatestModel) -> Result<Self, Error> {
        let run = latest.run().map(|run| (run, ModelChange::fingerprint_of(latest.change.as_ref())));
        let source = Self::of_run(store, &latest.header, latest.change.as_ref())?;
        Ok(Self { run, latest: Some(latest), ..source })
    }

    /// The model as it was read, if it is the latest of the run in `store`.
    pub(crate) fn as_read_from(&self, store: &Store) -> Option<LatestModel> {
        self.latest.as_ref().filter(|_| self.is_run_in(store)).cloned()
    }

    /// The model of a `change`, or else the first one of the run.
    pub fn of_run(store: &Store, header: &RunHeader, change: Option<&ModelChange>) -> Result<Self, Error> {
        let tree = change.map_or(&header.model, |change| &change.model);
        let model = Model::deserialize(tree).map_err(std::io::Error::from)?;
        Ok(Self {
            model,
            seeds: Some(header.seeds()),
            other_numerics: other_numerics(header),
            other_wiring: other_wiring(header, tree),
            changed_at_ms: change.map(|change| header.time_grid().ms(change.step)),
            lists_in: Some(store.clone()),
            run: None,
            latest: None,
        })
    }

    /// The model with which this run in `store` began, whatever later stages have changed.
    pub async fn before_changes(self, store: &Store) -> Result<Self, Error> {
        Ok(Self { run: self.run, ..Self::of_run(store, &store.latest_model().await?.header, None)? })
    }

    /// Whether this is the model of the run in `store`, which was named in the place of a file.
    pub fn is_run_in(&self, store: &Store) -> bool {
        self.seeds.is_some() && self.relies_on(store)
    }

    /// The store of the run whose model this is.
    pub fn run_store(&self) -> Option<Store> {
        self.lists_in.clone().filter(|_| self.seeds.is_some())
    }

    /// Opens a store to go on from its run, which must be `expected` if that is given. Otherwise, if the model was taken
    /// from there, it must be the run that was there then.
    pub fn open_to_continue(&self, location: &str, expected: Option<ExpectedRun>) -> Result<Store, Error> {
        let store = Store::open(location)?;
        let own = self.run.filter(|_| self.is_run_in(&store)).map(|(run, _)| run.into());
        Ok(store.expecting(expected.or(own)))
    }

    /// The [`changes`](ranvier_epoch::ParentPin::changes) of the run in `store`, if the model was taken from there.
    pub fn changes_of(&self, store: &Store) -> Option<Digest> {
        self.run.filter(|_| self.is_run_in(store)).map(|(_, changes)| changes)
    }

    /// Whether the model or its connection lists were looked for in `store`.
    pub fn relies_on(&self, store: &Store) -> bool {
        self.lists_in.as_ref().is_some_and(|origin| is_same_place(origin, store))
    }

    /// Why a new run of this model may not give what the run gave from which it was taken.
    pub fn caveats(&self) -> impl Iterator<Item = String> {
        let changed = self.changed_at_ms.map(|ms| {
            format!("that run's model was last changed at {ms} ms, and this one takes only the latest")
        });
        self.other_numerics.clone().into_iter().chain(changed)
    }

    /// Checks the model. The network's lists can be read on this machine for as long as the downloads are kept.
    pub async fn network(&self) -> Result<(Network, Downloads), Error> {
        self.with_lists(self.model.check()?).await
    }

    /// The same for reading the results of a run, whose model this release might refuse to run.
    pub async fn network_for_reading(&self) -> Result<(Network, Downloads), Error> {
        self.with_lists(self.model.check_for_reading()?).await
    }

    async fn with_lists(&self, mut network: Network) -> Result<(Network, Downloads), Error> {
        let downloads = Downloads::default();
        if let Some(store) = &self.lists_in {
            store.fetch_lists(&mut network, &downloads).await?;
        }
        Ok((network, downloads))
    }
}
