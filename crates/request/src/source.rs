//! Where a command finds its model and the model's connection lists: in files, or in the store of a run.

use std::path::Path;

use ranvier_engine::{NUMERICS_VERSION, wire_as_in};
use ranvier_model::{ErrorKind, Model, Network, RunInputs, Seeds, Step};
use ranvier_store::{Downloads, LogSummary, ModelChange, ModelHistory, RunHeader, Store};
use serde::Deserialize;
use serde_json::Value;

use crate::{Error, RunName, is_same_place, other_draws, other_numerics, other_wiring};

/// A model, and what else its origin tells.
#[derive(Clone)]
pub struct ModelSource {
    /// The model. Its connection lists have the paths of their original files, which may be gone.
    pub model: Model,
    /// The seed and the trial of the run, if the model is that of a store.
    pub seeds: Option<Seeds>,
    /// If that run had other numerics than this release, a sentence that says so.
    pub other_numerics: Option<String>,
    /// The same, if those also drew other synapses.
    pub other_wiring: Option<String>,
    numerics: (u32, bool),
    /// If that run's model was changed on the way, the time from which this one holds.
    pub changed_at_ms: Option<f64>,
    /// The store to take the lists from, unless all were read from their own files.
    pub lists_in: Option<Store>,
}

impl ModelSource {
    /// Reads a model file, the latest model of the run in a store, or with `STORE@MS` the one that computed that time.
    ///
    /// If the file names a list that is gone, the first of `stores` that was made with that list stands in.
    pub async fn open(location: &Path, stores: &[&str]) -> Result<Self, Error> {
        Self::named(&RunName::parse(location), stores).await
    }

    /// The same for a name that has been parsed.
    pub async fn named(name: &RunName, stores: &[&str]) -> Result<Self, Error> {
        if name.is_store() {
            return Self::for_new_runs(&name.open()?, name.at_ms).await;
        }
        let error = match Model::load(&name.location) {
            Ok(model) => return Ok(Self::of_file(model, None)),
            Err(error) => error,
        };
        if error.kind == ErrorKind::File && name.location.is_file() {
            for store in stores.iter().filter_map(|it| RunName::parse(it).open().ok()) {
                // Whatever is wrong with a store, the first thing to report is the list that cannot be read.
                if let Ok(earlier) = Self::for_new_runs(&store, None).await
                    && let Ok(model) = Model::load_again(&name.location, &earlier.model)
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
            numerics: (NUMERICS_VERSION, false),
            changed_at_ms: None,
            lists_in,
        }
    }

    /// A run's model at a time, or else its latest, without the variables that were set between its stages.
    async fn for_new_runs(store: &Store, at_ms: Option<f64>) -> Result<Self, Error> {
        let log = store.existing_summary().await?;
        let store = &store.of_run(log.run());
        let step = at_ms.map(|ms| committed_step(store, &log, ms)).transpose()?.unwrap_or(Step::MAX);
        let (tree, since) = store.model_for_new_runs(&log, step).await?;
        Self::of_tree(store, log.header(), &tree, since)
    }

    /// The model for new runs that has computed `step`.
    pub(crate) fn of_history(store: &Store, history: &ModelHistory, step: Step) -> Result<Self, Error> {
        let since = history.changes().iter().map(|change| change.step).rfind(|&since| since < step);
        Self::of_tree(store, history.header(), &history.model_for_new_runs(step), since)
    }

    /// The model of a `change`, or else the first one of the run.
    pub fn of_run(store: &Store, header: &RunHeader, change: Option<&ModelChange>) -> Result<Self, Error> {
        let tree = change.map_or(&header.model, |change| &change.model);
        Self::of_tree(store, header, tree, change.map(|change| change.step))
    }

    fn of_tree(store: &Store, header: &RunHeader, tree: &Value, since: Option<Step>) -> Result<Self, Error> {
        let unreadable =
            |error| Error::Refused(format!("the model of the run in {store} cannot be read: {error}"));
        Ok(Self {
            model: Model::deserialize(tree).map_err(unreadable)?,
            seeds: Some(header.seeds()),
            other_numerics: other_draws(header)
                .or_else(|| Some(other_numerics(header)? + ", which may give other spikes")),
            other_wiring: other_wiring(header),
            numerics: header.numerics_of_synapses(),
            changed_at_ms: since.map(|step| header.time_grid().ms(step)),
            lists_in: Some(store.clone()),
        })
    }

    /// Applies `PATH=VALUE` overrides, and then a scale, since they refer to the model as it is written.
    pub fn edited(mut self, set: &[String], scale: Option<f64>) -> Result<Self, Error> {
        self.model.set_all(set)?;
        if let Some(factor) = scale {
            self.model = self.model.scaled(factor)?;
        }
        Ok(self)
    }

    /// With the weights among some `inputs` of its run.
    pub fn with_weights(self, inputs: &RunInputs) -> Self {
        Self { model: self.model.with_inputs(&inputs.clone().without_spikes().inherited()), ..self }
    }

    /// Whether this is the model of a run in `store`, which was named in the place of a file.
    pub fn is_run_in(&self, store: &Store) -> bool {
        self.seeds.is_some() && self.lists_in.as_ref().is_some_and(|origin| is_same_place(origin, store))
    }

    /// Why a new run of this model may not give what the run gave from which it was taken.
    pub fn caveats(&self) -> impl Iterator<Item = String> {
        let changed = self.changed_at_ms.map(|ms| {
            format!("that run's model was changed at {ms} ms, and this one has that model from its start")
        });
        self.other_numerics.clone().into_iter().chain(changed)
    }

    /// Checks the model. The network's lists can be read on this machine for as long as the downloads are kept.
    pub async fn network(&self) -> Result<(Network, Downloads), Error> {
        self.with_lists(self.model.check()?).await
    }

    /// The same for reading the results of a run, whose model this release might refuse to run. Its synapses are the run's.
    pub async fn network_for_reading(&self) -> Result<(Network, Downloads), Error> {
        let mut network = self.model.check_for_reading()?;
        wire_as_in(self.numerics, &mut network);
        self.with_lists(network).await
    }

    async fn with_lists(&self, mut network: Network) -> Result<(Network, Downloads), Error> {
        let downloads = Downloads::default();
        if let Some(store) = &self.lists_in {
            store.fetch_lists(&mut network, &downloads).await?;
        }
        Ok((network, downloads))
    }
}

/// The step of `STORE@MS`. A time between two steps means the later one, as a duration does.
pub(crate) fn committed_step(store: &Store, log: &LogSummary, ms: f64) -> Result<Step, Error> {
    let (grid, step) = (log.header().time_grid(), step_at(log.header(), ms));
    if ms < 0.0 || !(log.header().start()..=log.committed()).contains(&step) {
        let [start_ms, committed_ms] = [log.header().start(), log.committed()].map(|step| grid.ms(step));
        return Err(Error::Refused(format!(
            "the run in {store} has the times from {start_ms} to {committed_ms} ms, and not {ms} ms; give one of those"
        )));
    }
    Ok(step)
}

/// The first step of a run that ends at `ms` or later.
pub(crate) fn step_at(header: &RunHeader, ms: f64) -> Step {
    header.time_grid().first_step_from(ms)
}
